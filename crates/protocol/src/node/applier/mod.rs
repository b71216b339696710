//! The applier: the only code that writes fields and stamps.
//!
//! It applies each cut in the order (writer, batch, position), the same on every node, so replicas
//! stay identical. `plan` gathers the cut's entries by record, so that each slot is written once (R3),
//! `lane` writes them, and `history` keeps the versions that it replaces. `images`, `unconfirmed`, `relic` and `rescue`
//! serve the replicas that are not whole.

mod history;
mod images;
mod lane;
mod plan;
mod relic;
mod rescue;
mod scans;
mod unconfirmed;

pub use images::Changed;
pub use relic::Relic;

use crate::model::ids::{BatchNumber, CutNumber, Incarnation, ShardId, TableId};
use crate::model::metadata::{Advance, Cut, Event, Metadata};
use crate::node::context::{Role, Settings, Shared, ThreadPool};
use crate::node::scan::Handover;
use crate::node::store::{Store, find_store};
use crate::wire::excerpt::Deferred;
use crate::wire::inbox::{Posted, Session};
use crate::wire::layout::{self, CONTROL, INBOXES, INBOXES_BYTES, control};
use farline_verbs::{Memory, Region};
use history::History;
use lane::{CutWork, Lane};
use plan::Plan;
use relic::Undoing;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// A smaller cut is over before another thread has woken.
const SHARED_FROM_BYTES: usize = 16 << 10;
const DISCARD_STEP_BYTES: u64 = 8 << 20;

#[derive(Debug)]
pub struct Applier {
    pub metadata: Metadata,
    /// The last cut that went into the metadata.
    pub last_cut: Cut,
    pub control: Arc<Region>,
    pub inboxes: Arc<Region>,
    memory: Memory,
    /// By rising table id.
    stores: Vec<Store>,
    lanes: Vec<Lane>,
    thread_pool: Option<Arc<dyn ThreadPool>>,
    /// A cut that it holds, and has yet to start on.
    next_cut: Option<Cut>,
    /// The cut that is being applied, and those of its batches that concern this node.
    applying: Option<Cut>,
    batches: Vec<(Incarnation, Posted)>,
    step_records: usize,
    /// What the last cuts of earlier epochs changed, until the first cut of an epoch that takes updates has closed.
    unconfirmed: BTreeMap<Changed, Deferred>,
    undoing: Undoing,
    /// Memory of shards that this node no longer holds, which it has yet to give back.
    unheld: Vec<(TableId, ShardId, Range<u64>)>,
    /// The last cut before this epoch.
    epoch_began: CutNumber,
    /// R10: a cut that is applied after the seal grants no key.
    sealed: bool,
    /// Present while a scan needs the versions that are overwritten.
    handover: Option<Arc<Handover>>,
}

impl Applier {
    /// An applier that has the tables of `metadata`, and no records but the older versions in its `relic`.
    pub fn new(
        memory: &Memory,
        settings: &Settings,
        metadata: Metadata,
        last_cut: Cut,
        relic: Option<&Relic>,
    ) -> io::Result<Applier> {
        let control = Arc::new(Region::new(control::BYTES)?);
        let inboxes = Arc::new(Region::sparse(INBOXES_BYTES)?);
        memory.register_with_doorbell(CONTROL, Arc::clone(&control));
        memory.register(INBOXES, Arc::clone(&inboxes));
        let lane = |(index, history)| Lane::new(Plan::new(index, settings.applier_lanes), history);
        Ok(Applier {
            lanes: History::for_lanes(memory, &control, settings)?
                .into_iter()
                .enumerate()
                .map(lane)
                .collect(),
            thread_pool: settings.thread_pool.clone(),
            stores: metadata
                .tables
                .values()
                .map(|entry| {
                    Store::new(memory, entry.shape, relic.and_then(|relic| relic.store(entry.shape)))
                })
                .collect::<io::Result<_>>()?,
            epoch_began: metadata.cut,
            metadata,
            last_cut,
            control,
            inboxes,
            memory: memory.clone(),
            next_cut: None,
            applying: None,
            batches: Vec::new(),
            step_records: settings.apply_step_records,
            unconfirmed: BTreeMap::new(),
            undoing: Undoing::default(),
            unheld: Vec::new(),
            sealed: true,
            handover: None,
        })
    }

    /// Takes up this node's place in a map that has opened, after `old`.
    pub fn begin(&mut self, shared: &mut Shared, old: Option<&Role>, role: &Role) {
        self.end_scan("the map has changed");
        let holds = |role: &Role, shard| role.map.replicas(shard).contains(&role.me);
        for shard in role.map.shard_ids() {
            match (old.is_some_and(|old| holds(old, shard)), holds(role, shard)) {
                (false, true) => {
                    // What is left of an earlier stay is older than what will be sent, and so harmless.
                    self.unheld.retain(|(_, unheld, _)| *unheld != shard);
                    self.stores.iter().for_each(|store| store.touch(shared, shard));
                }
                (true, false) => self.give_back(shard),
                _ => {}
            }
        }
        // Every writer leaves with its epoch, and no key is granted yet.
        self.metadata
            .sessions
            .keys()
            .for_each(|&writer_id| self.inboxes.discard(layout::inbox_range(writer_id)));
        self.metadata.begin(role.map.epoch);
        (self.epoch_began, self.sealed) = (self.metadata.cut, false);
        self.make_last_cut_final(shared);
        old.into_iter().for_each(|old| self.note_unconfirmed(old));
        let is_whole = |shard| role.map.complete_replicas(shard).contains(&role.me);
        unconfirmed::apply_deferred(&mut self.unconfirmed, &self.stores, is_whole);
        // A shard that this node did not lead before has no older versions here.
        self.lanes.iter_mut().for_each(|lane| lane.history.forget_up_to(self.metadata.cut));
        self.stores.iter_mut().for_each(|store| store.pinned = None);
        self.control.store(control::APPLIED, self.metadata.cut.0);
    }

    /// Marks a shard's memory for [`discard_some`](Self::discard_some).
    pub fn give_back(&mut self, shard: ShardId) {
        self.unheld.extend(
            self.stores.iter().map(|store| (store.shape.table, shard, store.shape.shard_range(shard))),
        );
    }

    /// The shards that have been marked so, and still take memory.
    pub fn unheld_shards(&self) -> impl Iterator<Item = ShardId> {
        self.unheld.iter().map(|&(_, shard, _)| shard)
    }

    /// Gives back some more of the shards that have moved away. All at once would take so long that the
    /// node looked too slow to keep.
    pub fn discard_some(&mut self, shared: &mut Shared) {
        let Some((table, _, range)) = self.unheld.last_mut() else { return };
        let end = range.end.min((range.start + 1).next_multiple_of(DISCARD_STEP_BYTES));
        find_store(&self.stores, *table)
            .into_iter()
            .for_each(|store| self.stores[store].region.discard(range.start..end));
        range.start = end;
        self.unheld.pop_if(|(_, _, range)| range.is_empty());
        shared.wake = shared.now;
    }

    /// Gives all the tables' memory back.
    pub fn release(self, shared: &mut Shared) {
        self.stores.iter().for_each(|store| store.withdraw(&self.memory));
        self.stores.into_iter().chain(self.undoing.dropped).for_each(|store| store.release(shared));
    }

    /// It has closed or been settled, and will never be undone.
    fn make_last_cut_final(&mut self, shared: &mut Shared) {
        self.undoing.superseded.clear();
        self.undoing.tables = None;
        self.undoing.dropped.drain(..).for_each(|store| store.release(shared));
    }

    /// Applies the whole of the cut that this node holds, and then `last` if that comes next.
    pub fn catch_up(&mut self, shared: &mut Shared, role: &Role, mut last: Option<Cut>) -> io::Result<()> {
        self.sealed = true;
        self.end_scan("the map has changed");
        loop {
            if !self.step(shared, role)? && self.applying.is_none() {
                let Some(cut) = last.take_if(|cut| self.metadata.can_take(cut, &role.map)) else {
                    return Ok(());
                };
                self.start(role, cut);
            }
        }
    }

    fn start(&mut self, role: &Role, cut: Cut) {
        if role.takes_updates && cut.number > self.epoch_began.next() {
            self.unconfirmed.clear();
        }
        self.handover.take_if(|handover| handover.has_ended());
        self.batches.clear();
        for advance in &cut.advances {
            let (incarnation, session_outcome) = &self.metadata.sessions[&advance.writer_id];
            let writer = Session { writer_id: advance.writer_id, incarnation: *incarnation };
            let numbers = (session_outcome.last_batch.0 + 1..=advance.batch.0).map(BatchNumber);
            self.batches.extend(numbers.filter_map(|number| {
                Some((writer.incarnation, Posted::find(&self.inboxes, writer, number)?))
            }));
        }
        self.lanes.iter_mut().for_each(|lane| lane.done = None);
        self.applying = Some(cut);
    }

    /// The last cut that it holds, applied or not.
    pub fn latest_cut(&self) -> CutNumber {
        self.next_cut.as_ref().or(self.applying.as_ref()).map_or(self.metadata.cut, |held| held.number)
    }

    /// Takes a cut of this epoch, unless it has it already, and returns whether it has it now. Garbage is
    /// passed over, since a cut that ended one node would end them all.
    pub fn take_cut(&mut self, role: &Role, cut: Cut) -> bool {
        if cut.number <= self.latest_cut() {
            return true;
        }
        let follows = self.metadata.can_take(&cut, &role.map);
        if follows {
            self.issue_acknowledgements();
            self.next_cut = Some(cut);
        }
        follows
    }

    /// R5: a cut is made only when the last has closed, so its coming is news of that for the writers
    /// beside this node. The last cut of an earlier epoch may not have closed, but its writers have no writer ids.
    fn issue_acknowledgements(&self) {
        for &Advance { writer_id, .. } in &self.last_cut.advances {
            if let Some((_, session_outcome)) = self.metadata.sessions.get(&writer_id) {
                self.control.store(control::acknowledgement(writer_id), session_outcome.last_batch.0);
            }
        }
    }

    /// Applies some more of the cut, and returns whether that finished it. Going in steps keeps the
    /// node answering while a large cut is under way.
    pub fn step(&mut self, shared: &mut Shared, role: &Role) -> io::Result<bool> {
        if let Some(cut) = self.next_cut.take() {
            self.start(role, cut);
        }
        let Some(cut) = self.applying.take() else { return Ok(false) };
        self.step_lanes(role, cut.number);
        self.lanes.iter_mut().for_each(|lane| lane.history.prefault_ahead(shared));
        if !self.lanes.iter().all(Lane::is_finished) {
            (self.applying, shared.wake) = (Some(cut), shared.now);
            return Ok(false);
        }
        for Lane { plan, .. } in &self.lanes {
            shared.totals.slots_applied += plan.records().len() as u64;
            shared.hottest.note(shared.now, plan.sample(role));
        }
        self.make_last_cut_final(shared);
        cut.advances.iter().for_each(|&advance| self.metadata.advance(advance));
        cut.events.iter().try_for_each(|event| self.apply_event(shared, role, cut.number, event))?;
        self.metadata.cut = cut.number;
        self.control.store(control::APPLIED, cut.number.0);
        self.last_cut = cut;
        Ok(true)
    }

    fn step_lanes(&mut self, role: &Role, cut: CutNumber) {
        let (batches, inboxes, stores) = (&self.batches, &self.inboxes, &self.stores);
        let handover = self.handover.as_deref();
        let work =
            &CutWork { role, cut, batches, inboxes, stores, handover, step_records: self.step_records };
        let is_large =
            batches.iter().map(|(_, posted)| posted.entry_bytes).sum::<usize>() >= SHARED_FROM_BYTES;
        let lanes = self.lanes.iter_mut().filter(|lane| !lane.is_finished());
        match self.thread_pool.as_ref().filter(|_| is_large) {
            Some(thread_pool) => {
                thread_pool.run(&mut lanes.map(|lane| Box::new(move || lane.step(work)) as _))
            }
            None => lanes.for_each(|lane| lane.step(work)),
        }
    }

    fn apply_event(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        cut: CutNumber,
        event: &Event,
    ) -> io::Result<()> {
        if matches!(event, Event::Create(_) | Event::Drop(_) | Event::Restored(..)) {
            self.undoing
                .tables
                .get_or_insert_with(|| (self.metadata.tables.clone(), self.metadata.next_table));
        }
        match *event {
            Event::Join(writer_id, writer) if !self.sealed => {
                // The writer id's last holder left its acknowledgement.
                self.control.store(control::acknowledgement(writer_id), 0);
                self.memory.grant(role.map.writer_key(writer));
            }
            Event::Evict(writer_id) => {
                self.memory.revoke(role.map.writer_key(self.metadata.sessions[&writer_id].0));
                // Its last batches are applied, and the writer id's next writer has no key yet.
                self.inboxes.discard(layout::inbox_range(writer_id));
            }
            Event::Create(ref entry) => {
                self.make_room_beside_scan(shared, role, entry.shape);
                let store = Store::new(&self.memory, entry.shape, None)?;
                role.map.shards_of(role.me).for_each(|shard| store.touch(shared, shard));
                self.stores.push(store);
            }
            Event::Drop(table) => {
                let dropped = self.stores.extract_if(.., |store| store.shape.table == table);
                self.undoing.dropped.extend(dropped.inspect(|store| store.withdraw(&self.memory)));
            }
            Event::Pin(pin) => self
                .stores
                .iter_mut()
                .filter(|store| pin.covers(store.shape.table))
                .for_each(|store| store.pinned = Some(cut)),
            Event::Scan(command) if !self.sealed => self.start_scan(shared, role, cut, command),
            Event::Join(..)
            | Event::Decided(..)
            | Event::Forget(_)
            | Event::Scan(_)
            | Event::Restored(..) => {}
        }
        self.metadata.record(event);
        Ok(())
    }
}
