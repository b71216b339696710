//! The workload and its record, kept in *pages* so that a long run needs no more memory than a short one.
//!
//! A page is a range of fresh records that is used for a second. No operation touches two pages, so if
//! each page's history has a serial order that respects real time, the whole has one too. When a page's
//! operations are over it is read whole, its history is checked and dropped, and only a digest is kept.
//! It is read again now and then, and at the end, and must never change.

use crate::Settings;
use crate::worker::{Answer, CELLS_PER_RECORD, Ending, Job, Task, is_counter, schema};
use anyhow::Result;
use farline::{Client, Table};
use farline_history::{Cell, Condition, History, Reply, Request};
use farline_protocol::Time;
use fastrand::Rng;
use foldhash::quality::FixedState;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

const PAGE_LASTS: Duration = Duration::from_secs(1);
/// Pages beyond the run's duration, for its last burst.
const SPARE_PAGES: u64 = 200;
/// Records that are loaded at the start and only read, so that a rebuild takes some time.
const BALLAST_RECORDS: u64 = 200_000;
/// The heat moves on to the next record after so many operations, before its cells are full.
const OPERATIONS_PER_HOT_RECORD: usize = 100;

/// Which operation of which page a job is, and what follows its answer.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Plain(u64, usize),
    /// An update follows, on condition that what it saw still holds.
    Transact(u64, usize),
    /// The last read of a page.
    Close(u64, usize),
    /// A read of a closed page.
    Recheck(u64),
}

#[derive(Debug)]
struct Entry {
    client: usize,
    started: Time,
    request: Request,
    records: Vec<u32>,
    ending: Option<(Time, Reply)>,
}

#[derive(Debug)]
struct Page {
    /// It takes new operations until then.
    open_until: Time,
    in_flight: usize,
    /// For each cell, how many of its bits have been given out.
    bits_used: Vec<u8>,
    entries: Vec<Entry>,
    stops: Vec<(usize, Range<Time>)>,
}

#[derive(Debug)]
pub struct Pages {
    random: Rng,
    records_per_page: u32,
    /// Those that have yet to be used.
    fresh: Range<u64>,
    next_turn: Time,
    open: BTreeMap<u64, Page>,
    digests: Vec<(u64, u64)>,
    /// Once the run is ending: the closed pages that have yet to be read for the last time.
    unaudited: Option<Vec<u64>>,
    pub checked: u64,
}

fn digest(cells: &[u64]) -> u64 {
    FixedState::default().hash_one(cells)
}

impl Pages {
    pub fn create(client: &mut Client, settings: &Settings, mut random: Rng) -> Result<(Table, Pages)> {
        let records_per_page = (settings.operations_per_s / OPERATIONS_PER_HOT_RECORD as u32).max(64);
        let page_records = u64::from(records_per_page);
        let first = BALLAST_RECORDS / page_records;
        let fresh = first..first + settings.duration.as_secs() + SPARE_PAGES;
        let name = format!("chaos-{:x}", fastrand::u64(..));
        let table = client.create_table(&name, &schema(), fresh.end * page_records)?;
        let page_cells = (records_per_page * CELLS_PER_RECORD) as usize;
        let ballast: Vec<_> = (0..first as usize * page_cells).map(|_| random.u64(..)).collect();
        client.load(&table, 0, &ballast.iter().flat_map(|cell| cell.to_le_bytes()).collect::<Vec<_>>())?;
        let digests = (0..).zip(ballast.chunks(page_cells).map(digest)).collect();
        Ok((table, Pages::new(random, records_per_page, fresh, digests)))
    }

    fn new(random: Rng, records_per_page: u32, fresh: Range<u64>, digests: Vec<(u64, u64)>) -> Pages {
        let (next_turn, open, unaudited, checked) = Default::default();
        Pages { random, records_per_page, fresh, next_turn, open, digests, unaudited, checked }
    }

    /// From now on, jobs only close pages and read each closed one once more.
    pub fn wind_down(&mut self) {
        self.unaudited = Some(self.digests.iter().map(|&(page, _)| page).collect());
    }

    pub fn are_audited(&self) -> bool {
        self.open.is_empty() && self.unaudited.as_ref().is_some_and(Vec::is_empty)
    }

    /// Keeps the open pages in use until `until`, so that others see what a stopped worker left in them
    /// and want its locks. Its updates must have shown by `during.start` and two seconds.
    pub fn stop(&mut self, client: usize, during: Range<Time>, until: Time) {
        for page in self.open.values_mut() {
            page.stops.push((client, during.clone()));
            page.open_until = page.open_until.max(until);
        }
    }

    pub fn next_job(&mut self, client: usize, now: Time) -> Option<(Purpose, Job)> {
        let whole = || (0..self.records_per_page).collect();
        if let Some((&number, _)) =
            self.open.iter().find(|(_, page)| page.open_until < now && page.in_flight == 0)
        {
            return Some(self.enter(Purpose::Close, number, client, now, Task::Read(whole())));
        }
        let recheck = match &mut self.unaudited {
            Some(pages) => Some(pages.pop()?),
            None if self.random.u16(..500) == 0 => self.random.choice(&self.digests).map(|&(page, _)| page),
            None => None,
        };
        if let Some(number) = recheck {
            return Some((Purpose::Recheck(number), self.job(number, Task::Read(whole()))));
        }
        let number = self.choose_page(now)?;
        let records: Vec<_> = (0..self.random.u8(1..=6)).map(|_| self.choose_record(number)).collect();
        let (purpose, mut job) = match self.random.u8(..8) {
            0..3 => self.enter(Purpose::Plain, number, client, now, Task::Read(records)),
            3..6 => self.enter(Purpose::Transact, number, client, now, Task::Read(records)),
            kind => {
                let cells = self.choose_cells(&records[..records.len().min(2)], kind == 6);
                let task = Task::Update { conditions: Vec::new(), additions: self.take_bits(number, cells) };
                self.enter(Purpose::Plain, number, client, now, task)
            }
        };
        job.impatience = (self.random.u8(..16) == 0).then(|| Duration::from_millis(self.random.u64(1..1000)));
        Some((purpose, job))
    }

    /// For a worker that is cut off: a read that the node beside it might answer alone, from an old state.
    pub fn next_glance(&mut self, client: usize, now: Time) -> Option<(Purpose, Job)> {
        let number = self.choose_page(now)?;
        let task = Task::Read(vec![self.choose_record(number)]);
        let (purpose, job) = self.enter(Purpose::Plain, number, client, now, task);
        Some((purpose, Job { impatience: Some(Duration::from_millis(50)), ..job }))
    }

    fn choose_page(&mut self, now: Time) -> Option<u64> {
        if now >= self.next_turn {
            self.next_turn = now + PAGE_LASTS;
            let bits_used = vec![0; (self.records_per_page * CELLS_PER_RECORD) as usize];
            let (open_until, in_flight, entries, stops) = (self.next_turn, 0, Vec::new(), Vec::new());
            self.open.insert(self.fresh.next()?, Page { open_until, in_flight, bits_used, entries, stops });
        }
        let mut usable =
            self.open.iter().filter(|(_, page)| now <= page.open_until).map(|(&number, _)| number);
        if self.random.u8(..8) == 0 {
            self.random.choice(usable.collect::<Vec<_>>())
        } else {
            usable.next_back()
        }
    }

    fn choose_record(&mut self, number: u64) -> u32 {
        let hottest = (self.open[&number].entries.len() / OPERATIONS_PER_HOT_RECORD) as u32;
        let spread = if self.random.u8(..3) == 0 { 3 } else { self.records_per_page };
        (hottest + self.random.u32(..spread)) % self.records_per_page
    }

    /// A cell in each line of each record, so that a torn record shows. Counters alone take no lock.
    fn choose_cells(&mut self, records: &[u32], counters_only: bool) -> Vec<Cell> {
        let lines =
            records.iter().flat_map(|record| [0, 1].map(|line| (2 * record + line) * CELLS_PER_RECORD / 2));
        let in_line = |first| {
            let cells = (first..first + CELLS_PER_RECORD / 2).map(Cell);
            self.random.choice(cells.filter(|&cell| !counters_only || is_counter(cell)).collect::<Vec<_>>())
        };
        lines.filter_map(in_line).collect()
    }

    fn take_bits(&mut self, number: u64, cells: Vec<Cell>) -> Vec<(Cell, u64)> {
        let page = self.page(number);
        let take = |cell: Cell| {
            let used = &mut page.bits_used[cell.0 as usize];
            let bit = 1u64.checked_shl((*used).into())?;
            *used += 1;
            Some((cell, bit))
        };
        cells.into_iter().filter_map(take).collect()
    }

    fn page(&mut self, number: u64) -> &mut Page {
        self.open.get_mut(&number).expect("a page stays open while it has operations in flight")
    }

    fn job(&self, number: u64, task: Task) -> Job {
        Job { first_id: number * u64::from(self.records_per_page), impatience: None, task }
    }

    fn enter(
        &mut self,
        purpose: fn(u64, usize) -> Purpose,
        number: u64,
        client: usize,
        now: Time,
        task: Task,
    ) -> (Purpose, Job) {
        let (request, records) = match task.clone() {
            Task::Read(records) => (Request::Read, records),
            Task::Update { conditions, additions } => (Request::Update { conditions, additions }, Vec::new()),
        };
        let page = self.page(number);
        page.in_flight += 1;
        page.entries.push(Entry { client, started: now, request, records, ending: None });
        (purpose(number, page.entries.len() - 1), self.job(number, task))
    }

    /// The job's worker has died, so its answer will never be known.
    pub fn abandon(&mut self, purpose: Purpose) {
        match purpose {
            Purpose::Plain(page, _) | Purpose::Transact(page, _) | Purpose::Close(page, _) => {
                self.page(page).in_flight -= 1
            }
            Purpose::Recheck(page) => self.unaudited.iter_mut().for_each(|pages| pages.push(page)),
        }
    }

    /// Records an answer. Returns the job that follows it, or the promise that it breaks.
    pub fn end(&mut self, purpose: Purpose, ending: Ending) -> Result<Option<(Purpose, Job)>, String> {
        let (number, index) = match (purpose, &ending.answer) {
            (_, Answer::Failed(error)) => return Err(format!("an operation failed: {error}")),
            (Purpose::Recheck(number), Answer::Saw(cells)) => {
                let is_same = self.digests.contains(&(number, digest(cells)));
                return is_same.then_some(None).ok_or_else(|| {
                    format!(
                        "page {number} has changed since it closed: something was lost, or was written late"
                    )
                });
            }
            (Purpose::Recheck(_), _) => {
                self.abandon(purpose);
                return Ok(None);
            }
            (
                Purpose::Plain(page, index) | Purpose::Transact(page, index) | Purpose::Close(page, index),
                _,
            ) => (page, index),
        };
        let page = self.page(number);
        let entry = &mut page.entries[index];
        let cells = entry
            .records
            .iter()
            .flat_map(|record| record * CELLS_PER_RECORD..(record + 1) * CELLS_PER_RECORD);
        let reply = match &ending.answer {
            Answer::Saw(values) => Reply::Saw(cells.map(Cell).zip(values.iter().copied()).collect()),
            Answer::Committed => Reply::Committed,
            &Answer::Refused(condition) => Reply::Refused(condition),
            Answer::Nothing | Answer::Failed(_) => Reply::Nothing,
        };
        (entry.started, entry.ending) = (ending.started, Some((ending.ended, reply.clone())));
        let client = entry.client;
        page.in_flight -= 1;
        // A worker's stop may have put the page back in use while it was being read for the last time.
        let is_last = index + 1 == page.entries.len();
        match (purpose, reply, &ending.answer) {
            (Purpose::Transact(..), Reply::Saw(seen), _) => {
                let task = self.update_after(number, seen);
                Ok(Some(self.enter(Purpose::Plain, number, client, ending.ended, task)))
            }
            (Purpose::Close(..), _, Answer::Saw(cells)) if is_last => {
                self.digests.push((number, digest(cells)));
                let page = self.open.remove(&number).expect("a page closes once");
                self.checked += page.entries.len() as u64;
                page.into_history().check().map(|()| None).map_err(|why| format!("in page {number}, {why}"))
            }
            _ => Ok(None),
        }
    }

    /// Like a move: it depends on a cell or two that were read, and changes those and some counters.
    fn update_after(&mut self, number: u64, mut seen: Vec<(Cell, u64)>) -> Task {
        seen.retain(|&(cell, _)| !is_counter(cell));
        let other = self.choose_record(number);
        let (mut conditions, mut cells) = (Vec::new(), self.choose_cells(&[other], true));
        for _ in 0..self.random.u8(1..=2) {
            let (cell, value) = seen[self.random.usize(..seen.len())];
            let condition = if self.random.u8(..4) == 0 { Condition::AtLeast } else { Condition::Equal };
            conditions.push(condition(cell, value));
            cells.extend((self.random.u8(..4) > 0).then_some(cell));
        }
        Task::Update { conditions, additions: self.take_bits(number, cells) }
    }
}

impl Page {
    /// Reports come in any order, and a history is told in the order in which things happened.
    fn into_history(mut self) -> History {
        let mut moments = Vec::new();
        for (index, entry) in self.entries.iter().enumerate() {
            moments.push((entry.started, false, index));
            moments.extend(entry.ending.as_ref().map(|&(ended, _)| (ended, true, index)));
        }
        moments.sort_unstable();
        let (mut history, mut ids) = (History::default(), vec![None; self.entries.len()]);
        for (time, _, index) in moments {
            let entry = &mut self.entries[index];
            match ids[index].map(|id| (id, entry.ending.take())) {
                Some((id, Some((_, reply)))) => history.end(id, time, reply),
                _ => ids[index] = Some(history.begin(entry.client, time, entry.request.clone())),
            }
        }
        self.stops.into_iter().for_each(|(client, during)| history.stop(client, during));
        history
    }
}
