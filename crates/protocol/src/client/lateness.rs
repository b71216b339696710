//! R13: which reads began too late to be given a state, since it may lack an update of a writer that stopped 2 s before.
//! A condition that is tested without its record's lock is such a read.
//!
//! Beside its last closed cut, the sequencer publishes until when that will do (`node/sequencer/sessions/settling.rs`). That is by
//! its own clock, so a client asks once in each epoch what that shows. The two need only run at nearly the same rate.

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::rpcs;
use crate::comparison::Comparison;
use crate::model::ids::CutNumber;
use crate::timing::{ASSURANCE_MAX, CLIENT_RETRY_INTERVAL, GAP_MIN, VIEW_STALE_AFTER};
use crate::wire::layout::control;
use crate::wire::message::Response;
use crate::wire::passing::Call;
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};

/// The pause between two questions doubles so many times at most.
const DOUBLINGS_MAX: u32 = 3;

/// A state as of `closed`, or a later one, will do for the reads that began before `until`, by this client's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Assurance {
    pub closed: CutNumber,
    pub until: Time,
}

#[derive(Debug, Default)]
pub struct Lateness {
    /// The best so far in this epoch. A round that begins now finds a state that is no older.
    pub until: Time,
    /// The latest moment that this epoch's sequencer has been seen to publish, by its own clock.
    published: Option<Time>,
    comparison: Option<Comparison>,
    /// The RPC that is under way, and when it was sent.
    question: Option<(u32, Time)>,
    next_question: Time,
    doublings: u32,
}

impl Lateness {
    /// Takes the sequencer's words, as found by a round that `started` then.
    pub fn assure(&mut self, started: Time, closed: CutNumber, word: u64) -> Assurance {
        if control::readable_until(word) == Some(control::PASSED) {
            self.learn(control::PASSED);
            return Assurance { closed, until: Time::ZERO };
        }
        self.published = self.published.max(control::readable_until(word));
        let until = match (control::readable_until(word), self.comparison) {
            // Whoever updates next has yet to join, but may have stopped already.
            (None, _) => started + ASSURANCE_MAX,
            (Some(moment), Some(comparison)) => comparison.earliest(moment),
            (Some(_), None) => Time::ZERO,
        };
        self.until = self.until.max(until);
        Assurance { closed, until }
    }

    /// Whether the clocks have been compared in this epoch. Until then, no moment that the sequencer publishes is of use.
    pub fn has_comparison(&self) -> bool {
        self.comparison.is_some()
    }

    /// Whether the first comparison is on its way.
    pub fn awaits_comparison(&self) -> bool {
        self.comparison.is_none() && self.question.is_some()
    }

    /// Takes a moment that the sequencer has published, without its state. Whatever is fetched from now on is no older.
    pub fn learn(&mut self, moment: Time) {
        if moment == control::PASSED {
            // So have all earlier ones, whatever this client's clock says.
            (self.published, self.until) = (None, Time::ZERO);
            return;
        }
        self.published = self.published.max(Some(moment));
        self.until = self.until.max(self.comparison.map_or(Time::ZERO, |it| it.earliest(moment)));
    }

    /// Forgets the clock of a sequencer whose epoch has ended, and its word, which it may have given after that.
    pub fn restart(&mut self) {
        *self = Lateness::default();
    }

    /// Has the clocks compared again, if this client's has stood still.
    pub fn forget_if_outrun(&mut self, now: Time) {
        if self.comparison.is_some() && is_too_far_ahead(self.until, now) {
            self.restart();
        }
    }

    /// For the first read of an epoch, and when one has had to wait: the clocks may have been compared long ago, or over a slow trip.
    pub fn compare_clocks(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        shared.is_view_stale |= self.question.is_some_and(|(_, asked)| shared.now > asked + VIEW_STALE_AFTER);
        if self.question.is_none() && shared.now >= self.next_question {
            let serial = shared.serials.take(purpose::CLOCK);
            let call = Call::Clock(view.map().cluster, view.map().epoch);
            shared.call(view, outbox, view.map().sequencer(), tags::tag(purpose::CLOCK, serial, 0), call);
            self.question = Some((serial, shared.now));
            let pause = if self.comparison.is_some() {
                VIEW_STALE_AFTER * (1 << self.doublings)
            } else {
                CLIENT_RETRY_INTERVAL
            };
            // In a large cluster all have to wait when the sequencer is slow, and their questions would keep it so.
            self.doublings =
                (self.doublings + u32::from(view.is_large && self.comparison.is_some())).min(DOUBLINGS_MAX);
            self.next_question = shared.now + pause;
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        let Some((_, asked)) = self.question.take_if(|(serial, _)| *serial == label.serial) else { return };
        let Some(Response::Clock(milliseconds)) = rpcs::parse(shared, result) else { return };
        let shown = Time::from_millis(milliseconds);
        let better_one = self.comparison.filter(|old| old.earliest(shown) > asked);
        let comparison = *self.comparison.insert(better_one.unwrap_or(Comparison { asked, shown }));
        self.until = self.until.max(self.published.map_or(Time::ZERO, |moment| comparison.earliest(moment)));
    }
}

/// No sequencer vouches for so long, unless this client's clock has stood still since the two were compared.
pub fn is_too_far_ahead(until: Time, now: Time) -> bool {
    until > now + ASSURANCE_MAX + GAP_MIN
}
