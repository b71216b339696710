//! The promises that no client can see, checked in the nodes' memory and the configuration store: three copies,
//! equal ones, and no healthy node dropped.
//!
//! Where a cluster goes round its slow machines, `cuts` follows its cuts, and `unsettled` the changes that its holders have
//! yet to apply. `locks` looks at the lock words.

mod cuts;
mod locks;
mod unsettled;

pub use cuts::Cuts;
pub use unsettled::Unsettled;

use super::Violation;
use super::host::Host;
use super::network::paths::machine_of;
use super::plan::SIZEABLE_MIN;
use super::stage::{Machine, ProcessId};
use super::world::World;
use farline_history::{Cell, Operation, OperationId, Request};
use farline_protocol::Time;
use farline_protocol::map::{COPIES, Cause, Configuration, Map};
use farline_protocol::model::ids::{NodeId, ShardId, TableId};
use farline_protocol::model::slot;
use farline_protocol::model::table::Place;
use farline_protocol::node::Node;
use farline_protocol::wire::layout;
use farline_verbs::Region;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A table's region on one node. It is kept after the node has died, or has been dropped and let it go.
#[derive(Debug)]
pub struct Store {
    node: ProcessId,
    table: TableId,
    region: Arc<Region>,
}

/// A whole record that a spare had when a salvage gave records up.
#[derive(Debug)]
pub struct GivenUp {
    node: ProcessId,
    place: Place,
    record: Vec<u64>,
}

/// One change of an acknowledged update.
#[derive(Clone, Copy, Debug)]
struct Addition {
    update: OperationId,
    sent: Time,
    /// The map that had last opened by then, by its place among all.
    served: usize,
    place: Place,
    cell: Cell,
    bit: u64,
}

/// The stamp and the record at a place.
pub fn held(region: &Region, place: Place) -> (Option<u64>, Vec<u64>) {
    let mut record = vec![0; place.record_words()];
    let mut lines = vec![0; slot::words(record.len())];
    // The node may never have heard of the growth that made the record.
    if place.offset() < region.bytes() {
        region.read(place.offset(), &mut lines);
    }
    slot::unpack(&lines, &mut record);
    (slot::stamp(&lines), record)
}

/// What some edits would make of a record of zeros.
fn replayed(place: Place, replay: impl FnOnce(&mut [u64])) -> Vec<u64> {
    let mut record = vec![0; place.record_words()];
    let mut lines = vec![0; slot::words(record.len())];
    replay(&mut lines);
    slot::unpack(&lines, &mut record);
    record
}

/// The whole record at a place, if a node has it as a spare.
fn image(node: &Node, place: Place) -> Option<Vec<u64>> {
    let mut record = vec![0; place.record_words()];
    slot::unpack(&node.image(place)?, &mut record);
    Some(record)
}

/// The nodes with a serving replica of a shard.
fn holders(map: &Map, shard: ShardId) -> BTreeSet<NodeId> {
    map.placement(shard).serving().iter().map(|member| map.members[member.index()].id).collect()
}

impl World {
    pub fn table_region(&self, node: ProcessId, table: TableId) -> Option<Arc<Region>> {
        self.stage[node].region(layout::table_region(table))
    }

    /// A node gets and loses the regions of the tables only in a change of map.
    pub fn remember_stores(&mut self) {
        for &node in self.hosts.keys() {
            for table in self.workload.tables.shapes.iter().map(|shape| shape.table) {
                let is_new = |region: &Arc<Region>| {
                    self.stores.iter().all(|known| !Arc::ptr_eq(&known.region, region))
                };
                let region = self.table_region(node, table).filter(is_new);
                self.stores.extend(region.map(|region| Store { node, table, region }));
            }
        }
    }

    /// The spares are about to drop their images of a salvaged shard, though an update in them may be acknowledged only afterwards.
    /// So is a replica whose log is gone about to be copied over.
    fn remember_images(&mut self, shard: ShardId) {
        self.remember_stores();
        let tables = &self.workload.tables;
        for place in tables.records().map(|record| tables.place(record)).filter(|it| it.shard() == shard) {
            let stores = self.stores.iter().filter(|it| it.table == place.table());
            self.given_up.extend(stores.map(|it| GivenUp {
                node: it.node,
                place,
                record: held(&it.region, place).1,
            }));
        }
        for (&node, host) in &self.hosts {
            let given_up = |place| Some(GivenUp { node, place, record: image(&host.node, place)? });
            let places = tables.records().map(|record| tables.place(record));
            self.given_up.extend(places.filter(|place| place.shard() == shard).filter_map(given_up));
        }
    }

    /// Whether a node's table has, or had when it died, the bit that an update adds to a cell.
    pub fn has_in_table(&self, node: ProcessId, cell: Cell, bit: u64) -> bool {
        let tables = &self.workload.tables;
        let place = tables.place(tables.record_of(cell));
        let mut stores = self.stores.iter().filter(|it| it.node == node && it.table == place.table());
        stores.any(|it| tables.field(cell).get(&held(&it.region, place).1) & bit != 0)
    }

    /// An update that has just been acknowledged is in memory on three machines, or was until they failed. Each has
    /// its records whole: edits in a log count only as a sign that a replica applied them before it moved away.
    /// Only an epoch that goes round its slow machines may acknowledge sooner, and its changes are then [`Unsettled`].
    pub fn audit_copies(&mut self, update: OperationId) -> Result<(), Violation> {
        self.remember_stores();
        let Operation { request: Request::Update { additions, .. }, started, .. } =
            self.history.operation(update)
        else {
            return Ok(());
        };
        let served = self.maps.partition_point(|(opened, _)| opened <= started).saturating_sub(1);
        if served > self.watch.last_map_served {
            self.watch.last_map_served = served;
            self.watch.reconsider();
        }
        let tables = &self.workload.tables;
        let shards = additions.iter().map(|&(cell, _)| tables.place(tables.record_of(cell)).shard());
        let spares =
            |&shard: &ShardId| self.maps.last().map_or(0, |(_, map)| map.placement(shard).spares().len());
        if let Some(shard) = shards.max_by_key(spares) {
            self.watch.updates_on_spares += u64::from(spares(&shard) > 0);
            self.watch.last_changed = Some(shard);
        }
        let addition = |&(cell, bit): &(Cell, u64)| Addition {
            update,
            sent: *started,
            served,
            place: tables.place(tables.record_of(cell)),
            cell,
            bit,
        };
        let additions = Vec::from_iter(additions.iter().map(addition));
        for &addition @ Addition { sent, place, cell, .. } in &additions {
            let machines = self.whole_copies(addition);
            // One epoch took the update, so the holders of different epochs do not add up.
            let make_up_for_it = |unseen: Vec<ProcessId>| {
                (&machines | &unseen.into_iter().map(|node| self.stage[node].machine).collect()).len()
                    >= COPIES
            };
            if machines.len() < COPIES
                && !self.holders_out_of_sight(place, sent).any(make_up_for_it)
                && !self.note_unsettled(addition)
            {
                return Err(format!("{update:?} was acknowledged when {cell:?} had it only on {machines:?}"));
            }
        }
        self.audit_unsettled(|place| additions.iter().any(|it| it.place == place))
    }

    fn is_in(&self, Addition { cell, bit, .. }: Addition, record: &[u64]) -> bool {
        self.workload.tables.field(cell).get(record) & bit != 0
    }

    /// The machines that have a change in the whole record, or had until they failed.
    fn whole_copies(&self, addition @ Addition { place, served, .. }: Addition) -> BTreeSet<Machine> {
        let has_it = |record: &[u64]| self.is_in(addition, record);
        let in_table =
            self.stores.iter().filter(|it| it.table == place.table() && has_it(&held(&it.region, place).1));
        let has_served = |host: &Host| {
            self.maps[served..].iter().any(|(_, map)| holders(map, place.shard()).contains(&host.member.id))
        };
        let elsewhere = self.all_hosts().filter(|host| {
            image(&host.node, place).is_some_and(|record| has_it(&record))
                || (has_it(&replayed(place, |slot| host.node.replay_logged(place, slot))) && has_served(host))
        });
        let given_up = self.given_up.iter().filter(|it| it.place == place && has_it(&it.record));
        let nodes = in_table.map(|store| store.node).chain(elsewhere.map(|host| host.id));
        nodes.chain(given_up.map(|it| it.node)).map(|node| self.stage[node].machine).collect()
    }

    /// For each epoch that waited for all and has ended since the moment `from`, the holders of a shard that were alive at that moment
    /// and have not learnt of the end. They have the epoch's last cut in their inboxes, which the audit cannot read.
    /// A spare counts only if it has a record to apply that to. One whose posts a fault has made vanish since then has failed
    /// as one that dies has, and counts like that.
    fn holders_out_of_sight(&self, place: Place, from: Time) -> impl Iterator<Item = Vec<ProcessId>> {
        let ended = self.maps.windows(2).filter(move |pair| pair[1].0 >= from).map(|pair| &pair[0].1);
        ended.filter(|map| !self.goes_round(map)).map(move |map| {
            let died_since = self.dead_hosts.iter().filter(|(died, _)| *died >= from).map(|(_, host)| host);
            let placement = map.placement(place.shard());
            let holds = |host: &Host| {
                let members =
                    if host.node.image(place).is_some() { &placement.holders } else { placement.serving() };
                map.index_of(host.member.id).is_some_and(|it| members.contains(&it))
            };
            (self.hosts.values().chain(died_since))
                .filter(|host| holds(host))
                .filter(|host| {
                    host.node.epoch() <= Some(map.epoch) || self.network.has_lost_posts(host.id, from)
                })
                .map(|host| host.id)
                .collect()
        })
    }

    /// A new map leaves out only nodes that have failed or have been drained, unless links have failed too.
    pub fn audit_drops(&mut self, before: &Configuration) -> Result<(), Violation> {
        let Some(new) = self.config_store.holds.map().filter(|&new| before.map() != Some(new)) else {
            return Ok(());
        };
        let new = &Arc::clone(new);
        self.maps.push((self.stage.now, Arc::clone(new)));
        self.note_whether_whole(new);
        let Some(old) = before.map() else { return Ok(()) };
        self.count_crossings(old, new);
        for loss in new.losses.iter().filter(|loss| !old.losses.contains(loss)) {
            self.remember_images(loss.from.shard);
        }
        for member in old.active().map(|member| &old.members[member.index()]) {
            let is_hurt = self.watch.hurt.contains(&machine_of(member.address));
            if self.watch.links_failed
                && !is_hurt
                && new.index_of(member.id).is_some_and(|it| !new.is_active(it))
            {
                self.stage.diary.count("slack: a node trails for the links of another");
            }
            if self.watch.links_failed || is_hurt {
                continue;
            }
            match new.index_of(member.id).and_then(|it| new.cause(it)) {
                Some(Cause::Late) => self.stage.diary.count("slack: a healthy node trails"),
                Some(Cause::Lost) => {
                    let (address, epoch) = (member.address, new.epoch);
                    return Err(format!("the healthy node at {address} was taken for lost in epoch {epoch}"));
                }
                _ => {}
            }
        }
        // One that was asked to go has been drained only if another replica has become whole in each of its places.
        let is_missed = |index| {
            let mut its_shards =
                old.shard_ids().filter(|&shard| old.placement(shard).serving().contains(&index));
            its_shards.any(|shard| holders(new, shard).is_subset(&holders(old, shard)))
        };
        // The store may have forgotten the map that took a node in, before that heard of it. It then applies again.
        let is_forgotten = self.config_store.holds.opened.as_ref().is_some_and(|it| !it.descends_from(old));
        let has_yet_to_join = |node| {
            let map = self.hosts.values().find(|it| it.member.id == node).and_then(|it| it.node.map());
            is_forgotten && map.is_some_and(|map| map.index_of(node).is_none())
        };
        let left_out = (old.indexes().zip(&old.members))
            .filter(|(_, member)| new.index_of(member.id).is_none() && !has_yet_to_join(member.id));
        for (_, member) in
            left_out.filter(|&(index, member)| self.addresses.contains(&member.address) || is_missed(index))
        {
            // Its copies are missed from now on, whatever the cause.
            let was_healthy = self.watch.hurt.insert(machine_of(member.address));
            if was_healthy && !self.watch.links_failed {
                return Err(format!(
                    "the healthy node at {} was dropped in epoch {}",
                    member.address, new.epoch
                ));
            }
        }
        Ok(())
    }

    fn count_crossings(&mut self, old: &Map, new: &Map) {
        let mut count = |[falls, rises]: [&'static str; 2], machines: fn(&Map) -> usize| {
            let [was, is] = [old, new].map(|map| machines(map) >= SIZEABLE_MIN);
            self.stage.diary.add(if is { rises } else { falls }, (was != is).into());
        };
        count(
            ["map: the active machines fall below eight", "map: the active machines come to eight"],
            |map| map.machines_of(map.active()),
        );
        count(["map: all the machines fall below eight", "map: all the machines come to eight"], |map| {
            map.machines_of(map.indexes())
        });
    }

    /// In a settled cluster with no update under way, every record is the same on three machines.
    pub fn audit_replicas(&self) -> Result<(), Violation> {
        let map = self.config_store.holds.map().expect("the cluster is settled");
        let rescued = self.rescued();
        let mut current = self.hosts.values().filter(|host| host.node.epoch() == Some(map.epoch));
        if let Some(host) = current.find(|host| host.node.rescued().is_some_and(|it| *it != rescued)) {
            return Err(format!("{:?} differs from the others in which records were rescued", host.id));
        }
        for record in self.surviving_records() {
            let place = self.workload.tables.place(record);
            let replicas = map.placement(place.shard()).serving().iter();
            let nodes: Vec<_> =
                replicas.filter_map(|member| self.process_of(&map.members[member.index()])).collect();
            let copies: Vec<_> = nodes
                .iter()
                .map(|&node| self.table_region(node, place.table()).map(|region| held(&region, place)))
                .collect();
            let machines: BTreeSet<_> = nodes.iter().map(|&node| self.stage[node].machine).collect();
            if machines.len() < COPIES || copies.iter().any(|copy| *copy != copies[0]) {
                return Err(format!(
                    "the replicas of {record:?} on {nodes:?} ({machines:?}) are {copies:x?}"
                ));
            }
        }
        Ok(())
    }
}
