//! Whether a table may be created.

use crate::ledger::Ledger;
use crate::map::Map;
use crate::message::Rejection;
use crate::schema;
use crate::table::{Shape, TableEntry, TableSpec};

/// Keeps the description of the cluster, which every client fetches, small.
const TABLES_MAX: usize = 1024;

/// The table to create, or `None` if this very order has created it already.
pub fn admit(map: &Map, ledger: &Ledger, spec: TableSpec) -> Result<Option<TableEntry>, Rejection> {
    let name = &spec.name;
    schema::check_name("table", name).map_err(Rejection::Invalid)?;
    spec.schema.check().map_err(|reason| Rejection::Invalid(format!("table {name:?}: {reason}")))?;
    if let Some(entry) = ledger.tables.values().find(|entry| entry.spec.name == *name) {
        return if entry.spec == spec { Ok(None) } else { Err(Rejection::TableExists(spec.name)) };
    }
    if ledger.tables.len() >= TABLES_MAX {
        return Err(Rejection::TooLarge(format!(
            "table {name:?}: the cluster has {TABLES_MAX} tables already"
        )));
    }
    let shape = Shape {
        table: ledger.next_table,
        record_bytes: spec.schema.record_bytes() as u16,
        shard_bits: map.shard_bits(),
        record_count: spec.record_count,
    };
    let shard_bytes_in_use = ledger.shard_bytes();
    for (index, member) in map.indexes().zip(&map.members) {
        let shards = map.shards_of(index).count() as u64;
        let free_bytes = member.memory_bytes.saturating_sub(shards * shard_bytes_in_use);
        let needed_bytes = shape.shard_bytes().saturating_mul(shards);
        if needed_bytes > free_bytes {
            return Err(Rejection::TooLarge(format!(
                "table {name:?} needs {} MiB of memory on node {}, which has {} MiB free",
                needed_bytes.div_ceil(1 << 20),
                member.address,
                free_bytes >> 20
            )));
        }
    }
    Ok(Some(TableEntry { spec, shape }))
}
