//! `farline bench`: runs a workload with every result checked, and prints its figures.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use farline_bench::{self as bench, Plant, Report, Settings, Trace, Workload};
use farline_workers::{Launcher, eprintln, println};

use crate::arguments::new_seed;
use crate::cluster::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// What to run
    workload: Workload,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// How many records of 96 bytes; `contended` uses at most 1,000
    #[arg(long, default_value_t = 10_000_000)]
    records: u64,
    /// How many worker processes to start on this machine [default: 3/8 of its cores, and at least 4]
    #[arg(long)]
    workers: Option<usize>,
    /// How long to measure
    #[arg(long, default_value = "10", value_parser = parse_seconds)]
    seconds: Duration,
    /// How many seconds to run before measuring
    #[arg(long, default_value = "1", value_parser = parse_seconds, value_name = "SECONDS")]
    warm_up: Duration,
    // It shows the waits at a given load, overload included (journal/overload.md). It is unset because a run then
    // finds the highest rate by itself. Give it to measure waits. It gains no speed.
    /// Offer this many moves a second in all, whether or not the store keeps up
    #[arg(long)]
    rate: Option<u64>,
    // A wider window hides long round trips, and makes every move wait longer: 65,536 kept only 74% of the rate on
    // one machine, with the slowest 1% at 237 ms (journal/overload.md). The default was the best there for waits
    // under 20 ms (journal/one-machine-speed.md). Give it on slower networks.
    /// How many moves, with their reads, each worker may have in flight [default: up to 2800]
    #[arg(long)]
    window: Option<usize>,
    // It shows what a program gets that makes one large call at a time, and so waits for the last row of each. It is unset
    // because a worker that keeps a window full is faster (journal/large-calls.md). Give it to size such a program.
    /// Read for this many moves in one blocking call, and then make them in another
    #[arg(long, conflicts_with = "window", value_name = "MOVES")]
    call: Option<usize>,
    // It shows what a program gets that does not call `reserve`: a move then takes a round trip longer. It is off because
    // a program that reads in order to update should reserve (journal/locks.md).
    /// Take a move's lock only after its read, and not beside it.
    #[arg(long)]
    unreserved: bool,
    /// The source of the data and of every draw [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Run as this part, counted from 0, of a run on many machines; part 0 prints the whole
    #[arg(long, requires = "parts")]
    part: Option<usize>,
    /// How many parts there are; all need the same cluster, seed and other options
    #[arg(long, requires_all = ["part", "seed", "cluster"])]
    parts: Option<usize>,
    /// End with the figures as one JSON object
    #[arg(long)]
    json: bool,
    // It shows that the benchmark's check can fail, and is off because the run then does. Only tests give it. It has
    // no gain to measure, and no journal entry.
    /// Commit this fault on purpose, to show that it is caught
    #[arg(long, hide = true)]
    plant: Option<Plant>,
}

/// What part 0 prints: the figures of the whole run, and then what every part prints.
#[derive(serde::Serialize)]
struct Whole<'report> {
    #[serde(flatten)]
    report: &'report Report,
    part: usize,
    trace: Trace,
}

fn parse_seconds(text: &str) -> Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..=1e7).contains(&seconds), "seconds must be between 0 and 10,000,000");
    Ok(Duration::from_secs_f64(seconds))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { workload, json, .. } = arguments;
    let default_workers = match workload {
        Workload::Lone => 1,
        _ => (3 * std::thread::available_parallelism().map_or(1, NonZero::get)).div_ceil(8).max(4),
    };
    let (workers, parts) = (arguments.workers.unwrap_or(default_workers), arguments.parts.unwrap_or(1));
    let records_per_worker = arguments.records / workers.saturating_mul(parts).max(1) as u64;
    let settings = Settings {
        workload,
        records: arguments.records,
        workers,
        parts,
        unreserved: arguments.unreserved,
        window: arguments.call.or(arguments.window).unwrap_or(workload.default_window(records_per_worker)),
        calls: arguments.call.is_some(),
        warm_up: arguments.warm_up,
        duration: arguments.seconds,
        rate: arguments.rate,
        seed: arguments.seed.unwrap_or_else(new_seed),
        plant: arguments.plant,
    };
    let part = arguments.part.unwrap_or(0);
    settings.validate(part)?;
    eprintln!("seed {}", settings.seed);

    let cluster = arguments.cluster.open_or_temporary()?;
    let launcher = Launcher::this_program(&["bench-worker"])?;
    let (trace, report) = bench::run(cluster.name(), &settings, part, &launcher)?;
    let Some(report) = report else {
        eprintln!("part {part} is done; part 0 prints the figures");
        if json {
            println!("{}", serde_json::json!({ "part": part, "trace": trace }));
        }
        return Ok(());
    };
    println!("{report}");
    if json {
        println!("{}", serde_json::to_string(&Whole { report: &report, part, trace })?);
    }
    ensure!(report.violations == 0, "the store broke a promise; the seed was {}", settings.seed);
    Ok(())
}
