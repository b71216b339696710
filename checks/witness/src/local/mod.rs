//! A whole run on one machine: cluster, workers, faults, an audit, and at last a power cut and a restore.

mod absence;
mod aimed;
mod cluster;
mod drills;
mod last_two;
mod lasting;
mod salvage;
mod scenes;
mod three;
mod trail;

use std::fs;
use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use farline::Client;
use farline_admin::Admin;
use rustix::process::Signal;

use crate::audit;
use crate::crew::{Crew, Order};
use crate::plan::Shape;
use crate::recording::{Clock, Heading, Role, Span};
use crate::tables::Tables;
use cluster::{Cluster, Program, Register};
use farline_lab::hosts::Hosts;
pub use farline_lab::hosts::SOURCE_VARIABLE;
use last_two::Decline;
use salvage::Disaster;
use scenes::{Scene, Stage};

#[derive(clap::Args)]
pub struct Local {
    #[command(flatten)]
    shape: Shape,
    /// A new directory for the recording, the logs and the nodes' disks
    #[arg(long)]
    pub directory: PathBuf,
    /// The `farline` command
    #[arg(long, default_value = "farline")]
    farline: PathBuf,
    /// Play the scenes again and again for so long; they are always played once
    #[arg(long, default_value_t = 0)]
    seconds: u64,
    /// The faults of the cluster, in order [default: all up to `partial`]
    #[arg(long, value_delimiter = ',')]
    scenes: Vec<Scene>,
    // This, `--last-two`, `--give-up`, `--gates` and `--hasty` each add faults or clients that a plain run lacks.
    // They are off because they change the cluster or the workload for the other scenes. Give them to check salvage,
    // the last two machines, damaged links or short deadlines. They have no gain to measure (journal/checkers.md).
    /// After the scenes, lose three machines in this way, and salvage
    #[arg(long)]
    salvage: Option<Disaster>,
    /// After the scenes, set all but two nodes aside in this way, kill those, and start them again
    #[arg(long, conflicts_with = "salvage")]
    last_two: Option<Decline>,
    /// Give the last two up with `farline salvage`, which must lose nothing. It takes fewer than five machines
    #[arg(long, requires = "last_two")]
    give_up: bool,
    /// The size of the table that makes a rebuild last, in the `trail` scenes and with `--last-two`
    #[arg(long, default_value_t = 1_000_000)]
    annals_records: u64,
    /// In the `trail` scenes, the longest time from when a node trails to the next fault; each try that misses halves it
    #[arg(long, default_value_t = 2048)]
    gap_milliseconds: u64,
    /// The workers of so many machines have connections of their own to all nodes
    #[arg(long, default_value_t = 0)]
    direct_machines: u16,
    /// The mean time between faults of each machine's workers
    #[arg(long, default_value_t = 15.0)]
    seconds_between_faults: f64,
    /// As for `farline node`
    #[arg(long, default_value = "harsh")]
    disorder: String,
    /// As for `farline node`
    #[arg(long, default_value = "1GiB")]
    memory: String,
    // This and `--no-etcd` let a run do without namespaces or etcd. They are off because it then meets fewer faults.
    // Give them where those are not to be had. They have no gain to measure (journal/checkers.md).
    /// Use no namespaces, and so cut no links
    #[arg(long)]
    loopback: bool,
    /// Use no namespaces, but put a proxy before each node, for `cut-with-clients` and `flip-bits`
    #[arg(long, conflicts_with = "loopback")]
    gates: bool,
    /// Keep the register in a directory, for scenes that do not harm etcd
    #[arg(long)]
    no_etcd: bool,
    /// As for `farline node`
    #[arg(long, default_value = "128MiB")]
    history: String,
    /// As for `farline node`; with 0 the node chooses
    #[arg(long, default_value_t = 1)]
    agent_threads: usize,
    /// As for `crew`
    #[arg(long)]
    hasty: bool,
}

/// Makes the run's directory the home of all its processes, so that the cluster's secret goes there.
fn move_home(directory: &Path) -> Result<()> {
    if std::env::var_os("HOME").is_some_and(|home| home == directory) {
        return Ok(());
    }
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env("HOME", directory).env_remove("XDG_CONFIG_HOME");
    Err(command.exec().into())
}

/// Takes a checkpoint, and says when.
fn checkpoint(cluster: &mut Cluster, clock: Clock) -> Result<Span> {
    cluster.await_health()?;
    let mut client = Client::connect(&cluster.name)?;
    let from = clock.now();
    client.checkpoint(|_| {})?;
    Ok(clock.since(from))
}

/// The first of so many UDP ports in a row that are free. They lie below those that the system hands out.
fn free_ports(count: u16) -> Result<u16> {
    let is_free =
        |first: &u16| (*first..first + count).all(|port| UdpSocket::bind(("0.0.0.0", port)).is_ok());
    (0..100).map(|_| fastrand::u16(13_000..30_000)).find(is_free).context("no UDP ports are free")
}

impl Local {
    pub fn run(&self) -> Result<()> {
        let needs_no_spare = |scene: &Scene| matches!(scene, Scene::Calm | Scene::TrailBack);
        let is_frugal = !self.scenes.is_empty() && self.scenes.iter().all(needs_no_spare);
        let least = if is_frugal && self.salvage.is_none() { 3 } else { 5 };
        ensure!(self.shape.machines >= least, "these scenes need {least} machines or more");
        let directory = std::path::absolute(&self.directory)?;
        move_home(&directory)?;
        let network = if self.loopback {
            Hosts::loopback(self.shape.machines.into())
        } else if self.gates {
            Hosts::gated(self.shape.machines.into())?
        } else {
            farline_lab::hosts::enter_namespace()?;
            Hosts::routed(self.shape.machines.into())?
        };
        fs::create_dir(&directory).context("making the run's directory")?;
        let mut node_options: Vec<String> =
            ["--disorder", &self.disorder, "--memory", &self.memory, "--history", &self.history]
                .map(String::from)
                .into();
        node_options
            .extend((self.agent_threads > 0).then(|| format!("--agent-threads={}", self.agent_threads)));
        // Beside logs a salvage begins a history, which the workers would have to connect to anew.
        node_options.extend((self.give_up || self.salvage.is_some()).then(|| "--redo=off".into()));
        let register = if self.no_etcd { Register::Directory } else { Register::Etcd };
        let mut cluster = Cluster::start(network, directory, self.farline.clone(), node_options, register)?;
        Tables::create(&mut Client::connect(&cluster.name)?, &self.shape)?;

        let clock = Clock::start();
        let last_checkpoint = self.work(&mut cluster, clock);
        let heading = |role| Heading { shape: self.shape, role, clock };
        // Even a run that went wrong is audited, so that its recording can be checked.
        let audited = audit::run(&cluster.name, &self.directory, heading(Role::Audit), None);
        let last_checkpoint = last_checkpoint?;
        audited?;

        let listed = farline_admin::checkpoints(&cluster.name, &[])?.checkpoints;
        let whole =
            listed.iter().find(|it| !it.tables.iter().any(|table| farline_admin::is_damaged_copy(table)));
        let name = &whole.context("there is no checkpoint")?.name;
        if self.salvage.is_none() {
            cluster.signal(Program::Node, &(0..cluster.machines()).collect::<Vec<_>>(), Signal::KILL)?;
            // A checkpoint is on three machines, so two may lose their disks as well.
            (0..2).try_for_each(|machine| fs::remove_dir_all(cluster.disk(machine)))?;
            cluster.start_all(Program::Node)?;
            cluster.await_gates()?;
        }
        let restore = ["restore", "--checkpoint", name, "--force"];
        // With neither logs nor survivors, there is nothing to give up.
        cluster.farline(if self.give_up && self.salvage.is_none() { &restore[..3] } else { &restore })?;
        audit::run(&cluster.name, &self.directory, heading(Role::Restored), Some(last_checkpoint))
    }

    /// Runs the workers through all scenes, and then through a checkpoint, whose time it gives, and any salvage.
    fn work(&self, cluster: &mut Cluster, clock: Clock) -> Result<Span> {
        let (program, is_over) = (&std::env::current_exe()?, &AtomicBool::new(false));
        let port = free_ports(self.shape.workers())?;
        std::thread::scope(|scope| {
            let (mut crews, mut senders) = (Vec::new(), Vec::new());
            for machine in 0..self.shape.machines {
                let crew = Crew {
                    cluster: cluster.name.clone(),
                    shape: self.shape,
                    machine,
                    hosts: cluster.network.hosts.clone(),
                    port,
                    recording: self.directory.clone(),
                    seconds_between_faults: self.seconds_between_faults,
                    hasty: self.hasty,
                };
                let launcher = cluster.network.launcher(machine.into());
                let command = move || {
                    let mut command = farline_lab::hosts::launch(&launcher, program);
                    command.envs(
                        (machine < self.direct_machines).then_some((farline::ROUTE_VARIABLE, "direct")),
                    );
                    command
                };
                let (sender, orders) = mpsc::channel();
                senders.push(sender);
                crews.push(scope.spawn(move || {
                    crew.run(clock, command, || is_over.load(Relaxed), || orders.try_recv().ok())
                }));
            }
            let played = self.play(cluster, &senders, clock);
            is_over.store(true, Relaxed);
            crews.into_iter().try_for_each(|crew| crew.join().expect("a crew panicked"))?;
            played
        })
    }

    fn play(&self, cluster: &mut Cluster, crews: &[Sender<Order>], clock: Clock) -> Result<Span> {
        let mut scenes = self.scenes.clone();
        if scenes.is_empty() {
            scenes.extend(Scene::value_variants().iter().filter(|scene| scene.is_played_by_default()));
        }
        scenes.retain(|scene| cluster.network.can_be_cut() || !scene.cuts_links());
        let random = fastrand::Rng::with_seed(self.shape.seed);
        let mut stage = Stage {
            cluster,
            crews,
            shape: self.shape,
            recording: &self.directory,
            clock,
            random,
            annals: &mut None,
            annals_records: self.annals_records,
            gap_max_ms: self.gap_milliseconds,
        };
        let end = Instant::now() + Duration::from_secs(self.seconds);
        for (played, &scene) in scenes.iter().cycle().enumerate() {
            if played >= scenes.len() && Instant::now() > end {
                break;
            }
            stage.play(scene)?;
        }
        if let Some(decline) = self.last_two {
            stage.lose_last_two(decline, self.give_up)?;
        }
        match self.salvage {
            Some(disaster) => stage.salvage(self.shape, disaster),
            None => checkpoint(cluster, clock),
        }
    }
}
