//! The faults of the cluster in a run on one machine. Each scene starts from a healthy cluster, kills no
//! more than two nodes before their shards are rebuilt, and mends what it broke.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::Sender;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;

use super::cluster::Cluster;
use super::cluster::Program::{Etcd, Node};
use super::lasting::Opener;
use crate::annals::Annals;
use crate::crew::Order;
use crate::plan::Shape;
use crate::recording::{Clock, Fault, Harm, Span};

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Scene {
    /// Only workers fail
    Calm,
    /// Two nodes are killed at once, and come back with empty disks
    KillTwo,
    /// A node is killed, and another during the failover
    KillInTurn,
    /// A node is killed, and at once started with the disk that it had two checkpoints ago
    OldDisk,
    /// One or two nodes pause, for about as long as it takes to be set aside or for longer
    Pause,
    /// etcd's leader and a node are killed at once
    KillEtcdLeader,
    /// etcd's leader and a node pause at once
    PauseEtcdLeader,
    /// Two nodes fall silent, and with them the first two members of etcd in the cluster's name
    SilenceTwo,
    /// etcd loses its quorum, and later a node is killed
    EtcdDown,
    /// Nodes are killed until two are left
    TooFew,
    /// One or two machines are cut off, with their workers
    Partition,
    /// A machine can only send, or only receive
    OneWay,
    /// Two machines cannot reach each other, but reach the rest
    Partial,
    /// A node stays slow (this scene and those after it are played only if named)
    SlowOne,
    /// From two up to half of the nodes stay slow
    SlowSeveral,
    /// More than half of the nodes stay slow, so that updates may wait
    SlowMost,
    /// The sequencer's machine is cut off, with clients that read one record each
    SplitOne,
    /// The same, and a second machine is on its side
    SplitTwo,
    /// As `split-one`, but no client reaches both sides, so none can be a ferry
    Isolate,
    /// A node is killed and at once started again, while another falls silent
    RestartPause,
    /// Writers finish their commits just as they are evicted, while a node keeps the cuts open
    Duels,
    /// Twelve writers stop at once, at each step of a commit, while one worker is killed and another pauses
    StopWriters,
    /// Each pair of nodes is killed, one pair after another
    EveryPair,
    /// The sequencer is killed, restarted or paused, and a second node fails during the recovery
    InRecovery,
    /// A node that trails wakes, and is killed as it comes back, alone or with the sequencer
    KillReturning,
    /// The sequencer freezes while another node trails or comes back
    FreezeSequencer,
    /// The sequencer, another node or both are cut off, with a worker and with clients that read one record each
    CutWithClients,
    /// The network flips 200 bits
    FlipBits,
    /// A live node trails, its two partners are killed, and it comes back seconds later
    TrailOne,
    /// The same at once, to a sequencer that can only receive, and so makes a cut that nobody else gets
    TrailMuted,
    /// As `trail-one`, with two nodes set aside in turn, or three of six or more
    TrailChain,
    /// One node is killed before others are set aside, and one after
    TrailBetween,
    /// The trailing nodes are back just before or after the two are killed
    TrailEarly,
    /// Living nodes pause while the trailing ones catch up
    TrailShaken,
    /// One of three nodes trails, new ones join, and the other two are killed as those rebuild
    TrailNewcomers,
    /// One of three nodes trails and is taken back, and the other two are killed just then
    TrailBack,
    /// One connection from a worker to a node stalls for good
    StallWorker,
    /// One connection between two nodes stalls for good
    StallNodes,
    /// A connection of either kind stalls while one or two nodes are slow
    StallSlow,
    /// A connection of either kind stalls, and a node is killed
    StallKill,
    /// A node is slow, a connection of either kind stalls, and another node is killed
    StallSlowKill,
}

impl Scene {
    pub fn cuts_links(self) -> bool {
        matches!(self, Scene::Partition | Scene::OneWay | Scene::Partial | Scene::SplitOne | Scene::SplitTwo)
            || matches!(self, Scene::Isolate | Scene::TrailMuted)
            || self >= Scene::StallWorker
    }

    pub fn is_played_by_default(self) -> bool {
        self < Scene::SlowOne
    }
}

/// Longer than any wait may be, so that mending cannot hide a stall.
pub const LONG_MS: u64 = 6500;

/// What scenes are played on.
pub struct Stage<'a> {
    pub cluster: &'a mut Cluster,
    /// By machine.
    pub crews: &'a [Sender<Order>],
    pub shape: Shape,
    pub recording: &'a Path,
    pub clock: Clock,
    pub random: Rng,
    /// Made by the first scene that needs them.
    pub annals: &'a mut Option<Annals>,
    pub annals_records: u64,
    pub gap_max_ms: u64,
}

pub fn rest(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds));
}

impl Stage<'_> {
    /// Once the cluster is well, gives all machines, and the sequencer's. The victims come first, and half
    /// the time the sequencer leads them.
    pub(super) fn draw_machines(&mut self) -> Result<(Vec<usize>, usize)> {
        let sequencer = self.cluster.await_health()?;
        let mut machines: Vec<usize> = (0..self.cluster.machines()).collect();
        self.random.shuffle(&mut machines);
        if self.random.bool() {
            machines.sort_by_key(|&machine| machine != sequencer);
        }
        Ok((machines, sequencer))
    }

    pub fn play(&mut self, scene: Scene) -> Result<()> {
        let (machines, sequencer) = self.draw_machines()?;
        let (victims, others) = machines.split_at(self.random.usize(1..=2));
        let (first, second) = (machines[0], machines[1]);
        eprintln!("{} {scene:?}: machines {machines:?}, sequencer {sequencer}", self.clock.now());
        match scene {
            Scene::Calm => rest(10_000),
            Scene::KillTwo => {
                self.cluster.signal(Node, &[first, second], Signal::KILL)?;
                self.hold("two nodes killed, back with empty disks", Harm::Cluster, &[], LONG_MS)?;
                [first, second]
                    .into_iter()
                    .try_for_each(|machine| fs::remove_dir_all(self.cluster.disk(machine)))?;
            }
            Scene::KillInTurn => {
                self.cluster.signal(Node, &[first], Signal::KILL)?;
                let gap = self.random.u64(100..700);
                self.hold("node killed", Harm::Cluster, &[], gap)?;
                self.cluster.signal(Node, &[second], Signal::KILL)?;
                self.hold("second node killed in the failover", Harm::Cluster, &[], LONG_MS)?;
            }
            Scene::OldDisk => self.restart_with_old_disk(first)?,
            Scene::Pause => {
                self.cluster.signal(Node, victims, Signal::STOP)?;
                let length = if self.random.bool() { LONG_MS } else { self.random.u64(300..2500) };
                self.hold("nodes paused", Harm::Cluster, &[], length)?;
                self.cluster.signal(Node, victims, Signal::CONT)?;
            }
            Scene::KillEtcdLeader => {
                self.cluster.signal(Etcd, &[self.cluster.etcd_leader()?], Signal::KILL)?;
                self.cluster.signal(Node, &[first], Signal::KILL)?;
                self.hold("etcd's leader and a node killed", Harm::Cluster, &[], LONG_MS)?;
            }
            Scene::PauseEtcdLeader => {
                let leader = self.cluster.etcd_leader()?;
                self.cluster.signal(Etcd, &[leader], Signal::STOP)?;
                self.cluster.signal(Node, &[first], Signal::STOP)?;
                self.hold("etcd's leader and a node paused", Harm::Cluster, &[], LONG_MS)?;
                self.cluster.signal(Etcd, &[leader], Signal::CONT)?;
                self.cluster.signal(Node, &[first], Signal::CONT)?;
            }
            Scene::SilenceTwo => {
                self.cluster.signal(Etcd, &[0, 1], Signal::STOP)?;
                self.cluster.signal(Node, &[0, 1], Signal::STOP)?;
                self.hold("two nodes and their members of etcd silent", Harm::Cluster, &[], 2 * LONG_MS)?;
                self.cluster.signal(Etcd, &[0, 1], Signal::CONT)?;
                self.cluster.signal(Node, &[0, 1], Signal::CONT)?;
            }
            Scene::EtcdDown => self.lose_etcd(&machines)?,
            Scene::TooFew => self.leave_two(&machines)?,
            Scene::Partition => {
                let across = victims
                    .iter()
                    .flat_map(|&near| others.iter().flat_map(move |&far| [(near, far), (far, near)]));
                self.cut("machines cut off", &across.collect::<Vec<_>>(), victims)?;
            }
            Scene::OneWay => {
                let deaf = self.random.bool();
                let pairs = machines[1..].iter().map(|&far| if deaf { (far, first) } else { (first, far) });
                self.cut("machine cut off one way", &pairs.collect::<Vec<_>>(), &[first])?;
            }
            Scene::Partial => {
                self.cut("one link cut", &[(first, second), (second, first)], &[first, second])?
            }
            Scene::SlowOne => self.slow("one node slow", Harm::Lasting, &[first])?,
            Scene::SlowSeveral => {
                let slow = self.random.usize(2..=machines.len() / 2);
                self.slow("several nodes slow", Harm::Lasting, &machines[..slow])?;
            }
            Scene::SlowMost => {
                let slow = self.random.usize(machines.len() / 2 + 1..=machines.len());
                self.slow("most nodes slow", Harm::MostSlow, &machines[..slow])?;
            }
            Scene::SplitOne | Scene::SplitTwo | Scene::Isolate => self.split(&machines, sequencer, scene)?,
            Scene::RestartPause => self.restart_beside_pause(first, second)?,
            Scene::Duels => self.duel(&machines, sequencer)?,
            Scene::StopWriters => return self.drill(2000, |drill| drill.stop_writers()),
            Scene::EveryPair => return self.drill(5000, |drill| drill.kill_every_pair()),
            Scene::InRecovery => return self.drill(5000, |drill| drill.fail_in_recovery()),
            Scene::KillReturning => return self.drill(5000, |drill| drill.kill_as_they_return()),
            Scene::FreezeSequencer => return self.drill(5000, |drill| drill.freeze_sequencer()),
            Scene::CutWithClients => return self.drill(5000, |drill| drill.cut_off_with_clients()),
            Scene::FlipBits => return self.drill(5000, |drill| drill.flip_bits()),
            Scene::TrailOne
            | Scene::TrailMuted
            | Scene::TrailChain
            | Scene::TrailBetween
            | Scene::TrailEarly
            | Scene::TrailShaken
            | Scene::TrailNewcomers
            | Scene::TrailBack => self.trail(scene)?,
            Scene::StallWorker => self.stall(Opener::Worker, &machines, "", None)?,
            Scene::StallNodes => self.stall(Opener::Node, &machines, "", None)?,
            Scene::StallSlow => self.stall_beside_slow(&machines, victims.len(), false)?,
            Scene::StallKill => {
                let opener = self.draw_opener();
                self.stall(opener, &machines[1..], "", Some(first))?;
            }
            Scene::StallSlowKill => self.stall_beside_slow(&machines, 1, true)?,
        }
        self.cluster.start_all(Etcd)?;
        self.cluster.start_all(Node)?;
        rest(1500);
        Ok(())
    }

    /// Lets a fault last, and records it.
    pub(super) fn hold(&self, name: &str, harm: Harm, cut_off: &[usize], milliseconds: u64) -> Result<()> {
        let from = self.clock.now();
        rest(milliseconds);
        self.note(name, harm, cut_off, from)
    }

    pub(super) fn note(&self, name: &str, harm: Harm, cut_off: &[usize], from: i64) -> Result<()> {
        self.note_span(name, harm, cut_off, self.clock.since(from))
    }

    pub(super) fn note_span(&self, name: &str, harm: Harm, cut_off: &[usize], span: Span) -> Result<()> {
        let cut_off = cut_off.iter().map(|&machine| machine as u16).collect();
        Fault { name: name.into(), harm, span, cut_off }.append_to(self.recording, "cluster")
    }

    fn cut(&mut self, name: &str, pairs: &[(usize, usize)], cut_off: &[usize]) -> Result<()> {
        self.cluster.network.cut(pairs)?;
        let from = self.clock.now();
        rest(LONG_MS + self.random.u64(..3000));
        self.cluster.network.heal()?;
        self.note(name, Harm::Cluster, cut_off, from)
    }

    fn restart_with_old_disk(&mut self, machine: usize) -> Result<()> {
        let (disk, copy) = (self.cluster.disk(machine), self.cluster.disk(machine).with_extension("old"));
        super::checkpoint(self.cluster, self.clock)?;
        ensure!(
            Command::new("cp").arg("-a").args([&disk, &copy]).status()?.success(),
            "the disk was not copied"
        );
        super::checkpoint(self.cluster, self.clock)?;
        self.cluster.signal(Node, &[machine], Signal::KILL)?;
        let from = self.clock.now();
        fs::remove_dir_all(&disk)?;
        fs::rename(copy, disk)?;
        self.note("node restarted with an old disk", Harm::Cluster, &[], from)
    }

    /// Without etcd the cluster must serve on, until a node fails too.
    fn lose_etcd(&mut self, machines: &[usize]) -> Result<()> {
        self.cluster.signal(Etcd, &machines[..machines.len() / 2 + 1], Signal::KILL)?;
        self.hold("etcd without a quorum", Harm::Cluster, &[], LONG_MS)?;
        let from = self.clock.now();
        self.cluster.signal(Node, &machines[..1], Signal::KILL)?;
        rest(3000);
        self.cluster.start_all(Etcd)?;
        self.cluster.await_etcd()?;
        self.note("node killed while etcd is down", Harm::NoRegister, &[], from)
    }

    fn leave_two(&mut self, machines: &[usize]) -> Result<()> {
        let (last, earlier) = (machines[2], &machines[3..]);
        for pair in earlier.chunks(2) {
            self.cluster.signal(Node, pair, Signal::KILL)?;
            let from = self.clock.now();
            self.cluster.await_health()?;
            self.note("nodes killed, down to three", Harm::Cluster, &[], from)?;
        }
        self.cluster.signal(Node, &[last], Signal::KILL)?;
        self.hold("only two nodes left", Harm::TooFew, &[], LONG_MS)
    }
}
