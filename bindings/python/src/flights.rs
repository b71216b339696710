//! Reads and arrays of updates that are in flight.

use crate::board::Board;
use crate::client::Snapshot;
use crate::error::{UpdateId, exception, exception_like};
use crate::read_array::{ReadArray, concatenate, indexes};
use crate::steps::{ArrayStep, whole};
use crate::table::Fields;
use farline::{Error, Feed, Outcome, Records, Result, Table, Updates};
use numpy::PyArray1;
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// An array of reads is submitted in pieces of this many sets, with at most two in flight.
const SETS_AT_ONCE: usize = 1 << 13;
/// So few records are copied in less time than it takes to get the GIL back from another thread.
const COPIED_WITH_GIL_MAX: usize = 256;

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
        copied(python, end - start, || Ok(concatenate([(records, start..end)].into_iter())))
    }

    /// A row of these fields for each record.
    fn rows<'py>(&self, python: Python<'py>, fields: &Fields) -> PyResult<Bound<'py, PyArray1<u8>>> {
        let (records, mut rows) = (self.records()?, Vec::new());
        copied(python, records.len(), || {
            fields.0.append_rows(records, 0..records.len(), &mut rows).map(|()| rows)
        })
    }

    fn snapshot(&self) -> PyResult<Snapshot> {
        Ok(Snapshot(self.records()?.snapshot()))
    }
}

/// Runs a `copy` of so many records, without the GIL if they are many.
fn copied(
    python: Python<'_>,
    count: usize,
    copy: impl FnOnce() -> Result<Vec<u8>> + Send,
) -> PyResult<Bound<'_, PyArray1<u8>>> {
    let bytes = if count <= COPIED_WITH_GIL_MAX { copy() } else { python.detach(copy) };
    Ok(PyArray1::from_vec(python, bytes.map_err(exception)?))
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
        outcomes.fresh.push(row);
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
    /// No row is submitted once this has been set.
    is_called_off: bool,
    in_flight: usize,
    /// The rows that have ended since the last `take`.
    fresh: Vec<usize>,
    unknown: Vec<(usize, farline::UpdateId)>,
    /// The first, after which no more are submitted.
    failure: Option<Error>,
}

impl Outcomes {
    fn begin(&mut self, rows: Range<usize>) {
        self.has_begun = true;
        self.in_flight += rows.len();
        self.codes[rows].fill(UNKNOWN);
    }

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

    fn call_off(&self) {
        self.0.lock().is_called_off = true;
    }

    fn has_begun(&self) -> bool {
        self.0.lock().has_begun
    }

    fn codes<'py>(&self, python: Python<'py>) -> Bound<'py, PyArray1<i32>> {
        let codes = self.0.lock().codes.clone();
        PyArray1::from_vec(python, codes)
    }

    fn take<'py>(&self, python: Python<'py>) -> (Bound<'py, PyArray1<isize>>, Bound<'py, PyArray1<i32>>) {
        let mut outcomes = self.0.lock();
        let rows = std::mem::take(&mut outcomes.fresh);
        let codes = rows.iter().map(|&row| outcomes.codes[row]).collect();
        drop(outcomes);
        (indexes(python, rows), PyArray1::from_vec(python, codes))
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

    /// `submit` is given the tag to use.
    pub fn submit_read(
        &mut self,
        submit: impl FnOnce(&mut farline::Client, u64) -> Result<()>,
    ) -> Result<Read> {
        let (tag, read) = (self.take_tags(1), Read::default());
        let mut board = self.board.lock();
        submit(&mut self.client, tag)?;
        board.reads.insert(tag, read.clone());
        Ok(read)
    }

    /// Returns once the last set is in flight, or one has failed. `bounds` says where each begins in `ids`, and the last ends.
    pub fn submit_sets(&mut self, table: &Table, ids: &[u64], bounds: &[usize]) -> Result<ReadArray> {
        let count = bounds.len() - 1;
        let first_tag = self.take_tags(count);
        let array = ReadArray::new(first_tag, count);
        for start in (0..count).step_by(SETS_AT_ONCE) {
            self.wait_until(|| array.0.lock().in_flight <= SETS_AT_ONCE);
            if array.0.lock().failure.is_some() {
                break;
            }
            let (rows, mut board) = (start..count.min(start + SETS_AT_ONCE), self.board.lock());
            let set = |row: usize| ids[bounds[row]..bounds[row + 1]].iter().map(|&id| table.record(id));
            self.client.submit_read_each(rows.clone().map(|row| (first_tag + row as u64, set(row))))?;
            array.0.lock().in_flight += rows.len();
            board.read_arrays.insert(first_tag, array.clone());
        }
        Ok(array)
    }

    /// Returns once the last row is in flight, or one has failed. It is an error only if none was submitted.
    pub fn submit_array(&mut self, array: &UpdateArray, steps: &[ArrayStep<'_>]) -> Result<()> {
        let mut updates = Updates::new();
        steps.iter().for_each(|step| step.add_to(&mut updates));
        let count = array.0.lock().codes.len();
        assert_eq!(count, updates.rows(), "the arrays' lengths have been compared");
        let (first_tag, mut feed) = (self.take_tags(count), Feed::new(&mut self.client, &updates)?);
        array.0.lock().tags = first_tag..first_tag + count as u64;
        while array.0.lock().failure.is_none() {
            let (mut board, mut outcomes) = (self.board.lock(), array.0.lock());
            if outcomes.is_called_off {
                break;
            }
            match feed.submit(&mut self.client, first_tag) {
                Ok(rows) if rows.is_empty() => {}
                Ok(rows) => {
                    board.arrays.insert(first_tag, array.clone());
                    outcomes.begin(rows);
                }
                Err(error) if outcomes.has_begun => outcomes.failure = Some(error),
                Err(error) => return Err(error),
            }
            drop((outcomes, board));
            let Some(wait) = feed.rest(&self.client, self.client.in_flight()) else { break };
            self.poll(wait);
        }
        Ok(())
    }

    /// Submits all the `steps` as one update, which is the only row of `array`.
    pub fn submit_whole(&mut self, array: &UpdateArray, steps: &[ArrayStep<'_>]) -> Result<()> {
        let (tag, update) = (self.take_tags(1), whole(steps));
        // That may wait for the cluster, which must not keep the array from being called off.
        self.client.check_update(&update)?;
        let (mut board, mut outcomes) = (self.board.lock(), array.0.lock());
        if !outcomes.is_called_off {
            self.client.submit_update(tag, update)?;
            board.arrays.insert(tag, array.clone());
            outcomes.tags = tag..tag + 1;
            outcomes.begin(0..1);
        }
        Ok(())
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
