//! Which of the members in a new map make the cuts, witness them, and lead the shards.

use super::arrangement::{COPIES, GOING_ROUND_FROM_MACHINES, Map, Placement, WITNESSES_MAX};
use crate::model::ids::{MemberIndex, NodeId};

impl Map {
    /// The `wanted` witness is the sequencer, unless it is among the `late`. Each cut passes through the sequencer several
    /// times, so a spare that is prompt is better than that.
    pub(super) fn choose_sequencer(&mut self, wanted: NodeId, late: &[NodeId]) {
        let Placement { holders, since, .. } = &mut self.shards[self.witness_shard.index()];
        let drawbacks = |&rank: &usize| {
            let node = self.members[holders[rank].index()].id;
            (late.contains(&node), node != wanted)
        };
        match (0..holders.len()).min_by_key(drawbacks).unwrap_or(0) {
            rank if rank < since.len() => {
                holders.swap(0, rank);
                since.swap(0, rank);
            }
            rank => self.sequencer_rank = rank as u8,
        }
    }

    /// E8: gives a finished map two more witnesses, if it is to go round its slow members. Those that `were` witnesses have
    /// links to all the others already.
    pub(super) fn add_witnesses(&mut self, were: &[NodeId], late: &[NodeId]) {
        if self.waits_for_all
            || !self.makes_cuts()
            || self.machines_of(self.active()) < GOING_ROUND_FROM_MACHINES
        {
            return;
        }
        let drawbacks = |member: &MemberIndex| {
            let (it, lateness_ms) =
                (&self.members[member.index()], self.standings[member.index()].lateness_ms);
            (late.contains(&it.id), it.draining, !were.contains(&it.id), lateness_ms)
        };
        let mut witnesses = self.witnesses().to_vec();
        while witnesses.len() < WITNESSES_MAX {
            let apart = self.active().filter(|&it| self.is_apart(it, witnesses.iter().copied()));
            witnesses.push(apart.min_by_key(drawbacks).expect("there are more machines than witnesses"));
        }
        self.five_witnesses = witnesses.try_into().ok();
    }

    /// The witnesses keep their order. Reads and locks take several trips to a primary, so the `late` lead only where they
    /// must, and so do the least steady, and the witnesses of a large cluster. No lock goes round the primary of a shard that
    /// lacks a replica (E10), so that is the best by its `ranks`.
    pub(super) fn choose_primaries(&mut self, late: &[NodeId], ranks: &[Option<usize>]) {
        let mut led = vec![0; self.members.len()];
        let relieved = if self.is_large() { self.witnesses().to_vec() } else { Vec::new() };
        let sequencer = self.sequencer();
        for (shard, Placement { holders, since, .. }) in self.shard_ids().zip(&mut self.shards) {
            let burden = |&rank: &usize| {
                let member = holders[rank].index();
                (
                    late.contains(&self.members[member].id),
                    self.standings[member].lateness_ms,
                    relieved.contains(&holders[rank]).then_some(holders[rank] == sequencer),
                    ranks.get(member).filter(|_| since.len() < COPIES),
                    led[member],
                )
            };
            let rank =
                (0..since.len()).min_by_key(burden).filter(|_| shard != self.witness_shard).unwrap_or(0);
            holders.swap(0, rank);
            since.swap(0, rank);
            led[holders[0].index()] += 1;
        }
    }
}
