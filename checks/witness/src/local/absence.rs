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

impl Stage<'_> {
    /// Whether the newest map that any node has logged has this one trail.
    fn is_logged_as_trailing(&self, machine: usize) -> Result<bool> {
        let mut newest = (0, false);
        for logger in 0..self.cluster.machines() {
            let log = fs::read_to_string(self.cluster.log(Node, logger))?;
            let Some((_, line)) = log.rsplit_once("a map has opened epoch=") else { continue };
            let Some((epoch, rest)) = line.split_once(' ') else { continue };
            let Some((trailing, _)) = rest.split_once(" gone=") else { continue };
            newest = newest.max((epoch.parse::<u64>()?, trailing.contains(&self.cluster.address(machine))));
        }
        Ok(newest.1)
    }

    /// How many maps this node has logged in which it does not trail.
    pub(super) fn maps_logged_as_active(&self, machine: usize) -> Result<usize> {
        let (log, address) =
            (fs::read_to_string(self.cluster.log(Node, machine))?, self.cluster.address(machine));
        let maps = log.split("a map has opened").skip(1).filter_map(|rest| rest.split_once(" gone="));
        Ok(maps.filter(|(trailing, _)| !trailing.contains(&address)).count())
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
