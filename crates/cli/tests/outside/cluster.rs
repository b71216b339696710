//! Five nodes started by hand, and the ways to harm them.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Options, Route};
use farline_admin::{Admin, Status};
use rustix::process::{Pid, Signal, kill_process};

use crate::proxy::Proxies;
use crate::recorder::{PATIENCE, connect};

pub const NODES: usize = 5;

/// How the nodes are reached. Only links through proxies can be cut.
#[derive(Clone, Copy, PartialEq)]
pub enum Links {
    Direct,
    Proxied,
}

/// A child that does not outlive the test.
pub struct Process(pub Child);

impl Process {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

pub struct Cluster {
    pub nodes: Vec<Process>,
    pub proxies: Arc<Proxies>,
    pub client: Client,
    launcher: Launcher,
}

/// What it takes to start a node, or to start it again.
struct Launcher {
    directory: PathBuf,
    disorder: &'static str,
    /// Where each node listens, and what it advertises.
    addresses: Vec<(SocketAddr, SocketAddr)>,
}

fn farline(directory: &Path, subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_farline"));
    command.arg(subcommand).arg("--cluster").arg(directory.join("cluster"));
    command
}

impl Launcher {
    fn launch(&self, node: usize) -> Process {
        let (listen, advertise) = self.addresses[node];
        let log = self.directory.join(format!("node-{node}.log"));
        let mut command = farline(&self.directory, "node");
        command.args(["--listen", &listen.to_string(), "--advertise", &advertise.to_string()]);
        command.args(["--machine", &format!("m{node}"), "--disorder", self.disorder]);
        // Little history, so that snapshots do grow too old.
        command.args(["--memory", "256MiB", "--history", "16MiB"]);
        Process(command.stderr(File::options().create(true).append(true).open(log).unwrap()).spawn().unwrap())
    }
}

impl Cluster {
    pub fn start(directory: &Path, disorder: &'static str, links: Links) -> Cluster {
        assert!(farline(directory, "secret").output().unwrap().status.success());
        let proxies = Arc::new(Proxies::default());
        let addresses = (0..NODES).map(|node| {
            // A loopback address of its own, so that nobody takes the port while the node is down.
            let host = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), node as u8 + 1);
            let listener = TcpListener::bind((host, 0)).unwrap();
            let listen = listener.local_addr().unwrap();
            (listen, if links == Links::Proxied { proxies.open(node, listen) } else { listen })
        });
        let launcher = Launcher { directory: directory.into(), disorder, addresses: addresses.collect() };
        let nodes = (0..NODES).map(|node| launcher.launch(node)).collect();
        let client = connect(directory, Options { route: Route::Direct, ..Options::default() });
        Cluster { nodes, proxies, client, launcher }
    }

    /// Kills the node if it still runs, and starts it again at the same address.
    pub fn restart(&mut self, node: usize) {
        self.nodes[node].signal(Signal::KILL);
        self.nodes[node].0.wait().unwrap();
        self.nodes[node] = self.launcher.launch(node);
    }

    /// Waits for a status that `holds`, and returns its active members, the sequencer first.
    fn members_when(&mut self, what: &str, holds: impl Fn(&Status, &[usize]) -> bool) -> Vec<usize> {
        let mut members = Vec::new();
        wait_until(what, || {
            let Ok(status) = self.client.tables().and_then(|_| self.client.status()) else { return false };
            members = status
                .nodes
                .iter()
                .filter(|node| node.state == "active")
                .map(|node| node.machine[1..].parse().unwrap())
                .collect();
            holds(&status, &members)
        });
        members
    }

    pub fn wait_until_set_aside(&mut self, nodes: &[usize]) -> Vec<usize> {
        self.members_when("the nodes are set aside", |_, members| {
            !members.iter().any(|member| nodes.contains(member))
        })
    }

    /// Only then may two more nodes fail.
    pub fn wait_until_whole(&mut self) -> Vec<usize> {
        let pids: Vec<_> = self.nodes.iter().map(|node| node.0.id()).collect();
        self.members_when("all nodes serve and all shards are whole", |status, members| {
            let serving = status.nodes.iter().all(|node| node.answering && pids.contains(&node.pid));
            serving && members.len() == NODES && status.short_shards == 0 && !status.rebuilding
        })
    }
}
