//! What the faults in force leave possible, and so what the cluster can be required to do.
//!
//! It is worked out from the faults and the configuration store alone. The nodes are never asked, or one that had
//! wrongly given up would excuse itself.

use super::network::paths::REGISTER;
use super::stage::{Health, ProcessId};
use super::world::World;
use farline_protocol::map::{COPIES, Holder, Map};
use farline_protocol::model::ids::{Epoch, MemberIndex, NodeId, ShardId};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Outlook {
    /// The healthy nodes that are in a connected group with a complete replica of every shard, or the
    /// makings of one, and that the cluster may rightly choose.
    pub can_read: Vec<ProcessId>,
    /// Whether such a group has three machines.
    pub can_update: bool,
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

/// R14: a shard whose complete replicas have crashed takes one node of each of these groups. They are its heirs, and
/// for each epoch that may have changed it, the nodes that have those changes.
fn heirs_and_relics(map: &Map, shard: ShardId, of_node: impl Fn(NodeId) -> Group) -> Vec<Group> {
    let heirs = || map.lineage.heirs.iter().map(|heir| (heir, map.epoch));
    let relics = || map.lineage.relics().map(|(parting, holder)| (holder, parting.until));
    let those_with = |epoch: Epoch| {
        let has_it = |&(holder, until): &(&Holder, Epoch)| {
            holder.since(shard).is_some_and(|since| since < epoch && epoch <= until)
        };
        heirs().chain(relics()).filter(has_it).fold(0, |group, (holder, _)| group | of_node(holder.node))
    };
    (1..=map.epoch.0).map(|epoch| those_with(Epoch(epoch))).collect()
}

impl World {
    pub fn outlook(&mut self) -> &Outlook {
        let outlook = self.watch.outlook.take().unwrap_or_else(|| self.survey());
        self.watch.outlook.insert(outlook)
    }

    fn survey(&self) -> Outlook {
        let Some(map) = &self.config_store.holds.opened else { return Outlook::default() };
        let (paths, machine) = (&self.network.paths, |id| self.stage[id].machine);
        let healthy: Vec<_> =
            self.hosts.keys().copied().filter(|&id| self.stage[id].health == Health::Running).collect();
        let those = |chosen: &dyn Fn(ProcessId) -> bool| -> Group {
            (0..).zip(&healthy).filter(|&(_, &id)| chosen(id)).map(|(position, _)| 1 << position).sum()
        };
        // For each member, its one bit, or none if it is not healthy.
        let of_member: Vec<Group> =
            map.members.iter().map(|member| those(&|id| self.process_of(member) == Some(id))).collect();
        let members: Group = of_member.iter().sum();
        let of_node = |node| those(&|id| self.process_of_node(node) == Some(id));
        let holders_of_shards: BTreeSet<Vec<Group>> = map
            .shard_ids()
            .map(|shard| match map.complete_replicas(shard) {
                whole if whole.iter().all(|&member| self.is_dead(map, member)) => {
                    heirs_and_relics(map, shard, of_node)
                }
                whole => vec![whole.iter().map(|member| of_member[member.index()]).sum()],
            })
            .collect();
        let neighbours: Vec<Group> =
            healthy.iter().map(|&near| those(&|far| self.are_linked(near, far))).collect();
        let is_intact = !of_member.contains(&0)
            && positions(members).all(|position| neighbours[position] & members == members);
        let register_works = self.config_store.outages == 0 && self.config_store.flaws == 0;
        let near_register = those(&|id| register_works && paths.reach(machine(id), REGISTER));
        // A group is *able* if it has every shard. Machines beyond three make no difference.
        let machines_if_able = |group: Group| {
            let machines: BTreeSet<_> = positions(group).map(|position| machine(healthy[position])).collect();
            let is_able = holders_of_shards.iter().flatten().all(|holders| holders & group != 0);
            is_able.then_some(machines.len().min(COPIES))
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
            && self.config_store.is_known();
        if needs_no_new_map {
            most_machines = most_machines.max(machines_if_able(members));
        }
        // The cluster has no right to choose fewer machines than it could have.
        let eligible = most_machines.map_or(0, |most| able[most..].iter().fold(0, |all, group| all | group));
        Outlook {
            can_read: positions(eligible).map(|position| healthy[position]).collect(),
            can_update: most_machines == Some(COPIES),
            is_settled: is_intact
                && map.members.len() == self.hosts.len()
                && map.short_shards() == 0
                && !map.is_rebuilding()
                && map.members.iter().all(|member| !member.draining)
                && paths.are_clear(),
        }
    }

    /// The cluster may keep a member that is only slow, and then a worker needs that one too. One that is
    /// also cut off from a healthy member excuses nobody: the cluster has 5 s to part the two.
    pub fn slow_members_fit_to_keep(&self, can_read: &[ProcessId]) -> Vec<ProcessId> {
        let members = self.config_store.holds.opened.iter().flat_map(|map| &map.members);
        let members = members.filter_map(|member| self.process_of(member));
        let healthy = members.clone().filter(|id| can_read.contains(id));
        members
            .filter(|&id| matches!(self.stage[id].health, Health::Slow(_)))
            .filter(|&id| healthy.clone().all(|other| self.are_linked(id, other)))
            .collect()
    }

    /// Whether the map takes no updates and has no live replica of some shard, whole or not, while the nodes
    /// that are alive have every change of every shard between them.
    pub fn needs_a_rescue_that_can_succeed(&self) -> bool {
        let Some(map) = self.config_store.holds.opened.as_ref().filter(|map| !map.takes_updates()) else {
            return false;
        };
        let are_dead = |members: &[MemberIndex]| members.iter().all(|&member| self.is_dead(map, member));
        let alive =
            |node| Group::from(self.process_of_node(node).is_some_and(|id| self.hosts.contains_key(&id)));
        let is_held = |shard| {
            !are_dead(map.complete_replicas(shard))
                || !heirs_and_relics(map, shard, alive)[..map.lineage.updated.index()].contains(&0)
        };
        map.shard_ids().any(|shard| are_dead(map.replicas(shard))) && map.shard_ids().all(is_held)
    }

    fn is_dead(&self, map: &Map, member: MemberIndex) -> bool {
        self.process_of(&map.members[member.index()]).is_none_or(|id| self.stage[id].health == Health::Dead)
    }

    fn are_linked(&self, near: ProcessId, far: ProcessId) -> bool {
        let (near, far) = (self.stage[near].machine, self.stage[far].machine);
        self.network.paths.reach(near, far) && self.network.paths.reach(far, near)
    }
}
