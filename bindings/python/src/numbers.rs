//! Whether floats stand for integers, by the rule that holds for files.

use numpy::PyReadonlyArrayDyn;
use pyo3::prelude::*;

/// The `floats` come from a type that has so many binary digits.
#[pyfunction]
pub fn are_exact(floats: PyReadonlyArrayDyn<'_, f64>, mantissa_digits: u32) -> bool {
    floats.as_array().iter().all(|&float| farline_files::exact_float(float, mantissa_digits).is_ok())
}
