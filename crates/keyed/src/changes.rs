//! The updates of one round, gathered as columns. All that happens to one bucket is in one of them.

use crate::KeyedTable;
use crate::layout::{Bucket, ENTRIES};
use farline::Comparison::Equal;
use farline::{Client, Column, Outcome, Result, Untyped, Updates};

/// Of keys and records. An update takes no further bucket once it writes as many, and has at most a step for each byte. So
/// it stays below the client's limits.
pub(crate) const BYTES_PER_BUCKET_MAX: usize = 1 << 14;

/// Records of which each update names any number.
#[derive(Clone, Default)]
struct Ragged {
    ids: Vec<u64>,
    lengths: Vec<usize>,
}

impl Ragged {
    fn push(&mut self, update: usize, id: u64) {
        self.lengths.resize(update + 1, 0);
        self.lengths[update] += 1;
        self.ids.push(id);
    }
}

#[derive(Default)]
pub(crate) struct Changes {
    /// So many buckets may share an update, which costs less than one each. But then a change to one refuses them all.
    sharing: usize,
    /// How many the present update writes.
    bytes: usize,
    /// For each update: what it adds to the count of keys.
    counts: Vec<u64>,
    /// The buckets that the updates rest on, and their headings.
    tested: (Ragged, Vec<u64>),
    /// For each word of a bucket: in which buckets it is set, and to what.
    words: [(Ragged, Vec<u64>); 1 + ENTRIES],
    inserted: Ragged,
    keys: Vec<u8>,
    records: Vec<u8>,
    deleted: Ragged,
}

impl Changes {
    pub fn new(sharing: usize) -> Changes {
        Changes { sharing, ..Changes::default() }
    }

    /// Begins the changes that happen only if `bucket` is as it was read, and that leave it at this `depth`. Returns the
    /// number of their update.
    pub fn begin(&mut self, bucket: Bucket, depth: u32) -> usize {
        if self.tested.0.lengths.last().is_none_or(|&buckets| buckets >= self.sharing)
            || self.bytes >= BYTES_PER_BUCKET_MAX
        {
            self.counts.push(0);
            self.bytes = 0;
        }
        let update = self.counts.len() - 1;
        self.tested.0.push(update, bucket.number);
        self.tested.1.push(bucket.heading);
        self.set_heading(bucket.number, bucket.next_heading(depth));
        update
    }

    pub fn set_heading(&mut self, bucket: u64, heading: u64) {
        self.set_word(bucket, 0, heading);
    }

    pub fn set_entry(&mut self, bucket: u64, place: usize, entry: u64) {
        self.set_word(bucket, 1 + place, entry);
    }

    fn set_word(&mut self, bucket: u64, word: usize, value: u64) {
        let (buckets, values) = &mut self.words[word];
        buckets.push(self.counts.len() - 1, bucket);
        self.bytes += size_of::<u64>();
        values.push(value);
    }

    pub fn insert(&mut self, id: u64, key: &[u8], record: &[u8]) {
        let update = self.count(1);
        self.inserted.push(update, id);
        self.bytes += key.len() + record.len();
        self.keys.extend_from_slice(key);
        self.records.extend_from_slice(record);
    }

    pub fn delete(&mut self, id: u64) {
        let update = self.count(-1);
        self.deleted.push(update, id);
    }

    /// Returns the number of the present update.
    fn count(&mut self, keys: i64) -> usize {
        let update = self.counts.len() - 1;
        self.counts[update] = self.counts[update].wrapping_add_signed(keys);
        update
    }

    /// Gives the result of each update.
    pub fn commit(mut self, client: &mut Client, table: &KeyedTable) -> Result<Vec<Result<Outcome>>> {
        if self.counts.is_empty() {
            return Ok(Vec::new());
        }
        let all =
            self.words.iter_mut().map(|(ragged, _)| ragged).chain([&mut self.inserted, &mut self.deleted]);
        all.filter(|it| !it.ids.is_empty()).for_each(|it| it.lengths.resize(self.counts.len(), 0));

        let (parts, mut updates) = (&table.parts, Updates::new());
        updates
            .require(&self.tested.0.ids, parts.words[0], Equal, &self.tested.1)
            .with_lengths(&self.tested.0.lengths);
        updates.add(0, parts.count, &self.counts);
        for ((buckets, values), &word) in self.words.iter().zip(&parts.words).filter(|it| !it.0.1.is_empty())
        {
            updates.set(&buckets.ids, word, values).with_lengths(&buckets.lengths);
        }
        let Ragged { ids, lengths } = &self.inserted;
        if !ids.is_empty() {
            updates.require(ids, parts.used, Equal, 0).with_lengths(lengths);
            updates.set(ids, parts.key, Column::each(&self.keys)).with_lengths(lengths);
            updates.set(ids, parts.used, 1).with_lengths(lengths);
            updates.set(ids, parts.present, 1).with_lengths(lengths);
            for (spec, _) in parts.records.schema().fields() {
                let field = parts.records.field::<Untyped>(&spec.name)?;
                let mut values = Vec::with_capacity(ids.len() * spec.kind.bytes());
                for record in self.records.chunks(parts.records.record_bytes()) {
                    values.extend_from_slice(&record[field.range()]);
                }
                updates.set(ids, field, Column::each(values)).with_lengths(lengths);
            }
        }
        if !self.deleted.ids.is_empty() {
            updates.set(&self.deleted.ids, parts.present, 0).with_lengths(&self.deleted.lengths);
        }
        client.update_each(&updates)
    }
}
