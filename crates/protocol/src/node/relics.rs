//! The relics that this node keeps for heirs, from being left out until no map lists them (R14).

use super::applier::Relic;
use super::{Role, Shared};
use crate::ids::{Epoch, NodeId};
use crate::ledger::Ledger;
use crate::map::{Map, Parting};
use crate::message::Answer;

#[derive(Debug, Default)]
pub struct Relics {
    /// The oldest comes first.
    kept: Vec<Relic>,
    /// The latest map that this node knows to have left it out.
    left_out: Epoch,
}

impl Relics {
    /// Notes a map that leaves this node out. Returns the parting to which its present tables belong, if they
    /// may be needed. A node comes by new tables only after it has seen such a map, so there is at most one.
    pub fn part<'a>(&mut self, me: NodeId, map: &'a Map) -> Option<&'a Parting> {
        let known = self.left_out;
        self.left_out = known.max(map.epoch);
        map.lineage.relics_of(me).map(|(parting, _)| parting).find(|parting| parting.epoch > known)
    }

    pub fn keep(&mut self, relic: Relic) {
        tracing::info!(epoch = %relic.parting, "keeping its copies until they have been replaced");
        self.kept.push(relic);
    }

    /// Gives back those that `map` does not list.
    pub fn review(&mut self, shared: &mut Shared, map: &Map) {
        let listed: Vec<_> = map.lineage.relics_of(shared.me.id).map(|(parting, _)| parting.epoch).collect();
        self.kept
            .extract_if(.., |relic| !listed.contains(&relic.parting))
            .for_each(|relic| relic.release(shared));
    }

    /// The shards that the node holds as a member come first.
    pub fn make_room(&mut self, shared: &mut Shared, role: &Role, ledger: &Ledger) {
        let member_bytes = || ledger.shard_bytes().saturating_mul(role.shard_count);
        while !self.kept.is_empty()
            && self.kept.iter().map(|relic| relic.bytes).fold(member_bytes(), u64::saturating_add)
                > shared.me.memory_bytes
        {
            tracing::warn!("giving up the copies from before it was left out, for lack of memory");
            self.kept.pop().into_iter().for_each(|relic| relic.release(shared));
        }
    }

    pub fn clear(&mut self, shared: &mut Shared) {
        self.kept.drain(..).for_each(|relic| relic.release(shared));
        self.left_out = Epoch(0);
    }

    /// Has a relic answer. `NoNews` says that the node has yet to hear of that parting.
    pub fn ask(&mut self, parting: Epoch, answer: impl FnOnce(&mut Relic) -> Option<Answer>) -> Answer {
        match self.kept.iter_mut().find(|relic| relic.parting == parting) {
            None if parting > self.left_out => Answer::NoNews,
            relic => {
                relic.and_then(answer).unwrap_or_else(|| Answer::NotNow("the node does not have that".into()))
            }
        }
    }
}
