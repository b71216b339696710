//! Finds the records that are met most often, from a sample and in bounded room (Misra and Gries).

use crate::model::activity::BusyRecord;
use crate::model::ids::TableId;
use crate::model::metadata::Metadata;
use crate::{HashMap, Time};
use std::cmp::Reverse;
use std::time::Duration;

/// One event in so many is noted.
pub const SAMPLE_INTERVAL: u32 = 32;
const WINDOW: Duration = Duration::from_secs(1);
const COUNTED_MAX: usize = 3000;
const LISTED_MAX: usize = 10;
/// Fewer samples than this are chance.
const SAMPLES_MIN: u32 = 2;

/// Picks one number in [`SAMPLE_INTERVAL`], in no rhythm that a workload is likely to share.
#[inline]
pub fn is_sampled(number: u32) -> bool {
    number.wrapping_mul(0x9E37_79B9) < u32::MAX / SAMPLE_INTERVAL
}

/// A record's table and offset.
type Record = (TableId, u64);

#[derive(Debug, Default)]
pub struct Busiest {
    counts: HashMap<Record, u32>,
    began: Time,
    /// The result of the last whole window.
    listed: Vec<(Record, u32)>,
}

impl Busiest {
    pub fn note(&mut self, now: Time, sample: impl Iterator<Item = Record>) {
        self.turn_window(now);
        for record in sample {
            *self.counts.entry(record).or_default() += 1;
            if self.counts.len() >= COUNTED_MAX {
                self.counts.retain(|_, count| {
                    *count -= 1;
                    *count > 0
                });
            }
        }
    }

    pub fn list(&mut self, now: Time, metadata: &Metadata) -> Vec<BusyRecord> {
        self.turn_window(now);
        let name = |&((table, offset), samples): &(Record, u32)| {
            let entry = metadata.tables.get(&table)?;
            let per_second = f64::from(samples) * f64::from(SAMPLE_INTERVAL) / WINDOW.as_secs_f64();
            Some(BusyRecord {
                table: entry.spec.name.clone(),
                id: entry.shape.occupant(offset).1,
                per_second,
            })
        };
        self.listed.iter().filter_map(name).collect()
    }

    fn turn_window(&mut self, now: Time) {
        if now >= self.began + WINDOW {
            let is_last = now < self.began + 2 * WINDOW;
            self.listed = self.counts.drain().filter(|&(_, count)| is_last && count >= SAMPLES_MIN).collect();
            self.listed.sort_unstable_by_key(|&(record, count)| (Reverse(count), record));
            self.listed.truncate(LISTED_MAX);
            self.began = if is_last { self.began + WINDOW } else { now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_record_stands_out_among_more_others_than_there_is_room_for_and_then_fades() {
        let (mut busiest, busy) = (Busiest::default(), (TableId(16), 0));
        let sample = (0..100_000).map(|index| if index % 100 == 99 { busy } else { (TableId(17), index) });
        busiest.note(Time::ZERO, sample);
        assert!(busiest.counts.len() < COUNTED_MAX);
        busiest.turn_window(WINDOW);
        assert!(matches!(busiest.listed[..], [(record, 950..=1000)] if record == busy));
        busiest.turn_window(2 * WINDOW);
        assert_eq!(busiest.listed, []);
    }
}
