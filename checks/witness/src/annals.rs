//! Records that seldom change. The *annals* are a large table, so a rebuild takes a while. A *scribe* makes one
//! *entry* after another, each in a few scattered records, so most changes are never covered by a later one.
//! Meanwhile it creates and drops small tables, the *leaves*, and each entry also changes the newest of them.
//! A *review* compares every word of all these with what was acknowledged.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use farline::{Client, Error, Outcome, Schema, Table, Type, Update};
use fastrand::Rng;

use crate::pauses;
use crate::plan::fold;
use crate::recording::{Clock, Event, Recorder};

const NAME: &str = "witness-annals";
const LEAF_PREFIX: &str = "witness-leaf-";
const LEAF_RECORDS: u64 = 1024;
const LEAVES_MAX: usize = 3;
const LEAF_EVERY: Duration = Duration::from_millis(400);
const RECORDS_IN_ENTRY: usize = 32;
const RECORDS_AT_ONCE: u64 = 8192;

/// What a table must hold. Its record 0 counts the entries in it.
struct Model {
    name: String,
    /// For each record, the sums added to its plain field and to its counter.
    sums: Vec<[u64; 2]>,
    is_loaded: bool,
}

pub struct Annals {
    cluster: String,
    recorder: Recorder,
    clock: Clock,
    /// The annals themselves, and then the leaves, oldest first.
    models: VecDeque<Model>,
    entries: u64,
    /// Whether the next entry was sent and never answered.
    is_in_doubt: bool,
    leaves_made: u64,
    dropped: Vec<String>,
}

fn schema() -> Schema {
    Schema::new().plain("locked", Type::U64).plain("gap", Type::Bytes(80)).counter("free", Type::U64)
}

impl Model {
    fn new(name: String, records: u64, is_loaded: bool) -> Model {
        Model { name, sums: vec![[0; 2]; records as usize], is_loaded }
    }

    fn words(&self, id: u64) -> [u64; 12] {
        let mut words = [if self.is_loaded { fold(1, id) } else { 0 }; 12];
        [words[0], words[11]] = self.sums[id as usize];
        words
    }

    /// What an entry adds here: to which record, which field, and how much.
    fn changes(&self, entry: u64) -> Vec<(u64, usize, u64)> {
        let (mut random, records) = (Rng::with_seed(fold(2, entry)), self.sums.len() as u64);
        let scattered =
            (0..RECORDS_IN_ENTRY).map(|_| (random.u64(1..records), random.usize(..2), random.u64(..)));
        let mut changes: Vec<_> = scattered.chain([(0, 1, 1)]).collect();
        changes.sort_unstable();
        changes.dedup_by_key(|change| change.0);
        changes
    }

    fn pieces(&self) -> impl Iterator<Item = Vec<u64>> + use<> {
        let records = self.sums.len() as u64;
        let firsts = (0..records).step_by(RECORDS_AT_ONCE as usize);
        firsts.map(move |first| (first..records.min(first + RECORDS_AT_ONCE)).collect())
    }

    fn review(&self, client: &mut Client) -> Result<Event> {
        let (table, mut wrong) = (client.open_table(&self.name)?, Vec::new());
        for ids in self.pieces() {
            let records = client.read(&table, &ids)?;
            let differs = |&(index, &id): &(usize, &u64)| records.words(index) != self.words(id);
            wrong.extend(ids.iter().enumerate().filter(differs).map(|(_, &id)| id));
        }
        Ok(Event::Review { table: self.name.clone(), records: self.sums.len(), wrong })
    }
}

/// Repeats a call until it is answered. It gives `None` if the scribe is told to stop first.
fn persist<T>(is_over: &AtomicBool, mut call: impl FnMut() -> farline::Result<T>) -> Result<Option<T>> {
    loop {
        match call() {
            Err(Error::TimedOut(_) | Error::Unknown { .. }) if is_over.load(Relaxed) => return Ok(None),
            Err(Error::TimedOut(_) | Error::Unknown { .. }) => {}
            answer => return Ok(Some(answer?)),
        }
    }
}

impl Annals {
    pub fn create(cluster: &str, records: u64, recorder: Recorder, clock: Clock) -> Result<Annals> {
        let (mut client, model) = (Client::connect(cluster)?, Model::new(NAME.into(), records, true));
        let table = client.create_table(NAME, &schema(), records)?;
        for ids in model.pieces() {
            let words = ids.iter().flat_map(|&id| model.words(id));
            client.load(&table, ids[0], &words.flat_map(u64::to_le_bytes).collect::<Vec<u8>>())?;
        }
        let (cluster, models) = (cluster.into(), [model].into());
        Ok(Annals {
            cluster,
            recorder,
            clock,
            models,
            entries: 0,
            is_in_doubt: false,
            leaves_made: 0,
            dropped: vec![],
        })
    }

    /// Makes entries until `is_over`.
    pub fn write(&mut self, turns_leaves: bool, is_over: &AtomicBool) -> Result<()> {
        let (recorder, clock) = (self.recorder.clone(), self.clock);
        std::thread::scope(|scope| {
            let scribe = scope.spawn(|| self.make_entries(turns_leaves, is_over));
            pauses::watch(&recorder, clock, || !scribe.is_finished());
            scribe.join().expect("the scribe panicked")
        })
    }

    fn make_entries(&mut self, turns_leaves: bool, is_over: &AtomicBool) -> Result<()> {
        let mut client = Client::connect(&self.cluster)?;
        client.set_timeout(Duration::from_secs(3));
        let mut tables = VecDeque::new();
        for model in &self.models {
            tables.extend(persist(is_over, || client.open_table(&model.name))?);
        }
        let mut next_leaf = Instant::now();
        while !is_over.load(Relaxed) {
            if turns_leaves && Instant::now() > next_leaf {
                self.turn_leaf(&mut client, &mut tables, is_over)?;
                next_leaf = Instant::now() + LEAF_EVERY.mul_f64(2.0 * fastrand::f64());
            } else {
                self.enter(&mut client, &tables, is_over)?;
            }
        }
        Ok(())
    }

    /// The places in `models` of the tables that an entry changes.
    fn open_places(&self) -> impl Iterator<Item = usize> + use<> {
        [0, self.models.len() - 1].into_iter().take(self.models.len())
    }

    fn enter(&mut self, client: &mut Client, tables: &VecDeque<Table>, is_over: &AtomicBool) -> Result<()> {
        let mut update = Update::new();
        for place in self.open_places() {
            let fields = [tables[place].field::<u64>("locked")?, tables[place].field("free")?];
            for (id, field, amount) in self.models[place].changes(self.entries) {
                update.add(id, fields[field], amount);
            }
        }
        let from = self.clock.now();
        let outcome = match client.update(update) {
            Err(Error::Unknown { update: Some(id), .. }) => persist(is_over, || client.outcome(id))?,
            Err(Error::TimedOut(_)) => Some(None),
            Err(Error::Paused) => {
                self.recorder.note(&Event::Paused(self.clock.since(from)));
                Some(None)
            }
            answer => Some(Some(answer?)),
        };
        match outcome {
            Some(Some(Outcome::Committed)) => self.count_entry(),
            Some(Some(refusal)) => bail!("an entry with no condition came to {refusal:?}"),
            Some(None) => {}
            None => self.is_in_doubt = true,
        }
        Ok(())
    }

    fn count_entry(&mut self) {
        for place in self.open_places() {
            for (id, field, amount) in self.models[place].changes(self.entries) {
                let sum = &mut self.models[place].sums[id as usize][field];
                *sum = sum.wrapping_add(amount);
            }
        }
        self.entries += 1;
        self.recorder.note(&Event::Entry);
    }

    /// Drops the oldest leaf, or else creates one.
    fn turn_leaf(
        &mut self,
        client: &mut Client,
        tables: &mut VecDeque<Table>,
        is_over: &AtomicBool,
    ) -> Result<()> {
        if self.models.len() > LEAVES_MAX
            && let (Some(model), Some(table)) = (self.models.remove(1), tables.remove(1))
        {
            self.dropped.extend(persist(is_over, || client.drop_table(&table))?.map(|()| model.name));
            return Ok(());
        }
        self.leaves_made += 1;
        let name = format!("{LEAF_PREFIX}{}", self.leaves_made);
        let create = || match client.create_table(&name, &schema(), LEAF_RECORDS) {
            Err(Error::TableExists(_)) => client.open_table(&name),
            answer => answer,
        };
        if let Some(table) = persist(is_over, create)? {
            tables.push_back(table);
            self.models.push_back(Model::new(name, LEAF_RECORDS, false));
        }
        Ok(())
    }

    /// Records what is wrong, while the scribe rests.
    pub fn review(&mut self) -> Result<()> {
        let mut client = Client::connect(&self.cluster)?;
        let annals = client.open_table(NAME)?;
        let found = client.read(&annals, &[0])?.get(0, annals.field::<u64>("free")?);
        if std::mem::take(&mut self.is_in_doubt) && found > self.entries {
            self.count_entry();
        }
        let names: Vec<String> = client.tables()?.iter().map(|table| table.name().to_owned()).collect();
        for model in &self.models {
            if names.contains(&model.name) {
                self.recorder.note(&model.review(&mut client)?);
            } else {
                self.recorder.note(&Event::Unexpected(format!("{} is gone", model.name)));
            }
        }
        for name in self.dropped.iter().filter(|name| names.contains(name)) {
            self.recorder.note(&Event::Unexpected(format!("{name} was dropped, and is back")));
        }
        // A read shows one replica, and a later scene might replace a wrong one.
        crate::audit::verify(&mut client, &self.recorder)?;
        self.recorder.flush();
        Ok(())
    }
}
