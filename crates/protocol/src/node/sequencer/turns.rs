//! Queued locks: the writers with hot updates take turns, first come first served.
//!
//! A writer counts its requests and its finished turns in its ready line. A turn passes on when the cut
//! that holds its batch has closed, since that has freed its locks. The lock words still do the excluding.

use crate::ids::Seat;
use crate::layout::board;
use farline_fabric::Region;
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
pub struct Turns {
    /// The first has the turn.
    queue: VecDeque<(Seat, u64)>,
    last_asked: BTreeMap<Seat, u64>,
    ending: Option<(Seat, u64)>,
    moved: bool,
}

impl Turns {
    pub fn hear(&mut self, seat: Seat, asked: u64, finished: u64) {
        if self.queue.front() == Some(&(seat, finished)) {
            self.ending = Some((seat, finished));
        }
        if asked > self.last_asked.insert(seat, asked).unwrap_or(0) {
            self.queue.push_back((seat, asked));
            self.moved = true;
        }
    }

    pub fn evict(&mut self, seat: Seat) {
        self.last_asked.remove(&seat);
        self.queue.retain(|&(queued, _)| queued != seat);
        self.moved = true;
    }

    pub fn cut_closed(&mut self) {
        let ending = self.ending.take();
        self.moved |= self.queue.pop_front_if(|first| Some(*first) == ending).is_some();
    }

    /// Tells each writer its request's number and its place.
    pub fn publish(&mut self, board: &Region) {
        if std::mem::take(&mut self.moved) {
            for (place, &(seat, asked)) in (0..).zip(&self.queue) {
                board.store(board::receipt(seat) + 16, asked << 16 | place);
            }
        }
    }
}
