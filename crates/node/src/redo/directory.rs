//! The redo log's files, in a real directory.

use crate::{predecessor, reserve};
use anyhow::{Context, Result};
use farline_protocol::redo::{Files, LABEL};
use rustix::fs::{Advice, AtFlags, Dir, FileType, Mode, OFlags, fadvise, openat, renameat, statat, unlinkat};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

/// One disk. It goes by the directory that it has opened, whatever comes to have its path later.
#[derive(Debug)]
pub struct RedoDirectory {
    handle: File,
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
        Ok(RedoDirectory { handle, written: None, written_bytes: 0, read: None })
    }

    /// P1: makes one if need be, and keeps every other node out of it until this process ends. The node has done that
    /// already if it is also its `data` directory.
    pub(super) fn take(path: &Path, data: Option<&Path>) -> Result<RedoDirectory> {
        farline_config::make_own_folder(path)?;
        let directory = RedoDirectory::open(path)?;
        let identity = |it: std::fs::Metadata| (it.dev(), it.ino());
        if data.and_then(|it| it.metadata().ok()).map(identity)
            != Some(identity(directory.handle.metadata()?))
        {
            predecessor::outwait(path.display(), || Ok(directory.handle.try_lock()?))
                .context("another node is using it")?;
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
        Ok((name.to_owned(), file.into()))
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
            match statat(&self.handle, &name, AtFlags::SYMLINK_NOFOLLOW) {
                Ok(stat) if FileType::from_raw_mode(stat.st_mode).is_file() => {
                    files.push((name, stat.st_size as u64))
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(files)
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        self.close(name);
        (self.written, self.written_bytes) = (None, 0);
        self.written =
            Some(self.open_file(name, OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::TRUNC)?);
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
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.handle.sync_all()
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
