//! The `farline` command. Each subcommand has a file of its own.

mod cluster;
mod down;
mod janitor;
mod local;
mod secret;

use std::process::ExitCode;

use clap::Parser;

/// A remote-memory record store with atomic reads and updates of many records.
#[derive(Parser)]
#[command(name = "farline", version)]
enum Command {
    /// Stop a cluster on this machine and remove its files
    Down(down::Arguments),
    /// Make the secret of a cluster whose nodes are started by hand
    Secret(secret::Arguments),
    #[command(hide = true)]
    Janitor(janitor::Arguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Down(arguments) => down::run(arguments),
        Command::Secret(arguments) => secret::run(arguments),
        Command::Janitor(arguments) => janitor::run(arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("farline: {error:#}");
            ExitCode::FAILURE
        }
    }
}
