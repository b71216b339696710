//! The client's calls. Each gives up the GIL, and ends soon after a signal handler raises something.

use crate::arrays::{Array, Bytes, Ids};
use crate::board::SideDoor;
use crate::callback::{call, call_back};
use crate::errands::{Asking, Call, Errand, Errands, NoTurn, Step, awaiting_caller, carried};
use crate::error::{InvalidError, Knowledge, UpdateId, exception};
use crate::feeding::{SetFeed, UpdateFeed};
use crate::flights::{Flights, Read, UpdateArray, code};
use crate::guarded::{Guarded, Interruption};
use crate::inquiry::{Answers, Inquiry};
use crate::pickling::{self, json};
use crate::preparation::Preparation;
use crate::read_array::ReadArray;
use crate::receipt::Receipt;
use crate::signals::listening;
use crate::steps::{ArrayStep, Given, rows, whole};
use crate::table::{Declaration, Fields, Table, schema};
use crate::transaction;
use farline::{Caller, Carried, Error, Options, Result};
use farline_admin::{Admin, Progress};
use numpy::PyReadonlyArray1;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[pyclass(frozen, module = "farline._native")]
pub struct Snapshot(pub farline::Snapshot);

#[pymethods]
impl Snapshot {
    #[new]
    fn new(pickled: &str) -> PyResult<Snapshot> {
        pickling::handle(pickled).map(Snapshot)
    }

    fn __getnewargs__(&self) -> (String,) {
        (json(self.0),)
    }
}

/// A handle on a connection: the plain one, or that of a group's view.
#[pyclass(frozen, module = "farline._native")]
pub struct Client {
    connection: Arc<Connection>,
    view: Option<Caller>,
}

pub struct Connection {
    flights: Guarded<Flights>,
    side_door: SideDoor,
    interruption: Interruption,
    /// The client's, for a task that has no turn.
    timeout: Mutex<Duration>,
    errands: Mutex<Errands>,
    answers: Answers,
    /// What named the cluster, which may end it when it is collected. Snapshots and pending results keep it alive too.
    owner: Py<PyAny>,
    cluster: String,
}

impl std::ops::Deref for Client {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl Client {
    pub fn bound_to(&self, caller: Caller) -> Client {
        Client { connection: Arc::clone(&self.connection), view: Some(caller) }
    }

    fn caller(&self) -> Option<Caller> {
        self.view.or_else(awaiting_caller)
    }

    fn in_turn<R: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce(&mut Flights) -> PyResult<R> + Send,
    ) -> PyResult<R> {
        let Some(call) = carried() else {
            return Ok(self.in_turn_unless(python, || false, work)?.expect("nothing made it needless"));
        };
        let has_waited = after_one_wait();
        let done = self.in_turn_unless(python, move || call.is_overdue() || has_waited(), work)?;
        done.ok_or_else(|| if call.is_overdue() { exception(Error::unsent()) } else { NoTurn::new_err(()) })
    }

    /// Leaves the rest of an awaited call to [`carry`](Self::carry). Its first `step` has been taken.
    fn leave<E: Errand + 'static>(&self, step: Step, rest: impl FnOnce() -> E) {
        if step != Step::Over {
            self.errands.lock().add(carried().expect("the call is awaited"), step, rest());
        }
    }

    fn in_turn_unless<R: Send>(
        &self,
        python: Python<'_>,
        is_needless: impl Fn() -> bool + Send,
        work: impl FnOnce(&mut Flights) -> PyResult<R> + Send,
    ) -> PyResult<Option<R>> {
        listening(python, || {
            self.flights.with_unless(python, is_needless, |flights, waited| {
                flights.client.count_calls_from(waited);
                flights.client.carry(carried());
                flights.client.call_as(self.caller());
                work(flights)
            })
        })
    }

    /// Waits for what was submitted. That moves on while another thread has the client, so it may need no turn.
    pub fn wait_until(&self, python: Python<'_>, is_over: impl Fn() -> bool + Sync) -> PyResult<()> {
        let has_ended_meanwhile = || {
            self.side_door.collect();
            is_over()
        };
        let wait = |flights: &mut Flights| {
            flights.wait_until(&is_over);
            self.interruption.end(Ok(()))
        };
        self.in_turn_unless(python, has_ended_meanwhile, wait).map(drop)
    }

    fn fly<R: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce(&mut Flights) -> Result<R> + Send,
    ) -> PyResult<R> {
        self.in_turn(python, |flights| match work(flights) {
            Err(Error::Busy) if carried().is_some() && flights.client.is_asking() => Err(Asking::new_err(())),
            result => self.interruption.end(result.map_err(exception)),
        })
    }

    pub fn call<R: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce(&mut farline::Client) -> Result<R> + Send,
    ) -> PyResult<R> {
        self.fly(python, |flights| work(&mut flights.client))
    }

    /// For a call that changes something. How it ended goes in `receipt`, and only the caller's own exceptions are raised.
    pub fn change<'py, R: Send + IntoPyObject<'py>>(
        &self,
        python: Python<'py>,
        receipt: &Receipt,
        work: impl FnOnce(&mut farline::Client) -> Result<R> + Send,
    ) -> PyResult<()> {
        let run = |flights: &mut Flights| Ok((work(&mut flights.client), self.interruption.take()));
        let (result, raised) = self.in_turn(python, run)?;
        let _once = receipt.0.set(match result {
            Ok(value) => Ok(value.into_py_any(python)?),
            Err(Error::Io(own)) => return Err(own.into()),
            Err(error) => Err(error),
        });
        raised.map_or(Ok(()), Err)
    }

    fn observer(&self, observe: Py<PyAny>) -> impl FnMut(Progress) {
        move |Progress { stage, done_bytes, total_bytes }| {
            self.interruption.attempt(|python| {
                call(&observe, &(stage, done_bytes, total_bytes).into_pyobject(python)?).map(drop)
            })
        }
    }
}

/// For a thread that has other things to see to: it gives up its wait for a turn when it is asked for the second time.
fn after_one_wait() -> impl Fn() -> bool + Send {
    let has_waited = std::cell::Cell::new(false);
    move || has_waited.replace(true)
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| InvalidError::new_err(format!("{seconds} is not a number of seconds to wait")))
}

pub fn steps<'a>(given: &'a [Given<'_>]) -> PyResult<Vec<ArrayStep<'a>>> {
    given.iter().map(ArrayStep::new).collect()
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        python: Python<'_>,
        cluster: &str,
        owner: Py<PyAny>,
        timeout_seconds: f64,
        resend_after_pause: bool,
    ) -> PyResult<Client> {
        let interruption = Interruption::default();
        let asked = interruption.clone();
        let options = Options {
            timeout: duration(timeout_seconds)?,
            resend_after_pause,
            is_interrupted: Some(Box::new(move || asked.has_come())),
            ..Options::default()
        };
        let connected = python.detach(|| farline::Client::connect_with(cluster, options));
        let client = interruption.end(connected.map_err(exception))?;
        let side_door = SideDoor { board: Arc::default(), submitted: client.submitted() };
        let (cluster, timeout) = (client.cluster(), Mutex::new(client.timeout()));
        let flights = Guarded::new("client", Flights::new(client, Arc::clone(&side_door.board)));
        let (errands, answers) = Default::default();
        let connection =
            Connection { flights, side_door, interruption, timeout, errands, answers, owner, cluster };
        Ok(Client { connection: Arc::new(connection), view: None })
    }

    fn cluster(&self) -> (&str, &Py<PyAny>) {
        (&self.connection.cluster, &self.owner)
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        self.flights.close(python, |mut flights| flights.abandon())
    }

    /// Ends all that is in flight, or only `array` if another thread has the client.
    fn abandon(&self, python: Python<'_>, array: &UpdateArray) -> PyResult<()> {
        let has_ended_aside = || {
            self.side_door.abandon([array]);
            array.is_over()
        };
        let abandon = |flights: &mut Flights, _| {
            flights.abandon();
            Ok(())
        };
        self.flights.with_unless(python, has_ended_aside, abandon).map(drop)
    }

    /// Ends the rows of `arrays` that are in flight as their deadline would. It needs no turn.
    fn end_rows(&self, python: Python<'_>, arrays: Vec<Py<UpdateArray>>) {
        python.detach(|| self.side_door.abandon(arrays.iter().map(Py::get)));
    }

    /// For a task, as it makes the call.
    fn begin_call(&self) -> Call {
        Call(Carried { made_at: Instant::now(), timeout: *self.timeout.lock() }, Caller::plain())
    }

    /// An awaited `outcome`. It needs no turn.
    fn inquire(&self, python: Python<'_>, update: &UpdateId) -> PyResult<Inquiry> {
        let inquiry = Inquiry::new(&update.0, self.caller(), self.answers.clone());
        python.detach(|| self.leave(Step::Waits, || inquiry.clone()));
        Ok(inquiry)
    }

    /// Polls for awaited calls, and gives each errand a step. Returns whether those that were put off may be made again.
    fn carry(&self, python: Python<'_>, seconds: f64) -> PyResult<bool> {
        let wait = duration(seconds)?;
        let carried = self.in_turn_unless(python, after_one_wait(), |flights| {
            let mut errands = self.errands.lock();
            let expects = flights.client.in_flight() > 0 || flights.client.is_asking() || !errands.is_empty();
            flights.poll(if expects && !errands.has_advanced { wait } else { Duration::ZERO });
            flights.client.collect_answer();
            let is_answered = !flights.client.is_asking();
            errands.step_each(flights);
            Ok(is_answered)
        });
        if !matches!(carried, Ok(Some(_))) {
            let is_closed = carried.is_err();
            python.detach(|| {
                self.side_door.collect();
                if let Some(mut errands) = self.errands.try_lock() {
                    errands.give_up(|call| is_closed || call.is_overdue());
                }
            });
        }
        Ok(carried? == Some(true))
    }

    fn collect(&self, python: Python<'_>) {
        if !self.flights.is_inherited() {
            python.detach(|| self.side_door.collect());
        }
    }

    fn set_timeout(&self, python: Python<'_>, seconds: f64) -> PyResult<()> {
        let timeout = duration(seconds)?;
        self.call(python, |client| {
            client.set_timeout(timeout);
            *self.timeout.lock() = timeout;
            Ok(())
        })
    }

    fn create_table(
        &self,
        python: Python<'_>,
        receipt: &Receipt,
        name: &str,
        declarations: Vec<Declaration>,
        record_count: u64,
        or_open: bool,
    ) -> PyResult<()> {
        let schema = schema(declarations)?;
        let make = if or_open { farline::Client::open_or_create } else { farline::Client::create_table };
        self.change(python, receipt, |client| make(client, name, &schema, record_count).map(Table))
    }

    fn grow_table(
        &self,
        python: Python<'_>,
        receipt: &Receipt,
        table: &Table,
        record_count: u64,
    ) -> PyResult<()> {
        self.change(python, receipt, |client| client.grow_table(&table.0, record_count).map(Table))
    }

    fn rename_table(&self, python: Python<'_>, receipt: &Receipt, table: &Table, name: &str) -> PyResult<()> {
        self.change(python, receipt, |client| client.rename_table(&table.0, name).map(Table))
    }

    fn reopen_table(&self, python: Python<'_>, table: &Table) -> PyResult<Table> {
        self.call(python, |client| client.reopen_table(&table.0).map(Table))
    }

    fn open_table(&self, python: Python<'_>, name: &str) -> PyResult<Table> {
        self.call(python, |client| client.open_table(name).map(Table))
    }

    fn tables(&self, python: Python<'_>) -> PyResult<Vec<Table>> {
        self.call(python, |client| Ok(client.tables()?.into_iter().map(Table).collect()))
    }

    fn drop_table(&self, python: Python<'_>, receipt: &Receipt, table: &Table) -> PyResult<()> {
        self.change(python, receipt, |client| farline_keyed::drop_table(client, &table.0))
    }

    fn sync(&self, python: Python<'_>) -> PyResult<()> {
        self.call(python, farline::Client::sync)
    }

    fn snapshot(&self, python: Python<'_>, table: Option<&Table>) -> PyResult<Snapshot> {
        let keep = |client: &mut farline::Client| match table {
            Some(table) => client.snapshot_of(&table.0),
            None => client.snapshot(),
        };
        self.call(python, keep).map(Snapshot)
    }

    fn submit_read(
        &self,
        python: Python<'_>,
        snapshot: Option<&Snapshot>,
        parts: Vec<(Bound<'_, Table>, Ids<'_>)>,
    ) -> PyResult<Read> {
        let parts = parts.iter().map(|(table, ids)| Ok((&table.get().0, ids.as_slice()?)));
        let parts = parts.collect::<PyResult<Vec<_>>>()?;
        let records = parts.iter().flat_map(|(table, ids)| ids.iter().map(|&id| table.record(id)));
        self.fly(python, |flights| {
            flights.submit_read(|client, tag| match snapshot {
                Some(snapshot) => client.submit_read_at(tag, snapshot.0, records),
                None => client.submit_read(tag, records),
            })
        })
    }

    fn submit_read_fields(
        &self,
        python: Python<'_>,
        snapshot: Option<&Snapshot>,
        fields: &Fields,
        ids: Ids<'_>,
    ) -> PyResult<Read> {
        let (at, ids) = (snapshot.map(|snapshot| snapshot.0), ids.as_slice()?.iter().copied());
        self.fly(python, |flights| {
            flights.submit_read(|client, tag| client.submit_read_fields(tag, &fields.0, at, ids))
        })
    }

    fn submit_sets(
        &self,
        python: Python<'_>,
        table: &Table,
        ids: Ids<'_>,
        bounds: PyReadonlyArray1<'_, usize>,
    ) -> PyResult<ReadArray> {
        let (ids, bounds) = (ids.as_slice()?, bounds.as_slice()?);
        self.fly(python, |flights| {
            let mut feed = SetFeed::new(flights, &table.0, ids, bounds);
            let array = feed.array.clone();
            if carried().is_some() {
                self.leave(feed.step(flights)?, || feed);
            } else {
                feed.run(flights)?;
            }
            Ok(array)
        })
    }

    fn reserve(&self, python: Python<'_>, table: &Table, ids: Ids<'_>) -> PyResult<()> {
        let ids = ids.as_slice()?;
        self.call(python, |client| client.reserve(ids.iter().map(|&id| table.0.record(id))))
    }

    /// Returns once the last row is in flight, unless it is to `wait`. It is an error only if none was submitted.
    fn run_array(
        &self,
        python: Python<'_>,
        array: &UpdateArray,
        given: Vec<Given<'_>>,
        wait: bool,
    ) -> PyResult<()> {
        let steps = steps(&given)?;
        self.fly(python, |flights| {
            let updates = rows(&steps);
            let mut feed = flights.begin_array(array, &updates)?;
            while flights.feed(array, &mut feed)? != Step::Over {
                flights.poll(feed.rest(&flights.client, flights.client.in_flight()).unwrap_or_default());
            }
            flights.wait_until(|| !wait || array.is_over());
            Ok(())
        })
    }

    /// Submits an awaited update: as the one row of `array` if it `is_whole`, and else row by row.
    fn submit_prepared(
        &self,
        python: Python<'_>,
        preparation: &Preparation,
        array: &UpdateArray,
        given: Vec<Given<'_>>,
        is_whole: bool,
    ) -> PyResult<()> {
        let steps = steps(&given)?;
        self.fly(python, |flights| {
            flights.client.count_calls_from(preparation.handover());
            if is_whole {
                return flights.submit_whole(array, &steps);
            }
            let updates = rows(&steps);
            let mut feed = flights.begin_array(array, &updates)?;
            let step = flights.feed(array, &mut feed)?;
            self.leave(step, || UpdateFeed {
                array: array.clone(),
                feed: feed.into_owned(),
                caller: self.caller(),
            });
            Ok(())
        })
    }

    fn poll(&self, python: Python<'_>, seconds: f64) -> PyResult<()> {
        let wait = duration(seconds)?;
        self.fly(python, |flights| {
            flights.poll(if flights.client.in_flight() > 0 { wait } else { Duration::ZERO });
            Ok(())
        })
    }

    fn update(&self, python: Python<'_>, receipt: &Receipt, given: Vec<Given<'_>>) -> PyResult<()> {
        let steps = steps(&given)?;
        self.change(python, receipt, |client| client.update(whole(&steps)).map(Some).map(code))
    }

    fn outcome(&self, python: Python<'_>, receipt: &Receipt, update: &UpdateId) -> PyResult<()> {
        self.change(python, receipt, |client| match update.0 {
            Knowledge::Lacking(update) => {
                let known = self.answers.lock().remove(&update);
                known.unwrap_or_else(|| client.outcome(update).map(code))
            }
            Knowledge::Ended(code) => Ok(code),
        })
    }

    fn transact(&self, python: Python<'_>, receipt: &Receipt, body: Py<PyAny>) -> PyResult<()> {
        self.change(python, receipt, |client| {
            client.transact(|lent| transaction::attempt(lent, &body, &self.interruption))
        })
    }

    fn load(
        &self,
        python: Python<'_>,
        receipt: &Receipt,
        preparation: &Preparation,
        table: &Table,
        first_id: u64,
        bytes: Bytes<'_>,
    ) -> PyResult<()> {
        let bytes = bytes.as_slice()?;
        self.change(python, receipt, |client| {
            client.count_calls_from(preparation.handover());
            client.load(&table.0, first_id, bytes)
        })
    }

    fn load_scattered(
        &self,
        python: Python<'_>,
        receipt: &Receipt,
        preparation: &Preparation,
        fields: &Fields,
        ids: Ids<'_>,
        bytes: Bytes<'_>,
    ) -> PyResult<()> {
        let rows = ids.as_slice()?.iter().copied().zip(bytes.as_slice()?.chunks(fields.0.row_bytes()));
        self.change(python, receipt, |client| {
            client.count_calls_from(preparation.handover());
            let work = client.take_on();
            client.load_fields(work.handover(), &fields.0, rows)
        })
    }

    fn lost_ids(&self, python: Python<'_>, table: &Table) -> PyResult<Array<u64>> {
        self.call(python, |client| client.lost_ids(&table.0).map(Vec::from_iter).map(Array))
    }

    /// `sink` is given the count of all rows, and then the first id of a piece and its rows.
    fn export(
        &self,
        python: Python<'_>,
        fields: &Fields,
        ids: Option<(u64, u64)>,
        sink: Py<PyAny>,
    ) -> PyResult<()> {
        self.call(python, |client| {
            let export = client.begin_export(&fields.0, ids.map(|(start, end)| start..end))?;
            let count = export.row_count();
            export.run(|ids, rows| {
                call_back(|python| {
                    let piece = (count, ids[0], Array(rows.to_vec()));
                    call(&sink, &piece.into_pyobject(python)?).map(drop)
                })
                .map_err(std::io::Error::other)
            })
        })
    }

    fn status(&self, python: Python<'_>) -> PyResult<String> {
        self.call(python, |client| client.status().map(json))
    }

    fn counters(&self, python: Python<'_>) -> PyResult<String> {
        self.call(python, |client| Ok(json(client.counters())))
    }

    fn checkpoint(
        &self,
        python: Python<'_>,
        receipt: &Receipt,
        keep: i64,
        observe: Py<PyAny>,
    ) -> PyResult<()> {
        let keep = usize::try_from(keep).ok().and_then(std::num::NonZero::new);
        let keep = keep.ok_or_else(|| InvalidError::new_err("keep must be at least 1"))?;
        self.change(python, receipt, |client| {
            client.checkpoint_keeping(keep, self.observer(observe)).map(json)
        })
    }

    fn verify(&self, python: Python<'_>, observe: Py<PyAny>) -> PyResult<String> {
        self.call(python, |client| client.verify(self.observer(observe)).map(json))
    }

    fn drain(&self, python: Python<'_>, receipt: &Receipt, address: &str) -> PyResult<()> {
        let unfit =
            |_| InvalidError::new_err(format!("{address:?} is not an address such as status() gives"));
        let address = address.parse().map_err(unfit)?;
        self.change(python, receipt, |client| client.drain(address))
    }
}
