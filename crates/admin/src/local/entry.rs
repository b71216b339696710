//! A node's entry in its cluster's list of processes, and what that proves.
//!
//! A process that cannot be seen from here may be running in another container, or on another machine that shares the
//! directory. So an entry is named after its process, says on which host that is, and is locked while the node runs.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use farline_config::host_name;
use rustix::fs::{AtFlags, statat};
use rustix::io::Errno;

use super::process::Process;

/// What has become of the node of an entry.
pub(super) enum Life {
    Gone,
    Running(Process),
    /// It cannot be seen or stopped from here, and may be running on this host.
    Elsewhere(String),
}

/// A running node's hold on its entry.
#[derive(Debug)]
pub struct Enrolment {
    /// Held open, so that it is found wherever it is moved.
    list: File,
    name: String,
    _lock: File,
}

impl Enrolment {
    /// Whether the entry is known to be gone. It lasts as long as the cluster.
    pub fn is_removed(&self) -> bool {
        statat(&self.list, &self.name, AtFlags::empty()).is_err_and(|error| error == Errno::NOENT)
    }
}

/// Both a node and its parent write the entry, with the same words.
pub(super) fn write(list: &Path, process: &Process) -> io::Result<File> {
    let text = format!("{}\n", host_name());
    let mut file =
        File::options().write(true).create(true).truncate(false).open(list.join(process.to_string()))?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

pub(super) fn hold(list: &Path, process: &Process) -> io::Result<Enrolment> {
    let file = write(list, process)?;
    file.lock()?;
    Ok(Enrolment { list: File::open(list)?, name: process.to_string(), _lock: file })
}

/// In what seems a copy of a directory, a running process is the original's, unless it holds this very entry.
pub(super) fn judge(list: &Path, process: Process, seems_a_copy: bool) -> io::Result<Life> {
    let file = match File::open(list.join(process.to_string())) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Life::Gone),
        other => other?,
    };
    let text = io::read_to_string(&file).unwrap_or_default();
    // An entry is empty at first, and may be so again after a power cut.
    let host = text.lines().next().map_or_else(host_name, str::to_owned);
    if process.is_running() && !seems_a_copy {
        return Ok(Life::Running(process));
    }
    match file.try_lock_shared() {
        // A copy that is made of hard links shares the original's locks.
        Err(TryLockError::WouldBlock) if process.is_running() && file.metadata()?.nlink() == 1 => {
            Ok(Life::Running(process))
        }
        Err(TryLockError::WouldBlock) => Ok(Life::Elsewhere(host)),
        Err(TryLockError::Error(cause)) => Err(cause),
        // Not every shared file system shows one machine the locks of another.
        Ok(()) if !process.is_of_this_boot() && host != host_name() => Ok(Life::Elsewhere(host)),
        Ok(()) => Ok(Life::Gone),
    }
}
