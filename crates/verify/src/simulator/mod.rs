//! A deterministic simulator. It runs the state machines that ship, on one thread, with a simulated
//! fabric, register and clock. A seed picks the cluster, the workload, every delay and every fault.
//!
//! Start with `script`, the course of a run. `network` is the fabric; `host` and `worker` are the
//! processes; `faults` strikes them. The promises are checked by [`History`](crate::history::History),
//! by `progress` and by `audit`.

mod audit;
mod diary;
mod dice;
mod faults;
mod host;
mod network;
mod plan;
mod progress;
mod register;
mod script;
mod stage;
mod sweep;
mod tables;
mod worker;
mod workload;
mod world;

pub use diary::{Counts, Detail};
pub use plan::{LARGE_SEEDS, RACING_SEEDS, SLUGGISH_SEEDS};
pub use sweep::{Summary, sweep};

use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// How one run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What replays it.
    pub seed: u64,
    /// The first broken promise that was found.
    pub violation: Option<String>,
    /// Its operations, faults and rare branches.
    pub counts: Counts,
    /// How long it took in simulated time.
    pub simulated: Duration,
    /// The longest that an operation waited after a fault, while the cluster was able to serve it.
    pub longest_stall: Duration,
    /// A hash of its history, times included.
    pub fingerprint: u64,
}

/// Runs one seed on the calling thread, and prints as much of it as `detail` says.
pub fn run(seed: u64, detail: Detail) -> Report {
    let mut world = world::World::new(seed, detail);
    let played = catch_unwind(AssertUnwindSafe(|| {
        tracing::subscriber::with_default(diary::Listener, || world.play())
    }));
    let played = played.unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    });
    let stopped = played.map_err(|violation| format!("at {:?}: {violation}", world.stage.now));
    world.workers.values().for_each(|worker| worker.account(&mut world.stage));
    world.stage.diary.add("simulator: events", world.stage.scheduled);
    Report {
        seed,
        violation: world.history.check().and(stopped).err(),
        simulated: world.stage.now,
        longest_stall: world.watch.longest_stall,
        fingerprint: foldhash::fast::FixedState::default().hash_one(&world.history),
        counts: world.stage.diary.into_counts(),
    }
}
