//! What every part of the simulated world uses: the clock and its agenda, the dice, and the processes.

use super::capacity::Costs;
use super::config_store::Visit;
use super::diary::{Detail, Diary};
use super::dice::{Dice, micros};
use super::faults::{Hiccup, Remedy};
use super::fleet::Site;
use super::network::LinkEvent;
use super::plan::Weather;
use farline_protocol::Time;
use farline_protocol::map::Configuration;
use farline_protocol::node::RpcId;
use farline_verbs::{Fault, Memory, Region, RegionId, Tag};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fmt::Arguments;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// One life of a node or a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Machine(pub u16);

impl Machine {
    /// One of the few that a script has.
    pub fn numbered(number: u8) -> Machine {
        Machine(number.into())
    }
}

#[derive(Debug)]
pub enum Event {
    /// Something has come for a process.
    Run(ProcessId),
    /// A process may have asked to be driven now.
    Alarm(ProcessId),
    Link(LinkEvent),
    ConfigStore(Box<Visit>),
    Heal(Remedy),
    Hiccup(Hiccup),
    /// Time to look for operations that have waited too long.
    Patrol,
}

/// What a process finds when it next runs.
#[derive(Debug)]
pub enum Input {
    Response(Tag, Result<Vec<u64>, Fault>),
    Rpc(RpcId, Vec<u64>),
    /// What the configuration store holds and how often it has been started anew, unless it did not answer.
    ConfigStore(Option<(Box<Configuration>, u32)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Running,
    /// Every step takes up to this long, in its agent too.
    Slow(Duration),
    /// Its own thread has stopped, and its agent has not.
    Stuck,
    Paused,
    /// Paused for a moment, which is no illness.
    Stalled,
    Dead,
}

#[derive(Debug)]
pub struct Process {
    pub machine: Machine,
    pub health: Health,
    /// The origin of its clock.
    pub born: Time,
    /// When it last came out of a pause.
    pub woke: Time,
    /// What its agent serves, if it is a node. It outlives the process, for the audit.
    pub memory: Option<Memory>,
    /// When its relay next gets a core, while it is slow.
    relay_runs: Time,
    pub inputs: VecDeque<Input>,
    /// Whether a turn of its is on the agenda.
    is_roused: bool,
    /// When it asked to be driven, and the earliest alarm that is on the agenda for it.
    wanted: Time,
    alarm: Time,
}

impl Process {
    pub fn is_worker(&self) -> bool {
        self.memory.is_none()
    }

    pub fn region(&self, id: RegionId) -> Option<Arc<Region>> {
        self.memory.as_ref()?.registry().region(id).cloned()
    }

    pub fn is_healthy(&self) -> bool {
        matches!(self.health, Health::Running | Health::Stalled)
    }

    /// The relay is a part of the agent.
    pub fn agent_runs(&self) -> bool {
        !matches!(self.health, Health::Paused | Health::Stalled | Health::Dead)
    }

    pub fn thread_runs(&self) -> bool {
        matches!(self.health, Health::Running | Health::Slow(_))
    }
}

#[derive(Debug)]
pub struct Stage {
    pub now: Time,
    pub dice: Dice,
    pub diary: Diary,
    pub weather: Weather,
    pub costs: Costs,
    /// The machines of a run that measures. With none, the `weather` alone delays frames.
    pub site: Option<Site>,
    /// When each machine will have done all that it has been asked to.
    pub busy_until: Vec<Time>,
    /// Stands for time zero, for the shipped code that takes an `Instant`. Only differences matter to that.
    origin: Instant,
    processes: Vec<Process>,
    /// When, in what order among equals, and where in `events`.
    agenda: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<Event>>,
    /// The places in `events` that are free.
    vacant: Vec<usize>,
    /// How many events there have been on the agenda.
    pub scheduled: u64,
    /// How often all the machines have been booted again. A process proves the end only of those in its own boot.
    pub boots: u64,
}

impl Stage {
    pub fn new(dice: Dice, diary: Diary, weather: Weather, costs: Costs) -> Stage {
        let (busy_until, origin) = (vec![Time::ZERO; 256], Instant::now() + Duration::from_secs(3600));
        let (processes, agenda, events, vacant) = Default::default();
        Stage {
            now: Time::ZERO,
            dice,
            diary,
            weather,
            costs,
            site: None,
            busy_until,
            origin,
            processes,
            agenda,
            events,
            vacant,
            scheduled: 0,
            boots: 0,
        }
    }

    pub fn schedule(&mut self, moment: Time, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.scheduled += 1;
        self.agenda.push(Reverse((moment.max(self.now), self.scheduled, place)));
    }

    /// Moves the clock to the next event, or to `limit` if there is none before it.
    pub fn next_event(&mut self, limit: Time) -> Option<Event> {
        let Some(&Reverse((moment, _, place))) = self.agenda.peek().filter(|next| next.0.0 <= limit) else {
            self.now = limit;
            return None;
        };
        self.agenda.pop();
        self.now = moment;
        self.vacant.push(place);
        self.events[place].take()
    }

    pub fn tell(&self, detail: Detail, line: Arguments) {
        self.diary.tell(detail, self.now, line);
    }

    /// Starts a process. A node has memory, and a worker has none.
    pub fn spawn(&mut self, machine: Machine, memory: Option<Memory>) -> ProcessId {
        self.processes.push(Process {
            machine,
            health: Health::Running,
            born: self.now,
            woke: self.now,
            memory,
            relay_runs: Time::ZERO,
            inputs: VecDeque::new(),
            is_roused: false,
            wanted: Time::MAX,
            alarm: Time::MAX,
        });
        let id = ProcessId(self.processes.len() - 1);
        self.rouse(id);
        id
    }

    pub fn instant(&self) -> Instant {
        self.origin + self.now
    }

    /// A process's own clock.
    pub fn clock(&self, id: ProcessId) -> Time {
        self.now - self[id].born
    }

    pub fn give(&mut self, id: ProcessId, input: Input) {
        if self[id].health != Health::Dead {
            self[id].inputs.push_back(input);
            self.rouse(id);
        }
    }

    /// Has a process run, as soon as it gets a core.
    pub fn rouse(&mut self, id: ProcessId) {
        let drag = self.drag(id);
        self.run_after(id, drag);
    }

    fn run_after(&mut self, id: ProcessId, drag: Duration) {
        if self[id].thread_runs() && !std::mem::replace(&mut self[id].is_roused, true) {
            let delay = self.hiccup() + self.dice.time(micros(2), self.weather.step) + drag;
            // A worker's own computing is left out, but what it sends waits its turn too.
            let free =
                if self[id].is_worker() { self.now } else { self.work(self[id].machine, Duration::ZERO) };
            self.schedule(free + delay, Event::Run(id));
        }
    }

    /// Usually nothing, and now and then many round trips.
    pub fn hiccup(&mut self) -> Duration {
        if !self.dice.one_in(self.weather.hiccup_one_in) {
            return Duration::ZERO;
        }
        self.diary.count("fabric: long delay");
        self.dice.time(self.weather.latency, self.weather.hiccup)
    }

    /// What one step of a slow process takes.
    pub fn drag(&mut self, id: ProcessId) -> Duration {
        if let Health::Slow(most) = self[id].health { self.dice.up_to(most) } else { Duration::ZERO }
    }

    /// How long a slow node's relay has yet to wait for a core. It is one thread, and then does all that has piled up.
    pub fn relay_drag(&mut self, id: ProcessId) -> Duration {
        if self[id].relay_runs <= self.now {
            self[id].relay_runs = self.now + self.drag(id);
        }
        self[id].relay_runs - self.now
    }

    /// Whether a process that was roused can run.
    pub fn take_turn(&mut self, id: ProcessId) -> bool {
        self[id].is_roused = false;
        self[id].thread_runs()
    }

    /// Has a process run when its own clock shows `wake`.
    pub fn set_alarm(&mut self, id: ProcessId, wake: Time) {
        self[id].wanted = wake.saturating_add(self[id].born);
        if self[id].wanted <= self.now {
            // It has not gone to sleep. Steps are far shorter here than in earnest, and a slow node that
            // lost its core after each would take as long for ten records as a real one for 100,000.
            return self.run_after(id, Duration::ZERO);
        }
        self.check_alarm(id);
    }

    /// An alarm cannot be taken off the agenda, so one that is no longer wanted rings for nothing.
    pub fn check_alarm(&mut self, id: ProcessId) {
        let Process { wanted, alarm, .. } = self[id];
        if wanted <= self.now {
            self.rouse(id);
        } else if wanted < Time::MAX && (wanted < alarm || alarm <= self.now) {
            self[id].alarm = wanted;
            self.schedule(wanted, Event::Alarm(id));
        }
    }
}

impl Index<ProcessId> for Stage {
    type Output = Process;

    fn index(&self, id: ProcessId) -> &Process {
        &self.processes[id.0]
    }
}

impl IndexMut<ProcessId> for Stage {
    fn index_mut(&mut self, id: ProcessId) -> &mut Process {
        &mut self.processes[id.0]
    }
}
