//! Checks farline's promises from outside. README.md lists them, and says how each is checked.

mod annals;
mod audit;
mod ballast;
mod beacons;
mod check;
mod crew;
mod duels;
mod local;
mod loss;
mod pauses;
mod plan;
mod plant;
mod probe;
mod recording;
mod rows;
mod scan;
mod stops;
mod tables;
mod worker;

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use farline::Client;

use plan::Shape;
use recording::{Clock, Heading, MILLISECOND_NS, Recording, Role};

/// Checks farline's promises from outside. The exit status is 1 for a violation, and 2 for an error.
#[derive(Parser)]
enum Task {
    /// Start a cluster on this machine, run workers through faults, and check the recording
    Local(local::Local),
    /// Create the tables for a run on several machines
    Prepare(Run),
    /// Run, pause and kill the workers of one machine among several
    Crew {
        #[command(flatten)]
        crew: crew::Crew,
        /// For how long
        #[arg(long)]
        seconds: u64,
    },
    /// Add the final state to the recording, once every crew has ended
    Audit {
        #[command(flatten)]
        run: Run,
        /// The directory of the recording
        #[arg(long = "record")]
        recording: PathBuf,
    },
    /// Check a recording, whose files have been gathered from all machines
    Check {
        #[command(flatten)]
        evidence: Evidence,
        /// Write what concerns the first failing book, or else book 0, to this directory
        #[arg(long)]
        excerpt: Option<PathBuf>,
    },
    /// Doctor a recording in many ways, and require the checker to catch each
    Plant(Evidence),
    /// Read big sets as fast as possible while they are overwritten, and look for torn records
    Scan(scan::Scan),
    #[command(hide = true)]
    Worker { orders: String },
    #[command(hide = true)]
    Onlooker { orders: String },
    #[command(hide = true)]
    Sleeper { orders: String },
}

#[derive(clap::Args)]
struct Run {
    /// The cluster, as for `farline`
    #[arg(long, env = "FARLINE_CLUSTER")]
    cluster: String,
    #[command(flatten)]
    shape: Shape,
}

#[derive(clap::Args)]
struct Evidence {
    /// The directory of the recording
    recording: PathBuf,
    /// How far the clocks of two machines may be apart
    #[arg(long, default_value_t = 0)]
    skew_milliseconds: i64,
}

fn judge(evidence: &Evidence, excerpt: Option<PathBuf>) -> Result<bool> {
    let recording = Recording::load(&evidence.recording)?;
    let report = check::check(&recording, evidence.skew_milliseconds * MILLISECOND_NS);
    println!("{}", serde_json::to_string_pretty(&report)?);
    if let Some(directory) = excerpt {
        recording.write_excerpt(report.first_failing_book.unwrap_or(0), &directory)?;
    }
    let is_clean = report.violations.is_empty();
    if is_clean && let Some(lack) = recording.lack() {
        bail!("in {} {lack}, so there is nothing to judge", evidence.recording.display());
    }
    Ok(is_clean)
}

/// Says whether all was well.
fn perform(task: Task) -> Result<bool> {
    if let Ok(source) = std::env::var(local::SOURCE_VARIABLE) {
        farline_transport::set_source_address(source.parse()?);
    }
    match task {
        Task::Local(local) => {
            let ran = local.run();
            let judged = judge(&Evidence { recording: local.directory, skew_milliseconds: 0 }, None);
            return ran.and(judged);
        }
        Task::Check { evidence, excerpt } => return judge(&evidence, excerpt),
        Task::Plant(evidence) => {
            return plant::run(
                Recording::load(&evidence.recording)?,
                evidence.skew_milliseconds * MILLISECOND_NS,
            );
        }
        Task::Scan(scan) => return scan.run(),
        Task::Prepare(run) => tables::Tables::create(&mut Client::connect(&run.cluster)?, &run.shape)?,
        Task::Crew { crew, seconds } => {
            let (program, end) = (std::env::current_exe()?, Instant::now() + Duration::from_secs(seconds));
            crew.run(Clock::start(), || Command::new(&program), || Instant::now() > end, || None)?;
        }
        Task::Audit { run, recording } => {
            let heading = Heading { shape: run.shape, role: Role::Audit, clock: Clock::start() };
            audit::run(&run.cluster, &recording, heading, None)?;
        }
        Task::Worker { orders } => {
            let (crew, lane, clock) = serde_json::from_str(&orders)?;
            worker::run(crew, lane, clock)?;
        }
        Task::Sleeper { orders } => serde_json::from_str::<stops::Sleeper>(&orders)?.run()?,
        Task::Onlooker { orders } => serde_json::from_str::<beacons::Onlooker>(&orders)?.run()?,
    }
    Ok(true)
}

fn main() -> ExitCode {
    match perform(Task::parse()) {
        Ok(all_well) => ExitCode::from(u8::from(!all_well)),
        Err(error) => {
            eprintln!("farline-witness: {error:#}");
            ExitCode::from(2)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::loss::Loss;
    use crate::recording::{Event, Recorder, Salvage};

    #[test]
    fn the_command_line_is_well_formed() {
        <Task as clap::CommandFactory>::command().debug_assert();
    }

    #[test]
    fn a_salvage_that_lost_nothing_does_not_pass() {
        let scratch = tempfile::tempdir().unwrap();
        let shape = Shape { seed: 1, machines: 5, workers_each: 1, books: 1 };
        let heading = Heading { shape, role: Role::Operator, clock: Clock::start() };
        let recorder = Recorder::create(scratch.path(), heading).unwrap();
        let salvage =
            Salvage { stranded: 0, ordered: 1, stranded_shards: 1, shards: 64, loss: Loss::default() };
        recorder.note(&Event::Salvaged(salvage));
        recorder.finish();

        let error =
            judge(&Evidence { recording: scratch.path().into(), skew_milliseconds: 0 }, None).unwrap_err();
        assert!(error.to_string().contains("the salvage lost no record"), "{error}");
    }
}
