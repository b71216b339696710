//! Squeezes the zeros out of a run of frames, for links where bytes are scarcer than processor time.
//!
//! Most words on the wire are small numbers: offsets, stamps, lengths, and the fields of graph records.
//! Each is sent without its leading zero bytes. This knows no more of records than the agent does.
//!
//! ```text
//! packed   for each two words, a byte of their two lengths; then the words' low bytes, one after another
//! ```

use zerocopy::IntoBytes;

/// The room that [`pack`] may need for so many words.
pub fn room_words(words: usize) -> usize {
    words + words.div_ceil(16) + 2
}

/// Packs `words` into the start of `room`, and returns how many words of it that took.
pub fn pack(words: &[u64], room: &mut [u64]) -> usize {
    let length_bytes = words.len().div_ceil(2);
    let (lengths, values) = room.as_mut_bytes().split_at_mut(length_bytes);
    let mut end = 0;
    let mut put = |word: u64| {
        // Writing all eight bytes, for the next word to overwrite some, avoids a branch.
        values[end..end + 8].copy_from_slice(&word.to_le_bytes());
        let bytes = (71 - word.leading_zeros() as usize) / 8;
        end += bytes;
        bytes as u8
    };
    let (pairs, odd) = words.as_chunks();
    pairs
        .iter()
        .zip(&mut *lengths)
        .for_each(|(&[first, second], both)| *both = put(first) | put(second) << 4);
    odd.iter().for_each(|&word| lengths[length_bytes - 1] = put(word));
    // With a word to spare, so that the last value can be fetched as eight bytes too.
    let packed_words = (length_bytes + end).div_ceil(8) + 1;
    room.as_mut_bytes()[length_bytes + end..8 * packed_words].fill(0);
    packed_words
}

/// Fills `words` from what [`pack`] made, or returns `None` if that is too short.
pub fn unpack(packed: &[u64], words: &mut [u64]) -> Option<()> {
    const MASKS: [u64; 16] = {
        let (mut masks, mut bytes) = ([u64::MAX; 16], 0);
        while bytes < 8 {
            masks[bytes] = (1 << (8 * bytes)) - 1;
            bytes += 1;
        }
        masks
    };
    let (lengths, values) = packed.as_bytes().split_at_checked(words.len().div_ceil(2))?;
    let mut start = 0;
    let mut take = |bytes: u8| {
        let word = u64::from_le_bytes(*values.get(start..)?.first_chunk()?);
        start += usize::from(bytes);
        Some(word & MASKS[usize::from(bytes)])
    };
    let (pairs, odd) = words.as_chunks_mut();
    for (pair, &both) in pairs.iter_mut().zip(lengths) {
        *pair = [take(both & 15)?, take(both >> 4)?];
    }
    if let [word] = odd {
        *word = take(lengths.last()? & 15)?;
    }
    Some(())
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
