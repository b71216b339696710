//! The records at which a writer has lately met a rival. It asks for their lock words [in turn](super::tally::Tally::in_turn).
//!
//! It is only a hint. Each record has one cell, which it shares with others, so this never grows and needs no sweeping.

use crate::Time;
use crate::model::table::Place;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;

/// A steward of 64 meets about as many in the time for which it remembers them.
const CELLS: usize = 1 << 14;
const TICK_MS: u128 = 256;
/// The busiest records come to every writer within this time.
const TICKS_REMEMBERED: u16 = 12;

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    /// Some bits of the record's hash. It is zero only in a cell that has none.
    mark: u16,
    met_in: u16,
}

#[derive(Debug, Default)]
pub struct Rivals {
    /// There are none until the first rival.
    cells: Vec<Cell>,
    tick: u16,
}

impl Rivals {
    pub fn set_clock(&mut self, now: Time) {
        self.tick = (now.as_millis() / TICK_MS) as u16;
    }

    #[inline]
    pub fn note(&mut self, place: Place) {
        let (index, mark) = locate(place);
        self.cells.resize(CELLS, Cell::default());
        self.cells[index] = Cell { mark, met_in: self.tick };
    }

    #[inline]
    pub fn are_at(&self, place: Place) -> bool {
        let (index, mark) = locate(place);
        let is_recent = |cell: &Cell| self.tick.wrapping_sub(cell.met_in) < TICKS_REMEMBERED;
        self.cells.get(index).is_some_and(|cell| cell.mark == mark && is_recent(cell))
    }
}

#[inline]
fn locate(place: Place) -> (usize, u16) {
    let hash = FixedState::default().hash_one(place);
    (hash as usize % CELLS, (hash >> 48) as u16 | 1)
}
