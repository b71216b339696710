//! The check that `bounded` refuses no move for want of room while there is room.
//!
//! A worker knows neither the serial order nor what others have in flight. But every community counts its arrivals,
//! and a refused move lies between two reads of its target: the visit's, and one that starts after the refusal.
//! In between, the size never passed what the first read showed plus the arrivals since. If even that is below
//! the limit, no order explains the refusal.

use crate::record::Record;
use crate::tally::{Count, Tally, Violation};

/// What one read showed of a community.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    size: u64,
    arrivals: u64,
}

impl Sighting {
    pub fn of(record: &Record) -> Self {
        Self { size: record.count(), arrivals: record.arrivals() }
    }
}

/// Judges a refusal for the limit that came between two sightings of `community`.
pub fn check(tally: &mut Tally, community: u64, limit: u64, before: Sighting, after: Sighting) {
    let most = before.size.saturating_add(after.arrivals.wrapping_sub(before.arrivals));
    tally[Count::RefusalsChecked] += 1;
    // If nobody left, the bound is a size that the community really had.
    tally[Count::RefusalsCheckedExactly] += u64::from(most == after.size);
    if most < limit {
        let description =
            format!("community {community} refused a move with at most {most} of {limit} places taken");
        tally.find(Violation::NeedlessRefusal, description);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_stands_only_if_the_arrivals_could_have_filled_the_community() {
        let is_caught = |before: (u64, u64), after: (u64, u64)| {
            let [before, after] = [before, after].map(|(size, arrivals)| Sighting { size, arrivals });
            let mut tally = Tally::default();
            check(&mut tally, 0, 10, before, after);
            !tally.findings.is_empty()
        };
        assert!(is_caught((9, 50), (9, 50)));
        assert!(is_caught((7, u64::MAX), (8, 1)));
        assert!(!is_caught((10, 50), (8, 50)));
        // Neither read saw it full, but the three may have come before the four left.
        assert!(!is_caught((7, 50), (6, 53)));
    }
}
