//! The note in a checkpoint's folder of the last restore. Without logs nothing else tells, after a power cut, that the
//! cluster had gone back behind its last checkpoint, or had come of another cluster's.
//!
//! Its first line names the state in which the loading began, and its second the checkpoint. A release that does not know
//! the file ignores it.

use super::format::{Manifest, RESTORED};
use super::sequel;
use anyhow::Result;
use farline_protocol::model::job::{Part, Present, StateId};
use std::path::Path;
use std::time::UNIX_EPOCH;

/// What is to be noted when these `parts` are loaded in the `present` state, unless they are of one table alone.
pub fn of(parts: &[Part], present: Option<Present>) -> Option<Present> {
    let part = parts.first().filter(|it| it.table.is_none())?;
    let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let state = StateId { unix_milliseconds, ..present?.state };
    Some(Present { state, restored_from: Some(Manifest::read(&part.folder).ok()?.state) })
}

pub fn note(folder: &Path, Present { state, restored_from }: Present) -> Result<()> {
    let lines = [state].into_iter().chain(restored_from).map(|it| format!("{it}\n"));
    sequel::write(folder, RESTORED, &String::from_iter(lines))
}

pub fn read(folder: &Path) -> Option<Present> {
    let text = sequel::text(folder, RESTORED)?;
    let mut names = text.lines().map(|line| line.parse().ok());
    Some(Present { state: names.next()??, restored_from: Some(names.next()??) })
}
