//! What `status` and `top` say of checkpoints, and what to run after a power cut.

use std::time::Duration;

use farline_admin::{CheckpointStatus, NEWEST, Outage, Restorable};
use farline_config::ClusterName;
use indicatif::HumanDuration;

use crate::checkpoint::age;

/// The last checkpoint's age, and whether further ones will come. Any failure has a line of its own.
pub fn describe(status: &CheckpointStatus) -> Vec<String> {
    let last = match status.unix_milliseconds {
        Some(taken) if status.is_own => format!("the last was {}", age(taken)),
        Some(taken) => format!("the last was {}, by another cluster or before a repair", age(taken)),
        None => "there is none".into(),
    };
    let next = match status.interval_seconds {
        Some(seconds) => {
            format!("one is taken every {}", HumanDuration(Duration::from_secs_f64(seconds)))
        }
        None => "none is scheduled".into(),
    };
    let failure = status.failure.as_ref().map(|reason| format!("the last attempt FAILED: {reason}"));
    let lack = match &status.without_data[..] {
        [] => String::new(),
        [node] => format!("; node {node} has no --data, and saves nothing"),
        [node, others @ ..] => {
            format!("; node {node} and {} more have no --data, and save nothing", others.len())
        }
    };
    [format!("{last}; {next}{lack}")].into_iter().chain(failure).collect()
}

/// What has happened, with the command that mends it in the last line.
pub fn explain(
    Outage { restarted, silent, survivors }: &Outage,
    checkpoint: &CheckpointStatus,
    cluster: &str,
) -> String {
    let (count, all) = (restarted.len(), restarted.len() + silent.len() + survivors);
    let mut lines = vec![match survivors {
        0 => format!(
            "{count} of the {all} nodes have been restarted, as after a power cut, and have lost the records in their memory"
        ),
        _ => format!(
            "{count} of the {all} nodes have been restarted, and some records are on no node that answers"
        ),
    }];
    if !silent.is_empty() {
        lines.push(format!("nothing answers at {silent:?}: if those nodes are only paused or cut off, bring them back, or else start them"));
    }
    let options = format!("{} --confirm-ended", if count == all { "" } else { " --force" });
    let salvage = format!("farline salvage --cluster {}", quoted(cluster));
    let once_mounted = |name| {
        let command = format!("farline restore --cluster {} --checkpoint {name}{options}", quoted(cluster));
        format!(
            "mount or copy back the disks with checkpoint {name}, which these nodes do not find, and run:\n  {command}"
        )
    };
    match restoring(checkpoint, cluster, NEWEST, &options).or(checkpoint.away.as_ref().map(once_mounted)) {
        Some(restoring) => {
            lines.extend(
                (*survivors > 0).then(|| format!("`{salvage}` shows how to go on without the lost records")),
            );
            lines.push(format!("once you are sure that the old processes have ended, {restoring}"));
        }
        None if *survivors == 0 => lines.push(format!(
            "these nodes have no checkpoint, so once you are sure that the old processes have ended, this begins again \
             with no tables:\n  farline restore --cluster {} --empty{options}",
            quoted(cluster)
        )),
        None => lines.push(format!(
            "these nodes have no checkpoint, so this shows how to go on without the records:\n  {salvage}"
        )),
    }
    lines.join("\n")
}

/// The end of a sentence, and the command that restores the last checkpoint by this `name`.
fn restoring(checkpoint: &CheckpointStatus, cluster: &str, name: &str, options: &str) -> Option<String> {
    let age = age(checkpoint.unix_milliseconds?);
    let command = format!("farline restore --cluster {} --checkpoint {name}{options}", quoted(cluster));
    Some(format!("this brings back the checkpoint {age}:\n  {command}"))
}

/// The same for a cluster that has begun anew with no tables, unless it has nothing to bring back. `shown` names it.
pub fn offer(checkpoint: &CheckpointStatus, cluster: &ClusterName, shown: &str) -> Option<String> {
    let name = checkpoint.last.as_ref().filter(|_| !checkpoint.is_own)?;
    match farline_admin::restorable(cluster, name) {
        Restorable::Plainly => restoring(checkpoint, shown, NEWEST, ""),
        Restorable::IfNamed => restoring(checkpoint, shown, name, ""),
        Restorable::Dropped => None,
    }
}

/// As one word for a shell.
pub fn quoted(word: &str) -> String {
    shell_words::quote(word).into_owned()
}
