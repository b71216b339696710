//! What the cluster says of itself.

use crate::{Activity, salvage};
use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::map::{COPIES, Member};
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::wire::message::{Report, Request};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// The state of a cluster.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The number of the map in force.
    pub epoch: u64,
    /// How many shards have fewer than three complete replicas.
    pub short_shards: usize,
    /// Whether any replica is being sent its shard.
    pub rebuilding: bool,
    /// The members, the sequencer first.
    pub nodes: Vec<NodeStatus>,
    /// For each table that has lost records in a [salvage](crate::salvage()), how many.
    pub lost_records: BTreeMap<String, u64>,
}

/// The state of one member. Its figures are zero if it did not answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Where its agent listens.
    pub address: SocketAddr,
    /// The machine that it is on.
    pub machine: String,
    /// Whether it answered.
    pub answering: bool,
    /// Whether it is handing its shards over, in order to leave.
    pub draining: bool,
    /// How many shards it holds, whole or not.
    pub shards: usize,
    /// Its process id, on its machine.
    pub pid: u32,
    /// The processor time that it has used.
    pub cpu_seconds: f64,
    /// The bytes that its agent has received and sent.
    pub wire_bytes: u64,
    /// Gaps that its agent has opened between the lines of an operation.
    pub gaps_opened: u64,
    /// WRITEs that its agent has held back.
    pub writes_held: u64,
    /// Requests that its agent has rejected for their key.
    pub keys_rejected: u64,
    /// Lines that its agent has fetched for READs.
    pub lines_read: u64,
    /// What it may spend on tables.
    pub memory_bytes: u64,
    /// Where it serves `/metrics` and `/health`, if it does.
    pub metrics: Option<SocketAddr>,
    /// What it has done, and how it stands.
    pub activity: Activity,
}

pub(crate) fn status(client: &mut Client) -> Result<Status> {
    client.tables()?;
    let (map, lost_records) = (client.description().map.clone(), salvage::lost_records(client.description()));
    let describe = |(index, report): (MemberIndex, _)| {
        node_status(&map.members[index.index()], map.shards_of(index).count(), report)
    };
    let mut nodes: Vec<_> = map.indexes().zip(client.reports(&map.members)).map(describe).collect();
    nodes[..=map.sequencer().index()].rotate_right(1);
    Ok(Status {
        epoch: map.epoch.0.into(),
        short_shards: map.short_shards(),
        rebuilding: map.is_rebuilding(),
        nodes,
        lost_records,
    })
}

pub(crate) fn drain(client: &mut Client, address: SocketAddr) -> Result<()> {
    let nodes = status(client)?.nodes;
    if nodes.iter().all(|node| node.address != address) {
        return Err(Error::Invalid(format!("no member listens at {address}")));
    }
    let staying = nodes.iter().filter(|node| node.address != address && !node.draining);
    let machines = staying.map(|node| &node.machine).collect::<BTreeSet<_>>().len();
    if machines < COPIES {
        return Err(Error::Invalid(format!(
            "without {address} there would be {machines} machines, and updates need {COPIES}"
        )));
    }
    client.ask(Some(address), &Request::Drain).map(drop)
}

fn node_status(member: &Member, shards: usize, report: Option<Report>) -> NodeStatus {
    let (answering, report) = (report.is_some(), report.unwrap_or_default());
    NodeStatus {
        address: member.address,
        machine: member.machine.clone(),
        answering,
        draining: member.draining,
        shards,
        pid: member.pid,
        cpu_seconds: report.cpu_seconds,
        wire_bytes: report.wire_bytes,
        gaps_opened: report.gaps_opened,
        writes_held: report.writes_held,
        keys_rejected: report.keys_rejected,
        lines_read: report.lines_read,
        memory_bytes: member.memory_bytes,
        metrics: report.metrics,
        activity: *report.activity,
    }
}
