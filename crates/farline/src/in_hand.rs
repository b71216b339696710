//! Work that a program has taken on before it submits the updates: a transaction, a load, or a call that waits for a
//! shared client. A stop counts from the moment of that *handover*.

use crate::Client;
use crate::attendant::Attendant;
use farline_protocol::Time;
use std::sync::Arc;

/// The moment at which some work was taken on. See [`Client::hand_over`].
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    pub(crate) at: Time,
    /// For one update, all stops add up from then. For work of many, which may take hours, they add up for each
    /// update, and for the whole if they begin within 2 s of each other.
    pub(crate) is_one_update: bool,
}

impl Handover {
    /// The same, for work that comes to a single update.
    #[doc(hidden)]
    pub fn of_one_update(self) -> Handover {
        Handover { is_one_update: true, ..self }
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
        let handover = Handover { at: attendant.note_now(), is_one_update: false };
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

    /// For the bindings: the work of the following calls counts as handed over with `work`, which must outlast them.
    /// With `None`, it counts from those calls again.
    #[doc(hidden)]
    pub fn count_calls_from(&mut self, work: Option<Handover>) {
        self.call_began = work.map(|handover| handover.at);
    }

    /// For the bindings: the same handover for the first of its updates, which count from a stop in the wait for the
    /// client, as a single update does.
    #[doc(hidden)]
    pub fn for_first_parts(&self, handover: Handover) -> Handover {
        Handover { is_one_update: self.call_began.is_some(), ..handover }
    }
}
