//! The applier: it writes the cuts into the serving replicas, and sets aside what the log needs of them.
//!
//! It applies each cut in the order (writer, batch, position), the same on every node, so replicas
//! stay identical. The cut's entries are `gathered` from the inboxes, or `fetched` from partners, and `plan` sorts them by record, so that each slot is
//! written once (R3). `lane` writes them, and `history` keeps the versions that it replaces. The same lanes `replay` the
//! log into the followers. `tail` holds the cuts that have yet to settle.

mod fetched;
mod gathered;
mod history;
mod lane;
mod plan;
mod replay;
mod tail;

use crate::map::Base;
use crate::model::ids::{CutNumber, ShardId, WriterId};
use crate::model::limits::LAGGING_CUTS_MAX;
use crate::model::metadata::{Cut, Event, Metadata};
use crate::model::rescued::SlotId;
use crate::model::slot::Ring;
use crate::node::context::{Role, Settings, Shared, ThreadPool};
use crate::node::store::{Store, Tables};
use crate::timing::RETRY_INTERVAL;
use crate::wire::inbox::Posted;
use crate::wire::layout::{self, CONTROL, INBOXES, control};
use crate::wire::log::{Chunk, Entry};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, LINE_WORDS, Memory, Outbox, Region};
use fetched::Fetched;
use gathered::Gathered;
use history::History;
use lane::Lane;
use plan::{CutWork, Plan, lane_of};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
pub use tail::CutBatch;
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
    /// R4: a post is missing, torn or overwritten, so nothing of the cut may be applied.
    LacksPosts,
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
    gathered: Gathered,
    pub fetched: Fetched,
    /// The evicted writers whose pages it has yet to give back, each with the cut of its eviction.
    evicted: VecDeque<(CutNumber, WriterId)>,
    /// R10: a cut that is applied after the seal grants no key.
    pub grants_keys: bool,
}

impl Applier {
    /// An applier that has applied nothing.
    pub fn new(memory: &Memory, settings: &Settings, cluster: u64) -> io::Result<Applier> {
        let control = Arc::new(Region::sparse(control::BYTES)?);
        let inboxes = Arc::new(Region::sparse(layout::inboxes_bytes(settings.large_inboxes))?);
        memory.register_with_doorbell(CONTROL, Arc::clone(&control));
        memory.register(INBOXES, Arc::clone(&inboxes));
        let lane = |(index, history)| {
            Lane::new(Plan::new(index, settings.applier_lanes), history, settings.redo.is_some())
        };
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
            gathered: Gathered::default(),
            fetched: Fetched::default(),
            evicted: VecDeque::new(),
            grants_keys: false,
        })
    }

    /// Keeps a cut of this epoch without applying it, and returns whether it has that cut now. Garbage is
    /// passed over, since a cut that ended one node would end them all.
    pub fn store(&mut self, role: &Role, cut: Cut) -> bool {
        let last = self.tail.unapplied.back().map_or(self.metadata.cut, |last| last.number);
        if cut.number <= last {
            return true;
        }
        let follows = match self.tail.unapplied.len() {
            0 => cut.number > role.map.began && self.metadata.can_take(&cut, &role.map),
            // It is checked when its turn comes.
            ahead => role.lagging_max > 0 && ahead <= LAGGING_CUTS_MAX && cut.number == last.next(),
        };
        if !follows || cut.settled > self.metadata.cut {
            return false;
        }
        let settled = if role.lagging_max > 0 { cut.settled } else { last };
        for ruling in &cut.rulings {
            if let Some(&(writer, _)) = self.metadata.sessions.get(&ruling.writer_id) {
                Posted::leave_ruling(&self.inboxes, writer, ruling);
            }
        }
        self.tail.unapplied.push_back(cut);
        if self.tail.unapplied.len() == 1 {
            self.preparation = Preparation::JustStored;
        }
        while self.tail.applied.pop_front_if(|old| old.number <= settled).is_some() {}
        true
    }

    /// Lets [`step`](Self::step) apply the cuts up to this one, if that has been stored.
    pub fn commit(&mut self, number: CutNumber) {
        self.tail.commit(number);
    }

    /// Plans the stored cut while the witnesses' responses are on their way. That changes no replica, so C2 allows it.
    pub fn plan_ahead(&mut self, shared: &mut Shared, role: &Role) {
        let is_worth_it = !self.is_applying() && self.are_cuts_large();
        let Some(cut) = self.tail.unapplied.pop_front_if(|_| is_worth_it) else { return };
        match self.preparation {
            // What this node has to say about the cut goes out first.
            Preparation::JustStored => (self.preparation, shared.wake) = (Preparation::Unplanned, shared.now),
            Preparation::Unplanned => self.step_lanes(role, &cut, 0),
            Preparation::LacksPosts | Preparation::Planned => {}
        }
        self.tail.unapplied.push_front(cut);
    }

    fn gather(&mut self, role: &Role, cut: &Cut) {
        if self.gathered.take((&self.inboxes, &self.fetched), &self.metadata, cut, role.me) {
            self.lanes.iter_mut().for_each(|lane| lane.done = None);
            self.preparation = Preparation::Planned;
        } else {
            self.preparation = Preparation::LacksPosts;
        }
    }

    /// E2: asks the partners for the posts that keep it from applying its next cut, if any do.
    pub fn fetch(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        if self.is_applying() && self.lacks_posts() {
            self.fetched.ask(shared, role, (&self.inboxes, &self.metadata, &self.tail.unapplied), outbox);
        }
    }

    /// Whether the last step has found that the cut cannot be begun.
    pub fn lacks_posts(&self) -> bool {
        self.preparation == Preparation::LacksPosts
    }

    pub fn is_applying(&self) -> bool {
        self.tail.has_committed_cut()
    }

    /// Whether the last cut that it has gathered was worth several threads. The next is then likely to take long too.
    pub fn are_cuts_large(&self) -> bool {
        self.gathered.bytes().len() >= SHARED_FROM_BYTES
    }

    /// Applies some more of the next committed cut, and returns whether that finished it. Going in steps keeps the
    /// node responding while a large cut is under way.
    pub fn step(&mut self, shared: &mut Shared, role: &Role) -> io::Result<bool> {
        let is_applying = self.is_applying();
        let Some(cut) = self.tail.unapplied.pop_front_if(|_| is_applying) else { return Ok(false) };
        assert_eq!(cut.number, self.metadata.cut.next(), "cuts are applied in order, and none is skipped");
        self.step_lanes(role, &cut, self.step_records);
        self.lanes.iter_mut().for_each(|lane| lane.history.prefault_ahead(shared));
        if self.lacks_posts() {
            self.fetched.judge(role, cut.number);
        }
        if self.lacks_posts() || !self.lanes.iter().all(Lane::is_finished) {
            self.tail.unapplied.push_front(cut);
            // A post rings no bell when it lands.
            shared.wake =
                if self.lacks_posts() { shared.wake.min(shared.now + RETRY_INTERVAL) } else { shared.now };
            return Ok(false);
        }
        for Lane { plan, .. } in &self.lanes {
            shared.totals.slots_applied += plan.records().len() as u64;
            shared.hottest.note(shared.now, plan.sample(role).inspect(|it| self.tables.note_sampled(it.0)));
        }
        // No writer uses one of these places again before this cut has settled.
        let writers = self.metadata.sessions.len();
        let posts = self.gathered.batches.iter().filter_map(|batch| batch.posted);
        posts.for_each(|posted| posted.discard_excess(&self.inboxes, writers));
        self.fetched.forget(&self.metadata, &cut);
        self.discard_evicted(cut.settled);
        if role.lagging_max > 0 {
            self.tail.note_batches(&cut, &self.metadata);
        }
        self.metadata.take_batches(&cut);
        for event in &cut.events {
            self.change_keys(role, event);
            self.metadata.record(event);
        }
        self.metadata.cut = cut.number;
        let concerns_memory =
            |it: &Event| matches!(it, Event::Create(_) | Event::Drop(_) | Event::Grow(..) | Event::Pin(_));
        if cut.events.iter().any(concerns_memory) {
            if self.metadata.table_changes > self.tables.changes {
                self.tables_changed_in = cut.number;
            }
            self.tables.follow_metadata(shared, role, &self.metadata)?;
        }
        self.pin_slots(role, &cut);
        self.start_scans(shared, role, &cut);
        self.control.store(control::APPLIED, cut.number.0);
        self.tail.applied.push_back(cut);
        self.preparation = Preparation::Unplanned;
        if let Some(next) = self.tail.unapplied.front() {
            shared.wake = shared.now;
            if !self.metadata.can_take(next, &role.map) {
                tracing::error!(cut = %next.number, "dropping a stored cut that does not follow from the last");
                self.tail.unapplied.clear();
            }
        }
        Ok(true)
    }

    /// A slot's table, and its lane's part of the rings.
    fn history_of(&mut self, (table, offset): SlotId) -> Option<(&Store, &mut History)> {
        let lane = lane_of(offset, self.lanes.len() as u64);
        Some((self.tables.get(table)?, &mut self.lanes[lane as usize].history))
    }

    /// See [`History::adopt`].
    pub fn adopt_version(&mut self, id: SlotId, ring: Ring, version: &[u64], after: CutNumber) {
        if let Some((store, history)) = self.history_of(id) {
            history.adopt((store, id.1), ring, version, after);
        }
    }

    /// Applies one entry of the log to a slot that has had every earlier one.
    pub fn replay_entry(&mut self, chunk: &Chunk, entry: Entry, slot: &mut Vec<u64>) {
        let lane = lane_of(entry.offset, self.lanes.len() as u64);
        // The cut may also have dropped the table.
        if let Some(store) = self.tables.get(entry.table) {
            replay::replay_entry(
                &self.tables,
                (store, chunk, entry),
                &mut self.lanes[lane as usize].history,
                slot,
            );
        }
    }

    /// Saves the slots that `cut` pins one by one. A client has named them, so they may be anything.
    fn pin_slots(&mut self, role: &Role, cut: &Cut) {
        for &(table, offset) in cut.events.iter().flat_map(Event::pinned_slots) {
            if let Some((store, history)) = self.history_of((table, offset))
                && offset < store.shape.reserved_bytes()
                && offset.is_multiple_of(LINE_BYTES)
                && store.bounds.shard_of(offset).is_some_and(|shard| role.duty(shard).serves)
            {
                history.pin(store, offset, cut.number);
            }
        }
    }

    /// Starts the scans that `cut` asks for, of the present state.
    fn start_scans(&mut self, shared: &mut Shared, role: &Role, cut: &Cut) {
        for event in &cut.events {
            if let Event::Scan(command) = *event {
                self.metadata.last_scan = Some(command.job);
                // The disks can then be compared with it.
                shared.feed.iter_mut().for_each(|feed| feed.want(self.metadata.cut));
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

    /// Hands the chunks of the cut that has just been applied to the redo log (P2), and returns those of the shards that
    /// this node logs in memory.
    pub fn take_chunks(&mut self, shared: &mut Shared, role: &Role) -> Vec<(ShardId, Chunk)> {
        let (cut, mut logged) = (self.metadata.cut, Vec::new());
        shared.feed.iter_mut().for_each(|feed| feed.follow(&role.map, role.me));
        for lane in &mut self.lanes {
            lane.drain_chunks(|shard, bytes| {
                let duty = role.duty(shard);
                logged.extend(duty.logs.then(|| (shard, Chunk { cut, bytes: bytes.to_vec() })));
                shared.feed.iter_mut().filter(|_| duty.serves).for_each(|feed| feed.log(shard, cut, bytes));
            });
        }
        if let Some(feed) = &mut shared.feed {
            role.served.iter().for_each(|&shard| feed.advance(shard, CutNumber(cut.0 - 1), cut));
        }
        logged
    }

    /// Has each lane plan the cut, unless it has done so, and apply so many of its records.
    fn step_lanes(&mut self, role: &Role, cut: &Cut, step_records: usize) {
        if self.preparation != Preparation::Planned {
            self.gather(role, cut);
        }
        if self.lacks_posts() {
            return;
        }
        let (gathered, stores, handover) = (&self.gathered, &self.tables.stores, self.tables.handover());
        let work = &CutWork { role, cut: cut.number, gathered, stores, handover, step_records };
        let is_large = self.are_cuts_large();
        let lanes = self.lanes.iter_mut().filter(|lane| !lane.is_finished());
        match self.thread_pool.as_ref().filter(|_| is_large) {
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

    fn change_keys(&mut self, role: &Role, event: &Event) {
        match *event {
            Event::Join(writer_id, writer) if self.grants_keys => {
                // The last writer with this id left its acknowledgement.
                self.control.write_words(control::acknowledgement(writer_id), &[0; LINE_WORDS]);
                self.memory.grant(role.map.writer_key(writer));
            }
            Event::Evict(writer_id) => {
                self.memory.revoke(role.map.writer_key(self.metadata.sessions[&writer_id].0));
                if role.lagging_max > 0 && Rule::E4.holds() {
                    self.evicted.push_back((self.metadata.cut.next(), writer_id));
                } else {
                    // Its last batches are applied, and the next writer with this id has no key yet.
                    self.discard_places(writer_id);
                }
            }
            _ => {}
        }
    }

    /// E4: a partner keeps a writer's copies until its eviction has `settled`. If another has its id by then, or has had, the
    /// pages are that one's.
    fn discard_evicted(&mut self, settled: CutNumber) {
        while let Some((_, writer_id)) = self.evicted.pop_front_if(|(cut, _)| *cut <= settled) {
            let has_heir = self.metadata.sessions.contains_key(&writer_id)
                || self.evicted.iter().any(|&(_, later)| later == writer_id);
            if !has_heir {
                self.discard_places(writer_id);
            }
        }
    }

    fn discard_places(&self, writer_id: WriterId) {
        let ranges = layout::inbox_ranges(writer_id).into_iter();
        ranges.filter(|it| it.end <= self.inboxes.bytes()).for_each(|it| self.inboxes.discard(it));
    }

    /// Forgets an epoch whose last cut has been applied, unless that lacks a post. A stored cut beyond that one is lost.
    pub fn end_epoch(&mut self) {
        let is_applying = self.is_applying();
        if let Some(cut) = self.tail.unapplied.pop_front_if(|_| is_applying) {
            assert!(self.lacks_posts(), "a cut that has been begun is finished before its epoch ends");
            if self.fetched.has_lost_a_post(cut.number) {
                tracing::error!(cut = %cut.number, "this node's replicas fall behind, since a post is missing or damaged");
            } else {
                tracing::warn!(cut = %cut.number, "this node's replicas fall behind, since the epoch has ended before it could fetch its posts");
            }
            self.metadata.take(&cut);
        }
        self.inboxes.discard(0..self.inboxes.bytes());
        (self.fetched, self.evicted) = Default::default();
        let dropped = std::mem::take(&mut self.tail).unapplied;
        if let Some(first) = dropped.front() {
            let later_cuts = dropped.len() - 1;
            tracing::info!(cut = %first.number, later_cuts, "dropping a stored cut that did not become the last of its epoch");
        }
    }

    /// C7: only a replica that is read fills the recent ring, so one that comes to be read has no earlier state.
    pub fn forget_recent_versions(&mut self, up_to: CutNumber) {
        self.lanes.iter_mut().for_each(|lane| lane.history.forget_recent(up_to));
    }
}
