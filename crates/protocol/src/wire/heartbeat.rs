//! The part of a ready line that shows that its writer is alive, and how long ago that was.
//!
//! ```text
//! high to low     reading of the sequencer's clock, in ms (40) | load of the ready batches, in 16 KiB (16) | count (8)
//! and beside it   backdating, in ms (16) | unreported batches (8) | unedited batches (8)
//! and             one more than the member at which it listens (16)
//! ```
//!
//! A line that bears a reading was written after that moment, by the clock of the very node that judges it. So the
//! sequencer knows how old a line can be, however long the network has held it, and no two clocks need agree.
//!
//! If the writer has stopped since its updates were handed over, their 2 s have begun already. The line then says how long
//! before the reading that was, and is judged as though it had been written then.

use crate::Time;
use crate::model::ids::MemberIndex;
use std::time::Duration;

const LOAD_UNIT_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    /// The latest that the writer has seen of the sequencer's clock, or zero if it has only joined.
    pub reading: Time,
    /// How long before that reading, or before it joined, it may have first stopped with an update that is under way.
    pub backdating: Duration,
    /// The load of its batches that are ready, and that it does not know to be in a cut.
    pub ready_bytes: usize,
    /// Makes each line differ from the one before.
    pub count: u8,
    /// How many of its ready batches it has yet to report. It needs no ruling on an earlier one (B6).
    pub unreported: u8,
    /// How many of its last ready batches change no record unless the arbiter lets a guarded update commit, at least.
    pub unedited: u8,
    /// The member that is to tell it of its cuts.
    pub listens_at: Option<MemberIndex>,
}

impl Heartbeat {
    pub fn to_words(self) -> (u64, u32, u16) {
        let load = (self.ready_bytes / LOAD_UNIT_BYTES).min(u16::MAX.into()) as u64;
        let backdating_ms = self.backdating.as_micros().div_ceil(1000).try_into().unwrap_or(u16::MAX);
        (
            (self.reading.as_millis() as u64) << 24 | load << 8 | u64::from(self.count),
            u32::from(backdating_ms) << 16 | u32::from(self.unreported) << 8 | u32::from(self.unedited),
            self.listens_at.map_or(0, |member| member.0 + 1),
        )
    }

    pub fn from_line([_, _, _, word, .., member, last]: [u64; 8]) -> Heartbeat {
        Heartbeat {
            reading: Time::from_millis(word >> 24),
            backdating: Duration::from_millis(last >> 48),
            ready_bytes: usize::from((word >> 8) as u16) * LOAD_UNIT_BYTES,
            count: word as u8,
            unreported: (last >> 40) as u8,
            unedited: (last >> 32) as u8,
            listens_at: ((member >> 48) as u16).checked_sub(1).map(MemberIndex),
        }
    }
}
