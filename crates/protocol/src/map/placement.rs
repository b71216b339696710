//! Draws maps: three copies of each shard on three machines, spread evenly, and moved as little as may be.

use super::{COPIES, Lineage, Map, Member, Replicas};
use crate::model::ids::{Epoch, MemberIndex, NodeId};

/// The most that one map sends a member merely to even things out. The rest follows in later maps, so
/// that little is lost when a failure makes the streams start again.
const MOVED_BYTES_MAX: u64 = 2 << 30;

/// What the next map is drawn from.
#[derive(Debug)]
pub struct Succession {
    pub epoch: Epoch,
    pub members: Vec<Member>,
    /// The members whose rebuilding replicas have become whole.
    pub rebuilt: Vec<NodeId>,
    /// The memory that one replica of one shard takes, over all tables.
    pub shard_bytes: u64,
}

impl Map {
    /// The first map of a cluster.
    pub fn first(cluster: u64, epoch: Epoch, members: Vec<Member>) -> Map {
        // Enough shards that a lost node's share spreads evenly over the others.
        let shard_count = (16 * members.len()).next_power_of_two().clamp(64, 4096);
        let shards = vec![Replicas::default(); shard_count];
        let (losses, lineage) = Default::default();
        let empty = Map { cluster, epoch, members: Vec::new(), shards, losses, lineage };
        empty.next(Succession { epoch, members, rebuilt: Vec::new(), shard_bytes: 0 })
    }

    /// The map that follows this one, as yet with no lineage.
    pub(crate) fn next(&self, succession: Succession) -> Map {
        let Succession { epoch, members, rebuilt, shard_bytes } = succession;
        let position =
            |old: &Member| members.iter().position(|new| new.is(old)).map(|index| MemberIndex(index as u16));
        let positions: Vec<_> = self.members.iter().map(position).collect();
        let is_rebuilt = |old: MemberIndex| rebuilt.contains(&self.members[old.index()].id);
        let shards =
            self.shards.iter().map(|replicas| carry_over(replicas, &positions, is_rebuilt)).collect();
        let (losses, lineage) = (self.losses.clone(), Lineage::default());
        let mut map = Map { cluster: self.cluster, epoch, members, shards, losses, lineage };

        let mut loads = Loads::new(&map, shard_bytes);
        map.shards.iter_mut().for_each(|replicas| loads.fill(&map.members, replicas));
        if map.short_shards() == 0 {
            map.shards.iter_mut().for_each(|replicas| loads.even_out(&map.members, replicas));
        }
        map.choose_primaries();
        map.let_the_drained_go();
        map
    }

    fn choose_primaries(&mut self) {
        let mut led = vec![0; self.members.len()];
        for (shard, replicas) in self.shards.iter_mut().enumerate() {
            // The sequencer has enough to do without being changed for nothing.
            if shard > 0 {
                replicas.members[..replicas.whole.into()].sort_by_key(|member| led[member.index()]);
            }
            led[replicas.members[0].index()] += 1;
        }
    }

    fn let_the_drained_go(&mut self) {
        for gone in self.indexes().collect::<Vec<_>>().into_iter().rev() {
            if self.members[gone.index()].draining && self.shards_of(gone).next().is_none() {
                self.members.remove(gone.index());
                let indexes = self
                    .shards
                    .iter_mut()
                    .flat_map(|shard| shard.members.iter_mut().chain(&mut shard.leaving));
                indexes.filter(|member| **member > gone).for_each(|member| member.0 -= 1);
            }
        }
    }
}

/// A shard's surviving replicas, by their new positions.
fn carry_over(
    old: &Replicas,
    positions: &[Option<MemberIndex>],
    is_rebuilt: impl Fn(MemberIndex) -> bool,
) -> Replicas {
    let (mut new, mut rebuilding) = (Replicas::default(), Vec::new());
    for (rank, &member) in old.members.iter().enumerate() {
        let is_whole = rank < old.whole.into() || is_rebuilt(member);
        if is_whole {
            new.members.extend(positions[member.index()])
        } else {
            rebuilding.extend(positions[member.index()])
        }
    }
    // A successor may share its predecessor's machine, so the two never count as two copies.
    if let Some(leaving) = old.leaving.and_then(|member| positions[member.index()]) {
        let successor = old.members.last().and_then(|member| positions[member.index()]);
        if successor.is_some_and(|successor| new.members.contains(&successor)) {
            new.members.retain(|member| *member != leaving);
        }
    }
    new.whole = new.members.len() as u8;
    // A move that is unfinished is planned afresh, if it still makes sense.
    if old.leaving.is_none() {
        new.members.extend(rebuilding);
    }
    new
}

/// How many shards each member holds.
struct Loads {
    /// Once the moves that are planned have been made.
    eventual: Vec<usize>,
    /// How many more there is memory for meanwhile.
    room: Vec<u64>,
    moves_left: Vec<u64>,
    /// How many it is being sent.
    incoming: Vec<usize>,
    fair_share: usize,
    command: Vec<usize>,
    random: fastrand::Rng,
}

impl Loads {
    fn new(map: &Map, shard_bytes: u64) -> Loads {
        let eventual: Vec<_> = map.indexes().map(|member| map.shards_of(member).count()).collect();
        let room = |(member, &held): (&Member, _)| {
            (member.memory_bytes / shard_bytes.max(1)).saturating_sub(held as u64)
        };
        let rebuilding = |member| {
            map.shard_ids().filter(|&shard| map.rebuilding_replicas(shard).contains(&member)).count()
        };
        Loads {
            incoming: map.indexes().map(rebuilding).collect(),
            room: map.members.iter().zip(&eventual).map(room).collect(),
            moves_left: vec![(MOVED_BYTES_MAX / shard_bytes.max(1)).max(1); eventual.len()],
            fair_share: COPIES * map.shards.len()
                / map.members.iter().filter(|member| !member.draining).count().max(1),
            command: (0..eventual.len()).collect(),
            random: fastrand::Rng::with_seed(map.cluster ^ u64::from(map.epoch.0)),
            eventual,
        }
    }

    /// The least burdened member that `suits`, has room, and is on a machine apart from `others`.
    fn lightest(
        &mut self,
        members: &[Member],
        others: &[MemberIndex],
        suits: impl Fn(&Loads, usize) -> bool,
    ) -> Option<usize> {
        // Ties go by chance, so that each node shares its shards with many others.
        self.random.shuffle(&mut self.command);
        let is_apart =
            |node: usize| others.iter().all(|other| members[other.index()].machine != members[node].machine);
        let eligible = self
            .command
            .iter()
            .copied()
            .filter(|&node| self.room[node] > 0 && suits(self, node) && is_apart(node));
        // A member that is sent much at once holds up every cut, however little it holds so far.
        eligible.min_by_key(|&node| (members[node].draining, self.incoming[node], self.eventual[node]))
    }

    fn add(&mut self, replicas: &mut Replicas, node: usize) {
        replicas.members.push(MemberIndex(node as u16));
        self.eventual[node] += 1;
        self.incoming[node] += 1;
        self.room[node] -= 1;
    }

    /// Gives an under-replicated shard new replicas at once.
    fn fill(&mut self, members: &[Member], replicas: &mut Replicas) {
        while replicas.members.len() < COPIES
            && let Some(node) = self.lightest(members, &replicas.members, |_, _| true)
        {
            self.add(replicas, node);
        }
        // Only a new cluster's shards have no complete replica (R9), and empty is all that they are.
        if replicas.whole == 0 {
            replicas.whole = replicas.members.len() as u8;
        }
    }

    /// Plans to move one replica of a shard, from a member that is draining or has too much.
    fn even_out(&mut self, members: &[Member], replicas: &mut Replicas) {
        let burden = |member: &MemberIndex| (members[member.index()].draining, self.eventual[member.index()]);
        let Some(from) = replicas.members.iter().copied().max_by_key(burden) else { return };
        let others: Vec<_> = replicas.members.iter().copied().filter(|&member| member != from).collect();
        let suits = |loads: &Loads, node: usize| {
            let evens = loads.eventual[node] < loads.fair_share
                && loads.eventual[node] + 1 < loads.eventual[from.index()];
            !members[node].draining && loads.moves_left[node] > 0 && (evens || members[from.index()].draining)
        };
        if let Some(node) = self.lightest(members, &others, suits) {
            self.add(replicas, node);
            self.moves_left[node] -= 1;
            self.eventual[from.index()] -= 1;
            replicas.leaving = Some(from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(number: u64, machine: u64) -> Member {
        let (address, machine) = (([127, 0, 0, 1], number as u16).into(), machine.to_string());
        Member { id: NodeId(number), address, machine, pid: 1, memory_bytes: 1 << 40, draining: false }
    }

    fn follow(map: &Map, members: Vec<Member>, rebuilt: bool) -> Map {
        let rebuilt = members.iter().filter(|_| rebuilt).map(|member| member.id).collect();
        let next = map.next(Succession { epoch: map.epoch.next(), members, rebuilt, shard_bytes: 250 << 20 });
        for shard in next.shard_ids() {
            let machines =
                next.complete_replicas(shard).iter().map(|member| &next.members[member.index()].machine);
            assert_eq!(
                machines.collect::<std::collections::BTreeSet<_>>().len(),
                next.complete_replicas(shard).len()
            );
        }
        next
    }

    fn settle(mut map: Map) -> Map {
        for _ in 0..100 {
            if !map.is_rebuilding() {
                return map;
            }
            map = follow(&map, map.members.clone(), true);
        }
        panic!("the shards keep moving");
    }

    fn heaviest(map: &Map) -> usize {
        map.indexes().map(|member| map.shards_of(member).count()).max().unwrap_or(0)
    }

    #[test]
    fn two_lost_nodes_of_64_are_made_up_for_evenly() {
        let first = Map::first(7, Epoch(1), (0..64).map(|number| member(number, number)).collect());
        assert!(heaviest(&first) <= 49 && !first.is_rebuilding());
        let second = follow(&first, first.members[2..].to_vec(), false);
        assert!(second.takes_updates() && second.short_shards() > 0 && heaviest(&second) <= 50);
        assert_eq!(settle(second).short_shards(), 0);
    }

    #[test]
    fn a_member_that_is_still_empty_is_not_sent_all_that_a_lost_one_held() {
        let first = Map::first(7, Epoch(1), (0..63).map(|number| member(number, number)).collect());
        let second =
            follow(&first, first.members[1..].iter().cloned().chain([member(63, 63)]).collect(), false);
        let sent = |member| {
            second.shard_ids().filter(|&shard| second.rebuilding_replicas(shard).contains(&member)).count()
        };
        assert!(second.short_shards() > 40 && second.indexes().all(|member| sent(member) <= 2));
    }

    #[test]
    fn a_new_node_gets_its_share_and_a_drained_one_goes() {
        let first = Map::first(7, Epoch(1), (0..6).map(|number| member(number, number / 2)).collect());
        let mut members = first.members.clone();
        members.push(member(6, 3));
        members[0].draining = true;
        let second = follow(&first, members, false);
        assert_eq!(second.short_shards(), 0);
        let last = settle(second);
        assert!(last.index_of(NodeId(0)).is_none() && last.short_shards() == 0);
        assert!(
            last.shards_of(last.index_of(NodeId(6)).expect("it joined")).count() >= last.shards.len() / 3
        );
    }

    #[test]
    fn two_machines_or_too_little_memory_take_no_updates() {
        assert!(
            !Map::first(7, Epoch(1), (0..6).map(|number| member(number, number % 2)).collect())
                .takes_updates()
        );
        let tight = |number| Member { memory_bytes: 80 * (250 << 20), ..member(number, number) };
        let first = Map::first(7, Epoch(1), (0..5).map(tight).collect());
        let second = follow(&first, first.members[2..].to_vec(), false);
        assert!(!second.takes_updates() && heaviest(&second) <= 80);
    }
}
