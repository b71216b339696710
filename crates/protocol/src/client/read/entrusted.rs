//! The reads that a worker has entrusted to its steward. It keeps their columns, and reads them itself after any trouble.

use super::column::Column;
use super::policy::{ENTRUSTED_LATE_AFTER, ENTRUSTED_PER_MEMBER_MAX, LONE_RECORDS_MAX};
use super::queue::Queue;
use super::spares::Spares;
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::done::Row;
use crate::client::fetched::Entry;
use crate::client::pipe::{Leave, Pipe};
use crate::wire::snapshot::Snapshot;
use crate::wire::steward::{READ_WORDS_MAX, ROWS_MAX, ToSteward};
use std::collections::VecDeque;

/// In place of where a row's places begin, once it has been delivered.
const DELIVERED: u32 = u32::MAX;

#[derive(Debug)]
struct Parcel {
    number: u32,
    column: Column,
    /// How many of its rows have yet to come.
    left: usize,
    words: usize,
    sent: Time,
}

#[derive(Debug, Default)]
pub struct Entrusted {
    pub pipe: Pipe,
    /// Oldest first.
    parcels: VecDeque<Parcel>,
    /// Those that have been taken back. The steward is left alone until it has answered them.
    late: Vec<Parcel>,
    last_number: u32,
}

/// What a column's records come to, if they are read whole.
fn words_of(column: &Column) -> usize {
    column.places.iter().map(|place| place.record_words()).sum::<usize>() + column.rows.len()
}

impl Entrusted {
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
    }

    pub fn reads(&self) -> usize {
        self.parcels.iter().map(|parcel| parcel.left).sum()
    }

    /// Whether the steward should have this column. A large one makes large messages by itself, and a lone read is quicker
    /// without the way through another process.
    pub fn takes(&mut self, view: &View, column: &Column, has_company: bool) -> bool {
        let (terms, records) = (&column.terms, column.places.len());
        let gains = records <= ENTRUSTED_PER_MEMBER_MAX * view.peers.len()
            && (has_company || !self.is_empty() || records > LONE_RECORDS_MAX);
        let has_room = || {
            self.parcels.iter().map(|parcel| parcel.words).sum::<usize>() + words_of(column) <= READ_WORDS_MAX
        };
        (terms.at.is_none() && terms.began.is_none() && terms.overtaken == 0 && !terms.is_taken_back)
            && (gains || self.pipe.leave == Leave::All)
            && self.pipe.takes()
            && self.late.is_empty()
            && column.rows.len() <= ROWS_MAX
            && has_room()
    }

    pub fn send(&mut self, now: Time, view: &View, mut column: Column) {
        let mut next = 0;
        column.rows.iter_mut().for_each(|row| (row.first, next) = (next, next + row.records));
        self.last_number = self.last_number.wrapping_add(1);
        let heading = ToSteward::Reads {
            parcel: self.last_number,
            history: (view.map().cluster, view.map().history),
            rows: column.rows.len() as u32,
            selection: column.terms.selection.as_ref().map(|it| (it.table(), it.selected().collect())),
        };
        let lengths = column.rows.iter().map(|row| row.records.into());
        self.pipe.mail.push(&heading).extend(lengths).append_places(&column.places);
        let (left, words) = (column.rows.len(), words_of(&column));
        self.parcels.push_back(Parcel { number: self.last_number, column, left, words, sent: now });
    }

    /// Delivers some reads of a parcel. `tail` has the row of each, and then its records.
    pub fn on_records(
        &mut self,
        shared: &mut Shared,
        spares: &mut Spares,
        (number, snapshot): (u32, Snapshot),
        mut tail: &[u64],
    ) -> Option<()> {
        let is_awaited = self.parcels.iter().any(|parcel| parcel.number == number);
        let parcel = self.parcels.iter_mut().chain(&mut self.late).find(|parcel| parcel.number == number)?;
        let Column { terms, rows, places } = &mut parcel.column;
        let (mut buffer, mut delivered) = (spares.buffer(), Vec::new());
        buffer.selection.clone_from(&terms.selection);
        buffer.words.clear();
        buffer.words.reserve(tail.len());
        while let Some(&index) = tail.split_off_first() {
            let row = rows.get_mut(index as usize).filter(|row| row.first != DELIVERED)?;
            let (own, first) = (&places[row.indexes()], buffer.records() as u32);
            for run in own.chunk_by(|one, next| one.table == next.table) {
                buffer.add(Entry::new(run[0], terms.selection.as_ref()), run.len());
            }
            let Some(words) = tail.split_off(..buffer.used_words() - buffer.words.len()) else { break };
            buffer.words.extend_from_slice(words);
            delivered.push(Row { first, ..*row });
            (row.first, parcel.left) = (DELIVERED, parcel.left - 1);
        }
        if is_awaited {
            shared.done.push_reads(delivered, &spares.share(buffer, snapshot));
        }
        self.late.retain(|parcel| parcel.left > 0);
        let index = self.parcels.iter().position(|parcel| parcel.left == 0)?;
        spares.keep_places(self.parcels.remove(index)?.column.places);
        Some(())
    }

    pub fn on_declined(&mut self, number: u32, waiting: &mut Queue) {
        self.take_back(waiting, |parcel| parcel.number == number);
        self.late.retain(|parcel| parcel.number != number);
    }

    pub fn on_closed(&mut self, waiting: &mut Queue) {
        self.take_all_back(waiting);
        self.late.clear();
    }

    /// Takes back what the steward is late with, and what has reached its deadline.
    pub fn look(&mut self, shared: &Shared, waiting: &mut Queue) {
        let (now, has_leave) = (shared.now, self.pipe.leave != Leave::None);
        self.take_back(waiting, |parcel| {
            !has_leave
                || now > parcel.sent + ENTRUSTED_LATE_AFTER
                || parcel.column.terms.deadline <= shared.passed
        });
    }

    pub fn take_all_back(&mut self, waiting: &mut Queue) {
        self.take_back(waiting, |_| true);
    }

    fn take_back(&mut self, waiting: &mut Queue, is_chosen: impl Fn(&Parcel) -> bool) {
        while let Some(parcel) =
            self.parcels.iter().rposition(&is_chosen).and_then(|it| self.parcels.remove(it))
        {
            let mut rest =
                parcel.column.with(parcel.column.reads().filter(|(row, _)| row.first != DELIVERED));
            rest.terms.is_taken_back = true;
            waiting.prepend([rest]);
            self.late.push(parcel);
        }
    }

    /// The deadline of the first read that has one.
    pub fn first_deadline(&self) -> Time {
        self.parcels.iter().map(|parcel| parcel.column.terms.deadline).min().unwrap_or(Time::MAX)
    }
}
