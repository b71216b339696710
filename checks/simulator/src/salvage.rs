//! What crashes may cost. An operator salvages a cluster that does not recover by itself, and must have lost no more
//! than the promises allow.

use super::Violation;
use super::host::Host;
use super::network::paths::machine_of;
use super::tables::Record;
use super::world::World;
use farline_history::{Operation, Reply};
use farline_protocol::Time;
use farline_protocol::map::{COPIES, Cause, Map};
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::model::rescued::Rescued;
use farline_protocol::model::table::Place;
use farline_protocol::wire::message::Request;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// The operator looks at the cluster this often, and so many times.
const INTERVAL: Duration = Duration::from_secs(5);
const TRIES_MAX: usize = 5;
/// `farline salvage` repeats its order this often.
const ORDER_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    /// A map with no under-replicated shard promises to survive any two crashes that it does not know of.
    pub fn note_whether_whole(&mut self, map: &Map) {
        if map.short_shards() == 0 {
            let unknown =
                map.indexes().filter(|&it| self.is_dead(map, it) && map.cause(it) != Some(Cause::Lost));
            self.watch.crashed_since_whole =
                unknown.map(|member| machine_of(map.members[member.index()].address)).collect();
        }
    }

    /// Waits for every fault to heal and for the cluster to settle. If that waits for members that have crashed, they
    /// are given up. Returns whether any active member was left to go on.
    pub fn mend(&mut self) -> Result<bool, Violation> {
        self.require("healing", |world| world.remedies_due == 0)?;
        self.repair_store()?;
        self.require("settling", |world| world.outlook().is_settled || !world.outlook().can_update)?;
        let mut next_look = self.stage.now + INTERVAL;
        for _ in 0..TRIES_MAX {
            // The members may notice only now that the store has forgotten a proposal.
            self.repair_store()?;
            next_look = next_look.max(self.stage.now);
            let is_settled = self.run_until(next_look - self.stage.now, |world| {
                !world.config_store.value().awaits_history() && world.outlook().is_settled
            })?;
            next_look = self.stage.now + INTERVAL;
            let map = Arc::clone(self.config_store.holds.map().expect("it has been founded"));
            if is_settled {
                let rescued = self.rescued();
                self.audit_losses(|place| map.losses_but(&rescued).is_lost(place))?;
                return Ok(true);
            }
            if self.watch.crashed_since_whole.len() < COPIES {
                continue;
            }
            // An operator reads the store, which may have forgotten a later map that never served.
            let map = self.config_store.value().map().map_or(map, Arc::clone);
            // The others watch the cluster only if no witness is left.
            // One that trails can go on too, if no cut has been made without it.
            let has_every_cut = |member: &MemberIndex| {
                !map.makes_cuts()
                    && map.standings[member.index()].trailing.is_some_and(|it| it.after == map.began)
            };
            let active = map.witnesses().iter().copied().chain(map.active());
            let mut monitors = active.chain(map.indexes().filter(has_every_cut));
            let Some(coordinator) = monitors.find(|&member| !self.is_dead(&map, member)) else {
                // Nobody knows the last cut, so a salvage is refused, and only a restore is left.
                return self.audit_losses(|_| true).map(|()| false);
            };
            if map.are_a_quorum(|witness| self.is_dead(&map, witness)) {
                self.stage.diary.count("operator: has no witness left");
            }
            let dead = map.indexes().filter(|&member| self.is_dead(&map, member));
            let given_up = Some(dead.map(|member| map.members[member.index()].id).collect());
            let coordinator = &map.members[coordinator.index()];
            let order =
                Request::Salvage { node: coordinator.id, epoch: map.epoch, given_up, spared: Vec::new() };
            let (stranded, may_all_have_lagged) =
                (Vec::from_iter(self.stranded_nodes()), self.may_all_have_lagged(&map));
            self.stage
                .diary
                .add("operator: has a member whose partners have all crashed", stranded.len() as u64);
            self.watch.stranded.extend(stranded);
            self.insist(coordinator.address, &order, next_look)?;
            if may_all_have_lagged {
                return self.require_refusal(&map, next_look).map(|()| false);
            }
            self.stage.diary.count("operator: orders a salvage");
        }
        let crashed = &self.watch.crashed_since_whole;
        Err(format!("the cluster is stuck for good, and {crashed:?} have crashed since no shard was short"))
    }

    /// E14: whether three witnesses have crashed, and no more active members are left than may lag.
    fn may_all_have_lagged(&self, map: &Map) -> bool {
        let alive = map.active().filter(|&member| !self.is_dead(map, member));
        self.goes_round(map)
            && map.witnesses().iter().filter(|&&witness| self.is_dead(map, witness)).count() >= COPIES
            && alive.count() <= map.machines_of(map.active()) / 3
    }

    /// Such a salvage cannot know its cut, so no map may come of it.
    fn require_refusal(&mut self, map: &Map, until: Time) -> Result<(), Violation> {
        self.stage.diary.count("operator: has only members left that may have lagged");
        let has_gone_on =
            |world: &mut World| world.config_store.holds.map().is_some_and(|it| it.epoch > map.epoch);
        if self.run_until(until.saturating_sub(self.stage.now), has_gone_on)? {
            return Err("a salvage has gone on, though all that are left may have lagged".into());
        }
        Ok(())
    }

    /// A node drops an order that comes while it reads the configuration store. So this repeats the order, as the
    /// command does, but only until the store changes or the cluster settles.
    fn insist(&mut self, coordinator: SocketAddr, order: &Request, until: Time) -> Result<(), Violation> {
        let version = self.config_store.version;
        let is_over = |world: &mut World| world.config_store.version != version || world.outlook().is_settled;
        while self.stage.now + ORDER_INTERVAL <= until {
            let operator = *self.workers.keys().next().expect("every worker has been replaced");
            self.direct(operator, |worker| worker.ask(Some(coordinator), order.clone()));
            if self.run_until(ORDER_INTERVAL, is_over)? {
                break;
            }
        }
        Ok(())
    }

    /// What the member that has come furthest knows to have been rescued. The last map may have yet to reach any.
    pub fn rescued(&self) -> Rescued {
        let nodes = self.hosts.values().map(|host| &host.node);
        let furthest = nodes.max_by_key(|node| (node.latest_cut(), node.epoch()));
        furthest.and_then(|node| node.rescued()).cloned().unwrap_or_default()
    }

    /// The records that have not been given up.
    pub fn surviving_records(&self) -> Vec<Record> {
        let (map, tables) =
            (self.config_store.holds.map().expect("it has been founded"), &self.workload.tables);
        let rescued = self.rescued();
        tables.records().filter(|&record| !map.losses_but(&rescued).is_lost(tables.place(record))).collect()
    }

    /// A record of an acknowledged update may be lost only if, after the update was sent, three machines crashed that
    /// held its shard from then on. A complete replica that trailed or had just been copied counts only if it had
    /// replayed that very update, and so had taken the spare's place.
    ///
    /// Where the cluster went round its slow machines, it may have done so for a holder that had crashed already. And a holder
    /// counts as one that crashed if the three partners did that had one of its posts (E14).
    fn audit_losses(&self, is_lost: impl Fn(Place) -> bool) -> Result<(), Violation> {
        for Operation { request, started, ending, .. } in self.history.operations() {
            let (farline_history::Request::Update { additions, .. }, Some((ended, Reply::Committed))) =
                (request, ending)
            else {
                continue;
            };
            for &(cell, bit) in additions {
                let place = self.workload.tables.place(self.workload.tables.record_of(cell));
                if !is_lost(place) {
                    continue;
                }
                let first = self.maps.partition_point(|(opened, _)| opened <= started).saturating_sub(1);
                let has_held = |host: &Host| {
                    self.maps[first..].iter().any(|(_, map)| {
                        let (placement, member) =
                            (map.placement(place.shard()), map.index_of(host.member.id));
                        let follows = placement.followers.iter().any(|it| {
                            Some(it.member) == member && (it.counts || host.node.has_complete_copy(place))
                        });
                        member.is_some_and(|it| placement.holders.contains(&it))
                            || (follows && self.has_in_table(host.id, cell, bit))
                    })
                };
                let was_gone_round = |host: &Host| {
                    self.maps[first..].iter().take_while(|(opened, _)| opened <= ended).any(|(_, map)| {
                        let holders = &map.placement(place.shard()).holders;
                        self.goes_round(map)
                            && map.index_of(host.member.id).is_some_and(|it| holders.contains(&it))
                    })
                };
                let dead = self
                    .dead_hosts
                    .iter()
                    .filter(|(died, host)| (died >= started && has_held(host)) || was_gone_round(host));
                let stranded =
                    self.all_hosts().filter(|host| self.watch.stranded.contains(&host.id) && has_held(host));
                let failed = dead.map(|(_, host)| host).chain(stranded);
                let machines: BTreeSet<_> = failed.map(|host| self.stage[host.id].machine).collect();
                if machines.len() < COPIES {
                    return Err(format!(
                        "{place:?} is lost, though an update of it that was sent at {started:?} was acknowledged, and \
                         of its holders only {machines:?} have crashed since"
                    ));
                }
            }
        }
        Ok(())
    }
}
