//! D4: how far a primary must have applied, for an update to be refused on its version without the lock.
//!
//! Each wave finds a cut that has all that was acknowledged before it left. Any wave since an update's hand-over will do for that
//! update, so the lowest is its *floor*. With the latest, a primary that always lags a little would never be believed.

use crate::model::ids::{CutNumber, WaveNumber};
use std::collections::VecDeque;

/// To forget the oldest only raises the floors of updates that are older still.
const KEPT_MAX: usize = 256;

/// Both numbers rise along it.
#[derive(Debug, Default)]
pub struct Floors(VecDeque<(WaveNumber, CutNumber)>);

impl Floors {
    /// The lowest cut that `wave` or a later one has found.
    pub fn since(&self, wave: WaveNumber) -> CutNumber {
        self.0.get(self.0.partition_point(|it| it.0 < wave)).map_or(CutNumber::END, |it| it.1)
    }

    #[inline]
    pub fn note(&mut self, wave: WaveNumber, cut: CutNumber) {
        if cut < self.since(wave) {
            let end = self.0.partition_point(|it| it.0 <= wave);
            let start = self.0.partition_point(|it| it.1 < cut);
            self.0.drain(start..end);
            self.0.insert(start, (wave, cut));
            self.0.drain(..self.0.len().saturating_sub(KEPT_MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_is_the_lowest_cut_of_the_waves_since_in_whatever_order_they_are_answered() {
        let (mut floors, mut noted, mut random) =
            (Floors::default(), Vec::new(), fastrand::Rng::with_seed(1));
        for turn in 0..200 {
            noted.push((WaveNumber(turn / 2 + random.u64(..5)), CutNumber(turn / 3 + random.u64(..5))));
            noted.last().inspect(|it| floors.note(it.0, it.1));
            for wave in (0..110).map(WaveNumber) {
                let lowest = noted.iter().filter(|it| it.0 >= wave).map(|it| it.1).min();
                assert_eq!(floors.since(wave), lowest.unwrap_or(CutNumber::END));
            }
        }
    }
}
