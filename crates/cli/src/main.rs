//! The `farline` command. Each subcommand has a file of its own.

mod bench;
mod chaos;
mod checkpoint;
mod cluster;
mod down;
mod drain;
mod janitor;
mod louvain;
mod node;
mod progress;
mod restore;
mod secret;
mod status;
mod up;
mod verify;

use std::process::ExitCode;

use clap::Parser;

/// A remote-memory record store with atomic reads and updates of many records.
#[derive(Parser)]
#[command(name = "farline", version)]
enum Command {
    /// Start a cluster on this machine, and return once it serves
    Up(up::Arguments),
    /// Stop a cluster on this machine and remove its files
    Down(down::Arguments),
    /// Show a cluster's members and health
    Status(status::Arguments),
    /// Write one committed state of all tables to the nodes' disks, while traffic goes on
    Checkpoint(checkpoint::Arguments),
    /// Bring a checkpoint back, on any number of nodes
    Restore(restore::Arguments),
    /// Compare all replicas at one committed state
    Verify(verify::Arguments),
    /// Move a node's shards to the others, and wait until it has left
    Drain(drain::Arguments),
    /// Find the communities of a graph
    Louvain(louvain::Arguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Make the secret of a cluster whose nodes are started by hand
    Secret(secret::Arguments),
    /// Measure a workload, with every answer checked
    Bench(bench::Arguments),
    /// Kill, pause and cut off nodes and workers under load, and check every promise
    Chaos(chaos::Arguments),
    #[command(hide = true)]
    BenchWorker,
    #[command(hide = true)]
    ChaosWorker,
    #[command(hide = true)]
    Janitor(janitor::Arguments),
    #[command(hide = true)]
    LouvainWorker,
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Up(arguments) => up::run(arguments),
        Command::Down(arguments) => down::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Checkpoint(arguments) => checkpoint::run(arguments),
        Command::Restore(arguments) => restore::run(arguments),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Drain(arguments) => drain::run(arguments),
        Command::Louvain(arguments) => louvain::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Secret(arguments) => secret::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::BenchWorker => farline_workloads::bench::run_worker(),
        Command::Chaos(arguments) => chaos::run(arguments),
        Command::ChaosWorker => farline_chaos::run_worker(),
        Command::Janitor(arguments) => janitor::run(arguments),
        Command::LouvainWorker => farline_workloads::louvain::work(),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("farline: {error:#}");
            ExitCode::FAILURE
        }
    }
}
