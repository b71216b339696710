//! The examiner's clients and its judge. README.md says what they check, and the audit makes the faults.

mod deserter;
mod draw;
mod judge;
mod keeper;
mod member;
mod model;
mod plant;
mod record;
mod search;
mod sending;
mod store;
mod worker;

use anyhow::{Result, ensure};
use clap::Parser;
use farline::Client;
use judge::History;
use record::{Answer, Event, MILLISECOND, Recorder, Time};
use search::Deed;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Each client uses FARLINE_CLUSTER, and records in the current directory, under its name.
#[derive(Parser)]
enum Task {
    /// Create the tables
    Prepare { pages_per_s: u64 },
    /// Read and update pages, until SIGTERM
    Work {
        name: String,
        #[command(flatten)]
        place: worker::Place,
    },
    /// Grow and rename the tables, and read many pages at once, until SIGTERM
    Keep { name: String },
    /// Be a member of the group, until killed
    Member { name: String },
    /// Be a member that also sends late updates from two threads, and now and then gives up its place
    Deserter { name: String },
    /// Record the final state, once all the others have ended
    Finish { name: String },
    /// Print the violations in a record, and what became of errors that were planted in it
    Judge {
        /// It also has `stops.json`, with the times at which each client was stopped or killed
        directory: PathBuf,
    },
    /// Print all operations on one page of a record
    Show { directory: PathBuf, page: u64 },
}

fn load(directory: &Path) -> Result<History> {
    let stops = serde_json::from_slice(&std::fs::read(directory.join("stops.json"))?)?;
    let history = History::new(record::load(directory)?, &stops);
    ensure!(history.group_totals().is_some(), "the record lacks the final state");
    Ok(history)
}

fn report(history: &History) -> serde_json::Value {
    let (mut counts, mut waits) = (BTreeMap::<_, u64>::new(), BTreeMap::new());
    for operation in history.operations() {
        let (kind, end) = match &operation.deed {
            Deed::Read { .. } => ("read", "reads"),
            Deed::Update(_, Answer::Committed { .. }) => ("update", "committed"),
            Deed::Update(_, Answer::Refused(_)) => ("update", "refused"),
            Deed::Update(_, Answer::Nothing) => ("update", "failed"),
            Deed::Update(_, Answer::Unknown) => ("update", "unknown"),
        };
        *counts.entry(end).or_default() += 1;
        *counts.entry("stopped").or_default() += u64::from(operation.due != Time::MAX);
        // Of the long waits that ended together, the longest stands for all.
        let (process, span) = (&history.processes[operation.process], &operation.span);
        if span.end != Time::MAX && span.end - span.start > 500 * MILLISECOND {
            let wait = (process, kind, span.start, span.end);
            let longest = waits.entry((process, kind, span.end / (100 * MILLISECOND))).or_insert(wait);
            *longest = wait.min(*longest);
        }
    }
    let generation =
        |event: &Event| if let Event::Fenced { generation, .. } = *event { generation } else { 0 };
    counts.insert("fences", history.others.iter().map(generation).max().unwrap_or(0));
    counts.insert("stages", history.stages());
    let mut violations = BTreeMap::<_, (u64, Vec<String>)>::new();
    for (violation, evidence) in history.violations() {
        let (count, first) = violations.entry(violation).or_default();
        *count += 1;
        first.extend((*count <= 3).then_some(evidence));
    }
    let waits: Vec<_> = waits.into_values().collect();
    json!({"counts": counts, "violations": violations, "planted": plant::run(history), "waits": waits})
}

fn record(name: &str, work: impl FnOnce(&mut Client, &mut Recorder) -> Result<()>) -> Result<()> {
    let mut recorder = Recorder::create(name)?;
    let result = work(&mut Client::from_environment()?, &mut recorder);
    recorder.flush()?;
    result
}

fn main() -> Result<()> {
    let ending = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGTERM, ending.clone())?;
    let is_over = || ending.load(Ordering::Relaxed);
    match Task::parse() {
        Task::Prepare { pages_per_s } => {
            let mut client = Client::from_environment()?;
            member::create(&mut client)?;
            store::Store::create(&mut client, pages_per_s)?;
        }
        Task::Work { name, place } => record(&name, |client, log| worker::run(client, log, &place, is_over))?,
        Task::Keep { name } => record(&name, |client, log| Ok(keeper::run(client, log, is_over)?))?,
        Task::Member { name } => member::run(&mut Recorder::create(&name)?)?,
        Task::Deserter { name } => deserter::run(&mut Recorder::create(&name)?)?,
        Task::Finish { name } => record(&name, |client, log| {
            keeper::read_all(client, log)?;
            Ok(member::read_all(client, log)?)
        })?,
        Task::Judge { directory } => println!("{}", report(&load(&directory)?)),
        Task::Show { directory, page } => {
            let History { processes, mut pages, .. } = load(&directory)?;
            let mut operations = pages.remove(&page).unwrap_or_default();
            operations.sort_by_key(|operation| operation.span.start);
            operations
                .iter()
                .for_each(|operation| println!("{} {operation:?}", processes[operation.process]));
        }
    }
    Ok(())
}
