//! The only source of chance in a run. It uses no floats, so a seed means the same on every machine.
//!
//! The script, the tables and the nodes' ids each have dice of their own. Those of the stage are thrown for every
//! frame and operation, so any change to the protocol changes what they show, and nothing else may depend on them.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(fastrand::Rng::with_seed(seed))
    }

    /// Dice that have nothing to do with those of the seed itself, or of any other purpose.
    pub fn for_purpose(seed: u64, purpose: &str) -> Dice {
        Dice::new(purpose.bytes().fold(seed, |mixed, byte| Dice::new(mixed ^ u64::from(byte)).u64(..)))
    }

    /// True once in `count` times, or never if that is 0.
    pub fn one_in(&mut self, count: u32) -> bool {
        count > 0 && self.u32(..count) == 0
    }

    /// A number from `least` to `most`, with every order of magnitude about as likely.
    pub fn spread(&mut self, least: u64, most: u64) -> u64 {
        // A number within one of the doublings of `least`. The last of those stretches to `most`.
        let base = least << self.u32(..(most / least).max(2).ilog2());
        self.u64(base..=if 4 * base > most { most.max(base) } else { 2 * base })
    }

    /// As [`spread`](Self::spread).
    pub fn time(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_nanos(self.spread(least.as_nanos() as u64, most.as_nanos() as u64))
    }

    /// A duration up to `most`, all equally likely.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=most.as_nanos() as u64))
    }

    /// As `choice`, where there is sure to be one.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.u32(..choices.len() as u32) as usize]
    }
}

impl Deref for Dice {
    type Target = fastrand::Rng;

    fn deref(&self) -> &fastrand::Rng {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut fastrand::Rng {
        &mut self.0
    }
}
