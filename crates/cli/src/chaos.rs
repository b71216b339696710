//! `farline chaos`: injects faults into real processes under load, and checks every promise.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use farline_chaos::{Burst, NODES_MIN, Settings};
use farline_config::ClusterName;
use farline_workers::output::Destination;
use farline_workers::{Launcher, eprintln, interruption, println};

use crate::arguments::new_seed;
use crate::cluster::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// How many nodes to start, if no cluster is named [default: 5]
    #[arg(long, value_parser = value_parser!(u8).range(NODES_MIN as i64..=16))]
    nodes: Option<u8>,
    // It tests the rules of a cluster that was founded so. It is off since such a cluster is not the default
    // (journal/audit-under-e.md). Give it, with eight nodes or more, if yours is founded so.
    /// Found that cluster to wait for all, as `farline up --wait-for-all` does
    #[arg(long)]
    wait_for_all: bool,
    /// For how long new faults begin; the last one is then seen through
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// The source of the faults and of the operations [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// The most operations to send a second
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(100..=200_000))]
    rate: u32,
    // It meets one kind of fault more often, by how much was not measured. It is unset so that a run covers all
    // kinds. Give it to chase one bug (journal/chaos.md).
    /// Only these kinds of fault, separated by commas [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    faults: Vec<Burst>,
    /// Draw throughput and faults in this file too
    #[arg(long, value_name = "FILE.svg")]
    timeline: Option<PathBuf>,
    /// End with the figures as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let directory = match arguments.cluster.named() {
        None => None,
        Some(ClusterName::Directory(path)) => Some(path.clone()),
        Some(other) => bail!(
            "chaos kills and starts nodes, which it can do only on this machine, and {other} is not a \
             directory; name one that `farline up` made, or no cluster at all"
        ),
    };
    ensure!(
        directory.is_none() || (arguments.nodes.is_none() && !arguments.wait_for_all),
        "--nodes and --wait-for-all are for a cluster that chaos starts, so name none"
    );
    let picture = arguments.timeline.as_deref().map(Destination::check).transpose()?;
    // A node of the user's own cluster must not be left stopped.
    let interrupted = if directory.is_some() { interruption::by_first_signal()? } else { Arc::default() };
    let settings = Settings {
        directory,
        nodes: arguments.nodes.map_or(NODES_MIN, usize::from),
        waits_for_all: arguments.wait_for_all,
        duration: Duration::from_secs(arguments.seconds),
        seed: arguments.seed.unwrap_or_else(new_seed),
        operations_per_s: arguments.rate,
        bursts: arguments.faults,
        interrupted,
    };
    eprintln!("seed {}", settings.seed);

    let report = farline_chaos::run(&settings, &Launcher::this_program(&["chaos-worker"])?)?;
    println!("{report}");
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    if let Some(picture) = picture {
        let write = || {
            let draft = picture.draft()?;
            draft.file().write_all(report.timeline.svg().as_bytes())?;
            draft.publish()
        };
        write().context("cannot write the timeline")?;
    }
    ensure!(report.violations == 0, "the store broke a promise; the seed was {}", settings.seed);
    Ok(())
}
