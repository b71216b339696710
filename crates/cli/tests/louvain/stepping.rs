//! Leads a run from stage to stage, so that a fault strikes in a chosen one however fast or slow any process is.
//!
//! A part's first worker reports at the start of every stage and after every sweep, and the report names the stage.

use std::io::Read;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use farline::Client;
use farline_graph::Report;
use farline_group::Group;
use rustix::process::{Pid, Signal, kill_process};

use super::{Scene, common, compile_shim};

/// The numbers of the first stages. All but the first concern level 0.
pub const READING: u64 = 0;
pub const DEALING: u64 = 1;
pub const MOVING: u64 = 2;
pub const CONTRACTING: u64 = 3;

/// A part whose workers wait after each report until the test lets them go on. No other part can get past it.
pub struct Stepped {
    pub part: Child,
    gate: UnixListener,
    client: Client,
    prefix: String,
}

/// A worker that has reported, and waits until this is dropped.
#[must_use]
pub struct Held {
    pub worker: u32,
    pub report: Report,
    _connection: UnixStream,
}

impl Scene {
    pub fn start_stepped(&self, arguments: &str) -> Stepped {
        self.step(&mut self.command(arguments))
    }

    /// Without `--run`, it must be the cluster's only run.
    pub fn step(&self, command: &mut Command) -> Stepped {
        let folder = self.gate_shim.get_or_init(|| {
            let folder = tempfile::tempdir().unwrap();
            compile_shim(folder.path(), include_str!("waits_after_each_report.c"));
            folder
        });
        let name = format!("farline-gate-{:016x}", fastrand::u64(..));
        let gate = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
        gate.set_nonblocking(true).unwrap();
        let run = command.get_args().skip_while(|&word| word != "--run").nth(1);
        let prefix = run.map_or("job-".into(), |run| format!("job-{}-", run.display()));
        let part =
            command.env("LD_PRELOAD", folder.path().join("shim.so")).env("GATE", name).spawn().unwrap();
        Stepped { part, gate, client: common::connect(&self.cluster), prefix }
    }
}

/// The process may have ended.
pub fn send(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

fn await_members(group: &Group, client: &mut Client, count: usize) {
    common::wait_until("the workers have joined", || {
        group.living_members(client).unwrap().is_some_and(|living| living.len() == count)
    });
}

impl Held {
    /// Nothing if the worker has died meanwhile.
    fn accept(mut connection: UnixStream) -> Option<Self> {
        let mut pid = [0; 4];
        connection.read_exact(&mut pid).ok()?;
        let report = farline_workers::read_message(&mut connection).ok()?;
        connection.set_nonblocking(true).unwrap();
        let is_open = connection.read(&mut [0]).is_err();
        is_open.then(|| Self { worker: u32::from_ne_bytes(pid), report, _connection: connection })
    }

    /// Lets it get some way into its stage, or at most to the start of the next.
    pub fn let_begin(self) {
        let Report::Progress(stage, _) = self.report else { panic!("it is in no stage") };
        drop(self);
        std::thread::sleep(Duration::from_millis(stage * 7 % 10));
    }
}

impl Stepped {
    /// Nothing once the part has ended.
    pub fn next_report(&mut self) -> Option<Held> {
        let started = Instant::now();
        while self.part.try_wait().unwrap().is_none() {
            if let Some(held) = self.gate.accept().ok().and_then(|(connection, _)| Held::accept(connection)) {
                return Some(held);
            }
            assert!(started.elapsed() < common::PATIENCE, "the run has come to a halt");
            std::thread::sleep(Duration::from_millis(1));
        }
        None
    }

    /// The next report that names a stage, with that stage.
    pub fn next_step(&mut self) -> Option<(Held, u64)> {
        std::iter::from_fn(|| self.next_report()).find_map(|held| match held.report {
            Report::Progress(stage, _) => Some((held, stage)),
            _ => None,
        })
    }

    /// Holds the part at its next report in just this stage.
    #[track_caller]
    pub fn lead_to(&mut self, stage: u64) -> Held {
        while let Some((held, reached)) = self.next_step() {
            assert!(reached <= stage, "it has come to stage {reached} without stage {stage}");
            if reached == stage {
                return held;
            }
        }
        let said = self.part.stderr.take().map(std::io::read_to_string);
        panic!("it has ended before stage {stage}: {said:?}")
    }

    /// Holds a run's only part at its first report after this stage has been committed, unless it ends first.
    pub fn lead_to_the_commit_of(&mut self, stage: u64) -> Option<Held> {
        loop {
            let (held, _) = self.next_step()?;
            // Only the worker that is held commits.
            if self.group().committed(&mut self.client).unwrap().0 >= stage {
                return Some(held);
            }
        }
    }

    pub fn group_name(&mut self) -> String {
        Group::names(&mut self.client).unwrap().into_iter().find(|it| it.starts_with(&self.prefix)).unwrap()
    }

    fn group(&mut self) -> Group {
        let name = self.group_name();
        Group::open(&mut self.client, &name, "", None).unwrap()
    }

    /// Keeps the part where it is held until the run has so many living workers.
    pub fn await_workers(&mut self, _held: &Held, count: usize) {
        let group = self.group();
        await_members(&group, &mut self.client, count);
    }

    /// Holds the part in its first sweep, in which so many workers take part.
    pub fn hold_among(&mut self, workers: usize) -> Held {
        let held = self.lead_to(READING);
        self.await_workers(&held, workers);
        drop(held);
        self.lead_to(MOVING)
    }

    /// Sets it free, but for the worker that is held, which follows once the run has so many.
    pub fn set_free_among(mut self, _held: Held, workers: usize) -> Child {
        let group = self.group();
        drop(self.gate);
        await_members(&group, &mut self.client, workers);
        self.part
    }

    /// From now on, its workers wait only where they are held already.
    pub fn set_free(self) -> Child {
        self.part
    }
}
