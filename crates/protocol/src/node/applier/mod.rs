//! The applier: the only code that writes fields and stamps.
//!
//! It applies each cut in the order (writer, batch, position), the same on every node, so replicas
//! stay identical. `plan` gathers the cut's entries by record, so that each slot is written once (R3),
//! and `history` keeps the versions that it replaces.

mod history;
mod images;
mod plan;

pub use images::Changed;

use super::{Effect, Post, Settings, Shared};
use crate::ids::{CutNumber, Incarnation, ShardId, TableId};
use crate::layout::{self, BOARD, CUT, CUT_BYTES, INBOXES, INBOXES_BYTES, board};
use crate::ledger::{Cut, Event, Ledger};
use crate::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::table::Shape;
use crate::{inbox, message};
use farline_fabric::{LINE_BYTES, Memory, Region};
use history::History;
use plan::Plan;
use std::io;
use std::sync::Arc;

/// Slots are prefetched in bursts of this many. A miss in the TLB holds a prefetch up, above all in a
/// virtual machine, and only misses that are close together in the code overlap.
const PREFETCH_BURST: usize = 32;

/// A table's memory on this node.
#[derive(Debug)]
struct Store {
    shape: Shape,
    region: Arc<Region>,
    /// The latest state that is to stay readable for long.
    kept: Option<CutNumber>,
}

impl Store {
    fn new(memory: &Memory, shape: Shape) -> io::Result<Store> {
        let region = Arc::new(Region::new(shape.region_bytes())?);
        memory.register(layout::table_region(shape.table), Arc::clone(&region));
        Ok(Store { shape, region, kept: None })
    }

    fn touch(&self, shared: &mut Shared, shard: ShardId) {
        shared.effects.push_back(Effect::Touch(Arc::clone(&self.region), self.shape.shard_range(shard)));
    }

    fn release(self, shared: &mut Shared, memory: &Memory) {
        memory.unregister(layout::table_region(self.shape.table));
        shared.effects.push_back(Effect::Release(self.region));
    }
}

#[derive(Debug)]
pub struct Applier {
    pub ledger: Ledger,
    /// The last cut that went into the ledger.
    pub last_cut: Cut,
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
    /// What the last cuts of earlier epochs changed. Writers learn of those when the first cut of an
    /// epoch that takes updates has closed, so their images go out with that cut's.
    unconfirmed: Vec<Changed>,
    /// The last cut before this epoch.
    epoch_began: CutNumber,
    /// R10: a cut that is applied after the seal grants no key.
    sealed: bool,
}

impl Applier {
    /// An applier that has the tables of `ledger`, and no record yet.
    pub fn new(memory: &Memory, settings: &Settings, ledger: Ledger, last_cut: Cut) -> io::Result<Applier> {
        let board = Arc::new(Region::new(board::BYTES)?);
        let (cuts, inboxes) =
            (Arc::new(Region::sparse(CUT_BYTES)?), Arc::new(Region::sparse(INBOXES_BYTES)?));
        memory.register_with_doorbell(BOARD, Arc::clone(&board));
        memory.register(CUT, Arc::clone(&cuts));
        memory.register(INBOXES, Arc::clone(&inboxes));
        Ok(Applier {
            history: History::new(memory, Arc::clone(&board), settings)?,
            stores: ledger
                .tables
                .values()
                .map(|entry| Store::new(memory, entry.shape))
                .collect::<io::Result<_>>()?,
            epoch_began: ledger.cut,
            ledger,
            last_cut,
            board,
            inboxes,
            memory: memory.clone(),
            cuts,
            applying: None,
            plan: Plan::default(),
            step_records: settings.apply_step_records,
            slot: Vec::new(),
            unconfirmed: Vec::new(),
            sealed: true,
        })
    }

    /// Takes up this node's place in a map that has opened, after `old`.
    pub fn begin(&mut self, shared: &mut Shared, old: Option<&Post>, post: &Post) {
        let holds = |post: &Post, shard| post.map.replicas(shard).contains(&post.me);
        for shard in post.map.shard_ids() {
            match (old.is_some_and(|old| holds(old, shard)), holds(post, shard)) {
                (false, true) => self.stores.iter().for_each(|store| store.touch(shared, shard)),
                (true, false) => {
                    self.stores.iter().for_each(|store| store.region.discard(store.shape.shard_range(shard)))
                }
                _ => {}
            }
        }
        self.unconfirmed.extend(std::mem::take(&mut self.plan).changed());
        self.ledger.begin(post.map.epoch);
        (self.epoch_began, self.sealed) = (self.ledger.cut, false);
        // A shard that this node did not lead before has no older versions here.
        self.history.forget_up_to(self.ledger.cut);
        self.stores.iter_mut().for_each(|store| store.kept = None);
        self.board.store(board::APPLIED, self.ledger.cut.0);
    }

    /// Gives all the tables' memory back.
    pub fn release(self, shared: &mut Shared) {
        self.stores.into_iter().for_each(|store| store.release(shared, &self.memory));
    }

    /// Applies the whole of the cut that this node holds, and then `last` if that comes next.
    pub fn catch_up(&mut self, shared: &mut Shared, post: &Post, mut last: Option<Cut>) -> io::Result<()> {
        self.sealed = true;
        loop {
            if !self.step(shared, post)? && self.applying.is_none() {
                let Some(cut) = last.take_if(|cut| cut.number == self.ledger.cut.next()) else {
                    return Ok(());
                };
                self.start(post, cut);
            }
        }
    }

    fn start(&mut self, post: &Post, cut: Cut) {
        if post.takes_updates && cut.number > self.epoch_began.next() {
            self.unconfirmed.clear();
        }
        self.plan.make(&cut, &self.ledger, &self.inboxes, &self.stores);
        self.applying = Some((cut, 0));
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
    pub fn step(&mut self, shared: &mut Shared, post: &Post) -> io::Result<bool> {
        if self.applying.is_none()
            && let Some(cut) = self.next_cut()?
        {
            self.start(post, cut);
        }
        let Some((cut, done)) = self.applying.take() else { return Ok(false) };
        let end = self.plan.records().len().min(done + self.step_records);
        for first in (done..end).step_by(PREFETCH_BURST) {
            let burst = first..end.min(first + PREFETCH_BURST);
            burst.clone().for_each(|index| self.prefetch(index));
            burst.for_each(|index| self.apply_record(post, cut.number, index));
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
        self.last_cut = cut;
        Ok(true)
    }

    #[inline]
    fn prefetch(&self, index: usize) {
        if let Some(record) = self.plan.records().get(index) {
            let Store { shape, region, .. } = &self.stores[usize::from(record.store)];
            region.prefetch_to_change(record.offset);
            if shape.slot_bytes() > LINE_BYTES {
                region.prefetch_to_change(record.offset + LINE_BYTES);
            }
        }
    }

    #[inline]
    fn apply_record(&mut self, post: &Post, cut: CutNumber, index: usize) {
        let record = &self.plan.records()[index];
        let Store { shape, region, kept } = &self.stores[usize::from(record.store)];
        let is_primary = post.map.primary(record.shard) == post.me;
        let combiner = Lock::combiner(Incarnation::combiner(post.map.epoch));
        let next_lock = |word: u64| match Lock(word) {
            lock if !is_primary || record.lock_holder != Some(lock.holder()) => lock.0,
            lock if lock.is_wanted() => combiner.0,
            _ => Lock::FREE.0,
        };
        if !record.has_edits() {
            return region.change_line(record.offset, |line| line[LOCK_WORD] = next_lock(line[LOCK_WORD]));
        }
        let record_words = usize::from(shape.record_bytes).div_ceil(8);
        self.slot.resize(slot::words(record_words), 0);
        let slot = &mut self.slot[..];
        region.read_settled(record.offset, slot);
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
        region.write_around(record.offset, slot.as_chunks().0, LOCK_WORD, next_lock);
    }

    fn apply_event(
        &mut self,
        shared: &mut Shared,
        post: &Post,
        cut: CutNumber,
        event: &Event,
    ) -> io::Result<()> {
        match *event {
            Event::Join(_, writer) if !self.sealed => self.memory.grant(post.map.writer_key(writer)),
            Event::Evict(seat) => self.memory.revoke(post.map.writer_key(self.ledger.seats[&seat].0)),
            Event::Create(ref entry) => {
                let store = Store::new(&self.memory, entry.shape)?;
                post.map.shards_of(post.me).for_each(|shard| store.touch(shared, shard));
                self.stores.push(store);
            }
            Event::Drop(table) => {
                let dropped = self.stores.extract_if(.., |store| store.shape.table == table);
                dropped.for_each(|store| store.release(shared, &self.memory));
            }
            Event::Keep(keep) => self
                .stores
                .iter_mut()
                .filter(|store| keep.covers(store.shape.table))
                .for_each(|store| store.kept = Some(cut)),
            Event::Join(..) | Event::Decided(..) | Event::Forget(_) => {}
        }
        self.ledger.record(event);
        Ok(())
    }
}

fn find_store(stores: &[Store], table: TableId) -> Option<usize> {
    stores.binary_search_by_key(&table, |store| store.shape.table).ok()
}
