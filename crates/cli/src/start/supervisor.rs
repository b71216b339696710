//! The process that `farline start` leaves on a machine. It starts the node and etcd again when they end, until the node
//! has been drained or its cluster stopped.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use farline_admin::{Parting, WILL_DELAY};
use farline_node::Termination;
use farline_workers::println;
use rustix::process::{Pid, Signal, kill_process};

use super::keeper::Keeper;
use super::plan::Plan;
use super::stop_watch::StopWatch;
use super::{arrival, children};
use crate::node;

/// The line after which the command that has started the supervisor returns.
pub const ARRIVED: &str = "";
/// How the line before that begins, if the command is to fail though the supervisor goes on.
pub const NOT_READY: &str = "this machine runs, but the cluster is not ready";

const BUSY_INTERVAL: Duration = Duration::from_millis(200);
/// A machine without a member looks at etcd's members so often, which makes 400 requests a second among a thousand.
const RESTING_INTERVAL: Duration = Duration::from_secs(5);
/// A node that keeps failing is started at gaps that double, from the first of these to the second.
const RESTART_GAPS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(16)];
/// How long etcd stays for a stop that has yet to clear the map. That waits for every node to free its memory.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it stays afterwards, so that the other machines see that too.
const LINGER: Duration = Duration::from_secs(1);
/// Without a quorum for so long, the others are taken to have seen it and gone.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Arguments {
    data: PathBuf,
}

/// What the supervisor's threads share.
pub struct Machine {
    pub plan: Plan,
    /// Whether its member of etcd votes, or it needs none.
    pub is_seated: AtomicBool,
    /// Why its member of etcd last failed to run, unless the machine has seen a quorum since.
    pub etcd_failure: Mutex<Option<String>>,
    /// Until then somebody is waiting, and a failure is theirs to see.
    pub has_arrived: AtomicBool,
    /// Whether it has seen its cluster serve.
    pub has_served: AtomicBool,
    /// Whether the node has been started again since the cluster was last followed.
    pub has_restarted_node: AtomicBool,
    /// From then on, the machine may be switched off at any moment, and takes no seat in etcd.
    has_node_ended: AtomicBool,
    /// It is 0 while no node runs.
    node_pid: Arc<AtomicI32>,
    termination: Termination,
    /// The first that is sent ends the supervisor.
    ending: Sender<Result<()>>,
}

impl Machine {
    pub fn fail(&self, error: anyhow::Error) {
        if self.has_arrived.load(Relaxed) {
            tracing::warn!("{error:#}");
        } else {
            let _ = self.ending.send(Err(error.context(format!(
                "the start has failed, with its logs in {}",
                self.plan.folder().display()
            ))));
        }
    }
}

pub fn run(Arguments { data }: Arguments) -> Result<ExitCode> {
    rustix::process::setsid().context("cannot leave the terminal")?;
    supervise(Plan::read(&data)?.context("`farline start` has left no plan")?)
}

pub fn supervise(plan: Plan) -> Result<ExitCode> {
    farline_config::also_remember_in(plan.folder());
    let _a_full_disk_is_no_obstacle = std::fs::write(plan.pid_path(), std::process::id().to_string());
    node::as_daemon(|_| {
        let ((ending, ended), (parting, parted)) = (mpsc::channel(), mpsc::channel());
        let is_guarded = plan.cluster().is_guarded();
        // Its threads' many questions then all share the same connections.
        let _keeps_connections = plan.cluster().config_store();
        let node_pid = Arc::default();
        let machine = Arc::new(Machine {
            plan,
            termination: pass_termination_on(Arc::clone(&node_pid))?,
            node_pid,
            is_seated: (!is_guarded).into(),
            etcd_failure: Mutex::default(),
            has_arrived: false.into(),
            has_served: false.into(),
            has_restarted_node: false.into(),
            has_node_ended: false.into(),
            ending,
        });
        let etcd =
            is_guarded.then(|| spawn(&machine, move |machine| keep_etcd(machine, &parted))).transpose()?;
        spawn(&machine, keep_node)?;
        spawn(&machine, arrival::follow)?;
        let result = ended.recv()?;
        machine.has_node_ended.store(true, Relaxed);
        if let Some(etcd) = etcd {
            let _ =
                parting.send(if result.is_ok() { await_parting(&machine.plan) } else { Parting::Pending });
            let _ = etcd.join();
        }
        result
    })
}

/// The node is killed with its supervisor, and should leave word of its end first.
fn pass_termination_on(node_pid: Arc<AtomicI32>) -> std::io::Result<Termination> {
    Termination::catch(move || {
        if Pid::from_raw(node_pid.load(Relaxed)).is_none_or(|pid| kill_process(pid, Signal::TERM).is_err()) {
            Termination::end_process();
        }
    })
}

fn spawn(
    machine: &Arc<Machine>,
    work: impl FnOnce(&Machine) + Send + 'static,
) -> Result<thread::JoinHandle<()>> {
    let machine = Arc::clone(machine);
    Ok(thread::Builder::new().spawn(move || work(&machine))?)
}

fn keep_node(machine: &Machine) {
    let (plan, [least, most]) = (&machine.plan, RESTART_GAPS);
    let run_node = |watch: &StopWatch| {
        let mut command = children::command(plan, children::FARLINE, "node")?;
        command.args([
            "node",
            "--cluster",
            &plan.cluster().to_string(),
            "--listen",
            &plan.endpoint(0).to_string(),
        ]);
        let mut node = command.arg("--data").arg(&plan.data).args(plan.node_options()).spawn()?;
        machine.node_pid.store(node.id().cast_signed(), Relaxed);
        if watch.sees_a_stop(|| !matches!(node.try_wait(), Ok(None))) {
            node.kill().and_then(|()| node.wait())?;
            let _etcd_may_have_gone = farline_admin::withdraw(&plan.cluster(), plan.endpoint(0));
            return Ok(());
        }
        match node.wait()? {
            status if status.success() => Ok(()),
            status => Err(anyhow!("the node has ended with {status}: {}", plan.last_words("node"))),
        }
    };
    let run = |watch: &StopWatch| {
        let ending = run_node(watch);
        machine.node_pid.store(0, Relaxed);
        if machine.termination.is_asked() {
            Termination::end_process();
        }
        ending
    };
    let (mut gap, mut started) = (least, Instant::now());
    let mut watch = StopWatch::default();
    while let Err(error) = run(&watch) {
        machine.fail(error);
        gap = if started.elapsed() > most { least } else { most.min(2 * gap) };
        let crashed = Instant::now();
        watch = StopWatch::after_a_crash(plan, machine.has_served.load(Relaxed));
        if watch.sees_a_stop(|| crashed.elapsed() >= gap) {
            // It may have lived to become a founder of the next cluster.
            let _etcd_may_have_gone = farline_admin::withdraw(&plan.cluster(), plan.endpoint(0));
            break;
        }
        thread::sleep(gap.saturating_sub(crashed.elapsed()));
        started = Instant::now();
        machine.has_restarted_node.store(true, Relaxed);
    }
    let _ = machine.ending.send(Ok(()));
}

fn keep_etcd(machine: &Machine, parted: &Receiver<Parting>) {
    let (mut keeper, mut next_step) = (Keeper::new(machine.plan.clone()), Instant::now());
    let is_stopped = || {
        let parting = farline_admin::parting(&machine.plan.cluster(), machine.plan.endpoint(0));
        matches!(parting, Ok(Parting::Stopped { .. }))
    };
    // A drained machine stays for as long as etcd counts on it.
    while !keeper.is_leaving || (keeper.has_member() && !is_stopped()) {
        match keeper.keep_running() {
            Err(error) if machine.plan.is_founding => machine.fail(error),
            // It may have been removed while it was away.
            Err(error) => {
                tracing::warn!("{error:#}");
                *machine.etcd_failure.lock().expect("a panic ends the process") = Some(format!("{error:#}"));
            }
            Ok(()) => {}
        }
        keeper.has_node_ended = machine.has_node_ended.load(Relaxed);
        if (Instant::now() >= next_step || keeper.is_in_a_hurry())
            && keeper.take_step().inspect_err(|error| tracing::debug!("{error:#}")).is_ok_and(|rests| rests)
        {
            machine.is_seated.store(true, Relaxed);
            machine.etcd_failure.lock().expect("a panic ends the process").take();
            next_step =
                Instant::now() + if keeper.is_alert { RESTING_INTERVAL / 10 } else { RESTING_INTERVAL };
        }
        match parted.recv_timeout(BUSY_INTERVAL) {
            Ok(Parting::Left) => keeper.is_leaving = true,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) if keeper.is_leaving => thread::sleep(BUSY_INTERVAL),
            _ => break,
        }
    }
    keeper.end();
}

/// Finds out why the node has ended of its own accord.
fn await_parting(plan: &Plan) -> Parting {
    let (started, mut heard) = (Instant::now(), Instant::now());
    while started.elapsed() < STOP_TIMEOUT && heard.elapsed() < QUORUM_TIMEOUT {
        match farline_admin::parting(&plan.cluster(), plan.endpoint(0)) {
            Ok(Parting::Pending) => {
                heard = Instant::now();
                if started.elapsed() > WILL_DELAY {
                    let _it_is_tried_again = farline_admin::carry_out_will(&plan.cluster());
                }
            }
            Ok(parting) => {
                tracing::info!(?parting, "the node has ended for good");
                // The Slurm script takes this line, and nothing less, as proof of a stop that it did not make.
                if let Parting::Stopped { has_checkpoint, is_in_log } = parting {
                    let saved = if has_checkpoint {
                        "its checkpoint is confirmed"
                    } else if is_in_log {
                        "its redo logs have every update"
                    } else {
                        "it had no tables to save"
                    };
                    println!("the cluster has been stopped, and {saved}");
                }
                thread::sleep(LINGER);
                return parting;
            }
            Err(_) => {}
        }
        thread::sleep(BUSY_INTERVAL);
    }
    Parting::Pending
}
