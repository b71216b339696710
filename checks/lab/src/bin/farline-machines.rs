//! `farline-machines COUNT COMMAND...` runs a command beside so many machines in network namespaces. It needs no root.
//!
//! `FARLINE_LAB_MACHINES` holds, in JSON, the arguments that run a program on each. When the command ends, every process
//! is killed at once and the machines are gone, as in a power cut.

use anyhow::{Context, Result};
use farline_lab::hosts::{Hosts, enter_namespace};
use std::process::{Command, ExitCode};

fn main() -> Result<ExitCode> {
    enter_namespace()?;
    let mut arguments = std::env::args().skip(1);
    let (count, program) = arguments.next().zip(arguments.next()).context("give a count and a command")?;
    let hosts = Hosts::routed(count.parse()?)?;
    let launchers = Vec::from_iter((0..hosts.hosts.len()).map(|machine| hosts.launcher(machine)));
    let status = Command::new(program)
        .args(arguments)
        .env("FARLINE_LAB_MACHINES", serde_json::to_string(&launchers)?)
        .status()?;
    Ok(if status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
