//! The `farline` command. Each subcommand has a file of its own.

mod arguments;
mod awaited;
mod bench;
mod chaos;
mod checkpoint;
mod cluster;
mod discard;
mod down;
mod drain;
mod durability;
mod exit;
mod export;
mod files;
mod get;
mod group;
mod into;
mod keyed;
mod load;
mod load_target;
mod loaders;
mod louvain;
mod node;
mod progress;
mod reaper;
mod recover;
mod repair;
mod restore;
mod safety;
mod salvage;
mod secret;
mod selection;
mod start;
mod status;
mod stop;
mod sync;
mod table;
mod top;
mod up;
mod update;
mod value;
mod verify;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use farline_graph::Method;

#[global_allocator]
static ALLOCATOR: farline_verbs::shortage::Allocator = farline_verbs::shortage::Allocator;

/// A remote-memory record store with atomic reads and updates of many records.
#[derive(Parser)]
#[command(name = "farline", version = &*farline::version().leak(), max_term_width = 110, after_help = exit::STATUSES)]
enum Command {
    /// Start a cluster on this machine, and return once it serves
    Up(up::Arguments),
    /// Stop a cluster on this machine and remove its files
    Down(down::Arguments),
    /// Start this machine's part of a cluster on several machines, and keep it running
    #[command(after_help = start::EXAMPLE)]
    Start(start::Arguments),
    /// Show a cluster's members and health
    Status(arguments::Reporting),
    /// Watch a cluster's rates, waits, nodes and busiest records
    Top(top::Arguments),
    /// Create, grow, rename, list, describe or drop tables
    Table(table::Arguments),
    /// List the groups of workers, and see whom each is waiting for
    Group(group::Arguments),
    /// Print records from one committed state
    Get(get::Arguments),
    /// Change records as one step, if some conditions hold
    Update(update::Arguments),
    /// Overwrite a table's records from a .npy, CSV or Parquet file
    Load(load::Arguments),
    /// Write one committed state of a table to a .npy, CSV or Parquet file
    #[command(after_help = "Row N is record N. A file that exists is replaced, once the new one is whole.")]
    Export(export::Arguments),
    /// Write one committed state of all tables to the nodes' disks, while traffic goes on, or list those there are
    Checkpoint(checkpoint::Arguments),
    /// Wait until every change so far is on the disks of three machines
    Sync(sync::Arguments),
    /// Refuse further updates, save all, and only then end the nodes
    Stop(stop::Arguments),
    /// Bring a checkpoint back, on any number of nodes, or one table of it
    Restore(restore::Arguments),
    /// Go on after a shard's last complete replica is gone for good, with the records that are left
    Salvage(salvage::Arguments),
    /// Keep the records after the configuration store went back or was emptied, if `status` asks for it
    Repair(repair::Arguments),
    /// Bring the cluster back from its redo logs, if it does not come back by itself
    Recover(recover::Arguments),
    /// Compare all replicas at one committed state
    Verify(verify::Arguments),
    /// Move a node's shards to the others, and wait until it has left
    Drain(drain::Arguments),
    /// Find the communities of a graph, on a temporary cluster unless one is named
    Louvain(louvain::Arguments),
    /// The same by Leiden's method, which takes longer and finds better communities
    Leiden(louvain::Arguments),
    /// Drop the tables of a run of `louvain` or `leiden` that has not finished
    Discard(discard::Arguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Make the secret of a cluster whose nodes are started by hand
    Secret(cluster::ClusterArguments),
    /// Measure a workload, with every result checked
    Bench(bench::Arguments),
    /// Kill, pause and cut off nodes and workers under load, and check every promise
    Chaos(chaos::Arguments),
    /// Print a script that completes this command in a shell
    Completions {
        /// For bash: source <(farline completions bash)
        shell: clap_complete::Shell,
    },
    #[command(hide = true)]
    BenchWorker,
    #[command(hide = true)]
    ChaosWorker,
    #[command(hide = true)]
    Reaper(reaper::Arguments),
    #[command(hide = true)]
    LouvainWorker,
    #[command(hide = true)]
    Supervisor(start::supervisor::Arguments),
    #[command(hide = true)]
    Tethered(start::children::Arguments),
}

fn main() -> ExitCode {
    let command = Command::parse();
    let makes_a_change = command.makes_a_change();
    let status =
        run(command).map_or_else(exit::report, |status| exit::after_printing(status, makes_a_change));
    exit::die_of_any_ctrl_c();
    status
}

impl Command {
    /// Otherwise what it prints is all that it is run for.
    fn makes_a_change(&self) -> bool {
        match self {
            Command::Table(arguments) => arguments.makes_a_change(),
            Command::Checkpoint(arguments) => arguments.makes_a_change(),
            Command::Salvage(arguments) => arguments.makes_a_change(),
            Command::Repair(arguments) => arguments.makes_a_change(),
            Command::Louvain(arguments) | Command::Leiden(arguments) => arguments.makes_a_change(),
            Command::Up(_)
            | Command::Down(_)
            | Command::Start(_)
            | Command::Update(_)
            | Command::Load(_)
            | Command::Export(_)
            | Command::Stop(_)
            | Command::Restore(_)
            | Command::Recover(_)
            | Command::Drain(_)
            | Command::Discard(_)
            | Command::Secret(_) => true,
            _ => false,
        }
    }
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    exit::outlive_a_file_size_limit()?;
    let result = match command {
        Command::Up(arguments) => up::run(arguments),
        Command::Down(arguments) => down::run(arguments),
        Command::Start(arguments) => return start::run(arguments),
        Command::Supervisor(arguments) => return start::supervisor::run(arguments),
        Command::Tethered(arguments) => start::children::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Top(arguments) => top::run(arguments),
        Command::Table(arguments) => table::run(arguments),
        Command::Group(arguments) => group::run(arguments),
        Command::Get(arguments) => get::run(arguments),
        Command::Update(arguments) => return update::run(arguments),
        Command::Load(arguments) => load::run(arguments),
        Command::Export(arguments) => export::run(arguments),
        Command::Checkpoint(arguments) => checkpoint::run(arguments),
        Command::Sync(arguments) => sync::run(arguments),
        Command::Stop(arguments) => stop::run(arguments),
        Command::Restore(arguments) => restore::run(arguments),
        Command::Salvage(arguments) => salvage::run(arguments),
        Command::Repair(arguments) => repair::run(arguments),
        Command::Recover(arguments) => recover::run(arguments),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Drain(arguments) => drain::run(arguments),
        Command::Louvain(arguments) => louvain::run(Method::Louvain, arguments),
        Command::Leiden(arguments) => louvain::run(Method::Leiden, arguments),
        Command::Discard(arguments) => discard::run(arguments),
        Command::Node(arguments) => return node::run(arguments),
        Command::Secret(arguments) => secret::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::Completions { shell } => print_completions(shell),
        Command::BenchWorker => farline_bench::run_worker(),
        Command::Chaos(arguments) => chaos::run(arguments),
        Command::ChaosWorker => farline_chaos::run_worker(),
        Command::Reaper(arguments) => reaper::run(arguments),
        Command::LouvainWorker => louvain::run_worker(),
    };
    result.map(|()| ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "farline", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
