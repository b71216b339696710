//! `farline export`: writes one committed state of a table to a file.
//!
//! The file gets its name only when it is whole and synced, so a failure leaves an older one as it was.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use farline::{Client, Fields};
use farline_workers::output::Destination;
use farline_workers::{interruption, println};

use crate::arguments::TableFile;
use crate::files::Format;
use crate::progress;
use crate::selection::{FieldNames, parse_ids};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TableFile,
    #[command(flatten)]
    fields: FieldNames,
    /// Only a range of ids, such as 10..20, which ends with 19 [default: all]
    #[arg(long, value_name = "FIRST..END", value_parser = parse_ids)]
    ids: Option<Range<u64>>,
    // It gets out what a salvage has left. It is off because a file with rows missing could pass for the whole
    // table. Give it after a salvage that lost records. It has no gain to measure (journal/salvage.md).
    /// Leave out the records that `farline salvage` has given up, and begin each row with its record's id
    #[arg(long)]
    surviving: bool,
}

pub fn run(Arguments { target, fields, ids, surviving }: Arguments) -> Result<()> {
    let (format, TableFile { cluster, table, file, .. }) = (target.format()?, target);
    // Signals end the export with an error, and not the process, so that the draft is removed.
    let interrupted = interruption::by_any_signal()?;

    let export = || {
        let mut client = cluster.connect_with(interruption::ending_calls(&interrupted))?;
        let table = client.open_table(&table)?;
        let (fields, ids) = (fields.of(&table)?, ids.unwrap_or(0..table.record_count()));
        table.check_range(&ids)?;
        let write_rows = if surviving { write_surviving } else { write_all };
        replace(&file, |draft| write_rows(&mut client, &fields, ids, format, draft))
    };
    let count = export()
        .map_err(
            |error| if interrupted.load(Ordering::Relaxed) { anyhow::anyhow!("interrupted") } else { error },
        )
        .with_context(|| format!("nothing was written to {}", file.display()))?;
    println!("exported {count} records to {}", file.display());
    Ok(())
}

/// Returns how many rows it has written.
fn write_all(
    client: &mut Client,
    fields: &Fields,
    ids: Range<u64>,
    format: Format,
    file: File,
) -> Result<u64> {
    let rows = ids.end - ids.start;
    let (mut writer, bar) =
        (format.writer(file, fields.schema(), rows)?, progress::records("exporting", rows));
    client.export_fields(fields, ids, |_, records| {
        bar.inc((records.len() / fields.row_bytes()) as u64);
        writer.write(records).map_err(io::Error::other)
    })?;
    writer.finish().map(|()| rows)
}

/// With records left out, a row's number is no longer its id, so the id gets a column.
fn write_surviving(
    client: &mut Client,
    fields: &Fields,
    ids: Range<u64>,
    format: Format,
    file: File,
) -> Result<u64> {
    let lost = client.lost_ids(fields.table())?.filter(|id| ids.contains(id)).count() as u64;
    let (schema, rows) = (fields.schema().with_id(), ids.end - ids.start - lost);
    let (mut writer, bar) = (format.writer(file, &schema, rows)?, progress::records("exporting", rows));
    let (row_bytes, mut piece, mut written) = (schema.record_bytes(), Vec::new(), 0);
    client.export_surviving_fields(fields, ids, |ids, records| {
        piece.clear();
        for (id, record) in ids.iter().zip(records.chunks(fields.row_bytes())) {
            piece.extend_from_slice(&id.to_le_bytes());
            piece.extend_from_slice(record);
            piece.resize(piece.len().next_multiple_of(row_bytes), 0);
        }
        written += ids.len() as u64;
        bar.set_position(written);
        writer.write(&piece).map_err(io::Error::other)
    })?;
    ensure!(written == rows, "more records were lost as the export began");
    writer.finish().map(|()| rows)
}

/// Has `write` fill a draft, which then takes the place of `path`. It gets the mode of the file that was
/// there, and otherwise only its owner can read it.
fn replace(path: &Path, write: impl FnOnce(File) -> Result<u64>) -> Result<u64> {
    ensure!(path.symlink_metadata().ok().is_none_or(|found| found.is_file()), "it is not an ordinary file");
    let draft = Destination::check(path)?.private_draft()?;
    let rows = write(draft.file().try_clone()?)?;
    draft.publish().map(|()| rows)
}
