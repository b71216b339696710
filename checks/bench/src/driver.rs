//! The one way by which a worker reaches the store. It times every operation, enters every update
//! in the intent log and checks every record, and it is where faults are planted.

use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use farline::{Client, Completion, Counters, Error, Options, Outcome, Records, StageTimes};
use farline_verbs::prefetch_all;
use signal_hook::consts::SIGCONT;

use crate::clock::{self, SECOND_NS};
use crate::dataset::{Dataset, Limit};
use crate::held::{Held, HeldUpdate};
use crate::intent_log::{IntentLog, Ticket};
use crate::record::{Change, LINE_WORDS, Record, RecordTable};
use crate::settings::{Plant, Workload};
use crate::tables::{self, Receipts};
use crate::tally::{Count, Second, Stall, Tally, Violation};
use crate::tickets;
use crate::trace::TENTH_NS;
use crate::worker::{Assignment, DRAIN_NS, Schedule};

/// All of a visit's.
const PREFETCHED_RECORDS_MAX: usize = 7;

/// Which waits an operation's wait is counted among.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Move,
    Read,
    /// A large read, of this many records.
    SetRead(u64),
    /// A probe's update. Beside blocking calls also its read, whose answer lies untaken until a call is over.
    Probe,
}

pub enum Answer {
    /// The records must each go through [`Driver::check`].
    Read(Records),
    Committed,
    /// With the number of a condition that did not hold.
    Refused(usize),
    Failed,
}

#[derive(Clone, Copy)]
struct Flight {
    kind: Kind,
    due_ns: u64,
    ticket: Ticket,
}

#[inline]
fn tag_of((Completion::Read { tag, .. } | Completion::Update { tag, .. }): &Completion) -> usize {
    *tag as usize
}

pub struct Driver<'run> {
    pub dataset: &'run Dataset,
    pub tally: Tally,
    /// When the last poll returned. The clock is read once for all that a poll brings.
    pub now_ns: u64,
    schedule: Schedule,
    measuring: bool,
    client: Client,
    records: RecordTable,
    receipts: Receipts,
    worker: usize,
    log: IntentLog,
    held: Held,
    /// The operations whose tags are below `called_tags` are made in blocking calls. They wait here, and then how they ended.
    called: Held,
    called_tags: usize,
    returned: VecDeque<Completion>,
    /// By tag.
    flights: Vec<Option<Flight>>,
    in_flight: usize,
    /// Those that have been taken from the client, and are not yet answers.
    completions: VecDeque<Completion>,
    /// Records below this id are accounts, which must never be overdrawn.
    accounts: u64,
    continued: Arc<AtomicBool>,
    /// When this process last woke from being stopped.
    continued_ns: u64,
    /// What the last poll brought, until it goes into the tally.
    brought: Second,
    plant: Option<Plant>,
    /// The tag of the update in flight that carries the plant.
    planted: Option<usize>,
    counters_taken: Counters,
    cpu_taken_ns: u64,
    stages_taken: StageTimes,
}

impl<'run> Driver<'run> {
    pub fn connect(assignment: &Assignment, dataset: &'run Dataset) -> Result<Self> {
        let settings = &assignment.settings;
        let mut client = farline_workers::connect(&assignment.cluster)?;
        let (records, receipts) = tables::open(&mut client, &assignment.run, settings)?;
        let log = IntentLog::new(File::options().write(true).open(&assignment.log)?, receipts.per_worker);
        let continued = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGCONT, continued.clone())?;
        Ok(Self {
            dataset,
            tally: Tally::default(),
            now_ns: clock::now_ns(),
            schedule: Schedule::default(),
            measuring: false,
            records: RecordTable::new(records, dataset.keys)?,
            receipts,
            worker: assignment.worker,
            log,
            flights: vec![None; tables::most_in_flight(settings)],
            in_flight: 0,
            completions: VecDeque::new(),
            accounts: if settings.workload == Workload::Contended { dataset.vertices } else { 0 },
            continued,
            continued_ns: 0,
            brought: Second::default(),
            plant: settings.plant.filter(|_| assignment.worker == 0),
            planted: None,
            held: Held::default(),
            called: Held::default(),
            called_tags: if settings.calls { settings.window } else { 0 },
            returned: VecDeque::new(),
            counters_taken: client.counters(),
            cpu_taken_ns: 0,
            stages_taken: client.stage_times(),
            client,
        })
    }

    pub fn start(&mut self, schedule: Schedule) {
        self.schedule = schedule;
        self.now_ns = clock::now_ns();
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether new operations may still be started.
    pub fn is_running(&self) -> bool {
        self.now_ns < self.schedule.end_ns
    }

    /// Adds to a count from which a rate is worked out, if the run is being measured.
    #[inline]
    pub fn measure(&mut self, count: Count, amount: u64) {
        self.tally[count] += amount * u64::from(self.measuring);
    }

    #[inline]
    pub fn read(&mut self, tag: usize, kind: Kind, due_ns: u64, ids: impl Iterator<Item = u64>) {
        self.held_with(tag).read(tag as u64, ids);
        self.take_off(tag, Flight { kind, due_ns, ticket: Ticket::default() });
    }

    /// Has the record's lock taken beside the last read.
    #[inline]
    pub fn reserve(&mut self, id: u64) {
        self.held.reserved.push(id);
    }

    #[inline]
    pub fn update(&mut self, tag: usize, kind: Kind, due_ns: u64, change: Change) -> Result<()> {
        let ticket = self.log.enter(self.dataset.keys.effect(change))?;
        let (receipt, copies) = (self.receipts.id(self.worker, ticket.page), self.copies_to_send(tag, kind));
        let update = HeldUpdate { tag: tag as u64, receipt, bit: ticket.bit(), copies };
        let change = self.with_planted_limit(change);
        self.held_with(tag).update(change, update);
        self.take_off(tag, Flight { kind, due_ns, ticket });
        Ok(())
    }

    #[inline]
    fn held_with(&mut self, tag: usize) -> &mut Held {
        if tag < self.called_tags { &mut self.called } else { &mut self.held }
    }

    /// Whether the next poll will make a blocking call of updates.
    pub fn will_call_updates(&self) -> bool {
        self.called.has_updates()
    }

    fn take_off(&mut self, tag: usize, flight: Flight) {
        assert!(self.flights[tag].replace(flight).is_none(), "tag {tag} is in use");
        self.in_flight += 1;
    }

    /// Sends what is queued, and waits for an answer or until `until_ns`. A blocking call is always waited out.
    pub fn poll(&mut self, until_ns: u64) -> Result<()> {
        self.log.save()?;
        self.held.submit(&mut self.client, &self.records, &self.receipts)?;
        self.enter_brought();
        if self.called.is_empty() {
            self.client.poll(Duration::from_nanos(until_ns.saturating_sub(clock::now_ns())));
        } else {
            self.call()?;
        }
        self.now_ns = clock::now_ns();
        if self.continued.swap(false, Ordering::Relaxed) {
            self.continued_ns = clock::now_ns();
        }
        let measuring = (self.schedule.measure_ns..self.schedule.end_ns).contains(&self.now_ns);
        if measuring != self.measuring {
            self.take_times();
            self.measuring = measuring;
        }
        Ok(())
    }

    /// A call that gets nowhere must end in time for its wait to be reported.
    fn call(&mut self) -> Result<()> {
        let left_ns = (self.schedule.end_ns + DRAIN_NS).saturating_sub(clock::now_ns());
        self.client.set_timeout(Options::default().timeout.min(Duration::from_nanos(left_ns)));
        Ok(self.called.call(&mut self.client, &self.records, &self.receipts, &mut self.returned)?)
    }

    /// Takes up to so many completions, and returns their tags. What is kept by tag has left the cache since, so it is
    /// best asked for all at once.
    #[inline]
    pub fn take_completions(&mut self, most: usize) -> impl Iterator<Item = usize> {
        let next = || self.returned.pop_front().or_else(|| self.client.next_completion());
        self.completions.extend(std::iter::from_fn(next).take(most));
        self.completions.iter().map(tag_of).inspect(|&tag| prefetch_all(&self.flights[tag..=tag]))
    }

    /// The next of those. It fails once the cluster has gone back, since this client can then do nothing more.
    #[inline]
    pub fn next_answer(&mut self) -> Result<Option<(usize, Answer)>> {
        let Some(completion) = self.completions.pop_front() else { return Ok(None) };
        let tag = tag_of(&completion);
        if let Some(Completion::Read { result: Ok(next), .. }) = self.completions.get(1) {
            next.pieces(0..next.len().min(PREFETCHED_RECORDS_MAX)).for_each(prefetch_all);
        }
        let flight = self.flights[tag].take().expect("an operation is answered once");
        self.in_flight -= 1;
        let answer = match completion {
            Completion::Read { result: Ok(records), .. } => {
                self.measure(Count::RecordsRead, records.len() as u64);
                Answer::Read(records)
            }
            Completion::Update { result: Ok(outcome), .. } => {
                self.log.answer(flight.ticket, outcome == Outcome::Committed);
                if let Some(value) = self.held_with(tag).take_fetched(tag) {
                    let is_planted = self.plant.take_if(|plant| *plant == Plant::RepeatedTicket).is_some();
                    tickets::take(&mut self.tally, value - u64::from(is_planted));
                }
                match outcome {
                    Outcome::Committed => Answer::Committed,
                    Outcome::Refused { condition } => Answer::Refused(condition),
                }
            }
            Completion::Read { result: Err(error @ Error::WentBack { .. }), .. }
            | Completion::Update { result: Err(error @ Error::WentBack { .. }), .. } => {
                return Err(error.into());
            }
            Completion::Update { result: Err(error), .. } if error.may_have_happened() => {
                self.tally[Count::Unknown] += 1;
                Answer::Failed
            }
            Completion::Update { result: Err(_), .. } => {
                self.log.answer(flight.ticket, false);
                self.tally[Count::Failed] += 1;
                Answer::Failed
            }
            Completion::Read { result: Err(_), .. } => {
                self.tally[Count::Failed] += 1;
                Answer::Failed
            }
        };
        if self.planted.take_if(|planted| *planted == tag).is_some() && matches!(answer, Answer::Committed) {
            self.plant = None;
        }
        self.record_waits(flight.kind, flight.due_ns, 1, !matches!(answer, Answer::Failed));
        Ok(Some((tag, answer)))
    }

    /// Counts operations that have waited from `due_ns` until now, unless the warm-up is still on.
    #[inline]
    pub fn record_waits(&mut self, kind: Kind, due_ns: u64, operations: u64, finished: bool) {
        if self.now_ns < self.schedule.measure_ns {
            return;
        }
        let wait_ns = self.now_ns.saturating_sub(due_ns);
        let Self { tally, brought, .. } = self;
        if due_ns > self.continued_ns {
            let longest_ns = match kind {
                Kind::Read | Kind::SetRead(_) => &mut brought.longest_read_ns,
                Kind::Move | Kind::Probe => &mut brought.longest_update_ns,
            };
            *longest_ns = wait_ns.max(*longest_ns);
        }
        let waits = match kind {
            Kind::Move => &mut tally.move_waits,
            Kind::Read => &mut tally.read_waits,
            Kind::Probe => &mut tally.probe_waits,
            Kind::SetRead(size) => {
                let waits = tally.set_waits.entry(size).or_default();
                waits.record(wait_ns, operations);
                waits.unfinished += u64::from(!finished || self.now_ns >= self.schedule.end_ns);
                &mut tally.read_waits
            }
        };
        waits.record(wait_ns, operations);
        waits.unfinished += if finished { 0 } else { operations };
    }

    /// Counts the moves that the last poll brought.
    pub fn record_moves(&mut self, moves: u64) {
        self.measure(Count::Moves, moves);
        self.brought.moves += moves * u64::from(self.measuring);
    }

    fn enter_brought(&mut self) {
        let brought = std::mem::take(&mut self.brought);
        let wait_ns = brought.longest_read_ns.max(brought.longest_update_ns);
        if wait_ns > 0 || brought.moves > 0 {
            let end_ns = self.now_ns - self.schedule.measure_ns;
            let stall = Stall { wait_ns, end_ns, is_read: wait_ns == brought.longest_read_ns };
            self.tally.add_stall(self.worker, stall);
            self.tally.add_to_timeline(end_ns / SECOND_NS, brought);
            *self.tally.moves_by_tenth.entry(end_ns / TENTH_NS).or_default() += brought.moves;
        }
    }

    /// The record at `index`, if it is a whole state of `id`. `opening` is the fault that the
    /// caller is able to catch, and so the one that may be planted here.
    #[inline]
    pub fn check(&mut self, records: &Records, index: usize, id: u64, opening: Plant) -> Option<Record> {
        let mut record = Record(records.words(index).try_into().expect("a record has twelve words"));
        if self.plant == Some(opening) && self.measuring {
            self.turn_back(id, &mut record);
        }
        if !self.dataset.keys.is_whole(id, &record) {
            self.tally.find(Violation::TornRecord, format!("record {id} was read as {:x?}", record.0));
            return None;
        }
        if id < self.accounts && record.balance().cast_signed() < 0 {
            self.tally
                .find(Violation::Overdrawn, format!("account {id} held {}", record.balance().cast_signed()));
        }
        // Most records have no members, and their limits need not be worked out.
        let size = record.count();
        if size > 0
            && let Some(Limit { places, .. }) = self.dataset.limit(id)
            && size > places
        {
            let description = format!("community {id} was read with {size} members in {places} places");
            self.tally.find(Violation::ReadOverLimit, description);
        }
        Some(record)
    }

    /// Gives up on what is in flight: each operation counts with its whole wait so far, and each
    /// update stays in doubt.
    pub fn abandon(&mut self) -> Result<()> {
        for flight in std::mem::take(&mut self.flights).into_iter().flatten() {
            self.record_waits(flight.kind, flight.due_ns, 1, false);
        }
        Ok(self.log.save()?)
    }

    /// All that has been counted since the last call.
    pub fn take_tally(&mut self) -> Tally {
        self.take_times();
        self.enter_brought();
        let before = std::mem::replace(&mut self.counters_taken, self.client.counters());
        self.tally[Count::TornReadsCaught] += self.counters_taken.torn_reads - before.torn_reads;
        self.tally[Count::Evictions] += self.counters_taken.evictions - before.evictions;
        std::mem::take(&mut self.tally)
    }

    fn take_times(&mut self) {
        let before_ns = std::mem::replace(&mut self.cpu_taken_ns, clock::cpu_ns());
        self.measure(Count::CpuNanoseconds, self.cpu_taken_ns - before_ns);
        let before = std::mem::replace(&mut self.stages_taken, self.client.stage_times());
        if self.measuring {
            self.tally.stages = self.tally.stages + (self.stages_taken - before);
        }
    }

    /// The change as its conditions are to be sent.
    #[inline]
    fn with_planted_limit(&self, mut change: Change) -> Change {
        if let Change::Move { limit: Some(limit), .. } = &mut change {
            match self.plant {
                Some(Plant::IgnoredLimit) => *limit = u64::MAX,
                Some(Plant::EarlyRefusal) => *limit = limit.saturating_sub(1),
                _ => {}
            }
        }
        change
    }

    /// One, unless this update is to be lost or doubled. It is tried again if this one is refused.
    #[inline]
    fn copies_to_send(&mut self, tag: usize, kind: Kind) -> usize {
        let copies = match self.plant {
            Some(Plant::LostUpdate) => 0,
            Some(Plant::DoubledUpdate) => 2,
            _ => return 1,
        };
        if kind != Kind::Move || self.planted.is_some() || !self.measuring {
            return 1;
        }
        self.planted = Some(tag);
        copies
    }

    /// Plants a fault by putting back all or half of the record's first state, if it has left it.
    #[cold]
    fn turn_back(&mut self, id: u64, record: &mut Record) {
        let first = self.dataset.first_state(id);
        if first != *record {
            let from = if self.plant.take() == Some(Plant::TornRecord) { LINE_WORDS } else { 0 };
            record.0[from..].copy_from_slice(&first.0[from..]);
        }
    }
}
