//! Makes one machine look like several. Each gets a network namespace and a host name of its own, and
//! all traffic between them is routed through this process's namespace, where it can be dropped in silence.
//! Or else all share the loopback device, perhaps behind gates, which need no privilege.

use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::{Gate, Network};

/// Set once this program has moved into a network namespace of its own.
const INSIDE_VARIABLE: &str = "FARLINE_LAB_INSIDE";
/// The address that a client's links leave from, by which the gates know it.
pub const SOURCE_VARIABLE: &str = "FARLINE_LAB_SOURCE";
/// This process's address, through which the machines reach each other.
const HUB: &str = "10.9.0.254";

/// The machines of a run, and the network between them.
pub struct Hosts {
    /// A process in each machine's namespaces; none if all machines share the loopback device.
    holders: Vec<Child>,
    /// Each machine's address.
    pub hosts: Vec<String>,
    /// Those of the cuts in force.
    rules: Vec<String>,
    /// One for each node.
    gates: Option<(Arc<Network>, Vec<Gate>)>,
}

/// A TCP connection, as the machine that opened it sees it.
#[derive(Clone, Copy, Debug)]
pub struct Connection {
    /// The machine that opened it.
    pub from: usize,
    /// The machine that it leads to.
    pub to: usize,
    /// At the end that opened it.
    pub port: u16,
    /// The process that opened it.
    pub process: i32,
    /// What that process has received so far.
    pub received_bytes: u64,
}

impl Connection {
    /// Whether the two are one connection, seen at different times.
    pub fn is(&self, other: &Connection) -> bool {
        (self.from, self.to, self.port) == (other.from, other.to, other.port)
    }
}

/// A machine's host name.
pub fn machine_name(machine: usize) -> String {
    format!("machine-{machine}")
}

/// Starts this program anew in a namespace of its own, unless it is in one. Its children end with it.
pub fn enter_namespace() -> Result<()> {
    if std::env::var_os(INSIDE_VARIABLE).is_some() {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"])
        .arg(std::env::current_exe()?);
    Err(command.args(std::env::args_os().skip(1)).env(INSIDE_VARIABLE, "yes").exec())
        .context("running unshare")
}

fn run_script(mut shell: Command, script: &str) -> Result<()> {
    let status = shell.args(["-ec", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")]).status()?;
    ensure!(status.success(), "this failed: {script}");
    Ok(())
}

impl Hosts {
    /// Addresses that nothing else is likely to use, and links that cannot be cut.
    pub fn loopback(machines: usize) -> Hosts {
        let prefix = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..));
        let hosts = (1..=machines).map(|machine| format!("{prefix}.{machine}")).collect();
        Hosts { holders: vec![], hosts, rules: vec![], gates: None }
    }

    /// Every node is reached through a proxy. To those, a machine's clients are apart from its node.
    pub fn gated(machines: usize) -> Result<Hosts> {
        let network = Network::new();
        let hosts = (0..machines).map(|machine| network.address_of(machine).to_string()).collect();
        let gates = (0..machines).map(|machine| network.open_gate(machine)).collect::<Result<_, _>>()?;
        Ok(Hosts { holders: vec![], hosts, rules: vec![], gates: Some((network, gates)) })
    }

    /// That of this machine's node, if there are gates.
    pub fn gate(&self, machine: usize) -> Option<&Gate> {
        self.gates.as_ref().map(|(_, gates)| &gates[machine])
    }

    /// What the gates obey. Fails if there are none.
    pub fn gates(&self) -> Result<&Network> {
        Ok(&self.gates.as_ref().context("this scene needs `--gates`")?.0)
    }

    /// Has the gates part these machines' nodes, and those machines' clients, from everybody else.
    pub fn part(&self, nodes: &[usize], clients: &[usize]) -> Result<()> {
        let machines = self.hosts.len();
        let near: Vec<usize> =
            clients.iter().map(|client| machines + client).chain(nodes.iter().copied()).collect();
        // To the gates, this process is on the last of all machines.
        let far = (0..=2 * machines).chain([usize::MAX]).filter(|far| !near.contains(far));
        self.gates()?.cut(far.flat_map(|far| near.iter().flat_map(move |&near| [(near, far), (far, near)])));
        Ok(())
    }

    /// Each machine has namespaces of its own. This process must have [entered one](enter_namespace) too.
    pub fn routed(machines: usize) -> Result<Hosts> {
        let mut network = Hosts { holders: vec![], hosts: vec![], rules: vec![], gates: None };
        run_script(Command::new("sh"), &format!("ip link set lo up; ip address add {HUB}/32 dev lo"))?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        for machine in 0..machines {
            let script = format!("hostname {} && echo && exec cat", machine_name(machine));
            let mut command = Command::new("unshare");
            command
                .args(["--net", "--uts", "sh", "-c", &script])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped());
            let mut holder = command.spawn()?;
            BufReader::new(holder.stdout.take().context("no output")?).read_line(&mut String::new())?;
            let (host, link, id) = (format!("10.9.0.{}", machine + 1), format!("link{machine}"), holder.id());
            network.holders.push(holder);
            let outside = format!(
                "ip link add name {link} mtu 9000 type veth peer name uplink mtu 9000 netns {id}
                 ip link set {link} up; ip route add {host} dev {link}"
            );
            let inside = format!(
                "ip link set lo up; ip link set uplink up; ip address add {host}/32 dev uplink
                 ip route add {HUB} dev uplink; ip route add default via {HUB}"
            );
            run_script(Command::new("sh"), &outside)?;
            run_script(network.command(machine, "sh"), &inside)?;
            network.hosts.push(host);
        }
        Ok(network)
    }

    /// Whether packets can be dropped, which takes namespaces.
    pub fn can_be_cut(&self) -> bool {
        !self.holders.is_empty()
    }

    /// The arguments that run a program on `machine`.
    pub fn launcher(&self, machine: usize) -> Vec<String> {
        match self.holders.get(machine) {
            Some(holder) => {
                ["nsenter", "--net", "--uts", "--target", &holder.id().to_string()].map(String::from).into()
            }
            None => {
                let source = self.gates().map(|gates| gates.address_of(self.hosts.len() + machine));
                ["env".into()]
                    .into_iter()
                    .chain(source.map(|source| format!("{SOURCE_VARIABLE}={source}")))
                    .collect()
            }
        }
    }

    /// Runs `program` on `machine`.
    pub fn command(&self, machine: usize, program: impl AsRef<OsStr>) -> Command {
        launch(&self.launcher(machine), program)
    }

    /// Drops all that the first of each pair sends to the second.
    pub fn cut(&mut self, pairs: &[(usize, usize)]) -> Result<()> {
        let rule = |&(from, to): &(usize, usize)| {
            format!("from {} to {} blackhole", self.hosts[from], self.hosts[to])
        };
        let rules: Vec<String> = pairs.iter().map(rule).filter(|rule| !self.rules.contains(rule)).collect();
        change_rules("add", &rules)?;
        self.rules.extend(rules);
        Ok(())
    }

    /// Drops all packets between that machine and the processes that run on none, until [`heal`](Self::heal).
    pub fn cut_from_outside(&mut self, machine: usize) -> Result<()> {
        let host = &self.hosts[machine];
        let rules = [format!("from {HUB} to {host} blackhole"), format!("from {host} to {HUB} blackhole")];
        change_rules("add", &rules)?;
        self.rules.extend(rules);
        Ok(())
    }

    /// The connections that `machine` has open to `far_port`, on any machine.
    pub fn connections(&self, machine: usize, far_port: u16) -> Result<Vec<Connection>> {
        let filter = format!("state established dport = :{far_port}");
        let output = self.command(machine, "ss").arg("-HOtnpi").args(filter.split(' ')).output()?;
        ensure!(output.status.success(), "ss: {}", String::from_utf8_lossy(&output.stderr));
        let parse = |line: &str| {
            let mut ends = line.split_whitespace().skip(2).map(|end| end.split_once(':'));
            let ((_, port), (far, _)) = (ends.next()??, ends.next()??);
            let after = |label| line.split_once(label)?.1.split([',', ' ']).next();
            Some(Connection {
                from: machine,
                to: self.hosts.iter().position(|host| host == far)?,
                port: port.parse().ok()?,
                process: after("pid=")?.parse().ok()?,
                received_bytes: after("bytes_received:")?.parse().ok()?,
            })
        };
        Ok(String::from_utf8(output.stdout)?.lines().filter_map(parse).collect())
    }

    /// Drops all packets of one connection, both ways and for good. No later connection is given its port.
    pub fn stall(&self, connection: &Connection, far_port: u16) -> Result<()> {
        let (near, far, port) = (&self.hosts[connection.from], &self.hosts[connection.to], connection.port);
        let reserve = format!(
            "file=/proc/sys/net/ipv4/ip_local_reserved_ports; ports=$(cat $file); echo $ports${{ports:+,}}{port} > $file"
        );
        run_script(self.command(connection.from, "sh"), &reserve)?;
        let rules = format!(
            "ip rule add priority 10 from {near} to {far} ipproto tcp sport {port} dport {far_port} blackhole
             ip rule add priority 10 from {far} to {near} ipproto tcp sport {far_port} dport {port} blackhole"
        );
        if connection.from != connection.to {
            return run_script(Command::new("sh"), &rules);
        }
        // These packets never leave their machine, whose rule for its own addresses must come after the new ones.
        let yield_place = "if ip rule list priority 0 | grep -q local; then
            ip rule add priority 20 lookup local; ip rule delete priority 0; fi";
        run_script(self.command(connection.from, "sh"), &format!("{yield_place}\n{rules}"))
    }

    /// Ends all that [`cut`](Self::cut) has begun.
    pub fn heal(&mut self) -> Result<()> {
        change_rules("delete", &std::mem::take(&mut self.rules))
    }
}

fn change_rules(verb: &str, rules: &[String]) -> Result<()> {
    let lines: String = rules.iter().map(|rule| format!("rule {verb} {rule}\n")).collect();
    run_script(Command::new("sh"), &format!("printf '{lines}' | ip -batch -"))
}

/// Runs `program` behind the arguments that [`Hosts::launcher`] gave.
pub fn launch(launcher: &[String], program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(&launcher[0]);
    command.args(&launcher[1..]).arg(program);
    command
}
