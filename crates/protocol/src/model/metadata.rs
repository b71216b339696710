//! Cuts, and the metadata: the tables and writers that every node knows of after applying them.

use crate::model::bounded::Ruling;
use crate::model::departed::Departed;
use crate::model::history::History;
use crate::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation, JobId, OrderId, TableId, WriterId};
use crate::model::job::{Present, ScanCommand, StateId};
use crate::model::limits::{COMBINER_ID, FIRST_TABLE};
use crate::model::orders::RecentOrders;
use crate::model::receipt::{Issue, Receipt};
use crate::model::rescued::{Rescued, SlotId};
use crate::model::session_outcome::{RequestOutcome, SessionOutcome};
use crate::model::slot::Ring;
use crate::model::stop::Stop;
use crate::model::table::TableEntry;
use crate::model::tally::Tally;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many incarnations are left out for each era that the epochs have passed.
const INCARNATIONS_PER_ERA: u64 = 1 << 20;

/// Which tables a snapshot's older versions are kept for, and in which ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pin {
    /// Only this one.
    Table(TableId),
    /// All with a lower id: those that existed at the time.
    Before(TableId),
    /// As `Table`, for a snapshot that a program has asked for, and may keep for any time.
    LastingTable(TableId),
    /// As `Before`, for such a snapshot.
    LastingBefore(TableId),
    /// As `Table`, with so many of the following ids too.
    Run(TableId, u16),
}

impl Pin {
    /// Every table. The sequencer narrows it to those that exist.
    pub const ALL: Pin = Pin::Before(TableId(u32::MAX));

    /// The narrowest that covers these tables.
    pub(crate) fn covering(mut tables: impl Iterator<Item = TableId>) -> Pin {
        tables.next().filter(|&first| tables.all(|table| table == first)).map_or(Pin::ALL, Pin::Table)
    }

    /// That for tables which were created together, from the `first` to the `last`.
    pub fn run(first: TableId, last: TableId) -> Pin {
        u16::try_from(last.0 - first.0).map_or(Pin::ALL, |more| Pin::Run(first, more))
    }

    /// Whether `table` is among them.
    pub fn covers(self, table: TableId) -> bool {
        match self {
            Pin::Table(pinned) | Pin::LastingTable(pinned) => table == pinned,
            Pin::Before(next) | Pin::LastingBefore(next) => table < next,
            Pin::Run(first, more) => table >= first && table.0 - first.0 <= more.into(),
        }
    }

    /// The same tables, in the ring that exports, long reads and transactions leave alone.
    #[must_use]
    pub fn lasting(self) -> Pin {
        match self {
            Pin::Table(table) => Pin::LastingTable(table),
            Pin::Before(next) => Pin::LastingBefore(next),
            Pin::Run(..) => Pin::ALL.lasting(),
            lasting => lasting,
        }
    }

    /// Without the tables from `next` on, which do not exist yet.
    pub(crate) fn narrowed(self, next: TableId) -> Pin {
        match self {
            Pin::Before(end) => Pin::Before(end.min(next)),
            Pin::LastingBefore(end) => Pin::LastingBefore(end.min(next)),
            one => one,
        }
    }

    pub(crate) fn ring(self) -> Ring {
        match self {
            Pin::Table(_) | Pin::Before(_) | Pin::Run(..) => Ring::Pinned,
            Pin::LastingTable(_) | Pin::LastingBefore(_) => Ring::Lasting,
        }
    }
}

/// The last cuts after which a table's state was pinned, for each of the two rings that keep such states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPins {
    /// For [`Ring::Pinned`].
    pub pinned: Option<CutNumber>,
    /// For [`Ring::Lasting`].
    pub lasting: Option<CutNumber>,
}

impl LastPins {
    pub(crate) fn of(self, ring: Ring) -> Option<CutNumber> {
        if ring == Ring::Lasting { self.lasting } else { self.pinned }
    }
}

/// A change to the metadata. It takes effect after the batches of its cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A writer takes a writer id, and its key is granted.
    Join(WriterId, Incarnation),
    /// The combiner decided these updates of a writer, in batches that are in this cut.
    Decided(WriterId, Incarnation, Vec<RequestOutcome>),
    /// A writer's key is revoked. Its batches up to this cut happened, and later ones never will.
    Evict(WriterId),
    /// A writer has learnt what became of an earlier incarnation.
    Forget(Incarnation),
    /// A table comes into being, full of zeros.
    Create(Arc<TableEntry>),
    /// A table goes.
    Drop(TableId),
    /// The state after this cut is pinned, and so stays readable for long.
    Pin(Pin),
    /// Every node scans the state after this cut.
    Scan(ScanCommand),
    /// A restore has begun, and is to fill these tables. The same cut drops the old ones, and creates these.
    Restoring(JobId, Vec<TableId>),
    /// These tables hold the whole of this checkpoint, and take these names.
    Restored(StateId, Vec<(TableId, String)>),
    /// This cut carries out this order, so no later one may.
    Ordered(OrderId),
    /// A stop has come this far, or is over.
    Stop(Option<Stop>),
    /// A table has so many records from now on. The new ones are zeros.
    Grow(TableId, u64),
    /// A table takes another name.
    Rename(TableId, String),
    /// The same, for a table that has been restored beside the others, and whether it has gone back by that.
    Installed(TableId, String, bool),
    /// The serving replicas save these slots in the pinned ring, as they are after this cut.
    PinSlots(Vec<SlotId>),
    /// A writer has taken the rulings on its batches up to this one.
    RulingsTaken(WriterId, BatchNumber),
    /// The batches of this cut change no record, as when all their updates were refused. Nor has any since that cut.
    UnchangedSince(CutNumber),
    /// The epochs have come to this era, and the writers' incarnations go on from this one. It is a cut's first event.
    Leap(u32, Incarnation),
    /// P6: the cut carries a receipt for the disks. It changes no record, and nobody needs to wait for it.
    Receipt(Box<Issue>),
    /// P21: a cluster that has come back is as safe as ever, and takes changes from now on.
    Mended,
}

impl Event {
    /// The slots that it pins one by one.
    pub(crate) fn pinned_slots(&self) -> &[SlotId] {
        if let Event::PinSlots(slots) = self { slots } else { &[] }
    }
}

/// How far a cut takes one writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    /// The writer.
    pub writer_id: WriterId,
    /// The last batch included.
    pub batch: BatchNumber,
    /// How many of the combiner's outcomes it has fetched.
    pub outcomes_taken: u64,
}

/// A numbered list of batches and events, which every node applies in the same order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One more than the cut before.
    pub number: CutNumber,
    /// The last cut that every active member had applied when this one was made.
    pub settled: CutNumber,
    /// The writers that have new batches in it.
    pub advances: Vec<Advance>,
    /// R4: how many of those batches each member must find in its inboxes.
    pub posts: Tally,
    /// B6: on those of the batches that test or fetch bounded counters, in the same order. They are no events, since the
    /// configuration store may leave those out.
    pub rulings: Vec<Ruling>,
    /// What else happens in it.
    pub events: Vec<Event>,
}

impl Cut {
    /// D1: whether it may close before it settles. Whatever else a cut does, such as making a table, any client may hear
    /// of once it has closed, and takes to have been done on every member.
    pub(crate) fn may_leave_laggards(&self) -> bool {
        use Event::*;
        self.events.iter().all(|event| match event {
            Decided(..) | Forget(_) | RulingsTaken(..) | UnchangedSince(_) | Ordered(_) | Receipt(_) => true,
            // D8: their callers are answered only when it has settled.
            Join(..) | Evict(_) | Pin(_) | PinSlots(_) => true,
            Create(_) | Drop(_) | Grow(..) | Rename(..) | Installed(..) | Restoring(..) | Restored(..) => {
                false
            }
            Scan(_) | Stop(_) | Leap(..) | Mended => false,
        })
    }

    /// A measure of the size of a cut. An entry takes some six bytes.
    pub(crate) fn entries(&self) -> usize {
        let outcomes =
            |event: &Event| if let Event::Decided(_, _, outcomes) = event { outcomes.len() } else { 0 };
        let rulings = self.rulings.iter().map(Ruling::bytes).sum::<usize>() / 6;
        self.advances.len()
            + self.posts.bytes() / 6
            + rulings
            + self.events.iter().map(|event| 1 + outcomes(event) + event.pinned_slots().len()).sum::<usize>()
    }
}

/// A restore that has taken the place of the tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// Which run of the command it is.
    pub attempt: JobId,
    /// What [`Metadata::table_changes`] was once it had begun.
    pub began: u64,
    /// The cut in which it began.
    pub cut: CutNumber,
    /// The tables that it fills.
    pub tables: Vec<TableId>,
    /// Whether they are whole, and have their real names.
    pub is_finished: bool,
}

/// What the cuts so far add up to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Metadata {
    /// The last cut that went into it.
    pub cut: CutNumber,
    /// The tables that exist.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// The last cut whose batches may have changed a record. None has changed since.
    pub last_change: CutNumber,
    /// How many times tables have been created, dropped, grown or renamed.
    pub table_changes: u64,
    /// The cut in which that has last happened.
    pub last_table_change: CutNumber,
    /// The id of the next table.
    pub next_table: TableId,
    /// The writers.
    pub sessions: BTreeMap<WriterId, (Incarnation, SessionOutcome)>,
    /// The number of the next writer to join.
    pub next_incarnation: Incarnation,
    /// The era for which that has last leapt.
    pub era: u32,
    /// Evicted writers, which may wake and ask.
    pub departed: Departed,
    /// The checkpoint that the cluster was last restored from.
    pub restored_from: Option<StateId>,
    /// The last restore that has begun.
    pub last_restore: Option<Box<Restoration>>,
    /// For each table, when its state was last pinned.
    pub pinned: BTreeMap<TableId, LastPins>,
    /// The last scan that was asked for. Its client may ask again after a change of map.
    pub last_scan: Option<JobId>,
    /// The most [`shard_bytes`](Self::shard_bytes) that have been saved or restored.
    pub saved_shard_bytes: u64,
    /// The orders that were carried out last.
    pub orders: RecentOrders,
    /// The records among the map's losses that were saved. A salvage sets them, as its epoch begins.
    pub rescued: Rescued,
    /// While there is one, no writer joins and no table changes.
    pub stop: Option<Stop>,
    /// The last receipt, if the nodes keep a redo log.
    pub receipt: Option<Arc<Receipt>>,
    /// P21: whether the cluster has come back from its disks, and has yet to take any change.
    pub is_mending: bool,
}

impl Metadata {
    /// The metadata of a new cluster.
    pub fn new(cluster: u64) -> Metadata {
        Metadata {
            cut: CutNumber(0),
            tables: BTreeMap::new(),
            last_change: CutNumber(0),
            table_changes: 0,
            last_table_change: CutNumber(0),
            // So that a table opened on one cluster is not taken for a table of another.
            next_table: TableId(FIRST_TABLE.0 + (cluster >> 34) as u32),
            sessions: BTreeMap::new(),
            next_incarnation: Incarnation(1),
            era: 0,
            departed: Departed::default(),
            restored_from: None,
            last_restore: None,
            pinned: BTreeMap::new(),
            last_scan: None,
            saved_shard_bytes: 0,
            orders: RecentOrders::default(),
            rescued: Rescued::default(),
            stop: None,
            receipt: None,
            is_mending: false,
        }
    }

    /// An epoch begins with every writer evicted, and a new combiner.
    pub fn begin(&mut self, epoch: Epoch) {
        self.evict_all();
        self.sessions.insert(COMBINER_ID, (Incarnation::combiner(epoch), SessionOutcome::default()));
    }

    /// Ends every session. That packs the session outcomes, so that the metadata fits in a message.
    pub fn evict_all(&mut self) {
        self.sessions.remove(&COMBINER_ID);
        while let Some((&writer_id, _)) = self.sessions.first_key_value() {
            self.record(&Event::Evict(writer_id));
        }
    }

    /// C10: the epochs leap to a later era when the configuration store has been in doubt. A history that an operator has
    /// then abandoned may have given out the next incarnations, and its writers may still hold them. So those leap too.
    pub(crate) fn leap_to(&self, era: u32) -> Option<Event> {
        let eras = era.checked_sub(self.era).filter(|&eras| eras > 0)?;
        let writer = Incarnation(self.next_incarnation.0 + u64::from(eras) * INCARNATIONS_PER_ERA);
        (writer < Incarnation::combiner(Epoch(0))).then_some(Event::Leap(era, writer))
    }

    /// The memory that one replica of one shard takes, over all tables.
    pub fn shard_bytes(&self) -> u64 {
        self.tables.values().map(|entry| entry.shape.shard_bytes()).fold(0, u64::saturating_add)
    }

    /// Whether a table is one that a restore has yet to finish.
    pub fn is_unfinished(&self, table: TableId) -> bool {
        self.last_restore.as_ref().is_some_and(|it| !it.is_finished && it.tables.contains(&table))
    }

    /// Whether a restore is under way, or was cut short. An operator who drops all its tables has given it up.
    pub fn is_restoring(&self) -> bool {
        let unfinished = self.last_restore.iter().filter(|it| !it.is_finished);
        unfinished.flat_map(|it| &it.tables).any(|table| self.tables.contains_key(table))
    }

    /// The state after its last cut, under a map with this cluster, history and epoch, as asked for at this time.
    pub fn present(
        &self,
        (cluster, history, epoch): (u64, History, Epoch),
        unix_milliseconds: u64,
    ) -> Present {
        let earliest = self.restored_from.map_or(0, |it| it.unix_milliseconds.saturating_add(1));
        let (restore, unix_milliseconds) = (self.last_restore.as_ref(), unix_milliseconds.max(earliest));
        let history = StateId::history_of(cluster, history, restore.map_or(0, |it| it.began));
        Present {
            state: StateId { unix_milliseconds, history, epoch, cut: self.cut },
            // A restore that was given up has dropped what the one before it had brought.
            restored_from: self.restored_from.filter(|_| restore.is_none_or(|it| it.is_finished)),
        }
    }

    /// Whether a restore has taken the place of the state after this cut.
    pub fn has_discarded(&self, cut: CutNumber) -> bool {
        self.last_restore.as_ref().is_some_and(|restore| cut < restore.cut)
    }

    /// The writer id of an incarnation that still has one.
    pub fn writer_id_of(&self, incarnation: Incarnation) -> Option<WriterId> {
        self.sessions.iter().find(|(_, (holder, _))| *holder == incarnation).map(|(&writer_id, _)| writer_id)
    }

    /// Records that a writer's batches are in a cut.
    pub fn advance(&mut self, advance: Advance) {
        let (_, session_outcome) =
            self.sessions.get_mut(&advance.writer_id).expect("only a writer with a session has batches");
        if std::mem::replace(&mut session_outcome.last_batch, advance.batch) < advance.batch {
            self.last_change = self.cut.next();
        }
        let taken = advance
            .outcomes_taken
            .saturating_sub(session_outcome.outcomes_taken)
            .min(session_outcome.outcomes.len() as u64);
        session_outcome.outcomes.drain(..taken as usize);
        session_outcome.outcomes_taken += taken;
    }

    /// Keeps a ruling for its writer.
    pub fn keep(&mut self, ruling: &Ruling) {
        self.sessions.entry(ruling.writer_id).and_modify(|(_, session_outcome)| session_outcome.keep(ruling));
    }

    /// Records the batches of the next cut.
    pub fn take_batches(&mut self, cut: &Cut) {
        cut.advances.iter().for_each(|&advance| self.advance(advance));
        cut.rulings.iter().for_each(|ruling| self.keep(ruling));
    }

    /// Pins the state after its last cut.
    pub fn pin_all(&mut self) {
        let pins = LastPins { pinned: Some(self.cut), lasting: Some(self.cut) };
        self.pinned = self.tables.keys().map(|&table| (table, pins)).collect();
    }

    /// Records the whole of the next cut.
    pub fn take(&mut self, cut: &Cut) {
        self.take_batches(cut);
        cut.events.iter().for_each(|event| self.record(event));
        self.cut = cut.number;
    }

    /// Ends the restore of one table.
    fn install(&mut self, table: TableId, name: &str) {
        let (since, entry) = (self.cut.next(), self.entry_mut(table));
        (entry.spec.name, entry.since) = (name.into(), since);
    }

    fn entry_mut(&mut self, table: TableId) -> &mut TableEntry {
        Arc::make_mut(self.tables.get_mut(&table).expect("only a table that exists is changed"))
    }

    /// Records one event of the next cut.
    pub fn record(&mut self, event: &Event) {
        if matches!(event, Event::Scan(ScanCommand { save: true, .. }) | Event::Restored(..)) {
            self.saved_shard_bytes = self.saved_shard_bytes.max(self.shard_bytes());
        }
        let table_changes = self.table_changes;
        match event {
            &Event::Join(writer_id, incarnation) => {
                let before = self.sessions.insert(writer_id, (incarnation, SessionOutcome::default()));
                assert!(before.is_none(), "writer id {writer_id} was given twice");
                self.next_incarnation = incarnation.next();
            }
            Event::Decided(writer_id, writer, outcomes) => {
                if let Some((_, session_outcome)) =
                    self.sessions.get_mut(writer_id).filter(|(holder, _)| holder == writer)
                {
                    session_outcome.outcomes.extend(outcomes);
                } else {
                    self.departed.extend(*writer, outcomes);
                }
            }
            Event::Evict(writer_id) => {
                let (writer, session_outcome) =
                    self.sessions.remove(writer_id).expect("only a writer with a session is evicted");
                self.departed.insert(writer, session_outcome);
            }
            Event::Forget(writer) => self.departed.forget(*writer),
            Event::Create(entry) => {
                self.next_table = entry.shape.table.next();
                self.tables.insert(entry.shape.table, Arc::clone(entry));
                self.table_changes += 1;
            }
            Event::Drop(table) => {
                self.pinned.remove(table);
                self.table_changes += u64::from(self.tables.remove(table).is_some());
                self.rescued.forget_unless_in(self.tables.keys().copied());
            }
            &Event::Restoring(attempt, ref tables) => {
                self.table_changes += 1;
                let (began, cut, tables) = (self.table_changes, self.cut.next(), tables.clone());
                self.last_restore =
                    Some(Box::new(Restoration { attempt, began, cut, tables, is_finished: false }));
            }
            Event::Restored(state, names) => {
                self.last_restore.iter_mut().for_each(|restore| restore.is_finished = true);
                names.iter().for_each(|(table, name)| self.install(*table, name));
                self.restored_from = Some(*state);
                self.table_changes += 1;
            }
            &Event::Grow(table, record_count) => {
                let entry = self.entry_mut(table);
                entry.shape = entry.shape.grown_to(record_count);
                entry.spec.record_count = entry.shape.record_count;
                self.table_changes += 1;
            }
            Event::Rename(table, name) => {
                self.entry_mut(*table).spec.name.clone_from(name);
                self.table_changes += 1;
            }
            Event::Installed(table, name, goes_back) => {
                self.install(*table, name);
                if *goes_back {
                    let spec = &mut self.entry_mut(*table).spec;
                    spec.nonce = spec.nonce_after_setback();
                }
                self.table_changes += 1;
            }
            Event::Pin(pin) => {
                for &table in self.tables.keys().filter(|&&table| pin.covers(table)) {
                    let LastPins { pinned, lasting } = self.pinned.entry(table).or_default();
                    *(if pin.ring() == Ring::Lasting { lasting } else { pinned }) = Some(self.cut.next());
                }
            }
            Event::PinSlots(_) => {}
            &Event::Leap(era, writer) => (self.era, self.next_incarnation) = (era, writer),
            Event::UnchangedSince(cut) => self.last_change = *cut,
            &Event::RulingsTaken(writer_id, batch) => {
                self.sessions
                    .entry(writer_id)
                    .and_modify(|(_, it)| it.rulings.retain(|kept| kept.batch > batch));
            }
            Event::Scan(command) => self.last_scan = Some(command.job),
            Event::Receipt(issue) => {
                self.receipt = Some(issue.receipt(self.receipt.as_deref(), self.cut).into())
            }
            Event::Mended => self.is_mending = false,
            Event::Stop(stop) => self.stop = *stop,
            Event::Ordered(order) => self.orders.insert(self.cut.next(), *order),
        }
        if self.table_changes > table_changes {
            self.last_table_change = self.cut.next();
        }
    }
}
