//! The parent process of one part: it reads the input, runs the workers, shows their progress,
//! writes the result, and drops the run's tables however it ends.

use std::cell::Cell;
use std::fmt;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::{Client, Error};
use farline_group::{Group, Loss};
use farline_workers::output::{Destination, Draft};
use farline_workers::{Event, Launcher, Workers, eprintln};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::Check;
use crate::crew::Crew;
use crate::edge_list::{Name, Numbered};
use crate::level::Level;
use crate::publishing::{self, CANNOT_WRITE, InDoubt};
use crate::tables::{self, ENDING_TIMEOUT, Tables};
use crate::worker::{self, Edges, Order, Report};
use crate::{Options, Source, Summary, input};

const TICK: Duration = Duration::from_millis(100);
/// How long a part may take to start, or stay silent. It is well above the time of a failover.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a call that is under way may go on after a signal.
const SIGNAL_GRACE: Duration = Duration::from_secs(1);
const PARTS_WINDOW_BYTES: usize = 1 << 20;
/// A worker's window has a byte for each of its edges, so dealing them out takes about 10 windows.
/// A larger one would make a long read, whose state the nodes would have to keep.
const WORKER_WINDOW_BYTES: std::ops::RangeInclusive<u64> = (32 << 10)..=(2 << 20);

/// The error of a process that came for a place in a run that is not its own.
#[derive(Debug)]
struct Latecomer;

impl fmt::Display for Latecomer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "a part cannot join a run that has begun, and the cluster holds the tables of one with this \
             name; if it has lost a part, start every part again with another --run",
        )
    }
}

/// Runs one part. `launcher` must start a process that calls [`work`](crate::run_worker). Setting
/// `interrupted` ends the run with an error. Any error but [`InDoubt`] means that the older output is as it was.
pub fn run(options: &Options, launcher: &Launcher, interrupted: &Arc<AtomicBool>) -> Result<Summary> {
    let Options { run, part, parts, workers, .. } = options;
    ensure!(part < parts, "there is no part {part} among {parts}; they are numbered from zero");
    ensure!(*workers > 0, "a part needs at least one worker");
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
    ensure!(run.bytes().all(is_plain), "the run's name {run:?} may hold only letters, digits and `_`");

    let client = farline_workers::connect_until(&options.cluster, interrupted, SIGNAL_GRACE)?;
    let mut tables =
        Tables::new(farline_workers::connect_until(&options.cluster, interrupted, ENDING_TIMEOUT)?, run);
    let (prefix, (has_place, loss)) = (tables.prefix.clone(), Default::default());
    let this = Part { options, prefix, interrupted, has_place, loss };
    let result = this.run(launcher, client, &mut tables);
    // A signal cuts calls short, and is the better explanation of their errors.
    let result = result.map_err(|error| {
        let is_in_doubt = error.is::<InDoubt>();
        if interrupted.load(Ordering::Relaxed) && !is_in_doubt { anyhow!("interrupted") } else { error }
    });

    tables.client.set_timeout(ENDING_TIMEOUT);
    // With no place in the run, this process may be a mistake and the run well, so the tables are left to its parts.
    if !this.has_place.get() || (*part != 0 && result.is_ok()) {
        return result;
    }
    // A part that fails drops the tables too, which stops the others.
    let all = tables.client.tables();
    tables.drop_own(&all);
    result.map_err(|error| {
        all.iter().for_each(|all| tables.name_other_runs(all));
        let error = match this.loss.get() {
            Some(Loss { member, cause }) => anyhow!("part {member} {cause} (group {}parts)", this.prefix),
            None => error,
        };
        match *parts > 1 && (this.loss.get().is_some() || all.is_ok_and(|all| tables.are_gone(&all))) {
            true => error.context("another part has failed or was lost, which ends the run"),
            false => error,
        }
    })
}

struct Part<'a> {
    options: &'a Options,
    prefix: String,
    interrupted: &'a Arc<AtomicBool>,
    /// Whether this process has made the run's tables, or taken its place in them.
    has_place: Cell<bool>,
    /// The loss that has ended the run, if that was this part's error.
    loss: Cell<Option<Loss>>,
}

/// This part's share of the graph, on its way to the workers.
struct Input {
    vertices: u32,
    edge_count: u64,
    /// One for each worker.
    edges: Vec<Edges>,
    output: Output,
}

/// The vertices whose labels this part writes.
struct Output {
    vertices: std::ops::Range<u32>,
    /// Without names, a vertex goes by its number.
    names: Option<Vec<Name>>,
}

impl Part<'_> {
    fn run(&self, launcher: &Launcher, mut client: Client, tables: &mut Tables) -> Result<Summary> {
        let started = Instant::now();
        let group = self.open(&mut client, tables)?;
        let mut parts = Crew::new(client, group, self.options.part);
        ensure!(parts.size == self.options.parts, "part 0 was told that there are {} parts", parts.size);
        let joined = parts.join();
        self.has_place.set(self.has_place.get() || matches!(joined, Ok(()) | Err(Error::Failed(_))));
        ensure!(!matches!(joined, Err(Error::Invalid(_))), Latecomer);
        let result =
            joined.map_err(Into::into).and_then(|()| self.work(launcher, &mut parts, tables, started));
        if let Some(Error::GroupChanged { .. } | Error::Failed(_)) =
            result.as_ref().err().and_then(|it| it.downcast_ref())
        {
            // This fails as soon as the group's thread knows what has happened.
            let _ = parts.join();
            self.loss.set(parts.group.last_loss());
        }
        result
    }

    fn check_interruption(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    fn check(&self, parts: &Crew) -> Result<()> {
        self.check_interruption()?;
        Ok(parts.group.check()?)
    }

    fn work(
        &self,
        launcher: &Launcher,
        parts: &mut Crew,
        tables: &mut Tables,
        started: Instant,
    ) -> Result<Summary> {
        let options = self.options;
        let destination = options.out.as_deref().map(Destination::check).transpose()?;
        let plans = parts.gather((options.workers, matches!(options.source, Source::File(..))))?;
        ensure!(
            plans.iter().all(|plan| *plan == plans[0]),
            "all parts need the same number of workers, and either all or none a file"
        );

        refuse_shared_output(parts, destination.as_ref())?;

        // Workers find their tables by name, and one that wakes late must not find those of a later run.
        let prefix = &format!("{}{:08x}-", self.prefix, parts.gather(fastrand::u32(..))?[0]);

        let Input { vertices, edge_count, edges, output } = self.input(parts)?;
        if options.part == 0 {
            let size = options.parts * options.workers;
            let window =
                (edge_count / size as u64).clamp(*WORKER_WINDOW_BYTES.start(), *WORKER_WINDOW_BYTES.end());
            // A worker waits for as long as it takes: its parent ends it if any other has died.
            Crew::create(
                &mut parts.client,
                &worker::group_name(prefix),
                size,
                window as usize,
                Duration::MAX,
            )?;
        }
        parts.barrier()?;

        let check = &|| self.check(parts);
        let mut workers = Workers::spawn(launcher, options.workers)?;
        for (worker, edges) in edges.into_iter().enumerate() {
            let (cluster, prefix) = (options.cluster.clone(), prefix.clone());
            let rank = options.part * options.workers + worker;
            let sent = workers.send(worker, &Order { cluster, prefix, rank, vertices, edges });
            check()?;
            sent.with_context(|| format!("worker {worker} died"))?;
        }
        let summary = supervise(workers, started, check)?;

        let write = |destination| Self::write(&mut parts.client, prefix, output, destination);
        let draft = destination.map(write).transpose().context(CANNOT_WRITE)?;
        publishing::publish(draft, parts, tables, &|| self.check_interruption()).map(|()| summary)
    }

    /// Part 0 creates the tables in which the parts meet, and the others wait for them.
    fn open(&self, client: &mut Client, tables: &mut Tables) -> Result<Group> {
        let Options { part, parts, .. } = *self.options;
        let (name, verdict) = (format!("{}parts", self.prefix), tables::verdict_name(&self.prefix));
        if part == 0 {
            let created = match tables.clear_abandoned(parts == 1)? {
                true => Err(Error::TableExists(verdict.clone())),
                false => client.create_table(&verdict, &publishing::verdict_schema(), 1),
            };
            if let Err(Error::TableExists(_)) = created {
                // Without this, the other parts of that run still notice a loss, only later.
                let _ = (parts > 1).then(|| challenge_first_part(client, &name));
                bail!(Latecomer);
            }
            self.has_place.set(true);
            tables.verdict = Some(created?);
            tables.claim(&self.options.cluster, self.options.watcher.as_ref())?;
            Crew::create(client, &name, parts, PARTS_WINDOW_BYTES, PATIENCE)?;
        }
        // Counting leaves out the time for which this process is suspended.
        for _ in 0..PATIENCE.as_millis() / TICK.as_millis() {
            match Group::open(client, &name, Some(part.try_into()?)) {
                Err(Error::NoSuchTable(_)) => std::thread::sleep(TICK),
                opened => {
                    let group = opened?;
                    tables.verdict =
                        Some(tables.verdict.clone().map_or_else(|| client.open_table(&verdict), Ok)?);
                    return Ok(group);
                }
            }
            self.check_interruption()?;
        }
        bail!("part 0 did not start within {PATIENCE:?}")
    }

    fn input(&self, parts: &mut Crew) -> Result<Input> {
        let workers = self.options.workers;
        match &self.options.source {
            Source::File(path, layout) => {
                let bar = progress("reading {wide_bar} {bytes} of {total_bytes}");
                let (list, notes) = input::read(path, *layout, parts.size > 1, &bar, &|| self.check(parts))?;
                bar.finish_and_clear();
                notes.iter().for_each(|note| eprintln!("{}: {note}", path.display()));
                let Numbered { vertices, edges, names, first_named } = list.agree(parts)?;
                let start = |worker| edges.len() * worker / workers;
                let slice = |worker| Edges::Listed(edges[start(worker)..start(worker + 1)].to_vec());
                Ok(Input {
                    vertices,
                    edge_count: parts.sum(edges.len() as u64)?,
                    edges: (0..workers).map(slice).collect(),
                    output: Output {
                        vertices: first_named..first_named + names.len() as u32,
                        names: Some(names),
                    },
                })
            }
            Source::Planted(planted) => {
                let planted = parts.gather(*planted)?[0];
                planted.check()?;
                eprintln!("generating {planted}");
                let start = |part| (u64::from(planted.vertices) * part as u64 / parts.size as u64) as u32;
                Ok(Input {
                    vertices: planted.vertices,
                    edge_count: planted.edges,
                    edges: (0..workers).map(|_| Edges::Planted(planted)).collect(),
                    output: Output { vertices: start(parts.rank)..start(parts.rank + 1), names: None },
                })
            }
        }
    }

    fn write(client: &mut Client, prefix: &str, output: Output, destination: Destination) -> Result<Draft> {
        let entries = Level::open(client, prefix, 0)?.read(client, output.vertices.clone())?;
        let draft = destination.draft()?;
        let mut file = BufWriter::new(draft.file());
        for (row, (vertex, entry)) in output.vertices.zip(entries).enumerate() {
            match &output.names {
                Some(names) => file.write_all(&names[row])?,
                None => write!(file, "{vertex}")?,
            }
            writeln!(file, " {}", entry.label)?;
        }
        file.flush()?;
        drop(file);
        Ok(draft)
    }
}

/// Asks for part 0's place in a run that has begun. That is refused, and tells the other parts if part 0 has died.
fn challenge_first_part(client: &mut Client, name: &str) -> farline::Result<()> {
    let mut group = Group::open(client, name, Some(0))?;
    if group.living_members(client)?.is_some_and(|living| !living.contains(&0)) {
        group.join(client)?;
    }
    Ok(())
}

/// Of parts that write one file, only the last one's share would be left.
fn refuse_shared_output(parts: &mut Crew, destination: Option<&Destination>) -> Result<()> {
    if parts.size == 1 {
        return Ok(());
    }
    let own = fastrand::u64(..);
    let _mark = destination.map(|destination| destination.mark(own)).transpose()?;
    let tags = parts.gather(own)?;
    let is_shared =
        |&tag: &u64| tag != own && destination.is_some_and(|destination| destination.is_marked(tag));
    let verdicts = parts.gather(tags.iter().any(is_shared))?;
    match verdicts.iter().position(|&is_shared| is_shared) {
        Some(part) => {
            bail!("part {part} has the same --out as another, and each part needs a file of its own")
        }
        None => Ok(()),
    }
}

/// Shows the workers' progress until all are done or one is lost.
fn supervise(mut workers: Workers<Order, Report>, started: Instant, check: Check) -> Result<Summary> {
    let bar = progress("{spinner} {elapsed} {wide_msg}");
    let mut input_seconds = 0.0;
    let mut done = vec![None; workers.count()];
    while done.iter().any(Option::is_none) {
        let event = workers.receive(TICK)?;
        // Ctrl-C reaches the workers too, and is the better explanation of their end.
        check()?;
        bar.tick();
        match event {
            Some((0, Event::Report(Report::Started))) => input_seconds = started.elapsed().as_secs_f64(),
            Some((0, Event::Report(Report::Progress(text)))) => bar.set_message(text),
            Some((0, Event::Report(Report::Milestone(text)))) => bar.suspend(|| eprintln!("{text}")),
            Some((worker, Event::Report(Report::Done(summary)))) => done[worker] = Some(summary),
            Some((worker, Event::Report(Report::Failed(error)))) => bail!("worker {worker} failed: {error}"),
            Some((worker, Event::Exited(status))) if done[worker].is_none() => {
                bail!("worker {worker} died ({status})")
            }
            _ => {}
        }
    }
    Ok(Summary { input_seconds, ..done.swap_remove(0).expect("all are done") })
}

fn progress(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}
