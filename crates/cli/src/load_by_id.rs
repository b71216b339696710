//! `farline load --by-id`: overwrites the records that a file's rows name, as a salvage and `export --surviving` write them.

use anyhow::{Context, Result, anyhow, ensure};
use farline::{Error, Table};
use farline_workers::println;

use crate::arguments::TableFile;
use crate::exit;
use crate::files::Doubts;

fn records<'a>(table: &Table, rows: &'a [u8]) -> impl Iterator<Item = (u64, &'a [u8])> + Clone + use<'a> {
    let record_bytes = table.record_bytes();
    rows.chunks(table.schema().with_id().record_bytes()).map(move |row| {
        let (id, record) = row.split_first_chunk().expect("a row begins with an id");
        (u64::from_le_bytes(*id), &record[..record_bytes])
    })
}

/// As for any load, the whole file is checked first, and a piece is loaded only if it is as it was then.
pub fn run(source: TableFile) -> Result<()> {
    let (format, TableFile { cluster, table, file, .. }) = (source.input_format()?, source);
    let mut client = cluster.connect()?;
    let table = client.open_table(&table)?;
    let (schema, name, limit) = (table.schema().with_id(), table.name(), table.record_count());
    let (lost, mut hashes) = (Vec::from_iter(client.lost_ids(&table)?), Vec::new());
    let mut check = |rows: &[u8]| {
        hashes.push(blake3::hash(rows));
        records(&table, rows).try_for_each(|(id, _)| {
            ensure!(id < limit, "it has a row for id {id}, and table {name:?} has {limit} records");
            ensure!(
                lost.binary_search(&id).is_err(),
                "{}; load into a new table",
                Error::Lost { table: name.into(), id }
            );
            Ok(())
        })
    };
    format
        .read(&file, &schema, &mut check)
        // An empty line moves no row here, but nothing counts the rows.
        .and_then(|doubts| Doubts { empty_line: None, ..doubts }.refuse())
        .with_context(|| format!("nothing was loaded from {}", file.display()))?;

    exit::explain_any_signal("some of the records may have been loaded")?;
    let (mut hashes, mut done) = (hashes.into_iter(), 0);
    let mut load = |rows: &[u8]| {
        ensure!(hashes.next() == Some(blake3::hash(rows)), "the file has changed since it was checked");
        client.load_scattered(&table, records(&table, rows))?;
        done += rows.len() / schema.record_bytes();
        Ok(())
    };
    let loaded = format.read(&file, &schema, &mut load);
    loaded.and_then(|_| hashes.next().is_none().then_some(()).context("the file has shrunk")).map_err(
        |error| {
            let error = error.downcast().unwrap_or_else(|other| Error::Invalid(format!("{other:#}")));
            anyhow!(error.into_partial()).context(format!("at least {done} records were loaded"))
        },
    )?;
    println!("loaded {done} records into {name}");
    Ok(())
}
