//! The pieces of a shard's base: slots with their stamps, but without their locks, their links or needless zeros.

use crate::model::ids::{CutNumber, TableId};
use crate::model::slot::{self, STAMP_WORD};
use crate::model::table::Shape;
use crate::wire::log::{push_number, take_number};
use farline_verbs::{LINE_BYTES, Region};
use std::ops::Range;
use zerocopy::IntoBytes;

/// Whether any slot in `range` has had a change after `cut`.
pub fn has_later(cut: CutNumber, (shape, region): (Shape, &Region), range: Range<u64>) -> bool {
    range
        .step_by(shape.slot_bytes() as usize)
        .any(|offset| region.load(offset + 8 * STAMP_WORD as u64) > cut.0)
}

/// Appends a piece with the slots in `range`, which stand still after `cut`. Returns whether any was ever written.
pub fn pack(
    bytes: &mut Vec<u8>,
    cut: CutNumber,
    (shape, region): (Shape, &Region),
    range: Range<u64>,
) -> bool {
    push_number(bytes, shape.table.0.into());
    let (start, mut last_line) = (bytes.len(), 0);
    let (mut slot, mut record) = (vec![0; shape.slot_bytes() as usize / 8], vec![0; shape.record_words()]);
    for offset in range.step_by(shape.slot_bytes() as usize) {
        region.read_settled(offset, &mut slot);
        if slot[STAMP_WORD] > 0 {
            slot::unpack(&slot, &mut record);
            let words = record.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
            push_number(bytes, offset / LINE_BYTES - std::mem::replace(&mut last_line, offset / LINE_BYTES));
            // A lost record may bear any stamp.
            push_number(bytes, cut.0.saturating_sub(slot[STAMP_WORD]));
            push_number(bytes, words as u64);
            bytes.extend_from_slice(record[..words].as_bytes());
        }
    }
    bytes.len() > start
}

/// One slot of a piece.
pub struct Unpacked<'a> {
    pub offset: u64,
    pub stamp: u64,
    /// The first words of its record. The others are zero.
    pub words: &'a [[u8; 8]],
}

/// A piece's table, and its slots up to the first that is malformed.
pub fn unpack(cut: CutNumber, mut bytes: &[u8]) -> Option<(TableId, impl Iterator<Item = Unpacked<'_>>)> {
    let (table, mut line) = (TableId(take_number(&mut bytes)?.try_into().ok()?), 0u64);
    let slots = std::iter::from_fn(move || {
        line = line.checked_add(take_number(&mut bytes)?)?;
        let stamp = cut.0.checked_sub(take_number(&mut bytes)?)?;
        let length = usize::try_from(take_number(&mut bytes)?).ok()?.checked_mul(8)?;
        let words = bytes.split_off(..length)?.as_chunks().0;
        Some(Unpacked { offset: line.checked_mul(LINE_BYTES)?, stamp, words })
    });
    Some((table, slots))
}
