//! A node's entry in its cluster's list of processes, and what that proves.
//!
//! A process that cannot be seen from here may be running in another container, or on another machine that shares the
//! directory. So an entry is named after its process, says on which host and in which list it was written, and is
//! locked while the node runs.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use farline_config::{DRAFT_PREFIX, host_name};
use rustix::fs::{AtFlags, statat};
use rustix::io::Errno;

use super::process::Process;

/// What has become of the node of an entry.
pub(super) enum Life {
    Gone,
    Running(Process),
    /// It cannot be seen or stopped from here, and may be running on this host.
    Elsewhere(String),
    /// It runs, but its entry names no list, as those of older builds do not. So this list may be a copy.
    Unproven(Process),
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

/// No copy of a list has both its device and its inode, however it was made.
fn identity(list: &Path) -> io::Result<String> {
    fs::metadata(list).map(|folder| format!("{} {}", folder.dev(), folder.ino()))
}

/// Both a node and its parent write the entry, and the first to do so stands. It gets its name only when it is whole.
/// Whoever removes the cluster may look at any moment, and would not stop a node whose entry proves nothing.
pub(super) fn write(list: &Path, process: &Process) -> io::Result<File> {
    let path = list.join(process.to_string());
    let mut draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(list)?;
    draft.write_all(format!("{}\n{}\n", host_name(), identity(list)?).as_bytes())?;
    match draft.persist_noclobber(&path).map_err(|failure| failure.error) {
        Err(cause) if cause.kind() == ErrorKind::AlreadyExists => File::options().write(true).open(path),
        other => other,
    }
}

pub(super) fn hold(list: &Path, process: &Process) -> io::Result<Enrolment> {
    let file = write(list, process)?;
    file.lock()?;
    Ok(Enrolment { list: File::open(list)?, name: process.to_string(), _lock: file })
}

/// A copy of a list names the original's processes. So a running one counts only if it was entered in this very list, or
/// holds this very entry. The lock alone would miss a node that has yet to take it, and a list that hard links share.
pub(super) fn judge(list: &Path, process: Process) -> io::Result<Life> {
    let path = list.join(process.to_string());
    // No node writes a link, so that is a copy of another list's entry.
    if path.is_symlink() {
        return Ok(Life::Gone);
    }
    let file = match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Life::Gone),
        other => other?,
    };
    let text = io::read_to_string(&file).unwrap_or_default();
    // An entry may be empty after a power cut.
    let host = text.lines().next().map_or_else(host_name, str::to_owned);
    let was_entered_here = identity(list).is_ok_and(|here| text.lines().nth(1) == Some(&here));
    if process.is_running() && was_entered_here {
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
        Ok(()) if text.lines().nth(1).is_none() && process.is_running() => Ok(Life::Unproven(process)),
        Ok(()) => Ok(Life::Gone),
    }
}
