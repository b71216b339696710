//! Copies a new replica's base from the serving ones, by one-sided READs behind the traffic. Only one is under way, and
//! `pace` picks its size and its source.
//!
//! C6: the slots that a copy has are at least as new as some cut, and it takes more only from a replica that has
//! applied that cut. Replay starts from there. Each slot's stamp says which of the cuts since it has had already.
//!
//! The log since that cut must be kept, and a long copy would fill it. So the copy rests now and then for an
//! *interlude*, in which the log is replayed onto the slots that it has.

use super::carrying::{self, Carrier};
use super::follower::{Follower, Followers};
use super::in_place::InPlace;
use super::install::install;
use super::pace::{Haste, Pace, Schedule};
use crate::Time;
use crate::map::{Base, COPIES, Losses, Position};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::limits::LAGGING_CUTS_MAX;
use crate::model::slot;
use crate::model::table::{Place, Shape};
use crate::node::applier::Applier;
use crate::node::context::{Role, Settings, Shared, purpose};
use crate::node::store::{Store, Tables};
use crate::timing::{RETRY_INTERVAL, SILENCE_LIMIT};
use crate::wire::layout::{self, CONTROL, control};
use crate::wire::tags::{self, Label};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, Outbox};
use std::time::Duration;

/// How long a copy runs between two interludes. With a full log, updates wait for the next.
const INTERLUDE_INTERVAL: Duration = Duration::from_millis(500);

/// With no cut for so long, nobody is waiting behind a copy.
const UPDATES_APART_MAX: Duration = Duration::from_millis(100);

/// The parts of a READ's tags. A READ of one word goes just ahead of the slots, to time the trip.
const SLOTS: usize = 0;
const SCOUT: usize = 1;

/// So many slots of one table, at each of these offsets.
#[derive(Debug)]
struct Stretch {
    shape: Shape,
    slots_each: u64,
    offsets: Vec<u64>,
}

/// The next slots of a shard, which are being copied. They may lie in several extents and tables, or each of those would
/// cost a trip, however small it was.
#[derive(Debug)]
struct Run {
    /// Where the copy will have reached when they are all here.
    end: Position,
    /// What is to be read. First all of them, and then those that were torn.
    stretches: Vec<Stretch>,
}

#[derive(Debug)]
pub struct Copier {
    run_slots: u64,
    pace: Pace,
    schedule: Schedule,
    /// Of the last READ: whom it asked, when, and when its scout and its slots came.
    source: MemberIndex,
    sent_at: Time,
    scouted_at: Time,
    answered_at: Time,
    /// The last cut that it has seen applied, and since when.
    last_cut: (CutNumber, Time),
    run: Option<Run>,
    /// Its READs come between two runs, as interludes do, so a long way back keeps no log.
    carrier: Carrier,
    /// The READ that is under way.
    serial: Option<u32>,
    /// How it ended, until that has been acted on.
    response: Option<Option<Vec<u64>>>,
    next_try: Time,
    next_interlude: Time,
    /// Counts through the serving replicas. It moves on after a failure, and when the next is quicker.
    turn: usize,
    failures: usize,
    /// Whether some READ has brought nothing under this map.
    has_missed_a_source: bool,
    /// Since when it has asked for the present shard in vain, and how many failures there had been by then.
    waiting_since: Option<(Time, usize)>,
    /// The shards that no source would give, in the order in which they are tried again after all others.
    postponed: Vec<ShardId>,
}

impl Copier {
    pub fn new(settings: &Settings) -> Copier {
        let run_slots = settings.apply_step_records as u64;
        let (waiting_since, postponed) = (None, Vec::new());
        Copier {
            run_slots,
            pace: Pace::new(settings.copy_bytes),
            schedule: Schedule::default(),
            source: MemberIndex(0),
            sent_at: Time::ZERO,
            scouted_at: Time::ZERO,
            answered_at: Time::ZERO,
            last_cut: Default::default(),
            run: None,
            carrier: Carrier::default(),
            serial: None,
            response: None,
            next_try: Time::ZERO,
            next_interlude: Time::ZERO,
            turn: 0,
            failures: 0,
            has_missed_a_source: false,
            waiting_since,
            postponed,
        }
    }

    /// Forgets the READ that is under way, since the map has changed.
    pub fn restart(&mut self) {
        (self.run, self.serial, self.response, self.waiting_since) = (None, None, None, None);
        self.carrier.restart();
        self.postponed.clear();
        self.pace.forget_sources();
        self.has_missed_a_source = false;
    }

    /// Whether some shard's slots do not come.
    pub fn is_stalled(&self, now: Time) -> bool {
        !self.postponed.is_empty()
            || self.waiting_since.is_some_and(|(since, _)| now >= since + SILENCE_LIMIT)
    }

    /// Moves on to the next source, or to the next shard if all of this one's have failed for long.
    fn on_failure(&mut self, now: Time, role: &Role, shard: ShardId) {
        self.failures += 1;
        self.turn += 1;
        self.next_try = now + RETRY_INTERVAL;
        let sources = role.map.placement(shard).serving().len();
        let is_hopeless =
            |&mut (since, before): &mut _| now >= since + SILENCE_LIMIT && self.failures >= before + sources;
        if self.waiting_since.take_if(is_hopeless).is_some() {
            self.postponed.retain(|&other| other != shard);
            self.postponed.push(shard);
        }
    }

    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) {
        if self.serial == Some(label.serial) && label.part == SCOUT {
            self.scouted_at = now;
        } else if self.serial.take_if(|serial| *serial == label.serial).is_some() {
            (self.response, self.answered_at) = (Some(words.map(<[u64]>::to_vec)), now);
            self.has_missed_a_source |= words.is_none();
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &mut Followers,
        applier: &mut Applier,
        in_place: &InPlace,
        outbox: &mut Outbox,
    ) {
        if let Some(response) = self.response.take_if(|_| self.run.is_none()) {
            self.next_try = if response.is_some() { shared.now } else { shared.now + RETRY_INTERVAL };
            self.carrier.take(shared.now, applier, &response.unwrap_or_default());
            self.waiting_since = None;
        }
        let Applier { metadata, tables, .. } = &*applier;
        // A source may be ahead of this node, and a salvage could still lose those cuts. A lost record may bear any stamp.
        let lag_max = if role.lagging_max > 0 { LAGGING_CUTS_MAX as u64 } else { 0 };
        let ahead = metadata.cut.next().0..=metadata.cut.next().0 + lag_max;
        let is_ahead =
            |words: &Vec<u64>| words.iter().skip(1).step_by(LINE_WORDS).any(|stamp| ahead.contains(stamp));
        if self.response.iter().flatten().any(is_ahead) {
            return;
        }
        if let Some((response, shard)) = self.response.take().zip(self.run.as_ref().map(|run| run.end.shard))
        {
            if self
                .take(
                    shared,
                    (role.map.losses_but(&metadata.rescued), carrying::has_time(role, shard)),
                    followers,
                    (tables, in_place),
                    response,
                )
                .is_some()
            {
                if std::mem::replace(&mut self.last_cut.0, metadata.cut) != metadata.cut {
                    self.last_cut.1 = shared.now;
                }
                let times = [self.scouted_at - self.sent_at, self.answered_at - self.scouted_at];
                let short =
                    followers.iter().filter(|(it, _)| role.map.placement(**it).serving().len() < COPIES);
                let left = short.flat_map(|(_, it)| it.uncopied(tables)).map(|(_, it)| it.end - it.start);
                let haste = match self.schedule.is_behind(shared.now, left.sum()) {
                    true => Haste::BehindSchedule,
                    false if shared.now < self.last_cut.1 + UPDATES_APART_MAX => Haste::BesideUpdates,
                    false => Haste::Alone,
                };
                self.next_try = self.answered_at + self.pace.note(self.source, times, haste);
                let next = self.source_in_turn(role, shard, self.turn + 1);
                self.turn += usize::from(self.pace.time_of(next) < self.pace.time_of(self.source));
                self.waiting_since = None;
                self.postponed.retain(|&other| other != shard);
            } else {
                self.on_failure(shared.now, role, shard);
            }
        }
        if let Some(Run { end, .. }) = self.run.take_if(|run| run.stretches.is_empty())
            && let Some(Follower { base: Base::Partial { reached, .. }, .. }) = followers.get_mut(&end.shard)
        {
            *reached = end;
        }
        let is_copied = |shard| followers.get(&shard).is_some_and(|it| it.base != Base::Complete);
        if self.carrier.shard().is_some_and(|shard| !(is_copied(shard) && carrying::has_time(role, shard))) {
            self.carrier = Carrier::default();
        }
        let carrier_source = (self.serial.is_none() && self.run.is_none())
            .then(|| self.carrier.source(role, tables))
            .flatten();
        for (&shard, follower) in followers.iter_mut() {
            // One that is waiting for its turn needs no log yet.
            if follower.has_yet_to_begin() && self.run.as_ref().is_none_or(|run| run.end.shard != shard) {
                follower.copy_afresh(shard, metadata, tables);
            }
            if follower.base != Base::Complete
                && follower.uncopied(tables).next().is_none()
                && self.carrier.shard() != Some(shard)
            {
                let applied = if Rule::C6.holds() { follower.applied } else { metadata.cut };
                *follower = Follower::complete(applied);
            }
        }
        if self.serial.is_some() || shared.prefaulting || !shared.is_due(self.next_try) {
            return;
        }
        // The slots of a run that is half done are not yet counted as copied, and would miss what is replayed.
        if self.run.is_none() && self.rests(shared.now, followers, metadata.cut) {
            return;
        }
        if let Some(source) = carrier_source {
            self.waiting_since.get_or_insert((shared.now, self.failures));
            let tag =
                tags::tag(purpose::COPY, *self.serial.insert(shared.serials.take(purpose::COPY)), SLOTS);
            return self.carrier.ask(&mut outbox.request(role.peer(source), role.map.member_key(), tag));
        }
        self.run = self.run.take().or_else(|| self.next_run(role, followers, tables));
        let Some(Run { end, stretches }) = &self.run else { return self.restart() };
        self.waiting_since.get_or_insert((shared.now, self.failures));
        if stretches.iter().any(|stretch| tables.get(stretch.shape.table).is_none()) {
            self.run = None;
            shared.wake = shared.now;
            return;
        }
        self.source = self.source_in_turn(role, end.shard, self.turn);
        (self.sent_at, self.scouted_at) = (shared.clock.now, shared.clock.now);
        let (peer, key) = (role.peer(self.source), role.map.member_key());
        let serial = *self.serial.insert(shared.serials.take(purpose::COPY));
        outbox.request(peer, key, tags::tag(purpose::COPY, serial, SCOUT)).flush(CONTROL);
        let mut request = outbox.request(peer, key, tags::tag(purpose::COPY, serial, SLOTS));
        request.read(CONTROL, 1, [control::APPLIED]).fence();
        for Stretch { shape, slots_each, offsets } in stretches {
            let words = (slots_each * shape.slot_bytes() / 8) as usize;
            request.read(layout::table_region(shape.table), words, offsets.iter().copied());
        }
    }

    /// The primary has the locks and the spares' fetches to serve, so the others come first. But everybody waits for the
    /// sequencer of a large cluster, which shares many shards with the one that it has followed.
    fn source_in_turn(&self, role: &Role, shard: ShardId, turn: usize) -> MemberIndex {
        let mut sources = role.map.placement(shard).serving().to_vec();
        if sources.len() > 1 && role.map.crowd() > 0 && !self.has_missed_a_source {
            sources.retain(|&it| it != role.map.sequencer());
        }
        sources[sources.len() - 1 - turn % sources.len()]
    }

    /// Begins the interludes if they are due, and returns whether any goes on.
    fn rests(&mut self, now: Time, followers: &mut Followers, cut: CutNumber) -> bool {
        let (mut was_resting, mut rests) = (false, false);
        for follower in followers.values_mut().filter(|follower| follower.base != Base::Complete) {
            was_resting |= follower.replays();
            rests |= follower.pursue_interlude(now);
        }
        if was_resting {
            self.next_interlude = now + INTERLUDE_INTERVAL;
        } else if now >= self.next_interlude {
            self.next_interlude = now + INTERLUDE_INTERVAL;
            followers.values_mut().for_each(|follower| rests |= follower.begin_interlude(cut));
        }
        rests
    }

    /// A copy that has begun needs its log kept, so it is finished before another begins.
    fn next_run(&self, role: &Role, followers: &Followers, tables: &Tables) -> Option<Run> {
        let is_wanted =
            |(shard, follower): &(_, &Follower)| follower.base != Base::Complete && !role.duty(*shard).serves;
        let partial = followers.iter().map(|(&shard, follower)| (shard, follower)).filter(is_wanted);
        let turn = |shard| self.postponed.iter().position(|&other| other == shard);
        let (shard, follower) =
            partial.min_by_key(|&(shard, follower)| (turn(shard), follower.has_yet_to_begin()))?;
        let (mut slots_left, mut bytes_left) = (self.run_slots * self.pace.growth(), self.pace.bytes);
        let mut run = Run { end: Position::start_of(shard), stretches: Vec::new() };
        for (&Store { shape, .. }, range) in follower.uncopied(tables) {
            let slots_each =
                slots_left.min((range.end - range.start).min(bytes_left).div_ceil(shape.slot_bytes()));
            if slots_each == 0 {
                break;
            }
            let bytes = slots_each * shape.slot_bytes();
            (slots_left, bytes_left) = (slots_left - slots_each, bytes_left.saturating_sub(bytes));
            run.end = Position { shard, table: shape.table, offset: range.start + bytes };
            run.stretches.push(Stretch { shape, slots_each, offsets: vec![range.start] });
        }
        (!run.stretches.is_empty()).then_some(run)
    }

    /// Installs what has come. `None` means that it is of no use.
    fn take(
        &mut self,
        shared: &mut Shared,
        (losses, carries): (Losses, bool),
        followers: &Followers,
        (tables, in_place): (&Tables, &InPlace),
        mut response: Option<Vec<u64>>,
    ) -> Option<()> {
        let Run { end, stretches } = self.run.take()?;
        let (&mut source_applied, mut slots) = response.as_mut()?.split_first_mut()?;
        followers.get(&end.shard).filter(|follower| follower.applied.0 <= source_applied)?;
        shared.totals.bytes_copied += 8 * slots.len() as u64;
        let mut again = Vec::new();
        for Stretch { shape, slots_each, offsets } in stretches {
            let (table, mut torn) = (shape.table, Vec::new());
            let store = tables.get(table)?;
            let each = |start| (0..slots_each).map(move |index| start + index * shape.slot_bytes());
            for offset in offsets.into_iter().flat_map(each) {
                let slot = slots.split_off_mut(..shape.slot_bytes() as usize / 8)?;
                // C8: an image is up to date, and what was read may not be.
                let is_image = in_place.present(end.shard).is_some_and(|term| term.has((table, offset)));
                match slot::stamp(slot) {
                    _ if is_image => {}
                    Some(stamp) => install(tables, store, offset, stamp, slot),
                    None => {
                        let place = Place { offset, table, shard: end.shard, record_bytes: 0 };
                        torn.extend((!losses.is_lost(place)).then_some(offset));
                        continue;
                    }
                }
                if carries {
                    self.carrier.consider(end.shard, store, offset);
                }
            }
            again.extend((!torn.is_empty()).then_some(Stretch { shape, slots_each: 1, offsets: torn }));
        }
        self.run = Some(Run { end, stretches: again });
        Some(())
    }
}
