//! `farline export`: writes one committed state of a table to a file.
//!
//! The file gets its name only when it is whole and synced, so a failure leaves an older one as it was.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anstream::println;
use anyhow::{Context, Result, ensure};
use farline::{Client, Options, Table};
use farline_workloads::interruption;
use signal_hook::consts::SIGXFSZ;

use crate::arguments::TableFile;
use crate::files::Format;
use crate::progress;

pub fn run(arguments: TableFile) -> Result<()> {
    let (format, TableFile { cluster, table, file, .. }) = (arguments.format()?, arguments);
    // Signals end the export with an error, and not the process, so that the draft is removed.
    let interrupted = interruption::by_any_signal()?;
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    let flag = Arc::clone(&interrupted);
    let options = Options {
        is_interrupted: Some(Box::new(move || flag.load(Ordering::Relaxed))),
        ..Options::default()
    };

    let export = || {
        let mut client = cluster.connect_with(options)?;
        let table = client.open_table(&table)?;
        write(&mut client, &table, &file, format).map(|()| table.record_count())
    };
    let count = export()
        .map_err(
            |error| if interrupted.load(Ordering::Relaxed) { anyhow::anyhow!("interrupted") } else { error },
        )
        .with_context(|| format!("nothing was written to {}", file.display()))?;
    println!("exported {count} records to {}", file.display());
    Ok(())
}

fn write(client: &mut Client, table: &Table, path: &Path, format: Format) -> Result<()> {
    ensure!(path.symlink_metadata().ok().is_none_or(|found| found.is_file()), "it is not an ordinary file");
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("it is not a file's name")?;
    let draft = tempfile::Builder::new()
        .prefix(".farline-export-")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder)?;
    let mut writer = format.writer(draft.as_file().try_clone()?, table)?;
    let bar = progress::records("exporting", table.record_count());
    client.export(table, |_, records| {
        bar.inc((records.len() / table.record_bytes()) as u64);
        writer.write(records).map_err(io::Error::other)
    })?;
    writer.finish()?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    // The file is there by now, and some file systems cannot sync a folder.
    let _ = File::open(folder).and_then(|folder| folder.sync_all());
    Ok(())
}
