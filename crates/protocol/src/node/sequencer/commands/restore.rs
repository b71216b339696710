//! Whether a restore may begin, and whether it may end.
//!
//! Its client checks files for minutes between its look at the cluster and its order. So all that the order depends on
//! is tested here, against the metadata of the very cut that would carry it out.

use super::tables;
use crate::map::{COPIES, Map, machines};
use crate::model::ids::TableId;
use crate::model::job::{AWAITED, RECORDS_ARE_DUE, RestoreCommand};
use crate::model::metadata::{Event, Metadata, Restoration};
use crate::model::schema::{Schema, Type};
use crate::model::table::{TableEntry, TableSpec};
use crate::wire::message::{BOOTSTRAPPED_ANEW, Rejection, TOO_FEW_MACHINES};
use std::sync::Arc;

/// What follows the drop of every table in the cut that begins a restore, or `None` if it has begun already.
pub fn begin(
    map: &Map,
    metadata: &Metadata,
    command: &RestoreCommand,
) -> Result<Option<Vec<Event>>, Rejection> {
    let last = metadata.last_restore.as_ref();
    if last.is_some_and(|last| last.attempt == command.attempt) {
        return Ok(None);
    }
    let live = metadata.tables.values().find(|entry| !metadata.is_unfinished(entry.shape.table));
    let refusal = if command.cluster != map.cluster {
        BOOTSTRAPPED_ANEW.into()
    } else if let Some(entry) = live.filter(|_| !command.force) {
        RestoreCommand::refusal(&entry.spec.name)
    } else if last.is_some_and(|last| must_yield(command, last)) {
        "another restore has begun since this one did".into()
    } else if RestoreCommand::is_unasked(command.attempt) && require_whole(metadata, true).is_ok() {
        "the cluster awaits no restore any more".into()
    } else {
        let entries = admit(map, metadata, command)?;
        let restoring = Event::Restoring(command.attempt, entries.iter().map(|it| it.shape.table).collect());
        return Ok(Some([restoring].into_iter().chain(entries.into_iter().map(Event::Create)).collect()));
    };
    Err(Rejection::Invalid(refusal))
}

/// An operator's restore goes before an unfinished one that nobody has asked for. Otherwise the first to begin goes on.
fn must_yield(command: &RestoreCommand, last: &Restoration) -> bool {
    match [command.attempt, last.attempt].map(RestoreCommand::is_unasked) {
        [true, false] => true,
        [false, true] if !last.is_finished => false,
        _ => last.attempt != AWAITED && last.began > command.table_changes,
    }
}

/// Fails while tables are due back: a restore is unfinished, or the cluster `is_for_restore` and none has begun.
pub fn require_whole(metadata: &Metadata, is_for_restore: bool) -> Result<(), Rejection> {
    if metadata.is_restoring() || (is_for_restore && metadata.table_changes == 0) {
        return Err(Rejection::Invalid(RECORDS_ARE_DUE.into()));
    }
    Ok(())
}

/// What begins a restore of one small table, in place of the one that a new cluster awaits. As after any restore that
/// was cut short, no table is then created until an operator has run it again, or dropped that table.
pub fn stand_in(map: &Map, metadata: &Metadata) -> Result<Vec<Event>, Rejection> {
    let schema = Schema::new().plain("awaited", Type::U8);
    let tables = vec![TableSpec { name: "awaited".into(), schema, record_count: 1, nonce: 0 }];
    let command =
        RestoreCommand { attempt: AWAITED, cluster: map.cluster, table_changes: 0, force: false, tables };
    Ok(begin(map, metadata, &command)?.unwrap_or_default())
}

/// Whether a new cluster with this first map would take a checkpoint with these tables. It is asked before an old one is given up.
/// Returns what they take of each shard.
pub fn would_take_restore(map: &Map, tables: Vec<TableSpec>) -> Result<u64, Rejection> {
    if machines(&map.members) < COPIES {
        return Err(Rejection::Invalid(TOO_FEW_MACHINES.into()));
    }
    let command =
        RestoreCommand { attempt: AWAITED, cluster: map.cluster, table_changes: 0, force: false, tables };
    let entries = admit(map, &Metadata::new(map.cluster), &command)?;
    Ok(entries.iter().map(|entry| entry.shape.shard_bytes()).sum())
}

/// The new tables, if there is room for them once the old ones have gone.
fn admit(
    map: &Map,
    metadata: &Metadata,
    command: &RestoreCommand,
) -> Result<Vec<Arc<TableEntry>>, Rejection> {
    let (mut emptied, mut entries) = (Metadata::new(map.cluster), Vec::new());
    (emptied.cut, emptied.next_table) = (metadata.cut, metadata.next_table);
    for (index, spec) in command.tables.iter().enumerate() {
        tables::check(spec)?;
        let passing = TableSpec { name: command.passing_name(index), ..spec.clone() };
        let entry = Arc::new(tables::next_entry(map, &emptied, passing)?);
        emptied.record(&Event::Create(Arc::clone(&entry)));
        entries.push(entry);
    }
    // The limits are on all tables together, and to test them a thousand times would hold up the cuts.
    if let Some(index) = (0..entries.len()).max_by_key(|&index| entries[index].shape.shard_bytes()) {
        emptied.tables.remove(&entries[index].shape.table);
        let (before, spec, after) =
            (&command.tables[..index], &command.tables[index], &command.tables[index + 1..]);
        tables::check_limits(before.iter().chain(after), spec)
            .and_then(|()| tables::check_memory(map, &emptied, &spec.name, entries[index].shape))
            .map_err(|rejection| match rejection {
                Rejection::TooLarge(reason) => Rejection::TooLarge(format!("cannot restore {reason}")),
                other => other,
            })?;
    }
    Ok(entries)
}

/// Whether these tables are yet to take these names. They are not if this very order has been carried out.
pub fn end(metadata: &Metadata, names: &[(TableId, String)]) -> Result<bool, Rejection> {
    match &metadata.last_restore {
        Some(last) if !last.tables.iter().eq(names.iter().map(|(table, _)| table)) => {
            Err(Rejection::Invalid("another restore has taken the place of this one".into()))
        }
        Some(last) if last.is_finished => Ok(false),
        _ => tables::admit_names(metadata, names).map(|()| true),
    }
}
