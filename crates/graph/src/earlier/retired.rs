//! The numbers of communities that have gone, which older results and tables may still have.
//!
//! New communities are numbered from above a result's highest. If that is not the highest that was ever given, a hidden
//! note beside the result says where to begin.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use farline_workers::output::Destination;

use crate::hidden;

fn note(result: &Path) -> PathBuf {
    hidden::beside(result, "next")
}

/// The first number that the note beside a `result` leaves free, if there is one.
pub fn first_free(result: &Path) -> Result<Option<u64>> {
    let note = note(result);
    let text = match fs::read_to_string(&note) {
        Err(error) if hidden::is_absent(&error) => return Ok(None),
        text => text.with_context(|| format!("cannot read {}", note.display()))?,
    };
    let number = text.trim().parse::<i64>().ok().and_then(|it| u64::try_from(it).ok());
    number.map(Some).with_context(|| format!("{} must hold the next community's number", note.display()))
}

/// Comes before the `result` is replaced. A number that is too high for the older one does no harm.
pub fn leave_note(result: &Path, first_free: u64) -> Result<()> {
    let draft = Destination::check(&note(result))?.draft()?;
    writeln!(draft.file(), "{first_free}")?;
    draft.publish()
}

/// Comes after the `result` has been replaced by one that needs none.
pub fn remove_note(result: &Path) {
    let _harmless = hidden::remove(&note(result));
}
