//! For a library that adds conditions of its own to a caller's update. If that ends as unknown, and is refused after all,
//! [`Client::outcome`] must still speak of the caller's update.

use crate::{Client, Error, Outcome, Result, UpdateId};
use std::collections::BTreeMap;

/// Is given the condition that the store has named.
type Interpreter = dyn Fn(&mut Client, usize) -> Result<Option<Outcome>> + Send + Sync;

pub(crate) type LateRefusals = BTreeMap<UpdateId, Box<Interpreter>>;

impl Client {
    /// Has `interpreter` say what it means if `update` turns out to have been refused.
    #[doc(hidden)]
    pub fn on_late_refusal(&mut self, update: UpdateId, interpreter: Box<Interpreter>) {
        self.late_refusals.insert(update, interpreter);
    }

    pub(crate) fn interpret(
        &mut self,
        update: UpdateId,
        answer: Result<Option<Outcome>>,
    ) -> Result<Option<Outcome>> {
        let (Some(interpreter), &Ok(Some(refusal @ Outcome::Refused { condition }))) =
            (self.late_refusals.remove(&update), &answer)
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
