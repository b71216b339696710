//! A node's data directory, which has a folder `checkpoint-STATE` for each checkpoint.
//!
//! A folder is marked as confirmed only when every shard is synced, and the mark says on how many machines. A
//! confirmed one is removed only when a later one is marked on as many. So a crash at any point leaves one that is
//! good. The latest few are kept. The exception is a folder that was marked too late to count,
//! or not at all. Only the other nodes' folders show whether it is needed, so the next checkpoint's client decides.

use super::format::{CONFIRMED, DRAFT, MANIFEST, Manifest, RECORDS, WITHHELD};
use super::mark::Mark;
use super::marked::{self, MarkedCheckpoints};
use super::reservations::Reservations;
use super::{restored, sequel};
use crate::FolderLock;
use crate::whereabouts::{Place, Whereabouts};
use anyhow::{Context, Result, anyhow, ensure};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::{JobId, NodeId};
use farline_protocol::model::job::{Folder, JobResult, Present, Retention, Saved, StateId};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Instant, UNIX_EPOCH};

const PREFIX: &str = "checkpoint-";
/// A file system may round the time of a file down by so much.
const FILE_TIME_GRAIN_MS: u64 = 2000;

pub struct DataDirectory {
    place: Place,
    /// Locked against other nodes. The mutex keeps a folder from being removed while it is marked.
    handle: Mutex<FolderLock>,
    /// For the node's thread, which must not wait for the disk.
    newest: Mutex<Option<(StateId, u64)>>,
    /// Nobody waits for the disk with these locks either.
    marked: Mutex<MarkedCheckpoints>,
    reservations: Mutex<Reservations>,
    copying: Mutex<()>,
}

/// For writing a file that only its owner can read. The data directory may be open to others, and a
/// file may be copied out of its folder.
pub fn private() -> OpenOptions {
    let mut options = File::options();
    options.write(true).mode(0o600);
    options
}

/// Makes the names in a folder last.
pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

impl DataDirectory {
    pub fn open(path: &Path, cluster: &Whereabouts) -> Result<DataDirectory> {
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let handle = FolderLock::take(path)?;
            let newest = confirmed_checkpoints(path).ok().and_then(Iterator::max);
            let newest = Mutex::new(newest.map(|it| (it, time_of(it, &path.join(format!("{PREFIX}{it}"))))));
            anyhow::Ok(DataDirectory {
                place: Place::of(path, cluster)?,
                handle: Mutex::new(handle),
                newest,
                marked: Mutex::new(MarkedCheckpoints::read(path)?),
                reservations: Mutex::default(),
                copying: Mutex::default(),
            })
        };
        open().with_context(|| format!("cannot use {} as the data directory", path.display()))
    }

    fn lock(&self) -> MutexGuard<'_, FolderLock> {
        self.handle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// With [when it was taken](Folder::unix_milliseconds).
    pub fn newest(&self) -> MutexGuard<'_, Option<(StateId, u64)>> {
        self.newest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn marked(&self) -> MutexGuard<'_, MarkedCheckpoints> {
        self.marked.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn reservations(&self) -> MutexGuard<'_, Reservations> {
        self.reservations.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// One job at a time may add to the folders.
    pub fn take_turn_to_copy(&self) -> Option<MutexGuard<'_, ()>> {
        self.copying.try_lock().ok()
    }

    pub fn is_there(&self) -> Result<bool> {
        is_directory(&self.place.path())
    }

    pub fn folder(&self, state: StateId) -> PathBuf {
        self.place.path().join(format!("{PREFIX}{state}"))
    }

    /// Makes the folder of a new checkpoint, in the room of any that were never finished.
    pub fn begin(&self, state: StateId) -> Result<PathBuf> {
        // The folder of a copy is unfinished too, for as long as that is under way.
        if let Some(_turn) = self.take_turn_to_copy() {
            self.remove(|_, folder| is_unfinished(folder))?;
        }
        self.make_folder(state)
    }

    pub fn make_folder(&self, state: StateId) -> Result<PathBuf> {
        // No restore could be told of it otherwise.
        real_path(&self.place.path())?;
        let folder = self.folder(state);
        DirBuilder::new()
            .mode(0o700)
            .create(&folder)
            .and_then(|()| sync(&self.place.path()))
            .with_context(|| format!("cannot make {}", folder.display()))?;
        // The data directory may be new itself. What is above it need not be ours to open.
        self.place.path().ancestors().skip(1).for_each(|above| _ = sync(above));
        Ok(folder)
    }

    pub fn discard(&self, state: StateId) -> Result<()> {
        self.remove(|other, folder| other == state && !is_confirmed(folder))
    }

    pub fn discard_even_if_confirmed(&self, state: StateId) -> Result<()> {
        self.remove(|other, _| other == state)?;
        ensure!(
            !is_directory(&self.folder(state))?,
            "checkpoint {state} is being restored, so it cannot make room"
        );
        Ok(())
    }

    /// From now on the folder is marked only if it is already.
    pub fn withhold(&self, state: StateId) -> Result<()> {
        let (_lock, folder) = (self.lock(), self.folder(state));
        if !is_directory(&folder)? || folder.join(CONFIRMED).try_exists()? {
            return Ok(());
        }
        // A further name for the records needs no room, and the disk may be full.
        fs::hard_link(folder.join(RECORDS), folder.join(WITHHELD))
            .or_else(|_| private().create(true).open(folder.join(WITHHELD)).map(drop))
            .with_context(|| format!("cannot write in {}", folder.display()))
    }

    pub fn confirm(&self, state: StateId, mark: &Mark) -> Result<()> {
        let (_lock, folder) = (self.lock(), self.folder(state));
        Manifest::read(&folder)?;
        ensure!(!has(&folder, WITHHELD), "another checkpoint has begun, and needs the room of this one");
        // A crash must leave no empty mark. One that is there already is written in place, which needs no room.
        let (name, draft) =
            (folder.join(CONFIRMED), folder.join(if is_confirmed(&folder) { CONFIRMED } else { DRAFT }));
        private()
            .create(true)
            .open(&draft)
            .and_then(|mut file| file.write_all(mark.encode().as_bytes()).and_then(|()| file.sync_all()))
            .and_then(|()| fs::rename(&draft, name))
            .and_then(|()| sync(&folder))
            .with_context(|| format!("cannot mark {}", folder.display()))?;
        let marked = marked::describe(state, &folder);
        self.marked().insert(marked);
        let (taken, mut newest) = (time_of(state, &folder), self.newest());
        *newest = newest.max(Some((state, taken)));
        Ok(())
    }

    /// Removes only what `state` descends from. A cluster that was bootstrapped anew and never restored must
    /// not cost its predecessor's last checkpoint, nor a forced restore that of what it gave up.
    pub fn supersede(
        &self,
        state: StateId,
        copies: usize,
        uncounted: &[NodeId],
        Retention { keep, confirmed, spared, lineage }: &Retention,
    ) -> Result<()> {
        let folder = self.folder(state);
        ensure!(is_confirmed(&folder), "{} is not confirmed", folder.display());
        let restored_from = Manifest::read(&folder)?.restored_from;
        let origins = state.origins(restored_from, lineage);
        let earlier_origins = Vec::from_iter(origins.iter().copied().filter(|&it| Some(it) != restored_from));
        // Some nodes may have dropped out since it was marked.
        let marked @ Mark { is_scheduled, last_change, .. } = Mark::read(state, &folder);
        let mark = Mark { copies, is_scheduled, last_change, uncounted: uncounted.to_vec(), earlier_origins };
        if mark != marked {
            self.confirm(state, &mark)?;
        }
        let mut kept = Present { state, restored_from }.ancestors(confirmed, lineage);
        kept.truncate(keep.saturating_sub(1));
        kept.extend(spared);
        let removed = self.remove(|other, folder| {
            // A checkpoint that went on without this folder's mark is short of a copy.
            let its_copies = if is_confirmed(folder) { Mark::read(other, folder).copies } else { COPIES - 1 };
            state.has_come_of(other, &origins)
                && (confirmed.contains(&other) || !(is_scheduled || is_confirmed(folder)))
                && its_copies <= copies
                && !kept.contains(&other)
        });
        let is_displaced = |other| Present { state, restored_from }.has_displaced(other, lineage);
        removed.and(self.note_sequel(Saved::Checkpoint(state), is_displaced))
    }

    /// Notes what has been `saved` in each folder that `is_displaced` by it.
    pub fn note_sequel(&self, saved: Saved, is_displaced: impl Fn(StateId) -> bool) -> Result<()> {
        let _lock = self.lock();
        let mut earlier = folders(&self.place.path())?;
        earlier.retain(|(state, _)| is_displaced(*state));
        earlier.iter().try_for_each(|(_, folder)| sequel::note(folder, saved))
    }

    /// Notes a restore in every folder. One note is enough, so a disk without room for it holds no restore up.
    pub fn note_restore(&self, present: Present) {
        let _lock = self.lock();
        let note = |(_, folder): &(_, PathBuf)| restored::note(folder, present);
        if let Err(error) = folders(&self.place.path()).and_then(|all| all.iter().try_for_each(note)) {
            tracing::warn!("the restore has not been noted: {error:#}");
        }
    }

    /// What its disk has beyond the reserve, if that says.
    pub fn free_bytes(&self) -> Option<i64> {
        crate::reserve::spare_bytes(&rustix::fs::statvfs(self.place.path()).ok()?)
    }

    fn remove(&self, goes: impl Fn(StateId, &Path) -> bool) -> Result<()> {
        let _lock = self.lock();
        for (state, folder) in
            folders(&self.place.path())?.into_iter().filter(|(state, folder)| goes(*state, folder))
        {
            if !self.reservations().begin_removal(state, Instant::now()) {
                continue;
            }
            // The mark goes first, so that half a folder is not taken for a damaged checkpoint.
            let unmarked =
                if is_confirmed(&folder) { fs::remove_file(folder.join(CONFIRMED)) } else { Ok(()) };
            let removed = unmarked.and_then(|()| {
                self.marked().remove(state);
                fs::remove_dir_all(&folder)
            });
            self.reservations().end_removal();
            removed.with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        Ok(())
    }
}

/// A name ranks after all earlier ones, so one wrong clock dates all that follow it in the future.
fn time_of(state: StateId, folder: &Path) -> u64 {
    let written = fs::metadata(folder.join(MANIFEST)).and_then(|it| it.modified()).ok();
    let written = written.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).map(|it| it.as_millis() as u64);
    written.filter(|it| it + FILE_TIME_GRAIN_MS < state.unix_milliseconds).unwrap_or(state.unix_milliseconds)
}

/// In doubt it has, since only what lacks a file is removed lightly.
fn has(folder: &Path, file: &str) -> bool {
    !fs::symlink_metadata(folder.join(file)).is_err_and(|cause| cause.kind() == ErrorKind::NotFound)
}

/// Whether it has no records that anybody could use. So it is with one that is missing.
pub fn is_unfinished(folder: &Path) -> bool {
    !is_confirmed(folder) && !has(folder, MANIFEST)
}

pub fn is_confirmed(folder: &Path) -> bool {
    has(folder, CONFIRMED)
}

/// Fails if it cannot be told what is at `path`. That must not pass for absence: it may be the newest checkpoint.
/// So it is with a link that leads nowhere, whose disk may only be unmounted.
pub fn is_directory(path: &Path) -> Result<bool> {
    match fs::metadata(path) {
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            match path.components().as_path().ancestors().find(|it| it.is_symlink() && !it.exists()) {
                Some(link) => Err(anyhow!("the link {} leads nowhere", link.display())),
                None => Ok(false),
            }
        }
        found => found.map(|found| found.is_dir()).map_err(Into::into),
    }
    .with_context(|| format!("cannot look at {}", path.display()))
}

/// Those of `paths` that are directories. It fails if that cannot be told of one.
fn directories_among(paths: impl IntoIterator<Item = PathBuf>) -> Result<Vec<PathBuf>> {
    paths
        .into_iter()
        .filter_map(|path| is_directory(&path).map(|is| is.then_some(path)).transpose())
        .collect()
}

fn is_planted(path: &Path, directory: &Path) -> bool {
    let (Ok(entry), Ok(directory)) = (path.symlink_metadata(), directory.metadata()) else { return false };
    farline_config::is_planted(entry.uid(), &directory)
}

/// Whether a path that holds no checkpoint is one, or has them a level further down.
fn is_a_level_off(directory: &Path) -> bool {
    let holds_one = |path: &Path| folders(path).is_ok_and(|found| !found.is_empty());
    let below = || fs::read_dir(directory).into_iter().flatten().flatten().any(|it| holds_one(&it.path()));
    !holds_one(directory) && (directory.join(MANIFEST).is_file() || below())
}

/// The checkpoints' folders in a directory; none if it is missing, or a file.
fn folders(directory: &Path) -> Result<Vec<(StateId, PathBuf)>> {
    let folder = |(state, path): (_, PathBuf)| is_directory(&path).map(|is| is.then_some((state, path)));
    candidates(directory)?.into_iter().filter_map(|it| folder(it).transpose()).collect()
}

/// Whatever has the name of one.
pub fn candidates(directory: &Path) -> Result<Vec<(StateId, PathBuf)>> {
    let paths: io::Result<Vec<_>> =
        fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    if paths.is_err() && !is_directory(directory)? {
        return Ok(Vec::new());
    }
    let paths = paths.with_context(|| format!("cannot list {}", directory.display()))?;
    let state = |path: &PathBuf| path.file_name()?.to_str()?.strip_prefix(PREFIX)?.parse::<StateId>().ok();
    let named = paths.into_iter().filter_map(|path| Some((state(&path)?, path)));
    Ok(named.filter(|(_, path)| !is_planted(path, directory)).collect())
}

/// The checkpoints that are marked as confirmed in a data directory.
pub fn confirmed_checkpoints(directory: &Path) -> Result<impl Iterator<Item = StateId> + use<>> {
    Ok(folders(directory)?.into_iter().filter(|(_, folder)| is_confirmed(folder)).map(|(state, _)| state))
}

/// Removes every checkpoint from a data directory, and nothing else. It fails if a node is using that.
pub fn remove_checkpoints(directory: &Path) -> Result<()> {
    let lock = match FolderLock::take(directory) {
        // Two commands may be removing it.
        Err(_) if !directory.try_exists()? => return Ok(()),
        other => other
            .with_context(|| format!("a node is using {}, or it cannot be opened", directory.display()))?,
    };
    folders(directory)?.into_iter().try_for_each(|(_, folder)| match fs::remove_dir_all(&folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        other => other.with_context(|| format!("cannot remove {}", folder.display())),
    })?;
    lock.remove();
    Ok(())
}

/// A message can carry a path only as text.
fn real_path(directory: &Path) -> Result<PathBuf> {
    let path = directory.canonicalize().with_context(|| format!("cannot find {}", directory.display()))?;
    ensure!(path.to_str().is_some(), "the path {} is not UTF-8", path.display());
    Ok(path)
}

/// What there is in the node's own directory, and in those of `others` that are on this machine.
pub fn list(
    own: Option<&DataDirectory>,
    others: Vec<PathBuf>,
    mut described: Option<StateId>,
    saving: Option<(JobId, StateId)>,
    present: Option<Present>,
    is_leaving: bool,
) -> Result<JobResult> {
    let has_data = own.is_some();
    let others = directories_among(others)?;
    let own = directories_among(own.map(|own| own.place.path()))?;
    let directories: BTreeSet<_> =
        others.iter().chain(&own).map(|path| real_path(path)).collect::<Result<_>>()?;
    let mut found = Vec::new();
    for directory in directories {
        for (state, path) in folders(&directory)? {
            let manifest = Manifest::read(&path).and_then(|manifest| {
                ensure!(manifest.state == state, "{} holds checkpoint {}", path.display(), manifest.state);
                Ok(manifest)
            });
            let restored_from = manifest.as_ref().ok().and_then(|manifest| manifest.restored_from);
            let mut contents =
                manifest.map(|manifest| manifest.contents).map_err(|error| format!("{error:#}"));
            if let Ok(contents) = &mut contents
                && described.take_if(|wanted| *wanted == state).is_none()
            {
                contents.tables.clear();
            }
            let Mark { copies, is_scheduled, uncounted, earlier_origins, .. } = Mark::read(state, &path);
            found.push(Folder {
                unix_milliseconds: time_of(state, &path),
                sequel: sequel::read(&path),
                confirmed: is_confirmed(&path),
                copies,
                uncounted,
                earlier_origins,
                is_scheduled,
                path,
                state,
                restored_from,
                contents,
            });
        }
    }
    let noted =
        found.iter().filter(|it| present.is_none() && it.confirmed).filter_map(|it| restored::read(&it.path));
    let present = present.or(noted.max_by_key(|it| it.state));
    let level_off = others.iter().find(|it| is_a_level_off(it)).cloned();
    Ok(JobResult::Listed {
        level_off,
        saving,
        folders: found,
        directories: others,
        present,
        has_data,
        is_leaving,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_config::ClusterName;

    #[test]
    fn a_new_checkpoint_leaves_the_folder_of_a_copy_that_is_under_way() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Whereabouts::of(&ClusterName::Directory(folder.path().into())).unwrap();
        let data = DataDirectory::open(&folder.path().join("data"), &cluster).unwrap();
        let [copied, next, last] =
            [1, 2, 3].map(|it| format!("{it}-000000000000000a-1-{it}").parse().unwrap());
        let (turn, copy) = (data.take_turn_to_copy(), data.make_folder(copied).unwrap());
        data.begin(next).unwrap();
        assert!(copy.exists());
        drop(turn);
        data.begin(last).unwrap();
        assert!(!copy.exists());
    }
}
