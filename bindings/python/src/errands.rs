//! The parts of awaited calls that would wait: for room, or for an answer. The thread of an `AsyncClient` gives each a step
//! at a time, so that none holds up another.

use crate::flights::Flights;
use farline::{Caller, Carried, Error};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use std::cell::Cell;
use std::time::Instant;

pyo3::create_exception!(farline._native, NoTurn, PyException, "Another thread has the client. Try again.");
pyo3::create_exception!(farline._native, Asking, PyException, "Try again when the cluster has answered.");

thread_local! {
    static CARRIED: Cell<Option<(Carried, Caller)>> = const { Cell::new(None) };
}

/// The call that this thread is making for a task.
pub fn carried() -> Option<Carried> {
    CARRIED.get().map(|(call, _)| call)
}

/// The plain caller of that task's own thread.
pub fn awaiting_caller() -> Option<Caller> {
    CARRIED.get().map(|(_, caller)| caller)
}

/// An awaited call. In its `with` block, the thread's calls have its deadline, and raise rather than wait.
#[pyclass(frozen, module = "farline._native")]
pub struct Call(pub Carried, pub Caller);

#[pymethods]
impl Call {
    fn is_overdue(&self) -> bool {
        self.0.is_overdue()
    }

    fn __enter__(&self) {
        CARRIED.set(Some((self.0, self.1)));
    }

    #[pyo3(signature = (*_raised))]
    fn __exit__(&self, _raised: &Bound<'_, PyAny>) {
        CARRIED.set(None);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Waits,
    Advanced,
    Over,
}

impl Step {
    /// A `call` counts as made anew whenever it advances.
    fn after(self, call: Carried) -> Carried {
        if self == Step::Advanced { Carried { made_at: Instant::now(), ..call } } else { call }
    }
}

pub trait Errand: Send {
    /// Does what needs no waiting.
    fn step(&mut self, flights: &mut Flights) -> farline::Result<Step>;

    /// Ends it, after a step that failed or in place of one.
    fn fail(&mut self, error: Error);
}

/// The one that has waited longest is first.
#[derive(Default)]
pub struct Errands {
    queue: Vec<(Carried, Box<dyn Errand>)>,
    /// Whether the next round may have work at once.
    pub has_advanced: bool,
}

impl Errands {
    pub fn add(&mut self, call: Carried, first: Step, errand: impl Errand + 'static) {
        self.queue.push((first.after(call), Box::new(errand)));
        self.has_advanced |= first == Step::Advanced;
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn step_each(&mut self, flights: &mut Flights) {
        let mut advanced = Vec::new();
        for (call, mut errand) in std::mem::take(&mut self.queue) {
            flights.client.carry(Some(call));
            match errand.step(flights) {
                Ok(Step::Over) => {}
                Ok(step @ Step::Advanced) => advanced.push((step.after(call), errand)),
                Ok(Step::Waits) if call.is_overdue() => errand.fail(Error::unsent()),
                Ok(Step::Waits) => self.queue.push((call, errand)),
                Err(Error::Busy) if flights.client.is_asking() => self.queue.push((call, errand)),
                Err(error) => errand.fail(error),
            }
        }
        self.has_advanced = !advanced.is_empty();
        self.queue.append(&mut advanced);
    }

    /// For when the client cannot be had.
    pub fn give_up(&mut self, is_chosen: impl Fn(&Carried) -> bool) {
        self.queue
            .extract_if(.., |(call, _)| is_chosen(call))
            .for_each(|(_, mut it)| it.fail(Error::unsent()));
    }
}
