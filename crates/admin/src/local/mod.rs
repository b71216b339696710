//! A cluster of separate processes on this machine, which leaves nothing behind but what it has saved.

mod directory;
mod entry;
mod logs;
mod process;
mod reaper;

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farline_node::{Budget, FolderLock, machine};
use farline_transport::Disorder;
use rustix::process::{Pid, Signal};

use crate::{Phase, Prospect};

pub use self::directory::ClusterDirectory;
pub use self::entry::Enrolment;
pub use self::logs::Founders;
use self::reaper::Reaper;
pub use self::reaper::serve_as_reaper;

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// A recovery is left to an operator once it has waited for the same thing for longer than this.
const OPERATOR_AFTER: Duration = Duration::from_secs(3);
/// How much of a failed node's log goes into the error.
const LOG_TAIL_LINES: usize = 5;

/// What kind of local cluster to run.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// How many nodes found it. Each counts as a machine.
    pub nodes: usize,
    /// How much their agents reorder and delay.
    pub disorder: Disorder,
    /// Each node's budget for tables. By default the nodes share most of the machine's memory.
    pub memory_bytes: Option<u64>,
    /// Each node's room for the older versions that snapshots read, if not the default.
    pub history_bytes: Option<u64>,
    /// Each node's room for the log, if not the default.
    pub log_bytes: Option<u64>,
    /// How many threads each node's agent has. By default that follows from the machine's cores.
    pub agent_threads: Option<usize>,
    /// How long after one checkpoint the next is taken unasked, if not the default. With zero, none is.
    pub checkpoint_interval: Option<Duration>,
    /// Whether every update waits for every active node, even if there are eight or more.
    pub waits_for_all: bool,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            nodes: 5,
            disorder: Disorder::default(),
            memory_bytes: None,
            history_bytes: None,
            log_bytes: None,
            agent_threads: None,
            checkpoint_interval: None,
            waits_for_all: false,
        }
    }
}

/// Where a node is. What is left out is as for any node of a local cluster.
#[derive(Clone, Debug, Default)]
pub struct Site {
    /// The machine that it counts as being on.
    pub machine: Option<String>,
    /// Where it listens.
    pub listen: Option<SocketAddr>,
    /// Where others reach it.
    pub advertise: Option<SocketAddr>,
    /// Where its own links leave from.
    pub source: Option<Ipv4Addr>,
    /// Its `--redo`. By default it keeps a redo log unless the cluster is temporary.
    pub redo: Option<PathBuf>,
}

/// The name is drawn from the operating system, so that forked children do not all choose the same.
fn temporary_directory() -> Result<PathBuf> {
    let tag = getrandom::u64().map_err(anyhow::Error::msg)?;
    Ok(std::env::temp_dir().join(format!("farline-{tag:016x}")))
}

/// A running cluster. Its processes and files are removed when this is dropped or this process dies,
/// unless it has been [detached](Self::detach).
#[derive(Debug)]
pub struct LocalCluster {
    program: PathBuf,
    plan: Plan,
    name: String,
    directory: ClusterDirectory,
    /// The nodes that this process started, each with the number of its log.
    nodes: Vec<(usize, Child)>,
    /// Present while the cluster is ours to remove.
    reaper: Option<Reaper>,
    /// See [`ClusterDirectory::identity`].
    identity: Option<Vec<u8>>,
    /// Whether its checkpoints go with it.
    is_temporary: bool,
}

impl LocalCluster {
    /// Starts a cluster in a new temporary directory, whose checkpoints go with it. `program` is the
    /// `farline` command.
    pub fn temporary(program: &Path, plan: Plan) -> Result<Self> {
        Self::without_nodes(program, plan)?.found(|_| Site::default())
    }

    /// A cluster in a new temporary directory, whose founders the caller is to add.
    pub fn without_nodes(program: &Path, plan: Plan) -> Result<Self> {
        Self::create(program, &temporary_directory()?, plan, true)
    }

    fn create(program: &Path, directory: &Path, plan: Plan, is_temporary: bool) -> Result<Self> {
        ensure!(plan.nodes >= 3, "a cluster needs 3 nodes to hold an update, not {}", plan.nodes);
        let mut cluster = Self::attach(program, directory, plan)?;
        cluster.is_temporary = is_temporary;
        cluster.reaper = Some(Reaper::start(program, Path::new(&cluster.name), is_temporary)?);
        cluster.identity = cluster.directory.identity();
        Ok(cluster)
    }

    /// Starts a cluster in a directory that is missing, empty, or left by one that has ended, and
    /// returns once it serves. It has no tables, whatever checkpoints are there.
    pub fn start(program: &Path, directory: &Path, plan: Plan) -> Result<Self> {
        Self::start_at(program, directory, plan, |_| Site::default())
    }

    /// The same, with each founder at the `site` for its number.
    pub fn start_at(
        program: &Path,
        directory: &Path,
        plan: Plan,
        site: impl Fn(usize) -> Site,
    ) -> Result<Self> {
        Self::create(program, directory, plan, false)?.found(site)
    }

    /// The same, without waiting for it to serve.
    #[doc(hidden)]
    pub fn launch_at(
        program: &Path,
        directory: &Path,
        plan: Plan,
        site: impl Fn(usize) -> Site,
    ) -> Result<Self> {
        Self::create(program, directory, plan, false)?.launch(site)
    }

    /// If the cluster there waits for disks, starts those founders again that have ended. Returns nothing otherwise.
    #[doc(hidden)]
    pub fn relaunch_at(
        program: &Path,
        directory: &Path,
        plan: Plan,
        site: impl Fn(usize) -> Site,
    ) -> Result<Option<Self>> {
        let mut cluster = Self::attach(program, directory, plan)?;
        if !cluster.directory.has_nodes().unwrap_or(false) || crate::prospect(&cluster.name).is_none() {
            return Ok(None);
        }
        for number in 0..plan.nodes {
            let data = cluster.directory.data_path(number);
            if !data.exists() || FolderLock::try_take(&data).is_ok() {
                cluster.spawn(site(number), Some(number))?;
            }
        }
        Ok(Some(cluster).filter(|it| !it.nodes.is_empty()))
    }

    fn launch(mut self, site: impl Fn(usize) -> Site) -> Result<Self> {
        (0..self.plan.nodes).try_for_each(|number| self.add_node_at(site(number)).map(drop))?;
        Ok(self)
    }

    fn found(self, site: impl Fn(usize) -> Site) -> Result<Self> {
        let mut cluster = self.launch(site)?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    /// A handle for adding nodes to a cluster that someone else started, and will remove.
    pub fn attach(program: &Path, directory: &Path, plan: Plan) -> Result<Self> {
        let path = std::path::absolute(directory)?;
        let name = path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.to_owned();
        let directory = ClusterDirectory::new(&path);
        Ok(Self {
            program: program.to_owned(),
            plan,
            name,
            directory,
            nodes: Vec::new(),
            reaper: None,
            identity: None,
            is_temporary: false,
        })
    }

    /// The cluster's name, which is its directory.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The processes started through this handle, oldest first. An id stays reserved, even after its
    /// process has ended, until the handle is dropped; so it is safe to signal.
    pub fn pids(&self) -> Vec<u32> {
        self.nodes.iter().map(|(_, child)| child.id()).collect()
    }

    /// Starts one more node, as a machine of its own, and returns its process id without waiting for it
    /// to join.
    pub fn add_node(&mut self) -> Result<u32> {
        self.add_node_at(Site::default())
    }

    /// As [`add_node`](Self::add_node), in a given place.
    pub fn add_node_at(&mut self, site: Site) -> Result<u32> {
        self.spawn(site, None)
    }

    /// It takes the machine and the data directory of the `earlier` node with that number.
    fn spawn(&mut self, site: Site, earlier: Option<usize>) -> Result<u32> {
        let Plan {
            nodes,
            disorder,
            memory_bytes,
            history_bytes,
            log_bytes,
            agent_threads,
            checkpoint_interval,
            waits_for_all,
        } = self.plan;
        // Each counts twice, since the applier gets as many, and the workers need cores too.
        let agent_threads = agent_threads.unwrap_or_else(|| (machine::cores() / (3 * nodes)).max(1));
        let budget = Budget { memory_bytes, history_bytes, log_bytes }.complete(nodes as u64)?;
        let is_own = self.reaper.is_none() || self.directory.identity() == self.identity;
        ensure!(is_own, "the cluster at {} has been taken down", self.name);
        let (number, log) = self.directory.create_log()?;
        let place = earlier.unwrap_or(number);
        let child = Command::new(&self.program)
            .args(["node", "--detach", "--cluster", &self.name])
            .args(["--nodes", &nodes.to_string()])
            .args(["--machine", &site.machine.unwrap_or_else(|| format!("local-{place}"))])
            .args(site.listen.map(|address| format!("--listen={address}")))
            .args(site.advertise.map(|address| format!("--advertise={address}")))
            .args(site.source.map(|address| format!("--source={address}")))
            .args(site.redo.iter().flat_map(|path| ["--redo".as_ref(), path.as_os_str()]))
            .args(["--memory", &budget.memory_bytes.to_string()])
            .args([format!("--history={}", budget.history_bytes), format!("--log={}", budget.log_bytes)])
            .args(self.is_temporary.then_some("--temporary"))
            .args(waits_for_all.then_some("--wait-for-all"))
            .args(checkpoint_interval.map(|it| format!("--checkpoint-every={}ms", it.as_millis())))
            .args(["--agent-threads", &agent_threads.to_string()])
            .args(["--disorder", &disorder.to_string()])
            .args(["--metrics", "127.0.0.1:0"])
            .arg("--data")
            .arg(self.directory.data_path(place))
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {}", self.program.display()))?;
        let pid = Pid::from_child(&child);
        self.nodes.push((number, child));
        // The node enrols itself as well, but might be stopped before it gets that far.
        self.directory.enrol(pid).with_context(|| self.failure_of(number))?;
        Ok(pid.as_raw_pid().unsigned_abs())
    }

    /// The cluster's files.
    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Leaves the cluster running, for `farline down` to remove.
    pub fn detach(mut self) {
        self.reaper = None;
    }

    /// Fails if a node ends first, or after a minute. A recovery from the redo logs has all the time that it needs.
    pub fn wait_until_serving(&mut self) -> Result<()> {
        self.wait_until_settled()?
            .map_or(Ok(()), |it| bail!("the cluster does not come back, since {}", it.reason))
    }

    /// The same, but it returns how a recovery stands that only an operator can take further.
    #[doc(hidden)]
    pub fn wait_until_settled(&mut self) -> Result<Option<Prospect>> {
        let (mut deadline, mut last_reason) = (Instant::now() + START_TIMEOUT, None);
        // Short at first, to notice a dead node soon; then longer, to let a busy machine get through.
        let mut timeout = Duration::from_millis(500);
        loop {
            let options = farline::Options { timeout, ..Default::default() };
            let error = match farline::Client::connect_with(&self.name, options) {
                Ok(mut client) => {
                    crate::logs::await_mending(&mut client);
                    return Ok(None);
                }
                Err(error) => error,
            };
            if let Some(number) = self.ended_node() {
                let failure = self.failure_of(number);
                // The error tells of it, so it is not reported again.
                self.nodes.retain(|(other, _)| *other != number);
                bail!(failure);
            }
            match crate::prospect(&self.name) {
                Some(prospect) if prospect.phase != Phase::Waiting => {
                    (deadline, timeout, last_reason) = (Instant::now() + START_TIMEOUT, timeout / 2, None);
                }
                // Some of its nodes may only just have started.
                Some(prospect)
                    if last_reason.as_ref() == Some(&prospect.reason) && timeout > OPERATOR_AFTER =>
                {
                    if !crate::prefer_stops_checkpoint(&self.name, &prospect, None).unwrap_or(false) {
                        return Ok(Some(prospect));
                    }
                }
                prospect => last_reason = prospect.map(|it| it.reason),
            }
            let left = deadline.saturating_duration_since(Instant::now());
            ensure!(!left.is_zero(), "the cluster did not serve within {START_TIMEOUT:?}: {error}");
            timeout = (timeout * 2).min(left);
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn ended_node(&mut self) -> Option<usize> {
        self.nodes.iter_mut().find_map(|(number, child)| child.try_wait().ok()?.map(|_| *number))
    }

    fn failure_of(&self, number: usize) -> String {
        format!("node {number} did not start; {}", self.end_of_log(number))
    }

    /// Says how the nodes ended that have failed by themselves. SIGKILL is how faults are made, so that counts only
    /// while a panic is under way, as when a test has failed.
    fn report_endings(&mut self) {
        let ended = self
            .nodes
            .iter_mut()
            .filter_map(|(number, child)| Some((*number, child.id(), child.try_wait().ok()??)));
        for (number, pid, status) in ended.collect::<Vec<_>>() {
            if !status.success()
                && (status.signal() != Some(Signal::KILL.as_raw()) || std::thread::panicking())
            {
                let report = format!(
                    "farline: node {number}, process {pid}, had ended with {status}; {}\n",
                    self.end_of_log(number)
                );
                let _ = std::io::Write::write_all(&mut std::io::stderr(), report.as_bytes());
            }
        }
    }

    /// Quotes the log, since it is about to be removed.
    fn end_of_log(&self, number: usize) -> String {
        let log = fs::read_to_string(self.directory.log_path(number)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        format!("its log ends:\n{tail}")
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.report_endings();
        if self.reaper.is_none() {
            return;
        }
        for (_, child) in &mut self.nodes {
            let _ = child.kill();
        }
        if let Err(error) = self.directory.tear_down_own(self.identity.as_deref(), self.is_temporary) {
            let _ =
                std::io::Write::write_all(&mut std::io::stderr(), format!("farline: {error:#}\n").as_bytes());
        }
        for (_, child) in &mut self.nodes {
            let _ = child.wait();
        }
    }
}
