//! Reads and arrays of updates that are in flight.

use crate::board::Board;
use crate::client::Snapshot;
use crate::error::{UpdateId, exception_like};
use crate::steps::ArrayStep;
use farline::rpc::Rpc;
use farline::{Error, Outcome, RecordId, Records, Result, Update};
use numpy::PyArray1;
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// The most operations in flight. A longer array of updates is fed in as room appears.
const WINDOW: usize = 1 << 14;
/// So many updates may wait for a closed shard outside the window. It is half of what a client takes.
const PARKED_MAX: usize = 1 << 19;
/// No completion tells that updates have been parked, so a wait for room looks again after this time.
const ROOM_INTERVAL: Duration = Duration::from_millis(20);
/// The first of a window of wide rows are sent while the others are built.
const WORDS_BETWEEN_POLLS: usize = 1 << 18;

/// What became of an update. A code from 0 up is the condition that refused it.
const COMMITTED: i32 = -1;
const DID_NOT_HAPPEN: i32 = -2;
const UNKNOWN: i32 = -3;

pub fn code(outcome: Option<Outcome>) -> i32 {
    match outcome {
        Some(Outcome::Committed) => COMMITTED,
        Some(Outcome::Refused { condition }) => condition as i32,
        None => DID_NOT_HAPPEN,
    }
}

/// One read, of any number of records.
#[pyclass(frozen, module = "farline._native")]
#[derive(Clone, Default)]
pub struct Read(Arc<OnceLock<Result<Records>>>);

impl Read {
    pub fn end(&self, result: Result<Records>) {
        self.0.get_or_init(|| result);
    }

    fn records(&self) -> PyResult<&Records> {
        self.0.get().expect("it is waited for first").as_ref().map_err(exception_like)
    }
}

#[pymethods]
impl Read {
    pub fn is_over(&self) -> bool {
        self.0.get().is_some()
    }

    /// The records from `start` up to `end`, which are of one table.
    fn bytes<'py>(
        &self,
        python: Python<'py>,
        start: usize,
        end: usize,
    ) -> PyResult<Bound<'py, PyArray1<u8>>> {
        let records = self.records()?;
        Ok(PyArray1::from_vec(python, python.detach(|| concatenate(records, start..end))))
    }

    fn snapshot(&self) -> PyResult<Snapshot> {
        Ok(Snapshot(self.records()?.snapshot()))
    }
}

fn concatenate(records: &Records, range: Range<usize>) -> Vec<u8> {
    let record_bytes = range.clone().next().map_or(0, |first| records.bytes(first).len());
    let mut bytes = Vec::with_capacity(range.len() * record_bytes);
    range.for_each(|index| bytes.extend_from_slice(records.bytes(index)));
    bytes
}

/// An array of updates, each atomic on its own.
#[pyclass(frozen, module = "farline._native")]
#[derive(Clone)]
pub struct UpdateArray(Arc<Mutex<Outcomes>>);

impl UpdateArray {
    pub fn end_update(&self, tag: u64, result: Result<Outcome>) {
        let mut outcomes = self.0.lock();
        let row = (tag - outcomes.tags.start) as usize;
        outcomes.in_flight -= 1;
        outcomes.record(row, result);
    }

    /// Those of its rows.
    pub fn tags(&self) -> Range<u64> {
        self.0.lock().tags.clone()
    }
}

#[derive(Default)]
struct Outcomes {
    codes: Vec<i32>,
    tags: Range<u64>,
    has_begun: bool,
    in_flight: usize,
    unknown: Vec<(usize, farline::UpdateId)>,
    /// The first, after which no more are submitted.
    failure: Option<Error>,
}

impl Outcomes {
    fn record(&mut self, row: usize, result: Result<Outcome>) {
        match result {
            Ok(outcome) => self.codes[row] = code(Some(outcome)),
            Err(error) => {
                match error {
                    Error::Unknown { update, .. } => self.unknown.extend(update.map(|update| (row, update))),
                    _ => self.codes[row] = DID_NOT_HAPPEN,
                }
                self.failure.get_or_insert(error);
            }
        }
    }
}

#[pymethods]
impl UpdateArray {
    #[new]
    fn new(count: usize) -> UpdateArray {
        UpdateArray(Arc::new(Mutex::new(Outcomes {
            codes: vec![DID_NOT_HAPPEN; count],
            ..Outcomes::default()
        })))
    }

    pub fn is_over(&self) -> bool {
        self.0.lock().in_flight == 0
    }

    fn has_begun(&self) -> bool {
        self.0.lock().has_begun
    }

    fn codes<'py>(&self, python: Python<'py>) -> Bound<'py, PyArray1<i32>> {
        let codes = self.0.lock().codes.clone();
        PyArray1::from_vec(python, codes)
    }

    fn unknown(&self) -> Vec<(usize, UpdateId)> {
        self.0.lock().unknown.iter().map(|&(row, update)| (row, update.into())).collect()
    }

    fn failure(&self) -> Option<PyErr> {
        self.0.lock().failure.as_ref().map(exception_like)
    }
}

/// A client, and who waits for each of its tags.
pub struct Flights {
    pub client: farline::Client,
    next_tag: u64,
    board: Arc<Mutex<Board>>,
}

impl Flights {
    pub fn new(client: farline::Client, board: Arc<Mutex<Board>>) -> Flights {
        Flights { client, next_tag: 0, board }
    }

    pub fn submit_read(
        &mut self,
        snapshot: Option<farline::Snapshot>,
        records: impl Iterator<Item = RecordId>,
    ) -> Result<Read> {
        let (tag, read) = (self.take_tags(1), Read::default());
        let mut board = self.board.lock();
        match snapshot {
            Some(snapshot) => self.client.submit_read_at(tag, snapshot, records)?,
            None => self.client.submit_read(tag, records)?,
        }
        board.reads.insert(tag, read.clone());
        Ok(read)
    }

    /// Returns once the last row is in flight, or one has failed. The rows differ only in their values
    /// and in ids that have been checked, so a mistake shows in the first, and is returned as an error.
    pub fn submit_array(&mut self, array: &UpdateArray, steps: &[ArrayStep<'_>]) -> Result<()> {
        let count = array.0.lock().codes.len();
        let (first_tag, mut row) = (self.take_tags(count), 0);
        array.0.lock().tags = first_tag..first_tag + count as u64;
        let work = self.client.take_on();
        let handover = work.handover();
        let for_first_window = self.client.for_first_parts(handover);
        let rows_at_once =
            WORDS_BETWEEN_POLLS.div_ceil(steps.iter().map(ArrayStep::words).sum::<usize>().max(1));
        while row < count {
            if row > 0 && rows_at_once < WINDOW {
                self.poll(Duration::ZERO);
            }
            while self.room() == 0 {
                self.poll(ROOM_INTERVAL);
            }
            if array.0.lock().failure.is_some() {
                break;
            }
            let (start, end) = (row, count.min(row + rows_at_once.min(self.room())));
            let mut board = self.board.lock();
            // The array is not locked here, since the client may take the GIL to look for signals.
            let submitted = (start..end).try_for_each(|_| {
                let mut update = Update::new();
                steps.iter().for_each(|step| step.add_row_to(&mut update, row));
                let handover = if row < WINDOW { for_first_window } else { handover };
                self.client.submit_part(handover, first_tag + row as u64, update).map(|()| row += 1)
            });
            if row == 0 {
                return submitted;
            }
            board.arrays.insert(first_tag, array.clone());
            let mut outcomes = array.0.lock();
            outcomes.codes[start..row].fill(UNKNOWN);
            outcomes.has_begun = true;
            outcomes.in_flight += row - start;
            outcomes.failure = submitted.err();
        }
        Ok(())
    }

    fn room(&self) -> usize {
        (WINDOW + self.client.parked_updates().min(PARKED_MAX)).saturating_sub(self.client.in_flight())
    }

    /// Every operation has a deadline, and ends at once after Ctrl-C.
    pub fn wait_until(&mut self, condition: impl Fn() -> bool) {
        while !condition() {
            self.poll(Duration::MAX);
        }
    }

    pub fn poll(&mut self, wait: Duration) {
        self.client.poll(wait);
        self.take_completions();
    }

    /// Ends all that is in flight, as its deadline would.
    pub fn abandon(&mut self) {
        self.client.interrupt();
        self.take_completions();
    }

    fn take_completions(&mut self) {
        self.board.lock().deliver(std::iter::from_fn(|| self.client.next_completion()));
    }

    fn take_tags(&mut self, count: usize) -> u64 {
        self.next_tag += count as u64;
        self.next_tag - count as u64
    }
}
