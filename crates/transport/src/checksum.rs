//! The word that shows whether a frame is as it was sent. TCP's own 16 bits let too much through.
//!
//! ```text
//! on a link   header (3 words),  CRC-32 of the header (32) | CRC-32 of the body (32),  body
//! ```
//!
//! The header has a CRC of its own, so that a damaged length is found before anybody waits for that many words.
//! Both start from the frame's place, which counts on from a number that is drawn for each link and direction. So a
//! frame that is repeated, lost, out of order or from another link is damage too.

use farline_verbs::outbox::{HEADER_WORDS, Header};
use zerocopy::IntoBytes;

/// The words before a frame's body.
pub const HEADING_WORDS: usize = HEADER_WORDS + 1;

/// A frame's place among those that go one way on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Place(pub u32);

impl Place {
    pub fn advance(&mut self) {
        self.0 = self.0.wrapping_add(1);
    }

    fn crc(self, words: &[u64]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(words.as_bytes());
        hasher.finalize()
    }
}

/// Fills in the checksum of each of a run of whole frames, and moves `place` past them.
pub fn stamp(mut frames: &mut [u64], place: &mut Place) {
    while let Some(header) = Header::parse(frames) {
        let frame;
        (frame, frames) = frames.split_at_mut(HEADING_WORDS + header.body_words as usize);
        frame[HEADER_WORDS] = u64::from(place.crc(&frame[..HEADER_WORDS]))
            | u64::from(place.crc(&frame[HEADING_WORDS..])) << 32;
        place.advance();
    }
}

/// Whether `words` start with a whole heading whose header is not as it was sent for this place.
pub fn header_is_damaged(words: &[u64], place: Place) -> bool {
    words.get(HEADER_WORDS).is_some_and(|&checksum| checksum as u32 != place.crc(&words[..HEADER_WORDS]))
}

/// Whether the body of a whole frame is not as it was sent.
pub fn body_is_damaged(frame: &[u64], place: Place) -> bool {
    (frame[HEADER_WORDS] >> 32) as u32 != place.crc(&frame[HEADING_WORDS..])
}
