//! D5: which places in its inboxes a writer may use. A member that lags has yet to read a batch whose cut has closed, so
//! a place is free only when that cut has settled.
//!
//! A writer without a free place would wait for that member after all. So it goes on in further places, and spaces the last
//! of those out until the member has caught up or been set aside.

use crate::model::ids::BatchNumber;
use crate::timing::LAG_MAX;
use crate::wire::inbox::Posts;
use crate::wire::layout::{FURTHER_PLACES, LARGE_PLACES, PLACES, Row};
use farline_verbs::rules::Rule;
use std::time::Duration;

/// So many of its batches follow each other at any pace. As many again then last for all of [`LAG_MAX`].
const UNSPACED: u64 = (PLACES + FURTHER_PLACES) as u64 / 2;

#[derive(Debug)]
pub struct Occupancy {
    /// The writer's last batch whose cut has settled.
    settled: BatchNumber,
    /// The last batch that has used each place.
    usual: [BatchNumber; PLACES],
    further: Box<[BatchNumber; FURTHER_PLACES]>,
    large: [BatchNumber; LARGE_PLACES],
}

impl Default for Occupancy {
    fn default() -> Occupancy {
        let (settled, usual, large) = Default::default();
        Occupancy { settled, usual, further: Box::new([settled; FURTHER_PLACES]), large }
    }
}

impl Occupancy {
    pub fn settled(&self) -> BatchNumber {
        self.settled
    }

    /// Either source of this news may be behind the other.
    pub fn settle(&mut self, batch: BatchNumber) {
        self.settled = self.settled.max(batch);
    }

    /// Where this batch may be posted, however large it turns out to be, after those up to `closed` have closed.
    pub fn row_for(&self, batch: BatchNumber, closed: BatchNumber) -> Option<Row> {
        let freed = if Rule::D5.holds() { self.settled } else { closed };
        let is_free = |places: &[BatchNumber]| places[batch.index() % places.len()] <= freed;
        let row =
            is_free(&self.usual).then_some(Row::Usual).or(is_free(&*self.further).then_some(Row::Further));
        row.filter(|_| is_free(&self.large))
    }

    /// How long this batch leaves after the last.
    pub fn spacing(&self, batch: BatchNumber) -> Duration {
        if batch.0.saturating_sub(self.settled.0) > UNSPACED {
            LAG_MAX / UNSPACED as u32
        } else {
            Duration::ZERO
        }
    }

    /// Counts a batch of a load as large. A load would otherwise get many seconds ahead of a member that is slow to apply it.
    pub fn note_load(&mut self, batch: BatchNumber) {
        self.large[batch.index() % LARGE_PLACES] = batch;
    }

    /// To be called for each batch before the next is begun.
    pub fn note(&mut self, batch: BatchNumber, posts: &Posts) {
        let places = if posts.row == Row::Usual { &mut self.usual[..] } else { &mut self.further[..] };
        places[batch.index() % places.len()] = batch;
        if posts.is_large() {
            self.large[batch.index() % LARGE_PLACES] = batch;
        }
    }
}
