//! What a status says of the records' safety: the last checkpoint, and whether nodes have restarted and lost their memory.

use crate::jobs;
use farline::{Client, Result};
use farline_protocol::map::Map;
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::model::job::{Job, JobResult};
use farline_protocol::wire::message::Report;
use serde::Serialize;
use std::net::SocketAddr;

/// How the cluster stands with its checkpoints, by the nodes that answer.
#[derive(Clone, Debug, Serialize)]
pub struct CheckpointStatus {
    /// The name of the newest that is confirmed.
    pub last: Option<String>,
    /// When the `last` was taken.
    pub unix_milliseconds: Option<u64>,
    /// Whether the cluster took that one, or was restored from it.
    pub is_own: bool,
    /// How long after one the next is taken unasked, if it is.
    pub interval_seconds: Option<f64>,
    /// Why one has failed, if none has been confirmed since.
    pub failure: Option<String>,
    /// The members that have no data directory, and so save no part of one.
    pub without_data: Vec<SocketAddr>,
}

/// No replica of some shard answers, and a new process has the address of one of them.
#[derive(Clone, Debug, Serialize)]
pub struct Outage {
    /// The members at whose addresses a new process answers.
    pub restarted: Vec<SocketAddr>,
    /// Those at whose addresses nothing does.
    pub silent: Vec<SocketAddr>,
    /// How many members answer themselves.
    pub survivors: usize,
}

/// What has answered at each member's address, in the order of the map.
type Reports = [Option<Report>];

impl CheckpointStatus {
    pub(crate) fn of(map: &Map, reports: &Reports) -> CheckpointStatus {
        let all = || {
            map.members.iter().zip(reports).filter_map(|(it, report)| Some((it, &report.as_ref()?.saving)))
        };
        // A machine that has served elsewhere may have a later one of another cluster.
        let newest =
            all().filter_map(|(_, saving)| Some((saving.is_own, saving.newest?))).max().map(|(_, it)| it);
        // A node that has missed the newest may remember a failure from before it.
        let informed = || all().filter(|(_, saving)| saving.newest == newest);
        let sequencer = reports[map.sequencer().index()].as_ref().map(|report| &report.saving);
        let on_a_node = || {
            informed()
                .find_map(|(it, saving)| Some(format!("node {}: {}", it.address, saving.failure.as_ref()?)))
        };
        CheckpointStatus {
            last: newest.map(|state| state.to_string()),
            unix_milliseconds: informed().filter_map(|(_, saving)| saving.unix_milliseconds).min(),
            is_own: informed().any(|(_, saving)| saving.is_own),
            interval_seconds: sequencer
                .or(all().map(|(_, it)| it).next())
                .and_then(|it| it.interval_seconds)
                .filter(|_| all().any(|(_, it)| it.has_data)),
            failure: sequencer.and_then(|it| it.failure.clone()).or_else(on_a_node),
            without_data: all().filter(|(_, saving)| !saving.has_data).map(|(it, _)| it.address).collect(),
        }
    }

    /// A node reports what was on its disk when it started. This finds what has been put there since.
    pub(crate) fn search_disks(&mut self, client: &mut Client, nodes: &[SocketAddr]) -> Result<()> {
        let lists = nodes.iter().map(|&node| (node, Job::List { others: Vec::new(), described: None }));
        let listed = jobs::try_jobs(client, "listing", lists, &mut |_| {})?.finished;
        let folders = listed.into_iter().flat_map(|(_, result)| match result {
            JobResult::Listed { folders, .. } => folders,
            _ => Vec::new(),
        });
        let newest = folders.filter(|it| it.confirmed).max_by_key(|it| it.state);
        (self.last, self.unix_milliseconds) =
            newest.map(|it| (it.state.to_string(), it.unix_milliseconds)).unzip();
        Ok(())
    }
}

impl Outage {
    pub(crate) fn of(map: &Map, reports: &Reports) -> Option<Outage> {
        let is_itself =
            |it: MemberIndex| Some(reports[it.index()].as_ref()?.node == map.members[it.index()].id);
        let is_stranded = |shard| {
            let any = |answer| map.placement(shard).replicas().any(|it| is_itself(it) == Some(answer));
            any(false) && !any(true)
        };
        let those = |answer| {
            let members = map.indexes().filter(|&it| is_itself(it) == answer);
            Vec::from_iter(members.map(|it| map.members[it.index()].address))
        };
        map.shard_ids().any(is_stranded).then(|| Outage {
            restarted: those(Some(false)),
            silent: those(None),
            survivors: those(Some(true)).len(),
        })
    }
}
