//! Counts and logs evictions. Every writer that rests for 800 ms is evicted, so the routine ones share
//! a line, and the few that mean trouble stand out.

use crate::Time;
use crate::model::activity::Eviction;
use crate::model::ids::{CutNumber, Incarnation};
use crate::node::context::Shared;
use std::collections::BTreeMap;
use std::time::Duration;

const LINE_INTERVAL: Duration = Duration::from_secs(30);
const WRITERS_PER_LINE: usize = 1024;

#[derive(Debug, Default)]
pub struct Evictions {
    unlogged: BTreeMap<Eviction, Vec<u64>>,
    next_line: Time,
}

impl Evictions {
    pub fn note(&mut self, shared: &mut Shared, writer: Incarnation, cut: CutNumber, reason: Eviction) {
        shared.totals.evictions[reason as usize] += 1;
        if reason.is_routine() {
            self.unlogged.entry(reason).or_default().push(writer.0);
        } else {
            tracing::warn!(%writer, %cut, reason = reason.name(), "evicting a writer");
        }
    }

    pub fn log_if_due(&mut self, now: Time) {
        let is_due = |writers: &Vec<u64>| now >= self.next_line || writers.len() >= WRITERS_PER_LINE;
        if self.unlogged.values().any(is_due) {
            self.next_line = now + LINE_INTERVAL;
            self.log();
        }
    }

    pub fn log(&mut self) {
        for (reason, writers) in std::mem::take(&mut self.unlogged) {
            tracing::info!(reason = reason.name(), count = writers.len(), ?writers, "routine evictions");
        }
    }
}
