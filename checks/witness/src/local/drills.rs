//! Drills: fixed series of faults, each of which lasts only until the cluster has got over it. The ballast runs, and beacons
//! are lit and watched, throughout, and every wait is held to a limit as a whole (`check/limits.rs`).

use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use farline::{Client, Options, Route};
use farline_admin::{Admin, Status};
use rustix::process::Signal;

use super::cluster::Program::Node;
use super::scenes::{Stage, rest};
use crate::crew::Order;
use crate::recording::{Event, Harm, Heading, Recorder, Role};
use crate::{audit, ballast, beacons, pauses, stops};
use farline_lab::hosts::machine_name;

/// For the cluster to set a node aside, or to become whole.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Drill<'a, 'b> {
    stage: &'a mut Stage<'b>,
    client: Client,
    recorder: &'a Recorder,
}

impl<'b> Stage<'b> {
    pub(super) fn drill(
        &mut self,
        limit_ms: i64,
        play: impl FnOnce(&mut Drill<'_, 'b>) -> Result<()>,
    ) -> Result<()> {
        let connect = || {
            Client::connect_with(&self.cluster.name, Options { route: Route::Direct, ..Options::default() })
        };
        let (clock, mut lighter, client) = (self.clock, connect()?, connect()?);
        let heading = Heading { shape: self.shape, role: Role::Player { since: clock.now() }, clock };
        let (table, recorder) = (beacons::create(&mut lighter)?, &Recorder::create(self.recording, heading)?);
        beacons::light(&mut lighter, &table, clock, recorder)?;
        let mut carrier = connect()?;
        let ballast = ballast::create(&mut carrier)?;
        // On a machine of its own, which can be put on either side of a cut.
        let mut onlooker = self.start_onlooker(Some(self.cluster.machines()))?;
        let (from, is_over) = (clock.now(), AtomicBool::new(false));
        let played = std::thread::scope(|scope| {
            scope.spawn(|| pauses::watch(recorder, clock, || !is_over.load(Relaxed)));
            let carrying = scope.spawn(|| ballast::run(&mut carrier, &ballast, recorder, &is_over));
            let lighting = scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    let span = beacons::light(&mut lighter, &table, clock, recorder)?;
                    recorder.note_wait(span);
                    rest(5);
                }
                Ok(())
            });
            let mut drill = Drill { stage: self, client, recorder };
            let played = play(&mut drill).and_then(|()| drill.recover());
            is_over.store(true, Relaxed);
            let carried = carrying.join().expect("the ballast panicked");
            played.and(lighting.join().expect("the lighter panicked")).and(carried)
        });
        recorder.note(&Event::Limit { span: clock.since(from), milliseconds: limit_ms });
        // The cluster is whole, so this has no reason to fail.
        let played = played.and_then(|()| audit::verify(&mut lighter, recorder));
        recorder.finish();
        ensure!(onlooker.wait()?.success(), "an onlooker failed");
        played?;
        lighter.drop_table(&ballast)?;
        Ok(lighter.drop_table(&table)?)
    }
}

impl Drill<'_, '_> {
    pub fn stop_writers(&mut self) -> Result<()> {
        self.rest(300..600);
        // These two stop wherever they happen to be, on the hot gates.
        self.order(3, Order::Kill)?;
        self.order(0, Order::Pause)?;
        stops::run(&self.stage.cluster.name, self.stage.clock, self.recorder)?;
        self.order(0, Order::Wake)
    }

    pub fn kill_every_pair(&mut self) -> Result<()> {
        let machines = self.stage.cluster.machines();
        for ranks in (0..machines).flat_map(|first| (first + 1..machines).map(move |second| [first, second]))
        {
            let members = self.recover()?;
            let pair = ranks.map(|rank| members[rank]);
            self.harm("a pair of nodes killed", &pair, Signal::KILL)?;
            if ranks == [0, 2] {
                // A patient worker, which goes through a relay.
                self.order(4, Order::Kill)?;
            }
            self.outlast(&pair)?;
        }
        Ok(())
    }

    pub fn fail_in_recovery(&mut self) -> Result<()> {
        // The heir dies about when it claims the map, or once it has and is rebuilding.
        for has_claimed in [false, true, false] {
            let members = self.recover()?;
            self.harm("the sequencer killed", &members[..1], Signal::KILL)?;
            let heir = if has_claimed {
                self.await_aside(&members[..1])?[0]
            } else {
                self.rest(240..360);
                members[1]
            };
            self.harm("its heir killed", &[heir], Signal::KILL)?;
            self.outlast(&[members[0], heir])?;
        }

        // `recover` starts them again, at their addresses, before anybody has missed them.
        let (members, rank) = (self.recover()?, self.draw_rank());
        self.harm("the sequencer and another restarted at once", &[members[0], members[rank]], Signal::KILL)?;

        let members = self.recover()?;
        self.harm("the sequencer paused briefly", &members[..1], Signal::STOP)?;
        self.rest(300..1000);
        self.stage.cluster.signal(Node, &members[..1], Signal::CONT)?;

        let (members, rank) = (self.recover()?, self.draw_rank());
        self.order(0, Order::Pause)?;
        self.harm("the sequencer and a worker asleep through a failover", &members[..1], Signal::STOP)?;
        self.rest(0..1800);
        self.harm("another node killed meanwhile", &[members[rank]], Signal::KILL)?;
        self.outlast(&[members[0], members[rank]])?;
        self.stage.cluster.signal(Node, &members[..1], Signal::CONT)?;
        self.order(0, Order::Wake)
    }

    pub fn kill_as_they_return(&mut self) -> Result<()> {
        // The gaps cover its replay of the log, its wait of 0.5 s, and the change of map that takes it back.
        for (round, gap_ms) in [0..20, 20..400, 400..550, 500..650, 550..800, 0..800].into_iter().enumerate()
        {
            let (members, rank) = (self.recover()?, self.draw_rank());
            self.let_trail(members[rank])?;
            self.stage.cluster.signal(Node, &[members[rank]], Signal::CONT)?;
            self.rest(gap_ms);
            let victims = if round % 2 == 0 { vec![members[rank]] } else { vec![members[rank], members[0]] };
            self.harm("a node killed as it comes back", &victims, Signal::KILL)?;
            self.outlast(&victims)?;
        }
        Ok(())
    }

    pub fn freeze_sequencer(&mut self) -> Result<()> {
        // The other node stays away, or else wakes so long before.
        for gap_ms in [None, Some(0..20), Some(400..700)] {
            let (members, rank) = (self.recover()?, self.draw_rank());
            self.let_trail(members[rank])?;
            if let Some(gap_ms) = gap_ms {
                self.stage.cluster.signal(Node, &[members[rank]], Signal::CONT)?;
                self.rest(gap_ms);
            }
            self.harm("the sequencer frozen while another trails", &members[..1], Signal::STOP)?;
            self.outlast(&members[..1])?;
            self.stage.cluster.signal(Node, &[members[0], members[rank]], Signal::CONT)?;
        }

        // The first wakes with a cut that may never have closed, just as its successor freezes.
        let first = self.recover()?[0];
        self.let_trail(first)?;
        let successor = self.await_aside(&[first])?[0];
        self.harm("the sequencer frozen as the one before wakes", &[successor], Signal::STOP)?;
        self.stage.cluster.signal(Node, &[first], Signal::CONT)?;
        self.outlast(&[successor])?;
        self.stage.cluster.signal(Node, &[successor], Signal::CONT)
    }

    /// Pauses a node until it trails, and has some log to replay.
    fn let_trail(&mut self, machine: usize) -> Result<()> {
        self.harm("a node paused until it trails", &[machine], Signal::STOP)?;
        self.outlast(&[machine])?;
        self.rest(0..1000);
        Ok(())
    }

    pub fn cut_off_with_clients(&mut self) -> Result<()> {
        let (other, onlooker) = (self.draw_rank(), self.stage.cluster.machines());
        for (ranks, worker) in [(vec![0], 1), (vec![0, other], 1), (vec![other], 3)] {
            let members = self.recover()?;
            let nodes: Vec<usize> = ranks.into_iter().map(|rank| members[rank]).collect();
            let from = self.stage.clock.now();
            self.stage.cluster.network.part(&nodes, &[worker, onlooker])?;
            self.outlast(&nodes)?;
            // Time for the clients that are cut off to be given a stale answer.
            self.rest(500..1000);
            self.stage.cluster.network.gates()?.heal();
            self.stage.note("nodes cut off with clients", Harm::Cluster, &[worker, onlooker], from)?;
        }
        Ok(())
    }

    pub fn flip_bits(&mut self) -> Result<()> {
        let from = self.stage.clock.now();
        for _ in 0..200 {
            self.stage.cluster.network.gates()?.flip_a_bit();
            self.rest(10..30);
        }
        self.stage.note("bits flipped", Harm::Cluster, &[], from)?;
        let log = |machine| fs::read_to_string(self.stage.cluster.log(Node, machine));
        let logs = (0..self.stage.cluster.machines()).map(log).collect::<Result<String, _>>()?;
        for sign in ["arrived damaged", "reached the other side damaged"] {
            ensure!(logs.contains(sign), "no node has logged a frame that {sign}");
        }
        Ok(())
    }

    fn rest(&mut self, milliseconds: Range<u64>) {
        rest(self.stage.random.u64(milliseconds));
    }

    /// Any place among the members but the sequencer's.
    fn draw_rank(&mut self) -> usize {
        self.stage.random.usize(1..self.stage.cluster.machines())
    }

    fn order(&self, machine: usize, order: Order) -> Result<()> {
        self.stage.crews[machine].send(order).context("a crew has ended")
    }

    fn harm(&mut self, name: &str, machines: &[usize], signal: Signal) -> Result<()> {
        let from = self.stage.clock.now();
        self.stage.cluster.signal(Node, machines, signal)?;
        self.stage.note(name, Harm::Cluster, &[], from)
    }

    /// Waits for such a status, and gives its active members' machines, the sequencer's first.
    fn members_when(&mut self, what: &str, holds: impl Fn(&Status, &[usize]) -> bool) -> Result<Vec<usize>> {
        let (began, machines) = (Instant::now(), self.stage.cluster.machines());
        loop {
            if let Ok(status) = self.client.status() {
                let place = |name: &String| (0..machines).find(|&machine| machine_name(machine) == *name);
                let active = status.nodes.iter().filter(|node| node.cause.is_none());
                let members: Vec<usize> = active.filter_map(|node| place(&node.machine)).collect();
                if holds(&status, &members) {
                    return Ok(members);
                }
            }
            ensure!(began.elapsed() < PATIENCE, "waited in vain until {what}");
            rest(5);
        }
    }

    fn await_aside(&mut self, nodes: &[usize]) -> Result<Vec<usize>> {
        self.members_when("the nodes were set aside", |_, members| {
            !nodes.iter().any(|node| members.contains(node))
        })
    }

    /// A fault lasts until the cluster serves without these nodes, so that its end cannot be what ends the stall.
    fn outlast(&mut self, nodes: &[usize]) -> Result<()> {
        self.await_aside(nodes)?;
        self.client.snapshot()?;
        self.rest(200..400);
        Ok(())
    }

    /// Starts the nodes that were killed, and lets the whole cluster serve for a moment. Gives its members.
    fn recover(&mut self) -> Result<Vec<usize>> {
        let cluster = &mut *self.stage.cluster;
        cluster.start_all(Node)?;
        let pid = |machine| Ok(cluster.node_id(machine)?.as_raw_pid() as u32);
        let pids = (0..cluster.machines()).map(pid).collect::<Result<Vec<_>>>()?;
        let is_whole = |status: &Status, members: &[usize]| {
            let all_serve = status.nodes.iter().all(|node| node.answering && pids.contains(&node.pid));
            all_serve && members.len() == pids.len() && status.short_shards == 0 && !status.rebuilding
        };
        self.members_when("the cluster was whole", is_whole)?;
        self.rest(100..300);
        self.members_when("the cluster was whole", is_whole)
    }
}
