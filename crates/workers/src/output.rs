//! Writes a file that a user has named, so that a failure leaves an older one as it was.
//!
//! An ordinary file is written as a draft beside it, which takes its name once it is whole and synced.
//! Pipes, devices and files that the caller's shell has opened have no name to take, and are written directly.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use tempfile::{NamedTempFile, TempPath};
use twox_hash::XxHash3_64;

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
        self.draft_with_mode(0o600)
    }

    /// An older file's mode is kept.
    fn draft_with_mode(self, new_mode: u32) -> Result<Draft> {
        match self.0 {
            Place::Stream(file) => Ok(Draft { file, renaming: None }),
            Place::File(path) => {
                let older = path.metadata().ok().map(|older| older.permissions());
                let draft = draft_beside(&path, if older.is_some() { 0o600 } else { new_mode })?;
                if let Some(older) = older {
                    // Some file systems have no modes.
                    let _ = draft.as_file().set_permissions(older);
                }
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
        self.sync()?;
        let Some((draft, path)) = self.renaming else { return Ok(Undecided(None)) };
        let older = path.exists().then(|| keep_beside(&path)).transpose()?;
        let mut notice = draft_beside(&path, self.file.metadata()?.mode())?;
        writeln!(notice, "{}", describe_waiting(older.as_deref(), draft.path()))?;
        notice.as_file().sync_all()?;
        let notice = notice.persist(&path)?;
        sync_folder(&path);
        Ok(Undecided(Some(Waiting { path, older, newer: draft.into_temp_path(), notice })))
    }

    /// Puts what was written in the place of the old contents.
    pub fn publish(self) -> Result<()> {
        let Some((draft, path)) = self.renaming else { return Ok(()) };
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
    let copy = builder.tempfile_in(folder(path))?;
    fs::copy(path, &copy).and_then(|_| copy.as_file().sync_all()).context("cannot keep the older file")?;
    Ok(copy.into_temp_path())
}

/// The file has its name by now, and some file systems cannot sync a folder, so this does not fail.
fn sync_folder(path: &Path) {
    let _ = File::open(folder(path)).and_then(|folder| folder.sync_all());
}

fn find(path: &Path) -> Result<Place> {
    let open = || File::options().append(true).open(path);
    match path.metadata() {
        Ok(found) => {
            if let Some(stream) = standard_stream(&found) {
                return Ok(Place::Stream(stream));
            }
            // This also keeps a read-only file from being replaced.
            let file = open()?;
            if !found.is_file() {
                return Ok(Place::Stream(file));
            }
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    // A loop of links has been refused above. `canonicalize` would refuse a link to a file yet to be made.
    let mut path = std::path::absolute(path)?;
    while let Ok(target) = fs::read_link(&path) {
        // Such as /dev/fd/3, whose owner would not see a new file of the same name.
        if statfs(folder(&path))?.f_type == PROC_SUPER_MAGIC {
            return Ok(Place::Stream(open()?));
        }
        path = folder(&path).join(target);
    }
    ensure!(!path.as_os_str().as_encoded_bytes().ends_with(b"/"), "it is not a file's name");
    draft_beside(&path, 0o600)?;
    Ok(Place::File(path))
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
