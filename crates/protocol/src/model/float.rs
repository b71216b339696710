//! Sums and comparisons of floats, which are given as their bits. None of this uses the processor's floats: a client
//! works out plain fields on its caller's thread, where any library may have changed the rounding or turned small numbers off.

use rustc_apfloat::Float;
use rustc_apfloat::ieee::{Double, Single};
use std::cmp::Ordering;

/// How wide a float is.
#[derive(Clone, Copy, Debug)]
pub(super) enum Width {
    Single,
    Double,
}

impl Width {
    /// Every NaN that comes of it has the same bits.
    pub fn add(self, one: u64, other: u64) -> u64 {
        match self {
            Width::Single => add::<Single>(one as u32, other as u32),
            Width::Double => add::<Double>(one, other),
        }
    }

    pub fn compare(self, one: u64, other: u64) -> Option<Ordering> {
        match self {
            Width::Single => decode::<Single>(one as u32).partial_cmp(&decode(other as u32)),
            Width::Double => decode::<Double>(one).partial_cmp(&decode(other)),
        }
    }

    pub fn is_nan(self, value: u64) -> bool {
        self.compare(value, value).is_none()
    }
}

fn decode<F: Float>(bits: impl Into<u128>) -> F {
    F::from_bits(bits.into())
}

fn add<F: Float>(one: impl Into<u128>, other: impl Into<u128>) -> u64 {
    let sum = (decode::<F>(one) + decode::<F>(other)).value;
    (if sum.is_nan() { F::NAN } else { sum }).to_bits() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::num::{f32, f64};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn singles_are_as_the_processor_has_them_by_default(one in f32::ANY, other in f32::ANY) {
            let (sum, bits) = (one + other, [one, other].map(|it| u64::from(it.to_bits())));
            let wanted = if sum.is_nan() { 0x7fc0_0000 } else { sum.to_bits() };
            prop_assert_eq!(Width::Single.add(bits[0], bits[1]), u64::from(wanted));
            prop_assert_eq!(Width::Single.compare(bits[0], bits[1]), one.partial_cmp(&other));
        }

        #[test]
        fn so_are_doubles(one in f64::ANY, other in f64::ANY) {
            let wanted = if (one + other).is_nan() { 0x7ff8 << 48 } else { (one + other).to_bits() };
            prop_assert_eq!(Width::Double.add(one.to_bits(), other.to_bits()), wanted);
            prop_assert_eq!(Width::Double.compare(one.to_bits(), other.to_bits()), one.partial_cmp(&other));
        }
    }
}
