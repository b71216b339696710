//! The word that shows whether a frame is as it was sent. TCP's own 16 bits let too much through.
//!
//! ```text
//! on a link   header (3 words),  CRC-32 of the header (32) | CRC-32 of the body (32),  body
//! ```
//!
//! The header has a CRC of its own, so that a damaged length is found before anybody waits for that many words.

use farline_verbs::outbox::{HEADER_WORDS, Header};
use zerocopy::IntoBytes;

/// The words before a frame's body.
pub const HEADING_WORDS: usize = HEADER_WORDS + 1;

fn crc(words: &[u64]) -> u32 {
    crc32fast::hash(words.as_bytes())
}

/// Fills in the checksum of each of a run of whole frames.
pub fn stamp(mut frames: &mut [u64]) {
    while let Some(header) = Header::parse(frames) {
        let frame;
        (frame, frames) = frames.split_at_mut(HEADING_WORDS + header.body_words as usize);
        frame[HEADER_WORDS] =
            u64::from(crc(&frame[..HEADER_WORDS])) | u64::from(crc(&frame[HEADING_WORDS..])) << 32;
    }
}

/// Whether `words` start with a whole heading whose header is not as it was sent.
pub fn header_is_damaged(words: &[u64]) -> bool {
    words.get(HEADER_WORDS).is_some_and(|&checksum| checksum as u32 != crc(&words[..HEADER_WORDS]))
}

/// Whether the body of a whole frame is not as it was sent.
pub fn body_is_damaged(frame: &[u64]) -> bool {
    (frame[HEADER_WORDS] >> 32) as u32 != crc(&frame[HEADING_WORDS..])
}
