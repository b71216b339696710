//! One round of reads: a first trip for the slots, and more only for those that were changing.
//!
//! R6: the round's state is a closed cut, and no older than the last that had closed when it began (`closed_bound`). A slot
//! with a later stamp is followed back through its older versions to that state.

use super::added::Added;
use super::laggards::Laggards;
use super::policy::{
    ALL_ROUNDS_IN_FLIGHT, HURRIED_PARTS_MAX, LONG_TRIP, PAUSE_AFTER_FAULT, ROUND_RECORDS, ROUNDS_IN_FLIGHT,
    SHORT_READ_RECORDS, SLOW_TRIP, SLOW_TRIPS_MAX, STALLED_TRIP, UNANSWERED_WORDS_MAX, UNTIMED_TRIPS,
    WAIT_FOR_CLOCK_MAX,
};
use super::replicas::Replicas;
use super::request::Read;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::fetched::{Buffer, Entry, Fetched};
use crate::client::lateness::{Assurance, Lateness};
use crate::client::operation::Done;
use crate::map::Map;
use crate::model::ids::{CutNumber, MemberIndex, TableId};
use crate::model::metadata::Pin;
use crate::model::slot::{self, Ring};
use crate::model::stages::Stage;
use crate::model::table::Place;
use crate::timing::{SNAPSHOT_WAIT_MAX, VERSION_CHAIN_MAX, retry_interval};
use crate::wire::fanout::{Fanout, Part};
use crate::wire::layout::{self, CONTROL, HISTORY, control};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags;
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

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

/// A record that may need another trip.
#[derive(Clone, Copy, Debug)]
struct Unsettled {
    place: Place,
    /// C7: a version chain stays on one replica.
    member: MemberIndex,
    /// Where the record goes in the buffer.
    start: u32,
    seen: Seen,
    /// D2: what that replica had applied. Nothing is made of what was seen until the state is known to be no later.
    applied: CutNumber,
}

/// What came of a record when it was last fetched.
#[derive(Clone, Copy, Debug)]
enum Seen {
    /// Its replica lagged, or was late.
    Nothing,
    Torn,
    Version {
        stamp: u64,
        links: u64,
    },
}

impl Unsettled {
    /// What it needs, if the round's state is at most `state`.
    fn need(&self, state: CutNumber) -> Option<Fetch> {
        match self.seen {
            _ if self.applied < state => None,
            Seen::Nothing => Some(Fetch::Elsewhere),
            Seen::Torn => Some(Fetch::Again),
            Seen::Version { stamp, .. } => (stamp > state.0 && Rule::R6.holds()).then_some(Fetch::Back),
        }
    }
}

/// What a request fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fetch {
    First,
    /// Slots whose replica lagged or was late, from another.
    Elsewhere,
    /// Slots that arrived torn.
    Again,
    /// Older versions.
    Back,
}

#[derive(Debug, Default)]
pub struct Round {
    pub serial: u32,
    pub started: Time,
    /// Each read, with the index of its first entry.
    pub reads: Vec<(Read, usize)>,
    /// The state that was asked for. Otherwise the first trip finds one.
    at: Option<Snapshot>,
    /// The state, or during a first trip that finds it, a bound from above.
    pub state: CutNumber,
    /// The state is known to be no earlier than this.
    floor: CutNumber,
    /// R13: what was known when it began, and what the sequencer has said since.
    assurances: [Assurance; 2],
    /// What the sequencer has said, if that came before the clocks had been compared.
    unread_word: Option<u64>,
    /// The reads for which its state will not do. They leave it each time that it has advanced.
    pub put_off: Vec<Read>,
    /// How many trips it has made, and when the last untimed one ended.
    trips: u32,
    timed_from: Time,
    /// How many of the untimed ones were slow.
    slow_trips: u32,
    /// Its items are entries until the round is prepared, and then starts in the buffer.
    fanout: Fanout,
    /// Each entry whose record an earlier one fetches, and that one.
    repeats: Vec<(u32, u32)>,
    /// Members that are asked only how far they are. The trip's requests are these, and then its parts.
    probes: Vec<MemberIndex>,
    /// What each request fetches, until it is answered.
    fetches: Vec<Option<Fetch>>,
    /// Whether a response has come since it last advanced.
    has_news: bool,
    /// A hurried trip goes in laps. One is over when the requests before `lap_end`, which it began with, are
    /// answered. The first finds the state.
    laps: u32,
    lap_end: usize,
    sequencer: MemberIndex,
    posted: usize,
    unanswered: usize,
    unanswered_words: usize,
    /// Unanswered requests whose link broke, and when to post them again.
    failed: Vec<usize>,
    next_try: Time,
    unsettled: Vec<Unsettled>,
    laggards: Laggards,
    /// The records whose older versions no serving replica has, in order.
    without_versions: Vec<(TableId, u64)>,
    buffer: Buffer,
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
        assert!(self.reads.is_empty(), "a round is reused only when all its reads have left it");
        self.started = shared.now;
        self.at = at;
        self.buffer = buffer;
        self.end = None;
        self.floor = at.map_or(known.closed, |at| at.cut);
        self.assurances = [known; 2];
        self.unread_word = None;
        self.state = at.map_or(CutNumber::END, |at| at.cut);
        self.buffer.entries.clear();
        self.unsettled.clear();
        self.without_versions.clear();
        (self.trips, self.slow_trips, self.timed_from) = (0, 0, shared.now);
        self.laps = 0;
        // A cut that pins has settled by the time that anybody hears of it (D1).
        self.laggards.begin(if at.is_some_and(|at| at.pinned.is_some()) { 0 } else { view.lagging_max });
        self.begin_trip(shared);
    }

    fn begin_trip(&mut self, shared: &mut Shared) {
        self.serial = shared.serials.take(purpose::ROUND);
        self.posted = 0;
        self.unanswered = 0;
        self.unanswered_words = 0;
        self.fanout.clear();
        self.probes.clear();
        self.fetches.clear();
        self.failed.clear();
    }

    pub fn stage(&self) -> Stage {
        if self.trips + self.laps == 0 { Stage::FirstTrip } else { Stage::LaterTrips }
    }

    pub fn is_short_first_trip(&self, at: Option<Snapshot>) -> bool {
        self.trips == 0 && self.at == at && self.buffer.entries.len() <= ROUND_RECORDS / 2
    }

    /// Whether it reads a few records at a given state, or not many for reads that have all timed out.
    pub fn is_light(&self) -> bool {
        let records = self.buffer.entries.len();
        (self.at.is_some() && records <= SHORT_READ_RECORDS)
            || (self.reads.is_empty() && records <= ABANDONED_RECORDS_MAX)
    }

    /// Adds a read's records, if there is room for them.
    #[inline]
    pub fn add(&mut self, read: &Read, map: &Map, replicas: &Replicas, added: &mut Added) -> bool {
        let first = self.buffer.entries.len();
        if first > 0 && first + read.places.len() > ROUND_RECORDS {
            return false;
        }
        self.buffer.entries.extend(read.places.iter().map(|&place| Entry::new(place)));
        let places = read.places.iter().zip(first as u32..);
        // A longer read would overrun the cells, and pay for each lookup with few finds.
        let looks_for_repeats = read.places.len() <= Added::CELLS;
        let is_pinned = self.at.is_some_and(|at| at.pinned.is_some());
        for (&place, entry) in places {
            match looks_for_repeats.then(|| added.find_or_note(place, entry)).flatten() {
                Some(first) => self.repeats.push((entry, first)),
                None if is_pinned => self.add_pinned(map, place, entry),
                None => self.fanout.push(replicas.of(place.shard), place, place.offset, entry),
            }
        }
        true
    }

    /// C7: a replica that was copied after the snapshot lacks its versions, so another is read.
    fn add_pinned(&mut self, map: &Map, place: Place, entry: u32) {
        let is_choosy = self.ring(place) != Ring::Recent && Rule::C7.holds();
        let member = if is_choosy {
            map.replica_since(place.shard, self.state)
        } else {
            Some(map.primary(place.shard))
        };
        if member.is_none() {
            self.without_versions.push((place.table, place.offset));
        }
        self.fanout.push(member.unwrap_or(map.primary(place.shard)), place, place.offset, entry);
    }

    /// Takes the reads that were added, in the same order.
    pub fn take_reads(&mut self, reads: impl Iterator<Item = Read>) {
        let mut end = 0;
        self.reads.extend(reads.map(|read| {
            let first = end;
            end += read.places.len();
            (read, first)
        }));
    }

    /// Gives the records room in the order in which they will arrive, so that each response is copied to
    /// one run of memory. In the order of the reads, nearly every record would miss the cache.
    fn lay_out_buffer(&mut self) {
        let (Buffer { entries, words, .. }, mut used_words) = (&mut self.buffer, 0);
        for part in self.fanout.parts_mut() {
            for item in &mut part.items {
                let entry = std::mem::replace(item, used_words as u32);
                entries[entry as usize].start = *item;
                used_words += part.place.record_words();
            }
        }
        for (repeat, first) in self.repeats.drain(..) {
            entries[repeat as usize].start = entries[first as usize].start;
        }
        if words.is_empty() {
            *words = vec![0; used_words];
        } else if words.len() < used_words {
            words.resize(used_words, 0);
        }
    }

    /// Called when all reads have been added.
    pub fn prepare(&mut self, map: &Map) {
        self.lay_out_buffer();
        self.without_versions.sort_unstable();
        self.sequencer = map.sequencer();
        if self.at.is_none() {
            // C3: a newer epoch has sealed at least one of these, so a cut-off minority cannot serve
            // an old state.
            let witnesses = if Rule::C3.holds() { map.witnesses() } else { &[self.sequencer] };
            let unasked =
                |&member: &MemberIndex| self.fanout.parts().iter().all(|part| part.member != member);
            self.probes.extend(witnesses.iter().copied().filter(unasked));
        }
        self.close_requests(Fetch::First);
        self.lap_end = self.fetches.len();
    }

    /// Notes what the requests that have just been added fetch.
    fn close_requests(&mut self, fetch: Fetch) {
        self.fanout.close_parts();
        self.fetches.resize(self.probes.len() + self.fanout.parts().len(), Some(fetch));
    }

    fn part(&self, request: usize) -> Option<&Part> {
        request.checked_sub(self.probes.len()).map(|index| &self.fanout.parts()[index])
    }

    fn member(&self, request: usize) -> MemberIndex {
        self.part(request).map_or_else(|| self.probes[request], |part| part.member)
    }

    fn finds_state(&self, request: usize) -> bool {
        self.fetches[request] == Some(Fetch::First) && self.at.is_none()
    }

    fn asks_how_far(&self, request: usize) -> bool {
        let is_new_to_replica = matches!(self.fetches[request], Some(Fetch::First | Fetch::Elsewhere));
        self.finds_state(request) || (is_new_to_replica && self.laggards.most > 0)
    }

    fn unanswered_requests(&self) -> impl Iterator<Item = usize> {
        (0..self.fetches.len()).filter(|&request| self.fetches[request].is_some())
    }

    fn ring(&self, place: Place) -> Ring {
        let pin = self.at.and_then(|at| at.pinned);
        pin.filter(|pin| pin.covers(place.table)).map_or(Ring::Recent, Pin::ring)
    }

    pub fn advance(
        &mut self,
        shared: &mut Shared,
        lateness: &mut Lateness,
        replicas: &mut Replicas,
        view: &View,
        outbox: &mut Outbox,
    ) -> Progress {
        let (took, is_usual_size) = (shared.now - self.started, self.buffer.entries.len() <= ROUND_RECORDS);
        self.laggards
            .untimed
            .drain(..)
            .filter(|_| is_usual_size)
            .for_each(|member| replicas.note(member, took));
        loop {
            if let Some(end) = self.end.take() {
                return end;
            }
            if !shared.is_due(self.laggards.resumes_at) {
                return Progress::UnderWay;
            }
            self.post(shared, view, outbox);
            if self.awaits_comparison(shared.now, lateness) {
                return Progress::UnderWay;
            } else if self.unanswered == 0 || self.leave_the_late(shared, replicas, view) {
                self.plan_next_trip(shared, replicas, view);
            } else if std::mem::take(&mut self.has_news) && self.should_hurry(shared.now) {
                self.hurry(shared, replicas, view);
            } else {
                return Progress::UnderWay;
            }
        }
    }

    /// Ends the first trip without its last few requests, if those are late and other replicas have their records. Returns
    /// whether it has. Nearly every round makes a second trip anyway, and most of its reads need none.
    fn leave_the_late(&mut self, shared: &mut Shared, replicas: &mut Replicas, view: &View) -> bool {
        let (map, most) = (view.map(), self.laggards.most);
        let are_few_left = self.unanswered <= most.max(self.fetches.len() * most / view.peers.len());
        let has_only_first_requests = self.trips + self.laps == 0 && self.fetches.len() == self.lap_end;
        // C3: the witnesses must answer all the same.
        let is_needed = |request| self.at.is_none() && map.witnesses().contains(&self.member(request));
        if !are_few_left
            || !has_only_first_requests
            || self.posted < self.lap_end
            || self.unanswered == self.posted
            || self.buffer.entries.len() > ROUND_RECORDS
            || self.unanswered_requests().any(is_needed)
            || !shared.is_due(self.laggards.late_at(self.started..shared.now))
        {
            return false;
        }
        let requests = Vec::from_iter(self.unanswered_requests());
        let late = Vec::from_iter(requests.iter().map(|&request| self.member(request)));
        let has_others = |part: &Part| {
            let shape = view.metadata.table(part.place.table).map(|entry| entry.shape);
            let has_other =
                |&offset| shape.and_then(|it| replicas.other(view, it.occupant(offset).0, &late)).is_some();
            part.offsets.iter().all(has_other)
        };
        if !requests.iter().filter_map(|&request| self.part(request)).all(has_others) {
            return false;
        }
        for (request, member) in requests.into_iter().zip(late) {
            replicas.avoid(member, tags::tag(purpose::ROUND, self.serial, request), self.started);
            self.fetches[request] = None;
            self.pass_over(request);
        }
        true
    }

    /// Has the records of a request fetched from other replicas.
    fn pass_over(&mut self, request: usize) {
        let Some(part) = request.checked_sub(self.probes.len()).map(|index| &self.fanout.parts()[index])
        else {
            return;
        };
        self.laggards.pass_over(part.member);
        self.unsettled.extend(part.items.iter().zip(&part.offsets).map(|(&start, &offset)| Unsettled {
            place: Place { offset, ..part.place },
            member: part.member,
            start,
            seen: Seen::Nothing,
            applied: CutNumber::END,
        }));
    }

    /// D2. The state must be final.
    fn pass_over_laggards(&mut self, now: Time, replicas: &mut Replicas) {
        while let Some(request) = self.laggards.take_lagging(self.state) {
            // It has cost its records a second trip.
            replicas.note(self.member(request), 2 * (now - self.started) / (self.trips + 1));
            self.pass_over(request);
        }
        self.unsettled.retain(|record| record.applied >= self.state);
    }

    /// R13: without a comparison of the clocks, all its reads would be put off, and their records fetched again.
    fn awaits_comparison(&mut self, now: Time, lateness: &mut Lateness) -> bool {
        let is_over = |_: &mut u64| !lateness.awaits_comparison() || now > self.started + WAIT_FOR_CLOCK_MAX;
        if let Some(word) = self.unread_word.take_if(is_over) {
            self.assurances[1] = lateness.assure(self.started, self.assurances[1].closed, word);
        }
        self.unread_word.is_some() && !self.reads.is_empty()
    }

    fn post(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if !self.failed.is_empty() && shared.is_due(self.next_try) {
            std::mem::take(&mut self.failed).into_iter().for_each(|index| self.request(view, outbox, index));
        }
        while self.posted < self.fetches.len() && self.unanswered_words < UNANSWERED_WORDS_MAX {
            self.request(view, outbox, self.posted);
            self.unanswered_words +=
                self.part(self.posted).map_or(0, |part| part.slot_words * part.items.len());
            self.posted += 1;
            self.unanswered += 1;
        }
    }

    #[inline]
    fn request(&self, view: &View, outbox: &mut Outbox, index: usize) {
        let mut request = outbox.request(
            view.peer(self.member(index)),
            view.map().reader_key(),
            tags::tag(purpose::ROUND, self.serial, index),
        );
        if self.asks_how_far(index) {
            request.read(CONTROL, 3, [control::APPLIED]).fence();
        }
        let Some(part) = self.part(index) else { return };
        let offsets = part.offsets.iter().copied();
        if self.fetches[index] == Some(Fetch::Back) {
            // Read afterwards, the horizon shows that nothing was overwritten meanwhile.
            request.read(HISTORY, part.slot_words, offsets).fence();
            request.read(CONTROL, 1, [control::horizon(self.ring(part.place))]);
        } else {
            let region = layout::table_region(part.place.table);
            request.read(region, part.slot_words, offsets.clone());
            if self.ring(part.place) == Ring::Lasting
                && let Some(table) = view.metadata.table(part.place.table)
            {
                // Read afterwards, each link is at least as new as its slot.
                request.fence().read(region, 1, offsets.map(|offset| table.shape.lasting_link(offset).0));
            }
        }
    }

    pub fn on_response(
        &mut self,
        shared: &mut Shared,
        lateness: &mut Lateness,
        index: usize,
        words: Result<&[u64], Fault>,
    ) {
        assert!(
            index < self.posted && self.fetches[index].is_some(),
            "a response came to a request that is not under way"
        );
        let is_back = self.fetches[index] == Some(Fetch::Back);
        let mut words = match words {
            Ok(words) => words,
            Err(Fault::Broken(_)) if self.is_worth_repeating(index, shared.now) => {
                // A node that is down fails every repeat at once, so they thin out as the round ages.
                let age = shared.now - self.started;
                let least = if is_back { Duration::ZERO } else { age / 2 };
                self.next_try = shared.now + retry_interval(age, least.max(PAUSE_AFTER_FAULT));
                return self.failed.push(index);
            }
            // The node has sealed, and only a pinned snapshot is sure to outlast the epoch. There is no use in waiting for it.
            Err(Fault::KeyRejected) if is_back && self.at.is_some_and(|at| at.pinned.is_none()) => {
                self.end = Some(Progress::TooOld);
                return;
            }
            Err(_) => {
                self.end = Some(Progress::Broken(self.member(index)));
                return;
            }
        };
        self.unanswered -= 1;
        let mut applied = CutNumber::END;
        if self.asks_how_far(index) {
            if self.finds_state(index) {
                self.note_progress(lateness, self.member(index), [words[0], words[1], words[2]]);
            }
            if self.laggards.most > 0 && Rule::D2.holds() {
                applied = CutNumber(words[0]);
                self.laggards.note_answer(index, applied);
            }
            if self.laggards.most > 0 && self.fetches[index] == Some(Fetch::First) {
                self.laggards.untimed.push(self.member(index));
            }
            words = &words[3..];
        }
        self.fetches[index] = None;
        self.has_news = true;
        let Some(index) = index.checked_sub(self.probes.len()) else { return };
        let part = &self.fanout.parts()[index];
        self.unanswered_words -= part.slot_words * part.items.len();
        if is_back && words[words.len() - 1] > self.state.0 {
            self.end = Some(Progress::TooOld);
            return;
        }
        let record_words = part.place.record_words();
        let (slots, lasting_links) = words.split_at(words.len().min(part.slot_words * part.items.len()));
        let has_links_apart = !is_back && self.ring(part.place) == Ring::Lasting;
        if has_links_apart && lasting_links.len() < part.items.len() {
            // The table has been dropped.
            self.end = Some(Progress::TooOld);
            return;
        }
        for (item, ((&start, &offset), slot)) in
            part.items.iter().zip(&part.offsets).zip(slots.chunks_exact(part.slot_words)).enumerate()
        {
            let stamp = slot::stamp(slot);
            slot::unpack(slot, &mut self.buffer.words[start as usize..][..record_words]);
            if stamp.is_none_or(|stamp| stamp > self.floor.0) {
                if is_back && stamp.is_none() {
                    // An older version is whole before anything links to it, so this was not one.
                    self.end = Some(Progress::TooOld);
                }
                shared.counters.torn_reads += u64::from(stamp.is_none());
                let place = Place { offset, ..part.place };
                let links = if has_links_apart {
                    lasting_links[item] >> place.lasting_link_shift() << 32
                } else {
                    slot::links(slot)
                };
                self.unsettled.push(Unsettled {
                    place,
                    member: part.member,
                    start,
                    seen: stamp.map_or(Seen::Torn, |stamp| Seen::Version { stamp, links }),
                    applied,
                });
            }
        }
    }

    /// Takes the first words of a member's control region, in the trip that finds the state.
    fn note_progress(
        &mut self,
        lateness: &mut Lateness,
        member: MemberIndex,
        [applied, closed, readable_until]: [u64; 3],
    ) {
        self.laggards.bound.note_applied(member, CutNumber(applied));
        if member == self.sequencer {
            self.laggards.bound.note_closed(CutNumber(closed));
            self.assurances[1] = lateness.assure(self.started, CutNumber(closed), readable_until);
        }
        self.state = self.laggards.bound.get();
        if member == self.sequencer {
            let needs_comparison = !lateness.has_comparison() && self.assured_until() <= self.started;
            self.unread_word = needs_comparison.then_some(readable_until);
        }
    }

    /// If it started again at every reset, a long version chain or a round of many requests might never end. But once
    /// its other responses are old, a newer state is quicker to read than the version chains back to theirs.
    fn is_worth_repeating(&self, request: usize, now: Time) -> bool {
        let has_fresh_company = self.fetches.len() > 1 && now < self.started + STALLED_TRIP;
        !self.reads.is_empty() && (self.fetches[request] == Some(Fetch::Back) || has_fresh_company)
    }

    /// A member that answers in a stalled trip may be gone again before the slowest has answered, so it is asked
    /// on at once. Only in the first trip to the latest state, and for a few laps, so that a long version chain is timed.
    fn should_hurry(&self, now: Time) -> bool {
        self.trips == 0
            && self.laps < UNTIMED_TRIPS
            && self.at.is_none()
            && now >= self.started + STALLED_TRIP
            && self.fetches.len() < HURRIED_PARTS_MAX
            && !self.reads.is_empty()
    }

    /// Follows records up while the trip is under way. R6: the state can only fall, so a version that is too
    /// new already stays so, and a horizon that is at most the present bound has not passed the link followed.
    fn hurry(&mut self, shared: &mut Shared, replicas: &mut Replicas, view: &View) {
        let is_lap_over = self.fetches[..self.lap_end].iter().all(Option::is_none);
        if is_lap_over || self.laps > 0 {
            self.pass_over_laggards(shared.now, replicas);
        }
        self.follow_up(shared.now, replicas, view);
        if is_lap_over {
            self.laps += 1;
            self.lap_end = self.fetches.len();
            self.put_off_late_reads();
            self.deliver_settled(shared, Snapshot::new(view.map(), self.state, None));
        }
    }

    /// R13: its state will do for the reads that began before this. A primary may have answered long before the
    /// sequencer did, and then the state is older than the one of which that spoke.
    fn assured_until(&self) -> Time {
        let applying = self.assurances.iter().filter(|assurance| assurance.closed <= self.state);
        applying.map(|assurance| assurance.until).max().unwrap_or_default()
    }

    /// Called when the state is known.
    fn put_off_late_reads(&mut self) {
        let until = self.assured_until();
        if self.at.is_none() && self.started >= until {
            let late =
                self.reads.extract_if(.., |(read, _)| *read.began.get_or_insert(self.started) >= until);
            self.put_off.extend(late.map(|(read, _)| read));
        }
    }

    /// Adds requests for the records that are known to need them.
    fn follow_up(&mut self, now: Time, replicas: &Replicas, view: &View) {
        let (mut unsettled, state) = (std::mem::take(&mut self.unsettled), self.state);
        for fetch in [Fetch::Elsewhere, Fetch::Again, Fetch::Back] {
            for Unsettled { mut place, mut member, start, seen, .. } in
                unsettled.extract_if(.., |record| record.need(state) == Some(fetch))
            {
                let mut offset = place.offset;
                match (seen, view.metadata.table(place.table)) {
                    (Seen::Version { links, .. }, _) => offset = self.ring(place).offset_in(links),
                    (Seen::Nothing, Some(table)) => {
                        // A request has records of many shards, and keeps only their offsets.
                        place.shard = table.shape.occupant(offset).0;
                        member = self.laggards.next_replica(self.started..now, view, replicas, place.shard);
                    }
                    _ => {}
                }
                if fetch == Fetch::Back
                    && self.without_versions.binary_search(&(place.table, place.offset)).is_ok()
                {
                    self.end = Some(Progress::TooOld);
                }
                self.fanout.push(member, place, offset, start);
            }
            self.close_requests(fetch);
        }
        self.unsettled = unsettled;
    }

    fn plan_next_trip(&mut self, shared: &mut Shared, replicas: &mut Replicas, view: &View) {
        assert!(
            self.fetches.iter().all(Option::is_none),
            "a trip is over only when every request has returned"
        );
        self.floor = self.state;
        self.pass_over_laggards(shared.now, replicas);
        self.put_off_late_reads();
        self.unsettled.retain(|record| record.need(self.floor).is_some());
        let snapshot = self.at.unwrap_or(Snapshot::new(view.map(), self.state, None));
        if self.unsettled.is_empty() || self.reads.is_empty() {
            self.end = Some(Progress::Complete(snapshot));
            return;
        }
        self.trips += std::mem::take(&mut self.laps).max(1);
        let trips_are_long = shared.now >= self.started + LONG_TRIP * self.trips;
        self.begin_trip(shared);
        self.follow_up(shared.now, replicas, view);
        if trips_are_long && self.trips <= UNTIMED_TRIPS && self.reads.len() > 1 {
            self.deliver_settled(shared, snapshot);
        }
        if self.trips <= UNTIMED_TRIPS {
            self.slow_trips += u32::from(shared.now > self.timed_from + SLOW_TRIP);
            self.timed_from = shared.now;
        }
        // To wait for a replica is no step along a version chain.
        self.timed_from = self.timed_from.max(self.laggards.resumes_at);
        let has_had_its_trips = self.trips > UNTIMED_TRIPS || self.slow_trips >= SLOW_TRIPS_MAX;
        if shared.now > self.timed_from + VERSION_CHAIN_MAX
            || (has_had_its_trips && self.is_overdue(shared.now))
        {
            self.end = Some(Progress::TooOld);
            return;
        }
        shared.counters.extra_trips += 1;
    }

    /// A read that needs a round of its own may take long by its size alone.
    fn is_overdue(&self, now: Time) -> bool {
        self.buffer.entries.len() <= ROUND_RECORDS
            && self
                .reads
                .iter()
                .filter_map(|(read, _)| read.asked)
                .any(|asked| now > asked + SNAPSHOT_WAIT_MAX)
    }

    /// Delivers the reads that wait for no request, from a copy of the buffer. Nearly every round has
    /// some hot record, and most of its reads have none.
    fn deliver_settled(&mut self, shared: &mut Shared, snapshot: Snapshot) {
        let parts = self.unanswered_requests().filter_map(|request| self.part(request));
        let mut unsettled: Vec<u32> = parts.flat_map(|part| &part.items).copied().collect();
        unsettled.sort_unstable();
        let is_settled = |(read, first): &mut (Read, usize)| {
            let entries = &self.buffer.entries[*first..][..read.places.len()];
            entries.iter().all(|entry| unsettled.binary_search(&entry.start).is_err())
        };
        let copy = LazyCell::new(|| Arc::new(Buffer { snapshot, ..self.buffer.clone() }));
        self.reads.extract_if(.., is_settled).for_each(|read| hand_over(shared, &copy, read));
    }

    pub fn deliver(&mut self, shared: &mut Shared, snapshot: Snapshot) -> Arc<Buffer> {
        assert!(
            self.reads.is_empty() || self.unsettled.is_empty(),
            "a torn or too new record was about to be delivered"
        );
        let buffer = Arc::new(Buffer { snapshot, ..std::mem::take(&mut self.buffer) });
        self.reads.drain(..).for_each(|read| hand_over(shared, &buffer, read));
        buffer
    }
}

#[inline]
fn hand_over(shared: &mut Shared, buffer: &Arc<Buffer>, (read, first): (Read, usize)) {
    let fetched = Fetched::new(Arc::clone(buffer), first..first + read.places.len());
    shared.done.push_back(Done::Read(read.token, Ok(fetched)));
}
