//! `farline._native`: the Rust client, on arrays of bytes and without the GIL.
//!
//! The package in `python/farline` checks dtypes and lengths, and is all that users see.

mod client;
mod error;
mod flights;
mod guarded;
mod local;
mod steps;
mod table;
mod transaction;

use pyo3::prelude::*;

/// Without this, forked children would all draw the same "random" names and seeds.
#[pyfunction]
fn reseed(seed: u64) {
    fastrand::seed(seed);
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        client::{Client, Snapshot},
        error::UpdateId,
        flights::{Batch, Read},
        local::LocalCluster,
        reseed,
        table::{Field, Table},
        transaction::Transaction,
    };
}
