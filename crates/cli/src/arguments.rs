//! The arguments that several subcommands have, other than the cluster.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farline_admin::local::Plan;
use farline_transport::Disorder;
use farline_workers::println;
use serde::Serialize;

use crate::cluster::ClusterArguments;
use crate::files::Format;

/// For a subcommand that ends with one report on a cluster.
#[derive(clap::Args)]
pub struct Reporting {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    // Here and in the other subcommands, this is for scripts, and is off because people read text. Like the options
    // that name a file, a format or a range, it chooses what is done, and has no gain to measure and no journal
    // entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Reporting {
    pub fn print<T: Serialize>(&self, report: &T, as_text: impl FnOnce(&T)) -> Result<()> {
        if self.json {
            println!("{}", serde_json::to_string(report)?);
        } else {
            as_text(report);
        }
        Ok(())
    }
}

/// For `load` and `export`.
#[derive(clap::Args)]
pub struct TableFile {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The table's name
    pub table: String,
    /// A file with a row for each record, and a column for each field, of the same name
    pub file: PathBuf,
    /// The file's format [default: by the ending of its name]
    #[arg(long)]
    format: Option<Format>,
}

impl TableFile {
    pub fn format(&self) -> Result<Format> {
        self.format.map_or_else(|| Format::of(&self.file), Ok)
    }

    pub fn input_format(&self) -> Result<Format> {
        self.format.map_or_else(|| Format::of_input(&self.file), Ok)
    }
}

/// For `up` and `node`.
#[derive(clap::Args)]
pub struct Tuning {
    // More lets a snapshot or an export last longer under updates (journal/older-versions.md), by how much was not
    // measured. It is unset because the room comes out of the tables'. Raise it when snapshots end as too old.
    /// A node's room for the older versions that snapshots read. It keeps as much again for exports, and a
    /// quarter as much for ordinary reads [default: 512MiB, or less on a small machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    pub history: Option<u64>,
    // More lets a member trail, or a rebuild last, for longer before updates wait (journal/trailing.md and
    // journal/bugs/bug-69-log-fills-in-rebuild.md), by how much was not measured. It is unset because the room comes out
    // of the tables'. Raise it when updates wait during a rebuild.
    /// A node's room for the log, from which a member that trails catches up. At half, that member's shards are
    /// copied to others, and when it is full, updates wait [default: 1GiB, or less on a small machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    pub log: Option<u64>,
    // `harsh` makes torn reads common, so that a test meets them: 71 million in 20 billion reads
    // (journal/promises.md). It is off because a thread then serves 1.9 million slots a second in place of 4.5 to
    // 7.1 (journal/fabric.md). Choose it only to test.
    /// How much a node reorders reads and holds back writes, as a network card might: mild, or harsh for tests
    #[arg(long, value_name = "LEVEL", default_value_t = Plan::default().disorder)]
    pub disorder: Disorder,
    // Checkpoints let the records come back on other machines, or as they were before a mistake. Beside a redo log they are off,
    // because that outlasts a power cut, and each costs disk and time (journal/scheduled-checkpoints.md). Give it for backups.
    /// How long after one checkpoint the next is taken unasked, such as 90s or 2h, or never [default: never, or 15m without a redo log]
    #[arg(long, value_name = "TIME", value_parser = parse_interval)]
    pub checkpoint_every: Option<Duration>,
    // It keeps every acknowledged record whole on each of its three holders, so that a salvage after a third crash loses
    // less. It is off because every update then waits for the slowest machine (journal/going-round.md). Give it where the
    // machines are your own and steady, and a third crash within two seconds is a real risk.
    /// Found a cluster in which every update waits for every active node, as it does below eight machines.
    /// It counts if any founder has it, and lasts until the cluster is stopped
    #[arg(long, value_name = "true|false", num_args = 0..=1, require_equals = true, action = clap::ArgAction::Set)]
    #[arg(default_value_t = false, default_missing_value = "true", hide_possible_values = true)]
    pub wait_for_all: bool,
    // Off saves 0.7 CPU-µs a move, and a disk of four times the tables (journal/stopping-with-a-log.md). Give that where the
    // records can be loaded again.
    /// The redo log, from which the cluster comes back after a power cut: on, off, or a directory other than the data
    /// directory. `up` gives each node a directory within that [default: on, if the node has a data directory]
    #[arg(long, value_name = "on|off|DIRECTORY", value_parser = parse_redo)]
    pub redo: Option<Redo>,
}

/// Where a node keeps its redo log.
#[derive(Clone, PartialEq)]
pub enum Redo {
    Off,
    InData,
    In(PathBuf),
}

impl Redo {
    /// What `up` passes on to one of its nodes.
    pub fn for_node(&self, number: usize) -> PathBuf {
        match self {
            Redo::In(path) => path.join(format!("node-{number}")),
            _ => self.to_string().into(),
        }
    }
}

impl std::fmt::Display for Redo {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Redo::Off => formatter.write_str("off"),
            Redo::InData => formatter.write_str("on"),
            Redo::In(path) => path.display().fmt(formatter),
        }
    }
}

/// `start` remembers its options, and may be run from elsewhere the next time.
pub fn parse_redo(text: &str) -> Result<Redo> {
    Ok(match text {
        "off" => Redo::Off,
        "on" => Redo::InData,
        _ if text.starts_with('/') => Redo::In(text.into()),
        _ => bail!("say on or off, or give the full path, which begins with /"),
    })
}

/// Zero stands for never.
fn parse_interval(text: &str) -> Result<Duration> {
    let interval = if text == "never" { Duration::ZERO } else { humantime::parse_duration(text)? };
    ensure!(interval <= Duration::from_hours(24 * 366), "for more than a year, say never");
    Ok(interval)
}

/// Prefers IPv4, since a name often has an IPv6 address too on which nothing listens.
pub fn resolve(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the name has no address")
}

/// A number of bytes, with or without a unit such as `MiB` or `GB`.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}

/// Small enough to pass through any JSON reader unchanged.
pub fn new_seed() -> u64 {
    fastrand::u64(..1 << 48)
}
