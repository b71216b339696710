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
use crate::thread_pool::ThreadPool;
use crate::wire::edits::apply_runs;
use crate::wire::log::{self, Entry};
use farline_verbs::{LINE_BYTES, Region};
use std::collections::BTreeMap;
use std::sync::Arc;

/// So many slots are prefetched together, so that their misses in the cache overlap.
const PREFETCH_BURST: usize = 32;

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
pub fn replay_catalog(survey: &Survey, (origin, cut): (Origin, CutNumber)) -> Result<Catalog, String> {
    let (chain, mut catalog) = (chain_of(survey, origin, (CATALOG, cut))?, Catalog::default());
    let is_of_chain = |spot: Spot| spot > chain.start && chain.files_up_to(cut).contains(&spot.0);
    for note in survey.catalog_notes.iter().filter(|note| is_of_chain(note.spot) && note.cut <= cut) {
        if note.is_base {
            catalog = Catalog::default();
        }
        catalog.apply(&note.change).ok_or("the list of tables is malformed")?;
    }
    Ok(catalog)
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
    load(files, survey, origin, &tables, &Vec::from_iter(shards.iter().map(|&shard| (shard, cut))), None)?;
    let regions = tables.into_iter().map(|(shape, region)| (shape.table, region)).collect();
    let mut shards = shards.to_vec();
    shards.sort_unstable();
    Ok(Replayed { cut, catalog, shards, regions })
}

/// Fills empty `tables`, which are by rising id, with each of these shards as it was after its cut. With `lanes`, so
/// many threads share the shards.
pub(super) fn load(
    files: &mut dyn Files,
    survey: &Survey,
    origin: Origin,
    tables: &[(Shape, Arc<Region>)],
    shards: &[(ShardId, CutNumber)],
    lanes: Option<(&dyn ThreadPool, usize)>,
) -> Result<(), String> {
    walk(files, survey, origin, shards, |notes| match lanes.filter(|&(_, count)| count > 1) {
        None => apply(tables, notes.iter()),
        Some((pool, count)) => {
            // A base fills frame after frame with one shard. Pieces that follow one cut may be written in any order.
            let is_base =
                notes.iter().all(|note| matches!(note.kind, Kind::Piece(_)) && note.cut == notes[0].cut);
            let lane_of = |index, note: &Note| if is_base { index } else { note.shard.index() } % count;
            let share =
                |lane| notes.iter().enumerate().filter(move |it| lane_of(it.0, it.1) == lane).map(|it| it.1);
            pool.run(&mut (0..count).map(|lane| Box::new(move || apply(tables, share(lane))) as Box<_>));
        }
    })
}

/// An entry for a slot that the base has yet to come to leaves nonsense there, and the base then writes over that.
fn apply<'a>(tables: &[(Shape, Arc<Region>)], notes: impl Iterator<Item = &'a Note<'a>>) {
    // The table may have been dropped since.
    let find =
        |table| tables.binary_search_by_key(&table, |(shape, _)| shape.table).ok().map(|it| &tables[it]);
    let has =
        |shape: Shape, shard, offset: u64| offset.is_multiple_of(LINE_BYTES) && shape.contains(shard, offset);
    let (mut slot, mut burst) = (Vec::new(), Vec::with_capacity(PREFETCH_BURST));
    for &Note { shard, cut, kind } in notes {
        match kind {
            Kind::Chunk(bytes) => {
                for entry in log::entries(cut, bytes) {
                    let Some(table) = find(entry.table).filter(|it| has(it.0, shard, entry.offset)) else {
                        continue;
                    };
                    (entry.offset..entry.offset + table.0.slot_bytes())
                        .step_by(LINE_BYTES as usize)
                        .take(2)
                        .for_each(|line| table.1.prefetch_unpublished(line));
                    burst.push((table, cut, bytes, entry));
                    if burst.len() == PREFETCH_BURST {
                        burst.drain(..).for_each(|entry| apply_entry(entry, &mut slot));
                    }
                }
            }
            Kind::Piece(bytes) => {
                burst.drain(..).for_each(|entry| apply_entry(entry, &mut slot));
                let Some((table, slots)) = pieces::unpack(cut, bytes) else { continue };
                let Some((shape, region)) = find(table) else { continue };
                slot.resize(slot::words(shape.record_words()), 0);
                for Unpacked { offset, stamp, words } in slots.filter(|it| has(*shape, shard, it.offset)) {
                    slot.fill(0);
                    for (index, &word) in words.iter().take(shape.record_words()).enumerate() {
                        slot[slot::position(index)] = u64::from_le_bytes(word);
                    }
                    slot::set_stamp(&mut slot, stamp);
                    region.write_unpublished(offset, &slot);
                }
            }
            _ => {}
        }
    }
    burst.into_iter().for_each(|entry| apply_entry(entry, &mut slot));
}

/// `slot` is room for a copy of the entry's.
#[inline]
fn apply_entry(
    ((shape, region), cut, bytes, entry): (&(Shape, Arc<Region>), CutNumber, &[u8], Entry),
    slot: &mut Vec<u64>,
) {
    slot.resize(slot::words(shape.record_words()), 0);
    region.read_settled(entry.offset, slot);
    // A follower may have been sent a chunk twice.
    if slot[STAMP_WORD] < cut.0 {
        apply_runs(bytes, entry.edits, shape.record_words(), slot);
        slot::set_stamp(slot, cut.0);
        region.write_unpublished(entry.offset, slot);
    }
}

fn reaches(chain: &Chain, origin: Origin, cut: CutNumber) -> bool {
    chain.origin == origin && chain.reach().is_some_and(|it| it.has(cut))
}

/// The newest that reaches a shard's cut.
fn chain_of(survey: &Survey, origin: Origin, (shard, cut): (ShardId, CutNumber)) -> Result<&Chain, String> {
    let chain = survey.ledger.chains_of(shard).iter().rfind(|chain| reaches(chain, origin, cut));
    chain.ok_or_else(|| format!("no chain of {} reaches cut {cut}", name(shard)))
}

/// Visits the notes of each shard's chain up to its cut, a frame at a time. It checks every frame again.
fn walk(
    files: &mut dyn Files,
    survey: &Survey,
    origin: Origin,
    shards: &[(ShardId, CutNumber)],
    mut visit: impl FnMut(&[Note]),
) -> Result<(), String> {
    let (mut starts, mut needed) = (BTreeMap::<ShardId, (Spot, CutNumber)>::new(), Vec::new());
    for &(shard, cut) in shards {
        let chain = chain_of(survey, origin, (shard, cut))?;
        starts.insert(shard, (chain.start, cut));
        needed.push(chain.files_up_to(cut));
    }
    let mut ledger = Ledger::default();
    for (&number, &beginning) in
        survey.beginnings.iter().filter(|(it, _)| needed.iter().any(|files| files.contains(it)))
    {
        let mut reader = Reader::reopen(number, survey.sound_bytes[&number], beginning);
        ledger.begin_file(number, reader.heading);
        while !starts.is_empty()
            && let Some(mut notes) = reader.next(files).map_err(|flaw| survey::describe(number, &flaw))?
        {
            notes.retain(|&note| {
                ledger.take(note);
                let start = starts.get(&note.shard).copied().filter(|&(start, _)| start < ledger.spot);
                let Some((start, cut)) = start else { return false };
                if let Kind::Chunk(_) | Kind::Piece(_) = note.kind {
                    return note.cut <= cut;
                } else if ledger
                    .chains_of(note.shard)
                    .iter()
                    .any(|it| it.start == start && reaches(it, origin, cut))
                {
                    starts.remove(&note.shard);
                }
                false
            });
            visit(&notes);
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
