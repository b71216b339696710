//! `farline secret`: makes the secret of a cluster whose nodes are started by hand, and lets them found it.

use anyhow::Result;
use farline_admin::local::ClusterDirectory;
use farline_config::ClusterName;
use farline_workers::{eprintln, println};

use crate::cluster::ClusterArguments;

pub fn run(cluster: ClusterArguments) -> Result<()> {
    let name = cluster.required()?;
    match name {
        ClusterName::Directory(path) => drop(ClusterDirectory::new(path).create()?),
        ClusterName::Etcd { .. } => {
            name.create_secret()?;
            if let Err(error) = farline_admin::permit_first_cluster(name) {
                eprintln!(
                    "the nodes will found no cluster until you run `farline restore --empty`, since {error}"
                );
            }
            eprintln!("copy this file, with its mode, to every machine that runs a node or a client:");
        }
    }
    println!("{}", name.secret_path()?.display());
    Ok(())
}
