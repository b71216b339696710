//! A worker keeps many reads and updates in flight, also on the same records, and records all that it sends and gets.

use crate::draw;
use crate::model::{FIELDS, RECORDS, Sight};
use crate::record::{Answer, Event, Heat, Intent, MILLISECOND, Recorder, SECOND, Time, now};
use crate::sending;
use crate::store::{Store, field_name, is_passing, word};
use anyhow::{Context, Result};
use farline::{Client, Completion, Error, Outcome, Receipt, Records, Untyped, UpdateId};
use fastrand::Rng;
use foldhash::HashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

const WINDOW: usize = 3000;
const PATIENCE: Duration = Duration::from_secs(30);
const SELECTIONS: [&[u8]; 3] = [&[11, 1, 4, 8], &[0, 5, 9], &[2, 3, 6, 7, 10]];

#[derive(clap::Args)]
pub struct Place {
    /// Which worker this is. No two that run at once may have the same, and the odd ones send columns
    worker: u64,
    /// How many there are
    workers: u64,
    /// The same for all
    seed: u64,
}

struct Reading {
    page: u64,
    began: Time,
    records: Vec<u8>,
    fields: Vec<u8>,
    /// For a read at the snapshot of an earlier one: when that was, and what it saw.
    earlier: Option<(Range<Time>, Sight)>,
}

struct Worker<'a> {
    client: &'a mut Client,
    recorder: &'a mut Recorder,
    store: Store,
    random: Rng,
    /// As many as this worker knows the tables to have.
    pages: u64,
    updates_sent: usize,
    reads_sent: u64,
    updates: HashMap<usize, (Heat, Vec<Receipt<Untyped>>)>,
    unknown: Vec<(usize, UpdateId)>,
    readings: HashMap<u64, Reading>,
    /// When to send which update of which page, or else a read of it.
    agenda: BinaryHeap<Reverse<(Time, u64, Option<u8>)>>,
    pages_of_updates: Vec<u64>,
}

pub fn run(
    client: &mut Client,
    recorder: &mut Recorder,
    place: &Place,
    is_over: impl Fn() -> bool,
) -> Result<()> {
    let store = Store::open(client)?;
    let mut next_page = store.page_at(now());
    let mut worker = Worker {
        client,
        recorder,
        store,
        random: Rng::with_seed(place.seed ^ next_page << 24 ^ place.worker << 56),
        pages: 0,
        updates_sent: 0,
        reads_sent: 0,
        updates: HashMap::default(),
        unknown: Vec::new(),
        readings: HashMap::default(),
        agenda: BinaryHeap::new(),
        pages_of_updates: Vec::new(),
    };
    let mut last_sent = now();
    while !is_over() || !worker.updates.is_empty() && now() < last_sent + 10 * SECOND {
        if !is_over() {
            last_sent = now();
            // What a pause has let pass is not made up for.
            let due = next_page.max(worker.store.page_at(last_sent - 100 * MILLISECOND));
            next_page = worker.store.page_at(last_sent);
            (due..next_page).for_each(|page| worker.plan(page, place));
            worker.send_what_is_due(place)?;
        }
        worker.client.poll(Duration::from_millis(1));
        worker.take_completions()?;
    }
    Ok(())
}

impl Worker<'_> {
    fn plan(&mut self, page: u64, place: &Place) {
        for number in draw::numbers(page, place.worker, place.workers) {
            for what in [Some(number), None].into_iter().take(self.random.usize(1..=2)) {
                self.agenda.push(Reverse((now() + draw::delay(page, &mut self.random), page, what)));
            }
        }
    }

    /// The handles are as old as the worker, and must reach all that the tables have grown to.
    fn reaches(&mut self, page: u64) -> Result<bool> {
        let (time, last) = (now(), Store::id(page, 1));
        for table in self.store.tables.iter().filter(|_| page >= self.pages) {
            match self.client.check_range(table, &(last..last + 1)) {
                Err(Error::Invalid(_)) => self.recorder.note(&Event::Beyond { time, page }),
                Err(error) if !is_passing(&error) => return Err(error.into()),
                Err(_) => {}
                Ok(()) => continue,
            }
            return Ok(false);
        }
        self.pages = self.pages.max(page + 1);
        Ok(true)
    }

    fn send_what_is_due(&mut self, place: &Place) -> Result<()> {
        let (time, mut by_form) = (now(), BTreeMap::<_, Vec<Intent>>::new());
        self.client.set_timeout(PATIENCE);
        while let Some(&Reverse((due, page, what))) = self.agenda.peek().filter(|next| next.0.0 <= time) {
            self.agenda.pop();
            if due + SECOND < now() || self.client.in_flight() > WINDOW || !self.reaches(page)? {
                continue;
            }
            match what {
                Some(number) => {
                    let intent = draw::intent(place.seed, page, number, &mut self.random);
                    by_form.entry(draw::form(page, number)).or_default().push(intent);
                }
                None => self.read(page)?,
            }
        }
        if by_form.is_empty() {
            return Ok(());
        }
        for intent in by_form.values().flatten() {
            self.recorder.note(&Event::Sending(now(), intent.clone()));
        }
        self.recorder.flush()?;
        if self.random.u8(..16) == 0 {
            self.client.set_timeout(Duration::from_millis([1, 10, 300][self.random.usize(..3)]));
        }
        let submit = if place.worker % 2 == 1 { sending::as_columns } else { sending::one_by_one };
        for intents in by_form.values() {
            let receipts = submit(self.client, &self.store, self.updates_sent as u64, intents)?;
            for (intent, receipts) in intents.iter().zip(receipts) {
                self.updates.insert(self.updates_sent, (intent.heat, receipts));
                self.pages_of_updates.push(intent.page);
                self.updates_sent += 1;
            }
        }
        self.recorder.note(&Event::Submitted(now()));
        Ok(self.recorder.flush()?)
    }

    fn read(&mut self, page: u64) -> Result<()> {
        let (began, tag) = (now(), self.reads_sent);
        let (mut records, mut fields): (Vec<_>, Vec<_>) =
            ((0..RECORDS as u8).collect(), (0..FIELDS.len() as u8).collect());
        self.random.shuffle(&mut records);
        if self.random.u8(..3) == 0 {
            let table = Store::table_of(records[0]);
            records.retain(|&record| Store::table_of(record) == table);
            fields = SELECTIONS[self.random.usize(..SELECTIONS.len())].into();
            let selected = self.store.tables[table].select(fields.iter().copied().map(field_name))?;
            let ids = records.iter().map(|&record| Store::id(page, record));
            self.client.submit_read_fields(tag, &selected, None, ids)?;
        } else {
            records.truncate(self.random.usize(1..2 * RECORDS));
            let ids = records.iter().map(|&record| self.store.record(page, record));
            self.client.submit_read(tag, ids.clone().chain(self.random.bool().then_some(self.store.hot)))?;
            self.client.reserve(ids.take(usize::from(self.random.u8(..8) == 0)))?;
        }
        self.await_read(Reading { page, began, records, fields, earlier: None });
        Ok(())
    }

    fn await_read(&mut self, reading: Reading) {
        self.readings.insert(self.reads_sent, reading);
        self.reads_sent += 1;
    }

    fn take_completions(&mut self) -> Result<()> {
        self.client.set_timeout(PATIENCE);
        while let Some(completion) = self.client.next_completion() {
            match completion {
                Completion::Read { tag, result } => {
                    let reading = self.readings.remove(&tag).context("a read has ended twice")?;
                    match result {
                        Err(Error::SnapshotTooOld) if reading.earlier.is_some() => {}
                        Err(Error::TimedOut(_)) => {}
                        result => self.end_read(reading, &result?)?,
                    }
                }
                Completion::Update { tag, result } => match result {
                    Err(Error::Unknown { update: Some(id), .. }) => self.unknown.push((tag as usize, id)),
                    Err(Error::TimedOut(_) | Error::Paused | Error::Stopping) => {
                        self.end_update(tag as usize, None)?
                    }
                    result => self.end_update(tag as usize, Some(result?))?,
                },
            }
        }
        self.client.set_timeout(Duration::ZERO);
        for (update, id) in std::mem::take(&mut self.unknown) {
            match self.client.outcome(id) {
                Ok(outcome) => self.end_update(update, outcome)?,
                Err(_) => self.unknown.push((update, id)),
            }
        }
        Ok(())
    }

    fn end_read(
        &mut self,
        Reading { page, began, records, fields, earlier }: Reading,
        found: &Records,
    ) -> Result<()> {
        let (mut span, count) = (began..now(), records.len());
        let tickets =
            (found.len() > count).then(|| word(found.get(count, self.store.tickets).iter().copied()));
        let mut sight = self.store.sight(found, 0, records, fields);
        if let Some((then, first)) = earlier {
            span = then;
            sight.records.extend(first.records);
            sight.values.extend(first.values);
        }
        let rest: Vec<_> = (0..RECORDS as u8).filter(|record| !sight.records.contains(record)).collect();
        if !rest.is_empty() && self.random.u8(..4) == 0 {
            let ids = rest.iter().map(|&record| self.store.record(page, record));
            self.client.submit_read_at(self.reads_sent, found.snapshot(), ids)?;
            let (fields, earlier) = (sight.fields.clone(), Some((span.clone(), sight.clone())));
            self.await_read(Reading { page, began, records: rest, fields, earlier });
        }
        self.recorder.note(&Event::Saw { page, span, sight, tickets });
        Ok(())
    }

    fn end_update(&mut self, update: usize, outcome: Option<Outcome>) -> Result<()> {
        let (heat, receipts) = self.updates.remove(&update).context("an update has ended twice")?;
        let mut fetched: Vec<_> = receipts.iter().filter_map(Receipt::bytes).map(word).collect();
        if fetched.len() != receipts.len() * usize::from(outcome == Some(Outcome::Committed)) {
            let (filled, all) = (fetched.len(), receipts.len());
            self.recorder
                .note(&Event::Wrong(format!("{filled} of {all} receipts are filled after {outcome:?}")));
        }
        let answer = match outcome {
            Some(Outcome::Committed) => {
                Answer::Committed { ticket: fetched.pop_if(|_| heat != Heat::None), fetched }
            }
            Some(Outcome::Refused { condition }) => Answer::Refused(condition),
            None => Answer::Nothing,
        };
        self.recorder.note(&Event::Ended { update, time: now(), answer });
        if self.random.u8(..3) == 0 {
            self.agenda.push(Reverse((now(), self.pages_of_updates[update], None)));
        }
        Ok(())
    }
}
