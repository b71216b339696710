//! The reaper: a small process that removes a local cluster if its owner dies, however it dies.
//!
//! It makes the cluster's directory itself, so that the directory is never there unwatched. Then it reads
//! a pipe that only the owner holds open. The kernel closes that pipe even after a SIGKILL.

use std::io::{self, Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};

use super::directory::ClusterDirectory;

/// The owner's side. Dropping it ends the reaper and leaves the cluster as it is.
#[derive(Debug)]
pub(super) struct Reaper(Child);

impl Reaper {
    /// Returns once the directory is laid out and watched.
    pub(super) fn start(program: &Path, directory: &Path) -> Result<Self> {
        let mut command = Command::new(program);
        command.arg("reaper").arg(directory).stdin(Stdio::piped()).stdout(Stdio::piped());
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

/// The reaper's side, which the program must run when given the arguments `reaper DIRECTORY`. It answers
/// with one line: an empty one, or the reason why the directory cannot be used.
pub fn serve_as_reaper(directory: &Path) -> Result<()> {
    // Out of reach of Ctrl-C, and of any other signal to the owner's process group.
    rustix::process::setsid().context("a reaper is started by another command, not by hand")?;
    let directory = ClusterDirectory::new(directory);
    let _lock = match directory.create() {
        Ok(lock) => lock,
        Err(error) => return Ok(writeln!(io::stdout(), "{error:#}")?),
    };
    // An error in either step means what the end of the pipe does: the owner is gone.
    let _ = writeln!(io::stdout()).and_then(|()| io::stdin().read_exact(&mut [0]));
    directory.tear_down(false).map(drop)
}
