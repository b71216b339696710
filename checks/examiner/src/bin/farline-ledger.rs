//! A recorded load for a cluster whose power is about to be cut, and a check of what has come back.
//!
//! Transfer *n* follows from its number. It moves money between two accounts and sets bit *n* of the marks, in one update.
//! So the marks say exactly which transfers have happened, and the accounts must agree with them.

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use farline::{Client, Completion, Error, Options, Outcome, Schema, Table, Type, Update};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

const ACCOUNTS: u64 = 200_000;
const MARKS: u64 = 1 << 20;
const MARK_BITS: u64 = 60;
/// A transfer is sent only when all that are so many before it have been acknowledged.
const WINDOW: u64 = 2048;
/// A load may be killed, so the record says this far ahead what it may have sent.
const RESERVATION: u64 = 100_000;

/// Loads a cluster with transfers and calls `sync` all the while, or checks a cluster against the record of such loads.
#[derive(Parser)]
enum Command {
    /// Sends transfers until one fails, or the time is over
    Load {
        #[command(flatten)]
        target: Target,
        #[arg(long, default_value_t = 600.0)]
        seconds: f64,
    },
    /// Requires one committed state, with all that `sync` has confirmed
    Check(Target),
}

#[derive(clap::Args)]
struct Target {
    #[arg(long, env = "FARLINE_CLUSTER")]
    cluster: String,
    /// A file that outlasts the power cut. Each load adds to it
    #[arg(long)]
    record: PathBuf,
}

/// A line of the record.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    /// A load begins with the transfer `first`. So many earlier ones have happened, and are durable.
    Round { first: u64, earlier: u64 },
    /// It sends none from this one on.
    Reserved(u64),
    /// All of its transfers before this one were acknowledged, so many milliseconds after it began.
    Acknowledged(u64, u64),
    /// `sync` has confirmed all of its transfers before this one.
    Synced(u64),
}

/// What the record says of the last load.
#[derive(Default)]
struct Round {
    first: u64,
    earlier: u64,
    reserved: u64,
    acknowledged: Vec<(u64, u64)>,
    synced: u64,
}

impl Round {
    fn read(path: &Path) -> Result<Round> {
        let mut round = Round::default();
        for line in fs::read_to_string(path)?.lines() {
            match serde_json::from_str(line)? {
                Note::Round { first, earlier } => {
                    round = Round { first, earlier, reserved: first, acknowledged: Vec::new(), synced: first }
                }
                Note::Reserved(number) => round.reserved = number,
                Note::Acknowledged(number, ms) => round.acknowledged.push((number, ms)),
                Note::Synced(number) => round.synced = number,
            }
        }
        Ok(round)
    }
}

fn note(mut record: &File, note: &Note) -> Result<()> {
    Ok(record.write_all((serde_json::to_string(note)? + "\n").as_bytes())?)
}

fn transfer(number: u64) -> (u64, u64, i64) {
    let mut random = fastrand::Rng::with_seed(number);
    let from = random.u64(..ACCOUNTS);
    (from, (from + random.u64(1..ACCOUNTS)) % ACCOUNTS, random.i64(1..1 << 30))
}

fn connect(target: &Target, seconds: u64) -> Result<Client> {
    let options = Options { timeout: Duration::from_secs(seconds), ..Options::default() };
    Ok(Client::connect_with(&target.cluster, options)?)
}

fn values(client: &mut Client, table: &Table) -> Result<Vec<i64>> {
    let mut values = Vec::new();
    client.export(table, |_, bytes: &[u8]| {
        values.extend(bytes.as_chunks().0.iter().map(|&word| i64::from_le_bytes(word)));
        Ok(())
    })?;
    Ok(values)
}

/// The transfers that have happened, in rising order. Nothing else may be changing the tables.
fn happened(client: &mut Client) -> Result<Vec<u64>> {
    let [marks, accounts] = ["ledger_marks", "ledger_accounts"].map(|name| client.open_table(name));
    let (marks, accounts) = (values(client, &marks?)?, values(client, &accounts?)?);
    let is_marked = |&number: &u64| marks[(number / MARK_BITS) as usize] >> (number % MARK_BITS) & 1 == 1;
    let numbers = Vec::from_iter((0..MARKS * MARK_BITS).filter(is_marked));
    let mut expected = vec![0; ACCOUNTS as usize];
    for (from, to, amount) in numbers.iter().copied().map(transfer) {
        expected[from as usize] -= amount;
        expected[to as usize] += amount;
    }
    let wrong = accounts.iter().zip(&expected).filter(|(found, expected)| found != expected).count();
    ensure!(
        wrong == 0,
        "BROKEN: {wrong} accounts are not as the {} marked transfers leave them",
        numbers.len()
    );
    Ok(numbers)
}

fn load(target: &Target, seconds: f64) -> Result<()> {
    let record = File::options().append(true).create(true).open(&target.record)?;
    let (mut client, first) = (connect(target, 60)?, Round::read(&target.record)?.reserved);
    let schema = Schema::new().counter("value", Type::I64);
    let mut table = |name, count| match client.open_table(name) {
        Err(Error::NoSuchTable { .. }) if first == 0 => client.create_table(name, &schema, count),
        other => other,
    };
    let (marks, accounts) = (table("ledger_marks", MARKS)?, table("ledger_accounts", ACCOUNTS)?);
    let (mark, balance) = (marks.field::<i64>("value")?, accounts.field::<i64>("value")?);
    let earlier = happened(&mut client)?.len() as u64;
    client.sync()?;
    note(&record, &Note::Round { first, earlier })?;
    client.set_timeout(Duration::from_secs(10));
    println!("loading from transfer {first} on");

    let (acknowledged, is_over, began) = (AtomicU64::new(first), AtomicBool::new(false), Instant::now());
    let keep_syncing = || -> Result<()> {
        let mut client = connect(target, 10)?;
        while !is_over.load(SeqCst) {
            let due = acknowledged.load(SeqCst);
            match client.sync() {
                Ok(()) => note(&record, &Note::Synced(due))?,
                Err(Error::TimedOut(_)) => {}
                Err(error) => bail!("`sync` has failed: {error}"),
            }
        }
        Ok(())
    };
    let mut send = || -> Result<()> {
        let (mut next, mut reserved, mut open, mut noted_ms) = (first, first, BTreeSet::new(), 0);
        while began.elapsed().as_secs_f64() < seconds || !open.is_empty() {
            let end = (acknowledged.load(SeqCst) + WINDOW).min(MARKS * MARK_BITS);
            if end > reserved {
                reserved = end + RESERVATION;
                note(&record, &Note::Reserved(reserved))?;
            }
            while next < end && began.elapsed().as_secs_f64() < seconds {
                let ((from, to, amount), mut update) = (transfer(next), Update::new());
                update.add(from, balance, -amount).add(to, balance, amount);
                update.add(next / MARK_BITS, mark, 1 << (next % MARK_BITS));
                client.submit_update(next, update)?;
                open.insert(next);
                next += 1;
            }
            client.poll(Duration::from_millis(5));
            while let Some(Completion::Update { tag, result }) = client.next_completion() {
                ensure!(result? == Outcome::Committed && open.remove(&tag), "transfer {tag} was refused");
            }
            let (low, ms) = (open.first().copied().unwrap_or(next), began.elapsed().as_millis() as u64);
            if acknowledged.swap(low, SeqCst) < low && std::mem::replace(&mut noted_ms, ms) < ms {
                note(&record, &Note::Acknowledged(low, ms))?;
            }
        }
        Ok(())
    };
    let (sent, synced) = std::thread::scope(|scope| {
        let (syncing, sent) = (scope.spawn(keep_syncing), send());
        is_over.store(true, SeqCst);
        (sent, syncing.join().expect("it does not panic"))
    });
    let endings = [sent, synced].into_iter().filter_map(Result::err);
    endings.for_each(|error| println!("the load has ended: {error:#}"));
    println!("{} transfers were acknowledged", acknowledged.load(SeqCst) - first);
    Ok(())
}

fn check(target: &Target) -> Result<()> {
    let Round { first, earlier, reserved, acknowledged, synced } = Round::read(&target.record)?;
    let began = Instant::now();
    let mut client = connect(target, 180).context("the cluster has not come back")?;
    let (waited_s, all) = (began.elapsed().as_secs_f64(), happened(&mut client)?);
    let (old, new) = all.split_at(all.partition_point(|&number| number < first));
    ensure!(
        old.len() as u64 == earlier,
        "BROKEN: earlier loads had left {earlier} transfers, and now {}",
        old.len()
    );
    let gap = first + new.iter().zip(first..).take_while(|(found, due)| *found == due).count() as u64;
    let end = new.last().map_or(first, |last| last + 1);
    ensure!(gap >= synced, "BROKEN: transfer {gap} is lost, and `sync` had confirmed all before {synced}");
    ensure!(end <= reserved, "BROKEN: transfer {} was never sent", end - 1);
    ensure!(end <= gap + WINDOW, "BROKEN: transfer {} is there without {gap}, which came before it", end - 1);
    let (last, last_ms) = acknowledged.last().copied().unwrap_or((first, 0));
    let first_lost_ms = acknowledged.iter().find(|(number, _)| *number > gap).map_or(last_ms, |&(_, ms)| ms);
    let lost = (gap..last).filter(|number| new.binary_search(number).is_err()).count();
    let figures = serde_json::json!({
        "acknowledged": last - first, "synced": synced - first, "kept": new.len(),
        "lost_unsynced": lost, "lost_ms": last_ms - first_lost_ms, "waited_s": waited_s,
    });
    println!("{figures}");
    Ok(())
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Load { target, seconds } => load(&target, seconds),
        Command::Check(target) => check(&target),
    }
}
