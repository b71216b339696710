//! Remembers the records that were last added to a round, so that a hot one is fetched once. It may forget.

use crate::model::ids::TableId;
use crate::model::table::Place;

const CELL_BITS: u32 = 11;
/// No slot has this offset.
const NOTHING: Noted = Noted { offset: u64::MAX, table: TableId(0), entry: 0 };

#[derive(Debug)]
pub struct Added(Box<[Noted; Added::CELLS]>);

#[derive(Clone, Copy, Debug)]
struct Noted {
    offset: u64,
    table: TableId,
    entry: u32,
}

impl Default for Added {
    fn default() -> Added {
        Added(Box::new([NOTHING; _]))
    }
}

impl Added {
    pub const CELLS: usize = 1 << CELL_BITS;

    pub fn forget(&mut self) {
        self.0.fill(NOTHING);
    }

    /// The entry that fetches this record already. If there is none, that is `entry` from now on.
    #[inline(always)]
    pub fn find_or_note(&mut self, Place { offset, table, .. }: Place, entry: u32) -> Option<u32> {
        let cell = &mut self.0[(offset.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - CELL_BITS)) as usize];
        if (cell.offset, cell.table) == (offset, table) {
            return Some(cell.entry);
        }
        *cell = Noted { offset, table, entry };
        None
    }
}
