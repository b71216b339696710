//! Races that a random schedule would seldom find, each told step by step to one state machine.

mod bootstrap;
mod cluster;
mod engine;
mod first_contact;
mod locks;
mod node;
mod session_outcomes;
mod slow_members;

use farline_protocol::map::{COPIES, Follower, Map, Member, Placement, Standing};
use farline_protocol::model::ids::{CutNumber, Epoch, MemberIndex, NodeId, TableId};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Shape, TableEntry, TableSpec};
use std::sync::Arc;

const CLUSTER: u64 = 7;
/// The last cut before any [`map`].
const BEGAN: CutNumber = CutNumber(5);
const SHAPE: Shape = Shape::new(TableId(16), 8, 0, 1);

/// Those from 900 share a machine, and so does each hundred from 1,000. A cluster that they found waits for all.
fn member(number: u16) -> Member {
    Member {
        id: NodeId(number.into()),
        address: ([127, 0, 0, 1], number).into(),
        machine: if number < 900 { number } else { number / 100 * 100 }.to_string(),
        pid: 1,
        network: 1,
        memory_bytes: 1 << 30,
        draining: false,
        waits_for_all: true,
        keeps_log: false,
    }
}

/// A map of one shard. The first three of `members` hold it, the first `serving` of those have it, and the
/// others of the three are copying it.
fn map(epoch: u32, members: &[u16], serving: usize) -> Arc<Map> {
    let holders = (0..members.len().min(COPIES) as u16).map(MemberIndex);
    let followers =
        holders.clone().skip(serving).map(|member| Follower { member, is_complete: false, counts: false });
    let shard = Placement {
        holders: holders.collect(),
        since: vec![CutNumber(0); serving].into(),
        followers: followers.collect(),
        ..Placement::default()
    };
    Arc::new(Map {
        cluster: CLUSTER,
        epoch: Epoch(epoch),
        began: BEGAN,
        members: members.iter().map(|&number| member(number)).collect(),
        standings: vec![Standing::default(); members.len()],
        shards: vec![shard],
        losses: Vec::new(),
        unsealed: Vec::new(),
        history: Default::default(),
        most_machines: members.len(),
        witness_shard: Default::default(),
        sequencer_rank: 0,
        five_witnesses: None,
        waits_for_all: true,
    })
}

/// A table of one record with one number.
fn table() -> Arc<TableEntry> {
    let schema = Schema::new().plain("label", Type::U64);
    let spec = TableSpec { name: "graph".into(), schema, record_count: 1, nonce: 0 };
    Arc::new(TableEntry { spec, shape: SHAPE, since: CutNumber(1) })
}
