//! `farline get`: prints records from one committed state.

use std::io::{BufWriter, Write};
use std::ops::Range;

use anyhow::{Result, ensure};
use farline::{FieldSpec, Type};
use serde_json::{Map, Value, json};

use crate::cluster::ClusterArguments;
use crate::selection::{FieldNames, parse_ids};
use crate::value;

const RECORDS_MAX: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The table's name
    table: String,
    /// Ids such as 7, or ranges such as 10..20, which ends with 19
    #[arg(required = true, value_parser = parse_ids)]
    ids: Vec<Range<u64>>,
    #[command(flatten)]
    fields: FieldNames,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { cluster, table, ids, fields, json }: Arguments) -> Result<()> {
    let ids: Vec<u64> = ids.into_iter().flatten().take(RECORDS_MAX as usize + 1).collect();
    ensure!(ids.len() as u64 <= RECORDS_MAX, "for more than {RECORDS_MAX} records, use `farline export`");
    let mut client = cluster.connect()?;
    let (fields, mut rows) = (fields.of(&client.open_table(&table)?)?, Vec::new());
    fields.append_rows(&client.read_fields(&fields, None, ids.iter().copied())?, 0..ids.len(), &mut rows)?;
    let texts = |index: usize| {
        let record = &rows[index * fields.row_bytes()..];
        fields.schema().fields().map(move |(field, offset)| {
            let mut text = String::new();
            value::write(field.kind, &record[offset..][..field.kind.bytes()], &mut text);
            (field, text)
        })
    };
    let mut output = BufWriter::new(std::io::stdout().lock());
    if json {
        let object =
            |(index, id)| json!({ "id": id, "fields": texts(index).map(to_json).collect::<Map<_, _>>() });
        writeln!(output, "{}", ids.iter().enumerate().map(object).collect::<Value>())?;
    } else {
        for (index, id) in ids.iter().enumerate() {
            let fields: String =
                texts(index).map(|(field, text)| format!(" {}={text}", field.name)).collect();
            writeln!(output, "{id}:{fields}")?;
        }
    }
    Ok(output.flush()?)
}

/// Bytes, and the floats that JSON lacks, stay text.
fn to_json((field, text): (&FieldSpec, String)) -> (String, Value) {
    let number = text.parse().ok().filter(|_| !matches!(field.kind, Type::Bytes(_)));
    (field.name.clone(), number.map_or(Value::String(text), Value::Number))
}
