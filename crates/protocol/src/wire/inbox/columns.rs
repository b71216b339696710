//! A batch's entries, in columns. The entries of one column share a table and a pattern of edits, so each brings only its operands.

use super::entries::GroupHeading;
use crate::index::Index;
use crate::model::bounded::Guard;
use crate::model::ids::{ShardId, TableId};
use crate::model::slot::Words;
use crate::model::table::Place;
use crate::model::update::{Change, Span};
use crate::wire::edits;
use farline_verbs::LINE_BYTES;
use std::ops::Range;

/// An entry up to this length is copied as if it had just that, which needs no call.
pub const SHORT_ENTRY_BYTES: usize = 32;

/// One edit of a pattern.
pub type Stroke = (Span, Change);

/// What the entries of a column share besides their pattern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kind {
    pub table: TableId,
    /// Whether each of them names some lock word.
    pub frees_locks: bool,
    /// B7: the columns go out phase by phase.
    pub phase: u32,
}

/// An entry, but for its operands.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub offset: u64,
    pub shard: ShardId,
    pub guard: Guard,
    /// E12: the lock words that it frees.
    pub freed: Words,
}

impl Row {
    #[inline]
    pub fn new(Place { offset, shard, .. }: Place, guard: Guard, freed: Words) -> Row {
        Row { offset, shard, guard, freed }
    }
}

#[derive(Debug)]
pub struct Column {
    pub kind: Kind,
    pattern: Range<usize>,
    pub rows: Vec<Row>,
    /// Row after row.
    pub operands: Vec<u64>,
}

#[derive(Debug, Default)]
pub struct Columns {
    index: Index,
    pub list: Vec<Column>,
    strokes: Vec<Stroke>,
    /// The buffers of the last batch's columns, the first of them last.
    spare: Vec<(Vec<Row>, Vec<u64>)>,
}

impl Columns {
    pub fn clear(&mut self) {
        self.index.reset(self.list.len());
        self.strokes.clear();
        self.spare.clear();
        for Column { mut rows, mut operands, .. } in self.list.drain(..).rev() {
            // Or else each of many columns would come to keep the room of the longest.
            rows.shrink_to(8 * rows.len().max(rows.capacity().min(64)));
            operands.shrink_to(8 * operands.len().max(operands.capacity().min(256)));
            rows.clear();
            operands.clear();
            self.spare.push((rows, operands));
        }
    }

    /// The number of the column for such entries. It is begun if there is none.
    #[inline]
    pub fn find(&mut self, kind: Kind, pattern: impl Iterator<Item = Stroke>) -> usize {
        let first = self.strokes.len();
        self.strokes.extend(pattern);
        let strokes = &self.strokes;
        let key_of = |it: &Column| (it.kind, &strokes[it.pattern.clone()]);
        if let Some(known) = self.index.find_or_note(&self.list, key_of, (kind, &strokes[first..])) {
            self.strokes.truncate(first);
            return known as usize;
        }
        let (rows, operands) = self.spare.pop().unwrap_or_default();
        self.list.push(Column { kind, pattern: first..self.strokes.len(), rows, operands });
        self.list.len() - 1
    }

    /// Those that have entries, each with its pattern.
    pub fn filled(&self) -> impl Iterator<Item = (&Column, &[Stroke])> {
        self.list.iter().filter(|it| !it.rows.is_empty()).map(|it| (it, &self.strokes[it.pattern.clone()]))
    }
}

/// One column as it goes on the wire.
#[derive(Debug, Default)]
pub struct Packed {
    pub pattern: Vec<u8>,
    /// They are followed by enough bytes to make the last a short entry.
    pub entries: Vec<u8>,
    /// The length of each.
    pub stride: usize,
    /// For each edit, its field and the bytes of its operand.
    widths: Vec<(Span, usize)>,
}

impl Packed {
    /// Gives each of the column's values as many bytes as the widest in its position needs. Returns the heading of its groups,
    /// but for their bytes of entries.
    pub fn fill(&mut self, Column { kind, rows, operands, .. }: &Column, pattern: &[Stroke]) -> GroupHeading {
        let bytes_for = |bits: u64| (u64::BITS - bits.leading_zeros()).div_ceil(8) as usize;
        let (offsets, guards) =
            rows.iter().fold((0, 0), |all, row| (all.0 | row.offset, all.1 | row.guard.0));
        let guard_bytes = bytes_for(guards.into());
        let number_bytes = bytes_for((offsets / LINE_BYTES) | 1) + guard_bytes;
        let values = |position: usize| {
            let span = pattern[position].0;
            operands[position..].iter().step_by(pattern.len()).map(move |&operand| span.signed(operand))
        };
        self.pattern.clear();
        for (position, &(span, change)) in pattern.iter().enumerate() {
            let bits = values(position).fold(1, |bits, value| bits | (value ^ value << 1) as u64);
            self.pattern.extend(edits::code(span, change, bytes_for(bits), position + 1 == pattern.len()));
        }
        let widths = edits::Pattern::at(&self.pattern, &(0..self.pattern.len())).operand_widths();
        self.widths.clear();
        self.widths.extend(pattern.iter().map(|&(span, _)| span).zip(widths));
        self.stride = number_bytes + self.widths.iter().map(|&(_, width)| width).sum::<usize>();
        self.entries.resize(rows.len() * self.stride + SHORT_ENTRY_BYTES, 0);
        // Each value is written as a whole word, over whose excess the next is written.
        let (mut rest, mut operands) = (&mut self.entries[..], operands.iter());
        for row in rows {
            let number = (row.offset / LINE_BYTES) << (8 * guard_bytes) | u64::from(row.guard.0);
            rest[..8].copy_from_slice(&number.to_le_bytes());
            rest = &mut rest[number_bytes..];
            for (&(span, width), &operand) in self.widths.iter().zip(&mut operands) {
                rest[..8].copy_from_slice(&span.signed(operand).to_le_bytes());
                rest = &mut rest[width..];
            }
        }
        GroupHeading {
            table: kind.table,
            entry_bytes: 0,
            number_bytes,
            guard_bytes,
            has_edits: !pattern.is_empty(),
            frees_locks: kind.frees_locks,
        }
    }
}
