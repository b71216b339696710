//! What became of a call that ended as [`Error::Unknown`]. That is the only error after which anything may still happen.

use crate::results::{AWAITED, Results};
use crate::{Client, Error, Outcome, Result, UpdateId};
use farline_protocol::wire::message::WENT_BACK;

/// How the other steps of a call have ended, if it takes several.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default)]
pub struct OtherSteps {
    pub some_happened: bool,
    /// Those that were never begun count too.
    pub some_did_not: bool,
}

/// The rest of a call that is known by the id of one of its steps.
#[derive(Debug, Default)]
pub(crate) struct RestOfCall {
    decided: OtherSteps,
    undecided: Vec<UpdateId>,
}

impl Client {
    /// What became of an update that ended with [`Error::Unknown`]: its outcome, or `None` if it did not
    /// happen. It waits for the cluster like any call. Each update's outcome is given once.
    ///
    /// For a call of many steps, such as a load, it speaks of the whole, and fails with [`Error::Partial`] if only a
    /// part has happened. After any answer but `Unknown`, no more of the call happens.
    /// Once the cluster has [gone back](Error::WentBack), nobody can say any more, and that `Unknown` names no update.
    /// From then on the id is [invalid](Error::Invalid), as another client's is, which says nothing of its update.
    pub fn outcome(&mut self, update: UpdateId) -> Result<Option<Outcome>> {
        if !self.has_given(update) {
            return Err(Error::Invalid(
                "this client has sent no update with that id; ask the client that has, or read the records"
                    .into(),
            ));
        }
        let (deadline, update) = (self.call_deadline(), self.late_answers.latest(update));
        loop {
            let outcome = self.filed().results.take_outcome(update);
            if let Some(outcome) = outcome {
                return self.until(deadline).interpret(update, outcome);
            }
            if self.connection.driver().engine.went_back().is_some() {
                return Err(self.connection.driver().results.give_up(update));
            }
            let left = self.connection.time_until(deadline);
            if left.is_zero() || self.connection.is_interrupted() {
                return Err(Error::undecided(update));
            }
            self.connection.poll(left, |driver| driver.engine.went_back().is_some());
        }
    }

    /// For the bindings: whether [`outcome`](Self::outcome) has its answer. It does not poll.
    #[doc(hidden)]
    pub fn is_decided(&mut self, update: UpdateId) -> bool {
        let (is_foreign, update) = (!self.has_given(update), self.late_answers.latest(update));
        let driver = self.filed();
        is_foreign || driver.results.is_decided(update) || driver.engine.went_back().is_some()
    }

    fn has_given(&self, update: UpdateId) -> bool {
        (self.serial_base + 1..=self.last_serial).contains(&(update.0 & !AWAITED))
    }

    /// Turns the `error` of one step into that of the whole call. The step may itself be a call of many.
    #[doc(hidden)]
    pub fn widen(&mut self, error: Error, others: OtherSteps) -> Error {
        if let Error::Unknown { update: Some(id), .. } = error {
            let mut driver = self.connection.driver();
            let decided = &mut driver.results.rests_of_calls.entry(id).or_default().decided;
            decided.some_happened |= others.some_happened;
            decided.some_did_not |= others.some_did_not;
        }
        if others.some_happened { error.into_partial() } else { error }
    }

    /// Has the outcome of `call` wait for these further steps of it.
    pub(crate) fn await_too(&mut self, call: UpdateId, steps: &[UpdateId]) {
        self.connection.driver().results.rests_of_calls.entry(call).or_default().undecided.extend(steps);
    }
}

impl Results {
    fn is_decided(&self, id: UpdateId) -> bool {
        let further = self.rests_of_calls.get(&id).into_iter().flat_map(|rest| &rest.undecided);
        further.chain([&id]).all(|step| self.late.contains_key(step))
    }

    /// Callers ask again after `Unknown`, so that is said only once.
    fn give_up(&mut self, id: UpdateId) -> Error {
        let reason = format!("{WENT_BACK}, so only the records can tell");
        match self.unknowable.insert(id) {
            true => Error::Unknown { reason, update: None },
            false => Error::Invalid(format!(
                "it is no use to ask again about that update, which may or may not have happened: {reason}"
            )),
        }
    }

    /// `None` while any step of the call is undecided.
    fn take_outcome(&mut self, id: UpdateId) -> Option<Result<Option<Outcome>>> {
        if !self.is_decided(id) {
            return None;
        }
        let RestOfCall { decided, undecided } = self.rests_of_calls.remove(&id).unwrap_or_default();
        let outcomes = Vec::from_iter([id].iter().chain(&undecided).flat_map(|step| self.late.remove(step)));
        let committed = outcomes.iter().filter(|&&outcome| outcome == Some(Outcome::Committed)).count();
        let is_partial =
            (decided.some_happened || committed > 0) && (decided.some_did_not || committed < outcomes.len());
        Some(if is_partial {
            Err(Error::Partial("only a part of it has happened".into()))
        } else {
            Ok(outcomes[0])
        })
    }
}
