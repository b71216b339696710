//! A slot: the lines that hold one record, with a stamp in each.
//!
//! ```text
//! line 0   stamp | lock word     | 48 bytes of the record
//! line 1   stamp | links         | 48 bytes
//! line n   stamp | unused        | 48 bytes
//!
//! a record of up to 40 bytes:   stamp | lock word | 40 bytes | links
//! ```
//!
//! R3: two different contents of a record never carry the same stamp, and a slot is accepted only
//! when all its stamps agree. That holds in whatever order the lines were fetched or written.

use crate::model::ids::{CutNumber, Incarnation, WaveNumber};
use farline_verbs::gather::{Chain, HOPS_MAX};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, LINE_WORDS, RegionId};

/// Which word of every line is the stamp.
pub const STAMP_WORD: usize = 0;
/// Which word of the first line is the lock word.
pub const LOCK_WORD: usize = 1;
/// The lock word's distance from the start of its slot.
pub const LOCK_OFFSET: u64 = 8 * LOCK_WORD as u64;

const HEADING_WORDS: usize = 2;
pub(crate) const RECORD_WORDS_PER_LINE: usize = LINE_WORDS - HEADING_WORDS;

/// The size of the slot for a record of `record_words`.
#[inline]
pub const fn words(record_words: usize) -> usize {
    // Exactly one line's worth leaves no room for the link to the older version.
    let lines =
        if record_words == RECORD_WORDS_PER_LINE { 2 } else { record_words.div_ceil(RECORD_WORDS_PER_LINE) };
    lines * LINE_WORDS
}

const _: () = assert!(words(5) == 8 && words(6) == 16 && words(12) == 16 && words(13) == 24);

/// Where in its slot a word of the record lies.
#[inline]
pub const fn position(record_word: usize) -> usize {
    record_word / RECORD_WORDS_PER_LINE * LINE_WORDS + HEADING_WORDS + record_word % RECORD_WORDS_PER_LINE
}

/// The stamp of a slot that was fetched whole, or `None` if it is torn.
#[inline]
pub fn stamp(slot: &[u64]) -> Option<u64> {
    let stamp = slot[STAMP_WORD];
    let agree = slot.chunks_exact(LINE_WORDS).all(|line| line[STAMP_WORD] == stamp);
    (agree || !Rule::R3.holds()).then_some(stamp)
}

/// E11: whether the copy behind one won lock word is to be preferred to that behind an `other`. Either may be torn by a
/// change that is half written, so only its oldest line says what it is sure to have.
#[inline]
pub fn supersedes(copy: &[u64], other: &[u64]) -> bool {
    let oldest = |slot: &[u64]| slot.chunks_exact(LINE_WORDS).map(|line| line[STAMP_WORD]).min();
    oldest(copy) > oldest(other) && Rule::E11.holds()
}

/// Stamps every line.
#[inline]
pub fn set_stamp(slot: &mut [u64], stamp: u64) {
    slot.chunks_exact_mut(LINE_WORDS).for_each(|line| line[STAMP_WORD] = stamp);
}

/// Copies the record out of its slot.
#[inline]
pub fn unpack(slot: &[u64], record: &mut [u64]) {
    let (whole, rest) = record.as_chunks_mut::<RECORD_WORDS_PER_LINE>();
    let mut lines = slot.chunks_exact(LINE_WORDS);
    for (part, line) in whole.iter_mut().zip(&mut lines) {
        part.copy_from_slice(&line[HEADING_WORDS..]);
    }
    if let Some(line) = lines.next() {
        rest.iter_mut().zip(&line[HEADING_WORDS..]).for_each(|(word, &value)| *word = value);
    }
}

/// For each line of the slot, a bit for each word that belongs to the record.
#[inline]
pub(crate) fn record_bits(record_words: usize) -> impl Iterator<Item = u8> {
    (0..words(record_words) / LINE_WORDS).map(move |line| {
        let words = record_words.saturating_sub(line * RECORD_WORDS_PER_LINE).min(RECORD_WORDS_PER_LINE);
        ((1 << words) - 1) << HEADING_WORDS
    })
}

/// Which word of a slot of this size has the [`links`].
#[inline]
pub(crate) fn links_word(slot_words: usize) -> usize {
    if slot_words == LINE_WORDS { LINE_WORDS - 1 } else { LINE_WORDS + 1 }
}

/// The word that links a slot to its older versions, with half for the recent [`Ring`] and half for the pinned.
#[inline]
pub fn links(slot: &[u64]) -> u64 {
    slot[links_word(slot.len())]
}

/// Sets that word.
#[inline]
pub fn set_links(slot: &mut [u64], links: u64) {
    slot[links_word(slot.len())] = links;
}

/// Where a link into the pinned or the lasting ring leads if the replica has no older version. The recent ring begins there.
pub(crate) const NO_LINK: u64 = 0;

/// Where in the node's history the link points that begins at this bit of a word.
#[inline]
pub(crate) fn link_at(word: u64, shift: u32) -> u64 {
    u64::from((word >> shift) as u32) * LINE_BYTES
}

/// The rings of older versions that a primary keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ring {
    /// Every version, for a short while.
    Recent,
    /// The versions of the states that exports, long reads and transactions have pinned.
    Pinned,
    /// Those of the snapshots that programs have asked for. A slot has no room for a third link, so the first lies
    /// behind the table's slots. The versions in this ring link to each other by the pinned ring's half.
    Lasting,
}

impl Ring {
    /// How far a link reaches.
    pub const BYTES_MAX: u64 = LINE_BYTES << 32;

    #[inline]
    pub(crate) fn shift(self) -> u32 {
        if self == Ring::Recent { 0 } else { 32 }
    }

    /// Has an agent follow this ring's links into `history`, to the newest version that is no later than `state`. It tests the
    /// stamp beside the links. In a torn slot another line's may be newer than they are, and a version would be passed over.
    pub(crate) fn chain(self, slot_words: usize, history: RegionId, state: CutNumber) -> Chain {
        let links = links_word(slot_words);
        Chain {
            bound: state.0,
            key_word: (links / LINE_WORDS * LINE_WORDS + STAMP_WORD) as u8,
            pointer_half: (2 * links as u32 + self.shift() / 32) as u8,
            region: history,
            hops: HOPS_MAX,
        }
    }

    /// Where in the node's history this ring's half of `links` points.
    #[inline]
    pub fn offset_in(self, links: u64) -> u64 {
        link_at(links, self.shift())
    }

    /// `links`, with this ring's half pointing at `offset`.
    #[inline]
    pub fn linked_to(self, links: u64, offset: u64) -> u64 {
        assert!(offset < Ring::BYTES_MAX, "an older version lies beyond the reach of a link");
        let shift = self.shift();
        links & !(0xFFFF_FFFF << shift) | (offset / LINE_BYTES) << shift
    }
}

/// The value of a lock word: wanted by the combiner (1 bit), incarnation (39), wave (24).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lock(pub u64);

impl Lock {
    /// Nobody holds it.
    pub const FREE: Lock = Lock(0);
    const WAVE_BITS: u32 = 24;
    const WANTED: u64 = 1 << 63;

    /// The value that `wave` of `holder` locks with. L2: it differs from those of the holder's other waves whose locks may
    /// still stand, so the wave's bits may wrap. They do so at the third, so that every run has it happen.
    pub fn held_by(holder: Incarnation, wave: WaveNumber) -> Lock {
        let wave = if Rule::L2.holds() { wave.0 } else { 0 };
        Lock(holder.0 << Self::WAVE_BITS | wave.wrapping_sub(3) & ((1 << Self::WAVE_BITS) - 1))
    }

    /// The value that a combiner locks with, for all its batches.
    pub fn combiner(combiner: Incarnation) -> Lock {
        Lock::held_by(combiner, WaveNumber(0))
    }

    /// Who holds it.
    pub fn holder(self) -> Incarnation {
        Incarnation((self.0 & !Self::WANTED) >> Self::WAVE_BITS)
    }

    /// The same hold, with the combiner next in line.
    #[must_use]
    pub fn wanted(self) -> Lock {
        Lock(self.0 | Self::WANTED)
    }

    /// Whether the combiner is next in line.
    pub fn is_wanted(self) -> bool {
        self.0 & Self::WANTED != 0
    }

    /// Whether a combiner holds it or is next, so that another CAS would be in vain.
    pub fn involves_combiner(self) -> bool {
        self.is_wanted() || self.holder().is_combiner()
    }
}

/// Some of a record's lock words. Each is known by the rank of its replica among the shard's
/// [lockers](crate::map::Map::lockers).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Words(u8);

impl Words {
    /// None of them.
    pub const NONE: Words = Words(0);
    /// The primary's alone.
    pub const PRIMARY: Words = Words::at(0);

    /// Those of the first so many ranks.
    #[inline]
    pub const fn first(count: usize) -> Words {
        Words((1 << count) - 1)
    }

    /// Their ranks, in rising order.
    #[inline]
    pub fn ranks(self) -> impl Iterator<Item = usize> {
        let rests = std::iter::successors(Some(self.0), |&rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
    }

    /// The one of this rank.
    #[inline]
    pub const fn at(rank: usize) -> Words {
        Words(1 << rank)
    }

    /// Whether the one of this rank is among them.
    #[inline]
    pub fn has(self, rank: usize) -> bool {
        self.0 >> rank & 1 == 1
    }

    /// How many they are.
    #[inline]
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Those that are not among the `others`.
    #[inline]
    #[must_use]
    pub fn without(self, others: Words) -> Words {
        Words(self.0 & !others.0)
    }

    /// E10: whether whoever has won these has the lock, where so many `lockers` have a word. They are then most of all,
    /// so nobody else has it.
    #[inline]
    pub fn make_a_lock(self, lockers: usize) -> bool {
        if Rule::E10.holds() { 2 * self.count() > lockers } else { self != Words::NONE }
    }
}

impl std::ops::BitOr for Words {
    type Output = Words;

    #[inline]
    fn bitor(self, others: Words) -> Words {
        Words(self.0 | others.0)
    }
}

impl std::ops::BitOrAssign for Words {
    #[inline]
    fn bitor_assign(&mut self, others: Words) {
        self.0 |= others.0;
    }
}
