//! Writes a base for each whole replica that has no chain, and renews the oldest when the log has grown long (P3).
//!
//! The node copies a small piece at a time, between two cuts. So each piece is the state after one cut, no slot is torn,
//! and the queue has pieces and chunks in the order in which they happened.

use super::progress::{Progress, Scan};
use super::{Feed, SYNC_INTERVAL, Tip};
use crate::Time;
use crate::map::Map;
use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::metadata::Metadata;
use crate::model::reach::CATALOG;
use crate::model::table::Shape;
use crate::redo::catalog::Catalog;
use crate::redo::format::Kind;
use crate::redo::pieces;
use farline_verbs::Region;
use std::collections::BTreeMap;
use std::time::Duration;

/// The node has at least this long for its other work between two pieces.
const PIECE_INTERVAL: Duration = Duration::from_millis(1);
/// P21: while updates wait for the bases, it copies so many pieces at a time.
const MENDING_PIECES: u64 = 16;
/// A renewal copies at most so many bytes for each of the log, so that it takes no more than a share of the disk.
const RENEWAL_PACE: u64 = 4;
/// P3: bases that are due copy at least so many, while half of the queue is free. Otherwise the log would outgrow its room.
const KEEPING_PACE: u64 = 2;

/// A member, between two cuts.
pub struct Source<'a> {
    pub map: &'a Map,
    pub metadata: &'a Metadata,
    /// The shards of which it has a whole replica, with the metadata's tables.
    pub served: &'a [ShardId],
    /// If it trails, the cut to which each of those has come. Some of their slots may be ahead of that.
    pub trailing: Option<&'a BTreeMap<ShardId, CutNumber>>,
    /// The memory of one of the metadata's tables.
    pub region: &'a dyn Fn(TableId) -> &'a Region,
}

impl Source<'_> {
    fn cut_of(&self, shard: ShardId) -> CutNumber {
        self.trailing.map_or(self.metadata.cut, |cuts| cuts[&shard])
    }

    fn is_mending(&self) -> bool {
        self.trailing.is_none() && self.metadata.is_mending
    }
}

impl Feed {
    /// Takes what only a serving member knows, if it is one, and writes some more of the bases. Returns when to come again at the latest.
    pub(crate) fn observe(&mut self, now: Time, source: &Source) -> Time {
        self.now = now;
        if source.trailing.is_none() {
            self.follow_catalog(source);
            self.want(source.metadata.last_change);
        }
        if now >= self.bases.next_turn {
            self.table_bytes = source.metadata.shard_bytes().saturating_mul(source.served.len() as u64);
            let has_more = self.may_begin() && self.write_bases(source);
            self.bases.turn_at_bytes = self.log_bytes;
            // P21: no update needs the disk meanwhile, so it is kept busy.
            if source.is_mending() && 2 * self.bases.unsent_bytes >= self.sizes.window_bytes {
                self.send();
            }
            self.bases.next_turn = now + if has_more { PIECE_INTERVAL } else { SYNC_INTERVAL };
        }
        // The node's ticks are enough for all but the next piece.
        if self.bases.next_turn <= now + PIECE_INTERVAL { self.bases.next_turn } else { Time::MAX }
    }

    fn follow_catalog(&mut self, &Source { map, metadata, .. }: &Source) {
        let (Some(&Tip { through, .. }), (old, epoch)) = (self.tips.get(&CATALOG), &self.catalog) else {
            return;
        };
        if (old.facts.table_changes, *epoch) != (metadata.table_changes, map.epoch) {
            let new = Catalog::of(map, metadata);
            if new != *old && metadata.cut == through.next() {
                self.log(CATALOG, metadata.cut, &new.change_from(old));
                self.want(metadata.cut);
            } else if new != *old {
                // It has not seen in which of the cuts between them that happened.
                self.end(CATALOG);
                self.bases.next_turn = Time::ZERO;
            }
            self.catalog = (new, map.epoch);
        }
        self.advance(CATALOG, through, metadata.cut);
    }

    /// Copies about one piece's worth, or what it takes to keep up with the log. Returns whether to come again soon.
    fn write_bases(&mut self, source: &Source) -> bool {
        if let Some(scan) = self.bases.scan.filter(|scan| !source.served.contains(&scan.shard)) {
            self.end(scan.shard);
        }
        let pieces = if source.is_mending() { MENDING_PIECES } else { 1 };
        // No turn makes up for earlier ones, so it holds the node up for about as long as its log has.
        let recent_bytes = self.bases.scan.map_or(0, |_| self.log_bytes - self.bases.turn_at_bytes);
        let owed_bytes = self.owed_bytes().min(KEEPING_PACE * recent_bytes);
        let mut room_bytes = owed_bytes.max(pieces * self.sizes.piece_bytes);
        // The catalog is small, and nothing is covered without it.
        if !self.tips.contains_key(&CATALOG) {
            self.write_catalog(source);
        }
        while room_bytes > 0 {
            let Some(mut scan) = self.bases.scan.take().or_else(|| self.begin_next(source)) else {
                self.bases.copied_bytes = 0;
                return false;
            };
            // A renewal waits for more log, which may never come. So no first base waits behind one.
            let is_ahead = self.bases.copied_bytes
                > RENEWAL_PACE * (self.log_bytes - self.bases.due_at_bytes)
                && self.has_every_base(source);
            let is_pressed = self.owed_bytes() > 0 && self.queue.bytes() < self.sizes.queue_bytes / 2;
            let is_busy = !is_pressed
                && self.queue.waiting_bytes.max(self.bases.unsent_bytes) >= self.sizes.window_bytes;
            let cut = source.cut_of(scan.shard);
            match source.metadata.tables.range(scan.table..).next() {
                None => self.end_base(scan.shard, cut, scan.began_at_bytes),
                Some((&table, entry)) if !is_busy && !is_ahead => {
                    let most_bytes = room_bytes.min(self.sizes.piece_bytes);
                    let bytes =
                        self.copy(source, (entry.shape, (source.region)(table)), &mut scan, most_bytes);
                    self.bases.scan = Some(scan);
                    room_bytes = bytes.map_or(0, |bytes| room_bytes.saturating_sub(bytes));
                }
                Some(_) => {
                    self.bases.scan = Some(scan);
                    return is_busy;
                }
            }
        }
        true
    }

    /// How far the bases that are under way have fallen behind the log.
    fn owed_bytes(&self) -> u64 {
        let Progress { copied_bytes, due_at_bytes, .. } = self.bases;
        (KEEPING_PACE * (self.log_bytes - due_at_bytes)).saturating_sub(copied_bytes)
    }

    /// Begins the base that is most due, if any is.
    fn begin_next(&mut self, source: &Source) -> Option<Scan> {
        let limit = self.renewal_bytes();
        let is_due = |feed: &Feed, shard| feed.based_at(shard).is_none_or(|at| feed.log_bytes - at > limit);
        if is_due(self, CATALOG) {
            self.write_catalog(source);
        }
        if self.bases.whole_after.is_none() && self.has_every_base(source) {
            // The writer hears of it with the next parcel, so there must be one.
            if !self.queue.has_unsent() {
                self.write_catalog(source);
            }
            self.bases.whole_after = Some(self.queue.sent + 1);
            self.bases.copied_bytes = 0;
        }
        let oldest = source.served.iter().copied().min_by_key(|&shard| self.based_at(shard));
        let shard = oldest.filter(|&shard| is_due(self, shard))?;
        if self.bases.copied_bytes == 0 {
            self.bases.due_at_bytes = self.log_bytes;
        }
        self.begin_base(shard, source.cut_of(shard));
        Some(Scan { shard, table: TableId(0), row: 0, began_at_bytes: self.log_bytes })
    }

    fn based_at(&self, shard: ShardId) -> Option<u64> {
        self.tips.get(&shard)?.based_at_bytes
    }

    fn has_every_base(&self, source: &Source) -> bool {
        source.served.iter().all(|&shard| self.based_at(shard).is_some())
    }

    /// Copies what follows in one table, and returns how much it has passed, unless it must wait.
    fn copy(
        &mut self,
        source: &Source,
        table: (Shape, &Region),
        scan: &mut Scan,
        room_bytes: u64,
    ) -> Option<u64> {
        let cut = source.cut_of(scan.shard);
        let (shape, row) = (table.0, if table.0.table == scan.table { scan.row } else { 0 });
        let run = shape.runs(scan.shard, row).next().unwrap_or_default();
        let bytes = (run.end - run.start).min(room_bytes.next_multiple_of(shape.slot_bytes()));
        // A piece is the state after one cut, and a follower may have replayed a part of the next.
        if source.trailing.is_some() && pieces::has_later(cut, table, run.start..run.start + bytes) {
            return None;
        }
        let mut piece = std::mem::take(&mut self.bases.piece);
        piece.clear();
        if pieces::pack(&mut piece, cut, table, run.start..run.start + bytes) {
            self.bases.unsent_bytes += self.push(scan.shard, cut, Kind::Piece(&piece)) as usize;
        }
        self.bases.piece = piece;
        let row = row + bytes / shape.slot_bytes();
        (scan.table, scan.row) =
            if row < shape.rows() { (shape.table, row) } else { (shape.table.next(), 0) };
        self.bases.copied_bytes += bytes;
        Some(bytes)
    }

    fn write_catalog(&mut self, &Source { map, metadata, trailing, .. }: &Source) {
        // A member that trails does not follow the catalog, and an open chain would keep every later file.
        if trailing.is_some() {
            return self.end(CATALOG);
        }
        self.catalog = (Catalog::of(map, metadata), map.epoch);
        self.begin_base(CATALOG, metadata.cut);
        self.push(CATALOG, metadata.cut, Kind::Piece(&self.catalog.0.change_from(&Catalog::default())));
        self.end_base(CATALOG, metadata.cut, self.log_bytes);
    }

    fn begin_base(&mut self, shard: ShardId, cut: CutNumber) {
        self.advance(shard, cut, cut);
        self.tips.entry(shard).or_insert(Tip { through: cut, spanned: cut, based_at_bytes: None });
        self.push(shard, cut, Kind::Begin);
    }

    fn end_base(&mut self, shard: ShardId, cut: CutNumber, began_at_bytes: u64) {
        self.push(shard, cut, Kind::End);
        self.tips.entry(shard).and_modify(|tip| tip.based_at_bytes = Some(began_at_bytes));
    }
}
