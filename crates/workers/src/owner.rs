//! Names this process in a way that lets a later one on the same machine tell for certain that it has gone.
//! A table that bears the name can then be dropped, with no trust in clocks.

use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

/// A name for the space in which this process's id means something.
pub fn this_machine() -> Result<String> {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the boot id")?;
    let namespace = std::fs::read_link("/proc/self/ns/pid").context("cannot read the process namespace")?;
    let names =
        [rustix::system::uname().nodename().to_bytes(), &boot, namespace.as_os_str().as_bytes()].concat();
    // It goes into tables' names, where another build must know it again.
    Ok(format!("{:012x}", twox_hash::XxHash3_64::oneshot(&names) >> 16))
}

/// For a process of this machine. Ask before making any table, since this process's own id is taken for an earlier one's.
pub fn has_gone(pid: &str) -> bool {
    let has_gone = |pid| pid == rustix::process::getpid() || test_kill_process(pid) == Err(Errno::SRCH);
    pid.parse().ok().and_then(Pid::from_raw).is_some_and(has_gone)
}
