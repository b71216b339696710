//! The log that a node keeps of the shards which it holds, while they have followers or spares, or members may lag (E5).
//!
//! It outlasts the node's time as a holder, and goes only when the sequencer says that nobody needs it (C5).
//!
//! A member that is being replaced may only be cut off, so its log must be kept until its successor has been copied.
//! When room runs short, that log is *condensed*: the edits go. A spare's images lead that member to the same records,
//! and a holder that applied the edits has a better replica itself.

use super::images::Images;
use crate::map::{Floors, Inventory, Position, Stretch};
use crate::model::ids::{CutNumber, ShardId};
use crate::node::context::Role;
use crate::node::store::Tables;
use crate::wire::log::{Chunk, Cursor, Piece};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// What a chunk costs besides its entries.
const CHUNK_OVERHEAD_BYTES: u64 = 64;
/// A longer chunk is sent in parts. It has all that one cut does to some record, which only the writers' load bounds.
const PART_BYTES: usize = 1 << 20;

fn cost_bytes(chunk: &Chunk) -> u64 {
    chunk.bytes.len() as u64 + CHUNK_OVERHEAD_BYTES
}

/// Adds a stretch to earlier ones, as a part of the last if it meets that.
fn join(stretches: &mut Vec<Stretch>, stretch: Stretch) {
    match stretches.last_mut().filter(|last| last.through >= stretch.after) {
        Some(last) => last.through = stretch.through.max(last.through),
        None => stretches.push(stretch),
    }
}

#[derive(Debug, Default)]
struct ShardLog {
    /// In order. A cut that one of them covers, and that has no chunk, did not change the shard.
    stretches: Vec<Stretch>,
    chunks: VecDeque<Chunk>,
    /// The cuts that this node has logged as a spare, in order. Its images cover them, whether or not it has their chunks.
    imaged: Vec<Stretch>,
}

impl ShardLog {
    /// Drops the chunks and stretches up to `floor`, and returns what they cost.
    fn drop_edits(&mut self, floor: CutNumber, is_growing: bool) -> u64 {
        let mut bytes = 0;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.cut <= floor) {
            bytes += cost_bytes(&chunk);
        }
        self.stretches.iter_mut().for_each(|it| it.after = floor.clamp(it.after, it.through));
        let growing = self.stretches.last().copied().filter(|_| is_growing);
        self.stretches.retain(|&stretch| stretch.after < stretch.through || Some(stretch) == growing);
        bytes
    }
}

/// What is to become of a member's present stretches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    GoesOn,
    /// They will reach the last cut.
    Sealed,
    /// E7: they may not.
    Behind,
}

#[derive(Debug, Default)]
pub struct Log {
    shards: BTreeMap<ShardId, ShardLog>,
    /// From each of these cuts, no record changed up to the other.
    unchanged: BTreeMap<CutNumber, CutNumber>,
    pub bytes: u64,
}

impl Log {
    /// Makes sure that each shard which this node now logs has a stretch that ends at the epoch's start.
    pub fn begin(&mut self, role: &Role) {
        let began = role.map.began;
        for &shard in &role.logged {
            let stretches = &mut self.shards.entry(shard).or_default().stretches;
            if stretches.last().is_none_or(|last| last.through != began) {
                stretches.push(Stretch { shard, after: began, through: began, is_condensed: false });
            }
        }
    }

    /// Adds a cut that has just been applied.
    pub fn append(&mut self, role: &Role, cut: CutNumber, chunks: impl Iterator<Item = (ShardId, Chunk)>) {
        for (shard, chunk) in chunks {
            self.bytes += cost_bytes(&chunk);
            self.shards.get_mut(&shard).expect("a logged shard has a log").chunks.push_back(chunk);
        }
        self.extend(role, CutNumber(cut.0 - 1), cut);
    }

    /// E7: adds a stretch that was copied from another holder. It ends no earlier than what this node has logged itself.
    pub fn insert(&mut self, stretch: Stretch, chunks: Vec<Chunk>, has_images: bool) {
        let log = self.shards.entry(stretch.shard).or_default();
        let had = log.stretches.last().map_or(stretch.after, |last| last.through.max(stretch.after));
        for chunk in chunks.into_iter().filter(|chunk| had < chunk.cut && chunk.cut <= stretch.through) {
            self.bytes += cost_bytes(&chunk);
            log.chunks.push_back(chunk);
        }
        join(&mut log.stretches, stretch);
        if has_images {
            join(&mut log.imaged, Stretch { is_condensed: true, ..stretch });
        }
    }

    /// The chunks of a shard's latest stretch that follow the cut `after`, or else the later one with which that begins.
    pub fn latest(
        &self,
        shard: ShardId,
        after: CutNumber,
    ) -> Option<(CutNumber, impl Iterator<Item = &Chunk>)> {
        let log = self.shards.get(&shard)?;
        let after = after.max(log.stretches.last()?.after);
        Some((after, log.chunks.range(log.chunks.partition_point(|chunk| chunk.cut <= after)..)))
    }

    /// Has the log of each shard that this node holds, which ends with the cut `applied`, reach to `cut`.
    pub fn extend(&mut self, role: &Role, applied: CutNumber, cut: CutNumber) {
        for &shard in &role.logged {
            let ShardLog { stretches, imaged, .. } =
                self.shards.get_mut(&shard).expect("a logged shard has a log");
            let last = stretches.last_mut().expect("a logged shard has a stretch");
            let after = std::mem::replace(&mut last.through, cut);
            assert_eq!(after, applied, "a holder logs every cut of its epoch");
            if role.duty(shard).is_spare() {
                join(imaged, Stretch { shard, after, through: cut, is_condensed: true });
            }
        }
    }

    /// Notes that no record changed from one cut to another, which belongs to the log of every shard.
    pub fn note_unchanged(&mut self, cuts: &Range<CutNumber>) {
        if !cuts.is_empty() {
            let through = self.unchanged.entry(cuts.start).or_default();
            *through = cuts.end.max(*through);
        }
    }

    pub fn trim(&mut self, role: &Role, floors: &Floors) {
        self.unchanged.retain(|_, through| *through > floors.lowest());
        self.shards.retain(|&shard, log| {
            let floor = floors.of(shard);
            self.bytes -= log.drop_edits(floor, role.duty(shard).logs);
            log.imaged.retain(|stretch| stretch.through > floor);
            log.imaged.iter_mut().for_each(|stretch| stretch.after = stretch.after.max(floor));
            !log.stretches.is_empty() || !log.imaged.is_empty()
        });
    }

    /// Drops the edits that only members which are being replaced could want.
    pub fn condense(&mut self, role: &Role, floors: &Floors) {
        for &(shard, floor) in &floors.condensable {
            if let Some(log) = self.shards.get_mut(&shard) {
                self.bytes -= log.drop_edits(floor, role.duty(shard).logs);
            }
        }
    }

    /// The same as [`piece`](Self::piece) from `images`, for a follower that takes those.
    pub fn condensed_piece(
        &self,
        (images, tables): (&Images, &Tables),
        cursor: Cursor,
        until: CutNumber,
        room_bytes: &mut u64,
    ) -> Option<Piece> {
        let (Cursor { shard, after, .. }, (table, offset)) = (cursor, cursor.next_image?);
        let imaged = &self.shards.get(&shard)?.imaged;
        let stretch = imaged.iter().find(|stretch| (stretch.after..stretch.through).contains(&after))?;
        let mut piece = Piece { chunks: Vec::new(), images: Vec::new(), end: cursor, is_all: false };
        if *room_bytes > 0 {
            piece.images = images.list(tables, Position { shard, table, offset }, after);
            *room_bytes =
                room_bytes.saturating_sub(piece.images.iter().map(|it| 8 * it.slot.len() as u64).sum());
            match piece.images.last() {
                Some(last) => piece.end.next_image = Some((last.at.table, last.at.offset + 1)),
                None => {
                    piece.end =
                        Cursor { after: stretch.through.min(until).max(after), chunks: 0, bytes: 0, ..cursor }
                }
            }
        }
        Some(piece)
    }

    /// What follows `cursor`, up to the cut `until`. It stops once `room_bytes` are used up.
    pub fn piece(
        &self,
        role: &Role,
        cursor: Cursor,
        until: CutNumber,
        room_bytes: &mut u64,
    ) -> Option<Piece> {
        let Cursor { shard, after, .. } = cursor;
        let log = self.shards.get(&shard);
        let stretches = log.map_or(&[][..], |log| &log.stretches);
        let growing = stretches.last().filter(|_| role.duty(shard).logs);
        let covering = stretches.iter().find(|stretch| (stretch.after..stretch.through).contains(&after));
        let (Some(log), Some(stretch)) = (log, covering.or(growing.filter(|it| it.after <= after))) else {
            let (_, &through) = self.unchanged.range(..=after).rfind(|&(_, &through)| through > after)?;
            let end = Cursor { after: through.min(until).max(after), chunks: 0, bytes: 0, ..cursor };
            return Some(Piece { chunks: Vec::new(), images: Vec::new(), end, is_all: false });
        };
        let through = stretch.through.min(until).max(after);
        let start_of = |cut: CutNumber| log.chunks.partition_point(|chunk| chunk.cut < cut);
        let end = log.chunks.partition_point(|chunk| chunk.cut <= through);
        let first =
            log.chunks.partition_point(|chunk| chunk.cut <= after).saturating_add(cursor.chunks as usize);
        let mut chunks = Vec::new();
        for index in first..end {
            let chunk = &log.chunks[index];
            let mut sent = if index == first { chunk.bytes.len().min(cursor.bytes as usize) } else { 0 };
            if *room_bytes > 0 {
                let part = &chunk.bytes[sent..chunk.bytes.len().min(sent + PART_BYTES)];
                sent += part.len();
                *room_bytes = room_bytes.saturating_sub(part.len() as u64 + CHUNK_OVERHEAD_BYTES);
                chunks.push(Chunk { cut: chunk.cut, bytes: part.to_vec() });
            }
            if sent < chunk.bytes.len() {
                let had = (index - start_of(chunk.cut)) as u32;
                let end =
                    Cursor { after: CutNumber(chunk.cut.0 - 1), chunks: had, bytes: sent as u64, ..cursor };
                return Some(Piece { chunks, images: Vec::new(), end, is_all: false });
            }
        }
        Some(Piece {
            chunks,
            images: Vec::new(),
            end: Cursor { after: through, chunks: 0, bytes: 0, ..cursor },
            is_all: Some(stretch) == growing,
        })
    }

    /// Adds what it has to `inventory`.
    pub fn list(&self, role: &Role, outlook: Outlook, inventory: &mut Inventory) {
        for (&shard, ShardLog { stretches, imaged, .. }) in &self.shards {
            // While the epoch goes on, nobody asks for what is kept only in case a holder is left out (E5).
            if outlook == Outlook::GoesOn
                && !role.map.placement(shard).is_logged()
                && stretches.first().is_some_and(|it| it.after >= role.map.began)
            {
                continue;
            }
            let has_edits = |it: &Stretch| {
                stretches.iter().any(|kept| kept.after <= it.after && it.through <= kept.through)
            };
            inventory.log.extend(imaged.iter().filter(|it| !has_edits(it)));
            inventory.log.extend(stretches);
            let grows = role.duty(shard).logs && outlook != Outlook::Behind;
            if let Some(growing) = inventory.log.last_mut().filter(|_| grows) {
                growing.through = CutNumber::END;
            }
        }
        inventory.unchanged.extend(self.unchanged.iter().map(|(&after, &through)| after..through));
    }

    pub fn chunks(&self, shard: ShardId) -> impl Iterator<Item = &Chunk> {
        self.shards.get(&shard).into_iter().flat_map(|log| &log.chunks)
    }
}
