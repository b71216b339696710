//! One template: which bytes of a kind of row vary, and how those are taken out of a row and put back.

use farline_verbs::LINE_WORDS;
use fearless_simd::{mask8x64, prelude::*, u8x64, u64x8};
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
#[repr(C, align(64))]
pub struct Template {
    /// With zeros for the bytes that vary.
    constant: Row,
    /// A bit for each byte of a line that varies, and for each that does not. Echoes are in neither, nor is what lies beyond the row.
    varying: [u64; 2],
    fixed: [u64; 2],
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

#[inline(always)]
fn low_bytes(count: u8) -> u64 {
    !u64::MAX.unbounded_shl(8 * u32::from(count))
}

/// A bit for each word of a row that is no echo.
#[inline(always)]
fn sent_words(words: usize, echoes: u8) -> u64 {
    ((1 << words) - 1) & !(u64::from(echoes) << ECHO)
}

/// The processors whose vectors are a line wide have an instruction for that. Imitating it is slower than going word by word.
#[inline(always)]
pub fn compresses_lines<S: Simd>(_: S) -> bool {
    size_of::<S::u8s>() >= 64
}

#[inline(always)]
fn line<S: Simd>(simd: S, row: &Row, first_word: usize) -> u8x64<S> {
    u64x8::simd_from(simd, row[first_word..].as_chunks::<LINE_WORDS>().0[0]).bitcast()
}

/// The kind of the first so many `words` of `next`. Its low byte is their *outline*, as NEW has it.
#[inline(always)]
pub fn classify<S: Simd>(simd: S, next: &Row, words: usize) -> u64 {
    let echoes = if next[0] == 0 { 0 } else { echoes_in(next) & !(3 << words.saturating_sub(ECHO).min(2)) };
    let [first, second] = [0, LINE_WORDS].map(
        #[inline(always)]
        |word| u64x8::simd_from(simd, next[word..].as_chunks::<LINE_WORDS>().0[0]),
    );
    // Exact lengths would make too many kinds to remember.
    let mut kind = 0;
    for most in [0, u16::MAX.into(), u32::MAX.into()] {
        let are_larger = first.simd_gt(most).to_bitmask() | second.simd_gt(most).to_bitmask() << LINE_WORDS;
        kind = kind << ROW_WORDS | are_larger & sent_words(words, echoes);
    }
    kind << 8 | u64::from(echoes) << 4 | (words - 1) as u64
}

/// The row of that `kind` with which `next` begins, with zeros for its echoes and for all beyond it.
pub fn sent(next: &Row, kind: u64) -> Row {
    let kept = sent_words(usize::from(kind as u8 & 15) + 1, kind as u8 >> 4);
    std::array::from_fn(|word| next[word] & (kept >> word & 1).wrapping_neg())
}

impl Template {
    pub fn new(outline: u8) -> Template {
        Template { words: (outline & 15) + 1, echoes: outline >> 4, ..Template::default() }
    }

    fn set_lengths(&mut self, lengths: [u8; ROW_WORDS]) {
        (self.lengths, self.bytes) = (lengths, 0);
        let sent = sent_words(self.words.into(), self.echoes);
        for (word, length) in lengths.into_iter().enumerate() {
            let (varying, is_sent) = (!u8::MAX.unbounded_shl(length.into()), sent >> word & 1);
            self.varying.as_mut_bytes()[word] = varying;
            self.fixed.as_mut_bytes()[word] = is_sent.wrapping_neg() as u8 & !varying;
            self.constant[word] &= is_sent.wrapping_neg() & !low_bytes(length);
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
    pub fn fits<S: Simd>(&self, simd: S, row: &Row) -> bool {
        let mut surprises = 0;
        for (word, fixed) in [0, LINE_WORDS].into_iter().zip(self.fixed) {
            surprises |= line(simd, row, word).simd_ne(line(simd, &self.constant, word)).to_bitmask() & fixed;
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

    #[inline(always)]
    fn varying_in<S: Simd>(&self, simd: S, first_word: usize) -> mask8x64<S> {
        mask8x64::from_bitmask(simd, self.varying[first_word / LINE_WORDS])
    }

    /// Writes the bytes that vary, and returns how many there are.
    #[inline(always)]
    pub fn put<S: Simd>(&self, simd: S, row: &Row, room: &mut [u8]) -> usize {
        let room = &mut room[..WINDOW_BYTES];
        if compresses_lines(simd) {
            for word in [0, LINE_WORDS] {
                let bytes = simd.compress_u8x64(line(simd, row, word), self.varying_in(simd, word));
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
                let varying = simd.expand_u8x64(bytes, self.varying_in(simd, word));
                (varying | line(simd, &self.constant, word))
                    .store_slice(row[word..][..LINE_WORDS].as_mut_bytes());
            }
        } else {
            for (index, word) in row.iter_mut().enumerate() {
                let bytes = window[self.starts[index].into()..].as_chunks().0[0];
                *word = self.constant[index] | u64::from_le_bytes(bytes) & low_bytes(self.lengths[index]);
            }
        }
        for bit in 0..2 {
            if self.echoes >> bit & 1 == 1 {
                row[ECHO + bit] = row[0];
            }
        }
    }
}
