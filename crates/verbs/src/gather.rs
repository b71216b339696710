//! GATHER: a READ that may follow pointers, and returns only some words. It knows nothing of what they mean.
//!
//! Each operation starts at a *block* of whole lines. While one word of the block exceeds a bound, it goes on to the block
//! that a pointer in the same line names. It then READs the wanted words of the block at which it has stopped, with all
//! the disorder of any READ. So what it returns need not be what it tested.
//!
//! ```text
//! operands   bound,  region (32) | pointer (8) | key (8) | hops (8),  a byte for each line,  the blocks' line numbers
//! response   the wanted words of each block, and then how many pointers were followed in all
//! ```
//!
//! Line numbers take half a word each if all of them fit. The bytes and the numbers are each padded to whole words.

use crate::{LINE_BYTES, LINE_WORDS, Line, Region, RegionId};
use zerocopy::{FromBytes, IntoBytes};

/// The most pointers that one operation follows.
pub const HOPS_MAX: u8 = 16;
/// The most lines in a block.
pub const BLOCK_LINES_MAX: usize = 128;

/// How a GATHER goes from one block to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chain {
    /// It goes on while the key is above this.
    pub bound: u64,
    /// Which word of a block is its key.
    pub key_word: u8,
    /// Which half word of a block has the line number of the next. It is read in one step with the key, whose line it must share.
    pub pointer_half: u8,
    /// Where the next block is. A pointer that leads outside it is not followed.
    pub region: RegionId,
    /// It stops after so many pointers.
    pub hops: u8,
}

impl Chain {
    pub(crate) fn encode(chain: Option<Chain>) -> [u64; 2] {
        chain.map_or([0; 2], |Chain { bound, key_word, pointer_half, region, hops }| {
            [
                bound,
                u64::from(u32::from_le_bytes([hops, key_word, pointer_half, 0])) | u64::from(region.0) << 24,
            ]
        })
    }

    fn decode([bound, word]: [u64; 2]) -> Option<Chain> {
        let [hops, key_word, pointer_half, ..] = word.to_le_bytes();
        (hops > 0).then_some(Chain {
            bound,
            key_word,
            pointer_half,
            region: RegionId((word >> 24) as u32),
            hops,
        })
    }

    /// Which line of a block has the key and the pointer.
    #[inline]
    pub fn line(self) -> usize {
        usize::from(self.key_word) / LINE_WORDS
    }

    /// Reads that line of the block at `offset` in `region`, and returns where in `onward` to go from there, if anywhere.
    #[inline]
    pub fn hop(
        self,
        (region, offset): (&Region, u64),
        block_words: usize,
        hops_made: u8,
        onward: &Region,
    ) -> Option<u64> {
        let line = region.read_line(offset + self.line() as u64 * LINE_BYTES);
        if line[usize::from(self.key_word) % LINE_WORDS] <= self.bound || hops_made == self.hops {
            return None;
        }
        let half = usize::from(self.pointer_half);
        let next = u64::from((line[half / 2 % LINE_WORDS] >> (half % 2 * 32)) as u32) * LINE_BYTES;
        (next + 8 * block_words as u64 <= onward.bytes()).then_some(next)
    }
}

#[derive(Clone, Copy, Debug)]
enum LineNumbers<'a> {
    Narrow(&'a [u32]),
    Wide(&'a [u64]),
}

/// A GATHER, as an agent sees it.
#[derive(Clone, Copy, Debug)]
pub struct Gather<'a> {
    /// For each line of a block, a bit for each word that is wanted.
    pub wanted: &'a [u8],
    /// Without one, no pointer is followed.
    pub chain: Option<Chain>,
    starts: LineNumbers<'a>,
}

impl<'a> Gather<'a> {
    /// Takes the operands off the front of `body`, which may be garbage.
    pub(crate) fn parse(
        body: &'a [u64],
        (lines, count): (usize, usize),
        is_narrow: bool,
    ) -> Option<(Gather<'a>, &'a [u64])> {
        let (&chain, rest) = body.split_first_chunk()?;
        let (wanted, rest) = rest.split_at_checked(lines.div_ceil(8))?;
        let (numbers, rest) = rest.split_at_checked(if is_narrow { count.div_ceil(2) } else { count })?;
        let starts = match is_narrow {
            true => LineNumbers::Narrow(&<[u32]>::ref_from_bytes(numbers.as_bytes()).ok()?[..count]),
            false => LineNumbers::Wide(numbers),
        };
        Some((Gather { wanted: &wanted.as_bytes()[..lines], chain: Chain::decode(chain), starts }, rest))
    }

    /// What is wrong with it, whatever the regions are.
    pub(crate) fn flaw(&self) -> Option<&'static str> {
        match self.chain {
            _ if self.wanted.len() > BLOCK_LINES_MAX => Some("has too long a block"),
            _ if self.wanted_words() == 0 => Some("wants no word"),
            Some(chain) if chain.hops > HOPS_MAX => Some("follows too many pointers"),
            Some(chain) if chain.line() >= self.wanted.len() => Some("has its key outside its block"),
            Some(chain) if chain.line() != usize::from(chain.pointer_half) / (2 * LINE_WORDS) => {
                Some("has its key and its pointer in different lines")
            }
            _ => None,
        }
    }

    /// How many operations it has.
    #[inline]
    pub fn count(&self) -> usize {
        match self.starts {
            LineNumbers::Narrow(numbers) => numbers.len(),
            LineNumbers::Wide(numbers) => numbers.len(),
        }
    }

    /// Where each starts, in bytes.
    #[inline]
    pub fn offsets(self) -> impl Iterator<Item = u64> + Clone {
        (0..self.count()).map(move |index| match self.starts {
            LineNumbers::Narrow(numbers) => u64::from(numbers[index]) * LINE_BYTES,
            LineNumbers::Wide(numbers) => numbers[index].min(u64::MAX / LINE_BYTES) * LINE_BYTES,
        })
    }

    /// The highest of those.
    pub fn highest_offset(&self) -> Option<u64> {
        let highest = match self.starts {
            LineNumbers::Narrow(numbers) => numbers.iter().copied().reduce(u32::max).map(u64::from),
            LineNumbers::Wide(numbers) => numbers.iter().copied().reduce(u64::max),
        };
        highest.map(|number| number.min(u64::MAX / LINE_BYTES) * LINE_BYTES)
    }

    /// The size of a block.
    #[inline]
    pub fn block_words(&self) -> usize {
        self.wanted.len() * LINE_WORDS
    }

    /// How many words each operation returns.
    pub fn wanted_words(&self) -> usize {
        self.wanted.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    /// The lines of a block that have wanted words.
    pub fn picks(self) -> impl Iterator<Item = Pick> {
        let mut end = 0;
        (0..).zip(self.wanted).filter(|(_, bits)| **bits != 0).map(move |(line, &bits)| {
            let (start, words) = (end, bits.count_ones() as usize);
            end += words;
            Pick { offset: line * LINE_BYTES, bits, start, words }
        })
    }

    /// Makes every hop from `block`. Returns the block at which that ends, and how many hops there were.
    #[inline]
    pub fn follow<'r>(&self, mut block: (&'r Region, u64), onward: &'r Region) -> ((&'r Region, u64), u8) {
        let mut hops = 0;
        while let Some(next) = self.chain.and_then(|it| it.hop(block, self.block_words(), hops, onward)) {
            (block, hops) = ((onward, next), hops + 1);
        }
        (block, hops)
    }

    /// The response of an agent that works in order. The blocks must lie in `region`.
    pub fn in_order(self, region: &Region, onward: &Region) -> Vec<u64> {
        let (mut response, mut all_hops) = (vec![0; self.count() * self.wanted_words()], 0);
        for (offset, into) in self.offsets().zip(response.chunks_mut(self.wanted_words())) {
            let ((region, offset), hops) = self.follow((region, offset), onward);
            self.picks().for_each(|pick| pick.read(region, offset, into));
            all_hops += u64::from(hops);
        }
        response.push(all_hops);
        response
    }
}

/// Some words of one line, and where they go.
#[derive(Clone, Copy, Debug)]
pub struct Pick {
    /// Of the line, from the start of its block.
    pub offset: u64,
    bits: u8,
    start: usize,
    words: usize,
}

impl Pick {
    /// So many `words` from `offset` on, which lie in one line and go to `start`.
    pub fn run(offset: u64, words: usize, start: usize) -> Pick {
        let bits = (((1u16 << words) - 1) << (offset % LINE_BYTES / 8)) as u8;
        Pick { offset: offset / LINE_BYTES * LINE_BYTES, bits, start, words }
    }

    /// The same words of the block at `offset`, for a response in which that block's begin at `position`.
    #[must_use]
    pub fn of_block(self, offset: u64, position: usize) -> Pick {
        Pick { offset: offset + self.offset, start: position + self.start, ..self }
    }

    /// Reads them from the block at `offset`, all at one instant.
    #[inline(always)]
    pub fn read(self, region: &Region, offset: u64, into: &mut [u64]) {
        let (into, mut bits) = (&mut into[self.start..][..self.words], self.bits);
        // Nearly all of a line is the commonest, and its words can stay in registers.
        if let (0b1111_1101, Ok(into)) = (bits, <&mut [u64; 7]>::try_from(&mut *into)) {
            let line: Line = region.read_line(offset + self.offset);
            return *into = [line[0], line[2], line[3], line[4], line[5], line[6], line[7]];
        }
        let line = region.read_line(offset + self.offset);
        for word in into {
            *word = line[bits.trailing_zeros() as usize % LINE_WORDS];
            bits &= bits.wrapping_sub(1);
        }
    }
}
