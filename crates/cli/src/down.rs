//! `farline down`: stops a cluster on this machine and removes its files, but not what it has saved unasked.

use anyhow::Result;
use farline_admin::local::ClusterDirectory;
use farline_workers::println;

use crate::cluster::ClusterArguments;
use crate::safety::quoted;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    // It frees the disk. It is off because a checkpoint or the logs may be the last copy of the records. Give it when
    // they are not wanted. It has no gain to measure (journal/local-clusters.md).
    /// Remove confirmed checkpoints and redo logs too
    #[arg(long)]
    discard_checkpoints: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let path = arguments.cluster.directory()?;
    let directory = ClusterDirectory::new(path);
    let kept_before = directory.kept_logs()?;
    // No cluster is no error, so that a script may call this in any state.
    match directory.tear_down(arguments.discard_checkpoints)? {
        Some(nodes) if !directory.checkpoints()?.is_empty() => println!(
            "stopped {nodes} nodes and kept the checkpoints at {}: `farline up` and `farline restore --checkpoint NAME` \
             bring one back, and `farline down --discard-checkpoints` removes them",
            path.display()
        ),
        Some(nodes) => println!("stopped {nodes} nodes and removed the cluster at {}", path.display()),
        None => println!("there is no cluster at {}", path.display()),
    }
    if let Some(name) = directory.kept_logs()?.pop().filter(|it| !kept_before.contains(it)) {
        eprintln!(
            "its redo logs are kept: `farline up --cluster {0} --kept-logs {name}` brings their records back, and \
             `farline down --cluster {0} --discard-checkpoints` frees their room",
            quoted(&path.to_string_lossy())
        );
    }
    Ok(())
}
