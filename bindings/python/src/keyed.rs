//! Keyed tables, on packed keys. Each call goes through a client, and so takes its turn and obeys its fence.

use crate::client::Client;
use crate::receipt::Receipt;
use crate::table::{Declarations, Fields, Table, format, schema};
use farline_keyed::Packed;
use numpy::{Element, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use std::convert::Infallible;

#[pyclass(frozen, module = "farline._native")]
pub struct KeyedTable(farline_keyed::KeyedTable);

/// Becomes an array once the GIL is back.
struct Array<T>(Vec<T>);

impl<'py, T: Element> IntoPyObject<'py> for Array<T> {
    type Target = PyArray1<T>;
    type Output = Bound<'py, PyArray1<T>>;
    type Error = Infallible;

    fn into_pyobject(self, python: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(PyArray1::from_vec(python, self.0))
    }
}

fn signed(ids: impl IntoIterator<Item = impl Into<Option<u64>>>) -> Array<i64> {
    Array(ids.into_iter().map(|id| id.into().map_or(-1, u64::cast_signed)).collect())
}

#[pymethods]
impl KeyedTable {
    #[staticmethod]
    fn create(
        python: Python<'_>,
        client: &Client,
        receipt: &Receipt,
        name: &str,
        key: String,
        declarations: Declarations,
        or_open: bool,
    ) -> PyResult<()> {
        let key = schema((vec![("key".into(), key, false)], Vec::new()))?;
        let (key, schema) = (key.fields().next().expect("it has one").0.kind, schema(declarations)?);
        let make = if or_open {
            farline_keyed::KeyedTable::open_or_create
        } else {
            farline_keyed::KeyedTable::create
        };
        client.change(python, receipt, |client| make(client, name, key, &schema).map(KeyedTable))
    }

    #[staticmethod]
    fn open(python: Python<'_>, client: &Client, name: &str) -> PyResult<KeyedTable> {
        client.call(python, |client| farline_keyed::KeyedTable::open(client, name).map(KeyedTable))
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn key_type(&self) -> String {
        format(self.0.key_type())
    }

    fn records(&self) -> Table {
        Table(self.0.records().clone())
    }

    fn key_table(&self) -> Table {
        Table(self.0.key_table().clone())
    }

    fn rename(&self, python: Python<'_>, client: &Client, receipt: &Receipt, name: &str) -> PyResult<()> {
        client.change(python, receipt, |client| self.0.rename(client, name).map(KeyedTable))
    }

    fn count(&self, python: Python<'_>, client: &Client) -> PyResult<u64> {
        client.call(python, |client| self.0.count(client))
    }

    fn insert(
        &self,
        python: Python<'_>,
        client: &Client,
        receipt: &Receipt,
        keys: PyReadonlyArray1<u8>,
        records: Option<PyReadonlyArray1<u8>>,
    ) -> PyResult<()> {
        let (keys, records) = (keys.as_slice()?, records.as_ref().map(|it| it.as_slice()).transpose()?);
        client.change(python, receipt, |client| {
            self.0.insert(client, &Packed(keys), records).map(|it| (signed(it.ids), Array(it.is_new)))
        })
    }

    fn delete(
        &self,
        python: Python<'_>,
        client: &Client,
        receipt: &Receipt,
        keys: PyReadonlyArray1<u8>,
    ) -> PyResult<()> {
        let keys = Packed(keys.as_slice()?);
        client.change(python, receipt, |client| self.0.delete(client, &keys).map(signed))
    }

    fn find(&self, python: Python<'_>, client: &Client, keys: PyReadonlyArray1<u8>) -> PyResult<Array<i64>> {
        let keys = Packed(keys.as_slice()?);
        client.call(python, |client| self.0.find(client, &keys).map(signed))
    }

    fn keys(&self, python: Python<'_>, client: &Client, ids: PyReadonlyArray1<u64>) -> PyResult<Array<u8>> {
        let ids = ids.as_slice()?;
        client.call(python, |client| self.0.keys(client, ids).map(|found| Array(found.keys)))
    }

    fn export(
        &self,
        python: Python<'_>,
        client: &Client,
        fields: &Fields,
    ) -> PyResult<(Array<u8>, Array<i64>, Array<u8>)> {
        client.call(python, |client| {
            let (mut all_keys, mut all_ids, mut all_rows) = (Vec::new(), Vec::new(), Vec::new());
            self.0.begin_export(client)?.run(client, &fields.0, |ids, keys, rows| {
                all_keys.extend_from_slice(keys);
                all_ids.extend_from_slice(ids);
                all_rows.extend_from_slice(rows);
                Ok(())
            })?;
            Ok((Array(all_keys), signed(all_ids), Array(all_rows)))
        })
    }
}
