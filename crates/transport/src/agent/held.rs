//! The WRITEs of one queue that the agent has taken, and keeps out of memory until their time has run out.

use super::check::Target;
use super::lines::Lines;
use super::pass::{Access, Origin};
use farline_verbs::{Key, Memory};
use std::ops::Range;
use std::time::{Duration, Instant};

/// A WRITE that would take the queue beyond this is not answered until the hold is over.
const HELD_WORDS_MAX: usize = 1 << 16;
const HELD_WRITES_MAX: usize = 1 << 12;

#[derive(Debug, Default)]
pub struct Held {
    writes: Vec<HeldWrite>,
    words: Vec<u64>,
    due: Option<Instant>,
}

#[derive(Debug)]
struct HeldWrite {
    key: Key,
    target: Target,
    offset: u64,
    words: Range<usize>,
}

impl Held {
    /// When the hold runs out, if there is one.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn begin(&mut self, duration: Duration) {
        self.due = Some(Instant::now() + duration);
    }

    /// Whether there is room for the `items` of a WRITE verb.
    pub fn has_room(&self, items: &[u64]) -> bool {
        self.words.len() + items.len() <= HELD_WORDS_MAX && self.writes.len() < HELD_WRITES_MAX
    }

    /// Adds a WRITE to the hold that has begun.
    pub fn push(&mut self, key: Key, target: &Target, offset: u64, words: &[u64]) {
        let range = self.words.len()..self.words.len() + words.len();
        self.words.extend_from_slice(words);
        self.writes.push(HeldWrite { key, target: target.clone(), offset, words: range });
    }

    /// Lands the WRITEs in order, except those that have lost the right to (R1). The caller must not
    /// hold a pass.
    pub fn land(&mut self, memory: &Memory, origin: &Origin, lines: &mut Lines) {
        for write in self.writes.drain(..) {
            let access = Access { memory, origin, key: write.key };
            let words = &self.words[write.words];
            let landed =
                access.enter_again().and_then(|pass| lines.write(pass, &write.target, write.offset, words));
            if let Err(fault) = landed {
                lines.counters.count_fault(&fault);
            }
        }
        self.words.clear();
        self.due = None;
    }
}
