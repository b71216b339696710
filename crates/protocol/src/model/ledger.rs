//! Cuts, and the ledger: the tables and writers that every node knows of after applying them.

use crate::model::account::{Account, Verdict};
use crate::model::departed::Departed;
use crate::model::errand::{StateId, WalkOrder};
use crate::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation, Seat, TableId};
use crate::model::limits::{COMBINER_SEAT, FIRST_TABLE};
use crate::model::table::TableEntry;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Which tables a snapshot's older versions are kept for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// Only this one.
    Table(TableId),
    /// All with a lower id: those that existed at the time.
    Before(TableId),
}

impl Keep {
    /// Every table. The sequencer narrows it to those that exist.
    pub const ALL: Keep = Keep::Before(TableId(u32::MAX));

    /// Whether `table` is among them.
    pub fn covers(self, table: TableId) -> bool {
        match self {
            Keep::Table(kept) => table == kept,
            Keep::Before(next) => table < next,
        }
    }
}

/// A change to the ledger. It takes effect after the batches of its cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A writer takes a seat, and its key is granted.
    Join(Seat, Incarnation),
    /// The combiner decided these updates of a writer, in batches that are in this cut.
    Decided(Seat, Incarnation, Vec<Verdict>),
    /// A writer's key is revoked. Its batches up to this cut happened, and later ones never will.
    Evict(Seat),
    /// A writer has learnt what became of an earlier incarnation.
    Forget(Incarnation),
    /// A table comes into being, full of zeros.
    Create(Arc<TableEntry>),
    /// A table goes.
    Drop(TableId),
    /// The state after this cut is to stay readable for long.
    Keep(Keep),
    /// Every node walks over the state after this cut.
    Walk(WalkOrder),
    /// These tables hold the whole of this checkpoint, and take these names.
    Restored(StateId, Vec<(TableId, String)>),
}

/// How far a cut takes one writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    /// The writer.
    pub seat: Seat,
    /// The last batch included.
    pub batch: BatchNumber,
    /// How many of the combiner's verdicts it has fetched.
    pub verdicts_taken: u64,
}

/// A numbered list of batches and events, which every node applies in the same order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One more than the cut before.
    pub number: CutNumber,
    /// The writers that have new batches in it.
    pub advances: Vec<Advance>,
    /// What else happens in it.
    pub events: Vec<Event>,
}

/// What the cuts so far add up to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Ledger {
    /// The last cut that went into it.
    pub cut: CutNumber,
    /// The tables that exist.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// How many times tables have been created, dropped or renamed.
    pub table_changes: u64,
    /// The id of the next table.
    pub next_table: TableId,
    /// The writers.
    pub seats: BTreeMap<Seat, (Incarnation, Account)>,
    /// The number of the next writer to join.
    pub next_incarnation: Incarnation,
    /// Evicted writers, which may wake and ask.
    pub departed: Departed,
    /// The checkpoint that the cluster was last restored from.
    pub restored_from: Option<StateId>,
}

impl Ledger {
    /// The ledger of a new cluster.
    pub fn new(cluster: u64) -> Ledger {
        Ledger {
            cut: CutNumber(0),
            tables: BTreeMap::new(),
            table_changes: 0,
            // So that a table opened on one cluster is not taken for a table of another.
            next_table: TableId(FIRST_TABLE.0 + (cluster >> 34) as u32),
            seats: BTreeMap::new(),
            next_incarnation: Incarnation(1),
            departed: Departed::default(),
            restored_from: None,
        }
    }

    /// An epoch begins with every writer evicted, and a new combiner.
    pub fn begin(&mut self, epoch: Epoch) {
        self.evict_all();
        self.seats.insert(COMBINER_SEAT, (Incarnation::combiner(epoch), Account::default()));
    }

    /// Empties every seat. That packs the accounts, so that the ledger fits in a message.
    pub fn evict_all(&mut self) {
        self.seats.remove(&COMBINER_SEAT);
        while let Some((&seat, _)) = self.seats.first_key_value() {
            self.record(&Event::Evict(seat));
        }
    }

    /// The memory that one replica of one shard takes, over all tables.
    pub fn shard_bytes(&self) -> u64 {
        self.tables.values().map(|entry| entry.shape.shard_bytes()).sum()
    }

    /// The seat of an incarnation that still has one.
    pub fn seat_of(&self, incarnation: Incarnation) -> Option<Seat> {
        self.seats.iter().find(|(_, (seated, _))| *seated == incarnation).map(|(&seat, _)| seat)
    }

    /// Records that a writer's batches are in a cut.
    pub fn advance(&mut self, advance: Advance) {
        let (_, account) = self.seats.get_mut(&advance.seat).expect("only a seated writer has batches");
        account.last_batch = advance.batch;
        let taken =
            advance.verdicts_taken.saturating_sub(account.verdicts_taken).min(account.verdicts.len() as u64);
        account.verdicts.drain(..taken as usize);
        account.verdicts_taken += taken;
    }

    /// Records one event.
    pub fn record(&mut self, event: &Event) {
        match event {
            &Event::Join(seat, incarnation) => {
                let before = self.seats.insert(seat, (incarnation, Account::default()));
                assert!(before.is_none(), "seat {seat} was given twice");
                self.next_incarnation = incarnation.next();
            }
            Event::Decided(seat, writer, verdicts) => {
                if let Some((_, account)) = self.seats.get_mut(seat).filter(|(seated, _)| seated == writer) {
                    account.verdicts.extend(verdicts);
                } else {
                    self.departed.extend(*writer, verdicts);
                }
            }
            Event::Evict(seat) => {
                let (writer, account) = self.seats.remove(seat).expect("only a seated writer is evicted");
                self.departed.insert(writer, account);
            }
            Event::Forget(writer) => self.departed.forget(*writer),
            Event::Create(entry) => {
                self.next_table = entry.shape.table.next();
                self.tables.insert(entry.shape.table, Arc::clone(entry));
                self.table_changes += 1;
            }
            Event::Drop(table) => self.table_changes += u64::from(self.tables.remove(table).is_some()),
            Event::Restored(state, names) => {
                for (table, name) in names {
                    let entry = self.tables.get_mut(table).expect("only a table that exists is renamed");
                    Arc::make_mut(entry).spec.name.clone_from(name);
                }
                (self.restored_from, self.table_changes) = (Some(*state), self.table_changes + 1);
            }
            Event::Keep(_) | Event::Walk(_) => {}
        }
    }
}
