//! Small reads, which a cut-off node could answer alone. A worker's read names records of every node, so on the
//! far side of a split it waits, whether or not the system would serve something old.
//!
//! One client *lights* all beacons again and again, with the time. An *onlooker* takes *glances* at one beacon each.

use std::io::Read as _;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use farline::{Client, Error, Options, Outcome, Route, Schema, Table, Type, Update};
use serde::{Deserialize, Serialize};

use crate::recording::{Clock, Event, FOREVER, Heading, Recorder, Span};

const TABLE: &str = "witness-beacons";
const FIELD: &str = "lit";
/// Neighbouring ids lie in different shards, so with few machines each leads some of these.
const BEACONS: u64 = 24;
/// An onlooker that gets no answer tries anew after so long.
const PATIENCE: Duration = Duration::from_millis(700);
const BETWEEN_GLANCES: Duration = Duration::from_millis(20);
/// The sequencer leads this beacon, and so could answer for it alone. Its client has links of its own, tries more
/// often, and has its waits recorded.
const EAGER_BEACON: u64 = 0;

pub fn create(client: &mut Client) -> Result<Table> {
    Ok(client.create_table(TABLE, &Schema::new().plain(FIELD, Type::U64), BEACONS)?)
}

/// Sets all beacons to the time at which it begins.
pub fn light(client: &mut Client, table: &Table, clock: Clock, recorder: &Recorder) -> Result<Span> {
    let (field, from, mut update) = (table.field::<u64>(FIELD)?, clock.now(), Update::new());
    for id in 0..BEACONS {
        update.set(id, field, from as u64);
    }
    let outcome = client.update(update);
    if outcome.as_ref().is_err_and(Error::may_have_happened) {
        // The run fails for this, but a glance that shows this time is no wrong answer.
        recorder.note(&Event::Lit(Span { from, to: FOREVER }));
    }
    ensure!(outcome? == Outcome::Committed, "an update without conditions was refused");
    let span = clock.since(from);
    recorder.note(&Event::Lit(span));
    Ok(span)
}

/// A process with a client for each beacon, since the reads of one client share their rounds and wait together.
#[derive(Deserialize, Serialize)]
pub struct Onlooker {
    pub cluster: String,
    pub recording: PathBuf,
    pub heading: Heading,
}

impl Onlooker {
    /// Prints a line once all its clients are connected, and finishes when its standard input ends.
    pub fn run(&self) -> Result<()> {
        let (recorder, is_over) =
            (&Recorder::create(&self.recording, self.heading)?, &AtomicBool::new(false));
        let connect = |id| -> Result<_> {
            let route = if id == EAGER_BEACON { Route::Direct } else { Options::default().route };
            let mut client = Client::connect_with(&self.cluster, Options { route, ..Options::default() })?;
            Ok((id, client.open_table(TABLE)?, client))
        };
        let clients = (0..BEACONS).map(connect).collect::<Result<Vec<_>>>()?;
        let watch = |(id, table, mut client): (u64, Table, Client)| -> Result<()> {
            let (field, clock) = (table.field::<u64>(FIELD)?, self.heading.clock);
            let mut waiting_since = None;
            while !is_over.load(Relaxed) {
                let (patience, between) = match id {
                    EAGER_BEACON if fastrand::u8(..8) == 0 => {
                        (Duration::from_millis(300), Duration::from_millis(2))
                    }
                    EAGER_BEACON => (Duration::from_millis(20), Duration::from_millis(2)),
                    _ => (PATIENCE, BETWEEN_GLANCES),
                };
                client.set_timeout(patience);
                let from = clock.now();
                let (result, span) = (client.read(&table, &[id]), clock.since(from));
                if id == EAGER_BEACON {
                    let since = *waiting_since.get_or_insert(from);
                    if result.is_ok() {
                        recorder.note_wait(clock.since(since));
                        waiting_since = None;
                    }
                }
                recorder.note(&match result {
                    Ok(records) => Event::Glance { id, span, lit: Some(records.get(0, field) as i64) },
                    Err(Error::TimedOut(_)) => Event::Glance { id, span, lit: None },
                    Err(error) => Event::Unexpected(error.to_string()),
                });
                thread::sleep(between);
            }
            waiting_since.into_iter().for_each(|since| recorder.note_wait(clock.since(since)));
            Ok(())
        };
        thread::scope(|scope| {
            let threads: Vec<_> =
                clients.into_iter().map(|client| scope.spawn(move || watch(client))).collect();
            println!();
            std::io::stdin().read_to_end(&mut Vec::new()).ok();
            is_over.store(true, Relaxed);
            threads.into_iter().try_for_each(|thread| thread.join().expect("a thread panicked"))
        })?;
        recorder.finish();
        Ok(())
    }
}
