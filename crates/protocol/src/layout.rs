//! The regions that every node registers, what lies where in them, and the keys that open them.

use crate::ids::{BatchNumber, Incarnation, MemberIndex, Seat, TableId};
use crate::map::Map;
use farline_fabric::{Key, LINE_BYTES, RegionId};

/// The most writers at one time. A client that only reads takes no seat.
pub const SEATS: usize = 2048;
/// The most members of a map.
pub const MEMBERS_MAX: usize = 1024;
/// The most batches that one writer has under way.
pub const BATCHES_IN_FLIGHT: usize = 4;
/// The room for one batch in a writer's log.
pub const BATCH_BYTES: u64 = 4 << 20;
/// The room for one encoded cut.
pub const CUT_BYTES: u64 = 8 << 20;

/// Small words by which nodes and writers tell each other how far they have come. See [`board`].
pub const BOARD: RegionId = RegionId(0);
/// The body of the latest cut.
pub const CUT: RegionId = RegionId(1);
/// Each writer's log.
pub const LOGS: RegionId = RegionId(2);
/// Table ids start above the fixed regions.
pub const FIRST_TABLE: TableId = TableId(16);

/// The size of [`LOGS`].
pub const LOGS_BYTES: u64 = (SEATS * BATCHES_IN_FLIGHT) as u64 * BATCH_BYTES;

/// The region that holds a table's slots.
#[inline]
pub fn table_region(table: TableId) -> RegionId {
    RegionId(table.0)
}

/// Where a batch goes in [`LOGS`].
pub fn batch_offset(seat: Seat, batch: BatchNumber) -> u64 {
    (seat.index() * BATCHES_IN_FLIGHT + batch.index() % BATCHES_IN_FLIGHT) as u64 * BATCH_BYTES
}

/// The three members that hold a writer's log.
pub fn log_members(map: &Map, seat: Seat) -> &[MemberIndex] {
    &map.shards[seat.index() % map.shards.len()]
}

/// Offsets in [`BOARD`].
pub mod board {
    use super::{LINE_BYTES, MEMBERS_MAX, MemberIndex, SEATS, Seat};

    /// Two words that the sequencer writes after the body of a cut: its number, and its length.
    pub const CUT_HEADING: u64 = LINE_BYTES;
    const APPLIED: u64 = 2 * LINE_BYTES;
    const READY: u64 = APPLIED + MEMBERS_MAX as u64 * 8;
    /// The size of the board.
    pub const BYTES: u64 = READY + SEATS as u64 * LINE_BYTES;

    /// On the sequencer: the last cut that `member` has applied.
    pub fn applied(member: MemberIndex) -> u64 {
        APPLIED + 8 * u64::from(member.0)
    }

    /// On the sequencer: a writer's incarnation, and the last batch that it has finished.
    pub fn ready(seat: Seat) -> u64 {
        READY + LINE_BYTES * u64::from(seat.0)
    }
}

impl Map {
    fn key(&self, holder: u64) -> Key {
        Key(self.cluster.wrapping_add(u64::from(self.epoch.0) << 40 | holder))
    }

    /// The key under which members write to each other.
    pub fn member_key(&self) -> Key {
        self.key(0)
    }

    /// The key under which clients read.
    pub fn reader_key(&self) -> Key {
        self.key(1)
    }

    /// One writer's key, which its eviction revokes.
    pub fn writer_key(&self, writer: Incarnation) -> Key {
        self.key(1 + writer.0)
    }
}
