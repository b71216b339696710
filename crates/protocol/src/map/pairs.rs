//! Keeps two machines of five or more from having a replica of every shard between them.
//!
//! Such a pair could go on alone. So if it crashed during a break of the configuration store, the others would have to
//! wait for an operator (C11).

use super::arrangement::{COPIES, Map, Member};
use crate::model::ids::ShardId;

/// With fewer, even shares may leave no choice.
const SHARDS_MIN: usize = 16;
/// Among more machines, two do not get that many replicas.
const MACHINES_MAX: usize = 8;

impl Map {
    /// Whether the machine of `to` and one other lack only this `shard`.
    pub(super) fn would_give_two_machines_every_shard(&self, shard: ShardId, to: &Member) -> bool {
        // A large map asks this thousands of times.
        if self.crowd() > 0 {
            return false;
        }
        let machines = self.machines_of(self.active().filter(|it| !self.members[it.index()].draining));
        if self.shards.len() < SHARDS_MIN || !(2 * COPIES - 1..=MACHINES_MAX).contains(&machines) {
            return false;
        }
        let has =
            |machine: &str, shard| self.staying(shard).any(|it| self.members[it.index()].machine == machine);
        self.members.iter().any(|other| {
            self.shard_ids().filter(|&it| !has(&to.machine, it) && !has(&other.machine, it)).eq([shard])
        })
    }
}
