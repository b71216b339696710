//! The checksum that lies beside a file of perhaps old records, as `b3sum` writes and checks it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

fn beside(file: &Path) -> PathBuf {
    file.with_added_extension("b3")
}

fn hash(file: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(file)?)?.finalize())
}

/// Returns once it is synced.
pub(crate) fn write(file: &Path) -> io::Result<()> {
    let line = format!("{}  {}\n", hash(file)?, file.file_name().unwrap_or_default().display());
    let mut checksum = File::create(beside(file))?;
    checksum.write_all(line.as_bytes())?;
    checksum.sync_all()
}

pub(crate) fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(beside(file))
}

/// Fails if this is a file of [perhaps old](crate::PerhapsOld) records that differs from the checksum beside it.
pub fn verify_perhaps_old(file: &Path) -> io::Result<()> {
    let path = beside(file);
    let has_one = file.to_string_lossy().ends_with(".perhaps-old.csv") && path.try_exists()?;
    if !has_one || fs::read(&path)?.starts_with(hash(file)?.to_hex().as_bytes()) {
        return Ok(());
    }
    let reason = format!(
        "it is not as the salvage wrote it; if you have changed it on purpose, remove its checksum {}",
        path.display()
    );
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}
