//! Brings shards back from one disk, as they were after some cut.

use super::catalog::Catalog;
use super::files::Files;
use super::format::{Kind, Note};
use super::ledger::{Chain, Ledger, Spot};
use super::pieces::{self, Unpacked};
use super::reader::Reader;
use super::survey::{self, Survey};
use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::reach::{CATALOG, Origin};
use crate::model::slot::{self, STAMP_WORD};
use crate::model::table::Shape;
use crate::wire::edits::apply_runs;
use crate::wire::log::{self, Entry};
use farline_verbs::{LINE_BYTES, Region};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Some shards after one cut.
#[derive(Debug)]
pub struct Replayed {
    /// The cut.
    pub cut: CutNumber,
    /// The tables that there were.
    pub catalog: Catalog,
    /// The shards, in rising order.
    pub shards: Vec<ShardId>,
    /// The slots of each table, laid out as a node has them, with their stamps and no locks or links.
    pub regions: BTreeMap<TableId, Arc<Region>>,
}

/// The catalog after `cut`, which the disk must reach.
pub fn replay_catalog(
    files: &mut dyn Files,
    survey: &Survey,
    (origin, cut): (Origin, CutNumber),
) -> Result<Catalog, String> {
    let (mut catalog, mut is_sound) = (Catalog::default(), true);
    walk(files, survey, origin, &[(CATALOG, cut)], |note| {
        if let Kind::Piece(_) = note.kind {
            catalog = Catalog::default();
        }
        if let Kind::Piece(change) | Kind::Chunk(change) = note.kind {
            is_sound &= catalog.apply(change).is_some();
        }
    })?;
    is_sound.then_some(catalog).ok_or_else(|| "the list of tables is malformed".into())
}

/// These shards after `cut`, which the disk must reach. The `catalog` is that of the same cut, from any disk.
pub fn replay(
    files: &mut dyn Files,
    survey: &Survey,
    (origin, cut): (Origin, CutNumber),
    catalog: Catalog,
    shards: &[ShardId],
) -> Result<Replayed, String> {
    let mut tables = Vec::new();
    for entry in catalog.tables.values() {
        let region = Region::sparse(entry.shape.reserved_bytes());
        let region =
            region.map_err(|error| format!("there is no room for the table {}: {error}", entry.spec.name))?;
        tables.push((entry.shape, Arc::new(region)));
    }
    load(files, survey, origin, &tables, &Vec::from_iter(shards.iter().map(|&shard| (shard, cut))))?;
    let regions = tables.into_iter().map(|(shape, region)| (shape.table, region)).collect();
    let mut shards = shards.to_vec();
    shards.sort_unstable();
    Ok(Replayed { cut, catalog, shards, regions })
}

/// Fills empty `tables`, which are by rising id, with each of these shards as it was after its cut.
pub(super) fn load(
    files: &mut dyn Files,
    survey: &Survey,
    origin: Origin,
    tables: &[(Shape, Arc<Region>)],
    shards: &[(ShardId, CutNumber)],
) -> Result<(), String> {
    let mut slot = Vec::new();
    walk(files, survey, origin, shards, |note| apply(tables, note, &mut slot))
}

/// An entry for a slot that the base has yet to come to leaves nonsense there, and the base then writes over that.
fn apply(tables: &[(Shape, Arc<Region>)], Note { shard, cut, kind }: Note, slot: &mut Vec<u64>) {
    // The table may have been dropped since.
    let find = |table, offset: u64| {
        let has = |shape: Shape| offset.is_multiple_of(LINE_BYTES) && shape.contains(shard, offset);
        let index = tables.binary_search_by_key(&table, |(shape, _)| shape.table).ok()?;
        Some(&tables[index]).filter(|(shape, _)| has(*shape))
    };
    match kind {
        Kind::Chunk(bytes) => {
            for Entry { table, offset, edits, .. } in log::entries(cut, bytes) {
                let Some((shape, region)) = find(table, offset) else { continue };
                slot.resize(slot::words(shape.record_words()), 0);
                region.read_settled(offset, slot);
                // A follower may have been sent a chunk twice.
                if slot[STAMP_WORD] < cut.0 {
                    apply_runs(bytes, edits, shape.record_words(), slot);
                    slot::set_stamp(slot, cut.0);
                    region.write_unpublished(offset, slot);
                }
            }
        }
        Kind::Piece(bytes) => {
            let Some((table, slots)) = pieces::unpack(cut, bytes) else { return };
            for Unpacked { offset, stamp, words } in slots {
                let Some((shape, region)) = find(table, offset) else { continue };
                slot.clear();
                slot.resize(slot::words(shape.record_words()), 0);
                for (index, &word) in words.iter().take(shape.record_words()).enumerate() {
                    slot[slot::position(index)] = u64::from_le_bytes(word);
                }
                slot::set_stamp(slot, stamp);
                region.write_unpublished(offset, slot);
            }
        }
        _ => {}
    }
}

/// Visits the notes of each shard's newest chain that reaches its cut, up to that cut. It checks every frame again.
fn walk(
    files: &mut dyn Files,
    survey: &Survey,
    origin: Origin,
    shards: &[(ShardId, CutNumber)],
    mut visit: impl FnMut(Note),
) -> Result<(), String> {
    let reaches = |chain: &Chain, cut| chain.origin == origin && chain.reach().is_some_and(|it| it.has(cut));
    let (mut starts, mut needed) = (BTreeMap::<ShardId, (Spot, CutNumber)>::new(), Vec::new());
    for &(shard, cut) in shards {
        let chain = survey.ledger.chains_of(shard).iter().rfind(|chain| reaches(chain, cut));
        let chain = chain.ok_or_else(|| format!("no chain of {} reaches cut {cut}", name(shard)))?;
        starts.insert(shard, (chain.start, cut));
        needed.push(chain.files_up_to(cut));
    }
    let mut ledger = Ledger::default();
    for (&number, &length) in
        survey.sound_bytes.iter().filter(|(it, _)| needed.iter().any(|files| files.contains(it)))
    {
        let describe = |flaw| survey::describe(number, &flaw);
        let mut reader = Reader::open(files, number, length).map_err(describe)?;
        ledger.begin_file(number, reader.heading);
        while !starts.is_empty()
            && let Some(notes) = reader.next(files).map_err(describe)?
        {
            for note in notes {
                ledger.take(note);
                let start = starts.get(&note.shard).copied().filter(|&(start, _)| start < ledger.spot);
                let Some((start, cut)) = start else { continue };
                if let Kind::Chunk(_) | Kind::Piece(_) = note.kind {
                    (note.cut <= cut).then(|| visit(note));
                } else if ledger.chains_of(note.shard).iter().any(|it| it.start == start && reaches(it, cut))
                {
                    starts.remove(&note.shard);
                }
            }
            ledger.end_frame();
        }
    }
    starts
        .keys()
        .next()
        .map_or(Ok(()), |&shard| Err(format!("the chain of {} has changed meanwhile", name(shard))))
}

fn name(shard: ShardId) -> String {
    if shard == CATALOG { "the list of tables".into() } else { format!("shard {shard}") }
}
