//! Which words of a slot a request fetches, and how the record is taken out of them.
//!
//! R3: each line of which anything is fetched comes with its stamp.

use crate::client::fetched::Buffer;
use crate::client::selection::Selection;
use crate::model::slot::{self, STAMP_WORD};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, prefetch_all};
use smallvec::SmallVec;

/// Records of several lines lie too far apart in the buffer for the processor to foresee them.
const PREFETCHED_AHEAD: usize = 16;
const FULL: usize = slot::RECORD_WORDS_PER_LINE;

/// The arguments of [`Excerpt::unpack`].
type Unpacking<'a> = (&'a [u64], &'a [u32], &'a mut Buffer, u64, &'a mut dyn FnMut(usize, Option<u64>));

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

    /// Copies the records out of the `slots` that were fetched, to their `indexes` in the buffer. Each that is torn or later than
    /// `floor` is `noted`, by its number among them, with its stamp unless it is torn. Returns the highest stamp.
    pub fn unpack(
        &self,
        slots: &[u64],
        indexes: &[u32],
        buffer: &mut Buffer,
        floor: u64,
        mut note: impl FnMut(usize, Option<u64>),
    ) -> u64 {
        // The commonest forms have loops of their own, since a copy of fixed length takes a fraction of the time.
        let all = (slots, indexes, buffer, floor, &mut note as &mut dyn FnMut(_, _));
        let fixed = |run: Run, record_words| Run { record_words, ..run };
        match self.runs[..] {
            [only @ Run { record_words: 1, .. }] => self.unpack_by(&[fixed(only, 1)], all),
            [only @ Run { record_words: 2, .. }] => self.unpack_by(&[fixed(only, 2)], all),
            [only @ Run { record_words: 3, .. }] => self.unpack_by(&[fixed(only, 3)], all),
            [only @ Run { record_words: 4, .. }] => self.unpack_by(&[fixed(only, 4)], all),
            [first @ Run { record_words: FULL, .. }, second @ Run { record_words: FULL, .. }] => {
                self.unpack_by(&[fixed(first, FULL), fixed(second, FULL)], all)
            }
            _ => self.unpack_by(&self.runs, all),
        }
    }

    #[inline(always)]
    fn unpack_by(&self, runs: &[Run], (slots, indexes, buffer, floor, note): Unpacking) -> u64 {
        let mut highest = 0;
        let ((words, start_of), checks_stamps) = (buffer.room(), Rule::R3.holds());
        for (number, (slot, &index)) in slots.chunks_exact(self.words).zip(indexes).enumerate() {
            if let (2.., Some(&later)) = (runs.len(), indexes.get(number + PREFETCHED_AHEAD)) {
                prefetch_all(&words[start_of(later)..][..runs[0].record_words + runs[1].record_words]);
            }
            let (stamp, mut agree, mut start) = (slot[STAMP_WORD], true, start_of(index));
            highest = highest.max(stamp);
            for run in runs {
                agree &= slot[run.stamp] == stamp;
                let (into, from) =
                    (&mut words[start..][..run.record_words], &slot[run.record..][..run.record_words]);
                match (into.first_chunk_mut::<FULL>(), from.first_chunk()) {
                    (Some(into), Some(from)) => *into = *from,
                    _ => into.iter_mut().zip(from).for_each(|(word, &value)| *word = value),
                }
                start += run.record_words;
            }
            if (!agree && checks_stamps) || stamp > floor {
                note(number, (agree || !checks_stamps).then_some(stamp));
            }
        }
        highest
    }

    pub fn links(&self, fetched: &[u64]) -> Option<u64> {
        self.links.map(|position| fetched[position])
    }
}
