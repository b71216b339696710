//! Reads and updates, pipelined and blocking.

use crate::connection::Connection;
use crate::guard::Guard;
use crate::own_work::{LONG_WORK_RECORDS, OwnWork};
use crate::{
    CLUSTER_VARIABLE, Error, Handover, Options, Outcome, RecordId, Records, Result, Snapshot, Table, Update,
    UpdateId,
};
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, READ_WORDS_MAX, Token};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::STEPS_MAX;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// The most operations that may be submitted and not yet taken as completions.
const IN_FLIGHT_MAX: usize = 1 << 20;
/// Set in the serial of an operation that a blocking call waits for.
const AWAITED: u64 = 1 << 63;

/// A connection to a cluster, for one thread.
///
/// No thread of its own does its work: operations move only while one of its methods runs. A client that
/// stays away for 800 ms with updates in flight is evicted, so that it holds nobody up. When it is next
/// polled, it learns which of them happened. It sends the others again if it was away for at most 1.1 s in all,
/// until 1.5 s after it was first away. Otherwise they end with [`Error::Paused`].
pub struct Client {
    pub(crate) connection: Connection,
    /// Every table that this client has heard of, dropped ones too, so that errors can name them.
    pub(crate) known_tables: BTreeMap<TableId, Table>,
    pub(crate) guard: Guard,
    last_serial: u64,
    in_flight: usize,
    /// Completions that came while a blocking call was waiting.
    set_aside: VecDeque<Done>,
    /// Results for blocking calls, which came while the caller was waiting for another.
    awaited: BTreeMap<u64, Done>,
    /// What became of the updates that ended as unknown, until the caller asks.
    late: BTreeMap<UpdateId, Option<Outcome>>,
    places: Vec<Place>,
}

/// A submitted operation that is over.
#[derive(Debug)]
pub enum Completion {
    /// See [`Client::submit_read`].
    Read {
        /// As submitted.
        tag: u64,
        /// The records.
        result: Result<Records>,
    },
    /// See [`Client::submit_update`].
    Update {
        /// As submitted.
        tag: u64,
        /// Whether it was committed or refused.
        result: Result<Outcome>,
    },
}

/// What a client has seen so far.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
#[non_exhaustive]
pub struct Counters {
    /// Records that arrived torn, and were fetched again.
    pub torn_reads: u64,
    /// Extra round trips that reads made, for records that were changing.
    pub extra_trips: u64,
    /// Updates on contended records that were handed to the combiner.
    pub forwarded: u64,
    /// Times that an update found a lock taken.
    pub lock_conflicts: u64,
    /// Times that this client had to join again with updates in flight.
    pub evictions: u64,
    /// Requests that a node rejected because this client had been evicted.
    pub late_writes_rejected: u64,
    /// Bytes sent and received.
    pub wire_bytes: u64,
}

impl Client {
    /// Connects to a cluster: a directory, or `etcd://host:port,.../name`. It waits until that serves.
    pub fn connect(cluster: &str) -> Result<Client> {
        Client::connect_with(cluster, Options::default())
    }

    /// Connects to the cluster that `FARLINE_CLUSTER` names.
    pub fn from_environment() -> Result<Client> {
        let unset = |_| Error::Invalid(format!("{CLUSTER_VARIABLE} must name a cluster"));
        Client::connect(&std::env::var(CLUSTER_VARIABLE).map_err(unset)?)
    }

    /// As [`connect`](Self::connect), with other options than the defaults.
    pub fn connect_with(cluster: &str, options: Options) -> Result<Client> {
        let mut client = Client::new(cluster, options)?;
        client.connection.is_connecting = true;
        let timeout = client.connection.options.timeout;
        client.set_timeout(timeout.saturating_sub(client.connection.opening_took));
        let tables = client.tables();
        client.set_timeout(timeout);
        client.connection.is_connecting = false;
        match tables {
            Err(Error::TimedOut(mut reason)) => {
                if let Some(failure) = client.connection.config_store_failure {
                    reason = format!("{failure}; and from the nodes that it last named: {reason}");
                }
                Err(Error::Connect { cluster: cluster.into(), reason })
            }
            other => other.map(|_| client),
        }
    }

    pub(crate) fn new(cluster: &str, options: Options) -> Result<Client> {
        Ok(Client {
            connection: Connection::open(cluster, options)?,
            known_tables: BTreeMap::new(),
            guard: Guard::default(),
            // So that the id of another client's update is never taken for one of its own.
            last_serial: crate::rpc::draw_random() >> 2,
            in_flight: 0,
            set_aside: VecDeque::new(),
            awaited: BTreeMap::new(),
            late: BTreeMap::new(),
            places: Vec::new(),
        })
    }

    /// Sets how long the operations submitted from now on may take.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.connection.options.timeout = timeout;
    }

    /// What this client has seen so far.
    pub fn counters(&self) -> Counters {
        let engine = self.connection.engine.counters();
        Counters {
            torn_reads: engine.torn_reads,
            extra_trips: engine.extra_trips,
            forwarded: engine.forwarded,
            lock_conflicts: engine.lock_conflicts,
            evictions: engine.evictions,
            late_writes_rejected: engine.late_writes_rejected,
            wire_bytes: self.connection.endpoint.wire_bytes(),
        }
    }

    /// Where this client's reads and updates have spent their time so far.
    pub fn stage_times(&self) -> crate::StageTimes {
        self.connection.engine.stage_times()
    }

    /// Reads records of one table from one committed state.
    pub fn read(&mut self, table: &Table, ids: &[u64]) -> Result<Records> {
        self.read_set(ids.iter().map(|&id| table.record(id)))
    }

    /// Reads records of any tables from one committed state.
    pub fn read_set(&mut self, records: impl IntoIterator<Item = RecordId>) -> Result<Records> {
        let token = self.awaited_token();
        self.start_read(token, None, records)?;
        self.await_read(token)
    }

    /// Carries out an update as one step, and waits for its outcome.
    pub fn update(&mut self, update: Update) -> Result<Outcome> {
        let token = self.awaited_token();
        self.start_update(token, None, &update)?;
        self.await_update(token)
    }

    /// Queues a read. Unless this fails, one [`Completion`] with `tag` will follow.
    ///
    /// Operations that are in flight together may take effect in any order.
    pub fn submit_read(&mut self, tag: u64, records: impl IntoIterator<Item = RecordId>) -> Result<()> {
        let token = self.token(tag)?;
        self.start_read(token, None, records).map(|()| self.in_flight += 1)
    }

    /// As [`submit_read`](Self::submit_read), from the state of `snapshot`.
    pub fn submit_read_at(
        &mut self,
        tag: u64,
        snapshot: Snapshot,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<()> {
        let token = self.token(tag)?;
        self.start_read(token, Some(snapshot), records).map(|()| self.in_flight += 1)
    }

    /// Queues an update. Unless this fails, one [`Completion`] with `tag` will follow.
    #[inline]
    pub fn submit_update(&mut self, tag: u64, update: Update) -> Result<()> {
        let token = self.token(tag)?;
        self.start_update(token, None, &update).map(|()| self.in_flight += 1)
    }

    /// As [`submit_update`](Self::submit_update). It ends with [`Error::Paused`], at once or in its completion,
    /// if the client has been paused for too long at any time since `handover`.
    #[inline]
    pub fn submit_part(&mut self, handover: Handover, tag: u64, update: Update) -> Result<()> {
        let token = self.token(tag)?;
        self.start_update(token, Some(handover), &update).map(|()| self.in_flight += 1)
    }

    /// Sends all that is queued, and receives. It returns once a completion is waiting, or after `wait`.
    pub fn poll(&mut self, wait: Duration) {
        self.connection.poll(if self.set_aside.is_empty() { wait } else { Duration::ZERO });
    }

    /// Ends every submitted operation at once, as though its deadline had passed. Their completions are then waiting.
    pub fn interrupt(&mut self) {
        self.connection.engine.interrupt();
    }

    /// The next operation that is over, without waiting.
    #[inline]
    pub fn next_completion(&mut self) -> Option<Completion> {
        loop {
            let completion =
                match self.set_aside.pop_front().or_else(|| self.connection.engine.next_done())? {
                    // Nobody submitted a blocking call's operation. It is here if the caller's code panicked in that call.
                    Done::Read(token, _) | Done::Update(token, _) if token.serial & AWAITED != 0 => continue,
                    Done::Read(token, result) => {
                        Completion::Read { tag: token.tag, result: self.explain(result, None).map(Records) }
                    }
                    Done::Update(token, result) => {
                        Completion::Update { tag: token.tag, result: self.explain(result, Some(token)) }
                    }
                    other => {
                        self.file(other);
                        continue;
                    }
                };
            self.in_flight -= 1;
            return Some(completion);
        }
    }

    /// What became of an update that ended with [`Error::Unknown`]: its outcome, or `None` if it did not
    /// happen. It waits for the cluster like any call. Each update's outcome is given once.
    pub fn outcome(&mut self, update: UpdateId) -> Result<Option<Outcome>> {
        let deadline = self.connection.deadline();
        loop {
            if let Some(outcome) = self.late.remove(&update) {
                return Ok(outcome);
            }
            let left = deadline.checked_sub(self.connection.now());
            let Some(wait) = left.filter(|_| !self.connection.is_interrupted()) else {
                return Err(Error::Unknown {
                    reason: "the cluster has not said".into(),
                    update: Some(update),
                });
            };
            self.poll_and_file(wait);
        }
    }

    /// How many submitted operations have not been taken as completions.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    #[inline]
    fn token(&mut self, tag: u64) -> Result<Token> {
        self.last_serial += 1;
        if self.in_flight < IN_FLIGHT_MAX {
            Ok(Token { serial: self.last_serial, tag })
        } else {
            Err(Error::Busy)
        }
    }

    /// A token for an operation that must be passed to [`await_done`](Self::await_done) once started.
    pub(crate) fn awaited_token(&mut self) -> Token {
        self.last_serial += 1;
        Token { serial: self.last_serial | AWAITED, tag: 0 }
    }

    pub(crate) fn start_read(
        &mut self,
        token: Token,
        at: Option<Snapshot>,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<()> {
        let mut places = std::mem::take(&mut self.places);
        places.clear();
        let mut records = records.into_iter().map(|record| record.0);
        places.extend(records.by_ref().take(LONG_WORK_RECORDS));
        let is_long = places.len() == LONG_WORK_RECORDS;
        let _work = is_long.then(OwnWork::begin);
        if is_long {
            places.extend(records);
        }
        self.check_places(places.iter().copied())?;
        if places.iter().map(|place| place.record_words()).sum::<usize>() > READ_WORDS_MAX {
            return Err(Error::Invalid(format!("one read returns at most {} GiB", READ_WORDS_MAX >> 27)));
        }
        let lifetime = self.lifetime(token);
        self.connection.attend(lifetime.start);
        self.connection.engine.read(token, lifetime.end, &places, at.map(|at| at.0));
        self.connection.has_long_read |= is_long;
        self.places = places;
        Ok(())
    }

    /// The update belongs to an earlier `handover`, or else is handed over now.
    #[inline]
    pub(crate) fn start_update(
        &mut self,
        token: Token,
        handover: Option<Handover>,
        update: &Update,
    ) -> Result<()> {
        let lifetime = self.lifetime(token);
        let now = self.connection.hand_over(lifetime.start);
        let began = handover.map_or(self.connection.stop_in_queue(), |handover| handover.began);
        let handover = handover.unwrap_or(now);
        self.check_for_mistake(update)?;
        let steps_max = STEPS_MAX - self.guard.step_count();
        if update.steps.len() > steps_max {
            return Err(Error::Invalid(format!(
                "one update tests and changes at most {steps_max} numbers or words"
            )));
        }
        self.check_places(update.steps.iter().map(|step| step.place))?;
        // This comes last, since the checks may have waited for the cluster. The engine sees any later pause.
        if (self.connection.attendance.has_paused_since(handover) || self.connection.queueing.is_paused())
            && !self.connection.options.resend_after_pause
        {
            return Err(Error::Paused);
        }
        if let Some(began) = self.connection.attendance.paused_work(handover) {
            self.connection.engine.count_as_paused(began);
        }
        let steps = self.guard.attach(&update.steps);
        self.connection.engine.update(token, began.unwrap_or(lifetime.start)..lifetime.end, steps);
        Ok(())
    }

    #[inline]
    pub(crate) fn check_for_mistake(&mut self, update: &Update) -> Result<()> {
        let Some(mistake) = &update.mistake else { return Ok(()) };
        let field = self.live_table(mistake.table)?.describe_field(mistake.field_offset);
        Err(Error::Invalid(format!("{field} {}", mistake.complaint)))
    }

    /// From now to the deadline. Submitted operations come by the million, and an exact clock would be a cost to each.
    #[inline]
    fn lifetime(&self, token: Token) -> Range<Time> {
        let now =
            if token.serial & AWAITED == 0 { self.connection.roughly_now() } else { self.connection.now() };
        now..now.saturating_add(self.connection.options.timeout)
    }

    /// Fetches the view if a table is news. That may show that an earlier one has gone, which the engine then finds.
    #[inline]
    pub(crate) fn check_places(&mut self, places: impl Iterator<Item = Place>) -> Result<()> {
        let mut checked = None;
        for place in places {
            if checked.replace(place.table()) != Some(place.table()) && !self.is_live(place.table()) {
                self.live_table(place.table())?;
            }
            if let Some(id) = place.id_out_of_range() {
                return Err(self.live_table(place.table())?.out_of_range(id));
            }
        }
        Ok(())
    }

    pub(crate) fn await_read(&mut self, token: Token) -> Result<Records> {
        let Done::Read(_, result) = self.await_done(token) else { unreachable!("the token is a read's") };
        self.explain(result, None).map(Records)
    }

    pub(crate) fn await_update(&mut self, token: Token) -> Result<Outcome> {
        let Done::Update(_, result) = self.await_done(token) else {
            unreachable!("the token is an update's")
        };
        self.explain(result, Some(token))
    }

    /// Every operation has a deadline, so this ends.
    pub(crate) fn await_done(&mut self, token: Token) -> Done {
        loop {
            if let Some(done) = self.awaited.remove(&token.serial) {
                return done;
            }
            self.poll_and_file(Duration::MAX);
        }
    }

    fn poll_and_file(&mut self, wait: Duration) {
        self.connection.poll(wait);
        while let Some(done) = self.connection.engine.next_done() {
            self.file(done);
        }
    }

    /// Keeps a result for whoever will ask for it.
    fn file(&mut self, done: Done) {
        match done {
            Done::Late(token, outcome) => {
                self.late.insert(UpdateId(token.serial), outcome);
                if self.late.len() > IN_FLIGHT_MAX {
                    self.late.pop_first();
                }
            }
            Done::Read(token, _) | Done::Update(token, _) if token.serial & AWAITED == 0 => {
                self.set_aside.push_back(done)
            }
            Done::Read(token, _) | Done::Update(token, _) | Done::Asked(token, _) => {
                drop(self.awaited.insert(token.serial, done))
            }
        }
    }

    #[inline]
    pub(crate) fn explain<T>(&self, result: Result<T, Failure>, update: Option<Token>) -> Result<T> {
        let or_silence = |trouble: String| if trouble.is_empty() { "no answer came".into() } else { trouble };
        result.map_err(|failure| match failure {
            Failure::TimedOut(trouble) => Error::TimedOut(or_silence(trouble)),
            Failure::Unknown(trouble) => Error::Unknown {
                reason: or_silence(trouble),
                update: update.map(|token| UpdateId(token.serial)),
            },
            Failure::Paused => Error::Paused,
            Failure::Stopping => Error::Stopping,
            Failure::SnapshotTooOld => Error::SnapshotTooOld,
            Failure::NoSuchTable(table) => self.no_such_table(table),
            Failure::Lost(table, id) => Error::Lost { table: self.name_of(table), id },
            Failure::Denied(reason) => Error::Connect { cluster: self.connection.name.to_string(), reason },
        })
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("cluster", &self.connection.name).finish_non_exhaustive()
    }
}
