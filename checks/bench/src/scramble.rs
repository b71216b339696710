//! Hashing, and permutations of a range of ids that need no table.

/// A bijection on words in which every output bit depends on every input bit.
#[inline]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    word ^ word >> 32
}

/// A seeded permutation of `0..size`: a bijection on the enclosing power of two, repeated until
/// the result is in range, which takes fewer than two rounds on average.
pub struct Scramble {
    size: u64,
    mask: u64,
    /// At least half the bits, so that folding twice undoes it.
    shift: u32,
    offset: u64,
    factors: [u64; 2],
    inverse_factors: [u64; 2],
}

impl Scramble {
    pub fn new(size: u64, seed: u64) -> Self {
        let bits = size.next_power_of_two().ilog2().max(1);
        let offset = mix(seed);
        let factors = [mix(offset ^ 1) | 1, mix(offset ^ 2) | 1];
        // Newton's iteration doubles the number of right bits each time, from three.
        let invert =
            |odd: u64| (0..5).fold(odd, |x, _| x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x))));
        let inverse_factors = factors.map(invert);
        Self { size, mask: (1 << bits) - 1, shift: bits.div_ceil(2), offset, factors, inverse_factors }
    }

    #[inline]
    pub fn apply(&self, mut value: u64) -> u64 {
        let step = |value: u64| {
            let half = self.fold(value.wrapping_add(self.offset).wrapping_mul(self.factors[0]));
            self.fold(half.wrapping_mul(self.factors[1]))
        };
        loop {
            // A step that may be needless costs less than a branch that often goes wrong.
            value = step(value);
            value = std::hint::select_unpredictable(value < self.size, value, step(value));
            if value < self.size {
                return value;
            }
        }
    }

    pub fn undo(&self, mut value: u64) -> u64 {
        loop {
            value = self.fold(value).wrapping_mul(self.inverse_factors[1]);
            value = self.fold(value).wrapping_mul(self.inverse_factors[0]).wrapping_sub(self.offset);
            value &= self.mask;
            if value < self.size {
                return value;
            }
        }
    }

    #[inline]
    fn fold(&self, value: u64) -> u64 {
        let value = value & self.mask;
        value ^ value >> self.shift
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scramble_stays_in_range_and_can_be_undone() {
        for size in [1, 2, 10, 1000, 1024, 1025, 2_000_000_000] {
            let scramble = Scramble::new(size, size);
            for value in 0..size.min(2000) {
                let scrambled = scramble.apply(value);
                assert!(scrambled < size);
                assert_eq!(scramble.undo(scrambled), value);
            }
        }
    }
}
