//! How far a cluster has come in starting, and the one restore that needs nobody's word: that of a clean stop.
//!
//! A stop leaves its checkpoint's name in the configuration store, where it lasts only through the next cluster. It is
//! restored only while that cluster has never had a table or an operator's restore. So no state is brought back that had a successor.

use crate::restore::{self, bootstrap};
use crate::{Status, logs, status, surveyed};
use farline::rpc::Rpc;
use farline::{Client, Error, Options, Result};
use farline_config::ClusterName;
use farline_protocol::map::{COPIES, Configuration};
use farline_protocol::model::job::RestoreCommand;
use farline_protocol::wire::message::{ClientMetadata, Command};
use serde::Serialize;
use std::net::SocketAddr;
use std::time::Duration;

const SERVICE_TIMEOUT: Duration = Duration::from_secs(2);
/// How many tries at a restore may fail under one map before the user is told.
const QUIET_TRIES: u32 = 3;

/// How far a cluster has come, for one of its nodes.
pub enum Stage {
    /// It waits for its founders, of whom it has so many. The second number is how many were stopped, if they were.
    Founding(usize, Option<usize>),
    /// It has come back from its redo logs, and takes changes once its records are as safe as before.
    Mending,
    /// The node has yet to make itself known, or the cluster to take it in.
    Joining,
    /// It does not serve, and this is what its nodes say.
    Stalled(Status),
    /// It was stopped with so many more nodes than it has, and its records wait for those.
    Incomplete(usize),
    /// Its records are for a [`Resumer`](crate::Resumer) to bring back, on this machine or another.
    Due {
        /// The checkpoint that has them.
        checkpoint: String,
        /// Why they do not come, once several tries with the present members have failed.
        failure: Option<String>,
    },
    /// An operator's restore is under way, or was cut short.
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
    let mut configuration = bootstrap::read_for_recovery(&mut config_store)?;
    if configuration.stopped.is_some() && !configuration.permitted_in.is_empty() {
        bootstrap::withdraw_lapsed_permit(&mut config_store)?;
        configuration = bootstrap::read_for_recovery(&mut config_store)?;
    }
    let (founders, stopped) = (&configuration.founders, configuration.stopped.as_ref());
    if configuration.map().is_none() {
        let may_found = configuration.is_open_to_founders();
        let enough =
            stopped.map(|it| it.nodes.max(COPIES)).filter(|&enough| founders.len() >= enough && may_found);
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
        return Ok(
            if may_found && enough.is_none() && founders.iter().any(|founder| founder.address == node) {
                Stage::Founding(founders.len(), stopped.map(|it| it.nodes.max(COPIES)))
            } else {
                Stage::Joining
            },
        );
    }
    let (name, options) =
        (cluster.to_string(), || Options { timeout: SERVICE_TIMEOUT, ..Options::default() });
    let Ok(mut client) = Client::connect_with(&name, options()) else {
        return status(&name, options()).map(Stage::Stalled);
    };
    let status = status::survey(&mut client)?;
    let tables = client.description().tables.clone();
    let is_unfinished = tables.iter().any(|it| RestoreCommand::attempt_of(&it.spec.name).is_some());
    let mut awaited = Awaited::of(&configuration, client.description());
    // The same disks may have served another cluster since, or the store may have been restored from a snapshot.
    let name = awaited.as_ref().filter(|it| !it.is_under_way).and_then(|it| it.checkpoint.as_ref());
    if let Some(name) = name.filter(|&name| status.checkpoint.last.as_ref() != Some(name)) {
        let nodes = Vec::from_iter(status.nodes.iter().filter(|it| it.answering).map(|it| it.address));
        if restore::sources::to_resume(&mut client, &nodes, name.parse().map_err(Error::Failed)?)?.is_none() {
            awaited = None;
        }
    }
    Ok(match awaited {
        _ if !status.nodes.iter().any(|it| it.address == node && it.answering) => Stage::Joining,
        _ if logs::is_mending(&status) => Stage::Mending,
        Some(Awaited { missing_nodes: count @ 1.., .. }) => Stage::Incomplete(count),
        Some(Awaited { checkpoint: Some(checkpoint), failure, .. }) => {
            let is_stuck = configuration
                .resumption
                .is_some_and(|it| it.tries > QUIET_TRIES && u64::from(it.epoch.0) == status.epoch);
            Stage::Due { checkpoint, failure: failure.filter(|_| is_stuck) }
        }
        _ if is_unfinished => Stage::Restoring { is_loading: status.nodes[0].activity.writers > Some(0) },
        _ => Stage::Serving { status, is_empty: tables.is_empty() },
    })
}

/// What a cluster waits for whose tables are due back from a checkpoint.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Awaited {
    /// The checkpoint that `farline start` restores by itself, if there is one.
    pub checkpoint: Option<String>,
    /// How many more nodes must start before it tries.
    pub missing_nodes: usize,
    /// Whether a machine has begun a try that is not known to have failed.
    pub is_under_way: bool,
    /// Why the last try failed that did.
    pub failure: Option<String>,
}

impl Awaited {
    fn of(stored: &Configuration, description: &ClientMetadata) -> Option<Awaited> {
        let (stopped, last) =
            (stored.stopped.as_ref().filter(|_| is_untouched(description))?, stored.resumption.as_ref());
        Some(Awaited {
            checkpoint: Some(stopped.checkpoint.clone()?),
            // A node that is lost once all have come is not waited for.
            missing_nodes: last.map_or(stopped.nodes.saturating_sub(description.map.members.len()), |_| 0),
            is_under_way: last.is_some_and(|it| !it.is_over),
            failure: last.and_then(|it| it.failure.clone()),
        })
    }
}

/// What the cluster's tables wait for, if they are due back.
pub fn awaited(client: &mut Client) -> Result<Option<Awaited>> {
    let stored = is_due(client)?.then(|| status::stored(client).unwrap_or_default());
    Ok(stored.map(|stored| Awaited::of(&stored, client.description()).unwrap_or_default()))
}

/// Whether the sequencer says that tables are due back. It is not asked if the client knows of a whole one.
pub(crate) fn is_due(client: &mut Client) -> Result<bool> {
    if client.description().tables.iter().any(|it| RestoreCommand::attempt_of(&it.spec.name).is_none()) {
        return Ok(false);
    }
    match client.command(Command::DescribeWhole) {
        Err(Error::Invalid(_)) => Ok(true),
        other => other.map(|_| false).map_err(Error::harmless),
    }
}

/// Whether a cluster has never had a table, but for the unfinished ones of a restore that nobody has asked for.
pub(crate) fn is_untouched(description: &ClientMetadata) -> bool {
    let (_, (_, table_changes)) = description.metadata_version();
    let is_unasked = |name| RestoreCommand::attempt_of(name).is_some_and(RestoreCommand::is_unasked);
    let tables = &description.tables;
    table_changes == 0 || (!tables.is_empty() && tables.iter().all(|it| is_unasked(&it.spec.name)))
}
