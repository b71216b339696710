//! Brings a checkpoint back to three copies, before anything is given up that has made up for them.
//!
//! A drain takes a disk away, and a forced restore gives the redo logs up. Each first has the nodes that stay fetch what they lack.

use crate::jobs::{self, Progress};
use crate::restore::members;
use farline::{Client, Result};
use farline_protocol::map::{COPIES, Member, machines};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{
    Contents, Folder, Job, JobResult, NO_DATA_DIRECTORY, Part, Source, StateId,
};
use farline_protocol::timing::{DISK_LAG_MAX, PROBE_INTERVAL};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// A checkpoint that nobody is saving, and that has not been marked for so long, has lost its command.
const MARKING_TIME: Duration = DISK_LAG_MAX.saturating_mul(2);

/// Which checkpoints are meant.
#[derive(Clone, Copy)]
pub(crate) enum Occasion<'a> {
    /// This one is about to be restored, perhaps from these further directories.
    Restore(StateId, &'a [PathBuf]),
    /// All that are confirmed, and of which this node has a part. It is about to leave.
    Drain(SocketAddr),
}

/// What a node has said of its disk.
struct Disk {
    member: Member,
    folders: Vec<Folder>,
    /// Whether a drain of it has been announced, which may yet be refused.
    may_leave: bool,
    /// Whether one has begun, or is the occasion.
    leaves: bool,
    has_data: bool,
    saving: Option<StateId>,
}

impl Disk {
    fn parts(&self, state: StateId) -> impl Iterator<Item = (&Folder, &Contents)> {
        let folders = self.folders.iter().filter(move |it| it.state == state);
        folders.filter_map(|it| Some((it, it.contents.as_ref().ok()?)))
    }

    fn folders_with(&self, state: StateId, shard: ShardId) -> impl Iterator<Item = &Folder> {
        self.parts(state).filter(move |(_, it)| it.shards.binary_search(&shard).is_ok()).map(|(it, _)| it)
    }
}

/// What has been tried in vain, and why.
#[derive(Default)]
struct Setbacks {
    takers: BTreeMap<SocketAddr, String>,
    sources: BTreeMap<(SocketAddr, PathBuf, ShardId), String>,
    /// What each node has been given. If that is not listed afterwards, it is no use to give it again.
    taken: BTreeSet<(SocketAddr, ShardId)>,
}

/// What each node is to fetch of one checkpoint.
#[derive(Default)]
struct Plan {
    fetches: BTreeMap<SocketAddr, Vec<Source>>,
    /// Why some shard that matters stays short all the same.
    shortage: Option<String>,
}

/// Has `nodes` copy shards until each is on three machines that stay, or on all if fewer can keep a checkpoint. Returns why
/// that has not been reached, if it has not.
pub(crate) fn make_up(
    client: &mut Client,
    nodes: &[SocketAddr],
    occasion: Occasion<'_>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Option<String>> {
    let mut setbacks = BTreeMap::<StateId, Setbacks>::new();
    if let Occasion::Restore(state, _) = occasion {
        let disks = list(client, nodes, occasion)?;
        setbacks.insert(state, find_damage(client, &disks, state, observe)?);
    }
    let mut last_saving = Instant::now();
    // It ends only after a look that finds nothing to do, since a node that has taken copies may have begun to leave.
    'looking: loop {
        let (disks, mut shortage) = (list(client, nodes, occasion)?, None);
        if let Some(state) = unmarked(&disks, occasion) {
            last_saving =
                if disks.iter().any(|it| it.saving == Some(state)) { Instant::now() } else { last_saving };
            if last_saving.elapsed() < MARKING_TIME {
                std::thread::sleep(PROBE_INTERVAL);
                continue;
            }
        }
        let is_unheard = |node: &SocketAddr| {
            matches!(occasion, Occasion::Drain(leaver) if leaver != *node)
                && disks.iter().all(|it| it.member.address != *node)
        };
        let unheard = nodes.iter().copied().find(is_unheard);
        for state in concerned(&disks, occasion) {
            let setbacks = setbacks.entry(state).or_default();
            let plan = plan((&disks, unheard), state, occasion, setbacks);
            if !plan.fetches.is_empty() {
                let folders = disks.iter().flat_map(|it| &it.folders);
                let dated = (state, crate::catalogue::time_of(state, folders));
                fetch(client, dated, plan.fetches, setbacks, observe)?;
                continue 'looking;
            }
            shortage = shortage.or(plan.shortage.map(|it| format!("checkpoint {state} {it}")));
        }
        return Ok(shortage);
    }
}

/// A drain leaves as many good copies as it has found, whichever those are. A restore gives up logs that were known to be good.
fn find_damage(
    client: &mut Client,
    disks: &[Disk],
    state: StateId,
    observe: &mut dyn FnMut(Progress),
) -> Result<Setbacks> {
    let parts = |disk: &Disk| {
        let part = |(folder, it): (&Folder, &Contents)| Part {
            folder: folder.path.clone(),
            shards: it.shards.clone(),
            table: None,
        };
        Vec::from_iter(disk.parts(state).map(part))
    };
    let (mut left, mut setbacks) =
        (Vec::from_iter(disks.iter().map(|it| (it.member.address, parts(it)))), Setbacks::default());
    // A result does not name the folder, so a node checks one at a time.
    while let round =
        BTreeMap::from_iter(left.iter_mut().filter_map(|(node, parts)| Some((*node, parts.pop()?))))
        && !round.is_empty()
    {
        let checks = round.iter().map(|(&node, part)| (node, Job::Check(vec![part.clone()])));
        let results = jobs::try_jobs(client, "counting copies", checks, observe)?;
        let mut note =
            |node, shard, reason| setbacks.sources.insert((node, round[&node].folder.clone(), shard), reason);
        for (node, reason) in results.absent {
            round[&node].shards.iter().for_each(|&shard| _ = note(node, shard, reason.clone()));
        }
        for (node, result) in results.finished {
            let JobResult::Checked(damaged) = result else { return Err(jobs::unexpected(result)) };
            damaged.into_iter().for_each(|(shard, reason)| _ = note(node, shard, reason));
        }
    }
    Ok(setbacks)
}

fn list(client: &mut Client, nodes: &[SocketAddr], occasion: Occasion<'_>) -> Result<Vec<Disk>> {
    // Of two drains at once, the later thus sees the earlier, and counts on no copy that is about to go.
    if let Occasion::Drain(node) = occasion {
        jobs::try_jobs(client, "listing", [(node, Job::Leave(true))], &mut |_| {})?;
    }
    let mut disks = list_with(client, nodes, Vec::new())?;
    match occasion {
        Occasion::Drain(node) => disks.iter_mut().for_each(|it| it.leaves |= it.member.address == node),
        Occasion::Restore(_, []) => {}
        Occasion::Restore(_, from) => {
            // A node's own folder is one copy, however many others can read it.
            let own = BTreeSet::from_iter(disks.iter().flat_map(|it| &it.folders).map(|it| it.path.clone()));
            let from = from.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
            let mut further = list_with(client, nodes, from)?;
            for disk in &mut disks {
                let found = further.iter_mut().filter(|it| it.member.id == disk.member.id);
                disk.folders
                    .extend(found.flat_map(|it| it.folders.drain(..)).filter(|it| !own.contains(&it.path)));
            }
        }
    }
    Ok(disks)
}

fn list_with(client: &mut Client, nodes: &[SocketAddr], others: Vec<PathBuf>) -> Result<Vec<Disk>> {
    let lists = nodes.iter().map(|&node| (node, Job::List { others: others.clone(), described: None }));
    let listed = jobs::try_jobs(client, "listing", lists, &mut |_| {})?.finished;
    let members = members::answering(client, listed.iter().map(|&(node, _)| node));
    let disk = |(node, result)| {
        let JobResult::Listed { folders, has_data, is_leaving, saving, .. } = result else { return None };
        let member = members.iter().find(|it| it.address == node)?.clone();
        let (may_leave, leaves) = (is_leaving, member.draining);
        Some(Disk { member, folders, may_leave, leaves, has_data, saving: saving.map(|(_, state)| state) })
    };
    Ok(listed.into_iter().filter_map(disk).collect())
}

/// The checkpoint that is being taken, if the node to be drained has a part in it. That will count on the node's copies.
fn unmarked(disks: &[Disk], occasion: Occasion<'_>) -> Option<StateId> {
    let Occasion::Drain(node) = occasion else { return None };
    let leaver = disks.iter().find(|it| it.member.address == node)?;
    let saved = leaver.folders.iter().filter(|it| it.contents.is_ok()).map(|it| it.state);
    let marked = disks.iter().flat_map(|it| &it.folders).filter(|it| it.confirmed).map(|it| it.state).max();
    saved.chain(leaver.saving).max().filter(|&newest| Some(newest) > marked)
}

/// The newest comes first.
fn concerned(disks: &[Disk], occasion: Occasion<'_>) -> Vec<StateId> {
    let leaver = match occasion {
        Occasion::Restore(state, _) => return vec![state],
        Occasion::Drain(node) => disks.iter().find(|it| it.member.address == node),
    };
    let confirmed = disks.iter().flat_map(|it| &it.folders).filter(|it| it.confirmed).map(|it| it.state);
    // A disk that cannot be listed may have a part of any.
    let is_held = |&state: &StateId| leaver.is_none_or(|it| it.folders.iter().any(|it| it.state == state));
    BTreeSet::from_iter(confirmed).into_iter().rev().filter(is_held).collect()
}

/// A member that is `unheard` may only be slow.
fn plan(
    (disks, unheard): (&[Disk], Option<SocketAddr>),
    state: StateId,
    occasion: Occasion<'_>,
    setbacks: &Setbacks,
) -> Plan {
    // Only a try shows that a directory has gone.
    let has_data = |disk: &Disk| {
        disk.has_data
            && setbacks.takers.get(&disk.member.address).is_none_or(|it| !it.ends_with(NO_DATA_DIRECTORY))
    };
    let firm = disks.iter().filter(|it| has_data(it) && !it.leaves && !it.may_leave);
    let are_enough = machines(firm.map(|it| &it.member)) >= COPIES;
    // Otherwise some of the other drains will be refused, and nobody knows which. So each of their nodes needs a copy.
    let stays = |disk: &Disk| !(disk.leaves || (disk.may_leave && are_enough));
    let keepers = || disks.iter().filter(|it| stays(it) && has_data(it));
    let wanted = if are_enough { COPIES } else { machines(keepers().map(|it| &it.member)).max(1) };
    let shard_count = disks.iter().flat_map(|it| it.parts(state)).map(|(_, it)| it.shard_count).max();
    // How many shards each has or is to get, and how many it is to give.
    let held = |disk: &Disk| disk.parts(state).map(|(_, it)| it.shards.len()).sum::<usize>();
    let mut shares = BTreeMap::from_iter(disks.iter().map(|it| (it.member.address, held(it))));
    let (mut given, mut plan) = (BTreeMap::<SocketAddr, usize>::new(), Plan::default());
    for shard in (0..shard_count.unwrap_or(0)).map(ShardId) {
        let copies = disks.iter().flat_map(|disk| disk.folders_with(state, shard).map(move |it| (disk, it)));
        let copies = Vec::from_iter(copies);
        let flaw = |&(disk, folder): &(&Disk, &Folder)| {
            setbacks.sources.get(&(disk.member.address, folder.path.clone(), shard))
        };
        let sound = Vec::from_iter(copies.iter().copied().filter(|it| flaw(it).is_none()));
        let mut holders = Vec::from_iter(sound.iter().filter(|it| stays(it.0)).map(|it| &it.0.member));
        // A damaged copy is not replaced.
        let would_add = |holders: &[&Member], disk: &Disk| {
            holders.iter().all(|it| it.machine != disk.member.machine)
                && disk.folders_with(state, shard).next().is_none()
        };
        while machines(holders.iter().copied()) < wanted {
            let suits = |it: &&Disk| {
                would_add(&holders, it)
                    && it.saving != Some(state)
                    && !setbacks.taken.contains(&(it.member.address, shard))
                    && !setbacks.takers.contains_key(&it.member.address)
            };
            let taker = keepers().filter(suits).min_by_key(|it| shares[&it.member.address]);
            let source = sound.iter().min_by_key(|it| (!it.1.confirmed, given.get(&it.0.member.address)));
            let Some((taker, &(giver, folder))) = taker.zip(source) else { break };
            *shares.entry(taker.member.address).or_default() += 1;
            *given.entry(giver.member.address).or_default() += 1;
            holders.push(&taker.member);
            add(plan.fetches.entry(taker.member.address).or_default(), giver.member.address, folder, shard);
        }
        // A drain is not to blame for a shard that its node does not have.
        let matters = match occasion {
            Occasion::Restore(..) => true,
            Occasion::Drain(node) => copies.iter().any(|it| it.0.member.address == node),
        };
        let could_have_more = holders.is_empty() || keepers().any(|it| would_add(&holders, it));
        if matters && machines(holders.iter().copied()) < wanted && could_have_more && plan.shortage.is_none()
        {
            let reason = setbacks.takers.values().next().or_else(|| copies.iter().find_map(flaw));
            let reason = reason.map_or("no further node with --data can take it", String::as_str);
            plan.shortage = Some(format!("is short of a copy of shard {shard}: {reason}"));
        } else if let Some(node) = unheard.filter(|_| matters && !are_enough) {
            let shortage =
                || format!("is short of a copy of shard {shard}: node {node} has not listed its disk");
            plan.shortage.get_or_insert_with(shortage);
        }
    }
    plan
}

fn add(sources: &mut Vec<Source>, node: SocketAddr, folder: &Folder, shard: ShardId) {
    match sources.iter_mut().find(|it| it.node == node && it.part.folder == folder.path) {
        Some(source) => source.part.shards.push(shard),
        None => sources.push(Source {
            node,
            part: Part { folder: folder.path.clone(), shards: vec![shard], table: None },
        }),
    }
}

fn fetch(
    client: &mut Client,
    (state, unix_milliseconds): (StateId, u64),
    fetches: BTreeMap<SocketAddr, Vec<Source>>,
    setbacks: &mut Setbacks,
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let job = |(&node, sources): (_, &Vec<_>)| {
        (node, Job::Copy { state, unix_milliseconds, sources: sources.clone() })
    };
    let results = jobs::try_jobs(client, "copying", fetches.iter().map(job), observe)?;
    setbacks.takers.extend(results.absent);
    for (taker, result) in results.finished {
        // It was busy with another copy.
        let JobResult::Checked(failed) = result else { continue };
        let asked = fetches[&taker].iter().flat_map(|it| &it.part.shards);
        setbacks
            .taken
            .extend(asked.filter(|&shard| failed.iter().all(|(it, _)| it != shard)).map(|&it| (taker, it)));
        for (shard, reason) in failed {
            let sources = fetches[&taker].iter().filter(|it| it.part.shards.contains(&shard));
            let setback = |it: &Source| {
                ((it.node, it.part.folder.clone(), shard), format!("on node {}, {reason}", it.node))
            };
            setbacks.sources.extend(sources.map(setback));
        }
    }
    Ok(())
}
