//! Squeezes the zeros out of a run of frames, for links where bytes are scarcer than processor time.
//!
//! Most words on the wire are small numbers: offsets, stamps, lengths, and the fields of graph records.
//! Each is sent without its leading zero bytes. This knows no more of records than the agent does.
//!
//! ```text
//! packed   for each two words, a byte of their two lengths; then the words' low bytes, one after another
//! ```
//!
//! It is compiled for each kind of processor, and chosen at run time. Where one instruction compresses a line, whole
//! lines go that way. Imitating that elsewhere is slower than going word by word (journal/packing.md).

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u64x8};
use zerocopy::IntoBytes;

/// The room that [`pack`] may need for so many words.
pub fn room_words(words: usize) -> usize {
    words + words.div_ceil(16) + 2
}

/// Packs `words` into the start of `room`, and returns how many words of it that took.
pub fn pack(words: &[u64], room: &mut [u64]) -> usize {
    dispatch!(Level::new(), simd => pack_with(simd, words, room))
}

#[inline(always)]
fn pack_with<S: Simd>(simd: S, words: &[u64], room: &mut [u64]) -> usize {
    let length_bytes = words.len().div_ceil(2);
    let (lengths, values) = room.as_mut_bytes().split_at_mut(length_bytes);
    let (done, mut end) =
        if compresses_lines(simd) { pack_lines(simd, words, lengths, values) } else { (0, 0) };
    let mut put = |word: u64| {
        // Writing all eight bytes, for the next word to overwrite some, avoids a branch.
        values[end..end + 8].copy_from_slice(&word.to_le_bytes());
        let bytes = (71 - word.leading_zeros() as usize) / 8;
        end += bytes;
        bytes as u8
    };
    let (pairs, odd) = words[done..].as_chunks();
    for (&[first, second], both) in pairs.iter().zip(&mut lengths[done / 2..]) {
        *both = put(first) | put(second) << 4;
    }
    odd.iter().for_each(|&word| lengths[length_bytes - 1] = put(word));
    // With a word to spare, so that the last value can be fetched as eight bytes too.
    let packed_words = (length_bytes + end).div_ceil(8) + 1;
    room.as_mut_bytes()[length_bytes + end..8 * packed_words].fill(0);
    packed_words
}

/// Fills `words` from what [`pack`] made, or returns `None` if that is too short.
pub fn unpack(packed: &[u64], words: &mut [u64]) -> Option<()> {
    dispatch!(Level::new(), simd => unpack_with(simd, packed, words))
}

#[inline(always)]
fn unpack_with<S: Simd>(simd: S, packed: &[u64], words: &mut [u64]) -> Option<()> {
    const MASKS: [u64; 16] = {
        let (mut masks, mut bytes) = ([u64::MAX; 16], 0);
        while bytes < 8 {
            masks[bytes] = (1 << (8 * bytes)) - 1;
            bytes += 1;
        }
        masks
    };
    let (lengths, mut values) = packed.as_bytes().split_at_checked(words.len().div_ceil(2))?;
    let done = if compresses_lines(simd) { unpack_lines(simd, lengths, &mut values, words) } else { 0 };
    let mut start = 0;
    let mut take = |bytes: u8| {
        let word = u64::from_le_bytes(*values.get(start..)?.first_chunk()?);
        start += usize::from(bytes);
        Some(word & MASKS[usize::from(bytes)])
    };
    let (pairs, odd) = words[done..].as_chunks_mut();
    for (pair, &both) in pairs.iter_mut().zip(&lengths[done / 2..]) {
        *pair = [take(both & 15)?, take(both >> 4)?];
    }
    if let [word] = odd {
        *word = take(lengths.last()? & 15)?;
    }
    Some(())
}

/// The processors whose vectors are a line wide have such an instruction.
#[inline(always)]
fn compresses_lines<S: Simd>(_: S) -> bool {
    size_of::<S::u8s>() >= 64
}

/// Packs the whole lines, and returns how many words they have, and how many bytes of values.
#[inline(always)]
fn pack_lines<S: Simd>(simd: S, words: &[u64], lengths: &mut [u8], values: &mut [u8]) -> (usize, usize) {
    let (lines, mut end) = (words.as_chunks::<8>().0, 0);
    for (&line, lengths) in lines.iter().zip(lengths.as_chunks_mut().0) {
        // A byte is kept unless it and all above it are zero.
        let line = u64x8::simd_from(simd, line);
        let above = line | (line >> 8);
        let above = above | (above >> 16);
        let kept = (above | (above >> 32)).bitcast::<u8x64<S>>().simd_ne(0);
        let bits = kept.to_bitmask();
        let twos = bits - (bits >> 1 & 0x5555_5555_5555_5555);
        let halves = (twos & 0x3333_3333_3333_3333) + (twos >> 2 & 0x3333_3333_3333_3333);
        let bytes = (halves + (halves >> 4)) & 0x0F0F_0F0F_0F0F_0F0F;
        let pairs = (bytes | bytes >> 4) & 0x00FF_00FF_00FF_00FF;
        let fours = (pairs | pairs >> 8) & 0x0000_FFFF_0000_FFFF;
        *lengths = ((fours | fours >> 16) as u32).to_le_bytes();
        simd.compress_u8x64(line.bitcast(), kept).store_slice(&mut values[end..end + 64]);
        end += bits.count_ones() as usize;
    }
    (8 * lines.len(), end)
}

/// Unpacks lines while a line's worth of values is left, and returns how many words that has filled.
#[inline(always)]
fn unpack_lines<S: Simd>(simd: S, lengths: &[u8], values: &mut &[u8], words: &mut [u64]) -> usize {
    let shifts = u64x8::simd_from(simd, [0, 4, 8, 12, 16, 20, 24, 28]);
    let lowest = u8x64::simd_from(simd, std::array::from_fn(|byte| byte as u8 & 8));
    let places = u8x64::simd_from(simd, std::array::from_fn(|byte| byte as u8 & 7));
    let mut done = 0;
    for (line, &lengths) in words.as_chunks_mut::<8>().0.iter_mut().zip(lengths.as_chunks().0) {
        let Some(&bytes) = values.first_chunk::<64>() else { break };
        let lengths = (u64x8::splat(simd, u32::from_le_bytes(lengths).into()) >> shifts) & 15;
        let kept = simd.swizzle_dyn_within_blocks_u8x64(lengths.bitcast(), lowest).simd_gt(places);
        simd.expand_u8x64(u8x64::simd_from(simd, bytes), kept).store_slice(line.as_mut_bytes());
        *values = &values[kept.to_bitmask().count_ones() as usize..];
        done += 8;
    }
    done
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn words_come_back_and_small_ones_take_less(words in prop::collection::vec((any::<u64>(), 0..=64u32), 0..200)) {
            let words: Vec<u64> = words.into_iter().map(|(word, shift)| word.checked_shr(shift).unwrap_or(0)).collect();
            let (mut room, mut back) = (vec![7; room_words(words.len())], vec![7; words.len()]);
            let packed = pack(&words, &mut room);
            prop_assert_eq!(unpack(&room[..packed], &mut back), Some(()));
            let bits: u32 = words.iter().map(|word| 64 - word.leading_zeros() + 11).sum();
            prop_assert!(packed <= bits as usize / 64 + 3);
            prop_assert_eq!(back, words);
        }

        #[test]
        fn the_plainest_processor_agrees_with_this_one(words in prop::collection::vec((any::<u64>(), 0..=64u32, 0..64u32), 0..200)) {
            let words = Vec::from_iter(words.into_iter().map(|(word, down, up)| (word << up).checked_shr(down).unwrap_or(0)));
            let (mut room, mut back) = (vec![7; room_words(words.len())], vec![7; words.len()]);
            let mut plain_room = room.clone();
            let packed = pack(&words, &mut room);
            let plainly_packed = dispatch!(Level::baseline(), simd => pack_with(simd, &words, &mut plain_room));
            prop_assert_eq!(&room[..packed], &plain_room[..plainly_packed]);
            dispatch!(Level::baseline(), simd => unpack_with(simd, &room[..packed], &mut back)).unwrap();
            prop_assert_eq!(back, words);
        }

        #[test]
        fn garbage_is_only_ever_too_short(packed in prop::collection::vec(any::<u64>(), 0..20), words in prop_oneof![0..12usize, 0..400usize]) {
            // The longest length that a byte can claim is 15, and the last value is fetched as 8 bytes.
            let (bytes, length_bytes) = (8 * packed.len(), words.div_ceil(2));
            match unpack(&packed, &mut vec![0; words]) {
                Some(()) => prop_assert!(words == 0 || bytes >= length_bytes + 8),
                None => prop_assert!(bytes < length_bytes + 15 * words + 8),
            }
        }
    }
}
