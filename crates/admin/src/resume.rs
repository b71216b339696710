//! How far a cluster has come in starting, and the one restore that needs nobody's word: that of a clean stop.
//!
//! A stop leaves its checkpoint's name in the configuration store, where it lasts only through the next cluster. It is
//! restored only while that cluster has never had a table or a restore. So no state is brought back that had a successor.

use crate::jobs::Progress;
use crate::restore::{self, Restore, Restored, bootstrap, read_configuration};
use crate::{Status, status, surveyed};
use farline::rpc::Rpc;
use farline::{Client, Error, Options, Result};
use farline_config::ClusterName;
use farline_protocol::map::COPIES;
use farline_protocol::model::job::RestoreCommand;
use farline_protocol::wire::message::ClientMetadata;
use std::net::SocketAddr;
use std::time::Duration;

const SERVICE_TIMEOUT: Duration = Duration::from_secs(2);

/// How far a cluster has come, for one of its nodes.
pub enum Stage {
    /// It waits for its founders, of whom it has so many. The second number is how many were stopped, if they were.
    Founding(usize, Option<usize>),
    /// The node has yet to make itself known, or the cluster to take it in.
    Joining,
    /// It does not serve, and this is what its nodes say.
    Stalled(Status),
    /// It was stopped with so many more nodes than it has, and its records wait for those.
    Incomplete(usize),
    /// Any node may [`resume`] it. If several do, the sequencer lets one through.
    Due {
        /// What the stop has saved.
        checkpoint: String,
        /// That of the map in force. Under another, a restore that has failed may work.
        epoch: u64,
        /// How many nodes that answer have their turn before this one.
        turn: u32,
    },
    /// Its records are being restored.
    Restoring {
        /// Whether the nodes are loading them.
        is_loading: bool,
    },
    /// It serves, and nothing more happens unasked.
    Serving {
        /// What its nodes say.
        status: Status,
        /// Whether it has no tables.
        is_empty: bool,
    },
}

/// Looks at the cluster. If that was stopped with fewer nodes than its founders wait for, it has them go ahead.
pub fn stage(cluster: &ClusterName, node: SocketAddr) -> Result<Stage> {
    let mut config_store = cluster.config_store();
    let (_, configuration) = read_configuration(&mut config_store)?;
    let (founders, stopped) = (&configuration.founders, configuration.stopped.as_ref());
    if configuration.map().is_none() {
        let enough = stopped.map(|it| it.nodes.max(COPIES)).filter(|&enough| founders.len() >= enough);
        if enough.is_some() {
            let forerunner = surveyed::forerunner(&configuration);
            bootstrap::await_founders(
                &mut config_store,
                forerunner,
                enough,
                configuration.is_for_restore,
                &mut false,
            )?;
        }
        let waits = enough.is_none() && founders.iter().any(|founder| founder.address == node);
        return Ok(if waits {
            Stage::Founding(founders.len(), stopped.map(|it| it.nodes.max(COPIES)))
        } else {
            Stage::Joining
        });
    }
    let (name, options) =
        (cluster.to_string(), || Options { timeout: SERVICE_TIMEOUT, ..Options::default() });
    let Ok(mut client) = Client::connect_with(&name, options()) else {
        return status(&name, options()).map(Stage::Stalled);
    };
    let status = status::survey(&mut client)?;
    let tables = client.description().tables.clone();
    let is_unfinished = tables.iter().any(|it| it.spec.name.starts_with(RestoreCommand::PREFIX));
    let mut saved = stopped.and_then(|it| Some((it.checkpoint.clone()?, it.nodes)));
    saved.take_if(|_| !is_untouched(client.description()));
    // The same disks may have served another cluster since.
    if let Some((name, _)) = saved.as_ref().filter(|(name, _)| status.checkpoint.last.as_ref() != Some(name))
    {
        let nodes = Vec::from_iter(status.nodes.iter().filter(|it| it.answering).map(|it| it.address));
        if restore::sources::has_successor(&mut client, &nodes, name.parse().map_err(Error::Failed)?)? {
            saved = None;
        }
    }
    Ok(match saved {
        _ if !status.nodes.iter().any(|it| it.address == node && it.answering) => Stage::Joining,
        Some((_, nodes)) if status.nodes.len() < nodes => Stage::Incomplete(nodes - status.nodes.len()),
        Some((checkpoint, _)) => {
            let turn = status.nodes.iter().filter(|it| it.answering && it.address > node).count() as u32;
            Stage::Due { checkpoint, epoch: status.epoch, turn }
        }
        None if is_unfinished => Stage::Restoring { is_loading: status.nodes[0].activity.writers > Some(0) },
        None => Stage::Serving { status, is_empty: tables.is_empty() },
    })
}

/// Restores the checkpoint that is [due](Stage::Due), unless somebody else has begun a restore.
pub fn resume(
    cluster: &ClusterName,
    checkpoint: String,
    mut observe: impl FnMut(Progress),
) -> Result<Restored> {
    let mut client = Client::connect(&cluster.to_string())?;
    let others = restore::census::await_newcomers(&mut client, true)?;
    crate::schedule::holding(&mut client, &mut observe, |client, observe| {
        client.tables()?;
        if !is_untouched(client.description()) {
            return Err(Error::Invalid("another restore has begun".into()));
        }
        let restore = Restore { checkpoint: Some(checkpoint), ..Restore::default() };
        restore::replace_tables(client, &restore, None, &others, &mut false, observe)
    })
}

/// Whether a cluster has never had a table, but for the one that stands in for the restore which it awaits.
pub(crate) fn is_untouched(description: &ClientMetadata) -> bool {
    let (_, (_, table_changes)) = description.metadata_version();
    table_changes == 0 || description.tables.iter().any(|it| RestoreCommand::is_stand_in(&it.spec.name))
}
