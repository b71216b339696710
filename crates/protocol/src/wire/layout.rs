//! The regions that every node registers, what lies where in them, and the keys that open them.

use crate::map::Map;
use crate::model::ids::{BatchNumber, Incarnation, Seat, TableId};
use crate::model::limits::{BATCHES_IN_FLIGHT, FORWARDED_MAX, SEATS};
use farline_verbs::{Key, LINE_BYTES, RegionId};
use std::ops::Range;

/// The room for one batch in an inbox. Only what is written costs memory.
pub const BATCH_BYTES: u64 = 6 << 20;

/// Small words by which nodes and writers tell each other how far they have come. See [`board`].
pub const BOARD: RegionId = RegionId(0);
/// Each writer's inbox.
pub const INBOXES: RegionId = RegionId(1);
/// The rings of older versions.
pub const HISTORY: RegionId = RegionId(2);
/// On the sequencer: for each writer, a ring of the combiner's verdicts.
pub const VERDICTS: RegionId = RegionId(3);

/// The size of [`INBOXES`].
pub const INBOXES_BYTES: u64 = (SEATS * BATCHES_IN_FLIGHT) as u64 * BATCH_BYTES;
/// The size of [`VERDICTS`].
pub const VERDICTS_BYTES: u64 = 8 * (SEATS * FORWARDED_MAX) as u64;

/// The region that holds a table's slots.
#[inline]
pub fn table_region(table: TableId) -> RegionId {
    RegionId(table.0)
}

/// Where a batch goes in [`INBOXES`].
pub fn batch_offset(seat: Seat, batch: BatchNumber) -> u64 {
    (seat.index() * BATCHES_IN_FLIGHT + batch.index() % BATCHES_IN_FLIGHT) as u64 * BATCH_BYTES
}

/// All of a seat's places in [`INBOXES`].
pub fn inbox_range(seat: Seat) -> Range<u64> {
    let start = batch_offset(seat, BatchNumber(0));
    start..start + BATCHES_IN_FLIGHT as u64 * BATCH_BYTES
}

/// Where a writer's verdict of a given number goes in [`VERDICTS`].
pub fn verdict_offset(seat: Seat, number: u64) -> u64 {
    8 * (seat.index() * FORWARDED_MAX + number as usize % FORWARDED_MAX) as u64
}

/// Offsets in [`BOARD`].
pub mod board {
    use super::{BatchNumber, LINE_BYTES, SEATS, Seat};
    use crate::model::slot::Ring;

    /// The last cut that this node has applied.
    pub const APPLIED: u64 = 0;
    /// On the sequencer: the last cut that every node has applied.
    pub const CLOSED: u64 = 8;
    const HORIZONS: u64 = 16;
    const READY: u64 = LINE_BYTES;
    const RECEIPTS: u64 = READY + SEATS as u64 * LINE_BYTES;
    /// The size of the board.
    pub const BYTES: u64 = RECEIPTS + SEATS as u64 * LINE_BYTES;

    /// The earliest state that can still be read through a ring.
    pub fn horizon(ring: Ring) -> u64 {
        HORIZONS + 8 * ring as u64
    }

    /// On the sequencer, from a writer: its incarnation, its last ready batch, the verdicts that it has
    /// taken, a pulse that changes with every write, and four words of figures for operators.
    pub fn ready(seat: Seat) -> u64 {
        READY + LINE_BYTES * u64::from(seat.0)
    }

    /// For a writer: its last batch in a cut that this node knows to have closed, and on the sequencer
    /// the verdicts issued to it.
    pub fn receipt(seat: Seat) -> u64 {
        RECEIPTS + LINE_BYTES * u64::from(seat.0)
    }

    /// What the sequencer writes at [`receipt`].
    pub fn receipt_words(closed: BatchNumber, verdicts_issued: u64) -> [u64; 2] {
        [closed.0, verdicts_issued]
    }
}

impl Map {
    fn key(&self, holder: u64) -> Key {
        Key(self.cluster.wrapping_add(holder))
    }

    /// The key under which members write to each other.
    pub fn member_key(&self) -> Key {
        self.key(u64::from(self.epoch.0) << 1)
    }

    /// The key under which clients read.
    pub fn reader_key(&self) -> Key {
        self.key(u64::from(self.epoch.0) << 1 | 1)
    }

    /// One writer's key, which its eviction revokes. Only 24 bits of the epoch fit, which is enough because no two
    /// writers are told the same incarnation.
    pub fn writer_key(&self, writer: Incarnation) -> Key {
        self.key(1 << 63 | u64::from(self.epoch.0) << 39 | writer.0)
    }
}
