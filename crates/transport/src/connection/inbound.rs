//! The buffer in which frames arrive, and are checked and unpacked.

use super::Ring;
use crate::checksum::{self, HEADING_WORDS, Place};
use crate::frame;
use crate::glossary::Glossary;
use crate::packing::{ROW_WORDS, Templates};
use crate::socket::read_some;
use farline_verbs::outbox::{HEADER_WORDS, Header};
use farline_verbs::{BODY_WORDS_MAX, Fault};
use std::io::{self, Read};
use std::ops::Range;
use zerocopy::IntoBytes;

const INBOUND_FIRST_WORDS: usize = 2 << 10;
/// A buffer that reads keep filling doubles up to this. Only a longer frame takes it further.
const INBOUND_AMPLE_WORDS: usize = 64 << 10;

/// The reply to a hello comes from whoever listens there, who has proved nothing.
const BARE_WORDS_MAX: usize = 32;

/// Bytes that have arrived and are not yet taken as frames.
#[derive(Debug, Default)]
pub struct Inbound {
    words: Vec<u64>,
    start_words: usize,
    end_bytes: usize,
    pub(super) frames_taken: u64,
    /// That of the next frame.
    pub(super) place: Place,
    /// The frames that came in the last packed one or by the ring, and which of its words are still to be taken.
    unpacked: Vec<u64>,
    untaken: Range<usize>,
    learnt: Option<Box<(Glossary, Templates)>>,
    pub(super) ring: Option<Ring>,
    /// What was damaged, once either end has found something that is.
    pub damage: Option<String>,
}

impl Inbound {
    /// Reads once. Returns how many bytes came, and whether they filled the buffer.
    pub fn fill(&mut self, source: impl Read) -> io::Result<(usize, bool)> {
        let was_filled = self.end_bytes == 8 * self.words.len();
        if self.start_words > 0 {
            self.words.copy_within(self.start_words..self.end_bytes.div_ceil(8), 0);
            self.end_bytes -= 8 * std::mem::take(&mut self.start_words);
        }
        // Growing only with what has come means that a length alone cannot claim memory.
        let is_full = self.end_bytes == 8 * self.words.len();
        if is_full || (was_filled && self.words.len() < INBOUND_AMPLE_WORDS) {
            self.words.resize((2 * self.words.len()).max(INBOUND_FIRST_WORDS), 0);
        }
        let room = &mut self.words.as_mut_bytes()[self.end_bytes..];
        let bytes = read_some(source, room)?;
        self.end_bytes += bytes;
        Ok((bytes, bytes == room.len()))
    }

    /// Takes the agent's reply to a hello, which has no checksum, if all of it has arrived.
    pub fn next_bare_frame(&mut self) -> Result<Option<(Header, &[u64])>, Fault> {
        let arrived = &self.words[self.start_words..self.end_bytes / 8];
        if Header::parse(arrived).is_some_and(|header| header.body_words as usize > BARE_WORDS_MAX) {
            return Err(self.invalid("is too long for a handshake"));
        }
        let Some((header, body)) = self.first_frame(arrived, HEADER_WORDS)? else { return Ok(None) };
        self.start_words += body.end;
        Ok(Some((header, &arrived[body])))
    }

    /// Takes the next frame, if all of it has arrived and its checksum is right.
    pub fn next_frame(&mut self) -> Result<Option<(Header, &[u64])>, Fault> {
        while self.untaken.is_empty() {
            let (arrived, number) =
                (&self.words[self.start_words..self.end_bytes / 8], self.frames_taken + 1);
            if checksum::header_is_damaged(arrived, self.place) {
                return Err(
                    self.damaged(format!("the header of frame {number} arrived damaged, or out of turn"))
                );
            }
            let Some((header, body)) = self.first_frame(arrived, HEADING_WORDS)? else { return Ok(None) };
            if checksum::body_is_damaged(&arrived[..body.end], self.place) {
                return Err(self.damaged(format!("the body of frame {number} arrived damaged")));
            }
            let body = self.start_words + body.start..self.start_words + body.end;
            self.start_words = body.end;
            self.frames_taken = number;
            self.place.advance();
            match header.kind {
                frame::PACKED => {}
                frame::IN_RING => {
                    let taken =
                        self.ring.as_ref().and_then(|it| it.take(header.key, header.tag, &mut self.unpacked));
                    taken.ok_or_else(|| self.invalid("names words that lie in no ring"))?;
                    self.untaken = 0..header.tag as usize;
                    continue;
                }
                frame::DAMAGED => return Err(self.damaged("a frame reached the other side damaged".into())),
                _ => return Ok(Some((header, &self.words[body]))),
            }
            // A byte for each row at least, so that here too a length alone claims no memory.
            let words = (header.tag as usize).min(8 * ROW_WORDS * body.len() + 1).min(BODY_WORDS_MAX + 1);
            self.unpacked.resize((words + ROW_WORDS).max(self.unpacked.len()), 0);
            let (glossary, templates) = &mut **self.learnt.get_or_insert_default();
            if templates.unpack(&self.words[body], words, &mut self.unpacked).is_none() {
                return Err(self.invalid("is packed wrongly"));
            }
            glossary.expand(&mut self.unpacked[..words]);
            self.untaken = 0..words;
        }
        let frame = self.first_frame(&self.unpacked[self.untaken.clone()], HEADING_WORDS)?;
        let (header, body) = frame.ok_or_else(|| self.invalid("ends within a frame that is packed in it"))?;
        let body = self.untaken.start + body.start..self.untaken.start + body.end;
        self.untaken.start = body.end;
        Ok(Some((header, &self.unpacked[body])))
    }

    /// The header of the first frame in `words` and where its body is, if it is whole.
    fn first_frame(
        &self,
        words: &[u64],
        heading_words: usize,
    ) -> Result<Option<(Header, Range<usize>)>, Fault> {
        let Some(header) = words.get(..heading_words).and_then(Header::parse) else { return Ok(None) };
        let body_words = header.body_words as usize;
        if body_words > BODY_WORDS_MAX {
            return Err(Fault::Invalid(format!(
                "frame {} of the link has {body_words} words, and the most is {BODY_WORDS_MAX}",
                self.frames_taken + 1
            )));
        }
        let body = heading_words..heading_words + body_words;
        Ok((body.end <= words.len()).then_some((header, body)))
    }

    fn damaged(&mut self, damage: String) -> Fault {
        Fault::Broken(self.damage.insert(damage).clone())
    }

    fn invalid(&self, complaint: &str) -> Fault {
        Fault::Invalid(format!("frame {} of the link {complaint}", self.frames_taken))
    }

    pub(super) fn has_unpacked(&self) -> bool {
        self.learnt.is_some()
    }

    /// What has arrived and is not taken, the rest of a packed frame included.
    pub fn waiting_bytes(&self) -> usize {
        self.end_bytes - 8 * self.start_words + 8 * self.untaken.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::{Outbound, Packing};
    use proptest::prelude::*;

    /// Moves `outbound` to `inbound` in pieces of the given sizes, and returns the bodies that arrive.
    fn carry(mut outbound: Outbound, piece_bytes: &[usize]) -> Result<Vec<Vec<u64>>, Fault> {
        let (mut inbound, mut bodies) = (Inbound::default(), Vec::new());
        let mut pieces = piece_bytes.iter().cycle();
        while let (Some(&piece), unsent @ 1..) = (pieces.next(), outbound.unsent_bytes()) {
            let (bytes, _) = inbound.fill(&outbound.unsent()[..piece.min(unsent)]).unwrap();
            outbound.advance(bytes);
            while let Some((_, body)) = inbound.next_frame()? {
                bodies.push(body.to_vec());
            }
        }
        Ok(bodies)
    }

    #[test]
    fn the_length_in_a_header_claims_no_memory() {
        let header = Header { body_words: BODY_WORDS_MAX as u32, ..frame::header(Header::REQUEST, 0, 0) };
        let mut inbound = Inbound::default();
        inbound.fill(header.as_bytes()).unwrap();
        inbound.fill(u64::from(crc32fast::hash(header.as_bytes())).as_bytes()).unwrap();
        for _ in 0..1000 {
            assert!(inbound.next_frame().unwrap().is_none());
            inbound.fill(&[0u8][..]).unwrap();
        }
        assert_eq!(inbound.words.len(), INBOUND_FIRST_WORDS);
    }

    proptest! {
            #[test]
            fn frames_survive_any_cutting(
                lengths in prop::collection::vec(prop_oneof![0..4u64, 0..6000u64], 0..8),
                piece_bytes in prop::collection::vec(prop_oneof![1..30usize, 1..50_000usize], 1..6),
                packing in prop::sample::select(&[Packing::None, Packing::Tight, Packing::Rounded]),
            ) {
                let bodies: Vec<Vec<u64>> = lengths.iter().map(|&length| (0..length).map(|word| !word >> (word % 64)).collect()).collect();
                let mut outbound = Outbound::default();
                bodies.iter().for_each(|body| outbound.push(frame::header(frame::RESPONSE, 0, 0), body));
                outbound.finish(packing);
                prop_assert_eq!(carry(outbound, &piece_bytes), Ok(bodies));
            }

            #[test]
            fn a_burst_of_damage_lets_only_the_frames_before_it_through(
                lengths in prop::collection::vec(0..600usize, 1..6),
                (place, burst) in (any::<prop::sample::Index>(), 1..=u32::MAX),
            ) {
                let mut outbound = Outbound::default();
                lengths.iter().for_each(|&length| outbound.push(frame::header(frame::RESPONSE, 0, 0), &vec![7; length]));
                outbound.finish(Packing::None);
                let mut bytes = outbound.unsent().to_vec();
                let half_word = place.index(bytes.len() / 4);
                bytes[4 * half_word..].iter_mut().zip(burst.to_le_bytes()).for_each(|(byte, flips)| *byte ^= flips);
                let (mut inbound, mut rest) = (Inbound::default(), &bytes[..]);
                while !rest.is_empty() {
                    inbound.fill(&mut rest).unwrap();
                }
                while let Ok(Some(_)) = inbound.next_frame() {}
                prop_assert!(inbound.damage.is_some() && inbound.start_words <= half_word / 2);
            }

            #[test]
            fn garbage_yields_no_more_than_was_sent(words in prop::collection::vec(prop_oneof![0..9u64, any::<u64>()], HEADING_WORDS..40)) {
                let mut outbound = Outbound::default();
                // In a packed frame, where no checksum stops it from being parsed.
                let mut room = vec![0; crate::packing::room_words(words.len())];
                let header = Header { body_words: (words.len() - HEADING_WORDS) as u32, ..frame::header(0, 0, 0) };
    let packed = Templates::default().pack(&words, &[header], &mut room);
                outbound.push(frame::header(frame::PACKED, 0, words.len() as u64), &room[..packed]);
                outbound.finish(Packing::None);
                match carry(outbound, &[5]) {
                    Ok(bodies) => prop_assert!(bodies.concat().len() + HEADING_WORDS * bodies.len() <= words.len()),
                    Err(fault) => prop_assert!(matches!(fault, Fault::Invalid(_))),
                }
            }
        }
}
