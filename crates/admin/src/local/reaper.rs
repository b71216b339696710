//! The reaper: a small process that removes a local cluster if its owner dies, however it dies.
//!
//! It makes the cluster's directory itself, so that the directory is never there unwatched. Then it watches
//! a pipe that the owner holds open, which the kernel closes even after a SIGKILL. Children that the owner has
//! forked hold that pipe too, so it also looks whether it has been given another parent.

use std::io::{self, Write};
use std::os::unix::process::parent_id;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use super::directory::ClusterDirectory;

const LOOK_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

/// The owner's side. Dropping it ends the reaper and leaves the cluster as it is.
#[derive(Debug)]
pub(super) struct Reaper(Child);

impl Reaper {
    /// Returns once the directory is laid out and watched.
    pub(super) fn start(program: &Path, directory: &Path, is_temporary: bool) -> Result<Self> {
        let mut command = Command::new(program);
        command.arg("reaper").arg(directory).args(is_temporary.then_some("--temporary"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        // With our standard error in its hands, whoever reads that to its end also waits for the clean-up.
        let spawned = command.spawn().with_context(|| format!("cannot start {}", program.display()))?;
        let mut reaper = Self(spawned);
        let mut response = io::BufReader::new(reaper.0.stdout.take().expect("the output is piped"));
        let mut line = String::new();
        io::BufRead::read_line(&mut response, &mut line)?;
        match line.as_str() {
            "\n" => Ok(reaper),
            "" => bail!("the reaper of {} ended before it was ready", directory.display()),
            refusal => bail!("{}", refusal.trim_end()),
        }
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Killed before its pipe closes, so it removes nothing.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The reaper's side, which the program must run when given the arguments `reaper DIRECTORY [--temporary]`. It answers
/// with one line: an empty one, or the reason why the directory cannot be used.
pub fn serve_as_reaper(directory: &Path, is_temporary: bool) -> Result<()> {
    let owner = parent_id();
    // Out of reach of Ctrl-C, and of any other signal to the owner's process group.
    rustix::process::setsid().context("a reaper is started by another command, not by hand")?;
    let directory = ClusterDirectory::new(directory);
    let _lock = match directory.create() {
        Ok(lock) => lock,
        Err(error) => return Ok(writeln!(io::stdout(), "{error:#}")?),
    };
    let identity = directory.identity();
    // An error in either step means what the end of the pipe does: the owner is gone.
    if writeln!(io::stdout()).is_ok() {
        let stdin = io::stdin();
        let is_open = || {
            matches!(
                poll(&mut [PollFd::new(&stdin, PollFlags::IN)], Some(&LOOK_INTERVAL)),
                Ok(0) | Err(Errno::INTR)
            )
        };
        while is_open() && parent_id() == owner {}
    }
    directory.tear_down_own(identity.as_deref(), is_temporary)
}
