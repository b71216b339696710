//! How a state machine finds, from a tag, which of its parts posted the request.

use farline_fabric::Tag;

/// How much of a tag is its part. The serial and the purpose lie above.
pub const PART_BITS: u32 = 24;

/// A tag taken apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Which part of the state machine, and which of its steps.
    pub purpose: u8,
    /// Which round, batch or call. An answer to one that has been given up matches nothing.
    pub serial: u32,
    /// Which of its requests.
    pub part: usize,
}

#[inline]
pub fn tag(purpose: u8, serial: u32, part: usize) -> Tag {
    debug_assert!(part < 1 << PART_BITS);
    let purpose = u64::from(purpose) << 56;
    assert!(purpose & Tag::PRESSING == 0, "a purpose must leave the relay's bit clear");
    Tag(purpose | u64::from(serial) << PART_BITS | part as u64)
}

/// The same tag, for a request that the relay should not keep until its next sweep.
pub fn pressing(Tag(tag): Tag) -> Tag {
    Tag(tag | Tag::PRESSING)
}

pub fn label(Tag(tag): Tag) -> Label {
    let tag = tag & !Tag::PRESSING;
    Label {
        purpose: (tag >> 56) as u8,
        serial: (tag >> PART_BITS) as u32,
        part: (tag % (1 << PART_BITS)) as usize,
    }
}

/// Hands out serials.
#[derive(Debug, Default)]
pub struct Serials(u32);

impl Serials {
    pub fn take(&mut self) -> u32 {
        self.0 = self.0.wrapping_add(1);
        self.0
    }
}
