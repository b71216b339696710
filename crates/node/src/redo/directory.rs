//! The redo log's files, in a real directory.

use crate::{FolderLock, Medium, reserve};
use anyhow::{Context, Result};
use farline_config::is_planted;
use farline_protocol::redo::{Files, LABEL};
use rustix::fs::{
    Advice, AtFlags, Dir, FileType, Mode, OFlags, Stat, fadvise, fstat, openat, renameat, statat, unlinkat,
};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

/// One disk. It goes by the directory that it has opened, whatever comes to have its path later.
#[derive(Debug)]
pub struct RedoDirectory {
    handle: File,
    pub(super) lock: Option<FolderLock>,
    medium: Medium,
    /// The file that was last made or added to. Its sync must be by the same handle, to be sure of hearing of a failure.
    written: Option<(String, File)>,
    /// How long that file should be.
    written_bytes: u64,
    read: Option<(String, File)>,
}

impl RedoDirectory {
    /// Opens one in order to read it, even while a node is using it.
    pub fn open(path: &Path) -> Result<RedoDirectory> {
        let handle = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        let handle = handle.with_context(|| format!("cannot open {}", path.display()))?.into();
        let medium = Medium::of(&handle)?;
        Ok(RedoDirectory { handle, lock: None, medium, written: None, written_bytes: 0, read: None })
    }

    /// P1: makes one if need be, and keeps every other node out of it until this process ends. The node has done that
    /// already if it is also its `data` directory.
    pub(super) fn take(path: &Path, data: Option<&Path>) -> Result<RedoDirectory> {
        farline_config::make_own_folder(path)?;
        let mut directory = RedoDirectory::open(path)?;
        let identity = |it: std::fs::Metadata| (it.dev(), it.ino());
        if data.and_then(|it| it.metadata().ok()).map(identity)
            != Some(identity(directory.handle.metadata()?))
        {
            directory.lock = Some(FolderLock::take(path)?);
        }
        // Its own name must outlast a power cut too. A parent that cannot be opened is none that was made just now.
        for parent in path.canonicalize()?.ancestors().skip(1) {
            let _ = File::open(parent).and_then(|parent| parent.sync_all());
        }
        Ok(directory)
    }

    pub(super) fn open_file(&self, name: &str, flags: OFlags) -> io::Result<(String, File)> {
        let file =
            openat(&self.handle, name, flags | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::RUSR | Mode::WUSR)?;
        self.require_own(&fstat(&file)?)?;
        Ok((name.to_owned(), file.into()))
    }

    /// The names can be foreseen, so where others may add files, one may be waiting for the records. It counts as not there.
    fn require_own(&self, file: &Stat) -> io::Result<()> {
        if is_planted(file.st_uid, &self.handle.metadata()?) {
            return Err(io::Error::new(ErrorKind::NotFound, "another user has put a file in its place"));
        }
        Ok(())
    }

    fn look_at(&self, name: &str) -> io::Result<Stat> {
        let file = statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW)?;
        self.require_own(&file).map(|()| file)
    }

    fn for_writing(&mut self, name: &str) -> io::Result<&mut File> {
        let kept = self.written.take().filter(|(open, _)| open == name);
        let opened = match kept {
            Some(kept) => kept,
            None => {
                let opened = self.open_file(name, OFlags::WRONLY | OFlags::APPEND)?;
                self.written_bytes = opened.1.metadata()?.len();
                opened
            }
        };
        Ok(&mut self.written.insert(opened).1)
    }

    /// A file keeps its room for as long as it is open.
    fn close(&mut self, name: &str) {
        self.written.take_if(|(open, _)| open == name);
        self.read.take_if(|(open, _)| open == name);
    }
}

impl Files for RedoDirectory {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.handle)? {
            let Ok(name) = entry?.file_name().to_str().map(str::to_owned) else { continue };
            match self.look_at(&name) {
                Ok(stat) if FileType::from_raw_mode(stat.st_mode).is_file() => {
                    files.push((name, stat.st_size as u64))
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(files)
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        (self.written, self.written_bytes) = (None, 0);
        // Somebody may have the old file open, or another name for it.
        self.remove(name)
            .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        self.written =
            Some(self.open_file(name, OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::EXCL)?);
        Ok(())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        // Only a new label lets anything be deleted.
        if !name.starts_with(LABEL) && self.free_bytes().is_some_and(|free| free < bytes.len() as u64) {
            return Err(io::Error::new(
                ErrorKind::StorageFull,
                "it is full, but for a reserve that is left to others",
            ));
        }
        self.for_writing(name)?.write_all(bytes)?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let file = self.for_writing(name)?;
        file.sync_data()?;
        // The tables need the memory, and the log is not read for a day.
        let _only_a_hint = fadvise(&file, 0, None, Advice::DontNeed);
        let found = file.metadata()?;
        if found.nlink() == 0 {
            return Err(io::Error::new(ErrorKind::NotFound, format!("something has deleted {name}")));
        } else if found.len() != self.written_bytes {
            return Err(io::Error::other(format!("something has changed the length of {name}")));
        }
        Ok(())
    }

    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let kept = self.read.take().filter(|(open, _)| open == name && offset > 0);
        let opened = kept.map_or_else(|| self.open_file(name, OFlags::RDONLY), Ok)?;
        read_at(&self.read.insert(opened).1, offset, bytes)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        [from, to].into_iter().for_each(|name| self.close(name));
        Ok(renameat(&self.handle, from, &self.handle, to)?)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.close(name);
        self.look_at(name)?;
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn is_local(&mut self) -> bool {
        self.medium != Medium::Server
    }

    fn free_bytes(&mut self) -> Option<u64> {
        reserve::spare_bytes(&rustix::fs::fstatvfs(&self.handle).ok()?)
            .map(|spare| spare.max(0).unsigned_abs())
    }
}

pub(super) fn read_at(file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
    if offset == 0 {
        // After a failed sync, the cache may have what the disk has not.
        let _only_a_hint = fadvise(file, 0, None, Advice::DontNeed);
    }
    let mut count = 0;
    while count < bytes.len() {
        match file.read_at(&mut bytes[count..], offset + count as u64) {
            Ok(0) => break,
            Ok(more) => count += more,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    #[test]
    fn nothing_is_written_into_a_file_that_somebody_else_has_made() {
        let folder = tempfile::tempdir().unwrap();
        fs::set_permissions(&folder, Permissions::from_mode(0o1777)).unwrap();
        let mut directory = RedoDirectory::take(folder.path(), None).unwrap();
        for (name, owner) in [("0000000002.redo", None), ("0000000003.redo", Some(60002))] {
            let path = folder.path().join(name);
            let waiting = File::create(&path).unwrap();
            // Only root can give a file away.
            let is_planted = chown(&path, owner, None).is_ok() && owner.is_some();
            let written = directory.create(name).and_then(|()| directory.append(name, b"a record"));
            assert_eq!(written.is_err(), is_planted);
            assert_eq!(directory.append(name, b"another").is_err(), is_planted);
            assert_eq!(waiting.metadata().unwrap().len(), 0);
            assert_eq!(directory.list().unwrap().iter().all(|(listed, _)| listed != name), is_planted);
        }
    }
}
