//! Programs that use the store as a user would: through the public client API alone, from
//! several worker processes.

pub mod bench;
pub mod interruption;
pub mod louvain;
pub mod output;
pub mod workers;

use farline::{Client, Options};

/// These programs want every update to happen in the end, however long one of their processes was paused.
fn connect(cluster: &str) -> farline::Result<Client> {
    Client::connect_with(cluster, Options { resend_after_pause: true, ..Options::default() })
}
