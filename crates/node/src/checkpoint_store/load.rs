//! Reads a checkpoint's blocks: to check them, and to load them into a cluster as any client would.

use super::Tracker;
use super::format::{self, Block, Manifest, RECORDS};
use anyhow::{Context, Result, ensure};
use farline::rpc::Rpc;
use farline::{Client, Options};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::Part;
use farline_protocol::model::limits::WRITERS_MAX;
use rustix::fs::{Advice, fadvise};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// A loader mostly waits for its commits, so there are several.
const LOADERS: usize = 4;
/// Every loader is sent all the schemas, and again with each new map. That can starve the nodes, which makes more maps.
/// So a further one is started only if the last has connected within this time.
const QUICK_CONNECTION: Duration = Duration::from_millis(500);

/// Each loader is a writer, and all nodes load at once. They take at most half of the writer ids, since nodes outside
/// the map may load too.
fn loaders_per_node(members: usize) -> usize {
    (WRITERS_MAX / 2 / members).clamp(1, LOADERS)
}

/// A block that is to be read.
struct Wanted {
    path: PathBuf,
    block: Block,
    offset: u64,
    /// Which of the tables that are being loaded it belongs to.
    target: usize,
}

impl Wanted {
    /// Only bytes that match their hash come out.
    fn read(&self) -> Result<Vec<u8>> {
        let Wanted { path, block, offset, .. } = self;
        let mut bytes = vec![0; block.bytes as usize];
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let damaged =
            || format!("{} is damaged in shard {}, from byte {offset}", path.display(), block.shard);
        file.read_exact_at(&mut bytes, *offset).with_context(damaged)?;
        // The tables are about to need the memory.
        fadvise(&file, 0, std::num::NonZero::new(offset + u64::from(block.bytes)), Advice::DontNeed)?;
        ensure!(blake3::hash(&bytes) == block.hash, "{}: it does not match its checksum", damaged());
        Ok(bytes)
    }
}

fn wanted(parts: &[Part], tracker: &Tracker) -> Result<Vec<Wanted>> {
    let mut wanted = Vec::new();
    for Part { folder, shards, table } in parts {
        let manifest = Manifest::read(folder)?;
        let has_all = shards.iter().all(|shard| manifest.contents.shards.contains(shard));
        ensure!(has_all, "{} has changed since it was listed", folder.display());
        let is_wanted =
            |block: &Block| shards.contains(&block.shard) && table.is_none_or(|it| it == block.table);
        for (block, offset) in manifest.placed_blocks().filter(|(block, _)| is_wanted(block)) {
            tracker.total_bytes.fetch_add(block.bytes.into(), Relaxed);
            let target = if table.is_some() { 0 } else { block.table };
            wanted.push(Wanted { path: folder.join(RECORDS), block: block.clone(), offset, target });
        }
    }
    Ok(wanted)
}

/// The shards that are damaged, and how.
pub fn check(parts: &[Part], tracker: &Tracker) -> Result<Vec<(ShardId, String)>> {
    let mut damaged = BTreeMap::new();
    let mut blocks = Vec::new();
    for part in parts {
        match wanted(std::slice::from_ref(part), tracker) {
            Ok(found) => blocks.extend(found),
            // It may have been removed since it was listed, and another copy will do.
            Err(error) => damaged.extend(part.shards.iter().map(|&shard| (shard, format!("{error:#}")))),
        }
    }
    for wanted in blocks {
        if let Err(error) = wanted.read() {
            damaged.entry(wanted.block.shard).or_insert_with(|| format!("{error:#}"));
        }
        tracker.advance(wanted.block.bytes.into())?;
    }
    Ok(damaged.into_iter().collect())
}

/// Succeeds only when every update has been acknowledged, so none can land after the restore has ended.
pub fn load(cluster: &str, parts: &[Part], names: &[String], tracker: &Tracker) -> Result<()> {
    let (wanted, next) = (wanted(parts, tracker)?, AtomicUsize::new(0));
    let work = |mut client: Client| -> Result<()> {
        let known = client.tables()?;
        let tables: Vec<_> =
            names.iter().map(|name| known.iter().find(|table| table.name() == name)).collect();
        while let Some(wanted) = wanted.get(next.fetch_add(1, Relaxed)) {
            let table = tables.get(wanted.target).copied().flatten();
            let table = table.context("a table was dropped while it was being restored")?;
            client.load_scattered(table, format::records(&wanted.read()?, table.record_bytes()))?;
            tracker.advance(wanted.block.bytes.into())?;
        }
        Ok(())
    };
    // Once it has connected, it says whether a further one should start.
    let loader = |number: usize, wants_more: mpsc::Sender<bool>| {
        let started = Instant::now();
        // A busy machine may keep a loader waiting, and nobody acts on the absence of its updates.
        let client =
            match Client::connect_with(cluster, Options { resend_after_pause: true, ..Options::default() }) {
                Ok(client) => client,
                Err(error) if number == 0 => return Err(error.into()),
                // The first can do all the work.
                Err(_) => return Ok(()),
            };
        let most = loaders_per_node(client.description().map.members.len());
        let _ = wants_more.send(number + 1 < most && started.elapsed() < QUICK_CONNECTION);
        work(client).inspect_err(|_| next.store(wanted.len(), Relaxed))
    };
    std::thread::scope(|scope| {
        let mut loaders = Vec::new();
        while next.load(Relaxed) < wanted.len() {
            let (number, (saying, wants_more)) = (loaders.len(), mpsc::channel());
            match std::thread::Builder::new().spawn_scoped(scope, move || loader(number, saying)) {
                Ok(thread) => loaders.push(thread),
                Err(error) if number == 0 => return Err(error).context("cannot start a thread"),
                Err(_) => {}
            }
            if wants_more.recv() != Ok(true) {
                break;
            }
        }
        loaders.into_iter().try_for_each(|loader| loader.join().expect("a loader does not panic"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::limits::MEMBERS_MAX;

    #[test]
    fn every_loader_of_a_cluster_of_any_size_has_a_writer_id() {
        for members in 1..=MEMBERS_MAX {
            assert!(
                (members..WRITERS_MAX).contains(&(members * loaders_per_node(members))),
                "{members} members"
            );
        }
    }
}
