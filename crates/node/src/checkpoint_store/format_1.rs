//! A manifest as format 1 stores it. Postcard goes by the order of fields and variants, so these types never change.
//!
//! None is the protocol's, since those change with the wire. Only the conversions follow them.

use super::format;
use farline_protocol::model::{ids, job, schema, table};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    state: StateId,
    restored_from: Option<StateId>,
    contents: Contents,
    blocks: Vec<Block>,
}

#[derive(Serialize, Deserialize)]
struct StateId {
    unix_milliseconds: u64,
    /// Its history.
    cluster: u64,
    epoch: Epoch,
    cut: CutNumber,
}

#[derive(Serialize, Deserialize)]
struct Epoch(u32);

#[derive(Serialize, Deserialize)]
struct CutNumber(u64);

#[derive(Serialize, Deserialize)]
struct ShardId(u16);

#[derive(Serialize, Deserialize)]
struct Contents {
    tables: Vec<TableSpec>,
    shard_count: u16,
    shards: Vec<ShardId>,
}

#[derive(Serialize, Deserialize)]
struct TableSpec {
    name: String,
    schema: Schema,
    record_count: u64,
    nonce: u64,
}

#[derive(Serialize, Deserialize)]
struct Schema {
    fields: Vec<FieldSpec>,
}

#[derive(Serialize, Deserialize)]
struct FieldSpec {
    name: String,
    kind: Type,
    counter: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Type {
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    Bytes(u16),
}

#[derive(Serialize, Deserialize)]
struct Block {
    table: usize,
    shard: ShardId,
    bytes: u32,
    hash: [u8; 32],
}

impl From<&format::Manifest> for Manifest {
    fn from(manifest: &format::Manifest) -> Manifest {
        let format::Manifest { state, restored_from, contents, blocks } = manifest;
        let job::Contents { tables, shard_count, shards } = contents;
        let shards = shards.iter().map(|shard| ShardId(shard.0)).collect();
        let block = |&format::Block { table, shard, bytes, hash }| Block {
            table,
            shard: ShardId(shard.0),
            bytes,
            hash,
        };
        Manifest {
            state: (*state).into(),
            restored_from: restored_from.map(Into::into),
            contents: Contents {
                tables: tables.iter().map(Into::into).collect(),
                shard_count: *shard_count,
                shards,
            },
            blocks: blocks.iter().map(block).collect(),
        }
    }
}

impl From<Manifest> for format::Manifest {
    fn from(Manifest { state, restored_from, contents, blocks }: Manifest) -> format::Manifest {
        let Contents { tables, shard_count, shards } = contents;
        let shards = shards.into_iter().map(|shard| ids::ShardId(shard.0)).collect();
        let block = |Block { table, shard, bytes, hash }| format::Block {
            table,
            shard: ids::ShardId(shard.0),
            bytes,
            hash,
        };
        format::Manifest {
            state: state.into(),
            restored_from: restored_from.map(Into::into),
            contents: job::Contents {
                tables: tables.into_iter().map(Into::into).collect(),
                shard_count,
                shards,
            },
            blocks: blocks.into_iter().map(block).collect(),
        }
    }
}

impl From<job::StateId> for StateId {
    fn from(job::StateId { unix_milliseconds, history, epoch, cut }: job::StateId) -> StateId {
        StateId { unix_milliseconds, cluster: history, epoch: Epoch(epoch.0), cut: CutNumber(cut.0) }
    }
}

impl From<StateId> for job::StateId {
    fn from(StateId { unix_milliseconds, cluster, epoch, cut }: StateId) -> job::StateId {
        let (epoch, cut) = (ids::Epoch(epoch.0), ids::CutNumber(cut.0));
        job::StateId { unix_milliseconds, history: cluster, epoch, cut }
    }
}

impl From<&table::TableSpec> for TableSpec {
    fn from(&table::TableSpec { ref name, ref schema, record_count, nonce }: &table::TableSpec) -> TableSpec {
        let field = |&schema::FieldSpec { ref name, kind, counter }| FieldSpec {
            name: name.clone(),
            kind: kind.into(),
            counter,
        };
        let fields = schema.fields().map(|(spec, _)| field(spec)).collect();
        TableSpec { name: name.clone(), schema: Schema { fields }, record_count, nonce }
    }
}

impl From<TableSpec> for table::TableSpec {
    fn from(TableSpec { name, schema, record_count, nonce }: TableSpec) -> table::TableSpec {
        let field =
            |FieldSpec { name, kind, counter }| schema::FieldSpec { name, kind: kind.into(), counter };
        let schema = schema.fields.into_iter().map(field).fold(schema::Schema::new(), schema::Schema::with);
        table::TableSpec { name, schema, record_count, nonce }
    }
}

macro_rules! convert_types {
    ($from:ty => $to:ty) => {
        convert_types!($from => $to: U8 U16 U32 U64 I8 I16 I32 I64 F32 F64);
    };
    ($from:ty => $to:ty: $($number:ident)*) => {
        impl From<$from> for $to {
            fn from(kind: $from) -> Self {
                type Other = $from;
                match kind {
                    $(Other::$number => Self::$number,)*
                    Other::Bytes(bytes) => Self::Bytes(bytes),
                }
            }
        }
    };
}

convert_types!(schema::Type => Type);
convert_types!(Type => schema::Type);
