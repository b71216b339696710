//! The map with which the cluster goes on after an operator has given records up, and which records those are.

use super::arrangement::{Map, Member, Placement, Standing};
use super::configuration::StandIn;
use super::loss::{Loss, Position};
use super::survey::{Base, Survey};
use crate::model::ids::{CutNumber, Epoch, MemberIndex, NodeId, ShardId};
use crate::model::metadata::Metadata;
use crate::model::rescued::{Rescued, SlotId};
use crate::model::table::{Place, Shape};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// What is left of a stranded shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remains {
    /// Who stands in for a serving replica.
    pub member: MemberIndex,
    /// Its id, since the place of a newcomer may be another's the next time.
    pub node: NodeId,
    /// With what.
    pub stand_in: StandIn,
    /// What that lacks.
    pub loss: Loss,
    /// The log is unbroken from this cut on, so an image that is no older can be brought up to date.
    pub logged_after: CutNumber,
}

/// Which records are lost: the tails that a map lists, but for those that the metadata of its epoch names as rescued.
#[derive(Clone, Copy, Debug)]
pub struct Losses<'a> {
    tails: &'a [Loss],
    rescued: &'a Rescued,
}

impl<'a> Losses<'a> {
    pub(crate) fn new(tails: &'a [Loss], rescued: &'a Rescued) -> Losses<'a> {
        Losses { tails, rescued }
    }

    /// Whether a record has been given up.
    #[inline]
    pub fn is_lost(&self, Place { shard, table, offset, .. }: Place) -> bool {
        self.is_in_a_tail(Position { shard, table, offset }) && !self.rescued.contains((table, offset))
    }

    fn is_in_a_tail(&self, at: Position) -> bool {
        self.losses_of(at.shard).any(|loss| loss.covers(at))
    }

    /// Whether a table has lost any record.
    pub fn affect(&self, shape: Shape) -> bool {
        !self.lost_tails(shape).is_empty()
    }

    /// The offset of the first record that a loss has cost a table.
    fn first_lost(&self, loss: Loss, shape: Shape) -> Option<u64> {
        let (first, shard) = (loss.first_in(shape)?, loss.from.shard);
        let mut tail = shape.runs_from(shard, first).flat_map(|run| run.step_by(shape.slot_bytes() as usize));
        let mut rescued = self.rescued_from(shape, shard, first);
        let offset = tail.find(|&offset| rescued.next() != Some((shape.table, offset)))?;
        Loss { from: Position { shard, table: shape.table, offset }, ..loss }.first_in(shape)
    }

    /// The rescued records of one shard of a table, from an offset on.
    fn rescued_from(&self, shape: Shape, shard: ShardId, offset: u64) -> impl Iterator<Item = SlotId> {
        shape.runs_from(shard, offset).flat_map(move |run| self.rescued.within(shape.table, run))
    }

    /// For each shard in which a table has lost a tail, the offset of its first record. All later ones are lost too, unless
    /// they were rescued.
    pub fn lost_tails(&self, shape: Shape) -> BTreeMap<ShardId, u64> {
        let mut tails = BTreeMap::new();
        for (shard, first) in
            self.tails.iter().filter_map(|&loss| Some((loss.from.shard, self.first_lost(loss, shape)?)))
        {
            // Of several losses of one shard, the one that begins first comes first.
            tails.entry(shard).or_insert(first);
        }
        tails
    }

    /// How many records a table has lost.
    pub fn lost_count(&self, shape: Shape) -> u64 {
        let in_shard = |(shard, first): (ShardId, u64)| {
            let ends_empty = shape.occupant(shape.offset_of(shard, shape.rows() - 1)).1 >= shape.record_count;
            let rescued = self.rescued_from(shape, shard, first).count() as u64;
            (shape.rows() - shape.row_from(shard, first)).saturating_sub(rescued + u64::from(ends_empty))
        };
        self.lost_tails(shape).into_iter().map(in_shard).sum()
    }

    /// The ids of a table's lost records, in rising order.
    pub fn lost_ids(&self, shape: Shape) -> impl Iterator<Item = u64> + use<> {
        let (tails, rescued) = (self.lost_tails(shape), self.rescued.clone());
        let rows = if self.affect(shape) { shape.rows() } else { 0 };
        (0..rows).flat_map(move |row| {
            let slots = tails.iter().map(|(&shard, &first)| (shape.offset_of(shard, row), first));
            let lost =
                slots.filter(|&(offset, first)| offset >= first && !rescued.contains((shape.table, offset)));
            let mut ids: Vec<_> = lost.map(|(offset, _)| shape.occupant(offset).1).collect();
            ids.retain(|&id| id < shape.record_count);
            ids.sort_unstable();
            ids
        })
    }

    fn losses_of(&self, shard: ShardId) -> impl Iterator<Item = &'a Loss> + use<'a> {
        let later = &self.tails[self.tails.partition_point(|loss| loss.from.shard < shard)..];
        later.iter().take_while(move |loss| loss.from.shard == shard)
    }
}

impl Map {
    /// Its losses, given the records that are `rescued` in its epoch.
    #[inline]
    pub fn losses_but<'a>(&'a self, rescued: &'a Rescued) -> Losses<'a> {
        Losses::new(&self.losses, rescued)
    }

    /// Forgets the losses that cost no table of `metadata` a record, but for those that are `rescued`.
    pub(crate) fn forget_idle_losses(&mut self, metadata: &Metadata, rescued: &Rescued) {
        let losses = self.losses_but(rescued);
        let costs =
            |&loss: &Loss| metadata.tables.values().any(|it| losses.first_lost(loss, it.shape).is_some());
        self.losses = self.losses.iter().copied().filter(costs).collect();
    }

    /// Gives up all that these shards have of the tables in `metadata`. Returns the records that still count as rescued.
    pub(crate) fn give_up_shards(&mut self, shards: &[ShardId], metadata: &Metadata) -> Rescued {
        let new = Vec::from_iter(shards.iter().map(|&shard| Loss::of_all(shard, metadata.next_table)));
        self.losses.extend(&new);
        self.losses.sort_unstable();
        self.name_rescued(&new, Vec::new(), metadata, self.epoch)
    }

    /// The records that count as rescued in this map, to which the `new` losses have been added. Of those it
    /// is these `slots` and no others, even if they once were. A loss that they make up for is forgotten.
    pub(crate) fn name_rescued(
        &mut self,
        new: &[Loss],
        mut slots: Vec<SlotId>,
        metadata: &Metadata,
        epoch: Epoch,
    ) -> Rescued {
        let is_lost_now = |at: Position| new.iter().any(|it| it.covers(at));
        let stays = |&slot: &SlotId| position_of(slot, metadata).is_some_and(|at| !is_lost_now(at));
        slots.extend(metadata.rescued.all().filter(stays));
        // They come in long rising runs, which this sort only has to merge.
        slots.sort();
        slots.dedup();
        let all = Rescued::new(self.cluster, epoch, &slots);
        self.forget_idle_losses(metadata, &all);
        let losses = self.losses_but(&all);
        let is_in_a_tail = |slot| position_of(slot, metadata).map(|at| losses.is_in_a_tail(at));
        slots.retain(|&slot| is_in_a_tail(slot) == Some(true));
        Rescued::new(self.cluster, epoch, &slots)
    }
}

/// Where a slot is, if it has a record.
fn position_of((table, offset): SlotId, metadata: &Metadata) -> Option<Position> {
    let shape =
        metadata.tables.get(&table).map(|entry| entry.shape).filter(|it| offset < it.reserved_bytes())?;
    let (shard, id) = shape.occupant(offset);
    (id < shape.record_count && shape.place(id).offset == offset).then_some(Position { shard, table, offset })
}

impl Survey<'_> {
    /// The map as it would be if each stranded shard had a stand-in for a serving replica, with all that this may
    /// lack recorded as lost. `metadata` has the last cut in it. Those `newcomers` that stand in are added to its members.
    pub(crate) fn salvage(&self, metadata: &Metadata, newcomers: &[&Member]) -> (Map, Vec<Remains>) {
        let (mut map, mut remains) = (self.map.clone(), Vec::new());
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
                        let everything = Loss::of_all(shard, metadata.next_table);
                        let roomiest = self.roomiest(&mut map, newcomers, shard, metadata.shard_bytes());
                        (everything, roomiest, StandIn::Empty)
                    }
                };
            let Placement { mut followers, keepers, .. } = self.map.placement(shard).clone();
            followers.retain(|follower| follower.member != member);
            let (holders, since) = ([member][..].into(), [self.last][..].into());
            map.shards[shard.index()] = Placement { holders, since, followers, leaving: None, keepers };
            map.sequencer_rank = if shard == map.witness_shard { 0 } else { map.sequencer_rank };
            map.losses.push(loss);
            let node = map.members[member.index()].id;
            remains.push(Remains { member, node, stand_in, loss, logged_after: self.logged_after(shard) });
        }
        map.losses.sort_unstable();
        (map, remains)
    }

    /// No node can join while no map can open. So if no member has room, a newcomer with more is made one here.
    fn roomiest(
        &self,
        map: &mut Map,
        newcomers: &[&Member],
        shard: ShardId,
        shard_bytes: u64,
    ) -> MemberIndex {
        let room = |&member: &MemberIndex| {
            let others = map.shards_of(member).filter(|&other| other != shard).count();
            i128::from(map.members[member.index()].memory_bytes) - i128::from(shard_bytes) * others as i128
        };
        let present =
            map.indexes().filter(|member| self.inventories.get(member.index()).is_none_or(Option::is_some));
        let member = present.max_by_key(room).expect("the coordinator takes part");
        let outside = newcomers.iter().filter(|it| map.index_of(it.id).is_none());
        let is_better = |it: &&&Member| room(&member) < i128::from(shard_bytes.min(it.memory_bytes));
        let Some(&newcomer) = outside.max_by_key(|it| it.memory_bytes).filter(is_better) else {
            return member;
        };
        map.members.push(newcomer.clone());
        map.standings.push(Standing::default());
        MemberIndex(map.members.len() as u16 - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::metadata::Event;
    use crate::model::schema::{Schema, Type};
    use crate::model::table::{TableEntry, TableSpec};

    /// Their names take 13 MiB.
    #[test]
    fn eight_million_scattered_records_of_two_billion_are_all_rescued() {
        let (address, machine) = (([10, 0, 0, 1], 7).into(), "a".into());
        let member = Member {
            id: NodeId(1),
            address,
            machine,
            pid: 2,
            network: 0,
            memory_bytes: 0,
            draining: false,
            waits_for_all: false,
            keeps_log: false,
        };
        let (mut map, mut metadata) = (Map::first(1, Epoch(1), vec![member]), Metadata::new(1));
        let (table, record_count) = (metadata.next_table, 2_000_000_000);
        let shape = Shape::new(table, 8, map.shard_bits(), record_count);
        let schema = Schema::new().plain("value", Type::U64);
        let spec = TableSpec { name: "t".into(), schema, record_count, nonce: 0 };
        metadata.record(&Event::Create(TableEntry { spec, shape, since: CutNumber(0) }.into()));
        let everything = |shard| Loss { from: Position::start_of(shard), until: metadata.next_table };
        map.losses = map.shard_ids().map(everything).collect();

        let mut random = fastrand::Rng::with_seed(1);
        let slots = Vec::from_iter((0..8_000_000).map(|run| (table, 64 * (200 * run + random.u64(..200)))));
        let rescued = map.name_rescued(&[], slots.clone(), &metadata, Epoch(2));
        assert_eq!(map.losses_but(&rescued).lost_count(shape), record_count - slots.len() as u64);
        assert!(rescued.all().eq(slots));
    }
}
