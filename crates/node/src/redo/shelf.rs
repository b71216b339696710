//! What can be done with a redo log that no node uses: it is looked at, removed, or set aside within its own folder.
//!
//! That folder may be a disk of its own, so nowhere else is sure to take the files without a copy.

use super::RedoDirectory;
use anyhow::{Context, Result, ensure};
use farline_protocol::model::reach::CATALOG;
use farline_protocol::redo::{self, Files, LABEL, Label};
use std::path::{Path, PathBuf};

/// A larger log is taken to have tables, since reading it would be slow.
const READ_BYTES_MAX: u64 = 256 << 20;

/// It keeps nodes out of its folder.
pub struct UnusedLog {
    path: PathBuf,
    directory: RedoDirectory,
}

fn is_log(name: &str) -> bool {
    name.ends_with(".redo")
}

impl UnusedLog {
    /// The one in this folder, if there is such a folder.
    pub fn take(path: &Path) -> Result<Option<UnusedLog>> {
        let take = || Ok(UnusedLog { path: path.to_owned(), directory: RedoDirectory::take(path, None)? });
        let taken: Result<_> = path.is_dir().then(take).transpose();
        taken.with_context(|| format!("a node is using {}, or it cannot be opened", path.display()))
    }

    /// The label's come first. Other files are not the log's.
    fn names(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::from_iter(self.directory.list()?.into_iter().map(|(name, _)| name));
        names.retain(|name| is_log(name) || name.split('.').next() == Some(LABEL));
        names.sort_by_key(|name| is_log(name));
        Ok(names)
    }

    /// Whether it has nothing but a label.
    pub fn is_blank(&mut self) -> Result<bool> {
        Ok(!self.names()?.iter().any(|name| is_log(name)))
    }

    /// Its label, if that can be read.
    pub fn label(&mut self) -> Option<Label> {
        Label::read(&mut self.directory).ok()
    }

    /// The cluster whose receipt it has.
    pub fn cluster(&mut self) -> Option<u64> {
        Some(self.label()?.receipt?.made_in().cluster)
    }

    /// Whether there were tables when it ended. In any doubt, there were.
    pub fn may_have_tables(&mut self) -> bool {
        let is_small = |files: Vec<(String, u64)>| files.iter().map(|it| it.1).sum::<u64>() <= READ_BYTES_MAX;
        if !self.directory.list().is_ok_and(is_small) {
            return true;
        }
        let Ok(survey) = redo::survey(&mut self.directory) else { return true };
        let has_tables = |origin| {
            let last = survey.reaches(origin).into_iter().rfind(|it| it.shard == CATALOG);
            let catalog = last.and_then(|it| redo::replay_catalog(&survey, (origin, it.last)).ok());
            catalog.is_none_or(|it| !it.tables.is_empty())
        };
        !survey.damage().is_empty() || survey.origins().into_iter().any(has_tables)
    }

    /// The label goes first. Without it, what a removal that is cut short leaves is no cluster's.
    pub fn remove(mut self) -> Result<()> {
        self.names()?.iter().try_for_each(|name| self.directory.remove(name))?;
        self.close();
        Ok(())
    }

    /// Moves its files to a folder on the same disk, which must have no other log. This can be done again if it is cut short.
    pub fn move_to(mut self, folder: &Path) -> Result<()> {
        let mut target = RedoDirectory::take(folder, None)?;
        let names = self.names()?;
        let is_taken = names.iter().any(|name| folder.join(name).exists());
        ensure!(!is_taken, "{} has another redo log", folder.display());
        for name in names.iter().rev() {
            std::fs::rename(self.path.join(name), folder.join(name))
                .with_context(|| format!("cannot move {name} to {}", folder.display()))?;
        }
        target.sync_directory().and(self.directory.sync_directory())?;
        self.close();
        Ok(())
    }

    fn close(self) {
        self.directory.lock.into_iter().for_each(crate::FolderLock::remove);
        let _it_may_have_other_files = std::fs::remove_dir(self.path);
    }
}
