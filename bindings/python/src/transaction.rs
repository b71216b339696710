//! The transaction closure. Python may keep the object that it is handed, so that object holds only a
//! number, and the Rust transaction is lent to the thread for as long as the closure runs.

use crate::arrays::{Array, Ids};
use crate::callback::{attach, call, call_back, refuse_child_of};
use crate::error::{InvalidError, exception, from_callback};
use crate::guarded::Interruption;
use crate::steps::{ArrayStep, Given};
use crate::table::{Field, Table};
use pyo3::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering};

type Work<'a> = &'a mut dyn FnMut(&mut farline::Transaction<'_>);

/// Does work on the transaction that is running, if that has the given number.
type Lender<'a> = dyn FnMut(u64, Work<'_>) + 'a;

scoped_tls_hkt::scoped_thread_local!(static mut LENDER: for<'a> &'a mut Lender<'a>);

static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

#[pyclass(frozen, module = "farline._native")]
pub struct Transaction {
    number: u64,
    pid: u32,
    interruption: Interruption,
}

/// One attempt at a transaction.
pub fn attempt(
    transaction: &mut farline::Transaction<'_>,
    body: &Py<PyAny>,
    interruption: &Interruption,
) -> farline::Result<Py<PyAny>> {
    let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
    let handle = Transaction { number, pid: std::process::id(), interruption: interruption.clone() };
    let mut lender = |asked: u64, work: Work<'_>| {
        if asked == number {
            work(transaction);
        }
    };
    LENDER.set(&mut lender, || {
        call_back(|python| call(body, &(handle,).into_pyobject(python)?))
            .map_err(|raised| attach(|python| from_callback(python, raised)))
    })
}

impl Transaction {
    fn with<R: Send>(
        &self,
        python: Python<'_>,
        mut work: impl FnMut(&mut farline::Transaction<'_>) -> farline::Result<R> + Send,
    ) -> PyResult<R> {
        refuse_child_of(self.pid)?;
        let mut result = None;
        python.detach(|| {
            if LENDER.is_set() {
                LENDER
                    .with(|lender| lender(self.number, &mut |transaction| result = Some(work(transaction))));
            }
        });
        let stray = || InvalidError::new_err("a transaction works only in its own closure, on that thread");
        self.interruption.end(result.ok_or_else(stray)?.map_err(exception))
    }
}

#[pymethods]
impl Transaction {
    fn fetch(&self, python: Python<'_>, table: &Table, ids: Ids<'_>) -> PyResult<()> {
        let ids = ids.as_slice()?;
        self.with(python, |transaction| transaction.fetch(ids.iter().map(|&id| table.0.record(id))))
    }

    fn get(&self, python: Python<'_>, field: &Field, ids: Ids<'_>, checked: bool) -> PyResult<Array<u8>> {
        let (ids, mut bytes) = (ids.as_slice()?, Vec::new());
        let mut get = |transaction: &mut farline::Transaction<'_>, id| {
            let value =
                if checked { transaction.get(id, field.0) } else { transaction.get_unchecked(id, field.0) };
            value.map(|value| bytes.extend_from_slice(value))
        };
        self.with(python, |transaction| ids.iter().try_for_each(|&id| get(transaction, id)))?;
        Ok(Array(bytes))
    }

    fn change(&self, python: Python<'_>, given: Given<'_>) -> PyResult<()> {
        let step = ArrayStep::new(&given)?;
        self.with(python, |transaction| {
            step.change(transaction);
            Ok(())
        })
    }
}
