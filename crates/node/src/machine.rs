//! What a node finds out about the machine that it runs on.

use crate::control_groups;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

/// The machine's memory, or what a job scheduler or container allows of it.
pub(crate) fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    (system.totalram * u64::from(system.mem_unit)).min(control_groups::limit_bytes().unwrap_or(u64::MAX))
}

/// The kernel would kill every node at about the same moment.
pub(crate) fn refuse_a_limit_on_time() -> anyhow::Result<()> {
    let Some(seconds) = getrlimit(Resource::Cpu).maximum else { return Ok(()) };
    anyhow::bail!(
        "the node would be killed after {seconds} s of processor time, and its records lost: \
         run it where the hard `ulimit -t` is unlimited"
    )
}

/// A clock that starts now, and keeps the hardware's rate while the machine's time is corrected. Clients compare theirs with it.
pub(crate) fn steady_clock() -> impl Fn() -> Duration + Copy + Send + Sync {
    let read = || Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap_or_default();
    let origin = read();
    move || read() - origin
}

pub(crate) fn cpu_seconds_used() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// The usual soft limit of 1,024 open files is too few for a large cluster's clients.
pub(crate) fn allow_many_links() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
