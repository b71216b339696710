//! The files of a disk as they were at one moment, for a reader beside a node that goes on adding and deleting.

use super::directory::{RedoDirectory, read_at};
use crate::machine;
use farline_protocol::redo::Files;
use rustix::fs::OFlags;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};

/// It keeps each file open, so the room of those that are deleted meanwhile comes free only when it is dropped.
#[derive(Debug)]
pub struct HeldFiles(BTreeMap<String, (File, u64)>);

impl HeldFiles {
    /// Those that are in the `directory` now. A file is whole before the next is made, so only the last can seem torn.
    pub fn of(directory: &mut RedoDirectory) -> io::Result<HeldFiles> {
        machine::allow_many_links();
        let mut files = BTreeMap::new();
        for (name, _) in directory.list()? {
            match directory.open_file(&name, OFlags::RDONLY) {
                Ok((name, file)) => {
                    let length = file.metadata()?.len();
                    files.insert(name, (file, length));
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
            }
        }
        Ok(HeldFiles(files))
    }
}

fn refuse() -> io::Result<()> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Files for HeldFiles {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.iter().map(|(name, (_, length))| (name.clone(), *length)).collect())
    }

    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        read_at(&self.0.get(name).ok_or(ErrorKind::NotFound)?.0, offset, bytes)
    }

    fn create(&mut self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn append(&mut self, _: &str, _: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn rename(&mut self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        refuse()
    }
}
