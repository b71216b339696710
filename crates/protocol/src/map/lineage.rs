//! C10: what a map descends from, so that a node can tell a store that has moved on from one that has gone back.
//!
//! Epochs alone cannot. A store that was restored or emptied counts some of them again, and may come to hold a map of
//! another cluster, or of another history of this one.

use super::arrangement::Map;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::receipt::{Receipt, Stake};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use twox_hash::XxHash3_64;

/// So many maps are remembered, and so many clusters. An earlier map is taken for an ancestor by its epoch alone.
const ANCESTORS_MAX: usize = 32;

/// A cluster that has been given up on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUp {
    /// Its number.
    pub cluster: u64,
    /// The last epoch that had been proposed. Whoever gave it up knew of no later map.
    pub through: Epoch,
    /// Whether that was no operator, but a node which took it to have no tables. An old value may have said so wrongly.
    pub as_unused: bool,
    /// P18: how much of it the disks may give up. That is what a recovery has kept, or all of it after a forced restore or a
    /// stop that needs no logs.
    #[serde(default = "all_cuts")]
    pub released: CutNumber,
}

fn all_cuts() -> CutNumber {
    CutNumber::END
}

impl GivenUp {
    /// Whether both tell of one act. More of the cluster may have been released since.
    pub(super) fn is_among(&self, others: &[GivenUp]) -> bool {
        others.iter().any(|it| *self == GivenUp { released: self.released, ..*it })
    }

    pub(super) fn released(&self) -> Stake {
        Stake { cluster: self.cluster, cut: if self.as_unused { CutNumber(0) } else { self.released } }
    }
}

/// The ancestors that a cluster contains, and that are too old to be listed as given up. Its receipts still name them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    /// The first number of their line.
    origin: u64,
    cuts: Range<CutNumber>,
}

impl Forgotten {
    /// Those of a cluster that has come back with all that the `last` receipt contains.
    pub(super) fn of(last: &Receipt, given_up: &[GivenUp]) -> Option<Forgotten> {
        let is_listed = |cluster| given_up.iter().any(|it| it.cluster == cluster);
        let unlisted =
            last.line().filter(|&(origin, kept)| kept > CutNumber(0) && !is_listed(origin.cluster));
        let spans = unlisted.map(|(origin, kept)| origin.history.first_cut()..kept.next());
        Some(Forgotten { origin: last.origin, cuts: spans.reduce(|all, it| all.start..it.end)? })
    }

    /// P18: whether a log of the line that began with `origin` stands only for their cuts. Its label can then tell whether those
    /// were kept.
    pub(crate) fn spans(&self, origin: u64, stakes: &[Stake]) -> bool {
        self.origin == origin && stakes.iter().all(|it| self.cuts.contains(&it.cut))
    }
}

/// What came before a map, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The clusters that were given up before this one was founded.
    pub(super) given_up: Vec<GivenUp>,
    /// The epoch and the digest of each map.
    maps: Vec<(Epoch, u32)>,
}

pub(super) fn digest(value: &impl Serialize) -> u64 {
    XxHash3_64::oneshot(&postcard::to_stdvec(value).expect("a map is plain data"))
}

impl Map {
    pub(crate) fn digest(&self) -> u64 {
        digest(self)
    }
}

fn name(map: &Map) -> (Epoch, u32) {
    (map.epoch, map.digest() as u32)
}

/// The `earlier` ones that there is room for, and the `last`.
pub(super) fn with<T: Copy>(earlier: &[T], last: T) -> Vec<T> {
    earlier[earlier.len().saturating_sub(ANCESTORS_MAX - 1)..].iter().copied().chain([last]).collect()
}

impl Lineage {
    /// That of a first map.
    pub(super) fn after(given_up: &[GivenUp]) -> Lineage {
        Lineage { given_up: given_up.to_vec(), maps: Vec::new() }
    }

    /// P18: what the cluster has released of those before it.
    pub(crate) fn released(&self) -> impl Iterator<Item = Stake> {
        self.given_up.iter().map(GivenUp::released)
    }

    /// That of the map which follows `map`.
    pub(super) fn and(&self, map: &Map) -> Lineage {
        Lineage { given_up: self.given_up.clone(), maps: with(&self.maps, name(map)) }
    }

    /// Whether an earlier map of the same cluster is among these.
    pub(super) fn includes(&self, map: &Map) -> bool {
        self.maps.first().is_none_or(|oldest| map.epoch < oldest.0) || self.maps.contains(&name(map))
    }
}
