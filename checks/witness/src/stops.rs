//! Writers that stop at each step of a commit, for 300 ms, for 3 s and for good. Each *sleeper* claims three
//! records of its own if they are still zero. Once it has stopped, a rival claims the same, and a third client keeps
//! reading them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use farline::{Client, CommitStep, Comparison, Error, Options, Outcome, Route, Schema, Table, Type, Update};
use rustix::process::{Pid, Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

use crate::crew::is_stopped;
use crate::recording::{Clock, Event, MILLISECOND_NS, Recorder, Span};

const TABLE: &str = "witness-claims";
/// With `None` the sleeper is killed.
const PAUSES_MS: [Option<u64>; 3] = [Some(300), Some(LONG_PAUSE_MS), None];
const LONG_PAUSE_MS: u64 = 3000;
const WATCHED_NS: i64 = 3300 * MILLISECOND_NS;
/// What each adds to both ends of the three records.
pub const SLEEPERS_MARK: u64 = 1;
pub const RIVALS_MARK: u64 = 2;

/// What came of one case.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Stop {
    pub case: String,
    pub stopped: i64,
    pub rival: Span,
    pub rival_won: bool,
    /// A killed sleeper is told nothing.
    pub told: Option<Told>,
    /// Just before the sleeper was woken or killed.
    pub woken: i64,
    /// Both ends of all three records. The last reading is from after the sleeper's end.
    pub readings: Vec<(Span, [u64; 6])>,
}

/// How a sleeper's update ended.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Told {
    pub span: Span,
    /// With `None` it ended as `Paused`.
    pub won: Option<bool>,
    pub late_writes_rejected: u64,
}

#[derive(Deserialize, Serialize)]
pub struct Sleeper {
    cluster: String,
    clock: Clock,
    case: u64,
    step: usize,
}

fn ids(case: u64) -> [u64; 3] {
    [0, 1, 2].map(|offset| 3 * case + offset)
}

fn claim(table: &Table, case: u64, mark: u64) -> Result<Update> {
    let (first, last, mut update) = (table.field::<u64>("first")?, table.field("last")?, Update::new());
    for id in ids(case) {
        update.require(id, first, Comparison::Equal, 0).add(id, first, mark).add(id, last, mark);
    }
    Ok(update)
}

impl Sleeper {
    /// Prints when it stops, and in the end what it was told.
    pub fn run(&self) -> Result<()> {
        let (clock, mut step) = (self.clock, Some(CommitStep::ALL[self.step]));
        let stop = move |reached| {
            if step.take_if(|step| *step == reached).is_some() {
                println!("{}", clock.now());
                kill_process(getpid(), Signal::STOP).expect("a process may stop itself");
            }
        };
        let route = if self.case.is_multiple_of(2) { Route::Direct } else { Route::Shared };
        let options = Options { route, on_commit_step: Some(Box::new(stop)), ..Options::default() };
        let mut client = Client::connect_with(&self.cluster, options)?;
        let update = claim(&client.open_table(TABLE)?, self.case, SLEEPERS_MARK)?;
        let from = clock.now();
        let won = match client.update(update) {
            Err(Error::Paused) => None,
            outcome => Some(outcome? == Outcome::Committed),
        };
        let told = Told {
            span: clock.since(from),
            won,
            late_writes_rejected: client.counters().late_writes_rejected,
        };
        println!("{}", serde_json::to_string(&told)?);
        Ok(())
    }

    fn watch(&self, table: &Table, pause_ms: Option<u64>) -> Result<Stop> {
        let (clock, step) = (self.clock, CommitStep::ALL[self.step]);
        let (mut rival, mut reader) = (Client::connect(&self.cluster)?, Client::connect(&self.cluster)?);
        let (fields, update) =
            ([table.field::<u64>("first")?, table.field("last")?], claim(table, self.case, RIVALS_MARK)?);
        let mut read = || -> Result<_> {
            let from = clock.now();
            let records = reader.read(table, &ids(self.case))?;
            Ok((clock.since(from), std::array::from_fn(|end| records.get(end / 2, fields[end % 2]))))
        };
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["sleeper", &serde_json::to_string(self)?]).stdout(Stdio::piped());
        let mut sleeper = Mortal(command.spawn()?);
        let mut lines = BufReader::new(sleeper.0.stdout.take().context("no output")?).lines();
        let stopped: i64 = lines.next().context("a sleeper never came to its step")??.parse()?;
        while !is_stopped(&sleeper.0)? {
            thread::sleep(Duration::from_millis(1));
        }

        let (pid, mut readings) = (Pid::from_child(&sleeper.0), Vec::new());
        let ((outcome, rival), woken) = thread::scope(|scope| -> Result<_> {
            let waking = scope.spawn(|| {
                thread::sleep(Duration::from_millis(pause_ms.unwrap_or(0)));
                let woken = clock.now();
                kill_process(pid, if pause_ms.is_some() { Signal::CONT } else { Signal::KILL })
                    .map(|()| woken)
            });
            let claiming = scope.spawn(|| {
                let from = clock.now();
                (rival.update(update), clock.since(from))
            });
            while clock.now() < stopped + WATCHED_NS {
                readings.push(read()?);
                thread::sleep(Duration::from_millis(5));
            }
            Ok((claiming.join().expect("a rival panicked"), waking.join().expect("a waker panicked")?))
        })?;
        let case = format!("{step:?}, paused for {pause_ms:?} ms");
        ensure!(sleeper.0.wait()?.success() == pause_ms.is_some(), "the sleeper failed: {case}");
        readings.push(read()?);

        let told: Option<Told> =
            lines.next().map(|line| anyhow::Ok(serde_json::from_str(&line?)?)).transpose()?;
        if matches!(step, CommitStep::Post | CommitStep::Ready) && pause_ms == Some(LONG_PAUSE_MS) {
            ensure!(
                told.is_some_and(|told| told.late_writes_rejected > 0),
                "no late write was rejected: {case}"
            );
        }
        let rival_won = outcome? == Outcome::Committed;
        Ok(Stop { case, stopped, rival, rival_won, told, woken, readings })
    }
}

/// A stopped child would never end by itself.
struct Mortal(Child);

impl Drop for Mortal {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Plays all cases at once.
pub fn run(cluster: &str, clock: Clock, recorder: &Recorder) -> Result<()> {
    let cases: Vec<_> =
        (0..CommitStep::ALL.len()).flat_map(|step| PAUSES_MS.map(|pause_ms| (step, pause_ms))).collect();
    let schema =
        Schema::new().plain("first", Type::U64).plain("gap", Type::Bytes(288)).counter("last", Type::U64);
    let mut client = Client::connect(cluster)?;
    let table = &client.create_table(TABLE, &schema, 3 * cases.len() as u64)?;
    thread::scope(|scope| {
        let start = |(case, (step, pause_ms))| {
            scope.spawn(move || Sleeper { cluster: cluster.into(), clock, case, step }.watch(table, pause_ms))
        };
        let threads: Vec<_> = (0..).zip(cases).map(start).collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().expect("a thread panicked").map(|stop| recorder.note(&Event::Stop(stop)))
        })
    })?;
    crate::audit::verify(&mut client, recorder)?;
    Ok(client.drop_table(table)?)
}
