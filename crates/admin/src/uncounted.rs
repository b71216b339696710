//! Removes the folders that no checkpoint counts on, to make room for the next.
//!
//! A checkpoint goes on without a node that does not answer the request to mark its folder. That folder stays unmarked,
//! or the node carries the request out all the same, and never hears that it was left out. Its mark then claims more
//! copies than the checkpoint has, so a later one with just as many would not replace it. The others' marks name the node.
//! A restore would use the folder either way, so it goes only if the counted copies are good.
//!
//! A checkpoint whose command was ended may also have been saved everywhere, and marked nowhere.

use crate::checkpoint::Kind;
use crate::jobs::{self, Progress};
use crate::scan;
use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::map::{COPIES, Member, machines};
use farline_protocol::model::ids::{JobId, ShardId};
use farline_protocol::model::job::{ALREADY_SCANNING, Folder, Job, JobResult, Part, Present, StateId};
use farline_protocol::timing::STANDSTILL_MAX;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// How many origins are remembered though no member has a folder of their history. A node that is away may have one.
const ORIGINS_REMEMBERED: usize = 16;

pub(crate) const STILL_SAVING: &str = "are still saving";

/// A folder, with the member that has it.
pub(crate) type Held = (Member, Folder);

/// What the active members have on their disks.
pub(crate) struct Listing {
    folders: Vec<Held>,
    /// Whether every member has said.
    pub is_complete: bool,
    /// Those that are saving a checkpoint, each with its scan and state.
    saving: Vec<(SocketAddr, JobId, StateId)>,
    /// The latest state that any of them knows of.
    pub present: Option<Present>,
    /// Whether each has a data directory.
    pub disks: BTreeMap<SocketAddr, bool>,
}

/// It reads no records, so it has no progress to report.
pub(crate) fn list(client: &mut Client) -> Result<Listing> {
    let map = client.description().map.clone();
    let members: Vec<_> = map.active().map(|member| &map.members[member.index()]).collect();
    let lists =
        members.iter().map(|member| (member.address, Job::List { others: Vec::new(), described: None }));
    let listed = jobs::run_jobs(client, "listing", lists, &|_| true, &mut |_| {})?.finished;
    let mut listing = Listing {
        folders: Vec::new(),
        saving: Vec::new(),
        present: None,
        disks: BTreeMap::new(),
        is_complete: listed.len() == map.members.len(),
    };
    for (address, result) in listed {
        let JobResult::Listed { saving, folders, present, has_data, .. } = result else {
            return Err(jobs::unexpected(result));
        };
        // A node that has just been restarted tells of its last restore.
        let present = present.filter(|it| it.state.is_of_cluster(map.cluster));
        listing.present = listing.present.into_iter().chain(present).max_by_key(|it| it.state.cut);
        listing.disks.insert(address, has_data);
        listing.saving.extend(saving.map(|(job, state)| (address, job, state)));
        let member = *members.iter().find(|member| member.address == address).expect("only they were asked");
        listing.folders.extend(folders.into_iter().map(|folder| (member.clone(), folder)));
    }
    Ok(listing)
}

impl Listing {
    /// Fails if another checkpoint is being saved, which this one would take for a leftover. But a node that was away
    /// may still be at one that has been confirmed without it, and is told to stop.
    pub fn end_other_saves(&self, client: &mut Client) -> Result<()> {
        let is_over = |state| self.of(state).any(|(_, folder)| folder.confirmed);
        let busy = self.saving.iter().filter(|&&(.., state)| !is_over(state));
        let busy: Vec<_> = busy.map(|&(address, ..)| address).collect();
        if !busy.is_empty() {
            return Err(Error::Failed(format!(
                "{ALREADY_SCANNING}: the nodes {busy:?} {STILL_SAVING}, and give up if a disk makes no progress \
                 for {STANDSTILL_MAX:?}"
            )));
        }
        scan::abandon(client, self.saving.iter().map(|&(address, job, _)| (address, job)));
        Ok(())
    }

    /// One of the members, if none has a data directory.
    pub fn diskless_node(&self) -> Option<SocketAddr> {
        self.disks.keys().next().copied().filter(|_| !self.disks.values().any(|&has_data| has_data))
    }

    pub fn latest(&self) -> Option<StateId> {
        self.folders.iter().map(|(_, folder)| folder.state).max_by_key(|state| state.unix_milliseconds)
    }

    /// Pairs each checkpoint with its [origins](StateId::origins), except old ones whose history has left nothing to remove.
    pub fn lineage(&self) -> Vec<(StateId, StateId)> {
        let histories = BTreeSet::from_iter(self.folders.iter().map(|(_, folder)| folder.state.history));
        let pairs = self.folders.iter().flat_map(|(_, folder)| {
            folder.restored_from.iter().chain(&folder.earlier_origins).map(|&origin| (folder.state, origin))
        });
        let origins = BTreeSet::from_iter(pairs.clone().map(|(_, it)| (it.unix_milliseconds, it)));
        let latest = Vec::from_iter(origins.into_iter().rev().take(ORIGINS_REMEMBERED).map(|(_, it)| it));
        let needed = pairs.filter(|(_, origin)| {
            !self.is_complete || histories.contains(&origin.history) || latest.contains(origin)
        });
        Vec::from_iter(BTreeSet::from_iter(needed))
    }

    /// On how many machines each shard of a checkpoint was found, at least. Its records have not been read.
    pub fn copies(&self, state: StateId) -> usize {
        let parts =
            self.of(state).filter_map(|(member, folder)| Some((member, folder.contents.as_ref().ok()?)));
        let parts = Vec::from_iter(parts);
        let copies = |shard| {
            machines(parts.iter().filter(|(_, it)| it.shards.contains(&ShardId(shard))).map(|&(it, _)| it))
        };
        parts.first().map_or(0, |(_, it)| (0..it.shard_count).map(copies).fold(COPIES, usize::min))
    }

    /// The newest comes first.
    pub fn confirmed(&self) -> Vec<StateId> {
        let marked = self.folders.iter().filter(|(_, folder)| folder.confirmed);
        BTreeSet::from_iter(marked.map(|(_, folder)| folder.state)).into_iter().rev().collect()
    }

    /// The confirmed ones that the present state has come of, the newest first.
    pub fn ancestors(&self) -> Vec<StateId> {
        self.present.map_or(Vec::new(), |present| present.ancestors(&self.confirmed(), &self.lineage()))
    }

    /// The confirmed ones whose place the present state has taken.
    pub fn displaced(&self) -> Vec<StateId> {
        let lineage = self.lineage();
        let is_displaced =
            |&it: &StateId| self.present.is_some_and(|present| present.has_displaced(it, &lineage));
        self.confirmed().into_iter().filter(is_displaced).collect()
    }

    pub fn kind(&self, state: StateId) -> Kind {
        if self.of(state).any(|(_, folder)| folder.is_scheduled) { Kind::Scheduled } else { Kind::AskedFor }
    }

    pub fn of(&self, state: StateId) -> impl Iterator<Item = &Held> {
        self.folders.iter().filter(move |(_, folder)| folder.state == state)
    }

    /// The checkpoints that are known not to be confirmed. One that is has a mark on a copy of each shard, so
    /// members that have not been heard make no difference once all copies of any one shard are found without.
    fn unconfirmed(&self) -> BTreeSet<StateId> {
        let is_unconfirmed = |&state: &StateId| {
            let mut copies = BTreeMap::<_, usize>::new();
            let shards = self.of(state).flat_map(|(_, folder)| &folder.contents).flat_map(|it| &it.shards);
            shards.for_each(|shard| *copies.entry(shard).or_default() += 1);
            self.of(state).all(|(_, folder)| !folder.confirmed)
                && (self.is_complete || copies.values().any(|&copies| copies >= COPIES))
        };
        let states: BTreeSet<_> = self.folders.iter().map(|(_, folder)| folder.state).collect();
        states.into_iter().filter(is_unconfirmed).collect()
    }
}

pub(crate) fn discard(
    client: &mut Client,
    listing: &Listing,
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    discard_unconfirmed(client, listing, observe)?;
    let (counted, uncounted): (Vec<_>, Vec<_>) = listing.folders.iter().partition(|(member, folder)| {
        folder.confirmed && listing.of(folder.state).all(|(_, other)| !other.uncounted.contains(&member.id))
    });
    for (member, folder) in uncounted {
        let others: Vec<_> = counted.iter().copied().filter(|(_, it)| it.state == folder.state).collect();
        if is_spare(client, folder, &others, observe)? {
            let job = [(member.address, Job::Discard(folder.state))];
            jobs::run_jobs(client, "making room", job, &|_| true, observe)?;
        }
    }
    Ok(())
}

/// Their commands may be about to mark them, and one mark makes a restore choose a checkpoint. So the nodes are
/// first told to refuse that, and then asked again.
fn discard_unconfirmed(
    client: &mut Client,
    listing: &Listing,
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    for state in listing.unconfirmed() {
        let holders = listing.of(state).map(|(member, _)| member.address);
        let withhold = holders.map(|address| (address, Job::Withhold(state)));
        let withheld = jobs::run_jobs(client, "making room", withhold, &|_| true, observe)?;
        let listing = list(client)?;
        let has_withheld = |(member, _): &Held| withheld.finished.iter().any(|(it, _)| *it == member.address);
        if listing.of(state).all(has_withheld) && listing.unconfirmed().contains(&state) {
            let discard = listing.of(state).map(|(member, _)| (member.address, Job::Discard(state)));
            jobs::run_jobs(client, "making room", discard, &|_| true, observe)?;
        }
    }
    Ok(())
}

/// Whether `others` still have every shard of `folder`, undamaged, on as many machines as the checkpoint counts on.
/// A restore would use the folder, so otherwise it may be what saves the checkpoint.
fn is_spare(
    client: &mut Client,
    folder: &Folder,
    others: &[&Held],
    observe: &mut dyn FnMut(Progress),
) -> Result<bool> {
    // A mark that was never brought up to date claims too many.
    let copies = others.iter().map(|(_, other)| other.copies).min();
    let (Ok(contents), Some(copies)) = (&folder.contents, copies) else { return Ok(false) };
    Ok(good_copies(client, others, &contents.shards, observe)? >= copies.max(1))
}

/// On how many machines that are not draining `folders` have each of `shards` undamaged, at least.
fn good_copies(
    client: &mut Client,
    folders: &[&Held],
    shards: &[ShardId],
    observe: &mut dyn FnMut(Progress),
) -> Result<usize> {
    let share = |(member, other): &Held| {
        let mut held = other.contents.as_ref().ok()?.shards.clone();
        held.retain(|shard| shards.contains(shard));
        Some((member.clone(), Part { folder: other.path.clone(), shards: held, table: None }))
    };
    let shares: Vec<_> = folders.iter().copied().filter_map(share).collect();
    let checks = shares.iter().map(|(member, part)| (member.address, Job::Check(vec![part.clone()])));
    let checked = jobs::run_jobs(client, "checking", checks, &|_| true, observe)?.finished;
    let copies = |shard: &ShardId| {
        let is_good = |member: &Member| {
            checked.iter().any(|(address, result)| {
                *address == member.address
                    && matches!(result, JobResult::Checked(damaged) if damaged.iter().all(|(it, _)| it != shard))
            })
        };
        let good = shares.iter().filter(|(member, part)| part.shards.contains(shard) && is_good(member));
        machines(good.map(|(member, _)| member).filter(|member| !member.draining))
    };
    Ok(shards.iter().map(copies).fold(COPIES, usize::min))
}
