//! The supervisor's programs, which end when it does. So there is one process to end on each machine, and a later start
//! never meets half of an earlier one.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::plan::Plan;

/// The running build, even once another has been installed in its place.
const THIS_BUILD: &str = "/proc/self/exe";
/// Stands for that as a program's name.
pub const FARLINE: &str = "farline";

#[derive(clap::Args)]
pub struct Arguments {
    parent: u32,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// It is killed when the *thread* that spawns it ends.
pub fn command(plan: &Plan, program: impl AsRef<OsStr>, log: &str) -> Result<Command> {
    let (mut command, log) = (Command::new(THIS_BUILD), plan.open_log(log)?);
    command.args(["tethered", &std::process::id().to_string(), "--"]).arg(program);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// Ties this process to its parent, and becomes the program.
pub fn run(Arguments { parent, command }: Arguments) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(parent_id() == parent, "the supervisor has ended");
    // The path gives the process its name, so the real one is used while it leads to this build.
    let this_build = std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or(THIS_BUILD.into());
    let program = if command[0] == FARLINE { this_build.as_os_str() } else { &command[0] };
    Err(Command::new(program).args(&command[1..]).exec())
        .with_context(|| format!("cannot run {}", program.display()))
}
