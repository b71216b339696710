//! For a library that makes several steps of a caller's update, and adds conditions of its own. If such a call ends as
//! unknown, [`Client::outcome`] must still speak of the caller's update, of which all or nothing is to happen.

use crate::{Client, Error, Outcome, RecordId, Result, UpdateId};
use std::collections::{BTreeMap, BTreeSet, HashMap};

type Answer = Result<Option<Outcome>>;
/// Is given the condition that the store has named.
type Interpreter = dyn Fn(&mut Client, usize) -> Answer + Send + Sync;
/// Sends the rest of an update.
type Completer = dyn FnOnce(&mut Client) -> Result<()> + Send + Sync;

#[derive(Default)]
pub(crate) struct LateAnswers {
    interpreters: BTreeMap<UpdateId, Box<Interpreter>>,
    /// Each holds a large update, so there is one at most for each record that counts its pieces. With it go all
    /// the calls for that update that have ended as unknown.
    pub completers: HashMap<RecordId, (Vec<UpdateId>, Box<Completer>)>,
    /// Such calls whose update another has completed.
    completed: BTreeSet<UpdateId>,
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
        let earlier = self.late_answers.completers.remove(&entry).into_iter().flat_map(|(calls, _)| calls);
        self.late_answers.completers.insert(entry, (earlier.chain([update]).collect(), completer));
    }

    /// For an update that has been completed in another way.
    #[doc(hidden)]
    pub fn drop_completer(&mut self, entry: RecordId) {
        let calls = self.late_answers.completers.remove(&entry).into_iter().flat_map(|(calls, _)| calls);
        self.late_answers.completed.extend(calls);
    }

    pub(crate) fn interpret(&mut self, update: UpdateId, answer: Answer) -> Answer {
        let answer = self.interpret_refusal(update, answer);
        if matches!(answer, Err(Error::Unknown { .. })) {
            return answer;
        }
        let (is_partial, LateAnswers { completers, completed, .. }) =
            (matches!(answer, Err(Error::Partial(_))), &mut self.late_answers);
        if completed.remove(&update) && is_partial {
            return Ok(Some(Outcome::Committed));
        }
        let is_used_up = |_: &RecordId, (calls, _): &mut (Vec<UpdateId>, _)| {
            calls.extract_if(.., |call| *call == update).count() > 0 && (is_partial || calls.is_empty())
        };
        let found = completers.extract_if(is_used_up).next().filter(|_| is_partial);
        let Some((_, (other_calls, completer))) = found else { return answer };
        self.renew_time();
        let completed = completer(self).map_err(Error::into_partial);
        self.late_answers.completed.extend(other_calls.into_iter().filter(|_| completed.is_ok()));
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
