//! P1: keeps a second node out of a folder.
//!
//! The folder itself is locked, which needs no room and outlasts the deletion of its files. But a file server hears only of
//! locks on files, so there a file is locked too.

use crate::medium::Medium;
use crate::predecessor;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};
use std::fs::File;
use std::io;
use std::path::Path;

const LOCK: &str = "farline.lock";

/// It holds until this is dropped, or the process ends.
#[derive(Debug)]
pub struct FolderLock {
    folder: File,
    file: Option<File>,
}

impl FolderLock {
    /// Waits for a holder that is ending.
    pub fn take(path: &Path) -> anyhow::Result<FolderLock> {
        predecessor::outwait(path.display(), || FolderLock::try_take(path)).map_err(|error| {
            let is_held = error.kind() == io::ErrorKind::WouldBlock;
            anyhow::Error::new(error).context(if is_held {
                "another node is using it"
            } else {
                "it cannot be locked"
            })
        })
    }

    /// Fails with `WouldBlock` if the folder has a holder.
    pub fn try_take(path: &Path) -> io::Result<FolderLock> {
        FolderLock::try_take_on(Medium::at(path)?, File::open(path)?)
    }

    fn try_take_on(medium: Medium, folder: File) -> io::Result<FolderLock> {
        folder.try_lock()?;
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let open = || openat(&folder, LOCK, flags, Mode::RUSR | Mode::WUSR).map(File::from);
        let file = (medium == Medium::Server).then(open).transpose()?;
        file.iter().try_for_each(File::try_lock)?;
        Ok(FolderLock { folder, file })
    }

    /// Leaves nothing of it in a folder that is about to be removed.
    pub fn remove(self) {
        if self.file.is_some() {
            let _then_the_folder_stays = unlinkat(&self.folder, LOCK, AtFlags::empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each machine sees a folder of its own, with the same files.
    #[test]
    fn a_folder_on_a_file_server_is_refused_to_another_machine_until_its_holder_lets_go() {
        let [here, there] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let take = |view: &Path| FolderLock::try_take_on(Medium::Server, File::open(view).unwrap());
        let holder = take(here.path()).unwrap();
        for entry in std::fs::read_dir(&here).unwrap().map(Result::unwrap) {
            std::fs::hard_link(entry.path(), there.path().join(entry.file_name())).unwrap();
        }
        assert_eq!(take(there.path()).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(holder);
        take(there.path()).unwrap().remove();
        assert_eq!(std::fs::read_dir(&there).unwrap().count(), 0);
    }
}
