//! Keeps the workers busy, has every answer and every wait judged, and stops and kills workers when told.

use crate::machines::{Machines, SHARING_MACHINE};
use crate::nemesis::Notice;
use crate::pages::{Pages, Purpose};
use crate::report::Report;
use crate::waits::Waits;
use crate::watcher::Spell;
use crate::worker::{Answer, Ending, Job, Order};
use crate::{Settings, now, to_pid};
use anyhow::Result;
use farline_history::SETTLED_WITHIN;
use farline_protocol::Time;
use farline_workers::{Event, Launcher, Workers};
use foldhash::HashMap;
use rustix::process::{Signal, kill_process};
use std::net::Ipv4Addr;
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// How many operations a worker has in flight. Their orders fit in a pipe, so a stopped worker never
/// holds the conductor up.
const WINDOW: usize = 48;
/// How many more it has while it is cut off, when the others are stuck.
const GLANCES: usize = 8;
const TICK: Duration = Duration::from_millis(2);
/// An operation that has no answer so long after the limit is not waited for.
const HUNG_AFTER: Duration = Duration::from_secs(15);

#[derive(Debug, Default, PartialEq)]
enum Health {
    #[default]
    Connecting,
    Running,
    PausedUntil(Time),
    Killed,
}

#[derive(Debug, Default)]
struct Worker {
    source: Option<Ipv4Addr>,
    health: Health,
    is_cut_off: bool,
    /// When it was last woken or reconnected.
    recovered: Time,
    /// Until when it may have kept others waiting for a lock, by being paused or killed.
    obstructs_until: Time,
    in_flight: HashMap<u64, (Time, Purpose)>,
    unsent: Vec<(u64, Job)>,
}

impl Worker {
    fn excused_until(&self) -> Time {
        if self.is_cut_off || self.health != Health::Running { Time::MAX } else { self.recovered }
    }
}

pub struct Conductor {
    launcher: Launcher,
    cluster: String,
    table: String,
    processes: Workers<Order, Vec<Ending>>,
    workers: Vec<Worker>,
    pages: Pages,
    waits: Waits,
    report: Report,
    began: Time,
    last_serial: u64,
    /// The time between two operations at the full rate, and when the next may be sent.
    spacing: Duration,
    next_send: Time,
}

impl Conductor {
    pub fn start(
        settings: &Settings,
        launcher: &Launcher,
        machines: &Machines,
        table: &str,
        pages: Pages,
    ) -> Result<Conductor> {
        let source = |machine| machines.network.as_ref().map(|network| network.address_of(machine));
        let beside = |machine| Worker { source: source(machine), ..Worker::default() };
        let mut conductor = Conductor {
            launcher: launcher.clone(),
            cluster: machines.cluster.name().into(),
            table: table.into(),
            processes: Workers::spawn(launcher, machines.count())?,
            workers: (0..machines.count()).map(beside).collect(),
            pages,
            waits: Waits::default(),
            report: Report::new(settings),
            began: now(),
            last_serial: 0,
            spacing: Duration::from_secs(1) / settings.operations_per_s,
            next_send: Time::ZERO,
        };
        (0..machines.count()).try_for_each(|worker| conductor.connect(worker))?;
        Ok(conductor)
    }

    fn connect(&mut self, worker: usize) -> Result<()> {
        let (cluster, table, source) =
            (self.cluster.clone(), self.table.clone(), self.workers[worker].source);
        self.workers[worker].health = Health::Connecting;
        self.processes
            .send(worker, &Order::Connect { cluster, table, source, shares_links: worker == SHARING_MACHINE })
    }

    /// Returns when everything has been audited, or at the first violation.
    pub fn run(&mut self, notices: Receiver<Notice>) -> Result<()> {
        let is_idle = |worker: &Worker| worker.in_flight.is_empty();
        while self.report.violations == 0 && !(self.pages.are_audited() && self.workers.iter().all(is_idle)) {
            notices.try_iter().try_for_each(|notice| self.heed(notice))?;
            self.patrol()?;
            self.send();
            let next_turn = now() + TICK;
            while let Some(wait) = next_turn.checked_sub(now())
                && let Some((worker, event)) = self.processes.receive(wait)?
            {
                self.receive(worker, event)?;
            }
        }
        Ok(())
    }

    pub fn into_report(mut self) -> Report {
        self.report.operations_checked = self.pages.checked;
        self.report.longest_stall_ms = self.waits.longest.as_secs_f64() * 1e3;
        self.report
    }

    fn heed(&mut self, notice: Notice) -> Result<()> {
        match notice {
            Notice::Fault(kind, victims) => self.fault(kind, victims),
            Notice::Trouble => self.waits.troubled_until = Time::MAX,
            Notice::Calm(time) => self.waits.troubled_until = self.waits.troubled_until.min(time),
            Notice::Trailed(Spell { cause, time, has_returned }) => {
                *self.report.trailing_by_cause.entry(cause.name()).or_default() += 1;
                self.report.returns += u64::from(has_returned);
                self.report.timeline.shade(time.start - self.began..time.end - self.began, cause.name());
            }
            Notice::CutOff(worker) => self.workers[worker].is_cut_off = true,
            Notice::Healed(time) => {
                for worker in self.workers.iter_mut().filter(|worker| worker.is_cut_off) {
                    (worker.is_cut_off, worker.recovered) = (false, time.max(worker.recovered));
                }
            }
            Notice::KillWorker(worker) if self.workers[worker].health == Health::Running => {
                self.processes.kill(worker);
                self.stopped(worker, Health::Killed, Time::MAX);
                self.fault("worker killed", format!("on machine {worker}"));
            }
            Notice::PauseWorker(worker, lasts) if self.workers[worker].health == Health::Running => {
                kill_process(to_pid(self.processes.pid(worker))?, Signal::STOP)?;
                let until = now() + lasts;
                self.stopped(worker, Health::PausedUntil(until), until);
                self.fault("worker paused", format!("on machine {worker}, for {lasts:?}"));
            }
            Notice::KillWorker(_) | Notice::PauseWorker(..) => {}
            Notice::Over(result) => {
                self.judge(result.map_err(|error| format!("{error:#}")));
                self.pages.wind_down();
            }
        }
        Ok(())
    }

    fn stopped(&mut self, worker: usize, health: Health, wakes: Time) {
        let start = now();
        self.pages.stop(
            self.processes.pid(worker) as usize,
            start..wakes,
            start + SETTLED_WITHIN + Duration::from_secs(1),
        );
        self.workers[worker].health = health;
        self.workers[worker].obstructs_until = wakes.min(start + SETTLED_WITHIN);
    }

    fn patrol(&mut self) -> Result<()> {
        for index in 0..self.workers.len() {
            let worker = &mut self.workers[index];
            if matches!(worker.health, Health::PausedUntil(until) if until <= now()) {
                kill_process(to_pid(self.processes.pid(index))?, Signal::CONT)?;
                (worker.health, worker.recovered) = (Health::Running, now());
            }
            let oldest = worker.in_flight.values().map(|&(sent, _)| sent).min();
            if let Some(sent) = oldest.filter(|&sent| sent + HUNG_AFTER < now()) {
                let verdict = self.waits.judge(sent..now(), worker.excused_until());
                self.judge(verdict.map_err(|why| format!("on machine {index}, {why}; it is still waiting")));
            }
        }
        Ok(())
    }

    fn send(&mut self) {
        let now = now();
        // What was not sent in time is not made up for.
        self.next_send = self.next_send.max(now - 4 * TICK);
        let mut refusals = 0;
        while self.next_send < now && refusals < self.workers.len() {
            let index = fastrand::usize(..self.workers.len());
            // A worker that takes a dead one's place is another client.
            let (worker, client) = (&self.workers[index], self.processes.pid(index) as usize);
            let job = match (&worker.health, worker.is_cut_off) {
                (Health::Running, false) if worker.in_flight.len() < WINDOW => {
                    self.pages.next_job(client, now)
                }
                (Health::Running, true) if worker.in_flight.len() < WINDOW + GLANCES => {
                    self.pages.next_glance(client, now)
                }
                _ => None,
            };
            refusals = if job.is_some() { 0 } else { refusals + 1 };
            job.into_iter().for_each(|job| self.queue(index, job));
        }
        for (index, worker) in
            self.workers.iter_mut().enumerate().filter(|(_, worker)| !worker.unsent.is_empty())
        {
            let _its_exit_follows =
                self.processes.send(index, &Order::Send(std::mem::take(&mut worker.unsent)));
        }
    }

    fn queue(&mut self, worker: usize, (purpose, job): (Purpose, Job)) {
        self.last_serial += 1;
        self.next_send += self.spacing;
        self.workers[worker].in_flight.insert(self.last_serial, (now(), purpose));
        self.workers[worker].unsent.push((self.last_serial, job));
    }

    fn receive(&mut self, index: usize, event: Event<Vec<Ending>>) -> Result<()> {
        let worker = &mut self.workers[index];
        match event {
            Event::Report(_) if worker.health == Health::Connecting => worker.health = Health::Running,
            Event::Report(endings) => endings.into_iter().for_each(|ending| self.end(index, ending)),
            Event::Exited(_) if worker.health == Health::Killed => {
                worker.unsent.clear();
                worker.in_flight.drain().for_each(|(_, (_, purpose))| self.pages.abandon(purpose));
                self.processes.replace(&self.launcher, index)?;
                self.connect(index)?;
            }
            Event::Exited(status) => {
                self.judge(Err(format!("the worker on machine {index} ended with {status}")))
            }
        }
        Ok(())
    }

    fn end(&mut self, index: usize, ending: Ending) {
        let worker = &mut self.workers[index];
        let (_, purpose) =
            worker.in_flight.remove(&ending.serial).expect("a worker answers what it was sent");
        let (wait, excused_until) = (ending.started..ending.ended, worker.excused_until());
        if !matches!(ending.answer, Answer::Nothing) {
            self.report.timeline.count(ending.ended.saturating_sub(self.began));
        }
        self.report.count(&ending);
        let verdict = self.waits.judge(wait, excused_until);
        self.judge(verdict.map_err(|why| format!("on machine {index}, {why}")));
        if ending.was_held_up && ending.started > self.last_fault_beside(index) {
            self.judge(Err(format!(
                "on machine {index}, a short pause ended an update that no fault held up"
            )));
        }
        match self.pages.end(purpose, ending) {
            Ok(next) => next.into_iter().for_each(|job| self.queue(index, job)),
            Err(why) => self.judge(Err(why)),
        }
    }

    /// Until when anything was wrong but the stops of this worker.
    fn last_fault_beside(&self, index: usize) -> Time {
        let others = self.workers.iter().enumerate().filter(|&(other, _)| other != index);
        others.map(|(_, worker)| worker.obstructs_until).fold(self.waits.troubled_until, Time::max)
    }

    fn fault(&mut self, kind: &'static str, victims: String) {
        let (time, longest_ms) = (now() - self.began, self.waits.longest.as_millis());
        eprintln!("{:8.2} s  {kind}: {victims}  [longest stall so far {longest_ms} ms]", time.as_secs_f64());
        self.report.faults += 1;
        *self.report.faults_by_kind.entry(kind).or_default() += 1;
        self.report.timeline.mark(time, kind, victims);
    }

    fn judge(&mut self, verdict: Result<(), String>) {
        if let Err(why) = verdict {
            if self.report.violations == 0 {
                eprintln!("{:8.2} s  VIOLATION: {why}", (now() - self.began).as_secs_f64());
                self.report.first_violation = Some(why);
            }
            self.report.violations += 1;
        }
    }
}
