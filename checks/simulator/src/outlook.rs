//! What the faults in force leave possible, and so what the cluster can be required to do.
//!
//! It is worked out from the faults and the configuration store alone. The nodes are never asked, or one that had
//! wrongly given up would excuse itself. What they are seen to do can only end an excuse.

use super::network::paths::{REGISTER, machine_of};
use super::stage::{Health, ProcessId};
use super::world::World;
use farline_protocol::map::{COPIES, Map};
use farline_protocol::model::ids::{MemberIndex, NodeId, ShardId};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Outlook {
    /// The healthy nodes that are in a connected group with a complete replica of every shard, or the
    /// makings of one, and that the cluster may rightly choose.
    pub can_read: Vec<ProcessId>,
    /// Whether such a group has three machines.
    pub can_update: bool,
    /// Whether the time bounds are promised: at most two machines are faulty, and three others are well.
    pub is_inside_envelope: bool,
    /// Whether all nodes are healthy members of the map, and it has every copy that it can have.
    pub is_settled: bool,
}

/// Some of the healthy nodes, with a bit for each position in their list.
type Group = u32;

fn positions(group: Group) -> impl Iterator<Item = usize> {
    (0..Group::BITS as usize).filter(move |position| group >> position & 1 == 1)
}

/// Parts of `nodes` in which all are neighbours. Every other such part is inside one of them.
fn connected_groups(nodes: Group, neighbours: &[Group]) -> Vec<Group> {
    let strangers = |position: usize| (nodes & !neighbours[position]).count_ones();
    let most_apart = positions(nodes).max_by_key(|&position| strangers(position));
    let Some(apart) = most_apart.filter(|&position| strangers(position) > 0) else { return vec![nodes] };
    // Either it is left out, or its strangers are.
    [nodes & !(1 << apart), nodes & neighbours[apart]].map(|rest| connected_groups(rest, neighbours)).concat()
}

impl World {
    pub fn outlook(&mut self) -> &Outlook {
        let outlook = self.watch.outlook.take().unwrap_or_else(|| self.survey());
        self.watch.outlook.insert(outlook)
    }

    fn survey(&self) -> Outlook {
        let Some(map) = self.config_store.holds.map() else { return Outlook::default() };
        let (paths, machine) = (&self.network.paths, |id| self.stage[id].machine);
        let healthy: Vec<_> = self.hosts.keys().copied().filter(|&id| self.stage[id].is_healthy()).collect();
        let those = |chosen: &dyn Fn(ProcessId) -> bool| -> Group {
            (0..).zip(&healthy).filter(|&(_, &id)| chosen(id)).map(|(position, _)| 1 << position).sum()
        };
        // For each member, its one bit, or none if it is not healthy.
        let of_member: Vec<Group> =
            map.members.iter().map(|member| those(&|id| self.process_of(member) == Some(id))).collect();
        let members: Group = of_member.iter().sum();
        // A group must have one node of each of these sets: a witness, and a serving replica of each shard.
        let needed = |holders: &[MemberIndex]| -> Vec<Group> {
            if !holders.iter().all(|&member| self.is_dead(map, member)) {
                return vec![holders.iter().map(|member| of_member[member.index()]).sum()];
            }
            // After any two crashes, the members that are alive must have all that it takes between them.
            let alive = map.indexes().filter(|&member| !self.is_dead(map, member));
            let all = alive.map(|member| of_member[member.index()]).collect();
            if self.watch.crashed.len() < COPIES { all } else { vec![0] }
        };
        let mut holders_of_shards: BTreeSet<_> =
            map.shards.iter().map(|placement| needed(placement.serving())).collect();
        // Of five witnesses it needs three, which is to have one of any three.
        for left_out in
            (0_u32..1 << map.witnesses().len()).filter(|it| it.count_ones() as usize == map.spare_witnesses())
        {
            let rest = map.witnesses().iter().zip(0..).filter(|(_, rank)| left_out >> rank & 1 == 0);
            holders_of_shards.insert(needed(&Vec::from_iter(rest.map(|(&witness, _)| witness))));
        }
        // A replica is listed as serving before it has caught up. So for each earlier map, a group also needs somebody
        // who has the changes made under it. That excuses nothing unless three machines are missing.
        let bit = |node| map.index_of(node).map_or(0, |member| of_member[member.index()]);
        let earlier = self.watch.last_map_served..self.maps.len().saturating_sub(1);
        for old in earlier.filter(|&old| self.maps[old].1.takes_updates()) {
            let keepers = |shard| self.keepers(old, shard).map(bit).fold(0, |all, one| all | one);
            holders_of_shards.extend(map.shard_ids().map(|shard| vec![keepers(shard)]));
        }
        // Updates wait while the witnesses of this map or an earlier one could be serving reads. Only another process
        // at its address shows that a witness is not merely cut off.
        let successor =
            |it: &MemberIndex| those(&|id| self.hosts[&id].member.address == map.members[it.index()].address);
        let earlier =
            map.unsealed.iter().map(|nodes| nodes.iter().flat_map(|&it| map.index_of(it)).collect());
        let own = (!map.makes_cuts() && !map.reads_ask_store()).then(|| map.witnesses().to_vec());
        let to_stop: Vec<Vec<MemberIndex>> = earlier.chain(own).collect();
        let can_stop_reads = |group: Group| {
            to_stop.iter().all(|witnesses| {
                witnesses.iter().any(|it| of_member[it.index()] & group != 0)
                    || witnesses.iter().any(|it| successor(it) & group != 0)
            })
        };
        let neighbours: Vec<Group> =
            healthy.iter().map(|&near| those(&|far| self.are_linked(near, far))).collect();
        let is_intact = !of_member.contains(&0)
            && positions(members).all(|position| neighbours[position] & members == members);
        let register_works = self.config_store.works();
        let near_register = those(&|id| register_works && paths.reach(machine(id), REGISTER));
        // Any two machines may be missing, also when they have all the serving replicas of a shard.
        let lacks_at_most_two = |group: Group| {
            let outside = map.members.iter().zip(&of_member).filter(|&(_, bit)| bit & group == 0);
            let mut missing = self.watch.crashed.clone();
            missing.extend(outside.map(|(member, _)| machine_of(member.address)));
            map.makes_cuts() && missing.len() < COPIES
        };
        // A group is *able* if it has every shard. Machines beyond three make no difference.
        let machines_if_able = |group: Group| {
            let machines: BTreeSet<_> = positions(group).map(|position| machine(healthy[position])).collect();
            let is_able = lacks_at_most_two(group)
                || holders_of_shards.iter().flatten().all(|holders| holders & group != 0);
            is_able.then(|| machines.len().min(if can_stop_reads(group) { COPIES } else { COPIES - 1 }))
        };
        // For each number of machines, the nodes that are in an able group with so many.
        let mut able = [0; COPIES + 1];
        // The most that an able group has which could really come to serve.
        let mut most_machines = None;
        for group in connected_groups(those(&|_| true), &neighbours) {
            machines_if_able(group).into_iter().for_each(|machines| able[machines] |= group);
            // Any other group than the present one needs a new map, and so the configuration store.
            most_machines = most_machines.max(machines_if_able(group & near_register));
        }
        let needs_no_new_map = is_intact
            && self.watch.hurt.is_empty()
            && !self.watch.links_failed
            && self.config_store.holds.proposed == map.epoch
            && self.config_store.is_known()
            && !map.reads_ask_store();
        if needs_no_new_map {
            most_machines = most_machines.max(machines_if_able(members));
        }
        // The cluster has no right to choose fewer machines than it could have.
        let eligible = most_machines.map_or(0, |most| able[most..].iter().fold(0, |all, group| all | group));
        let everywhere: BTreeSet<_> = self.addresses.iter().map(|&address| machine_of(address)).collect();
        let well = |group: Group| {
            let is_in =
                |address| positions(group).any(|at| self.hosts[&healthy[at]].member.address == address);
            let is_well =
                |&&machine: &&_| self.addresses.iter().all(|&it| machine_of(it) != machine || is_in(it));
            everywhere.iter().filter(is_well).count()
        };
        let most_well =
            connected_groups(those(&|_| true), &neighbours).into_iter().map(well).max().unwrap_or(0);
        Outlook {
            is_inside_envelope: most_well >= COPIES && everywhere.len() - most_well < COPIES,
            can_read: positions(eligible).map(|position| healthy[position]).collect(),
            can_update: most_machines == Some(COPIES),
            is_settled: is_intact
                && map.members.len() == self.hosts.len()
                && map.short_shards() == 0
                && !map.is_rebuilding()
                && map.active().count() == map.members.len()
                && map.members.iter().all(|member| !member.draining)
                && paths.are_clear(),
        }
    }

    /// The cluster may keep a member that is only slow, and then a worker needs that one too. One that is
    /// also cut off from a healthy member excuses nobody: the cluster has 5 s to part the two.
    pub fn slow_members_fit_to_keep(&self, can_read: &[ProcessId]) -> Vec<ProcessId> {
        let members = self.config_store.holds.map().into_iter().flat_map(|map| &map.members);
        let members = members.filter_map(|member| self.process_of(member));
        let healthy = members.clone().filter(|id| can_read.contains(id));
        members
            .filter(|&id| matches!(self.stage[id].health, Health::Slow(_)))
            .filter(|&id| healthy.clone().all(|other| self.are_linked(id, other)))
            .collect()
    }

    /// The nodes that have a shard's changes from the time of the map at the place `old`: its holders then, and the
    /// replicas that have served it since.
    fn keepers(&self, old: usize, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let map = &self.maps[old].1;
        let holders = map.placement(shard).holders.iter().map(|holder| map.members[holder.index()].id);
        let has_served = move |&&(later, node): &&(usize, NodeId)| {
            let map = &self.maps[later].1;
            map.index_of(node).is_some_and(|member| map.placement(shard).serving().contains(&member))
        };
        let since = self.watch.began_to_serve.range((old + 1, NodeId(0))..);
        holders.chain(since.filter(has_served).map(|&(_, node)| node))
    }

    /// A node lets readers in only when its serving replicas have caught up (C4), and then they need nobody's log.
    pub fn note_whether_serving(&mut self, id: ProcessId) {
        let Some((_, map)) = self.maps.last() else { return };
        let is_serving =
            self.stage[id].memory.as_ref().is_some_and(|it| it.registry().admits(map.reader_key()));
        if is_serving && self.watch.began_to_serve.insert((self.maps.len() - 1, self.hosts[&id].member.id)) {
            self.watch.reconsider();
        }
    }

    pub fn is_dead(&self, map: &Map, member: MemberIndex) -> bool {
        self.process_of(&map.members[member.index()]).is_none_or(|id| self.stage[id].health == Health::Dead)
    }

    fn are_linked(&self, near: ProcessId, far: ProcessId) -> bool {
        let (near, far) = (self.stage[near].machine, self.stage[far].machine);
        self.network.paths.reach(near, far) && self.network.paths.reach(far, near)
    }
}
