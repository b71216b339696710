//! The arguments with which `get`, `load` and `export` choose fields and ids.

use std::ops::Range;

use anyhow::{Result, ensure};
use farline::{Fields, Table};

#[derive(clap::Args)]
pub struct FieldNames {
    /// Only these fields, in this order [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    fields: Option<Vec<String>>,
}

impl FieldNames {
    pub fn are_given(&self) -> bool {
        self.fields.is_some()
    }

    pub fn of(&self, table: &Table) -> farline::Result<Fields> {
        self.fields.as_ref().map_or_else(|| Ok(table.all_fields()), |names| table.select(names))
    }
}

pub fn parse_ids(text: &str) -> Result<Range<u64>> {
    let ids = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.saturating_add(1),
    };
    ensure!(!ids.is_empty(), "the range is empty: its end must be above its start");
    Ok(ids)
}
