//! What the owner of the sockets needs, if an engine may entrust its operations to the stewards on its machine.

use crate::client::{ClientEngine, Counters, Pipe};
use crate::wire::steward::{self, Duty, ToWorker};

impl ClientEngine {
    /// Its end of the pipe to one steward.
    #[inline]
    pub fn pipe(&mut self, duty: Duty) -> &mut Pipe {
        match duty {
            Duty::Reads => &mut self.reader.entrusted.pipe,
            Duty::Updates => &mut self.entrusted.pipe,
        }
    }

    /// The pipe is open, and each end has proved the secret.
    pub fn on_pipe_opened(&mut self, duty: Duty) {
        let pipe = self.pipe(duty);
        *pipe = Pipe { leave: pipe.leave, is_open: true, ..Pipe::default() };
    }

    /// The steward has closed the pipe, and all its messages have been taken. Or this end closes one that is not [needed](Self::needs_pipe).
    pub fn on_pipe_closed(&mut self, duty: Duty) {
        let pipe = self.pipe(duty);
        *pipe = Pipe { leave: pipe.leave, ..Pipe::default() };
        match duty {
            Duty::Reads => self.reader.on_pipe_closed(),
            Duty::Updates => self.entrusted.on_closed(&mut self.shared),
        }
    }

    /// Whether the outcome of some update may depend on what is yet to come through the pipe.
    pub fn needs_pipe(&self, duty: Duty) -> bool {
        duty == Duty::Updates && self.entrusted.updates() > 0
    }

    /// Takes one whole message. All that are in the pipe must be taken between the last response and the next turn.
    pub fn on_steward_message(&mut self, message: &[u64]) {
        let Some((heading, tail)) = steward::open(message) else { return };
        match heading {
            ToWorker::Records { parcel, snapshot, seen } => {
                self.shared.see(seen);
                let epoch = self.view.as_ref().map(|view| view.map().epoch);
                self.shared.is_view_stale |= Some(snapshot.epoch) > epoch;
                self.reader.on_records(&mut self.shared, (parcel, snapshot), tail);
            }
            ToWorker::Declined(parcel) => self.reader.on_declined(parcel),
            ToWorker::Figures(counts, times) => {
                let (own, theirs) = (self.shared.counters.to_array(), counts);
                self.shared.counters = Counters::from_array(std::array::from_fn(|it| own[it] + theirs[it]));
                self.shared.stage_times = self.shared.stage_times + times;
            }
            other => self.entrusted.on_message(&mut self.shared, other, tail),
        }
    }
}
