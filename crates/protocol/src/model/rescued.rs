//! The records that a salvage has rescued from the tails that it gave up, since some spare had them whole (C8).
//!
//! Every active member and every client has their names, so that each can tell by itself whether a record is lost. There
//! may be any number of them. So the metadata and the descriptions only say which *edition* they mean, and whoever lacks
//! that gathers it once, a few *pages* at a time.
//!
//! A page stays packed in memory: each distance from the record before is in Elias's gamma code. A record then takes about
//! one bit among close neighbours, and thirteen where one in a hundred is rescued.

use crate::model::ids::{Epoch, TableId};
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// A table, and a slot's offset in its region.
pub type SlotId = (TableId, u64);

/// Looking for one record unpacks up to so many.
const PAGE_RECORDS: usize = 256;
/// That is about 200 KiB where one record in a hundred is rescued, and never 2 MiB.
pub(crate) const MESSAGE_PAGES: usize = 512;

/// Stands for the names that one salvage has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// The cluster.
    pub cluster: u64,
    /// The epoch that was proposed for the salvage.
    pub epoch: Epoch,
    /// How many pages they fill.
    pub pages: u64,
}

/// The names of some records of one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    first: SlotId,
    /// Every distance is a multiple of this.
    stride_bytes: u64,
    #[serde(with = "serde_bytes")]
    distances: Box<[u8]>,
}

impl Page {
    fn new(slots: &[SlotId]) -> Page {
        let distances = || slots.windows(2).map(|pair| pair[1].1 - pair[0].1);
        let stride_bytes = distances().reduce(common_divisor).unwrap_or(LINE_BYTES);
        let distances = pack(distances().map(|distance| distance / stride_bytes));
        Page { first: slots[0], stride_bytes, distances }
    }

    fn slots(&self) -> impl Iterator<Item = SlotId> {
        let mut distances = unpack(&self.distances);
        std::iter::successors(Some(self.first), move |&(table, offset)| {
            Some((table, offset.checked_add(distances.next()?.checked_mul(self.stride_bytes)?)?))
        })
    }
}

/// A set of records, which is cheap to clone. A message has only its edition, so one that has been decoded is of no use
/// until it has been [completed](Self::complete_from).
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescued {
    edition: Edition,
    /// In rising order.
    #[serde(skip)]
    pages: Arc<Vec<Page>>,
}

impl Rescued {
    /// The edition of a salvage in `epoch`. The `slots` must be rising.
    pub(crate) fn new(cluster: u64, epoch: Epoch, slots: &[SlotId]) -> Rescued {
        assert!(slots.is_sorted_by(|one, next| one < next), "the names of records rise");
        let of_tables = slots.chunk_by(|one, other| one.0 == other.0);
        let pages = Vec::from_iter(of_tables.flat_map(|it| it.chunks(PAGE_RECORDS)).map(Page::new));
        Rescued { edition: Edition { cluster, epoch, pages: pages.len() as u64 }, pages: pages.into() }
    }

    /// One that has yet to [gather](Self::gather) its pages.
    pub(crate) fn awaiting(edition: Edition) -> Rescued {
        Rescued { edition, pages: Arc::default() }
    }

    /// Which names these are.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    pub(crate) fn pages(&self) -> &[Page] {
        &self.pages
    }

    pub(crate) fn pages_held(&self) -> u64 {
        self.pages.len() as u64
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.pages_held() == self.edition.pages
    }

    /// Takes the pages of `other`, if that has all of this edition. Returns whether it is then complete.
    pub(crate) fn complete_from(&mut self, other: &Rescued) -> bool {
        if other.edition == self.edition && other.is_complete() {
            self.clone_from(other);
        }
        self.is_complete()
    }

    /// The pages from the `first` on that go in one message.
    pub(crate) fn pages_from(&self, first: u64) -> Vec<Page> {
        self.pages.iter().skip(first as usize).take(MESSAGE_PAGES).cloned().collect()
    }

    /// Adds such pages if they are the next, and returns whether they were.
    pub(crate) fn gather(&mut self, first: u64, pages: Vec<Page>) -> bool {
        let all = self.pages.last().into_iter().chain(&pages);
        let is_rising = all.flat_map(Page::slots).is_sorted_by(|one, next| one < next);
        let fits = first == self.pages_held()
            && (1..=self.edition.pages - first).contains(&(pages.len() as u64))
            && pages.iter().all(|page| page.stride_bytes > 0)
            && is_rising;
        if fits {
            Arc::make_mut(&mut self.pages).extend(pages);
        }
        fits
    }

    /// All the rescued ones, in rising order. Some may be of tables that have been dropped.
    pub fn all(&self) -> impl Iterator<Item = SlotId> {
        self.from((TableId(0), 0))
    }

    /// Whether this one was rescued.
    pub fn contains(&self, slot: SlotId) -> bool {
        self.from(slot).next() == Some(slot)
    }

    /// The rescued ones in one part of a table.
    pub(crate) fn within(&self, table: TableId, offsets: Range<u64>) -> impl Iterator<Item = SlotId> {
        self.from((table, offsets.start)).take_while(move |&slot| slot < (table, offsets.end))
    }

    /// Lets them go if none is in one of these tables.
    pub(crate) fn forget_unless_in(&mut self, mut tables: impl Iterator<Item = TableId>) {
        let has_some = |it| self.within(it, 0..u64::MAX).next().is_some();
        if !self.pages.is_empty() && !tables.any(has_some) {
            *self = Rescued::default();
        }
    }

    fn from(&self, start: SlotId) -> impl Iterator<Item = SlotId> {
        assert!(self.is_complete(), "nobody looks for a rescued record before all the names have come");
        let page = self.pages.partition_point(|page| page.first <= start).saturating_sub(1);
        self.pages[page..].iter().flat_map(Page::slots).skip_while(move |&slot| slot < start)
    }
}

impl fmt::Debug for Rescued {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} pages of {:?}", self.pages.len(), self.edition)
    }
}

fn common_divisor(one: u64, other: u64) -> u64 {
    if other == 0 { one } else { common_divisor(other, one % other) }
}

/// Each number, which must not be zero, becomes a zero for each binary digit after its leading one, then a one, and then
/// those digits. The lowest bit of a byte comes first.
fn pack(numbers: impl Iterator<Item = u64>) -> Box<[u8]> {
    let (mut bytes, mut pending, mut pending_bits) = (Vec::new(), 0u128, 0);
    for number in numbers {
        let digits = number.ilog2();
        for (bits, count) in [(1 << digits, digits + 1), (number - (1 << digits), digits)] {
            pending |= u128::from(bits) << pending_bits;
            pending_bits += count;
            while pending_bits >= 8 {
                bytes.push(pending as u8);
                (pending, pending_bits) = (pending >> 8, pending_bits - 8);
            }
        }
    }
    bytes.extend((pending_bits > 0).then_some(pending as u8));
    bytes.into()
}

/// The zeros that fill the last byte are no number.
fn unpack(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let (mut bytes, mut pending, mut pending_bits) = (bytes.iter(), 0u128, 0);
    std::iter::from_fn(move || {
        while pending_bits <= u128::BITS - 8
            && let Some(&byte) = bytes.next()
        {
            pending |= u128::from(byte) << pending_bits;
            pending_bits += 8;
        }
        let digits = pending.trailing_zeros();
        pending_bits = pending_bits.checked_sub(2 * digits + 1)?;
        let number = 1 << digits | (pending >> (digits + 1)) as u64 & ((1 << digits) - 1);
        pending >>= 2 * digits + 1;
        Some(number)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::message::{decode, encode};
    use std::collections::BTreeSet;

    #[test]
    fn any_set_is_the_same_after_it_has_been_packed_and_sent() {
        let mut random = fastrand::Rng::with_seed(1);
        for count in (0..200).chain([50_000, 400_000]) {
            let rows = 1 << if count > 200 { 20 } else { random.u8(..36) };
            let mut slot = |_| (TableId(random.u32(20..23)), 192 * random.u64(..rows));
            let slots: BTreeSet<_> = (0..count).map(&mut slot).collect();
            let rising = Vec::from_iter(slots.iter().copied());
            let sent = Rescued::new(1, Epoch(2), &rising);
            let mut taken: Rescued = decode(&encode(&sent)).unwrap();
            while !taken.is_complete() {
                let first = taken.pages_held();
                let pages: Vec<Page> = decode(&encode(&sent.pages_from(first))).unwrap();
                assert!(taken.gather(first, pages.clone()) && !taken.gather(first, pages));
            }
            assert!(taken.all().eq(slots.iter().copied()));
            for slot in (0..500).map(slot).chain(rising.into_iter().take(600)) {
                assert_eq!(taken.contains(slot), slots.contains(&slot));
            }
        }
    }

    #[test]
    fn pages_that_do_not_rise_are_refused() {
        let page = |offset| Page::new(&[(TableId(20), offset), (TableId(20), offset + 128)]);
        let mut taken = Rescued::awaiting(Edition { pages: 2, ..Edition::default() });
        assert!(!taken.gather(0, vec![page(0), page(256), page(512)]));
        assert!(!taken.gather(0, vec![Page { stride_bytes: 0, ..page(0) }]));
        assert!(taken.gather(0, vec![page(0)]) && !taken.gather(1, vec![page(64)]));
    }

    #[test]
    fn any_part_of_a_shard_of_two_billion_records_on_64_machines_takes_little() {
        let mut random = fastrand::Rng::with_seed(1);
        for percent in [1, 30, 50, 70, 100] {
            let rows = (0..2_000_000).filter(|_| random.u8(..100) < percent);
            let rescued =
                Rescued::new(1, Epoch(2), &Vec::from_iter(rows.map(|row| (TableId(20), 128 * row))));
            assert!(8 * encode(&*rescued.pages).len() <= 384 << 10);
        }
    }
}
