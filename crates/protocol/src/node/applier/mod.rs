//! The applier: it writes the cuts into the serving replicas, and sets aside what the log needs of them.
//!
//! It applies each cut in the order (writer, batch, position), the same on every node, so replicas
//! stay identical. `plan` gathers the cut's entries by record, so that each slot is written once (R3),
//! `lane` writes them, and `history` keeps the versions that it replaces. The same lanes `replay` the log
//! into the followers. `tail` holds the cuts that have yet to settle.

mod history;
mod lane;
mod plan;
mod replay;
mod tail;

use crate::map::Base;
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, ShardId, WriterId};
use crate::model::metadata::{Advance, Cut, Event, Metadata};
use crate::model::rescued::SlotId;
use crate::model::session_outcome::SessionOutcome;
use crate::model::slot;
use crate::model::table::Place;
use crate::node::context::{Role, Settings, Shared, ThreadPool};
use crate::node::store::Tables;
use crate::wire::edits;
use crate::wire::inbox::{Entry, Group, Posted, Session};
use crate::wire::layout::{self, CONTROL, INBOXES, INBOXES_BYTES, control};
use crate::wire::log::Chunk;
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, Memory, Region};
use history::History;
use lane::Lane;
use plan::{CutWork, Plan};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use tail::Tail;

/// A smaller cut is over before another thread has woken.
const SHARED_FROM_BYTES: usize = 16 << 10;

/// The same for the log, whose entries need no planning.
const SHARED_REPLAY_FROM_BYTES: usize = 64 << 10;

/// How far the planning of the next cut has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Preparation {
    JustStored,
    Unplanned,
    Planned,
}

#[derive(Debug)]
pub struct Applier {
    pub metadata: Metadata,
    pub tables: Tables,
    /// The last cut in which those have followed a change.
    pub tables_changed_in: CutNumber,
    pub control: Arc<Region>,
    pub inboxes: Arc<Region>,
    memory: Memory,
    lanes: Vec<Lane>,
    thread_pool: Option<Arc<dyn ThreadPool>>,
    step_records: usize,
    pub tail: Tail,
    preparation: Preparation,
    /// Those of its batches that concern this node.
    batches: Vec<(Incarnation, Posted)>,
    has_lost_a_batch: bool,
    /// R10: a cut that is applied after the seal grants no key.
    pub grants_keys: bool,
}

/// The next cut's batches, in order.
fn batches(metadata: &Metadata, advances: &[Advance]) -> impl Iterator<Item = (Session, BatchNumber)> {
    advances.iter().flat_map(move |advance| {
        let (incarnation, session_outcome) = &metadata.sessions[&advance.writer_id];
        let writer = Session { writer_id: advance.writer_id, incarnation: *incarnation };
        (session_outcome.last_batch.0 + 1..=advance.batch.0).map(move |number| (writer, BatchNumber(number)))
    })
}

impl Applier {
    /// An applier that has applied nothing.
    pub fn new(memory: &Memory, settings: &Settings, cluster: u64) -> io::Result<Applier> {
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
            step_records: settings.apply_step_records,
            metadata: Metadata::new(cluster),
            tables_changed_in: CutNumber(0),
            tables: Tables::new(memory.clone()),
            control,
            inboxes,
            memory: memory.clone(),
            tail: Tail::default(),
            preparation: Preparation::Unplanned,
            batches: Vec::new(),
            has_lost_a_batch: false,
            grants_keys: false,
        })
    }

    /// Keeps a cut of this epoch without applying it, and returns whether it has that cut now. Garbage is
    /// passed over, since a cut that ended one node would end them all.
    pub fn store(&mut self, role: &Role, cut: Cut) -> bool {
        if cut.number <= self.tail.unapplied.back().map_or(self.metadata.cut, |latest| latest.number) {
            return true;
        }
        if !self.tail.can_take(&cut, &self.metadata, &role.map) {
            return false;
        }
        // R5: a cut is made only when the last has closed, so its coming is news of that for the writers beside this node.
        let tells = role.me != role.map.sequencer();
        self.tail
            .latest()
            .filter(|_| tells)
            .into_iter()
            .for_each(|last| self.tell(last, control::acknowledgement));
        while let Some(settled) = self.tail.take_settled(&cut) {
            if tells && settled.number <= cut.settled {
                self.tell(&settled, control::settled);
            }
        }
        if self.tail.unapplied.is_empty() {
            self.preparation = Preparation::JustStored;
        }
        self.tail.unapplied.push_back(cut);
        true
    }

    /// Writes each writer's last batch in `cut` to its `word`.
    fn tell(&self, cut: &Cut, word: fn(WriterId) -> u64) {
        for &Advance { writer_id, batch, .. } in &cut.advances {
            if let Some((_, session_outcome)) = self.metadata.sessions.get(&writer_id) {
                // A cut that has been applied may have given the writer id to another.
                let is_applied = cut.number <= self.metadata.cut;
                let batch = if is_applied { batch.min(session_outcome.last_batch) } else { batch };
                self.control.store(word(writer_id), batch.0);
            }
        }
    }

    /// Lets [`step`](Self::step) apply the stored cuts up to this one.
    pub fn commit(&mut self, number: CutNumber) {
        self.tail.commit(number);
    }

    /// Plans the stored cut while the witnesses' responses are on their way. That changes no replica, so C2 allows it.
    pub fn plan_ahead(&mut self, shared: &mut Shared, role: &Role) {
        let is_applying = self.is_applying();
        let Some(cut) = self.tail.unapplied.pop_front_if(|_| !is_applying) else { return };
        match self.preparation {
            // What this node has to say about the cut goes out first.
            Preparation::JustStored => (self.preparation, shared.wake) = (Preparation::Unplanned, shared.now),
            Preparation::Unplanned => self.step_lanes(role, &cut, 0),
            Preparation::Planned => {}
        }
        self.tail.unapplied.push_front(cut);
    }

    fn find_batches(&mut self, advances: &[Advance]) {
        self.batches.clear();
        for (writer, batch) in batches(&self.metadata, advances) {
            match Posted::find(&self.inboxes, writer, batch) {
                Some(posted) => self.batches.push((writer.incarnation, posted)),
                None => self.has_lost_a_batch |= Posted::is_overwritten(&self.inboxes, writer, batch),
            }
        }
        self.lanes.iter_mut().for_each(|lane| lane.done = None);
    }

    /// Shows `visit` each entry with edits that this node has of the batches up to these.
    pub fn for_each_change(&self, advances: &[Advance], visit: impl FnMut(&[u8], &Group, Entry)) {
        self.for_each_change_of(batches(&self.metadata, advances), visit);
    }

    fn for_each_change_of(
        &self,
        batches: impl Iterator<Item = (Session, BatchNumber)>,
        mut visit: impl FnMut(&[u8], &Group, Entry),
    ) {
        let found = batches.filter_map(|(writer, batch)| Posted::find(&self.inboxes, writer, batch));
        found.for_each(|posted| posted.for_each_change(&self.inboxes, &mut visit));
    }

    /// Takes each writer as far as it can have posted (D5).
    fn furthest_advances(&self) -> Vec<Advance> {
        let as_far_as_may_be = |(&writer_id, (_, outcome)): (_, &(_, SessionOutcome))| Advance {
            writer_id,
            batch: BatchNumber(outcome.last_batch.0 + layout::PLACES as u64),
            outcomes_taken: 0,
        };
        self.metadata.sessions.iter().map(as_far_as_may_be).collect()
    }

    /// The records that are changed by the batches in its inboxes that none of its cuts has.
    pub fn changed_after_tail(&self) -> Vec<SlotId> {
        let advances = self.tail.unapplied.iter().flat_map(|cut| &cut.advances);
        let reached = BTreeMap::from_iter(advances.map(|it| (it.writer_id, it.batch)));
        let (furthest, mut slots) = (self.furthest_advances(), Vec::new());
        let later = batches(&self.metadata, &furthest)
            .filter(|(writer, batch)| Some(batch) > reached.get(&writer.writer_id));
        self.for_each_change_of(later, |_, group, entry| slots.push((group.table, entry.offset)));
        slots
    }

    /// What each entry for `place` that waits in its inboxes would make of a record of zeros.
    pub fn posted_changes(&self, place: Place) -> Vec<Vec<u64>> {
        let mut records = Vec::new();
        self.for_each_change(&self.furthest_advances(), |bytes, group, entry| {
            if (group.table, entry.offset) == (place.table, place.offset) {
                let (mut record, mut slot) = (vec![0; place.record_words()], vec![0; place.slot_words()]);
                edits::apply(group.pattern(bytes).edits(record.len()), bytes, entry.operands, &mut slot);
                slot::unpack(&slot, &mut record);
                records.push(record);
            }
        });
        records
    }

    pub fn is_applying(&self) -> bool {
        self.tail.has_committed_cut()
    }

    /// Applies some more of the next committed cut, and returns whether that finished it. Going in steps keeps the
    /// node responding while a large cut is under way.
    pub fn step(&mut self, shared: &mut Shared, role: &Role) -> io::Result<bool> {
        let is_applying = self.is_applying();
        let Some(cut) = self.tail.unapplied.pop_front_if(|_| is_applying) else { return Ok(false) };
        assert_eq!(cut.number, self.metadata.cut.next(), "cuts are applied in order, and none is skipped");
        let t = std::time::Instant::now();
        self.step_lanes(role, &cut, if farline_verbs::trial::is(&[]) { 1 << 16 } else { self.step_records });
        farline_verbs::trial::note("step", usize::from(role.me == role.map.sequencer()), t.elapsed());
        // Where nobody may lag, it is a writer's garbage, which would end every holder.
        if self.has_lost_a_batch && role.lagging_max > 0 && Rule::D5.holds() {
            return Err(io::Error::other(format!(
                "a batch of cut {} was overwritten in its inbox",
                cut.number
            )));
        }
        self.lanes.iter_mut().for_each(|lane| lane.history.prefault_ahead(shared));
        if !self.lanes.iter().all(Lane::is_finished) {
            self.tail.unapplied.push_front(cut);
            shared.wake = shared.now;
            return Ok(false);
        }
        for Lane { plan, .. } in &self.lanes {
            shared.totals.slots_applied += plan.records().len() as u64;
            shared.hottest.note(shared.now, plan.sample(role));
        }
        // No writer uses one of these places again before this cut has settled.
        let writers = self.metadata.sessions.len();
        self.batches.iter().for_each(|(_, posted)| posted.discard_excess(&self.inboxes, writers));
        cut.advances.iter().for_each(|&advance| self.metadata.advance(advance));
        for event in &cut.events {
            self.change_keys(role, event);
            self.metadata.record(event);
        }
        self.metadata.cut = cut.number;
        if cut.events.iter().any(|event| matches!(event, Event::Create(_) | Event::Drop(_) | Event::Pin(_))) {
            if self.metadata.table_changes > self.tables.changes {
                self.tables_changed_in = cut.number;
            }
            self.tables.follow_metadata(shared, role, &self.metadata)?;
        }
        self.start_scans(shared, role, &cut);
        self.control.store(control::APPLIED, cut.number.0);
        self.tail.applied.push_back(cut);
        self.preparation = Preparation::Unplanned;
        if self.is_applying() {
            shared.wake = shared.now;
        }
        Ok(true)
    }

    /// Starts the scans that `cut` asks for, of the present state.
    fn start_scans(&mut self, shared: &mut Shared, role: &Role, cut: &Cut) {
        for event in &cut.events {
            if let Event::Scan(command) = *event {
                self.metadata.last_scan = Some(command.job);
                self.tables.start_scan(shared, role, &self.metadata, command);
            }
        }
    }

    /// Takes what stands for a cut in an epoch that makes none. It changes nothing, but may ask for a scan.
    pub fn repeat_last_cut(&mut self, shared: &mut Shared, role: &Role, cut: &Cut) {
        let has_begun =
            |event: &Event| matches!(event, Event::Scan(it) if Some(it.job) == self.metadata.last_scan);
        if !cut.events.iter().any(has_begun) {
            self.start_scans(shared, role, cut);
        }
    }

    /// The entries of the cut that has just been applied, for the shards that this node logs.
    pub fn take_logged(&mut self) -> impl Iterator<Item = (ShardId, Vec<u8>)> {
        self.lanes.iter_mut().flat_map(Lane::take_logged)
    }

    /// Has each lane plan the cut, unless it has done so, and apply so many of its records.
    fn step_lanes(&mut self, role: &Role, cut: &Cut, step_records: usize) {
        if std::mem::replace(&mut self.preparation, Preparation::Planned) != Preparation::Planned {
            self.find_batches(&cut.advances);
        }
        let (batches, inboxes, stores) = (&self.batches, &self.inboxes, &self.tables.stores);
        let handover = self.tables.handover();
        let work = &CutWork { role, cut: cut.number, batches, inboxes, stores, handover, step_records };
        let is_large =
            batches.iter().map(|(_, posted)| posted.entry_bytes).sum::<usize>() >= SHARED_FROM_BYTES;
        let lanes = self.lanes.iter_mut().filter(|lane| !lane.is_finished());
        match self.thread_pool.as_ref().filter(|_| is_large && !farline_verbs::trial::is(&[])) {
            Some(thread_pool) => {
                thread_pool.run(&mut lanes.map(|lane| Box::new(move || lane.step(work)) as _))
            }
            None => lanes.for_each(|lane| lane.step(work)),
        }
    }

    /// Applies parts of the log to the followers of their shards.
    pub fn replay(&mut self, shared: &mut Shared, fetched: &[(ShardId, Base, Vec<Chunk>)]) {
        let bytes: usize =
            fetched.iter().flat_map(|(.., chunks)| chunks).map(|chunk| chunk.bytes.len()).sum();
        if bytes == 0 {
            return;
        }
        shared.totals.bytes_replayed += bytes as u64;
        let (tables, lanes) = (&self.tables, self.lanes.len() as u64);
        let histories = self.lanes.iter_mut().map(|lane| &mut lane.history);
        let tasks = histories
            .zip(0..)
            .map(|(history, lane)| move || replay::replay(tables, fetched, lane, lanes, history));
        match self.thread_pool.as_ref().filter(|_| bytes >= SHARED_REPLAY_FROM_BYTES) {
            Some(thread_pool) => thread_pool.run(&mut tasks.map(|task| Box::new(task) as _)),
            None => tasks.for_each(|mut task| task()),
        }
        self.lanes.iter_mut().for_each(|lane| lane.history.prefault_ahead(shared));
    }

    fn change_keys(&self, role: &Role, event: &Event) {
        match *event {
            Event::Join(writer_id, writer) if self.grants_keys => {
                // The last writer with this id left its acknowledgement.
                self.control.write_words(control::acknowledgement(writer_id), &[0; LINE_WORDS]);
                self.memory.grant(role.map.writer_key(writer));
            }
            Event::Evict(writer_id) => {
                self.memory.revoke(role.map.writer_key(self.metadata.sessions[&writer_id].0));
                // Its last batches are applied, and the next writer with this id has no key yet.
                self.inboxes.discard(layout::inbox_range(writer_id));
            }
            _ => {}
        }
    }

    /// Forgets an epoch whose last cut has been applied. The stored cuts beyond that one are lost.
    pub fn end_epoch(&mut self) {
        assert!(!self.is_applying(), "a cut that is being applied is finished before its epoch ends");
        self.metadata
            .sessions
            .keys()
            .for_each(|&writer_id| self.inboxes.discard(layout::inbox_range(writer_id)));
        self.has_lost_a_batch = false;
        for lost in std::mem::take(&mut self.tail).unapplied {
            tracing::info!(cut = %lost.number, "dropping a stored cut that did not become the last of its epoch");
        }
    }

    /// C7 and D3: only a replica that is read fills the recent ring, so one that comes to be read has no earlier state.
    pub fn forget_recent_versions(&mut self, up_to: CutNumber) {
        self.lanes.iter_mut().for_each(|lane| lane.history.forget_recent(up_to));
    }
}
