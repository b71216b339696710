//! What the commands do for keyed tables: finding keys, and loading and exporting by key.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, anyhow, bail};
use farline::rpc::Rpc;
use farline::{Client, Error, Fields, Schema, Table, Type, Untyped};
use farline_keyed::{Export, Inserted, Key, KeyedTable, Makeup, Packed, Piece};
use farline_workers::println;

use crate::files::{Column, Format, Ids, Wanted};
use crate::selection::FieldNames;
use crate::{load, progress};

/// The table that has the records of `name`, and the keyed table if it is one.
pub fn open(client: &mut Client, name: &str) -> Result<(Table, Option<KeyedTable>)> {
    open_with(client, name, KeyedTable::open)
}

/// The same, even if a salvage has damaged it.
pub fn open_remains(client: &mut Client, name: &str) -> Result<(Table, Option<KeyedTable>)> {
    open_with(client, name, KeyedTable::open_remains)
}

fn open_with(
    client: &mut Client,
    name: &str,
    open: fn(&mut Client, &str) -> farline::Result<KeyedTable>,
) -> Result<(Table, Option<KeyedTable>)> {
    let table = client.open_table(name)?;
    let keyed = KeyedTable::is_head(&table).then(|| open(client, name)).transpose()?;
    Ok((keyed.as_ref().map_or(table, |keyed| keyed.records().clone()), keyed))
}

/// For a command that changes the table `name`, once the client has opened that. A part may pass for a table of its own.
pub fn refuse_part(client: &Client, name: &str) -> Result<()> {
    match Makeup::of(client.description().tables.iter().map(|entry| &**entry), name) {
        Some((whole, piece)) if piece != Piece::Head => bail!(whole.refusal(piece)),
        _ => Ok(()),
    }
}

/// The id of each of the keys on a command line, all of which must be present.
pub fn find(client: &mut Client, table: &KeyedTable, keys: &[String]) -> Result<Vec<u64>> {
    let (kind, mut packed) = (table.key_type(), Vec::new());
    keys.iter().try_for_each(|key| pack(kind, key.as_bytes(), &mut packed))?;
    let found = table.find(client, &Packed(&packed))?.into_iter().zip(keys);
    found
        .map(|(id, key)| id.with_context(|| format!("table {:?} has no key {key:?}", table.name())))
        .collect()
}

/// Appends the key that `text` spells. A number has only one spelling, so that no two texts become one key.
pub fn pack(kind: Type, text: &[u8], packed: &mut Vec<u8>) -> Result<()> {
    if let Type::Bytes(_) = kind {
        return Ok(text.pack(kind, packed)?);
    }
    let text = String::from_utf8_lossy(text);
    let number = text.parse::<i128>().ok().filter(|number| number.to_string() == text);
    Ok(number.with_context(|| format!("key {text:?} is not a plain integer"))?.pack(kind, packed)?)
}

fn has_names(table: &KeyedTable) -> bool {
    matches!(table.key_type(), Type::Bytes(_))
}

/// The rows of a file: a key, and then some fields.
struct Rows {
    schema: Schema,
    key_bytes: usize,
    /// Each field as it lies in such a row, and as it lies in a row of the fields alone.
    columns: Vec<(Column, Column)>,
}

impl Rows {
    /// By default the key's title is `key`, after as many underscores as set it apart from the table's fields.
    fn new(table: &KeyedTable, title: Option<String>, fields: &Schema) -> Rows {
        let title = title.unwrap_or_else(|| {
            let mut title = "key".to_owned();
            while Column::find(table.records().schema(), &title).is_some() {
                title.insert(0, '_');
            }
            title
        });
        let others = fields.fields().map(|(field, _)| field.clone());
        let schema = others.fold(Schema::new().plain(title, table.key_type()), Schema::with);
        let columns = Column::all(&schema).into_iter().skip(1).zip(Column::all(fields)).collect();
        Rows { schema, key_bytes: table.key_type().bytes(), columns }
    }
}

/// Returns how many rows it has written.
pub fn export(
    client: &mut Client,
    table: &KeyedTable,
    export: Export,
    fields: &Fields,
    format: Format,
    file: File,
) -> Result<u64> {
    let layout = Rows::new(table, None, fields.schema());
    let (count, row_bytes) = (export.key_count(), layout.schema.record_bytes());
    let (mut writer, bar) = (
        format.writer(file, &layout.schema, count, has_names(table))?,
        progress::records("exporting", count),
    );
    let sink = |ids: &[u64], keys: &[u8], records: &[u8]| {
        let mut piece = vec![0; ids.len() * row_bytes];
        let sources = keys.chunks(layout.key_bytes).zip(records.chunks(fields.row_bytes()));
        for (row, (key, record)) in piece.chunks_mut(row_bytes).zip(sources) {
            row[..key.len()].copy_from_slice(key);
            for (to, from) in &layout.columns {
                row[to.range.clone()].copy_from_slice(&record[from.range.clone()]);
            }
        }
        bar.inc(ids.len() as u64);
        writer.write(&piece).map_err(|error| error.downcast().unwrap_or_else(io::Error::other))
    };
    // A closed pipe must still be told from other errors.
    export
        .run(client, fields, sink)
        .map_err(|error| if let Error::Io(own) = error { anyhow!(own) } else { anyhow!(error) })?;
    writer.finish().map(|()| count)
}

/// Inserts the keys of a file that are absent, and overwrites the fields of those that are present. The file is held in
/// memory, since a key may be given twice anywhere in it.
pub fn load(
    client: &mut Client,
    table: &KeyedTable,
    (format, file): (Format, &Path),
    key_column: Option<String>,
    names: &FieldNames,
    interrupted: &AtomicBool,
) -> Result<()> {
    let (fields, is_named) = (names.of(table.records())?, key_column.is_some());
    let layout = Rows::new(table, key_column, fields.schema());
    let wanted = Wanted {
        table: table.records().schema().clone(),
        chosen: layout.schema.clone(),
        is_a_choice: names.are_given(),
        ids: Ids::Keys { is_named },
        has_names: has_names(table),
    };
    let (mut keys, mut rows) = (Vec::new(), Vec::new());
    let take = |piece: Vec<u8>| {
        for row in piece.chunks(wanted.row_bytes()) {
            let start = rows.len();
            keys.extend_from_slice(&row[..layout.key_bytes]);
            rows.resize(start + fields.row_bytes(), 0);
            for (from, to) in &layout.columns {
                rows[start..][to.range.clone()].copy_from_slice(&row[from.range.clone()]);
            }
        }
        Ok(())
    };
    let nothing_loaded = || format!("nothing was loaded from {}", file.display());
    let read = load::read_aside(format, file, &wanted, interrupted, take);
    read.and_then(|doubts| doubts.refuse(true)).with_context(nothing_loaded)?;
    let new = put(client, table, &keys, &fields, &rows).map_err(|error| match error.may_have_happened() {
        true => anyhow!(error),
        false => anyhow!(error).context(nothing_loaded()),
    })?;
    println!(
        "loaded {} records into {}, of which {new} have new keys",
        keys.len() / layout.key_bytes,
        table.name()
    );
    Ok(())
}

/// Gives each key its row of `fields`, and returns how many keys are new. The other fields of those are zeros.
///
/// A pause counts from where the client [counts its calls from](Client::count_calls_from), or else from now.
pub fn put(
    client: &mut Client,
    table: &KeyedTable,
    keys: &[u8],
    fields: &Fields,
    rows: &[u8],
) -> farline::Result<usize> {
    let work = client.take_on();
    // As in any load, each update has its own 2 s.
    client.count_calls_from(None);
    let (rows, record_bytes) = (rows.chunks(fields.row_bytes()), table.records().record_bytes());
    let mut records = vec![0; rows.len() * record_bytes];
    for Column { name, range, .. } in Column::all(fields.schema()) {
        let in_record = table.records().field::<Untyped>(&name)?.range();
        for (record, row) in records.chunks_mut(record_bytes).zip(rows.clone()) {
            record[in_record.clone()].copy_from_slice(&row[range.clone()]);
        }
    }
    let Inserted { ids, is_new } =
        table.insert_as_part(client, work.handover(), &Packed(keys), Some(&records))?;
    let new = is_new.iter().filter(|&&is_new| is_new).count();
    let old = ids.iter().copied().zip(rows).zip(&is_new).filter(|(_, is_new)| !**is_new).map(|(row, _)| row);
    let loaded = client.load_fields(work.handover(), fields, old);
    loaded.map(|()| new).map_err(|error| if new > 0 { error.into_partial() } else { error })
}
