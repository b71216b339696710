//! Barriers and all-to-all messages among a fixed set of processes, through the store alone.
//!
//! Each member writes only its own records, so no two contend. It has two of everything and uses
//! them in turn: nobody can be two meetings ahead, so what it overwrites has been read by all.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use farline::{Client, Field, Schema, Table, Type, Update};
use serde::Serialize;
use serde::de::DeserializeOwned;

const PAGE_BYTES: usize = 1024;
/// A stream starts with the start and end of each member's message, in eight bytes each.
const ENTRY_BYTES: usize = 16;

/// Asked whenever a member waits; an error ends the wait.
pub type Check<'a> = &'a dyn Fn() -> Result<()>;

/// One member's side of a group. All members must make the same calls in the same order.
pub struct Group<'a> {
    pub client: Client,
    pub rank: usize,
    pub size: usize,
    check: Check<'a>,
    meetings: u64,
    seats: Table,
    meeting: Field<u64>,
    word: Field<u64>,
    mail: Table,
    window_pages: usize,
    /// Kept from one exchange to the next, since fresh memory is slow.
    stream: Vec<u8>,
}

impl<'a> Group<'a> {
    /// Creates the tables of a group whose members send about `window_bytes` at a time.
    pub fn create(client: &mut Client, name: &str, size: usize, window_bytes: usize) -> Result<()> {
        let window_pages = (window_bytes + size * ENTRY_BYTES).div_ceil(PAGE_BYTES);
        let pages = Schema::new().plain("page", Type::Bytes(PAGE_BYTES as _));
        client.create_table(&format!("{name}-mail"), &pages, (2 * size * window_pages) as u64)?;
        let seats = Schema::new().plain("meeting", Type::U64).plain("word", Type::U64);
        client.create_table(&format!("{name}-seats"), &seats, 2 * size as u64)?;
        Ok(())
    }

    /// Whether [`Group::create`] has finished.
    pub fn exists(client: &mut Client, name: &str) -> Result<bool> {
        Ok(client.tables()?.iter().any(|table| table.name() == format!("{name}-seats")))
    }

    pub fn join(mut client: Client, name: &str, rank: usize, check: Check<'a>) -> Result<Self> {
        let seats = client.open_table(&format!("{name}-seats"))?;
        let mail = client.open_table(&format!("{name}-mail"))?;
        Ok(Self {
            client,
            rank,
            size: seats.record_count() as usize / 2,
            check,
            meetings: 0,
            meeting: seats.field("meeting")?,
            word: seats.field("word")?,
            window_pages: (mail.record_count() / seats.record_count()) as usize,
            stream: Vec::new(),
            seats,
            mail,
        })
    }

    /// Waits for every member.
    pub fn barrier(&mut self) -> Result<()> {
        self.meet(0).map(drop)
    }

    /// Waits for every member, and returns the word that each brought.
    pub fn meet(&mut self, word: u64) -> Result<Vec<u64>> {
        let first_seat = self.meetings as usize % 2 * self.size;
        self.meetings += 1;
        let seat = |member: usize| (first_seat + member) as u64;
        let mut update = Update::new();
        update.set(seat(self.rank), self.meeting, self.meetings).set(seat(self.rank), self.word, word);
        let _unconditional = self.client.update(update)?;

        let started = Instant::now();
        let mut words = vec![word; self.size];
        let mut absent: Vec<usize> = (self.rank + 1..self.size).chain(0..self.rank).collect();
        let mut asked_count = absent.len();
        while !absent.is_empty() {
            (self.check)()?;
            let asked = &absent[..asked_count];
            let records =
                self.client.read_set(asked.iter().map(|&member| self.seats.record(seat(member))))?;
            let mut indices = 0..asked_count;
            let before = absent.len();
            absent.retain(|&member| {
                let Some(index) = indices.next() else { return true };
                words[member] = records.get(index, self.word);
                records.get(index, self.meeting) != self.meetings
            });
            // To ask after all is a message to every node, so it waits for one and then looks round.
            if asked_count == 1 && absent.len() < before {
                asked_count = absent.len();
            } else if !absent.is_empty() {
                asked_count = 1;
                // Waiting a share of the time so far keeps short waits short and long ones cheap.
                self.client.poll(
                    (started.elapsed() / 16).clamp(Duration::from_micros(200), Duration::from_millis(20)),
                );
            }
        }
        Ok(words)
    }

    /// Returns the value that each member brought.
    pub fn gather<T: Clone + Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        self.exchange(vec![value; self.size])
    }

    /// Sends a message to each member, and returns the message from each.
    pub fn exchange<T: Serialize + DeserializeOwned>(&mut self, messages: Vec<T>) -> Result<Vec<T>> {
        let encode = |message: T| postcard::to_stdvec(&message);
        let outgoing: Vec<_> = messages.into_iter().map(encode).collect::<Result<_, _>>()?;
        let mut received = vec![Vec::new(); self.size];
        self.exchange_bytes(&outgoing, &mut received)?;
        let decode = |(sender, bytes): (usize, Vec<u8>)| {
            postcard::from_bytes(&bytes).with_context(|| format!("bad message from member {sender}"))
        };
        received.into_iter().enumerate().map(decode).collect()
    }

    /// How much a member can send in all, for an exchange to take one window.
    pub fn window_room_bytes(&self) -> usize {
        self.window_pages * PAGE_BYTES - self.size * ENTRY_BYTES
    }

    /// Sends bytes to each member, and appends those from each to `received`. They may be any
    /// number: they form one stream, which passes through the store a window at a time.
    pub fn exchange_bytes(&mut self, outgoing: &[Vec<u8>], received: &mut [Vec<u8>]) -> Result<()> {
        assert_eq!(outgoing.len(), self.size);
        received[self.rank].extend_from_slice(&outgoing[self.rank]);
        if self.size == 1 {
            return Ok(());
        }
        let mut stream = std::mem::take(&mut self.stream);
        stream.clear();
        stream.resize(self.size * ENTRY_BYTES, 0);
        // Each starts with its own neighbour, so that every window has something for everybody.
        for receiver in (self.rank + 1..self.size).chain(0..self.rank) {
            let start = stream.len() as u64;
            stream.extend_from_slice(&outgoing[receiver]);
            let entry = [start.to_le_bytes(), (stream.len() as u64).to_le_bytes()];
            stream[receiver * ENTRY_BYTES..][..ENTRY_BYTES].copy_from_slice(entry.as_flattened());
        }
        stream.resize(stream.len().next_multiple_of(PAGE_BYTES), 0);
        self.swap_streams(&stream, received)?;
        self.stream = stream;
        Ok(())
    }

    /// Publishes this member's stream, and collects its piece of every other.
    fn swap_streams(&mut self, stream: &[u8], received: &mut [Vec<u8>]) -> Result<()> {
        let window_bytes = self.window_pages * PAGE_BYTES;
        let mut pieces = Vec::new();
        let (mut start, mut longest) = (0, 1);
        while start < longest {
            let first_window = self.meetings as usize % 2 * self.size;
            if let Some(bytes) = stream.chunks(window_bytes).nth(start / window_bytes) {
                self.client.load(
                    &self.mail,
                    ((first_window + self.rank) * self.window_pages) as u64,
                    bytes,
                )?;
            }
            longest = self.meet(stream.len() as u64)?.into_iter().max().unwrap_or(0) as usize;
            if start == 0 {
                let mut entries = vec![Vec::new(); self.size];
                let entry = self.rank * ENTRY_BYTES..(self.rank + 1) * ENTRY_BYTES;
                self.fetch(first_window, &vec![entry; self.size], &mut entries)?;
                let word = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().expect("eight bytes")) as usize;
                pieces = entries.iter().map(|entry| word(&entry[..8])..word(&entry[8..])).collect();
            }
            let within = |offset: usize| offset.saturating_sub(start).min(window_bytes);
            let ranges: Vec<_> = pieces.iter().map(|piece| within(piece.start)..within(piece.end)).collect();
            self.fetch(first_window, &ranges, received)?;
            start += window_bytes;
        }
        Ok(())
    }

    /// Appends a range of each member's window to that member's buffer.
    fn fetch(&mut self, first_window: usize, ranges: &[Range<usize>], buffers: &mut [Vec<u8>]) -> Result<()> {
        let wanted = ranges.iter().enumerate().filter(|(_, range)| !range.is_empty());
        let pages: Vec<(usize, usize)> = wanted
            .flat_map(|(member, range)| {
                (range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)).map(move |page| (member, page))
            })
            .collect();
        let id =
            |&(member, page): &(usize, usize)| ((first_window + member) * self.window_pages + page) as u64;
        let records = self.client.read_set(pages.iter().map(|page| self.mail.record(id(page))))?;
        for (index, &(member, page)) in pages.iter().enumerate() {
            let within = |offset: usize| offset.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES);
            let range = &ranges[member];
            buffers[member].extend_from_slice(&records.bytes(index)[within(range.start)..within(range.end)]);
        }
        Ok(())
    }
}
