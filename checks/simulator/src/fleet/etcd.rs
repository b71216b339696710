//! The configuration store as five members of etcd, which share the budgets of the first five machines.
//!
//! Askers behave as `Members::ask` does: they begin with the member that last answered, ask the next as well after a
//! stagger, and give up at a limit that doubles. Patient ones begin anywhere, and double the stagger. One that has a large
//! value glances at its version first. A member works on one copy at a time. One whose asker has hung up
//! gets no answer, but still costs a call. The first member leads, and there are no elections.

use super::site;
use crate::dice::{micros, millis};
use crate::network::Network;
use crate::network::meter::{Kind, Load};
use crate::stage::{Machine, ProcessId, Stage};
use farline_config::{LARGE_VALUE_BYTES, as_in_etcd};
use farline_protocol::Time;
use farline_protocol::map::Configuration;
use foldhash::HashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const MEMBERS: usize = 5;
const STAGGER: Duration = millis(100);
const TIMEOUT: Duration = millis(1500);
const TIMEOUT_MAX: Duration = millis(6000);

/// The processor time that etcd 3.4's gateway took for a call, and for each KiB of a value that it read or wrote.
const CALL: Duration = micros(400);
const READING: Duration = micros(9);
const WRITING: Duration = micros(27);
/// Linux keeps so many connections waiting for a listener, and drops the others.
const BACKLOG_MAX: usize = 4096;
/// A call or an answer with no value in it.
const ENVELOPE_BYTES: usize = 300;

/// Who asks. A process may have a thread for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Asker {
    Node(ProcessId),
    /// A witness's look, once a second.
    Lookout(ProcessId),
    /// It starts afresh each time.
    Worker(ProcessId),
    /// A node's glance at the heading, for the workers on the machine with this number.
    Guide(u16),
}

#[derive(Debug, Default)]
struct Habit {
    next_member: usize,
    /// The limits for a read and for a swap, unless they are the least.
    timeouts: [Duration; 2],
    /// The version that it was last given.
    version: u64,
    is_large: bool,
}

#[derive(Debug)]
struct Question {
    asker: Asker,
    machine: Machine,
    kind: Kind,
    began: Time,
    timeout: Duration,
    is_swap: bool,
    is_patient: bool,
    is_glance: bool,
    /// What is to be swapped in, until a member has it.
    value: Option<Box<Configuration>>,
    copies_sent: usize,
}

/// One question, as put to one member.
#[derive(Clone, Copy, Debug)]
struct Copy {
    question: u64,
    asker: Machine,
    member: usize,
    kind: Kind,
    hangs_up: Time,
    /// While a swap is in doubt, small reads go round in its place.
    is_scout: bool,
    is_glance: bool,
}

#[derive(Debug)]
enum Step {
    /// Time to ask the next member, or to give up.
    Turn(u64),
    Arrive(Copy),
    /// A member may begin its next answer.
    Work(usize),
    Return(Copy, u64, Box<Configuration>),
}

#[derive(Debug, Default)]
pub struct Etcd {
    budget_percent: u32,
    pub holds: Configuration,
    version: u64,
    /// The size of what it holds.
    pub stored_bytes: usize,
    is_large: bool,
    /// When each map was recorded.
    pub maps: Vec<Time>,
    habits: HashMap<Asker, Habit>,
    questions: HashMap<u64, Question>,
    backlogs: [VecDeque<Copy>; MEMBERS],
    is_working: [bool; MEMBERS],
    agenda: BTreeMap<(Time, u64), Step>,
    last_serial: u64,
}

/// The gateway has values in base64.
fn wire_bytes(value_bytes: usize) -> usize {
    ENVELOPE_BYTES + value_bytes * 4 / 3
}

/// Sends one message, and returns when it has arrived.
fn carry(
    stage: &mut Stage,
    network: &mut Network,
    kind: Kind,
    ends @ [from, to]: [Machine; 2],
    bytes: usize,
) -> Time {
    if from == to {
        return stage.work(from, Duration::ZERO);
    }
    network.meter.count(kind, ends, Load::of_frame(true, bytes));
    let cost = stage.costs.of_traffic(1, bytes);
    let left = stage.work(from, cost);
    let crossing = stage.site.as_ref().expect("etcd runs on a site").crossing(from, to, left);
    stage.work(to, cost).max(left + crossing)
}

impl Etcd {
    pub fn new(budget_percent: u32) -> Etcd {
        Etcd { budget_percent, holds: Configuration::for_founding(), ..Etcd::default() }
    }

    fn processor_time(&self, per_kilobyte: Duration, bytes: usize) -> Duration {
        (CALL + per_kilobyte * (bytes >> 10) as u32) * 100 / self.budget_percent
    }

    fn plan(&mut self, moment: Time, step: Step) {
        self.last_serial += 1;
        self.agenda.insert((moment, self.last_serial), step);
    }

    pub fn is_idle(&self) -> bool {
        self.backlogs.iter().all(VecDeque::is_empty)
    }

    /// When [`step`](Self::step) is next to be called.
    pub fn due(&self) -> Time {
        self.agenda.first_key_value().map_or(Time::MAX, |(&(moment, _), _)| moment)
    }

    /// Begins to swap `value` in, or else only to read.
    pub fn ask(
        &mut self,
        stage: &Stage,
        network: &mut Network,
        asker: Asker,
        is_patient: bool,
        value: Option<Box<Configuration>>,
    ) {
        let is_swap = value.is_some();
        let (machine, name) = match asker {
            Asker::Node(id) => (stage[id].machine, if is_swap { "a node swaps" } else { "a node reads" }),
            Asker::Lookout(id) => (stage[id].machine, "a lookout reads"),
            Asker::Guide(machine) => (Machine(machine), "a node glances for its workers"),
            Asker::Worker(id) => {
                self.habits.remove(&asker);
                (stage[id].machine, "a worker reads")
            }
        };
        let next_member = if is_patient { site::index_of(machine) % MEMBERS } else { 0 };
        let habit = self.habits.entry(asker).or_insert(Habit { next_member, ..Habit::default() });
        let timeout = habit.timeouts[usize::from(is_swap)].max(TIMEOUT);
        let is_glance = matches!(asker, Asker::Guide(_)) || (habit.is_large && !is_swap);
        let (kind, began) = (network.meter.named("etcd", name), stage.now);
        self.last_serial += 1;
        let question = Question {
            asker,
            machine,
            kind,
            began,
            timeout,
            is_swap,
            is_patient,
            is_glance,
            value,
            copies_sent: 0,
        };
        self.questions.insert(self.last_serial, question);
        self.plan(stage.now, Step::Turn(self.last_serial));
    }

    /// Takes the next step, which may end a question: with what the store holds, or with `None` at its time limit.
    pub fn step(
        &mut self,
        stage: &mut Stage,
        network: &mut Network,
    ) -> Option<(Asker, Option<Box<Configuration>>)> {
        match self.agenda.pop_first()?.1 {
            Step::Turn(serial) => return self.turn(stage, network, serial),
            Step::Arrive(copy) if self.backlogs[copy.member].len() >= BACKLOG_MAX => {}
            Step::Arrive(copy) => {
                self.backlogs[copy.member].push_back(copy);
                if !std::mem::replace(&mut self.is_working[copy.member], true) {
                    self.plan(stage.now, Step::Work(copy.member));
                }
            }
            Step::Work(member) => self.work(stage, network, member),
            Step::Return(copy, version, value) => {
                let is_patient = self.questions.get(&copy.question)?.is_patient;
                let asker = self.end(stage, network, copy.question)?;
                let habit = self.habits.entry(asker).or_default();
                habit.next_member = copy.member;
                if !copy.is_glance || habit.version == version || matches!(asker, Asker::Guide(_)) {
                    (habit.version, habit.is_large) = (version, self.is_large);
                    return Some((asker, Some(value)));
                }
                habit.is_large = false;
                self.ask(stage, network, asker, is_patient, None);
            }
        }
        None
    }

    fn end(&mut self, stage: &Stage, network: &mut Network, serial: u64) -> Option<Asker> {
        let Question { asker, kind, began, is_swap, .. } = self.questions.remove(&serial)?;
        network.meter.time(kind, stage.now - began);
        let timeout = (2 * (stage.now - began)).min(TIMEOUT_MAX);
        self.habits.entry(asker).or_default().timeouts[usize::from(is_swap)] = timeout;
        Some(asker)
    }

    fn turn(
        &mut self,
        stage: &mut Stage,
        network: &mut Network,
        serial: u64,
    ) -> Option<(Asker, Option<Box<Configuration>>)> {
        let question = self.questions.get_mut(&serial)?;
        if stage.now >= question.began + question.timeout {
            stage.diary.count("etcd: a question goes unanswered");
            return Some((self.end(stage, network, serial)?, None));
        }
        let habit = self.habits.entry(question.asker).or_default();
        let member = habit.next_member;
        habit.next_member = (member + 1) % MEMBERS;
        let is_scout = question.is_swap && question.copies_sent > 0;
        let Question { machine: asker, kind, began, timeout, is_patient, is_glance, .. } = *question;
        if network.paths.reach(asker, site::machine(member)) {
            question.copies_sent += 1;
            // A swap has the value and its parity, and is about as large as the one before.
            let bytes = wire_bytes(if question.is_swap && !is_scout { 2 * self.stored_bytes } else { 0 });
            let arrival = carry(stage, network, kind, [asker, site::machine(member)], bytes);
            let copy = Copy {
                question: serial,
                asker,
                member,
                kind,
                hangs_up: stage.now + timeout,
                is_scout,
                is_glance,
            };
            self.plan(arrival, Step::Arrive(copy));
        }
        let least_pause = if is_patient && timeout > TIMEOUT { timeout / 4 } else { STAGGER };
        let pause = least_pause + if is_patient { stage.now - began } else { Duration::ZERO };
        self.plan((stage.now + pause).min(began + timeout), Step::Turn(serial));
        None
    }

    fn work(&mut self, stage: &mut Stage, network: &mut Network, member: usize) {
        let Some(copy) = self.backlogs[member].pop_front() else {
            self.is_working[member] = false;
            return;
        };
        let (machine, bytes) =
            (site::machine(member), if copy.is_scout || copy.is_glance { 0 } else { self.stored_bytes });
        if copy.hangs_up <= stage.now {
            return self.plan(stage.work(machine, self.processor_time(READING, 0)), Step::Work(member));
        }
        let agreed = self.swap(stage, network, copy);
        stage.work(machine, self.processor_time(READING, bytes));
        let arrival = carry(stage, network, copy.kind, [machine, copy.asker], wire_bytes(bytes));
        self.plan(stage.work(machine, Duration::ZERO), Step::Work(member));
        if !copy.is_scout {
            self.plan(arrival.max(agreed), Step::Return(copy, self.version, Box::new(self.holds.clone())));
        }
    }

    /// Has every member log a copy, if it is a swap, whether or not it then wins. Returns when most of them will have.
    fn swap(&mut self, stage: &mut Stage, network: &mut Network, copy: Copy) -> Time {
        let question = self.questions.get_mut(&copy.question).filter(|_| !copy.is_scout);
        let Some((asker, value)) = question.and_then(|it| Some((it.asker, it.value.take()?))) else {
            return stage.now;
        };
        if self.habits[&asker].version == self.version {
            self.maps.extend((value.map() != self.holds.map()).then_some(stage.now));
            let stored = value.to_stored();
            (self.stored_bytes, self.is_large) =
                (as_in_etcd(&stored).len(), stored.len() >= LARGE_VALUE_BYTES);
            self.version += 1;
            self.holds = *value;
        }
        let (bytes, leader) = (2 * self.stored_bytes, site::machine(0));
        stage.work(site::machine(copy.member), self.processor_time(WRITING, bytes));
        let proposed = carry(stage, network, copy.kind, [site::machine(copy.member), leader], bytes);
        let mut logged: [Time; MEMBERS] = std::array::from_fn(|member| {
            carry(stage, network, copy.kind, [leader, site::machine(member)], bytes)
        });
        logged.sort();
        proposed.max(logged[MEMBERS / 2]) + site::FLIGHT
    }
}
