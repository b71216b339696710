//! One round of reads: a first trip for the slots, and more only for those that were changing.
//!
//! R6: a slot with a later stamp than the round's state is followed back through its older versions to that state.
//! This file has the round's course. `exchange` writes its requests and takes their responses, `follow_up` says what
//! is fetched after the first, and `going_round` which members are not waited for.

mod exchange;
mod follow_up;
mod going_round;

use super::added::Added;
use super::column::{Column, Terms};
use super::contents::Contents;
use super::laggards::Laggards;
use super::patience::Patience;
use super::policy::{
    ALL_ROUNDS_IN_FLIGHT, EARLY_AFTER, EARLY_ONE_IN, HURRIED_PARTS_MAX, ROUND_RECORDS, ROUNDS_IN_FLIGHT,
    SHORT_READ_RECORDS, STALLED_TRIP, UNTIMED_TRIPS,
};
use super::replicas::Replicas;
use super::spares::Spares;
use super::state::State;
use super::trip::{Fetch, Trip};
use super::unsettled::Unsettled;
use super::witnesses::Witnesses;
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::fetched::Buffer;
use crate::client::lateness::{Assurance, Lateness};
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::model::slot::Ring;
use crate::model::stages::Stage;
use crate::wire::snapshot::Snapshot;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::collections::BTreeMap;

/// All the light rounds together may have as many records as the others.
const ABANDONED_RECORDS_MAX: usize = ROUND_RECORDS * ROUNDS_IN_FLIGHT / ALL_ROUNDS_IN_FLIGHT;

/// How a round stands.
#[derive(Debug)]
pub enum Progress {
    UnderWay,
    Complete(Snapshot),
    /// An older version that it needs has been overwritten.
    TooOld,
    /// A request to this member failed.
    Broken(MemberIndex),
}

#[derive(Debug, Default)]
pub struct Round {
    pub contents: Contents,
    pub state: State,
    pub trip: Trip,
    /// Whether its first trip fetches the links, so that the way back can start from the version that it saw.
    pub wants_links: bool,
    /// Whether it has given up because the way back would take too long.
    pub has_turned_back: bool,
    patience: Patience,
    /// Whether a response has come since it last advanced.
    has_news: bool,
    /// A hurried trip goes in laps. One is over when the requests before `lap_end`, which it began with, are
    /// answered. The first finds the state.
    laps: u32,
    lap_end: usize,
    /// How many of the trip's requests were unanswered when reads last left ahead of it, with those added since.
    delivered_at: Option<usize>,
    unsettled: Vec<Unsettled>,
    laggards: Laggards,
    witnesses: Witnesses,
    /// Whether it reads a replica that was copied after its state, where a chain may end too soon.
    may_lack_versions: bool,
    /// If so, or if replicas may lag, where the records that were too new lie in their tables, by their indexes in the buffer.
    slots: BTreeMap<u32, u64>,
    end: Option<Progress>,
}

impl Round {
    /// No state that it can find is earlier than the one that is `known`.
    pub fn begin(
        &mut self,
        shared: &mut Shared,
        view: &View,
        at: Option<Snapshot>,
        known: Assurance,
        buffer: Buffer,
    ) {
        self.laggards.begin(view, at.is_some_and(|at| at.pinned.is_some()));
        self.witnesses = if at.is_none() { Witnesses::of(view.map()) } else { Witnesses::default() };
        self.contents.begin(buffer);
        self.state = State::new(shared.now, view, at, known);
        self.trip.begin(shared);
        self.trip.fanout.is_bulk = self.state.is_pinned();
        (self.patience, self.laps, self.end) = (Patience::new(shared.now), 0, None);
        (self.delivered_at, self.has_turned_back) = (None, false);
        self.unsettled.clear();
        self.may_lack_versions = false;
        self.slots.clear();
    }

    pub fn has_gone_far_back(&self) -> bool {
        self.has_turned_back || self.patience.trips >= UNTIMED_TRIPS
    }

    pub fn stage(&self) -> Stage {
        if self.patience.trips + self.laps == 0 { Stage::FirstTrip } else { Stage::LaterTrips }
    }

    pub fn is_short_first_trip_for(&self, terms: &Terms) -> bool {
        self.patience.trips == 0
            && self.delivered_at.is_none()
            && self.state.at == terms.at
            && self.contents.buffer.selection == terms.selection
            && self.contents.records() <= ROUND_RECORDS / 2
    }

    /// Whether it reads a few records at a given state, or not many for reads that have all timed out.
    pub fn is_light(&self) -> bool {
        let records = self.contents.records();
        (self.state.at.is_some() && records <= SHORT_READ_RECORDS)
            || (self.contents.reads.is_empty() && records <= ABANDONED_RECORDS_MAX)
    }

    /// For how many halves of a round it counts. One that has only its last few reads left has little on its way.
    pub fn halves(&self) -> usize {
        if self.is_light() {
            0
        } else {
            2 - usize::from(EARLY_ONE_IN * self.contents.reads.reads() < self.contents.reads_taken)
        }
    }

    /// Takes the one short read of the latest state that it is to have.
    pub fn add_lone(&mut self, read: Column, view: &View, replicas: &Replicas, added: &mut Added) {
        let mut asked = Vec::from_iter(self.witnesses.unheard());
        self.contents
            .add(read, added, &mut self.trip.fanout, |place| replicas.among(view, place.shard, &mut asked));
    }

    /// Takes a column, for which it has room.
    pub fn add(&mut self, column: Column, map: &Map, replicas: &Replicas, added: &mut Added) {
        let fanout = &mut self.trip.fanout;
        if !self.state.is_pinned() {
            return self.contents.add(column, added, fanout, |place| replicas.of(place.shard));
        }
        self.contents.add(column, added, fanout, |place| {
            // C7: a replica that was copied after the snapshot may lack its versions, so another is read if there is one.
            if self.state.ring(place) == Ring::Recent || !Rule::C7.holds() {
                return map.primary(place.shard);
            }
            self.may_lack_versions |= map.replica_since(place.shard, self.state.cut).is_none();
            map.replica_for(place.shard, self.state.cut)
        });
    }

    /// Called when all reads have been added.
    pub fn prepare(&mut self) {
        let Trip { fanout, probes, .. } = &mut self.trip;
        self.contents.buffer.make_room();
        let unasked = |&member: &MemberIndex| fanout.parts().iter().all(|part| part.member != member);
        probes.extend(self.witnesses.unheard().filter(unasked));
        self.trip.close_requests(Fetch::First);
        self.lap_end = self.trip.fetches.len();
    }

    pub fn advance(
        &mut self,
        shared: &mut Shared,
        lateness: &mut Lateness,
        replicas: &mut Replicas,
        spares: &mut Spares,
        view: &View,
        outbox: &mut Outbox,
    ) -> Progress {
        let (took, is_usual_size) = (shared.now - self.state.started, self.contents.is_usual_size());
        self.laggards
            .untimed
            .drain(..)
            .filter(|_| is_usual_size)
            .for_each(|member| replicas.note(member, took));
        loop {
            if let Some(end) = self.end.take() {
                return end;
            }
            self.trip.take_due(shared).for_each(|request| self.request(view, outbox, request));
            self.leave_spare_witnesses();
            self.judge_doubted(shared.now, replicas);
            if self.state.awaits_comparison(shared.now, lateness) && !self.contents.reads.is_empty() {
                return Progress::UnderWay;
            } else if self.trip.unanswered == 0 {
                self.plan_next_trip(shared, replicas, spares, view);
            } else if self.leave_the_late(shared, replicas, view)
                || self.deliver_early(shared, spares, view.map())
            {
                self.has_news = true;
            } else if std::mem::take(&mut self.has_news) && self.should_hurry(shared.now) {
                self.hurry(shared, replicas, spares, view);
            } else {
                return Progress::UnderWay;
            }
        }
    }

    /// While a trip waits for its last few members, delivers the reads that do not. Once the sequencer has answered, the
    /// bound on the state is itself a state that will do, though the rest of the round may come to read an earlier one.
    fn deliver_early(&mut self, shared: &mut Shared, spares: &mut Spares, map: &Map) -> bool {
        let most = self.delivered_at.map_or(self.trip.fetches.len() / EARLY_ONE_IN, |before| before * 3 / 4);
        let is_due = self.trip.unanswered <= most
            && !self.witnesses.are_awaited()
            && shared.is_due(self.trip.began + EARLY_AFTER);
        if is_due {
            self.delivered_at = Some(self.trip.unanswered);
            self.put_off_late_reads();
            self.deliver_settled(shared, spares, map);
        }
        is_due
    }

    /// A member that answers in a stalled trip may be gone again before the slowest has answered, so it is asked
    /// on at once. Nor is it worth waiting for the last few of any trip.
    /// Only in the first trip to the latest state, and for a few laps, so that a long version chain is timed.
    fn should_hurry(&self, now: Time) -> bool {
        self.patience.trips == 0
            && self.laps < UNTIMED_TRIPS
            && self.state.at.is_none()
            && (self.delivered_at.is_some() || now >= self.state.started + STALLED_TRIP)
            && self.trip.fetches.len() < HURRIED_PARTS_MAX
            && !self.contents.reads.is_empty()
    }

    /// Follows records up while the trip is under way. R6: the state can only fall, so a version that is too
    /// new already stays so, and a horizon that is at most the present bound has not passed the link followed.
    fn hurry(&mut self, shared: &mut Shared, replicas: &Replicas, spares: &mut Spares, view: &View) {
        let is_lap_over = self.trip.fetches[..self.lap_end].iter().all(Option::is_none);
        let before = self.trip.fetches.len();
        self.follow_up(replicas, view);
        self.delivered_at = self.delivered_at.map(|unanswered| unanswered + self.trip.fetches.len() - before);
        if is_lap_over {
            self.laps += 1;
            shared.counters.extra_trips += 1;
            self.lap_end = self.trip.fetches.len();
            self.put_off_late_reads();
            self.deliver_settled(shared, spares, view.map());
        }
    }

    /// Called when the state is known.
    fn put_off_late_reads(&mut self) {
        if self.state.at.is_none() {
            self.contents.put_off_late_reads(self.state.started, self.state.assured_until());
        }
    }

    fn plan_next_trip(&mut self, shared: &mut Shared, replicas: &Replicas, spares: &mut Spares, view: &View) {
        assert!(
            self.trip.fetches.iter().all(Option::is_none),
            "a trip is over only when every request has returned"
        );
        assert!(
            !self.witnesses.are_awaited() && self.laggards.doubted.is_empty(),
            "a trip is over only when the witnesses have been heard, and every answer has been judged"
        );
        let now = shared.now;
        self.state.floor = self.state.cut;
        self.put_off_late_reads();
        self.unsettled.retain(|record| record.need(self.state.cut).is_some());
        if self.unsettled.is_empty() || self.contents.reads.is_empty() {
            self.end = Some(Progress::Complete(self.state.snapshot(view.map())));
            return;
        }
        self.trip.begin(shared);
        self.delivered_at = None;
        self.follow_up(replicas, view);
        self.patience.note_trips(std::mem::take(&mut self.laps).max(1), now);
        let trips = self.patience.trips;
        let trips_are_long = now >= self.state.started + EARLY_AFTER * trips;
        if trips_are_long && trips <= UNTIMED_TRIPS {
            self.deliver_settled(shared, spares, view.map());
        }
        // No other state will do for a read at a pinned one, so only its deadline or the horizon ends it.
        let is_pinned = self.contents.reads.terms().all(|terms| terms.is_pinned);
        if !is_pinned && self.patience.has_run_out(now, || self.contents.is_overdue(now)) {
            self.end = Some(Progress::TooOld);
            return;
        }
        shared.counters.extra_trips += 1;
    }

    /// Delivers the reads whose records are all as the state has them.
    fn deliver_settled(&mut self, shared: &mut Shared, spares: &mut Spares, map: &Map) {
        // A lone read is delivered with its round, and may be far too long to copy.
        if self.contents.reads_taken == 1 {
            return;
        }
        let state = self.state.cut;
        let requests =
            self.trip.unanswered_requests().chain(self.laggards.doubted.iter().map(|it| it.request));
        let unfetched = requests.filter_map(|request| self.trip.part(request)).flat_map(|part| &part.items);
        let unsettled = self.unsettled.iter().filter(|record| record.need(state).is_some());
        let missing = unfetched.copied().chain(unsettled.map(|record| record.index));
        self.contents.deliver_settled(shared, spares, self.state.snapshot(map), missing);
    }

    pub fn deliver(&mut self, shared: &mut Shared, spares: &mut Spares, snapshot: Snapshot) {
        assert!(
            self.contents.reads.is_empty() || self.unsettled.is_empty(),
            "a torn or too new record was about to be delivered"
        );
        self.contents.deliver(shared, spares, snapshot);
    }
}
