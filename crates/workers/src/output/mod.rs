//! Writes a file that a user has named, so that a failure leaves an older one as it was.
//!
//! An ordinary file is written as a draft beside it, which takes its name once it is whole and synced.
//! Pipes, devices and files that the caller's shell has opened have no name to take, and are written directly.

mod access;

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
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

/// A file that holds only a notice, while its old and its new contents wait beside it. A stream has nothing to wait for.
pub struct Undecided(Option<Waiting>);

struct Waiting {
    path: PathBuf,
    older: Option<TempPath>,
    newer: TempPath,
    /// Held open, so that no other file can get its number.
    notice: File,
}

impl Destination {
    /// Call this before long work, so that a bad path does not waste it.
    pub fn check(path: &Path) -> Result<Self> {
        find(path).map(Self).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Puts an empty file beside this one, until the result is dropped. Processes that name one file by
    /// different paths, or from different machines, can find that out with [`is_marked`](Self::is_marked).
    pub fn mark(&self, tag: u64) -> Result<Option<TempPath>> {
        let make = |mark| File::create_new(&mark).and_then(|_| TempPath::try_from_path(mark));
        Ok(self.mark_path(tag).map(make).transpose()?)
    }

    /// Whether some process has marked this file with `tag`.
    pub fn is_marked(&self, tag: u64) -> bool {
        self.mark_path(tag).is_some_and(|mark| mark.exists())
    }

    fn mark_path(&self, tag: u64) -> Option<PathBuf> {
        let Place::File(path) = &self.0 else { return None };
        let hash = XxHash3_64::oneshot_with_seed(tag, path.file_name()?.as_encoded_bytes());
        Some(path.with_file_name(format!(".farline-mark-{hash:016x}")))
    }

    /// Call this only when there is something to write, since a process that is killed leaves its draft behind.
    pub fn draft(self) -> Result<Draft> {
        self.draft_with_mode(0o666)
    }

    /// As [`draft`](Self::draft), but a file that is new can be read only by its owner.
    pub fn private_draft(self) -> Result<Draft> {
        self.draft_with_mode(OWNER_ONLY)
    }

    /// The draft of a file that exists stays private until it replaces that.
    fn draft_with_mode(self, new_mode: u32) -> Result<Draft> {
        match self.0 {
            Place::Stream(file) => Ok(Draft { file, renaming: None }),
            Place::File(path) => {
                let draft = draft_beside(&path, if path.exists() { OWNER_ONLY } else { new_mode })?;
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

    /// For one of several files that are replaced together. It puts a notice in the file's place, so that a process
    /// which dies before the decision leaves nothing there that could be taken for a result of either run.
    pub fn await_decision(self) -> Result<Undecided> {
        let Some((draft, path)) = self.renaming else { return Ok(Undecided(None)) };
        access::copy(&path, &self.file);
        self.file.sync_all()?;
        let older = path.exists().then(|| keep_beside(&path)).transpose()?;
        let mut notice = draft_beside(&path, OWNER_ONLY)?;
        // A later run takes over who may read from the notice.
        access::copy(draft.path(), notice.as_file());
        writeln!(notice, "{}", describe_waiting(older.as_deref(), draft.path()))?;
        notice.as_file().sync_all()?;
        let notice = notice.persist(&path)?;
        sync_folder(&path);
        Ok(Undecided(Some(Waiting { path, older, newer: draft.into_temp_path(), notice })))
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

impl Undecided {
    /// Puts the new contents in place of the notice, or the old ones. If something later has come, that stays.
    pub fn decide(self, is_replaced: bool) -> Result<()> {
        let Some(Waiting { path, older, newer, notice }) = &self.0 else { return Ok(()) };
        let is_overtaken = |found: Metadata| notice.metadata().is_ok_and(|own| !is_same_file(&found, &own));
        if path.metadata().is_ok_and(is_overtaken) {
            ensure!(!is_replaced, "something else has replaced {} meanwhile", path.display());
            return Ok(());
        }
        let decided = match if is_replaced { Some(newer) } else { older.as_ref() } {
            Some(contents) => fs::rename(contents, path),
            None => fs::remove_file(path),
        };
        sync_folder(path);
        decided.with_context(|| self.keep_both())
    }

    /// Leaves the notice, and both contents under their other names. It returns how things stand.
    pub fn keep_both(self) -> String {
        let Some(Waiting { path, older, newer, .. }) = self.0 else {
            return "the stream has the new contents".into();
        };
        let state = describe_waiting(older.as_deref(), &newer);
        older.into_iter().chain([newer]).for_each(|contents| drop(contents.keep()));
        format!("{} holds only this notice: {state}", path.display())
    }
}

fn describe_waiting(older: Option<&Path>, newer: &Path) -> String {
    let older =
        older.map_or("There were no old ones".into(), |it| format!("The old ones are in {}", it.display()));
    format!(
        "This file was being replaced together with others. Its new contents are in {}. {older}. \
         Put here those of the same run as the other files.",
        newer.display()
    )
}

fn keep_beside(path: &Path) -> Result<TempPath> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".farline-older-");
    if let Ok(link) = builder.make_in(folder(path), |name| fs::hard_link(path, name)) {
        return Ok(link.into_temp_path());
    }
    // Some file systems have no hard links.
    let mut copy = builder.tempfile_in(folder(path))?;
    access::copy(path, copy.as_file());
    File::open(path)
        .and_then(|mut older| io::copy(&mut older, &mut copy))
        .and_then(|_| copy.as_file().sync_all())
        .context("cannot keep the older file")?;
    Ok(copy.into_temp_path())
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
    draft_beside(&path, OWNER_ONLY)?;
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
fn standard_stream(wanted: &Metadata) -> Option<File> {
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    let is_wanted = |found: Metadata| is_same_file(&found, wanted);
    streams.into_iter().flatten().map(File::from).find(|stream| stream.metadata().is_ok_and(is_wanted))
}

fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

fn draft_beside(path: &Path, mode: u32) -> Result<NamedTempFile> {
    tempfile::Builder::new()
        .prefix(".farline-draft-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder(path))
        .context("cannot make a draft in its folder")
}

fn folder(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
