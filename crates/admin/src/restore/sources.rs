//! Chooses a checkpoint, and for each of its shards a copy that matches its checksums.

use super::choice::{Found, Known, NEWEST, names, unproven};
use super::members;
use crate::jobs::{self, Progress};
use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Contents, Folder, Job, JobResult, Part, Present, StateId};
use farline_protocol::model::listing::listed;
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
    pub unix_milliseconds: u64,
    pub is_scheduled: bool,
    pub tables: Vec<TableSpec>,
    /// What each node is to load.
    pub parts: BTreeMap<SocketAddr, Vec<Part>>,
    pub damage: BTreeSet<String>,
    /// The other confirmed checkpoints.
    pub others: Vec<StateId>,
    /// The nodes that have found a note of what was saved after it.
    pub noted_on: BTreeSet<SocketAddr>,
}

/// What is asked for.
#[derive(Clone, Copy, Default)]
pub struct Wanted<'a> {
    /// The checkpoint, if not the newest.
    pub named: Option<StateId>,
    /// Whether the newest will do, though it is not proven to be the last.
    pub settles_for_newest: bool,
    /// Whether another checkpoint will do in place of the named one, if it is proven to have the same records.
    pub takes_its_equal: bool,
    /// The table, if not all.
    pub table: Option<&'a str>,
    /// The checkpoints that are known not to have that.
    pub lacking: &'a [StateId],
    /// What the configuration store says that it should find.
    pub known: Known,
}

impl Wanted<'_> {
    /// What an operator means by this `checkpoint`, or by naming none.
    pub fn of(checkpoint: Option<&str>) -> Result<Wanted<'static>> {
        let named =
            checkpoint.filter(|&it| it != NEWEST).map(str::parse).transpose().map_err(Error::Invalid)?;
        let (settles_for_newest, takes_its_equal) = (checkpoint.is_some(), named.is_none());
        Ok(Wanted { named, settles_for_newest, takes_its_equal, ..Wanted::default() })
    }
}

/// Looks on the disks of `nodes`. What has been `checked` before will do, if it is still the one to choose and is there.
pub fn find(
    client: &mut Client,
    nodes: &[SocketAddr],
    mut wanted: Wanted<'_>,
    from: &[PathBuf],
    mut checked: Option<Sources>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Sources> {
    let mut first_failure = None;
    loop {
        let mut equal = None;
        match (find_one(client, nodes, wanted, from, &mut checked, &mut equal, observe), equal) {
            (Err(failure @ Error::Failed(_)), Some(equal)) if wanted.takes_its_equal => {
                first_failure.get_or_insert(failure);
                wanted.named = Some(equal);
            }
            (found, _) => return found.map_err(|failure| first_failure.unwrap_or(failure)),
        }
    }
}

/// It sets `equal` to the next checkpoint that is proven to have the same records as the one that it has chosen.
fn find_one(
    client: &mut Client,
    nodes: &[SocketAddr],
    Wanted { named: wanted, settles_for_newest, table, lacking, known, .. }: Wanted<'_>,
    from: &[PathBuf],
    checked: &mut Option<Sources>,
    equal: &mut Option<StateId>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Sources> {
    let mut damage = BTreeSet::new();
    // A list has the tables of one checkpoint, so it may take one list to choose, and another to learn those.
    let mut described = wanted.or(checked.as_ref().map(|checked| checked.state));
    let (mut folders, confirmed, state) = loop {
        let Listed { folders, level_off, present } =
            list(client, nodes, from, described, wanted.is_some(), &mut damage, observe)?;
        let mut confirmed = Found(&folders).confirmed();
        // The only node with its mark may have gone since, which must not lead to an older one.
        confirmed.extend(described.filter(|_| wanted.is_none()));
        confirmed.extend(checked.as_ref().map(|checked| checked.state));
        let mut eligible = confirmed.clone();
        eligible.retain(|state| wanted.is_some() || !lacking.contains(state));
        if let Some(table) = table.filter(|_| eligible.is_empty()) {
            return Err(Error::Failed(format!("no checkpoint has a table {table:?}")));
        }
        let state =
            wanted.map_or_else(|| Found(&folders).choose(&eligible, known, present, table.is_some()), Ok)?;
        if let Some(path) = level_off.filter(|_| wanted.is_none()) {
            return Err(wrong_path(&path));
        }
        let proven = known.proven(Found(&folders));
        if wanted.is_none() && !settles_for_newest && !proven.contains(&state) {
            return Err(unproven(state, &confirmed));
        }
        *equal = proven.into_iter().skip_while(|&it| it != state).nth(1);
        if !eligible.contains(&state) {
            return Err(Error::Failed(format!("no node has checkpoint {state}, only {}", names(&eligible))));
        }
        if described.replace(state) == Some(state) {
            break (folders, confirmed, state);
        }
    };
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
    // An older checkpoint is never taken in its place unasked.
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
    let is_noted = |it: &Folder| it.state == state && it.sequel.is_some();
    Ok(Sources {
        noted_on: folders.iter().filter(|(_, it)| is_noted(it)).map(|&(address, _)| address).collect(),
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
    let Listed { folders, .. } = list(client, nodes, &[], None, true, &mut BTreeSet::new(), &mut |_| {})?;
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
    /// The latest state that a node has.
    present: Option<Present>,
}

fn wrong_path(path: &Path) -> Error {
    Error::Invalid(format!(
        "{} holds no checkpoint: name the directories that have the folders `checkpoint-NAME` in them",
        path.display()
    ))
}

/// The folders that `nodes` find. One that does not say is noted in `damage`. An active member may have the only mark of
/// the newest checkpoint, so it is done without only if the checkpoint `is_named`. So is any node that has tried and failed,
/// since what it could not look at may be in `from`.
fn list(
    client: &mut Client,
    nodes: &[SocketAddr],
    from: &[PathBuf],
    described: Option<StateId>,
    is_named: bool,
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
    // Where no map serves, every node that is asked is to found the next.
    let is_active =
        |address| client.description_or_addresses().ok().is_none_or(|it| jobs::is_active(&it.map, address));
    let is_needed = |address| results.failed.contains(&address) || is_active(address);
    let missed = results.absent.iter().find(|&&(address, _)| is_needed(address)).cloned();
    damage.extend(results.absent.into_iter().map(|(_, reason)| reason));
    let mut presents = Vec::new();
    for (address, result) in results.finished {
        let JobResult::Listed { folders, directories, level_off: wrong, present, .. } = result else {
            return Err(jobs::unexpected(result));
        };
        found.extend(folders.into_iter().map(|folder| (address, folder)));
        level_off = level_off.or(wrong);
        presents.extend(present);
        unseen.retain(|path| !directories.contains(path));
    }
    let is_in_a_copy = |(_, folder): &(SocketAddr, Folder)| folder.is_in_others;
    match (missed, unseen.first()) {
        (Some((_, reason)), _) if !is_named => Err(Error::Failed(format!(
            "a node has not said which checkpoints it has: {reason}\n\
             to do without it, name one with --checkpoint; the other nodes have found {}",
            names(&Found(&found).confirmed())
        ))),
        (Some((_, reason)), Some(_)) => Err(Error::Failed(reason)),
        (None, Some(path)) => {
            Err(Error::Invalid(format!("no node's machine has a directory {}", path.display())))
        }
        // The path is probably wrong, and was meant to lead to a later checkpoint than the nodes have.
        (_, None)
            if !is_named && !from.is_empty() && !found.is_empty() && !found.iter().any(is_in_a_copy) =>
        {
            Err(wrong_path(&from[0]))
        }
        (_, None) => {
            let present = presents.into_iter().max_by_key(|it| (it.state.epoch, it.state.cut));
            Ok(Listed { folders: found, level_off, present })
        }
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
