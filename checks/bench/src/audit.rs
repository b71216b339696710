//! The two passes over the whole table: loading it, and auditing it against the intent logs. Both
//! stream, and all that they keep is sums, which add up over threads and parts.

use std::ops::Range;

use anyhow::Result;
use farline::{Client, Table};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::dataset::Limit;
use crate::intent_log::Page;
use crate::part::Part;
use crate::record::{Record, Word};
use crate::settings::Workload;
use crate::tables::Receipts;
use crate::tally::{Count, Tally, Violation};
use crate::tickets;

const CHUNK_RECORDS: u64 = 16_384;
/// A load has nothing in flight between two calls, so each should be many times as long as what it keeps in flight.
const LOAD_CHUNK_RECORDS: u64 = 8 * CHUNK_RECORDS;

/// Sums that come to zero over the whole run if the store did what it said.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Books {
    /// The fingerprint that was loaded, and the committed updates' effects, less what is there.
    fingerprint: Word,
    /// See [`super::record::Keys::imbalance`].
    imbalance: Word,
}

impl Books {
    pub fn merge(&mut self, other: Self) {
        self.fingerprint += other.fingerprint;
        self.imbalance += other.imbalance;
    }

    /// Gives the verdict. The fingerprint can be judged only with every part's intent logs.
    pub fn close(self, has_every_log: bool, tally: &mut Tally) {
        if has_every_log && self.fingerprint.0 != 0 {
            let description = "the table is not what was loaded plus the updates that committed";
            tally.find(Violation::WrongFingerprint, description.to_owned());
        }
        if self.imbalance.0 != 0 {
            let description = "the communities' totals and counts do not agree with their members' labels";
            tally.find(Violation::WrongTotals, description.to_owned());
        }
    }
}

fn chunks(ids: Range<u64>, records: u64) -> impl Iterator<Item = Range<u64>> {
    ids.clone().step_by(records as usize).map(move |first| first..ids.end.min(first + records))
}

/// Loads this part's share of the table, and opens its books.
pub fn load(part: &Part, table: &Table, parts: &[usize]) -> Result<Books> {
    let dataset = &part.dataset;
    let fingerprints = part.in_parallel(parts, |client, ids| {
        let mut fingerprint = Word::default();
        let mut words = Vec::new();
        for chunk in chunks(ids, LOAD_CHUNK_RECORDS) {
            words.clear();
            for id in chunk.clone() {
                let record = dataset.first_state(id);
                fingerprint += dataset.keys.fingerprint(id, &record);
                words.push(record.0);
            }
            part.retry(|| client.load(table, chunk.start, words.as_bytes()))?;
        }
        Ok(fingerprint)
    })?;
    Ok(Books { fingerprint: fingerprints.into_iter().sum(), ..Books::default() })
}

/// Checks a worker's receipts against its intent log, and enters the updates that committed.
pub fn settle(
    part: &Part,
    client: &mut Client,
    receipts: &Receipts,
    (worker, pages): &(usize, Vec<Page>),
    books: &mut Books,
    tally: &mut Tally,
) -> Result<()> {
    let ids: Vec<u64> = (0..pages.len() as u32).map(|page| receipts.id(*worker, page)).collect();
    let stored = part.retry(|| client.read(&receipts.table, &ids))?;
    for (index, page) in pages.iter().enumerate() {
        let settlement = page.settle(stored.get(index, receipts.bits));
        books.fingerprint += settlement.effect;
        tally[Count::InDoubt] += u64::from(settlement.in_doubt);
        match settlement.committed {
            Some(committed) => tally[Count::InDoubtCommitted] += u64::from(committed),
            None => tally.find(
                Violation::WrongReceipt,
                format!("an update of worker {worker} was lost, doubled, or applied though refused"),
            ),
        }
    }
    Ok(())
}

/// Reads this part's share of the table, which must be at rest, and checks every record.
pub fn inspect(
    part: &Part,
    table: &Table,
    parts: &[usize],
    books: &mut Books,
    tally: &mut Tally,
) -> Result<()> {
    let (keys, vertices) = (part.dataset.keys, part.dataset.vertices);
    let has_accounts = part.settings.workload == Workload::Contended;
    let shares = part.in_parallel(parts, |client, ids| {
        let (mut books, mut tally) = (Books::default(), Tally::default());
        for chunk in chunks(ids, CHUNK_RECORDS) {
            let records = part.retry(|| client.read_set(chunk.clone().map(|id| table.record(id))))?;
            for (index, id) in chunk.enumerate() {
                let record = Record(records.words(index).try_into()?);
                tally[Count::RecordsAudited] += 1;
                if !keys.is_whole(id, &record) {
                    tally.find(Violation::TornRecord, format!("record {id} was left as {:x?}", record.0));
                }
                books.fingerprint -= keys.fingerprint(id, &record);
                if let Some(Limit { places, is_popular }) = part.dataset.limit(id) {
                    let size = record.count();
                    if size > places {
                        let description =
                            format!("community {id} was left with {size} members in {places} places");
                        tally.find(Violation::LeftOverLimit, description);
                    }
                    if is_popular {
                        tally[Count::PopularMembers] += size.min(places);
                        tally[Count::PopularPlaces] += places;
                    }
                }
                if part.settings.workload == Workload::Tickets && id == tickets::COUNTER {
                    tickets::inspect(&mut tally, record.balance());
                }
                if id < vertices {
                    books.imbalance += keys.imbalance(id, &record);
                    if has_accounts && record.balance().cast_signed() < 0 {
                        tally.find(Violation::Overdrawn, format!("account {id} was left overdrawn"));
                    }
                }
            }
        }
        Ok((books, tally))
    })?;
    for (more_books, more_tally) in shares {
        books.merge(more_books);
        tally.merge(more_tally);
    }
    Ok(())
}
