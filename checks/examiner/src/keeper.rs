//! The keeper grows and renames the tables, and reads many pages at once: at snapshots, and just when a stopped writer's
//! updates are due. The last read of all is made here too.

use crate::model::{FIELDS, RECORDS};
use crate::record::{Event, MILLISECOND, Recorder, Time, now};
use crate::store::{AHEAD, NAMES, SHARE, Store, is_passing, word};
use farline::{Client, Error, Result, Snapshot};
use std::ops::Range;
use std::time::Duration;

struct Keeper<'a> {
    client: &'a mut Client,
    recorder: &'a mut Recorder,
    store: Store,
    /// With the time in which it was taken.
    pinned: Option<(Snapshot, Range<Time>)>,
    reviewed: u64,
}

impl<'a> Keeper<'a> {
    fn new(client: &'a mut Client, recorder: &'a mut Recorder) -> Result<Keeper<'a>> {
        let store = Store::open(client)?;
        Ok(Keeper { client, recorder, reviewed: store.page_at(now()), store, pinned: None })
    }

    /// The pages that came into use so many milliseconds before a time, as far as the tables have them.
    fn pages(&self, time: Time, ago_ms: Range<u64>) -> Range<u64> {
        let page = |ago| self.store.page_at(time - ago * MILLISECOND).min(self.page_count());
        page(ago_ms.end)..page(ago_ms.start)
    }

    fn page_count(&self) -> u64 {
        self.store.tables.iter().map(|table| table.record_count() / SHARE).min().unwrap_or(0)
    }

    /// Returns what the hot record had, as its tickets and its plain count.
    fn read(&mut self, pages: Range<u64>, at: Option<(Snapshot, Range<Time>)>) -> Result<[u64; 2]> {
        let (store, began) = (&self.store, now());
        let of_page = |page| (0..RECORDS as u8).map(move |record| store.record(page, record));
        let ids = [store.hot].into_iter().chain(pages.clone().flat_map(of_page));
        let (found, span) = match at {
            Some((snapshot, span)) => (self.client.read_at(snapshot, ids)?, span),
            None => (self.client.read_set(ids)?, began..now()),
        };
        let hot = [store.tickets, store.locked].map(|field| word(found.get(0, field).iter().copied()));
        for (page, first) in pages.zip((1..).step_by(RECORDS)) {
            let sight = store.sight(&found, first, (0..RECORDS as u8).collect(), all_fields());
            self.recorder.note(&Event::Saw { page, span: span.clone(), sight, tickets: Some(hot[0]) });
        }
        Ok(hot)
    }

    /// Reads one table's part of the pages that are changing.
    fn read_range(&mut self, table: usize) -> Result<()> {
        let (began, pages) = (now(), self.pages(now(), 0..60));
        let found =
            self.client.read_range(&self.store.tables[table], pages.start * SHARE..pages.end * SHARE)?;
        let span = began..now();
        for (page, first) in pages.zip((0..).step_by(SHARE as usize)) {
            let records = (0..RECORDS as u8).filter(|&record| Store::table_of(record) == table);
            let sight = self.store.sight(&found, first, records.collect(), all_fields());
            self.recorder.note(&Event::Saw { page, span: span.clone(), sight, tickets: None });
        }
        Ok(())
    }

    fn grow(&mut self) -> Result<()> {
        let pages = self.store.page_at(now() + AHEAD);
        for table in &mut self.store.tables {
            *table = self.client.grow_table(table, pages * SHARE)?;
        }
        self.recorder.note(&Event::Grown { time: now(), pages });
        Ok(())
    }

    fn rename(&mut self, table: usize) -> Result<()> {
        let name = format!("{}-{}", NAMES[table], now());
        let renamed = self.client.rename_table(&self.store.tables[table], &name);
        let mut names: Vec<_> = self.client.tables()?.iter().map(|table| table.name().to_owned()).collect();
        names.retain(|name| name.starts_with(NAMES[table]));
        let is_sure = !renamed.as_ref().is_err_and(Error::may_have_happened);
        if names.len() != 1 || is_sure && renamed.is_ok() != (names[0] == name) {
            let error = renamed.as_ref().err();
            self.recorder
                .note(&Event::Wrong(format!("renaming to {name} gave {error:?}, and left {names:?}")));
        }
        renamed.map(drop)
    }

    fn take_turn(&mut self, turn: usize) -> Result<()> {
        if self.page_count() < self.store.page_at(now() + AHEAD / 2) {
            self.grow()?;
        }
        let due = self.reviewed.max(self.pages(now(), 2300..2300).end);
        self.read(self.reviewed..due, None)?;
        self.reviewed = due;
        match (turn % 40, self.pinned.clone()) {
            (0, _) => {
                let began = now();
                self.pinned = Some((self.client.snapshot()?, began..now()));
                Ok(())
            }
            // These pages include some that the tables did not have at the snapshot.
            (10 | 39, Some((snapshot, span))) => {
                self.read(self.pages(span.end + 200 * MILLISECOND, 0..500), Some((snapshot, span.clone())))?;
                self.read(self.page_count() - 1..self.page_count(), Some((snapshot, span))).map(drop)
            }
            (20, _) => self.rename(turn / 40 % NAMES.len()),
            _ => self.read_range(turn % NAMES.len()),
        }
    }
}

fn all_fields() -> Vec<u8> {
    (0..FIELDS.len() as u8).collect()
}

pub fn run(client: &mut Client, recorder: &mut Recorder, is_over: impl Fn() -> bool) -> Result<()> {
    let mut keeper = Keeper::new(client, recorder)?;
    for turn in (0..).take_while(|_| !is_over()) {
        match keeper.take_turn(turn) {
            Err(error) if is_passing(&error) || matches!(error, Error::SnapshotTooOld) => {}
            result => result?,
        }
        keeper.recorder.flush()?;
        std::thread::sleep(Duration::from_millis(80));
    }
    Ok(())
}

pub fn read_all(client: &mut Client, recorder: &mut Recorder) -> Result<()> {
    let mut keeper = Keeper::new(client, recorder)?;
    let [tickets, locked] = keeper.read(0..keeper.page_count(), None)?;
    recorder.note(&Event::HotTotals { tickets, locked });
    Ok(())
}
