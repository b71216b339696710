//! The records that an operator has given up, and the map with which the cluster goes on without them.
//!
//! A stream goes in the order of shard, table and offset. So what a partial replica lacks of a shard is a
//! tail, which the map records in a few bytes. The slots of lost records hold anything, and nothing may
//! look at them.

use super::{Map, Member, Replicas};
use crate::model::ids::{CutNumber, MemberIndex, ShardId, TableId};
use crate::model::metadata::{Cut, Metadata};
use crate::model::table::{Place, Shape};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A slot's place in the order of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Its shard.
    pub shard: ShardId,
    /// Its table.
    pub table: TableId,
    /// Its offset in that table's region.
    pub offset: u64,
}

impl Position {
    /// After every slot.
    pub const END: Position = Position::start_of(ShardId(u16::MAX));

    const fn start_of(shard: ShardId) -> Position {
        Position { shard, table: TableId(0), offset: 0 }
    }
}

/// The lost records of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The first of them. All after it in that shard are lost too, up to the table `until`.
    pub from: Position,
    /// The first table that was created too late to lose anything.
    pub until: TableId,
}

impl Loss {
    #[inline]
    fn covers(&self, slot: Position) -> bool {
        slot.shard == self.from.shard && slot >= self.from && slot.table < self.until
    }

    /// The offset of the first record that it costs this table.
    fn first_in(&self, shape: Shape) -> Option<u64> {
        let Position { shard, table, offset } = self.from;
        let range = shape.shard_range(shard);
        let offset = if shape.table == table { offset.max(range.start) } else { range.start };
        // The last slot of a shard may have no record.
        let is_record = offset < range.end && shape.occupant(offset).1 < shape.record_count;
        (is_record && self.covers(Position { shard, table: shape.table, offset })).then_some(offset)
    }
}

/// How far a member's stream came in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streamed {
    /// The last cut before the epoch.
    pub began: CutNumber,
    /// This table and later ones were created during the epoch, so images bring all of them.
    pub new_tables: TableId,
    /// The first slot that it has not fetched.
    pub reached: Position,
    /// The latest cut that may have been changing a slot as it was fetched, and the first such slot.
    pub passed_over: Option<(CutNumber, Position)>,
}

impl Streamed {
    /// What the member lacks of `shard` after the cut `last`, unless there is no telling.
    fn lacks(&self, shard: ShardId, last: &Cut, last_has_closed: bool) -> Option<Loss> {
        // R13: every cut but the last has closed, so its images have come. Without the last one's, some of
        // its records may be stale.
        let has_all_images = last_has_closed || last.number == self.began || last.advances.is_empty();
        // A slot that was passed over for a cut that died with the sequencer has come in no image either.
        let gap = self.passed_over.filter(|(cut, _)| *cut > last.number).map(|(_, slot)| slot);
        let from = gap.unwrap_or(self.reached).max(Position::start_of(shard));
        let nothing = Position { shard, table: self.new_tables, offset: 0 };
        has_all_images.then_some(Loss { from: from.min(nothing), until: self.new_tables })
    }
}

/// What the members that are left have reported, once they have settled.
#[derive(Debug)]
pub struct Remains<'a> {
    /// Each of them, and its stream if every image that it took is installed.
    pub members: Vec<(&'a Member, Option<Streamed>)>,
    /// The cut that ended the old epoch.
    pub last: &'a Cut,
    pub last_has_closed: bool,
    /// With that cut in it.
    pub metadata: &'a Metadata,
}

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

    /// This map, with a stand-in for each shard that has no complete replica left. That counts as whole, and
    /// whatever it may lack is lost.
    pub(crate) fn salvaged(&self, remains: &Remains) -> Map {
        let left: BTreeMap<MemberIndex, Option<Streamed>> = remains
            .members
            .iter()
            .filter_map(|&(member, stream)| Some((self.index_of(member.id)?, stream)))
            .collect();
        let mut map = self.clone();
        for shard in self.shards_without(|member| left.contains_key(&member)) {
            let everything = Loss { from: Position::start_of(shard), until: remains.metadata.next_table };
            let lacks = |member: &MemberIndex| {
                let stream = left[member];
                stream
                    .and_then(|stream| stream.lacks(shard, remains.last, remains.last_has_closed))
                    .unwrap_or(everything)
            };
            let mut members: Vec<_> = self
                .rebuilding_replicas(shard)
                .iter()
                .copied()
                .filter(|member| left.contains_key(member))
                .collect();
            members.sort_by_key(|member| (Reverse(lacks(member).from), lacks(member).until));
            map.losses.push(members.first().map_or(everything, lacks));
            if members.is_empty() {
                members.extend(map.roomiest(left.keys().copied(), remains.metadata.shard_bytes()));
            }
            map.shards[shard.index()] = Replicas { members: members.into(), whole: 1, leaving: None };
        }
        map.losses.sort_unstable();
        map
    }

    fn roomiest(&self, members: impl Iterator<Item = MemberIndex>, shard_bytes: u64) -> Option<MemberIndex> {
        members.max_by_key(|&member| {
            let used_bytes = i128::from(shard_bytes) * self.shards_of(member).count() as i128;
            i128::from(self.members[member.index()].memory_bytes) - used_bytes
        })
    }
}
