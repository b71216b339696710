//! Removes an old checkpoint before the next is saved, where a disk has no room for both.
//!
//! One goes only if a later one can stand in for it: the present state has come of both, and the later one has been read
//! back whole. So the newest confirmed one never goes, nor one that a damaged newer one relies on. One that is on more
//! machines than any later one goes last, and only when nothing could be saved otherwise. None goes if all that may
//! would not be enough.

use crate::checkpoint::Kind;
use crate::jobs::{self, Progress};
use crate::schedule;
use crate::uncounted::{self, Listing};
use farline::{Client, Result};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Job, StateId};
use std::collections::btree_map::{BTreeMap, Entry};
use std::num::NonZeroUsize;

/// How it is known that a disk has no room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shortage {
    /// By the size of the last checkpoint.
    Expected,
    /// A save has failed.
    Met,
}

/// Removes the first checkpoint that can be spared for one of this `kind`, and returns it.
pub(crate) fn retire(
    client: &mut Client,
    listing: &Listing,
    kind: Kind,
    keep: NonZeroUsize,
    shortage: Shortage,
    observe: &mut dyn FnMut(Progress),
) -> Result<Option<StateId>> {
    let Some(present) = listing.present else { return Ok(None) };
    let ancestors = listing.ancestors();
    let kinds = Vec::from_iter(ancestors.iter().map(|&state| (state, listing.kind(state))));
    let candidates = candidates(&kinds, &schedule::last_with_a_table(client, listing)?, kind, keep);
    if !listing.might_have_room_without(&candidates) {
        return Ok(None);
    }
    let mut known = BTreeMap::new();
    let mut copies = |state| match known.entry(state) {
        Entry::Occupied(entry) => Ok(*entry.get()),
        Entry::Vacant(entry) => good_copies(client, listing, state, observe).map(|it| *entry.insert(it)),
    };
    // A member that was not heard may have what makes the older one whole.
    let least = usize::from(!listing.is_complete);
    let (mut spared, mut last_resort) = (None, None);
    for candidate in candidates {
        let (mut best, mut later) = (0, ancestors.iter().take_while(|&&state| state != candidate));
        while let Some(&state) = later.next().filter(|_| best < COPIES) {
            best = best.max(copies(state)?);
        }
        if best == COPIES || best >= copies(candidate)?.max(least) {
            spared = Some(candidate);
            break;
        }
        last_resort = last_resort.or((shortage == Shortage::Met && best > 0).then_some(candidate));
    }
    let Some(state) = spared.or(last_resort) else { return Ok(None) };
    let retire = Job::Retire { state, present: present.state };
    let holders = listing.of(state).map(|(member, _)| (member.address, retire.clone()));
    let results = jobs::run_jobs(client, "making room", holders, &|_| true, observe)?;
    Ok((!results.finished.is_empty()).then_some(state))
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
