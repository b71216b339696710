//! What one round knows of the replicas that lag or are late, and whose records it fetches elsewhere.
//!
//! D2: a replica's answer is of use only if its `applied`, read before the slots, has reached the round's state.

use super::policy::{LATE_BY, LATE_RATIO, pause_after};
use super::replicas::Replicas;
use crate::Time;
use crate::client::context::View;
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Laggards {
    /// How many members may lag. With none, only primaries are read, and nothing else here is needed.
    pub most: usize,
    /// The requests that have yet to be judged, each with its replica's `applied`.
    answers: Vec<(usize, CutNumber)>,
    /// The members that have answered in the first trip since the round last knew the time.
    pub untimed: Vec<MemberIndex>,
    passed_over: Vec<MemberIndex>,
    /// When the requests that the first trip still waits for are late.
    late_at: Option<Time>,
    /// When the round goes on, after it has found every replica of some shard lagging.
    pub resumes_at: Time,
}

impl Laggards {
    pub fn begin(&mut self, most: usize) {
        self.most = most;
        (self.late_at, self.resumes_at) = (None, Time::ZERO);
        self.answers.clear();
        self.untimed.clear();
        self.passed_over.clear();
    }

    pub fn note_answer(&mut self, request: usize, applied: CutNumber) {
        self.answers.push((request, applied));
    }

    /// The next request whose replica had yet to apply the `state`, which is final.
    pub fn take_lagging(&mut self, state: CutNumber) -> Option<usize> {
        std::iter::from_fn(|| self.answers.pop()).find(|&(_, applied)| applied < state).map(|it| it.0)
    }

    /// The requests whose replicas had yet to apply `state`, among those that have yet to be judged.
    pub fn lagging(&self, state: CutNumber) -> impl Iterator<Item = usize> {
        self.answers.iter().filter(move |&&(_, applied)| applied < state).map(|it| it.0)
    }

    pub fn pass_over(&mut self, member: MemberIndex) {
        if !self.passed_over.contains(&member) {
            self.passed_over.push(member);
        }
    }

    /// Where to fetch a record of `shard` again. If all its replicas have been tried, they get a moment to catch up.
    pub fn next_replica(
        &mut self,
        time: Range<Time>,
        view: &View,
        replicas: &Replicas,
        shard: ShardId,
    ) -> MemberIndex {
        replicas.other(view, shard, &self.passed_over).unwrap_or_else(|| {
            self.passed_over.retain(|member| !view.map().placement(shard).serving().contains(member));
            self.resumes_at = time.end + pause_after(time.end - time.start);
            replicas.of(shard)
        })
    }

    /// When the last few requests of a first trip are late, given the `time` that all the others took.
    pub fn late_at(&mut self, time: Range<Time>) -> Time {
        *self.late_at.get_or_insert(time.end + (time.end - time.start) / LATE_RATIO + LATE_BY)
    }
}
