//! Two rings of words, one each way, in memory that two processes share.
//!
//! Neither end trusts the other, which may write anything anywhere at any time. So each keeps its own count to itself and only
//! publishes a copy, checks the other's count whenever it reads it, copies words out before anybody looks at them, and never waits.
//! Nor does it wake the other: it only says when its caller must ring a *bell*.
//!
//! ```text
//! ring   a line of the writer's: written, origin, awaits room;  a line of the reader's: taken, was rung;  the words
//! ```

use crate::{LINE_BYTES, Region};
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

const RING_WORDS: u64 = 32 << 10;
const RING_BYTES: u64 = WORDS + 8 * RING_WORDS;

/// How many words have ever been written.
const WRITTEN: u64 = 0;
/// The count of a word that lay at the ring's start. An empty ring begins there again, so a quiet link touches only one page.
const ORIGIN: u64 = 8;
const AWAITS_ROOM: u64 = 16;
const TAKEN: u64 = LINE_BYTES;
/// Whether the reader has been rung since it last looked.
const WAS_RUNG: u64 = LINE_BYTES + 8;
const WORDS: u64 = 2 * LINE_BYTES;

/// One end's view of both rings.
///
/// An end that asks for a bell then looks at the other's count, and one that moves its count then looks whether a bell is
/// asked for. All four steps are `SeqCst`, so at least one of the two sees the other's, and no wake is lost.
#[derive(Debug)]
pub struct Rings {
    region: Region,
    /// Where each ring starts.
    outward: u64,
    inward: u64,
    written: u64,
    taken: u64,
    owes_bell: bool,
}

impl Rings {
    /// How long their file is.
    pub const BYTES: u64 = 2 * RING_BYTES;

    /// The file must start as zeros, and nobody must be able to shorten it. Exactly one of the two ends `is_first`.
    pub fn of_file(file: &File, is_first: bool) -> io::Result<Rings> {
        let (outward, inward) = if is_first { (0, RING_BYTES) } else { (RING_BYTES, 0) };
        let region = Region::of_file(file, Rings::BYTES)?;
        Ok(Rings { region, outward, inward, written: 0, taken: 0, owes_bell: false })
    }

    /// Writes as many as fit, and returns how many that is. If it is not all, a bell will come when there is room.
    pub fn write(&mut self, words: &[u64]) -> io::Result<usize> {
        let mut room = self.room()?;
        if room < words.len() {
            self.word(self.outward + AWAITS_ROOM).store(1, SeqCst);
            room = self.room()?;
        }
        let count = room.min(words.len());
        if count > 0 {
            if room == RING_WORDS as usize {
                self.word(self.outward + ORIGIN).store(self.written, SeqCst);
            }
            let (offset, before_end) = self.place(self.outward, self.written);
            let (first, second) = words[..count].split_at(count.min(before_end));
            self.region.write_unpublished(offset, first);
            self.region.write_unpublished(self.outward + WORDS, second);
            self.written += count as u64;
            self.word(self.outward + WRITTEN).store(self.written, SeqCst);
            self.owes_bell |= self.word(self.outward + WAS_RUNG).swap(1, SeqCst) == 0;
        }
        Ok(count)
    }

    /// Copies all that is there into the room that it is given for so many words, and returns their number. A bell will come
    /// when there are more.
    pub fn read<'a>(&mut self, room: impl FnOnce(usize) -> &'a mut [u64]) -> io::Result<usize> {
        self.word(self.inward + WAS_RUNG).store(0, SeqCst);
        let count = distance(self.taken, self.word(self.inward + WRITTEN).load(SeqCst))?;
        if count > 0 {
            let (offset, before_end) = self.place(self.inward, self.taken);
            let (first, second) = room(count).split_at_mut(count.min(before_end));
            self.region.read_settled(offset, first);
            self.region.read_settled(self.inward + WORDS, second);
            self.taken += count as u64;
            self.word(self.inward + TAKEN).store(self.taken, SeqCst);
            self.owes_bell |= self.word(self.inward + AWAITS_ROOM).swap(0, SeqCst) != 0;
        }
        Ok(count)
    }

    /// Whether the other end must be woken for what has been written or read since this was last asked.
    pub fn take_bell(&mut self) -> bool {
        std::mem::take(&mut self.owes_bell)
    }

    fn room(&self) -> io::Result<usize> {
        Ok(RING_WORDS as usize - distance(self.word(self.outward + TAKEN).load(SeqCst), self.written)?)
    }

    /// The offset of the word with this count, and how many lie from there to the ring's end. Any origin gives a place in the ring.
    fn place(&self, ring: u64, count: u64) -> (u64, usize) {
        let index = count.wrapping_sub(self.word(ring + ORIGIN).load(SeqCst)) % RING_WORDS;
        (ring + WORDS + 8 * index, (RING_WORDS - index) as usize)
    }

    fn word(&self, offset: u64) -> &AtomicU64 {
        self.region.lone_word(offset)
    }
}

fn distance(taken: u64, written: u64) -> io::Result<usize> {
    match written.checked_sub(taken) {
        Some(words @ ..=RING_WORDS) => Ok(words as usize),
        _ => Err(io::Error::other("the other side has spoilt the memory that the link shares")),
    }
}
