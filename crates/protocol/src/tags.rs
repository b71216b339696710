//! How a state machine finds, from a tag, which of its parts posted the request.

use farline_fabric::Tag;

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

pub fn tag(purpose: u8, serial: u32, part: usize) -> Tag {
    debug_assert!(part < 1 << 24);
    Tag(u64::from(purpose) << 56 | u64::from(serial) << 24 | part as u64)
}

pub fn label(Tag(tag): Tag) -> Label {
    let tag = tag & !Tag::PRESSING;
    Label { purpose: (tag >> 56) as u8, serial: (tag >> 24) as u32, part: (tag & 0xFF_FFFF) as usize }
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
