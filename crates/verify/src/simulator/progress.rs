//! The promises about time: nothing waits over 5 s while the cluster can serve, nothing waits over 2 s
//! for a stopped writer, and deadlines are kept.

use super::diary::Detail;
use super::dice::millis;
use super::network::paths::REGISTER;
use super::stage::{Event, Health, Machine, ProcessId};
use super::workload::Job;
use super::world::World;
use crate::history::SETTLED_WITHIN;
use farline_protocol::Time;
use farline_protocol::map::COPIES;
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

const STALL_MAX: Duration = Duration::from_secs(5);
const DEADLINE_SLACK: Duration = millis(300);
pub const PATROL_INTERVAL: Duration = millis(50);

/// What the faults in force leave possible. It is worked out from them alone, and the register.
#[derive(Debug, Default)]
pub struct Outlook {
    /// The healthy nodes that are in a connected group with a whole replica of every shard, and that
    /// the cluster may rightly choose.
    pub can_read: Vec<ProcessId>,
    /// Whether such a group has three machines.
    pub can_update: bool,
    /// Whether all nodes are healthy members of the map, and it has every copy that it can have.
    pub is_settled: bool,
}

#[derive(Debug, Default)]
pub struct Watch {
    /// Leaving out those that only stop a worker.
    pub faults_in_force: usize,
    /// The machines that have been struck since the cluster was last settled.
    pub hurt: BTreeSet<Machine>,
    /// Whether links have failed since then, which may get a healthy node dropped.
    pub links_failed: bool,
    pub longest_stall: Duration,
    /// `None` after anything that may have changed it.
    outlook: Option<Outlook>,
    /// When the latest fault of any kind struck.
    pub struck: Time,
    /// The moments at which more was wrong than stopped workers.
    troubled: Vec<Time>,
    /// For each worker, when it last could not expect a read to end, and an update.
    excused: HashMap<ProcessId, [Time; 2]>,
    stops: Vec<(ProcessId, Range<Time>)>,
}

impl Watch {
    pub fn reconsider(&mut self) {
        self.outlook = None;
    }

    pub fn disturb(&mut self, now: Time) {
        self.struck = now;
        self.troubled.push(now);
        self.reconsider();
    }

    pub fn stopped(&mut self, worker: ProcessId, during: Range<Time>) {
        self.struck = during.start;
        self.stops.push((worker, during));
    }

    /// Whether nothing but stopped workers can have held up anything in `span`.
    fn was_calm(&self, span: Range<Time>) -> bool {
        let first = self.troubled.partition_point(|&moment| moment + SETTLED_WITHIN < span.start);
        self.troubled.get(first).is_none_or(|&moment| moment > span.end)
    }

    /// The stops of workers to which the promise of 2 s applies. During others, that of 5 s does.
    pub fn calm_stops(&self) -> impl Iterator<Item = (ProcessId, Range<Time>)> {
        self.stops
            .iter()
            .filter(|(_, during)| self.was_calm(during.start..during.start + SETTLED_WITHIN))
            .cloned()
    }
}

/// Subsets of `nodes` in which all are neighbours. Every other such subset is inside one of them.
fn connected_groups(nodes: u32, neighbours: &[u32]) -> Vec<u32> {
    let strangers = |index: usize| if nodes >> index & 1 == 1 { nodes & !neighbours[index] } else { 0 };
    let most_apart = (0..neighbours.len()).max_by_key(|&index| strangers(index).count_ones());
    let Some(index) = most_apart.filter(|&index| strangers(index) != 0) else { return vec![nodes] };
    [nodes & !(1 << index), nodes & neighbours[index]].map(|rest| connected_groups(rest, neighbours)).concat()
}

impl World {
    pub fn outlook(&mut self) -> &Outlook {
        let outlook = self.watch.outlook.take().unwrap_or_else(|| self.survey());
        self.watch.outlook.insert(outlook)
    }

    fn survey(&self) -> Outlook {
        let Some(map) = &self.register.holds.opened else { return Outlook::default() };
        let (paths, machine) = (&self.network.paths, |id| self.stage[id].machine);
        let healthy: Vec<_> =
            self.hosts.keys().copied().filter(|&id| self.stage[id].health == Health::Running).collect();
        let set_of = |chosen: &dyn Fn(ProcessId) -> bool| -> u32 {
            (0..).zip(&healthy).filter(|&(_, &id)| chosen(id)).map(|(index, _)| 1 << index).sum()
        };
        let of_member: Vec<u32> =
            map.members.iter().map(|member| set_of(&|id| self.process_of(member) == Some(id))).collect();
        let holders: BTreeSet<u32> = map
            .shard_ids()
            .map(|shard| map.whole_replicas(shard).iter().map(|member| of_member[member.index()]).sum())
            .collect();
        let neighbours: Vec<u32> =
            healthy.iter().map(|&near| set_of(&|far| self.are_linked(near, far))).collect();
        let all_members = of_member.iter().sum::<u32>();
        let is_intact = !of_member.contains(&0)
            && (0..healthy.len())
                .all(|index| all_members >> index & 1 == 0 || neighbours[index] & all_members == all_members);
        let register_works = self.register.outages == 0 && self.register.flaws == 0;
        let near_register = set_of(&|id| register_works && paths.reach(machine(id), REGISTER));
        // By how many machines a group has, up to three: the nodes that are in such a group.
        let (mut able, mut most_machines) = ([0; COPIES + 1], None);
        let machines_if_able = |group: u32| {
            let inside = (0..healthy.len()).filter(|index| group >> index & 1 == 1);
            let machines: BTreeSet<_> = inside.map(|index| machine(healthy[index])).collect();
            holders.iter().all(|shard| shard & group != 0).then_some(machines.len().min(COPIES))
        };
        for group in connected_groups(set_of(&|_| true), &neighbours) {
            machines_if_able(group).into_iter().for_each(|machines| able[machines] |= group);
            // Any other group than the present one needs a new map, and so the register.
            most_machines = most_machines.max(machines_if_able(group & near_register));
        }
        if is_intact
            && self.watch.hurt.is_empty()
            && !self.watch.links_failed
            && self.register.holds.claimed == map.epoch
            && self.register.is_known()
        {
            most_machines = most_machines.max(machines_if_able(all_members));
        }
        // The cluster has no right to choose fewer machines than it could have.
        let able = most_machines.map_or(0, |most| able[most..].iter().fold(0, |all, group| all | group));
        let can_read =
            (0..).zip(&healthy).filter(|(index, _)| able >> index & 1 == 1).map(|(_, &id)| id).collect();
        let is_settled = is_intact
            && map.members.len() == self.hosts.len()
            && map.short_shards() == 0
            && !map.is_rebuilding()
            && map.members.iter().all(|member| !member.draining)
            && paths.are_clear();
        Outlook { can_read, can_update: most_machines == Some(COPIES), is_settled }
    }

    /// The cluster may keep a member that is only slow, and then a worker needs that one too. One that is
    /// also cut off from a healthy member excuses nobody: the cluster has 5 s to part the two.
    fn slow_members_fit_to_keep(&self, can_read: &[ProcessId]) -> Vec<ProcessId> {
        let members = self.register.holds.opened.iter().flat_map(|map| &map.members);
        let members = members.filter_map(|member| self.process_of(member));
        let healthy = members.clone().filter(|id| can_read.contains(id));
        members
            .filter(|&id| matches!(self.stage[id].health, Health::Slow(_)))
            .filter(|&id| healthy.clone().all(|other| self.are_linked(id, other)))
            .collect()
    }

    fn are_linked(&self, near: ProcessId, far: ProcessId) -> bool {
        let (near, far) = (self.stage[near].machine, self.stage[far].machine);
        self.network.paths.reach(near, far) && self.network.paths.reach(far, near)
    }

    pub fn patrol(&mut self) -> Result<(), String> {
        let now = self.stage.now;
        self.stage.schedule(now + PATROL_INTERVAL, Event::Patrol);
        if self.outlook().is_settled && self.watch.faults_in_force == 0 {
            if self.watch.was_calm(now..now) && (self.watch.links_failed || !self.watch.hurt.is_empty()) {
                self.watch.links_failed = false;
                self.watch.hurt.clear();
                self.watch.reconsider();
            }
        } else {
            self.watch.troubled.push(now);
        }
        let Outlook { can_read, can_update, .. } = self.outlook();
        let (can_read, can_update) = (can_read.clone(), *can_update);
        let slow = self.slow_members_fit_to_keep(&can_read);
        for (&id, worker) in self.workers.iter().filter(|&(&id, _)| self.stage[id].health == Health::Running)
        {
            let (process, excused) = (&self.stage[id], self.watch.excused.entry(id).or_default());
            let reaches =
                |&node: &ProcessId| self.network.paths.reach(process.machine, self.stage[node].machine);
            if can_read.is_empty() || !can_read.iter().chain(&slow).all(reaches) {
                *excused = [now + PATROL_INTERVAL; 2];
            } else if !can_update {
                excused[1] = now + PATROL_INTERVAL;
            }
            let excused = *excused;
            for open in worker.open.values() {
                if open.deadline.is_some_and(|deadline| deadline.max(process.woke) + DEADLINE_SLACK < now) {
                    return Err(format!("{id:?} has not been answered by the deadline of {open}"));
                }
                let needs_cut = !matches!(open.job, Job::Read(..) | Job::Transact(..));
                let since =
                    open.sent.max(process.woke).max(self.watch.struck).max(excused[usize::from(needs_cut)]);
                let limit = if self.watch.was_calm(since..now) { SETTLED_WITHIN } else { STALL_MAX };
                // It may end just before the next patrol.
                let stall = (now + PATROL_INTERVAL).saturating_sub(since);
                if stall.as_secs() > self.watch.longest_stall.as_secs() {
                    self.stage
                        .tell(Detail::Faults, format_args!("{id:?} has waited since {since:?} on {open}"));
                }
                self.watch.longest_stall = self.watch.longest_stall.max(stall);
                if stall > limit {
                    return Err(format!("{id:?} has stalled for {limit:?}, since {since:?}, on {open}"));
                }
            }
        }
        Ok(())
    }
}
