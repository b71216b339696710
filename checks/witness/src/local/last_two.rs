//! The end of a run in which all but two nodes are set aside, and those two are killed. The others must take over.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use farline::{Client, Options};
use farline_admin::Status;

use super::absence::{Absences, Watcher, is_active, is_member};
use super::cluster::Program::Node;
use super::scenes::{LONG_MS, Stage};
use crate::recording::{Harm, MILLISECOND_NS};

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Decline {
    /// Each node is set aside once the one before has been replaced
    Gradual,
    /// The last two are set aside together, or the last as the rebuild begins
    Hasty,
    /// As `gradual`, but the others are just coming back when the last two are killed
    Returning,
}

impl Stage<'_> {
    /// Leaves the cluster with no active member, and then does as docs/operations/failures.md says, while the workers go on.
    pub fn lose_last_two(&mut self, decline: Decline, gives_up: bool) -> Result<()> {
        // An older checkpoint must not take the place of the present state.
        if self.random.u8(..4) > 0 {
            eprintln!("a checkpoint is taken first");
            super::checkpoint(self.cluster, self.clock)?;
        }
        let (machines, sequencer) = self.draw_machines()?;
        eprintln!("{} {decline:?}: machines {machines:?}, sequencer {sequencer}", self.clock.now());
        let (away, last_two) = machines.split_at(machines.len() - 2);
        let has_missed = self.with_scribe(|stage| {
            let (mut watcher, mut absences) = (Watcher::new(&stage.cluster.name)?, Absences::default());
            let (mut from, mut to, mut epoch) = (0, 0, 0);
            for (index, &machine) in away.iter().enumerate() {
                let (way, to_follow) = (stage.draw_way(&absences, false), away.len() - 1 - index);
                from = stage.clock.now();
                stage.send_away(&mut absences, machine, way)?;
                let is_hasty = decline == Decline::Hasty && to_follow == 1;
                if is_hasty && stage.random.bool() {
                    continue;
                }
                let may_be_short = is_hasty || to_follow == 0;
                let is_done = |status: &Status| {
                    // One whose shards nobody can take stays a member.
                    !is_active(status, machine)
                        && (may_be_short || !is_member(status, machine) && status.short_shards == 0)
                };
                let status = watcher.await_status(60, is_done);
                epoch = status.context("a node was not set aside and replaced in 60 s")?.epoch;
                to = stage.rest_without(&away[..=index], if is_hasty { 200 } else { 2000 })?;
            }
            // The signal takes a moment to reach every thread.
            let span = crate::recording::Span { from: from + 100 * MILLISECOND_NS, to };
            stage.note_span("only two nodes within reach", Harm::TooFew, &[], span)?;
            if decline == Decline::Returning {
                stage.bring_back(&mut absences)?;
                stage.rest_up_to(500);
            }
            stage.kill_two(last_two, 700)?;
            let has_missed = stage.has_taken_one_back(last_two, epoch)?;
            last_two.iter().try_for_each(|&machine| fs::remove_dir_all(stage.cluster.disk(machine)))?;
            stage.rest_up_to(4000);
            stage.bring_back(&mut absences)?;
            // Three others must go on by themselves. Fewer can serve only reads, until there are new nodes.
            let has_three = away.len() >= 3;
            if has_three {
                stage.note("down to two members, and those killed", Harm::Stranded, &[], from)?;
            }
            stage.hold("the others take over", Harm::Cluster, &[], 3000)?;
            let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
            Client::connect_with(&stage.cluster.name, options)
                .and_then(|mut client| client.snapshot().map(drop))
                .context("the others did not take over in 5 s")?;
            if gives_up {
                let addresses: Vec<_> =
                    last_two.iter().map(|&machine| stage.cluster.address(machine)).collect();
                stage.cluster.farline(&[
                    "salvage",
                    "--confirm-ended",
                    "--give-up",
                    &addresses[0],
                    &addresses[1],
                ])?;
            }
            if has_three {
                stage.hold("the others go on alone", Harm::Cluster, &[], 3000)?;
            }
            stage.cluster.start_all(Node)?;
            if !has_three {
                stage.note("down to two members, and those killed", Harm::Stranded, &[], from)?;
            }
            stage.hold("the last two restarted or given up", Harm::Cluster, &[], LONG_MS)?;
            stage.cluster.await_health()?;
            Ok(has_missed)
        })?;
        let lost = self.cluster.status()?.lost_records;
        ensure!(lost.is_empty(), "records were given up: {lost:?}");
        self.annals.as_mut().context("there are no annals")?.review()?;
        ensure!(!has_missed, "a node was taken back in time, so the last two were not the last");
        Ok(())
    }

    /// Whether one of the last two has logged, last of all, a map from `epoch` on with a third active member.
    fn has_taken_one_back(&self, last_two: &[usize], epoch: u64) -> Result<bool> {
        for &machine in last_two {
            let log = fs::read_to_string(self.cluster.log(Node, machine))?;
            let (_, line) = log.rsplit_once("a map has opened epoch=").context("a node has logged no map")?;
            let (logged, rest) = line.split_once(" members=").context("a map is logged without members")?;
            let (members, rest) =
                rest.split_once(" trailing=").context("a map is logged without trailing")?;
            let trailing = rest.chars().take_while(|&it| it != '\n').filter(|&it| it == '(').count();
            if logged.parse::<u64>()? >= epoch && members.parse::<usize>()? > 2 + trailing {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
