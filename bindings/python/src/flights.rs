//! Reads and arrays of updates that are in flight.

use crate::arrays::{Array, indexes};
use crate::board::Board;
use crate::client::{Client, Snapshot};
use crate::errands::Step;
use crate::error::{UpdateId, exception, exception_like};
use crate::read_array::concatenate;
use crate::steps::{ArrayStep, whole};
use crate::table::Fields;
use farline::{Error, Feed, Outcome, Records, Result, Updates};
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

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

    fn wait(&self, python: Python<'_>, client: &Client) -> PyResult<()> {
        client.wait_until(python, || self.is_over())
    }

    /// The records from `start` up to `end`, which are of one table.
    fn bytes(&self, python: Python<'_>, start: usize, end: usize) -> PyResult<Array<u8>> {
        let records = self.records()?;
        copied(python, end - start, || Ok(concatenate([(records, start..end)].into_iter())))
    }

    /// A row of these fields for each record.
    fn rows(&self, python: Python<'_>, fields: &Fields) -> PyResult<Array<u8>> {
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
) -> PyResult<Array<u8>> {
    let bytes = if count <= COPIED_WITH_GIL_MAX { copy() } else { python.detach(copy) };
    Ok(Array(bytes.map_err(exception)?))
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

    pub fn fail(&self, error: Error) {
        self.0.lock().failure.get_or_insert(error);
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
    /// Whether it has been checked, and has rows that wait for room.
    has_unsent_rows: bool,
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
    /// Whether more rows are to be submitted.
    fn is_fed(&self) -> bool {
        self.has_unsent_rows && !self.is_called_off && self.failure.is_none()
    }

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
        let outcomes = self.0.lock();
        outcomes.in_flight == 0 && !outcomes.is_fed()
    }

    fn wait(&self, python: Python<'_>, client: &Client) -> PyResult<()> {
        client.wait_until(python, || self.is_over())
    }

    fn call_off(&self) {
        self.0.lock().is_called_off = true;
    }

    fn has_begun(&self) -> bool {
        self.0.lock().has_begun
    }

    fn codes(&self) -> Array<i32> {
        Array(self.0.lock().codes.clone())
    }

    fn take(&self) -> (Array<isize>, Array<i32>) {
        let mut outcomes = self.0.lock();
        let rows = std::mem::take(&mut outcomes.fresh);
        (indexes(&rows), Array(rows.iter().map(|&row| outcomes.codes[row]).collect()))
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
    pub board: Arc<Mutex<Board>>,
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

    /// Checks the rows of `array`, and gives them their tags.
    pub fn begin_array<'a>(&mut self, array: &UpdateArray, updates: &'a Updates) -> Result<Feed<'a>> {
        let (first_tag, feed) = (self.take_tags(updates.rows()), Feed::new(&mut self.client, updates)?);
        let mut outcomes = array.0.lock();
        assert_eq!(outcomes.codes.len(), updates.rows(), "the arrays' lengths have been compared");
        (outcomes.tags, outcomes.has_unsent_rows) = (first_tag..self.next_tag, !feed.is_over());
        Ok(feed)
    }

    /// Submits the next rows, if there is room. It is an error only if none was ever submitted.
    pub fn feed(&mut self, array: &UpdateArray, feed: &mut Feed<'_>) -> Result<Step> {
        let (mut board, mut outcomes) = (self.board.lock(), array.0.lock());
        if outcomes.is_fed() {
            match feed.submit(&mut self.client, outcomes.tags.start, outcomes.in_flight) {
                Ok(rows) if rows.is_empty() => return Ok(Step::Waits),
                Ok(rows) => {
                    board.arrays.insert(outcomes.tags.start, array.clone());
                    outcomes.begin(rows);
                    outcomes.has_unsent_rows = !feed.is_over();
                }
                Err(error) if outcomes.has_begun => outcomes.failure = Some(error),
                Err(error) => {
                    outcomes.has_unsent_rows = false;
                    return Err(error);
                }
            }
        }
        Ok(if outcomes.is_fed() { Step::Advanced } else { Step::Over })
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

    pub fn take_tags(&mut self, count: usize) -> u64 {
        self.next_tag += count as u64;
        self.next_tag - count as u64
    }
}
