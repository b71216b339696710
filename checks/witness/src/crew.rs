//! The workers of one machine: starts them, stops and kills them in mid-commit, and records when.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farline::CommitStep;
use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::plan::{LIVES, Shape, fold, lane_of};
use crate::recording::{Clock, FOREVER, Fault, Harm, MILLISECOND_NS, Span, lane_file};

#[derive(clap::Args, Clone, Deserialize, Serialize)]
// Its group would have the name of the subcommand's own.
#[group(skip)]
pub struct Crew {
    /// The cluster, as for `farline`
    #[arg(long, env = "FARLINE_CLUSTER")]
    pub cluster: String,
    #[command(flatten)]
    pub shape: Shape,
    /// Which machine this is, from 0
    #[arg(long)]
    pub machine: u16,
    /// Every machine's name or address, in order
    #[arg(long, value_delimiter = ',', required = true)]
    pub hosts: Vec<String>,
    /// Worker N hears of others' acknowledgements on this UDP port plus N
    #[arg(long, default_value_t = 7600)]
    pub port: u16,
    /// The directory for this machine's part of the recording
    #[arg(long = "record")]
    pub recording: PathBuf,
    /// The mean time between faults of this machine's workers
    #[arg(long, default_value_t = 20.0)]
    pub seconds_between_faults: f64,
    /// The impatient workers give up after 100 to 600 ms, and now and then after less than 3 ms; updates are recorded before they leave
    #[arg(long)]
    pub hasty: bool,
}

/// What a scene has done to a crew's first worker, wherever that happens to be.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    Kill,
    Pause,
    Wake,
}

/// What becomes of a stopped worker: after so many milliseconds it is killed, or else wakes.
const FATES: [(i64, bool); 7] =
    [(0, true), (0, true), (3000, true), (300, false), (900, false), (3000, false), (6000, false)];

struct Stopped {
    since: i64,
    until: i64,
    kill: bool,
}

/// One life of a worker.
struct Process {
    worker: u16,
    life: u16,
    child: Child,
    stopped: Option<Stopped>,
    /// Where it was last told to stop.
    step: Option<CommitStep>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

pub fn is_stopped(child: &Child) -> Result<bool> {
    let status = fs::read_to_string(format!("/proc/{}/stat", child.id()))?;
    Ok(status.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T')))
}

impl Crew {
    /// Runs until `is_over`. `command` makes this program's command on the right machine.
    pub fn run(
        &self,
        clock: Clock,
        command: impl Fn() -> Command,
        is_over: impl Fn() -> bool,
        next_order: impl Fn() -> Option<Order>,
    ) -> Result<()> {
        ensure!(self.hosts.len() == usize::from(self.shape.machines), "give one host for each machine");
        fs::create_dir_all(&self.recording)?;
        let start = |worker, life| -> Result<Process> {
            let orders = serde_json::to_string(&(self, lane_of(worker, life), clock))?;
            // A stopped process in this one's group would bring a hangup when the shell above it ends.
            let child = command().args(["worker", &orders]).stdin(Stdio::piped()).process_group(0).spawn()?;
            Ok(Process { worker, life, child, stopped: None, step: None })
        };
        // A machine that has crashed goes on with new lanes.
        let resume = |worker| {
            let is_unused = |&life: &u16| !self.recording.join(lane_file(lane_of(worker, life))).exists();
            start(worker, (0..LIVES).find(is_unused).context("a worker has had all its lives")?)
        };
        let first = self.machine * self.shape.workers_each;
        let mut processes =
            (first..first + self.shape.workers_each).map(resume).collect::<Result<Vec<_>>>()?;
        let mut random = Rng::with_seed(fold(self.shape.seed, self.machine.into()));
        let gap = |random: &mut Rng| (2e9 * random.f64() * self.seconds_between_faults) as i64;
        let mut next_fault = clock.now() + gap(&mut random);
        while !processes.is_empty() {
            sleep(Duration::from_millis(5));
            let over = is_over();
            if !over && clock.now() > next_fault {
                next_fault = clock.now() + gap(&mut random);
                let victim = random.usize(..processes.len());
                processes[victim].order_to_stop(random.usize(..=CommitStep::ALL.len()))?;
            }
            if let Some(order) = next_order()
                && let Some(process) = processes.iter_mut().min_by_key(|process| process.worker)
            {
                process.obey(order, clock)?;
            }
            for mut process in std::mem::take(&mut processes) {
                if over {
                    if process.stopped.as_ref().is_some_and(|stopped| stopped.until == FOREVER) {
                        process.obey(Order::Wake, clock)?;
                    }
                    process.child.stdin.take();
                }
                match process.child.try_wait()? {
                    Some(status) if status.success() && over => {}
                    Some(status) => bail!("worker {} ended by itself: {status}", process.worker),
                    None if self.tend(&mut process, clock, &mut random)? => processes.push(process),
                    None if over => {}
                    None => processes.push(start(process.worker, process.life + 1)?),
                }
            }
        }
        Ok(())
    }

    /// Notices a worker that has stopped, and in time wakes or kills it. Says whether it lives.
    fn tend(&self, process: &mut Process, clock: Clock, random: &mut Rng) -> Result<bool> {
        if process.stopped.is_none() && is_stopped(&process.child)? {
            let ((milliseconds, kill), since) = (FATES[random.usize(..FATES.len())], clock.now());
            let kill = kill && process.life + 1 < LIVES;
            process.stopped = Some(Stopped { since, until: since + milliseconds * MILLISECOND_NS, kill });
        }
        let Some(Stopped { since, kill, .. }) =
            process.stopped.take_if(|stopped| clock.now() >= stopped.until)
        else {
            return Ok(true);
        };
        let span = Span { from: since, to: if kill { FOREVER } else { clock.now() } };
        if kill {
            process.child.kill()?;
            process.child.wait()?;
        } else {
            kill_process(Pid::from_child(&process.child), Signal::CONT)?;
        }
        let place = process.step.map_or("any moment".into(), |step| format!("{step:?}"));
        let name = format!("worker {} at {place}", if kill { "killed" } else { "paused" });
        let fault =
            Fault { name, harm: Harm::Writer(lane_of(process.worker, process.life)), span, cut_off: vec![] };
        fault.append_to(&self.recording, &format!("crew-{}", self.machine))?;
        Ok(!kill)
    }
}

impl Process {
    fn obey(&mut self, order: Order, clock: Clock) -> Result<()> {
        if order == Order::Pause {
            kill_process(Pid::from_child(&self.child), Signal::STOP)?;
        }
        let now = clock.now();
        let since = self.stopped.as_ref().map_or(now, |stopped| stopped.since);
        let until = if order == Order::Pause { FOREVER } else { now };
        (self.stopped, self.step) = (Some(Stopped { since, until, kill: order == Order::Kill }), None);
        Ok(())
    }

    /// Stops the worker at that step of its next commit, or at once if there is no such step.
    fn order_to_stop(&mut self, step: usize) -> Result<()> {
        if self.stopped.is_some() {
            return Ok(());
        }
        self.step = CommitStep::ALL.get(step).copied();
        match self.step {
            Some(_) => self.child.stdin.as_mut().context("no input")?.write_all(&[step as u8])?,
            None => kill_process(Pid::from_child(&self.child), Signal::STOP)?,
        }
        Ok(())
    }
}
