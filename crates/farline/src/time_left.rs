//! One deadline for a whole call, through its questions, its waits and its operations. A call of many steps, which may
//! take hours, has its timeout anew whenever one of them has ended.

use crate::connection::Connection;
use crate::{Client, Error, Result};
use farline_protocol::Time;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

/// When a call gives up.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    /// By [`Connection::counted_now`].
    at: Time,
    timeout: Duration,
    rows_ended: usize,
}

impl Deadline {
    /// For a call of many rows, of which so many have `ended`. If that is news, the timeout begins anew.
    pub fn note_progress(&mut self, client: &Client, ended: usize) {
        if ended > self.rows_ended {
            *self =
                Deadline { rows_ended: ended, ..client.connection.deadline_of(self.timeout, Duration::ZERO) };
        }
    }
}

/// The call that a client is in.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Call {
    /// It has yet to wait for anything, so no clock has been read. Reads come by the million, and seldom have to ask.
    Unhindered,
    Until(Deadline),
}

/// A client in the middle of a call, which may be a part of another.
#[doc(hidden)]
#[derive(Debug)]
pub struct InCall<'a> {
    client: &'a mut Client,
    /// What holds again afterwards, unless this shares the deadline of an outer call.
    outer: Option<Option<Call>>,
}

impl Drop for InCall<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Some(outer) = self.outer {
            self.client.connection.call = outer;
        }
    }
}

impl Deref for InCall<'_> {
    type Target = Client;

    #[inline]
    fn deref(&self) -> &Client {
        self.client
    }
}

impl DerefMut for InCall<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Client {
        self.client
    }
}

impl Client {
    /// All that is done through the result shares one deadline, which its first question fixes.
    #[inline]
    pub(crate) fn in_one_call(&mut self) -> InCall<'_> {
        let outer = self.connection.call.is_none().then_some(None);
        self.connection.call.get_or_insert(Call::Unhindered);
        InCall { client: self, outer }
    }

    /// That of the present call, or else of one that is made now.
    #[doc(hidden)]
    pub fn call_deadline(&mut self) -> Deadline {
        let connection = &mut self.connection;
        if let Some(Call::Until(deadline)) = connection.call {
            return deadline;
        }
        let deadline = connection.deadline_of(connection.options.timeout, Duration::ZERO);
        connection.call = connection.call.and(Some(Call::Until(deadline)));
        deadline
    }

    /// All that is done through the result ends by `deadline`.
    #[doc(hidden)]
    pub fn until(&mut self, deadline: Deadline) -> InCall<'_> {
        InCall { outer: Some(self.connection.call.replace(Call::Until(deadline))), client: self }
    }

    /// All that is done through the result shares one timeout, from now on.
    #[doc(hidden)]
    pub fn begin_call(&mut self) -> InCall<'_> {
        let mut client = self.in_one_call();
        client.call_deadline();
        client
    }

    /// A step of the present call has ended, so the next has the whole timeout.
    #[doc(hidden)]
    pub fn renew_time(&mut self) {
        self.connection.call = self.connection.call.and(Some(Call::Unhindered));
    }
}

impl Connection {
    /// For a call that has already `waited` so long.
    pub fn deadline_of(&self, timeout: Duration, waited: Duration) -> Deadline {
        Deadline {
            at: self.counted_now().saturating_add(timeout.saturating_sub(waited)),
            timeout,
            rows_ended: 0,
        }
    }

    pub fn time_until(&self, deadline: Deadline) -> Duration {
        deadline.at.saturating_sub(self.counted_now())
    }

    #[inline]
    pub fn time_left(&self) -> Duration {
        match self.call {
            Some(Call::Until(deadline)) => self.time_until(deadline),
            _ => self.options.timeout,
        }
    }

    /// The engine looks at deadlines only now and then, so it might still send what it is given too late.
    #[inline]
    pub fn check_time_left(&self) -> Result<()> {
        match self.call {
            Some(Call::Until(deadline)) if self.time_until(deadline).is_zero() => Err(Error::unsent()),
            _ => Ok(()),
        }
    }

    /// A clock that stands still for the stops that timeouts skip.
    fn counted_now(&self) -> Time {
        let now = self.now();
        if self.options.timeout_skips_stops {
            now.saturating_sub(self.driver_at(now).engine.excused())
        } else {
            now
        }
    }
}
