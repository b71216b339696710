//! How much a copy asks for in one READ, and of which serving replica. No right answer depends on this.
//!
//! A READ's time is its *trip*, which costs nobody else anything, and the *transfer* of its bytes, behind which other traffic
//! waits. Only a long transfer is a reason to ask for less. A long trip is one to ask for more, or to ask another.
//!
//! While updates are being made, a copy keeps its transfers short and leaves the link idle for most of the time. But on a
//! crowded machine every transfer seems long, and the slowest copy decides when a rebuild ends. So a rebuild gives way
//! only while it keeps to its *schedule*.

use crate::Time;
use crate::model::ids::MemberIndex;
use crate::timing::COPY_READ_TIME;
use std::collections::BTreeMap;
use std::time::Duration;

/// A READ shrinks to this share of its usual size, and grows to so many times that.
const SHRINKING_MAX: u64 = 8;
const GROWTH_MAX: u64 = 4;
/// Beside updates, a transfer may take this long. The next begins so many times its length after it did.
const SHORT_TRANSFER: Duration = Duration::from_millis(2);
const TRANSFERS_APART: u32 = 4;
/// But on a long network an update takes many trips anyway, and hardly feels a transfer as long as so many of the quickest.
const UNFELT_TRIPS: u32 = 4;
/// A narrow link makes every transfer long, and a machine that stands still only some. So a copy that is behind its schedule
/// shrinks only after so many in a row.
const LONG_TRANSFERS_BORNE: u32 = 4;
/// What a source is expected to take until it has been tried.
const UNTRIED: Duration = Duration::from_millis(20);

/// A node is to have copied its part of a rebuild in this time, which leaves room in a minute for all the rest,
const REBUILD_TIME: Duration = Duration::from_secs(35);
/// unless that would take more bytes a second than this.
const SCHEDULED_RATE_MAX: f64 = 24e6;

/// How far a node should have come with the shards that lack a replica.
#[derive(Debug, Default)]
pub struct Schedule {
    /// When it was last given more to copy, and how much it had left then.
    start: (Time, u64),
    left_bytes: u64,
}

impl Schedule {
    /// Whether it is behind, with so much left.
    pub fn is_behind(&mut self, now: Time, left_bytes: u64) -> bool {
        if left_bytes > std::mem::replace(&mut self.left_bytes, left_bytes) {
            self.start = (now, left_bytes);
        }
        let (began, bytes) = self.start;
        let rate = (bytes as f64 / REBUILD_TIME.as_secs_f64()).min(SCHEDULED_RATE_MAX);
        left_bytes > 0 && ((bytes - left_bytes) as f64) < rate * (now - began).as_secs_f64()
    }
}

/// How much of the link a copy may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    BesideUpdates,
    Alone,
    BehindSchedule,
}

#[derive(Debug)]
pub struct Pace {
    usual_bytes: u64,
    quickest_trip: Duration,
    /// How many transfers in a row have been too long.
    long_transfers: u32,
    /// The size of the next READ.
    pub bytes: u64,
    /// How long each source has lately taken over one of the usual size.
    times: BTreeMap<MemberIndex, Duration>,
}

impl Pace {
    pub fn new(usual_bytes: u64) -> Pace {
        Pace {
            usual_bytes,
            quickest_trip: COPY_READ_TIME,
            long_transfers: 0,
            bytes: usual_bytes,
            times: BTreeMap::new(),
        }
    }

    /// A new map numbers the members anew.
    pub fn forget_sources(&mut self) {
        self.times.clear();
    }

    /// Keeps the transfers within what the failure detector allows for. Beyond the usual size they leave the link idle for
    /// half of the time.
    /// Returns how long the copy is to rest.
    pub fn note(&mut self, source: MemberIndex, [trip, transfer]: [Duration; 2], haste: Haste) -> Duration {
        let usual = trip + transfer.mul_f64(self.usual_bytes as f64 / self.bytes as f64);
        self.times.insert(source, (3 * self.time_of(source) + usual) / 4);
        self.quickest_trip = self.quickest_trip.min(trip);
        let unfelt = UNFELT_TRIPS * self.quickest_trip;
        let allowed = |bytes| match haste {
            Haste::BesideUpdates => unfelt.clamp(SHORT_TRANSFER, COPY_READ_TIME),
            Haste::Alone if bytes > self.usual_bytes => COPY_READ_TIME.min(trip),
            Haste::Alone | Haste::BehindSchedule => COPY_READ_TIME,
        };
        self.long_transfers = if transfer > allowed(self.bytes) { self.long_transfers + 1 } else { 0 };
        if self.long_transfers >= if haste == Haste::BehindSchedule { LONG_TRANSFERS_BORNE } else { 1 } {
            self.bytes = (self.bytes / 2).max(self.usual_bytes / SHRINKING_MAX);
        } else if 2 * transfer < allowed(2 * self.bytes) {
            self.bytes = (2 * self.bytes).min(GROWTH_MAX * self.usual_bytes);
        }
        // The next READ's trip leaves the link idle too. A very long transfer has met a pause, which says nothing of the link.
        let rest = ((TRANSFERS_APART - 1) * transfer).saturating_sub(trip).min(COPY_READ_TIME);
        if haste == Haste::BesideUpdates && transfer > unfelt { rest } else { Duration::ZERO }
    }

    /// How many times the usual size a READ has grown to.
    pub fn growth(&self) -> u64 {
        self.bytes.div_ceil(self.usual_bytes)
    }

    pub fn time_of(&self, source: MemberIndex) -> Duration {
        self.times.get(&source).copied().unwrap_or(UNTRIED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_shrink_on_a_slow_link_and_grow_on_a_long_one() {
        for (trip_ms, kib_per_ms, expected_kib) in
            [(2, 100, 512), (2, 4, 128), (2, 1, 64), (15, 100, 1024), (175, 100, 2048)]
        {
            let mut pace = Pace::new(512 << 10);
            for _ in 0..8 {
                let transfer = Duration::from_millis(pace.bytes >> 10) / kib_per_ms;
                assert!(
                    pace.note(MemberIndex(0), [Duration::from_millis(trip_ms), transfer], Haste::Alone)
                        .is_zero()
                );
            }
            assert_eq!(pace.bytes >> 10, expected_kib, "{trip_ms} ms and {kib_per_ms} KiB/ms");
        }
    }

    #[test]
    fn beside_updates_a_copy_takes_a_quarter_of_its_link_in_short_transfers_unless_trips_are_long() {
        for (trip_us, kib_per_ms, expected_kib, expected_percent) in
            [(100, 50, 64, 25), (3000, 100, 1024, 77), (100, 2000, 2048, 25)]
        {
            let (mut pace, trip, mut percent) = (Pace::new(512 << 10), Duration::from_micros(trip_us), 0.0);
            for _ in 0..8 {
                let transfer = Duration::from_millis(pace.bytes >> 10) / kib_per_ms;
                let rest = pace.note(MemberIndex(0), [trip, transfer], Haste::BesideUpdates);
                percent = 100.0 * transfer.div_duration_f64(trip + transfer + rest);
            }
            assert_eq!((pace.bytes >> 10, percent.round() as u32), (expected_kib, expected_percent));
        }
    }

    #[test]
    fn a_copy_that_is_behind_shrinks_for_a_narrow_link_and_not_for_pauses() {
        for (long_of_four, expected_kib) in [(3, 2048), (4, 64)] {
            let mut pace = Pace::new(512 << 10);
            for read in 0..40 {
                let transfer = Duration::from_millis(if read % 4 < long_of_four { 80 } else { 10 });
                pace.note(MemberIndex(0), [Duration::from_millis(20), transfer], Haste::BehindSchedule);
            }
            assert_eq!(pace.bytes >> 10, expected_kib);
        }
    }

    #[test]
    fn a_rebuild_whose_transfers_all_seem_long_still_keeps_to_its_schedule() {
        let (mut pace, mut schedule) = (Pace::new(512 << 10), Schedule::default());
        pace.note(MemberIndex(0), [Duration::from_millis(2); 2], Haste::BesideUpdates);
        let (mut now, mut left_bytes, trip) = (Time::ZERO, 750_000_000_u64, Duration::from_millis(20));
        while left_bytes > 0 {
            let transfer = Duration::from_millis(8 + (pace.bytes >> 10) / 100);
            left_bytes = left_bytes.saturating_sub(pace.bytes);
            now += trip + transfer;
            let haste = if schedule.is_behind(now, left_bytes) {
                Haste::BehindSchedule
            } else {
                Haste::BesideUpdates
            };
            now += pace.note(MemberIndex(0), [trip, transfer], haste);
        }
        assert!((30..37).contains(&now.as_secs()), "{now:?}");
    }
}
