//! Calls that one thread carries for many callers, so that none of them may wait. One that has to ask about a table fails
//! with [`Error::Busy`] while the question is under way, and is made again afterwards.

use crate::time_left::Call;
use crate::{Client, Error, Result};
use farline_protocol::client::Token;
use farline_protocol::wire::message::{Command, Request};
use std::time::{Duration, Instant};

/// For the bindings: a call that was made on another thread.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct Carried {
    pub made_at: Instant,
    pub timeout: Duration,
}

impl Carried {
    pub fn is_overdue(&self) -> bool {
        self.made_at.elapsed() >= self.timeout
    }
}

/// One question serves all the calls that were made before it was asked.
#[derive(Debug, Default)]
pub(crate) struct Carrying {
    call: Option<Carried>,
    /// Each has the time of asking.
    question: Option<(Instant, Token)>,
    answer: Option<(Instant, Result<()>)>,
}

impl Client {
    /// For the bindings: the following calls are parts of `call`. With `None`, each stands alone again.
    #[doc(hidden)]
    pub fn carry(&mut self, call: Option<Carried>) {
        self.carrying.call = call;
        self.connection.call =
            call.map(|call| Call::Until(self.connection.deadline_of(call.timeout, call.made_at.elapsed())));
    }

    /// For the bindings: whether carried calls have a question whose answer has yet to be collected.
    #[doc(hidden)]
    pub fn is_asking(&self) -> bool {
        self.carrying.question.is_some()
    }

    /// For the bindings. It does not wait.
    #[doc(hidden)]
    pub fn collect_answer(&mut self) {
        if let Some((asked_at, token)) = self.carrying.question
            && self.filed().results.awaited.contains_key(&token.serial)
        {
            self.carrying.question = None;
            match self.await_response(token).and_then(|response| self.tables_in(response)) {
                // Other calls may have more time than the one that asked.
                Err(Error::TimedOut(_) | Error::Unknown { .. }) => {}
                answer => self.carrying.answer = Some((asked_at, answer.map(drop))),
            }
        }
    }

    /// Makes the description at least as new as the present call.
    pub(crate) fn refresh_description(&mut self) -> Result<()> {
        let Some(call) = self.carrying.call else { return self.tables().map(drop) };
        if let Some((asked_at, answer)) = self.carrying.answer.take_if(|(at, _)| *at > call.made_at) {
            return answer.inspect(|()| self.carrying.answer = Some((asked_at, Ok(()))));
        }
        self.connection.check_time_left()?;
        if !self.is_asking() {
            self.carrying.question =
                Some((Instant::now(), self.start_asking(None, &Request::Command(Command::Describe))));
        }
        Err(Error::Busy)
    }
}
