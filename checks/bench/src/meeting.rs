//! How the parts of a run find each other, wait for each other and pool their results: through a
//! small table in the store. No two machines' clocks are compared.
//!
//! Each part has a *seat*: a header record and then its latest message. At each step the others
//! post a message, and part 0 collects them and posts all of them together. Each part beats a
//! counter in its header, so that the rest can tell a slow part from a dead one.

use std::sync::mpsc::{self, Sender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farline::{Bytes, Client, Comparison, Field, Outcome, Schema, Table, Type, Update};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::part::Part;
use crate::tables;

const CHUNK_BYTES: usize = 2048;
const CHUNKS: u64 = 256;
const BEAT_PERIOD: Duration = Duration::from_millis(250);
const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// A part is taken for dead when the store answers but the part has not beaten for this long.
const SILENCE: Duration = Duration::from_secs(15);
/// How long a part waits for another to start.
const PATIENCE: Duration = Duration::from_secs(600);
/// For how many beats a part that finds its own seat taken listens, to tell whether its holder is alive.
const BEATS_TO_JUDGE: u32 = 8;

/// A seat's `taken` is zero at first, and then one of these.
const TAKEN: u64 = 1;
const LEFT: u64 = 2;

fn header(seat: usize) -> u64 {
    seat as u64 * (CHUNKS + 1)
}

fn chunks(seat: usize, length: usize) -> Vec<u64> {
    (header(seat) + 1..).take(length.div_ceil(CHUNK_BYTES)).collect()
}

struct Room {
    table: Table,
    beats: Field<u64>,
    taken: Field<u64>,
    /// The step whose message is in the seat, and its length.
    step: Field<u64>,
    length: Field<u64>,
    chunk: Field<Bytes>,
}

impl Room {
    fn schema() -> Schema {
        let header = Schema::new().counter("beats", Type::U64).plain("taken", Type::U64);
        header
            .plain("step", Type::U64)
            .plain("length", Type::U64)
            .plain("chunk", Type::Bytes(CHUNK_BYTES as _))
    }

    fn new(table: Table) -> farline::Result<Self> {
        let (beats, taken) = (table.field("beats")?, table.field("taken")?);
        let (step, length, chunk) = (table.field("step")?, table.field("length")?, table.field("chunk")?);
        Ok(Self { table, beats, taken, step, length, chunk })
    }

    /// Takes a seat if it is free and part 0 is alive: a killed run may have left this table.
    fn try_seat(&self, client: &mut Client, seat: usize) -> farline::Result<bool> {
        let mut beats = || client.read(&self.table, &[header(0)]).map(|header| header.get(0, self.beats));
        let before = beats()?;
        thread::sleep(2 * BEAT_PERIOD);
        if beats()? == before {
            return Ok(false);
        }
        let mut update = Update::new();
        update.require(header(seat), self.taken, Comparison::Equal, 0).set(header(seat), self.taken, TAKEN);
        Ok(matches!(client.update(update)?, Outcome::Committed))
    }

    /// Whether the run is going on while the part that took this seat has died in it.
    fn has_lost(&self, client: &mut Client, seat: usize) -> farline::Result<bool> {
        let headers: Vec<u64> = (0..self.table.record_count()).step_by(header(1) as usize).collect();
        let before = client.read(&self.table, &headers)?;
        if seat >= headers.len() || before.get(seat, self.beats) == 0 {
            return Ok(false);
        }
        thread::sleep(BEATS_TO_JUDGE * BEAT_PERIOD);
        let after = client.read(&self.table, &headers)?;
        let beats = |seat| after.get(seat, self.beats) - before.get(seat, self.beats);
        let goes_on = (0..headers.len()).any(|other| beats(other) >= u64::from(BEATS_TO_JUDGE / 2));
        Ok(goes_on && beats(seat) == 0 && after.get(seat, self.taken) != LEFT)
    }

    /// The rooms of all runs with this part's seed, and the names of those runs.
    fn all(part: &Part, client: &mut Client) -> Result<Vec<(Self, String)>> {
        let (prefix, suffix) = (tables::prefix(part.settings.seed), tables::name("", tables::MEETING));
        let mut rooms = Vec::new();
        for table in part.retry(|| client.tables())? {
            let run = table.name().strip_suffix(&suffix).filter(|run| run.starts_with(&prefix));
            if let Some(run) = run.map(str::to_owned) {
                rooms.push((Room::new(table)?, run));
            }
        }
        Ok(rooms)
    }
}

pub struct Meeting<'run> {
    part: &'run Part<'run>,
    /// `None` if the run has only one part.
    seat: Option<Seat>,
    step: u64,
    /// The parts that are still in the run, in order.
    pub parts: Vec<usize>,
}

struct Seat {
    client: Client,
    room: Room,
    /// Dropping this stops the beats.
    _beating: Sender<()>,
}

impl<'run> Meeting<'run> {
    /// Fails if this process was started in the place of a part that died, and would wait in vain.
    pub fn refuse_restart(part: &Part) -> Result<()> {
        if part.settings.parts == 1 {
            return Ok(());
        }
        let mut client = farline_workers::connect(part.cluster)?;
        for (room, run) in Room::all(part, &mut client)? {
            // An error here means that the table has been dropped.
            if room.has_lost(&mut client, part.number).unwrap_or(false) {
                // If it was part 0, this ends the others, which have nobody to report to.
                tables::drop_abandoned(&mut client)?;
                bail!(
                    "{run} has lost part {}, and a part cannot join a run that has begun; \
                     let it end, or stop it, and start every part again",
                    part.number
                );
            }
        }
        Ok(())
    }

    /// Opens the meeting, as part 0.
    pub fn host(part: &'run Part, run: &str) -> Result<Self> {
        if part.settings.parts == 1 {
            return Ok(Self { part, seat: None, step: 0, parts: vec![0] });
        }
        let mut client = farline_workers::connect(part.cluster)?;
        eprintln!("waiting for the other parts");
        let record_count = header(part.settings.parts);
        let table =
            client.create_table(&tables::name(run, tables::MEETING), &Room::schema(), record_count)?;
        Self::sit(part, client, Room::new(table)?)
    }

    /// Waits for a part 0 with the same seed, and joins it. Also returns the run's name.
    pub fn join(part: &'run Part) -> Result<(Self, String)> {
        let mut client = farline_workers::connect(part.cluster)?;
        eprintln!("waiting for part 0");
        let started = Instant::now();
        while started.elapsed() < PATIENCE {
            for (room, run) in Room::all(part, &mut client)? {
                // An error here means that the table has been dropped, or has no such seat.
                if room.try_seat(&mut client, part.number).unwrap_or(false) {
                    return Ok((Self::sit(part, client, room)?, run));
                }
            }
            thread::sleep(BEAT_PERIOD);
        }
        bail!("found no part 0 with the seed {} and room for part {}", part.settings.seed, part.number)
    }

    fn sit(part: &'run Part, client: Client, room: Room) -> Result<Self> {
        let (beating, stopped) = mpsc::channel();
        let (mut beater, header, beats) =
            (farline_workers::connect(part.cluster)?, header(part.number), room.beats);
        thread::spawn(move || {
            while stopped.try_recv() == Err(TryRecvError::Empty) {
                let mut update = Update::new();
                update.add(header, beats, 1);
                // The next beat makes up for one that fails.
                let _ = beater.update(update);
                beater.poll(BEAT_PERIOD);
            }
        });
        let seat = Some(Seat { client, room, _beating: beating });
        Ok(Self { part, seat, step: 0, parts: (0..part.settings.parts).collect() })
    }

    /// Waits until every living part has come this far. Part 0 gets all their messages, in order;
    /// the others get `None` and do not wait.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, message: T) -> Result<Option<Vec<T>>> {
        self.step += 1;
        if self.part.number != 0 {
            self.post(&message)?;
            return Ok(None);
        }
        let mut messages = vec![message];
        for (other, message) in self.await_messages(&self.parts.clone()[1..])? {
            match message {
                Some(message) => messages.push(message),
                None => {
                    eprintln!("part {other} has gone silent; the run goes on without it");
                    self.parts.retain(|&part| part != other);
                }
            }
        }
        Ok(Some(messages))
    }

    /// Waits until every living part has come this far, and gives each of them all the messages.
    pub fn exchange<T: Serialize + DeserializeOwned>(&mut self, message: T) -> Result<Vec<T>> {
        if let Some(messages) = self.gather(message)? {
            self.post(&(self.parts.clone(), &messages))?;
            return Ok(messages);
        }
        let (_, answer) = self.await_messages(&[0])?.remove(0);
        let messages;
        (self.parts, messages) = answer.context("part 0 has gone silent")?;
        ensure!(
            self.parts.contains(&self.part.number),
            "this part was silent for so long that it was left out"
        );
        Ok(messages)
    }

    /// Says that this part's silence from now on is no loss, since the next run may have the same seed.
    pub fn leave(mut self) {
        let Some(Seat { client, room, .. }) = &mut self.seat else { return };
        let mut update = Update::new();
        update.set(header(self.part.number), room.taken, LEFT);
        // Part 0 may have dropped the table already.
        let _ = client.update(update);
    }

    fn post(&mut self, message: &impl Serialize) -> Result<()> {
        let Some(Seat { client, room, .. }) = &mut self.seat else { return Ok(()) };
        let mut bytes = postcard::to_stdvec(message)?;
        let (seat, length) = (self.part.number, bytes.len());
        ensure!(
            length <= CHUNKS as usize * CHUNK_BYTES,
            "a message of {length} bytes is too long for the other parts"
        );
        bytes.resize(length.next_multiple_of(CHUNK_BYTES), 0);
        for (record, chunk) in chunks(seat, length).into_iter().zip(bytes.chunks(CHUNK_BYTES)) {
            self.part.retry(|| {
                let mut update = Update::new();
                update.set(record, room.chunk, chunk);
                client.update(update).map(drop)
            })?;
        }
        self.part.retry(|| {
            let mut update = Update::new();
            update.set(header(seat), room.step, self.step).set(header(seat), room.length, length as u64);
            client.update(update).map(drop)
        })?;
        // A client frees its locks only while it is polled, and this one is about to be left alone.
        client.poll(LOOK_PERIOD);
        Ok(())
    }

    /// Each of these parts' messages for this step, in order, or `None` for one that has died.
    fn await_messages<T: DeserializeOwned>(&mut self, parts: &[usize]) -> Result<Vec<(usize, Option<T>)>> {
        let Some(Seat { client, room, .. }) = &mut self.seat else { return Ok(Vec::new()) };
        let mut messages = Vec::new();
        // Silence is counted in looks, so that time in which the store was stalled is left out.
        let mut awaited: Vec<_> = parts.iter().map(|&part| (part, 0, Duration::ZERO)).collect();
        while !awaited.is_empty() {
            client.poll(LOOK_PERIOD);
            let ids: Vec<u64> = awaited.iter().map(|&(part, ..)| header(part)).collect();
            let headers = self.part.retry(|| client.read(&room.table, &ids))?;
            for (index, (part, beats_before, silence)) in std::mem::take(&mut awaited).into_iter().enumerate()
            {
                let beats = headers.get(index, room.beats);
                if headers.get(index, room.step) >= self.step {
                    let length = headers.get(index, room.length) as usize;
                    let chunks = self.part.retry(|| client.read(&room.table, &chunks(part, length)))?;
                    let bytes = (0..chunks.len()).flat_map(|index| chunks.get(index, room.chunk));
                    let message = postcard::from_bytes(&bytes.copied().collect::<Vec<u8>>());
                    messages.push((
                        part,
                        Some(message.with_context(|| format!("cannot understand part {part}"))?),
                    ));
                } else if silence >= if beats == 0 { PATIENCE } else { SILENCE } {
                    messages.push((part, None));
                } else {
                    let silence = if beats == beats_before { silence + LOOK_PERIOD } else { Duration::ZERO };
                    awaited.push((part, beats, silence));
                }
            }
        }
        messages.sort_by_key(|&(part, _)| part);
        Ok(messages)
    }
}
