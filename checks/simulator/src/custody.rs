//! A configuration store that has gone back: the witnesses' lookouts, the operator's repair, and the audit of C10.

use super::Violation;
use super::faults::script::{Extent, Fault, Span, Step, Victim};
use super::world::World;
use farline_protocol::map::{Configuration, Map, Opened};
use farline_protocol::model::history::History;
use farline_protocol::timing::LOOKOUT_INTERVAL;
use std::sync::Arc;
use std::time::Duration;

/// How long the operator leaves the members to put the store right.
const PATIENCE: Duration = Duration::from_secs(8);

impl World {
    /// Until the store has gone back, a lookout would find nothing.
    pub fn look_out(&mut self) {
        // No record outlives every node that had a map. The second cluster that would then form has nothing to audit.
        if self.darkness.is_none() && self.hosts.values().all(|host| host.node.map().is_none()) {
            self.config_store.recover();
        }
        let store = &self.config_store;
        for (&id, host) in self.hosts.iter_mut().filter(|_| store.has_gone_back) {
            if self.stage[id].thread_runs() && self.stage.now >= host.next_look {
                host.next_look = self.stage.now + LOOKOUT_INTERVAL;
                if !store.is_reached(&self.network.paths, self.stage[id].machine) {
                    continue;
                }
                let is_due = |looks: u64| {
                    (self.stage.now.as_secs() / LOOKOUT_INTERVAL.as_secs()).is_multiple_of(looks)
                };
                if host.node.looks_per_store_check().is_some_and(is_due)
                    && host.checked_restarts != Some(store.restarts)
                {
                    host.node.check_config_store();
                }
                if host.node.watched().is_some_and(|own| store.value().calls_for(own)) {
                    host.node.read_config_store();
                    self.stage.rouse(id);
                }
            }
        }
    }

    /// Once every fault has healed, only members that have crashed can leave a map in doubt.
    pub fn repair_store(&mut self) -> Result<(), Violation> {
        if !self.config_store.has_gone_back {
            return Ok(());
        }
        let is_in_order = |world: &mut World| {
            let value = world.config_store.value();
            // The map that begins a repair's history may have to wait for a salvage, so `mend` waits for that.
            let is_right = |own: &Arc<Opened>| {
                !Configuration { history: History::FIRST, ..value.clone() }.calls_for(own)
            };
            value.trouble().is_none() && world.hosts.values().all(|it| it.node.watched().is_none_or(is_right))
        };
        if self.run_until(PATIENCE, is_in_order)? {
            self.stage.diary.count("register: put right by the members");
            return Ok(());
        }
        if let Some(displaced) = self.config_store.value().displaced.first().cloned() {
            return self.end_dead_branch(&displaced);
        }
        let value = self.config_store.value();
        let has_crashed = value.map().is_some_and(|map| map.indexes().any(|it| self.is_dead(map, it)));
        if !value.is_in_doubt || !has_crashed {
            return Err(format!("the members have not put the store right: {:?}", value.trouble()));
        }
        let trusted = value.confirmed(self.stage.dice.u64(..));
        self.overrule_store(trusted);
        self.stage.diary.count("operator: repairs the store");
        Ok(())
    }

    fn overrule_store(&mut self, value: Configuration) {
        // Any later map was forgotten before it served, or the history will show it.
        while self.maps.pop_if(|(_, last)| value.map().is_some_and(|map| map.epoch < last.epoch)).is_some() {}
        self.config_store.overrule(value);
        self.watch.reconsider();
    }

    /// A map was recorded and forgotten before it served, and only nodes that were out of reach had heard of it. They
    /// stand aside with all that they hold, until the operator restarts them.
    fn end_dead_branch(&mut self, displaced: &Arc<Opened>) -> Result<(), Violation> {
        let value = self.config_store.value().clone();
        let holders = |map: &Map| {
            let hosts = self.hosts.values().filter(|host| host.node.map() == Some(map));
            Vec::from_iter(hosts.map(|host| host.member.address))
        };
        let serves =
            |map: &Map| map.active().all(|it| holders(map).contains(&map.members[it.index()].address));
        let stored = value.map().ok_or("the store has no map")?;
        let (addresses, kept) = match (serves(stored), serves(&displaced.map)) {
            (true, true) => {
                return Err(format!("epochs {} and {} both serve", stored.epoch, displaced.map.epoch));
            }
            (false, true) => (holders(stored), Some(displaced)),
            (_, false) => (holders(&displaced.map), None),
        };
        for address in addresses {
            let node = Victim::Node(
                self.numbered_nodes.iter().position(|&it| it == address).expect("it has a number"),
            );
            let crash = Fault::Crash { node, extent: Extent::Node, lasts: Span(LOOKOUT_INTERVAL) };
            self.take_step(0, &Step::Strike(crash))?;
        }
        self.require("healing", |world| world.remedies_due == 0)?;
        let value = self.config_store.value().clone();
        let kept = kept.or(value.opened.as_ref()).ok_or("the store has no map")?;
        self.config_store.replace(value.keeping(kept, self.stage.dice.u64(..)));
        self.stage.diary.count("operator: restarts the nodes of a map that never served");
        self.repair_store()
    }

    /// No epoch has two maps, and there is never a second cluster.
    pub fn audit_succession(&self, before: &Configuration) -> Result<(), Violation> {
        let (Some(old), Some(new)) = (before.map(), self.config_store.holds.map()) else { return Ok(()) };
        if old != new && (new.cluster != old.cluster || self.maps.iter().any(|(_, it)| it.epoch == new.epoch))
        {
            return Err(format!("a second map has opened in epoch {}, or a second cluster", new.epoch));
        }
        Ok(())
    }
}
