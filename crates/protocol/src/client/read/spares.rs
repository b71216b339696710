//! The large arrays of reads that are over, kept for the next. New ones would cost a fault for each page.

use crate::client::fetched::Buffer;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;
use std::collections::VecDeque;
use std::sync::Arc;

/// No more is kept of one array, and no more arrays of a kind.
const WORDS_MAX: usize = 1 << 21;
const ARRAYS_MAX: usize = 16;
/// Of places, no more are kept in all.
const PLACES_MAX: usize = 1 << 19;

#[derive(Debug, Default)]
pub struct Spares {
    /// Those that were last handed over. Each is used again once the caller has let go of its records.
    buffers: VecDeque<Arc<Buffer>>,
    places: Vec<Vec<Place>>,
}

impl Spares {
    /// An empty one. That which was used last is the likeliest to be in the cache.
    pub fn buffer(&mut self) -> Buffer {
        let free = self.buffers.iter().rposition(|buffer| Arc::strong_count(buffer) == 1);
        free.and_then(|index| Arc::into_inner(self.buffers.remove(index)?)).unwrap_or_default().emptied()
    }

    /// Makes a result of a buffer. That keeps all of it alive, so it is a copy if little of the buffer has been used.
    pub fn share(&mut self, mut buffer: Buffer, snapshot: Snapshot) -> Arc<Buffer> {
        buffer.snapshot = snapshot;
        let buffer = Arc::new(buffer);
        if buffer.words.capacity() <= WORDS_MAX {
            if self.buffers.len() == ARRAYS_MAX {
                self.buffers.pop_front();
            }
            self.buffers.push_back(Arc::clone(&buffer));
        }
        buffer.fitted().map_or(buffer, Arc::new)
    }

    /// An empty one.
    pub fn places(&mut self) -> Vec<Place> {
        self.places.pop().unwrap_or_default()
    }

    pub fn keep_places(&mut self, mut places: Vec<Place>) {
        let kept: usize = self.places.iter().map(Vec::capacity).sum();
        if self.places.len() < ARRAYS_MAX && kept + places.capacity() <= PLACES_MAX {
            places.clear();
            self.places.push(places);
        }
    }
}
