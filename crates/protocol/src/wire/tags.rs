//! How a state machine finds, from a tag, which of its parts posted the request.

use farline_verbs::Tag;

/// How much of a tag is its part. The serial and the purpose lie above.
pub const PART_BITS: u32 = 24;
const RELAY_BITS: u64 = Tag::PRESSING | Tag::APART;

/// A tag taken apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Which part of the state machine, and which of its steps.
    pub purpose: u8,
    /// Which round, batch or RPC of that purpose: it means nothing without it.
    /// A response to one that has been given up matches nothing.
    pub serial: u32,
    /// Which of its requests.
    pub part: usize,
}

#[inline]
pub fn tag(purpose: u8, serial: u32, part: usize) -> Tag {
    assert!(part < 1 << PART_BITS, "a part must not reach into the serial");
    let purpose = u64::from(purpose) << 56;
    assert!(purpose & RELAY_BITS == 0, "a purpose must leave the relay's bits clear");
    Tag(purpose | u64::from(serial) << PART_BITS | part as u64)
}

/// The same tag, for a request that the relay should not keep until its next sweep.
pub fn pressing(Tag(tag): Tag) -> Tag {
    Tag(tag | Tag::PRESSING)
}

/// The same tag, for a request that the relay should keep apart from all data.
pub fn apart(Tag(tag): Tag) -> Tag {
    Tag(tag | Tag::APART)
}

pub fn label(Tag(tag): Tag) -> Label {
    let tag = tag & !RELAY_BITS;
    Label {
        purpose: (tag >> 56) as u8,
        serial: (tag >> PART_BITS) as u32,
        part: (tag % (1 << PART_BITS)) as usize,
    }
}

/// Where a 32-bit counter starts if it may wrap. It then does so in every run, and not only after weeks.
pub const JUST_BEFORE_WRAP: u32 = u32::MAX - 3;

const PURPOSES: usize = 32;

/// Hands out serials. Each purpose counts for itself, so that a busy one cannot come round to a serial that
/// another keeps for long. All start alike, so whoever matches a serial without its purpose goes wrong at once.
#[derive(Debug)]
pub struct Serials([u32; PURPOSES]);

impl Default for Serials {
    fn default() -> Serials {
        Serials([JUST_BEFORE_WRAP; PURPOSES])
    }
}

impl Serials {
    #[inline]
    pub fn take(&mut self, purpose: u8) -> u32 {
        let last = &mut self.0[usize::from(purpose)];
        *last = last.wrapping_add(1);
        *last
    }

    pub fn skip(&mut self, count: u32) {
        self.0 = self.0.map(|last| last.wrapping_add(count));
    }
}
