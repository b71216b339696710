//! A client's clock, with a cheaper reading for deadlines, of which it may take millions a second.
//!
//! It runs on while the machine is suspended, since to the rest of the cluster that is a pause like any other.
//! Like a node's, it keeps the hardware's rate. chrony changes that of the kernel's usual clocks by up to a twelfth.

use farline_protocol::Time;
use rustix::time::{ClockId, Timespec, clock_getres, clock_gettime};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// The kernel's clocks. A test has its own, since it cannot suspend the machine.
pub(crate) trait Kernel {
    fn read(&self, clock: ClockId) -> Duration;

    /// For how long the machine is known to have been suspended.
    fn suspended(&self) -> &AtomicTime;

    /// No one clock both counts suspension and is left uncorrected.
    #[inline]
    fn since_boot(&self) -> Duration {
        // In this order, a wait between the two can only make it less.
        let suspended = self.read(ClockId::Boottime).saturating_sub(self.read(ClockId::Monotonic));
        if suspended > self.suspended().get() {
            self.suspended().raise(suspended);
        }
        self.suspended().get() + self.read(ClockId::MonotonicRaw)
    }
}

pub(crate) struct Linux;

impl Kernel for Linux {
    #[inline]
    fn read(&self, clock: ClockId) -> Duration {
        duration(clock_gettime(clock))
    }

    #[inline]
    fn suspended(&self) -> &AtomicTime {
        static SUSPENDED: AtomicTime = AtomicTime(AtomicU64::new(0));
        &SUSPENDED
    }
}

pub(crate) struct Clock<K = Linux> {
    kernel: K,
    origin: Duration,
    /// How far the coarse clock may lag: one tick of the kernel's.
    lag: Duration,
    /// The coarse clock's last reading, and the time at some moment while it showed that.
    last_tick: Cell<(Duration, Time)>,
}

impl Clock {
    /// A clock that started when [`since_boot`] showed `origin`.
    pub fn since(origin: Duration) -> Clock {
        Clock::on(Linux, origin, duration(clock_getres(ClockId::MonotonicCoarse)))
    }
}

impl<K: Kernel> Clock<K> {
    fn on(kernel: K, origin: Duration, lag: Duration) -> Clock<K> {
        Clock { origin, kernel, lag, last_tick: Cell::new((Duration::MAX, Time::ZERO)) }
    }

    pub fn now(&self) -> Time {
        self.kernel.since_boot() - self.origin
    }

    /// What [`since_boot`] showed when this clock started.
    pub fn origin(&self) -> Duration {
        self.origin
    }

    /// Up to a tick late, which is finer than deadlines are looked at.
    ///
    /// No coarse clock counts suspension, so the coarse one only says when to read the exact one again. Going to
    /// sleep and waking take longer than a tick.
    #[inline]
    pub fn roughly_now(&self) -> Time {
        let tick = self.kernel.read(ClockId::MonotonicCoarse);
        if tick != self.last_tick.get().0 {
            self.last_tick.set((tick, self.now()));
        }
        self.last_tick.get().1 + self.lag
    }
}

/// A moment that threads share. Any beyond five centuries is the same.
#[derive(Debug, Default)]
pub(crate) struct AtomicTime(AtomicU64);

impl AtomicTime {
    #[inline]
    pub fn get(&self) -> Time {
        Time::from_nanos(self.0.load(SeqCst))
    }

    #[inline]
    pub fn set(&self, moment: Time) {
        self.0.store(nanoseconds(moment), SeqCst);
    }

    /// Sets it, unless it is later already.
    pub fn raise(&self, moment: Time) {
        self.0.fetch_max(nanoseconds(moment), SeqCst);
    }
}

#[inline]
fn nanoseconds(moment: Time) -> u64 {
    moment.as_nanos().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn since_boot() -> Duration {
    Linux.since_boot()
}

#[inline]
fn duration(time: Timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(4);

    #[derive(Default)]
    struct Machine {
        awake: Cell<Duration>,
        suspended: Cell<Duration>,
        /// What the corrections have added.
        gained: Cell<Duration>,
        known: AtomicTime,
    }

    impl Kernel for &Machine {
        fn read(&self, clock: ClockId) -> Duration {
            let awake = self.awake.get() + self.gained.get();
            match clock {
                ClockId::MonotonicRaw => self.awake.get(),
                ClockId::Boottime => awake + self.suspended.get(),
                ClockId::Monotonic => awake,
                ClockId::MonotonicCoarse => TICK * (awake.as_nanos() / TICK.as_nanos()) as u32,
                _ => unreachable!("no other clock is steady"),
            }
        }

        fn suspended(&self) -> &AtomicTime {
            &self.known
        }
    }

    #[test]
    fn it_keeps_its_rate_while_the_machines_time_is_corrected() {
        let machine = Machine::default();
        let clock = Clock::on(&machine, Duration::ZERO, TICK);
        machine.awake.set(Duration::from_secs(12));
        machine.gained.set(Duration::from_secs(1));
        assert_eq!(clock.now(), Duration::from_secs(12));
    }

    #[test]
    fn both_readings_count_the_time_for_which_the_machine_was_suspended() {
        let machine = Machine::default();
        let clock = Clock::on(&machine, Duration::ZERO, TICK);
        for step in 1..100 {
            let suspends = step % 10 == 0;
            machine.awake.update(|awake| awake + if suspends { TICK } else { TICK / 3 });
            machine.suspended.update(|before| before + Duration::from_secs(3) * u32::from(suspends));
            let truth = machine.awake.get() + machine.suspended.get();
            // The rough reading comes first, as when an update is submitted on waking, before any poll.
            let rough = clock.roughly_now();
            assert!((truth..=truth + TICK).contains(&rough), "it is {truth:?}, and not about {rough:?}");
            assert_eq!(clock.now(), truth);
        }
    }
}
