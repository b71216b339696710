//! P19: a data directory notes which log was last used beside it. Any other has been passed over, wherever it lies.
//!
//! There is no note while no log has been used but the one in the data directory itself, or none at all.

use super::{REDO_FOLDER, RedoDirectory};
use anyhow::{Context, Result};
use farline_protocol::redo::Label;
use std::io::{self, ErrorKind};
use std::path::Path;

const NOTE: &str = "last-redo";

/// Notes that a node is about to run with the log that is `in_use`, or with none. If the last has run with another, this
/// one is marked first.
pub fn note_use(data: &Path, in_use: Option<&Path>) -> Result<()> {
    let name = match in_use {
        None => "off".into(),
        Some(path) if path == data.join(REDO_FOLDER) => "on".into(),
        Some(path) => path.to_string_lossy(),
    };
    let last = std::fs::read_to_string(data.join(NOTE)).ok();
    let has_one_place = name == "on" || (name == "off" && !data.join(REDO_FOLDER).exists());
    if last.as_deref().map_or(has_one_place, |last| last == name) {
        return Ok(());
    }
    if let Some(path) = in_use.filter(|_| last.is_some()) {
        let marked = RedoDirectory::take(path, Some(data)).and_then(|mut it| Ok(Label::pass_over(&mut it)?));
        marked.with_context(|| format!("cannot use {} for the redo log", path.display()))?;
    }
    // A disk that is full must not keep the node from serving. The next start tries again.
    if let Err(error) = farline_config::write_private(&data.join(NOTE), &name) {
        tracing::warn!("cannot note which redo log is in use: {error}");
    }
    Ok(())
}

/// Removes the note from a data directory whose cluster has been taken down.
pub fn forget_last_redo(data: &Path) -> io::Result<()> {
    std::fs::remove_file(data.join(NOTE))
        .or_else(|it| (it.kind() == ErrorKind::NotFound).then_some(()).ok_or(it))
}
