//! A writer's exchange with the sequencer, all of it one-sided: it WRITEs its ready line, and READs
//! its acknowledgement and the combiner's outcomes.
//!
//! A node on the writer's own machine has the acknowledgement too, once the next cut has reached it. A poll there
//! needs no network and waits for no sweep of the relay, so under load it is the first to bring the news.

use super::batch::Batch;
use super::policy::{
    LOCAL_FIRSTS_TO_RELY_ON, LOCAL_POLLS_PER_WAIT, PAUSE_MAX, PAUSE_MIN, POLLS_PER_WAIT, STAGES_INTERVAL,
    USUAL_WAITS_RELYING, WAITS_PER_CONTEST,
};
use super::pulse::{Pulse, Way};
use super::queues::Queues;
use super::step::CommitStep;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::model::activity::Statistics;
use crate::model::bounded::TAKEN_RULING_BYTES_MAX;
use crate::model::ids::{BatchNumber, CutNumber, WriterId};
use crate::model::limits::FORWARDED_MAX;
use crate::model::session_outcome::RequestOutcome;
use crate::model::stages::StageTimes;
use crate::timing::{IDLE_SESSION, RETRY_INTERVAL_MAX, VIEW_STALE_AFTER, retry_interval};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::Session;
use crate::wire::layout::{self, CONTROL, OUTCOMES, control};
use crate::wire::occupancy::Occupancy;
use crate::wire::scope::Scope;
use crate::wire::tags;
use farline_verbs::sizes::GRID_MIN;
use farline_verbs::{Key, Outbox, Peer, WorkRequest};
use std::collections::VecDeque;
use std::time::Duration;

/// The part of a tag, for the five kinds of request.
const TELL: usize = 0;
const POLL: usize = 1;
const POLL_LOCAL: usize = 2;
const TELL_BY_DETOUR: usize = 3;
const POLL_FOR_TURN: usize = 4;

/// What the writer has in hand.
pub struct Work<'a, F> {
    pub batches: &'a VecDeque<Batch>,
    pub is_under_way: bool,
    /// Whether it waits for outcomes.
    pub is_forwarded: bool,
    /// Whether it waits for a turn, and for nothing else.
    pub only_awaits_turn: bool,
    /// Whether its next batch waits for an earlier one to settle.
    pub awaits_settling: bool,
    /// Finds when it first stopped with any of the updates that the sequencer may take or has, if it did.
    pub first_stop: F,
}

#[derive(Debug, Default)]
pub struct Acknowledgements {
    /// Stays the same for an incarnation.
    pub serial: u32,
    /// The last batch that is in memory everywhere.
    pub ready: BatchNumber,
    /// The load of the batches up to that one which have yet to close.
    pub ready_bytes: usize,
    /// The last batch whose cut has closed.
    pub closed: BatchNumber,
    /// The last whose updates have been reported.
    pub reported: BatchNumber,
    /// The last that changes a record whatever the arbiter rules. It need not be ready.
    pub edited: BatchNumber,
    /// What the rulings come to that it has taken since the last ready line.
    pub untold_ruling_bytes: usize,
    /// It goes with each ready line.
    pub scope: Option<Scope>,
    pub occupancy: Occupancy,
    /// Whether a cut may close before it settles. Each poll then asks first for the last batch that has settled.
    may_lag: bool,
    pub statistics: Statistics,
    outcomes_issued: u64,
    outcomes_taken: u64,
    /// What the ready line last said.
    told_ready: BatchNumber,
    told_outcomes_taken: u64,
    /// When it last told of its operations' stages, and their times until then.
    told_stages: (Time, StageTimes),
    pub pulse: Pulse,
    /// R13: what the last response to a ready line brought, by the sequencer's clock.
    pub readable_until: Option<Time>,
    polling: bool,
    next_poll: Time,
    /// Whether that follows from when the sequencer expects its turn to come.
    is_forecast: bool,
    polling_locally: bool,
    polled_locally: Time,
    /// How often in a row the local node has been first with the news.
    local_firsts: u64,
    /// Since when it has been waiting without news.
    waiting_since: Time,
    /// How long it usually does.
    usual_wait: Duration,
    /// The last batch for which `drive` has returned [`CommitStep::Wait`].
    announced_wait: BatchNumber,
}

impl Acknowledgements {
    /// Those of the next session.
    pub fn renewed(&self, shared: &mut Shared) -> Acknowledgements {
        Acknowledgements {
            serial: shared.serials.take(purpose::ACKNOWLEDGEMENT),
            told_stages: self.told_stages,
            pulse: self.pulse.after(shared.now),
            ..Acknowledgements::default()
        }
    }

    /// Silence is not the only sign: a sequencer that does not know that it was dropped still answers.
    pub fn is_stalled(&self, now: Time) -> bool {
        now > self.waiting_since + VIEW_STALE_AFTER
    }

    /// To be called first for every request that ends, in whatever way.
    pub fn on_end(&mut self, now: Time, part: usize) {
        match part {
            TELL => self.pulse.end(now, Way::Usual),
            TELL_BY_DETOUR => self.pulse.end(now, Way::Detour),
            _ => {}
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, part: usize, mut words: &[u64], queues: &mut Queues) {
        if let (POLL | POLL_FOR_TURN | POLL_LOCAL, [settled, rest @ ..], true) = (part, words, self.may_lag) {
            self.occupancy.settle(BatchNumber(*settled));
            words = rest;
        }
        if let (POLL | POLL_FOR_TURN | POLL_LOCAL, &[_, last_change, ..]) = (part, words) {
            shared.see(CutNumber(last_change));
        }
        match (part, words) {
            (POLL, [closed, _, issued, outcomes @ ..]) => {
                self.take_poll(shared, queues, *closed, *issued, outcomes)
            }
            (POLL_FOR_TURN, [closed, _, issued, expected_wait_us, outcomes @ ..]) => {
                // The length of a queue says nothing of how long the commits after it will take.
                let usual_wait = self.usual_wait;
                self.take_poll(shared, queues, *closed, *issued, outcomes);
                self.usual_wait = usual_wait;
                self.is_forecast = *expected_wait_us > 0 && self.outcomes_issued == self.outcomes_taken;
                if self.is_forecast {
                    let pause = Duration::from_micros(expected_wait_us / 2).min(RETRY_INTERVAL_MAX);
                    self.next_poll = if pause < PAUSE_MIN { shared.now } else { shared.now + pause };
                }
            }
            (POLL_LOCAL, &[closed, _]) => {
                self.local_firsts += u64::from(closed > self.closed.0);
                self.learn(shared.now, BatchNumber(closed), self.outcomes_issued);
                self.polling_locally = false;
            }
            (TELL | TELL_BY_DETOUR, &[clock_ms, writers, readable_until]) => {
                self.pulse.learn(shared.now, clock_ms, writers);
                self.readable_until = control::readable_until(readable_until);
            }
            _ => {}
        }
    }

    fn take_poll(
        &mut self,
        shared: &mut Shared,
        queues: &mut Queues,
        closed: u64,
        issued: u64,
        outcomes: &[u64],
    ) {
        outcomes.iter().for_each(|&word| queues.take_outcome(shared, RequestOutcome::from_word(word)));
        self.outcomes_taken += outcomes.len() as u64;
        self.local_firsts = if closed > self.closed.0 { 0 } else { self.local_firsts };
        self.learn(shared.now, BatchNumber(closed), issued);
        self.polling = false;
        self.plan_poll(shared.now);
    }

    /// Whether the sequencer has lately said when its turn will come.
    pub fn has_forecast(&self, now: Time) -> bool {
        self.is_forecast && now < self.next_poll + RETRY_INTERVAL_MAX
    }

    /// Either source may be behind the other.
    fn learn(&mut self, now: Time, closed: BatchNumber, outcomes_issued: u64) {
        if closed > self.closed || outcomes_issued > self.outcomes_issued {
            self.usual_wait = (7 * self.usual_wait
                + now.saturating_sub(self.waiting_since).min(8 * RETRY_INTERVAL_MAX))
                / 8;
            self.waiting_since = now;
        }
        self.closed = self.closed.max(closed);
        if !self.may_lag {
            self.occupancy.settle(closed);
        }
        self.outcomes_issued = outcomes_issued;
    }

    /// A request's link has broken. Any kind can be sent twice, which costs far less than joining again.
    pub fn ask_again(&mut self, shared: &Shared, part: usize) {
        let later = shared.now + PAUSE_MAX;
        match part {
            POLL | POLL_FOR_TURN => (self.polling, self.next_poll) = (false, later),
            POLL_LOCAL => (self.polling_locally, self.polled_locally) = (false, later),
            _ => self.pulse.next = self.pulse.next.min(later),
        }
    }

    fn pause(&self, now: Time, polls_per_wait: u32) -> Duration {
        let wait = self.usual_wait.max(now.saturating_sub(self.waiting_since));
        retry_interval(wait, (wait / polls_per_wait).min(PAUSE_MAX))
    }

    /// Polling more often than a few times for each cut would only load the sequencer's agent.
    fn plan_poll(&mut self, now: Time) {
        let pause = self.pause(now, POLLS_PER_WAIT);
        self.next_poll =
            if pause < PAUSE_MIN || self.outcomes_issued > self.outcomes_taken { now } else { now + pause };
    }

    /// Tells and polls as is due, and returns the step of a commit that this begins.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        work: Work<impl FnOnce() -> Option<Time>>,
    ) -> Option<CommitStep> {
        let Work { batches, is_under_way, is_forwarded, only_awaits_turn, awaits_settling, first_stop } =
            work;
        let (key, now) = (view.map().writer_key(session.incarnation), shared.now);
        self.may_lag = view.lagging_max > 0;
        self.pulse.date_reading(now);
        if !only_awaits_turn && std::mem::take(&mut self.is_forecast) {
            self.plan_poll(now);
        }
        assert!(self.told_ready <= self.ready, "the last ready batch never goes back");
        let newly_ready = self.ready > self.told_ready;
        if newly_ready && self.told_ready == self.closed && !is_forwarded {
            self.waiting_since = now;
            self.plan_poll(now);
        }
        // Saying at the end that all outcomes were taken lets the metadata forget them.
        let is_due = if is_under_way {
            self.pulse.go_on_until(if self.may_lag { now + IDLE_SESSION } else { now });
            shared.is_due(self.pulse.next)
        } else {
            self.outcomes_taken > self.told_outcomes_taken
                || self.pulse.next_while_idle().is_some_and(|it| shared.is_due(it))
        };
        if newly_ready || is_due || self.untold_ruling_bytes > TAKEN_RULING_BYTES_MAX {
            self.tell(shared, view, outbox, key, (session, batches), first_stop());
        }
        if newly_ready {
            shared.wake = shared.wake.min(self.next_poll.max(now));
            return Some(CommitStep::Ready);
        }
        let is_waiting = self.ready > self.closed;
        if let Some(local_node) = view.local_node.filter(|_| is_waiting) {
            self.poll_locally(shared, local_node, outbox, key, session.writer_id);
        }
        if is_forwarded || awaits_settling || (is_waiting && !self.relies_on_local_node(shared)) {
            self.poll(shared, view.sequencer(), outbox, key, session.writer_id, only_awaits_turn);
        }
        let has_begun = (self.polling || self.polling_locally) && self.announced_wait < self.ready;
        has_begun.then(|| {
            self.announced_wait = self.ready;
            CommitStep::Wait
        })
    }

    /// Writes the ready line. It is pressing, since a cut waits for its batch, and in a large cluster sweeps are too far
    /// apart for a heartbeat.
    fn tell(
        &mut self,
        shared: &Shared,
        view: &View,
        outbox: &mut Outbox,
        key: Key,
        (session, batches): (Session, &VecDeque<Batch>),
        first_stop: Option<Time>,
    ) {
        let (heartbeat, way) = self.pulse.beat(shared.now, self.ready_bytes, first_stop);
        let (sequencer, part) = match way {
            Way::Usual => (view.sequencer(), TELL),
            Way::Detour => (outbox.direct_peer(outbox.address(view.sequencer())), TELL_BY_DETOUR),
        };
        let tag = tags::pressing(tags::tag(purpose::ACKNOWLEDGEMENT, self.serial, part));
        // All writers make their detours at once when the sequencer is slow, and a link for each would bury it.
        let is_one_of_a_crowd = view.peers.len() >= GRID_MIN && view.local_node != Some(sequencer);
        let tag = if way == Way::Detour && is_one_of_a_crowd { tags::apart(tag) } else { tag };
        self.told_ready = self.ready;
        self.told_outcomes_taken = self.outcomes_taken;
        self.untold_ruling_bytes = 0;
        let heartbeat = Heartbeat {
            unreported: self.ready.0.saturating_sub(self.reported.0) as u8,
            unedited: self.ready.0.saturating_sub(self.edited.0).try_into().unwrap_or(u8::MAX),
            ..heartbeat
        };
        let line = self.statistics.ready_line(
            session.incarnation,
            self.ready,
            self.outcomes_taken,
            heartbeat.to_words(),
        );
        let mut request = outbox.request(sequencer, key, tag);
        for batch in batches.iter().filter(|batch| batch.is_ready && batch.number > self.closed) {
            batch.delivery.posts.recipients.tell(session.writer_id, batch.number, &mut request);
        }
        if let Some(scope) = self.scope {
            request.write(CONTROL, control::scope(session.writer_id), &scope.to_line(session.incarnation));
        }
        if shared.now >= self.told_stages.0 + STAGES_INTERVAL {
            let (_, told) = std::mem::replace(&mut self.told_stages, (shared.now, shared.stage_times));
            request.write(
                CONTROL,
                control::stages(session.writer_id),
                &(shared.stage_times - told).to_line(),
            );
        }
        request
            .write(CONTROL, control::ready(session.writer_id), &line)
            .read(CONTROL, 2, [control::CLOCK])
            .read(CONTROL, 1, [control::READABLE_UNTIL]);
    }

    fn relies_on_local_node(&self, shared: &mut Shared) -> bool {
        self.local_firsts >= LOCAL_FIRSTS_TO_RELY_ON
            && !self.local_firsts.is_multiple_of(WAITS_PER_CONTEST)
            && !shared.is_due(self.waiting_since + USUAL_WAITS_RELYING * self.usual_wait)
    }

    fn poll(
        &mut self,
        shared: &mut Shared,
        sequencer: Peer,
        outbox: &mut Outbox,
        key: Key,
        writer_id: WriterId,
        is_for_turn: bool,
    ) {
        if self.polling || !shared.is_due(self.next_poll) {
            return;
        }
        self.polling = true;
        let (part, words) = if is_for_turn { (POLL_FOR_TURN, 4) } else { (POLL, 3) };
        let mut request =
            outbox.request(sequencer, key, tags::tag(purpose::ACKNOWLEDGEMENT, self.serial, part));
        self.ask_what_has_settled(&mut request, writer_id);
        request.read(CONTROL, words, [control::acknowledgement(writer_id)]);
        if self.outcomes_issued > self.outcomes_taken {
            let before_wrapping = FORWARDED_MAX - self.outcomes_taken as usize % FORWARDED_MAX;
            let count = before_wrapping.min((self.outcomes_issued - self.outcomes_taken) as usize);
            request.read(OUTCOMES, count, [layout::outcome_offset(writer_id, self.outcomes_taken)]);
        }
    }

    /// Where cuts are quick, the sequencer is polled without a pause, and knows sooner.
    fn poll_locally(
        &mut self,
        shared: &mut Shared,
        local_node: Peer,
        outbox: &mut Outbox,
        key: Key,
        writer_id: WriterId,
    ) {
        let pause = self.pause(shared.now, LOCAL_POLLS_PER_WAIT);
        if !self.polling_locally && pause >= PAUSE_MIN && shared.is_due(self.polled_locally + pause) {
            self.polling_locally = true;
            self.polled_locally = shared.now;
            let tag = tags::tag(purpose::ACKNOWLEDGEMENT, self.serial, POLL_LOCAL);
            let mut request = outbox.request(local_node, key, tag);
            self.ask_what_has_settled(&mut request, writer_id);
            request.read(CONTROL, 2, [control::acknowledgement(writer_id)]);
        }
    }

    fn ask_what_has_settled(&self, request: &mut WorkRequest, writer_id: WriterId) {
        if self.may_lag {
            request.read(CONTROL, 1, [control::settled(writer_id)]);
        }
    }
}
