//! The manifest of a run in several parts: the files that together hold each vertex once.
//!
//! No rename can switch files on several machines, and a lost part's file stays as that left it. So the run
//! commits in the store that all the files of a list are in place, and each part that survives then puts that list beside its own.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use farline_workers::output::Destination;
use serde::{Deserialize, Serialize};

use super::worker::Order;
use crate::Summary;

/// One part's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub part: usize,
    path: String,
    lines: u64,
    bytes: u64,
    blake3: String,
}

impl Written {
    pub fn of(contents: &File, order: &Order, path: &Path, lines: u64) -> Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(contents)?;
        let (bytes, blake3) = (hasher.count(), hasher.finalize().to_string());
        Ok(Self { part: order.part(), path: path.display().to_string(), lines, bytes, blake3 })
    }
}

/// It is hidden, so that `cat out*` takes only communities.
fn beside(file: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(".");
    name.extend([file.file_name().unwrap_or_default(), ".manifest".as_ref()]);
    file.with_file_name(name)
}

pub fn write(file: &Path, run: &str, summary: &Summary, files: &[Written]) -> Result<()> {
    let Summary { vertices, communities, modularity, .. } = summary;
    let manifest = serde_json::json!({
        "run": run, "vertices": vertices, "communities": communities, "modularity": modularity, "files": files,
    });
    let draft = Destination::check(&beside(file))?.private_draft()?;
    draft.copy_access_of(file);
    draft.file().write_all(format!("{manifest:#}\n").as_bytes())?;
    draft.publish()
}

/// For a file that is about to be replaced.
pub fn remove(file: &Path) -> Result<()> {
    match std::fs::remove_file(beside(file)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => Ok(()),
        other => Ok(other?),
    }
}
