//! Which words of a slot a request fetches, and how the record is taken out of them.
//!
//! R3: each line of which anything is fetched comes with its stamp.

use crate::client::selection::Selection;
use crate::model::slot::{self, STAMP_WORD};
use farline_verbs::LINE_WORDS;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;

/// What is fetched besides the record and its stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extras {
    None,
    Links,
    /// The whole slot, as a plain READ returns it. It does not go with a selection.
    All,
}

/// What comes of one line. The positions count the words of the excerpt.
#[derive(Clone, Copy, Debug)]
struct Run {
    stamp: usize,
    record: usize,
    record_words: usize,
}

#[derive(Debug, Default)]
pub struct Excerpt {
    /// For each line of the slot, a bit for each word.
    pub wanted: SmallVec<[u8; 16]>,
    pub words: usize,
    runs: SmallVec<[Run; 2]>,
    links: Option<usize>,
}

impl Excerpt {
    pub fn new(record_words: usize, selection: Option<&Selection>, extras: Extras) -> Excerpt {
        let (mut excerpt, links_word) = (Excerpt::default(), slot::links_word(slot::words(record_words)));
        for (line, record_bits) in slot::record_bits(record_words).enumerate() {
            let record_bits = selection.map_or(record_bits, |selection| selection.slot_bits()[line]);
            let has_links = extras != Extras::None && line == links_word / LINE_WORDS;
            let bits = match record_bits | u8::from(has_links) << (links_word % LINE_WORDS) {
                _ if extras == Extras::All => u8::MAX,
                0 => 0,
                bits => bits | 1 << STAMP_WORD,
            };
            let position =
                |word: usize| excerpt.words + (u32::from(bits) % (1 << word)).count_ones() as usize;
            let run = Run {
                stamp: position(STAMP_WORD),
                record: position(record_bits.trailing_zeros() as usize),
                record_words: record_bits.count_ones() as usize,
            };
            excerpt.links = excerpt.links.or(has_links.then(|| position(links_word % LINE_WORDS)));
            excerpt.runs.extend((bits != 0).then_some(run));
            excerpt.wanted.push(bits);
            excerpt.words += bits.count_ones() as usize;
        }
        excerpt
    }

    /// Copies the record out of what was `fetched`, to the start of `room`. Returns its stamp, or `None` if it is torn.
    #[inline]
    pub fn unpack(&self, fetched: &[u64], mut room: &mut [u64]) -> Option<u64> {
        let (stamp, mut agree) = (fetched[STAMP_WORD], true);
        for run in &self.runs {
            agree &= fetched[run.stamp] == stamp;
            let (from, into);
            (from, (into, room)) = (&fetched[run.record..], room.split_at_mut(run.record_words));
            // A copy of fixed length takes a fraction of the time.
            match (into.first_chunk_mut::<{ slot::RECORD_WORDS_PER_LINE }>(), from.first_chunk()) {
                (Some(into), Some(from)) => *into = *from,
                _ => into.iter_mut().zip(from).for_each(|(word, &value)| *word = value),
            }
        }
        (agree || !Rule::R3.holds()).then_some(stamp)
    }

    pub fn links(&self, fetched: &[u64]) -> Option<u64> {
        self.links.map(|position| fetched[position])
    }
}
