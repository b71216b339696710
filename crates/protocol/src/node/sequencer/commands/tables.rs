//! Whether a table may be created, grown or renamed.

use crate::map::Map;
use crate::model::departed;
use crate::model::ids::TableId;
use crate::model::metadata::Metadata;
use crate::model::schema;
use crate::model::table::{Shape, TABLE_BYTES_MAX, TableEntry, TableSpec};
use crate::wire::message::{self, Rejection};

/// Keeps the description of the cluster, which every client fetches, small.
const TABLES_MAX: usize = 1024;
/// A description or a metadata that outgrew a frame would stop every client and every newcomer.
const SPECS_WORDS_MAX: usize = farline_verbs::BODY_WORDS_MAX / 8;
/// What a table takes besides: its id, shape and cut, and the passing name that it has in a restore.
const ENTRY_BYTES_MAX: usize = 128;
const _: () = assert!(
    8 * SPECS_WORDS_MAX + TABLES_MAX * ENTRY_BYTES_MAX + departed::BUDGET_BYTES + (1 << 20)
        <= 8 * farline_verbs::BODY_WORDS_MAX
);

/// The table to create, or `None` if this very order has created it already.
pub fn admit(map: &Map, metadata: &Metadata, spec: TableSpec) -> Result<Option<TableEntry>, Rejection> {
    check(&spec)?;
    let name = &spec.name;
    if let Some(entry) = metadata.tables.values().find(|entry| entry.spec.name == *name) {
        return if entry.spec == spec { Ok(None) } else { Err(Rejection::TableExists(spec.name)) };
    }
    refuse_during_restore(metadata, name, "created")?;
    check_limits(metadata.tables.values().map(|entry| &entry.spec), &spec)?;
    let entry = next_entry(map, metadata, spec)?;
    check_memory(map, metadata, &entry.spec.name, entry.shape)?;
    Ok(Some(entry))
}

/// It could take a name that the restore gives only at its end, when the old tables have long gone.
fn refuse_during_restore(metadata: &Metadata, name: &str, done: &str) -> Result<(), Rejection> {
    if metadata.is_restoring() {
        return Err(Rejection::Invalid(format!(
            "table {name:?} cannot be {done} during a restore; if that was cut short, run it again or drop its tables"
        )));
    }
    Ok(())
}

/// What a table will be once it has grown, or `None` if it is gone or large enough.
pub fn admit_growth(
    map: &Map,
    metadata: &Metadata,
    table: TableId,
    record_count: u64,
) -> Result<Option<Shape>, Rejection> {
    let Some(entry) = metadata.tables.get(&table).filter(|it| it.shape.record_count < record_count) else {
        return Ok(None);
    };
    let (name, grown) = (&entry.spec.name, entry.shape.grown_to(record_count));
    refuse_during_restore(metadata, name, "grown")?;
    check_limits(others(metadata, table), &TableSpec { record_count, ..entry.spec.clone() })?;
    check_memory(map, metadata, name, grown)?;
    // A loss is a tail of its shard, so it would take in the new records.
    let mut map = map.clone();
    map.forget_idle_losses(metadata, &metadata.rescued);
    if map.losses_but(&metadata.rescued).affect(grown) {
        return Err(Rejection::Invalid(format!(
            "table {name:?} cannot be grown after a salvage, until the tables that lost records have been dropped"
        )));
    }
    Ok(Some(grown))
}

/// Whether a table is to be renamed. It is not if it is gone, or has that name.
pub fn admit_name(metadata: &Metadata, table: TableId, name: &str) -> Result<bool, Rejection> {
    let Some(entry) = metadata.tables.get(&table).filter(|it| it.spec.name != name) else { return Ok(false) };
    refuse_during_restore(metadata, &entry.spec.name, "renamed")?;
    admit_names(metadata, &[(table, name.into())])?;
    check_limits(others(metadata, table), &TableSpec { name: name.into(), ..entry.spec.clone() })?;
    Ok(true)
}

/// What must be dropped for a table to take this name, if it has yet to.
pub fn admit_replacement(
    metadata: &Metadata,
    table: TableId,
    name: &str,
    replaces: Option<TableId>,
) -> Result<Option<Vec<TableId>>, Rejection> {
    let mut rest = metadata.clone();
    let old = rest
        .tables
        .extract_if(.., |&other, entry| replaces == Some(other) && other != table && entry.spec.name == name);
    let old = Vec::from_iter(old.map(|(id, _)| id));
    Ok(admit_name(&rest, table, name)?.then_some(old))
}

fn others(metadata: &Metadata, table: TableId) -> impl Iterator<Item = &TableSpec> {
    metadata.tables.values().filter(move |entry| entry.shape.table != table).map(|entry| &entry.spec)
}

/// Whether any cluster may have a table beside `others`. This counts only what a checkpoint holds of them, so
/// that the tables which one cluster has taken pass in every other.
pub fn check_limits<'a>(
    others: impl Iterator<Item = &'a TableSpec>,
    spec: &'a TableSpec,
) -> Result<(), Rejection> {
    let (specs, name) = (Vec::from_iter(others.chain([spec])), &spec.name);
    if specs.len() > TABLES_MAX {
        return Err(Rejection::TooLarge(format!(
            "table {name:?}: the cluster has {TABLES_MAX} tables already"
        )));
    }
    if message::encode(&specs).len() > SPECS_WORDS_MAX {
        return Err(Rejection::TooLarge(format!(
            "table {name:?}: the schemas of all tables together may take {} MiB",
            SPECS_WORDS_MAX >> 17
        )));
    }
    Ok(())
}

/// Whether every member has room for one more table, or for what one has grown by.
pub fn check_memory(map: &Map, metadata: &Metadata, name: &str, shape: Shape) -> Result<(), Rejection> {
    let (shard_bytes_in_use, before) = (metadata.shard_bytes(), metadata.tables.get(&shape.table));
    let more_bytes = shape.shard_bytes() - before.map_or(0, |entry| entry.shape.shard_bytes());
    for (index, member) in map.indexes().zip(&map.members) {
        let shards = map.shards_of(index).count() as u64;
        let free_bytes = member.memory_bytes.saturating_sub(shard_bytes_in_use.saturating_mul(shards));
        let needed_bytes = more_bytes.saturating_mul(shards);
        if needed_bytes > free_bytes {
            return Err(Rejection::TooLarge(format!(
                "table {name:?} needs {} MiB of memory on node {}, which has {} MiB free",
                needed_bytes.div_ceil(1 << 20),
                member.address,
                free_bytes >> 20
            )));
        }
    }
    if shape.reserved_bytes() > TABLE_BYTES_MAX {
        let most = TABLE_BYTES_MAX >> 40;
        return Err(Rejection::TooLarge(format!("table {name:?} would take over {most} TiB of addresses")));
    }
    Ok(())
}

/// Whether a table makes sense in any cluster.
pub fn check(TableSpec { name, schema, .. }: &TableSpec) -> Result<(), Rejection> {
    schema::check_name("table", name).map_err(Rejection::Invalid)?;
    schema.check().map_err(|reason| Rejection::Invalid(format!("table {name:?}: {reason}")))
}

/// What a table that has been [checked](check) would be, if it were created next.
pub fn next_entry(map: &Map, metadata: &Metadata, spec: TableSpec) -> Result<TableEntry, Rejection> {
    if metadata.next_table == TableId(u32::MAX) {
        return Err(Rejection::TooLarge(format!(
            "table {:?}: the cluster has used up its table ids, so restore a checkpoint into a new one",
            spec.name
        )));
    }
    let shape = Shape::new(
        metadata.next_table,
        spec.schema.record_bytes() as u16,
        map.shard_bits(),
        spec.record_count,
    );
    Ok(TableEntry { spec, shape, since: metadata.cut.next() })
}

/// Whether these tables may take these names.
pub fn admit_names(metadata: &Metadata, names: &[(TableId, String)]) -> Result<(), Rejection> {
    for (index, (table, name)) in names.iter().enumerate() {
        schema::check_name("table", name).map_err(Rejection::Invalid)?;
        if !metadata.tables.contains_key(table) {
            return Err(Rejection::Invalid(format!(
                "table {name:?} was dropped while it was being restored"
            )));
        }
        if names[..index].iter().any(|(earlier, _)| earlier == table) {
            return Err(Rejection::Invalid(format!("table {name:?} is given two names")));
        }
        let is_taken =
            metadata.tables.iter().any(|(other, entry)| other != table && entry.spec.name == *name);
        if is_taken || names[..index].iter().any(|(_, earlier)| earlier == name) {
            return Err(Rejection::TableExists(name.clone()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Placement;
    use crate::model::ids::{Epoch, JobId};
    use crate::model::job::RestoreCommand;
    use crate::model::metadata::Event;
    use crate::model::schema::{NAME_BYTES_MAX, Schema, Type};
    use crate::node::sequencer::commands::restore;
    use farline_verbs::BODY_WORDS_MAX;

    fn map() -> Map {
        let (cluster, epoch, began) = (7, Epoch(1), Default::default());
        Map {
            cluster,
            epoch,
            began,
            waits_for_all: false,
            five_witnesses: None,
            members: vec![],
            standings: vec![],
            shards: vec![Placement::default()],
            losses: vec![],
            unsealed: Vec::new(),
            history: Default::default(),
            most_machines: 0,
            witness_shard: Default::default(),
            sequencer_rank: 0,
        }
    }

    #[test]
    fn tables_are_refused_before_their_ids_wrap() {
        let (map, mut metadata) = (map(), Metadata::new(7));
        metadata.next_table = TableId(u32::MAX - 1);
        let schema = Schema::new().plain("value", Type::U8);
        let spec =
            |name: &str| TableSpec { name: name.into(), schema: schema.clone(), record_count: 1, nonce: 0 };
        metadata.record(&Event::Create(admit(&map, &metadata, spec("last")).unwrap().unwrap().into()));
        assert!(matches!(admit(&map, &metadata, spec("more")), Err(Rejection::TooLarge(_))));
    }

    #[test]
    fn tables_are_refused_before_the_metadata_outgrows_a_frame() {
        let map = map();
        let long_name = |field: u32| format!("{field:0NAME_BYTES_MAX$}");
        let schema = (0..4096).fold(Schema::new(), |schema, field| schema.plain(long_name(field), Type::U8));
        let mut metadata = Metadata::new(map.cluster);
        let rejection = (0..).find_map(|nonce: u64| {
            assert!(message::encode(&metadata).len() < BODY_WORDS_MAX);
            let spec = TableSpec { name: nonce.to_string(), schema: schema.clone(), record_count: 1, nonce };
            let create = |entry: Option<TableEntry>| Event::Create(entry.expect("the name is new").into());
            admit(&map, &metadata, spec).map(|entry| metadata.record(&create(entry))).err()
        });
        assert!(matches!(rejection, Some(Rejection::TooLarge(_))));
    }

    /// The restored tables have longer names at first, and their ids and cuts may take more bytes.
    #[test]
    fn tables_that_reach_the_limits_to_the_byte_can_be_restored() {
        let (map, mut metadata, mut tables) = (map(), Metadata::new(7), Vec::new());
        let long_name = |field: usize| format!("{field:0NAME_BYTES_MAX$}");
        let wide = |fields| (0..fields).fold(Schema::new(), |all, it| all.plain(long_name(it), Type::U8));
        let narrow = |bytes| Schema::new().plain("v".repeat(bytes), Type::U8);
        let schemas = [4096, 512, 64, 8, 1].map(wide).into_iter().chain((1..=64).rev().map(narrow));
        for schema in schemas {
            let spec = |nonce| TableSpec {
                name: format!("t{nonce}"),
                schema: schema.clone(),
                record_count: 1,
                nonce,
            };
            while let Ok(Some(entry)) = admit(&map, &metadata, spec(tables.len() as u64)) {
                tables.push(entry.spec.clone());
                metadata.record(&Event::Create(entry.into()));
            }
        }
        let mut other = Metadata::new(7);
        other.next_table = TableId(1 << 30);
        let mut command =
            RestoreCommand { attempt: JobId(1), cluster: 7, table_changes: 0, force: true, tables };
        assert_eq!(restore::begin(&map, &other, &command).err(), None);
        command.tables.push(TableSpec { name: "more".into(), schema: wide(1), record_count: 1, nonce: 0 });
        assert!(matches!(restore::begin(&map, &other, &command), Err(Rejection::TooLarge(_))));
    }
}
