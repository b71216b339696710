//! A deterministic simulator. It runs the state machines that ship, on one thread, with a simulated
//! fabric, register and clock. A [`Script`] says what the cluster is like and which faults strike it, and a seed
//! stands for a script.
//!
//! Start with `script`, the course of a run. The rest is:
//!
//! - what a seed picks: `plan`, `tables` and `workload`, all by `dice`;
//! - the `world` and its `stage`: `host`, `worker` and `stewards` are the processes, and `network` and `config_store`
//!   connect them, at a cost in `capacity`;
//! - the `faults` that strike those;
//! - the nodes' `disks`, in the runs that have any, with their own faults and their own judge;
//! - the checks: [`History`](farline_history::History) for what clients saw, `audit` for what they cannot
//!   see, `salvage` for what crashes have cost, and `progress` for their waits, given the `outlook`;
//! - what is told of it: `diary` for one run, and `sweep` for many;
//! - the `fleet`, which runs the same processes in large numbers, to measure them.

mod audit;
mod capacity;
mod config_store;
mod custody;
mod diary;
mod dice;
mod disks;
mod faults;
mod fleet;
mod host;
mod network;
mod outlook;
mod plan;
mod progress;
mod salvage;
mod script;
mod stage;
mod stewards;
mod sweep;
mod tables;
mod worker;
mod workload;
mod world;

pub use diary::{Counts, Detail};
pub use faults::script::Script;
pub use fleet::census::{CensusSetup, Phase};
pub use fleet::findings::{Findings, Growth, Share};
pub use fleet::moves::{Figures, MovesSetup};
pub use fleet::timeline::{Moment, TimelineSetup};
pub use network::meter::Load;
pub use plan::{
    BLACKOUT_SEEDS, CRASHING_SEEDS, DISK_SEEDS, DROPPING_SEEDS, FORGETFUL_SEEDS, GROWING_SEEDS_FROM,
    HICCUPING_SEEDS, LAGGING_SEEDS, LARGE_SEEDS, LIMPING_SEEDS, OVERLOADED_SEEDS, RACING_SEEDS,
    SIZEABLE_SEEDS, SLUGGISH_SEEDS, STALLING_SEEDS, TAIL_SEEDS, TRAILING_SEEDS,
};
pub use sweep::{Summary, sweep};

use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// A broken promise, in words.
pub type Violation = String;

/// How one run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What replays it.
    pub seed: u64,
    /// The first broken promise that was found.
    pub violation: Option<Violation>,
    /// The steps of its script that did not find their victim or their moment, and so did nothing.
    pub missed: Vec<String>,
    /// Its operations, faults and rare branches.
    pub counts: Counts,
    /// How long it took in simulated time.
    pub simulated: Duration,
    /// The longest that an operation waited after a fault, while the cluster was able to serve it.
    pub longest_stall: Duration,
    /// A hash of its history, times included.
    pub fingerprint: u64,
}

/// Runs a script on the calling thread, and prints as much of it as `detail` says.
pub fn run(script: &Script, detail: Detail) -> Report {
    let mut world = world::World::new(script, detail);
    // A failed assertion in the protocol is one more violation, and must not end the sweep.
    let played = catch_unwind(AssertUnwindSafe(|| {
        tracing::subscriber::with_default(diary::Listener, || world.play(&script.steps))
    }));
    let played = played.unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    });
    let stopped = played.map_err(|violation| format!("at {:?}: {violation}", world.stage.now));
    world.workers.values().for_each(|worker| worker.enter_counters(&mut world.stage.diary));
    let has_stalled = world.watch.has_stalled_outside_envelope;
    world.stage.diary.add("slack: runs with a stall over 5 s outside the envelope", has_stalled.into());
    world.stage.diary.add("simulator: events", world.stage.scheduled);
    world.stage.diary.add("script: steps", script.steps.len() as u64);
    world.stage.diary.add("script: steps that missed", world.missed.len() as u64);
    Report {
        seed: script.seed,
        missed: world
            .missed
            .iter()
            .map(|&index| format!("step {index}: {:?}", script.steps[index]))
            .collect(),
        // A wrong history says more than the stall that it may have led to.
        violation: world.history.check().and(stopped).err().or(world.lost_post.take()),
        simulated: world.stage.now,
        longest_stall: world.watch.longest_stall,
        fingerprint: foldhash::fast::FixedState::default().hash_one(&world.history),
        counts: world.stage.diary.take_counts(),
    }
}

impl Report {
    /// Makes a violation of a wait of over 5 s outside the envelope too, where it is otherwise only counted.
    #[must_use]
    pub fn held_to_the_limit_everywhere(mut self) -> Report {
        let stalls = self.counts.get("slack: runs with a stall over 5 s outside the envelope");
        if stalls.is_some_and(|&stalls| stalls > 0) {
            self.violation.get_or_insert("an operation stalled for over 5 s outside the envelope".into());
        }
        self
    }
}
