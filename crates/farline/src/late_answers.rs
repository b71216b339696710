//! For a library that makes several steps of a caller's update, and adds conditions of its own. If such a call ends as
//! unknown, [`Client::outcome`] must still speak of the caller's update, of which all or nothing is to happen.

use crate::{Client, Error, Outcome, RecordId, Result, UpdateId};
use std::collections::{BTreeMap, HashMap};

type Answer = Result<Option<Outcome>>;
/// Is given the condition that the store has named.
type Interpreter = dyn Fn(&mut Client, usize) -> Answer + Send + Sync;
/// Sends the rest of an update.
type Completer = dyn FnOnce(&mut Client) -> Result<()> + Send + Sync;

#[derive(Default)]
pub(crate) struct LateAnswers {
    interpreters: BTreeMap<UpdateId, Box<Interpreter>>,
    /// Each holds a large update, so there is one at most for each record that counts its pieces.
    pub completers: HashMap<RecordId, (UpdateId, Box<Completer>)>,
    /// For a call whose completion has ended as unknown too, the id of that.
    successors: BTreeMap<UpdateId, UpdateId>,
}

impl LateAnswers {
    pub fn latest(&self, update: UpdateId) -> UpdateId {
        std::iter::successors(Some(update), |id| self.successors.get(id).copied()).last().unwrap_or(update)
    }
}

impl Client {
    /// Has `interpreter` say what it means if `update` turns out to have been refused.
    #[doc(hidden)]
    pub fn on_late_refusal(&mut self, update: UpdateId, interpreter: Box<Interpreter>) {
        self.late_answers.interpreters.insert(update, interpreter);
    }

    /// Has `completer` called if the caller asks for the outcome of `update` under the present guard, and a part of it has happened.
    #[doc(hidden)]
    pub fn on_late_part(&mut self, entry: RecordId, update: UpdateId, completer: Box<Completer>) {
        self.late_answers.completers.insert(entry, (update, completer));
    }

    /// For an update that has been completed in another way.
    #[doc(hidden)]
    pub fn drop_completer(&mut self, entry: RecordId) {
        self.late_answers.completers.remove(&entry);
    }

    pub(crate) fn interpret(&mut self, update: UpdateId, answer: Answer) -> Answer {
        let answer = self.interpret_refusal(update, answer);
        if matches!(answer, Err(Error::Unknown { .. })) {
            return answer;
        }
        let found = self.late_answers.completers.extract_if(|_, (id, _)| *id == update).next();
        let (Some((_, (_, completer))), Err(Error::Partial(_))) = (found, &answer) else { return answer };
        self.renew_time();
        let completed = completer(self).map_err(Error::into_partial);
        if let Err(Error::Unknown { update: Some(next), .. }) = completed {
            self.late_answers.successors.insert(update, next);
        }
        completed.map(|()| Some(Outcome::Committed))
    }

    fn interpret_refusal(&mut self, update: UpdateId, answer: Answer) -> Answer {
        let (Some(interpreter), &Ok(Some(refusal @ Outcome::Refused { condition }))) =
            (self.late_answers.interpreters.remove(&update), &answer)
        else {
            return answer;
        };
        interpreter(self, condition).map_err(|error| {
            if matches!(error, Error::Partial(_)) {
                return error;
            }
            self.connection.driver().results.late.insert(update, Some(refusal));
            self.on_late_refusal(update, interpreter);
            Error::Unknown { reason: error.into_reason(), update: Some(update) }
        })
    }
}
