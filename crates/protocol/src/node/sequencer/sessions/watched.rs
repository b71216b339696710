//! What the sequencer knows of one writer that has a session.

use super::petitions::Docket;
use crate::Time;
use crate::map::Map;
use crate::model::activity::{ClientTotals, Statistics};
use crate::model::ids::{Incarnation, MemberIndex};
use crate::model::stages::StageTimes;
use crate::timing::{PATIENCE, READY_AGE_MAX};
use crate::wire::heartbeat::Heartbeat;
use std::time::Duration;

#[derive(Debug)]
pub struct Watched {
    pub incarnation: Incarnation,
    /// The incarnation before, until the writer shows that it has been told what became of that.
    pub(super) previous: Option<Incarnation>,
    /// Whether it has joined again with updates to make.
    pub(super) wants_turn: bool,
    /// Whether its last session ended before it had a batch in a cut.
    pub(super) may_be_far: bool,
    /// Whether the arbiter has decided any of its updates.
    pub(super) has_guarded: bool,
    pub(super) docket: Docket,
    /// Whether it has been told that it has joined.
    is_welcomed: bool,
    pub(super) heartbeat: u64,
    /// When the heartbeat last changed, by `Sessions::running`.
    pub(super) heard: Duration,
    /// Its first lines have no reading, but it could write none before this moment.
    joined_at: Time,
    /// Its lines were written after this moment, by the real clock.
    alive_at: Time,
    /// How long before that it may have first stopped with the updates that it has under way.
    backdating: Duration,
    /// Whether its last line has batches for which there was no room, or that had to wait for the combiner's.
    pub(super) is_put_off: bool,
    /// Whether the combiner has decided any of its updates.
    pub(super) has_outcomes: bool,
    pub(super) listens_at: Option<MemberIndex>,
    /// These three are only for operators.
    pub(super) statistics: Statistics,
    pub(super) stages: StageTimes,
    pub(super) beside: Option<MemberIndex>,
}

impl Watched {
    pub(super) fn new(
        now: Time,
        running: Duration,
        incarnation: Incarnation,
        previous: Option<Incarnation>,
    ) -> Watched {
        Watched {
            incarnation,
            previous,
            wants_turn: false,
            may_be_far: false,
            has_guarded: false,
            docket: Docket::default(),
            is_welcomed: false,
            heartbeat: 0,
            heard: running,
            joined_at: now,
            alive_at: now,
            backdating: Duration::ZERO,
            is_put_off: false,
            has_outcomes: false,
            listens_at: None,
            statistics: Statistics::default(),
            stages: StageTimes::default(),
            beside: None,
        }
    }

    /// It is being told that it has joined. Two round trips pass before a line of its bears a reading, and only from then on do
    /// good lines follow each other closely, however far away it is.
    pub(super) fn welcome(&mut self, now: Time, running: Duration) {
        let heard = if self.may_be_far { running + 2 * READY_AGE_MAX - PATIENCE } else { running };
        (self.joined_at, self.alive_at, self.heard, self.is_welcomed) = (now, now, heard, true);
    }

    /// Whether it has yet to be told that. It then has no update under way, however long it waits.
    pub(super) fn awaits_welcome(&mut self, now: Time) -> bool {
        self.alive_at = if self.is_welcomed { self.alive_at } else { now };
        !self.is_welcomed
    }

    pub(super) fn waits_for_its_turn(&self) -> bool {
        self.wants_turn
            && !self.has_guarded
            && !self.has_outcomes
            && [self.statistics.committed, self.statistics.refused] == [0; 2]
    }

    pub(super) fn totals(&self, map: &Map) -> ClientTotals {
        let machine = self.beside.and_then(|it| Some(map.members.get(it.index())?.machine.clone()));
        ClientTotals { writer: self.incarnation.0, machine, stages: self.stages }
    }

    /// The moment from which the 2 s of its updates count.
    pub(super) fn counted_from(&self) -> Time {
        self.alive_at.saturating_sub(self.backdating)
    }

    /// A line may land after a later one, which spoke for its updates too. Of two with one reading, the stricter stands.
    pub(super) fn hear(&mut self, now: Time, heartbeat: Heartbeat) {
        self.listens_at = heartbeat.listens_at;
        let told = (heartbeat.reading.min(now).max(self.joined_at), heartbeat.backdating);
        (self.alive_at, self.backdating) = told.max((self.alive_at, self.backdating));
    }
}
