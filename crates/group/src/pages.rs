//! Runs of bytes of any length, laid over the records of a table.

use std::ops::Range;

use farline::{Client, Error, RecordId, Result, Schema, Snapshot, Table, Type, Update};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const PAGE_BYTES: usize = 1024;
const PAGE_WORDS: usize = PAGE_BYTES / 8;
/// A stored value begins with its length.
const LENGTH_BYTES: usize = 8;
/// A load that a pause cuts short is sent again, but not without end.
const LOAD_TRIES: usize = 3;

pub fn schema() -> Schema {
    Schema::new().plain("page", Type::Bytes(PAGE_BYTES as _))
}

/// For pages that are written in bulk. Counters need no trip for locks, and are never left to the combiner.
pub fn unlocked_schema() -> Schema {
    (0..PAGE_WORDS).fold(Schema::new(), |schema, word| schema.counter(word_name(word), Type::U64))
}

fn word_name(word: usize) -> String {
    format!("w{word}")
}

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(|error| Error::Invalid(format!("cannot encode a value: {error}")))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Error::Invalid(format!("cannot understand another member of the group: {error}")))
}

pub fn word(bytes: &[u8]) -> usize {
    u64::from_le_bytes(*bytes.first_chunk().expect("there is a word")) as usize
}

/// Overwrites records from `first` on. The last is filled up with zeros.
pub fn set(update: &mut Update, table: &Table, first: u64, bytes: &[u8]) {
    for (id, chunk) in (first..).zip(bytes.chunks(table.record_bytes())) {
        let mut record = chunk.to_vec();
        record.resize(table.record_bytes(), 0);
        update.set_record(table, id, &record);
    }
}

/// As [`set`], for many whole records.
pub fn load(client: &mut Client, table: &Table, first: u64, bytes: &[u8]) -> Result<()> {
    through_pauses(client, |client| client.load(table, first, bytes))
}

/// As [`load`], for pages with any ids.
pub fn load_scattered(client: &mut Client, table: &Table, pages: &[(u64, &[u8])]) -> Result<()> {
    through_pauses(client, |client| client.load_scattered(table, pages.iter().copied()))
}

fn through_pauses(client: &mut Client, load: impl Fn(&mut Client) -> Result<()>) -> Result<()> {
    for _ in 1..LOAD_TRIES {
        match load(client) {
            Err(Error::Paused | Error::Partial(_)) => client.count_calls_from(None),
            other => return other,
        }
    }
    load(client)
}

pub fn set_value(update: &mut Update, table: &Table, first: u64, value: &impl Serialize) -> Result<()> {
    let bytes = encode(value)?;
    set(update, table, first, &[&(bytes.len() as u64).to_le_bytes()[..], &bytes].concat());
    Ok(())
}

/// What [`set_value`] has left there, from one committed state.
pub fn read_value<T: DeserializeOwned>(client: &mut Client, table: &Table, first: u64) -> Result<Option<T>> {
    read_encoded(client, table, first)?.map(|bytes| decode(&bytes)).transpose()
}

pub fn read_encoded(client: &mut Client, table: &Table, first: u64) -> Result<Option<Vec<u8>>> {
    let mut count = 1;
    loop {
        let records = client.read_set((first..first + count).map(|id| table.record(id)))?;
        let end = LENGTH_BYTES + word(records.bytes(0));
        let needed = end.div_ceil(table.record_bytes()) as u64;
        if needed <= count {
            let bytes = Vec::from_iter((0..records.len()).map(|index| records.bytes(index))).concat();
            return Ok((end > LENGTH_BYTES).then(|| bytes[LENGTH_BYTES..end].to_vec()));
        }
        count = needed.min(table.record_count() + 1);
    }
}

/// Appends each range of bytes of a table of pages to its buffer. The read includes `guard`, so it fails rather than
/// show what a later generation has written there.
pub fn fetch(
    client: &mut Client,
    guard: RecordId,
    ranges: &[(&Table, Range<usize>)],
    buffers: &mut [Vec<u8>],
) -> Result<()> {
    fetch_with(client, guard, ranges, |range, bytes| buffers[range].extend_from_slice(bytes))
}

/// The bytes of each range of whole words. If those lie in the same few words of their pages, no others are read, and neither is the guard.
/// So the pages must never change, or `state` must be one in which the guard has been read.
pub fn glance(
    client: &mut Client,
    (guard, state): (RecordId, Option<Snapshot>),
    table: &Table,
    ranges: &[Range<usize>],
) -> Result<Vec<Vec<u8>>> {
    let words = |range: &Range<usize>| range.start / 8..range.end / 8;
    let columns = ranges.iter().flat_map(words).fold(0u128, |all, word| all | 1 << (word % PAGE_WORDS));
    let mut all = vec![Vec::new(); ranges.len()];
    if (1..=PAGE_WORDS / 2).contains(&(columns.count_ones() as usize)) {
        let names = (0..PAGE_WORDS).filter(|word| columns >> word & 1 == 1).map(word_name);
        let (fields, mut ids) = (table.select(names)?, Vec::new());
        let mut place = |word: usize| {
            let page = (word / PAGE_WORDS) as u64;
            ids.extend((ids.last() != Some(&page)).then_some(page));
            (ids.len() - 1) * fields.row_bytes()
                + 8 * (columns % (1 << (word % PAGE_WORDS))).count_ones() as usize
        };
        let places = Vec::from_iter(ranges.iter().flat_map(words).map(&mut place));
        match client.read_fields(&fields, state, ids.iter().copied()) {
            // The guard tells why.
            Err(Error::SnapshotTooOld | Error::NoSuchTable(_)) => {}
            records => {
                let (mut rows, mut places) = (Vec::new(), places.into_iter());
                fields.append_rows(&records?, 0..ids.len(), &mut rows)?;
                for (range, bytes) in ranges.iter().zip(&mut all) {
                    places.by_ref().take(words(range).len()).for_each(|at| bytes.extend(&rows[at..at + 8]));
                }
                return Ok(all);
            }
        }
    }
    let ranges = Vec::from_iter(ranges.iter().map(|range| (table, range.clone())));
    fetch(client, guard, &ranges, &mut all).map(|()| all)
}

/// As [`fetch`], but `take` is given the bytes in order, each time with the number of their range.
pub fn fetch_with(
    client: &mut Client,
    guard: RecordId,
    ranges: &[(&Table, Range<usize>)],
    mut take: impl FnMut(usize, &[u8]),
) -> Result<()> {
    let wanted = ranges.iter().enumerate().filter(|(_, (_, range))| !range.is_empty());
    let pages = Vec::from_iter(wanted.flat_map(|(buffer, (_, range))| {
        (range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)).map(move |page| (buffer, page))
    }));
    if pages.is_empty() {
        return Ok(());
    }
    // Ranges that follow each other may share a page.
    let ids = Vec::from_iter(pages.iter().map(|&(buffer, page)| ranges[buffer].0.record(page as u64)));
    let records =
        client.read_set(std::iter::once(guard).chain(ids.chunk_by(RecordId::eq).map(|it| it[0])))?;
    let indexes =
        ids.chunk_by(RecordId::eq).zip(1..).flat_map(|(same, index)| same.iter().map(move |_| index));
    for (&(buffer, page), index) in pages.iter().zip(indexes) {
        let within = |offset: usize| offset.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES);
        let range = &ranges[buffer].1;
        take(buffer, &records.bytes(index)[within(range.start)..within(range.end)]);
    }
    Ok(())
}
