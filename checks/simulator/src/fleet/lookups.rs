//! How a worker finds the nodes: in etcd, or in a large cluster from the node on its machine, which glances there for it.

use super::Fleet;
use super::etcd::Asker;
use crate::stage::{Machine, ProcessId};
use farline_protocol::map::Configuration;
use std::collections::BTreeMap;

/// For each machine: the workers that wait for the glance which is under way, and those that have come since.
pub type Guides = BTreeMap<Machine, [Vec<ProcessId>; 2]>;

impl Fleet {
    pub(super) fn look_up(&mut self, id: ProcessId) {
        let (mover, machine) = (self.movers.get_mut(&id).expect("it is alive"), self.stage[id].machine);
        mover.engine.introduce(Vec::new());
        if std::mem::replace(&mut mover.is_looking_up, true) {
            return;
        }
        let host = self.hosts.values().find(|host| self.stage[host.id].machine == machine);
        let Some(host) = host.filter(|host| host.node.map().is_some_and(|map| map.is_large())) else {
            return self.etcd.ask(&self.stage, &mut self.network, Asker::Worker(id), true, None);
        };
        if mover.engine.description().is_none() {
            mover.engine.introduce_own_node(host.member.address);
        }
        self.guides.entry(machine).or_default()[1].push(id);
        self.begin_glance(machine);
    }

    pub(super) fn end_lookup(&mut self, id: ProcessId, found: Option<&Configuration>) {
        if let Some(mover) = self.movers.get_mut(&id) {
            mover.is_looking_up = false;
            found.inspect(|found| mover.engine.introduce(found.addresses()));
        }
    }

    fn begin_glance(&mut self, machine: Machine) {
        let [served, next] = self.guides.entry(machine).or_default();
        if served.is_empty() && !next.is_empty() {
            std::mem::swap(served, next);
            self.etcd.ask(&self.stage, &mut self.network, Asker::Guide(machine.0), true, None);
        }
    }

    pub(super) fn end_glance(&mut self, machine: Machine, found: Option<&Configuration>) {
        let served = std::mem::take(&mut self.guides.entry(machine).or_default()[0]);
        served.into_iter().for_each(|id| self.end_lookup(id, found));
        self.begin_glance(machine);
    }
}
