//! `farline bench`: eight workloads, with every answer checked. See `docs/benchmarks.md`.
//!
//! This file is a run from start to finish, as one part sees it.

mod audit;
mod clock;
mod dataset;
mod driver;
mod grapevine;
mod held;
mod intent_log;
mod moves;
mod part;
mod parts;
mod pool;
mod probes;
mod record;
mod refusals;
mod report;
mod scramble;
mod settings;
mod tables;
mod tally;
mod tickets;
mod trace;
mod usage;
mod worker;
mod zipf;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use farline_admin::Admin;
use farline_workers::Launcher;

pub use intent_log::updates_in_doubt;
pub use report::Report;
pub use settings::{Plant, Settings, Workload};
pub use trace::Trace;
pub use worker::run_worker;

use audit::Books;
use part::Part;
use parts::Parts;
use pool::{Pool, Remains};
use tally::{Count, Tally};
use usage::Meter;
use worker::Schedule;

/// Runs part `number` of a benchmark, with workers that `launcher` starts and that call
/// [`run_worker`]. Every part gets its own trace, and part 0 the figures of the whole run too. Another part
/// gets an error if it saw a violation itself.
pub fn run(
    cluster: &str,
    settings: &Settings,
    number: usize,
    launcher: &Launcher,
) -> Result<(Trace, Option<Report>)> {
    let part = Part::new(cluster, settings, number)?;
    Parts::refuse_restart(&part)?;
    let owner = (number == 0).then(|| tables::Owner::create(cluster, settings, part.dataset.record_count));
    let owner = owner.transpose()?;
    let (mut parts, run) = match &owner {
        Some(owner) => (Parts::host(&part, &owner.run)?, owner.run.clone()),
        None => Parts::join(&part)?,
    };
    for (other, theirs) in parts.gather(settings.clone())?.iter().enumerate() {
        ensure!(theirs == settings, "part {other} was given {theirs:?}, but this one {settings:?}");
    }

    let mut client = farline_workers::connect(cluster)?;
    let (records, receipts) = tables::open(&mut client, &run, settings)?;
    let loading = Instant::now();
    let mut books = audit::load(&part, &records, &parts.numbers)?;
    eprintln!("loaded in {:.1} s", loading.elapsed().as_secs_f64());

    let node = client.status()?.nodes.first().context("the cluster has no nodes")?.address;
    let (pool, addresses) = Pool::prepare(&part, launcher, &run, node)?;
    let metering_client = (number == 0).then(|| farline_workers::connect(cluster)).transpose()?;
    let addresses = parts.gather(addresses)?.concat();

    let (start_ns, cpu_before_ns) = (clock::now_ns(), clock::cpu_ns());
    let measure_ns = start_ns + settings.warm_up.as_nanos() as u64;
    let schedule =
        Schedule { start_ns, measure_ns, end_ns: measure_ns + settings.duration.as_nanos() as u64 };
    let meter = metering_client.map(|client| Meter::start(client, schedule));
    let Remains { mut tally, trace, logs } = pool.run(schedule, addresses)?;
    tally[Count::CpuNanoseconds] += clock::cpu_ns() - cpu_before_ns;
    let usage = meter.map(Meter::finish).transpose()?.unwrap_or_default();

    // The table is at rest only when every part's workers have ended.
    parts.await_survivors()?;
    eprintln!("auditing");
    let auditors = parts.numbers.clone();
    for log in &logs {
        audit::settle(&part, &mut client, &receipts, log, &mut books, &mut tally)?;
    }
    audit::inspect(&part, &records, &auditors, &mut books, &mut tally)?;

    let first_finding = tally.findings.values().next().map(|finding| finding.first.clone());
    let Some(results) = parts.report((books, tally))? else {
        return first_finding
            .map_or(Ok((trace, None)), |finding| Err(anyhow::anyhow!("violation: {finding}")));
    };
    let (mut books, mut tally) = (Books::default(), Tally::default());
    for (more_books, more_tally) in results {
        books.merge(more_books);
        tally.merge(more_tally);
    }
    let parts_lost = settings.parts - auditors.len();
    tickets::close(&mut tally);
    books.close(parts_lost == 0, &mut tally);
    Ok((trace, Some(Report::new(settings, tally, usage, parts_lost))))
}
