//! How long something usually takes: a mean in which each time counts for an eighth.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usual(Duration);

impl Usual {
    /// It is zero until the first time has been noted.
    pub fn get(self) -> Duration {
        self.0
    }

    pub fn note(&mut self, time: Duration) {
        self.0 = if self.0.is_zero() { time } else { (7 * self.0 + time) / 8 };
    }
}
