//! Words that are no records, such as addresses and posts. They have no shape to learn, so only their zero bytes are left out.
//!
//! ```text
//! block   a bit for each of up to 64 words that has a zero byte, a mask for each of those, and the bytes that are not zero
//! ```

use super::first_or_padded;
use super::template::compresses_lines;
use farline_verbs::LINE_WORDS;
use fearless_simd::{mask8x64, prelude::*, u8x64, u64x8};
use zerocopy::IntoBytes;

pub const BLOCK_WORDS: usize = 64;
/// The most that a block takes, and a line to spare.
pub const BLOCK_WINDOW_BYTES: usize = 8 + 9 * BLOCK_WORDS + 64;

/// A bit for each byte of `line` that is not `byte`.
#[inline(always)]
fn bytes_other_than<S: Simd>(byte: u8, line: u8x64<S>) -> u64 {
    line.simd_ne(byte).to_bitmask()
}

/// Writes the bytes of `line` that are `wanted`, and anything behind them. Returns how many there are.
#[inline(always)]
fn compress<S: Simd>(simd: S, line: u8x64<S>, wanted: u64, room: &mut [u8]) -> usize {
    let room = &mut room[..64];
    if compresses_lines(simd) {
        simd.compress_u8x64(line, mask8x64::from_bitmask(simd, wanted)).store_slice(room);
    } else {
        let mut end = 0;
        for (word, mut bits) in line.as_slice().as_chunks::<8>().0.iter().zip(wanted.to_le_bytes()) {
            // Most words lack only their high bytes.
            room[end..][..8].copy_from_slice(word);
            let low = bits.trailing_ones();
            (end, bits) = (end + low as usize, bits & !(u8::MAX.unbounded_shr(8 - low)));
            while bits != 0 {
                room[end] = word[bits.trailing_zeros() as usize];
                (end, bits) = (end + 1, bits & (bits - 1));
            }
        }
    }
    wanted.count_ones() as usize
}

/// The reverse, with zeros for the other bytes.
#[inline(always)]
fn expand<S: Simd>(simd: S, packed: &[u8], wanted: u64) -> u8x64<S> {
    let packed = packed[..64].as_chunks::<64>().0[0];
    if compresses_lines(simd) {
        return simd.expand_u8x64(u8x64::simd_from(simd, packed), mask8x64::from_bitmask(simd, wanted));
    }
    let mut end = 0;
    let words = wanted.to_le_bytes().map(|mut bits| {
        let low = bits.trailing_ones();
        let mut word =
            u64::from_le_bytes(packed[end..].as_chunks().0[0]) & u64::MAX.unbounded_shr(64 - 8 * low);
        (end, bits) = (end + low as usize, bits & !(u8::MAX.unbounded_shr(8 - low)));
        while bits != 0 {
            word |= u64::from(packed[end]) << (8 * bits.trailing_zeros());
            (end, bits) = (end + 1, bits & (bits - 1));
        }
        word
    });
    u64x8::simd_from(simd, words).bitcast()
}

/// A bit for each of the first so many of 64.
#[inline(always)]
fn first(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(count as u32)
}

/// Packs the first so many `words` of `next` as one block, and returns how many bytes that took.
#[inline(always)]
pub fn put<S: Simd>(simd: S, next: &[u64], words: usize, room: &mut [u8]) -> usize {
    let (mut padded, mut masks, room) = ([0; LINE_WORDS], [0; LINE_WORDS], &mut room[..BLOCK_WINDOW_BYTES]);
    let lines = words.div_ceil(LINE_WORDS);
    for (index, mask) in masks[..lines].iter_mut().enumerate() {
        let line = *first_or_padded(&next[index * LINE_WORDS..], &mut padded);
        *mask = bytes_other_than(0, u64x8::simd_from(simd, line).bitcast())
            & first(8 * (words - index * LINE_WORDS));
    }
    let all = u64x8::simd_from(simd, masks).bitcast();
    let sparse = bytes_other_than(u8::MAX, all) & first(words);
    room[..8].copy_from_slice(&sparse.to_le_bytes());
    let mut end = lines + compress(simd, all, sparse, &mut room[lines..]);
    for (index, &mask) in masks[..lines].iter().enumerate() {
        let line = *first_or_padded(&next[index * LINE_WORDS..], &mut padded);
        end += compress(simd, u64x8::simd_from(simd, line).bitcast(), mask, &mut room[end..]);
    }
    end
}

/// The reverse. `room` must have a line to spare.
#[inline(always)]
pub fn take<S: Simd>(simd: S, window: &[u8; BLOCK_WINDOW_BYTES], words: usize, room: &mut [u64]) -> usize {
    let lines = words.div_ceil(LINE_WORDS);
    let sparse = u64::from_le_bytes(window.as_chunks().0[0]) & first(words);
    let dense = mask8x64::from_bitmask(simd, !sparse & first(words));
    let masks: u64x8<S> =
        dense.select(u8x64::splat(simd, u8::MAX), expand(simd, &window[lines..], sparse)).bitcast();
    let mut end = lines + sparse.count_ones() as usize;
    for (line, &mask) in room[..lines * LINE_WORDS].chunks_exact_mut(LINE_WORDS).zip(masks.as_slice()) {
        expand(simd, &window[end..], mask).store_slice(line.as_mut_bytes());
        end += mask.count_ones() as usize;
    }
    end
}
