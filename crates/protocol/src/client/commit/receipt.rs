//! A writer's exchange with the sequencer, all of it one-sided: it WRITEs its ready line, and READs
//! its receipt and the combiner's verdicts.
//!
//! A node on the writer's own machine has the receipt too, once the next cut has reached it. A look there
//! needs no network and waits for no sweep of the relay, so under load it is the first to bring the news.

use super::{CommitStep, Queues};
use crate::Time;
use crate::client::commit::policy::{
    LOOKS_PER_WAIT, NEARBY_FIRSTS_TO_RELY_ON, NEARBY_LOOKS_PER_WAIT, PAUSE_MAX, PAUSE_MIN,
    USUAL_WAITS_RELYING, WAITS_PER_CONTEST,
};
use crate::client::{Shared, View, purpose};
use crate::model::account::Verdict;
use crate::model::activity::Testimony;
use crate::model::ids::{BatchNumber, Seat};
use crate::model::limits::FORWARDED_MAX;
use crate::timing::{PULSE_INTERVAL, STALL_BEFORE_DOUBT};
use crate::wire::inbox::Stay;
use crate::wire::layout::{self, BOARD, VERDICTS, board};
use crate::wire::tags;
use farline_verbs::{Key, Outbox, Peer};
use std::time::Duration;

/// The part of a tag, for the three kinds of request.
const TELL: usize = 0;
const LOOK: usize = 1;
const LOOK_NEARBY: usize = 2;

#[derive(Debug, Default)]
pub struct Receipts {
    /// Stays the same for an incarnation.
    pub serial: u32,
    /// The last batch that is in memory everywhere.
    pub ready: BatchNumber,
    /// The last batch whose cut has closed.
    pub closed: BatchNumber,
    pub testimony: Testimony,
    verdicts_issued: u64,
    verdicts_taken: u64,
    /// What the ready line last said.
    told_ready: BatchNumber,
    told_verdicts_taken: u64,
    next_pulse: Time,
    pulse: u64,
    looking: bool,
    next_look: Time,
    looking_nearby: bool,
    looked_nearby: Time,
    /// How often in a row the neighbour has been first with the news.
    nearby_firsts: u64,
    /// Since when it has been waiting without news.
    waiting_since: Time,
    /// How long it usually does.
    usual_wait: Duration,
    /// The last batch for which `drive` has returned [`CommitStep::Wait`].
    announced_wait: BatchNumber,
}

impl Receipts {
    pub fn new(shared: &mut Shared) -> Receipts {
        Receipts {
            serial: shared.serials.take(purpose::RECEIPT),
            next_pulse: shared.now + PULSE_INTERVAL,
            ..Receipts::default()
        }
    }

    /// Silence is not the only sign: a sequencer that does not know that it was dropped still answers.
    pub fn is_stalled(&self, now: Time) -> bool {
        now > self.waiting_since + STALL_BEFORE_DOUBT
    }

    pub fn answer(&mut self, shared: &mut Shared, part: usize, words: &[u64], queues: &mut Queues) {
        match (part, words) {
            (LOOK, [closed, verdicts_issued, verdicts @ ..]) => {
                verdicts.iter().for_each(|&word| queues.take_verdict(shared, Verdict::from_word(word)));
                self.verdicts_taken += verdicts.len() as u64;
                self.nearby_firsts = if *closed > self.closed.0 { 0 } else { self.nearby_firsts };
                self.learn(shared.now, BatchNumber(*closed), *verdicts_issued);
                self.looking = false;
                self.plan_look(shared.now);
            }
            (LOOK_NEARBY, &[closed]) => {
                self.nearby_firsts += u64::from(closed > self.closed.0);
                self.learn(shared.now, BatchNumber(closed), self.verdicts_issued);
                self.looking_nearby = false;
            }
            _ => {}
        }
    }

    /// Either source may be behind the other.
    fn learn(&mut self, now: Time, closed: BatchNumber, verdicts_issued: u64) {
        if closed > self.closed || verdicts_issued > self.verdicts_issued {
            self.usual_wait =
                (7 * self.usual_wait + now.saturating_sub(self.waiting_since).min(8 * PAUSE_MAX)) / 8;
            self.waiting_since = now;
        }
        (self.closed, self.verdicts_issued) = (self.closed.max(closed), verdicts_issued);
    }

    /// A request's link has broken. Any kind can be sent twice, which costs far less than joining again.
    pub fn ask_again(&mut self, shared: &Shared, part: usize) {
        let later = shared.now + PAUSE_MAX;
        match part {
            LOOK => (self.looking, self.next_look) = (false, later),
            LOOK_NEARBY => (self.looking_nearby, self.looked_nearby) = (false, later),
            _ => self.next_pulse = self.next_pulse.min(later),
        }
    }

    fn pause(&self, now: Time, looks_per_wait: u32) -> Duration {
        (self.usual_wait.max(now.saturating_sub(self.waiting_since)) / looks_per_wait).min(PAUSE_MAX)
    }

    /// Looking more often than a few times for each cut would only load the sequencer's agent.
    fn plan_look(&mut self, now: Time) {
        let pause = self.pause(now, LOOKS_PER_WAIT);
        self.next_look =
            if pause < PAUSE_MIN || self.verdicts_issued > self.verdicts_taken { now } else { now + pause };
    }

    /// Tells and looks as is due, and returns the step of a commit that this begins. The writer is `busy` if it
    /// has work under way, and has `forwarded` if it waits for verdicts.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        stay: Stay,
        busy: bool,
        forwarded: bool,
    ) -> Option<CommitStep> {
        let (key, now) = (view.map().writer_key(stay.incarnation), shared.now);
        let newly_ready = self.ready > self.told_ready;
        if newly_ready && self.told_ready == self.closed && !forwarded {
            self.waiting_since = now;
            self.plan_look(now);
        }
        // Saying at the end that all verdicts were taken lets the ledger forget them.
        let is_due = if busy {
            shared.is_due(self.next_pulse)
        } else {
            self.verdicts_taken > self.told_verdicts_taken
        };
        if newly_ready || is_due {
            self.tell(now, view.sequencer(), outbox, key, stay);
        }
        if newly_ready {
            shared.wake = shared.wake.min(self.next_look.max(now));
            return Some(CommitStep::Ready);
        }
        let is_waiting = self.ready > self.closed;
        if let Some(neighbour) = view.neighbour.filter(|_| is_waiting) {
            self.look_nearby(shared, neighbour, outbox, key, stay.seat);
        }
        if forwarded || (is_waiting && !self.relies_on_neighbour(shared)) {
            self.look(shared, view.sequencer(), outbox, key, stay.seat);
        }
        let has_begun = (self.looking || self.looking_nearby) && self.announced_wait < self.ready;
        has_begun.then(|| {
            self.announced_wait = self.ready;
            CommitStep::Wait
        })
    }

    /// Writes the ready line. With a new batch in it, a cut is waiting for it, and the relay should not.
    fn tell(&mut self, now: Time, sequencer: Peer, outbox: &mut Outbox, key: Key, stay: Stay) {
        let tag = tags::tag(purpose::RECEIPT, self.serial, TELL);
        let tag = if self.ready > self.told_ready { tags::pressing(tag) } else { tag };
        (self.told_ready, self.told_verdicts_taken) = (self.ready, self.verdicts_taken);
        (self.next_pulse, self.pulse) = (now + PULSE_INTERVAL, self.pulse + 1);
        let line = self.testimony.ready_line(stay.incarnation, self.ready, self.verdicts_taken, self.pulse);
        outbox.request(sequencer, key, tag).write(BOARD, board::ready(stay.seat), &line).flush(BOARD);
    }

    fn relies_on_neighbour(&self, shared: &mut Shared) -> bool {
        self.nearby_firsts >= NEARBY_FIRSTS_TO_RELY_ON
            && !self.nearby_firsts.is_multiple_of(WAITS_PER_CONTEST)
            && !shared.is_due(self.waiting_since + USUAL_WAITS_RELYING * self.usual_wait)
    }

    fn look(&mut self, shared: &mut Shared, sequencer: Peer, outbox: &mut Outbox, key: Key, seat: Seat) {
        if self.looking || !shared.is_due(self.next_look) {
            return;
        }
        self.looking = true;
        let mut request = outbox.request(sequencer, key, tags::tag(purpose::RECEIPT, self.serial, LOOK));
        request.read(BOARD, 2, [board::receipt(seat)]);
        if self.verdicts_issued > self.verdicts_taken {
            let before_wrapping = FORWARDED_MAX - self.verdicts_taken as usize % FORWARDED_MAX;
            let count = before_wrapping.min((self.verdicts_issued - self.verdicts_taken) as usize);
            request.read(VERDICTS, count, [layout::verdict_offset(seat, self.verdicts_taken)]);
        }
    }

    /// Where cuts are quick, the sequencer is looked at without a pause, and knows sooner.
    fn look_nearby(
        &mut self,
        shared: &mut Shared,
        neighbour: Peer,
        outbox: &mut Outbox,
        key: Key,
        seat: Seat,
    ) {
        let pause = self.pause(shared.now, NEARBY_LOOKS_PER_WAIT);
        if !self.looking_nearby && pause >= PAUSE_MIN && shared.is_due(self.looked_nearby + pause) {
            (self.looking_nearby, self.looked_nearby) = (true, shared.now);
            let tag = tags::tag(purpose::RECEIPT, self.serial, LOOK_NEARBY);
            outbox.request(neighbour, key, tag).read(BOARD, 1, [board::receipt(seat)]);
        }
    }
}
