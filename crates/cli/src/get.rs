//! `farline get`: prints records from one committed state.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use farline::Type;
use serde::{Serialize, Serializer};
use serde_json::Value;

use crate::cluster::ClusterArguments;
use crate::files::Column;
use crate::selection::{FieldNames, parse_ids};
use crate::{keyed, value};

const RECORDS_MAX: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The table's name
    table: String,
    /// Ids such as 7, or ranges such as 10..20, which ends with 19
    #[arg(required_unless_present = "keys", value_parser = parse_ids)]
    ids: Vec<Range<u64>>,
    /// For a keyed table: keys in place of ids. Each record is printed with its id, in the order of the keys
    #[arg(long, value_name = "KEY", num_args = 1.., allow_negative_numbers = true, conflicts_with = "ids")]
    keys: Vec<String>,
    #[command(flatten)]
    fields: FieldNames,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Object<'a> {
    fields: BTreeMap<&'a str, Value>,
    id: u64,
}

pub fn run(Arguments { cluster, table, ids, keys, fields, json }: Arguments) -> Result<()> {
    let ids: Vec<u64> = ids.into_iter().flatten().take(RECORDS_MAX as usize + 1).collect();
    ensure!(ids.len() as u64 <= RECORDS_MAX, "for more than {RECORDS_MAX} records, use `farline export`");
    let mut client = cluster.connect()?;
    let (records, keyed) = keyed::open(&mut client, &table)?;
    let ids = match keyed {
        Some(keyed) if !keys.is_empty() => keyed::find(&mut client, &keyed, &keys)?,
        // A number that was meant as a key must not pass for an id.
        Some(_) => bail!("table {table:?} is a keyed table, so give --keys"),
        None if keys.is_empty() => ids,
        None => bail!("table {table:?} is not a keyed table, so give ids"),
    };
    let (fields, mut rows) = (fields.of(&records)?, Vec::new());
    fields.append_rows(&client.read_fields(&fields, None, ids.iter().copied())?, 0..ids.len(), &mut rows)?;
    let (columns, mut text) = (Column::all(fields.schema()), String::new());
    let mut output = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    let records = ids.iter().zip(rows.chunks(fields.row_bytes()));
    if json {
        let objects = records.map(|(&id, record)| {
            let fields =
                columns.iter().map(|it| (&*it.name, to_json(it.kind, &record[it.range.clone()], &mut text)));
            Object { fields: fields.collect(), id }
        });
        // A closed pipe must still be told from other errors.
        serde_json::Serializer::new(&mut output).collect_seq(objects).map_err(std::io::Error::from)?;
        writeln!(output)?;
    } else {
        for (id, record) in records {
            text.clear();
            for Column { name, kind, range, .. } in &columns {
                text.extend([" ", name, "="]);
                value::write(*kind, &record[range.clone()], &mut text);
            }
            writeln!(output, "{id}:{text}")?;
        }
    }
    Ok(output.flush()?)
}

/// Bytes, and the floats that JSON lacks, stay text.
fn to_json(kind: Type, value: &[u8], text: &mut String) -> Value {
    text.clear();
    value::write(kind, value, text);
    let number = text.parse().ok().filter(|_| !matches!(kind, Type::Bytes(_)));
    number.map_or_else(|| text.as_str().into(), Value::Number)
}
