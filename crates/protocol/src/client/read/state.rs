//! The state that a round reads, and for which reads it will do.
//!
//! R6: unless it was given, it is a closed cut, and no older than the last that had closed when the round began (`closed_bound`).

use super::policy::WAIT_FOR_CLOCK_MAX;
use crate::Time;
use crate::client::closed_bound::ClosedBound;
use crate::client::context::View;
use crate::client::lateness::{Assurance, Lateness, is_too_far_ahead};
use crate::map::Map;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::metadata::Pin;
use crate::model::slot::Ring;
use crate::model::table::Place;
use crate::wire::layout::control;
use crate::wire::snapshot::Snapshot;

#[derive(Debug, Default)]
pub struct State {
    /// When the round began.
    pub started: Time,
    /// The state that was asked for. Otherwise the first trip finds one.
    pub at: Option<Snapshot>,
    /// Whether that was pinned for the round's own slots.
    pub has_pinned_slots: bool,
    /// The state, or during a first trip that finds it, a bound from above.
    pub cut: CutNumber,
    /// The state is known to be no earlier than this.
    pub floor: CutNumber,
    bound: ClosedBound,
    sequencer: MemberIndex,
    /// R13: what was known when the round began, and what the sequencer has said since.
    assurances: [Assurance; 2],
    /// What the sequencer has said, if that came before the clocks had been compared.
    unread_word: Option<u64>,
}

impl State {
    /// No state that it can find is earlier than the one that is `known`.
    pub fn new(now: Time, view: &View, at: Option<Snapshot>, known: Assurance) -> State {
        State {
            started: now,
            at,
            has_pinned_slots: false,
            cut: at.map_or(CutNumber::END, |at| at.cut),
            floor: at.map_or(known.closed, |at| at.cut),
            bound: ClosedBound::new(view.lagging_max),
            sequencer: view.map().sequencer(),
            assurances: [known; 2],
            unread_word: None,
        }
    }

    pub fn is_pinned(&self) -> bool {
        self.at.is_some_and(|at| at.pinned.is_some())
    }

    pub fn snapshot(&self, map: &Map) -> Snapshot {
        self.at.unwrap_or(Snapshot::new(map, self.cut, None))
    }

    /// The ring that has the record's older versions.
    pub fn ring(&self, place: Place) -> Ring {
        let pin = self.at.and_then(|at| at.pinned);
        let otherwise = if self.has_pinned_slots { Ring::Pinned } else { Ring::Recent };
        pin.filter(|pin| pin.covers(place.table)).map_or(otherwise, Pin::ring)
    }

    /// Takes the first words of a member's control region, in the trip that finds the state.
    pub fn note_progress(
        &mut self,
        now: Time,
        lateness: &mut Lateness,
        member: MemberIndex,
        [applied, closed, readable_until]: [u64; 3],
    ) {
        self.bound.note_applied(member, CutNumber(applied));
        let is_sequencer = member == self.sequencer;
        if is_sequencer {
            self.bound.note_closed(CutNumber(closed));
            self.assurances[1] = lateness.assure(self.started, CutNumber(closed), readable_until);
            // A pause that was hidden from this client's clock leaves it an assurance which has long run out.
            if control::readable_until(readable_until) == Some(control::PASSED)
                || is_too_far_ahead(self.assurances[1].until, now)
            {
                self.assurances[0].until = Time::ZERO;
            }
        }
        self.cut = self.bound.get();
        if is_sequencer {
            let needs_comparison = !lateness.has_comparison() && self.assured_until() <= self.started;
            self.unread_word = needs_comparison.then_some(readable_until);
        }
    }

    /// R13: without a comparison of the clocks, all the round's reads would be put off, and their records fetched again.
    pub fn awaits_comparison(&mut self, now: Time, lateness: &mut Lateness) -> bool {
        let is_over = |_: &mut u64| !lateness.awaits_comparison() || now > self.started + WAIT_FOR_CLOCK_MAX;
        if let Some(word) = self.unread_word.take_if(is_over) {
            self.assurances[1] = lateness.assure(self.started, self.assurances[1].closed, word);
        }
        self.unread_word.is_some()
    }

    /// R13: it will do for the reads that began before this. A primary may have answered long before the
    /// sequencer did, and then the state is older than the one of which that spoke.
    pub fn assured_until(&self) -> Time {
        let applying = self.assurances.iter().filter(|assurance| assurance.closed <= self.cut);
        applying.map(|assurance| assurance.until).max().unwrap_or_default()
    }
}
