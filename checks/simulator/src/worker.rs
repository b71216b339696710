//! A client process: it drives a [`ClientEngine`] as the library does, and records all that it sends and gets.

pub mod fence;
mod growth;
pub mod trading;

use super::Violation;
use super::diary::{Detail, Diary};
use super::dice::{micros, millis};
use super::network::paths::machine_of;
use super::plan::Habits;
use super::stage::{Input, ProcessId, Stage};
use super::tables::draw_spec;
use super::workload::{Task, Workload};
use farline_history::{self as history, Absences, History, OperationId, Reply};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, CommitStep, Done, Failure, Token};
use farline_protocol::map::Map;
use farline_protocol::model::bounded::Receipt;
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::model::table::{Place, Shape};
use farline_protocol::model::update::{Action, Outcome, Step};
use farline_protocol::timing::CORE_WAIT_MAX;
use farline_protocol::wire::message::{Command, Rejection, Request, Response};
use farline_verbs::Outbox;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// The library's default.
const TIMEOUT: Duration = Duration::from_secs(30);
/// Between sprees a worker sends an operation about this often, so that no moment goes unobserved.
const TRICKLE_INTERVAL: Duration = millis(400);
/// It does so even while earlier ones are stuck, up to this many.
const OPEN_MAX: usize = 40;
/// For a question whose answer nobody waits for. The serials of operations start at 1.
const UNRECORDED: Token = Token { serial: 0, tag: 0 };
/// The table that [`Task::Churn`] creates and drops.
const SCRATCH_TABLE: &str = "scratch";

/// A pause that a worker's clock did not show. It may end the updates that are in hand when it is found, and no later ones.
#[derive(Clone, Copy, Debug)]
pub struct HiddenPause {
    ended: Time,
    /// When it first ended an update that was sent after it.
    found_by: Time,
}

impl HiddenPause {
    pub fn until(ended: Time) -> HiddenPause {
        HiddenPause { ended, found_by: Time::MAX }
    }
}

/// An operation whose outcome the worker does not know yet.
#[derive(Debug)]
pub struct Open {
    pub task: Task,
    pub sent: Time,
    /// `None` once it has ended as unknown.
    pub deadline: Option<Time>,
    /// `None` if it is no part of the history.
    id: Option<OperationId>,
    /// The scratch table that it drops, or that guards it.
    scratch: Option<Shape>,
    receipts: Vec<Receipt>,
}

impl Open {
    /// Records what it has fetched, now that it has ended.
    fn enter_values(
        &self,
        stage: &mut Stage,
        workload: &mut Workload,
        history: &mut History,
        reply: &Reply,
    ) -> Result<(), Violation> {
        let values = Vec::from_iter(self.receipts.iter().filter_map(Receipt::get));
        if values.len() != if *reply == Reply::Committed { self.receipts.len() } else { 0 } {
            return Err(format!("{self} has ended as {reply:?}, and fetched {values:?}"));
        }
        match (&self.task, self.id, &mut workload.trading) {
            (&Task::Move(it), _, Some(trading)) => {
                stage.diary.count(trading.end(self.sent..stage.now, it, reply, &values)?)
            }
            (Task::Update(_, additions), Some(id), _) => {
                let fetching = additions
                    .iter()
                    .enumerate()
                    .filter(|&(_, &(cell, bit))| workload.tables.field(cell).is_fetched_by(bit));
                for ((index, &(cell, _)), value) in fetching.zip(values) {
                    let own: u64 = additions[..index].iter().filter(|it| it.0 == cell).map(|it| it.1).sum();
                    history.fetched(id, cell, value.wrapping_sub(own));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn blank_receipts(steps: &[Step]) -> Vec<Receipt> {
    steps
        .iter()
        .filter(|step| matches!(step.action, Action::Fetch(_)))
        .map(|_| Receipt::first_of(1))
        .collect()
}

impl std::fmt::Display for Open {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}, sent at {:?}: {:?}", self.id, self.sent, self.task)
    }
}

#[derive(Debug)]
pub struct Worker {
    pub id: ProcessId,
    /// Its place in the plan.
    pub number: usize,
    pub engine: ClientEngine,
    pub outbox: Outbox,
    /// By the serials of their tokens.
    pub open: BTreeMap<u64, Open>,
    /// What it sends next, before any new job.
    pub queued: VecDeque<Task>,
    /// How many new jobs it sends as fast as its window allows.
    pub spree: usize,
    /// How many operations it keeps open while the cluster is overloaded.
    pub flood: usize,
    /// `None` once it is to send nothing new.
    next_trickle: Option<Time>,
    /// The steps of commits that began in its last turn.
    pub steps_begun: Vec<CommitStep>,
    /// The updates that were acknowledged in its last turn.
    pub acknowledged: Vec<OperationId>,
    /// When those updates were sent that ended as `Paused` in its last turn, and may only if a fault has held them up.
    pub held_up: Vec<Time>,
    /// Until an update that was sent after it has had an outcome.
    pub hidden_pause: Option<HiddenPause>,
    habits: Habits,
    /// It keeps a guard until an update has failed by it, as the member of a group does.
    guard: Option<Shape>,
    /// How many records there were when it last asked for a description.
    records_when_asked: usize,
    last_serial: u64,
    last_turn: Time,
    absences: Absences,
    /// When it last went on after a pause.
    woke: Time,
    /// Whether the engine has asked for no turn for longer than a client with work may. That is no absence.
    has_chosen_to_sleep: bool,
}

impl Worker {
    pub fn new(
        stage: &mut Stage,
        id: ProcessId,
        number: usize,
        habits: Habits,
        addresses: Vec<SocketAddr>,
    ) -> Worker {
        let mut engine = ClientEngine::new(stage.dice.u64(..)).on_machine(format!("{:?}", stage[id].machine));
        engine.introduce(addresses);
        Worker {
            id,
            number,
            engine,
            outbox: Outbox::default(),
            open: BTreeMap::new(),
            queued: VecDeque::new(),
            spree: 0,
            flood: 0,
            next_trickle: Some(stage.now),
            steps_begun: Vec::new(),
            acknowledged: Vec::new(),
            held_up: Vec::new(),
            habits,
            guard: None,
            records_when_asked: 0,
            last_serial: 0,
            last_turn: stage.now,
            absences: Absences::default(),
            woke: Time::ZERO,
            hidden_pause: None,
            has_chosen_to_sleep: false,
        }
    }

    /// Asks a node, or else the sequencer, something that is no part of the history.
    pub fn ask(&mut self, node: Option<SocketAddr>, request: Request) {
        self.engine.ask(UNRECORDED, Time::MAX, node, &request);
    }

    /// Makes it finish what it has, without hurry, and send nothing new.
    pub fn wind_down(&mut self) {
        (self.spree, self.next_trickle, self.habits.impatient_one_in) = (0, None, 0);
    }

    pub fn is_idle(&self) -> bool {
        self.awaited().next().is_none() && self.queued.is_empty()
    }

    /// The open operations.
    pub fn awaited(&self) -> impl Iterator<Item = &Open> {
        self.open.values()
    }

    /// Takes one turn. What it has to send is left in its outbox.
    pub fn run(
        &mut self,
        stage: &mut Stage,
        workload: &mut Workload,
        history: &mut History,
        maps: &[(Time, Arc<Map>)],
    ) -> Result<(), Violation> {
        let last_turn = std::mem::replace(&mut self.last_turn, stage.now);
        if stage[self.id].woke > last_turn {
            self.woke = stage.now;
        }
        if self.woke == stage.now || !self.has_chosen_to_sleep {
            self.absences.note(last_turn..stage.now);
        }
        // The library learns from its kernel that such a gap was only a wait for a core.
        if self.woke < stage.now && stage.now <= last_turn + CORE_WAIT_MAX {
            self.engine.attend_throughout(stage.clock(self.id));
        }
        while let Some(input) = stage[self.id].inputs.pop_front() {
            match input {
                Input::Response(tag, result) => {
                    self.engine.on_response(tag, result.as_deref().map_err(Clone::clone))
                }
                Input::Rpc(..) | Input::ConfigStore(_) => unreachable!("only nodes are sent {input:?}"),
            }
        }
        // A client has been described the cluster before it can name a record.
        let knows = |table| self.engine.description().is_some_and(|known| known.table(table).is_some());
        let is_connected = workload.tables.shapes.last().is_some_and(|shape| knows(shape.table));
        if is_connected {
            self.choose_jobs(stage, workload);
            for task in std::mem::take(&mut self.queued) {
                if self.engine.description().is_some_and(|known| workload.is_known(known, &task)) {
                    self.submit(stage, workload, history, task);
                } else {
                    self.queued.push_back(task);
                }
            }
            // As the library does for a record that is news to it.
            if !self.queued.is_empty() && self.records_when_asked < workload.tables.records().len() {
                self.records_when_asked = workload.tables.records().len();
                self.ask(None, Request::Command(Command::Describe));
            }
        }
        let mut wake = self.engine.drive(stage.clock(self.id), &mut self.outbox);
        self.steps_begun = self.engine.steps_begun().collect();
        while let Some(done) = self.engine.next_done() {
            if self.has_read_across_a_return(workload, maps, &done) {
                stage.diary.count("read: of a pinned snapshot, on a replica that has trailed since");
            }
            self.finish(stage, workload, history, maps, done)?;
            wake = Time::ZERO;
        }
        self.has_chosen_to_sleep = wake > stage.clock(self.id) + millis(30);
        let trickle = self
            .next_trickle
            .filter(|_| is_connected)
            .map(|moment| moment.saturating_sub(stage[self.id].born));
        stage.set_alarm(self.id, wake.min(trickle.unwrap_or(Time::MAX)));
        Ok(())
    }

    fn choose_jobs(&mut self, stage: &mut Stage, workload: &mut Workload) {
        let mut count =
            self.habits.window.saturating_sub(self.open.len() + self.queued.len()).min(self.spree);
        self.spree -= count;
        count = count.max(self.flood.saturating_sub(self.open.len() + self.queued.len()));
        if self.next_trickle.is_some_and(|moment| moment <= stage.now) {
            self.next_trickle = Some(stage.now + stage.dice.up_to(2 * TRICKLE_INTERVAL));
            count += usize::from(self.open.len() < OPEN_MAX);
        }
        for _ in 0..count {
            let local = self.engine.description().filter(|_| self.habits.is_local).and_then(|known| {
                let machine = stage[self.id].machine;
                let is_here = |place: Place| {
                    machine_of(known.map.members[known.map.primary(place.shard()).index()].address) == machine
                };
                workload.local_read(&mut stage.dice, is_here)
            });
            self.queued.push_back(local.unwrap_or_else(|| workload.next_job(&mut stage.dice)));
        }
    }

    fn submit(&mut self, stage: &mut Stage, workload: &mut Workload, history: &mut History, task: Task) {
        let is_impatient = stage.dice.one_in(self.habits.impatient_one_in);
        let timeout = if is_impatient { stage.dice.time(micros(100), millis(1500)) } else { TIMEOUT };
        self.last_serial += 1;
        let (token, deadline) = (Token { serial: self.last_serial, tag: 0 }, stage.clock(self.id) + timeout);
        let mut tables = self.engine.description().into_iter().flat_map(|known| &known.tables);
        let mut scratch = tables.find(|entry| entry.spec.name == SCRATCH_TABLE).map(|entry| entry.shape);
        let mut receipts = Vec::new();
        let request = match &task {
            Task::Survey => {
                self.engine.read(token, deadline, &workload.trading().places(), None);
                None
            }
            &Task::Move(it) => {
                let steps = workload.trading().begin(it);
                receipts = blank_receipts(&steps);
                self.engine.update_fetching(token, stage.clock(self.id)..deadline, &steps, None, &receipts);
                None
            }
            Task::Read(records, at) | Task::Transact(records, at) => {
                let places: Vec<_> = records.iter().map(|&record| workload.tables.place(record)).collect();
                self.engine.read(token, deadline, &places, at.map(|(_, snapshot)| snapshot));
                Some(at.map_or(history::Request::Read, |(first, _)| history::Request::ReadAt(first)))
            }
            Task::Update(conditions, additions) => {
                let mut steps = workload.tables.steps(conditions, additions);
                self.guard = self.guard.or(scratch).filter(|_| workload.fence.is_some());
                scratch = self.guard;
                let guard = workload
                    .fence
                    .as_mut()
                    .zip(self.guard)
                    .map(|(fence, guard)| fence.guard(guard, self.number, additions));
                // As in the library, most updates only depend on their guard, and some also add to it.
                steps.extend(guard.filter(|_| token.serial % 8 == 0));
                receipts = blank_receipts(&steps);
                self.engine.update_fetching(
                    token,
                    stage.clock(self.id)..deadline,
                    &steps,
                    guard.map(|step| step.place),
                    &receipts,
                );
                Some(history::Request::Update {
                    conditions: conditions.clone(),
                    additions: additions.clone(),
                })
            }
            &Task::Pin(keep) => {
                let keep = if token.serial % 2 == 0 { keep.lasting() } else { keep };
                self.engine.ask(token, deadline, None, &Request::Command(Command::Pin(keep)));
                // To the history it is a read of no cells, to which the reads at its snapshot are added.
                Some(history::Request::Read)
            }
            &Task::Grow(table, record_count) => {
                self.engine.ask(token, deadline, None, &Request::Command(Command::Grow(table, record_count)));
                None
            }
            Task::Rename(table, name) => {
                self.engine.ask(
                    token,
                    deadline,
                    None,
                    &Request::Command(Command::Rename(*table, name.clone())),
                );
                None
            }
            Task::Churn => {
                let command = match scratch {
                    Some(shape) => Command::Drop(shape.table),
                    None => Command::Create(draw_spec(&mut stage.dice, SCRATCH_TABLE.into())),
                };
                self.engine.ask(token, deadline, None, &Request::Command(command));
                None
            }
        };
        for (place, lines) in workload.reservations(&mut stage.dice, &task) {
            stage.diary.count("read: reserves a lock");
            self.engine.reserve(place, lines);
        }
        let id = request.map(|request| history.begin(self.id.0, stage.now, request));
        stage.tell(Detail::Operations, format_args!("{:?} sends {id:?} {task:?}", self.id));
        self.open.insert(
            token.serial,
            Open { task, sent: stage.now, deadline: Some(stage.now + timeout), id, scratch, receipts },
        );
    }

    /// Whether this is a read of a pinned snapshot that a replica served after it had trailed and come back.
    fn has_read_across_a_return(&self, workload: &Workload, maps: &[(Time, Arc<Map>)], done: &Done) -> bool {
        let (Done::Read(token, Ok(_)), Some(known)) = (done, self.engine.description()) else { return false };
        let Some(Open { task: Task::Read(records, Some((_, snapshot))), .. }) = self.open.get(&token.serial)
        else {
            return false;
        };
        let has_trailed = |member: MemberIndex| {
            let id = known.map.members[member.index()].id;
            let mut since =
                maps.iter().filter(|(_, map)| (snapshot.epoch..known.map.epoch).contains(&map.epoch));
            since.any(|(_, map)| map.index_of(id).is_some_and(|member| !map.is_active(member)))
        };
        let places = records.iter().map(|&record| workload.tables.place(record));
        let pinned = places.filter(|place| snapshot.pinned.is_some_and(|pin| pin.covers(place.table())));
        pinned.filter_map(|place| known.map.replica_since(place.shard(), snapshot.cut)).any(has_trailed)
    }

    /// Records how an operation ended. An ending that its job and deadline do not allow is a violation.
    fn finish(
        &mut self,
        stage: &mut Stage,
        workload: &mut Workload,
        history: &mut History,
        maps: &[(Time, Arc<Map>)],
        done: Done,
    ) -> Result<(), Violation> {
        let (Done::Read(token, _) | Done::Update(token, _) | Done::Late(token, _) | Done::Asked(token, _)) =
            done;
        if token.serial == UNRECORDED.serial {
            return Ok(());
        }
        let open = self.open.remove(&token.serial).ok_or_else(|| format!("{done:?} had ended already"))?;
        let is_overdue = open.deadline.is_some_and(|deadline| deadline <= stage.now);
        let is_lost = |place| self.engine.description().is_some_and(|known| known.losses().is_lost(place));
        let (what, reply) = match (&open.task, done) {
            (Task::Read(records, at) | Task::Transact(records, at), Done::Read(_, Ok(fetched))) => {
                let seen = workload.tables.values(records, &fetched);
                if let (None, Some(fence)) = (at, &mut workload.fence) {
                    stage.diary.add("fence: an addition was kept out", fence.judge(open.sent, &seen)?);
                }
                if matches!(open.task, Task::Transact(..)) {
                    self.queued.push_back(workload.update_after(&mut stage.dice, records, &seen));
                }
                if let (None, Some(id)) = (at, open.id) {
                    workload.offer_snapshot(&mut stage.dice, id, fetched.snapshot());
                }
                (
                    if at.is_some() { "read: of a snapshot" } else { "read: of the latest state" },
                    Reply::Saw(seen),
                )
            }
            (Task::Survey, Done::Read(_, Ok(fetched))) => {
                let moves = workload.trading().survey(&mut stage.dice, open.sent..stage.now, &fetched)?;
                self.queued.extend(moves.into_iter().map(Task::Move));
                ("read: of the communities", Reply::Nothing)
            }
            (
                Task::Read(_, Some(_)) | Task::Transact(_, Some(_)),
                Done::Read(_, Err(Failure::SnapshotTooOld)),
            ) => ("read: snapshot too old", Reply::Nothing),
            (
                _,
                Done::Read(_, Err(Failure::Lost(table, id))) | Done::Update(_, Err(Failure::Lost(table, id))),
            ) if workload
                .tables
                .shapes
                .iter()
                .chain(workload.trading.iter().map(|trading| &trading.shape))
                .any(|shape| shape.table == table && is_lost(shape.place(id))) =>
            {
                ("operation: a record is lost", Reply::Nothing)
            }
            (_, Done::Read(_, Err(Failure::TimedOut(_)))) if is_overdue => {
                ("read: timed out", Reply::Nothing)
            }
            (_, Done::Update(_, Ok(outcome))) if open.deadline.is_some() => {
                self.hidden_pause.take_if(|pause| pause.ended <= open.sent);
                decided(outcome)
            }
            (_, Done::Update(_, Err(Failure::Lost(table, id))))
                if open.scratch.is_some_and(|guard| guard.table == table && is_lost(guard.place(id))) =>
            {
                ("fence: a guard's record is lost", Reply::Nothing)
            }
            (_, Done::Update(_, Err(Failure::NoSuchTable(table))))
                if open.scratch.is_some_and(|guard| guard.table == table) =>
            {
                self.guard.take_if(|guard| guard.table == table);
                let has_slept = self.woke > open.sent;
                (
                    if has_slept {
                        "fence: an update failed after its writer's pause"
                    } else {
                        "fence: an update failed"
                    },
                    Reply::Nothing,
                )
            }
            (_, Done::Update(_, Err(Failure::TimedOut(_)))) if is_overdue => {
                ("update: timed out", Reply::Nothing)
            }
            (_, Done::Update(_, Err(Failure::Paused))) if self.was_paused_since(open.sent, stage.now) => {
                self.held_up.extend((!self.absences.allow_paused(open.sent)).then_some(open.sent));
                ("update: lapsed in a pause", Reply::Nothing)
            }
            // The writer cannot tell that these came after the pause.
            (_, Done::Update(_, Err(Failure::Paused)))
                if self.hidden_pause.is_some_and(|pause| open.sent <= pause.found_by) =>
            {
                self.hidden_pause.iter_mut().for_each(|pause| pause.found_by = pause.found_by.min(stage.now));
                ("update: lapsed after a hidden pause", Reply::Nothing)
            }
            // No node is left that could rule a hidden pause out, which counts as one.
            (_, Done::Update(_, Err(Failure::Paused))) if has_salvage_left_none(maps, open.sent) => {
                ("update: lapsed in a salvage that left no node of its time", Reply::Nothing)
            }
            (_, Done::Update(_, Err(Failure::Unknown(_)))) if is_overdue => {
                self.open.insert(token.serial, Open { deadline: None, ..open });
                return Ok(());
            }
            (_, Done::Late(_, outcome)) if open.deadline.is_none() => match outcome {
                Some(outcome) => ("update: unknown, then decided", decided(outcome).1),
                None => ("update: unknown, then void", Reply::Nothing),
            },
            (task, Done::Asked(_, Ok(response))) => match (task, *response, open.id) {
                (Task::Pin(_), Response::Pinned(snapshot), Some(id)) => {
                    workload.offer_snapshot(&mut stage.dice, id, snapshot);
                    ("order: snapshot kept", Reply::Saw(Vec::new()))
                }
                (Task::Churn, Response::Described(_) | Response::Rejected(Rejection::TableExists(_)), _) => {
                    if let Some((fence, guard)) = workload.fence.as_mut().zip(open.scratch) {
                        fence.note_drop(guard.table, stage.now);
                        self.queued.push_back(Task::Read(workload.tables.records().collect(), None));
                    }
                    ("order: table created or dropped", Reply::Nothing)
                }
                (_, response, _) => match growth::judge(workload, task, &response, maps) {
                    Some(what) => (what, Reply::Nothing),
                    None => return Err(format!("{task:?} was answered with {response:?}")),
                },
            },
            (_, Done::Asked(_, Err(Failure::TimedOut(_) | Failure::Unknown(_)))) if is_overdue => {
                ("order: timed out", Reply::Nothing)
            }
            (_, done) => return Err(format!("{done:?} is no way to end {open}")),
        };
        stage.diary.count(what);
        open.enter_values(stage, workload, history, &reply)?;
        stage.tell(Detail::Operations, format_args!("{:?} ends {:?}, {what}: {reply:?}", self.id, open.id));
        if let Some(id) = open.id {
            self.acknowledged.extend((reply == Reply::Committed).then_some(id));
            history.end(id, stage.now, reply);
        }
        Ok(())
    }

    /// An engine that has only asked to sleep for too long was not paused.
    fn was_paused_since(&self, moment: Time, now: Time) -> bool {
        self.woke > moment
            && (self.absences.allow_paused(moment) || self.absences.allow_paused_if_held_up(moment, now))
    }

    /// Adds what its session has counted to the diary. To be called once, at its end.
    pub fn enter_counters(&self, diary: &mut Diary) {
        let counters = self.engine.counters();
        diary.add("session: torn slot read again", counters.torn_reads);
        diary.add("session: further trip of a read", counters.extra_trips);
        diary.add("session: lock found taken", counters.lock_conflicts);
        diary.add("session: update forwarded to the combiner", counters.forwarded);
        diary.add("session: evicted with updates under way", counters.evictions);
        diary.add("session: late write rejected", counters.late_writes_rejected);
    }
}

/// Whether records have been given up, and with them the last of the nodes that were members until that `moment`.
fn has_salvage_left_none(maps: &[(Time, Arc<Map>)], moment: Time) -> bool {
    let mut former = maps.iter().filter(|(opened, _)| *opened <= moment).flat_map(|(_, map)| &map.members);
    maps.last()
        .is_some_and(|(_, map)| !map.losses.is_empty() && former.all(|it| map.index_of(it.id).is_none()))
}

fn decided(outcome: Outcome) -> (&'static str, Reply) {
    match outcome {
        Outcome::Committed => ("update: committed", Reply::Committed),
        Outcome::Refused { condition } => ("update: refused", Reply::Refused(condition)),
    }
}
