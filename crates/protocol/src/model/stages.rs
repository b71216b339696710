//! Where reads and updates spend their time. Nothing in the protocol depends on it.
//!
//! No operation is timed. A client counts how many are in each stage, and sums that over time. By Little's law, such a sum
//! divided by the number of operations is their mean time in that stage.

use crate::model::ids::MemberIndex;
use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// One part of the way of a read or an update. Each counts all the tries that an operation makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Stage {
    /// A read waits for its round, or for a fault to end.
    ReadQueue,
    /// Its round fetches the slots.
    FirstTrip,
    /// Its round fetches torn slots again, and older versions.
    LaterTrips,
    /// An update waits for its batch.
    UpdateQueue,
    /// Its batch takes the locks.
    Lock,
    /// Its batch, or an earlier one, is written to the inboxes.
    Post,
    /// Its batch is ready, and waits for the open cut and for its own.
    Commit,
    /// It has been forwarded to the combiner.
    Combiner,
}

impl Stage {
    /// Those of a read, in order.
    pub const OF_READS: &[Stage] = &[Stage::ReadQueue, Stage::FirstTrip, Stage::LaterTrips];
    /// Those of an update, in order.
    pub const OF_UPDATES: &[Stage] =
        &[Stage::UpdateQueue, Stage::Lock, Stage::Post, Stage::Commit, Stage::Combiner];
    const COUNT: usize = Stage::OF_READS.len() + Stage::OF_UPDATES.len();

    /// What reports and metrics call it.
    pub fn name(self) -> &'static str {
        match self {
            Stage::ReadQueue | Stage::UpdateQueue => "queue",
            Stage::FirstTrip => "first_trip",
            Stage::LaterTrips => "later_trips",
            Stage::Lock => "lock",
            Stage::Post => "post",
            Stage::Commit => "commit",
            Stage::Combiner => "combiner",
        }
    }
}

/// How many operations are in each stage.
pub(crate) type Census = [usize; Stage::COUNT];

/// Where the counts of reads and of updates follow the sums.
const READS: usize = Stage::COUNT;
const UPDATES: usize = Stage::COUNT + 1;

/// The time that some operations have spent in each stage. Two can be added or subtracted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTimes([f64; Stage::COUNT + 2]);

impl StageTimes {
    /// The seconds of all the operations together.
    pub fn seconds(&self, stage: Stage) -> f64 {
        self.0[stage as usize]
    }

    /// How many reads have begun.
    pub fn reads(&self) -> f64 {
        self.0[READS]
    }

    /// How many updates have begun.
    pub fn updates(&self) -> f64 {
        self.0[UPDATES]
    }

    /// The means of the reads. There are none without a read.
    pub fn read_means(&self) -> StageMeans {
        self.means(Stage::OF_READS, self.reads())
    }

    /// The same for the updates.
    pub fn update_means(&self) -> StageMeans {
        self.means(Stage::OF_UPDATES, self.updates())
    }

    fn means(&self, stages: &[Stage], operations: f64) -> StageMeans {
        let mean = |&stage: &Stage| (stage, 1e3 * self.seconds(stage) / operations);
        StageMeans(stages.iter().filter(|_| operations > 0.0).map(mean).collect())
    }

    #[inline]
    pub(crate) fn note_reads(&mut self, count: usize) {
        self.0[READS] += count as f64;
    }

    #[inline]
    pub(crate) fn note_updates(&mut self, count: usize) {
        self.0[UPDATES] += count as f64;
    }

    /// So many operations have stayed where they were for this `time`.
    pub(crate) fn pass(&mut self, time: Duration, census: &Census) {
        let seconds = time.as_secs_f64();
        self.0.iter_mut().zip(census).for_each(|(sum, &operations)| *sum += seconds * operations as f64);
    }

    /// The same times, for operations that somebody else has counted.
    pub(crate) fn without_counts(mut self) -> StageTimes {
        (self.0[READS], self.0[UPDATES]) = (0.0, 0.0);
        self
    }

    /// As a writer tells them to the sequencer: two to a word, and rounded. The last word says which member it runs `beside`.
    pub(crate) fn to_line(self, beside: Option<MemberIndex>) -> [u64; 8] {
        let half = |index: usize| u64::from((self.0.get(index).copied().unwrap_or(0.0) as f32).to_bits());
        let mut line = std::array::from_fn(|word| half(2 * word) | half(2 * word + 1) << 32);
        line[7] = beside.map_or(0, |member| u64::from(member.0) + 1);
        line
    }

    /// The member that such a line names, which need not exist.
    pub(crate) fn beside([.., last]: [u64; 8]) -> Option<MemberIndex> {
        (last as u16).checked_sub(1).map(MemberIndex)
    }

    /// A writer may report anything, so what is no time counts as none.
    pub(crate) fn from_line(line: [u64; 8]) -> StageTimes {
        let figure = |index: usize| f32::from_bits((line[index / 2] >> (32 * (index % 2))) as u32);
        StageTimes(std::array::from_fn(|index| {
            Some(figure(index)).filter(|it| (0.0..1e12).contains(it)).map_or(0.0, f64::from)
        }))
    }
}

impl Add for StageTimes {
    type Output = StageTimes;

    fn add(self, other: StageTimes) -> StageTimes {
        StageTimes(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

impl Sub for StageTimes {
    type Output = StageTimes;

    fn sub(self, other: StageTimes) -> StageTimes {
        StageTimes(std::array::from_fn(|index| self.0[index] - other.0[index]))
    }
}

/// The mean milliseconds of an operation in each of its stages, in order. In JSON it is an object, by the stages' names.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StageMeans(pub Vec<(Stage, f64)>);

impl Serialize for StageMeans {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(stage, milliseconds)| (stage.name(), milliseconds)))
    }
}

impl std::fmt::Display for StageMeans {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let part = |(stage, ms): &(Stage, f64)| format!("{} {ms:.2}", stage.name().replace('_', " "));
        match Vec::from_iter(self.0.iter().map(part)).join(", ") {
            list if list.is_empty() => write!(formatter, "none"),
            list => write!(formatter, "mean ms: {list}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn means_survive_the_way_to_the_sequencer_and_garbage_counts_as_nothing() {
        let (mut times, mut census) = (StageTimes::default(), Census::default());
        times.note_updates(4);
        census[Stage::Lock as usize] = 2;
        times.pass(Duration::from_millis(500), &census);
        let heard = StageTimes::from_line(times.to_line(None)) + StageTimes::from_line([u64::MAX; 8]);
        assert_eq!(heard.update_means().0[..2], [(Stage::UpdateQueue, 0.0), (Stage::Lock, 250.0)]);
        assert_eq!(heard.read_means().to_string(), "none");
    }
}
