//! `farline up`: starts a cluster of separate processes on this machine, and leaves it running.

use anyhow::{Result, bail};
use farline::rpc::Rpc;
use farline_admin::local::{ClusterDirectory, Founders, LocalCluster, Plan, Site};
use farline_workers::println;

use crate::arguments::{Redo, Tuning, parse_bytes, parse_redo};
use crate::cluster::{ClusterArguments, this_program};
use crate::{node, recover};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// How many nodes; each counts as a machine. This and --redo are remembered until `farline down` [default: 5]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    // It undoes a `farline down`. It is unset because a cluster that follows one is to begin empty. It has no gain to
    // measure (journal/what-down-keeps.md).
    /// Come back from the redo logs that `farline down` has kept under this name
    #[arg(long, value_name = "NAME")]
    kept_logs: Option<u64>,
    // It is unset because equal shares suit a machine that does little else. Give it to leave room for other work.
    // It has no gain to measure (journal/local-clusters.md).
    /// Each node's budget for tables, such as 512MiB [default: a share of this machine's memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    memory: Option<u64>,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { cluster, nodes, kept_logs, memory, tuning } = arguments;
    let Tuning { history, log, disorder, checkpoint_every, wait_for_all, redo } = tuning;
    let (program, path) = (this_program()?, cluster.directory()?);
    let directory = ClusterDirectory::new(path);
    kept_logs.into_iter().try_for_each(|name| directory.bring_back_logs(name))?;
    let last = directory.founders()?;
    let nodes = nodes.or(last.nodes).unwrap_or(Plan::default().nodes);
    let redo = redo.or(last.redo.as_deref().map(parse_redo).transpose()?);
    let plan = Plan {
        nodes,
        disorder,
        memory_bytes: memory,
        history_bytes: history,
        log_bytes: log,
        checkpoint_interval: checkpoint_every,
        waits_for_all: wait_for_all,
        ..Plan::default()
    };
    let site = |node| Site { redo: redo.as_ref().map(|it| it.for_node(node)), ..Site::default() };
    let mut cluster = match LocalCluster::relaunch_at(&program, path, plan, site)? {
        Some(cluster) => cluster,
        None => LocalCluster::launch_at(&program, path, plan, site)?,
    };
    let prospect = cluster.wait_until_settled()?;
    directory.remember(Founders { nodes: Some(nodes), redo: redo.as_ref().map(Redo::to_string) })?;
    if let Some(warning) = node::warning_of_memory(path).filter(|_| redo.is_none()) {
        eprintln!("{warning}");
    }
    if let Some(prospect) = prospect {
        let advice = recover::explain(&prospect, cluster.name());
        // The command that it advises needs them.
        cluster.detach();
        bail!("the nodes are running, but {advice}");
    }
    println!("{nodes} nodes are serving at {0}; `farline down --cluster {0}` stops them", cluster.name());
    if let Some(offer) = offer(cluster.name()) {
        println!("it has no tables; {offer}");
    }
    cluster.detach();
    Ok(())
}

fn offer(cluster: &str) -> Option<String> {
    let last = ClusterDirectory::new(cluster.as_ref()).checkpoints().ok()?.pop_last()?;
    let is_empty = farline::Client::connect(cluster).ok()?.description().tables.is_empty();
    is_empty.then(|| {
        format!("`farline restore --cluster {cluster} --checkpoint {last}` brings back its last checkpoint")
    })
}
