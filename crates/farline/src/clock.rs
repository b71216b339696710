//! A client's clock, with a cheaper reading for deadlines, of which it may take millions a second.

use farline_protocol::Time;
use rustix::time::{ClockId, Timespec, clock_getres, clock_gettime};
use std::time::Duration;

pub(crate) struct Clock {
    origin: Duration,
    /// How far the coarse clock may lag: one tick of the kernel's.
    lag: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        let origin = duration(clock_gettime(ClockId::MonotonicCoarse));
        Clock { origin, lag: duration(clock_getres(ClockId::MonotonicCoarse)) }
    }

    pub fn now(&self) -> Time {
        duration(clock_gettime(ClockId::Monotonic)) - self.origin
    }

    /// Up to a tick late, which is finer than deadlines are looked at.
    #[inline]
    pub fn roughly_now(&self) -> Time {
        duration(clock_gettime(ClockId::MonotonicCoarse)) - self.origin + self.lag
    }
}

#[inline]
fn duration(time: Timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
