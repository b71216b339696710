//! Replaces the long words that keep coming back at the start of a link's frames by one byte each.
//!
//! Keys, the names of queues and the headings of verbs are long and take turns, so [packing](crate::packing) gains nothing on them, and
//! in a large cluster a frame has few records to spread them over. Both ends learn such words in the same way, from the
//! frames themselves. A frame that is packed has no checksum of its own, so that word has a bit for each that is replaced.

use crate::checksum::HEADING_WORDS;
use farline_verbs::outbox::{HEADER_WORDS, Header};

const ENTRIES: usize = 1 << u8::BITS;
/// A shorter word is left as it is.
const LONG_WORD_MIN: u64 = 1 << 16;
/// So many words of a request's body are looked at. Any other body has only data.
const REQUEST_WORDS: usize = 12;
/// A word that has come back keeps its entry until so many others have asked for that.
const TENURE: u8 = 8;

#[derive(Debug)]
pub struct Glossary {
    words: [u64; ENTRIES],
    tenures: [u8; ENTRIES],
}

impl Default for Glossary {
    fn default() -> Glossary {
        Glossary { words: [0; ENTRIES], tenures: [0; ENTRIES] }
    }
}

/// The length of a frame, and how much of it is looked at.
#[inline]
fn extent(header: Header) -> (usize, usize) {
    let body_words = header.body_words as usize;
    let looked_at = if header.kind == Header::REQUEST { body_words.min(REQUEST_WORDS) } else { 0 };
    (HEADING_WORDS + body_words, HEADING_WORDS + looked_at)
}

impl Glossary {
    /// Learns a word, and returns its entry if it was known.
    #[inline]
    fn meet(&mut self, word: u64) -> Option<u64> {
        if word < LONG_WORD_MIN {
            return None;
        }
        let entry = (word.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - u8::BITS)) as usize;
        let (is_known, tenure) = (self.words[entry] == word, &mut self.tenures[entry]);
        self.words[entry] = if *tenure == 0 { word } else { self.words[entry] };
        *tenure = if is_known { TENURE } else { tenure.saturating_sub(1) };
        is_known.then_some(entry as u64)
    }

    /// Abbreviates whole frames that have no checksums. Adds their `headers` as they were.
    pub fn abbreviate(&mut self, frames: &mut [u64], headers: &mut Vec<Header>) {
        let mut start = 0;
        while let Some(header) = Header::parse(&frames[start..]) {
            let ((words, looked_at), mut marks) = (extent(header), 0);
            headers.push(header);
            for (index, word) in frames[start..][..looked_at].iter_mut().enumerate() {
                if let Some(entry) = self.meet(*word) {
                    *word = entry;
                    marks |= 1 << index;
                }
            }
            frames[start + HEADER_WORDS] = marks;
            start += words;
        }
    }

    /// The reverse, for `frames` that may be garbage. It stops at one that is not whole.
    pub fn expand(&mut self, mut frames: &mut [u64]) {
        while let Some(&marks) = frames.get(HEADER_WORDS) {
            self.expand_words(&mut frames[..HEADER_WORDS], marks);
            let (words, looked_at) = extent(Header::parse(frames).expect("a heading begins with a header"));
            let Some(frame) = frames.split_off_mut(..words) else { return };
            self.expand_words(&mut frame[HEADING_WORDS..looked_at], marks >> HEADING_WORDS);
        }
    }

    #[inline]
    fn expand_words(&mut self, words: &mut [u64], marks: u64) {
        for (index, word) in words.iter_mut().enumerate() {
            *word = if marks >> index & 1 == 1 { self.words[*word as usize % ENTRIES] } else { *word };
            self.meet(*word);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::connection::{Inbound, Outbound, Packing};
    use crate::frame::{self, QueueName};
    use farline_verbs::outbox::Header;
    use proptest::prelude::*;

    /// Sends `frames` in one write, requires that they arrive as they were, and returns how many bytes that took.
    fn carry((outbound, inbound): &mut (Outbound, Inbound), frames: &[(Header, Vec<u64>)]) -> usize {
        frames.iter().for_each(|(header, body)| outbound.push(*header, body));
        outbound.finish(Packing::Tight);
        let (bytes, mut unsent) = (outbound.unsent_bytes(), outbound.unsent());
        while !unsent.is_empty() {
            inbound.fill(&mut unsent).unwrap();
        }
        outbound.advance(bytes);
        for (sent, body) in frames {
            let (header, arrived) = inbound.next_frame().unwrap().unwrap();
            assert_eq!((Header { body_words: 0, ..header }.words(), arrived), (sent.words(), &body[..]));
        }
        assert!(inbound.next_frame().unwrap().is_none());
        bytes
    }

    #[test]
    fn the_names_of_queues_and_their_keys_are_spelt_out_only_once() {
        let mut random = fastrand::Rng::with_seed(1);
        let request = |peer| {
            let header = Header { key: random.u64(..), ..frame::header(Header::REQUEST, peer, 1) };
            [(QueueName { id: random.u64(..), generation: 1 }.header(peer), Vec::new()), (header, vec![1, 2])]
        };
        let (frames, mut link) = (Vec::from_iter((1..=8).flat_map(request)), Default::default());
        let [first, second] = [(); 2].map(|()| carry(&mut link, &frames));
        assert!(first - second >= 16 * 6, "{first}, then {second}");
    }

    fn any_frame() -> impl Strategy<Value = (Header, Vec<u64>)> {
        let word = || prop_oneof![0..300u64, (1..20u64).prop_map(|it| it << 40), any::<u64>()];
        // A very short write is sent as it is.
        let body = prop_oneof![8 => prop::collection::vec(word(), 0..20), 1 => Just(vec![u64::MAX; 2000])];
        (1..4u16, 0..3u16, word(), word(), body)
            .prop_map(|(kind, peer, tag, key, body)| (Header { key, ..frame::header(kind, peer, tag) }, body))
    }

    proptest! {
        #[test]
        fn both_ends_agree_whichever_writes_are_packed(
            writes in prop::collection::vec(prop::collection::vec(any_frame(), 1..5), 1..30),
        ) {
            let mut link = Default::default();
            writes.iter().for_each(|frames| _ = carry(&mut link, frames));
        }
    }
}
