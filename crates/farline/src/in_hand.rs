//! Work that a program has taken on before it submits the updates: a transaction, a load, or a call that waits for a
//! shared client. A stop counts from the moment of that *handover*.

use crate::attendant::Attendant;
use crate::stops::is_brief;
use crate::{Client, Error, Result};
use farline_protocol::Time;
use farline_protocol::timing::{HARMLESS_PAUSE, READY_AGE_MAX};
use std::sync::Arc;

/// The moment at which some work was taken on. See [`Client::hand_over`].
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    pub(crate) at: Time,
    /// From when a stop starts the 2 s of its updates. For work that comes to them by and by, and may take hours, that is
    /// from when each is submitted.
    pub(crate) counts_from: Option<Time>,
}

impl Handover {
    /// The same, for work that comes to a single update, or whose updates are all there already.
    #[doc(hidden)]
    pub fn of_one_update(self) -> Handover {
        Handover { counts_from: Some(self.at), ..self }
    }
}

/// For the bindings and the command: work that is in hand, perhaps before there is a client for it. The process is
/// watched for stops until this is dropped.
#[doc(hidden)]
#[derive(Debug)]
#[must_use]
pub struct InHand {
    attendant: Arc<Attendant>,
    handover: Handover,
}

impl InHand {
    /// The work counts as handed over now.
    pub fn begin() -> InHand {
        InHand::under(Attendant::of_this_process())
    }

    fn under(attendant: Arc<Attendant>) -> InHand {
        attendant.begin_work();
        let handover = Handover { at: attendant.note_now(), counts_from: None };
        InHand { attendant, handover }
    }

    /// For the updates that the work comes to.
    pub fn handover(&self) -> Handover {
        self.handover
    }

    /// Notes that the process runs, for a thread that waits and may have no attendant to do so.
    pub fn note(&self) {
        self.attendant.note_now();
    }
}

impl Drop for InHand {
    fn drop(&mut self) {
        self.attendant.end_work();
    }
}

/// A transaction that is in hand. Its closure has no update until it returns, so it outlives a brief stop by going on for
/// a while. Any other stop starts the 2 s: a long one, one before this run of the closure, or one that a read's long wait
/// has followed.
#[derive(Debug)]
pub(crate) struct Deliberation {
    work: InHand,
    counts_from: Time,
    /// No stop that began before this moment can be outlived.
    unhindered_since: Time,
}

impl Deliberation {
    pub fn of(work: InHand) -> Deliberation {
        Deliberation { counts_from: work.handover.at, unhindered_since: work.handover.at, work }
    }

    pub fn begin_run(&mut self) {
        self.unhindered_since = self.work.attendant.note_now();
    }

    /// Takes a `step` that waits for the cluster.
    pub fn wait_for<T>(&mut self, step: impl FnOnce(Handover) -> T) -> T {
        let began = self.work.attendant.note_now();
        let outlived = began.saturating_sub(HARMLESS_PAUSE);
        if outlived > self.counts_from {
            self.counts_from = self.work.attendant.stops().since(self.counts_from, |stops| {
                let counts = stops.iter().find(|stop| !is_brief(stop) || stop.start < self.unhindered_since);
                counts.map_or(outlived, |stop| stop.start.clamp(self.counts_from, outlived))
            });
        }
        let result = step(Handover { counts_from: Some(self.counts_from), ..self.work.handover });
        let ended = self.work.attendant.note_now();
        if ended > began + (READY_AGE_MAX - HARMLESS_PAUSE) {
            self.unhindered_since = ended;
        }
        result
    }
}

impl Client {
    /// For code that takes on many updates at once, and submits them by and by, with
    /// [`submit_part`](Self::submit_part). They all count as handed over now.
    ///
    /// The client cannot know when that work is over, so from now on its thread looks for stops 50 times a second.
    pub fn hand_over(&mut self) -> Handover {
        let work = self.take_on();
        self.open_ended_work.insert(work).handover()
    }

    /// For the bindings: as [`hand_over`](Self::hand_over), for work that is over when the result is dropped.
    #[doc(hidden)]
    pub fn take_on(&self) -> InHand {
        let mut work = InHand::under(self.connection.attendant());
        work.handover.at = self.call_began.unwrap_or(work.handover.at);
        work
    }

    /// For work whose steps are each taken on by themselves: fails if this process has been paused since the whole was.
    #[doc(hidden)]
    pub fn check_for_pause(&mut self, whole: Handover) -> Result<()> {
        let now = self.connection.now();
        let may_go_on =
            self.connection.options.resend_after_pause || self.connection.driver_at(now).admits(whole);
        if may_go_on { Ok(()) } else { Err(Error::Paused) }
    }

    /// For the bindings: the work of the following calls counts as handed over with `work`, which must outlast them.
    /// With `None`, it counts from those calls again.
    #[doc(hidden)]
    pub fn count_calls_from(&mut self, work: Option<Handover>) {
        self.call_began = work.map(|handover| handover.at);
    }
}
