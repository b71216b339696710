//! What the configuration store holds: the last map, how the epochs before it ended, and who is changing it.

use super::arrangement::{Map, Member};
use super::lineage::{Forgotten, GivenUp, Lineage};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, NodeId, ShardId};
use crate::model::job::Present;
use crate::model::metadata::Cut;
use crate::model::stop::{Bequest, Resumption, Will};
use crate::model::versions::Versions;
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

/// The events of a last cut are left out if they take more than this, since etcd limits a value to 1.5 MiB.
const EVENT_BYTES_MAX: usize = 256 << 10;
/// Once the endings have about so many entries in all, a cut names no more writers than this.
const ENDINGS_ENTRIES_MAX: usize = 64 << 10;
const WRITERS_PER_CUT_MIN: usize = 2048;

impl Cut {
    /// Whether the configuration store has room for its events. If not, the sequencer shows them to every active member
    /// before the cut can become the last of its epoch.
    pub(crate) fn fits_in_store(&self) -> bool {
        self.events.is_empty()
            || postcard::to_stdvec(&self.events).is_ok_and(|bytes| bytes.len() <= EVENT_BYTES_MAX)
    }
}

/// What a shard's new primary starts from, after an operator has given up the members that had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandIn {
    /// The part that it had copied, and the log since.
    PartialCopy,
    /// Nothing.
    Empty,
}

/// How an epoch ended (C2). If no member could lag in it, one that was away has the last cut's batches in its inboxes, and
/// learns here whether they happened. So that is kept under later maps of any size. Otherwise it needs only the log (E7).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// The epoch.
    pub epoch: Epoch,
    /// Its last cut, unless it made none, or members could lag.
    #[serde(with = "compact")]
    pub last: Option<Cut>,
    /// Whether its events are left out. A member that comes back is given the metadata that they add up to.
    pub is_abridged: bool,
    /// From the last cut that changed a record, to the last of all. That is a part of every shard's log.
    pub unchanged: Range<CutNumber>,
    /// The shards that were salvaged.
    pub stand_ins: Vec<(ShardId, StandIn)>,
}

impl Ending {
    /// If the `next` map has fewer than three machines, they may all crash. A member that trails then has
    /// nobody to get the metadata from, so only in that case are the events kept.
    pub(crate) fn new(epoch: Epoch, mut last: Option<Cut>, last_change: CutNumber, next: &Map) -> Ending {
        let abridged =
            last.as_mut().filter(|cut| !cut.events.is_empty() && (next.makes_cuts() || !cut.fits_in_store()));
        let is_abridged = abridged.map(|cut| cut.events.clear()).is_some();
        Ending { epoch, last, is_abridged, unchanged: last_change..next.began, stand_ins: Vec::new() }
    }

    /// Its last cut, if that changed no record.
    pub(crate) fn empty_cut(&self) -> Option<&Cut> {
        self.last.as_ref().filter(|cut| cut.advances.is_empty())
    }
}

/// A map that the configuration store has recorded, with all that a member needs in order to adopt it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The map.
    pub map: Arc<Map>,
    /// The ends of the epoch before it, and of those that a trailing member may have missed, oldest first.
    pub endings: Vec<Ending>,
    /// What came before it.
    pub lineage: Lineage,
}

impl Opened {
    /// A map that has followed no other.
    pub fn first(map: Arc<Map>) -> Opened {
        Opened { map, endings: Vec::new(), lineage: Lineage::default() }
    }

    /// What is recorded when `map` follows this one.
    pub(crate) fn followed_by(&self, map: Map, ending: Ending) -> Opened {
        let trailing = || map.standings.iter().flat_map(|standing| &standing.trailing);
        let is_awaited = |old: &&Ending| trailing().any(|trailing| trailing.epochs.contains(&old.epoch));
        let endings = self.endings.iter().filter(is_awaited).cloned().chain([ending]).collect();
        Opened { map: Arc::new(map), endings, lineage: self.lineage.and(&self.map) }
    }

    /// How many writers one cut of this epoch may name, since any may be its last.
    pub(crate) fn room_for_a_cut(&self) -> usize {
        let kept = self.endings.iter().flat_map(|ending| &ending.last);
        ENDINGS_ENTRIES_MAX.saturating_sub(kept.map(Cut::entries).sum()).max(WRITERS_PER_CUT_MIN)
    }

    /// The epoch of the map before this one.
    pub(crate) fn previous_epoch(&self) -> Epoch {
        self.endings.last().map_or(Epoch(0), |ending| ending.epoch)
    }
}

/// The configuration store's value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Configuration {
    /// The nodes that wait for the first map.
    pub founders: Vec<Member>,
    /// The last epoch that was proposed. It rises even if the cluster is bootstrapped anew.
    pub proposed: Epoch,
    /// Who proposed it.
    pub coordinator: NodeId,
    /// How many machines would be active under it. It matters only between the two sides of a partition.
    pub proposed_machines: usize,
    /// The last map that was opened.
    pub opened: Option<Arc<Opened>>,
    /// Whether the cluster of that map has never served. It creates no table before it has recorded otherwise, so
    /// a swap that clears such a map loses nothing.
    pub is_unused: bool,
    /// Whether the cluster is founded for a restore. Its first tables must then be the restore's.
    pub is_for_restore: bool,
    /// P22: whether an empty cluster may be founded. That lasts until one has served.
    #[serde(default)]
    pub may_found: bool,
    /// P22: when each part of the store had begun to run, if that permit holds only while they run on. A snapshot has it too.
    #[serde(default)]
    pub permitted_in: BTreeMap<String, String>,
    /// What the cluster before this one has left, if a stop ended it.
    pub stopped: Option<Bequest>,
    /// What the last attempt at a stop of this cluster would leave.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub will: Option<Will>,
    /// The state in which the last restore of this cluster began, and its checkpoint. The disks may have no room to note that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<Present>,
    /// The last try at bringing that back unasked.
    pub resumption: Option<Resumption>,
    /// The last few clusters that were given up on purpose. Nothing else makes a node forget its own (C10).
    pub given_up: Vec<GivenUp>,
    /// The earlier ones that the map's cluster has come of.
    #[serde(default)]
    pub forgotten: Option<Forgotten>,
    /// Whether a node has put the map back after the store had lost it. It may then not be the last, so none may follow.
    pub is_in_doubt: bool,
    /// The history that the last repair has begun. Every map from then on is in it, even if the cluster is bootstrapped anew.
    pub history: History,
    /// The map of each set of nodes that has found the store taken by another cluster, or by a rival map of its own.
    pub displaced: Vec<Arc<Opened>>,
    /// Where nodes wait for the cluster to come back from its disks, if nothing else here leads to them (P10).
    #[serde(default)]
    pub returning: Vec<SocketAddr>,
    /// P20: the build that has written the store, if this only [stands for](Self::from_stored_or_abandoned) its map. Its
    /// nodes may still run, so nothing but a recovery may write over that.
    #[serde(skip)]
    pub other_build: Option<Versions>,
}

impl Configuration {
    /// The last map that was opened.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.opened.as_ref().map(|opened| &opened.map)
    }

    /// The same with one more founder, who takes the place of any earlier process at its address.
    pub(crate) fn with_founder(&self, founder: &Member) -> Configuration {
        let mut configuration = self.clone();
        configuration.add_founder(founder);
        configuration
    }

    pub(crate) fn add_founder(&mut self, founder: &Member) {
        self.founders.retain(|other| other.address != founder.address);
        self.founders.push(founder.clone());
    }

    /// P22: that of a store in which the first cluster is to be founded.
    pub fn for_founding() -> Configuration {
        Configuration { may_found: true, ..Configuration::default() }
    }

    /// P22: lets the nodes found an empty cluster, whatever logs were awaited. Those are not released. The founders enter
    /// themselves anew, and the last draws the map.
    pub fn permit_founding(&mut self) {
        self.permitted_in.clear();
        if self.opened.is_none() && !std::mem::replace(&mut self.may_found, true) {
            self.founders.clear();
            self.stopped.iter_mut().for_each(|it| (it.is_in_log, it.cluster) = (false, None));
        }
    }

    /// P22: the lives of the store's parts that must have gone on, if the `next` value is to take this one's place.
    pub fn lives_needed_for(&self, next: &Configuration) -> Option<&BTreeMap<String, String>> {
        let founds = self.opened.is_none() && next.opened.is_some() && next.is_unused && !next.is_in_doubt;
        Some(&self.permitted_in).filter(|it| founds && !it.is_empty() && Rule::P22.holds())
    }

    /// P22: the same in a store that has been started anew, and so may have forgotten that its permit was spent.
    pub fn without_permit(&self) -> Configuration {
        Configuration { may_found: false, permitted_in: BTreeMap::new(), ..self.clone() }
    }

    /// The same with no map, and with its cluster given up. No log is released for that, and no cluster may be founded.
    pub(super) fn without_map(&self) -> Configuration {
        Configuration {
            founders: Vec::new(),
            opened: None,
            stopped: None,
            will: None,
            restored: None,
            resumption: None,
            given_up: self.giving_up(false),
            forgotten: None,
            is_in_doubt: false,
            returning: Vec::new(),
            history: self.map().map_or(self.history, |map| map.history.max(self.history)),
            ..self.without_permit()
        }
    }

    /// The same with no map and with every log released, so that the nodes begin again.
    pub fn cleared(&self) -> Configuration {
        let mut cleared = Configuration { may_found: true, ..self.without_map() };
        cleared.given_up.iter_mut().for_each(|it| it.released = CutNumber::END);
        cleared
    }

    /// The same, once a stop has ended the nodes.
    pub fn left_by(&self, Will { bequest, is_for_restore, permitted_in, .. }: Will) -> Configuration {
        let rest = if bequest.is_in_log { self.without_map() } else { self.cleared() };
        Configuration { stopped: Some(bequest), is_for_restore, permitted_in, ..rest }
    }

    /// The will of a stop that has ended the nodes of its map, and has yet to clear that.
    pub fn final_will(&self) -> Option<&Will> {
        let map = self.map().filter(|_| !self.is_in_doubt)?;
        self.will
            .as_ref()
            .filter(|it| it.is_final && (it.origin.cluster, it.origin.history) == (map.cluster, map.history))
    }

    /// The same, where no operator has asked for it, since the cluster seems never to have had a table.
    pub(crate) fn cleared_as_unused(&self) -> Configuration {
        let (given_up, stopped) = (self.giving_up(true), self.stopped.clone());
        let permitted_in = self.permitted_in.clone();
        Configuration { may_found: true, permitted_in, given_up, stopped, ..self.without_map() }
    }

    /// P22: whether the founders may become a cluster.
    pub fn is_open_to_founders(&self) -> bool {
        self.opened.is_none() && (self.may_found || !Rule::P22.holds())
    }

    /// Makes the founders the members of a new cluster, if it [is open](Self::is_open_to_founders) to them. The number of
    /// that is drawn by the caller.
    pub fn open_first_map(&mut self, cluster: u64) {
        if !self.is_open_to_founders() {
            return;
        }
        self.proposed = self.proposed.next();
        let founders = std::mem::take(&mut self.founders);
        let map = match self.stopped.as_ref().and_then(|it| it.shards) {
            Some(shards) => Map::first_with_shards(cluster, self.proposed, shards, founders),
            None => Map::first(cluster, self.proposed, founders),
        };
        let map = Map { history: self.history, ..map };
        let lineage = Lineage::after(&self.given_up);
        self.opened = Some(Arc::new(Opened { lineage, ..Opened::first(Arc::new(map)) }));
        self.is_unused = true;
    }

    /// Where a newcomer can ask about the cluster.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.map().iter().flat_map(|map| &map.members).map(|member| member.address).collect()
    }
}

/// A cut may name thousands of writers, which in JSON would take eight times the room.
mod compact {
    use super::Cut;
    use base64::Engine;
    use base64::prelude::BASE64_STANDARD;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(cut: &Option<Cut>, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return cut.serialize(serializer);
        }
        BASE64_STANDARD.encode(postcard::to_stdvec(cut).map_err(ser::Error::custom)?).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Cut>, D::Error> {
        if !deserializer.is_human_readable() {
            return Option::deserialize(deserializer);
        }
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        postcard::from_bytes(&bytes).map_err(de::Error::custom)
    }
}
