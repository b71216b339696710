//! The buffer in which frames are built, and are packed and given their checksums before they leave.

use super::Ring;
use crate::checksum::{self, HEADING_WORDS, Place};
use crate::frame;
use crate::glossary::Glossary;
use crate::packing::{self, Templates};
use farline_verbs::outbox::Header;
use farline_verbs::{BODY_WORDS_MAX, Fault};
use std::cell::Cell;
use std::convert::Infallible;
use zerocopy::IntoBytes;

/// Packing less than this saves less than its own frame costs.
const PACKED_WORDS_MIN: usize = 8;
/// A shorter write has so few values that even its rounded length could give one away.
const ROUNDED_WORDS_MIN: usize = 128;
/// A rounded length is a multiple of this, and has no more than so many significant bits.
const ROUNDING_STEP_WORDS_MIN: usize = 16;
const ROUNDING_BITS: u32 = 5;
/// A shorter write costs less in a socket than in a ring.
const RING_WORDS_MIN: usize = 128;
/// So many still fit in a frame if packing makes them longer.
const PACKED_WORDS_MAX: usize = BODY_WORDS_MAX / 2;

thread_local! {
    /// One for all of a thread's links, so that it stays in the cache.
    static PACKED: Cell<Vec<u64>> = const { Cell::new(Vec::new()) };
}

/// How the frames of one write are packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    None,
    Tight,
    /// For a link whose contents are secret, since a tight length tells how large the numbers are. Only a long write is
    /// packed, and its length is rounded up. docs/security.md says what that still shows.
    Rounded,
}

impl Packing {
    fn applies_to(self, words: usize) -> bool {
        match self {
            Packing::None => false,
            Packing::Tight => (PACKED_WORDS_MIN..=PACKED_WORDS_MAX).contains(&words),
            Packing::Rounded => (ROUNDED_WORDS_MIN..=PACKED_WORDS_MAX).contains(&words),
        }
    }

    /// How many words are sent for so many packed ones. Random padding would average out over writes that repeat.
    fn length(self, words: usize) -> usize {
        let step = (words.next_power_of_two() >> ROUNDING_BITS).max(ROUNDING_STEP_WORDS_MIN);
        if self == Packing::Rounded { words.next_multiple_of(step) } else { words }
    }
}

/// Frames that the socket has not yet taken.
#[derive(Debug, Default)]
pub struct Outbound {
    words: Vec<u64>,
    sent_bytes: usize,
    end_words: usize,
    /// Whether this side packs even if the other does not.
    pub packs: bool,
    /// The frames from here on have not been offered to the socket. They have no checksums yet, and may still be packed.
    fresh_words: usize,
    /// That of the first of them.
    pub(super) place: Place,
    /// What the other end has learnt from the packed frames so far.
    learnt: Option<Box<(Glossary, Templates)>>,
    /// Those of the frames that are being packed.
    headers: Vec<Header>,
    pub(super) ring: Option<Ring>,
}

impl Outbound {
    /// Queues a frame whose body `fill` writes in place. If that fails, nothing is queued.
    pub fn push_with<E>(
        &mut self,
        header: Header,
        body_words: usize,
        fill: impl FnOnce(&mut [u64]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (heading, body) = self.room(HEADING_WORDS + body_words).split_at_mut(HEADING_WORDS);
        let [first, tag, key] = Header { body_words: body_words as u32, ..header }.words();
        heading.copy_from_slice(&[first, tag, key, 0]);
        fill(body)?;
        self.end_words += HEADING_WORDS + body_words;
        Ok(())
    }

    pub fn push(&mut self, header: Header, body: &[u64]) {
        let Ok(()) = self.push_with(header, body.len(), |room| {
            room.copy_from_slice(body);
            Ok::<_, Infallible>(())
        });
    }

    /// Queues the reply to a hello, which has no checksum.
    pub fn push_bare(&mut self, header: Header, body: &[u64]) {
        self.push_preamble(&Header { body_words: body.len() as u32, ..header }.words());
        self.push_preamble(body);
    }

    pub fn push_fault(&mut self, header: Header, fault: &Fault) {
        let (status, body) = frame::encode_fault(fault);
        self.push(Header { key: status, ..header }, &body);
    }

    pub fn push_pong(&mut self) {
        self.push(frame::header(frame::PONG, 0, 0), &[]);
    }

    pub fn push_alive(&mut self) {
        self.push(frame::header(frame::ALIVE, 0, 0), &[]);
    }

    /// Queues words that leave as they are. No frame may have been queued yet.
    pub fn push_preamble(&mut self, words: &[u64]) {
        self.room(words.len()).copy_from_slice(words);
        self.end_words += words.len();
        self.fresh_words = self.end_words;
    }

    /// Replaces the preamble, before anything has been sent.
    pub fn replace_preamble(&mut self, words: &[u64]) {
        self.words[..words.len()].copy_from_slice(words);
    }

    /// Drops the frames that have not been offered to the socket.
    pub fn forget_fresh(&mut self) {
        self.end_words = self.fresh_words;
    }

    pub fn unsent_bytes(&self) -> usize {
        8 * self.end_words - self.sent_bytes
    }

    /// Gives the frames that were queued since the last send their checksums. It first moves them to its ring if it
    /// can, or else replaces them by one packed frame if `packing` says so.
    pub(crate) fn finish(&mut self, packing: Packing) {
        let fresh = &self.words[self.fresh_words..self.end_words];
        if let Some(place) =
            self.ring.as_mut().filter(|_| fresh.len() >= RING_WORDS_MIN).and_then(|it| it.put(fresh))
        {
            let header = Header { key: place, ..frame::header(frame::IN_RING, 0, fresh.len() as u64) };
            self.forget_fresh();
            self.push(header, &[]);
        } else if packing.applies_to(fresh.len()) {
            self.pack(packing);
        }
        checksum::stamp(&mut self.words[self.fresh_words..self.end_words], &mut self.place);
        self.fresh_words = self.end_words;
    }

    fn pack(&mut self, packing: Packing) {
        let frames = &mut self.words[self.fresh_words..self.end_words];
        let (glossary, templates) = &mut **self.learnt.get_or_insert_default();
        self.headers.clear();
        glossary.abbreviate(frames, &mut self.headers);
        let mut packed = PACKED.take();
        packed.resize(packing::room_words(frames.len()).max(packed.len()), 0);
        let words = templates.pack(frames, &self.headers, &mut packed);
        let header = frame::header(frame::PACKED, 0, frames.len() as u64);
        self.end_words = self.fresh_words;
        let Ok(()) = self.push_with(header, packing.length(words), |room| {
            let (body, padding) = room.split_at_mut(words);
            body.copy_from_slice(&packed[..words]);
            padding.fill(0);
            Ok::<_, Infallible>(())
        });
        PACKED.set(packed);
    }

    pub fn unsent(&self) -> &[u8] {
        &self.words[..self.end_words].as_bytes()[self.sent_bytes..]
    }

    fn room(&mut self, words: usize) -> &mut [u64] {
        if self.words.len() < self.end_words + words {
            self.words.resize(self.end_words + words, 0);
        }
        &mut self.words[self.end_words..][..words]
    }

    pub fn advance(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
        // Moving the rest down only once it is the smaller part keeps the copying linear.
        if self.sent_bytes >= self.unsent_bytes() {
            let sent_words = self.sent_bytes / 8;
            self.words.copy_within(sent_words..self.end_words, 0);
            self.end_words -= sent_words;
            self.fresh_words = self.fresh_words.saturating_sub(sent_words);
            self.sent_bytes %= 8;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// The lengths of a link's first write, which has these `words`, as one of them takes every size in turn.
    fn lengths(packing: Packing, words: &[u64], varying: usize) -> BTreeSet<usize> {
        let length = |bits| {
            let (mut outbound, mut words) = (Outbound::default(), words.to_vec());
            words[varying] = u64::MAX.unbounded_shr(bits);
            outbound.push(frame::header(frame::RESPONSE, 0, 0), &words);
            outbound.finish(packing);
            outbound.unsent_bytes()
        };
        (0..=64).map(length).collect()
    }

    #[test]
    fn the_rounded_length_of_a_short_write_does_not_depend_on_its_values() {
        for words in 1..ROUNDED_WORDS_MIN - HEADING_WORDS {
            let unpacked = BTreeSet::from([8 * (HEADING_WORDS + words)]);
            assert_eq!(lengths(Packing::Rounded, &vec![3; words], 0), unpacked);
        }
        assert!(lengths(Packing::Tight, &[3; 12], 0).len() > 1);
    }

    #[test]
    fn one_value_seldom_moves_the_rounded_length_of_a_long_write() {
        let mut random = fastrand::Rng::with_seed(1);
        let [tight, rounded] = [Packing::Tight, Packing::Rounded].map(|packing| {
            let moves_length = |&count: &usize| {
                let words = Vec::from_iter((0..count).map(|_| random.u64(1 << 16..1 << 24)));
                lengths(packing, &words, count - 1).len() > 1
            };
            (200..400).filter(moves_length).count()
        });
        assert!(tight > 150 && rounded < 30, "{tight} and {rounded} of 200");
    }

    #[test]
    fn rounding_leaves_few_lengths_and_adds_little_to_a_long_write() {
        let all = BTreeSet::from_iter((1..=1 << 16).map(|words| {
            let length = Packing::Rounded.length(words);
            assert!(length >= words && length - words < (words / 16).max(16) + 1, "{words} became {length}");
            length
        }));
        assert!(all.iter().all(|length| length % 16 == 0) && all.len() <= 16 * 9, "{}", all.len());
    }
}
