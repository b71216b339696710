//! `farline export`: writes one committed state of a table to a file, or to standard output.
//!
//! The file gets its name only when it is whole and synced, so a failure leaves an older one as it was.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, ensure};
use farline::{Error, Export, Fields, Options, Schema, Type};
use farline_keyed::KeyedTable;
use farline_workers::output::Destination;
use farline_workers::{interruption, println};

use crate::arguments::TableFile;
use crate::files::{Column, Format, STANDARD_OUTPUT};
use crate::selection::{FieldNames, parse_ids};
use crate::{keyed, progress};

#[derive(clap::Args)]
#[command(after_help = "A FILE of - is standard output, which gets CSV unless --format says otherwise.")]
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
    /// Leave out the records that `farline salvage` has given up, and begin each row with its record's id or key
    #[arg(long)]
    surviving: bool,
}

pub fn run(Arguments { target, fields, ids, surviving }: Arguments) -> Result<()> {
    let (format, TableFile { cluster, table, file, .. }) = (target.format()?, target);
    let export = |options: Options, output: File| {
        let mut client = cluster.connect_with(options)?;
        let open = if surviving { keyed::open_remains } else { keyed::open };
        let (records, keyed) = open(&mut client, &table)?;
        let fields = fields.of(&records)?;
        if let Some(table) = keyed {
            ensure!(ids.is_none(), "a keyed table is exported whole, by key");
            let begin =
                if surviving { KeyedTable::begin_export_of_survivors } else { KeyedTable::begin_export };
            let export = begin(&table, &mut client)?;
            return keyed::export(&mut client, &table, export, &fields, format, output);
        }
        write(client.begin_export(&fields, ids)?, &fields, surviving, format, output)
    };
    if file == Path::new(STANDARD_OUTPUT) {
        let output = io::stdout();
        ensure!(matches!(format, Format::Csv) || !output.is_terminal(), "only CSV can go to a terminal");
        return export(Options::default(), output.as_fd().try_clone_to_owned()?.into()).map(drop);
    }
    // Signals end the export with an error, and not the process, so that the draft is removed.
    let interrupted = interruption::by_any_signal()?;
    let count = replace(&file, |draft| export(interruption::ending_calls(&interrupted), draft))
        .map_err(|error| if interrupted.load(Ordering::Relaxed) { anyhow!("interrupted") } else { error })
        .with_context(|| format!("nothing was written to {}", file.display()))?;
    println!("exported {count} records to {}", file.display());
    Ok(())
}

/// Returns how many rows it has written.
fn write(export: Export, fields: &Fields, surviving: bool, format: Format, file: File) -> Result<u64> {
    // With records left out, a row's number is no longer its id, so the id gets a column.
    let (export, schema) = if surviving {
        // Its name is that of no field of the table, so that a load cannot take it for one that was left out.
        let mut title = "id".to_owned();
        while Column::find(fields.table().schema(), &title).is_some() {
            title.insert(0, '_');
        }
        let others = fields.schema().fields().map(|(field, _)| field.clone());
        (export.surviving(), others.fold(Schema::new().plain(title, Type::U64), Schema::with))
    } else {
        (export, fields.schema().clone())
    };
    let (rows, row_bytes, mut piece) = (export.row_count(), schema.record_bytes(), Vec::new());
    let (mut writer, bar) =
        (format.writer(file, &schema, rows, false)?, progress::records("exporting", rows));
    export
        .run(|ids, records| {
            piece.clear();
            for (id, record) in ids.iter().zip(records.chunks(fields.row_bytes())).take_while(|_| surviving) {
                piece.extend_from_slice(&id.to_le_bytes());
                piece.extend_from_slice(record);
                piece.resize(piece.len().next_multiple_of(row_bytes), 0);
            }
            bar.inc(ids.len() as u64);
            writer
                .write(if surviving { &piece } else { records })
                .map_err(|error| error.downcast().unwrap_or_else(io::Error::other))
        })
        // A closed pipe must still be told from other errors.
        .map_err(|error| if let Error::Io(own) = error { anyhow!(own) } else { anyhow!(error) })?;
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
