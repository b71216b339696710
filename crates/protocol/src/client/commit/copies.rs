//! The copies of records that come behind the CASes. A move tests one word, and whole lines would be a tenth of all its bytes.

use crate::model::form::ALL_WORDS;
use crate::model::ids::CutNumber;
use crate::model::lines::Lines;
use crate::model::slot::{self, STAMP_WORD};
use crate::model::update::{Change, Span};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, RegionId, WorkRequest};
use smallvec::SmallVec;

/// A copy that is out of use keeps up to so much memory.
const KEPT_WORDS_MAX: usize = 4 * LINE_WORDS;

/// The part of a record that some updates need.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    /// The lines that they test or change.
    pub lines: Lines,
    /// The words that they do not only overwrite, as in a form.
    pub read_words: u64,
}

impl Need {
    #[inline]
    pub fn add(&mut self, other: Need) {
        self.lines.add_all(other.lines);
        self.read_words |= other.read_words;
    }

    #[inline]
    pub fn covers(self, other: Need) -> bool {
        self.lines.has_all(other.lines) && other.read_words & !self.read_words == 0
    }

    /// Where a copy has the word that `span` is in, unless that is not read.
    #[inline]
    fn position(self, span: Span) -> Option<usize> {
        let position = slot::position(span.word());
        if self.read_words == ALL_WORDS {
            return self.lines.position_in_copies(position);
        }
        let bit = 1_u64.checked_shl(position as u32).filter(|bit| self.read_words & bit != 0)?;
        Some(rank(self.read_words, bit))
    }
}

/// How many bits of `set` lie below `bit`.
#[inline]
fn rank(set: u64, bit: u64) -> usize {
    let below = set & (bit - 1);
    // Most sets are tiny, and not every processor that this is built for counts bits.
    if below & below.wrapping_sub(1) == 0 { usize::from(below != 0) } else { below.count_ones() as usize }
}

#[inline]
fn bits(set: u64) -> impl Iterator<Item = u64> {
    let rests = std::iter::successors(Some(set), |&rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest & rest.wrapping_neg())
}

/// The stamps of the oldest and the newest line that was fetched of a record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamps {
    pub oldest: CutNumber,
    pub newest: CutNumber,
}

impl Stamps {
    #[inline]
    fn of(stamps: impl Iterator<Item = u64>) -> Stamps {
        let (oldest, newest) = stamps.fold((u64::MAX, 0), |(low, high), it| (low.min(it), high.max(it)));
        Stamps { oldest: CutNumber(oldest.min(newest)), newest: CutNumber(newest) }
    }

    #[inline]
    pub fn are_of_one_version(self) -> bool {
        self.oldest == self.newest || !Rule::R3.holds()
    }

    /// E11: of the replicas that have given a hold its words, one has every earlier change whole. Any line that is no older
    /// than all of that one's has them too. Its newest line would say nothing of the others.
    #[inline]
    pub fn outrank(self, other: Stamps) -> bool {
        self.oldest > other.oldest && Rule::E11.holds()
    }
}

/// What a hold has of its record: the words that are read, side by side, or with [`ALL_WORDS`] its lines.
#[derive(Debug, Default)]
pub struct RecordCopy {
    pub need: Need,
    pub stamps: Stamps,
    words: SmallVec<[u64; 2]>,
}

impl RecordCopy {
    #[inline]
    pub fn begin(&mut self, need: Need) {
        (self.need, self.stamps) = (need, Stamps::default());
    }

    #[inline]
    pub fn shed(&mut self) {
        if self.words.capacity() > KEPT_WORDS_MAX {
            self.words = SmallVec::new();
        }
    }

    #[inline]
    pub fn is_read(&self) -> bool {
        self.need.read_words != 0
    }

    #[inline]
    pub fn get(&self, span: Span) -> u64 {
        span.get_in(self.words[self.need.position(span).expect("a copy has the words that are tested")])
    }

    /// Carries a change out, and returns what the span holds afterwards.
    #[inline]
    pub fn change(&mut self, span: Span, change: Change, operand: u64) -> u64 {
        let Some(position) = self.need.position(span) else {
            assert_eq!(change, Change::Set, "a copy has the words that a change rests on");
            return span.narrowed(operand);
        };
        let word = &mut self.words[position];
        span.set_in(word, change.result(span, span.get_in(*word), operand));
        span.get_in(*word)
    }
}

/// How one request fetches its copies. It says all that is needed to repeat the request, which may outlive its holds.
#[derive(Debug)]
pub enum Fetch {
    /// GATHER the same words of each slot: a bit for each, with the stamps of their lines. There may be none.
    Words {
        wanted: u64,
        /// How many those are, and a bit for each of them that is a stamp.
        count: usize,
        stamps: u64,
    },
    /// READ these lines of each slot.
    Lines(Vec<Lines>),
}

impl Fetch {
    /// For holds with these `needs`, which read these `words` between them.
    pub fn of(words: u64, needs: impl Iterator<Item = Need>) -> Fetch {
        let with_stamp = |line: u8| line | u8::from(line != 0) << STAMP_WORD;
        let wanted = u64::from_le_bytes(words.to_le_bytes().map(with_stamp));
        let count = wanted.count_ones() as usize;
        if words == ALL_WORDS || count >= LINE_WORDS {
            let lines = needs.map(|it| if it.read_words == 0 { Lines::default() } else { it.lines });
            return Fetch::Lines(lines.collect());
        }
        let is_stamp = |bit: u64| bit.trailing_zeros() as usize % LINE_WORDS == STAMP_WORD;
        let stamps = bits(wanted).enumerate().map(|(index, bit)| u64::from(is_stamp(bit)) << index).sum();
        Fetch::Words { wanted, count, stamps }
    }

    /// For the slots at these `offsets`.
    #[inline]
    pub fn request(&self, request: &mut WorkRequest, region: RegionId, offsets: &[u64]) {
        let all_lines = match *self {
            Fetch::Words { wanted: 0, .. } => return,
            Fetch::Words { wanted, .. } => {
                let wanted = &wanted.to_le_bytes()[..=wanted.ilog2() as usize / LINE_WORDS];
                request.gather(region, wanted, None, offsets);
                return;
            }
            Fetch::Lines(ref all_lines) => all_lines,
        };
        let read = || all_lines.iter().zip(offsets).filter(|(lines, _)| **lines != Lines::default());
        let Some((&lines, _)) = read().next() else { return };
        // The response is the same either way, but usually one offset for each record will do.
        if let Some(first) = lines.unbroken_from().filter(|_| read().all(|(own, _)| *own == lines)) {
            request.read(region, lines.words(), read().map(|(_, offset)| offset + first));
        } else {
            let offsets = read().flat_map(|(lines, slot)| lines.offsets().map(move |offset| slot + offset));
            request.read(region, LINE_WORDS, offsets);
        }
    }

    /// Takes what has come of the slot with this `index` off the front of the `response`.
    #[inline]
    pub fn next<'a>(&'a self, index: usize, response: &mut &'a [u64]) -> Fetched<'a> {
        let count = match self {
            Fetch::Words { count, .. } => *count,
            Fetch::Lines(all_lines) => all_lines[index].words(),
        };
        Fetched {
            fetch: self,
            words: response.split_off(..count).expect("a response has what was asked for"),
        }
    }
}

/// One replica's copy of one record, as it came.
#[derive(Clone, Copy)]
pub struct Fetched<'a> {
    fetch: &'a Fetch,
    words: &'a [u64],
}

impl Fetched<'_> {
    #[inline]
    pub fn stamps(self) -> Stamps {
        match *self.fetch {
            Fetch::Words { stamps, .. } => {
                Stamps::of(bits(stamps).map(|bit| self.words[bit.trailing_zeros() as usize]))
            }
            Fetch::Lines(_) => Stamps::of(self.words.chunks_exact(LINE_WORDS).map(|line| line[STAMP_WORD])),
        }
    }

    /// Puts it in the `copy` that it was fetched for.
    #[inline]
    pub fn keep_in(self, copy: &mut RecordCopy, stamps: Stamps) {
        let Need { lines, read_words } = copy.need;
        copy.stamps = stamps;
        copy.words.clear();
        match *self.fetch {
            Fetch::Words { wanted, .. } => {
                bits(read_words).for_each(|bit| copy.words.push(self.words[rank(wanted, bit)]))
            }
            Fetch::Lines(_) if read_words == ALL_WORDS => copy.words.extend_from_slice(self.words),
            // A reservation may name words outside its lines, which no update then finds in it.
            Fetch::Lines(_) => copy.words.extend(bits(read_words).map(|bit| {
                lines.position_in_copies(bit.trailing_zeros() as usize).map_or(0, |at| self.words[at])
            })),
        }
    }
}
