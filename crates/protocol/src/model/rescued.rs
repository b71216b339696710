//! The records that a salvage has rescued from the tails that it gave up, since some spare had them whole (C8).
//!
//! They are too many for the configuration store, so they are in the metadata. Every description has them too, so that a
//! client can tell by itself whether a record is lost. They are packed: table by table, each distance from the one before
//! in Elias's gamma code. A record then takes about one bit among close neighbours, and thirteen where one in a hundred
//! is rescued.

use crate::model::ids::TableId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// A table, and a slot's offset in its region.
pub type SlotId = (TableId, u64);

/// A set of records. It is cheap to clone and to send, since every description of the cluster has it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "ByteBuf", into = "ByteBuf")]
pub struct Rescued {
    /// In rising order.
    slots: Arc<[SlotId]>,
    packed: Arc<[u8]>,
}

impl Rescued {
    /// The most that they may take, since the metadata must fit in one message.
    pub const PACKED_BYTES_MAX: usize = 8 << 20;

    /// What they take in a message.
    pub fn packed_bytes(&self) -> usize {
        self.packed.len()
    }

    /// All of them, in rising order.
    pub fn all(&self) -> &[SlotId] {
        &self.slots
    }

    /// Whether this is one of them.
    pub fn contains(&self, slot: SlotId) -> bool {
        self.slots.binary_search(&slot).is_ok()
    }

    /// Leaves out those of a table that has been dropped.
    pub(crate) fn forget(&mut self, table: TableId) {
        if !self.within(table, 0..u64::MAX).is_empty() {
            *self = self.slots.iter().copied().filter(|slot| slot.0 != table).collect();
        }
    }

    /// Those in one part of a table.
    pub(crate) fn within(&self, table: TableId, offsets: Range<u64>) -> &[SlotId] {
        let before = |offset| self.slots.partition_point(|&slot| slot < (table, offset));
        &self.slots[before(offsets.start)..before(offsets.end.max(offsets.start))]
    }
}

impl FromIterator<SlotId> for Rescued {
    fn from_iter<T: IntoIterator<Item = SlotId>>(slots: T) -> Rescued {
        let mut slots = Vec::from_iter(slots);
        slots.sort_unstable();
        slots.dedup();
        let mut bits = Bits::default();
        for of_table in slots.chunk_by(|one, other| one.0 == other.0) {
            let stride = of_table.iter().map(|&(_, offset)| offset).fold(0, common_divisor).max(1);
            for number in [of_table[0].0.0.into(), stride - 1, of_table.len() as u64] {
                bits.push(number);
            }
            let mut next = 0;
            for &(_, offset) in of_table {
                bits.push(offset / stride - next);
                next = offset / stride + 1;
            }
        }
        Rescued { slots: slots.into(), packed: bits.bytes.into() }
    }
}

impl TryFrom<ByteBuf> for Rescued {
    type Error = &'static str;

    fn try_from(packed: ByteBuf) -> Result<Rescued, &'static str> {
        let unpack = || {
            let (mut bits, mut slots) = (Bits { bytes: packed.to_vec(), at: 0 }, Vec::new());
            // The zeros that fill the last byte are no number.
            while let Some(table) = bits.take() {
                let (table, stride, count) =
                    (TableId(table.try_into().ok()?), bits.take()? + 1, bits.take()?);
                let mut next = 0u64;
                for _ in 0..count {
                    let row = next.checked_add(bits.take()?)?;
                    slots.push((table, row.checked_mul(stride)?));
                    next = row.checked_add(1)?;
                }
            }
            slots.is_sorted_by(|one, other| one < other).then_some(slots)
        };
        let slots = (packed.len() <= Rescued::PACKED_BYTES_MAX).then(unpack).flatten();
        Ok(Rescued {
            slots: slots.ok_or("the rescued records are malformed")?.into(),
            packed: packed.into_vec().into(),
        })
    }
}

impl From<Rescued> for ByteBuf {
    fn from(rescued: Rescued) -> ByteBuf {
        ByteBuf::from(&*rescued.packed)
    }
}

impl fmt::Debug for Rescued {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} records", self.slots.len())
    }
}

fn common_divisor(one: u64, other: u64) -> u64 {
    if other == 0 { one } else { common_divisor(other, one % other) }
}

/// Numbers, each written as one more than itself, after a zero for each of its binary digits but the first.
#[derive(Default)]
struct Bits {
    bytes: Vec<u8>,
    /// How many bits have been written or read.
    at: usize,
}

impl Bits {
    fn push(&mut self, number: u64) {
        let (number, digits) = (number + 1, (number + 1).ilog2() as usize);
        self.at += digits;
        self.bytes.resize((self.at + digits + 1).div_ceil(8), 0);
        for digit in (0..=digits).rev() {
            self.bytes[self.at / 8] |= ((number >> digit & 1) as u8) << (self.at % 8);
            self.at += 1;
        }
    }

    fn take_bit(&mut self) -> Option<u64> {
        let bit = self.bytes.get(self.at / 8)? >> (self.at % 8) & 1;
        self.at += 1;
        Some(bit.into())
    }

    fn take(&mut self) -> Option<u64> {
        let digits = (0..u64::BITS).find(|_| self.take_bit() == Some(1))?;
        (0..digits).try_fold(1, |number, _| Some(number << 1 | self.take_bit()?)).map(|number| number - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_set_is_the_same_after_it_has_been_packed() {
        let mut random = fastrand::Rng::with_seed(1);
        for count in (0..200).chain([50_000]) {
            let rows = 1 << random.u8(..36);
            let slot = |_| (TableId(random.u32(20..23)), 192 * random.u64(..rows));
            let rescued: Rescued = (0..count).map(slot).collect();
            assert_eq!(Rescued::try_from(Into::<ByteBuf>::into(rescued.clone())), Ok(rescued));
        }
    }

    #[test]
    fn any_part_of_a_shard_of_two_billion_records_on_64_machines_fits() {
        let mut random = fastrand::Rng::with_seed(1);
        for percent in [1, 30, 50, 70, 100] {
            let rows = (0..2_000_000).filter(|_| random.u8(..100) < percent);
            let rescued: Rescued = rows.map(|row| (TableId(20), 128 * row)).collect();
            assert!(rescued.packed_bytes() <= 320 << 10);
        }
    }
}
