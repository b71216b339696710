//! The flat NumPy arrays that pass between Python and the client.

use numpy::{Element, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use std::convert::Infallible;

pub type Ids<'py> = PyReadonlyArray1<'py, u64>;
pub type Bytes<'py> = PyReadonlyArray1<'py, u8>;

/// Becomes an array once the GIL is back, and every lock has been given up.
pub struct Array<T>(pub Vec<T>);

impl<'py, T: Element> IntoPyObject<'py> for Array<T> {
    type Target = PyArray1<T>;
    type Output = Bound<'py, PyArray1<T>>;
    type Error = Infallible;

    fn into_pyobject(self, python: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(PyArray1::from_vec(python, self.0))
    }
}

pub fn indexes(rows: &[usize]) -> Array<isize> {
    Array(rows.iter().map(|row| row.cast_signed()).collect())
}
