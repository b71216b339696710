//! A fault strikes each call of several steps at a step that is drawn, and its error or exit status agrees with what has happened.
//!
//! With `FARLINE_TEST_EVERY_STEP` set to one of the calls or commands, that one is struck at all its steps in turn.

mod calls;
#[path = "../common/mod.rs"]
mod common;
#[path = "../common/machines.rs"]
mod machines;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use calls::{CALLS, COMMANDS};
use common::{Sandbox, signal, succeed, wait_until};
use farline::{Client, Options};
use farline_admin::local::LocalCluster;
use farline_workers::interruption;
use machines::Machines;
use rustix::process::Signal;

const WORKER_VARIABLE: &str = "FARLINE_TEST_STRUCK_CALL";
const EVERY_STEP_VARIABLE: &str = "FARLINE_TEST_EVERY_STEP";
/// Longer than the 2 s within which a change must appear.
const PAUSE: Duration = Duration::from_millis(2200);
/// A worker's timeout while the nodes are silent. A command has none to set, so it gets a signal after as long.
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
const NOTHING_HAS_CHANGED: i32 = 1;
const MAY_HAVE_CHANGED: i32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Pause,
    Kill,
    Interrupt,
    Silence,
    Stop,
    PowerCut,
}

type State = BTreeMap<String, String>;

struct Lab {
    machines: Machines,
    cluster: LocalCluster,
    sandbox: Sandbox,
    /// Whether only the first send of each connection is a step.
    counts_connections: bool,
}

/// Ends as the command would.
fn work(call: &str) -> ! {
    let options = interruption::ending_calls(&interruption::by_any_signal().unwrap());
    let timeout = if env::var_os("HURRY").is_some() { SHORT_TIMEOUT } else { options.timeout };
    let client = Client::connect_with(&env::var("FARLINE_CLUSTER").unwrap(), Options { timeout, ..options });
    let Err(error) = client.and_then(|mut client| calls::call(&mut client, call)) else {
        std::process::exit(0)
    };
    eprintln!("{error:?}");
    std::process::exit(if error.may_have_happened() { MAY_HAVE_CHANGED } else { NOTHING_HAS_CHANGED })
}

impl Lab {
    /// A process that was started as a worker does its work instead.
    fn start() -> Lab {
        if let Ok(call) = env::var(WORKER_VARIABLE) {
            work(&call);
        }
        let (cluster, machines) = Machines::found(true);
        let lab = Lab { machines, cluster, sandbox: Sandbox::new(), counts_connections: false };
        calls::write_files(&lab.sandbox);
        fs::write(lab.sandbox.path("shim.c"), include_str!("stops_at_a_step.c")).unwrap();
        let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
        succeed(Command::new("cc").args(compile).current_dir(lab.sandbox.path("")));
        lab
    }

    fn command(&self, deed: &str) -> Command {
        let mut command = match CALLS.contains(&deed) {
            true => common::run_again(&common::this_test()),
            false => self.sandbox.farline(deed),
        };
        command.env(WORKER_VARIABLE, deed).env("FARLINE_CLUSTER", self.cluster.name());
        command.current_dir(self.sandbox.path("")).stdout(Stdio::null());
        command
    }

    /// Returns the deed with the name of its checkpoint, and the state before it.
    fn prepare(&self, deed: &str) -> (String, State) {
        calls::prepare(&mut common::connect(&self.cluster), &self.sandbox, deed);
        (deed.replace("LAST", &common::last_checkpoint(self.cluster.name().as_ref())), self.observe())
    }

    fn observe(&self) -> State {
        calls::observe(&mut common::connect(&self.cluster), &self.sandbox)
    }

    /// Returns once the process has stopped before this step, or has ended.
    fn lead_to(&self, command: &mut Command, step: u64) -> (Child, bool) {
        command.env("LD_PRELOAD", self.sandbox.path("shim.so")).env("STEP", step.to_string());
        command.envs(self.counts_connections.then_some(("FIRST_SENDS", "yes")));
        let mut child = command.stderr(File::create(self.sandbox.path("said")).unwrap()).spawn().unwrap();
        let status = format!("/proc/{}/status", child.id());
        let is_stopped = || fs::read_to_string(&status).is_ok_and(|it| it.contains("T (stopped)"));
        wait_until("it has stopped or ended", || is_stopped() || child.try_wait().unwrap().is_some());
        let is_alive = child.try_wait().unwrap().is_none();
        (child, is_alive)
    }

    /// How many steps a deed takes with no fault, and the state that it leaves.
    fn rehearse(&self, deed: &str) -> (u64, State) {
        let (deed, before) = self.prepare(deed);
        let status = self.lead_to(&mut self.command(&deed), 0).0.wait().unwrap();
        let after = self.observe();
        assert!(status.success() && after != before, "{deed}: {status}, {}", self.said());
        (self.sandbox.path("steps").metadata().unwrap().len(), after)
    }

    fn said(&self) -> String {
        fs::read_to_string(self.sandbox.path("said")).unwrap()
    }

    /// The process is stopped, and goes on unless it is killed. It does so before or after a restart, as is drawn.
    fn strike(&mut self, child: &mut Child, fault: Fault, is_command: bool) {
        let pid = child.id();
        let wakes_early = fastrand::bool();
        match fault {
            Fault::Pause => thread::sleep(PAUSE),
            Fault::Kill => signal(pid, Signal::KILL),
            Fault::Interrupt => signal(pid, Signal::TERM),
            Fault::Silence => {
                self.machines.pids().into_iter().for_each(common::stop);
                signal(pid, Signal::CONT);
                thread::sleep(SHORT_TIMEOUT);
                if is_command {
                    signal(pid, Signal::TERM);
                }
                let since = Instant::now();
                while child.try_wait().unwrap().is_none() && since.elapsed() < PAUSE {
                    thread::sleep(Duration::from_millis(5));
                }
                return self.machines.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
            }
            Fault::Stop | Fault::PowerCut => {
                if fault == Fault::PowerCut {
                    self.machines.cut_power();
                } else if let Output { status, stderr, .. } = self.command("stop").output().unwrap()
                    && !status.success()
                {
                    let said = String::from_utf8_lossy(&stderr);
                    assert!(said.contains("the cluster has an unfinished restore"), "{said}");
                    return signal(pid, Signal::CONT);
                }
                if wakes_early {
                    signal(pid, Signal::CONT);
                }
                self.machines.start();
                if fault == Fault::Stop {
                    succeed(&mut self.command("restore"));
                }
            }
        }
        signal(pid, Signal::CONT);
    }

    /// Returns the exit status, if the process has ended with one.
    fn try_out(&mut self, deed: &str, done: &State, fault: Fault, step: u64) -> Option<i32> {
        let (deed, before) = self.prepare(deed);
        let mut command = self.command(&deed);
        command.envs((fault == Fault::Silence).then_some(("HURRY", "yes")));
        let (mut child, is_alive) = self.lead_to(&mut command, step);
        if is_alive {
            self.strike(&mut child, fault, !CALLS.contains(&deed.as_str()));
        }
        wait_until("it has ended", || child.try_wait().unwrap().is_some());
        let status = child.wait().unwrap().code();
        let story = format!("{fault:?} at step {step} of `{deed}` gave {status:?}: {}", self.said().trim());
        eprintln!("{story}");
        // Whatever it has sent is decided once a later change has been.
        let settle = |lab: &Lab| {
            common::assert_serves(lab.cluster.name());
            lab.observe()
        };
        match status {
            // A power cut may undo what was not synced.
            Some(0) if fault == Fault::PowerCut => {}
            Some(0) => assert_eq!(settle(self), *done, "{story}"),
            Some(NOTHING_HAS_CHANGED) => assert_eq!(settle(self), before, "{story}"),
            Some(MAY_HAVE_CHANGED) => {
                // What a node says is only of its own step.
                let own = story.split("failed on node").next().unwrap();
                assert!(["nothing was", "did not happen"].iter().all(|it| !own.contains(it)), "{story}");
            }
            None if matches!(fault, Fault::Kill | Fault::Interrupt | Fault::Silence) => {}
            _ => panic!("{story}"),
        }
        // The same call completes the work, or is refused since that is done.
        let again = self.command(&deed).output().unwrap();
        assert_eq!(self.observe(), *done, "{story}, and then {}", String::from_utf8_lossy(&again.stderr));
        status
    }
}

fn strike_each_call(fault: Fault) {
    let (mut lab, chosen, mut statuses) = (Lab::start(), env::var(EVERY_STEP_VARIABLE).ok(), Vec::new());
    for deed in CALLS.into_iter().chain(COMMANDS).filter(|it| chosen.as_ref().is_none_or(|own| own == it)) {
        let (steps, done) = lab.rehearse(deed);
        eprintln!("`{deed}` takes {steps} steps");
        let drawn = fastrand::u64(1..=steps);
        for step in (1..=steps).filter(|&it| it == drawn || chosen.is_some()) {
            statuses.push(lab.try_out(deed, &done, fault, step));
        }
    }
    eprintln!("the exit statuses were {statuses:?}");
    assert!(!statuses.is_empty(), "there is no such call");
}

#[test]
fn by_a_pause() {
    strike_each_call(Fault::Pause);
}

#[test]
fn by_a_kill() {
    strike_each_call(Fault::Kill);
}

#[test]
fn by_a_signal() {
    strike_each_call(Fault::Interrupt);
}

#[test]
fn by_a_timeout() {
    strike_each_call(Fault::Silence);
}

#[test]
fn by_a_stop() {
    strike_each_call(Fault::Stop);
}

#[test]
fn by_a_power_cut() {
    strike_each_call(Fault::PowerCut);
}

/// It makes a second client, which then finds the next cluster.
#[test]
fn a_groups_creation_by_a_restart_as_it_connects_again() {
    let mut lab = Lab { counts_connections: true, ..Lab::start() };
    let (connections, done) = lab.rehearse("create a group");
    for fault in [Fault::Stop, Fault::PowerCut] {
        let statuses =
            Vec::from_iter((1..=connections).map(|it| lab.try_out("create a group", &done, fault, it)));
        assert!(statuses.contains(&Some(MAY_HAVE_CHANGED)), "{statuses:?}");
    }
}
