//! The regions that every node registers, what lies where in them, and the keys that open them.

use crate::map::Map;
use crate::model::ids::{BatchNumber, Incarnation, TableId, WriterId};
use crate::model::limits::{FORWARDED_MAX, WRITERS_MAX};
use farline_verbs::{Key, LINE_BYTES, RegionId};
use std::ops::Range;

/// How many places a writer has in each inbox. Only what is written costs memory.
pub const PLACES: usize = 32;
/// It has so many [further](Row::Further) ones, which it uses only while a member lags.
pub const FURTHER_PLACES: usize = 96;
/// Each has a *cell* for a batch's heading, and for the rest of it if that fits. Every node looks at the heading of every
/// batch, so the cells lie close together.
pub const CELL_BYTES: u64 = 128;
/// The room in a place, for the rest of a batch that does not.
pub const PLACE_BYTES: u64 = 384 << 10;
/// A batch that needs more goes in one of so many large places.
pub const LARGE_PLACES: usize = 6;
/// The room in each of those.
pub const LARGE_PLACE_BYTES: u64 = 6 << 20;

/// One of the parts of [`INBOXES`], in which each writer id has so many rooms of one size.
#[derive(Clone, Copy)]
struct Tier {
    start: u64,
    /// From one writer id's rooms to the next's.
    stride: u64,
    rooms: u64,
    room_bytes: u64,
}

const CELLS: Tier = Tier::new(0, PLACES, CELL_BYTES);
const FURTHER_CELLS: Tier = Tier::new(CELLS.start_of(WRITERS_MAX), FURTHER_PLACES, CELL_BYTES);
const SMALL: Tier = Tier::new(FURTHER_CELLS.start_of(WRITERS_MAX), PLACES, PLACE_BYTES);
/// The last two take turns, so that a region can end after any writer id's.
const LARGE: Tier = Tier {
    stride: LARGE_PLACES as u64 * LARGE_PLACE_BYTES + FURTHER_PLACES as u64 * PLACE_BYTES,
    ..Tier::new(SMALL.start_of(WRITERS_MAX), LARGE_PLACES, LARGE_PLACE_BYTES)
};
const FURTHER: Tier =
    Tier { stride: LARGE.stride, ..Tier::new(LARGE.end_of(0), FURTHER_PLACES, PLACE_BYTES) };

impl Tier {
    const fn new(start: u64, rooms: usize, room_bytes: u64) -> Tier {
        Tier { start, stride: rooms as u64 * room_bytes, rooms: rooms as u64, room_bytes }
    }

    const fn start_of(self, writer_id: usize) -> u64 {
        self.start + writer_id as u64 * self.stride
    }

    const fn end_of(self, writer_id: usize) -> u64 {
        self.start_of(writer_id) + self.rooms * self.room_bytes
    }

    fn offset(self, writer_id: WriterId, batch: BatchNumber) -> u64 {
        self.start_of(writer_id.index()) + batch.0 % self.rooms * self.room_bytes
    }
}

/// Small words by which nodes and writers tell each other how far they have come. See [`control`].
pub const CONTROL: RegionId = RegionId(0);
/// Each writer's inbox.
pub const INBOXES: RegionId = RegionId(1);
/// The rings of older versions.
pub const HISTORY: RegionId = RegionId(2);
/// On the sequencer: for each writer, a ring of the combiner's outcomes.
pub const OUTCOMES: RegionId = RegionId(3);

/// The size of [`INBOXES`], if so many writer ids have large and further places.
pub fn inboxes_bytes(large_inboxes: usize) -> u64 {
    LARGE.start_of(large_inboxes)
}

/// The size of [`OUTCOMES`].
pub const OUTCOMES_BYTES: u64 = 8 * (WRITERS_MAX * FORWARDED_MAX) as u64;

/// The region that holds a table's slots.
#[inline]
pub fn table_region(table: TableId) -> RegionId {
    RegionId(table.0)
}

/// Which of its writer's cells and places a batch has. That is the same on every member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Row {
    /// Among members that keep up, no other memory is ever touched.
    #[default]
    Usual,
    /// D5: the usual one still has a batch that has yet to settle.
    Further,
}

impl Row {
    /// In the order in which to look for a batch.
    pub const ALL: [Row; 2] = [Row::Usual, Row::Further];

    /// Those that writers use where so many members may lag.
    pub fn in_use(lagging_max: usize) -> &'static [Row] {
        if lagging_max > 0 { &Row::ALL } else { &[Row::Usual] }
    }

    /// How many places it has.
    pub fn places(self) -> usize {
        if self == Row::Usual { PLACES } else { FURTHER_PLACES }
    }

    /// A batch's cell in [`INBOXES`].
    pub fn cell_offset(self, writer_id: WriterId, batch: BatchNumber) -> u64 {
        if self == Row::Usual { CELLS } else { FURTHER_CELLS }.offset(writer_id, batch)
    }

    /// Its place.
    pub fn batch_offset(self, writer_id: WriterId, batch: BatchNumber) -> u64 {
        if self == Row::Usual { SMALL } else { FURTHER }.offset(writer_id, batch)
    }
}

/// A batch's large place, whichever its row is.
pub fn large_batch_offset(writer_id: WriterId, batch: BatchNumber) -> u64 {
    LARGE.offset(writer_id, batch)
}

/// All of a writer id's cells and places in [`INBOXES`].
pub fn inbox_ranges(writer_id: WriterId) -> [Range<u64>; 5] {
    let tiers = [CELLS, FURTHER_CELLS, SMALL, LARGE, FURTHER];
    tiers.map(|tier| tier.start_of(writer_id.index())..tier.end_of(writer_id.index()))
}

/// Where a writer's outcome of a given number goes in [`OUTCOMES`].
pub fn outcome_offset(writer_id: WriterId, number: u64) -> u64 {
    8 * (writer_id.index() * FORWARDED_MAX + number as usize % FORWARDED_MAX) as u64
}

/// Offsets in [`CONTROL`].
pub mod control {
    use super::{BatchNumber, Incarnation, LINE_BYTES, PLACES, WRITERS_MAX, WriterId};
    use crate::Time;
    use crate::model::ids::CutNumber;
    use crate::model::limits::MEMBERS_MAX;
    use crate::model::slot::Ring;

    /// The last cut that this node has applied.
    pub const APPLIED: u64 = 0;
    /// On the sequencer: the last cut that has closed.
    pub const CLOSED: u64 = 8;
    /// On the sequencer: until when that will do for the latest state. See [`readable_until`].
    pub const READABLE_UNTIL: u64 = 16;
    const HORIZONS: u64 = 24;
    /// On the sequencer: its clock, in milliseconds.
    pub const CLOCK: u64 = 40;
    /// On the sequencer, in the next word: how the cluster's load is shared. See [`writers_word`].
    pub const WRITERS: u64 = CLOCK + 8;
    const LASTING_HORIZON: u64 = WRITERS + 8;
    /// On the sequencer, if the nodes keep a redo log: the last cut that is known to be durable, or zero. It begins the
    /// second line, since every read fetches the first.
    pub const DURABLE: u64 = LINE_BYTES;
    const READY: u64 = 2 * LINE_BYTES;
    const ACKNOWLEDGEMENTS: u64 = READY + WRITERS_MAX as u64 * LINE_BYTES;
    const STAGES: u64 = ACKNOWLEDGEMENTS + WRITERS_MAX as u64 * LINE_BYTES;
    const EVICTED: u64 = STAGES + WRITERS_MAX as u64 * LINE_BYTES;
    const EVICTED_WORDS: u64 = 1 << 14;
    const SCOPES: u64 = EVICTED + 8 * EVICTED_WORDS;
    const RECIPIENTS: u64 = SCOPES + WRITERS_MAX as u64 * LINE_BYTES;
    /// The size of the control region.
    pub const BYTES: u64 = RECIPIENTS + (WRITERS_MAX * PLACES * 8 * (1 + MEMBERS_MAX.div_ceil(64))) as u64;

    /// What the word at [`READABLE_UNTIL`] says: a moment by the sequencer's clock, or that there is no writer.
    pub fn readable_until(word: u64) -> Option<Time> {
        (word > 0).then(|| Time::from_millis(word))
    }

    /// So many `writers` have a session. The load is shared as among so many `sharers`, which allows for so many `halvings`.
    /// `kept` has the [bits](writer_bit) of those whose petitions wait for another's turn.
    pub fn writers_word(writers: usize, sharers: usize, halvings: u32, kept: u16) -> u64 {
        u64::from(kept) << 48 | (writers as u64) << 32 | u64::from(halvings) << 24 | sharers as u64
    }

    /// The reverse.
    pub fn writers_in(word: u64) -> (usize, usize, u32, u16) {
        (
            usize::from((word >> 32) as u16),
            word as usize % (1 << 24),
            u32::from((word >> 24) as u8),
            (word >> 48) as u16,
        )
    }

    /// Every sixteenth writer has the same.
    pub fn writer_bit(writer_id: WriterId) -> u16 {
        1 << (writer_id.0 % 16)
    }

    /// The moment that is published once the true one has passed. A reader needs no clock to understand that.
    pub const PASSED: Time = Time::from_millis(1);

    /// The word that says so `now`.
    pub fn readable_until_word(moment: Option<Time>, now: Time) -> u64 {
        moment.map_or(0, |moment| if moment <= now { PASSED } else { moment }.as_millis() as u64)
    }

    /// The earliest state that can still be read through a ring.
    pub fn horizon(ring: Ring) -> u64 {
        if ring == Ring::Lasting { LASTING_HORIZON } else { HORIZONS + 8 * ring as u64 }
    }

    /// On the sequencer, from a writer: its incarnation, its last ready batch, the outcomes that it has
    /// taken, a heartbeat that changes with every write, and four words of figures for operators.
    pub fn ready(writer_id: WriterId) -> u64 {
        READY + LINE_BYTES * u64::from(writer_id.0)
    }

    /// On the sequencer, from a writer: where its operations have spent their time since it last said. The sequencer
    /// clears what it has taken.
    pub fn stages(writer_id: WriterId) -> u64 {
        STAGES + LINE_BYTES * u64::from(writer_id.0)
    }

    /// On the sequencer, from a writer: the tables to which it keeps in this session, if it has promised that.
    pub fn scope(writer_id: WriterId) -> u64 {
        SCOPES + LINE_BYTES * u64::from(writer_id.0)
    }

    /// On the sequencer, from a writer: to whom a ready batch was posted. Under one map, that always takes as many `words`.
    pub fn recipients(writer_id: WriterId, batch: BatchNumber, words: usize) -> u64 {
        RECIPIENTS + (8 * words * (writer_id.index() * PLACES + batch.index() % PLACES)) as u64
    }

    /// On the sequencer, for a writer: its last batch in a cut that has closed, the last change up to that cut (P15), and
    /// the outcomes issued to it.
    pub fn acknowledgement(writer_id: WriterId) -> u64 {
        ACKNOWLEDGEMENTS + LINE_BYTES * u64::from(writer_id.0)
    }

    /// In the same line: its last batch in a cut that has settled.
    pub fn settled(writer_id: WriterId) -> u64 {
        acknowledgement(writer_id) + 32
    }

    /// On the sequencer: this incarnation, once its locks are stale (R8), until a later one takes the word.
    pub fn evicted(writer: Incarnation) -> u64 {
        EVICTED + 8 * (writer.0 % EVICTED_WORDS)
    }

    /// What the sequencer writes at [`acknowledgement`].
    pub fn acknowledgement_words(
        closed: BatchNumber,
        last_change: CutNumber,
        outcomes_issued: u64,
    ) -> [u64; 3] {
        [closed.0, last_change.0, outcomes_issued]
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
