//! The memory that rescued records take on their stand-ins.
//!
//! A stand-in that begins with nothing may have no room for its whole shard, and needs none for the lost records. But
//! clients READ a record at a fixed offset, so each page that has a rescued one must be backed.

use crate::map::{Map, Remains};
use crate::model::ids::{MemberIndex, ShardId, TableId};
use crate::wire::log::Image;
use std::collections::{BTreeMap, BTreeSet};

const PAGE_BYTES: u64 = 4096;

#[derive(Debug, Default)]
pub struct Footprint {
    pages: BTreeMap<ShardId, BTreeSet<(TableId, u64)>>,
}

impl Footprint {
    pub fn add(&mut self, Image { at, slot, .. }: &Image) {
        let pages = at.offset / PAGE_BYTES..(at.offset + 8 * slot.len() as u64).div_ceil(PAGE_BYTES);
        self.pages.entry(at.shard).or_default().extend(pages.map(|page| (at.table, page)));
    }

    /// Why a `member` of the `salvaged` map cannot take its pages beside the replicas that it had in the `old` one.
    pub fn shortage(
        &self,
        member: MemberIndex,
        remains: &[Remains],
        (old, salvaged): (&Map, &Map),
        shard_bytes: u64,
    ) -> Option<String> {
        let had = Vec::from_iter(old.shards_of(member));
        let shards = remains.iter().filter(|it| it.member == member).map(|it| it.loss.from.shard);
        let pages = shards.filter(|shard| !had.contains(shard)).filter_map(|shard| self.pages.get(&shard));
        let needed_bytes: u64 = pages.map(|pages| shard_bytes.min(PAGE_BYTES * pages.len() as u64)).sum();
        let memory_bytes = salvaged.members[member.index()].memory_bytes;
        (needed_bytes > memory_bytes.saturating_sub(shard_bytes.saturating_mul(had.len() as u64))).then(|| {
            format!(
                "no node has room for the records that would be rescued, so nothing was given up: start a node with \
                 a --memory of {} MiB or more, and salvage again",
                shard_bytes.saturating_mul(remains.len() as u64).div_ceil(1 << 20)
            )
        })
    }
}
