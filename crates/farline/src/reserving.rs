//! Taking a lock beside a read, for the update that is to follow.

use crate::connection::Connection;
use crate::{Client, RecordId, Result};
use farline_protocol::model::lines::Lines;
use std::time::Duration;

/// The longest that a client waits to give its locks or its turn back. Either ends by itself soon after.
pub(crate) const PARTING_PATIENCE: Duration = Duration::from_millis(250);

impl Client {
    /// Says that an update of these records' plain fields is likely to follow a read. Their locks are then taken while that
    /// read is under way, which saves the update a round trip. Call it just before a blocking read, or just after submitting reads.
    ///
    /// It is only a hint. An update still needs its conditions, and no outcome depends on it. Readers never wait for a lock,
    /// but other updates do, so one that goes unused is given back after a moment: two usual commits, from 20 to 250 ms.
    /// If most go unused, the client passes over such hints for a while.
    ///
    /// It fails only as a read of these records would before sending anything: for an id out of range, or a table that has gone.
    pub fn reserve(&mut self, records: impl IntoIterator<Item = RecordId>) -> Result<()> {
        let mut places = Vec::new();
        self.add_places(records, &mut places)?;
        self.check_places(places.iter().copied())?;
        let mut driver = self.connection.driver_at(self.lifetime(false).start);
        places.into_iter().for_each(|place| driver.engine.reserve(place, Lines::all(place)));
        Ok(())
    }
}

/// A lock that is left behind holds others up until its writer has been evicted, which takes most of a second.
impl Drop for Connection {
    fn drop(&mut self) {
        let Some(mut driver) = self.shared.lock_if_sound() else { return };
        let until = self.now() + PARTING_PATIENCE;
        while driver.engine.give_back_locks() && self.now() < until {
            let now = self.now();
            let wake = driver.drive(now);
            if driver.engine.give_back_locks() {
                driver.exchange(wake.min(until).saturating_sub(now));
            }
        }
    }
}
