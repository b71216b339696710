//! The scenes that each aim at one rule, whose lack the others do not show.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use farline::Client;
use rustix::process::{Signal, kill_process};

use super::cluster::Program::Node;
use super::scenes::{LONG_MS, Scene, Stage, rest};
use crate::beacons::{self, Onlooker};
use crate::duels;
use crate::recording::{Harm, Heading, MILLISECOND_NS, Recorder, Role, SECOND_NS};

/// For so long the beacons are lit before a cut and after it.
const MARGIN_NS: i64 = SECOND_NS;
/// A cut lasts at least so long after the other side has acknowledged an update.
const OUTDATED_NS: i64 = 3 * SECOND_NS;

impl Stage<'_> {
    /// Starts an onlooker on that machine, or else here, where both sides of a cut can be reached.
    pub(super) fn start_onlooker(&self, machine: Option<usize>) -> Result<Child> {
        let role = Role::Onlooker { machine: machine.map(|machine| machine as u16), since: self.clock.now() };
        let heading = Heading { shape: self.shape, role, clock: self.clock };
        let orders =
            Onlooker { cluster: self.cluster.name.clone(), recording: self.recording.into(), heading };
        let program = std::env::current_exe()?;
        let mut command = match machine {
            Some(machine) => self.cluster.network.command(machine, program),
            None => Command::new(program),
        };
        command.args(["onlooker", &serde_json::to_string(&orders)?]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = child.stdout.take().context("no output")?;
        ensure!(BufReader::new(output).read_line(&mut String::new())? > 0, "an onlooker did not start");
        Ok(child)
    }

    /// For C3. The sequencer is cut off too, so that its side has all that a read needs but the other witnesses.
    pub(super) fn split(&mut self, machines: &[usize], sequencer: usize, scene: Scene) -> Result<()> {
        let mut machines = machines.to_vec();
        machines.sort_by_key(|&machine| machine != sequencer);
        let (victims, others) = machines.split_at(if scene == Scene::SplitTwo { 2 } else { 1 });
        let across =
            victims.iter().flat_map(|&near| others.iter().flat_map(move |&far| [(near, far), (far, near)]));

        let (clock, mut client) = (self.clock, Client::connect(&self.cluster.name)?);
        let heading = Heading { shape: self.shape, role: Role::Player { since: clock.now() }, clock };
        let (table, recorder) = (beacons::create(&mut client)?, Recorder::create(self.recording, heading)?);
        // Lights them at least once, and gives the time of the last acknowledgement.
        let mut light_until = |end: i64| -> Result<i64> {
            loop {
                let lighting = beacons::light(&mut client, &table, clock, &recorder)?;
                if lighting.to > end {
                    return Ok(lighting.to);
                }
                rest(5);
            }
        };
        light_until(0)?;
        let onlookers = [self.start_onlooker(Some(sequencer))?, self.start_onlooker(None)?];
        light_until(clock.now() + MARGIN_NS)?;

        self.cluster.network.cut(&across.collect::<Vec<_>>())?;
        if scene == Scene::Isolate {
            self.cluster.network.cut_from_outside(sequencer)?;
        }
        let from = clock.now();
        let lit = light_until(0)
            .and_then(|first| light_until((first + OUTDATED_NS).max(from + LONG_MS as i64 * MILLISECOND_NS)));
        self.cluster.network.heal()?;
        self.note("the sequencer cut off with onlookers", Harm::Cluster, victims, from)?;
        lit?;

        self.cluster.await_health()?;
        light_until(clock.now() + MARGIN_NS)?;
        recorder.finish();
        for mut onlooker in onlookers {
            // Waiting ends its input.
            ensure!(onlooker.wait()?.success(), "an onlooker failed");
        }
        Ok(client.drop_table(&table)?)
    }

    /// For R12. The pause forces a failover, which must not take the new process for the old one.
    pub(super) fn restart_beside_pause(&mut self, restarted: usize, paused: usize) -> Result<()> {
        // An empty node differs from the old one only once something has been committed.
        rest(2000);
        self.cluster.signal(Node, &[paused], Signal::STOP)?;
        self.cluster.signal(Node, &[restarted], Signal::KILL)?;
        self.cluster.start_all(Node)?;
        self.hold("a node restarted and another paused", Harm::Cluster, &[], LONG_MS)?;
        self.cluster.signal(Node, &[paused], Signal::CONT)
    }

    /// For R8. One node stutters, too briefly to seem silent, so that each cut stays open for a while.
    pub(super) fn duel(&mut self, machines: &[usize], sequencer: usize) -> Result<()> {
        let slow = *machines.iter().find(|&&machine| machine != sequencer).context("only one machine")?;
        let (node, clock, from) = (self.cluster.node_id(slow)?, self.clock, self.clock.now());
        let heading = Heading { shape: self.shape, role: Role::Player { since: from }, clock };
        let (cluster, recorder) = (&self.cluster.name, Recorder::create(self.recording, heading)?);
        let fought = std::thread::scope(|scope| {
            let duels = scope.spawn(|| duels::run(cluster, &recorder));
            while !duels.is_finished() {
                for (signal, milliseconds) in [(Signal::STOP, 80), (Signal::CONT, 5)] {
                    kill_process(node, signal)?;
                    rest(milliseconds);
                }
            }
            duels.join().expect("the duels panicked")
        });
        recorder.finish();
        self.note("duels beside a slow node", Harm::Lasting, &[], from).and(fought)
    }
}
