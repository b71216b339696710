//! Whether a round asks the sequencer for its state before it asks for any record.
//!
//! The agents can then follow the version chains themselves, and the replicas have had time to apply the state, so nearly no
//! record needs a second trip. But all wait for the question, which takes about half as long. So it pays only where most reads
//! would have needed one, as long reads of a busy table do. No promise depends on it.

use super::policy::{HEAD_START_FROM_SHARE, HEAD_STARTS_IN_A_ROW, SECOND_TRIPS_MEMORY};

#[derive(Debug, Default)]
pub struct HeadStart {
    /// The share of reads that have lately waited for a second trip, in rounds without a head start.
    share: f64,
    in_a_row: u32,
}

impl HeadStart {
    pub fn note_second_trips(&mut self, share: f64) {
        self.share += (share - self.share) / SECOND_TRIPS_MEMORY;
    }

    /// Whether the next round gets one. Now and then one goes without, which shows whether it is still needed.
    pub fn take(&mut self) -> bool {
        let is_given = self.share > HEAD_START_FROM_SHARE && self.in_a_row < HEAD_STARTS_IN_A_ROW;
        self.in_a_row = if is_given { self.in_a_row + 1 } else { 0 };
        is_given
    }
}
