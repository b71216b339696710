//! Keeps a log within the room that its disk has (P3, P4 and P8).
//!
//! A `durable` that is stuck holds on to the chains of its cut. It can rise again only if every disk has whole chains beside
//! those at one time. So either set gets half of the room, and what lies between them goes when room is short.

use super::Feed;
use crate::model::ids::CutNumber;

/// P3: a base is renewed when the log since it began is so many times the node's tables.
const RENEWAL_FACTOR: u64 = 2;
/// On a small disk it is renewed sooner, but at most so many times as often.
const RENEWAL_HASTE_MAX: u64 = 4;

impl Feed {
    /// P3: after how much log a base is renewed.
    pub(super) fn renewal_bytes(&self) -> u64 {
        let usual = self.table_bytes.saturating_mul(RENEWAL_FACTOR).max(self.sizes.renewal_bytes_min);
        // The log goes on while the bases are written, and adds about a quarter to them.
        let bases = self.bases_bytes().saturating_add(self.table_bytes / 4);
        let fitting = self.report.room_bytes.map_or(usual, |room| (room / 2).saturating_sub(bases));
        fitting.clamp(usual / RENEWAL_HASTE_MAX, usual)
    }

    /// P8: the floor that the disk asks for, if it is short of room.
    pub(crate) fn wanted_floor(&self) -> Option<CutNumber> {
        self.report
            .freeing_floor
            .filter(|_| self.report.origin == self.origin && !self.fits(self.report.bytes))
    }

    /// P4: the chains of the cut that is durable can go only once new bases have taken their place. So a run ends when
    /// its newest chains come to the room for those, and the next may use that.
    pub(super) fn has_reached_reserve(&mut self) -> bool {
        if self.bases.whole_after.is_none() || self.report.room_bytes.is_none() {
            return false;
        }
        let has_room = self.fits(self.report.chain_bytes);
        std::mem::replace(&mut self.bases.has_had_room, has_room) && !has_room
    }

    /// Whether so many bytes and the queue leave room for new bases.
    fn fits(&self, bytes: u64) -> bool {
        let taken = bytes + self.queue.bytes() as u64;
        self.report.room_bytes.is_none_or(|room| taken < room - self.bases_bytes().min(room / 3))
    }

    /// What one set of bases may take. Only whole files are deleted, so there is one more at either end.
    fn bases_bytes(&self) -> u64 {
        self.table_bytes.saturating_add(self.sizes.file_bytes.saturating_mul(2))
    }
}
