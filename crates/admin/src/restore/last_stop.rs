//! The one checkpoint that a restore need not name: that of the stop before this cluster, while nothing has come after it.

use crate::resume::is_untouched;
use farline_config::ConfigStore;
use farline_protocol::model::job::{Folder, RestoreCommand, Saved, StateId};
use farline_protocol::wire::message::ClientMetadata;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

/// What the store says that a stop has left to the cluster which is `serving`, if that has had no table of its own.
pub fn left_to(serving: &ClientMetadata, store: &mut ConfigStore) -> Option<StateId> {
    let (_, stored) = super::read_configuration(store).ok()?;
    let is_unfinished = serving.tables.iter().all(|it| RestoreCommand::attempt_of(&it.spec.name).is_some());
    let is_last = stored.map()?.cluster == serving.map.cluster
        && (is_untouched(serving) || (is_unfinished && !serving.tables.is_empty()));
    stored.stopped?.checkpoint.filter(|_| is_last)?.parse().ok()
}

/// The folders on the disks, each with the node that has found it.
#[derive(Clone, Copy)]
pub struct Found<'a>(pub &'a [(SocketAddr, Folder)]);

impl<'a> Found<'a> {
    /// One mark is enough, since none is made before every shard is synced.
    pub fn confirmed(self) -> BTreeSet<StateId> {
        self.0.iter().filter(|(_, it)| it.confirmed).map(|(_, it)| it.state).collect()
    }

    /// The checkpoints that were restored on the way to `state`.
    fn origins(self, state: StateId) -> BTreeSet<StateId> {
        let lineage = self.0.iter().flat_map(|(_, folder)| {
            folder.restored_from.iter().chain(&folder.earlier_origins).map(|&origin| (folder.state, origin))
        });
        let lineage = Vec::from_iter(BTreeSet::from_iter(lineage));
        let own = lineage.iter().filter(|(it, _)| *it == state).map(|&(_, origin)| origin);
        own.flat_map(|origin| state.origins(Some(origin), &lineage)).collect()
    }

    /// The checkpoints that have the records of a `stop`, newest first, or none if a cluster has gone on from it. No update
    /// happens in a stop. So a checkpoint that is taken during it has the same records, and may remove the stop's own.
    pub fn of_stop(self, stop: StateId) -> Vec<StateId> {
        let during = self
            .confirmed()
            .into_iter()
            .rev()
            .filter(|it| it.history == stop.history && stop.precedes(*it, None));
        if self.has_successor(stop) { Vec::new() } else { during.chain([stop]).collect() }
    }

    /// Whether a later cluster has gone on from `state`, or has saved anything on the same disks. That may have gone back
    /// to an earlier state, or begun empty.
    fn has_successor(self, state: StateId) -> bool {
        let mut others = self.confirmed().into_iter().filter(|it| !it.is_of_cluster(state.history));
        // Its own cluster may have taken further checkpoints while it was being stopped.
        let is_anothers = |it| !matches!(it, Saved::Checkpoint(next) if next.is_of_cluster(state.history));
        let mut since = self.0.iter().filter(|(_, it)| it.state == state || state.precedes(it.state, None));
        since.any(|(_, it)| it.sequel.is_some_and(is_anothers))
            || others.any(|other| {
                self.has_come_of(other, state) || (state < other && self.share_a_disk(other, state))
            })
    }

    fn has_come_of(self, later: StateId, earlier: StateId) -> bool {
        later.has_come_of(earlier, &self.origins(later))
    }

    /// Only then has the later of two clusters taken the other's place.
    fn share_a_disk(self, one: StateId, other: StateId) -> bool {
        !self.disks(one).is_disjoint(&self.disks(other))
    }

    fn disks(self, state: StateId) -> BTreeSet<(SocketAddr, Option<&'a Path>)> {
        let folders = self.0.iter().filter(|(_, it)| it.state == state);
        folders.map(|(node, it)| (*node, it.path.parent())).collect()
    }
}

pub fn names(states: &BTreeSet<StateId>) -> String {
    format!("{:?}", Vec::from_iter(states.iter().map(StateId::to_string)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder(state: StateId, restored_from: Option<StateId>, sequel: Option<Saved>) -> (SocketAddr, Folder) {
        let folder = Folder {
            path: state.to_string().into(),
            state,
            confirmed: true,
            is_scheduled: false,
            copies: 3,
            uncounted: Vec::new(),
            restored_from,
            earlier_origins: Vec::new(),
            sequel,
            unix_milliseconds: 0,
            contents: Err(String::new()),
        };
        (([127, 0, 0, 1], 1).into(), folder)
    }

    #[test]
    fn a_checkpoint_during_a_stop_is_no_successor_of_the_stops_but_what_follows_it_is() {
        let [stop, during, next]: [StateId; 3] =
            ["5000-000000000000000a-1-28", "5100-000000000000000a-1-33", "9000-000000000000000b-2-3"]
                .map(|name| name.parse().unwrap());
        let of_stop = |sequel| {
            let first = folder(stop, None, Some(Saved::Checkpoint(during)));
            Found(&[first, folder(during, None, sequel)]).of_stop(stop)
        };
        let sequels = [None, Some(Saved::NoTables), Some(Saved::Checkpoint(next))];
        assert_eq!(sequels.map(of_stop), [vec![during, stop], vec![], vec![]]);
        assert_eq!(Found(&[folder(during, None, None)]).of_stop(stop), [during, stop]);
        assert_eq!(Found(&[]).of_stop(stop), [stop]);
    }
}
