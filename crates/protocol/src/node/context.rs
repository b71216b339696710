//! What all the parts of a node share: its settings, its clock, its place in the map, and what it asks of its host.

use crate::Time;
use crate::map::{Configuration, Map, Member, Placement, Predecessor};
use crate::model::activity::Totals;
use crate::model::ids::{Epoch, JobId, MemberIndex, NodeId, ShardId};
use crate::model::job::{Job, ScanCommand};
use crate::model::limits::WRITERS_MAX;
use crate::node::busiest::Busiest;
use crate::node::delays::{Clock, Delays, Gauge, Part};
use crate::node::scan::Scan;
use crate::node::strain::Strain;
use crate::redo::{Feed, Sizes};
pub use crate::thread_pool::ThreadPool;
use crate::wire::message::{self, MetadataVersion, Response};
use crate::wire::tags;
use farline_verbs::rules::Rule;
use farline_verbs::{Outbox, Peer, Region};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

/// What a node may yet need for its buffers and threads, beside its log.
pub const SPARE_ADDRESS_BYTES: u64 = 1 << 30;

/// What the tags of a node's requests and calls say they are for.
pub mod purpose {
    pub const CUT: u8 = 1;
    pub const POST: u8 = 2;
    pub const LOCK: u8 = 3;
    pub const LOG: u8 = 4;
    pub const COPY: u8 = 5;
    pub const PROBE: u8 = 6;
    pub const PROPOSAL: u8 = 7;
    pub const STORE: u8 = 8;
    pub const ANNOUNCE: u8 = 9;
    pub const ADDRESS_SPACE: u8 = 10;
    pub const IMAGE: u8 = 11;
    pub const RESCUE: u8 = 12;
    pub const IMAGING: u8 = 13;
    pub const CONFIRMATION: u8 = 14;
    pub const CLOCK: u8 = 15;
    pub const LOOKUP: u8 = 20;
    pub const STOCK: u8 = 21;
    pub const FETCH: u8 = 22;
    pub const BUNDLE: u8 = 24;
    pub const SPREAD: u8 = 26;
    pub const BRANCH: u8 = 27;
    pub const COMEBACK: u8 = 29;
    pub const TAIL: u8 = 30;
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

/// What a node is started with.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many nodes the first map waits for.
    pub founders: usize,
    /// Whether a cluster may be running that the configuration store has forgotten. The first map then waits a moment
    /// for that to put its own back.
    pub may_have_forerunner: bool,
    /// The last word of the last member at its address, if the host has it.
    pub predecessor: Option<Predecessor>,
    /// The room for every older version, which sets how long an ordinary read may take.
    pub recent_history_bytes: u64,
    /// The room for the older versions of pinned snapshots, which sets how long a snapshot lasts.
    pub pinned_history_bytes: u64,
    /// The room for the log. At half, the member that it is kept for is replaced, and when it is full updates wait.
    pub log_bytes: u64,
    /// How many records the node changes, or fetches for a rebuild, before it looks up.
    pub apply_step_records: usize,
    /// About how many values of bounded counters the node keeps while it is the sequencer. Each takes 26 bytes.
    pub bounded_values: usize,
    /// How much of a shard one READ copies, where trips are short and the link is quick.
    pub copy_bytes: u64,
    /// Into how many lanes the applier divides the records.
    pub applier_lanes: usize,
    /// How many writer ids have large and further places in its inboxes. Only a process that simulates many nodes gives fewer than
    /// all, for want of addresses.
    pub large_inboxes: usize,
    /// Who runs the lanes of a large cut side by side. With none, they run one after another.
    pub thread_pool: Option<Arc<dyn ThreadPool>>,
    /// Whether it keeps a redo log, and by which sizes. Its host must then serve the [`Feed`].
    pub redo: Option<Sizes>,
}

impl Settings {
    /// The sizes that the ring of kept versions may have.
    pub const HISTORY_BYTES: RangeInclusive<u64> = 256 << 10..=112 << 30;

    /// With this much room in each of the two rings of pinned versions, and a quarter as much again for recent ones.
    #[must_use]
    pub fn with_history(self, bytes: u64) -> Settings {
        Settings { pinned_history_bytes: bytes, recent_history_bytes: bytes / 4, ..self }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            founders: 5,
            may_have_forerunner: false,
            predecessor: None,
            recent_history_bytes: 128 << 20,
            pinned_history_bytes: 512 << 20,
            log_bytes: 1 << 30,
            apply_step_records: 1 << 14,
            bounded_values: 24 << 20,
            copy_bytes: 512 << 10,
            applier_lanes: 1,
            large_inboxes: WRITERS_MAX,
            thread_pool: None,
            redo: None,
        }
    }
}

/// C9: the sequencer's questions whether the configuration store still has its map, counted from one.
#[derive(Debug, Default)]
pub struct Vouchers {
    pub asked: u64,
    /// The last that was asked before a read began which found that it has.
    pub given: u64,
}

impl Vouchers {
    pub fn are_awaited(&self) -> bool {
        self.given < self.asked
    }
}

/// What the parts of a node all use.
#[derive(Debug)]
pub struct Shared {
    pub me: Member,
    pub now: Time,
    pub live_clock: Option<super::live_clock::LiveClock>,
    pub wake: Time,
    pub random: fastrand::Rng,
    pub serials: tags::Serials,
    pub effects: VecDeque<Effect>,
    /// The description that the asker holds, for each order that waits for its answer and named one.
    pub held_versions: BTreeMap<RpcId, MetadataVersion>,
    /// Whether the host is still busy with an [`Effect::Prefault`].
    pub prefaulting: bool,
    /// Where the host can open no new link.
    pub unanswering: Vec<SocketAddr>,
    /// Where it finds that no new link is taken, though others take one.
    pub shut: Vec<SocketAddr>,
    /// Whether it can open a link to any of the node's controls, once it knows.
    pub opens_links: Option<bool>,
    /// The cluster that the configuration store was last seen to record as in use.
    pub cluster_in_use: Option<u64>,
    /// Whether it recorded, too, that that cluster was founded for a restore.
    pub is_for_restore: bool,
    /// The epoch in which a table cannot grow until a new map has forgotten the losses that cost no record any more.
    pub growth_waits_in: Option<Epoch>,
    /// For how long it has made cuts without hearing the command of a stop, and the last epoch in which it did.
    pub stop_unheard: Option<(Duration, Epoch)>,
    /// What the failure detector goes by.
    pub clock: Clock,
    /// The members that seemed to have stopped when it last judged them.
    pub gone: Vec<NodeId>,
    /// On the sequencer: how long each member takes over the cuts.
    pub cut_delays: Delays,
    pub vouchers: Vouchers,
    /// C12: no read of the latest state may begin after this moment.
    pub leased_until: Option<Time>,
    /// What goes to the redo log, if the node keeps one.
    pub feed: Option<Feed>,
    pub strain: Strain,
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

    /// Begins afresh to time the active members of `map`.
    pub fn time_cuts_under(&mut self, map: &Map) {
        let parts = map
            .indexes()
            .zip(&map.members)
            .map(|(index, it)| if map.is_active(index) { Part::Active(&it.machine) } else { Part::None });
        self.cut_delays =
            Delays::new(self.clock.now, Duration::ZERO, parts.map(|part| (Gauge::default(), part)));
    }

    pub fn respond(&mut self, rpc: RpcId, response: &Response) {
        let abridged = self.held_versions.remove(&rpc).and_then(|held| response.abridged(held));
        self.effects.push_back(Effect::Response(rpc, message::encode(abridged.as_ref().unwrap_or(response))));
    }
}

/// What this node does with one shard's part of a cut.
#[derive(Clone, Copy, Debug)]
pub struct Duty {
    /// It applies it.
    pub serves: bool,
    /// Readers may come to it, so it keeps the recent versions.
    pub is_read: bool,
    /// It keeps it for the shard's followers, for want of a third replica, or for members that lag (E5).
    pub logs: bool,
}

impl Duty {
    /// Whether it holds the shard's changes without its records.
    pub fn is_spare(self) -> bool {
        self.logs && !self.serves
    }
}

/// What one map makes of this node, worked out once.
#[derive(Debug)]
pub struct Role {
    pub map: Arc<Map>,
    pub me: MemberIndex,
    pub is_active: bool,
    pub takes_updates: bool,
    pub is_large: bool,
    /// [`Map::lagging_max`].
    pub lagging_max: usize,
    /// [`Map::short_shards`], which takes too long to count for each report.
    pub short_shards: usize,
    /// Of how many shards it has a replica.
    pub shard_count: u64,
    /// The shards of which it has a serving replica.
    pub served: Vec<ShardId>,
    /// The shards that it logs.
    pub logged: Vec<ShardId>,
    /// The members that are a spare of any shard.
    pub spares: BTreeSet<MemberIndex>,
    duties: Vec<Duty>,
    peers: Vec<Peer>,
}

impl Role {
    pub fn new(map: Arc<Map>, me: MemberIndex, outbox: &mut Outbox) -> Role {
        let (is_any_replica_read, lagging_max) = (map.laggards_max() > 0, map.lagging_max());
        let duty = |placement: &Placement| Duty {
            serves: placement.serving().contains(&me),
            is_read: placement.holders[0] == me || (is_any_replica_read && placement.serving().contains(&me)),
            logs: placement.holders.contains(&me)
                && (placement.is_logged() || (lagging_max > 0 && Rule::E5.holds())),
        };
        let duties: Vec<_> = map.shards.iter().map(duty).collect();
        Role {
            me,
            is_active: map.is_active(me),
            takes_updates: map.takes_updates(),
            is_large: map.is_large(),
            lagging_max,
            short_shards: map.short_shards(),
            shard_count: map.shards_of(me).count() as u64,
            served: map.shard_ids().filter(|shard| duties[shard.index()].serves).collect(),
            logged: map.shard_ids().filter(|shard| duties[shard.index()].logs).collect(),
            spares: map.shards.iter().flat_map(Placement::spares).copied().collect(),
            duties,
            peers: map.members.iter().map(|member| outbox.peer(member.address)).collect(),
            map,
        }
    }

    #[inline]
    pub fn duty(&self, shard: ShardId) -> Duty {
        self.duties[shard.index()]
    }

    pub fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }
}
