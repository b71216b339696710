//! Arrays that are submitted as room appears. A blocking call takes all the steps itself, and an awaited one only the first.

use crate::errands::{Errand, Step, carried};
use crate::flights::{Flights, UpdateArray};
use crate::read_array::ReadArray;
use farline::{Caller, Deadline, Error, Feed, Result, Table};
use std::time::Duration;

/// An array of reads is submitted in pieces of this many sets, with at most two in flight.
const SETS_AT_ONCE: usize = 1 << 13;
/// Awaited arrays are fed in side by side. Together they must leave most of what a client takes to other calls.
const AWAITED_SETS_MAX: usize = 16 * SETS_AT_ONCE;

/// The rest of an awaited array of updates.
pub struct UpdateFeed {
    pub array: UpdateArray,
    pub feed: Feed<'static>,
    pub caller: Option<Caller>,
}

impl Errand for UpdateFeed {
    fn step(&mut self, flights: &mut Flights) -> Result<Step> {
        flights.client.call_as(self.caller);
        flights.feed(&self.array, &mut self.feed)
    }

    fn fail(&mut self, error: Error) {
        self.array.fail(error);
    }
}

pub struct SetFeed {
    pub array: ReadArray,
    table: Table,
    ids: Vec<u64>,
    /// Where each set begins in `ids`, and the last ends.
    bounds: Vec<usize>,
    submitted: usize,
    deadline: Deadline,
    is_awaited: bool,
}

impl SetFeed {
    pub fn new(flights: &mut Flights, table: &Table, ids: &[u64], bounds: &[usize]) -> SetFeed {
        let count = bounds.len() - 1;
        SetFeed {
            array: ReadArray::new(flights.take_tags(count), count),
            table: table.clone(),
            ids: ids.into(),
            bounds: bounds.into(),
            submitted: 0,
            deadline: flights.client.call_deadline(),
            is_awaited: carried().is_some(),
        }
    }

    /// Returns once the last set is in flight, or one has failed.
    pub fn run(&mut self, flights: &mut Flights) -> Result<()> {
        loop {
            match self.step(flights).inspect_err(|_| self.array.call_off())? {
                Step::Waits => flights.poll(Duration::MAX),
                Step::Advanced => {}
                Step::Over => return Ok(()),
            }
        }
    }
}

impl Errand for SetFeed {
    fn step(&mut self, flights: &mut Flights) -> Result<Step> {
        let (mut board, SetFeed { table, ids, bounds, .. }) = (flights.board.lock(), &*self);
        let (count, sets) = (bounds.len() - 1, self.array.0.lock());
        if !sets.is_fed {
            return Ok(Step::Over);
        }
        if sets.in_flight > SETS_AT_ONCE || (self.is_awaited && board.sets_in_flight > AWAITED_SETS_MAX) {
            return Ok(Step::Waits);
        }
        let (first_tag, mut deadline) = (sets.first_tag, self.deadline);
        deadline.note_progress(&flights.client, self.submitted - sets.in_flight);
        drop(sets);
        let rows = self.submitted..count.min(self.submitted + SETS_AT_ONCE);
        let set = |row: usize| ids[bounds[row]..bounds[row + 1]].iter().map(|&id| table.record(id));
        let tagged = rows.clone().map(|row| (first_tag + row as u64, set(row)));
        flights.client.until(deadline).submit_read_each(tagged)?;
        (self.submitted, self.deadline) = (rows.end, deadline);
        board.sets_in_flight += rows.len();
        board.read_arrays.insert(first_tag, self.array.clone());
        let mut sets = self.array.0.lock();
        sets.in_flight += rows.len();
        sets.is_fed &= rows.end < count;
        Ok(if sets.is_fed { Step::Advanced } else { Step::Over })
    }

    fn fail(&mut self, error: Error) {
        self.array.0.lock().fail(error);
    }
}
