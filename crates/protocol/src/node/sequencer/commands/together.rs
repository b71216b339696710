//! Orders that concern several tables, all of which change in one cut, or else none. So a keyed table is never there in
//! part, whoever asks and however late.

use super::tables;
use crate::map::Map;
use crate::model::ids::TableId;
use crate::model::keyed::{self, Makeup, Piece};
use crate::model::metadata::{Event, Metadata};
use crate::model::table::{TableEntry, TableSpec};
use crate::wire::message::Rejection;
use std::borrow::Cow;
use std::sync::Arc;

/// The events for all the `steps`, each of which is judged as though the earlier ones had happened.
fn admit_each<S>(
    metadata: &Metadata,
    steps: impl IntoIterator<Item = S>,
    admit: impl Fn(&Metadata, S) -> Result<Option<Event>, Rejection>,
) -> Result<Vec<Event>, Rejection> {
    let (mut trial, mut events, mut recorded) = (Cow::Borrowed(metadata), Vec::new(), 0);
    for step in steps {
        events[recorded..].iter().for_each(|event| trial.to_mut().record(event));
        recorded = events.len();
        events.extend(admit(&trial, step)?);
    }
    Ok(events)
}

/// The keyed table that goes with an order for `table`. Programs hold one by its head or by its records.
fn whole_of(
    metadata: &Metadata,
    table: TableId,
) -> Result<Option<(Makeup<'_, TableEntry>, Piece)>, Rejection> {
    let all = metadata.tables.values().map(|entry| &**entry);
    match metadata.tables.get(&table).and_then(|entry| Makeup::of(all, &entry.spec.name)) {
        Some((whole, piece @ (Piece::Keys | Piece::Index))) => Err(Rejection::Invalid(whole.refusal(piece))),
        found => Ok(found),
    }
}

pub fn create(map: &Map, metadata: &Metadata, specs: &[TableSpec]) -> Result<Vec<Event>, Rejection> {
    admit_each(metadata, specs, |metadata, spec| {
        Ok(tables::admit(map, metadata, spec.clone())?.map(|entry| Event::Create(Arc::new(entry))))
    })
}

pub fn grow_each(map: &Map, metadata: &Metadata, sizes: &[(TableId, u64)]) -> Result<Vec<Event>, Rejection> {
    admit_each(metadata, sizes, |metadata, &(table, count)| {
        Ok(tables::admit_growth(map, metadata, table, count)?.map(|_| Event::Grow(table, count)))
    })
}

/// Each id of a keyed table has a key as well as a record.
pub fn grow(map: &Map, metadata: &Metadata, table: TableId, count: u64) -> Result<Vec<Event>, Rejection> {
    let keys = match whole_of(metadata, table)? {
        Some((whole, Piece::Head)) => return Err(Rejection::Invalid(whole.refusal(Piece::Head))),
        found => found.and_then(|(whole, _)| whole.get(Piece::Keys)).map(|keys| keys.shape.table),
    };
    grow_each(map, metadata, &Vec::from_iter([table].into_iter().chain(keys).map(|table| (table, count))))
}

/// The parts' names follow the head's, so that none of them looks like a leftover.
pub fn rename(metadata: &Metadata, table: TableId, name: &str) -> Result<Vec<Event>, Rejection> {
    let names = match whole_of(metadata, table)? {
        None => vec![(table, name.to_owned())],
        Some((whole, _)) if whole.is_damaged_copy() => return Err(Rejection::Invalid(whole.damage())),
        Some((whole, _)) => {
            keyed::check_name(name).map_err(Rejection::Invalid)?;
            whole.pieces().map(|(piece, entry)| (entry.shape.table, piece.name(name, whole.seed))).collect()
        }
    };
    admit_each(metadata, names, |metadata, (table, name)| {
        Ok(tables::admit_name(metadata, table, &name)?.then_some(Event::Rename(table, name)))
    })
}

/// All that goes if `table` is dropped.
pub fn dropped_with(metadata: &Metadata, table: TableId) -> Result<Vec<TableId>, Rejection> {
    let ids =
        |(whole, _): (Makeup<'_, TableEntry>, _)| whole.pieces().map(|(_, it)| it.shape.table).collect();
    Ok(whole_of(metadata, table)?.map_or_else(|| vec![table], ids))
}
