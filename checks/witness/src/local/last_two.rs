//! The end of a run in which all but two nodes are set aside, those two are killed, and new ones are started in their place.

use std::fs;

use anyhow::{Context, Result};
use farline_admin::Status;

use super::absence::{Absences, Watcher, is_member};
use super::cluster::Cluster;
use super::cluster::Program::Node;
use super::scenes::Stage;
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
        // An older checkpoint must not take the place of the present state.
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
                    // One whose shards nobody can take stays a member.
                    !is_active(status, machine)
                        && (may_be_short || !is_member(status, machine) && status.short_shards == 0)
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

fn is_active(status: &Status, machine: usize) -> bool {
    let mut active = status.clone();
    active.nodes.retain(|node| node.cause.is_none());
    is_member(&active, machine)
}

/// Follows docs/operations.md, once the workers have gone: new nodes at the old addresses are all that it takes.
pub fn restart(cluster: &mut Cluster) -> Result<()> {
    cluster.start_all(Node)?;
    cluster.await_health().map(drop)
}
