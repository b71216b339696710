//! What one round knows of the replicas that lag or are late, and whose records it fetches elsewhere.
//!
//! D2: a replica's answer is of use only if its `applied`, read before the slots, has reached the round's state. Some serving
//! replica of each shard has applied that (D1), so a round that asks them in turn comes to one.

use super::policy::{LATE_BY, LATE_RATIO};
use super::replicas::Replicas;
use super::unsettled::Unsettled;
use crate::Time;
use crate::client::context::View;
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use std::time::Duration;

/// The answer of a replica that had yet to reach the bound on the state. The bound may still fall to it.
#[derive(Debug)]
pub struct Doubted {
    pub request: usize,
    pub applied: CutNumber,
    /// What would then be left to do.
    pub unsettled: Vec<Unsettled>,
}

#[derive(Debug, Default)]
pub struct Laggards {
    /// How many members it may pass over. With none, only primaries are read, and nothing else here is needed.
    pub most: usize,
    /// Whether a replica may lack the state.
    pub may_lag: bool,
    pub doubted: Vec<Doubted>,
    /// The members that have answered in the first trip since the round last knew the time.
    pub untimed: Vec<MemberIndex>,
    /// Each member as often as it has been passed over.
    passed_over: Vec<MemberIndex>,
    /// When the requests that the first trip still waits for are late.
    late_at: Option<Time>,
}

impl Laggards {
    /// C7: not every replica has the versions of a state that `is_pinned`. Its cut has settled, so none lags behind it (D1).
    pub fn begin(&mut self, view: &View, is_pinned: bool) {
        self.most = if is_pinned { 0 } else { view.laggards_max };
        self.may_lag = !is_pinned && view.lagging_max > 0;
        self.late_at = None;
        self.doubted.clear();
        self.untimed.clear();
        self.passed_over.clear();
    }

    pub fn pass_over(&mut self, member: MemberIndex) {
        self.passed_over.push(member);
    }

    /// Where to fetch a record of `shard` again: the quickest of the replicas that have been passed over least.
    pub fn next_replica(&self, view: &View, replicas: &Replicas, shard: ShardId) -> MemberIndex {
        let rank = |member: &MemberIndex| {
            (self.passed_over.iter().filter(|&other| other == member).count(), replicas.cost(*member))
        };
        view.map().placement(shard).serving().iter().copied().min_by_key(rank).unwrap_or(replicas.of(shard))
    }

    /// When the last few requests of a first trip that `began` then are late, if all the others have been answered `now`.
    pub fn late_at(&mut self, began: Time, now: Time) -> Time {
        *self.late_at.get_or_insert(late_at(began, now - began))
    }
}

/// When a request that was `posted` then is late, if it should take so long.
pub fn late_at(posted: Time, expected: Duration) -> Time {
    posted + expected + expected / LATE_RATIO + LATE_BY
}
