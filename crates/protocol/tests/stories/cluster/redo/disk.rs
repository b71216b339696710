//! Files in memory, which know how much of them has been synced, and fail when a story says so.

use farline_protocol::redo::Files;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub files: BTreeMap<String, Vec<u8>>,
    synced_bytes: BTreeMap<String, usize>,
    synced_names: BTreeSet<String>,
    /// The log's files can grow no more. One that is added to takes half of the bytes.
    pub is_full: bool,
    /// No file can be made.
    pub is_read_only: bool,
    /// The next sync of one of those fails, and what it was to sync turns to zeros.
    pub fails_a_sync: bool,
    /// What the log's files may take in all.
    pub room_bytes: Option<usize>,
    pub is_on_a_server: bool,
    /// The file and the offset of one that cannot be read.
    pub bad_byte: Option<(String, u64)>,
    pub read_bytes: usize,
}

pub fn is_log(name: &str) -> bool {
    name.ends_with(".redo")
}

impl Disk {
    pub fn after_power_cut(&self) -> Disk {
        let mut disk = self.clone();
        disk.files.retain(|name, bytes| {
            bytes.truncate(self.synced_bytes.get(name).copied().unwrap_or(0));
            self.synced_names.contains(name)
        });
        disk
    }

    /// The names of the log's files, oldest first.
    pub fn log_files(&self) -> Vec<String> {
        self.files.keys().filter(|name| is_log(name)).cloned().collect()
    }

    pub fn log_bytes(&self) -> usize {
        self.log_files().iter().map(|name| self.files[name].len()).sum()
    }

    pub fn file(&mut self, name: &str) -> io::Result<&mut Vec<u8>> {
        self.files.get_mut(name).ok_or(ErrorKind::NotFound.into())
    }
}

impl Files for Disk {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        if self.is_read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        assert!(!(is_log(name) && self.files.contains_key(name)), "{name} is written over");
        self.files.insert(name.into(), Vec::new());
        self.synced_bytes.remove(name);
        Ok(())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let has_no_room = self.room_bytes.is_some_and(|room| self.log_bytes() + bytes.len() > room);
        if (self.is_full || has_no_room) && is_log(name) {
            self.file(name)?.extend(&bytes[..bytes.len() / 2]);
            return Err(ErrorKind::StorageFull.into());
        }
        self.file(name).map(|file| file.extend(bytes))
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let length = self.file(name)?.len();
        let before = self.synced_bytes.insert(name.into(), length).unwrap_or(0);
        if is_log(name) && std::mem::take(&mut self.fails_a_sync) {
            self.file(name)?[before..].fill(0);
            return Err(io::Error::other("the device has failed"));
        }
        Ok(())
    }

    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let span = offset..offset + bytes.len() as u64;
        if self.bad_byte.as_ref().is_some_and(|(file, at)| file == name && span.contains(at)) {
            return Err(io::Error::other("the sector is bad"));
        }
        io::Read::read(&mut self.file(name)?.get(offset as usize..).unwrap_or_default(), bytes)
            .inspect(|count| self.read_bytes += count)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.files.remove(from).ok_or(ErrorKind::NotFound)?;
        let synced_bytes = self.synced_bytes.remove(from).unwrap_or(0);
        self.synced_bytes.insert(to.into(), synced_bytes);
        self.files.insert(to.into(), bytes);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.files.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn is_local(&mut self) -> bool {
        !self.is_on_a_server
    }

    fn free_bytes(&mut self) -> Option<u64> {
        self.room_bytes.map(|room| room.saturating_sub(self.log_bytes()) as u64)
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.synced_names = self.files.keys().cloned().collect();
        Ok(())
    }
}
