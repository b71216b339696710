//! `farline status`: the cluster's epoch, its members, and how many shards lack replicas.

use std::time::Duration;

use anstream::println;
use anyhow::Result;
use bytesize::ByteSize;
use farline::Options;
use farline_admin::Status;

use crate::arguments::Reporting;
use crate::salvage;

/// Twice what a failover may take.
const TIMEOUT: Duration = Duration::from_secs(10);

pub fn run(arguments: Reporting) -> Result<()> {
    let options = || Options { timeout: TIMEOUT, ..Options::default() };
    let status = farline_admin::status(&arguments.cluster.required()?.to_string(), options())?;
    arguments.print(&status, print_table)?;
    // Scripts learn from the exit status whether the cluster serves, and an operator from the error why it does not.
    arguments.cluster.connect_with(options()).map(drop)
}

fn print_table(status: &Status) {
    let health = match status.short_shards {
        0 => "every shard has three complete replicas".to_owned(),
        short => format!("{short} shards have fewer than three complete replicas"),
    };
    println!("epoch {}, {} nodes, {health}", status.epoch, status.nodes.len());
    salvage::print_losses(&status.lost_records);
    println!();
    println!("{:<22} {:<16} {:>8} {:>10} {:>11}  metrics", "address", "machine", "pid", "CPU", "wire");
    for (index, node) in status.nodes.iter().enumerate() {
        println!(
            "{:<22} {:<16} {:>8} {:>8.1} s {:>11}  {}{}{}",
            node.address,
            node.machine,
            node.pid,
            node.cpu_seconds,
            ByteSize(node.wire_bytes),
            node.metrics.map_or("-".into(), |address| format!("http://{address}/metrics")),
            if index == 0 { "  sequencer" } else { "" },
            if node.answering { "" } else { "  not answering" },
        );
    }
}
