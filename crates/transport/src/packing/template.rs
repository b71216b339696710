//! One template: which bytes of a kind of row vary, and how those are taken out of a row and put back.

use farline_verbs::LINE_WORDS;
use fearless_simd::{prelude::*, u8x64, u64x8};
use zerocopy::IntoBytes;

/// The most words in a row, which takes a byte at least.
pub const ROW_WORDS: usize = 2 * LINE_WORDS;
/// A row's second line may begin here or one further. If that word is an *echo* of the row's first, as a stamp is, it is not sent.
const ECHO: usize = LINE_WORDS - 1;
/// No byte can say that a value starts so far on that it ends beyond this, so none needs a check of its bounds.
pub const WINDOW_BYTES: usize = u8::MAX as usize + 64;

/// It may have further words after its end.
pub type Row = [u64; ROW_WORDS];

#[derive(Clone, Debug, Default)]
pub struct Template {
    /// With zeros for the bytes that vary.
    constant: Row,
    /// The bits that vary, and those that do not. Echoes are in neither, nor is what lies beyond the row.
    varying: Row,
    fixed: Row,
    /// How many bytes of each word vary, where those are among the row's, and how many there are in all.
    lengths: [u8; ROW_WORDS],
    starts: [u8; ROW_WORDS],
    pub bytes: u8,
    pub words: u8,
    echoes: u8,
    /// Only the sender knows it.
    pub kind: u64,
}

#[inline(always)]
fn echoes_in(row: &Row) -> u8 {
    u8::from(row[ECHO] == row[0]) | u8::from(row[ECHO + 1] == row[0]) << 1
}

/// A bit for each word of a row that is no echo.
#[inline(always)]
fn sent_words(words: usize, echoes: u8) -> u64 {
    ((1 << words) - 1) & !(u64::from(echoes) << ECHO)
}

/// The processors whose vectors are a line wide have an instruction for that. Imitating it is slower than going word by word.
#[inline(always)]
fn compresses_lines<S: Simd>(_: S) -> bool {
    size_of::<S::u8s>() >= 64
}

#[inline(always)]
fn line<S: Simd>(simd: S, row: &Row, first_word: usize) -> u8x64<S> {
    u64x8::simd_from(simd, row[first_word..].as_chunks::<LINE_WORDS>().0[0]).bitcast()
}

/// The first so many `words` of `next` with zeros for their echoes, and their kind. Its low byte is their *outline*, as NEW has it.
#[inline(always)]
pub fn classify(next: &Row, words: usize) -> (Row, u64) {
    let (mut row, mut sizes) = (*next, 0);
    let echoes = if row[0] == 0 { 0 } else { echoes_in(&row) & !(3 << words.saturating_sub(ECHO).min(2)) };
    let kept = sent_words(words, echoes);
    for (index, word) in row.iter_mut().enumerate() {
        *word &= (kept >> index & 1).wrapping_neg();
        // Exact lengths would make too many kinds to remember.
        sizes |= (u64::from(*word != 0) + u64::from(*word >> 16 != 0) + u64::from(*word >> 32 != 0))
            << (2 * index);
    }
    let kind = sizes << 8 | u64::from(echoes) << 4 | (words - 1) as u64;
    (row, kind)
}

impl Template {
    pub fn new(outline: u8) -> Template {
        Template { words: (outline & 15) + 1, echoes: outline >> 4, ..Template::default() }
    }

    fn set_lengths(&mut self, lengths: [u8; ROW_WORDS]) {
        (self.lengths, self.bytes) = (lengths, 0);
        let sent = sent_words(self.words.into(), self.echoes);
        for (word, length) in lengths.into_iter().enumerate() {
            self.varying[word] = !u64::MAX.unbounded_shl(8 * u32::from(length));
            self.fixed[word] = (sent >> word & 1).wrapping_neg() & !self.varying[word];
            self.constant[word] &= self.fixed[word];
            self.starts[word] = self.bytes;
            self.bytes += length;
        }
    }

    /// Expects every row to be like the first, until one is not.
    pub fn expect(&mut self, first: Row) {
        self.constant = first;
        self.set_lengths([0; _]);
    }

    #[inline(always)]
    pub fn fits(&self, row: &Row) -> bool {
        let mut surprises = 0;
        for ((word, constant), fixed) in row.iter().zip(&self.constant).zip(&self.fixed) {
            surprises |= word & fixed ^ constant;
        }
        surprises == 0 && self.echoes & !echoes_in(row) == 0
    }

    /// Makes `row` fit, writes the new lengths behind a `heading`, and returns how many bytes both took.
    pub fn widen(&mut self, row: &Row, heading: [u8; 2], room: &mut [u8]) -> usize {
        let needed = |word: usize| (71 - (row[word] ^ self.constant[word]).leading_zeros() as u8) / 8;
        self.set_lengths(std::array::from_fn(|word| needed(word).max(self.lengths[word])));
        room[..2].copy_from_slice(&heading);
        for (both, [first, second]) in room[2..].iter_mut().zip(self.lengths.as_chunks().0) {
            *both = first | second << 4;
        }
        2 + usize::from(self.words.div_ceil(2))
    }

    pub fn take_lengths(&mut self, packed: &mut &[u8]) -> Option<()> {
        let pairs = packed.split_off(..usize::from(self.words.div_ceil(2)))?;
        let length = |word: usize| pairs.get(word / 2).map_or(0, |both| (both >> (word % 2 * 4) & 15).min(8));
        self.set_lengths(std::array::from_fn(length));
        Some(())
    }

    /// Writes the bytes that vary, and returns how many there are.
    #[inline(always)]
    pub fn put<S: Simd>(&self, simd: S, row: &Row, room: &mut [u8]) -> usize {
        let room = &mut room[..WINDOW_BYTES];
        if compresses_lines(simd) {
            for word in [0, LINE_WORDS] {
                let bytes =
                    simd.compress_u8x64(line(simd, row, word), line(simd, &self.varying, word).simd_ne(0));
                bytes.store_slice(&mut room[self.starts[word].into()..][..64]);
            }
        } else {
            // Writing all eight bytes, for the next word to overwrite some, avoids a branch.
            for (word, &start) in row.iter().zip(&self.starts) {
                room[start.into()..][..8].copy_from_slice(&word.to_le_bytes());
            }
        }
        self.bytes.into()
    }

    /// The reverse.
    #[inline(always)]
    pub fn take<S: Simd>(&self, simd: S, window: &[u8; WINDOW_BYTES], row: &mut Row) {
        if compresses_lines(simd) {
            for word in [0, LINE_WORDS] {
                let bytes = u8x64::simd_from(simd, window[self.starts[word].into()..].as_chunks::<64>().0[0]);
                let varying = simd.expand_u8x64(bytes, line(simd, &self.varying, word).simd_ne(0));
                (varying | line(simd, &self.constant, word))
                    .store_slice(row[word..][..LINE_WORDS].as_mut_bytes());
            }
        } else {
            for (index, word) in row.iter_mut().enumerate() {
                let bytes = window[self.starts[index].into()..].as_chunks().0[0];
                *word = self.constant[index] | u64::from_le_bytes(bytes) & self.varying[index];
            }
        }
        for bit in 0..2 {
            if self.echoes >> bit & 1 == 1 {
                row[ECHO + bit] = row[0];
            }
        }
    }
}
