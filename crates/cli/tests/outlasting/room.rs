//! A machine room: an etcd, and nodes that are started by hand, each with a disk and an address of its own.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use farline_protocol::map::Configuration;
use rustix::process::Signal;

use crate::common::{Sandbox, calm_map, signal, succeed, wait_until};
use crate::etcd_server::{EtcdServer, free_endpoint};

/// Every shard has some of the table's records.
pub const RECORDS: usize = 100_000;

pub struct Room {
    pub etcd: EtcdServer,
    pub sandbox: Sandbox,
    pub addresses: Vec<String>,
    pub nodes: BTreeMap<usize, Child>,
    size: usize,
}

/// All that a command prints, whatever its status.
pub fn said(command: &mut Command) -> String {
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// The arguments of a command that stands on a line of its own.
pub fn advice(text: &str) -> Option<&str> {
    text.lines().find_map(|line| line.strip_prefix("  farline "))
}

/// Starts a command, and returns once it has said these words. What it says later can be read from the result.
#[track_caller]
pub fn run_until(command: &mut Command, words: &str) -> (Child, impl Iterator<Item = String> + use<>) {
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let has_said = lines.by_ref().inspect(|line| eprintln!("{line}")).any(|line| line.contains(words));
    assert!(has_said, "it has ended with {:?}, and never said {words:?}", child.wait());
    (child, lines)
}

impl Room {
    /// No node runs yet.
    pub fn empty(size: usize) -> Room {
        let addresses = Vec::from_iter((0..2 * size).map(|_| free_endpoint()));
        let (etcd, sandbox) = (EtcdServer::start(), Sandbox::new());
        fs::write(sandbox.path("bad_disk.c"), include_str!("bad_disk.c")).unwrap();
        let compile = ["-shared", "-fPIC", "-o", "bad_disk.so", "bad_disk.c"];
        succeed(Command::new("cc").args(compile).current_dir(sandbox.path("")));
        let room = Room { etcd, sandbox, addresses, nodes: BTreeMap::new(), size };
        room.run("secret");
        room
    }

    /// It serves the table `t`, and has confirmed the value 1.
    pub fn serving(size: usize) -> Room {
        let mut room = Room::empty(size);
        room.start(0..size);
        room.create_table();
        room.confirm(1);
        room
    }

    pub fn name(&self) -> String {
        format!("etcd://{}/lab", self.etcd.endpoint)
    }

    pub fn farline(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", self.name());
        command
    }

    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        succeed(&mut self.farline(arguments))
    }

    pub fn status(&self) -> String {
        said(&mut self.farline("status"))
    }

    pub fn stored(&self) -> Configuration {
        let (_, bytes) = self.etcd.cluster("lab").config_store().read().unwrap().unwrap();
        Configuration::from_stored(&bytes).unwrap()
    }

    pub fn serves(&self) -> bool {
        self.farline("status").output().unwrap().status.success()
    }

    #[track_caller]
    pub fn await_serving(&self) {
        wait_until("it serves", || self.serves());
    }

    pub fn create_table(&self) {
        self.await_serving();
        self.run(&format!("table create t --records {RECORDS} a:u64"));
    }

    /// Gives every record this value.
    pub fn load(&self, value: u64) {
        fs::write(self.sandbox.path("t.csv"), "a\n".to_owned() + &format!("{value}\n").repeat(RECORDS))
            .unwrap();
        self.run("load t t.csv");
    }

    /// The same, and waits until that is on the disks.
    pub fn confirm(&self, value: u64) {
        self.load(value);
        calm_map(&self.name());
        self.run("sync");
    }

    #[track_caller]
    pub fn assert_has(&self, value: u64) {
        let (rows, end) = (self.run(&format!("get t 0..{RECORDS}")), format!(": a={value}"));
        assert_eq!(rows.lines().filter(|row| row.ends_with(&end)).count(), RECORDS);
    }

    pub fn disk(&self, node: usize) -> PathBuf {
        self.sandbox.path(&format!("disk-{node}"))
    }

    /// The `manner` is one of bad_disk.c.
    pub fn spoil(&self, node: usize, manner: &str) {
        fs::write(self.disk(node).with_extension(manner), "").unwrap();
    }

    pub fn mend(&self, node: usize, manner: &str) {
        fs::remove_file(self.disk(node).with_extension(manner)).unwrap();
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.start_as(node, node, &[]));
    }

    /// Starts a node on this `disk`, with the name and address of the `machine`.
    pub fn start_as(&mut self, disk: usize, machine: usize, options: &[&str]) {
        let (size, address) = (self.size, &self.addresses[machine]);
        let mut node = self.farline(&format!("node --nodes {size} --machine m{machine} --listen {address}"));
        node.args(["--agent-threads", "1"]).args(options).arg("--data").arg(self.disk(disk));
        let child = node.env("LD_PRELOAD", self.sandbox.path("bad_disk.so")).spawn().unwrap();
        assert!(self.nodes.insert(disk, child).is_none());
    }

    /// None of them lives to see another end.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let victims = Vec::from_iter(nodes.into_iter().map(|node| self.nodes.remove(&node).unwrap()));
        victims.iter().for_each(|node| signal(node.id(), Signal::STOP));
        victims.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()).unwrap());
    }

    pub fn cut_power(&mut self) {
        self.kill(Vec::from_iter(self.nodes.keys().copied()));
    }

    /// Runs whatever `status` advises until the table can be read.
    pub fn follow_advice(&self) {
        wait_until("the table is back", || {
            let status = self.status();
            eprintln!("{status}");
            advice(&status).into_iter().for_each(|it| eprintln!("{}", said(&mut self.farline(it))));
            self.serves() && self.farline("get t 0").output().unwrap().status.success()
        });
    }

    /// The three nodes that have the first shard.
    pub fn holders(&self) -> Vec<usize> {
        let map = calm_map(&self.name());
        let replicas = map.complete_replicas(map.shard_ids().next().unwrap());
        let addresses = replicas.map(|member| map.members[member.index()].address.to_string());
        addresses.map(|address| self.addresses.iter().position(|it| *it == address).unwrap()).collect()
    }
}
