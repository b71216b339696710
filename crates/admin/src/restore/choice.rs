//! Which checkpoint a restore takes if none is named.
//!
//! Only a stop proves which is the last, since a checkpoint can be confirmed while the configuration store is away, and on
//! disks that are now away too. An operator may settle for the newest in reach, unless something shows that it is not meant.

use crate::resume::is_untouched;
use crate::surveyed;
use farline::{Error, Result};
use farline_config::ConfigStore;
use farline_protocol::model::job::{Folder, Present, RestoreCommand, Saved, StateId};
use farline_protocol::wire::message::ClientMetadata;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

/// In place of a checkpoint's name, this asks for the newest that the nodes find.
pub const NEWEST: &str = "newest";

/// What the configuration store knows.
#[derive(Clone, Copy, Default)]
pub struct Known {
    saved: Option<Saved>,
    /// Its clusters that may have confirmed a checkpoint while it was away. A stop would have made up for that.
    clusters: [Option<u64>; 2],
    /// The checkpoint of the stop that came before its present cluster.
    stop: Option<StateId>,
    /// Whether that cluster is seen to have had no table of its own, so that nothing can have come after the stop.
    is_stop_last: bool,
}

impl Known {
    /// `serving` describes the cluster, if it serves.
    pub fn read(store: &mut ConfigStore, serving: Option<&ClientMetadata>) -> Known {
        let stored = super::read_configuration(store).map(|(_, it)| it).unwrap_or_default();
        let forerunner = surveyed::forerunner(&stored).filter(|_| stored.stopped.is_none());
        let stop = stored.stopped.as_ref().and_then(|it| it.checkpoint.as_ref()?.parse().ok());
        let clusters = [stored.map().map(|map| map.cluster), forerunner];
        let is_stop_last = serving.is_some_and(|it| {
            let is_unfinished =
                it.tables.iter().all(|it| RestoreCommand::attempt_of(&it.spec.name).is_some());
            clusters[0] == Some(it.map.cluster)
                && (is_untouched(it) || (is_unfinished && !it.tables.is_empty()))
        });
        Known { saved: stored.saved, clusters, stop, is_stop_last }
    }

    /// The checkpoints that are proven to have the last records, newest first.
    pub fn proven(self, found: Found) -> Vec<StateId> {
        self.stop.filter(|_| self.is_stop_last).map_or(Vec::new(), |stop| found.of_stop(stop))
    }

    /// Whether `state` is of one of its clusters, and its record is from before that cluster.
    fn has_missed(self, state: StateId) -> bool {
        self.clusters.into_iter().flatten().any(|it| state.is_of_cluster(it))
            && !matches!(self.saved, Some(Saved::Checkpoint(it)) if it > state || it.is_of_cluster(state.history))
    }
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

    /// Whether the two are of one cluster, or of clusters that were restored from one another or from the same.
    fn are_related(self, one: StateId, other: StateId) -> bool {
        let [ones, others] = [one, other].map(|it| Vec::from_iter(self.origins(it).into_iter().chain([it])));
        ones.iter().any(|one| others.iter().any(|other| one.is_of_cluster(other.history)))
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

    /// Whether `later` is of a cluster that went on from `earlier`, on most of that one's disks that are left. A trial with
    /// a copy has other disks. If `earlier` is of a `stop`, the next cluster may also have gone back to a state before it.
    fn has_replaced(self, later: StateId, earlier: StateId, stop: Option<StateId>) -> bool {
        let (old, new) = (self.disks(earlier), self.disks(later));
        let has_its_disks = 2 * old.intersection(&new).count() > old.len();
        let is_in_its_place = if self.has_come_of(later, earlier) {
            has_its_disks || old.is_empty()
        } else {
            has_its_disks && stop == Some(earlier) && self.are_related(later, earlier)
        };
        earlier < later && !later.is_of_cluster(earlier.history) && is_in_its_place
    }

    fn has_come_of(self, later: StateId, earlier: StateId) -> bool {
        later.has_come_of(earlier, &self.origins(later))
    }

    /// Never one that another has come of. Among the rest the names tell, since each ranks after all that were on its
    /// nodes' disks. Earlier builds named a checkpoint by the clock alone.
    fn newest(self, eligible: &BTreeSet<StateId>) -> Option<StateId> {
        let origin = |state| self.0.iter().find_map(|(_, it)| it.restored_from.filter(|_| it.state == state));
        let origins = Vec::from_iter(eligible.iter().map(|&state| (state, origin(state))));
        let is_last = |state: StateId| !origins.iter().any(|&(later, origin)| state.precedes(later, origin));
        eligible.iter().copied().max_by_key(|&state| (is_last(state), state))
    }

    /// The newest of `eligible`. `present` is the state of the cluster, if it has one.
    pub fn choose(
        self,
        eligible: &BTreeSet<StateId>,
        known: Known,
        present: Option<Present>,
        is_for_one_table: bool,
    ) -> Result<StateId> {
        let newest = self
            .newest(eligible)
            .ok_or_else(|| Error::Failed("no node has a confirmed checkpoint".into()))?;
        let confirmed = self.confirmed();
        let last = self.newest(&confirmed);
        // A store that has been restored from a snapshot may not even know the cluster.
        let is_news = |&it: &StateId| {
            known.has_missed(it)
                || matches!(known.saved, Some(Saved::Checkpoint(old)) if self.has_replaced(it, old, known.stop))
        };
        let recorded = last.filter(is_news).map(Saved::Checkpoint).or(known.saved);
        // The store may be new or have gone back, but a folder may know that it is not the last.
        let notes = self.0.iter().filter(|(_, it)| Some(it.state) == last).filter_map(|(_, it)| it.sequel);
        // An operator who has restored that folder into this very cluster has chosen to do without what came before.
        let restored = present.filter(|it| it.restored_from == last).map(|it| it.state.history);
        let notes = notes.filter(|note| {
            restored.is_none_or(|history| matches!(note, Saved::Checkpoint(it) if it.history == history))
        });
        let is_found = |state| confirmed.iter().any(|&it| it == state || self.has_come_of(it, state));
        let is_absent = |&it: &Saved| !matches!(it, Saved::Checkpoint(state) if is_found(state));
        // A table that was dropped is just what the restore of one table is for.
        let counts = |&it: &Saved| !is_for_one_table || it != Saved::NoTables;
        let absent = recorded.into_iter().chain(notes).filter(counts).find(is_absent);
        let saved = absent.or(recorded.filter(counts));
        let advice = format!(
            "say which you want (--checkpoint); the nodes have found {}, and `farline checkpoint list` shows their tables",
            names(&confirmed)
        );
        if let Some(Saved::Checkpoint(last)) = saved
            && !is_found(last)
        {
            return Err(Error::Failed(format!(
                "no node has {last}, the last confirmed checkpoint, so nothing was restored: mount its disks, start their \
                 nodes, or name copies of them (--from); to do without it, {advice}"
            )));
        }
        match self.doubt(newest, eligible, saved) {
            Some(doubt) => Err(Error::Invalid(format!("the newest checkpoint, {newest}, {doubt}: {advice}"))),
            None => Ok(newest),
        }
    }

    fn doubt(self, newest: StateId, eligible: &BTreeSet<StateId>, saved: Option<Saved>) -> Option<String> {
        let stranger = || {
            let mut strangers = eligible.iter().rev().filter(|&&it| !self.are_related(it, newest));
            strangers.find(|&&it| !self.share_a_disk(it, newest))
        };
        // The newest that has some table may be from before this cluster.
        let is_forerunner_of =
            |last| self.has_come_of(last, newest) || (newest < last && self.share_a_disk(last, newest));
        match saved {
            Some(Saved::NoTables) => {
                Some("may be from before a stop with no tables, so its own may have been dropped before the cluster was stopped".into())
            }
            Some(Saved::Checkpoint(last))
                if !newest.is_of_cluster(last.history) && !is_forerunner_of(last) =>
            {
                Some(format!("is of another cluster than {last}, the last that the configuration store knows of"))
            }
            None if let Some(other) = stranger() => {
                Some(format!("is of another cluster and other disks than {other}"))
            }
            _ => self.rival(newest, eligible).map(|rival| {
                format!("was taken unasked, of a cluster that had begun empty without restoring {rival}")
            }),
        }
    }

    /// Only then has the later of two clusters taken the other's place.
    fn share_a_disk(self, one: StateId, other: StateId) -> bool {
        !self.disks(one).is_disjoint(&self.disks(other))
    }

    fn disks(self, state: StateId) -> BTreeSet<(SocketAddr, Option<&'a Path>)> {
        let folders = self.0.iter().filter(|(_, it)| it.state == state);
        folders.map(|(node, it)| (*node, it.path.parent())).collect()
    }

    /// The checkpoint that `newest` would displace without anybody's having chosen so: nobody has restored one into its
    /// cluster, nor asked for one of it.
    fn rival(self, newest: StateId, eligible: &BTreeSet<StateId>) -> Option<StateId> {
        let mut own = self.0.iter().filter(|(_, it)| it.confirmed && it.state.history == newest.history);
        let is_unchosen = own.all(|(_, it)| it.is_scheduled && it.restored_from.is_none());
        eligible.iter().copied().filter(|other| is_unchosen && other.history != newest.history).max()
    }
}

/// The refusal of a restore that names nothing, though nothing is [proven](Known::proven).
pub fn unproven(newest: StateId, confirmed: &BTreeSet<StateId>) -> Error {
    Error::Invalid(format!(
        "nothing proves that {newest} is the last checkpoint, since no stop has left it to this cluster, and a later one may be \
         on disks that are away: if none is, say `--checkpoint {NEWEST}`, or else name one; the nodes have found {}, and \
         `farline checkpoint list` shows their tables",
        names(confirmed)
    ))
}

pub fn names(states: &BTreeSet<StateId>) -> String {
    format!("{:?}", Vec::from_iter(states.iter().map(StateId::to_string)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epochs leap in a repair, but the cuts go on from those of the members that are kept.
    #[test]
    fn a_checkpoint_of_a_history_that_a_repair_has_abandoned_is_not_the_newest_for_its_many_cuts() {
        let [abandoned, kept]: [StateId; 2] =
            ["5000-000000000000000a-3-300", "9000-000000000000000a-2050-40"]
                .map(|name| name.parse().unwrap());
        assert_eq!(Found(&[]).newest(&[abandoned, kept].into()), Some(kept));
        assert!(!Found(&[]).has_come_of(abandoned, kept));
    }

    fn folder(state: StateId, restored_from: Option<StateId>, sequel: Option<Saved>) -> (SocketAddr, Folder) {
        let folder = Folder {
            path: state.to_string().into(),
            is_in_others: false,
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
    fn a_checkpoint_that_an_earlier_build_named_by_a_fast_clock_yields_to_its_descendant() {
        let [first, second]: [StateId; 2] =
            ["9000-000000000000000a-1-70", "5000-000000000000000b-1-3"].map(|name| name.parse().unwrap());
        assert_eq!(Found(&[folder(second, Some(first), None)]).newest(&[first, second].into()), Some(second));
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
