//! D5: which places in its inboxes a writer may use. A member that lags has yet to read a batch whose cut has closed, so
//! a place is free only when that cut has settled.

use crate::model::ids::BatchNumber;
use crate::wire::inbox::Posts;
use crate::wire::layout::{LARGE_PLACES, PLACES};
use farline_verbs::rules::Rule;

#[derive(Debug, Default)]
pub struct Occupancy {
    /// The writer's last batch whose cut has settled.
    settled: BatchNumber,
    /// The last batch that has used each of the large places.
    large: [BatchNumber; LARGE_PLACES],
}

impl Occupancy {
    pub fn settled(&self) -> BatchNumber {
        self.settled
    }

    /// Either source of this news may be behind the other.
    pub fn settle(&mut self, batch: BatchNumber) {
        self.settled = self.settled.max(batch);
    }

    /// Whether this batch may be posted, however large it turns out to be, after those up to `closed` have closed.
    pub fn has_place_for(&self, batch: BatchNumber, closed: BatchNumber) -> bool {
        let last_in_place = BatchNumber(batch.0.saturating_sub(PLACES as u64));
        last_in_place.max(self.large[batch.index() % LARGE_PLACES])
            <= if Rule::D5.holds() { self.settled } else { closed }
    }

    /// To be called for each batch before the next is begun.
    pub fn note(&mut self, batch: BatchNumber, posts: &Posts) {
        if posts.is_large() {
            self.large[batch.index() % LARGE_PLACES] = batch;
        }
    }
}
