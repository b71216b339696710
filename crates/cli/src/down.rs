//! `farline down`: stops a cluster on this machine and removes its files.

use anyhow::Result;
use farline_node::local::ClusterDirectory;

use crate::cluster::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let path = arguments.cluster.directory()?;
    // No cluster is no error, so that a script may call this in any state.
    match ClusterDirectory::new(path).tear_down()? {
        Some(nodes) => println!("stopped {nodes} nodes and removed the cluster at {}", path.display()),
        None => println!("there is no cluster at {}", path.display()),
    }
    Ok(())
}
