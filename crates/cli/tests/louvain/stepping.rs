//! Leads a run from stage to stage, so that a fault strikes in a chosen one however fast or slow the host is.

use std::process::Child;
use std::time::{Duration, Instant};

use farline::Client;
use farline_group::Group;
use rustix::process::{Pid, Signal, kill_process};

use super::{Scene, common};

/// A part whose workers stop themselves whenever they report. No other part can get past it.
pub struct Stepped {
    pub part: Child,
    client: Client,
    prefix: String,
}

impl Scene {
    pub fn for_stepping() -> Self {
        let scene = Self::new();
        scene.make_shim(include_str!("stops_at_each_report.c"));
        scene
    }

    /// Without `--run`, it must be the cluster's only run.
    pub fn start_stepped(&self, arguments: &str) -> Stepped {
        let run = arguments.split(' ').skip_while(|&word| word != "--run").nth(1);
        let prefix = run.map_or("job-".into(), |run| format!("job-{run}-"));
        Stepped { part: self.start_with_shim(arguments), client: common::connect(&self.cluster), prefix }
    }
}

/// The process may have ended.
pub fn send(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

fn is_stopped(pid: &u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("(stopped)"))
}

impl Stepped {
    /// Waits for a worker to stop, and returns it with the number of the stage; or nothing once the part has ended.
    pub fn next_stop(&mut self) -> Option<(u32, u64)> {
        let started = Instant::now();
        while self.part.try_wait().unwrap().is_none() {
            if let Some(worker) = common::children(&self.part).into_iter().find(is_stopped) {
                return Some((worker, self.stage().unwrap_or(u64::MAX)));
            }
            assert!(started.elapsed() < common::PATIENCE, "the run has come to a halt");
            std::thread::sleep(Duration::from_millis(1));
        }
        None
    }

    fn stage(&mut self) -> Option<u64> {
        let name =
            Group::names(&mut self.client).ok()?.into_iter().find(|it| it.starts_with(&self.prefix))?;
        Some(Group::open(&mut self.client, &name, None).ok()?.committed(&mut self.client).ok()?.0)
    }

    /// Returns the first worker that stops once this stage has been committed, unless the part ends first.
    ///
    /// That is in this stage or at the start of the next, since a commit may travel with the first worker's next meeting.
    /// If that worker is in another part, it can commit twice between two looks.
    pub fn lead_to(&mut self, stage: u64) -> Option<u32> {
        loop {
            match self.next_stop()? {
                (worker, reached) if reached >= stage => return Some(worker),
                (worker, _) => send(worker, Signal::CONT),
            }
        }
    }

    /// The name of the group's guard table, which is new in each generation.
    pub fn guard(&mut self) -> Option<String> {
        let names = self.client.tables().unwrap().into_iter().map(|table| table.name().to_owned());
        names.rev().find(|name| name.starts_with(&self.prefix) && name.contains("/guard-"))
    }

    pub fn lead_to_the_end(mut self) -> Child {
        while let Some((worker, _)) = self.next_stop() {
            send(worker, Signal::CONT);
        }
        self.part
    }
}

/// Lets a stopped worker get some way into its stage. It stops again before the next.
pub fn let_begin(worker: u32, stage: u64) {
    send(worker, Signal::CONT);
    std::thread::sleep(Duration::from_millis(stage * 7 % 10));
}
