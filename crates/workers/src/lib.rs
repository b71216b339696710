//! What the programs that run several worker processes have in common: Louvain, the benchmarks and the chaos tool.

pub mod interruption;
pub mod output;
pub mod owner;
pub mod printing;

mod processes;

pub use processes::{Event, Launcher, Parent, Workers, read_message};

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use farline::{Client, Options};

/// A client for programs that want every update to happen in the end, however long one of their processes was paused.
pub fn connect(cluster: &str) -> farline::Result<Client> {
    Client::connect_with(cluster, persistent())
}

fn persistent() -> Options {
    Options { resend_after_pause: true, timeout_skips_stops: true, ..Options::default() }
}

/// As [`connect`], but once `interrupted` is set, its calls have only `grace` left. A call that is under way on a
/// healthy cluster then still ends as it should, and leaves nothing in doubt.
pub fn connect_until(
    cluster: &str,
    interrupted: &Arc<AtomicBool>,
    grace: Duration,
) -> farline::Result<Client> {
    let (interrupted, mut noticed) = (Arc::clone(interrupted), None);
    let is_over = move || {
        interrupted.load(Ordering::Relaxed) && noticed.get_or_insert_with(Instant::now).elapsed() >= grace
    };
    Client::connect_with(cluster, Options { is_interrupted: Some(Box::new(is_over)), ..persistent() })
}
