//! What a node finds out about the machine that it runs on.

use crate::control_groups;
use farline_protocol::node::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Left for batches in transit, the workers beside the node, and the system.
const MEMORY_RESERVE_BYTES: u64 = 1280 << 20;

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

/// What each of `nodes` may spend on tables: the machine's memory, or what a job scheduler or container allows of it,
/// less their histories, their logs and a reserve. Those are seldom all full, so they get a quarter at most.
pub fn memory_for_tables_bytes(settings: &Settings, nodes: u64) -> u64 {
    let system = rustix::system::sysinfo();
    let bytes =
        (system.totalram * u64::from(system.mem_unit)).min(control_groups::limit_bytes().unwrap_or(u64::MAX));
    let each =
        settings.log_bytes.saturating_add(2 * settings.pinned_history_bytes + settings.recent_history_bytes);
    // Under a snapshot, a slot of 64 bytes may have a link of 4 beside it.
    let reserve = MEMORY_RESERVE_BYTES + bytes / 17;
    (bytes - each.saturating_mul(nodes).saturating_add(reserve).min(bytes / 4)) / nodes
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
