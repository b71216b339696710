//! Names for processes that stay right after a process id has been given to someone else.

use std::fmt;
use std::io;

use rustix::process::{Pid, Signal, kill_process};

/// One process: no other has the same id, start and boot.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Process {
    pid: Pid,
    start_ticks: u64,
    boot: String,
}

impl Process {
    /// The process that now has this id, or `None` if there is none or only its exit status is left.
    pub(super) fn running(pid: Pid) -> Option<Self> {
        let stat = procfs::process::Process::new(pid.as_raw_pid()).ok()?.stat().ok()?;
        if matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1 {
            return None;
        }
        Some(Self { pid, start_ticks: stat.starttime, boot: this_boot() })
    }

    /// The reverse of `Display`.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (pid, rest) = text.split_once('.')?;
        let (start_ticks, boot) = rest.split_once('.')?;
        let pid = Pid::from_raw(pid.parse().ok().filter(|&pid| pid > 0)?)?;
        Some(Self { pid, start_ticks: start_ticks.parse().ok()?, boot: boot.to_owned() })
    }

    /// A stopped process counts as running.
    pub(super) fn is_running(&self) -> bool {
        Self::running(self.pid).as_ref() == Some(self)
    }

    /// Whether it has run on this machine's kernel, in whichever container, since that was started.
    pub(super) fn is_of_this_boot(&self) -> bool {
        self.boot == this_boot()
    }

    /// Sends SIGKILL, which also ends a stopped process. A node has nothing to save.
    pub(super) fn kill(&self) -> io::Result<()> {
        match self.is_running().then(|| kill_process(self.pid, Signal::KILL)) {
            Some(Err(error)) if error != rustix::io::Errno::SRCH => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn this_boot() -> String {
    procfs::sys::kernel::random::boot_id().unwrap_or_default()
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.pid.as_raw_pid(), self.start_ticks, self.boot)
    }
}
