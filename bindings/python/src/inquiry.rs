//! Awaited inquiries about updates that ended as unknown.
//!
//! The client gives each answer once, and a task may be cancelled before it hears. So an answer stays here until a caller
//! has had it.

use crate::errands::{Errand, Step};
use crate::error::{Knowledge, exception_like};
use crate::flights::{Flights, code};
use farline::{Caller, Error, Result, UpdateId};
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// The answers that no caller has had: each an outcome's code, or the error that says that only a part has happened.
pub type Answers = Arc<Mutex<BTreeMap<UpdateId, Result<i32>>>>;

fn copy(answer: &Result<i32>) -> Result<i32> {
    answer.as_ref().copied().map_err(|error| match error {
        Error::Partial(reason) => Error::Partial(reason.clone()),
        &Error::GroupChanged { is_partial } => Error::GroupChanged { is_partial },
        other => Error::Failed(other.to_string()),
    })
}

#[pyclass(frozen, module = "farline._native")]
#[derive(Clone)]
pub struct Inquiry {
    /// `None` if the answer was known from the start.
    update: Option<UpdateId>,
    /// For a group's update in pieces, which is completed when it is asked about.
    caller: Option<Caller>,
    answers: Answers,
    ending: Arc<OnceLock<Result<i32>>>,
}

impl Inquiry {
    pub fn new(knowledge: &Knowledge, caller: Option<Caller>, answers: Answers) -> Inquiry {
        let (update, ending) = match *knowledge {
            Knowledge::Lacking(update) => (Some(update), OnceLock::new()),
            Knowledge::Ended(code) => (None, OnceLock::from(Ok(code))),
        };
        Inquiry { update, caller, answers, ending: Arc::new(ending) }
    }
}

#[pymethods]
impl Inquiry {
    fn is_over(&self) -> bool {
        self.ending.get().is_some()
    }

    /// Ends it as its deadline would.
    fn call_off(&self) {
        self.update.map(|update| self.ending.get_or_init(|| Err(Error::undecided(update))));
    }

    /// The outcome's code. From now on the answer counts as given.
    fn take(&self) -> PyResult<i32> {
        let ending = self.ending.get().expect("it is waited for first");
        if let Some(update) = self.update.filter(|_| !matches!(ending, Err(Error::Unknown { .. }))) {
            self.answers.lock().remove(&update);
        }
        ending.as_ref().copied().map_err(exception_like)
    }
}

impl Errand for Inquiry {
    fn step(&mut self, flights: &mut Flights) -> Result<Step> {
        let Some(update) = self.update.filter(|_| !self.is_over()) else { return Ok(Step::Over) };
        let (client, known) = (&mut flights.client, self.answers.lock().get(&update).map(copy));
        let answer = match known {
            Some(answer) => answer,
            None if !client.is_decided(update) => return Ok(Step::Waits),
            None => {
                // To complete an update cannot be put off, so it goes as in a blocking call.
                client.carry(None);
                client.call_as(self.caller);
                let answer = client.outcome(update).map(code);
                if !matches!(answer, Err(Error::Unknown { .. })) {
                    self.answers.lock().insert(update, copy(&answer));
                }
                answer
            }
        };
        self.ending.get_or_init(|| answer);
        Ok(Step::Over)
    }

    fn fail(&mut self, _: Error) {
        self.call_off();
    }
}
