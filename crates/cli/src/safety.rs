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

/// What has happened, with the way on in the last line.
pub fn explain(
    outage @ Outage { restarted, silent, survivors }: &Outage,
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
    let restore = |source: &str| format!("farline restore --cluster {} {source}{options}", quoted(cluster));
    // A command stands on a line of its own only if it is safe.
    let show = |command: String| match outage.may_hide_a_checkpoint() {
        false => format!(":\n  {command}"),
        true => format!(", but only if the silent nodes and their disks are gone for good: `{command}`"),
    };
    if *survivors > 0 && checkpoint.last.is_some() {
        lines.push(format!("`{salvage}` shows how to go on without the lost records"));
    }
    lines.push(match &checkpoint.to_restore {
        Some((name, taken)) => format!(
            "once you are sure that the old processes have ended, this brings back the checkpoint {}, which is the last \
             that the cluster took or restored{}",
            age(*taken),
            show(restore(&format!("--checkpoint {name}")))
        ),
        None if checkpoint.last.is_some() => format!(
            "no checkpoint on these nodes is known to have the cluster's last saved state, so choose one from {}; once the \
             old processes have ended, `{}` brings it back, and --empty in place of the name keeps no tables",
            list(cluster),
            restore("--checkpoint NAME")
        ),
        None if *survivors == 0 => format!(
            "these nodes find no checkpoint, so if no disk with one is away, and the old processes have ended, this begins again \
             with no tables{}",
            show(restore("--empty"))
        ),
        None => format!("these nodes have no checkpoint, so this shows how to go on without the records:\n  {salvage}"),
    });
    lines.join("\n")
}

fn list(cluster: &str) -> String {
    format!("`farline checkpoint list --cluster {}`", quoted(cluster))
}

/// For a cluster that has begun anew with no tables. Only an operator knows whether it was meant to.
pub fn offer(checkpoint: &CheckpointStatus, cluster: &str) -> Option<String> {
    let has_others = checkpoint.last.is_some() && !checkpoint.is_own;
    let restoring = checkpoint.left_behind.as_ref().map_or(String::new(), |name| {
        format!("; if the last of those is the one that you want, `farline restore --cluster {} --checkpoint {name}` brings it back", quoted(cluster))
    });
    has_others
        .then(|| format!("{} shows what other clusters have left on its disks{restoring}", list(cluster)))
}

/// As one word for a shell.
pub fn quoted(word: &str) -> String {
    shell_words::quote(word).into_owned()
}
