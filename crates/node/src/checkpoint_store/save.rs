//! Writes a scan's records to a folder.

use super::Tracker;
use super::folders::{self, DataDirectory};
use super::format::{BLOCK_BYTES_MAX, Block, ID_BYTES, MANIFEST, Manifest, RECORDS};
use super::pace::Pace;
use anyhow::{Context, Result};
use farline::owner_of;
use farline_protocol::model::damaged;
use farline_protocol::model::job::{Contents, Shortfall};
use farline_protocol::model::table::TableSpec;
use farline_protocol::node::{Scan, Visited};
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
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

/// Returns how much it wrote, once that is synced, or else by how much it did not fit. After any other failure it leaves
/// nothing.
pub fn save(scan: &mut Scan, data: &DataDirectory, tracker: &Tracker) -> Result<Result<u64, Shortfall>> {
    let state = scan.state;
    fill(scan, data, tracker)
        .with_context(|| format!("cannot save {}", data.folder(state).display()))
        // If this fails too, the next checkpoint tries again.
        .inspect_err(|_| _ = data.discard(state))
}

fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Once there is no room, it only counts. That tells whether the removal of older checkpoints would help.
struct Writer<'a> {
    data: &'a DataDirectory,
    records: Option<File>,
    manifest: Manifest,
    counted_bytes: u64,
    synced_bytes: u64,
    /// With whether the system refused though the disk had room.
    lack: Option<(anyhow::Error, bool)>,
}

impl Writer<'_> {
    fn while_there_is_room(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        match self.lack.is_none().then(|| write(self)) {
            Some(Err(error)) if error.downcast_ref().is_some_and(is_lack_of_room) => {
                let is_the_systems = error.downcast_ref().and_then(io::Error::raw_os_error).is_some();
                let is_unforeseen = is_the_systems && self.data.free_bytes().is_none_or(|free| free > 0);
                self.lack = Some((error, is_unforeseen));
                Ok(())
            }
            other => other.unwrap_or(Ok(())),
        }
    }

    fn create(&self, name: &str) -> io::Result<File> {
        folders::private().create_new(true).open(self.data.folder(self.manifest.state).join(name))
    }

    fn records(&self) -> &File {
        self.records.as_ref().expect("it is made before anything is written")
    }

    /// Writes and empties the block that was being filled for the table and shard at `index`.
    fn write(&mut self, index: usize, block: &mut Vec<u8>) -> Result<()> {
        let shards = &self.manifest.contents.shards;
        let (table, shard) = (index / shards.len(), shards[index % shards.len()]);
        let (bytes, hash) = (block.len() as u32, blake3::hash(block).into());
        self.manifest.blocks.push(Block { table, shard, bytes, hash });
        self.counted_bytes += u64::from(bytes);
        self.while_there_is_room(|writer| Ok(writer.append(block)?))?;
        block.clear();
        Ok(())
    }

    fn append(&mut self, block: &[u8]) -> io::Result<()> {
        let written = if self.data.free_bytes().is_some_and(|free| free < block.len() as i64) {
            let reason = "No space left on device, but for a reserve that checkpoints leave to others";
            Err(io::Error::new(ErrorKind::StorageFull, reason))
        } else {
            self.records().write_all(block)
        };
        if written.is_err() || self.counted_bytes - self.synced_bytes >= UNSYNCED_BYTES_MAX {
            self.sync()?;
        }
        written
    }

    fn sync(&mut self) -> io::Result<()> {
        self.records().sync_data()?;
        // From the start, since a page that straddles the range would be kept.
        fadvise(self.records(), 0, None, Advice::DontNeed)?;
        self.synced_bytes = self.records().metadata()?.len();
        Ok(())
    }

    fn finish(mut self) -> Result<Result<u64, Shortfall>> {
        let (manifest, folder) = (self.manifest.encode(), self.data.folder(self.manifest.state));
        self.while_there_is_room(|writer| {
            writer.sync()?;
            let mut file = writer.create(MANIFEST)?;
            file.write_all(&manifest)?;
            file.sync_all()?;
            Ok(folders::sync(&folder)?)
        })?;
        let bytes = self.counted_bytes + manifest.len() as u64;
        let Some((error, is_unforeseen)) = self.lack else { return Ok(Ok(bytes)) };
        // A folder without one is known to be unfinished.
        let _ = std::fs::remove_file(folder.join(MANIFEST));
        let mib = bytes.div_ceil(1 << 20);
        Ok(Err(Shortfall {
            reason: format!(
                "its disk has no room: cannot save {}: it takes {mib} MiB: {error:#}",
                folder.display()
            ),
            accepted_bytes: self.synced_bytes,
            unwritten_bytes: bytes.saturating_sub(self.synced_bytes),
            free_bytes: self.data.free_bytes().filter(|_| !is_unforeseen),
        }))
    }
}

/// The tables that farline has made for one owner are of use only together, so all count as damaged if one is.
fn saved_tables(scan: &Scan) -> Vec<TableSpec> {
    let owners = Vec::from_iter(scan.damaged.iter().filter_map(|(entry, _)| owner_of(&entry.spec)));
    let mut tables = Vec::from_iter(scan.tables.iter().map(|entry| entry.spec.clone()));
    for (index, entry) in scan.tables.iter().enumerate() {
        let lost = scan.damaged.iter().find(|(it, _)| it == entry).map(|&(_, count)| count);
        if lost.is_some() || owner_of(&entry.spec).is_some_and(|it| owners.contains(&it)) {
            damaged::make_copy(&mut tables, index, lost.unwrap_or(0));
        }
    }
    tables
}

fn fill(scan: &mut Scan, data: &DataDirectory, tracker: &Tracker) -> Result<Result<u64, Shortfall>> {
    let contents = Contents {
        tables: saved_tables(scan),
        shard_count: scan.tables.first().map_or(1, |entry| 1 << entry.shape.shard_bits),
        shards: scan.shards.clone(),
    };
    let record_bytes: Vec<usize> = scan.tables.iter().map(|entry| entry.shape.record_bytes.into()).collect();
    let manifest =
        Manifest { state: scan.state, restored_from: scan.restored_from, contents, blocks: Vec::new() };
    let mut writer = Writer { data, records: None, manifest, counted_bytes: 0, synced_bytes: 0, lack: None };
    writer.while_there_is_room(|writer| {
        data.begin(scan.state)?;
        writer.records = Some(writer.create(RECORDS)?);
        Ok(())
    })?;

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
    writer.finish()
}
