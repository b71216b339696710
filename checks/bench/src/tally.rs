//! What was counted, timed and found wrong. Workers' tallies add up to a part's, and parts' to the run's.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use farline::StageTimes;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy)]
pub enum Count {
    // Counted only between the end of the warm-up and the end of the run.
    Moves,
    MovesToHottest,
    MovesOfTopVertices,
    Refused,
    RefusedForLabel,
    RefusedForLimit,
    Stayed,
    RecordsRead,
    RecordsReadByVisits,
    CpuNanoseconds,
    // Counted throughout.
    Failed,
    Unknown,
    NeverStarted,
    TornReadsCaught,
    Evictions,
    ClosedSetsChecked,
    AcknowledgementsChecked,
    RefusalsChecked,
    RefusalsCheckedExactly,
    TicketsTaken,
    TicketsIssued,
    WorkersLost,
    InDoubt,
    InDoubtCommitted,
    PopularMembers,
    PopularPlaces,
    RecordsAudited,
}

const COUNTS: usize = Count::RecordsAudited as usize + 1;

/// The ways in which the store can be caught out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    TornRecord,
    MixedSet,
    StaleRead,
    Overdrawn,
    ReadOverLimit,
    LeftOverLimit,
    NeedlessRefusal,
    WrongTicket,
    WrongReceipt,
    WrongFingerprint,
    WrongTotals,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub count: u64,
    pub first: String,
}

/// One long wait. The longer of two is the greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stall {
    pub wait_ns: u64,
    /// When it ended, from the start of measuring.
    pub end_ns: u64,
    pub is_read: bool,
}

/// What ended in one second.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Second {
    pub moves: u64,
    pub longest_update_ns: u64,
    pub longest_read_ns: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    counts: [u64; COUNTS],
    pub move_waits: Waits,
    pub read_waits: Waits,
    /// Of all reads and updates, while the run is measured.
    pub stages: StageTimes,
    /// Those of the updates that keep the closed sets and beacons changing.
    pub probe_waits: Waits,
    /// Those of the large reads, by size. They are in `read_waits` too. Here a read is unfinished
    /// also if it outlasted the load, since it may have got through only for that reason.
    pub set_waits: BTreeMap<u64, Waits>,
    /// The longest wait of each worker, leaving out those during which it was stopped.
    pub stalls: BTreeMap<usize, Stall>,
    /// By the second in which the operations ended.
    pub timeline: BTreeMap<u64, Second>,
    /// Only in a worker's report, for its part's trace. Merging leaves it out, to keep the parts' messages short.
    pub moves_by_tenth: BTreeMap<u64, u64>,
    /// See `tickets`.
    pub ticket_steps: std::num::Wrapping<u64>,
    pub findings: BTreeMap<Violation, Finding>,
}

impl Tally {
    #[cold]
    pub fn find(&mut self, violation: Violation, description: String) {
        self.add_finding(violation, Finding { count: 1, first: description });
    }

    fn add_finding(&mut self, violation: Violation, finding: Finding) {
        self.findings.entry(violation).and_modify(|known| known.count += finding.count).or_insert(finding);
    }

    pub fn add_stall(&mut self, worker: usize, stall: Stall) {
        let longest = self.stalls.entry(worker).or_default();
        *longest = stall.max(*longest);
    }

    pub fn add_to_timeline(&mut self, second: u64, more: Second) {
        let sum = self.timeline.entry(second).or_default();
        sum.moves += more.moves;
        sum.longest_update_ns = sum.longest_update_ns.max(more.longest_update_ns);
        sum.longest_read_ns = sum.longest_read_ns.max(more.longest_read_ns);
    }

    pub fn merge(&mut self, other: Self) {
        for (count, more) in self.counts.iter_mut().zip(other.counts) {
            *count += more;
        }
        self.move_waits.merge(&other.move_waits);
        self.read_waits.merge(&other.read_waits);
        self.ticket_steps += other.ticket_steps;
        self.stages = self.stages + other.stages;
        self.probe_waits.merge(&other.probe_waits);
        for (size, waits) in other.set_waits {
            self.set_waits.entry(size).or_default().merge(&waits);
        }
        other.stalls.into_iter().for_each(|(worker, stall)| self.add_stall(worker, stall));
        other.timeline.into_iter().for_each(|(second, more)| self.add_to_timeline(second, more));
        for (violation, finding) in other.findings {
            self.add_finding(violation, finding);
        }
    }
}

impl Index<Count> for Tally {
    type Output = u64;

    fn index(&self, count: Count) -> &u64 {
        &self.counts[count as usize]
    }
}

impl IndexMut<Count> for Tally {
    fn index_mut(&mut self, count: Count) -> &mut u64 {
        &mut self.counts[count as usize]
    }
}

/// How long operations waited. A percentile is rounded up, by less than 1%; the longest is exact.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "SentWaits", into = "SentWaits")]
pub struct Waits {
    histogram: Histogram<u64>,
    pub longest_ns: u64,
    /// How many of them failed, or were still waiting when the run ended.
    pub unfinished: u64,
}

impl Default for Waits {
    fn default() -> Self {
        let histogram = Histogram::new(2).expect("two significant figures are allowed");
        Self { histogram, longest_ns: 0, unfinished: 0 }
    }
}

impl Waits {
    #[inline]
    pub fn record(&mut self, wait_ns: u64, operations: u64) {
        self.histogram.record_n(wait_ns, operations).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(wait_ns);
    }

    pub fn operations(&self) -> u64 {
        self.histogram.len()
    }

    pub fn quantile_ns(&self, quantile: f64) -> u64 {
        self.histogram.value_at_quantile(quantile).min(self.longest_ns)
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(other.longest_ns);
        self.unfinished += other.unfinished;
    }
}

#[derive(Serialize, Deserialize)]
struct SentWaits {
    /// Each wait that occurred, rounded, and how often.
    steps: Vec<(u64, u64)>,
    longest_ns: u64,
    unfinished: u64,
}

impl From<Waits> for SentWaits {
    fn from(waits: Waits) -> Self {
        let steps =
            waits.histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        Self { steps: steps.collect(), longest_ns: waits.longest_ns, unfinished: waits.unfinished }
    }
}

impl From<SentWaits> for Waits {
    fn from(sent: SentWaits) -> Self {
        let mut waits = Self::default();
        for (wait_ns, operations) in sent.steps {
            waits.record(wait_ns, operations);
        }
        Self { longest_ns: sent.longest_ns, unfinished: sent.unfinished, ..waits }
    }
}
