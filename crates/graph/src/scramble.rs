//! A permutation that spreads any run of neighbouring numbers evenly over all, by steps of the golden ratio.

#[derive(Clone, Copy)]
pub struct Scramble {
    count: u64,
    multiplier: u64,
}

impl Scramble {
    /// Of the numbers below `count`.
    pub fn new(count: u32) -> Self {
        let count = u64::from(count);
        let multiplier = ((count as f64 * 0.618_034) as u64..).find(|&step| coprime(step, count));
        Self { count, multiplier: multiplier.expect("the next number after `count` will do") }
    }

    #[inline]
    pub fn apply(self, number: u64) -> u32 {
        (number * self.multiplier % self.count) as u32
    }
}

fn coprime(one: u64, other: u64) -> bool {
    if other == 0 { one == 1 } else { coprime(other, one % other) }
}
