//! A note for the next process at a node's address, which counts only while it is the last that was written.
//!
//! An old copy of a note would look as good as the last. So each note names the length of a *stamp*, an empty file that
//! grows for every note, and the time of its last change. The kernel sets that time, and no copy of a file can keep it.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClusterName;
use crate::secret::draft;

/// Where the nodes at one address leave their notes.
#[derive(Debug)]
pub struct LastWord {
    cluster: ClusterName,
    kind: String,
    /// It stays open, so that it is reached even after its folder has been moved away.
    stamp: File,
    stamp_path: PathBuf,
}

impl LastWord {
    /// It is `None` if no folder can be written, and for a cluster in a directory.
    pub fn at(cluster: ClusterName, address: SocketAddr) -> Option<LastWord> {
        let open = |path: PathBuf| {
            fs::create_dir_all(path.parent()?).ok()?;
            Some((File::options().append(true).create(true).mode(0o600).open(&path).ok()?, path))
        };
        let paths = cluster.addresses_paths(&format!("stamp-at-{address}"));
        let (stamp, stamp_path) = paths.into_iter().find_map(open)?;
        Some(LastWord { cluster, kind: format!("map-at-{address}"), stamp, stamp_path })
    }

    /// The note that is there, and whether it is known to be the last.
    pub fn read<T: DeserializeOwned>(&self) -> Option<(T, bool)> {
        let lines = self.cluster.recall(&self.kind, self.cluster.name_on_links());
        let [imprint, note] = &lines[..] else { return None };
        Some((serde_json::from_str(note).ok()?, self.imprint().is_ok_and(|it| it == *imprint)))
    }

    /// No note so far counts as the last any more. This does not wait for the disk.
    pub fn void(&self) -> io::Result<()> {
        let grown = self.stamp.metadata().and_then(|it| self.stamp.set_len(it.len() + 1));
        grown.inspect_err(|_| _ = fs::remove_file(&self.stamp_path))
    }

    /// Replaces the note, through a power cut too. Any [`void`](Self::void) after `latest` was called holds for it.
    pub fn write<T: Serialize>(&self, latest: impl FnOnce() -> T) -> io::Result<()> {
        self.void()?;
        let lines = [self.imprint()?, serde_json::to_string(&latest())?];
        // The next node in this boot should find it however slow the disk is. A torn note is no worse than none.
        let write = |path: &Path, text: &_| {
            let note = draft(path.parent()?, text).ok()?.persist(path).ok()?;
            note.sync_all().and(File::open(path.parent()?)).ok()?.sync_all().ok()
        };
        self.cluster.remember(&self.kind, self.cluster.name_on_links(), &lines, write);
        self.stamp.sync_all()
    }

    fn imprint(&self) -> io::Result<String> {
        self.stamp.metadata().map(|it| format!("{} {}.{:09}", it.len(), it.ctime(), it.ctime_nsec()))
    }
}
