//! The scenes for R14 in which the cluster is down to three machines, so that a drop leaves no room for a rebuild.

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::absence::{Absences, Watcher, is_member};
use super::cluster::Program::Node;
use super::inherit::{DROP_SECONDS_MAX, Proof};
use super::scenes::{LONG_MS, Stage, rest};
use crate::recording::Harm;

impl Stage<'_> {
    fn keep_three(&mut self, machines: &[usize]) -> Result<()> {
        for pair in machines[3..].chunks(2) {
            self.cluster.signal(Node, pair, Signal::KILL)?;
            self.note("nodes killed, down to three", Harm::Cluster, &[], self.clock.now())?;
            self.cluster.await_health()?;
        }
        Ok(())
    }

    /// Has one of the three dropped, and leaves it so for a while.
    fn drop_third(&mut self, watcher: &mut Watcher, absences: &mut Absences, machine: usize) -> Result<()> {
        let way = self.draw_way(absences, false);
        self.send_away(absences, machine, way)?;
        // The signal takes a moment to reach every thread.
        rest(100);
        let from = self.clock.now();
        let dropped = watcher.await_status(DROP_SECONDS_MAX, |status| !is_member(status, machine));
        dropped.context("one of three nodes was not dropped")?;
        self.rest_up_to(2000);
        self.note("only two nodes left", Harm::TooFew, &[], from)
    }

    /// The heirs are nodes that were started after the drop.
    pub(super) fn replace_and_kill(&mut self, machines: &[usize], gap_max_ms: u64) -> Result<Proof> {
        self.keep_three(machines)?;
        let (mut watcher, mut absences) = (Watcher::new(&self.cluster.name)?, Absences::default());
        self.drop_third(&mut watcher, &mut absences, machines[0])?;
        self.cluster.start_all(Node)?;
        watcher.await_status(60, |status| status.nodes.len() > 2).context("no new node was taken")?;
        self.rest_up_to(gap_max_ms);
        let from = self.clock.now();
        self.kill_two(&machines[1..3], gap_max_ms)?;
        let stranded = self.count_stranded(&machines[1..3]);
        self.cluster.start_all(Node)?;
        self.bring_back(&mut absences)?;
        self.note("dropped nodes away, and two killed", Harm::Stranded, &[], from)?;
        self.hold("dropped nodes back", Harm::Cluster, &[], 0)?;
        Ok(Proof { stranded, logged_before: None })
    }

    /// Of three machines, one is dropped and taken back. So is it or a second, up to twice more. Then all but
    /// the first are killed.
    pub(super) fn take_back_and_kill(&mut self, machines: &[usize], gap_max_ms: u64) -> Result<Proof> {
        self.keep_three(machines)?;
        let (mut watcher, mut absences) = (Watcher::new(&self.cluster.name)?, Absences::default());
        for round in 0..self.random.usize(1..=3) {
            let machine = machines[usize::from(round > 0 && self.random.bool())];
            self.drop_third(&mut watcher, &mut absences, machine)?;
            self.bring_back(&mut absences)?;
            let back = watcher.await_status(60, |status| is_member(status, machine));
            back.context("a dropped node was not taken back")?;
            self.rest_up_to(gap_max_ms);
        }
        let logged_before = Some(self.inheritances_logged()?);
        self.kill_two(&machines[1..3], gap_max_ms)?;
        let wait_ms = if self.random.bool() { LONG_MS } else { self.random.u64(..500) };
        self.hold("only a node that was taken back is left", Harm::TooFew, &[], wait_ms)?;
        Ok(Proof { stranded: 0, logged_before })
    }
}
