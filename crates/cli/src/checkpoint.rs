//! `farline checkpoint`: writes one committed state to the nodes' disks while traffic goes on, or lists those there are.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline_admin::local::ClusterDirectory;
use farline_admin::{Admin, Catalogue, Checkpoint, Listed};
use farline_config::ClusterName;
use farline_workers::{eprintln, println};
use indicatif::HumanDuration;

use crate::arguments::Reporting;
use crate::{exit, progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// In place of taking a checkpoint
    action: Option<Action>,
    #[command(flatten)]
    saving: Saving,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Show the confirmed checkpoints on the nodes' disks, with their ages and tables
    List,
}

/// For a subcommand that takes a checkpoint.
#[derive(clap::Args)]
pub struct Saving {
    #[command(flatten)]
    pub reporting: Reporting,
    /// How many checkpoints to keep, counting this one and no scheduled ones.
    #[arg(long, value_name = "COUNT", default_value_t = farline_admin::KEEP)]
    pub keep: NonZeroUsize,
}

impl Arguments {
    pub fn makes_a_change(&self) -> bool {
        self.action.is_none()
    }
}

pub fn run(Arguments { action, saving: Saving { reporting, keep } }: Arguments) -> Result<()> {
    if let Some(Action::List) = action {
        return list(&reporting);
    }
    exit::explain_any_signal("a restore may find this checkpoint or the one before")?;
    let mut client = reporting.cluster.connect()?;
    let started = Instant::now();
    let checkpoint =
        client.checkpoint_keeping(keep, progress::observer()).context("the checkpoint is not confirmed")?;
    reporting.print(&checkpoint, |checkpoint| print(checkpoint, started))
}

pub fn print(checkpoint: &Checkpoint, started: Instant) {
    let Checkpoint { name, bytes, copies, short_shards, absent } = checkpoint;
    let cost = format!("{} in {:.1} s", ByteSize(*bytes), started.elapsed().as_secs_f64());
    if *short_shards == 0 {
        println!("checkpoint {name} is confirmed, with every shard synced on three machines: {cost}");
    } else {
        println!(
            "checkpoint {name} is confirmed, but {short_shards} shards are on fewer than three machines: {cost}"
        );
        println!(
            "every shard is on at least {copies} that are not draining, and any earlier checkpoint with more copies has been kept"
        );
    }
    if !absent.is_empty() {
        println!("these members took no part: {absent:?}");
    }
}

fn list(reporting: &Reporting) -> Result<()> {
    let cluster = reporting.cluster.required()?;
    let mut from = match cluster {
        // It may have had more nodes before.
        ClusterName::Directory(path) => ClusterDirectory::new(path).data_directories()?,
        _ => Vec::new(),
    };
    from.retain(|directory| farline_node::confirmed_checkpoints(directory).is_ok());
    let catalogue = farline_admin::checkpoints(&cluster.to_string(), &from)?;
    catalogue.unheard.iter().for_each(|reason| eprintln!("farline: there may be more: {reason}"));
    reporting.print(&catalogue, |Catalogue { checkpoints, .. }| {
        for Listed { name, unix_milliseconds, scheduled, tables, copies } in checkpoints {
            println!(
                "{name}, {}, {copies} copies: {}",
                taken(*unix_milliseconds, *scheduled),
                tables.join(", ")
            );
        }
        if checkpoints.is_empty() {
            println!("there is no confirmed checkpoint");
        }
    })
}

pub fn taken(unix_milliseconds: u64, is_scheduled: bool) -> String {
    age(unix_milliseconds) + if is_scheduled { " on schedule" } else { "" }
}

pub fn age(unix_milliseconds: u64) -> String {
    let taken = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_milliseconds);
    taken.elapsed().map_or("dated in the future".into(), |age| format!("taken {} ago", HumanDuration(age)))
}
