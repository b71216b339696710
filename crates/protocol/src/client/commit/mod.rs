//! A writer: it locks, posts, says that it is ready, and waits for its cut to close.
//!
//! This file forms batches and outlives evictions. `batch` takes the locks and decides on its copies of `lines`,
//! `request` tells its responses apart, `hot` says which locks are not worth trying, and `window` how much may be
//! under way. `acknowledgement` is the exchange with the sequencer, and `pulse` the heartbeats in it. `hidden` finds
//! the pauses that only the nodes' clocks show.

mod acknowledgement;
mod batch;
mod hidden;
mod hot;
mod policy;
mod pulse;
mod queues;
mod request;
mod spare;
mod step;
mod window;

pub use step::CommitStep;

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::lateness::Lateness;
use crate::client::operation::{Done, Failure, PREFETCH_AHEAD, Token};
use crate::client::pauses::Pauses;
use crate::client::rpcs;
use crate::model::ids::{BatchNumber, Epoch, Incarnation};
use crate::model::limits::{BATCHES_IN_FLIGHT, share_bytes};
use crate::model::session_outcome::SessionOutcome;
use crate::model::stages::{self, Census};
use crate::model::table::Place;
use crate::model::update::{BatchRoom, Step, is_a_race, load_bytes};
use crate::timing::{CLIENT_RETRY_INTERVAL, HEARTBEAT_INTERVAL, PATIENCE, VIEW_STALE_AFTER, retry_interval};
use crate::wire::inbox::Session;
use crate::wire::message::{
    self, ClientMetadata, Command, Request, Response, SHARDS_ARE_CLOSED, why_no_updates,
};
use crate::wire::tags::{self, Label};
use acknowledgement::{Acknowledgements, Work};
use batch::{Batch, Stage};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox, prefetch_all};
use hidden::HiddenPauses;
use policy::{SMALL_BATCH_MAX, UNDER_WAY_PER_WAITING_MAX};
use queues::{Pending, Queues};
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
    pub fn submit(&mut self, token: Token, time: Range<Time>, steps: &[Step], guard: Option<Place>) {
        self.queues.waiting.push_back(Pending {
            token,
            handed_over: time.start,
            deadline: time.end,
            steps: self.queues.spare_steps.copy(steps),
            guard,
            load_bytes: load_bytes(steps) as u32,
            losses: 0,
            overdue: false,
            lapsed: false,
        });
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

    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed) = (shared.now, shared.passed);
        shared.is_view_stale |=
            self.batches.front().is_some_and(|batch| now > batch.started + VIEW_STALE_AFTER);
        shared.is_view_stale |= self.joining.is_some() && now > self.next_join + VIEW_STALE_AFTER;
        let awaits_news = !self.queues.forwarded.is_empty() || self.awaits_settling();
        shared.is_view_stale |= awaits_news && self.acknowledgements.is_stalled(now);
        self.queues.retain_unsent(|pending| {
            let late = pending.deadline <= passed;
            if late {
                pending.fail(shared, Failure::TimedOut);
            }
            !late
        });
        self.batches.iter_mut().for_each(|batch| batch.expire(shared));
        self.queues
            .forwarded
            .values_mut()
            .filter(|pending| pending.deadline <= passed)
            .for_each(|pending| pending.give_up(shared));
    }

    /// Ends the `chosen` updates as though their deadlines had passed.
    pub fn interrupt(&mut self, shared: &mut Shared, chosen: impl Fn(Token) -> bool) {
        let Queues { waiting, overflow, parked, forwarded, .. } = &mut self.queues;
        let unsent = waiting.iter_mut().chain(overflow).chain(parked);
        let all =
            unsent.chain(forwarded.values_mut()).chain(self.batches.iter_mut().flat_map(Batch::pending));
        all.filter(|pending| chosen(pending.token)).for_each(|pending| pending.deadline = Time::ZERO);
        shared.passed = Time::ZERO;
        self.expire(shared);
    }

    /// After a long pause, sends nothing more for the updates that were handed over before `moment`.
    pub fn lapse(&mut self, shared: &mut Shared, moment: Time) {
        self.queues.retain_unsent(|pending| {
            let has_lapsed = pending.handed_over < moment;
            if has_lapsed {
                pending.fail(shared, |_| Failure::Paused);
            }
            !has_lapsed
        });
        let mut is_under_way = false;
        let batched = self.batches.iter_mut().flat_map(Batch::pending);
        for pending in batched.chain(self.queues.forwarded.values_mut()) {
            is_under_way |= pending.lapse_if_before(moment);
        }
        // If cuts stood still meanwhile, it still has its session. Joining again evicts it either way, and tells
        // it which of them happened.
        self.session = self.session.filter(|_| !is_under_way);
    }

    /// Joining again evicts it, and tells it what has happened.
    pub fn end_session(&mut self) {
        self.session = None;
    }

    pub fn needs_session(&self) -> bool {
        self.session.is_none() && !self.is_idle()
    }

    /// A new epoch has evicted every writer that did not join in it.
    pub fn restart(&mut self, epoch: Epoch) {
        self.queues.unpark();
        if self.epoch < epoch {
            self.session = None;
            self.joining = None;
        }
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

    pub fn on_join_response(
        &mut self,
        shared: &mut Shared,
        label: Label,
        result: Result<&[u64], Fault>,
    ) -> Option<ClientMetadata> {
        let (_, asked, held) = self.joining.take_if(|(serial, ..)| *serial == label.serial)?;
        let response = rpcs::parse(shared, result)?.in_full(held);
        if let Response::Stopping(session_outcome) = response {
            self.settle(shared, session_outcome);
            self.queues.retain_unsent(|pending| {
                pending.fail(shared, |_| Failure::Stopping);
                false
            });
            return None;
        }
        let Response::Joined {
            description: metadata,
            writer_id,
            incarnation,
            first_of_epoch,
            session_outcome,
            clock_ms,
        } = response
        else {
            return None;
        };
        let sequencer = metadata.map.members[metadata.map.sequencer().index()].id;
        self.hidden_pauses.note_join(sequencer, asked, Time::from_millis(clock_ms));
        self.window.note_loss(shared.now, self.under_way_bytes(), metadata.map.epoch > self.epoch);
        self.settle(shared, session_outcome);
        self.session = Some(Session { writer_id, incarnation });
        self.first_of_epoch = first_of_epoch;
        self.incarnations = [Some(incarnation), self.incarnations[0]];
        self.last_batch = BatchNumber(0);
        self.unsettled.clear();
        self.just_joined = true;
        (self.next_join, self.joining_since) = (Time::ZERO, None);
        self.acknowledgements = self.acknowledgements.renewed(shared);
        self.epoch = metadata.map.epoch;
        Some(metadata)
    }

    /// Reports what the last incarnation did, and queues the rest afresh unless they have lapsed, so that no
    /// update happens twice. `session_outcome` is `None` if the cluster has forgotten.
    fn settle(&mut self, shared: &mut Shared, session_outcome: Option<SessionOutcome>) {
        let was_under_way = !self.batches.is_empty() || !self.queues.forwarded.is_empty();
        shared.counters.evictions += u64::from(was_under_way);
        if session_outcome.is_none() && was_under_way {
            shared.trouble = "this client was away for so long that the cluster has forgotten it".into();
        }
        for mut batch in self.batches.drain(..).rev() {
            match session_outcome.as_ref().map(|session_outcome| batch.number <= session_outcome.last_batch) {
                Some(true) => batch.report(shared, &mut self.queues),
                None if batch.stage == Stage::Ready => batch.give_up(shared, &mut self.queues),
                _ => batch.undo(shared, &mut self.queues),
            }
        }
        session_outcome
            .iter()
            .flat_map(|session_outcome| &session_outcome.outcomes)
            .for_each(|&request_outcome| self.queues.take_outcome(shared, request_outcome));
        self.queues.forwarded_steps = 0;
        for (_, mut pending) in std::mem::take(&mut self.queues.forwarded) {
            if session_outcome.is_some() {
                self.queues.try_again(shared, pending)
            } else {
                pending.give_up(shared)
            }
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
        if std::mem::take(&mut self.just_joined) {
            // Dropping a table or losing records evicts every writer, so this is the only moment to look.
            self.queues.retain_unsent(|pending| {
                let failure = view
                    .unusable(pending.guard.into_iter().chain(pending.steps.iter().map(|step| step.place)));
                failure
                    .map(|failure| shared.done.push_back(Done::Update(pending.token, Err(failure))))
                    .is_none()
            });
        }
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
        while let Some(mut batch) =
            self.batches.pop_front_if(|batch| batch.number <= self.acknowledgements.closed)
        {
            self.acknowledgements.statistics.commit_microseconds =
                (shared.now - batch.started).as_micros() as u64;
            let under_way_bytes = batch.load_bytes + self.under_way_bytes();
            self.window.note_commit(batch.started, batch.load_bytes, under_way_bytes);
            batch.report(shared, &mut self.queues);
            self.unsettled.push_back((batch.number, batch.load_bytes));
            self.spare_batches.push(batch);
        }
        let settled = self.acknowledgements.occupancy.settled();
        while self.unsettled.pop_front_if(|(batch, _)| *batch <= settled).is_some() {}
        if let Some(sent) = self.acknowledgements.pulse.queued_since() {
            self.window.note_queue(shared.now, sent, self.under_way_bytes());
        }
        if view.has_closed_shards && self.may_start_batch() {
            self.queues.park(view.map());
        }
        if !self.queues.parked.is_empty() && shared.trouble != SHARDS_ARE_CLOSED {
            shared.trouble = SHARDS_ARE_CLOSED.into();
        }
        if self.may_start_batch() && !self.hidden_pauses.is_in_doubt(shared.now) {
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
        let ready = self.batches.iter().filter(|batch| batch.stage == Stage::Ready);
        self.acknowledgements.ready_bytes = ready.clone().map(|batch| batch.load_bytes).sum();
        let (now, forwarded) = (shared.now, &self.queues.forwarded);
        let handovers =
            ready.flat_map(Batch::handovers).chain(forwarded.values().map(|pending| pending.handed_over));
        let work = Work {
            is_under_way: !self.is_idle(),
            is_forwarded: !forwarded.is_empty(),
            awaits_settling: self.awaits_settling(),
            first_stop: || pauses.first_stop(now, || handovers.min()),
        };
        self.steps_begun.extend(self.acknowledgements.drive(shared, view, outbox, session, work));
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
        let mut take = |next: &mut Pending| {
            let with_next = bytes + next.load_bytes as usize;
            let fits = (bytes == 0 || with_next <= bytes_max) && room.take(next.steps.len());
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
            if let Some(later) = queues.waiting.get(PREFETCH_AHEAD) {
                prefetch_all(&later.steps);
            }
            let is_for_combiner = if all_are_hot && pending.steps.len() <= SMALL_BATCH_MAX {
                pending.steps.iter().any(Step::needs_lock)
            } else {
                queues.hot.are_locked_by(&pending.steps) && !is_a_race(&pending.steps)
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

    fn join(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if !self.is_idle() && self.joining.is_none() && shared.is_due(self.next_join) {
            let [previous, forget] = self.incarnations;
            let serial = shared.serials.take(purpose::JOIN);
            self.joining = Some((serial, shared.now, view.metadata.clone()));
            let command = Command::Join { cluster: view.map().cluster, previous, forget };
            outbox.rpc(
                view.sequencer(),
                tags::tag(purpose::JOIN, serial, 0),
                &message::encode(&Request::CommandHolding(command, view.metadata.metadata_version())),
            );
            let waited = shared.now - *self.joining_since.get_or_insert(shared.now);
            self.next_join = shared.now + retry_interval(waited, CLIENT_RETRY_INTERVAL);
        }
    }
}
