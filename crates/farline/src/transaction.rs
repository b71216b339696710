//! A closure that reads, decides, and is run again until what it read still holds.

use crate::in_hand::Deliberation;
use crate::process::Process;
use crate::turn::Contest;
use crate::{
    Client, Comparison, Deadline, Error, Field, FieldType, Number, Receipt, RecordId, Records, Result,
    Snapshot, Untyped, Update, random,
};
use farline_protocol::model::update::Step;
use std::collections::{HashMap, HashSet};
use std::time::Duration;
use zerocopy::IntoBytes;

/// The least time that a commit is given, unless the timeout is shorter. One that is cut off has an unknown outcome.
const COMMIT_TIME_MIN: Duration = Duration::from_secs(1);
const NOT_READY: &str = "the transaction was not ready to commit";

/// What the closure of [`Client::transact`] works with.
///
/// Reads show one committed state, with the transaction's own changes on top.
#[derive(Debug)]
pub struct Transaction<'a> {
    client: &'a mut Client,
    work: &'a mut Deliberation,
    contest: &'a Contest,
    snapshot: Option<Snapshot>,
    /// Each record read so far, as one of the records of a read.
    fetched: HashMap<RecordId, (Records, usize)>,
    update: Update,
    /// The fields on which it has a condition, by their offsets.
    required: HashSet<(RecordId, u16)>,
    changes: bool,
    /// How many of the update's steps have been sorted into `changed`.
    sorted_steps: usize,
    changed: HashMap<RecordId, Changed>,
    process: Process,
    deadline: Deadline,
}

/// A record as the transaction's own changes leave it.
#[derive(Debug, Default)]
struct Changed {
    /// Empty until the record is read.
    words: Vec<u64>,
    /// The changes that `words` lacks.
    steps: Vec<Step>,
}

impl Client {
    /// Runs `body`, and commits its changes on condition that every field it read is still the same.
    /// Otherwise it runs `body` again, until the deadline. An error from `body` changes nothing.
    /// After two losses it queues for a turn of up to 0.8 s, in which no other client changes the records of its last run.
    /// All its reads and tries share one timeout, though a commit that has begun is given up to a second more.
    ///
    /// `body` may take as long as that allows. But if the process is stopped at any time from this call on, the
    /// transaction may commit nothing, and end with [`Error::Paused`].
    pub fn transact<T>(&mut self, body: impl FnMut(&mut Transaction) -> Result<T>) -> Result<T> {
        let (deadline, mut contest, process) = (self.call_deadline(), Contest::default(), Process::this());
        let result = self.run_until_committed(body, deadline, &mut contest);
        if process.refuse_child().is_ok() {
            contest.leave(self);
        }
        result
    }

    fn run_until_committed<T>(
        &mut self,
        mut body: impl FnMut(&mut Transaction) -> Result<T>,
        deadline: Deadline,
        contest: &mut Contest,
    ) -> Result<T> {
        let (mut work, mut outlived_snapshot) = (Deliberation::of(self.take_on()), false);
        self.check_term()?;
        let process = Process::this();
        for runs in 0.. {
            let mut prepare = || {
                if !contest.is_left_to_chance() {
                    work.wait_for(|handover| {
                        self.in_time_left(deadline, Duration::ZERO, |client| {
                            contest.await_turn(client, handover)
                        })
                    })?;
                }
                let pin = || self.in_time_left(deadline, Duration::ZERO, |client| client.pin(None));
                outlived_snapshot.then(pin).transpose()
            };
            let snapshot = prepare().map_err(|error| contest.explain(error))?;
            work.begin_run();
            contest.begin_run(self.connection.now());
            let mut transaction = Transaction {
                client: self,
                work: &mut work,
                contest,
                snapshot,
                fetched: HashMap::new(),
                update: Update::new(),
                required: HashSet::new(),
                changes: false,
                sorted_steps: 0,
                changed: HashMap::new(),
                process,
                deadline,
            };
            let result = body(&mut transaction);
            let Transaction { update, changes, .. } = transaction;
            if let Err(forked) = process.refuse_child() {
                return result.and(Err(forked));
            }
            let commit = |handover| {
                self.in_time_left(deadline, COMMIT_TIME_MIN, |client| {
                    contest.commit(client, handover, &update)
                })
            };
            if matches!(result, Err(Error::SnapshotTooOld)) {
                outlived_snapshot = true;
            } else if result.is_err()
                || !changes
                || work.wait_for(commit).map_err(|error| contest.explain(error))?
            {
                return result;
            }
            if self.connection.time_until(deadline).is_zero() {
                break;
            }
            if contest.is_left_to_chance() {
                std::thread::sleep(Duration::from_micros(random::draw() % (50 << runs.min(8))));
            }
        }
        Err(contest.explain(Error::TimedOut(NOT_READY.into())))
    }

    /// Gives one step of a transaction or an export the time until `deadline`, or `least` if that is more.
    pub(crate) fn in_time_left<T>(
        &mut self,
        deadline: Deadline,
        least: Duration,
        step: impl FnOnce(&mut Client) -> Result<T>,
    ) -> Result<T> {
        let left = self.connection.time_until(deadline);
        if left.is_zero() {
            return Err(Error::TimedOut(NOT_READY.into()));
        }
        let deadline = self.connection.deadline_of(left.max(least).min(self.timeout()), Duration::ZERO);
        step(&mut self.until(deadline))
    }
}

impl Transaction<'_> {
    /// Reads a plain `field` or a bounded counter of record `id`. The transaction commits only if it still has this value.
    ///
    /// No condition can test an ordinary counter, so reading one here is an error. Use
    /// [`get_unchecked`](Self::get_unchecked) if a value that has changed since will do.
    pub fn get<T: FieldType>(&mut self, id: u64, field: Field<T>) -> Result<T::Value<'_>> {
        if field.counter && !field.is_bounded {
            self.client.check_histories([field.history])?;
            let field = self.client.live_table(field.shape.table)?.describe_field(field.offset);
            return Err(Error::Invalid(format!(
                "{field} is a counter, which a transaction can only read unchecked"
            )));
        }
        let record = RecordId(field.shape.place(id), field.history);
        self.fetch([record])?;
        if self.required.insert((record, field.offset)) {
            let (records, index) = &self.fetched[&record];
            // Compared as bytes, so that a float that is not a number equals itself.
            self.update.require(id, field.raw(), Comparison::Equal, records.get(*index, field.raw()));
        }
        self.get_unchecked(id, field)
    }

    /// Reads any `field` of record `id` from the transaction's state. The transaction commits even if
    /// it has changed since.
    pub fn get_unchecked<T: FieldType>(&mut self, id: u64, field: Field<T>) -> Result<T::Value<'_>> {
        let record = RecordId(field.shape.place(id), field.history);
        self.fetch([record])?;
        let (records, index) = &self.fetched[&record];
        let new_steps =
            &self.update.steps[std::mem::replace(&mut self.sorted_steps, self.update.steps.len())..];
        for step in new_steps.iter().filter(|step| step.change().is_some()) {
            self.changed.entry(RecordId(step.place, field.history)).or_default().steps.push(*step);
        }
        let mut words = records.words(*index);
        if let Some(changed) = self.changed.get_mut(&record) {
            if changed.words.is_empty() {
                changed.words.extend_from_slice(words);
            }
            changed.steps.drain(..).for_each(|step| step.apply_to_record(&mut changed.words));
            words = &changed.words;
        }
        Ok(T::decode(&words.as_bytes()[field.range()]))
    }

    /// Fetches records in one round trip, so that reading their fields afterwards takes none.
    pub fn fetch(&mut self, records: impl IntoIterator<Item = RecordId>) -> Result<()> {
        let ids = Vec::from_iter(records.into_iter().filter(|record| !self.fetched.contains_key(record)));
        if !ids.is_empty() {
            self.process.refuse_child()?;
            let read = |client: &mut Client| {
                let token = client.awaited_token();
                // So a transaction that changes nothing is fenced too.
                client.guard.admit(None)?;
                let guard = client.guard.place().map(|place| RecordId(place, client.history()));
                client.start_read(token, self.snapshot, ids.iter().copied().chain(guard))?;
                client.await_read(token)
            };
            let records = self
                .work
                .wait_for(|_| self.client.in_time_left(self.deadline, Duration::ZERO, read))
                .map_err(|error| self.contest.explain(error))?;
            self.snapshot = Some(records.snapshot());
            self.fetched
                .extend(ids.into_iter().enumerate().map(|(index, id)| (id, (records.clone(), index))));
        }
        Ok(())
    }

    /// Overwrites `field` of record `id` when the transaction commits.
    pub fn set<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) {
        self.update.set(id, field, value);
        self.changes = true;
    }

    /// Adds to `field` of record `id` when the transaction commits.
    pub fn add<T: Number>(&mut self, id: u64, field: Field<T>, amount: T) {
        self.update.add(id, field, amount);
        self.changes = true;
    }

    /// Adds to a bounded counter when the transaction commits. The receipt is blank until then, so return it from the closure.
    pub fn fetch_add<T: FieldType>(&mut self, id: u64, field: Field<T>, amount: T::Value<'_>) -> Receipt<T> {
        self.changes = true;
        self.update.fetch_add(id, field, amount)
    }

    /// As [`Update::min`], when the transaction commits.
    pub fn min<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) {
        self.update.min(id, field, value);
        self.changes = true;
    }

    /// As [`Update::max`], when the transaction commits.
    pub fn max<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) {
        self.update.max(id, field, value);
        self.changes = true;
    }

    /// As [`add`](Self::add), for a field whose type is known only at run time.
    pub fn add_untyped(&mut self, id: u64, field: Field<Untyped>, amount: &[u8]) {
        self.update.add_untyped(id, field, amount);
        self.changes = true;
    }
}
