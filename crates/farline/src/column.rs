//! The ids or the values of one condition or change, for all the rows of [`Updates`](crate::Updates).

use crate::{Bytes, Untyped};
use std::borrow::Cow;
use std::marker::PhantomData;
use zerocopy::IntoBytes;

/// An item for each row, or one for all of them. It is made from a slice, a vector, an iterator or a single number.
///
/// Values of [`Bytes`] and [`Untyped`] fields are given with [`Column::each`] or [`Column::all`].
#[derive(Clone, Debug)]
pub struct Column<'a, T> {
    pub(crate) items: Items<'a>,
    seen_as: PhantomData<T>,
}

/// A column without its type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Items<'a> {
    pub bytes: Cow<'a, [u8]>,
    /// Whether it is one item that stands for all.
    pub is_single: bool,
}

impl Items<'_> {
    pub fn copied(&self) -> Items<'static> {
        Items { bytes: self.bytes.to_vec().into(), is_single: self.is_single }
    }

    /// The item at `index`, if each has `bytes` bytes.
    #[inline]
    pub fn get(&self, index: usize, bytes: usize) -> &[u8] {
        &self.bytes[if self.is_single { 0 } else { index * bytes }..][..bytes]
    }

    /// The same for items of a word each.
    #[inline]
    pub fn word(&self, index: usize) -> u64 {
        u64::from_le_bytes(self.bytes.as_chunks().0[if self.is_single { 0 } else { index }])
    }
}

impl<'a, T> Column<'a, T> {
    fn new(bytes: impl Into<Cow<'a, [u8]>>, is_single: bool) -> Self {
        Column { items: Items { bytes: bytes.into(), is_single }, seen_as: PhantomData }
    }
}

/// The field types whose values are bytes.
pub trait Raw {}
impl Raw for Bytes {}
impl Raw for Untyped {}

impl<'a, T: Raw> Column<'a, T> {
    /// A value for each row, one behind the other.
    pub fn each(values: impl Into<Cow<'a, [u8]>>) -> Self {
        Column::new(values, false)
    }

    /// One value for all the rows.
    pub fn all(value: impl Into<Cow<'a, [u8]>>) -> Self {
        Column::new(value, true)
    }
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl From<$number> for Column<'_, $number> {
            fn from(item: $number) -> Self {
                Column::new(item.to_le_bytes().to_vec(), true)
            }
        }

        impl<'a> From<&'a [$number]> for Column<'a, $number> {
            fn from(items: &'a [$number]) -> Self {
                Column::new(items.as_bytes(), false)
            }
        }

        impl<'a, const N: usize> From<&'a [$number; N]> for Column<'a, $number> {
            fn from(items: &'a [$number; N]) -> Self {
                items[..].into()
            }
        }

        impl<'a> From<&'a Vec<$number>> for Column<'a, $number> {
            fn from(items: &'a Vec<$number>) -> Self {
                items[..].into()
            }
        }

        impl From<Vec<$number>> for Column<'_, $number> {
            fn from(items: Vec<$number>) -> Self {
                items.into_iter().collect()
            }
        }

        impl FromIterator<$number> for Column<'_, $number> {
            fn from_iter<I: IntoIterator<Item = $number>>(items: I) -> Self {
                Column::new(Vec::from_iter(items.into_iter().map(<$number>::to_le_bytes)).into_flattened(), false)
            }
        }
    )*};
}

numbers!(u8, u16, u32, u64, i8, i16, i32, i64, f32, f64);
