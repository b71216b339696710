//! The applier: the only code that writes fields and stamps.
//!
//! It applies each cut in the order (writer, batch, position), the same on every node, so replicas
//! stay identical. `plan` gathers the cut's entries by record, so that each slot is written once (R3),
//! and `history` keeps the versions that it replaces.

mod history;
mod plan;

use super::{Effect, Post, Settings, Shared};
use crate::ids::{CutNumber, Incarnation, TableId};
use crate::layout::{self, BOARD, CUT, CUT_BYTES, INBOXES, INBOXES_BYTES, board};
use crate::ledger::{Cut, Event, Ledger};
use crate::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::table::Shape;
use crate::{Time, inbox, message, tags};
use farline_fabric::{Fault, LINE_BYTES, LINE_WORDS, Memory, Outbox, Region};
use history::History;
use plan::Plan;
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub const APPLIED: u8 = 1;

/// The pause before a request that failed is posted again.
pub const REPOST_INTERVAL: Duration = Duration::from_millis(10);
/// How many records ahead their slots are prefetched.
const PREFETCH_AHEAD: usize = 8;

/// A table's memory on this node.
#[derive(Debug)]
struct Store {
    shape: Shape,
    region: Arc<Region>,
    /// The latest state that is to stay readable for long.
    kept: Option<CutNumber>,
}

#[derive(Debug)]
pub struct Applier {
    pub ledger: Ledger,
    pub board: Arc<Region>,
    pub inboxes: Arc<Region>,
    memory: Memory,
    cuts: Arc<Region>,
    /// By rising table id.
    stores: Vec<Store>,
    history: History,
    /// The cut that is being applied, and how many of its records are done.
    applying: Option<(Cut, usize)>,
    plan: Plan,
    step_records: usize,
    slot: Vec<u64>,
    /// When to tell the sequencer how far this node is, if it may not know.
    tell_at: Option<Time>,
}

impl Applier {
    pub fn new(post: &Post, memory: Memory, settings: &Settings) -> io::Result<Applier> {
        let board = Arc::new(Region::new(board::BYTES)?);
        let (cuts, inboxes) =
            (Arc::new(Region::sparse(CUT_BYTES)?), Arc::new(Region::sparse(INBOXES_BYTES)?));
        memory.register_with_doorbell(BOARD, Arc::clone(&board));
        memory.register(CUT, Arc::clone(&cuts));
        memory.register(INBOXES, Arc::clone(&inboxes));
        let history = History::new(&memory, Arc::clone(&board), settings)?;
        memory.grant(post.map.member_key());
        memory.grant(post.map.reader_key());
        let mut ledger = Ledger::new(post.map.cluster);
        ledger.begin(post.map.epoch);
        Ok(Applier {
            ledger,
            board,
            inboxes,
            memory,
            cuts,
            stores: Vec::new(),
            history,
            applying: None,
            plan: Plan::default(),
            step_records: settings.apply_step_records,
            slot: Vec::new(),
            tell_at: None,
        })
    }

    pub fn answer(&mut self, shared: &Shared, result: Result<&[u64], Fault>) {
        if result.is_err() {
            self.tell_at.get_or_insert(shared.now + REPOST_INTERVAL);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, post: &Post, outbox: &mut Outbox) -> io::Result<()> {
        if self.applying.is_none()
            && let Some(cut) = self.next_cut()?
        {
            self.plan.make(&cut, &self.ledger, &self.inboxes, &self.stores);
            self.applying = Some((cut, 0));
        }
        if self.step(shared, post)? {
            self.tell_at = Some(shared.now);
        }
        if self.tell_at.take_if(|&mut moment| shared.is_due(moment)).is_some() {
            outbox
                .request(post.peer(post.map.sequencer()), post.map.member_key(), tags::tag(APPLIED, 0, 0))
                .write(BOARD, board::applied_by(post.me), &[self.ledger.cut.0])
                .flush(BOARD);
        }
        Ok(())
    }

    fn next_cut(&self) -> io::Result<Option<Cut>> {
        let [number, words, ..] = self.board.read_line(board::CUT_HEADING);
        if number != self.ledger.cut.next().0 || words > CUT_BYTES / 8 {
            return Ok(None);
        }
        let mut body = vec![0; words as usize];
        self.cuts.read(0, &mut body);
        message::decode(&body).map(Some).map_err(io::Error::other)
    }

    /// Applies some more of the cut, and returns whether that finished it. Going in steps keeps the
    /// node answering while a large cut is under way.
    fn step(&mut self, shared: &mut Shared, post: &Post) -> io::Result<bool> {
        let Some((cut, done)) = self.applying.take() else { return Ok(false) };
        let end = self.plan.records().len().min(done + self.step_records);
        (done..done + PREFETCH_AHEAD).for_each(|index| self.prefetch(index));
        for index in done..end {
            self.prefetch(index + PREFETCH_AHEAD);
            self.apply_record(post, cut.number, index);
        }
        self.history.touch_ahead(shared);
        if end < self.plan.records().len() {
            (self.applying, shared.wake) = (Some((cut, end)), shared.now);
            return Ok(false);
        }
        cut.advances.iter().for_each(|&advance| self.ledger.advance(advance));
        cut.events.iter().try_for_each(|event| self.apply_event(shared, post, cut.number, event))?;
        self.ledger.cut = cut.number;
        self.board.store(board::APPLIED, cut.number.0);
        Ok(true)
    }

    #[inline]
    fn prefetch(&self, index: usize) {
        if let Some(record) = self.plan.records().get(index) {
            let region = &self.stores[usize::from(record.store)].region;
            region.prefetch(record.offset);
            region.prefetch(record.offset + LINE_BYTES);
        }
    }

    #[inline]
    fn apply_record(&mut self, post: &Post, cut: CutNumber, index: usize) {
        let record = &self.plan.records()[index];
        let Store { shape, region, kept } = &self.stores[usize::from(record.store)];
        let is_primary = post.map.primary(record.shard) == post.me;
        let combiner = Lock::combiner(Incarnation::combiner(post.map.epoch));
        let free_lock = |word: &mut u64| {
            if is_primary && record.lock_holder == Some(Lock(*word).holder()) {
                *word = if Lock(*word).is_wanted() { combiner.0 } else { Lock::FREE.0 };
            }
        };
        if !record.has_edits() {
            return region.change_line(record.offset, |line| free_lock(&mut line[LOCK_WORD]));
        }
        let record_words = usize::from(shape.record_bytes).div_ceil(8);
        self.slot.resize(slot::words(record_words), 0);
        let slot = &mut self.slot[..];
        region.read(record.offset, slot);
        // Only the primary is read, so only it keeps older versions.
        if is_primary {
            let is_kept = kept.is_some_and(|kept| slot[STAMP_WORD] <= kept.0);
            self.history.save(slot, is_kept, cut);
        }
        self.plan
            .edits(record)
            .for_each(|edits| inbox::apply_edits(self.plan.bytes(), edits, record_words, slot));
        slot::set_stamp(slot, cut.0);
        // The line with the lock word goes last, so that the next holder finds the whole record.
        let (first, rest) = slot.split_first_chunk::<LINE_WORDS>().expect("a slot has a line");
        region.write(record.offset + LINE_BYTES, rest);
        region.change_line(record.offset, |line| {
            let lock = line[LOCK_WORD];
            *line = *first;
            line[LOCK_WORD] = lock;
            free_lock(&mut line[LOCK_WORD]);
        });
    }

    fn apply_event(
        &mut self,
        shared: &mut Shared,
        post: &Post,
        cut: CutNumber,
        event: &Event,
    ) -> io::Result<()> {
        match *event {
            Event::Join(_, writer) => self.memory.grant(post.map.writer_key(writer)),
            Event::Evict(seat) => self.memory.revoke(post.map.writer_key(self.ledger.seats[&seat].0)),
            Event::Create(ref entry) => {
                let (shape, region) = (entry.shape, Arc::new(Region::new(entry.shape.region_bytes())?));
                let touch = |shard| Effect::Touch(Arc::clone(&region), shape.shard_range(shard));
                shared.effects.extend(post.map.shards_of(post.me).map(touch));
                self.memory.register(layout::table_region(shape.table), Arc::clone(&region));
                self.stores.push(Store { shape, region, kept: None });
            }
            Event::Drop(table) => {
                self.memory.unregister(layout::table_region(table));
                let dropped = self.stores.extract_if(.., |store| store.shape.table == table);
                shared.effects.extend(dropped.map(|store| Effect::Release(store.region)));
            }
            Event::Keep(keep) => self
                .stores
                .iter_mut()
                .filter(|store| keep.covers(store.shape.table))
                .for_each(|store| store.kept = Some(cut)),
            Event::Decided(..) | Event::Forget(_) => {}
        }
        self.ledger.record(event);
        Ok(())
    }
}

fn find_store(stores: &[Store], table: TableId) -> Option<usize> {
    stores.binary_search_by_key(&table, |store| store.shape.table).ok()
}
