//! Writes a scan's records to a folder.

use super::Tracker;
use super::folders::{self, DataDirectory};
use super::format::{BLOCK_BYTES_MAX, Block, ID_BYTES, MANIFEST, MANIFEST_DRAFT, Manifest, RECORDS};
use super::pace::Pace;
use anyhow::{Context, Result};
use farline::go_together;
use farline_protocol::model::damaged;
use farline_protocol::model::job::{Contents, NO_ROOM};
use farline_protocol::model::keyed::Makeup;
use farline_protocol::model::table::TableSpec;
use farline_protocol::node::{Scan, Visited};
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;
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
    fill(scan, data, tracker)
        .with_context(|| format!("cannot save {}", data.folder(state).display()))
        .map_err(|error| {
            if error.downcast_ref().is_some_and(is_lack_of_room) { error.context(NO_ROOM) } else { error }
        })
        // If this fails too, the next checkpoint tries again.
        .inspect_err(|_| _ = data.discard(state))
}

fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub struct Writer<'a> {
    data: &'a DataDirectory,
    records: File,
    pub manifest: Manifest,
    written_bytes: u64,
    synced_bytes: u64,
}

impl<'a> Writer<'a> {
    /// One that adds to the blocks which the `manifest` of a folder lists.
    pub fn resume(data: &'a DataDirectory, manifest: Manifest) -> Result<Writer<'a>> {
        let path = data.folder(manifest.state).join(RECORDS);
        let records = folders::private().create(true).open(&path);
        let records = records.with_context(|| format!("cannot write {}", path.display()))?;
        let mut writer = Writer { data, records, manifest, written_bytes: 0, synced_bytes: 0 };
        writer.truncate(writer.manifest.blocks.len())?;
        Ok(writer)
    }

    /// Keeps only so many blocks.
    pub fn truncate(&mut self, blocks: usize) -> Result<()> {
        self.manifest.blocks.truncate(blocks);
        self.written_bytes = self.manifest.blocks.iter().map(|block| u64::from(block.bytes)).sum();
        self.synced_bytes = self.synced_bytes.min(self.written_bytes);
        self.records.set_len(self.written_bytes)?;
        self.records.seek(SeekFrom::Start(self.written_bytes))?;
        Ok(())
    }

    /// Writes and empties the block that was being filled for the table and shard at `index`.
    fn write(&mut self, index: usize, block: &mut Vec<u8>) -> Result<()> {
        let shards = &self.manifest.contents.shards;
        let (table, shard) = (index / shards.len(), shards[index % shards.len()]);
        let (bytes, hash) = (block.len() as u32, blake3::hash(block).into());
        self.append(Block { table, shard, bytes, hash }, block)?;
        block.clear();
        Ok(())
    }

    pub fn append(&mut self, entry: Block, block: &[u8]) -> Result<()> {
        let bytes = entry.bytes;
        self.manifest.blocks.push(entry);
        if self.data.free_bytes().is_some_and(|free| free < bytes.into()) {
            let reason = "No space left on device, but for a reserve that checkpoints leave to others";
            return Err(io::Error::new(ErrorKind::StorageFull, reason).into());
        }
        self.records.write_all(block)?;
        self.written_bytes += u64::from(bytes);
        if self.written_bytes - self.synced_bytes >= UNSYNCED_BYTES_MAX {
            self.sync()?;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.records.sync_data()?;
        // From the start, since a page that straddles the range would be kept.
        fadvise(&self.records, 0, None, Advice::DontNeed)?;
        self.synced_bytes = self.written_bytes;
        Ok(())
    }

    /// Makes what it has added count. The time of a manifest tells when its checkpoint was `taken`.
    pub fn replace_manifest(&mut self, taken: SystemTime) -> Result<()> {
        let folder = self.data.folder(self.manifest.state);
        self.sync()?;
        let mut draft = folders::private().create(true).truncate(true).open(folder.join(MANIFEST_DRAFT))?;
        draft.write_all(&self.manifest.encode())?;
        draft.set_modified(taken)?;
        draft.sync_all()?;
        std::fs::rename(folder.join(MANIFEST_DRAFT), folder.join(MANIFEST))?;
        Ok(folders::sync(&folder)?)
    }

    fn finish(mut self) -> Result<u64> {
        let (manifest, folder) = (self.manifest.encode(), self.data.folder(self.manifest.state));
        self.sync()?;
        let mut file = folders::private().create_new(true).open(folder.join(MANIFEST))?;
        file.write_all(&manifest)?;
        file.sync_all()?;
        folders::sync(&folder)?;
        Ok(self.written_bytes + manifest.len() as u64)
    }
}

/// The tables of one owner, run or keyed table, are of use only together, so all count as damaged if one is.
fn saved_tables(scan: &Scan) -> Vec<TableSpec> {
    let mut tables = Vec::from_iter(scan.tables.iter().map(|entry| entry.spec.clone()));
    let keyed = scan.damaged.iter().filter_map(|(entry, _)| Makeup::of(&tables, &entry.spec.name));
    let pieces = Vec::from_iter(keyed.flat_map(|(whole, _)| whole.pieces()).map(|(_, it)| it.name.clone()));
    for (index, entry) in scan.tables.iter().enumerate() {
        let lost = scan.damaged.iter().find(|(it, _)| it == entry).map(|&(_, count)| count);
        let has_damaged_owner = scan.damaged.iter().any(|(it, _)| go_together(&it.spec, &entry.spec));
        if lost.is_some() || has_damaged_owner || pieces.contains(&entry.spec.name) {
            damaged::make_copy(&mut tables, index, lost.unwrap_or(0));
        }
    }
    tables
}

fn fill(scan: &mut Scan, data: &DataDirectory, tracker: &Tracker) -> Result<u64> {
    let contents = Contents {
        tables: saved_tables(scan),
        shard_count: scan.tables.first().map_or(1, |entry| 1 << entry.shape.shard_bits),
        shards: scan.shards.clone(),
    };
    let record_bytes: Vec<usize> = scan.tables.iter().map(|entry| entry.shape.record_bytes.into()).collect();
    let manifest =
        Manifest { state: scan.state, restored_from: scan.restored_from, contents, blocks: Vec::new() };
    let records = folders::private().create_new(true).open(data.begin(scan.state)?.join(RECORDS))?;
    let mut writer = Writer { data, records, manifest, written_bytes: 0, synced_bytes: 0 };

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
