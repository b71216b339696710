//! Where a fetch-and-add leaves its values for Python.

use crate::arrays::Array;
use farline::{Receipt, Receipts, Untyped};
use parking_lot::Mutex;
use pyo3::prelude::*;

/// The receipts of the last update or transaction that was built with it.
pub enum Kept {
    Column(Receipts<Untyped>),
    Each(Vec<Receipt<Untyped>>),
}

impl Kept {
    fn receipts(&self) -> Vec<Receipt<Untyped>> {
        match self {
            Kept::Column(column) => (0..).map_while(|item| column.of(item)).collect(),
            Kept::Each(each) => each.clone(),
        }
    }
}

#[pyclass(frozen, module = "farline._native")]
pub struct Fetch(pub Mutex<Kept>);

#[pymethods]
impl Fetch {
    #[new]
    fn new() -> Fetch {
        Fetch(Mutex::new(Kept::Each(Vec::new())))
    }

    /// For a call that may end before its update is built.
    fn blank(&self) {
        let mut kept = self.0.lock();
        let last = kept.receipts();
        *kept = Kept::Each(last.first().map_or_else(Vec::new, |first| vec![first.blank_twin(); last.len()]));
    }

    /// The values' bytes, and for each whether it is blank.
    fn values(&self) -> (Array<u8>, Array<bool>) {
        let receipts = self.0.lock().receipts();
        let (mut bytes, mut are_blank) = (Vec::new(), Vec::new());
        for receipt in receipts {
            are_blank.push(receipt.bytes().map(|value| bytes.extend(value)).is_none());
            bytes.resize(are_blank.len() * receipt.value_bytes(), 0);
        }
        (Array(bytes), Array(are_blank))
    }
}
