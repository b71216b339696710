//! One timeout for a whole call. What it spends on questions, or in a queue, is taken from the time of its first
//! operations. A call of many steps, which may take hours, gives each later one the whole timeout.

use crate::connection::Connection;
use crate::{Client, Error, Result};
use farline_protocol::Time;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

/// A client in the middle of a call, which may be a part of another.
pub(crate) struct InCall<'a> {
    client: &'a mut Client,
    is_outermost: bool,
}

impl Drop for InCall<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.is_outermost {
            self.client.connection.time_used = None;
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
    /// All that is done through the result shares one timeout.
    #[inline]
    pub(crate) fn in_one_call(&mut self) -> InCall<'_> {
        let is_outermost = self.connection.time_used.is_none();
        self.connection.time_used.get_or_insert_default();
        InCall { client: self, is_outermost }
    }

    /// For the bindings: the following calls are parts of one that has already `waited` so long. With `None`, each has
    /// its own timeout again.
    #[doc(hidden)]
    pub fn count_waited(&mut self, waited: Option<Duration>) {
        self.connection.time_used = waited;
    }
}

impl Connection {
    #[inline]
    pub fn time_left(&self) -> Duration {
        self.time_used.map_or(self.options.timeout, |used| self.options.timeout.saturating_sub(used))
    }

    /// The engine looks at deadlines only now and then, so it might still send what it is given too late.
    #[inline]
    pub fn check_time_left(&self) -> Result<()> {
        if self.time_used.is_some_and(|used| !used.is_zero() && used >= self.options.timeout) {
            return Err(Error::TimedOut("the call's time ran out before it was sent".into()));
        }
        Ok(())
    }

    /// A clock that stands still for the stops that timeouts skip.
    pub fn counted_now(&self) -> Time {
        let now = self.now();
        if self.options.timeout_skips_stops {
            now.saturating_sub(self.driver_at(now).engine.excused())
        } else {
            now
        }
    }

    /// Takes `time` from the present call, if there is one.
    pub fn spend(&mut self, time: Duration) {
        self.time_used = self.time_used.map(|used| used + time);
    }

    /// A step of the present call has ended.
    pub fn renew_time(&mut self) {
        self.time_used = self.time_used.and(Some(Duration::ZERO));
    }
}
