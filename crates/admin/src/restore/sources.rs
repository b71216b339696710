//! Finds for each shard of a checkpoint a copy that matches its checksums.

use super::last_stop::{self, Found, names};
use super::members;
use crate::copies::{self, Occasion};
use crate::jobs::{self, Progress};
use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Contents, Folder, Job, JobResult, Part, StateId};
use farline_protocol::model::listing::listed;
use farline_protocol::model::table::TableSpec;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// How many damaged files an error lists.
const DAMAGE_SHOWN_MAX: usize = 6;

const LIST: &str = "`farline checkpoint list` shows their ages and tables";

/// One copy of a shard: the node that can read it, and the folder.
type Copy<'a> = (SocketAddr, &'a Path);

pub struct Sources {
    pub state: StateId,
    pub unix_milliseconds: u64,
    pub is_scheduled: bool,
    pub tables: Vec<TableSpec>,
    /// What each node is to load.
    pub parts: BTreeMap<SocketAddr, Vec<Part>>,
    pub damage: BTreeSet<String>,
    /// The other confirmed checkpoints.
    pub others: Vec<StateId>,
}

impl Sources {
    /// P16: the redo logs outlast any two disks, so a checkpoint must too before it takes their place. The operator can
    /// `give_up` what they have first.
    pub fn make_up_copies(
        &self,
        client: &mut Client,
        (nodes, from): (&[SocketAddr], &[PathBuf]),
        give_up: &str,
        observe: &mut dyn FnMut(Progress),
    ) -> Result<()> {
        let shortage = copies::make_up(client, nodes, Occasion::Restore(self.state, from), observe)?;
        shortage.map_or(Ok(()), |shortage| {
            Err(Error::Failed(format!(
                "nothing was restored, and the redo logs are kept, since {shortage}; mend that, or first {give_up}"
            )))
        })
    }
}

/// What is asked for.
#[derive(Clone, Copy, Default)]
pub struct Wanted<'a> {
    /// The checkpoint, if one is named.
    pub named: Option<StateId>,
    /// Otherwise that which a stop has [left](super::last_stop::left_to) to the cluster, or any with the same records.
    pub stop: Option<StateId>,
    /// The table, if not all.
    pub table: Option<&'a str>,
}

impl Wanted<'_> {
    /// What an operator means by this `checkpoint`, or by naming none, given the cluster's `client` if it serves.
    pub fn of(checkpoint: Option<&str>, client: Option<&mut Client>) -> Result<Wanted<'static>> {
        let named =
            checkpoint.map(str::parse).transpose().map_err(|it| Error::Invalid(format!("{it}; {LIST}")))?;
        let client = client.filter(|_| named.is_none());
        let stop = client.and_then(|it| last_stop::left_to(it.description(), &mut it.config_store()));
        Ok(Wanted { named, stop, table: None })
    }
}

/// Looks on the disks of `nodes`. What has been `checked` before will do, if it is still there.
pub fn find(
    client: &mut Client,
    nodes: &[SocketAddr],
    wanted: Wanted<'_>,
    from: &[PathBuf],
    mut checked: Option<Sources>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Sources> {
    let mut candidates = Vec::from_iter(wanted.named);
    let mut failure = None;
    if candidates.is_empty() {
        let Listed { folders, .. } = list(client, nodes, from, None, &mut BTreeSet::new(), observe)?;
        candidates.extend(wanted.stop.into_iter().flat_map(|stop| Found(&folders).of_stop(stop)));
        if candidates.is_empty() {
            return Err(Error::Invalid(format!(
                "say which checkpoint to restore (--checkpoint), since no stop has left this cluster one that is known to be \
                 the last; the nodes have found {}, and {LIST}",
                names(&Found(&folders).confirmed())
            )));
        }
    }
    for state in candidates {
        match find_one(client, nodes, (state, wanted.table), from, &mut checked, observe) {
            Err(error @ Error::Failed(_)) => _ = failure.get_or_insert(error),
            found => return found,
        }
    }
    Err(failure.expect("one has been tried"))
}

fn find_one(
    client: &mut Client,
    nodes: &[SocketAddr],
    (state, table): (StateId, Option<&str>),
    from: &[PathBuf],
    checked: &mut Option<Sources>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Sources> {
    let mut damage = BTreeSet::new();
    let Listed { mut folders, level_off } = list(client, nodes, from, Some(state), &mut damage, observe)?;
    let mut confirmed = Found(&folders).confirmed();
    // The only node with its mark may have gone since.
    confirmed.extend(checked.as_ref().map(|checked| checked.state));
    if !confirmed.contains(&state) {
        let unheard =
            String::from_iter(damage.iter().take(DAMAGE_SHOWN_MAX).map(|line| format!("\n  {line}")));
        return Err(level_off.map_or_else(
            || Error::Failed(format!(
                "no node has checkpoint {state}, only {}: mount its disks, or name copies of them (--from){unheard}",
                names(&confirmed)
            )),
            |path| wrong_path(&path),
        ));
    }
    // Once the tables have gone, a node that is draining has nothing left to hand over, and ends before it has loaded.
    let owners = folders.iter().filter(|(_, folder)| folder.state == state).map(|&(address, _)| address);
    let owners = members::answering(client, BTreeSet::from_iter(owners));
    let draining = Vec::from_iter(owners.iter().filter(|it| it.draining).map(|it| it.address));
    folders.retain(|(address, _)| !draining.contains(address));
    let is_there = |(address, parts): (&SocketAddr, &Vec<Part>)| {
        parts
            .iter()
            .all(|part| folders.iter().any(|(it, folder)| it == address && folder.path == part.folder))
    };
    if let Some(checked) = checked.take_if(|it| it.state == state && it.parts.iter().all(is_there)) {
        return Ok(checked);
    }
    let refuse = |lack: String, damage: &BTreeSet<String>| {
        let shown: String = damage.iter().take(DAMAGE_SHOWN_MAX).map(|line| format!("\n  {line}")).collect();
        let others = if confirmed.len() > 1 {
            format!("\nthe checkpoints found are {}", names(&confirmed))
        } else {
            String::new()
        };
        let passed_over = |address| {
            format!(
                "\nnode {address} is draining, so its files do not count until it is started again with the same --data"
            )
        };
        let draining: String = draining.iter().map(passed_over).collect();
        Error::Failed(format!(
            "checkpoint {state} has no good copy of {lack}, so nothing was restored{shown}{draining}{others}"
        ))
    };

    let (mut copies, mut known) = (BTreeMap::<ShardId, Vec<Copy<'_>>>::new(), None);
    for (address, folder) in folders.iter().filter(|(_, folder)| folder.state == state) {
        match &folder.contents {
            Ok(contents) => {
                known = known.filter(|known: &&Contents| !known.tables.is_empty()).or(Some(contents));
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
    let index_of = |name: &str| {
        let index = contents.tables.iter().position(|table| table.name == name);
        index.ok_or_else(|| Error::Failed(format!("checkpoint {state} has no table {name:?}")))
    };
    let table = table.map(index_of).transpose()?;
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
            return Err(refuse(format!("shards {}", listed(&lost)), &damage));
        }
        let checks = by_node(unchecked.drain(..).map(|shard| (shard, chosen[&shard])), table);
        let checks = checks.into_iter().map(|(address, parts)| (address, Job::Check(parts)));
        let results = jobs::try_jobs(client, "checking", checks, observe)?;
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
    let others = confirmed.into_iter().filter(|&other| other != state).collect();
    let is_scheduled = folders.iter().any(|(_, it)| it.state == state && it.is_scheduled);
    Ok(Sources {
        unix_milliseconds: crate::catalogue::time_of(state, folders.iter().map(|(_, it)| it)),
        is_scheduled,
        state,
        tables: contents.tables.clone(),
        parts: by_node(chosen.into_iter(), table),
        damage,
        others,
    })
}

/// The checkpoint that has the records of a `stop`, unless the disks of `nodes` show that another cluster has gone on from it.
pub fn to_resume(client: &mut Client, nodes: &[SocketAddr], stop: StateId) -> Result<Option<StateId>> {
    let Listed { folders, .. } = list(client, nodes, &[], None, &mut BTreeSet::new(), &mut |_| {})?;
    Ok(Found(&folders).of_stop(stop).first().copied())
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

struct Listed {
    folders: Vec<(SocketAddr, Folder)>,
    /// A path that is a level above or below some checkpoints.
    level_off: Option<PathBuf>,
}

fn wrong_path(path: &Path) -> Error {
    Error::Invalid(format!(
        "{} holds no checkpoint: name the directories that have the folders `checkpoint-NAME` in them",
        path.display()
    ))
}

/// The folders that `nodes` find. One that does not say is noted in `damage`.
fn list(
    client: &mut Client,
    nodes: &[SocketAddr],
    from: &[PathBuf],
    described: Option<StateId>,
    damage: &mut BTreeSet<String>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Listed> {
    let from: Vec<_> = from.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
    if let Some(path) = from.iter().find(|path| path.to_str().is_none()) {
        return Err(Error::Invalid(format!("{} is not UTF-8", path.display())));
    }
    let jobs = nodes.iter().map(|&address| (address, Job::List { others: from.clone(), described }));
    let (mut found, mut unseen, mut level_off) = (Vec::new(), from.clone(), None);
    let results = jobs::try_jobs(client, "listing", jobs, observe)?;
    let missed = results.absent.first().map(|(_, reason)| reason.clone());
    damage.extend(results.absent.into_iter().map(|(_, reason)| reason));
    for (address, result) in results.finished {
        let JobResult::Listed { folders, directories, level_off: wrong, .. } = result else {
            return Err(jobs::unexpected(result));
        };
        found.extend(folders.into_iter().map(|folder| (address, folder)));
        level_off = level_off.or(wrong);
        unseen.retain(|path| !directories.contains(path));
    }
    match (unseen.first(), missed) {
        (Some(_), Some(reason)) => Err(Error::Failed(reason)),
        (Some(path), None) => {
            Err(Error::Invalid(format!("no node's machine has a directory {}", path.display())))
        }
        (None, _) => Ok(Listed { folders: found, level_off }),
    }
}

fn by_node<'a>(
    copies: impl Iterator<Item = (ShardId, Copy<'a>)>,
    table: Option<usize>,
) -> BTreeMap<SocketAddr, Vec<Part>> {
    let mut nodes = BTreeMap::<_, Vec<Part>>::new();
    for (shard, (address, folder)) in copies {
        let parts = nodes.entry(address).or_default();
        match parts.iter_mut().find(|part| part.folder == folder) {
            Some(part) => part.shards.push(shard),
            None => parts.push(Part { folder: folder.into(), shards: vec![shard], table }),
        }
    }
    nodes
}
