//! Watches for stops while a thread gets some work ready, which it could not tell from its own work or waits.

use crate::Queueing;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};

/// For the bindings and the command: a thread that does nothing but note that the process runs. It ends when this is dropped.
#[doc(hidden)]
#[derive(Debug)]
pub struct StopWatcher {
    queueing: Arc<Mutex<Queueing>>,
    _lifeline: Sender<()>,
}

impl StopWatcher {
    /// The work counts as handed over now.
    pub fn begin() -> io::Result<StopWatcher> {
        let (queueing, (_lifeline, ending)) = (Arc::new(Mutex::new(Queueing::begin())), mpsc::channel());
        let watched = Arc::clone(&queueing);
        std::thread::Builder::new().name("farline-prepare".into()).spawn(move || {
            while ending.recv_timeout(Queueing::LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                watched.lock().unwrap_or_else(PoisonError::into_inner).note();
            }
        })?;
        Ok(StopWatcher { queueing, _lifeline })
    }

    /// How the work has fared so far, for [`Client::take_turn_after`](crate::Client::take_turn_after).
    pub fn so_far(&self) -> Queueing {
        let mut queueing = self.queueing.lock().unwrap_or_else(PoisonError::into_inner);
        queueing.note();
        queueing.clone()
    }

    /// The same, and the watch is over.
    pub fn end(self) -> Queueing {
        self.so_far()
    }
}
