//! Writes a scan's records to a folder.

use super::Tracker;
use super::folders::{self, DataDirectory};
use super::format::{BLOCK_BYTES_MAX, Block, ID_BYTES, MANIFEST, Manifest, RECORDS};
use super::pace::Pace;
use anyhow::{Context, Result};
use farline_protocol::model::job::{Contents, NO_ROOM};
use farline_protocol::node::{Scan, Visited};
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use zerocopy::IntoBytes;

/// About the most that the blocks of other shards than the one being scanned take together. Old versions are handed
/// over for every shard at once.
const FILLING_BYTES_MAX: usize = 32 << 20;
/// The most that is in the page cache. A node has no memory to spare, and a long sync would leave the
/// old versions to pile up.
const UNSYNCED_BYTES_MAX: u64 = 8 << 20;

/// One step of a scan. Returns whether there are more.
pub fn step(scan: &mut Scan, tracker: &Tracker, visit: impl FnMut(Visited<'_>)) -> Result<bool> {
    let (before_bytes, total_bytes) = scan.progress_bytes();
    tracker.total_bytes.store(total_bytes, Relaxed);
    let more = scan.step(visit).map_err(anyhow::Error::msg)?;
    tracker.advance(scan.progress_bytes().0 - before_bytes)?;
    Ok(more)
}

/// Returns how much it wrote, once that is synced. After a failure it leaves nothing.
pub fn save(scan: &mut Scan, data: &DataDirectory, tracker: &Tracker) -> Result<u64> {
    let state = scan.state;
    let name_lack_of_room = |error: anyhow::Error| match error.downcast_ref() {
        Some(lack) if is_lack_of_room(lack) => {
            let accepted_bytes = is_unforeseen(lack).then(|| folders::bytes_of(&data.folder(state)));
            data.lack().accepted_bytes = accepted_bytes;
            error.context(NO_ROOM)
        }
        _ => error,
    };
    let folder = data.begin(state).map_err(name_lack_of_room)?;
    fill(scan, data, &folder, tracker)
        .with_context(|| format!("cannot save {}", folder.display()))
        .map_err(name_lack_of_room)
        // If this fails too, the next checkpoint tries again.
        .inspect_err(|_| _ = data.discard(state))
}

fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Whether it was the system that found no room, though the disk's figures had shown some. So it is under a quota.
fn is_unforeseen(lack: &io::Error) -> bool {
    lack.raw_os_error().is_some()
}

struct Writer<'a> {
    folder: &'a Path,
    tracker: &'a Tracker,
    file: File,
    manifest: Manifest,
    written_bytes: u64,
    synced_bytes: u64,
    /// Once there is no room, it only counts. That tells whether the removal of older checkpoints would help.
    lack: Option<io::Error>,
}

impl Writer<'_> {
    /// Writes and empties the block that was being filled for the table and shard at `index`.
    fn write(&mut self, index: usize, block: &mut Vec<u8>) -> io::Result<()> {
        self.written_bytes += block.len() as u64;
        if self.lack.is_none() {
            match self.append(index, block) {
                Err(error) if is_lack_of_room(&error) => {
                    // No other node can tell how much this one lacks of its quota.
                    self.tracker.must_finish.store(is_unforeseen(&error), Relaxed);
                    self.lack = Some(error);
                }
                other => other?,
            }
        }
        block.clear();
        Ok(())
    }

    fn append(&mut self, index: usize, block: &[u8]) -> io::Result<()> {
        let shards = &self.manifest.contents.shards;
        let (table, shard) = (index / shards.len(), shards[index % shards.len()]);
        let (bytes, hash) = (block.len() as u32, blake3::hash(block).into());
        self.manifest.blocks.push(Block { table, shard, bytes, hash });
        if folders::free_bytes(self.folder).is_some_and(|free| free < bytes.into()) {
            let reason = "No space left on device, but for a reserve that checkpoints leave to others";
            return Err(io::Error::new(ErrorKind::StorageFull, reason));
        }
        self.file.write_all(block)?;
        if self.written_bytes - self.synced_bytes >= UNSYNCED_BYTES_MAX { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        // From the start, since a page that straddles the range would be kept.
        fadvise(&self.file, 0, None, Advice::DontNeed)?;
        self.synced_bytes = self.written_bytes;
        Ok(())
    }
}

fn fill(scan: &mut Scan, data: &DataDirectory, folder: &Path, tracker: &Tracker) -> Result<u64> {
    let contents = Contents {
        tables: scan.tables.iter().map(|entry| entry.spec.clone()).collect(),
        shard_count: scan.tables.first().map_or(1, |entry| 1 << entry.shape.shard_bits),
        shards: scan.shards.clone(),
    };
    let record_bytes: Vec<usize> = scan.tables.iter().map(|entry| entry.shape.record_bytes.into()).collect();
    let manifest =
        Manifest { state: scan.state, restored_from: scan.restored_from, contents, blocks: Vec::new() };
    let create = |name| folders::private().create_new(true).open(folder.join(name));
    let file = create(RECORDS)?;
    let mut writer =
        Writer { folder, tracker, file, manifest, written_bytes: 0, synced_bytes: 0, lack: None };

    let (shard_count, mut filling) = (scan.shards.len(), vec![Vec::new(); scan.digests.len()]);
    let small_bytes = (FILLING_BYTES_MAX / filling.len().max(1)).min(BLOCK_BYTES_MAX);
    let (mut more, mut pace) = (true, Pace::new());
    while more {
        pace.rest(|| scan.has_seen_changes());
        let (finished, mut written) = (scan.finished(), Ok(()));
        more = step(scan, tracker, |Visited { table, shard, id, record }| {
            if written.is_err() || record.iter().all(|&word| word == 0) {
                return;
            }
            let (index, record) = (table * shard_count + shard, &record.as_bytes()[..record_bytes[table]]);
            let (block, block_bytes) =
                (&mut filling[index], if index == finished { BLOCK_BYTES_MAX } else { small_bytes });
            if block.is_empty() {
                block.reserve_exact(small_bytes);
            }
            block.extend(id.to_le_bytes());
            block.extend_from_slice(record);
            if block.len() + ID_BYTES + record.len() > block_bytes {
                written = writer.write(index, block);
            }
        })?;
        written?;
        // At once, so that a file that loses its end does not lose a piece of every shard.
        if scan.finished() > finished {
            let mut last = std::mem::take(&mut filling[finished]);
            if !last.is_empty() {
                writer.write(finished, &mut last)?;
            }
        }
    }
    data.lack().needed_bytes = Some(writer.written_bytes);
    if let Some(lack) = writer.lack.take() {
        return Err(lack).context(format!("it takes {} MiB", writer.written_bytes.div_ceil(1 << 20)));
    }
    writer.sync()?;

    let (bytes, mut file) = (writer.manifest.encode(), create(MANIFEST)?);
    file.write_all(&bytes)?;
    file.sync_all()?;
    folders::sync(folder)?;
    data.lack().needed_bytes = None;
    Ok(writer.written_bytes + bytes.len() as u64)
}
