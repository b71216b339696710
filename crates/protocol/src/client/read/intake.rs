//! Puts new reads in columns. Those that come one by one join the last column, so they too cost no object of their own.

use super::Reader;
use super::column::{Column, Terms, fitting};
use super::pinning::Pinning;
use super::policy::{LONG_READ_WORDS, ROUND_RECORDS};
use crate::Time;
use crate::client::done::Row;
use crate::client::operation::{ReadOptions, Token};
use crate::model::table::Place;
use farline_verbs::LINE_WORDS;
use farline_verbs::gather::BLOCK_LINES_MAX;

const _: () = assert!(
    ROUND_RECORDS * BLOCK_LINES_MAX * LINE_WORDS <= LONG_READ_WORDS,
    "a long read has its own column"
);

impl Reader {
    /// Takes reads of these `lengths`, which lie one behind the other in `places`. A column gets no more records than
    /// a round takes, unless one read has.
    #[inline]
    pub fn submit(
        &mut self,
        deadline: Time,
        ReadOptions { at, selection }: ReadOptions,
        token_of: impl Fn(usize) -> Token,
        lengths: &[u32],
        mut places: &[Place],
    ) {
        let pin = at.and_then(|at| at.pinned);
        let is_pinned = pin.is_some_and(|pin| places.iter().all(|it| pin.covers(it.table)));
        let terms = Terms {
            deadline,
            selection: selection.cloned(),
            at,
            chosen: at.is_some(),
            is_pinned,
            ..Terms::default()
        };
        self.has_undated |= terms.chosen;
        self.first_deadline = self.first_deadline.min(deadline);
        let mut fill = |column: &mut Column, first: usize, room: usize| {
            let (rows, records) =
                fitting(lengths[first..].iter().copied(), room.saturating_sub(column.places.len()));
            let row = |(row, &records)| Row { token: token_of(row), records, first: 0 };
            column.rows.extend((first..first + rows).zip(&lengths[first..]).map(row));
            column.places.extend_from_slice(places.split_off(..records).expect("every read has its places"));
            rows
        };
        let mut taken = self.waiting.add_to_last(&terms, |column| match column.places.len() {
            ..=ROUND_RECORDS => fill(column, 0, ROUND_RECORDS),
            _ => 0,
        });
        while taken < lengths.len() {
            let mut column = Column { terms: terms.clone(), rows: Vec::new(), places: self.spares.places() };
            taken += fill(&mut column, taken, ROUND_RECORDS.max(lengths[taken] as usize));
            if at.is_none()
                && column.places.len() > ROUND_RECORDS
                && column.places.iter().map(|place| place.slot_words()).sum::<usize>() > LONG_READ_WORDS
            {
                self.pinning.push(Pinning::of(column.into()));
            } else {
                self.waiting.push_back(column);
            }
        }
    }
}
