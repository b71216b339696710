//! The steward of reads. Its engine puts those of all its workers in the same rounds.

use super::checks;
use super::workers::{InHand, Worker, WorkerId, Workers, row_of, token_of};
use crate::Time;
use crate::client::{ClientEngine, Failure, Fetched, ReadOptions, Selection, Token};
use crate::model::history::History;
use crate::model::ids::{CutNumber, TableId};
use crate::model::table::Place;
use crate::timing::PROMISED_FAILOVER;
use crate::wire::steward::{READ_WORDS_MAX, ROWS_MAX, ToWorker};

/// The heading of a parcel of reads.
pub struct Heading {
    pub parcel: u32,
    pub history: (u64, History),
    pub rows: usize,
    pub selection: Option<(TableId, Vec<u16>)>,
}

/// Arrays that are kept for their capacity.
#[derive(Debug, Default)]
pub struct Reads {
    lengths: Vec<u32>,
    places: Vec<Place>,
}

impl Reads {
    /// Starts the reads of a parcel. With `None` it declines them.
    pub fn take(
        &mut self,
        engine: &mut ClientEngine,
        now: Time,
        (id, worker): (WorkerId, &mut Worker),
        Heading { parcel, history, rows, selection }: Heading,
        tail: &[u64],
    ) -> Option<()> {
        let (lengths, places) = tail.split_at_checked(rows).filter(|_| (1..=ROWS_MAX).contains(&rows))?;
        let view = engine.view.as_ref().filter(|view| checks::is_of(view, history));
        let places = places.as_chunks().0.iter().copied();
        let Some(view) = view.filter(|view| checks::take_places(view, places, &mut self.places)) else {
            // The table may be new, or may have grown.
            engine.shared.is_view_stale = true;
            return None;
        };
        self.lengths.clear();
        self.lengths.extend(lengths.iter().map(|&length| length as u32));
        let records: usize = self.lengths.iter().map(|&length| length as usize).sum();
        let words = self.places.iter().map(|place| place.record_words()).sum::<usize>() + rows;
        let selection = match selection {
            Some((table, words)) => {
                let bytes = words.into_iter().map(|word| 8 * usize::from(word)..8 * usize::from(word) + 1);
                Some(Selection::of(view.metadata.table(table)?.shape, bytes)?)
            }
            None => None,
        };
        if records != self.places.len()
            || worker.words + worker.unwritten_words + words > READ_WORDS_MAX
            || engine.refusal(self.places.iter().copied()).is_some()
        {
            return None;
        }
        worker.admit(parcel, InHand { left: rows, words, ..InHand::default() });
        engine.shared.stage_times.note_reads(rows);
        let options = ReadOptions { at: None, selection: selection.as_ref() };
        let token_of = |index| token_of(id, parcel, index);
        engine.reader.submit(now + PROMISED_FAILOVER, options, token_of, &self.lengths, &self.places);
        Some(())
    }
}

/// Passes on a read that is over. After any failure its worker reads the rest of the parcel itself, and so finds the reason.
#[inline]
pub fn answer(workers: &mut Workers, token: Token, result: Result<Fetched, Failure>, seen: CutNumber) {
    let (id, row) = row_of(token);
    let Some(worker) = workers.get_mut(&id) else { return };
    match result {
        Ok(fetched) if worker.count_off(row.parcel) => {
            let heading = ToWorker::Records {
                parcel: row.parcel,
                snapshot: fetched.snapshot(),
                seen: seen.min(fetched.snapshot().cut),
            };
            worker.tail(heading).append(&[row.index.into()]).append(fetched.all_words());
        }
        Err(_) if worker.forget(row.parcel) => _ = worker.tail(ToWorker::Declined(row.parcel)),
        _ => {}
    }
}
