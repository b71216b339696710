//! C10: what the configuration store's value means for a node's own map, and the values that put the store right.

use super::arrangement::Map;
use super::configuration::{Configuration, Opened};
use super::lineage::{GivenUp, with};
use crate::model::ids::{CutNumber, Epoch};
use farline_verbs::rules::Rule;
use std::sync::Arc;

/// A leap is a multiple of this many epochs. Nobody proposes so many without any other node hearing of one.
pub(crate) const LEAP: u32 = 1024;

impl Opened {
    /// Whether its map is `other`, or has followed that.
    pub fn descends_from(&self, other: &Map) -> bool {
        *self.map == *other
            || (self.map.cluster == other.cluster
                && self.map.epoch > other.epoch
                && self.lineage.includes(other))
    }

    fn has_replaced(&self, cluster: u64) -> bool {
        self.lineage.given_up.iter().any(|it| it.cluster == cluster && !it.as_unused)
    }
}

/// What the configuration store's value means for a node that has a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bearing {
    /// It has that map, or one that has followed it.
    Follows,
    /// The node's cluster has been given up on purpose.
    GivesUp,
    /// It has gone back or been emptied, and holds nothing that is worth keeping.
    Lacks,
    /// It belongs to other nodes, which may hold records too.
    Rivals,
}

impl Configuration {
    pub(crate) fn bearing_on(&self, own: &Opened, has_had_tables: bool) -> Bearing {
        let given_up = self
            .given_up
            .iter()
            .rfind(|it| it.cluster == own.map.cluster && !(it.as_unused && has_had_tables));
        let is_known = |it: &GivenUp| it.cluster == own.map.cluster || it.is_among(&own.lineage.given_up);
        match (&self.opened, given_up) {
            (Some(stored), _) if stored.descends_from(&own.map) => Bearing::Follows,
            (Some(stored), _) if own.descends_from(&stored.map) => Bearing::Lacks,
            (Some(stored), _) if stored.map.cluster == own.map.cluster => Bearing::Rivals,
            (Some(stored), _) if own.has_replaced(stored.map.cluster) => Bearing::Lacks,
            (_, Some(it)) if own.map.epoch <= it.through => Bearing::GivesUp,
            (_, Some(_)) => Bearing::Rivals,
            (Some(_), None) if self.is_unused => Bearing::Lacks,
            (None, None) if self.given_up.last().is_none_or(is_known) => Bearing::Lacks,
            (_, None) => Bearing::Rivals,
        }
    }

    /// Whether a witness with the map `own` has to act on this value, although its cluster is healthy.
    pub fn calls_for(&self, own: &Opened) -> bool {
        self.bearing_on(own, true) != Bearing::Follows
            || self.is_in_doubt
            || !self.displaced.is_empty()
            || self.awaits_history()
    }

    /// The clusters that have been given up, with that of its map. Nothing of that one is released.
    pub(super) fn giving_up(&self, as_unused: bool) -> Vec<GivenUp> {
        match self.map() {
            Some(map) => {
                let (cluster, through, released) = (map.cluster, self.proposed, CutNumber(0));
                with(&self.given_up, GivenUp { cluster, through, as_unused, released })
            }
            None => self.given_up.clone(),
        }
    }

    /// The same with the map `own` in its place, and in doubt. No epoch up to `used` will be proposed.
    pub fn put_back(&self, own: &Arc<Opened>, used: Epoch) -> Configuration {
        let is_own_cluster = self.map().is_some_and(|map| map.cluster == own.map.cluster);
        // The nodes of a cluster that has never served hold nothing, and should join this one.
        let mut given_up = if self.is_unused { self.giving_up(true) } else { self.given_up.clone() };
        given_up.retain(|it| it.cluster != own.map.cluster && !it.is_among(&own.lineage.given_up));
        Configuration {
            proposed: self.proposed.max(used).max(own.map.epoch),
            opened: Some(Arc::clone(own)),
            is_for_restore: self.is_for_restore && is_own_cluster,
            history: if is_own_cluster { self.history.max(own.map.history) } else { own.map.history },
            is_in_doubt: Rule::C10.holds(),
            given_up: [&own.lineage.given_up[..], &given_up].concat(),
            ..Configuration::default()
        }
    }

    /// The same with its map taken for the last. Its epochs leap past any that the store may have forgotten, by a
    /// `random` amount, since it may have forgotten an earlier leap too.
    pub fn trusted(&self, random: u32) -> Configuration {
        let proposed = Epoch(self.proposed.0 + LEAP * (1 + random % 32));
        Configuration { proposed, is_in_doubt: false, ..self.clone() }
    }

    /// The same after an operator's word has abandoned any maps that its own does not descend from. The next map begins a
    /// history, which is later than any that the store knows of.
    pub fn parted(&self, random: u64) -> Configuration {
        let known = self.opened.iter().chain(&self.displaced).map(|it| it.map.history);
        let history = known.fold(self.history, Ord::max).next(random);
        Configuration { history, is_in_doubt: self.is_in_doubt, ..self.trusted((random >> 44) as u32) }
    }

    /// Whether a repair has begun a history that its map is not in yet.
    pub fn awaits_history(&self) -> bool {
        self.map().is_some_and(|map| map.history < self.history)
    }

    /// The same after an operator has said that the members which do not answer have ended.
    pub fn confirmed(&self, random: u64) -> Configuration {
        Configuration { is_in_doubt: false, ..self.parted(random) }
    }

    /// The same after an operator has chosen among its maps. A rival of the same cluster and history has to be told from
    /// that one, whereas another cluster's handles and checkpoints are refused anyway.
    pub fn keeping(&self, kept: &Arc<Opened>, random: u64) -> Configuration {
        let is_twin = |it: &&Arc<Opened>| *it != kept && it.map.cluster == kept.map.cluster;
        let twins = Vec::from_iter(self.opened.iter().chain(&self.displaced).filter(is_twin).cloned());
        let mut chosen =
            if self.opened.as_ref() == Some(kept) { self.clone() } else { self.put_back(kept, Epoch(0)) };
        if twins.iter().any(|it| it.map.history >= kept.map.history.max(chosen.history)) {
            chosen = Configuration { displaced: twins, ..chosen }.parted(random);
        }
        // P18: the others' disks may join it. Nodes that still serve must not take that for an order to end.
        let maps = self.opened.iter().chain(&self.displaced).map(|it| it.map.cluster);
        let lost =
            |cluster| GivenUp { cluster, through: Epoch(0), as_unused: false, released: CutNumber::END };
        let is_new = |it: &GivenUp| it.cluster != kept.map.cluster && !chosen.given_up.contains(it);
        chosen.given_up.splice(..0, Vec::from_iter(maps.map(lost).filter(is_new)));
        Configuration { displaced: Vec::new(), ..chosen }
    }

    /// The same with the map `own` among those that it has displaced, in place of any earlier map of those nodes.
    pub(crate) fn displacing(&self, own: &Arc<Opened>) -> Configuration {
        let mut displaced = self.displaced.clone();
        if !displaced.iter().any(|it| it.descends_from(&own.map)) {
            displaced.retain(|it| !own.descends_from(&it.map));
            displaced.push(Arc::clone(own));
        }
        Configuration { displaced, ..self.clone() }
    }

    /// What an operator should know of it, if anything is wrong.
    pub fn trouble(&self) -> Option<String> {
        if !self.displaced.is_empty() {
            let list = |it: &Arc<Opened>| {
                format!("{:?}", Vec::from_iter(it.map.members.iter().map(|it| it.address)))
            };
            let nodes = Vec::from_iter(self.displaced.iter().map(list)).join(" and of ");
            return Some(format!(
                "the configuration store went back or was emptied, and now names the nodes {:?} in place of \
                 {nodes}, whose records differ; the latter can survive no failure until `farline repair --keep` \
                 says whose records count",
                self.addresses()
            ));
        }
        self.is_in_doubt.then(|| {
            "the configuration store went back, was emptied or was restarted, and its map may not be the last; \
             no map can follow until the missing members answer, or `farline repair --confirm-ended` says that they \
             have ended"
                .into()
        })
    }
}
