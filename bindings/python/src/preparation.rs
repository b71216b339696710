//! Watches for stops while a call converts its arguments, which takes seconds for a large load.
//!
//! The calling thread cannot tell a stop from that work, or from a wait for the GIL. One that does nothing else can.

use farline::Queueing;
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};

/// Lasts from when it is made until it is ended.
#[pyclass(module = "farline._native", frozen)]
pub struct Preparation {
    queueing: Arc<Mutex<Queueing>>,
    /// The thread ends when this is dropped.
    lifeline: Mutex<Option<Sender<()>>>,
}

impl Preparation {
    /// How the call has fared since it began, its wait for the client included.
    pub fn so_far(&self) -> Queueing {
        let mut queueing = self.queueing.lock();
        queueing.note();
        queueing.clone()
    }
}

#[pymethods]
impl Preparation {
    #[new]
    fn new() -> PyResult<Preparation> {
        let (queueing, (lifeline, ending)) = (Arc::new(Mutex::new(Queueing::begin())), mpsc::channel());
        let watched = Arc::clone(&queueing);
        std::thread::Builder::new().name("farline-prepare".into()).spawn(move || {
            while ending.recv_timeout(Queueing::LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                watched.lock().note();
            }
        })?;
        Ok(Preparation { queueing, lifeline: Mutex::new(Some(lifeline)) })
    }

    fn close(&self) {
        drop(self.lifeline.lock().take());
    }
}
