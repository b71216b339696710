//! Live nodes that are kept away until the cluster sets them aside, and ways to watch for that.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use farline::Client;
use farline_admin::{Admin, Status};
use rustix::process::{Signal, kill_process};

use super::cluster::Program::Node;
use super::scenes::{Stage, rest};
use crate::recording::Harm;
use farline_lab::hosts::machine_name;

/// A node without which no map can open is never set aside.
pub const ASIDE_SECONDS_MAX: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Paused,
    CutOff,
    /// Its machine can only receive.
    Muted,
    Slow,
}

/// The nodes that are away.
#[derive(Default)]
pub struct Absences {
    /// Each machine, and since when.
    pub away: Vec<(usize, Way, i64)>,
    is_over: Arc<AtomicBool>,
    stutters: Vec<JoinHandle<()>>,
}

impl Absences {
    pub fn count(&self, way: Way) -> usize {
        self.away.iter().filter(|absence| absence.1 == way).count()
    }
}

impl Drop for Absences {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        self.stutters.drain(..).for_each(|stutter| stutter.join().expect("a stutter panicked"));
    }
}

pub fn is_member(status: &Status, machine: usize) -> bool {
    status.nodes.iter().any(|node| node.machine == machine_name(machine))
}

pub fn is_active(status: &Status, machine: usize) -> bool {
    status.nodes.iter().any(|node| node.machine == machine_name(machine) && node.cause.is_none())
}

/// Asks for the status often, so as to see a new map within milliseconds.
pub struct Watcher(Client);

impl Watcher {
    pub fn new(cluster: &str) -> Result<Watcher> {
        let mut client = Client::connect(cluster)?;
        client.set_timeout(Duration::from_millis(300));
        Ok(Watcher(client))
    }

    pub fn await_status(&mut self, seconds: u64, is_wanted: impl Fn(&Status) -> bool) -> Option<Status> {
        let end = Instant::now() + Duration::from_secs(seconds);
        while Instant::now() < end {
            match self.0.tables().and_then(|_| self.0.status()) {
                Ok(status) if is_wanted(&status) => return Some(status),
                _ => rest(2),
            }
        }
        None
    }
}

/// The epoch of the last map in a node's log, and the words that name the nodes which trail or have gone.
fn last_logged_map(log: &std::path::Path) -> Result<Option<(u64, String)>> {
    let log = fs::read_to_string(log)?;
    let parse = || {
        let (epoch, rest) = log.rsplit_once("a map has opened epoch=")?.1.split_once(' ')?;
        Some((epoch.parse().ok()?, rest.split_once(" joined=")?.0.to_owned()))
    };
    Ok(parse())
}

impl Stage<'_> {
    /// Whether the newest map that any node has logged has this one trail.
    fn is_logged_as_trailing(&self, machine: usize) -> Result<bool> {
        let mut newest = (0, false);
        for logger in 0..self.cluster.machines() {
            let Some((epoch, out)) = last_logged_map(&self.cluster.log(Node, logger))? else { continue };
            let Some((trailing, _)) = out.split_once(" gone=") else { continue };
            newest = newest.max((epoch, trailing.contains(&self.cluster.address(machine))));
        }
        Ok(newest.1)
    }

    /// Runs `meanwhile`, and gives the last moment of it at which fewer than `needed` of these nodes had been taken
    /// back. One that is cut off can be, through a client's ferry.
    pub(super) fn until_taken_back(
        &self,
        away: &[usize],
        needed: usize,
        meanwhile: impl FnOnce(),
    ) -> Result<i64> {
        let (clock, is_over, mut set_aside_in) = (self.clock, AtomicBool::new(false), 0);
        for logger in 0..self.cluster.machines() {
            let newest = last_logged_map(&self.cluster.log(Node, logger))?;
            set_aside_in = set_aside_in.max(newest.map_or(0, |(epoch, _)| epoch));
        }
        let nodes =
            Vec::from_iter(away.iter().map(|&it| (self.cluster.log(Node, it), self.cluster.address(it))));
        let mut until = clock.now();
        let watch = || {
            loop {
                let (is_last, now, mut back) = (is_over.load(Relaxed), clock.now(), 0);
                for (log, address) in &nodes {
                    let is_back =
                        |(epoch, out): (u64, String)| epoch > set_aside_in && !out.contains(address);
                    back += usize::from(last_logged_map(log)?.is_some_and(is_back));
                }
                if back >= needed {
                    return Ok(until);
                } else if is_last {
                    return Ok(now);
                }
                until = now;
                rest(20);
            }
        };
        std::thread::scope(|scope| {
            let watcher = scope.spawn(watch);
            meanwhile();
            is_over.store(true, Relaxed);
            watcher.join().expect("the watch does not panic")
        })
    }

    /// Says whether the node was set aside in time. It goes by the logs, since a silent member delays the status
    /// by 0.3 s, and the next fault must be able to come within milliseconds.
    pub(super) fn await_trailing(&self, machine: usize) -> Result<bool> {
        let end = Instant::now() + Duration::from_secs(ASIDE_SECONDS_MAX);
        while Instant::now() < end {
            if self.is_logged_as_trailing(machine)? {
                return Ok(true);
            }
            rest(2);
        }
        Ok(false)
    }

    /// A way that leaves etcd its quorum. A slow node is set aside only if three prompt ones are left.
    pub(super) fn draw_way(&mut self, absences: &Absences, may_be_slow: bool) -> Way {
        let machines = self.cluster.machines();
        let may_cut = self.cluster.network.can_be_cut() && 2 * (absences.count(Way::CutOff) + 1) < machines;
        match self.random.u8(..3) {
            0 if may_cut => Way::CutOff,
            1 if may_be_slow => Way::Slow,
            _ => Way::Paused,
        }
    }

    pub(super) fn send_away(&mut self, absences: &mut Absences, machine: usize, way: Way) -> Result<()> {
        match way {
            Way::Paused => self.cluster.signal(Node, &[machine], Signal::STOP)?,
            Way::CutOff | Way::Muted => {
                let others = (0..self.cluster.machines()).filter(|&far| far != machine);
                let mut across: Vec<_> = others.flat_map(|far| [(machine, far), (far, machine)]).collect();
                across.retain(|&(from, _)| way == Way::CutOff || from == machine);
                self.cluster.network.cut(&across)?;
            }
            Way::Slow => {
                let (node, is_over) = (self.cluster.node_id(machine)?, absences.is_over.clone());
                let (still_ms, running_ms) = (self.random.u64(250..1300), self.random.u64(5..40));
                absences.stutters.push(std::thread::spawn(move || {
                    while !is_over.load(Relaxed) {
                        for (signal, milliseconds) in [(Signal::STOP, still_ms), (Signal::CONT, running_ms)] {
                            kill_process(node, signal).ok();
                            rest(milliseconds);
                        }
                    }
                }));
            }
        }
        eprintln!("  {} node {machine} is away: {way:?}", self.clock.now());
        absences.away.push((machine, way, self.clock.now()));
        Ok(())
    }

    /// Ends all the absences, and records them.
    pub(super) fn bring_back(&mut self, absences: &mut Absences) -> Result<()> {
        let is_cut = absences.count(Way::CutOff) + absences.count(Way::Muted) > 0;
        let away = std::mem::take(&mut absences.away);
        let machines: Vec<usize> = away.iter().map(|absence| absence.0).collect();
        absences.is_over.store(true, Relaxed);
        self.cluster.signal(Node, &machines, Signal::CONT)?;
        if is_cut {
            self.cluster.network.heal()?;
        }
        eprintln!("  {} nodes {machines:?} are back", self.clock.now());
        for (machine, way, from) in away {
            match way {
                Way::Paused => self.note("node paused, to be set aside", Harm::Cluster, &[], from)?,
                Way::CutOff | Way::Muted => {
                    self.note("node cut off, to be set aside", Harm::Cluster, &[machine], from)?
                }
                Way::Slow => self.note("node slow, to be set aside", Harm::Lasting, &[], from)?,
            }
        }
        *absences = Absences::default();
        Ok(())
    }
}
