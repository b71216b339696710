//! What `status` and `top` say of checkpoints, and what to run after a power cut.

use std::time::Duration;

use farline_admin::{CheckpointStatus, Outage};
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
    match restoring(checkpoint, cluster, &options) {
        Some(restoring) => {
            lines.extend(
                (*survivors > 0).then(|| format!("`{salvage}` shows how to go on without the lost records")),
            );
            lines.push(format!("once you are sure that the old processes have ended, {restoring}"));
        }
        None if *survivors == 0 => lines.push(format!(
            "these nodes find no checkpoint, so if no disk with one is away, and the old processes have ended, this begins again \
             with no tables:\n  farline restore --cluster {} --empty{options}",
            quoted(cluster)
        )),
        None => lines.push(format!(
            "these nodes have no checkpoint, so this shows how to go on without the records:\n  {salvage}"
        )),
    }
    lines.join("\n")
}

/// The end of a sentence, and the command that restores the last checkpoint which the nodes have.
fn restoring(checkpoint: &CheckpointStatus, cluster: &str, options: &str) -> Option<String> {
    let (name, age) = (checkpoint.last.as_ref()?, age(checkpoint.unix_milliseconds?));
    let command = format!("farline restore --cluster {} --checkpoint {name}{options}", quoted(cluster));
    Some(format!(
        "this brings back the checkpoint {age}, which is the last that these nodes find:\n  {command}"
    ))
}

/// The same for a cluster that has begun anew with no tables.
pub fn offer(checkpoint: &CheckpointStatus, cluster: &str) -> Option<String> {
    restoring(checkpoint, cluster, "").filter(|_| !checkpoint.is_own)
}

/// As one word for a shell.
pub fn quoted(word: &str) -> String {
    shell_words::quote(word).into_owned()
}
