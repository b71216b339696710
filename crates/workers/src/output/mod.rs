//! Writes a file that a user has named, so that a failure leaves an older one as it was.
//!
//! An ordinary file is written as a draft beside it, which takes its name once it is whole and synced.
//! Pipes, devices and files that the caller's shell has opened have no name to take, and are written directly.

mod access;

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};
use twox_hash::XxHash3_64;

use access::OWNER_ONLY;

/// As many as Linux follows.
const LINKS_MAX: usize = 40;
const DRAFT_PREFIX: &str = ".farline-draft-";

/// A place that was found to be writable, and has not been changed.
pub struct Destination(Place);

enum Place {
    /// With symbolic links followed, so that they stay links.
    File(PathBuf),
    Stream(File),
}

/// New contents. Dropping this discards them, unless they went to a stream.
pub struct Draft {
    file: File,
    renaming: Option<(NamedTempFile, PathBuf)>,
}

impl Destination {
    /// Call this before long work, so that a bad path does not waste it.
    pub fn check(path: &Path) -> Result<Self> {
        find(path).map(Self).with_context(|| format!("cannot write {}", path.display()))
    }

    /// The file's absolute path, with links followed, unless it is a stream.
    pub fn path(&self) -> Option<&Path> {
        if let Place::File(path) = &self.0 { Some(path) } else { None }
    }

    /// Puts an empty file beside this one, until the result is dropped. Processes that name one file by
    /// different paths, or from different machines, can find that out with [`is_marked`].
    pub fn mark(&self, tag: u64) -> Result<Option<TempPath>> {
        let make = |mark| File::create_new(&mark).and_then(|_| TempPath::try_from_path(mark));
        Ok(self.path().and_then(|path| mark_path(path, tag)).map(make).transpose()?)
    }

    /// Call this only when there is something to write, since a process that is killed leaves its draft behind.
    pub fn draft(self) -> Result<Draft> {
        self.draft_with_mode(DRAFT_PREFIX, 0o666)
    }

    /// As [`draft`](Self::draft), under a name by which [`remove_shared_drafts`] finds it if this process is killed.
    pub fn shared_draft(self, series: &str, number: u32) -> Result<Draft> {
        self.draft_with_mode(&shared_prefix(series, number), 0o666)
    }

    /// As [`draft`](Self::draft), but a file that is new can be read only by its owner.
    pub fn private_draft(self) -> Result<Draft> {
        self.draft_with_mode(DRAFT_PREFIX, OWNER_ONLY)
    }

    /// The draft of a file that exists stays private until it replaces that.
    fn draft_with_mode(self, prefix: &str, new_mode: u32) -> Result<Draft> {
        match self.0 {
            Place::Stream(file) => Ok(Draft { file, renaming: None }),
            Place::File(path) => {
                let draft = draft_beside(&path, prefix, if path.exists() { OWNER_ONLY } else { new_mode })?;
                Ok(Draft { file: draft.as_file().try_clone()?, renaming: Some((draft, path)) })
            }
        }
    }
}

impl Draft {
    /// Where to write.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Finds out now whether the disk takes what was written.
    pub fn sync(&self) -> Result<()> {
        Ok(self.renaming.as_ref().map_or(Ok(()), |_| self.file.sync_all())?)
    }

    /// Lets in those who may read another file, if this one is new.
    pub fn copy_access_of(&self, other: &Path) {
        access::copy(other, &self.file);
    }

    /// Where other processes can add to it, unless it is a stream.
    pub fn path(&self) -> Option<&Path> {
        self.renaming.as_ref().map(|(draft, _)| draft.path())
    }

    /// Puts what was written in the place of the old contents.
    pub fn publish(self) -> Result<()> {
        let Some((draft, path)) = self.renaming else { return Ok(()) };
        access::copy(&path, &self.file);
        self.file.sync_all()?;
        draft.persist(&path)?;
        sync_folder(&path);
        Ok(())
    }
}

/// Whether some process has [marked](Destination::mark) this file with `tag`. The path's last name must be no link.
pub fn is_marked(path: &Path, tag: u64) -> bool {
    mark_path(path, tag).is_some_and(|mark| mark.exists())
}

fn mark_path(path: &Path, tag: u64) -> Option<PathBuf> {
    let hash = XxHash3_64::oneshot_with_seed(tag, path.file_name()?.as_encoded_bytes());
    Some(path.with_file_name(format!(".farline-mark-{hash:016x}")))
}

/// Removes the [shared drafts](Destination::shared_draft) of a series whose numbers are below this one, from beside `path`.
pub fn remove_shared_drafts(path: &Path, series: &str, number: u32) {
    let due = shared_prefix(series, 0)..shared_prefix(series, number);
    for entry in folder(path).read_dir().into_iter().flatten().flatten() {
        if entry.file_name().into_string().is_ok_and(|name| due.contains(&name)) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

fn shared_prefix(series: &str, number: u32) -> String {
    format!("{DRAFT_PREFIX}{series}-{number:010}-")
}

/// The file has its name by now, and some file systems cannot sync a folder, so this does not fail.
fn sync_folder(path: &Path) {
    let _ = File::open(folder(path)).and_then(|folder| folder.sync_all());
}

fn find(path: &Path) -> Result<Place> {
    let (path, found) = follow_links(path)?;
    if let Some(found) = found {
        if let Some(stream) = standard_stream(&path.metadata()?) {
            return Ok(Place::Stream(stream));
        }
        // This also keeps a read-only file from being replaced.
        let file = File::options().append(true).open(&path)?;
        if !found.is_file() {
            return Ok(Place::Stream(file));
        }
    }
    ensure!(!path.as_os_str().as_encoded_bytes().ends_with(b"/"), "it is not a file's name");
    draft_beside(&path, DRAFT_PREFIX, OWNER_ONLY)?;
    Ok(Place::File(path))
}

/// Where `path` leads, and what is there. `canonicalize` would refuse a link to a file yet to be made.
fn follow_links(path: &Path) -> Result<(PathBuf, Option<Metadata>)> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..=LINKS_MAX {
        let found = match path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok((path, None)),
            found => found?,
        };
        access::refuse_planted(&found, folder(&path))?;
        // A link such as /dev/fd/3 is kept, since its owner would not see a new file of the same name.
        if !found.is_symlink() || statfs(folder(&path))?.f_type == PROC_SUPER_MAGIC {
            return Ok((path, Some(found)));
        }
        path = folder(&path).join(fs::read_link(&path)?);
    }
    Err(io::Error::from(Errno::LOOP).into())
}

/// Standard output or error, if that is this file. Opened anew, it would be overwritten by what is printed later.
pub fn standard_stream(wanted: &Metadata) -> Option<File> {
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    let is_wanted = |found: Metadata| is_same_file(&found, wanted);
    streams.into_iter().flatten().map(File::from).find(|stream| stream.metadata().is_ok_and(is_wanted))
}

/// Whether two names or handles on this machine lead to one file.
pub fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

fn draft_beside(path: &Path, prefix: &str, mode: u32) -> Result<NamedTempFile> {
    tempfile::Builder::new()
        .prefix(prefix)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder(path))
        .context("cannot make a draft in its folder")
}

fn folder(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
