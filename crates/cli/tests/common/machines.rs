//! Three machines whose nodes can all end and be started again. Unlike `farline up`, that keeps the secret, so clients outlive it.

use std::fs;
use std::path::{Path, PathBuf};

use farline_admin::local::{LocalCluster, Plan, Site};
use rustix::process::Signal;

use crate::common::{FARLINE, signal, wait_until};

const NODES: usize = 3;

pub struct Machines {
    /// One for each start.
    handles: Vec<LocalCluster>,
    folder: PathBuf,
    keeps_logs: bool,
}

fn plan() -> Plan {
    Plan { nodes: NODES, ..Plan::default() }
}

impl Machines {
    /// The cluster's own handle comes with them, and ends them when it is dropped.
    pub fn found(keeps_logs: bool) -> (LocalCluster, Machines) {
        let cluster = LocalCluster::without_nodes(Path::new(FARLINE), plan()).unwrap();
        let mut machines = Machines { handles: Vec::new(), folder: cluster.name().into(), keeps_logs };
        machines.start();
        // A power cut before the first receipt leaves no log to come back from.
        if keeps_logs {
            crate::common::connect(&cluster).sync().unwrap();
        }
        (cluster, machines)
    }

    pub fn pids(&self) -> Vec<u32> {
        self.handles.last().unwrap().pids()
    }

    /// No node lives to see another end.
    pub fn cut_power(&self) {
        [Signal::STOP, Signal::KILL]
            .into_iter()
            .for_each(|it| self.pids().into_iter().for_each(|pid| signal(pid, it)));
    }

    /// Each new node takes over the disk of one that has ended.
    pub fn start(&mut self) {
        let first = NODES * self.handles.len();
        if first > 0 {
            let has_ended = |pid| {
                let is_zombie = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") Z ");
                is_zombie && fs::read_dir(format!("/proc/{pid}/task")).unwrap().count() == 1
            };
            wait_until("the nodes have ended", || self.pids().into_iter().all(has_ended));
            let disk = |node| self.folder.join(format!("data/node-{node}"));
            (first..first + NODES).for_each(|node| fs::rename(disk(node - NODES), disk(node)).unwrap());
        }
        let mut nodes = LocalCluster::attach(Path::new(FARLINE), &self.folder, plan()).unwrap();
        for _ in 0..NODES {
            nodes
                .add_node_at(Site { redo: (!self.keeps_logs).then(|| "off".into()), ..Site::default() })
                .unwrap();
        }
        nodes.wait_until_serving().unwrap();
        self.handles.push(nodes);
    }
}
