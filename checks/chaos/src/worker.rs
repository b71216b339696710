//! A worker process: it sends what it is told to through the public client, and reports what came back
//! and when. The conductor knows of an update before it is sent, so killing a worker hides nothing.

use crate::now;
use anyhow::{Result, bail};
use farline::{
    Client, Comparison, Completion, Error, Field, Options, Outcome, Route, Schema, Table, Type, Update,
    UpdateId,
};
use farline_history::{Absences, Cell, Condition};
use farline_protocol::Time;
use farline_workers::Parent;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

/// A record of 96 bytes, in two lines.
pub const CELLS_PER_RECORD: u32 = 12;
/// Far beyond what any fault lasts.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(1);

pub fn is_counter(Cell(cell): Cell) -> bool {
    cell % 3 == 2
}

pub fn schema() -> Schema {
    (0..CELLS_PER_RECORD).fold(Schema::new(), |schema, cell| {
        let declare = if is_counter(Cell(cell)) { Schema::counter } else { Schema::plain };
        declare(schema, format!("cell {cell}"), Type::U64)
    })
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    Connect { cluster: String, table: String, source: Option<Ipv4Addr>, shares_links: bool },
    Send(Vec<(u64, Job)>),
}

/// Records and cells count from `first_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub first_id: u64,
    /// A timeout short enough to pass during a fault.
    pub impatience: Option<Duration>,
    pub task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    Read(Vec<u32>),
    Update { conditions: Vec<Condition>, additions: Vec<(Cell, u64)> },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    pub serial: u64,
    pub started: Time,
    pub ended: Time,
    /// Whether the answer came from asking later.
    pub was_unknown: bool,
    /// Whether it ended as `Paused` after pauses so short that a fault must have held it up too.
    pub was_held_up: bool,
    pub answer: Answer,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// Every cell of every record.
    Saw(Vec<u64>),
    Committed,
    Refused(usize),
    /// It timed out or its worker was paused for long, and it did not happen.
    Nothing,
    /// An error that no fault explains.
    Failed(String),
}

/// Runs until the parent ends. Its first report is empty, and says that it has connected.
pub fn run() -> Result<()> {
    let mut parent = Parent::<Order, Vec<Ending>>::attach()?;
    let Order::Connect { cluster, table, source, shares_links } = parent.receive()? else {
        bail!("no cluster was named")
    };
    source.into_iter().for_each(farline_transport::set_source_address);
    let route = if shares_links { Route::Auto } else { Route::Direct };
    let mut client = Client::connect_with(&cluster, Options { route, ..Options::default() })?;
    let table = client.open_table(&table)?;
    let fields = (0..CELLS_PER_RECORD).map(|cell| table.field(&format!("cell {cell}")));
    let fields = fields.collect::<Result<_, _>>()?;
    let mut worker = Worker {
        client,
        table,
        fields,
        started: HashMap::default(),
        unknown: Vec::new(),
        absences: Absences::default(),
    };
    let mut last_polled = now();
    parent.send(&Vec::new())?;
    loop {
        while let Some(Order::Send(jobs)) = parent.try_receive()? {
            jobs.into_iter().try_for_each(|(serial, job)| {
                // A pause may begin at any moment between the two readings of the clock.
                let before = now();
                worker.submit(serial, job).map(|()| _ = worker.started.insert(serial, before..now()))
            })?;
        }
        worker.client.poll(POLL);
        let polled = now();
        worker.absences.note(std::mem::replace(&mut last_polled, polled)..polled);
        let endings = worker.take_endings();
        if !endings.is_empty() {
            parent.send(&endings)?;
        }
    }
}

struct Worker {
    client: Client,
    table: Table,
    fields: Vec<Field<u64>>,
    /// The time within which each operation was handed over.
    started: HashMap<u64, Range<Time>>,
    absences: Absences,
    unknown: Vec<(u64, UpdateId)>,
}

impl Worker {
    fn submit(&mut self, serial: u64, Job { first_id, impatience, task }: Job) -> Result<()> {
        self.client.set_timeout(impatience.unwrap_or(PATIENCE));
        let (conditions, additions) = match task {
            Task::Update { conditions, additions } => (conditions, additions),
            Task::Read(records) => {
                let ids = records.iter().map(|&record| self.table.record(first_id + u64::from(record)));
                self.client.submit_read(serial, ids.clone())?;
                // Some later update may find this lock held. If none does, it is in the others' way for a moment.
                return Ok(self.client.reserve(ids.take(usize::from(serial.is_multiple_of(16))))?);
            }
        };
        let locate = |Cell(cell)| {
            (first_id + u64::from(cell / CELLS_PER_RECORD), self.fields[(cell % CELLS_PER_RECORD) as usize])
        };
        let (mut update, mut pinned) = (Update::new(), HashMap::default());
        for condition in conditions {
            let (cell, comparison, value) = match condition {
                Condition::Equal(cell, value) => {
                    (cell, Comparison::Equal, *pinned.entry(cell).or_insert(value))
                }
                Condition::AtLeast(cell, value) => (cell, Comparison::GreaterOrEqual, value),
                Condition::Unequal(cell, value) => (cell, Comparison::Unequal, value),
            };
            let (id, field) = locate(cell);
            update.require(id, field, comparison, value);
        }
        for (cell, bit) in additions {
            let (id, field) = locate(cell);
            // Where a condition pins the old value, overwriting it comes to the same as adding.
            match pinned.remove(&cell) {
                Some(value) => update.set(id, field, value | bit),
                None => update.add(id, field, bit),
            };
        }
        Ok(self.client.submit_update(serial, update)?)
    }

    fn take_endings(&mut self) -> Vec<Ending> {
        let mut endings = Vec::new();
        let mut end = |serial, was_unknown, answer: Result<Answer, Error>| {
            let started = self.started.remove(&serial).expect("an operation ends once");
            let was_held_up = matches!(answer, Err(Error::Paused))
                && !self.absences.allow_paused(started.start)
                && self.absences.allow_paused_if_held_up(started.start, now());
            let answer = answer.unwrap_or_else(|error| match error {
                Error::TimedOut(_) => Answer::Nothing,
                Error::Paused if was_held_up || self.absences.allow_paused(started.start) => Answer::Nothing,
                error => Answer::Failed(error.to_string()),
            });
            endings.push(Ending {
                serial,
                started: started.end,
                ended: now(),
                was_unknown,
                was_held_up,
                answer,
            });
        };
        while let Some(completion) = self.client.next_completion() {
            let (serial, result) = match completion {
                Completion::Read { tag, result } => {
                    let cells = |records: farline::Records| {
                        (0..records.len()).flat_map(|index| records.words(index)).copied().collect()
                    };
                    (tag, result.map(cells).map(Answer::Saw))
                }
                Completion::Update { tag, result } => (tag, result.map(decided)),
            };
            match result {
                Err(Error::Unknown { update: Some(update), .. }) => self.unknown.push((serial, update)),
                result => end(serial, false, result),
            }
        }
        self.client.set_timeout(Duration::ZERO);
        self.unknown.retain(|&(serial, update)| {
            let outcome = self.client.outcome(update);
            outcome.map(|outcome| end(serial, true, Ok(outcome.map_or(Answer::Nothing, decided)))).is_err()
        });
        endings
    }
}

fn decided(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Committed => Answer::Committed,
        Outcome::Refused { condition } => Answer::Refused(condition),
    }
}
