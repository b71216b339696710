//! `farline salvage`: goes on without the nodes that held a shard's last complete replica. Nothing else ever does.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use farline::{Client, Error};
use farline_admin::{Admin, Fate, PerhapsOld, Shortfall, Status, StrandedShard, WAY_ON};
use farline_keyed::{Makeup, Piece};
use farline_workers::println;
use serde::Serialize;

use crate::arguments::{Reporting, resolve};
use crate::exit;

#[derive(clap::Args)]
#[command(
    after_help = "Without --give-up it only says which nodes are missing, and which shards that affects."
)]
pub struct Arguments {
    #[command(flatten)]
    reporting: Reporting,
    // It gets a cluster serving again after the last copies of a shard have gone. It is off because records that
    // only those nodes have are lost for good. Give it when they will not come back. It has no gain to measure
    // (journal/salvage.md).
    /// Go on without these nodes, which must be all the missing ones. This cannot be undone
    #[arg(long, value_name = "HOST:PORT", num_args = 1.., value_parser = resolve)]
    give_up: Vec<SocketAddr>,
    // It is off because no program can tell an ended node from one that is cut off, and a false statement allows
    // stale reads. Give it after seeing that they have ended. It has no gain to measure (journal/salvage.md).
    /// State that those nodes have ended, and are not just cut off or paused. It is required if three of them
    /// are witnesses, since nothing could then stop them from serving old records
    #[arg(long, requires = "give_up")]
    confirm_ended: bool,
    /// Where to make a folder for what the other nodes still have of the records that are given up
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    keep_in: PathBuf,
}

impl Arguments {
    pub fn makes_a_change(&self) -> bool {
        !self.give_up.is_empty()
    }
}

#[derive(Serialize)]
struct Salvaged {
    /// By table.
    lost_records: BTreeMap<String, u64>,
    /// The files with those of them that a survivor still had.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    perhaps_old: Vec<PerhapsOld>,
    /// Whether every shard has three machines with room for its updates.
    takes_updates: bool,
    #[serde(skip)]
    why_updates_wait: Option<String>,
}

pub fn run(Arguments { reporting, give_up, confirm_ended, keep_in }: Arguments) -> Result<()> {
    let cluster = reporting.cluster.required()?.to_string();
    if give_up.is_empty() {
        return reporting.print(&farline_admin::shortfall(&cluster)?, print_shortfall);
    }
    exit::explain_any_signal("the nodes may have been given up, which `farline status` shows")?;
    let fate = if confirm_ended { Fate::Ended } else { Fate::Unknown };
    let perhaps_old = farline_admin::salvage_into(&cluster, &give_up, fate, &keep_in)?;
    let salvaged = count_losses(&cluster, perhaps_old)
        .map_err(Error::into_partial)
        .context("a new map has opened, but the lost records were not counted")?;
    reporting.print(&salvaged, |Salvaged { lost_records, perhaps_old, why_updates_wait, .. }| {
        match why_updates_wait {
            None => println!("the cluster is serving again"),
            Some(reason) => println!("the cluster is serving reads again, but not all updates: {reason}"),
        }
        print_losses(lost_records);
        for PerhapsOld { table, file, records, changes } in perhaps_old {
            println!(
                "{table}: {records} of the given-up records are kept, perhaps old, in {}",
                file.display()
            );
            if let Some(changes) = changes {
                println!(
                    "{table}: some later changes to the given-up records are kept in {}",
                    changes.display()
                );
            }
        }
    })
}

fn count_losses(cluster: &str, perhaps_old: Vec<PerhapsOld>) -> farline::Result<Salvaged> {
    let mut client = Client::connect(cluster)?;
    let Status { mut lost_records, .. } = client.status()?;
    let tables = client.tables()?;
    for table in &tables {
        let own = lost_records.entry(table.name().to_owned()).or_insert(0);
        // A keyed table's records are not in the table that bears its name.
        if let Some(records) = Makeup::of(&tables, table.name())
            .and_then(|(whole, piece)| whole.get(Piece::Records).filter(|_| piece == Piece::Head))
        {
            *own = (client.lost_ids(records)?.count() as u64).max(*own);
        }
    }
    let why_updates_wait = farline_admin::why_updates_wait(&mut client);
    // Until the logs have the new history, a power cut takes the cluster back to before the salvage.
    let holdup =
        why_updates_wait.clone().or_else(|| farline_admin::sync_unless_stuck(&mut client, &mut |_| {}));
    if let Some(holdup) = holdup.filter(|_| farline_admin::may_have_saved(&mut client)) {
        eprintln!("farline: a power cut may undo the salvage until `farline sync` has succeeded: {holdup}");
    }
    Ok(Salvaged { lost_records, perhaps_old, takes_updates: why_updates_wait.is_none(), why_updates_wait })
}

pub fn print_losses(lost_records: &BTreeMap<String, u64>) {
    lost_records.iter().for_each(|(table, count)| println!("{table}: {count} records are lost"));
}

fn print_shortfall(shortfall: &Shortfall) {
    let Shortfall {
        missing,
        shards,
        shard_count,
        missing_may_serve,
        only_trailing_are_left,
        survivors_may_lag,
    } = shortfall;
    let list = |nodes: &[SocketAddr]| nodes.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(" ");
    if *only_trailing_are_left || *survivors_may_lag {
        let who = if *survivors_may_lag { "may have lagged" } else { "trail" };
        println!("Only nodes that {who} are left, and they cannot tell which updates they have missed.");
        println!("So no salvage is possible. To write what they have to files, as perhaps old, run");
        println!("  farline salvage --give-up {}", list(missing));
        return println!("{WAY_ON}");
    } else if shards.is_empty() {
        println!(
            "No record would be lost, but the cluster cannot tell whether the missing nodes still serve."
        );
        println!("It takes updates again by itself if one comes back, or is restarted where it ran.");
        println!("A restart does not count after a reboot, in a new container, or on another machine.");
    } else {
        println!("{} of {shard_count} shards have no complete replica within reach:", shards.len());
    }
    for StrandedShard { shard, partial } in shards {
        if partial.is_empty() {
            println!("  shard {shard}: all its records would be lost");
        } else {
            println!(
                "  shard {shard}: some or all may be lost; its copy is partial or may be behind on {}",
                list(partial)
            );
        }
    }
    if !shards.is_empty() {
        println!(
            "What the other nodes still have of those records would first be written to files, as perhaps old."
        );
    }
    println!("Nothing has been changed. If none of those nodes can be brought back, run");
    println!("  farline salvage --give-up {}", list(missing));
    if *missing_may_serve {
        println!("Too many of them are witnesses: if only cut off or paused, they may serve old records.");
        println!("So make sure that they have ended, and add --confirm-ended.");
    }
}
