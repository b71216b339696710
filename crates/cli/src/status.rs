//! `farline status`: the cluster's epoch, its members, which of them trail, how many shards lack replicas, and its unfinished runs.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use farline::Options;
use farline::rpc::Rpc;
use farline_admin::{Awaited, NodeStatus, Prospect, Repair, Status};
use farline_graph::{Run, Standing};
use farline_workers::println;
use serde::Serialize;

use crate::arguments::Reporting;
use crate::{awaited, durability, recover, safety, salvage};

/// Twice what a failover may take.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A run whose records cannot be read in this time is listed by its name alone.
const RUNS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    /// Those of `louvain` and `leiden` that have not finished.
    runs: Vec<Standing>,
    /// What the tables wait for, if they are due back from a checkpoint.
    awaited: Option<Awaited>,
    /// Whether an outage can only be mended from checkpoints.
    #[serde(skip)]
    is_without_logs: bool,
    /// How it stands with coming back from the redo logs, if it needs to.
    #[serde(skip_serializing_if = "Option::is_none")]
    recovery: Option<Prospect>,
}

pub fn run(arguments: Reporting) -> Result<()> {
    let options = || Options { timeout: TIMEOUT, ..Options::default() };
    let (cluster, started) = (arguments.cluster.required()?.to_string(), Instant::now());
    let survey = || farline_admin::status(&cluster, options());
    let store = arguments.cluster.required()?.config_store();
    let print = |status: Status, runs, awaited, offer: Option<String>, serves: bool| {
        let status = Status { etcd: status.etcd.or_else(|| store.health()), ..status };
        let is_blocked = !serves
            || status.outage.is_some()
            || status.nodes.iter().any(|it| it.activity.obstacle.is_some());
        let recovery = is_blocked.then(|| farline_admin::prospect(&cluster)).flatten();
        let is_without_logs =
            recovery.is_none() && status.outage.is_some() && farline_admin::is_without_logs(&cluster);
        arguments.print(&Report { status, runs, awaited, is_without_logs, recovery }, |report| {
            print_table(report, &cluster, offer.as_deref())
        })
    };
    // Scripts learn from the exit status whether the cluster serves, and an operator from the error why it does not.
    // The wait for that may outlast the map, so what is printed is of the map that was found to serve.
    loop {
        // The store may name nodes that are long gone, in place of those that run.
        let status = survey().inspect_err(|_| {
            let state = farline_admin::repair(&cluster, Repair::default());
            state.into_iter().flat_map(|it| it.store_trouble).for_each(|trouble| eprintln!("{trouble}"));
            farline_admin::prospect(&cluster).inspect(|it| eprintln!("{}", recover::explain(it, &cluster)));
        })?;
        // With no member left, only a cluster that never served begins again by itself.
        if status.outage.as_ref().is_some_and(|it| it.restarted.len() == status.nodes.len())
            && farline_admin::has_served(&cluster)
        {
            print(status, Vec::new(), None, None, false)?;
            bail!("the cluster does not serve, since all its nodes have been restarted");
        }
        let mut client = match arguments.cluster.connect_with(options()) {
            Ok(client) => client,
            Err(error) => {
                return print(survey().unwrap_or(status), Vec::new(), None, None, false).and(Err(error));
            }
        };
        let is_current = u64::from(client.description().map.epoch.0) == status.epoch;
        if is_current || started.elapsed() > TIMEOUT {
            let awaited = farline_admin::awaited(&mut client)?;
            client.set_timeout(RUNS_TIMEOUT);
            let runs = Run::list(&mut client);
            let status = if is_current { status } else { survey()? };
            let offer = || safety::offer(&status.checkpoint, &cluster);
            let offer = client.description().tables.is_empty().then(offer).flatten();
            return print(status, runs, awaited, offer, true);
        }
    }
}

fn print_table(
    Report { status, runs, awaited, is_without_logs, recovery }: &Report,
    cluster: &str,
    offer: Option<&str>,
) {
    let health = match status.short_shards {
        0 => "every shard has three complete replicas".to_owned(),
        short => format!("{short} shards have fewer than three complete replicas"),
    };
    println!("epoch {}, {} nodes, {health}", status.epoch, status.nodes.len());
    for trouble in status.store_trouble.iter().chain(status.etcd.iter().flat_map(|it| &it.trouble)) {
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
    for Standing { run, settings, progress } in runs {
        println!("the run {run} has not finished: {}", progress.with_age());
        let resuming = settings.as_ref().map_or(String::new(), |it| format!("it was begun as `{it}`, and "));
        println!("  {resuming}`farline discard {run}` drops it");
    }
    status.durability.iter().flat_map(durability::describe).for_each(|line| println!("redo log: {line}"));
    safety::describe(&status.checkpoint).iter().for_each(|line| println!("checkpoints: {line}"));
    if let Some(prospect) = recovery {
        println!("{}", recover::explain(prospect, cluster));
    } else if status.outage.is_some() && !is_without_logs {
        println!(
            "nodes have been restarted, and have yet to find what the redo logs have, so ask again in a moment"
        );
    } else if let Some(outage) = &status.outage {
        println!("{}", safety::explain(outage, &status.checkpoint, cluster));
    } else if let Some(awaited) = awaited {
        println!("{}", awaited::explain(awaited, &status.checkpoint, cluster));
    } else if let Some(restoring) = offer {
        println!("the cluster has begun anew, with no tables, and {restoring}");
    }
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
            if index == 0 && node.state != "restarted" { "  sequencer" } else { "" },
            if node.draining { "  draining" } else { "" },
            if node.answering || node.state == "restarted" { "" } else { "  not answering" },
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
