//! Keyed tables, on packed keys. Each call goes through a client, and so takes its turn and obeys its fence.

use crate::arrays::{Array, Bytes, Ids};
use crate::client::Client;
use crate::receipt::Receipt;
use crate::table::{Declaration, Fields, Table, format, kind, schema};
use farline_keyed::{KeyedTable as Keyed, Packed};
use pyo3::prelude::*;

#[pyclass(frozen, module = "farline._native")]
pub struct KeyedTable(Keyed);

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
        key: &str,
        declarations: Vec<Declaration>,
        or_open: bool,
    ) -> PyResult<()> {
        let (key, schema) = (kind("key", key)?, schema(declarations)?);
        let make = if or_open { Keyed::open_or_create } else { Keyed::create };
        client.change(python, receipt, |client| make(client, name, key, &schema).map(KeyedTable))
    }

    #[staticmethod]
    fn open(python: Python<'_>, client: &Client, name: &str) -> PyResult<KeyedTable> {
        client.call(python, |client| Keyed::open(client, name).map(KeyedTable))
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
        keys: Bytes<'_>,
        records: Option<Bytes<'_>>,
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
        keys: Bytes<'_>,
    ) -> PyResult<()> {
        let keys = Packed(keys.as_slice()?);
        client.change(python, receipt, |client| self.0.delete(client, &keys).map(signed))
    }

    fn find(&self, python: Python<'_>, client: &Client, keys: Bytes<'_>) -> PyResult<Array<i64>> {
        let keys = Packed(keys.as_slice()?);
        client.call(python, |client| self.0.find(client, &keys).map(signed))
    }

    fn keys(&self, python: Python<'_>, client: &Client, ids: Ids<'_>) -> PyResult<Array<u8>> {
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
