//! What one round knows of the replicas that are late, and whose records it fetches elsewhere.
//!
//! By R5, every serving replica has applied the round's state, so any of them will do.

use super::policy::{LATE_BY, LATE_RATIO};
use super::replicas::Replicas;
use crate::Time;
use crate::client::context::View;
use crate::model::ids::{MemberIndex, ShardId};
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Laggards {
    /// How many members it may pass over. With none, only primaries are read, and nothing else here is needed.
    pub most: usize,
    /// The members that have answered in the first trip since the round last knew the time.
    pub untimed: Vec<MemberIndex>,
    passed_over: Vec<MemberIndex>,
    /// When the requests that the first trip still waits for are late.
    late_at: Option<Time>,
}

impl Laggards {
    pub fn begin(&mut self, most: usize) {
        self.most = most;
        self.late_at = None;
        self.untimed.clear();
        self.passed_over.clear();
    }

    pub fn pass_over(&mut self, member: MemberIndex) {
        if !self.passed_over.contains(&member) {
            self.passed_over.push(member);
        }
    }

    /// Where to fetch a record of `shard` again.
    pub fn next_replica(&self, view: &View, replicas: &Replicas, shard: ShardId) -> MemberIndex {
        replicas.other(view, shard, &self.passed_over).unwrap_or_else(|| replicas.of(shard))
    }

    /// When the last few requests of a first trip are late, given the `time` that all the others took.
    pub fn late_at(&mut self, time: Range<Time>) -> Time {
        *self.late_at.get_or_insert(time.end + (time.end - time.start) / LATE_RATIO + LATE_BY)
    }
}
