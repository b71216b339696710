//! The column of row names, which pandas and R write unless they are told not to. R's `write.table` gives it no title at
//! all, so that its header is one field short.

use anyhow::{Context, Result};
use parquet::file::metadata::FileMetaData;
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Whether pandas, Arrow, Dask or readr gives this title to a column that had none.
pub fn is_title_of_row_names(title: &[u8]) -> bool {
    matches!(title, b"" | b"__index_level_0__" | b"__null_dask_index__" | b"...1")
        || title.starts_with(b"Unnamed: 0")
}

/// One level of the index that pandas describes in a Parquet file's metadata.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(untagged)]
pub enum IndexLevel {
    /// It is the column with this title.
    Column(String),
    /// It is evenly spaced, and has no column.
    Range(IndexRange),
}

/// As Python's `range`. Arrow copies that of a whole table into each file that it makes of some of its rows.
#[derive(Clone, Debug, Deserialize, PartialEq)]
pub struct IndexRange {
    /// Empty if it has none.
    #[serde(default, deserialize_with = "title")]
    pub name: String,
    /// Its first value.
    pub start: i64,
    stop: i64,
    /// From each value to the next.
    pub step: i64,
}

impl IndexRange {
    /// Whether it has just so many values.
    pub fn has_length(&self, rows: i64) -> bool {
        let left = |row: i64| (i128::from(self.stop) - self.at(row)) * i128::from(self.step.signum());
        left(rows) <= 0 && (rows == 0 || left(rows.saturating_sub(1)) > 0)
    }

    /// Its value in a row.
    pub fn at(&self, row: i64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row)
    }
}

fn title<'de, D: Deserializer<'de>>(name: D) -> Result<String, D::Error> {
    Ok(match Value::deserialize(name)? {
        Value::Null => String::new(),
        Value::String(text) => text,
        other => other.to_string(),
    })
}

/// There are no levels if the file is not from pandas, or was written without its index.
pub fn pandas_index(footer: &FileMetaData) -> Result<Vec<IndexLevel>> {
    #[derive(Deserialize)]
    struct Description {
        #[serde(default)]
        index_columns: Vec<IndexLevel>,
    }
    let entry = footer.key_value_metadata().into_iter().flatten().find(|entry| entry.key == "pandas");
    let Some(text) = entry.and_then(|entry| entry.value.as_ref()) else { return Ok(Vec::new()) };
    let description: Description = serde_json::from_str(text)
        .context("its metadata from pandas, which describes its index, is damaged")?;
    Ok(description.index_columns)
}
