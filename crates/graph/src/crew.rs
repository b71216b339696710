//! The workers of a run as one generation of their group sees them, with calls that address them by rank.

use std::collections::HashMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use farline::{Client, Schema, Table};
use farline_group::{Depot, Group, View};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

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

/// What a worker says of itself in each gathering and exchange, so that it takes no meeting of its own.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Aside {
    /// By its [stopwatch](Crew::stopwatches).
    seconds: f32,
    reads: u64,
}

/// The step that is under way.
struct Lap {
    began: Instant,
    /// The time in calls that all make together, and their number.
    together: (Duration, u32),
    /// The time for which it has waited for its reads and moves.
    waited: Duration,
    /// The reads of its blocks, and the sum of their times.
    trips: (u32, Duration),
}

impl Lap {
    fn new() -> Self {
        let (together, waited, trips) = Default::default();
        Self { began: Instant::now(), together, waited, trips }
    }
}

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
    /// By rank, the latest.
    asides: Vec<Aside>,
    /// By rank, one of its partitions.
    addresses: Vec<u32>,
    /// The records that it has read from levels' tables, and not yet counted in the run's figures.
    pub reads: u64,
    /// Whether it reads one block at a time. Several end in any order, which decides that of a contracted vertex's links, and so its ties.
    pub is_in_order: bool,
    /// The run's tables that it has opened. To find one takes a trip to the sequencer.
    tables: HashMap<String, Table>,
    lap: Lap,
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
            asides: vec![Aside::default(); size],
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
            lap: Lap::new(),
        }
    }

    /// An amount of work to have under way. A small one stays in the cache. But a large run is on many machines, where
    /// a trip is long, and is a message to each.
    pub fn scaled(&self, bounds: RangeInclusive<usize>) -> usize {
        (bounds.end() * self.size / LARGE_RUN_WORKERS).clamp(*bounds.start(), *bounds.end())
    }

    /// For how many seconds each worker had been at its own work, and in no call that all make together, when it last said so.
    pub fn stopwatches(&self) -> Vec<f64> {
        self.asides.iter().map(|aside| aside.seconds.into()).collect()
    }

    pub fn restart_stopwatch(&mut self) {
        self.busy_since = Instant::now();
        self.asides.iter_mut().for_each(|aside| aside.seconds = 0.0);
    }

    /// The reads of all workers, as far as they have told of them. Those then count as none.
    pub fn take_reads(&mut self) -> u64 {
        self.reads -= self.asides[self.rank].reads;
        self.asides.iter_mut().map(|aside| std::mem::take(&mut aside.reads)).sum()
    }

    fn aside(&self) -> Aside {
        Aside { seconds: self.busy_since.elapsed().as_secs_f32(), reads: self.reads }
    }

    fn hear<T>(&mut self, all: Vec<(Aside, T)>) -> Vec<T> {
        let values;
        (self.asides, values) = all.into_iter().unzip();
        values
    }

    /// Logs the step that has just ended, in the first worker of each part.
    pub fn lap(&mut self, step: impl fmt::Display) {
        let Lap { began, together: (together, calls), waited, trips: (trips, length) } =
            std::mem::replace(&mut self.lap, Lap::new());
        if self.teams.iter().any(|team| team.start == self.rank) {
            let [all_s, together_s, waited_s, trip_s] =
                [began.elapsed(), together, waited, length / trips.max(1)].map(|it| it.as_secs_f64());
            tracing::debug!(
                "{step}: {all_s:.3} s, of which {together_s:.3} s in {calls} calls with the others, \
                 and {waited_s:.3} s waiting for moves and {trips} reads of {trip_s:.3} s"
            );
        }
    }

    /// Waits a while for a submitted read or move to end.
    pub fn poll(&mut self) {
        let began = Instant::now();
        self.client.poll(Duration::from_millis(100));
        self.lap.waited += began.elapsed();
    }

    /// Counts a read of a block that has just ended.
    pub fn count_read(&mut self, records: usize, began: Instant) {
        self.reads += records as u64;
        self.lap.trips = (self.lap.trips.0 + 1, self.lap.trips.1 + began.elapsed());
    }

    fn together<'b, T>(&'b mut self, call: impl FnOnce(&'b mut Group, &mut Client) -> T) -> T {
        let (began, result) = (Instant::now(), call(self.group, self.client));
        self.busy_since += began.elapsed();
        self.lap.together = (self.lap.together.0 + began.elapsed(), self.lap.together.1 + 1);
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
        let own = (self.aside(), value);
        let all = self.together(|group, client| group.gather(client, own))?;
        Ok(self.hear(all))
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

    /// Has the first worker create a table of the run, if it is not there. It waits for nobody, and returns why there is no room.
    pub fn found_table(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Option<String>> {
        let began = Instant::now();
        let table = (self.rank == 0).then(|| self.table(name, schema, record_count)).transpose();
        self.busy_since += began.elapsed();
        match table {
            Err(error) if matches!(error.downcast_ref(), Some(farline::Error::TooLarge(_))) => {
                Ok(Some(format!("{error:#}")))
            }
            other => other.map(|_| None),
        }
    }

    /// As [`gather`](Self::gather), but if any worker brings a `reason`, all get the first as a [`Refusal`].
    pub fn gather_unless<T: Serialize + DeserializeOwned>(
        &mut self,
        reason: Option<String>,
        value: T,
    ) -> Result<Vec<T>> {
        let all = self.gather(reason.map_or(Ok(value), Err))?;
        Ok(all.into_iter().collect::<Result<_, String>>().map_err(Refusal)?)
    }

    /// Sends a message to each worker, and returns the message from each.
    pub fn exchange<T: Serialize + DeserializeOwned>(&mut self, messages: Vec<T>) -> Result<Vec<T>> {
        let (mut received, mut parcels) = (Vec::from_iter((0..self.size).map(|_| None)), Vec::new());
        let aside = self.aside();
        for (rank, message) in messages.into_iter().map(|message| (aside, message)).enumerate() {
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
        Ok(self
            .hear(received.into_iter().collect::<Option<_>>().context("cannot understand another worker")?))
    }
}
