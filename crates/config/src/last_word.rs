//! A note for the next process at a node's address, which counts only while it is the last that was written.
//!
//! An old copy of a note would look as good as the last. So each note names the length of a *stamp*, an empty file that
//! grows for every note, and the time of its last change. The kernel sets that time, and no copy of a file can keep it.
//!
//! A disk may hang, so a node voids its note by a *veto*: a file in memory, which stays until the stamp has grown.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::OFlags;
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
    veto_path: PathBuf,
    /// How many there have been. Nobody waits for the disk with this lock.
    vetoes: Mutex<u64>,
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
        let veto_path = stamp.metadata().map(|it| format!("/dev/shm/farline-veto-{}-{}", it.dev(), it.ino()));
        let (kind, veto_path) = (format!("map-at-{address}"), veto_path.ok()?.into());
        Some(LastWord { cluster, kind, stamp, stamp_path, veto_path, vetoes: Mutex::default() })
    }

    /// The note that is there, and whether it is known to be the last.
    pub fn read<T: DeserializeOwned>(&self) -> Option<(T, bool)> {
        let lines = self.cluster.recall(&self.kind, self.cluster.name_on_links());
        let [imprint, note] = &lines[..] else { return None };
        let is_last = self.imprint().is_ok_and(|it| it == *imprint) && !self.veto_path.exists();
        Some((serde_json::from_str(note).ok()?, is_last))
    }

    /// No note so far counts as the last any more. Only where there can be no veto does this touch the disk.
    pub fn void(&self) -> io::Result<()> {
        let mut options = File::options();
        options.append(true).create(true).mode(0o600);
        options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32);
        let mut vetoes = self.vetoes();
        let veto = options.open(&self.veto_path).and_then(|it| it.metadata());
        *vetoes += 1;
        drop(vetoes);
        // Another user could take theirs away.
        if veto.is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw()) {
            Ok(())
        } else {
            self.grow_stamp()
        }
    }

    fn vetoes(&self) -> MutexGuard<'_, u64> {
        self.vetoes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn grow_stamp(&self) -> io::Result<()> {
        let grown = self.stamp.metadata().and_then(|it| self.stamp.set_len(it.len() + 1));
        grown.inspect_err(|_| _ = fs::remove_file(&self.stamp_path))
    }

    /// Replaces the note, through a power cut too. Any [`void`](Self::void) after `latest` was called holds for it.
    pub fn write<T: Serialize>(&self, latest: impl FnOnce() -> T) -> io::Result<()> {
        let earlier = *self.vetoes();
        self.grow_stamp()?;
        let vetoes = self.vetoes();
        if *vetoes == earlier {
            let _there_may_be_none = fs::remove_file(&self.veto_path);
        }
        drop(vetoes);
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

#[cfg(test)]
mod tests {
    use super::*;

    const IN_CHILD: &str = "FARLINE_TEST_OWN_HOME";

    #[test]
    fn a_note_is_voided_without_its_disk_and_the_next_counts_again() {
        if std::env::var_os(IN_CHILD).is_none() {
            let (home, mut child) =
                (tempfile::tempdir().unwrap(), std::process::Command::new(std::env::current_exe().unwrap()));
            child
                .arg(std::thread::current().name().unwrap())
                .env_clear()
                .env(IN_CHILD, "")
                .env("HOME", home.path());
            let output = child.output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let open =
            || LastWord::at("etcd://127.0.0.1:1/lab".parse().unwrap(), ([127, 0, 0, 1], 7).into()).unwrap();
        let place = open();
        place.write(|| 1).unwrap();
        let before = place.imprint().unwrap();
        place.void().unwrap();
        assert_eq!((place.imprint().unwrap(), open().read()), (before, Some((1, false))));
        place.write(|| place.void().map(|()| 2).unwrap()).unwrap();
        assert_eq!(open().read(), Some((2, false)));
        place.write(|| 3).unwrap();
        assert_eq!(open().read(), Some((3, true)));
    }
}
