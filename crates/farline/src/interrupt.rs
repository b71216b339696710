//! Lets the caller cut a wait short, as Ctrl-C should.

use std::time::{Duration, Instant};

/// How often a client that waits asks whether it should stop.
pub(crate) const INTERRUPT_INTERVAL: Duration = Duration::from_millis(50);

/// [`Options::is_interrupted`](crate::Options::is_interrupted), which may be too slow to ask at every poll.
pub(crate) struct Interrupt {
    request: Box<dyn FnMut() -> bool + Send>,
    next_asking: Instant,
}

impl Interrupt {
    pub fn new(request: Box<dyn FnMut() -> bool + Send>) -> Interrupt {
        Interrupt { request, next_asking: Instant::now() }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.next_asking
    }

    /// After a yes it asks every time, so that the call's later steps end too, and the next call's do not.
    pub fn has_come(&mut self) -> bool {
        if !self.is_due() {
            return false;
        }
        let has_come = (self.request)();
        if !has_come {
            self.next_asking = Instant::now() + INTERRUPT_INTERVAL;
        }
        has_come
    }
}
