//! The nodes and etcd members of a run on one machine, started by hand as docs/operations/by-hand.md says.

use std::fs::{self, OpenOptions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farline::{Client, Options};
use farline_admin::{Admin, Status};
use rustix::process::{Pid, Signal, kill_process};

use farline_lab::hosts::{Hosts, machine_name};

pub const NODE_PORT: u16 = 7400;
const ETCD_PORT: u16 = 12379;
const ETCD_PEER_PORT: u16 = 12380;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Program {
    Node,
    Etcd,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Register {
    Etcd,
    Directory,
}

/// Every machine has a node and, unless the register is a directory, a member of etcd.
pub struct Cluster {
    pub name: String,
    pub network: Hosts,
    directory: PathBuf,
    farline: PathBuf,
    /// What every node is told beside its place.
    node_options: Vec<String>,
    register: Register,
    running: Vec<(Program, usize, Child)>,
}

impl Cluster {
    pub fn start(
        network: Hosts,
        directory: PathBuf,
        farline: PathBuf,
        node_options: Vec<String>,
        register: Register,
    ) -> Result<Cluster> {
        let members: Vec<String> = network.hosts.iter().map(|host| format!("{host}:{ETCD_PORT}")).collect();
        let name = if register == Register::Directory {
            fs::create_dir(directory.join("cluster"))?;
            directory.join("cluster").display().to_string()
        } else {
            format!("etcd://{}/witness", members.join(","))
        };
        let mut cluster =
            Cluster { name, network, directory, farline, node_options, register, running: vec![] };
        if register != Register::Directory {
            cluster.start_all(Program::Etcd)?;
            cluster.await_etcd()?;
        }
        cluster.farline(&["secret"])?;
        cluster.start_all(Program::Node)?;
        cluster.await_health()?;
        Ok(cluster)
    }

    pub fn machines(&self) -> usize {
        self.network.hosts.len()
    }

    /// Runs the command, and gives what it printed.
    pub fn farline(&self, arguments: &[&str]) -> Result<String> {
        let output = Command::new(&self.farline).args(arguments).args(["--cluster", &self.name]).output()?;
        ensure!(
            output.status.success(),
            "farline {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Where that machine's node listens.
    pub fn address(&self, machine: usize) -> String {
        format!("{}:{NODE_PORT}", self.network.hosts[machine])
    }

    pub fn node_id(&self, machine: usize) -> Result<Pid> {
        let node = self.running.iter().find(|running| (running.0, running.1) == (Program::Node, machine));
        Ok(Pid::from_child(&node.context("that node is not running")?.2))
    }

    pub fn disk(&self, machine: usize) -> PathBuf {
        self.directory.join(format!("disk-{machine}"))
    }

    pub fn log(&self, program: Program, machine: usize) -> PathBuf {
        self.directory.join(format!("{program:?}-{machine}.log").to_lowercase())
    }

    /// Starts the program wherever it is not running.
    pub fn start_all(&mut self, program: Program) -> Result<()> {
        if (program, self.register) == (Program::Etcd, Register::Directory) {
            return Ok(());
        }
        for machine in 0..self.machines() {
            if !self.running.iter().any(|running| (running.0, running.1) == (program, machine)) {
                let mut command =
                    if program == Program::Node { self.node(machine) } else { self.etcd(machine) };
                let log = OpenOptions::new().create(true).append(true).open(self.log(program, machine))?;
                self.running.push((program, machine, command.stdout(Stdio::null()).stderr(log).spawn()?));
            }
        }
        Ok(())
    }

    fn node(&self, machine: usize) -> Command {
        let mut command = self.network.command(machine, &self.farline);
        command.args(["node", "--cluster", &self.name, "--nodes", &self.machines().to_string()]);
        if let Some(gate) = self.network.gate(machine) {
            command.args(["--listen", &gate.inside.to_string(), "--advertise", &gate.outside.to_string()]);
            command.args(["--source", &self.network.hosts[machine]]);
        } else {
            command.args(["--listen", &self.address(machine)]);
        }
        command.args(["--machine", &machine_name(machine)]).args(&self.node_options);
        command.arg("--data").arg(self.disk(machine));
        command
    }

    fn etcd(&self, machine: usize) -> Command {
        let url = |machine: usize, port| format!("http://{}:{port}", self.network.hosts[machine]);
        let member = |machine| format!("{}={}", machine_name(machine), url(machine, ETCD_PEER_PORT));
        let (for_clients, for_peers) = (url(machine, ETCD_PORT), url(machine, ETCD_PEER_PORT));
        let mut command = self.network.command(machine, "etcd");
        command.args(["--name", &machine_name(machine), "--pre-vote"]);
        command.args(["--listen-client-urls", &for_clients, "--advertise-client-urls", &for_clients]);
        command.args(["--listen-peer-urls", &for_peers, "--initial-advertise-peer-urls", &for_peers]);
        command.args(["--initial-cluster", &(0..self.machines()).map(member).collect::<Vec<_>>().join(",")]);
        command.arg("--data-dir").arg(self.directory.join(format!("etcd-{machine}")));
        command
    }

    pub fn signal(&mut self, program: Program, machines: &[usize], signal: Signal) -> Result<()> {
        let is_meant =
            |running: &(Program, usize, Child)| running.0 == program && machines.contains(&running.1);
        for (.., child) in self.running.iter().filter(|running| is_meant(running)) {
            kill_process(Pid::from_child(child), signal)?;
        }
        for (.., mut child) in
            self.running.extract_if(.., |running| signal == Signal::KILL && is_meant(running))
        {
            child.wait()?;
        }
        Ok(())
    }

    pub fn status(&self) -> farline::Result<Status> {
        let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
        Client::connect_with(&self.name, options)?.status()
    }

    /// Waits until every running node is an active member and every shard is whole. Gives the sequencer's machine.
    pub fn await_health(&mut self) -> Result<usize> {
        let began = Instant::now();
        loop {
            for (program, machine, child) in &mut self.running {
                if let Some(status) = child.try_wait()? {
                    bail!("{program:?} {machine} ended by itself: {status}");
                }
            }
            let nodes = self.running.iter().filter(|running| running.0 == Program::Node).count();
            let is_whole = |status: &Status| status.short_shards == 0 && !status.rebuilding;
            let all_serve = |status: &Status| {
                status.nodes.len() == nodes
                    && status.nodes.iter().all(|node| node.answering && node.cause.is_none())
            };
            match self.status() {
                Ok(status) if is_whole(&status) && all_serve(&status) => {
                    let is_sequencer = |&machine: &usize| machine_name(machine) == status.nodes[0].machine;
                    return (0..self.machines()).find(is_sequencer).context("a stranger is the sequencer");
                }
                other if began.elapsed() > Duration::from_secs(60) => bail!("no recovery in 60 s: {other:?}"),
                _ => sleep(Duration::from_millis(200)),
            }
        }
    }

    /// Waits until a node listens behind every gate. Until then a gate looks like a node that lives and is silent.
    pub fn await_gates(&self) -> Result<()> {
        let began = Instant::now();
        for gate in (0..self.machines()).filter_map(|machine| self.network.gate(machine)) {
            while TcpStream::connect(gate.inside).is_err() {
                ensure!(began.elapsed() < Duration::from_secs(60), "no node listens at {}", gate.inside);
                sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }

    /// Waits until some member of etcd says that it is healthy, which takes a quorum.
    pub fn await_etcd(&self) -> Result<()> {
        let is_healthy = |host: &String| -> std::io::Result<bool> {
            let (mut stream, mut reply) = (TcpStream::connect((host.as_str(), ETCD_PORT))?, String::new());
            stream.set_read_timeout(Some(Duration::from_millis(200)))?;
            stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
            stream.read_to_string(&mut reply)?;
            Ok(reply.contains(r#""health":"true""#))
        };
        let began = Instant::now();
        while !self.network.hosts.iter().any(|host| is_healthy(host).unwrap_or(false)) {
            ensure!(began.elapsed() < Duration::from_secs(60), "etcd has no quorum after 60 s");
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// The member of etcd whose log tells of the latest term as leader.
    pub fn etcd_leader(&self) -> Result<usize> {
        let last_term = |machine: usize| {
            let log = fs::read_to_string(self.directory.join(format!("etcd-{machine}.log"))).ok()?;
            let (_, rest) = log.rsplit_once("became leader at term ")?;
            Some((rest.split(|letter: char| !letter.is_ascii_digit()).next()?.parse::<u64>().ok()?, machine))
        };
        Ok((0..self.machines()).filter_map(last_term).max().context("etcd has had no leader")?.1)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (.., child) in &mut self.running {
            child.kill().ok();
            child.wait().ok();
        }
    }
}
