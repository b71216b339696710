//! One replica that is not in step with the cuts, and how much it has.

use super::search::Search;
use crate::Time;
use crate::map::{Base, CopyReport, Position};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::node::store::{Store, Tables};
use crate::wire::log::{Chunk, Cursor, Piece};
use std::collections::BTreeMap;
use std::ops::Range;

pub type Followers = BTreeMap<ShardId, Follower>;

#[derive(Clone, Debug)]
pub struct Follower {
    pub base: Base,
    /// Every record that it has is at least as new as this cut. Some may be newer.
    pub applied: CutNumber,
    /// C7: it has the versions of the snapshots pinned at this cut or later. A copy vouches for none until it has
    /// served, and has [`CutNumber::END`] here.
    pub since: CutNumber,
    /// If it is copying over a complete base, every record is still at least as new as this cut. Should the serving
    /// replicas crash meanwhile, a spare's images may bring that up to date.
    pub old_base: Option<CutNumber>,
    /// If its copy is resting, the cut up to which the slots that it has are being brought meanwhile.
    pub interlude: Option<CutNumber>,
    pub search: Search,
}

impl Follower {
    pub fn complete(applied: CutNumber) -> Follower {
        Follower {
            base: Base::Complete,
            applied,
            since: CutNumber::END,
            old_base: None,
            interlude: None,
            search: Search::default(),
        }
    }

    /// One that has copied nothing. If there are no tables, that is all that there is.
    pub fn empty(shard: ShardId, metadata: &Metadata, tables: &Tables) -> Follower {
        let base = if metadata.tables.is_empty() && tables.stores.is_empty() {
            Base::Complete
        } else {
            Base::Partial { reached: Position::start_of(shard), new_tables: metadata.next_table }
        };
        Follower { base, ..Follower::complete(metadata.cut) }
    }

    /// Starts its copy from the beginning, as of the last cut.
    pub fn copy_afresh(&mut self, shard: ShardId, metadata: &Metadata, tables: &Tables) {
        let old_base = if self.base == Base::Complete { Some(self.applied) } else { self.old_base };
        *self = Follower { old_base, ..Follower::empty(shard, metadata, tables) };
    }

    #[must_use]
    pub fn in_new_epoch(self) -> Follower {
        Follower { interlude: None, search: Search::default(), ..self }
    }

    pub fn has_yet_to_begin(&self) -> bool {
        matches!(self.base, Base::Partial { reached, .. } if reached == Position::start_of(reached.shard))
    }

    /// Whether it takes the log now.
    pub fn replays(&self) -> bool {
        self.base == Base::Complete || self.interlude.is_some()
    }

    /// Has a copy that is under way replay the log up to `cut`. It must take no slots until that is over.
    /// Returns whether there is anything to replay.
    pub fn begin_interlude(&mut self, cut: CutNumber) -> bool {
        let is_behind = self.base != Base::Complete && !self.has_yet_to_begin() && self.applied < cut;
        self.interlude = is_behind.then_some(cut);
        is_behind
    }

    /// Ends its interlude if that has reached its cut, or if the log does not come. Returns whether it goes on.
    pub fn pursue_interlude(&mut self, now: Time) -> bool {
        if self.interlude.take_if(|cut| self.applied >= *cut || self.search.is_stalled(now)).is_some() {
            // What it has had of a further cut has passed over the slots that are copied next.
            self.search = Search::default();
        }
        self.interlude.is_some()
    }

    /// What it would ask of `member`.
    pub fn cursor(&self, shard: ShardId, member: MemberIndex) -> Option<Cursor> {
        let (chunks, bytes) = self.search.sent_by(member);
        let next_image = self.search.next_image_from(member);
        self.replays().then_some(Cursor { shard, after: self.applied, chunks, bytes, next_image })
    }

    /// Takes the piece that follows its cursor at `member`, and returns the chunks that are now whole.
    pub fn take(&mut self, now: Time, member: MemberIndex, piece: Piece) -> Vec<Chunk> {
        let Piece { mut chunks, end, is_all, .. } = piece;
        let mut begun = self.search.take_begun(member);
        if let Some(first) = chunks.first_mut().filter(|_| !begun.is_empty()) {
            begun.append(&mut first.bytes);
            first.bytes = std::mem::take(&mut begun);
        }
        if end.after > self.applied {
            self.applied = end.after;
            self.search.move_on();
            begun.clear();
        }
        let begun = chunks.pop_if(|_| end.bytes > 0).map_or(begun, |last| last.bytes);
        self.search.on_piece(now, member, (end.chunks, begun), is_all);
        chunks
    }

    /// What it has yet to copy of each table, in order.
    pub fn uncopied<'a>(
        &self,
        tables: &'a Tables,
    ) -> impl Iterator<Item = (&'a Store, Range<u64>)> + use<'a> {
        let base = self.base;
        let of_each_table = tables.stores.iter().filter_map(move |store| {
            let (Base::Partial { reached, new_tables }, table) = (base, store.shape.table) else {
                return None;
            };
            // What a table gains once the copy has passed it begins as zeros, and the log has every change to that.
            let runs =
                store.shape.runs_from(reached.shard, if table == reached.table { reached.offset } else { 0 });
            (reached.table..new_tables).contains(&table).then(|| runs.map(move |run| (store, run)))
        });
        of_each_table.flatten()
    }

    pub fn report(&self, shard: ShardId) -> CopyReport {
        let Follower { base, applied, since, old_base, .. } = *self;
        let is_caught_up = base == Base::Complete && self.search.is_caught_up();
        CopyReport { shard, base, applied, since, is_caught_up, old_base }
    }
}
