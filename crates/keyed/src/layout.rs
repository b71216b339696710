//! The stored format, which every later release must open. docs/design/keyed-tables.md describes it.

use farline::{Field, Result, Schema, Table, Type, Untyped};
use farline_protocol::model::keyed;
use twox_hash::XxHash3_64;

/// The longest name that a key can be.
pub const KEY_BYTES_MAX: usize = 1024;
/// With its heading, a bucket fills five cache lines.
pub const ENTRIES: usize = 29;
/// The buckets that have numbers of so many bits exist from the start.
pub const FIRST_DEPTH: u32 = 8;
/// An entry has so many bits for an id. No bucket goes by more bits of a hash either, which leaves the rest for the tag.
pub const ID_BITS: u32 = 40;

pub fn head_schema(seed: u64) -> Schema {
    Schema::new()
        .plain(keyed::heading(seed), Type::U8)
        .plain("ready", Type::U8)
        .bounded("next_id", Type::U64)
        .counter("count", Type::U64)
}

pub fn keys_schema(key: Type) -> Schema {
    Schema::new().plain("key", key).plain("used", Type::U8).plain("present", Type::U8)
}

pub fn index_schema() -> Schema {
    let heading = Schema::new().plain("heading", Type::U64);
    (0..ENTRIES).fold(heading, |schema, place| schema.plain(format!("entry{place}"), Type::U64))
}

/// The four tables of a keyed table, and their fields.
#[derive(Clone, Debug)]
pub struct Parts {
    pub seed: u64,
    pub head: Table,
    /// No id from this one on has been set aside.
    pub next_id: Field<u64>,
    pub count: Field<u64>,
    pub records: Table,
    pub keys: Table,
    pub key: Field<Untyped>,
    /// Whether the id has ever had a key.
    pub used: Field<u8>,
    pub present: Field<u8>,
    pub index: Table,
    /// Those of a bucket: its heading, and then its entries.
    pub words: Vec<Field<u64>>,
}

impl Parts {
    pub fn new(seed: u64, [head, records, keys, index]: [Table; 4]) -> Result<Parts> {
        let words =
            index_schema().fields().map(|(spec, _)| index.field(&spec.name)).collect::<Result<_>>()?;
        Ok(Parts {
            seed,
            next_id: head.field("next_id")?,
            count: head.field("count")?,
            key: keys.field("key")?,
            used: keys.field("used")?,
            present: keys.field("present")?,
            words,
            head,
            records,
            keys,
            index,
        })
    }

    pub fn hash(&self, key: &[u8]) -> Hash {
        Hash(XxHash3_64::oneshot_with_seed(self.seed, key))
    }
}

/// Its low bits choose a key's bucket, and its high bits are the tag in the key's entry.
#[derive(Clone, Copy, Debug)]
pub struct Hash(pub u64);

impl Hash {
    pub fn bucket(self, depth: u32) -> u64 {
        self.0 & ((1 << depth) - 1)
    }

    pub fn entry(self, id: u64) -> u64 {
        self.0 >> ID_BITS << ID_BITS | (id + 1)
    }

    pub fn may_own(self, entry: u64) -> bool {
        (entry ^ self.0) >> ID_BITS == 0 && entry != VACANT
    }
}

pub const VACANT: u64 = 0;

pub fn id_in(entry: u64) -> u64 {
    (entry & ((1 << ID_BITS) - 1)) - 1
}

/// A bucket, as it was read.
#[derive(Clone, Copy, Debug)]
pub struct Bucket<'a> {
    pub number: u64,
    /// Its depth in the lowest byte, and above that a count of its changes, so that no heading ever comes back.
    pub heading: u64,
    pub entries: &'a [u64],
}

impl Bucket<'_> {
    pub fn next_heading(self, depth: u32) -> u64 {
        ((self.heading >> 8) + 1) << 8 | u64::from(depth)
    }

    /// It owns the hashes whose lowest so many bits are its number. It has no depth until a split brings it forth.
    pub fn depth(self) -> Option<u32> {
        match self.heading as u8 {
            0 => (self.number < 1 << FIRST_DEPTH).then_some(FIRST_DEPTH),
            depth => Some(u32::from(depth).min(ID_BITS)),
        }
    }

    /// Those of the entries that pass a `test`.
    pub fn places(self, test: impl Fn(u64) -> bool) -> Places {
        Places(self.entries.iter().rfold(0, |bits, &entry| bits << 1 | u32::from(test(entry))))
    }
}

/// Some places among a bucket's entries, with a bit for each. They come in rising order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Places(u32);

impl Iterator for Places {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let place = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(place)
    }
}
