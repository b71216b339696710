//! How a member's mail is laid out. It begins with a *head* of fixed size for each piece, so a reader knows where to look.
//!
//! A head has the piece's length, and then the piece if it fits, or else where it starts. So a short piece takes one trip, for
//! a few words of a page (journal/cheaper-meetings.md).

use std::ops::Range;

use crate::pages::{self, PAGE_BYTES};

const WORD_BYTES: usize = 8;
const NARROW_BYTES: usize = 128;

/// Those of one call, which are alike in all members.
#[derive(Clone, Copy)]
pub struct Heads {
    bytes: usize,
}

impl Heads {
    /// For so many pieces. A sole one has a page.
    pub fn new(count: usize, window_bytes: usize) -> Heads {
        let most = if count <= 1 { PAGE_BYTES } else { NARROW_BYTES };
        let bytes = 1 << (window_bytes / 2 / count.max(1)).clamp(2 * WORD_BYTES, most).ilog2();
        assert!(bytes * count < window_bytes);
        Heads { bytes }
    }

    /// Where the head of that piece starts.
    pub fn start(self, piece: usize) -> usize {
        piece * self.bytes
    }

    fn holds(self, length: usize) -> bool {
        length <= self.bytes - WORD_BYTES
    }

    /// Whether a reader needs more of a head than its first few words.
    pub fn are_wide(self, pieces: &[Vec<u8>]) -> bool {
        pieces.iter().any(|piece| self.holds(piece.len()) && WORD_BYTES + piece.len() > NARROW_BYTES)
    }

    pub fn used_bytes(self, are_wide: bool) -> usize {
        if are_wide { self.bytes } else { self.bytes.min(NARROW_BYTES) }
    }

    /// Makes `stream` the mail with these pieces, in whole pages.
    pub fn fill(self, stream: &mut Vec<u8>, pieces: &[Vec<u8>]) {
        stream.clear();
        stream.resize(self.start(pieces.len()), 0);
        for (piece, head) in pieces.iter().zip((0..).step_by(self.bytes)) {
            let start = (stream.len() as u64).to_le_bytes();
            let held = if self.holds(piece.len()) { &piece[..] } else { &start[..] };
            stream[head..][..WORD_BYTES].copy_from_slice(&(piece.len() as u64).to_le_bytes());
            stream[head + WORD_BYTES..][..held.len()].copy_from_slice(held);
            if !self.holds(piece.len()) {
                stream.extend_from_slice(piece);
            }
        }
        stream.resize(stream.len().next_multiple_of(PAGE_BYTES), 0);
    }

    /// Appends the piece to `buffer` if the head holds it, and returns the part of the mail that is still to be fetched.
    pub fn open(self, head: &[u8], buffer: &mut Vec<u8>) -> Range<usize> {
        let (length, rest) = (pages::word(head), &head[WORD_BYTES..]);
        if !self.holds(length) {
            return pages::word(rest)..pages::word(rest) + length;
        }
        buffer.extend_from_slice(&rest[..length]);
        0..0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_every_length_come_back_and_a_short_one_needs_only_its_head() {
        for (count, window_bytes) in [(1, 2048), (2, 2048), (96, 2048), (512, 2 << 20)] {
            let (heads, mut stream) = (Heads::new(count, window_bytes), Vec::new());
            for length in 0..1100 {
                let pieces = Vec::from_iter((0..count).map(|it| vec![it as u8 | 1; (length + it) % 1100]));
                heads.fill(&mut stream, &pieces);
                let used = heads.used_bytes(heads.are_wide(&pieces));
                for (place, piece) in pieces.iter().enumerate() {
                    let mut buffer = Vec::new();
                    let rest = heads.open(&stream[heads.start(place)..][..used], &mut buffer);
                    assert!(rest.is_empty() || piece.len() > if count == 96 { 8 } else { 120 });
                    buffer.extend_from_slice(&stream[rest]);
                    assert_eq!(&buffer, piece);
                }
            }
        }
    }
}
