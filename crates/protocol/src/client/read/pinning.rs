//! Reads that wait for the sequencer to pin a state for them, and what they ask it to pin.

use super::policy::{PINNED_SLOTS_WORDS_MAX, SHORT_READ_RECORDS};
use super::queue::Queue;
use crate::Time;
use crate::model::metadata::Pin;
use crate::model::rescued::SlotId;
use crate::wire::message::Command;
use crate::wire::snapshot::Snapshot;
use std::collections::BTreeSet;

/// The slots of these reads, if they are few enough to be pinned one by one.
pub fn few_slots(reads: &Queue) -> Option<Vec<SlotId>> {
    let (mut slots, mut words) = (BTreeSet::new(), 0);
    for place in reads.places() {
        words += if slots.insert((place.table, place.offset)) { place.slot_words() } else { 0 };
        if slots.len() > SHORT_READ_RECORDS && words > PINNED_SLOTS_WORDS_MAX {
            return None;
        }
    }
    Some(Vec::from_iter(slots))
}

#[derive(Debug)]
pub struct Pinning {
    pub reads: Queue,
    /// Whether they are here only because of the map (C9). Otherwise they would outlast any other state.
    pub is_shared: bool,
    pub rpc: Option<u32>,
    pub next_try: Time,
}

impl Pinning {
    pub fn of(reads: Queue) -> Pinning {
        Pinning { reads, is_shared: false, rpc: None, next_try: Time::ZERO }
    }

    /// A table's pin has every record saved that changes afterwards, in the ring that exports need. So it is kept for many
    /// records, and for a read whose last pin was not enough.
    pub fn command(&self) -> Command {
        if self.is_shared {
            return Command::Pin(Pin::ALL);
        }
        let tables = self.reads.places().map(|place| place.table);
        let slots = few_slots(&self.reads).filter(|_| self.reads.terms().all(|terms| terms.at.is_none()));
        slots.map_or_else(|| Command::Pin(Pin::covering(tables)), Command::PinSlots)
    }

    pub fn into_reads_at(mut self, snapshot: Snapshot) -> Queue {
        self.reads.terms_mut().for_each(|terms| (terms.at, terms.is_pinned) = (Some(snapshot), true));
        self.reads
    }
}
