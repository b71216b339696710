//! `farline._native`: the Rust client, on arrays of bytes and without the GIL.
//!
//! The package in `python/farline` checks dtypes and lengths, and is all that users see.

mod arrays;
mod board;
mod callback;
mod client;
mod errands;
mod error;
mod feeding;
mod fetch;
mod flights;
mod group;
mod guarded;
mod inquiry;
mod keyed;
mod local;
mod lookups;
mod pickling;
mod preparation;
mod read_array;
mod receipt;
mod signals;
mod steps;
mod table;
mod transaction;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        client::{Client, Snapshot},
        errands::{Asking, Call, NoTurn},
        error::UpdateId,
        fetch::Fetch,
        flights::{Read, UpdateArray},
        group::{Group, Kept},
        inquiry::Inquiry,
        keyed::KeyedTable,
        local::LocalCluster,
        preparation::Preparation,
        read_array::ReadArray,
        receipt::Receipt,
        table::{Field, Fields, Table},
        transaction::Transaction,
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        pyo3::types::PyModuleMethods::add(module, "__version__", farline::version())?;
        super::lookups::make_all(module.py())
    }
}
