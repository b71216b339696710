//! What the programs that run several worker processes have in common: Louvain, the benchmarks and the chaos tool.

pub mod interruption;
pub mod output;
pub mod printing;

mod processes;

pub use processes::{Event, Launcher, Parent, Workers};

use farline::{Client, Options};

/// A client for programs that want every update to happen in the end, however long one of their processes was paused.
pub fn connect(cluster: &str) -> farline::Result<Client> {
    Client::connect_with(cluster, Options { resend_after_pause: true, ..Options::default() })
}
