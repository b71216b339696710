//! A writer: it locks, posts, says that it is ready, and waits for its cut to close.
//!
//! This file forms batches and outlives evictions. `batch` takes the locks and decides on its copies of `lines`,
//! `request` tells its responses apart, `hot` says which locks are not worth trying, and `window` how much may be
//! under way. `acknowledgement` is the exchange with the sequencer, and `pulse` the heartbeats in it. `hidden` finds
//! the pauses that only the nodes' clocks show.

mod acknowledgement;
mod batch;
mod closing;
mod deadlines;
mod hidden;
mod hot;
mod pending;
mod policy;
mod pulse;
mod queues;
mod request;
mod session;
mod step;
mod window;

pub use hidden::Finding;
pub use step::CommitStep;

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::lateness::Lateness;
use crate::client::operation::{PREFETCH_AHEAD, Token};
use crate::client::pauses::Pauses;
use crate::model::form::Filled;
use crate::model::ids::{BatchNumber, Epoch, Incarnation};
use crate::model::limits::{BATCHES_IN_FLIGHT, share_bytes};
use crate::model::stages::{self, Census};
use crate::model::table::Place;
use crate::model::update::BatchRoom;
use crate::timing::{HEARTBEAT_INTERVAL, PATIENCE};
use crate::wire::inbox::Session;
use crate::wire::message::{ClientMetadata, SHARDS_ARE_CLOSED, why_no_updates};
use crate::wire::tags::Label;
use acknowledgement::Acknowledgements;
use batch::{Batch, Stage};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use hidden::HiddenPauses;
use pending::Boxed;
use policy::{SMALL_BATCH_MAX, UNDER_WAY_PER_WAITING_MAX};
use queues::Queues;
use request::BatchPart;
use std::collections::VecDeque;
use std::ops::Range;
use window::Window;

#[derive(Debug, Default)]
pub struct Writer {
    session: Option<Session>,
    /// The latest incarnation, and the one before it.
    incarnations: [Option<Incarnation>; 2],
    /// The epoch in which it last joined.
    epoch: Epoch,
    first_of_epoch: Incarnation,
    /// The RPC that is under way, when it was sent, and the metadata that it named.
    joining: Option<(u32, Time, ClientMetadata)>,
    next_join: Time,
    /// When it first asked for the session that it lacks.
    joining_since: Option<Time>,
    /// Whether the waiting updates have yet to be checked against the tables that there are.
    just_joined: bool,
    last_batch: BatchNumber,
    queues: Queues,
    /// Oldest first. With no session, these wait to learn what became of them.
    batches: VecDeque<Batch>,
    /// The loads of the batches that have closed, and that it does not know to have settled. They still take memory on nodes.
    unsettled: VecDeque<(BatchNumber, usize)>,
    spare_batches: Vec<Batch>,
    acknowledgements: Acknowledgements,
    pub hidden_pauses: HiddenPauses,
    window: Window,
    steps_begun: Vec<CommitStep>,
}

impl Writer {
    #[inline]
    pub fn submit(&mut self, token: Token, time: Range<Time>, update: Filled, guard: Option<Place>) {
        self.queues.waiting.push_back(self.queues.spare.fill(token, time, update, guard));
    }

    pub fn is_idle(&self) -> bool {
        self.queues.updates() == 0 && self.batches.is_empty()
    }

    /// How many updates have been submitted and not reported.
    pub fn updates(&self) -> usize {
        self.queues.updates() + self.batches.iter().map(Batch::updates).sum::<usize>()
    }

    pub fn count_stages(&self, census: &mut Census) {
        let forwarded = self.queues.forwarded.len();
        census[stages::Stage::UpdateQueue as usize] = self.queues.updates() - forwarded;
        census[stages::Stage::Combiner as usize] = forwarded;
        for batch in &self.batches {
            let stage = match batch.stage {
                Stage::Locking => stages::Stage::Lock,
                Stage::Posting => stages::Stage::Post,
                Stage::Ready => stages::Stage::Commit,
            };
            census[stage as usize] += batch.updates();
        }
    }

    pub fn parked_updates(&self) -> usize {
        self.queues.parked.len()
    }

    pub fn steps_begun(&mut self) -> impl Iterator<Item = CommitStep> {
        self.steps_begun.drain(..)
    }

    /// Why its updates cannot commit, if its heartbeats take so long that it keeps being evicted.
    pub fn obstacle(&self) -> Option<String> {
        let trip = self.acknowledgements.pulse.detour_trip?;
        (trip + HEARTBEAT_INTERVAL >= PATIENCE && !self.is_idle()).then(|| {
            format!("the link to the sequencer is too slow for updates: a heartbeat took {trip:.1?}")
        })
    }

    fn under_way_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.load_bytes).sum()
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        shared.counters.late_writes_rejected += u64::from(result == Err(Fault::KeyRejected));
        let is_for = |purpose, serial| (label.purpose, label.serial) == (purpose, serial);
        let batch = self.batches.iter_mut().find(|batch| is_for(purpose::BATCH, batch.serial));
        let is_for_acknowledgements = is_for(purpose::ACKNOWLEDGEMENT, self.acknowledgements.serial);
        if is_for_acknowledgements {
            self.acknowledgements.on_end(shared.now, label.part);
        }
        match (result, batch) {
            (Ok(words), Some(batch)) => batch.on_response(BatchPart::of(label.part), words),
            (Ok(words), None) if is_for_acknowledgements => {
                self.acknowledgements.on_response(shared, label.part, words, &mut self.queues);
                self.hidden_pauses.note_reading(self.acknowledgements.pulse.reading);
            }
            (Err(Fault::Broken(_)), Some(batch)) => {
                let survives = batch.survives_broken(BatchPart::of(label.part));
                self.session = self.session.filter(|_| survives);
            }
            (Err(Fault::Broken(_)), None) if is_for_acknowledgements => {
                self.acknowledgements.ask_again(shared, label.part)
            }
            // Whatever else went wrong, being evicted settles it: nothing that this writer posted can land
            // afterwards, and it is told which batches happened.
            (Err(_), batch) if batch.is_some() || is_for_acknowledgements => self.session = None,
            _ => {}
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        pauses: &Pauses,
        lateness: &mut Lateness,
    ) {
        let is_busy = self.session.is_some() && !self.is_idle();
        self.hidden_pauses.compare_clocks(shared, view, outbox, is_busy);
        self.fail_unusable(shared, view);
        if !view.takes_updates {
            if !self.is_idle() {
                shared.trouble = why_no_updates(view.map());
                shared.is_view_stale = true;
            }
            return;
        }
        let Some(session) = self.session else { return self.join(shared, view, outbox) };
        // Only a session that still stands is sure to be of the epoch whose clock `lateness` knows.
        if let Some(moment) = self.acknowledgements.readable_until.take() {
            lateness.learn(moment);
            lateness.forget_if_outrun(shared.now);
        }
        self.take_acknowledgements(shared);
        if view.has_closed_shards && self.may_start_batch() {
            self.queues.park(view.map());
        }
        if !self.queues.parked.is_empty() && shared.trouble != SHARDS_ARE_CLOSED {
            shared.trouble = SHARDS_ARE_CLOSED.into();
        }
        if self.may_start_batch() && !self.hidden_pauses.is_in_doubt() {
            // Until it has heard how many writers there are, it knows that all lower ids were taken.
            let writers = Some(self.acknowledgements.pulse.writers).filter(|&writers| writers > 0);
            let writers = writers.unwrap_or(session.writer_id.index());
            self.window.set_share(share_bytes(view.map().active().count(), writers));
            self.start_batch(shared, view, outbox, session, writers, lateness.until);
        }
        let mut all_posted = true;
        for batch in &mut self.batches {
            batch.repeat_broken(view, outbox, session);
            if batch.stage == Stage::Locking && batch.is_answered() {
                let conflicts = shared.counters.lock_conflicts;
                batch.decide_and_post(shared, view, outbox, session, &mut self.queues);
                self.acknowledgements.occupancy.note(batch.number, &batch.posts);
                if batch.lacked_assurance {
                    lateness.compare_clocks(shared, view, outbox);
                }
                batch.free_needless_locks(view, outbox, session);
                batch.free_stale_locks(view, outbox, session, self.first_of_epoch);
                self.acknowledgements.statistics.lock_conflicts += shared.counters.lock_conflicts - conflicts;
                self.steps_begun.push(CommitStep::Post);
                shared.wake = if self.queues.waiting.is_empty() { shared.wake } else { shared.now };
            }
            // R4: a batch is ready only when it, and all before it, are in memory on every replica.
            all_posted &= batch.stage != Stage::Locking && (batch.is_answered() || !Rule::R4.holds());
            if all_posted && batch.stage == Stage::Posting {
                assert!(batch.number > self.acknowledgements.ready, "batches become ready in order");
                batch.stage = Stage::Ready;
                self.acknowledgements.ready = batch.number;
                batch.add_statistics(&mut self.acknowledgements.statistics);
                batch.release_losers(shared, &mut self.queues);
            }
        }
        self.talk_to_sequencer(shared, view, outbox, session, pauses);
    }

    /// Only one batch takes locks at a time. Updates gather meanwhile, so batches grow with the load.
    fn may_start_batch(&self) -> bool {
        (!self.queues.waiting.is_empty() || (!self.queues.overflow.is_empty() && self.queues.may_forward()))
            && self.is_worth_a_batch()
            && self.batches.len() < BATCHES_IN_FLIGHT
            && self.has_room()
            && self.batches.back().is_none_or(|batch| batch.stage != Stage::Locking)
    }

    /// D5: a batch keeps its place in the inboxes, and its part of the window, until it has settled.
    fn has_room(&self) -> bool {
        let unsettled_bytes: usize = self.unsettled.iter().map(|(_, bytes)| bytes).sum();
        self.under_way_bytes() + unsettled_bytes < self.window.bytes()
            && self.acknowledgements.occupancy.has_place_for(self.last_batch.next())
    }

    /// With a batch under way, it hears of that anyway.
    fn awaits_settling(&self) -> bool {
        self.batches.is_empty() && self.queues.updates() > 0 && !self.has_room()
    }

    /// A batch costs the same messages however small it is, so a few updates wait for company while
    /// many are under way.
    fn is_worth_a_batch(&self) -> bool {
        let under_way: usize = self.batches.iter().map(Batch::updates).sum();
        (self.queues.waiting.len() + self.queues.overflow.len()) * UNDER_WAY_PER_WAITING_MAX >= under_way
    }

    fn start_batch(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        writers: usize,
        assured_until: Time,
    ) {
        assert!(
            self.batches.len() < BATCHES_IN_FLIGHT,
            "a batch would overwrite an earlier one in the inbox"
        );
        assert!(
            self.batches.back().is_none_or(|batch| batch.number == self.last_batch),
            "batches are numbered without gaps"
        );
        self.last_batch = self.last_batch.next();
        let mut batch = self.spare_batches.pop().unwrap_or_default();
        batch.begin(shared, self.last_batch, assured_until);
        let (queues, mut room, mut bytes) = (&mut self.queues, BatchRoom::default(), 0);
        let bytes_max = self.window.batch_bytes();
        let mut take = |next: &mut Boxed| {
            let with_next = bytes + next.form.load_bytes();
            let fits = (bytes == 0 || with_next <= bytes_max) && room.take(next.operands.len());
            bytes = if fits { with_next } else { bytes };
            fits
        };
        while queues.may_forward()
            && let Some(pending) = queues.overflow.pop_front_if(&mut take)
        {
            queues.pack(shared, &mut batch.forwarding, pending);
        }
        queues.hot.expire(shared.now);
        let all_are_hot =
            queues.hot.are_all(shared.now, queues.updates()) || queues.is_late_backlog(shared.now, writers);
        while let Some(pending) = queues.waiting.pop_front_if(&mut take) {
            pending::prefetch(queues.waiting.get(PREFETCH_AHEAD));
            let is_for_combiner = if all_are_hot && pending.operands.len() <= SMALL_BATCH_MAX {
                !pending.form.locked().is_empty()
            } else {
                !pending.form.is_a_race() && pending.locked().any(|place| queues.hot.has(place))
            };
            if is_for_combiner {
                queues.forward(shared, &mut batch.forwarding, pending)
            } else {
                batch.admit(pending)
            }
        }
        batch.load_bytes = bytes;
        batch.lock(view, outbox, session);
        self.steps_begun.push(CommitStep::Lock);
        self.batches.push_back(batch);
    }
}
