//! Chooses a checkpoint, and for each of its shards a copy that matches its checksums.

use crate::jobs::{self, Progress};
use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Folder, Job, JobResult, Part, StateId};
use farline_protocol::model::table::TableSpec;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// How many damaged files an error lists.
const DAMAGE_SHOWN_MAX: usize = 6;

/// One copy of a shard: the node that can read it, and the folder.
type Copy<'a> = (SocketAddr, &'a Path);

pub struct Sources {
    pub state: StateId,
    pub tables: Vec<TableSpec>,
    /// What each node is to load.
    pub parts: BTreeMap<SocketAddr, Vec<Part>>,
    pub damage: BTreeSet<String>,
}

pub fn find(
    client: &mut Client,
    wanted: Option<StateId>,
    from: &[PathBuf],
    observe: &mut dyn FnMut(Progress),
) -> Result<Sources> {
    let mut damage = BTreeSet::new();
    let folders = list(client, from, &mut damage, observe)?;
    // One mark is enough, since none is made before every shard is synced.
    let confirmed: BTreeSet<_> =
        folders.iter().filter(|(_, folder)| folder.confirmed).map(|(_, folder)| folder.state).collect();
    let state = choose(&confirmed, wanted)?;
    // An older checkpoint is never taken in its place unasked.
    let refuse = |lack: String, damage: &BTreeSet<String>| {
        let shown: String = damage.iter().take(DAMAGE_SHOWN_MAX).map(|line| format!("\n  {line}")).collect();
        let others = if confirmed.len() > 1 {
            format!("\nthe checkpoints found are {}", names(&confirmed))
        } else {
            String::new()
        };
        Error::Failed(format!(
            "checkpoint {state} has no good copy of {lack}, so nothing was restored{shown}{others}"
        ))
    };

    let (mut copies, mut known) = (BTreeMap::<ShardId, Vec<Copy<'_>>>::new(), None);
    for (address, folder) in folders.iter().filter(|(_, folder)| folder.state == state) {
        match &folder.contents {
            Ok(contents) => {
                known = Some(contents);
                contents
                    .shards
                    .iter()
                    .for_each(|&shard| copies.entry(shard).or_default().push((*address, &folder.path)));
            }
            // The checkpoint went on without this node, which never finished.
            Err(_) if !folder.confirmed => {}
            Err(reason) => _ = damage.insert(reason.clone()),
        }
    }
    let contents = known.ok_or_else(|| refuse("its manifest".into(), &damage))?;
    let (mut chosen, mut loads) = (BTreeMap::new(), BTreeMap::<SocketAddr, usize>::new());
    let mut unchecked: Vec<_> = (0..contents.shard_count).map(ShardId).collect();
    while !unchecked.is_empty() {
        let mut lost = Vec::new();
        for &shard in &unchecked {
            match take_least_busy(copies.entry(shard).or_default(), &mut loads) {
                Some(copy) => _ = chosen.insert(shard, copy),
                None => lost.push(shard.0),
            }
        }
        if !lost.is_empty() {
            return Err(refuse(format!("shards {lost:?}"), &damage));
        }
        let checks = by_node(unchecked.drain(..).map(|shard| (shard, chosen[&shard])));
        let checks = checks.into_iter().map(|(address, parts)| (address, Job::Check(parts)));
        let results = jobs::run_jobs(client, "checking", checks, &|_| true, observe)?;
        for (absent, reason) in results.absent {
            copies.values_mut().for_each(|copies| copies.retain(|&(address, _)| address != absent));
            unchecked.extend(
                chosen.extract_if(.., |_, &mut (address, _)| address == absent).map(|(shard, _)| shard),
            );
            damage.insert(reason);
        }
        for (_, result) in results.finished {
            let JobResult::Checked(damaged) = result else { return Err(jobs::unexpected(result)) };
            for (shard, reason) in damaged {
                unchecked.push(shard);
                damage.insert(reason);
            }
        }
    }
    Ok(Sources { state, tables: contents.tables.clone(), parts: by_node(chosen.into_iter()), damage })
}

fn choose(confirmed: &BTreeSet<StateId>, wanted: Option<StateId>) -> Result<StateId> {
    match wanted {
        None => newest(confirmed).ok_or_else(|| Error::Failed("no node has a confirmed checkpoint".into())),
        Some(state) if confirmed.contains(&state) => Ok(state),
        Some(state) => {
            Err(Error::Failed(format!("no node has checkpoint {state}, only {}", names(confirmed))))
        }
    }
}

fn names(states: &BTreeSet<StateId>) -> String {
    format!("{:?}", states.iter().map(StateId::to_string).collect::<Vec<_>>())
}

/// Takes the copy whose node has the fewest shards to read so far.
fn take_least_busy<'a>(
    copies: &mut Vec<Copy<'a>>,
    loads: &mut BTreeMap<SocketAddr, usize>,
) -> Option<Copy<'a>> {
    let index = (0..copies.len()).min_by_key(|&index| loads.get(&copies[index].0))?;
    *loads.entry(copies[index].0).or_default() += 1;
    Some(copies.swap_remove(index))
}

/// The folders that the members find. One that trails and is silent is noted in `damage`.
fn list(
    client: &mut Client,
    from: &[PathBuf],
    damage: &mut BTreeSet<String>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Vec<(SocketAddr, Folder)>> {
    let from: Vec<_> = from.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
    if let Some(path) = from.iter().find(|path| path.to_str().is_none()) {
        return Err(Error::Invalid(format!("{} is not UTF-8", path.display())));
    }
    let nodes: Vec<_> = client.description().map.members.iter().map(|member| member.address).collect();
    let jobs = nodes.iter().map(|&address| (address, Job::List(from.clone())));
    let (mut found, mut unseen) = (Vec::new(), from.clone());
    let results = jobs::run_jobs(client, "listing", jobs, &|_| true, observe)?;
    let map = &client.description().map;
    if results.absent.iter().any(|&(address, _)| jobs::is_active(map, address)) {
        return Err(results.shortage("an active member has not said which checkpoints it has"));
    }
    damage.extend(results.absent.into_iter().map(|(_, reason)| reason));
    for (address, result) in results.finished {
        let JobResult::Listed { folders, directories } = result else {
            return Err(jobs::unexpected(result));
        };
        found.extend(folders.into_iter().map(|folder| (address, folder)));
        unseen.retain(|path| !directories.contains(path));
    }
    match unseen.first() {
        Some(path) => Err(Error::Invalid(format!("no node's machine has a directory {}", path.display()))),
        None => Ok(found),
    }
}

/// Clocks only choose between clusters. Within one, the cuts say which is later.
fn newest(states: &BTreeSet<StateId>) -> Option<StateId> {
    let cluster = states.iter().max_by_key(|state| state.unix_milliseconds)?.cluster;
    states.iter().filter(|state| state.cluster == cluster).max_by_key(|state| state.cut).copied()
}

fn by_node<'a>(copies: impl Iterator<Item = (ShardId, Copy<'a>)>) -> BTreeMap<SocketAddr, Vec<Part>> {
    let mut nodes = BTreeMap::<_, Vec<Part>>::new();
    for (shard, (address, folder)) in copies {
        let parts = nodes.entry(address).or_default();
        match parts.iter_mut().find(|part| part.folder == folder) {
            Some(part) => part.shards.push(shard),
            None => parts.push(Part { folder: folder.into(), shards: vec![shard] }),
        }
    }
    nodes
}
