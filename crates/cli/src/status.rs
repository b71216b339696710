//! `farline status`: the cluster's epoch, its members, which of them trail, and how many shards lack replicas.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use farline::Options;
use farline::rpc::Rpc;
use farline_admin::{NodeStatus, Repair, Status};
use farline_workers::println;

use crate::arguments::Reporting;
use crate::salvage;

/// Twice what a failover may take.
const TIMEOUT: Duration = Duration::from_secs(10);

pub fn run(arguments: Reporting) -> Result<()> {
    let options = || Options { timeout: TIMEOUT, ..Options::default() };
    let (cluster, started) = (arguments.cluster.required()?.to_string(), Instant::now());
    let survey = || farline_admin::status(&cluster, options());
    // Scripts learn from the exit status whether the cluster serves, and an operator from the error why it does not.
    // The wait for that may outlast the map, so what is printed is of the map that was found to serve.
    loop {
        // The store may name nodes that are long gone, in place of those that run.
        let status = survey().inspect_err(|_| {
            let state = farline_admin::repair(&cluster, Repair::default());
            state.into_iter().flat_map(|it| it.store_trouble).for_each(|trouble| eprintln!("{trouble}"));
        })?;
        let epoch = match arguments.cluster.connect_with(options()) {
            Ok(client) => u64::from(client.description().map.epoch.0),
            Err(error) => return arguments.print(&survey().unwrap_or(status), print_table).and(Err(error)),
        };
        if epoch == status.epoch {
            return arguments.print(&status, print_table);
        } else if started.elapsed() > TIMEOUT {
            return arguments.print(&survey()?, print_table);
        }
    }
}

fn print_table(status: &Status) {
    let health = match status.short_shards {
        0 => "every shard has three complete replicas".to_owned(),
        short => format!("{short} shards have fewer than three complete replicas"),
    };
    println!("epoch {}, {} nodes, {health}", status.epoch, status.nodes.len());
    if let Some(trouble) = &status.store_trouble {
        println!("{trouble}");
    }
    for node in status.nodes.iter().filter(|node| node.cause.is_some()) {
        println!(
            "{} on {} trails, {} cuts behind: {}",
            node.address,
            node.machine,
            node.cuts_behind,
            explain(node)
        );
    }
    salvage::print_losses(&status.lost_records);
    println!();
    println!(
        "{:<22} {:<16} {:<17} {:>11} {:>8} {:>10} {:>11}  metrics",
        "address", "machine", "state", "response", "pid", "CPU", "wire"
    );
    for (index, node) in status.nodes.iter().enumerate() {
        println!(
            "{:<22} {:<16} {:<17} {:>8.1} ms {:>8} {:>8.1} s {:>11}  {}{}{}{}",
            node.address,
            node.machine,
            node.standing(),
            node.response_ms,
            node.pid,
            node.cpu_seconds,
            ByteSize(node.wire_bytes),
            node.metrics.map_or("-".into(), |address| format!("http://{address}/metrics")),
            if index == 0 { "  sequencer" } else { "" },
            if node.draining { "  draining" } else { "" },
            if node.answering { "" } else { "  not answering" },
        );
    }
}

fn explain(node: &NodeStatus) -> &'static str {
    match node.cause {
        Some("late") => "it was late, and comes back when it is prompt and has caught up",
        Some("behind") => "it fell too far behind, so its shards are being copied to others",
        Some("draining") => "it is being drained and still holds shards, so leave it running",
        Some("drained") => "it holds no shards but may still be needed, so leave it running until it leaves",
        _ => "it is lost, and leaves when others have copied its shards",
    }
}
