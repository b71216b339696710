//! Cuts, and the ledger: the tables and writers that every node knows of after applying them.

use crate::ids::{BatchNumber, CutNumber, Incarnation, Seat, TableId};
use crate::layout::FIRST_TABLE;
use crate::table::TableEntry;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many evicted writers the ledger remembers, besides those that have said they know.
const DEPARTED_MAX: usize = 1 << 16;

/// A change to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A writer takes a seat, and its key is granted.
    Join(Seat, Incarnation),
    /// A writer's key is revoked. Its locks stand until it has been repaired.
    Evict(Seat),
    /// These batches in an evicted writer's log are installed, and its other locks are void.
    Repaired(Seat, Vec<BatchNumber>),
    /// A writer has learnt what became of an earlier incarnation.
    Forget(Incarnation),
    /// A table comes into being, full of zeros.
    Create(Arc<TableEntry>),
    /// A table goes.
    Drop(TableId),
}

/// A numbered list of events, which every node applies in the same order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One more than the cut before.
    pub number: CutNumber,
    /// What happens in it.
    pub events: Vec<Event>,
}

/// A writer that has a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seated {
    /// Which stay this is.
    pub incarnation: Incarnation,
    /// Whether it has been evicted, and waits to be repaired.
    pub evicted: bool,
}

/// What became of an evicted writer's last batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// These happened. Any other that was under way never will.
    pub committed: Vec<BatchNumber>,
}

/// What the cuts so far add up to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// The last cut that went into it.
    pub cut: CutNumber,
    /// The tables that exist.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// The id of the next table.
    pub next_table: TableId,
    /// The writers.
    pub seats: BTreeMap<Seat, Seated>,
    /// The number of the next writer to join.
    pub next_incarnation: Incarnation,
    /// Writers that may wake and ask.
    pub departed: BTreeMap<Incarnation, Departure>,
}

impl Ledger {
    /// The ledger of a new cluster.
    pub fn new(cluster: u64) -> Ledger {
        Ledger {
            cut: CutNumber(0),
            tables: BTreeMap::new(),
            // So that a table opened on one cluster is not taken for a table of another.
            next_table: TableId(FIRST_TABLE.0 + (cluster >> 34) as u32),
            seats: BTreeMap::new(),
            next_incarnation: Incarnation(1),
            departed: BTreeMap::new(),
        }
    }

    /// The seat of an incarnation that still has one.
    pub fn seat_of(&self, incarnation: Incarnation) -> Option<Seat> {
        self.seats.iter().find(|(_, seated)| seated.incarnation == incarnation).map(|(&seat, _)| seat)
    }

    /// Records one event.
    pub fn record(&mut self, event: &Event) {
        match event {
            &Event::Join(seat, incarnation) => {
                let before = self.seats.insert(seat, Seated { incarnation, evicted: false });
                assert!(before.is_none(), "seat {seat} was given twice");
                self.next_incarnation = incarnation.next();
            }
            Event::Evict(seat) => {
                self.seats.get_mut(seat).expect("only a seated writer is evicted").evicted = true
            }
            Event::Repaired(seat, committed) => {
                let seated = self.seats.remove(seat).expect("only a seated writer is repaired");
                self.departed.insert(seated.incarnation, Departure { committed: committed.clone() });
                if self.departed.len() > DEPARTED_MAX {
                    self.departed.pop_first();
                }
            }
            Event::Forget(incarnation) => drop(self.departed.remove(incarnation)),
            Event::Create(entry) => {
                self.next_table = entry.shape.table.next();
                self.tables.insert(entry.shape.table, Arc::clone(entry));
            }
            Event::Drop(table) => drop(self.tables.remove(table)),
        }
    }
}
