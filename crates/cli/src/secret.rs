//! `farline secret`: makes the secret of a cluster whose nodes are started by hand, and lets them found it.

use std::time::{Duration, Instant};

use anyhow::Result;
use farline_admin::local::ClusterDirectory;
use farline_config::ClusterName;
use farline_workers::{eprintln, println};

use crate::cluster::ClusterArguments;

/// A script may have started etcd only just before.
const ETCD_PATIENCE: Duration = Duration::from_secs(10);

pub fn run(cluster: ClusterArguments) -> Result<()> {
    let name = cluster.required()?;
    match name {
        ClusterName::Directory(path) => drop(ClusterDirectory::new(path).create()?),
        ClusterName::Etcd { .. } => {
            name.create_secret()?;
            let began = Instant::now();
            let mut permitted = farline_admin::permit_first_cluster(name);
            while permitted.is_err() && began.elapsed() < ETCD_PATIENCE {
                std::thread::sleep(ETCD_PATIENCE / 50);
                permitted = farline_admin::permit_first_cluster(name);
            }
            if let Err(error) = permitted {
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
