//! A client that writes every operation to its journal, before sending it and once it is answered.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use farline::{
    Client, Comparison, Completion, Error, Field, Options, Outcome, Records, Schema, Snapshot, Table, Type,
    Update,
};

use crate::history::{Answer, LANES, Operation, Request, Row, now_us};

pub const RECORDS: u64 = 100;
pub const PATIENCE: Duration = Duration::from_secs(30);

pub fn connect(directory: &Path, options: Options) -> Client {
    Client::connect_with(directory.join("cluster").to_str().unwrap(), options).unwrap()
}

/// Tallies of odd lanes are plain, so even their updates without conditions need locks.
pub fn create_table(client: &mut Client) {
    let mut schema = Schema::new().plain("holder", Type::U64).counter("total", Type::U64);
    for lane in 0..LANES {
        let name = format!("tally{lane}");
        schema = if lane % 2 == 1 { schema.plain(name, Type::U64) } else { schema.counter(name, Type::U64) };
    }
    client.create_table("tallies", &schema, RECORDS).unwrap();
}

pub struct Recorder {
    pub client: Client,
    /// How long the operations sent from now on may take.
    pub timeout: Duration,
    /// The state that the last answered read showed.
    pub last_state: Option<Snapshot>,
    table: Table,
    holder: Field<u64>,
    total: Field<u64>,
    tallies: Vec<Field<u64>>,
    holders_seen: Vec<u64>,
    journal: File,
    last_id: u64,
    pending: HashMap<u64, Operation>,
}

impl Recorder {
    pub fn new(directory: &Path, number: u64, options: Options) -> Recorder {
        let mut client = connect(directory, options);
        let table = client.open_table("tallies").unwrap();
        Recorder {
            client,
            timeout: PATIENCE,
            last_state: None,
            holder: table.field("holder").unwrap(),
            total: table.field("total").unwrap(),
            tallies: (0..LANES).map(|lane| table.field(&format!("tally{lane}")).unwrap()).collect(),
            table,
            holders_seen: vec![0; RECORDS as usize],
            journal: File::create(directory.join(format!("journals/{number}"))).unwrap(),
            last_id: number << 32,
            pending: HashMap::new(),
        }
    }

    pub fn is_busy(&self, lane: usize) -> bool {
        self.pending.values().any(|operation| operation.lane == lane)
    }

    /// Sends a read, of the latest state or of the one that an earlier operation found.
    pub fn read(&mut self, lane: usize, records: &[u64], at: Option<(u64, Snapshot)>) -> u64 {
        let id = self.begin(lane, at.map_or(Request::Read, |(origin, _)| Request::ReadAt(origin)));
        // Each row is named by what was asked for, so a wrong record does not pass for a right one.
        let named = |&record| Row { record, holder: 0, total: 0, tallies: Vec::new() };
        self.pending.get_mut(&id).unwrap().answer = Answer::Rows(records.iter().map(named).collect());
        let records = records.iter().map(|&record| self.table.record(record));
        match at {
            None => self.client.submit_read(id, records).unwrap(),
            Some((_, snapshot)) => self.client.submit_read_at(id, snapshot, records).unwrap(),
        }
        id
    }

    /// Sends an update with conditions on the first `conditions` of `records`.
    pub fn update(&mut self, lane: usize, records: &[u64], conditions: usize) -> u64 {
        let holders: Vec<_> =
            records[..conditions].iter().map(|&record| self.holders_seen[record as usize]).collect();
        let id = self.begin(lane, Request::Update { records: records.to_vec(), holders: holders.clone() });
        let mut update = Update::new();
        for (&record, holder) in records.iter().zip(holders) {
            update.require(record, self.holder, Comparison::Equal, holder).set(record, self.holder, id);
        }
        for &record in records {
            update.add(record, self.tallies[lane], id).add(record, self.total, id);
        }
        self.client.submit_update(id, update).unwrap();
        id
    }

    pub fn snapshot(&mut self, lane: usize) -> (u64, Snapshot) {
        let id = self.begin(lane, Request::Read);
        let snapshot = self.client.snapshot().unwrap();
        let operation = self.pending.remove(&id).unwrap();
        self.write(&Operation { answer: Answer::Rows(Vec::new()), end_us: now_us(), ..operation });
        (id, snapshot)
    }

    /// Waits for all that is in flight.
    pub fn drain(&mut self) {
        while !self.pending.is_empty() {
            self.poll();
        }
    }

    pub fn poll(&mut self) {
        self.client.poll(Duration::from_millis(5));
        while let Some(completion) = self.client.next_completion() {
            let (Completion::Read { tag, .. } | Completion::Update { tag, .. }) = completion;
            let mut operation = self.pending.remove(&tag).expect("one completion for each operation");
            operation.end_us = now_us();
            match completion {
                Completion::Read { result, .. } => self.answer_read(&mut operation, result),
                Completion::Update { result, .. } => self.answer_update(&mut operation, result),
            }
            self.write(&operation);
        }
    }

    fn answer_read(&mut self, operation: &mut Operation, result: farline::Result<Records>) {
        match (result, &mut operation.answer) {
            (Ok(records), Answer::Rows(rows)) => {
                assert_eq!(records.len(), rows.len());
                for (index, row) in rows.iter_mut().enumerate() {
                    row.holder = records.get(index, self.holder);
                    row.total = records.get(index, self.total);
                    row.tallies = self.tallies.iter().map(|&tally| records.get(index, tally)).collect();
                    self.holders_seen[row.record as usize] = row.holder;
                }
                self.last_state = Some(records.snapshot());
            }
            (Err(Error::SnapshotTooOld), answer) if matches!(operation.request, Request::ReadAt(_)) => {
                *answer = Answer::TooOld;
            }
            (Err(Error::TimedOut(_)), answer) => *answer = Answer::Failed,
            (other, _) => panic!("a read ended with {:?}", other.err()),
        }
    }

    fn answer_update(&mut self, operation: &mut Operation, result: farline::Result<Outcome>) {
        let outcome = match result {
            Ok(outcome) => Some(outcome),
            Err(Error::TimedOut(_) | Error::Paused) => None,
            Err(Error::Unknown { update: Some(update), .. }) => {
                self.client.set_timeout(PATIENCE);
                let outcome = self.client.outcome(update).unwrap();
                (operation.doubted, operation.end_us) = (true, now_us());
                outcome
            }
            Err(other) => panic!("an update ended with {other:?}"),
        };
        operation.answer = match outcome {
            Some(Outcome::Committed) => Answer::Committed,
            Some(Outcome::Refused { condition }) => Answer::Refused(condition),
            None => Answer::Failed,
        };
    }

    fn begin(&mut self, lane: usize, request: Request) -> u64 {
        self.last_id += 1;
        let (id, answer) = (self.last_id, Answer::Missing);
        let operation =
            Operation { id, lane, request, answer, doubted: false, start_us: now_us(), end_us: u64::MAX };
        self.write(&operation);
        self.pending.insert(id, operation);
        self.client.set_timeout(self.timeout);
        id
    }

    /// Unbuffered, so that the line outlives a kill.
    fn write(&mut self, operation: &Operation) {
        let line = serde_json::to_string(operation).unwrap() + "\n";
        self.journal.write_all(line.as_bytes()).unwrap();
    }
}
