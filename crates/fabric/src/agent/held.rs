//! The WRITEs of one link that have been answered but are not yet in memory.

use super::check::Target;
use super::lines::Lines;
use super::pass::{Claim, Origin};
use crate::{Key, Memory};
use std::ops::Range;
use std::time::{Duration, Instant};

/// With more than this held, everything lands.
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
    origin: Origin,
    key: Key,
    target: Target,
    offset: u64,
    words: Range<usize>,
}

impl Held {
    /// When the WRITEs land even without a flush, if there are any.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn has_room(&self, words: usize) -> bool {
        self.words.len() + words <= HELD_WORDS_MAX && self.writes.len() < HELD_WRITES_MAX
    }

    /// Holds a WRITE for `duration`, or if others are held already, until they land.
    pub fn push(&mut self, claim: Claim, target: &Target, offset: u64, words: &[u64], duration: Duration) {
        self.due.get_or_insert_with(|| Instant::now() + duration);
        let range = self.words.len()..self.words.len() + words.len();
        self.words.extend_from_slice(words);
        let (origin, target) = (claim.origin.clone(), target.clone());
        self.writes.push(HeldWrite { origin, key: claim.key, target, offset, words: range });
    }

    /// Lands the WRITEs in order, except those that have lost the right to (R1). The caller must not
    /// hold a pass.
    pub fn land(&mut self, memory: &Memory, lines: &mut Lines) {
        for write in self.writes.drain(..) {
            let claim = Claim { memory, origin: &write.origin, key: write.key };
            let words = &self.words[write.words];
            let landed =
                claim.enter_again().and_then(|pass| lines.write(pass, &write.target, write.offset, words));
            if let Err(fault) = landed {
                lines.counters.count_fault(&fault);
            }
        }
        self.words.clear();
        self.due = None;
    }
}
