//! The workers of a run as one generation of their group sees them, with calls that address them by rank.

use std::collections::HashMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use farline::{Client, Schema, Table};
use farline_group::{Depot, Group, View};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LARGE_RUN_WORKERS: usize = 128;

/// An error that every worker has, and that would only come again if others took over.
#[derive(Debug)]
pub struct Refusal(pub String);

impl Refusal {
    /// For an error to which every worker comes by itself.
    pub fn of(error: anyhow::Error) -> anyhow::Error {
        Self(format!("{error:#}")).into()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Refusal {}

/// One worker's side. All must make the same calls in the same order.
pub struct Crew<'a> {
    pub client: &'a mut Client,
    pub group: &'a mut Group,
    pub view: &'a View,
    pub rank: usize,
    pub size: usize,
    /// By partition, the rank that has it.
    pub holders: Arc<[u32]>,
    /// The ranks of each part that has any.
    pub teams: Vec<Range<usize>>,
    /// It is put forward by each call that waits for the others.
    busy_since: Instant,
    /// By rank, one of its partitions.
    addresses: Vec<u32>,
    /// The records that it has read from levels' tables, and not yet counted in the run's figures.
    pub reads: u64,
    /// Whether it reads one block at a time. Several end in any order, which decides that of a contracted vertex's links, and so its ties.
    pub is_in_order: bool,
    /// The run's tables that it has opened. To find one takes a trip to the sequencer.
    tables: HashMap<String, Table>,
    /// When the last step ended, what the stopwatch had been put forward by since, and in how many calls.
    lap: (Instant, Duration, u32),
}

impl<'a> Crew<'a> {
    /// No more workers may have joined than there are partitions.
    pub fn new(client: &'a mut Client, group: &'a mut Group, view: &'a View, part_workers: usize) -> Self {
        let (rank, size) = (view.rank, view.members.len());
        let mut addresses = vec![0; size];
        view.owners.iter().zip(0..).for_each(|(&rank, partition)| addresses[rank as usize] = partition);
        let teams =
            view.members.chunk_by(|&one, &next| one as usize / part_workers == next as usize / part_workers);
        let teams = teams.scan(0, |start, team| Some(std::mem::replace(start, *start + team.len())..*start));
        Self {
            teams: teams.collect(),
            busy_since: Instant::now(),
            client,
            group,
            view,
            rank,
            size,
            holders: view.owners[..].into(),
            addresses,
            reads: 0,
            is_in_order: false,
            tables: HashMap::new(),
            lap: (Instant::now(), Duration::ZERO, 0),
        }
    }

    /// An amount of work to have under way. A small one stays in the cache. But a large run is on many machines, where
    /// a trip is long, and is a message to each.
    pub fn scaled(&self, bounds: RangeInclusive<usize>) -> usize {
        (bounds.end() * self.size / LARGE_RUN_WORKERS).clamp(*bounds.start(), *bounds.end())
    }

    /// For how long this worker has been at its own work, and in no call that all make together.
    pub fn stopwatch(&self) -> Duration {
        self.busy_since.elapsed()
    }

    pub fn restart_stopwatch(&mut self) {
        self.busy_since = Instant::now();
    }

    /// Logs the step that has just ended, in the first worker of each part.
    pub fn lap(&mut self, step: impl fmt::Display) {
        let (began, together, calls) = std::mem::replace(&mut self.lap, (Instant::now(), Duration::ZERO, 0));
        if self.teams.iter().any(|team| team.start == self.rank) {
            let [all_s, together_s] = [began.elapsed(), together].map(|it| it.as_secs_f64());
            tracing::debug!(
                "{step}: {all_s:.3} s, of which {together_s:.3} s in {calls} calls with the others"
            );
        }
    }

    fn together<'b, T>(&'b mut self, call: impl FnOnce(&'b mut Group, &mut Client) -> T) -> T {
        let (began, result) = (Instant::now(), call(self.group, self.client));
        self.busy_since += began.elapsed();
        (self.lap.1, self.lap.2) = (self.lap.1 + began.elapsed(), self.lap.2 + 1);
        result
    }

    pub fn deposit(&mut self, pieces: Vec<Vec<u8>>, retain: &[Depot]) -> Result<Depot> {
        match self.together(|group, client| group.deposit(client, pieces, retain)) {
            Err(error @ farline::Error::TooLarge(_)) => Err(Refusal(error.to_string()).into()),
            other => Ok(other?),
        }
    }

    pub fn barrier(&mut self) -> Result<()> {
        Ok(self.together(|group, client| group.barrier(client))?)
    }

    /// Returns the value that each worker brought.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        Ok(self.together(|group, client| group.gather(client, value))?)
    }

    /// Combines the workers' values in the order of their ranks. All get the same result.
    pub fn reduce<T: Serialize + DeserializeOwned>(&mut self, value: T, combine: fn(T, T) -> T) -> Result<T> {
        Ok(self.together(|group, client| group.all_reduce_with(client, value, combine))?)
    }

    pub fn sum<T: Serialize + DeserializeOwned + std::ops::Add<Output = T>>(
        &mut self,
        value: T,
    ) -> Result<T> {
        self.reduce(value, T::add)
    }

    /// If any worker has an error, all get the first as a [`Refusal`].
    pub fn agree<T>(&mut self, result: Result<T>) -> Result<T> {
        let own = result.as_ref().err().map(|error| format!("{error:#}"));
        self.reduce(own, Option::or)?.map_or(result, |reason| Err(Refusal(reason).into()))
    }

    /// Opens a table that lasts as long as the run.
    pub fn table(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
        if !self.tables.contains_key(name) {
            self.tables.insert(name.into(), self.group.table(self.client, name, schema, record_count)?);
        }
        Ok(self.tables[name].clone())
    }

    /// Opens a table of the run, which the first worker creates if it is not there.
    pub fn create_table(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
        let fits = match (self.rank == 0).then(|| self.group.table(self.client, name, schema, record_count)) {
            Some(Err(error @ farline::Error::TooLarge(_))) => Err(error.into()),
            other => Ok(other.transpose()?),
        };
        match self.agree(fits)? {
            Some(table) => Ok(table),
            None => self.table(name, schema, record_count),
        }
    }

    /// Sends a message to each worker, and returns the message from each.
    pub fn exchange<T: Serialize + DeserializeOwned>(&mut self, messages: Vec<T>) -> Result<Vec<T>> {
        let (mut received, mut parcels) = (Vec::from_iter((0..self.size).map(|_| None)), Vec::new());
        for (rank, message) in messages.into_iter().enumerate() {
            match rank == self.rank {
                true => received[rank] = Some(message),
                false => parcels.push((self.addresses[rank], postcard::to_stdvec(&message)?)),
            }
        }
        let delivery = self.together(|group, client| group.exchange_step(client, &parcels, false, None))?;
        drop(parcels);
        for parcel in delivery.parcels {
            received[parcel.sender] = postcard::from_bytes(parcel.bytes).ok();
        }
        received.into_iter().collect::<Option<_>>().context("cannot understand another worker")
    }
}
