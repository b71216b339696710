//! One value of a file, in any format.

use crate::numbers::{Inexact, exact_float, exact_integer};

/// Each reader decides which kinds it takes.
#[derive(Clone, Copy, Debug)]
pub enum Cell<'a> {
    /// From a column of integers of any width, or of decimals.
    Integer(i128),
    /// From a column of 32-bit floats.
    Single(f32),
    /// From a column of 64-bit floats.
    Double(f64),
    /// A decimal that is not whole, rounded.
    Fraction(f64),
    /// Any bytes, which may spell a number.
    Text(&'a [u8]),
    /// A null.
    Missing,
    /// A date, a truth value, a list or the like.
    Other,
    /// It may be an integer, but for this reason not surely this or that one.
    Doubtful(&'a str),
}

impl Cell<'_> {
    pub(crate) const ODD_TYPE: Self = Cell::Doubtful("numbers of its type are not read");

    /// The one integer that it can stand for.
    #[inline]
    pub fn integer(self) -> Result<i128, Inexact> {
        match self {
            Cell::Integer(integer) => Ok(integer),
            Cell::Single(float) => exact_float(float.into(), f32::MANTISSA_DIGITS),
            Cell::Double(float) => exact_float(float, f64::MANTISSA_DIGITS),
            Cell::Fraction(_) => Err(Inexact::Fraction),
            Cell::Text(word) => exact_integer(word),
            Cell::Missing | Cell::Other | Cell::Doubtful(_) => Err(Inexact::NoNumber),
        }
    }

    /// The nearest float, if its type is one of numbers.
    #[inline]
    pub fn float(self) -> Option<f64> {
        match self {
            Cell::Integer(integer) => Some(integer as f64),
            Cell::Single(float) => Some(float.into()),
            Cell::Double(float) | Cell::Fraction(float) => Some(float),
            _ => None,
        }
    }
}
