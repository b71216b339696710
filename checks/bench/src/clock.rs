//! Time as nanoseconds, on a clock that all processes of one machine share.

use rustix::time::{ClockId, clock_gettime};

pub const MILLISECOND_NS: u64 = 1_000_000;
pub const SECOND_NS: u64 = 1_000_000_000;

pub fn now_ns() -> u64 {
    read(ClockId::Monotonic)
}

/// The processor time that all of this process's threads have used.
pub fn cpu_ns() -> u64 {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * SECOND_NS + time.tv_nsec as u64
}
