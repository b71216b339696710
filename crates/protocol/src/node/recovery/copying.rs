//! Copies a new replica's base from the serving ones, by one-sided READs behind the traffic.
//!
//! C6: the slots that a copy has are at least as new as some cut, and it takes more only from a replica that has
//! applied that cut. Replay starts from there. Each slot's stamp says which of the cuts since it has had already.
//!
//! The log since that cut must be kept, and a long copy would fill it. So the copy rests now and then for an
//! *interlude*, in which the log is replayed onto the slots that it has.

use super::follower::{Follower, Followers};
use super::in_place::InPlace;
use super::install::install;
use crate::Time;
use crate::map::{Base, Losses, Position};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::limits::LAGGING_CUTS_MAX;
use crate::model::metadata::Metadata;
use crate::model::slot;
use crate::model::table::Place;
use crate::node::context::{Role, Settings, Shared, purpose};
use crate::node::store::{Store, Tables};
use crate::timing::{COPY_READ_TIME, RETRY_INTERVAL, SILENCE_LIMIT};
use crate::wire::layout::{self, CONTROL, control};
use crate::wire::tags::{self, Label};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, Outbox};
use std::time::Duration;

/// One READ. Only one is under way, which leaves most of the link to the traffic.
const CHUNK_BYTES: u64 = 512 << 10;
/// A cut may have to wait behind that READ, for a spare's images. So on a slow link it shrinks, down to this.
const CHUNK_BYTES_MIN: u64 = 64 << 10;
/// How long a copy runs between two interludes. With a full log, updates wait for the next.
const INTERLUDE_INTERVAL: Duration = Duration::from_millis(500);

/// The consecutive slots that are being copied.
#[derive(Debug)]
struct Run {
    /// Where the copy will have reached when they are all here.
    end: Position,
    /// What is to be read: so many slots at each of these offsets. First all of them, and then those that were torn.
    slots_each: u64,
    offsets: Vec<u64>,
}

#[derive(Debug)]
pub struct Copier {
    run_slots: u64,
    chunk_bytes: u64,
    sent_at: Time,
    run: Option<Run>,
    /// The READ that is under way.
    serial: Option<u32>,
    /// How it ended, until that has been acted on.
    response: Option<Option<Vec<u64>>>,
    next_try: Time,
    next_interlude: Time,
    /// Each failure moves on to another serving replica.
    failures: usize,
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
            chunk_bytes: CHUNK_BYTES,
            sent_at: Time::ZERO,
            run: None,
            serial: None,
            response: None,
            next_try: Time::ZERO,
            next_interlude: Time::ZERO,
            failures: 0,
            waiting_since,
            postponed,
        }
    }

    /// Forgets the READ that is under way, since the map has changed.
    pub fn restart(&mut self) {
        (self.run, self.serial, self.response, self.waiting_since) = (None, None, None, None);
        self.postponed.clear();
    }

    /// Whether some shard's slots do not come.
    pub fn is_stalled(&self, now: Time) -> bool {
        !self.postponed.is_empty()
            || self.waiting_since.is_some_and(|(since, _)| now >= since + SILENCE_LIMIT)
    }

    /// Moves on to the next source, or to the next shard if all of this one's have failed for long.
    fn on_failure(&mut self, now: Time, role: &Role, shard: ShardId) {
        self.failures += 1;
        self.next_try = now + RETRY_INTERVAL;
        let sources = role.map.placement(shard).serving().len();
        let is_hopeless =
            |&mut (since, before): &mut _| now >= since + SILENCE_LIMIT && self.failures >= before + sources;
        if self.waiting_since.take_if(is_hopeless).is_some() {
            self.postponed.retain(|&other| other != shard);
            self.postponed.push(shard);
        }
    }

    /// Keeps the time that a READ `took` within what the failure detector allows for.
    fn fit_chunks_to(&mut self, took: Duration) {
        let bytes = if took > COPY_READ_TIME {
            self.chunk_bytes / 2
        } else if took < COPY_READ_TIME / 2 {
            self.chunk_bytes * 2
        } else {
            self.chunk_bytes
        };
        self.chunk_bytes = bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES);
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        if self.serial.take_if(|serial| *serial == label.serial).is_some() {
            self.response = Some(words.map(<[u64]>::to_vec));
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &mut Followers,
        metadata: &Metadata,
        (tables, in_place): (&Tables, &InPlace),
        outbox: &mut Outbox,
    ) {
        // A source may be ahead of this node, and a salvage could still lose those cuts. A lost record may bear any stamp.
        let ahead = metadata.cut.0 + 1
            ..=metadata.cut.0 + 1 + if role.lagging_max > 0 { LAGGING_CUTS_MAX as u64 } else { 0 };
        let is_ahead =
            |words: &Vec<u64>| words.iter().skip(1).step_by(LINE_WORDS).any(|stamp| ahead.contains(stamp));
        if self.response.iter().flatten().any(is_ahead) {
            return;
        }
        if let Some((response, shard)) = self.response.take().zip(self.run.as_ref().map(|run| run.end.shard))
        {
            if self
                .take(shared, role.map.losses_but(&metadata.rescued), followers, (tables, in_place), response)
                .is_some()
            {
                self.fit_chunks_to(shared.now - self.sent_at);
                self.waiting_since = None;
                self.postponed.retain(|&other| other != shard);
            } else {
                self.on_failure(shared.now, role, shard);
            }
        }
        for (&shard, follower) in followers.iter_mut() {
            // One that is waiting for its turn needs no log yet.
            if follower.has_yet_to_begin() && self.run.as_ref().is_none_or(|run| run.end.shard != shard) {
                follower.copy_afresh(shard, metadata, tables);
            }
            if follower.base != Base::Complete && follower.uncopied(tables).next().is_none() {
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
        self.run = self.run.take().or_else(|| self.next_run(role, followers, tables));
        let Some(Run { end, slots_each, offsets }) = &self.run else { return self.restart() };
        self.waiting_since.get_or_insert((shared.now, self.failures));
        let Some(store) = tables.get(end.table) else {
            self.run = None;
            shared.wake = shared.now;
            return;
        };
        // The primary has the readers to serve, so the others come first.
        let sources = role.map.placement(end.shard).serving();
        let source = sources[sources.len() - 1 - self.failures % sources.len()];
        let tag = tags::tag(purpose::COPY, *self.serial.insert(shared.serials.take(purpose::COPY)), 0);
        self.sent_at = shared.now;
        let words = (slots_each * store.shape.slot_bytes() / 8) as usize;
        let mut request = outbox.request(role.peer(source), role.map.member_key(), tag);
        request.read(CONTROL, 1, [control::APPLIED]).fence();
        request.read(layout::table_region(end.table), words, offsets.iter().copied());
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
        let (Store { shape, .. }, range) = follower.uncopied(tables).next()?;
        let slots_each =
            self.run_slots.min((range.end - range.start).min(self.chunk_bytes) / shape.slot_bytes());
        let end =
            Position { shard, table: shape.table, offset: range.start + slots_each * shape.slot_bytes() };
        Some(Run { end, slots_each, offsets: vec![range.start] })
    }

    /// Installs what has come. `None` means that it is of no use.
    fn take(
        &mut self,
        shared: &mut Shared,
        losses: Losses,
        followers: &mut Followers,
        (tables, in_place): (&Tables, &InPlace),
        mut response: Option<Vec<u64>>,
    ) -> Option<()> {
        let Run { end, slots_each, offsets } = self.run.take()?;
        let (&mut source_applied, slots) = response.as_mut()?.split_first_mut()?;
        let follower =
            followers.get_mut(&end.shard).filter(|follower| follower.applied.0 <= source_applied)?;
        let store @ Store { shape, .. } = tables.get(end.table)?;
        let each = |start| (0..slots_each).map(move |index| start + index * shape.slot_bytes());
        let mut torn = Vec::new();
        shared.totals.bytes_copied += 8 * slots.len() as u64;
        for (slot, offset) in
            slots.chunks_exact_mut(shape.slot_bytes() as usize / 8).zip(offsets.into_iter().flat_map(each))
        {
            // C8: an image is up to date, and what was read may not be.
            if in_place.present(end.shard).is_some_and(|term| term.has((end.table, offset))) {
                continue;
            }
            if let Some(stamp) = slot::stamp(slot) {
                install(tables, store, offset, stamp, slot);
            } else if !losses.is_lost(Place { offset, table: end.table, shard: end.shard, record_bytes: 0 }) {
                torn.push(offset);
            }
        }
        if !torn.is_empty() {
            self.run = Some(Run { end, slots_each: 1, offsets: torn });
        } else if let Base::Partial { reached, .. } = &mut follower.base {
            *reached = end;
        }
        Some(())
    }
}
