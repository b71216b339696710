//! What all the parts of a node share: its settings, its clock, its place in the map, and what it asks of its host.

use crate::Time;
use crate::map::{Configuration, Map, Member};
use crate::model::activity::Totals;
use crate::model::ids::{JobId, MemberIndex, ShardId};
use crate::model::job::{Job, ScanCommand};
use crate::node::busiest::Busiest;
use crate::node::scan::Scan;
use crate::wire::message::{self, Effort, MetadataVersion, Response};
use crate::wire::tags;
use farline_verbs::{Outbox, Peer, Region};
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// What the tags of a node's requests and calls say they are for.
pub mod purpose {
    pub const CUT: u8 = 1;
    pub const POST: u8 = 2;
    pub const LOCK: u8 = 3;
    pub const IMAGES: u8 = 4;
    pub const STREAM: u8 = 5;
    pub const PROBE: u8 = 6;
    pub const PROPOSAL: u8 = 7;
    pub const INHERIT: u8 = 8;
    pub const ANNOUNCE: u8 = 9;
}

/// The host's name for a call that waits for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RpcId(pub u64);

/// What a node needs its host to do, besides carrying its outbox.
#[derive(Debug)]
pub enum Effect {
    /// Answer a call.
    Response(RpcId, Vec<u64>),
    /// Answer a call with the host's own [`Report`](crate::wire::message::Report).
    Report(RpcId),
    /// Read the configuration store, and tell [`Node::config_store_holds`] what it holds.
    ReadConfiguration,
    /// Replace what was last read from the configuration store, unless it has changed. Then as `ReadConfiguration`.
    SwapConfiguration(Box<Configuration>),
    /// Back this range with real memory, without holding the node up.
    Prefault(Arc<Region>, Range<u64>),
    /// Give this memory back, without holding the node up.
    Release(Arc<Region>),
    /// Take a scan on another thread, as a job; or note why this node cannot.
    Scan(ScanCommand, Result<Box<Scan>, String>),
    /// Answer a [`Request::Job`].
    Job(RpcId, JobId, Option<Job>),
    /// The node has been drained, and its process may end.
    Exit,
}

/// Runs tasks that have nothing to do with each other, on whatever threads the host has.
pub trait ThreadPool: std::fmt::Debug + Send + Sync {
    /// Returns when all have finished.
    fn run(&self, tasks: &mut dyn Iterator<Item = Box<dyn FnOnce() + Send + '_>>);
}

/// What a node is started with.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many nodes the first map waits for.
    pub founders: usize,
    /// The room for every older version, which sets how long an ordinary read may take.
    pub recent_history_bytes: u64,
    /// The room for the older versions of pinned snapshots, which sets how long a snapshot lasts.
    pub pinned_history_bytes: u64,
    /// How many records the node changes, or fetches for a rebuild, before it looks up.
    pub apply_step_records: usize,
    /// Into how many lanes the applier divides the records.
    pub applier_lanes: usize,
    /// Who runs the lanes of a large cut side by side. With none, they run one after another.
    pub thread_pool: Option<Arc<dyn ThreadPool>>,
}

impl Settings {
    /// The sizes that the ring of kept versions may have.
    pub const HISTORY_BYTES: RangeInclusive<u64> = 256 << 10..=128 << 30;

    /// With this much room for kept versions, and a quarter as much again for recent ones.
    #[must_use]
    pub fn with_history(self, bytes: u64) -> Settings {
        Settings { pinned_history_bytes: bytes, recent_history_bytes: bytes / 4, ..self }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            founders: 5,
            recent_history_bytes: 128 << 20,
            pinned_history_bytes: 512 << 20,
            apply_step_records: 1 << 13,
            applier_lanes: 1,
            thread_pool: None,
        }
    }
}

/// What the parts of a node all use.
#[derive(Debug)]
pub struct Shared {
    pub me: Member,
    pub now: Time,
    pub wake: Time,
    pub random: fastrand::Rng,
    pub serials: tags::Serials,
    pub effects: VecDeque<Effect>,
    /// The description that the asker holds, for each order that waits for its answer and named one.
    pub held_versions: BTreeMap<RpcId, MetadataVersion>,
    /// Whether the host is still busy with an [`Effect::Prefault`].
    pub prefaulting: bool,
    pub effort: Effort,
    pub totals: Totals,
    pub hottest: Busiest,
    pub most_contended: Busiest,
}

impl Shared {
    /// Whether `moment` has come. If not, the node asks to be driven then.
    pub fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
        moment <= self.now
    }

    pub fn respond(&mut self, rpc: RpcId, response: &Response) {
        let abridged = self.held_versions.remove(&rpc).and_then(|held| response.abridged(held));
        self.effects.push_back(Effect::Response(rpc, message::encode(abridged.as_ref().unwrap_or(response))));
    }
}

/// What one map makes of this node: which member it is, and so which shards it holds and leads.
#[derive(Debug)]
pub struct Role {
    pub map: Arc<Map>,
    pub me: MemberIndex,
    pub peers: Vec<Peer>,
    /// What the map says, worked out once.
    pub takes_updates: bool,
    pub is_rebuilding: bool,
    pub shard_count: u64,
}

impl Role {
    pub fn new(map: Arc<Map>, me: MemberIndex, outbox: &mut Outbox) -> Role {
        let peers = map.members.iter().map(|member| outbox.peer(member.address)).collect();
        let (takes_updates, is_rebuilding) = (map.takes_updates(), map.is_rebuilding());
        Role { takes_updates, is_rebuilding, shard_count: map.shards_of(me).count() as u64, map, me, peers }
    }

    /// Whether this node is rebuilding `shard`.
    #[inline]
    pub fn is_being_sent(&self, shard: ShardId) -> bool {
        self.is_rebuilding && self.map.rebuilding_replicas(shard).contains(&self.me)
    }

    pub fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }
}
