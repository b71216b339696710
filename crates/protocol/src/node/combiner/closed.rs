//! The cuts that have closed and have yet to settle, by which the combiner tells how far a member has come.

use super::pursuit::Reached;
use crate::model::ids::BatchNumber;
use farline_verbs::rules::Rule;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Debug, Default)]
pub struct Closed {
    /// How many cuts have closed in all, and the combiner's last batch in those.
    cuts: u64,
    pub batch: BatchNumber,
    /// For each that has yet to settle: its last batch before that cut, and when that closed, by the clock that times the writers.
    unsettled: VecDeque<(BatchNumber, Duration)>,
}

impl Closed {
    pub fn close(&mut self, last_batch: BatchNumber, running: Duration) {
        self.unsettled.push_back((std::mem::replace(&mut self.batch, last_batch), running));
        self.cuts += 1;
    }

    pub fn settle(&mut self) {
        self.unsettled.pop_front().expect("a cut settles only when it has closed");
    }

    /// For a member that has yet to apply the last so many.
    pub fn reached(&self, behind: usize) -> Reached {
        let first_lacking = self.unsettled.get(self.unsettled.len() - behind).filter(|_| Rule::E13.holds());
        Reached {
            cuts: self.cuts - behind as u64,
            batch: first_lacking.map_or(self.batch, |it| it.0),
            behind_since: first_lacking.map(|it| it.1),
        }
    }
}
