//! Restoring a checkpoint.
//!
//! `bootstrap` makes sure that there is a cluster to restore into, and `sources` finds a good copy of every
//! shard. Only then is any table touched. The nodes load their files into tables with passing names, which
//! take their real names in one cut.

mod bootstrap;
mod sources;

pub(crate) use bootstrap::read_configuration;

use crate::jobs::{self, Progress};
use farline::rpc::{Rpc, draw_random};
use farline::{Error, Result};
use farline_protocol::model::job::Job;
use farline_protocol::wire::message::Command;
use serde::Serialize;
use std::path::PathBuf;

/// How the name of a table begins while it is being restored.
const UNFINISHED: &str = "unfinished-restore-";

/// What to restore, and how.
#[derive(Clone, Debug, Default)]
pub struct Restore {
    /// The checkpoint's name. The default is the newest that was confirmed.
    pub checkpoint: Option<String>,
    /// Copies of other nodes' data directories. Each node looks for these paths on its own machine.
    pub from: Vec<PathBuf>,
    /// If the cluster has to be bootstrapped anew: go ahead with so many nodes, even if they wait for more.
    pub nodes: Option<usize>,
    /// Give up what the cluster holds, even if it is serving or could still recover.
    pub force: bool,
}

/// What has been restored.
#[derive(Clone, Debug, Serialize)]
pub struct Restored {
    /// The checkpoint's name.
    pub checkpoint: String,
    /// When it was taken.
    pub unix_milliseconds: u64,
    /// Its tables.
    pub tables: Vec<String>,
    /// The damage and the silent nodes that were met, for which other copies made up.
    pub damage: Vec<String>,
}

pub(crate) fn is_unfinished(table_name: &str) -> bool {
    table_name.starts_with(UNFINISHED)
}

/// Restores a checkpoint into a cluster of any size, which must have no tables, or have lost a shard
/// for good, unless [`Restore::force`] is set. Clients must connect or open their tables again.
///
/// The tables appear together, once they are whole. A restore that stops after it has bootstrapped the
/// cluster anew, or begun to replace its tables, ends with [`Error::Partial`] and can be run again.
pub fn restore(cluster: &str, restore: &Restore, mut observe: impl FnMut(Progress)) -> Result<Restored> {
    let mut has_changed = false;
    carry_out(cluster, restore, &mut has_changed, &mut observe)
        .map_err(|error| if has_changed { error.into_partial() } else { error })
}

fn carry_out(
    cluster: &str,
    restore: &Restore,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Restored> {
    let wanted = restore.checkpoint.as_deref().map(str::parse).transpose().map_err(Error::Invalid)?;
    let mut client = bootstrap::serving_cluster(cluster, restore, has_changed, observe)?;
    let old_tables = client.tables()?;
    if let Some(table) = old_tables.iter().find(|table| !restore.force && !is_unfinished(table.name())) {
        return Err(Error::Invalid(format!(
            "the cluster is serving, and has table {:?}; only a forced restore drops its tables",
            table.name()
        )));
    }
    let sources = sources::find(&mut client, wanted, &restore.from, observe)?;

    *has_changed = true;
    // This also stops the loaders of an earlier attempt.
    old_tables.iter().try_for_each(|table| client.drop_table(table))?;
    let (attempt, mut tables, mut names) = (draw_random(), Vec::new(), Vec::new());
    for (index, spec) in sources.tables.iter().enumerate() {
        observe(Progress { stage: "creating", done_bytes: 0, total_bytes: 0 });
        tables.push(format!("{UNFINISHED}{attempt:016x}-{index}"));
        let table = client.create_table(&tables[index], &spec.schema, spec.record_count).map_err(
            |error| match error {
                // It names the table by its passing name.
                Error::TooLarge(reason) => {
                    Error::TooLarge(format!("cannot restore table {:?}: {reason}", spec.name))
                }
                other => other,
            },
        )?;
        names.push((table.shape().table, spec.name.clone()));
    }
    let load = |(address, parts)| (address, Job::Load { parts, tables: tables.clone() });
    let loaded =
        jobs::run_jobs(&mut client, "loading", sources.parts.into_iter().map(load), &|_| false, observe)?;
    if !loaded.absent.is_empty() {
        return Err(loaded.shortage("some shards were not loaded"));
    }
    client.command(Command::Restored(sources.state, names))?;
    Ok(Restored {
        checkpoint: sources.state.to_string(),
        unix_milliseconds: sources.state.unix_milliseconds,
        tables: sources.tables.into_iter().map(|spec| spec.name).collect(),
        damage: sources.damage.into_iter().collect(),
    })
}
