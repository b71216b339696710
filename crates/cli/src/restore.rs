//! `farline restore`: brings a checkpoint back, or one table of it.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use farline_admin::local::ClusterDirectory;
use farline_admin::{Restore, RestoreTable, Restored};
use farline_config::ClusterName;
use farline_workers::{eprintln, println};

use crate::arguments::Reporting;
use crate::{checkpoint, exit, progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    reporting: Reporting,
    /// Only this table. The other tables stay as they are, and in use
    #[arg(long, value_name = "NAME", conflicts_with_all = ["nodes", "confirm_ended"])]
    table: Option<String>,
    // It is off because it does without the records. Give it when there is no checkpoint, or none is wanted. It has no gain to
    // measure (journal/bugs/bug-152-power-cut-without-a-checkpoint.md).
    /// Restore nothing: let a cluster that waits for a restore go on with no tables. The checkpoints stay
    #[arg(long, conflicts_with_all = ["table", "checkpoint", "from"])]
    empty: bool,
    /// The name that the table is to have [default: the same]
    #[arg(long = "as", value_name = "NAME", requires = "table")]
    new_name: Option<String>,
    // This and the next two are for a restore that cannot go the usual way: no stop has proven which checkpoint is the
    // last, or machines are gone. They are unset because each settles for less, which only an operator may decide. They have
    // no gain to measure (journal/checkpoints.md).
    /// Which checkpoint, as `farline checkpoint list` names it [default: that of the stop before this cluster]
    #[arg(long, value_name = "NAME")]
    checkpoint: Option<String>,
    /// Copies of the data directories of machines that are gone, each on any node's machine
    #[arg(long, value_name = "DIRECTORY", num_args = 1..)]
    from: Vec<PathBuf>,
    /// If a new cluster must be founded: wait for so many nodes, whatever they were told to wait for
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    // It lets a cluster that has records go back to a checkpoint. It is off because every later update is then lost.
    // Give it only when that is meant. It has no gain to measure (journal/bugs/bug-03-restore-wipes-survivors.md).
    /// Give up what the cluster holds, even if it is serving or could still recover. With --table, only the table
    /// that has the name
    #[arg(long)]
    force: bool,
    // It is off because no program can tell an ended node from one that is cut off, and a false statement allows
    // stale reads. Give it after seeing that they have ended. It has no gain to measure
    // (journal/bugs/bug-07-restore-behind-firewall.md).
    /// State that the nodes which are out of reach have ended, and are not just cut off or paused. It is required
    /// after their machines have been restarted, and with --force if they hold every replica of the witnesses' shard
    #[arg(long)]
    confirm_ended: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { reporting, table, empty, new_name, checkpoint, mut from, nodes, force, confirm_ended } =
        arguments;
    let (cluster, started) = (reporting.cluster.required()?, Instant::now());
    if empty {
        exit::explain_any_signal("run it again")?;
        farline_admin::begin_empty(
            &cluster.to_string(),
            &Restore { nodes, force, confirm_ended, ..Restore::default() },
        )?;
        return reporting
            .print(&serde_json::json!({"tables": []}), |_| println!("the cluster serves, with no tables"));
    }
    // A script may restore after every start, as it must without a redo log.
    let is_plain = table.is_none() && checkpoint.is_none() && from.is_empty() && !force;
    if let Some(tables) = is_plain.then(|| farline_admin::await_comeback(&cluster.to_string())).flatten() {
        return reporting.print(&serde_json::json!({"tables": tables}), |_| {
            println!("no checkpoint was needed, since the cluster has come back from its redo logs, and has the tables {}", tables.join(", "))
        });
    }
    if let ClusterName::Directory(path) = cluster {
        // It may have had more nodes before.
        let mut directories = ClusterDirectory::new(path).data_directories()?;
        directories.retain(|directory| farline_node::confirmed_checkpoints(directory).is_ok());
        from.extend(directories);
    }
    let restored = if let Some(table) = table {
        exit::explain_any_signal("run it again, or drop any table whose name begins with unfinished-table-")?;
        let restore = RestoreTable { table, new_name, checkpoint, from, force };
        farline_admin::restore_table(&cluster.to_string(), &restore, progress::observer())?
    } else {
        exit::explain_any_signal(
            "the tables may have been given up already, and if so the restore must be run again",
        )?;
        let restore = Restore { checkpoint, from, nodes, force, confirm_ended };
        farline_admin::restore(&cluster.to_string(), &restore, progress::observer())?
    };
    restored.damage.iter().for_each(|damage| eprintln!("farline: another copy was used: {damage}"));
    if let Some(holdup) = &restored.log_holdup {
        eprintln!("farline: a power cut may undo the restore until the redo logs have caught up: {holdup}");
    }
    for table in restored.tables.iter().filter(|it| farline_admin::is_damaged_copy(it)) {
        eprintln!(
            "farline: table {table:?} is what a salvage had left, with zeros for the lost records; \
             `farline restore --table` with its former name and an earlier --checkpoint brings it back whole, \
             but a keyed table needs all of that checkpoint"
        );
    }
    reporting.print(&restored, |restored| {
        println!("{}", describe(restored, started));
        if !restored.others.is_empty() {
            println!("the disks also have the checkpoints {}", restored.others.join(", "));
        }
    })
}

fn describe(
    Restored { checkpoint, unix_milliseconds, scheduled, tables, .. }: &Restored,
    started: Instant,
) -> String {
    let (taken, seconds) =
        (checkpoint::taken(*unix_milliseconds, *scheduled), started.elapsed().as_secs_f64());
    format!("restored checkpoint {checkpoint}, {taken}, in {seconds:.1} s: {}", tables.join(", "))
}
