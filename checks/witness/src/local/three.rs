//! The scenes in which the cluster is down to three machines, so that one which trails leaves no spare.

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::absence::{Absences, Watcher, is_active};
use super::cluster::Program::Node;
use super::scenes::{LONG_MS, Stage, rest};
use super::trail::Proof;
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

    /// Has one of the three set aside, and leaves it so for a while.
    fn set_third_aside(&mut self, absences: &mut Absences, machine: usize) -> Result<()> {
        let way = self.draw_way(absences, false);
        self.send_away(absences, machine, way)?;
        // The signal takes a moment to reach every thread.
        rest(100);
        let from = self.clock.now();
        ensure!(self.await_trailing(machine)?, "one of three nodes was not set aside");
        let to = self.rest_without(&[machine], 2000)?;
        self.note_span("only two nodes left", Harm::TooFew, &[], crate::recording::Span { from, to })
    }

    /// The spares are nodes that were started after the third was set aside.
    pub(super) fn replace_and_kill(&mut self, machines: &[usize], gap_max_ms: u64) -> Result<Proof> {
        self.keep_three(machines)?;
        let (mut watcher, mut absences) = (Watcher::new(&self.cluster.name)?, Absences::default());
        self.set_third_aside(&mut absences, machines[0])?;
        self.cluster.start_all(Node)?;
        let has_newcomer = |status: &_| machines[3..].iter().any(|&machine| is_active(status, machine));
        watcher.await_status(60, has_newcomer).context("no new node was taken")?;
        self.rest_up_to(gap_max_ms);
        let from = self.clock.now();
        self.kill_two(&machines[1..3], gap_max_ms)?;
        let stranded = self.count_stranded(&machines[..3]);
        self.cluster.start_all(Node)?;
        self.bring_back(&mut absences)?;
        self.note("trailing nodes away, and two killed", Harm::Stranded, &[], from)?;
        self.hold("trailing nodes back", Harm::Cluster, &[], 0)?;
        Ok(Proof::Seen { stranded, logged_before: None })
    }

    /// Of three machines, one is set aside and taken back. So is it or a second, up to twice more. Then all but
    /// the first are killed.
    pub(super) fn take_back_and_kill(&mut self, machines: &[usize], gap_max_ms: u64) -> Result<Proof> {
        self.keep_three(machines)?;
        let (mut watcher, mut absences) = (Watcher::new(&self.cluster.name)?, Absences::default());
        for round in 0..self.random.usize(1..=3) {
            let machine = machines[usize::from(round > 0 && self.random.bool())];
            self.set_third_aside(&mut absences, machine)?;
            self.bring_back(&mut absences)?;
            let back = watcher.await_status(60, |status| is_active(status, machine));
            back.context("a trailing node was not taken back")?;
            self.rest_up_to(gap_max_ms);
        }
        self.kill_two(&machines[1..3], gap_max_ms)?;
        let wait_ms = if self.random.bool() { LONG_MS } else { self.random.u64(..500) };
        self.hold("only a node that was taken back is left", Harm::TooFew, &[], wait_ms)?;
        // On three machines, every shard is now left with the one replica that trailed.
        Ok(Proof::Certain)
    }
}
