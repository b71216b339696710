//! `farline up`: starts a cluster of separate processes on this machine, and leaves it running.

use anyhow::Result;
use farline_fabric::Disorder;
use farline_node::local::{ClusterDirectory, LocalCluster, Plan};

use crate::cluster::{ClusterArguments, this_program};
use crate::node::parse_bytes;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// How many nodes; each counts as a machine
    #[arg(long, default_value_t = Plan::default().nodes)]
    nodes: usize,
    /// How much the agents reorder reads and hold back writes: mild or harsh
    #[arg(long, default_value_t = Plan::default().disorder)]
    disorder: Disorder,
    /// Each node's budget for tables, such as 512MiB [default: a share of this machine's memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    memory: Option<u64>,
    /// Each node's room for the versions that snapshots read; other reads get a quarter more [default: 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    history: Option<u64>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { cluster, nodes, disorder, memory, history } = arguments;
    let plan = Plan { nodes, disorder, memory_bytes: memory, history_bytes: history };
    let cluster = LocalCluster::start(&this_program()?, cluster.directory()?, plan)?;
    println!("{nodes} nodes are serving at {0}; `farline down --cluster {0}` stops them", cluster.name());
    if !ClusterDirectory::new(cluster.name().as_ref()).checkpoints()?.is_empty() {
        println!(
            "it has no tables; `farline restore --cluster {}` brings back its checkpoint",
            cluster.name()
        );
    }
    cluster.detach();
    Ok(())
}
