//! Remembers the records that were last added to a round, so that a hot one is fetched once. It may forget.

use crate::model::ids::TableId;
use crate::model::table::{Place, TABLE_BYTES_MAX};
use farline_verbs::prefetch_all;

const CELL_BITS: u32 = 10;

#[derive(Debug)]
pub struct Added {
    cells: Box<[Noted; Added::CELLS]>,
    /// It lies above the bits of any offset, and differs from round to round. So no round has to clear the cells.
    mark: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Noted {
    marked_offset: u64,
    table: TableId,
    record: u32,
}

impl Default for Added {
    fn default() -> Added {
        Added { cells: Box::new([Noted::default(); _]), mark: TABLE_BYTES_MAX }
    }
}

impl Added {
    pub const CELLS: usize = 1 << CELL_BITS;

    pub fn forget(&mut self) {
        match self.mark.checked_add(TABLE_BYTES_MAX) {
            Some(mark) => self.mark = mark,
            None => *self = Added::default(),
        }
    }

    /// Asks for all the cells, if so many `records` would touch most of their lines.
    pub fn prepare_for(&self, records: usize) {
        if 4 * records >= Added::CELLS {
            prefetch_all(&self.cells[..]);
        }
    }

    /// The index at which this record is fetched already. If there is none, that is `record` from now on.
    #[inline(always)]
    pub fn find_or_note(&mut self, Place { offset, table, .. }: Place, record: u32) -> Option<u32> {
        let cell = &mut self.cells[(offset.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - CELL_BITS)) as usize];
        let marked_offset = offset | self.mark;
        if (cell.marked_offset, cell.table) == (marked_offset, table) {
            return Some(cell.record);
        }
        *cell = Noted { marked_offset, table, record };
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_round_finds_what_an_earlier_one_has_noted_even_when_the_marks_come_round() {
        let (mut added, place) = (Added::default(), Place::default());
        assert_eq!([1, 2].map(|record| added.find_or_note(place, record)), [None, Some(1)]);
        for rounds in [1, u64::MAX / TABLE_BYTES_MAX, u64::MAX / TABLE_BYTES_MAX + 1] {
            (0..rounds).for_each(|_| added.forget());
            assert_eq!([3, 4].map(|record| added.find_or_note(place, record)), [None, Some(3)]);
        }
    }
}
