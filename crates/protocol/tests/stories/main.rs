//! Races that a random schedule would seldom find, each told step by step to one state machine.

mod bootstrap;
mod engine;
mod inheritance;
mod locks;
mod node;
mod reconfig;
mod salvage;
mod session_outcomes;
mod slow_links;
mod slow_members;

use farline_protocol::map::{Lineage, Map, Member, Replicas};
use farline_protocol::model::ids::{Epoch, MemberIndex, NodeId, TableId};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Shape, TableEntry, TableSpec};
use farline_protocol::wire::message::{Condition, Effort};
use std::sync::Arc;

const CLUSTER: u64 = 7;
const SHAPE: Shape = Shape { table: TableId(16), record_bytes: 8, shard_bits: 0, record_count: 1 };

/// Those from 900 share a machine, and so does each hundred from 1,000.
fn member(number: u16) -> Member {
    Member {
        id: NodeId(number.into()),
        address: ([127, 0, 0, 1], number).into(),
        machine: if number < 900 { number } else { number / 100 * 100 }.to_string(),
        pid: 1,
        memory_bytes: 1 << 30,
        draining: false,
    }
}

/// What a member says of itself when it serves in `epoch`, has all its shards and suspects nobody.
fn well(number: u16, epoch: Epoch) -> Condition {
    Condition {
        member: member(number),
        sealed: epoch,
        serving: Some(epoch),
        rebuilt: true,
        completed: Vec::new(),
        is_slow: false,
        has_gaps: false,
        effort: Effort::default(),
        suspects: Vec::new(),
        laggards: Vec::new(),
        proposing: None,
    }
}

/// A map of one shard, which the first of `members` leads and the first `whole` of them have.
fn map(epoch: u32, members: &[u16], whole: u8) -> Arc<Map> {
    let shard =
        Replicas { members: (0..members.len() as u16).map(MemberIndex).collect(), whole, leaving: None };
    let members = members.iter().map(|&number| member(number)).collect();
    Arc::new(Map {
        cluster: CLUSTER,
        epoch: Epoch(epoch),
        members,
        shards: vec![shard],
        losses: Vec::new(),
        lineage: Lineage::default(),
    })
}

/// A table of one record with one number.
fn table() -> Arc<TableEntry> {
    let schema = Schema::new().plain("label", Type::U64);
    let spec = TableSpec { name: "graph".into(), schema, record_count: 1, nonce: 0 };
    Arc::new(TableEntry { spec, shape: SHAPE })
}
