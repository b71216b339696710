//! Removes an old checkpoint before the next is saved, where a disk has no room for both.
//!
//! One goes only if a later one can stand in for it: the present state has come of both, and the later one has been read
//! back whole. So the newest confirmed one never goes, nor one that a damaged newer one relies on. One that is on more
//! machines than any later one goes last, and only when nothing could be saved otherwise.

use crate::jobs::{self, Progress};
use crate::uncounted::{self, Listing};
use farline::{Client, Result};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Job, StateId};

/// How it is known that a disk has no room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shortage {
    /// By the size of the last checkpoint.
    Expected,
    /// A save has failed.
    Met,
}

/// Removes the oldest checkpoint that can be spared, and returns it.
pub(crate) fn retire_oldest(
    client: &mut Client,
    listing: &Listing,
    shortage: Shortage,
    observe: &mut dyn FnMut(Progress),
) -> Result<Option<StateId>> {
    let Some(present) = listing.present else { return Ok(None) };
    let ancestors = present.ancestors(&listing.confirmed(), &listing.lineage());
    // A member that was not heard may have what makes the older one whole.
    let least = usize::from(!listing.is_complete);
    let (mut best, mut spared, mut has_whole_successor) = (None, None, false);
    for &state in ancestors.iter().filter(|_| ancestors.len() > 1) {
        if best == Some(COPIES) {
            spared = ancestors.last().copied();
            break;
        }
        has_whole_successor = best > Some(0);
        let copies = good_copies(client, listing, state, observe)?;
        if best >= Some(copies.max(least)) {
            spared = Some(state);
        }
        best = best.max(Some(copies));
    }
    let last_resort = ancestors.last().copied().filter(|_| shortage == Shortage::Met && has_whole_successor);
    let Some(state) = spared.or(last_resort) else { return Ok(None) };
    let retire = Job::Retire { state, present: present.state };
    let holders = listing.of(state).map(|(member, _)| (member.address, retire.clone()));
    let results = jobs::run_jobs(client, "making room", holders, &|_| true, observe)?;
    Ok((!results.finished.is_empty()).then_some(state))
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
