//! Copies shards of a checkpoint from other nodes' folders into this node's own.
//!
//! The blocks are added to the end of `records`, and count only once a new manifest has taken the place of the old. So a
//! crash leaves the folder as good as it was, and the result is one that the node could have saved itself.

use super::Tracker;
use super::folders::{self, DataDirectory};
use super::format::{BLOCK_BYTES_MAX, Block, CONFIRMED, MANIFEST, Manifest, RECORDS, SEQUEL};
use super::mark::Mark;
use super::save::Writer;
use super::sequel;
use anyhow::{Context, Result, bail, ensure};
use farline::Client;
use farline::rpc::{self, Rpc, draw_random};
use farline_protocol::model::ids::{JobId, ShardId};
use farline_protocol::model::job::{
    Contents, Job, JobResult, NO_DATA_DIRECTORY, Part, Progress, Source, StateId,
};
use farline_protocol::timing::{DISK_LAG_MAX, PROBE_INTERVAL};
use farline_protocol::wire::message::{Request, Response};
use rustix::fs::{Advice, fadvise};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The most that one request asks for.
const READ_BYTES_MAX: u64 = BLOCK_BYTES_MAX as u64;

/// See [`Job::Read`].
pub fn read(folder: &Path, name: &str, ranges: &[(u64, u64)]) -> Result<Vec<u8>> {
    ensure!([RECORDS, MANIFEST, CONFIRMED, SEQUEL].contains(&name), "a checkpoint has no file {name:?}");
    let (path, mut bytes) = (folder.join(name), Vec::new());
    let mut read = || {
        let mut file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        for &(offset, length) in ranges {
            let length = length.min(READ_BYTES_MAX - bytes.len() as u64);
            file.seek(SeekFrom::Start(offset))?;
            (&file).take(length).read_to_end(&mut bytes)?;
        }
        let end = NonZero::new(file.stream_position()?);
        fadvise(&file, 0, end, Advice::DontNeed)?;
        anyhow::Ok(())
    };
    read().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

/// A folder on another node.
struct Remote<'a> {
    client: &'a mut Client,
    node: SocketAddr,
    folder: &'a Path,
    tracker: &'a Tracker,
    /// Whether a request has gone unanswered. It is waited for only once.
    is_silent: bool,
}

impl Remote<'_> {
    fn read(&mut self, name: &str, ranges: Vec<(u64, u64)>) -> Result<Vec<u8>> {
        let job = Job::Read { folder: self.folder.into(), name: name.into(), ranges };
        let (request, started) = (Request::Job(JobId(draw_random()), Some(job)), Instant::now());
        while !self.is_silent {
            let wait = DISK_LAG_MAX.saturating_sub(started.elapsed());
            match self.client.ask_each_within(wait, [(self.node, request.clone())]).remove(0) {
                Ok(Response::Job(Progress::Over(Ok(JobResult::Bytes(bytes))))) => {
                    self.tracker.advance(bytes.len() as u64)?;
                    return Ok(bytes);
                }
                Ok(Response::Job(Progress::Over(Err(reason)))) => bail!(reason),
                _ => std::thread::sleep((started.elapsed() / 4).min(PROBE_INTERVAL)),
            }
            self.is_silent = started.elapsed() >= DISK_LAG_MAX;
        }
        bail!("{} has not been read within {DISK_LAG_MAX:?}", self.folder.join(name).display())
    }

    /// A file that is missing is empty.
    fn read_whole(&mut self, name: &str) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let piece = self.read(name, vec![(bytes.len() as u64, READ_BYTES_MAX)])?;
            bytes.extend(&piece);
            if (piece.len() as u64) < READ_BYTES_MAX {
                return Ok(bytes);
            }
        }
    }

    /// Its manifest, and the text of its mark and its sequel.
    fn describe(&mut self, state: StateId) -> Result<(Manifest, [String; 2])> {
        let manifest = Manifest::decode(&self.read_whole(MANIFEST)?)
            .with_context(|| format!("{} is damaged", self.folder.join(MANIFEST).display()))?;
        ensure!(manifest.state == state, "{} holds checkpoint {}", self.folder.display(), manifest.state);
        let mut text = |name| anyhow::Ok(String::from_utf8(self.read_whole(name)?).unwrap_or_default());
        Ok((manifest, [text(CONFIRMED)?, text(SEQUEL)?]))
    }

    /// Adds a shard's blocks to what the `writer` has. The outer error is this node's, and the inner one the other's.
    fn fetch(&mut self, theirs: &Manifest, shard: ShardId, writer: &mut Writer) -> Result<Result<()>> {
        let mut blocks = theirs.placed_blocks().filter(|(block, _)| block.shard == shard).peekable();
        while blocks.peek().is_some() {
            let mut room = READ_BYTES_MAX;
            let mut fits = |(block, _): &(&Block, u64)| {
                room.checked_sub(block.bytes.into()).map(|left| room = left).is_some()
            };
            let batch = Vec::from_iter(std::iter::from_fn(|| blocks.next_if(&mut fits)));
            let ranges = batch.iter().map(|&(block, offset)| (offset, u64::from(block.bytes)));
            let bytes = match self.read(RECORDS, ranges.collect()) {
                Ok(bytes) => bytes,
                Err(error) => return Ok(Err(error)),
            };
            let mut rest = &bytes[..];
            for (block, offset) in batch {
                let sound =
                    rest.split_off(..block.bytes as usize).filter(|it| blake3::hash(it) == block.hash);
                let Some(sound) = sound else {
                    let path = self.folder.join(RECORDS);
                    return Ok(Err(anyhow::anyhow!("{} is damaged, from byte {offset}", path.display())));
                };
                writer.append(block.clone(), sound)?;
            }
        }
        Ok(Ok(()))
    }
}

/// See [`Job::Copy`].
pub fn copy(
    cluster: &str,
    data: &DataDirectory,
    (state, unix_milliseconds): (StateId, u64),
    sources: &[Source],
    tracker: &Tracker,
) -> Result<JobResult> {
    ensure!(data.is_there()?, NO_DATA_DIRECTORY);
    let Some(_turn) = data.take_turn_to_copy() else {
        std::thread::sleep(PROBE_INTERVAL);
        return Ok(JobResult::Done);
    };
    let (mut client, folder) = (rpc::open_without_map(cluster)?, data.folder(state));
    let (mut writer, mut notes, mut failed) = (None, <[String; 2]>::default(), BTreeMap::new());
    let mut take = |Source { node, part: Part { folder, shards, .. } }: &Source| {
        let mut remote = Remote { client: &mut client, node: *node, folder, tracker, is_silent: false };
        let (theirs, their_notes) = match remote.describe(state) {
            Ok(described) => described,
            Err(error) => {
                failed.extend(shards.iter().map(|&shard| (shard, format!("{error:#}"))));
                return Ok(());
            }
        };
        notes.iter_mut().zip(their_notes).filter(|(own, _)| own.is_empty()).for_each(|(own, it)| *own = it);
        let writer = match &mut writer {
            Some(writer) => writer,
            none => none.insert(Writer::resume(data, own_manifest(data, &theirs)?)?),
        };
        for &shard in shards {
            let own = &writer.manifest.contents;
            let Err(place) = own.shards.binary_search(&shard) else { continue };
            let is_same =
                (&own.tables, own.shard_count) == (&theirs.contents.tables, theirs.contents.shard_count);
            let blocks = writer.manifest.blocks.len();
            let fetched = match is_same && theirs.contents.shards.contains(&shard) {
                true => remote.fetch(&theirs, shard, writer)?,
                false => Err(anyhow::anyhow!("{} is not as it was listed", folder.display())),
            };
            match fetched {
                Ok(()) => writer.manifest.contents.shards.insert(place, shard),
                Err(error) => {
                    writer.truncate(blocks)?;
                    failed.insert(shard, format!("{error:#}"));
                }
            }
        }
        anyhow::Ok(())
    };
    let taken = sources.iter().try_for_each(&mut take);
    if let Some(writer) = &mut writer {
        let saved_at = UNIX_EPOCH + Duration::from_millis(unix_milliseconds);
        if let Err(error) = taken.and_then(|()| writer.replace_manifest(saved_at)) {
            // If this fails too, only room is lost.
            let _ = give_room_back(data, state, writer);
            return Err(error.context(format!("cannot write in {}", folder.display())));
        }
        let [mark, note] = notes;
        if !note.is_empty() && sequel::read(&folder).is_none() {
            sequel::write(&folder, SEQUEL, &note)?;
        }
        if !mark.is_empty() && !folders::is_confirmed(&folder) {
            data.confirm(state, &Mark::of_text(state, Some(mark)))?;
        }
    } else {
        taken?;
    }
    Ok(JobResult::Checked(failed.into_iter().collect()))
}

/// That of this node's folder of the checkpoint, which is made if there is none.
fn own_manifest(data: &DataDirectory, other: &Manifest) -> Result<Manifest> {
    let folder = data.folder(other.state);
    if !folders::is_unfinished(&folder) {
        let own = Manifest::read(&folder)?;
        ensure!(own.state == other.state, "{} holds checkpoint {}", folder.display(), own.state);
        return Ok(own);
    }
    data.discard(other.state)?;
    if !folders::is_directory(&folder)? {
        data.make_folder(other.state)?;
    }
    let contents = Contents { shards: Vec::new(), ..other.contents.clone() };
    Ok(Manifest { contents, blocks: Vec::new(), ..*other })
}

fn give_room_back(data: &DataDirectory, state: StateId, writer: &mut Writer) -> Result<()> {
    let folder = data.folder(state);
    if folders::is_unfinished(&folder) {
        writer.truncate(0)?;
        data.discard(state)
    } else {
        writer.truncate(Manifest::read(&folder)?.blocks.len())
    }
}
