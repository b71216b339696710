//! The parent's side of `--out`: which file its workers write, and what becomes of that when they have finished.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use farline_workers::output::Destination;
use tempfile::TempDir;

use super::worker::Order;
use super::{manifest, output, sparing};
use crate::earlier::{pending, retired};
use crate::input::Listing;
use crate::{Check, Summary};

/// The file that the workers write. They may have to write it anew, so a stream gets a copy of it at the end.
/// So does a file whose lines the parent reads first, since anybody may replace that.
pub struct Output {
    pub path: PathBuf,
    /// As the user gave it.
    name: PathBuf,
    /// Where the lines go in the end, and the folder of `path`.
    pub copy: Option<(Destination, TempDir)>,
}

impl Output {
    pub fn check(path: &Path, is_read_first: bool) -> Result<Self> {
        let destination = Destination::check(path)?;
        let name = path.to_owned();
        if let Some(path) = destination.path().filter(|_| !is_read_first) {
            return Ok(Self { path: path.into(), name, copy: None });
        }
        let folder = tempfile::tempdir().context("cannot make a temporary folder")?;
        Ok(Self { path: folder.path().join("communities"), name, copy: Some((destination, folder)) })
    }

    /// The one that has the lines in the end, unless they go to a stream.
    pub fn file(&self) -> Option<&Path> {
        self.copy.as_ref().map_or(Some(&self.path), |(destination, _)| destination.path())
    }

    /// What comes from a pipe is known only by its contents.
    pub fn spare(&self, listing: &Listing, is_from_a_pipe: bool, check: Check) -> Result<()> {
        let path = self.file().unwrap_or(&self.name);
        if is_from_a_pipe && path.is_file() {
            ensure!(!listing.entries[0].is_copy_of(path, check), sparing::clash(path, listing.files.name()));
            if self.file().is_some() {
                sparing::check_out_of_pipe(path, listing.files.path())?;
            }
        }
        sparing::check_out(path, listing)
    }

    pub fn finish(self, order: &Order, summary: &Summary, written: &[manifest::Written]) -> Result<()> {
        output::remove_drafts(order, u32::MAX);
        let file = self.file().map(Path::to_owned);
        match self.copy {
            Some((destination, folder)) if written.iter().any(|file| file.part == order.part()) => {
                let (mut lines, first_free) = (File::open(&self.path)?, retired::first_free(&self.path)?);
                drop(folder);
                let draft = destination.draft()?;
                std::io::copy(&mut lines, &mut draft.file())?;
                file.as_ref().map_or(Ok(()), |file| output::replace(file, draft, first_free))
            }
            None if order.charter.settings.parts > 1 => {
                manifest::write(&self.path, &order.run, summary, written)
            }
            _ => Ok(()),
        }?;
        file.iter().for_each(|file| pending::remove(file));
        Ok(())
    }
}
