//! A writer's exchange with the sequencer: it WRITEs its ready line, and is told of its cuts and of the combiner's outcomes.
//!
//! It *listens* for those at one member, which answers as soon as there is news. That is the sequencer if there are few writers,
//! and otherwise the node on its own machine, which hears with each cut how far the others have closed. If its member says nothing
//! for long, the writer also polls the sequencer's memory.

use super::batch::Batch;
use super::policy::{
    FEW_WRITERS_MAX, LISTENING_PATIENCE_MIN, PAUSE_MAX, PAUSE_MIN, POLLS_PER_WAIT, REMOTE_LISTENERS_MAX,
    STAGES_INTERVAL, USUAL_WAITS_LISTENING,
};
use super::pulse::{Pulse, Way};
use super::queues::Queues;
use super::step::CommitStep;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::model::activity::Statistics;
use crate::model::bounded::TAKEN_RULING_BYTES_MAX;
use crate::model::ids::{BatchNumber, CutNumber, MemberIndex, WriterId};
use crate::model::limits::FORWARDED_MAX;
use crate::model::session_outcome::RequestOutcome;
use crate::model::stages::StageTimes;
use crate::timing::{IDLE_SESSION, LISTENING_HOLD, RETRY_INTERVAL_MAX, VIEW_STALE_AFTER, retry_interval};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::Session;
use crate::wire::layout::{self, CONTROL, OUTCOMES, control};
use crate::wire::listening::{Acknowledgement, Listener};
use crate::wire::message::{self, Request, Response};
use crate::wire::occupancy::Occupancy;
use crate::wire::scope::Scope;
use crate::wire::tags;
use farline_verbs::sizes::GRID_MIN;
use farline_verbs::{Fault, Key, Outbox, Peer, WorkRequest};
use std::collections::VecDeque;
use std::time::Duration;

/// The part of a tag, for the four kinds of request.
const TELL: usize = 0;
const POLL: usize = 1;
const LISTEN: usize = 2;
const TELL_BY_DETOUR: usize = 3;

/// What the writer has in hand.
pub struct Work<'a, F> {
    pub batches: &'a VecDeque<Batch>,
    pub is_under_way: bool,
    /// Whether it waits for outcomes.
    pub is_forwarded: bool,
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
    /// For a steward, the last of those whose outcomes are in its workers' pipes.
    pub passed_on: Option<BatchNumber>,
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
    /// While a poll is under way, how many outcomes it had when that left.
    polling: Option<u64>,
    next_poll: Time,
    is_listening: bool,
    /// Until then it only polls, since its member has failed it.
    deaf_until: Time,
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

    pub fn on_response(&mut self, shared: &mut Shared, part: usize, words: &[u64], queues: &mut Queues) {
        match (part, words) {
            (POLL, _) => {
                let first_outcome = self.polling.take().unwrap_or(u64::MAX);
                self.take_news(shared, queues, words, first_outcome);
                self.plan_poll(shared.now);
            }
            (LISTEN, _) => match message::decode(words) {
                Ok(Response::Acknowledged(news)) => {
                    self.is_listening = false;
                    self.learn(shared, queues, &news);
                }
                _ => self.ask_again(shared, LISTEN),
            },
            (TELL | TELL_BY_DETOUR, &[clock_ms, writers, readable_until, ref news @ ..]) => {
                self.pulse.learn(shared.now, clock_ms, writers);
                self.readable_until = control::readable_until(readable_until);
                self.take_news(shared, queues, news, u64::MAX);
            }
            _ => {}
        }
    }

    /// READs how far the writer's batches have come, in the sequencer's memory.
    fn ask_for_news(&self, request: &mut WorkRequest, writer_id: WriterId) {
        if self.may_lag {
            request.read(CONTROL, 1, [control::settled(writer_id)]);
        }
        request.read(CONTROL, 3, [control::acknowledgement(writer_id)]);
    }

    /// Takes the answer to that, if `words` have one. Any further words are outcomes.
    fn take_news(&mut self, shared: &mut Shared, queues: &mut Queues, mut words: &[u64], first_outcome: u64) {
        let mut settled = BatchNumber(0);
        if let ([first, rest @ ..], true) = (words, self.may_lag) {
            (settled, words) = (BatchNumber(*first), rest);
        }
        if let &[closed, last_change, outcomes_issued, ref outcomes @ ..] = words {
            let news = Acknowledgement {
                closed: BatchNumber(closed),
                settled,
                last_change: CutNumber(last_change),
                outcomes_issued,
                first_outcome,
                outcomes: outcomes.to_vec(),
            };
            self.learn(shared, queues, &news);
        }
    }

    /// Any source may be behind the others.
    fn learn(&mut self, shared: &mut Shared, queues: &mut Queues, news: &Acknowledgement) {
        if news.closed > self.closed || news.outcomes_issued > self.outcomes_issued {
            let wait = shared.now.saturating_sub(self.waiting_since).min(8 * RETRY_INTERVAL_MAX);
            (self.usual_wait, self.waiting_since) = ((7 * self.usual_wait + wait) / 8, shared.now);
        }
        shared.see(news.last_change);
        self.closed = self.closed.max(news.closed);
        self.occupancy.settle(if self.may_lag { news.settled } else { news.closed });
        self.outcomes_issued = self.outcomes_issued.max(news.outcomes_issued);
        let known = self.outcomes_taken.checked_sub(news.first_outcome);
        for &word in known.and_then(|known| news.outcomes.get(known as usize..)).unwrap_or_default() {
            queues.take_outcome(shared, RequestOutcome::from_word(word));
            self.outcomes_taken += 1;
        }
    }

    /// Whether the session can go on after a request has failed. A call has no key, so its failure says nothing of that.
    pub fn outlasts(part: usize, fault: &Fault) -> bool {
        part == LISTEN || matches!(fault, Fault::Broken(_))
    }

    /// Any kind of request can be sent twice, which costs far less than joining again.
    pub fn ask_again(&mut self, shared: &Shared, part: usize) {
        let later = shared.now + PAUSE_MAX;
        match part {
            POLL => (self.polling, self.next_poll) = (None, later),
            LISTEN => (self.is_listening, self.deaf_until) = (false, shared.now + LISTENING_HOLD),
            _ => self.pulse.next = self.pulse.next.min(later),
        }
    }

    /// Polling more often than a few times for each cut would only load the sequencer's agent.
    fn plan_poll(&mut self, now: Time) {
        let wait = self.usual_wait.max(now.saturating_sub(self.waiting_since));
        let pause = retry_interval(wait, (wait / POLLS_PER_WAIT).min(PAUSE_MAX));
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
        let Work { batches, is_under_way, is_forwarded, awaits_settling, first_stop } = work;
        let (key, now) = (view.map().writer_key(session.incarnation), shared.now);
        self.may_lag = view.lagging_max > 0;
        self.pulse.date_reading(now);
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
            shared.wake = if self.is_listening { shared.wake } else { now };
            return Some(CommitStep::Ready);
        }
        let is_waiting = self.ready > self.closed || is_forwarded;
        let is_told = is_waiting && self.listen(shared, view, outbox, session);
        if awaits_settling || (is_waiting && !is_told) {
            self.poll(shared, view.sequencer(), outbox, key, session.writer_id);
        }
        let has_begun = (self.polling.is_some() || self.is_listening) && self.announced_wait < self.ready;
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
        // Its own node hears of a closing only with the next cut, and this costs no message.
        let wants_news = view.is_large && self.told_ready > self.closed;
        self.told_ready = self.ready;
        self.told_outcomes_taken = self.outcomes_taken;
        self.untold_ruling_bytes = 0;
        let heartbeat = Heartbeat {
            unreported: self.ready.0.saturating_sub(self.passed_on.unwrap_or(self.reported).0) as u8,
            unedited: self.ready.0.saturating_sub(self.edited.0).try_into().unwrap_or(u8::MAX),
            listens_at: self.listens_at(view),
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
                &(shared.stage_times - told).to_line(view.local_member),
            );
        }
        request
            .write(CONTROL, control::ready(session.writer_id), &line)
            .read(CONTROL, 2, [control::CLOCK])
            .read(CONTROL, 1, [control::READABLE_UNTIL]);
        if wants_news {
            self.ask_for_news(&mut request, session.writer_id);
        }
    }

    /// Where it listens, if anywhere. The sequencer has the news first, but each listener costs it two messages for a cut.
    fn listens_at(&self, view: &View) -> Option<MemberIndex> {
        let are_many = view.is_large || self.pulse.writers > FEW_WRITERS_MAX;
        let has_room = self.pulse.writers <= REMOTE_LISTENERS_MAX && view.peers.len() < GRID_MIN;
        view.local_member.filter(|_| are_many).or(has_room.then(|| view.map().sequencer()))
    }

    /// Leaves a call with its member, unless that has one. Returns whether it can still count on hearing from there.
    fn listen(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, session: Session) -> bool {
        let Some(member) = self.listens_at(view).filter(|_| shared.now >= self.deaf_until) else {
            return false;
        };
        let is_sequencer = member == view.map().sequencer();
        if !std::mem::replace(&mut self.is_listening, true) {
            let listener = Listener {
                map: (view.map().cluster, view.map().epoch),
                incarnation: session.incarnation,
                closed: self.closed,
                outcomes_taken: self.outcomes_taken,
            };
            let peer = view.local_node.filter(|_| !is_sequencer).unwrap_or(view.sequencer());
            let tag = tags::tag(purpose::ACKNOWLEDGEMENT, self.serial, LISTEN);
            outbox.rpc(peer, tag, &message::encode(&Request::Listen(listener)));
        }
        // The sequencer's memory has no other news than the sequencer, but a poll may take another way there.
        let least = if is_sequencer { LISTENING_HOLD } else { LISTENING_PATIENCE_MIN };
        !shared.is_due(
            self.waiting_since + least.max(USUAL_WAITS_LISTENING * self.usual_wait).min(LISTENING_HOLD),
        )
    }

    fn poll(
        &mut self,
        shared: &mut Shared,
        sequencer: Peer,
        outbox: &mut Outbox,
        key: Key,
        writer_id: WriterId,
    ) {
        if self.polling.is_some() || !shared.is_due(self.next_poll) {
            return;
        }
        self.polling = Some(self.outcomes_taken);
        let mut request =
            outbox.request(sequencer, key, tags::tag(purpose::ACKNOWLEDGEMENT, self.serial, POLL));
        self.ask_for_news(&mut request, writer_id);
        if self.outcomes_issued > self.outcomes_taken {
            let before_wrapping = FORWARDED_MAX - self.outcomes_taken as usize % FORWARDED_MAX;
            let count = before_wrapping.min((self.outcomes_issued - self.outcomes_taken) as usize);
            request.read(OUTCOMES, count, [layout::outcome_offset(writer_id, self.outcomes_taken)]);
        }
    }
}
