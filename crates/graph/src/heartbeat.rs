//! How the parts of a run notice that one of them has died or given up.
//!
//! A part's state dies with its process, so each part's place can be taken only once. A second
//! process that comes for it leaves a mark and goes away. The next beat of a living part clears the
//! mark, and one that stays tells the others that they need not wait long.

use std::fmt;
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use farline::{Client, Comparison, Outcome, Schema, Table, Type, Update};

const BEAT: Duration = Duration::from_millis(500);
/// How long a part may take to start, or stay silent. It is well above the time of a failover.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// How long a part may stay silent once another process has come for its place.
const PATIENCE_WHEN_CHALLENGED: Duration = Duration::from_secs(3);

/// A longer time between two looks may be this process's own stop, and the whole run's.
const LOOK_MAX: Duration = Duration::from_secs(2);

/// Measures a wait for other parts, less the time for which this one was suspended.
pub struct Stopwatch {
    looked: Instant,
    elapsed: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { looked: Instant::now(), elapsed: Duration::ZERO }
    }

    pub fn look(&mut self) -> Duration {
        let now = Instant::now();
        self.elapsed += (now - std::mem::replace(&mut self.looked, now)).min(LOOK_MAX);
        self.elapsed
    }
}

/// The states of a part's place.
const FREE: u64 = 0;
const TAKEN: u64 = 1;
const CHALLENGED: u64 = 2;

/// The states of the run's verdict, which is in part 0's record.
const OPEN: u64 = 0;
const PUBLISHED: u64 = 1;
const ABANDONED: u64 = 2;

/// The error of a process that came for a place in a run that is not its own.
#[derive(Debug)]
pub struct Latecomer;

impl fmt::Display for Latecomer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "a part cannot join a run that has begun, and the cluster holds the tables of one with this \
             name; if it has lost a part, start every part again with another --run",
        )
    }
}

/// A thread that beats for this part and listens to the others, until this is dropped.
pub struct Heartbeat {
    failure: Arc<OnceLock<anyhow::Error>>,
}

impl Heartbeat {
    pub fn create(client: &mut Client, prefix: &str, parts: usize) -> farline::Result<Table> {
        let schema =
            Schema::new().counter("beats", Type::U64).plain("place", Type::U64).plain("verdict", Type::U64);
        client.create_table(&table_name(prefix), &schema, parts as u64)
    }

    pub fn open(client: &mut Client, prefix: &str) -> farline::Result<Table> {
        client.open_table(&table_name(prefix))
    }

    /// Whether the run's new output stands. The first to ask decides that, by `all_have_published`.
    pub fn settle_verdict(client: &mut Client, table: &Table, all_have_published: bool) -> Result<bool> {
        let (verdict, mut update) = (table.field::<u64>("verdict")?, Update::new());
        update.require(0, verdict, Comparison::Equal, OPEN);
        update.set(0, verdict, if all_have_published { PUBLISHED } else { ABANDONED });
        match client.update(update).and_then(|_first_or_not| client.read(table, &[0])) {
            // Only a run that has failed loses this table before every part has read the verdict.
            Err(farline::Error::NoSuchTable(_)) => Ok(false),
            other => Ok(other?.get(0, verdict) == PUBLISHED),
        }
    }

    /// Tells the run that another process has come for this part's place.
    pub fn challenge(client: &mut Client, prefix: &str, part: usize) -> Result<()> {
        let table = Self::open(client, prefix)?;
        let mut update = Update::new();
        update.set(part as u64, table.field::<u64>("place")?, CHALLENGED);
        let _unconditional = client.update(update)?;
        Ok(())
    }

    /// Fails with [`Latecomer`] if this part has been started before.
    pub fn start(mut client: Client, table: Table, part: usize) -> Result<Self> {
        let (place, mut update) = (table.field::<u64>("place")?, Update::new());
        update.require(part as u64, place, Comparison::Equal, FREE).set(part as u64, place, TAKEN);
        ensure!(client.update(update)? == Outcome::Committed, Latecomer);
        let failure = Arc::new(OnceLock::new());
        let owner = Arc::downgrade(&failure);
        thread::Builder::new().name("heartbeat".to_owned()).spawn(move || {
            if let (Err(error), Some(failure)) = (beat(client, &table, part, &owner), owner.upgrade()) {
                failure.get_or_init(|| error);
            }
        })?;
        Ok(Self { failure })
    }

    /// Fails once a part has fallen silent, or has failed and dropped the run's tables.
    pub fn check(&self) -> Result<()> {
        match self.failure.get() {
            Some(error) => bail!("lost touch with the other parts: {error:#}"),
            None => Ok(()),
        }
    }
}

pub fn table_name(prefix: &str) -> String {
    format!("{prefix}heartbeat")
}

fn beat(mut client: Client, table: &Table, part: usize, owner: &Weak<OnceLock<anyhow::Error>>) -> Result<()> {
    let (beats, place) = (table.field::<u64>("beats")?, table.field::<u64>("place")?);
    let parts: Vec<u64> = (0..table.record_count()).collect();
    let mut heard = Vec::from_iter(parts.iter().map(|_| (0, Stopwatch::start())));
    while owner.strong_count() > 0 {
        let mut update = Update::new();
        update.add(part as u64, beats, 1).set(part as u64, place, TAKEN);
        let _unconditional = client.update(update)?;
        let records = client.read(table, &parts)?;
        for (other, (count, silence)) in heard.iter_mut().enumerate() {
            if records.get(other, beats) != *count {
                (*count, *silence) = (records.get(other, beats), Stopwatch::start());
            }
            let silence = silence.look();
            ensure!(
                records.get(other, place) != CHALLENGED || silence < PATIENCE_WHEN_CHALLENGED,
                "part {other} was lost and started again, but cannot rejoin; start every part again"
            );
            ensure!(silence < PATIENCE, "part {other} has been silent for {PATIENCE:?}");
        }
        client.poll(BEAT);
    }
    Ok(())
}
