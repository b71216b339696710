//! A local cluster's directory: making it, listing its processes, and removing both.
//!
//! ```text
//! farline-cluster   marks the directory as ours, and says whether we made the directory itself
//! farline-place,    see farline-config
//! secret, register/
//! farline-logs      where the redo logs are, and which are kept; see `logs`
//! processes/        an `entry` for each node process ever started
//! logs/             a file for each node that `LocalCluster` started
//! data/             the data directory of each such node, which outlives it
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use crate::restore::bootstrap::{read_for_recovery, swap};
use anyhow::{Context, Result, bail, ensure};
use farline_config::{ClusterName, DRAFT_PREFIX, PLACE_FILE, record_place};
use farline_protocol::map::Configuration;
use farline_protocol::model::job::StateId;
use rustix::process::Pid;

use super::entry::{self, Enrolment, Life};
use super::logs::{Fate, RECORD};
use super::process::Process;

const MARK: &str = "farline-cluster";
const PROCESSES: &str = "processes";
const LOGS: &str = "logs";
const DATA: &str = "data";
const SECRET: &str = "secret";
const REGISTER: &str = "register";

const MADE_DIRECTORY: &str = "`farline down` removes this directory.\n";
const FOUND_DIRECTORY: &str = "`farline down` empties this directory.\n";

/// A killed node with many gigabytes takes seconds to give them back.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The directory of a cluster on this machine, which may not exist.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
}

impl ClusterDirectory {
    /// Touches nothing.
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Lays out a new cluster with no nodes. The directory must be missing, empty, or left by a cluster
    /// whose processes have all ended. Nobody else can create a cluster there while the result is open.
    pub fn create(&self) -> Result<File> {
        self.lay_out().with_context(|| format!("cannot make a cluster at {}", self.path.display()))
    }

    fn lay_out(&self) -> Result<File> {
        let made = !self.path.exists();
        farline_config::make_own_folder(&self.path)?;
        let lock = File::open(&self.path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("it is in use by another farline command"),
            other => other?,
        }
        let marked = self.path.join(MARK).exists();
        // Without the mark, a stranger's file could have one of our names, and would be removed with the cluster.
        if !marked && let Some(foreign) = list(&self.path)?.first() {
            bail!("it holds {foreign:?}, which is not farline's; name a new or empty directory");
        }
        let running = self.running(&list(&self.path.join(PROCESSES))?)?.len();
        ensure!(
            running == 0,
            "it is in use by {running} nodes; `farline stop` saves their records and ends them, and `farline down` \
             ends them at once and keeps what their redo logs have"
        );

        // The checkpoints stay, and so does the store's word on which of them is the last, and on whose logs count.
        let store = || ClusterName::Directory(self.path.clone()).config_store();
        let _there_may_be_no_store = crate::carry_out_will(&ClusterName::Directory(self.path.clone()));
        let next = self.next_configuration().unwrap_or_else(Configuration::for_founding);
        if marked {
            self.remove_contents()?;
        } else {
            fs::write(self.path.join(MARK), if made { MADE_DIRECTORY } else { FOUND_DIRECTORY })?;
        }
        record_place(&self.path)?;
        ClusterName::Directory(self.path.clone()).create_secret()?;
        swap(&mut store(), None, &next)?;
        // A directory that was there before may be open to others.
        for folder in [LOGS, PROCESSES] {
            DirBuilder::new().recursive(true).mode(0o700).create(self.path.join(folder))?;
        }
        Ok(lock)
    }

    /// What its store says, if it has a secret. P22: a store that has gone from beside its secret permits nothing. One that
    /// cannot be read leaves the logs to speak for themselves.
    pub(super) fn stored(&self) -> Option<Configuration> {
        self.identity()?;
        read_for_recovery(&mut ClusterName::Directory(self.path.clone()).config_store()).ok()
    }

    /// Puts a node's process on the list of those that [`Self::tear_down`] stops. This fails once the cluster is
    /// being removed.
    pub fn enrol(&self, pid: Pid) -> Result<()> {
        self.enrol_with(pid, entry::write).map(drop)
    }

    /// The same for this process, which must keep the result for as long as it runs.
    pub fn enrol_self(&self) -> Result<Enrolment> {
        self.enrol_with(rustix::process::getpid(), entry::hold)
    }

    fn enrol_with<T>(&self, pid: Pid, enter: fn(&Path, &Process) -> io::Result<T>) -> Result<T> {
        let (list, process) =
            (self.path.join(PROCESSES), Process::running(pid).context("the node has ended")?);
        match enter(&list, &process) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                Err(farline_config::Error::NoCluster(self.path.clone()).into())
            }
            other => other.with_context(|| format!("cannot write in {}", list.display())),
        }
    }

    /// What tells the cluster that is here from any other that has been, or will be.
    pub(super) fn identity(&self) -> Option<Vec<u8>> {
        fs::read(self.path.join(SECRET)).ok()
    }

    /// As [`Self::tear_down`], unless another cluster has taken the place of the one with this `identity`.
    pub(super) fn tear_down_own(&self, identity: Option<&[u8]>, discard_checkpoints: bool) -> Result<()> {
        if self.identity().is_some_and(|found| Some(&found[..]) != identity) {
            return Ok(());
        }
        // A start that has failed must leave the logs from which it was to come back.
        self.remove_cluster(if discard_checkpoints { Fate::Discarded } else { Fate::Stay }).map(drop)
    }

    pub(super) fn has_nodes(&self) -> Result<bool> {
        Ok(!self.running(&list(&self.path.join(PROCESSES))?)?.is_empty())
    }

    /// Whether the process with this id is running, and is a node of this cluster.
    pub fn has_node(&self, pid: Pid) -> bool {
        Process::running(pid)
            .is_some_and(|process| self.path.join(PROCESSES).join(process.to_string()).exists())
    }

    /// Whether a node with this process id may be running, here or out of sight. In any doubt, it may.
    pub(crate) fn may_have_node(&self, pid: u32) -> bool {
        let (folder, prefix) = (self.path.join(PROCESSES), format!("{pid}."));
        let Ok(mut entries) = list(&folder) else { return true };
        entries.retain(|entry| entry.starts_with(&prefix));
        !self.running(&entries).is_ok_and(|running| running.is_empty())
    }

    /// Copies the nodes' logs to a new temporary folder whose name begins with `prefix`, and returns that. Other users
    /// can neither foresee its name nor enter it.
    pub fn keep_logs(&self, prefix: &str) -> Result<PathBuf> {
        let tag = getrandom::u64().map_err(anyhow::Error::msg)?;
        let (folder, logs) = (std::env::temp_dir().join(format!("{prefix}{tag:016x}")), self.path.join(LOGS));
        DirBuilder::new().mode(0o700).create(&folder)?;
        list(&logs)?.iter().try_for_each(|name| fs::copy(logs.join(name), folder.join(name)).map(drop))?;
        Ok(folder)
    }

    /// Makes the log of a new node, and returns the node's number, which no other has had.
    pub(super) fn create_log(&self) -> Result<(usize, File)> {
        let mut number = 0;
        loop {
            match File::options().append(true).create_new(true).open(self.log_path(number)) {
                Ok(file) => return Ok((number, file)),
                Err(cause) if cause.kind() == ErrorKind::AlreadyExists => number += 1,
                Err(cause) => {
                    return Err(cause)
                        .with_context(|| format!("cannot make a log in {}", self.path.display()));
                }
            }
        }
    }

    pub(super) fn log_path(&self, number: usize) -> PathBuf {
        self.path.join(LOGS).join(format!("node-{number}.log"))
    }

    pub(super) fn data_path(&self, number: usize) -> PathBuf {
        self.path.join(DATA).join(format!("node-{number}"))
    }

    /// The data directories of all the nodes that have been started here, even those that cannot be looked at.
    pub fn data_directories(&self) -> Result<Vec<PathBuf>> {
        let folder = self.path.join(DATA);
        if !farline_node::is_directory(&folder)? {
            return Ok(Vec::new());
        }
        let names = list(&folder).with_context(|| format!("cannot list {}", folder.display()))?;
        let paths = names.iter().map(|name| folder.join(name));
        Ok(paths.filter(|path| farline_node::is_directory(path).unwrap_or(true)).collect())
    }

    /// The confirmed checkpoints of which any part is here.
    pub fn checkpoints(&self) -> Result<BTreeSet<StateId>> {
        let mut states = BTreeSet::new();
        for directory in self.data_directories()? {
            states.extend(farline_node::confirmed_checkpoints(&directory)?);
        }
        Ok(states)
    }

    /// Kills every node, waits until they are gone, and removes the cluster's files but nobody else's.
    /// Confirmed checkpoints stay, and redo logs that have tables are [kept](Self::kept_logs), unless both are to be
    /// discarded. Returns how many nodes were running, or `None` if there was no cluster.
    pub fn tear_down(&self, discard_checkpoints: bool) -> Result<Option<usize>> {
        self.remove_cluster(if discard_checkpoints { Fate::Discarded } else { Fate::Kept })
    }

    fn remove_cluster(&self, logs: Fate) -> Result<Option<usize>> {
        self.stop_and_remove(logs)
            .with_context(|| format!("cannot remove the cluster at {}", self.path.display()))
    }

    fn stop_and_remove(&self, logs: Fate) -> Result<Option<usize>> {
        let mark = match fs::read_to_string(self.path.join(MARK)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let spent = if logs == Fate::Kept { self.spent_clusters(self.has_nodes()?) } else { Vec::new() };
        let stopped = self.stop_processes()?;
        // Only the store knows which logs the next start must wait for.
        if logs == Fate::Stay && self.next_configuration().is_some_and(|it| it.awaits_redo_logs()) {
            return Ok(Some(stopped));
        }
        self.note_clusters()?;
        self.remove_contents()?;
        self.dispose_of_logs(logs, &spent)?;
        if logs != Fate::Stay {
            self.data_directories()?.iter().try_for_each(|it| farline_node::forget_last_redo(it))?;
        }
        if logs != Fate::Discarded && !self.checkpoints()?.is_empty() {
            return Ok(Some(stopped));
        }
        for name in list(&self.path.join(DATA))?.iter().filter(|name| is_numbered(name, "")) {
            let directory = self.path.join(DATA).join(name);
            farline_node::remove_checkpoints(&directory)?;
            remove_if_empty(&directory)?;
        }
        remove_if_empty(&self.path.join(DATA))?;
        // Our folders stay for the files of others in them. Without the mark, `up` would take them for a stranger's.
        if list(&self.path)?.iter().any(|name| name != MARK && is_ours(name)) {
            return Ok(Some(stopped));
        }
        // The mark goes last, so that a removal that is cut short can be done again.
        remove(&self.path.join(MARK))?;
        if mark == MADE_DIRECTORY && list(&self.path)?.is_empty() {
            unless_missing(fs::remove_dir(&self.path))?;
        }
        Ok(Some(stopped))
    }

    /// Ends by removing the list, which succeeds only if no node has enrolled meanwhile. None can afterwards.
    fn stop_processes(&self) -> Result<usize> {
        let folder = self.path.join(PROCESSES);
        let deadline = Instant::now() + EXIT_TIMEOUT;
        let mut stopped = 0;
        loop {
            let entries = list(&folder)?;
            let running = self.running(&entries)?;
            for process in &running {
                process.kill().with_context(|| format!("cannot kill process {process}"))?;
            }
            while let Some(process) = running.iter().find(|process| process.is_running()) {
                ensure!(Instant::now() < deadline, "process {process} was killed, but has not ended");
                thread::sleep(Duration::from_millis(2));
            }
            stopped += running.len();
            entries.iter().filter(|name| is_entry(name)).try_for_each(|entry| remove(&folder.join(entry)))?;
            remove_if_empty(&folder)?;
            // A list that is empty but still there had a draft in it a moment ago.
            let left = list(&folder)?;
            if !folder.exists() || (!left.is_empty() && !left.iter().any(|name| is_entry(name))) {
                return Ok(stopped);
            }
        }
    }

    /// The processes of these entries that are running. Fails if that cannot be told, or they cannot be reached.
    fn running(&self, entries: &[String]) -> Result<Vec<Process>> {
        let (folder, mut running) = (self.path.join(PROCESSES), Vec::new());
        // Through a link, another cluster's entries would pass every test for being this one's.
        ensure!(
            !folder.is_symlink(),
            "{} is a link, so its nodes may be another cluster's; name the directory that holds the list itself, or \
             remove the link",
            folder.display()
        );
        for process in entries.iter().filter_map(|entry| Process::parse(entry)) {
            match entry::judge(&folder, process)? {
                Life::Gone => {}
                Life::Running(process) => running.push(process),
                Life::Unproven(process) => bail!(
                    "it is in use by a node that an older build seems to have started ({process}); take a checkpoint \
                     with that build, and run its `farline down`"
                ),
                Life::Elsewhere(host) => bail!(
                    "it is in use by nodes on {host} that cannot be seen from here; run `farline down` where they \
                     were started, or remove {} if they are sure to have ended",
                    folder.display()
                ),
            }
        }
        Ok(running)
    }

    /// Removes all our files but the mark and the data directories.
    fn remove_contents(&self) -> io::Result<()> {
        let remove_from = |folder: &Path, goes: fn(&str) -> bool| {
            list(folder)?.iter().filter(|name| goes(name)).try_for_each(|name| remove(&folder.join(name)))
        };
        remove_from(&self.path, |name| [SECRET, REGISTER].contains(&name) || name.starts_with(DRAFT_PREFIX))?;
        remove_from(&self.path.join(LOGS), |name| is_numbered(name, ".log"))?;
        remove_from(&self.path.join(PROCESSES), is_entry)?;
        // Last, or a copy would pass for the original meanwhile.
        remove(&self.path.join(PLACE_FILE))?;
        [LOGS, PROCESSES].iter().try_for_each(|folder| remove_if_empty(&self.path.join(folder)))
    }
}

fn is_ours(name: &str) -> bool {
    [MARK, PROCESSES, LOGS, DATA, SECRET, REGISTER, PLACE_FILE, RECORD].contains(&name)
        || name.starts_with(DRAFT_PREFIX)
}

/// Whether this is the name of an entry in the list of processes, or of a draft for one.
fn is_entry(name: &str) -> bool {
    Process::parse(name).is_some() || name.starts_with(DRAFT_PREFIX)
}

/// Whether this is the name of a node's log or data directory, which end in `suffix`.
pub(super) fn is_numbered(name: &str, suffix: &str) -> bool {
    let number = name.strip_prefix("node-").and_then(|rest| rest.strip_suffix(suffix));
    number.is_some_and(|number| number.parse::<usize>().is_ok())
}

/// A link to a folder is the user's, and stays.
pub(super) fn remove_if_empty(folder: &Path) -> io::Result<()> {
    match fs::remove_dir(folder) {
        Err(cause) if matches!(cause.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotADirectory) => {
            Ok(())
        }
        other => unless_missing(other),
    }
}

/// The names in a folder; none if it is missing.
pub(super) fn list(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder).and_then(|entries| {
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    });
    unless_missing(names)
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    unless_missing(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

/// Two processes may remove a cluster at once, so anything may be gone already.
fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}
