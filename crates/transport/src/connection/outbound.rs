//! The buffer in which frames are built, and are packed and given their checksums before they leave.

use crate::checksum::{self, HEADING_WORDS, Place};
use crate::frame;
use crate::glossary::Glossary;
use crate::packing::{self, Templates};
use farline_verbs::outbox::Header;
use farline_verbs::{BODY_WORDS_MAX, Fault};
use std::convert::Infallible;
use zerocopy::IntoBytes;

/// Packing less than this saves less than its own frame costs.
const PACKED_WORDS_MIN: usize = 8;
/// So many still fit in a frame if packing makes them longer.
const PACKED_WORDS_MAX: usize = BODY_WORDS_MAX / 2;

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
    packed: Vec<u64>,
    /// What the other end has learnt from the packed frames so far.
    learnt: Option<Box<(Glossary, Templates)>>,
    /// Those of the frames that are being packed.
    headers: Vec<Header>,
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

    /// Gives the frames that were queued since the last send their checksums. If it `may_pack`, it first replaces
    /// them by one packed frame.
    pub(crate) fn finish(&mut self, may_pack: bool) {
        if may_pack && (PACKED_WORDS_MIN..=PACKED_WORDS_MAX).contains(&(self.end_words - self.fresh_words)) {
            self.pack();
        }
        checksum::stamp(&mut self.words[self.fresh_words..self.end_words], &mut self.place);
        self.fresh_words = self.end_words;
    }

    fn pack(&mut self) {
        let frames = &mut self.words[self.fresh_words..self.end_words];
        let (glossary, templates) = &mut **self.learnt.get_or_insert_default();
        self.headers.clear();
        glossary.abbreviate(frames, &mut self.headers);
        let mut packed = std::mem::take(&mut self.packed);
        packed.resize(packing::room_words(frames.len()).max(packed.len()), 0);
        let words = templates.pack(frames, &self.headers, &mut packed);
        let header = frame::header(frame::PACKED, 0, frames.len() as u64);
        self.end_words = self.fresh_words;
        self.push(header, &packed[..words]);
        self.packed = packed;
    }

    /// For shared memory, which takes whole words and needs neither packing nor checksums.
    pub fn unsent_as_they_are(&mut self) -> &[u64] {
        self.fresh_words = self.end_words;
        &self.words[self.sent_bytes / 8..self.end_words]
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
