//! One replica that is not in step with the cuts: how much it has, and whom it asks for the rest.

use crate::Time;
use crate::map::{Base, CopyReport, Position};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::metadata::Metadata;
use crate::node::store::{Store, Tables};
use std::collections::BTreeMap;
use std::ops::Range;

pub type Followers = BTreeMap<ShardId, Follower>;

/// A follower's search among the members for the next part of its log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Search {
    /// How many members it has passed over in this round.
    pub passed: usize,
    /// How many chunks of the next cut the present one has sent.
    pub chunks: u32,
    /// Whether one that it passed over may have the log after all.
    pub is_in_doubt: bool,
    /// Whether, in the last round, all said that they lack it.
    pub has_failed: bool,
    /// Whether the present one has sent anything.
    pub has_found: bool,
    /// When it last reached the end of the log, unless it has been behind for long since.
    pub caught_up_at: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
pub struct Follower {
    pub base: Base,
    /// Every record that it has is at least as new as this cut. Some may be newer.
    pub applied: CutNumber,
    pub search: Search,
}

impl Follower {
    pub fn complete(applied: CutNumber) -> Follower {
        Follower { base: Base::Complete, applied, search: Search::default() }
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

    #[must_use]
    pub fn in_new_epoch(self) -> Follower {
        Follower { search: Search::default(), ..self }
    }

    pub fn has_yet_to_begin(&self) -> bool {
        matches!(self.base, Base::Partial { reached, .. } if reached == Position::start_of(reached.shard))
    }

    /// Whether no log leads on from its base, so that this is of no use.
    pub fn is_cut_off(&self) -> bool {
        self.search.has_failed
    }

    /// What it has yet to copy of each table, in order.
    pub fn uncopied<'a>(
        &self,
        tables: &'a Tables,
    ) -> impl Iterator<Item = (&'a Store, Range<u64>)> + use<'a> {
        let base = self.base;
        tables.stores.iter().filter_map(move |store| {
            let (Base::Partial { reached, new_tables }, table) = (base, store.shape.table) else {
                return None;
            };
            let all = store.shape.shard_range(reached.shard);
            let range = if table == reached.table { reached.offset..all.end } else { all };
            ((reached.table..new_tables).contains(&table) && !range.is_empty()).then_some((store, range))
        })
    }

    pub fn report(&self, shard: ShardId) -> CopyReport {
        CopyReport {
            shard,
            base: self.base,
            applied: self.applied,
            is_caught_up: self.search.caught_up_at.is_some(),
        }
    }
}
