//! The files in one node's folder of a checkpoint.
//!
//! ```text
//! records     blocks, end to end. A block holds records of one table and shard, in any order, each as
//!             its id (8 bytes, little-endian) and its bytes. Records that are all zeros are left out.
//! manifest    "farline checkpoint 2\n", a `format_2::Manifest` in postcard, and the BLAKE3 hash of both
//! confirmed   the mark: every shard had been synced. `folders` says what is in it
//! withheld    if it is there, a later checkpoint found no mark, and none may be made any more
//! sequel      if it is there, what the cluster has saved next. `sequel` says what is in it
//! restored    if it is there, the last restore on this disk. `restored` says what is in it
//! ```
//!
//! The manifest has each block's size and hash, so damage to a block costs that shard and no other.

use super::{format_1, format_2};
use anyhow::{Context, Result, bail, ensure};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::job::{Contents, StateId};
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

pub const RECORDS: &str = "records";
pub const MANIFEST: &str = "manifest";
/// A manifest that replaces another has this name until it is whole.
pub const MANIFEST_DRAFT: &str = "manifest-draft";
pub const CONFIRMED: &str = "confirmed";
/// The mark has this name until it is whole.
pub const DRAFT: &str = "confirming";
pub const WITHHELD: &str = "withheld";
pub const SEQUEL: &str = "sequel";
pub const RESTORED: &str = "restored";
/// A note has this name until it is whole.
pub const NOTE_DRAFT: &str = "sequel-draft";

pub const ID_BYTES: usize = 8;
pub const BLOCK_BYTES_MAX: usize = 1 << 20;

/// The version of these files. It is not the protocol's, since a checkpoint is how records get to a new build.
const FORMAT: u32 = 2;
/// In every format, a manifest's first line is this and the format's number.
const HEADING: &str = "farline checkpoint ";
/// Enough for terabytes of records as a rule. A longer file must match its checksum before it is given any memory.
const UNCHECKED_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    /// An index into the manifest's tables.
    pub table: usize,
    pub shard: ShardId,
    pub bytes: u32,
    pub hash: [u8; blake3::OUT_LEN],
}

#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    pub state: StateId,
    /// The checkpoint that the cluster had been restored from.
    pub restored_from: Option<StateId>,
    pub contents: Contents,
    pub blocks: Vec<Block>,
}

fn first_line(format: u32) -> String {
    format!("{HEADING}{format}\n")
}

fn format_of(manifest: &[u8]) -> Option<u32> {
    let line = manifest.split(|&byte| byte == b'\n').next()?;
    str::from_utf8(line).ok()?.strip_prefix(HEADING)?.parse().ok()
}

fn seal(body: &[u8]) -> Vec<u8> {
    let mut bytes = [first_line(FORMAT).as_bytes(), body].concat();
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

/// How much of a manifest to read: all of it, unless it is longer than `limit` and damaged.
fn trusted_bytes(mut file: &File, limit: u64) -> io::Result<u64> {
    let length = file.metadata()?.len();
    if length <= limit {
        return Ok(limit);
    }
    let (mut hasher, mut hash) = (blake3::Hasher::new(), [0; blake3::OUT_LEN]);
    hasher.update_reader(file.take(length - hash.len() as u64))?;
    file.read_exact(&mut hash)?;
    file.rewind()?;
    Ok(if hasher.finalize() == hash { length } else { limit })
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        seal(&postcard::to_stdvec(&format_2::Manifest::from(self)).expect("a manifest is plain data"))
    }

    pub fn decode(bytes: &[u8]) -> Result<Manifest> {
        let (sealed, hash) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>().context("it is too short")?;
        ensure!(blake3::hash(sealed) == *hash, "it does not match its checksum");
        let body_in = |format| sealed.strip_prefix(first_line(format).as_bytes());
        let manifest: Manifest = match (body_in(1), body_in(2)) {
            (Some(body), _) => postcard::from_bytes::<format_1::Manifest>(body)?.into(),
            (_, Some(body)) => postcard::from_bytes::<format_2::Manifest>(body)?.into(),
            _ => bail!("it is not a manifest"),
        };
        let Contents { tables, shard_count, shards } = &manifest.contents;
        tables.iter().try_for_each(|table| table.schema.check()).map_err(anyhow::Error::msg)?;
        let in_order = shards.is_sorted() && shards.last().is_none_or(|last| last.0 < *shard_count);
        ensure!(in_order && *shard_count > 0, "its list of shards is malformed");
        let record_bytes: Vec<_> = tables.iter().map(|table| table.schema.record_bytes()).collect();
        for (index, block) in manifest.blocks.iter().enumerate() {
            let bytes = block.bytes as usize;
            let is_whole =
                record_bytes.get(block.table).is_some_and(|size| bytes.is_multiple_of(ID_BYTES + size));
            let is_listed = shards.binary_search(&block.shard).is_ok();
            ensure!(is_whole && is_listed && bytes <= BLOCK_BYTES_MAX, "block {index} is malformed");
        }
        Ok(manifest)
    }

    pub fn read(folder: &Path) -> Result<Manifest> {
        let (path, mut bytes) = (folder.join(MANIFEST), Vec::new());
        File::open(&path)
            .and_then(|file| (&file).take(trusted_bytes(&file, UNCHECKED_BYTES_MAX)?).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        if let Some(format) = format_of(&bytes).filter(|format| !(1..=FORMAT).contains(format)) {
            bail!(
                "{} says that it is in format {format}, and this build reads format 1 to format {FORMAT}",
                path.display()
            );
        }
        Manifest::decode(&bytes).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Each block, with its offset in the file of records.
    pub fn placed_blocks(&self) -> impl Iterator<Item = (&Block, u64)> {
        self.blocks.iter().scan(0, |end, block| {
            *end += u64::from(block.bytes);
            Some((block, *end - u64::from(block.bytes)))
        })
    }
}

/// The ids and records in a block.
pub fn records(block: &[u8], record_bytes: usize) -> impl Iterator<Item = (u64, &[u8])> + Clone {
    block.chunks_exact(ID_BYTES + record_bytes).map(|entry| {
        let (id, record) = entry.split_first_chunk().expect("an entry starts with an id");
        (u64::from_le_bytes(*id), record)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline::{Schema, Type};
    use farline_protocol::model::table::TableSpec;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    fn manifest() -> Manifest {
        let schema =
            Schema::new().plain("label", Type::U64).counter("total", Type::I32).bounded("size", Type::U16);
        let tables = vec![TableSpec { name: "graph".into(), schema, record_count: 1000, nonce: 3 }];
        let block = |shard| Block { table: 0, shard: ShardId(shard), bytes: 48, hash: [7; 32] };
        Manifest {
            state: "1799000000000-00000000000000ff-2-77".parse().unwrap(),
            restored_from: None,
            contents: Contents { tables, shard_count: 64, shards: vec![ShardId(1), ShardId(9)] },
            blocks: vec![block(9), block(1)],
        }
    }

    /// Whatever is accepted can be used with no further check.
    fn use_if_accepted(bytes: &[u8]) {
        let Ok(manifest) = Manifest::decode(bytes) else { return };
        for (block, _) in manifest.placed_blocks() {
            let record_bytes = manifest.contents.tables[block.table].schema.record_bytes();
            assert!(block.bytes as usize <= BLOCK_BYTES_MAX && block.shard.0 < manifest.contents.shard_count);
            let count = records(&vec![0; block.bytes as usize], record_bytes).count();
            assert_eq!(count * (ID_BYTES + record_bytes), block.bytes as usize);
        }
    }

    #[test]
    fn a_manifest_comes_back_whole_and_is_refused_after_any_flipped_bit_or_cut() {
        let bytes = manifest().encode();
        assert_eq!(Manifest::decode(&bytes).unwrap(), manifest());
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Manifest::decode(&damaged).is_err() && Manifest::decode(&bytes[..bit / 8]).is_err());
        }
    }

    #[test]
    fn a_manifest_of_any_length_is_read_if_it_is_whole() {
        let (mut file, bytes) = (tempfile::tempfile().unwrap(), manifest().encode());
        for (added, trusted) in [(&bytes[..], bytes.len() as u64), (&[0][..], 40)] {
            file.seek(io::SeekFrom::End(0)).and_then(|_| io::Write::write_all(&mut file, added)).unwrap();
            file.rewind().unwrap();
            assert_eq!(trusted_bytes(&file, 40).unwrap(), trusted);
        }
    }

    /// The fingerprint of each format, from 1 on. Lines are only ever added.
    const FINGERPRINTS: &[&str] = &["2f126b71592f687f", "b402bd3c44bcacea"];

    #[test]
    fn the_files_have_not_changed_without_a_new_format() {
        let mut tracer = serde_reflection::Tracer::new(Default::default());
        tracer.trace_simple_type::<format_1::Type>().unwrap();
        tracer.trace_simple_type::<format_2::Manifest>().unwrap();
        let shapes = tracer.registry().expect("each enum in a manifest needs a line above");
        let block = Vec::from_iter(0..22);
        let layout = (RECORDS, MANIFEST, CONFIRMED, Vec::from_iter(records(&block, 3)));
        let fingerprint = &blake3::hash(&serde_json::to_vec(&(shapes, layout)).unwrap()).to_hex()[..16];
        assert!(
            FINGERPRINTS.last() == Some(&fingerprint) && FINGERPRINTS.len() == FORMAT as usize,
            "A checkpoint's files are not as in the last format. In crates/node/src/checkpoint_store/format.rs, set FORMAT \
             to {} and add {fingerprint:?} at the end of FINGERPRINTS. Checkpoints are how users upgrade, so keep \
             a way to read every earlier format.",
            FINGERPRINTS.len() + 1
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn any_bytes_under_a_right_checksum_are_safe(body in vec(any::<u8>(), 0..200)) {
            use_if_accepted(&seal(&body));
        }

        #[test]
        fn a_changed_manifest_under_a_right_checksum_is_safe(changes in vec(any::<(Index, u8)>(), 1..4)) {
            let mut body = postcard::to_stdvec(&format_2::Manifest::from(&manifest())).unwrap();
            changes.into_iter().for_each(|(index, byte)| *index.get_mut(&mut body) = byte);
            use_if_accepted(&seal(&body));
        }

        #[test]
        fn a_state_has_exactly_one_name(name in "[0-9+]{1,21}-[0-9a-fA]{15,17}-[0-9]{1,11}-[0-9-]{1,4}") {
            prop_assert!(name.parse::<StateId>().ok().is_none_or(|state| state.to_string() == name));
        }
    }
}
