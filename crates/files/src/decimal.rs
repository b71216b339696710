//! Parquet's decimals, as which some warehouses export every integer.

/// A number with a fixed count of digits after its point.
#[derive(Clone, Copy, Debug)]
pub struct Decimal {
    digits: i128,
    one: i128,
}

impl Decimal {
    /// From a big-endian integer, of whose digits the last `scale` are a fraction. `None` means that it has too many.
    pub fn new(bytes: &[u8], scale: i32) -> Option<Self> {
        let sign = if bytes.first().is_some_and(|&byte| byte >= 0x80) { -1 } else { 0 };
        let digits =
            bytes.iter().try_fold(sign, |sum: i128, &byte| Some(sum.checked_mul(256)? + i128::from(byte)))?;
        Some(Self { digits, one: 10i128.checked_pow(scale.try_into().ok()?)? })
    }

    /// Its value, if it has no fraction.
    pub fn whole(self) -> Option<i128> {
        (self.digits % self.one == 0).then(|| self.digits / self.one)
    }

    /// Its value, rounded.
    pub fn to_f64(self) -> f64 {
        self.digits as f64 / self.one as f64
    }
}
