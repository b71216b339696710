//! What the commands say of a cluster whose tables are due back from a checkpoint.

use farline_admin::{Awaited, CheckpointStatus};

use crate::safety::quoted;

/// What they wait for, with the way on in the last line.
pub fn explain(
    Awaited { checkpoint, missing_nodes, is_under_way, failure }: &Awaited,
    CheckpointStatus { last, left_behind, .. }: &CheckpointStatus,
    cluster: &str,
) -> String {
    let mut lines = vec![match checkpoint {
        Some(name) if *is_under_way => format!("the tables are being restored from checkpoint {name}"),
        Some(name) if *missing_nodes > 0 => format!(
            "the tables are due back from checkpoint {name}, and `farline start` waits for {missing_nodes} more nodes"
        ),
        Some(name) => format!("the tables are due back from checkpoint {name}"),
        None => "the tables are due back from a restore that has not finished".into(),
    }];
    let other = last.as_ref().filter(|&last| checkpoint.as_ref().is_some_and(|it| it != last));
    lines.extend(other.map(|it| format!("but the last checkpoint on the nodes' disks is {it}")));
    lines.extend(
        failure.iter().map(|it| format!("the last try FAILED, and `farline start` tries again: {it}")),
    );
    let restore = format!("farline restore --cluster {}", quoted(cluster));
    // Any other on the disks may be another cluster's, or the one that the restore was to give up.
    lines.push(match checkpoint.as_ref().filter(|_| other.is_none()) {
        Some(_) => format!(
            "unless a restore is running, this brings them back, and with only --empty it does without them:\n  {restore}"
        ),
        None => format!(
            "unless a restore is running, `{restore} --checkpoint {}` brings one back, once `farline checkpoint list` \
             has shown it to be the one that you want, and with only --empty it does without them",
            left_behind.as_ref().filter(|&it| Some(it) == other).map_or("NAME", |it| it)
        ),
    });
    lines.join("\n")
}
