//! What the reader, the writer and the RPCs of one client all work with.

use super::done::DoneQueue;
use super::operation::{Counters, Failure};
use crate::Time;
use crate::map::Map;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::rescued::Rescued;
use crate::model::stages::StageTimes;
use crate::model::table::Place;
use crate::timing::VIEW_STALE_AFTER;
use crate::wire::message::{self, ClientMetadata, Request};
use crate::wire::passing::Call;
use crate::wire::snapshot::Snapshot;
use crate::wire::tags;
use farline_verbs::{Outbox, PATH_CHANGE_MAX, Peer, Tag};

/// What the tags of an engine's requests and RPCs say they are for.
pub mod purpose {
    pub const DESCRIBE: u8 = 1;
    pub const ASK: u8 = 2;
    pub const ROUND: u8 = 3;
    pub const PIN: u8 = 4;
    pub const JOIN: u8 = 5;
    pub const BATCH: u8 = 6;
    pub const ACKNOWLEDGEMENT: u8 = 7;
    /// Not in any tag, but counted in the same way.
    pub const REQUEST_ID: u8 = 8;
    pub const COMPLAINT: u8 = 9;
    pub const HIDDEN_PAUSE: u8 = 10;
    pub const PARTING: u8 = 11;
    pub const CLOCK: u8 = 12;
    pub const NAMES: u8 = 13;
    pub const VIGIL: u8 = 14;
    pub const OUTAGE: u8 = 15;
    pub const RECALL: u8 = 16;
}

/// The cluster as this client knows it.
#[derive(Debug)]
pub struct View {
    pub metadata: ClientMetadata,
    /// The agent of each member.
    pub peers: Vec<Peer>,
    /// A direct queue to a member on this client's machine. Reads keep to `peers`, since a round whose
    /// first request came early would find an older state, and have to go back for it more often.
    pub local_node: Option<Peer>,
    pub local_member: Option<MemberIndex>,
    pub is_large: bool,
    /// See [`Map::laggards_max`].
    pub laggards_max: usize,
    /// See [`Map::lagging_max`].
    pub lagging_max: usize,
    pub takes_updates: bool,
    pub has_closed_shards: bool,
    /// Whether any table has lost records.
    pub has_losses: bool,
}

impl View {
    pub fn map(&self) -> &Map {
        &self.metadata.map
    }

    pub fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }

    pub fn sequencer(&self) -> Peer {
        self.peer(self.map().sequencer())
    }

    /// Why an operation on these records can never succeed, if their table is gone or one of them is lost.
    #[inline]
    pub fn unusable(&self, places: impl Iterator<Item = Place>) -> Option<Failure> {
        let mut last = None;
        let mut unchecked =
            places.filter(|place| last.replace(place.table) != Some(place.table) || self.has_losses);
        unchecked.find_map(|place| {
            let Some(entry) = self.metadata.table(place.table) else {
                return Some(Failure::NoSuchTable(place.table));
            };
            let is_lost = self.has_losses && self.metadata.losses().is_lost(place);
            is_lost.then(|| Failure::Lost(place.table, entry.shape.occupant(place.offset).1))
        })
    }

    /// Whether the tables of these records are part of that state. One that came later would read as zeros.
    pub fn had_tables_at(&self, at: Snapshot, places: &[Place]) -> bool {
        let runs = places.chunk_by(|one, next| one.table == next.table);
        let mut entries = runs.filter_map(|run| self.metadata.table(run[0].table));
        (at.cluster, at.history) == (self.map().cluster, self.map().history)
            && entries.all(|entry| entry.since <= at.cut)
    }
}

/// What the parts of an engine all use.
#[derive(Debug)]
pub struct Shared {
    pub now: Time,
    pub wake: Time,
    /// While looking at deadlines: those up to this one have passed.
    pub passed: Time,
    pub random: fastrand::Rng,
    pub serials: tags::Serials,
    pub done: DoneQueue,
    pub counters: Counters,
    pub stage_times: StageTimes,
    /// Set by whoever has a reason to think that the view is out of date.
    pub is_view_stale: bool,
    /// Until when it counts as stuck, since something has waited for longer than it takes to find a way round a link.
    pub stuck_until: Time,
    /// Whether its node has failed to pass a call on in this epoch.
    pub calls_directly: bool,
    /// The last thing that went wrong, to explain a timeout.
    pub trouble: String,
    /// Why the cluster cannot go on, if a node has said that it cannot. It explains more.
    pub obstacle: Option<String>,
    /// The names that complete the descriptions which come.
    pub rescued: Rescued,
    /// P15: no later cut has changed anything that this client has read, or has been told of.
    pub seen: CutNumber,
}

impl Shared {
    #[inline]
    pub fn see(&mut self, cut: CutNumber) {
        self.seen = self.seen.max(cut);
    }

    /// Something has waited for members `since` then.
    pub fn note_wait(&mut self, since: Time) {
        self.is_view_stale |= self.now > since + VIEW_STALE_AFTER;
        if self.now > since + PATH_CHANGE_MAX {
            self.stuck_until = self.now + PATH_CHANGE_MAX;
        }
    }

    /// Sends a call to a member. In a large cluster, the node on this machine passes it on.
    pub fn call(&self, view: &View, outbox: &mut Outbox, to: MemberIndex, tag: Tag, call: Call) {
        let map = (view.map().cluster, view.map().epoch);
        match view
            .local_node
            .filter(|_| view.is_large && !self.calls_directly && view.local_member != Some(to))
        {
            Some(node) => outbox.rpc(node, tag, &message::encode(&Request::PassOn { map, to, call })),
            None => outbox.rpc(view.peer(to), tag, &message::encode(&Request::from(call))),
        }
    }

    /// Whether `moment` has come. If not, the engine asks to be driven then.
    pub fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
        moment <= self.now
    }
}
