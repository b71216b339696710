//! `farline node`: runs one node, until it is drained or killed.

use std::io::IsTerminal;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use farline_admin::local::{ClusterDirectory, Plan};
use farline_config::ClusterName;
use farline_node::{LogQueue, Medium, REDO_FOLDER, Scheduling};
use signal_hook::consts::{SIGHUP, SIGXCPU};
use tracing_subscriber::EnvFilter;

use crate::arguments::{Redo, Tuning, parse_bytes, resolve};
use crate::cluster::ClusterArguments;

/// How often a node checks whether its cluster's directory is still there.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const CHECKPOINT_INTERVAL: Duration = Duration::from_mins(15);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Where to listen. For other machines to reach it, give something like 0.0.0.0:7400, and --advertise
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0", value_parser = resolve)]
    listen: SocketAddr,
    // The options that name an address or a machine are unset because the system's answer is right on most machines,
    // and they have no gain to measure. Give them when it is wrong: with a wildcard address, several networks, or
    // several nodes on a host (journal/local-clusters.md).
    /// Where others reach this node [default: where it listens]
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    advertise: Option<SocketAddr>,
    // It allows the redo log and checkpoints, which outlast a power cut (journal/checkpoints.md). It is unset because
    // no folder can be assumed to be local and to have room for two. Give it whenever the records cannot be loaded
    // again. No cost was measured while no checkpoint is being taken.
    /// Where this node keeps its redo log and its part of checkpoints. Every node needs its own
    #[arg(long, value_name = "DIRECTORY")]
    data: Option<PathBuf>,
    // It lets a node outlive `farline up`, which alone gives it. It is off so that a service manager or Ctrl-C can
    // end a node. It has no gain to measure (journal/local-clusters.md).
    /// Leave the terminal and the process group of the command that started this node
    #[arg(long, hide = true)]
    detach: bool,
    /// The cluster ends with the command that started this node
    #[arg(long, hide = true)]
    temporary: bool,
    #[command(flatten)]
    settings: Settings,
}

/// What `start` passes on too.
#[derive(clap::Args)]
pub struct Settings {
    /// The address of this machine that its own links leave from [default: the system's choice]
    #[arg(long, value_name = "IPV4")]
    source: Option<Ipv4Addr>,
    /// How many nodes a new cluster waits for
    #[arg(long, value_name = "COUNT", default_value_t = Plan::default().nodes)]
    nodes: usize,
    /// The machine that this node fails with; a shard's replicas are on different ones [default: host name]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    // It keeps a node from taking memory that workers need. It is unset because only the operator knows their share,
    // so give it on any machine that has workers. No speed depends on it (journal/bugs/bug-15-huge-pages.md).
    /// The budget for tables, such as 12GiB [default: what the history and the log leave of this machine's memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    memory: Option<u64>,
    // It lets a monitor see a stalled or short cluster. It is off because it opens a port that asks for no secret.
    // Turn it on where something watches. The counting took 17 of about 43,000 samples of a profile, and goes on
    // either way (journal/watching.md).
    /// Where to serve /metrics and /health over HTTP, to anybody who asks
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    metrics: Option<SocketAddr>,
    // Fewer threads help where they would outnumber the cores: with two agent threads and two lanes, five nodes on
    // one machine made 1.46 to 1.57 million moves a second, and with three of each 1.26 to 1.47
    // (journal/one-machine-speed.md). It is unset because the default suits one node on a machine. Give it for
    // several.
    /// How many threads serve remote reads and writes [default: a third of this machine's cores]
    #[arg(long, value_name = "COUNT")]
    agent_threads: Option<std::num::NonZeroUsize>,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    if arguments.detach {
        rustix::process::setsid().context("cannot leave the terminal")?;
    }
    as_daemon(|log| serve(arguments, log))
}

/// Nothing here writes to standard error but through the queue, since that may fail or block.
pub fn as_daemon(serve: impl FnOnce(LogQueue) -> Result<()>) -> Result<ExitCode> {
    // A terminal that closes, or a soft limit on processor time, may reach all nodes at once, and should end none.
    for signal in [SIGHUP, SIGXCPU] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    let log = LogQueue::start()?;
    // `RUST_LOG=warn` makes the log shorter, by how much was not measured. It is unset because the lines at `info`
    // are how a failover is traced afterwards. Set it where logs are costly to keep (journal/watching.md).
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info")))
        .with_writer(move || log)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .init();
    let served = serve(log).inspect_err(|error| log.push(format!("farline: {error:#}\n").as_bytes()));
    log.finish();
    Ok(served.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}

fn serve(arguments: Arguments, log: LogQueue) -> Result<()> {
    let settings = arguments.settings;
    if let Some(source) = settings.source {
        farline_transport::set_source_address(source);
    }
    let cluster = arguments.cluster.required()?.clone();
    if let ClusterName::Directory(path) = &cluster {
        end_with_directory(path, log)?;
    }
    arguments.data.iter().try_for_each(|data| {
        farline_config::make_own_folder(data)
            .with_context(|| format!("cannot use {} as the data directory", data.display()))
    })?;
    // That is how a supervisor tells its node of etcd's members, if the home directory cannot be written.
    let supervisors = arguments.data.iter().map(|data| data.join("start"));
    supervisors.filter(|it| it.is_dir()).for_each(farline_config::also_remember_in);
    let lasting = arguments.data.as_deref().filter(|_| !arguments.temporary);
    let usual = || lasting.map_or(Ok(Redo::Off), usual_redo);
    let redo = match settings.tuning.redo.map_or_else(usual, Ok)? {
        Redo::Off => None,
        Redo::InData => Some(arguments.data.as_ref().context("a redo log needs --data")?.join(REDO_FOLDER)),
        Redo::In(path) => Some(path),
    };
    if let Some(path) = redo.as_ref().filter(|it| Medium::at(it).is_ok_and(|it| it == Medium::Memory)) {
        tracing::warn!(
            "the redo log in {} is in memory, so a reboot loses what `sync` confirms",
            path.display()
        );
    }
    // P17: beside a redo log, checkpoints are only backups.
    let usual = if redo.is_some() { Duration::ZERO } else { CHECKPOINT_INTERVAL };
    let scheduling = Scheduling {
        interval: settings.tuning.checkpoint_every.unwrap_or(usual),
        take: farline_admin::take_scheduled_checkpoint,
    };
    farline_node::run(farline_node::Options {
        cluster,
        listen: arguments.listen,
        advertise: arguments.advertise,
        is_temporary: arguments.temporary,
        founders: settings.nodes,
        waits_for_all: settings.tuning.wait_for_all,
        machine: settings.machine,
        memory_bytes: settings.memory,
        history_bytes: settings.tuning.history,
        log_bytes: settings.tuning.log,
        agent_threads: settings.agent_threads.map(usize::from),
        disorder: settings.tuning.disorder,
        data: arguments.data,
        redo,
        scheduling: Some(scheduling).filter(|it| !it.interval.is_zero()),
        metrics: settings.metrics,
    })
}

/// A folder in memory is no disk, unless the operator says so.
fn usual_redo(data: &Path) -> Result<Redo> {
    let folder = data.join(REDO_FOLDER);
    let Some(warning) = warning_of_memory(&folder) else { return Ok(Redo::InData) };
    ensure!(
        !folder.exists(),
        "the redo log in {} is in memory, and a reboot loses it; give `--redo on` to use it all the same",
        folder.display()
    );
    tracing::warn!("{warning}");
    Ok(Redo::Off)
}

/// What an operator must know of a folder for logs that nobody has asked for, if it is in memory.
pub fn warning_of_memory(folder: &Path) -> Option<String> {
    Medium::at(folder).is_ok_and(|it| it == Medium::Memory).then(|| {
        format!(
            "{} is in memory, so no redo log is kept there, and a reboot loses the checkpoints too; name a folder on a disk",
            folder.display()
        )
    })
}

/// Lets `farline down` find this process. If the directory is simply deleted, nothing could find the
/// process any more, so it ends by itself.
fn end_with_directory(path: &Path, log: LogQueue) -> Result<()> {
    let entry = ClusterDirectory::new(path).enrol_self()?;
    thread::Builder::new().name("directory".to_owned()).spawn(move || {
        while !entry.is_removed() {
            thread::sleep(WATCH_INTERVAL);
        }
        log.push(b"farline: the cluster's directory has been removed\n");
        log.finish();
        std::process::exit(1);
    })?;
    Ok(())
}
