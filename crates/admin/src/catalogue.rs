//! Lists the confirmed checkpoints on the nodes' disks, whether or not the cluster serves.

use crate::restore::{members, read_configuration};
use crate::{jobs, recover};
use farline::rpc::Rpc;
use farline::{Client, Result};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Folder, Job, JobResult, StateId};
use serde::Serialize;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;

/// The checkpoints that the nodes have found.
#[derive(Clone, Debug, Serialize)]
pub struct Catalogue {
    /// The newest comes first.
    pub checkpoints: Vec<Listed>,
    /// For each node that has not said what it has, why not.
    pub unheard: Vec<String>,
}

/// A confirmed checkpoint on the disks. Its records have not been read.
#[derive(Clone, Debug, Serialize)]
pub struct Listed {
    /// What [`Restore::checkpoint`](crate::Restore::checkpoint) calls it.
    pub name: String,
    /// When it was taken.
    pub unix_milliseconds: u64,
    /// Whether it was taken unasked.
    pub scheduled: bool,
    /// Its tables.
    pub tables: Vec<String>,
    /// In how many folders each shard was found, at least. With 0, a restore needs further disks.
    pub copies: usize,
}

/// Asks the nodes for their checkpoints, and for those in the directories `from` that are on their machines.
pub fn checkpoints(cluster: &str, from: &[PathBuf]) -> Result<Catalogue> {
    let mut client = members::open(cluster)?;
    let (_, configuration) = match read_configuration(&mut client.config_store()) {
        Err(_) if client.tables().is_ok() => {
            let members = client.description().map.members.iter().map(|member| member.address).collect();
            return ask(&mut client, members, from);
        }
        read => read?,
    };
    let founders = configuration.founders.iter().map(|founder| founder.address);
    let mut nodes = BTreeSet::from_iter(founders.chain(configuration.addresses()));
    // After a power cut they may have other addresses.
    nodes.extend(recover::settled_prospect(cluster).into_iter().flat_map(|it| it.nodes));
    ask(&mut client, nodes, from)
}

fn ask(client: &mut Client, mut nodes: BTreeSet<SocketAddr>, from: &[PathBuf]) -> Result<Catalogue> {
    let from: Vec<_> = from.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
    let mut unheard = Vec::new();
    let mut list = |described| list(client, &mut nodes, &from, described, &mut unheard);
    let confirmed = BTreeSet::from_iter(list(None)?.into_iter().filter(|it| it.confirmed).map(|it| it.state));
    let describe = |state| Ok(describe(state, &list(Some(state))?));
    let checkpoints = confirmed.into_iter().rev().map(describe).collect::<Result<_>>()?;
    Ok(Catalogue { checkpoints, unheard })
}

/// A node that does not say is taken out of `nodes`, so that it is waited for only once.
fn list(
    client: &mut Client,
    nodes: &mut BTreeSet<SocketAddr>,
    from: &[PathBuf],
    described: Option<StateId>,
    unheard: &mut Vec<String>,
) -> Result<Vec<Folder>> {
    let lists = nodes.iter().map(|&address| (address, Job::List { others: from.to_vec(), described }));
    let results = jobs::try_jobs(client, "listing", lists, &mut |_| {})?;
    if results.finished.is_empty() {
        return Err(results.shortage("no node has said which checkpoints it has, so start the nodes first"));
    }
    for (address, reason) in results.absent {
        nodes.remove(&address);
        unheard.push(reason);
    }
    let mut found = Vec::new();
    for (_, result) in results.finished {
        let JobResult::Listed { folders, .. } = result else { return Err(jobs::unexpected(result)) };
        found.extend(folders);
    }
    // Several nodes may see one directory of `from`.
    let from: Vec<_> = from.iter().filter_map(|path| path.canonicalize().ok()).collect();
    found.sort_by(|one, other| one.path.cmp(&other.path));
    found.dedup_by(|one, other| one.path == other.path && from.iter().any(|it| one.path.starts_with(it)));
    Ok(found)
}

pub(crate) fn time_of<'a>(state: StateId, folders: impl IntoIterator<Item = &'a Folder>) -> u64 {
    folders
        .into_iter()
        .filter(|it| it.state == state)
        .map(|it| it.unix_milliseconds)
        .fold(state.unix_milliseconds, u64::min)
}

fn describe(state: StateId, folders: &[Folder]) -> Listed {
    let contents = Vec::from_iter(folders.iter().filter(|it| it.state == state).flat_map(|it| &it.contents));
    let copies = |shard| contents.iter().filter(|it| it.shards.contains(&ShardId(shard))).count();
    let tables = contents.iter().map(|it| &it.tables).find(|tables| !tables.is_empty());
    Listed {
        name: state.to_string(),
        unix_milliseconds: time_of(state, folders),
        scheduled: folders.iter().any(|it| it.state == state && it.is_scheduled),
        tables: tables.into_iter().flatten().map(|table| table.name.clone()).collect(),
        copies: contents.first().map_or(0, |it| (0..it.shard_count).map(copies).fold(COPIES, usize::min)),
    }
}
