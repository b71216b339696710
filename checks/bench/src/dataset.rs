//! A run's data: every record's first state, and which ids play which part. All of it follows
//! from the seed, so any process can work out any piece alone.

use std::ops::Range;

use fastrand::Rng;

use crate::record::{Contents, Keys, Record};
use crate::scramble::{Scramble, mix};
use crate::settings::{Settings, Workload};
use crate::zipf::{Deal, Zipf};

/// Every record's first balance, so a closed set's balances add up to this for each member.
pub const FIRST_BALANCE: u64 = 100;
pub const GROUP_SIZE: u64 = 6;
/// After the vertices, each worker has a closed group, a beacon, and the beacon's source.
const RECORDS_PER_WORKER: u64 = GROUP_SIZE + 2;
/// In `bounded`, one community in this many is popular.
const POPULAR_PERIOD: u64 = 10;

/// Records between which balance is moved, and to or from no other.
#[derive(Clone, Copy, Debug)]
pub enum ClosedSet {
    /// The small group with this number.
    Group(usize),
    /// This many vertices, scattered over the table. Each such set lies within the larger ones.
    Vertices(u64),
}

impl ClosedSet {
    pub fn size(self) -> u64 {
        match self {
            Self::Group(_) => GROUP_SIZE,
            Self::Vertices(size) => size,
        }
    }
}

/// The most members that a community may have.
#[derive(Clone, Copy)]
pub struct Limit {
    pub places: u64,
    pub is_popular: bool,
}

pub struct Dataset {
    pub keys: Keys,
    pub vertices: u64,
    pub record_count: u64,
    communities: u64,
    has_limits: bool,
    vertex_ranks: Zipf,
    vertex_ids: Scramble,
    community_ranks: Zipf,
    community_ids: Scramble,
    /// From a vertex to its place in `first_labels`.
    member_numbers: Scramble,
    first_labels: Deal,
    set_members: Scramble,
}

impl Dataset {
    pub fn new(settings: &Settings) -> Self {
        let vertices = settings.vertices();
        let communities = (vertices / 100).max(4);
        let (vertex_skew, community_skew) = match settings.workload {
            Workload::Uniform | Workload::Tickets => (0.0, 0.0),
            Workload::Contended => (0.99, 0.9),
            Workload::Moves
            | Workload::HotTotal
            | Workload::BigReads
            | Workload::Bounded
            | Workload::Lone => (0.74, 0.9),
        };
        let community_ranks = Zipf::new(communities, community_skew);
        let seed = |purpose: u64| mix(mix(settings.seed) ^ purpose);
        Self {
            keys: Keys(seed(1)),
            vertices,
            record_count: vertices + settings.all_workers() as u64 * RECORDS_PER_WORKER,
            communities,
            has_limits: settings.workload == Workload::Bounded,
            vertex_ranks: Zipf::new(vertices, vertex_skew),
            vertex_ids: Scramble::new(vertices, seed(2)),
            first_labels: community_ranks.deal(vertices),
            community_ranks,
            community_ids: Scramble::new(vertices, seed(3)),
            member_numbers: Scramble::new(vertices, seed(4)),
            set_members: Scramble::new(vertices, seed(5)),
        }
    }

    /// A vertex, and whether it is among the 1% that are drawn most.
    #[inline]
    pub fn draw_vertex(&self, random: &mut Rng) -> (u64, bool) {
        let rank = self.vertex_ranks.draw(random);
        (self.vertex_ids.apply(rank), rank * 100 < self.vertices)
    }

    #[inline]
    pub fn draw_community(&self, random: &mut Rng) -> u64 {
        self.community_ids.apply(self.community_ranks.draw(random))
    }

    pub fn hottest_vertex(&self) -> u64 {
        self.vertex_ids.apply(0)
    }

    pub fn hottest_community(&self) -> u64 {
        self.community_ids.apply(0)
    }

    /// The limit of `id` as a community, if this run has limits. Targets are drawn as the first labels were dealt,
    /// so a size wanders about its first value. A popular community starts full, and so stays nearly full.
    /// Any other may double.
    #[inline]
    pub fn limit(&self, id: u64) -> Option<Limit> {
        if !self.has_limits {
            return None;
        }
        let rank = if id < self.vertices { self.community_ids.undo(id) } else { self.communities };
        let members = if rank < self.communities { self.first_labels.members_of(rank) } else { 0..0 };
        let (first_size, is_popular) =
            (members.end - members.start, rank * POPULAR_PERIOD < self.communities);
        Some(Limit { places: if is_popular { first_size } else { 2 * first_size }, is_popular })
    }

    pub fn member(&self, set: ClosedSet, index: u64) -> u64 {
        match set {
            ClosedSet::Group(group) => self.vertices + group as u64 * RECORDS_PER_WORKER + index,
            ClosedSet::Vertices(_) => self.set_members.apply(index),
        }
    }

    /// A record whose balance only this worker changes, by moving 1 to it from the next id.
    pub fn beacon(&self, worker: usize) -> u64 {
        self.member(ClosedSet::Group(worker), GROUP_SIZE)
    }

    pub fn first_state(&self, id: u64) -> Record {
        let mut contents = Contents { label: id, weight: 0, total: 0, count: 0, balance: FIRST_BALANCE };
        if id < self.vertices {
            let member = self.member_numbers.apply(id);
            contents.label = self.community_ids.apply(self.first_labels.rank_of(member));
            contents.weight = self.weight_of(member..member + 1);
            let rank = self.community_ids.undo(id);
            if rank < self.communities {
                let members = self.first_labels.members_of(rank);
                contents.count = members.end - members.start;
                contents.total = self.weight_of(members);
            }
        }
        self.keys.build(id, contents)
    }

    /// Weights, from 1 to 127, are the steps of a random staircase: any run adds up in one step.
    fn weight_of(&self, members: Range<u64>) -> u64 {
        let height = |member: u64| member * 64 + mix(member ^ !self.keys.0) % 64;
        height(members.end) - height(members.start)
    }
}
