//! Removes old checkpoints from the disks on which the next has been tried, and did not fit.
//!
//! One goes only if a later one can stand in for it: the present state has come of both, and the later one has been read
//! back whole. So the newest confirmed one never goes, nor one that a damaged newer one relies on. One that is on more
//! machines than any later one goes last. None goes unless every disk can be given the room that it lacks.

use crate::checkpoint::Kind;
use crate::damaged;
use crate::jobs::{self, Progress};
use crate::scan::Shortfalls;
use crate::schedule;
use crate::uncounted::{self, Listing};
use farline::{Client, Error, Result};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Job, StateId};
use std::collections::btree_map::{BTreeMap, Entry};
use std::net::SocketAddr;
use std::num::NonZeroUsize;

/// A disk or a quota that is short.
struct Shortage {
    nodes: Vec<SocketAddr>,
    /// What it would still lack without the checkpoints that are `going`.
    missing_bytes: i64,
    /// Each with what it takes there.
    going: Vec<(StateId, i64)>,
}

impl Shortage {
    fn all(listing: &Listing, shortfalls: &Shortfalls) -> Vec<Shortage> {
        let mut by_nodes = BTreeMap::<Vec<SocketAddr>, (u64, i64)>::new();
        for (node, shortfall) in shortfalls {
            // Nothing says whether nodes share a quota, so each must find its room in its own folders.
            let shares = |other: &SocketAddr| {
                other == node
                    || (shortfall.free_bytes.is_some() && listing.disks.get(other) == listing.disks.get(node))
            };
            let nodes = listing.disks.keys().copied().filter(shares).collect();
            // A quota that took nothing may be overdrawn by any amount.
            let free_bytes =
                shortfall.free_bytes.unwrap_or(if shortfall.accepted_bytes > 0 { 0 } else { i64::MIN });
            let (unwritten, free) = by_nodes.entry(nodes).or_insert((0, free_bytes));
            (*unwritten, *free) = (*unwritten + shortfall.unwritten_bytes, free_bytes.min(*free));
        }
        let shortage = |(nodes, (unwritten, free)): (_, (u64, i64))| Shortage {
            nodes,
            missing_bytes: (unwritten as i64).saturating_sub(free).max(1),
            going: Vec::new(),
        };
        by_nodes.into_iter().map(shortage).collect()
    }

    /// What a checkpoint takes here, if that is of any use.
    fn gain(&self, listing: &Listing, state: StateId) -> Option<i64> {
        let here = listing.of(state).filter(|(member, _)| self.nodes.contains(&member.address));
        Some(here.map(|(_, folder)| folder.bytes as i64).sum()).filter(|&it| it > 0 && self.missing_bytes > 0)
    }

    fn give_up(&mut self, listing: &Listing, state: StateId) {
        if let Some(bytes) = self.gain(listing, state) {
            self.missing_bytes -= bytes;
            self.going.push((state, bytes));
        }
    }

    /// A later choice may have made enough room without an earlier one.
    fn spare_what_is_not_needed(&mut self) {
        self.going.reverse();
        self.going.retain(|&(_, bytes)| {
            let is_needed = self.missing_bytes + bytes > 0;
            self.missing_bytes += if is_needed { 0 } else { bytes };
            is_needed
        });
    }
}

/// Makes the room that a checkpoint of this `kind` has lacked, and adds the names of those that went to `removed`. It
/// fails if it removes nothing.
pub(crate) fn make(
    client: &mut Client,
    shortfalls: &Shortfalls,
    kind: Kind,
    keep: NonZeroUsize,
    removed: &mut Vec<String>,
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let listing = uncounted::list(client)?;
    let mut shortages = Shortage::all(&listing, shortfalls);
    choose(client, &listing, &mut shortages, kind, keep, observe)?;
    let Some(present) = listing.present.filter(|_| shortages.iter().all(|it| it.missing_bytes <= 0)) else {
        let stays_short = |node| shortages.iter().any(|it| it.missing_bytes > 0 && it.nodes.contains(&node));
        return Err(Error::Failed(format!(
            "{}; no older checkpoint can be spared, or not enough of them: see `farline checkpoint list`",
            describe(shortfalls, stays_short)
        )));
    };
    let mut holders = BTreeMap::<StateId, Vec<SocketAddr>>::new();
    for mut shortage in shortages {
        shortage.spare_what_is_not_needed();
        shortage
            .going
            .iter()
            .for_each(|&(state, _)| holders.entry(state).or_default().extend(&shortage.nodes));
    }
    for (state, nodes) in holders {
        let nodes = listing.of(state).map(|(member, _)| member.address).filter(|it| nodes.contains(it));
        let orders = nodes.map(|node| (node, Job::Retire { state, present: present.state }));
        let results = jobs::try_jobs(client, "making room", orders, observe)?;
        if !results.finished.is_empty() {
            removed.push(state.to_string());
        }
        if results.finished.is_empty() || !results.failed.is_empty() {
            return Err(results.shortage("a disk has no room"));
        }
    }
    Ok(())
}

/// Names one node that has lacked room, and if it can, one that `matters`.
pub(crate) fn describe(shortfalls: &Shortfalls, matters: impl Fn(SocketAddr) -> bool) -> String {
    let (node, shortfall) =
        shortfalls.iter().min_by_key(|(node, _)| !matters(**node)).expect("one has lacked room");
    format!("saving failed on node {node}: {}", shortfall.reason)
}

/// Gives up checkpoints on paper, until no disk is short or none is left that may go.
fn choose(
    client: &mut Client,
    listing: &Listing,
    shortages: &mut [Shortage],
    kind: Kind,
    keep: NonZeroUsize,
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let ancestors = listing.ancestors();
    let kinds = Vec::from_iter(ancestors.iter().map(|&state| (state, listing.kind(state))));
    let mut candidates = candidates(&kinds, &schedule::last_with_a_table(client, listing)?, kind, keep);
    let undamaged = damaged::from_before(client, listing);
    candidates.retain(|state| !undamaged.contains(state));
    let mut known = BTreeMap::new();
    let mut copies = |state| match known.entry(state) {
        Entry::Occupied(entry) => Ok(*entry.get()),
        Entry::Vacant(entry) => good_copies(client, listing, state, observe).map(|it| *entry.insert(it)),
    };
    // A member that was not heard may have what makes the older one whole.
    let least = usize::from(!listing.is_complete);
    let mut last_resorts = Vec::new();
    for candidate in candidates {
        if shortages.iter().all(|it| it.gain(listing, candidate).is_none()) {
            continue;
        }
        let (mut best, mut later) = (0, ancestors.iter().take_while(|&&state| state != candidate));
        while let Some(&state) = later.next().filter(|_| best < COPIES) {
            best = best.max(copies(state)?);
        }
        if best == COPIES || best >= copies(candidate)?.max(least) {
            shortages.iter_mut().for_each(|it| it.give_up(listing, candidate));
        } else if best > 0 {
            last_resorts.push(candidate);
        }
    }
    for candidate in last_resorts {
        shortages.iter_mut().for_each(|it| it.give_up(listing, candidate));
    }
    Ok(())
}

/// Those of `ancestors`, of which the newest comes first, that may make room for one of this `kind`, in the order in
/// which they would be missed least.
fn candidates(
    ancestors: &[(StateId, Kind)],
    last_with_a_table: &[StateId],
    kind: Kind,
    keep: NonZeroUsize,
) -> Vec<StateId> {
    let asked_for = ancestors.iter().filter(|(_, kind)| *kind == Kind::AskedFor).map(|&(state, _)| state);
    let outgoing = Vec::from_iter(asked_for.skip(keep.get() - 1));
    let rank = |&(state, its_kind): &(StateId, Kind)| match its_kind {
        Kind::AskedFor if kind == Kind::Scheduled => None,
        Kind::AskedFor if outgoing.contains(&state) => Some((0, state)),
        Kind::Scheduled if !last_with_a_table.contains(&state) => Some((1, state)),
        Kind::Scheduled => Some((2, state)),
        Kind::AskedFor => Some((3, state)),
    };
    let mut ranked = Vec::from_iter(ancestors.iter().skip(1).filter_map(rank));
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, state)| state).collect()
}

fn good_copies(
    client: &mut Client,
    listing: &Listing,
    state: StateId,
    observe: &mut dyn FnMut(Progress),
) -> Result<usize> {
    let folders = Vec::from_iter(listing.of(state));
    let Some(contents) = folders.iter().find_map(|(_, folder)| folder.contents.as_ref().ok()) else {
        return Ok(0);
    };
    uncounted::good_copies(client, &folders, &Vec::from_iter((0..contents.shard_count).map(ShardId)), observe)
}

#[cfg(test)]
mod tests {
    use super::*;
    use Kind::{AskedFor, Scheduled};

    #[test]
    fn what_is_missed_least_goes_first_and_none_that_was_asked_for_goes_for_a_scheduled_one() {
        let state = |time: u64| format!("{time}-000000000000000a-1-{time}").parse::<StateId>().unwrap();
        let kinds = [Scheduled, Scheduled, AskedFor, AskedFor, Scheduled, Scheduled];
        let ancestors = Vec::from_iter((1..=6).rev().map(state).zip(kinds));
        let order = |kind| candidates(&ancestors, &[state(1), state(2)], kind, crate::KEEP);
        assert_eq!(order(Scheduled), [5, 1, 2].map(state));
        assert_eq!(order(AskedFor), [3, 5, 1, 2, 4].map(state));
    }
}
