//! The configuration store in a directory, for a cluster on one machine.
//!
//! `register/` holds exactly one empty file `head.VERSION.TAG`, which points to `value.VERSION.TAG`. A swap
//! writes a new value file and then renames the head. That rename is the compare-and-swap: it fails if the
//! old name is gone, and no name ever comes back. So nothing is locked, a process may stop or die at any
//! instant, and removing old values cannot let a stale swap succeed.
//!
//! Nothing is synced to disk, since the cluster's memory does not outlive the machine either.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::continuity::Life;
use crate::{DRAFT_PREFIX, Error, Version, is_copy};

const HEAD: &str = "head";
const VALUE: &str = "value";

/// A read fails only when a swap lands during it, so this many in a row mean that the files are damaged.
const LOOKS_MAX: usize = 10_000;

/// One attempt to write a version. The tag tells apart those who race for the same version.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    count: u64,
    tag: u64,
}

impl Entry {
    fn new(count: u64) -> io::Result<Self> {
        let tag = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        Ok(Self { count, tag })
    }

    fn version(self) -> Version {
        Version { count: self.count, mark: Some(self.tag) }
    }

    fn path(self, folder: &Path, kind: &str) -> PathBuf {
        folder.join(format!("{kind}.{}.{}", self.count, self.tag))
    }

    fn parse(file_name: &str, kind: &str) -> Option<Self> {
        let (count, tag) = file_name.strip_prefix(kind)?.strip_prefix('.')?.split_once('.')?;
        Some(Self { count: count.parse().ok()?, tag: tag.parse().ok()? })
    }
}

#[derive(Debug)]
pub(crate) struct Directory {
    cluster: PathBuf,
    folder: PathBuf,
}

impl Directory {
    pub(crate) fn new(cluster: &Path) -> Self {
        Self { cluster: cluster.to_owned(), folder: cluster.join("register") }
    }

    pub(crate) fn read(&self) -> Result<Option<(Version, Vec<u8>)>, Error> {
        let current = self.current().map_err(|cause| self.error(cause))?;
        Ok(current.map(|(head, value)| (head.version(), value)))
    }

    pub(crate) fn swap(&self, expected: Option<Version>, value: &[u8]) -> Result<Option<Version>, Error> {
        match expected {
            None => self.create(value),
            Some(expected) => self.replace(expected, value),
        }
        .map_err(|cause| self.error(cause))
    }

    /// The head keeps its inode and its time of birth through every swap, and a copy of it has others.
    pub(crate) fn life(&self) -> Option<Life> {
        for _ in 0..LOOKS_MAX {
            let (head, _) = self.current().ok()??;
            if let Some(file) = unless_missing(fs::metadata(head.path(&self.folder, HEAD))).ok()? {
                let began = format!("{} {:?}", file.ino(), file.created().ok());
                return Some(Life { part: HEAD.into(), began: Some(began) });
            }
        }
        None
    }

    /// The head and its value. A name that a listing returns was there at some instant of the listing.
    fn current(&self) -> io::Result<Option<(Entry, Vec<u8>)>> {
        if is_copy(&self.cluster) {
            return Err(ErrorKind::NotFound.into());
        }
        for _ in 0..LOOKS_MAX {
            let Some(heads) = unless_missing(self.list(HEAD))? else {
                return fs::metadata(&self.cluster).map(|_| None);
            };
            // A folder that has been emptied is as good as none. Any swap leaves some value in it throughout.
            if heads.is_empty() && fs::read_dir(&self.folder).is_ok_and(|mut files| files.next().is_none()) {
                return Ok(None);
            }
            if let Some(head) = heads.into_iter().max_by_key(|head| head.count)
                && let Some(value) = unless_missing(fs::read(head.path(&self.folder, VALUE)))?
            {
                return Ok(Some((head, value)));
            }
        }
        Err(io::Error::new(
            ErrorKind::InvalidData,
            "the configuration store is damaged: it has no head with a value",
        ))
    }

    /// The first value arrives with the whole folder, whose rename fails if there is one already.
    fn create(&self, value: &[u8]) -> io::Result<Option<Version>> {
        let first = Entry::new(1)?;
        let mut draft = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(&self.cluster)?;
        fs::write(first.path(draft.path(), VALUE), value)?;
        fs::write(first.path(draft.path(), HEAD), [])?;
        match fs::rename(draft.path(), &self.folder) {
            Ok(()) => {
                draft.disable_cleanup(true);
                Ok(Some(first.version()))
            }
            Err(cause) if matches!(cause.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists) => {
                Ok(None)
            }
            Err(cause) => Err(cause),
        }
    }

    fn replace(&self, expected: Version, value: &[u8]) -> io::Result<Option<Version>> {
        let Some((old, _)) = self.current()?.filter(|(head, _)| {
            head.count == expected.count && expected.mark.is_none_or(|mark| mark == head.tag)
        }) else {
            return Ok(None);
        };
        let new = Entry::new(expected.count + 1)?;
        fs::write(new.path(&self.folder, VALUE), value)?;
        // The folder keeps others out. Its owner must be able to read what root has written, whatever root's umask is.
        unless_missing(fs::set_permissions(
            new.path(&self.folder, VALUE),
            fs::Permissions::from_mode(0o644),
        ))?;
        let renamed = fs::rename(old.path(&self.folder, HEAD), new.path(&self.folder, HEAD));
        if unless_missing(renamed)?.is_none() {
            self.remove_value(new);
            return Ok(None);
        }
        // Values up to this version can never be the head again, whoever wrote them and wherever it stopped.
        for entry in self.list(VALUE).unwrap_or_default() {
            if entry.count <= new.count && entry != new {
                self.remove_value(entry);
            }
        }
        Ok(Some(new.version()))
    }

    /// A failure is harmless: the next swap tries again.
    fn remove_value(&self, entry: Entry) {
        let _ = fs::remove_file(entry.path(&self.folder, VALUE));
    }

    fn list(&self, kind: &str) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for file in fs::read_dir(&self.folder)? {
            entries.extend(Entry::parse(&file?.file_name().to_string_lossy(), kind));
        }
        Ok(entries)
    }

    fn error(&self, cause: io::Error) -> Error {
        match cause.kind() {
            ErrorKind::NotFound => Error::NoCluster(self.cluster.clone()),
            _ => Error::file(&self.folder, cause),
        }
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
