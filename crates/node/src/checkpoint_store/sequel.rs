//! The note in a checkpoint's folder of what has been saved since. It keeps a store that has gone back from reviving an old stop.
//!
//! Its first line is a checkpoint's name, or `no tables`. A release that does not know the file ignores it.

use super::folders::{private, sync};
use super::format::{NOTE_DRAFT, SEQUEL};
use anyhow::{Context, Result};
use farline_protocol::model::job::Saved;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

const NO_TABLES: &str = "no tables";
const BYTES_MAX: u64 = 256;

pub fn text(folder: &Path, name: &str) -> Option<String> {
    io::read_to_string(File::open(folder.join(name)).ok()?.take(BYTES_MAX)).ok()
}

pub fn read(folder: &Path) -> Option<Saved> {
    match text(folder, SEQUEL)?.lines().next()? {
        NO_TABLES => Some(Saved::NoTables),
        name => name.parse().ok().map(Saved::Checkpoint),
    }
}

/// The first note stays.
pub fn note(folder: &Path, saved: Saved) -> Result<()> {
    read(folder).map_or_else(|| write(folder, SEQUEL, &line(saved)), |_| Ok(()))
}

fn line(saved: Saved) -> String {
    match saved {
        Saved::Checkpoint(state) => format!("{state}\n"),
        Saved::NoTables => format!("{NO_TABLES}\n"),
    }
}

pub fn write(folder: &Path, name: &str, text: &str) -> Result<()> {
    private()
        .create(true)
        .truncate(true)
        .open(folder.join(NOTE_DRAFT))
        .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| fs::rename(folder.join(NOTE_DRAFT), folder.join(name)))
        .and_then(|()| sync(folder))
        .with_context(|| format!("cannot write in {}", folder.display()))
}
