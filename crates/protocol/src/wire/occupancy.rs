//! Which places in its inboxes a writer may use. A place is free once the cut of the batch that was there has closed.

use crate::model::ids::BatchNumber;
use crate::wire::inbox::Posts;
use crate::wire::layout::{LARGE_PLACES, PLACES};

#[derive(Debug, Default)]
pub struct Occupancy {
    /// The last batch that has used each of the large places.
    large: [BatchNumber; LARGE_PLACES],
}

impl Occupancy {
    /// Whether this batch may be posted, however large it turns out to be, after those up to `closed` have closed.
    pub fn has_place_for(&self, batch: BatchNumber, closed: BatchNumber) -> bool {
        let last_in_place = BatchNumber(batch.0.saturating_sub(PLACES as u64));
        last_in_place.max(self.large[batch.index() % LARGE_PLACES]) <= closed
    }

    /// To be called for each batch before the next is begun.
    pub fn note(&mut self, batch: BatchNumber, posts: &Posts) {
        if posts.is_large() {
            self.large[batch.index() % LARGE_PLACES] = batch;
        }
    }
}
