//! The machines of a run: each may have a node, and one is spare. What the configuration store says of them.

use crate::{Settings, to_pid};
use anyhow::{Context, Result, ensure};
use farline::{Client, Options, Route};
use farline_admin::local::{LocalCluster, Plan, Site};
use farline_config::{ClusterName, ConfigStore, host_name};
use farline_lab::{Gate, Network};
use farline_protocol::map::{COPIES, Cause, Configuration, Map};
use farline_transport::Disorder;
use rustix::process::{Pid, Signal, kill_process};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

/// Enough to lose two and still take updates.
pub const NODES_MIN: usize = COPIES + 2;

/// Its node bears this computer's name, so the worker beside it goes through that node's relay.
pub const SHARING_MACHINE: usize = 0;

pub fn opened_map(config_store: &mut ConfigStore) -> Result<Arc<Map>> {
    let (_, bytes) = config_store.read()?.context("the configuration store is empty")?;
    Configuration::from_stored(&bytes)?.map().cloned().context("no map has opened")
}

#[derive(Debug, Default)]
struct Machine {
    /// Its node, unless that has been killed or drained.
    pid: Option<u32>,
    /// Where its last node was reached.
    address: Option<SocketAddr>,
    gate: Option<Gate>,
}

pub struct Machines {
    pub cluster: LocalCluster,
    /// Missing if the nodes were started by somebody else, and reach each other directly.
    pub network: Option<Arc<Network>>,
    config_store: ConfigStore,
    machines: Vec<Machine>,
}

impl Machines {
    pub fn start(program: &Path, &Settings { nodes, waits_for_all, .. }: &Settings) -> Result<Machines> {
        let plan = Plan { nodes, waits_for_all, disorder: Disorder::Harsh, ..Plan::default() };
        let mut machines = Machines::new(LocalCluster::without_nodes(program, plan)?, Some(Network::new()))?;
        machines.machines.resize_with(nodes + 1, Machine::default);
        (0..nodes).try_for_each(|machine| machines.start_node(machine, false))?;
        machines.cluster.wait_until_serving()?;
        Ok(machines)
    }

    pub fn adopt(program: &Path, directory: &Path) -> Result<Machines> {
        let mut machines = Machines::new(LocalCluster::attach(program, directory, Plan::default())?, None)?;
        machines.cluster.wait_until_serving()?;
        let members = machines.map()?.members.clone();
        let names: std::collections::BTreeSet<_> = members.iter().map(|member| &member.machine).collect();
        ensure!(
            members.len() >= NODES_MIN && names.len() == members.len(),
            "chaos takes out two nodes at once, so it needs {NODES_MIN} or more that each count as a \
             machine; this cluster has {} on {}",
            members.len(),
            names.len()
        );
        for member in &members {
            let (pid, address) = (Some(member.pid), Some(member.address));
            machines.machines.push(Machine { pid, address, gate: None });
        }
        machines.machines.push(Machine::default());
        machines.check_all_run()?;
        let plan =
            Plan { nodes: members.len(), memory_bytes: Some(members[0].memory_bytes), ..Plan::default() };
        machines.cluster = LocalCluster::attach(program, directory, plan)?;
        eprintln!(
            "this cluster's nodes reach each other directly, so no link will be cut or reset, and their \
             agents stay as they are; name no cluster to get those faults too"
        );
        Ok(machines)
    }

    fn new(cluster: LocalCluster, network: Option<Arc<Network>>) -> Result<Machines> {
        let config_store = ClusterName::Directory(cluster.name().into()).config_store();
        Ok(Machines { cluster, network, config_store, machines: Vec::new() })
    }

    /// A client that no cut affects.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::connect_with(self.cluster.name(), Options { route: Route::Direct, ..Options::default() })?)
    }

    pub fn count(&self) -> usize {
        self.machines.len()
    }

    pub fn with_nodes(&self) -> Vec<usize> {
        (0..self.count()).filter(|&machine| self.machines[machine].pid.is_some()).collect()
    }

    pub fn start_node(&mut self, index: usize, at_same_address: bool) -> Result<()> {
        let (machine, mut site) = (&mut self.machines[index], Site::default());
        if let Some(network) = &self.network {
            let kept = machine.gate.take().filter(|_| at_same_address);
            let gate = machine.gate.insert(kept.map_or_else(|| network.open_gate(index), Ok)?);
            site = Site {
                machine: Some(match index {
                    SHARING_MACHINE => host_name(),
                    _ => format!("machine-{index}"),
                }),
                listen: Some(gate.inside),
                advertise: Some(gate.outside),
                source: Some(network.address_of(index)),
                redo: None,
            };
        } else if at_same_address {
            site.listen = machine.address;
        }
        machine.pid = Some(self.cluster.add_node_at(site)?);
        Ok(())
    }

    /// The process of a node that should be running.
    pub fn pid(&self, machine: usize) -> Result<Pid> {
        let pid = self.machines[machine].pid.map(to_pid).transpose()?;
        pid.filter(|&pid| self.cluster.directory().has_node(pid))
            .with_context(|| format!("the node on machine {machine} has ended by itself"))
    }

    pub fn signal(&self, machine: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid(machine)?, signal)?)
    }

    /// Returns when the node has gone, so that its address is free.
    pub fn kill(&mut self, machines: &[usize]) -> Result<()> {
        machines.iter().try_for_each(|&machine| self.signal(machine, Signal::KILL))?;
        for &machine in machines {
            while self.is_running(machine) {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            self.forget(machine);
        }
        Ok(())
    }

    pub fn forget(&mut self, machine: usize) {
        self.machines[machine].pid = None;
    }

    pub fn is_running(&self, machine: usize) -> bool {
        self.pid(machine).is_ok()
    }

    pub fn check_all_run(&self) -> Result<()> {
        self.with_nodes().into_iter().try_for_each(|machine| self.pid(machine).map(drop))
    }

    pub fn address(&self, machine: usize) -> Result<SocketAddr> {
        self.machines[machine].address.context("the node has never been a member")
    }

    /// The map that was last opened.
    pub fn map(&mut self) -> Result<Arc<Map>> {
        let map = opened_map(&mut self.config_store)?;
        for member in &map.members {
            let machine = self.machines.iter_mut().find(|machine| machine.pid == Some(member.pid));
            machine.into_iter().for_each(|machine| machine.address = Some(member.address));
        }
        Ok(map)
    }

    /// The machine of the map's sequencer, if that is still there.
    pub fn sequencer(&self, map: &Map) -> Option<usize> {
        let pid = map.members[map.sequencer().index()].pid;
        self.machines.iter().position(|machine| machine.pid == Some(pid))
    }

    /// Whether a machine's node is an active member.
    pub fn is_active(&self, map: &Map, machine: usize) -> bool {
        map.active().any(|member| self.machines[machine].pid == Some(map.members[member.index()].pid))
    }

    /// Whether a machine's node is a member that is merely late, and so keeps its shards.
    pub fn is_late(&self, map: &Map, machine: usize) -> bool {
        let mut late = map.indexes().filter(|&member| map.cause(member) == Some(Cause::Late));
        late.any(|member| self.machines[machine].pid == Some(map.members[member.index()].pid))
    }

    /// Whether the nodes are the map's members, none trails, and it has three whole copies of everything.
    pub fn is_whole(&self, map: &Map) -> bool {
        let is_ours = |pid| self.machines.iter().any(|machine| machine.pid == Some(pid));
        map.members.len() == self.with_nodes().len()
            && map.members.iter().all(|member| is_ours(member.pid))
            && map.short_shards() == 0
            && !map.is_rebuilding()
            && map.active().count() == map.members.len()
    }
}
