//! The note in a checkpoint's folder of what its cluster has saved since. A new or restored store does not know that.
//!
//! It is one line: a checkpoint's name, or `no tables`. A release that does not know the file passes it over.

use super::folders::{private, sync};
use super::format::{SEQUEL, SEQUEL_DRAFT};
use anyhow::{Context, Result};
use farline_protocol::model::job::Saved;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

const NO_TABLES: &str = "no tables";
const BYTES_MAX: u64 = 256;

pub fn read(folder: &Path) -> Option<Saved> {
    match io::read_to_string(File::open(folder.join(SEQUEL)).ok()?.take(BYTES_MAX)).ok()?.trim_end() {
        NO_TABLES => Some(Saved::NoTables),
        name => name.parse().ok().map(Saved::Checkpoint),
    }
}

pub fn write(folder: &Path, saved: Saved) -> Result<()> {
    let line = match saved {
        Saved::Checkpoint(state) => format!("{state}\n"),
        Saved::NoTables => format!("{NO_TABLES}\n"),
    };
    private()
        .create(true)
        .truncate(true)
        .open(folder.join(SEQUEL_DRAFT))
        .and_then(|mut file| file.write_all(line.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| fs::rename(folder.join(SEQUEL_DRAFT), folder.join(SEQUEL)))
        .and_then(|()| sync(folder))
        .with_context(|| format!("cannot write in {}", folder.display()))
}

pub fn remove(folder: &Path) -> Result<()> {
    match fs::remove_file(folder.join(SEQUEL)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed
            .and_then(|()| sync(folder))
            .with_context(|| format!("cannot write in {}", folder.display())),
    }
}
