//! The four words with which a post begins. They lie in one line, so they land together.

use crate::model::ids::{BatchNumber, Incarnation};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

pub const HEADING_WORDS: usize = 4;
pub const HEADING_BYTES: usize = 8 * HEADING_WORDS;

/// Whose post it is, and how long its parts are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heading {
    pub writer: Incarnation,
    pub batch: BatchNumber,
    pub ruling_words: usize,
    pub entry_bytes: usize,
    pub forwarding_words: usize,
    pub petition_words: usize,
    pub checksum: u32,
}

impl Heading {
    pub fn from_words([writer, batch, first, second]: [u64; HEADING_WORDS]) -> Heading {
        let field = |word: u64, lowest: u32, bits: u32| (word >> lowest & ((1 << bits) - 1)) as usize;
        Heading {
            writer: Incarnation(writer),
            batch: BatchNumber(batch),
            entry_bytes: field(first, 0, 32),
            checksum: field(first, 32, 32) as u32,
            forwarding_words: field(second, 0, 24),
            petition_words: field(second, 24, 24),
            ruling_words: field(second, 48, 16),
        }
    }

    pub fn to_words(self) -> [u64; HEADING_WORDS] {
        let first = self.entry_bytes as u64 | u64::from(self.checksum) << 32;
        let second = self.forwarding_words | self.petition_words << 24 | self.ruling_words << 48;
        [self.writer.0, self.batch.0, first, second as u64]
    }

    /// How many words follow the room for the ruling.
    pub fn content_words(self) -> usize {
        self.entry_bytes.div_ceil(8) + self.forwarding_words + self.petition_words
    }

    /// The same, with the checksum of itself and of those words.
    pub fn signed(self, content: &[u8]) -> Heading {
        let own = XxHash3_64::oneshot(Heading { checksum: 0, ..self }.to_words().as_bytes());
        Heading { checksum: (own ^ XxHash3_64::oneshot(content)) as u32, ..self }
    }
}
