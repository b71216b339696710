//! Live nodes get themselves dropped, and two others crash before the copies have been restored (R14).

use super::links::Severance;
use super::nodes::Extent;
use crate::Violation;
use crate::dice::{micros, millis};
use crate::stage::{Health, ProcessId};
use crate::world::World;
use farline_protocol::map::COPIES;
use std::time::Duration;

/// How long a drop is waited for.
const DROPPED_WITHIN: Duration = millis(3500);

impl World {
    pub(super) fn drop_and_crash_two(&mut self) -> Result<(), Violation> {
        for _ in 0..self.stage.dice.pick(&[1, 1, 2, 3]) {
            self.get_a_node_dropped()?;
            self.work_a_little()?;
        }
        let Some(map) = self.config_store.holds.opened.clone() else { return Ok(()) };
        let short = map.shard_ids().filter(|&shard| map.complete_replicas(shard).len() < COPIES);
        let Some(shard) = self.stage.dice.choice(short.collect::<Vec<_>>()) else { return Ok(()) };
        for member in map.complete_replicas(shard) {
            let node = self.process_of(&map.members[member.index()]).filter(|id| self.hosts.contains_key(id));
            if let Some(node) = node.filter(|_| self.watch.crashed.len() + 1 < COPIES) {
                self.stage.diary.count("fault: a crash follows a drop");
                let extent = self.stage.dice.pick(&[Extent::Node, Extent::Machine]);
                self.crash(node, extent);
            }
            if self.stage.dice.one_in(3) {
                self.await_a_map()?;
                self.work_a_little()?;
            }
        }
        Ok(())
    }

    /// It strikes just as the node comes by a cut, which may then be the only one that ever hears of it.
    fn get_a_node_dropped(&mut self) -> Result<(), Violation> {
        let chosen = if self.stage.dice.bool() { self.sequencer() } else { self.some_member() };
        let Some(node) = chosen else { return Ok(()) };
        self.start_sprees(1);
        for _ in 0..self.stage.dice.usize(1..=6) {
            self.await_a_cut(node)?;
        }
        if self.stage[node].health != Health::Running {
            return Ok(());
        }
        let until = self.stage.now + self.stage.dice.time(millis(2000), millis(7000));
        match self.stage.dice.u8(..4) {
            0 => self.afflict("fault: node paused", node, Health::Paused, until),
            1 => self.afflict("fault: node slow", node, Health::Slow(millis(400)), until),
            _ => self.cut_off(&[self.stage[node].machine], Severance::Whole, until),
        }
        self.await_a_map()
    }

    fn some_member(&mut self) -> Option<ProcessId> {
        let member = self.stage.dice.choice(self.config_store.holds.opened.as_ref()?.members.clone())?;
        self.process_of(&member)
    }

    fn await_a_map(&mut self) -> Result<(), Violation> {
        let epoch = |world: &World| world.config_store.holds.opened.as_ref().map(|map| map.epoch);
        let before = epoch(self);
        self.run_until(DROPPED_WITHIN, |world| epoch(world) != before).map(drop)
    }

    /// From too little for any cut to close, to about as long as a rebuild takes.
    fn work_a_little(&mut self) -> Result<(), Violation> {
        self.start_sprees(1);
        let (least, most) = self.stage.dice.pick(&[(micros(10), millis(30)), (millis(30), millis(400))]);
        let time = self.stage.dice.time(least, most);
        self.run_for(time)
    }
}
