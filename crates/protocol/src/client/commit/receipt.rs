//! A writer's exchange with the sequencer, all of it one-sided: it WRITEs its ready line, and READs
//! its receipt and the combiner's verdicts.

use super::{CommitStep, Queues};
use crate::activity::Testimony;
use crate::client::{STALL_BEFORE_DOUBT, Shared, View, purpose};
use crate::ids::BatchNumber;
use crate::inbox::Stay;
use crate::layout::{self, BOARD, FORWARDED_MAX, VERDICTS, board};
use crate::parcel::Verdict;
use crate::{Time, tags};
use farline_fabric::Outbox;
use std::time::Duration;

/// How often a writer with work under way shows that it is alive.
const PULSE_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter pause between two looks is left out. Cuts are that quick only under a light load, where
/// looks cost little, and a timer and the sleep that it ends would be a large part of the wait.
const PAUSE_MIN: Duration = Duration::from_micros(300);
const PAUSE_MAX: Duration = Duration::from_millis(10);

/// The part of a tag, for the two kinds of request.
const TELL: usize = 0;
const LOOK: usize = 1;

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
    /// The ready batch and verdicts taken, as last written.
    told: (BatchNumber, u64),
    next_pulse: Time,
    pulse: u64,
    looking: bool,
    next_look: Time,
    /// Since when it has been waiting without news.
    waiting_since: Time,
    /// How long it usually does.
    usual_wait: Duration,
    announced_wait: BatchNumber,
}

impl Receipts {
    pub fn new(shared: &mut Shared) -> Receipts {
        Receipts {
            serial: shared.serials.take(),
            next_pulse: shared.now + PULSE_INTERVAL,
            ..Receipts::default()
        }
    }

    /// Silence is not the only sign: a sequencer that does not know that it was dropped still answers.
    pub fn is_stalled(&self, now: Time) -> bool {
        now > self.waiting_since + STALL_BEFORE_DOUBT
    }

    pub fn answer(&mut self, shared: &mut Shared, part: usize, words: &[u64], queues: &mut Queues) {
        let (LOOK, [closed, verdicts_issued, verdicts @ ..]) = (part, words) else { return };
        verdicts.iter().for_each(|&word| queues.take_verdict(shared, Verdict::from_word(word)));
        self.verdicts_taken += verdicts.len() as u64;
        if *closed > self.closed.0 || *verdicts_issued > self.verdicts_issued {
            self.usual_wait =
                (7 * self.usual_wait + shared.now.saturating_sub(self.waiting_since).min(8 * PAUSE_MAX)) / 8;
            self.waiting_since = shared.now;
        }
        (self.closed, self.verdicts_issued, self.looking) = (BatchNumber(*closed), *verdicts_issued, false);
        self.plan_look(shared.now);
    }

    /// A request's link has broken. Either kind can be sent twice, which costs far less than joining again.
    pub fn ask_again(&mut self, shared: &Shared, part: usize) {
        if part == LOOK {
            (self.looking, self.next_look) = (false, shared.now + PAUSE_MAX);
        } else {
            self.next_pulse = self.next_pulse.min(shared.now + PAUSE_MAX);
        }
    }

    /// Looking more often than a few times for each cut would only load the sequencer's agent.
    fn plan_look(&mut self, now: Time) {
        let pause = (self.usual_wait.max(now.saturating_sub(self.waiting_since)) / 3).min(PAUSE_MAX);
        self.next_look =
            if pause < PAUSE_MIN || self.verdicts_issued > self.verdicts_taken { now } else { now + pause };
    }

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
        let newly_ready = self.ready > self.told.0;
        if newly_ready && self.told.0 == self.closed && !forwarded {
            self.waiting_since = now;
            self.plan_look(now);
        }
        // Saying at the end that all verdicts were taken lets the ledger forget them.
        let is_due = if busy { shared.is_due(self.next_pulse) } else { self.verdicts_taken > self.told.1 };
        if newly_ready || is_due {
            (self.told, self.next_pulse, self.pulse) =
                ((self.ready, self.verdicts_taken), now + PULSE_INTERVAL, self.pulse + 1);
            outbox
                .request(view.sequencer(), key, tags::tag(purpose::RECEIPT, self.serial, TELL))
                .write(
                    BOARD,
                    board::ready(stay.seat),
                    &self.testimony.after([
                        stay.incarnation.0,
                        self.ready.0,
                        self.verdicts_taken,
                        self.pulse,
                    ]),
                )
                .flush(BOARD);
        }
        if newly_ready {
            shared.wake = shared.wake.min(self.next_look.max(now));
            return Some(CommitStep::Ready);
        }
        if self.looking || !(self.ready > self.closed || forwarded) || !shared.is_due(self.next_look) {
            return None;
        }
        self.looking = true;
        let mut request =
            outbox.request(view.sequencer(), key, tags::tag(purpose::RECEIPT, self.serial, LOOK));
        request.read(BOARD, 2, [board::receipt(stay.seat)]);
        if self.verdicts_issued > self.verdicts_taken {
            let before_wrapping = FORWARDED_MAX - self.verdicts_taken as usize % FORWARDED_MAX;
            let count = before_wrapping.min((self.verdicts_issued - self.verdicts_taken) as usize);
            request.read(VERDICTS, count, [layout::verdict_offset(stay.seat, self.verdicts_taken)]);
        }
        (std::mem::replace(&mut self.announced_wait, self.ready) < self.ready).then_some(CommitStep::Wait)
    }
}
