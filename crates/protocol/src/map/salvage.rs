//! The map with which the cluster goes on after an operator has given records up, and which records those are.

use super::arrangement::{Map, Placement};
use super::configuration::StandIn;
use super::loss::{Loss, Position};
use super::survey::{Base, Survey};
use crate::model::ids::{MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::model::table::{Place, Shape};
use std::cmp::Reverse;
use std::collections::BTreeMap;

impl Map {
    /// Whether a record has been given up.
    #[inline]
    pub fn is_lost(&self, Place { shard, table, offset, .. }: Place) -> bool {
        let later = &self.losses[self.losses.partition_point(|loss| loss.from.shard < shard)..];
        let mut of_shard = later.iter().take_while(|loss| loss.from.shard == shard);
        of_shard.any(|loss| loss.covers(Position { shard, table, offset }))
    }

    /// For each shard in which a table has lost records, the offset of the first.
    pub fn lost_tails(&self, shape: Shape) -> BTreeMap<ShardId, u64> {
        let mut tails = BTreeMap::new();
        for (shard, first) in
            self.losses.iter().filter_map(|loss| Some((loss.from.shard, loss.first_in(shape)?)))
        {
            // Of several losses of one shard, the one that begins first comes first.
            tails.entry(shard).or_insert(first);
        }
        tails
    }

    /// How many records a table has lost.
    pub fn lost_count(&self, shape: Shape) -> u64 {
        let in_shard = |(shard, first): (ShardId, u64)| {
            let end = shape.shard_range(shard).end;
            let ends_empty = shape.occupant(end - shape.slot_bytes()).1 >= shape.record_count;
            ((end - first) / shape.slot_bytes()).saturating_sub(ends_empty.into())
        };
        self.lost_tails(shape).into_iter().map(in_shard).sum()
    }

    /// The ids of a table's lost records, in rising order.
    pub fn lost_ids(&self, shape: Shape) -> impl Iterator<Item = u64> + use<> {
        let tails = self.lost_tails(shape);
        let row_bytes = if tails.is_empty() { 0 } else { shape.shard_bytes() };
        (0..row_bytes).step_by(shape.slot_bytes() as usize).flat_map(move |distance| {
            let slots =
                tails.iter().map(|(&shard, &first)| (shape.shard_range(shard).start + distance, first));
            let lost = slots.filter(|(offset, first)| offset >= first);
            let mut ids: Vec<_> = lost.map(|(offset, _)| shape.occupant(offset).1).collect();
            ids.retain(|&id| id < shape.record_count);
            ids.sort_unstable();
            ids
        })
    }

    /// Forgets the losses that cost no table of `metadata` a record.
    pub(crate) fn forget_idle_losses(&mut self, metadata: &Metadata) {
        self.losses.retain(|loss| metadata.tables.values().any(|entry| loss.first_in(entry.shape).is_some()));
    }
}

impl Survey<'_> {
    /// The map as it would be if each stranded shard had a stand-in for a serving replica, with all that this may
    /// lack recorded as lost. `metadata` has the last cut in it.
    pub(crate) fn salvage(&self, metadata: &Metadata) -> (Map, Vec<(ShardId, StandIn)>) {
        let (mut map, mut stand_ins) = (self.map.clone(), Vec::new());
        for shard in self.stranded() {
            let lacks = |member| {
                let copy = self.copy(member, shard).filter(|&copy| self.has_log_for(member, copy))?;
                let Base::Partial { reached, new_tables } = copy.base else { return None };
                Some((Loss { from: reached, until: new_tables }, member))
            };
            let partial = self.map.placement(shard).replicas().filter_map(lacks);
            let (loss, member, stand_in) =
                match partial.max_by_key(|(loss, _)| (loss.from, Reverse(loss.until))) {
                    Some((loss, member)) => (loss, member, StandIn::PartialCopy),
                    None => {
                        let everything = Loss { from: Position::start_of(shard), until: metadata.next_table };
                        (everything, self.roomiest(&map, shard, metadata.shard_bytes()), StandIn::Empty)
                    }
                };
            let Placement { mut followers, keepers, .. } = self.map.placement(shard).clone();
            followers.retain(|follower| follower.member != member);
            let (holders, since) = ([member][..].into(), [self.last][..].into());
            map.shards[shard.index()] = Placement { holders, since, followers, leaving: None, keepers };
            map.losses.push(loss);
            stand_ins.push((shard, stand_in));
        }
        map.losses.sort_unstable();
        (map, stand_ins)
    }

    fn roomiest(&self, map: &Map, shard: ShardId, shard_bytes: u64) -> MemberIndex {
        let room = |&member: &MemberIndex| {
            let others = map.shards_of(member).filter(|&other| other != shard).count();
            i128::from(map.members[member.index()].memory_bytes) - i128::from(shard_bytes) * others as i128
        };
        let present = map.indexes().filter(|member| self.inventories[member.index()].is_some());
        present.max_by_key(room).expect("the coordinator takes part")
    }
}
