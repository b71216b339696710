//! Lets a cluster go on with no tables, where it would wait for a restore.

use super::{Restore, Target, serving_cluster};
use farline::Result;
use farline::rpc::{Rpc, draw_random};
use farline_protocol::model::job::RestoreCommand;
use farline_protocol::wire::message::Command;

/// As [`restore`](super::restore()) with a checkpoint of nothing. It gives up a restore that is awaited or was cut short.
/// It never drops another table of a cluster that serves, and removes no checkpoint.
pub fn begin_empty(cluster: &str, restore: &Restore) -> Result<()> {
    let mut has_changed = false;
    let order = |Target { mut client, .. }| {
        let (cluster, (_, table_changes)) = client.description().metadata_version();
        let attempt = RestoreCommand::attempt(draw_random(), false);
        let command = RestoreCommand { attempt, cluster, table_changes, force: false, tables: Vec::new() };
        client.command(Command::Restore(command)).map(drop)
    };
    let result = serving_cluster(cluster, restore, false, &mut has_changed, &mut |_| {}).and_then(order);
    result.map_err(|error| if has_changed { error.into_partial() } else { error })
}
