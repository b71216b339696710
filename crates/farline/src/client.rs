//! Reads and updates, pipelined and blocking.

use crate::bulk::LoadPace;
use crate::carried::Carrying;
use crate::connection::Connection;
use crate::driver::Driver;
use crate::guard::Guard;
use crate::intake::Sets;
use crate::late_answers::LateAnswers;
use crate::results::{AWAITED, IN_FLIGHT_MAX};
use crate::turn::Crowded;
use crate::{
    CLUSTER_VARIABLE, Completion, Error, Handover, InHand, Options, Outcome, RecordId, Records, Result,
    Snapshot, Table, Update,
};
use farline_protocol::Time;
use farline_protocol::client::{Done, DoneQueue, Failure, Token};
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A connection to a cluster, for one thread of one process.
///
/// Its calls do its work. If the program stays away with operations in flight, a thread of the library carries
/// them on. Only a stop of the whole process is a pause, which may end an update with [`Error::Paused`].
pub struct Client {
    pub(crate) connection: Connection,
    pub(crate) guard: Guard,
    /// When the present call's work was handed over, if that was before the call reached this client.
    pub(crate) call_began: Option<Time>,
    /// Keeps the process watched once [`hand_over`](Self::hand_over) has been called.
    pub(crate) open_ended_work: Option<InHand>,
    pub(crate) carrying: Carrying,
    pub(crate) late_answers: LateAnswers,
    pub(crate) crowded: Crowded,
    pub(crate) load_pace: LoadPace,
    /// Its operations' serials are above the first of these, and up to the second.
    pub(crate) serial_base: u64,
    pub(crate) last_serial: u64,
    /// The operations submitted, less those that `next_completion` has returned.
    pub(crate) untaken: usize,
    /// Operations that are over. They are fetched together, so that taking one needs no lock.
    pub(crate) over: DoneQueue,
    /// Kept for its capacity.
    pub(crate) spare_sets: Sets,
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
        let mut client = Client::new(cluster, options, true)?;
        client.connection.await_turn();
        crate::heap::grow_ahead();
        client.connection.driver().is_connecting = true;
        let timeout = client.connection.options.timeout;
        client.set_timeout(timeout.saturating_sub(client.connection.opening_took));
        let tables = client.tables();
        client.connection.arrival.end(client.connection.now());
        client.set_timeout(timeout);
        client.connection.driver().is_connecting = false;
        match tables {
            Err(Error::TimedOut(mut reason)) => {
                if let Some(failure) = &client.connection.driver().config_store_failure {
                    reason = format!("{failure}; and from the nodes that it last named: {reason}");
                }
                Err(Error::Connect { cluster: cluster.into(), reason })
            }
            other => other.map(|_| {
                client.connection.driver().engine.keep_to_history();
                client.connection.copy_description();
                client
            }),
        }
    }

    pub(crate) fn new(cluster: &str, options: Options, needs_map: bool) -> Result<Client> {
        // So that the id of another client's update is never taken for one of its own.
        let serial_base = crate::rpc::draw_random() >> 2;
        Ok(Client {
            connection: Connection::open(cluster, options, needs_map)?,
            guard: Guard::default(),
            call_began: None,
            open_ended_work: None,
            carrying: Carrying::default(),
            late_answers: LateAnswers::default(),
            crowded: Crowded::default(),
            load_pace: LoadPace::default(),
            serial_base,
            last_serial: serial_base,
            untaken: 0,
            over: DoneQueue::default(),
            spare_sets: Sets::default(),
        })
    }

    /// Sets how long the operations submitted from now on may take.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.connection.options.timeout = timeout;
    }

    /// How long an operation may take.
    #[doc(hidden)]
    pub fn timeout(&self) -> Duration {
        self.connection.options.timeout
    }

    /// What this client has seen so far.
    pub fn counters(&self) -> Counters {
        let driver = self.connection.driver();
        let engine = driver.engine.counters();
        Counters {
            torn_reads: engine.torn_reads,
            extra_trips: engine.extra_trips,
            forwarded: engine.forwarded,
            lock_conflicts: engine.lock_conflicts,
            evictions: engine.evictions,
            late_writes_rejected: engine.late_writes_rejected,
            wire_bytes: driver.endpoint.wire_bytes() + driver.pipes.bytes,
        }
    }

    /// Where this client's reads and updates have spent their time so far.
    pub fn stage_times(&self) -> crate::StageTimes {
        self.connection.driver().engine.stage_times()
    }

    /// Reads records of one table from one committed state.
    pub fn read(&mut self, table: &Table, ids: &[u64]) -> Result<Records> {
        self.read_set(table.each_record(ids.iter().copied()))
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

    /// As [`update`](Self::update), for work that was taken on at `handover`.
    #[doc(hidden)]
    pub fn update_part(&mut self, handover: Handover, update: &Update) -> Result<Outcome> {
        let token = self.awaited_token();
        self.start_update(token, Some(handover), update)?;
        self.await_update(token)
    }

    /// Queues a read. Unless this fails, one [`Completion`] with `tag` will follow.
    ///
    /// Operations that are in flight together may take effect in any order.
    pub fn submit_read(&mut self, tag: u64, records: impl IntoIterator<Item = RecordId>) -> Result<()> {
        let token = self.token(tag)?;
        self.start_read(token, None, records).map(|()| self.untaken += 1)
    }

    /// As [`submit_read`](Self::submit_read), from the state of `snapshot`.
    pub fn submit_read_at(
        &mut self,
        tag: u64,
        snapshot: Snapshot,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<()> {
        let token = self.token(tag)?;
        self.start_read(token, Some(snapshot), records).map(|()| self.untaken += 1)
    }

    /// Queues an update. Unless this fails, one [`Completion`] with `tag` will follow.
    #[inline]
    pub fn submit_update(&mut self, tag: u64, update: Update) -> Result<()> {
        let token = self.token(tag).inspect_err(|_| update.blank_receipts())?;
        self.start_update(token, None, &update).map(|()| self.untaken += 1)
    }

    /// As [`submit_update`](Self::submit_update). It ends with [`Error::Paused`], at once or in its completion,
    /// if the client has been paused for too long at any time since `handover`.
    #[inline]
    pub fn submit_part(&mut self, handover: Handover, tag: u64, update: Update) -> Result<()> {
        let token = self.token(tag).inspect_err(|_| update.blank_receipts())?;
        self.start_update(token, Some(handover), &update).map(|()| self.untaken += 1)
    }

    /// Sends all that is queued, and receives. It returns once a completion is waiting, or after `wait`.
    pub fn poll(&mut self, wait: Duration) {
        let wait = if self.over.is_empty() { wait } else { Duration::ZERO };
        self.connection.poll(wait, |driver| !driver.results.set_aside.is_empty());
    }

    /// Ends every submitted operation at once, as though its deadline had passed. Their completions are then waiting.
    pub fn interrupt(&mut self) {
        self.connection.driver().engine.interrupt();
    }

    /// The next operation that is over, without waiting.
    #[inline]
    pub fn next_completion(&mut self) -> Option<Completion> {
        loop {
            if self.over.is_empty() {
                self.fetch_what_is_over();
            }
            let done = self.over.pop_front()?;
            match Completion::of(done, |failure, update| self.connection.driver().explain(failure, update)) {
                Ok(completion) => {
                    self.untaken -= 1;
                    return Some(completion);
                }
                // Nobody submitted a blocking call's operation. It is here if the caller's code panicked in that call.
                Err(Done::Read(..) | Done::Update(..)) => {}
                Err(other) => self.connection.driver().results.file(other),
            }
        }
    }

    fn fetch_what_is_over(&mut self) {
        let mut driver = self.connection.driver();
        if driver.results.set_aside.is_empty() {
            driver.engine.swap_done(&mut self.over);
        } else {
            std::mem::swap(&mut driver.results.set_aside, &mut self.over);
        }
    }

    /// How many submitted operations have not been taken as completions.
    pub fn in_flight(&self) -> usize {
        self.untaken - self.connection.shared.taken_aside.load(Relaxed)
    }

    #[inline]
    pub(crate) fn token(&mut self, tag: u64) -> Result<Token> {
        self.take_serials(1).map(|serial| Token { serial, tag })
    }

    /// The first of the serials for so many operations that are to be submitted, if there is room for them.
    #[inline]
    pub(crate) fn take_serials(&mut self, count: usize) -> Result<u64> {
        if count > IN_FLIGHT_MAX {
            return Err(Error::Invalid(format!(
                "at most {IN_FLIGHT_MAX} operations can be in flight, not {count}"
            )));
        }
        if self.in_flight() + count > IN_FLIGHT_MAX {
            return Err(Error::Busy);
        }
        self.last_serial += count as u64;
        Ok(self.last_serial + 1 - count as u64)
    }

    /// A token for an operation that must be passed to [`await_done`](Self::await_done) once started.
    pub(crate) fn awaited_token(&mut self) -> Token {
        self.last_serial += 1;
        Token { serial: self.last_serial | AWAITED, tag: 0 }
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
            let done = self.filed().results.awaited.remove(&token.serial);
            if let Some(done) = done {
                // The attendant may have received it, so that this thread has not polled since.
                self.connection.copy_description();
                return done;
            }
            self.connection.poll(Duration::MAX, |_| false);
        }
    }

    /// The driver, with every result where a blocking call looks for it.
    pub(crate) fn filed(&mut self) -> MutexGuard<'_, Driver> {
        let mut driver = self.connection.driver();
        std::iter::from_fn(|| self.over.pop_front()).for_each(|done| driver.results.file(done));
        driver.file_all();
        driver
    }

    #[inline]
    pub(crate) fn explain<T>(&self, result: Result<T, Failure>, update: Option<Token>) -> Result<T> {
        result.map_err(|failure| self.connection.driver().explain(failure, update))
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("cluster", &self.connection.name).finish_non_exhaustive()
    }
}
