//! The end of a run in which all but two nodes are dropped, those two are killed, and an operator rescues the updates.

use std::fs;

use anyhow::{Context, Result};
use farline_admin::Status;

use super::absence::{Absences, Watcher, is_member};
use super::cluster::Cluster;
use super::cluster::Program::Node;
use super::scenes::{Stage, rest};
use crate::recording::{FOREVER, Harm, Span};

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Decline {
    /// Each node is dropped once the one before has been replaced
    Gradual,
    /// The last two are dropped together, or the last as the rebuild begins
    Hasty,
    /// As `gradual`, but the dropped nodes are just coming back when the last two are killed
    Returning,
}

impl Stage<'_> {
    /// Leaves the cluster with no living member.
    pub fn lose_all_members(&mut self, decline: Decline) -> Result<()> {
        // The restore must prefer the rescued state to an older checkpoint.
        if self.random.u8(..4) > 0 {
            eprintln!("a checkpoint is taken first");
            super::checkpoint(self.cluster, self.clock)?;
        }
        let (machines, sequencer) = self.draw_machines()?;
        eprintln!("{} {decline:?}: machines {machines:?}, sequencer {sequencer}", self.clock.now());
        let (dropped, last_two) = machines.split_at(machines.len() - 2);
        self.with_scribe(|stage| {
            let (mut watcher, mut absences) = (Watcher::new(&stage.cluster.name)?, Absences::default());
            let mut from = 0;
            for (index, &machine) in dropped.iter().enumerate() {
                let (way, to_follow) = (stage.draw_way(&absences, false), dropped.len() - 1 - index);
                from = stage.clock.now();
                stage.send_away(&mut absences, machine, way)?;
                let is_hasty = decline == Decline::Hasty && to_follow == 1;
                if is_hasty && stage.random.bool() {
                    continue;
                }
                let may_be_short = is_hasty || to_follow == 0;
                let is_done = |status: &Status| {
                    !is_member(status, machine) && (may_be_short || status.short_shards == 0)
                };
                watcher.await_status(60, is_done).context("a node was not dropped and replaced in 60 s")?;
                stage.rest_up_to(if is_hasty { 200 } else { 2000 });
            }
            stage.note_span("down to two members", Harm::Stranded, &[], Span { from, to: FOREVER })?;
            if decline == Decline::Returning {
                stage.bring_back(&mut absences)?;
                stage.rest_up_to(500);
            }
            stage.kill_two(last_two, 700)?;
            last_two.iter().try_for_each(|&machine| fs::remove_dir_all(stage.cluster.disk(machine)))?;
            stage.rest_up_to(4000);
            stage.bring_back(&mut absences)
        })
    }
}

/// Follows docs/operations.md, once the workers have gone. It says whether the cluster needed that.
pub fn rescue(cluster: &mut Cluster, are_replaced_first: bool) -> Result<bool> {
    if are_replaced_first {
        eprintln!("  new nodes are started first");
        cluster.start_all(Node)?;
        rest(3000);
    }
    let is_needed = cluster.status().is_err();
    if is_needed {
        eprintln!("  {}", cluster.farline(&["rescue"])?.trim_end());
    }
    cluster.start_all(Node)?;
    if is_needed {
        eprintln!("  {}", cluster.farline(&["restore", "--force"])?.trim_end());
    }
    cluster.await_health()?;
    Ok(is_needed)
}
