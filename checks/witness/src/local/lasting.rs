//! The scenes in which nothing fails outright: nodes stay slow, and single connections stall for good.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, kill_process};

use super::cluster::NODE_PORT;
use super::cluster::Program::Node;
use super::scenes::{Stage, rest};
use crate::recording::Harm;
use farline_lab::hosts::Connection;

/// More than twice the bound, so that a wait which begins late in the fault is not cut short by its end.
const LASTING_MS: u64 = 12_000;
/// A slow node stands still for one of these, which all fall short of the 5 s after which it counts as lost.
const STILL_MS: [u64; 6] = [60, 120, 250, 500, 900, 1300];

/// Who opened a connection to a node.
#[derive(Clone, Copy, PartialEq)]
pub enum Opener {
    Worker,
    Node,
}

impl Stage<'_> {
    /// Keeps the nodes of `machines` slow, each in a rhythm of its own, until `meanwhile` is done.
    fn while_slow(
        &mut self,
        name: &str,
        harm: Harm,
        machines: &[usize],
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (from, is_over) = (self.clock.now(), &AtomicBool::new(false));
        let nodes: Vec<_> =
            machines.iter().map(|&machine| self.cluster.node_id(machine)).collect::<Result<_>>()?;
        let done = std::thread::scope(|scope| {
            for (machine, node) in machines.iter().zip(nodes) {
                let (still_ms, running_ms) =
                    (STILL_MS[self.random.usize(..STILL_MS.len())], self.random.u64(5..40));
                eprintln!(
                    "  node {machine} stands still for {still_ms} ms and runs for {running_ms} ms, in turn"
                );
                scope.spawn(move || {
                    while !is_over.load(Relaxed) {
                        for (signal, milliseconds) in [(Signal::STOP, still_ms), (Signal::CONT, running_ms)] {
                            kill_process(node, signal).expect("a child can be signalled until it is reaped");
                            rest(milliseconds);
                        }
                    }
                });
            }
            let done = meanwhile(self);
            is_over.store(true, Relaxed);
            done
        });
        self.note(name, harm, &[], from).and(done)
    }

    pub(super) fn slow(&mut self, name: &str, harm: Harm, machines: &[usize]) -> Result<()> {
        self.while_slow(name, harm, machines, |_| {
            rest(LASTING_MS);
            Ok(())
        })
    }

    /// The connections that `opener`s on `machines` are using, each with the bytes that it has just received.
    fn connections_in_use(&self, opener: Opener, machines: &[usize]) -> Result<Vec<(Connection, u64)>> {
        let list = || -> Result<Vec<Connection>> {
            let lists = machines.iter().map(|&machine| self.cluster.network.connections(machine, NODE_PORT));
            Ok(lists.collect::<Result<Vec<_>>>()?.concat())
        };
        let earlier = list()?;
        rest(400);
        let mut in_use = Vec::new();
        for connection in list()? {
            let Some(before) = earlier.iter().find(|before| before.is(&connection)) else { continue };
            let is_of_node = connection.process == self.cluster.node_id(connection.from)?.as_raw_pid();
            let is_meant = match opener {
                Opener::Node => is_of_node && connection.to != connection.from,
                Opener::Worker => !is_of_node,
            };
            if is_meant && connection.received_bytes > before.received_bytes {
                in_use.push((connection, connection.received_bytes - before.received_bytes));
            }
        }
        Ok(in_use)
    }

    /// A connection in use, from the first of `machines` that has one. Half the time it is its busiest. Those
    /// of workers mostly go to their own node, so others are preferred two times in three.
    fn find_connection(&mut self, opener: Opener, machines: &[usize]) -> Result<Connection> {
        let (far, busiest, lot) = (self.random.u8(..3) > 0, self.random.bool(), self.random.usize(..1 << 16));
        for _ in 0..20 {
            let mut found = self.connections_in_use(opener, machines)?;
            let is_preferred =
                |(connection, _): &(Connection, u64)| (connection.from != connection.to) == far;
            if found.iter().any(is_preferred) {
                found.retain(is_preferred);
            }
            let Some(&(Connection { from, .. }, _)) = found.first() else { continue };
            found.retain(|(connection, _)| connection.from == from);
            found.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
            return Ok(found[if busiest { 0 } else { lot % found.len() }].0);
        }
        bail!("no connection is in use")
    }

    /// Stalls a connection for good, and makes sure that it carries nothing from then on.
    /// `suffix` ends the fault's name, and `victim` is killed soon after.
    pub(super) fn stall(
        &mut self,
        opener: Opener,
        machines: &[usize],
        suffix: &str,
        victim: Option<usize>,
    ) -> Result<()> {
        let connection = self.find_connection(opener, machines)?;
        let name = match opener {
            Opener::Node => "connection between nodes stalled",
            Opener::Worker if connection.from == connection.to => {
                "worker's connection to its own node stalled"
            }
            Opener::Worker => "worker's connection to a far node stalled",
        };
        self.cluster.network.stall(&connection, NODE_PORT)?;
        let from = self.clock.now();
        eprintln!("  {from} {name}: {connection:?}");
        let look = |stage: &Self| -> Result<Option<u64>> {
            let all = stage.cluster.network.connections(connection.from, NODE_PORT)?;
            Ok(all.iter().find(|other| other.is(&connection)).map(|same| same.received_bytes))
        };
        rest(50);
        let received = look(self)?;
        match victim {
            Some(victim) => {
                rest(self.random.u64(..1500));
                self.cluster.signal(Node, &[victim], Signal::KILL)?;
                self.hold(&format!("node killed, {name}{suffix}"), Harm::Cluster, &[], LASTING_MS)?;
            }
            None => rest(LASTING_MS),
        }
        self.note(&format!("{name}{suffix}"), Harm::Lasting, &[], from)?;
        let at_last = look(self)?;
        eprintln!("  it is {}", if at_last.is_some() { "still open" } else { "closed" });
        ensure!(at_last.is_none() || at_last == received, "{connection:?} did not stall");
        Ok(())
    }

    /// Stalls a connection of either kind, some time after the first `slow` of `machines` have become slow.
    pub(super) fn stall_beside_slow(&mut self, machines: &[usize], slow: usize, kill: bool) -> Result<()> {
        let (name, suffix) = if slow == 1 {
            ("one node slow", ", one node slow")
        } else {
            ("several nodes slow", ", several nodes slow")
        };
        let victim = Some(*machines.last().context("there are no machines")?).filter(|_| kill);
        self.while_slow(name, Harm::Lasting, &machines[..slow], |stage| {
            rest(stage.random.u64(..2500));
            let (opener, mut openers) = (stage.draw_opener(), machines.to_vec());
            stage.random.shuffle(&mut openers);
            stage.stall(opener, &openers, suffix, victim)
        })
    }

    pub(super) fn draw_opener(&mut self) -> Opener {
        if self.random.bool() { Opener::Worker } else { Opener::Node }
    }
}
