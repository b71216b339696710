//! What a status says of the records' safety: the last checkpoint, and whether nodes have restarted and lost their memory.

use crate::catalogue::time_of;
use crate::surveyed::Surveyed;
use crate::{jobs, will};
use farline::rpc::Rpc;
use farline::{Client, Result};
use farline_protocol::map::{COPIES, Map};
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::model::job::{Folder, Job, JobResult, Present, Saved, StateId};
use farline_protocol::wire::message::Report;
use serde::Serialize;
use std::net::SocketAddr;
use std::time::UNIX_EPOCH;

/// How the cluster stands with its checkpoints, by the nodes that answer.
#[derive(Clone, Debug, Serialize)]
pub struct CheckpointStatus {
    /// The name of the newest that is confirmed.
    pub last: Option<String>,
    /// When the `last` was taken.
    pub unix_milliseconds: Option<u64>,
    /// Whether the cluster took that one, or was restored from it.
    pub is_own: bool,
    /// After an outage without logs: the name and the time of the one with the cluster's last saved state, if the disks tell.
    #[serde(skip)]
    pub to_restore: Option<(String, u64)>,
    /// If the cluster serves with no tables: the `last`, unless its own cluster is known to have saved more, or dropped all.
    #[serde(skip)]
    pub left_behind: Option<String>,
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
            to_restore: None,
            left_behind: None,
            interval_seconds: sequencer
                .or(all().map(|(_, it)| it).next())
                .and_then(|it| it.interval_seconds)
                .filter(|_| all().any(|(_, it)| it.has_data)),
            failure: sequencer.and_then(|it| it.failure.clone()).or_else(on_a_node),
            without_data: all().filter(|(_, saving)| !saving.has_data).map(|(it, _)| it.address).collect(),
        }
    }

    /// Finds what may be restored. A node reports only what was on its disk when it started, so this also
    /// finds what has been put there since.
    pub(crate) fn search_disks(&mut self, client: &mut Client, map: &Map, reports: &Reports) -> Result<()> {
        let nodes = map.members.iter().zip(reports).filter(|(_, report)| report.is_some());
        let lists = nodes.map(|(it, _)| (it.address, Job::List { others: Vec::new(), described: None }));
        let recorded = will::stored_if_at_hand(client).map(|it| it.restored);
        let (mut found, mut restores) = (Vec::new(), Vec::from_iter(recorded.flatten()));
        for (_, result) in jobs::try_jobs(client, "listing", lists, &mut |_| {})?.finished {
            if let JobResult::Listed { folders, present, .. } = result {
                found.extend(folders.into_iter().filter(|it| it.confirmed));
                // A member that lives dates its state at the end of time.
                restores.extend(present.filter(|it| it.state.unix_milliseconds < u64::MAX));
            }
        }
        let describe = |state: StateId| (state.to_string(), time_of(state, &found));
        self.to_restore = recorded.and(last_saved(map, &found, &restores)).map(describe);
        let newest = found.iter().map(|it| it.state).max();
        let has_no_sequel =
            |state: &StateId| found.iter().all(|it| it.state != *state || it.sequel.is_none());
        self.left_behind = newest.filter(has_no_sequel).map(|it| it.to_string());
        if let Some(newest) = newest.filter(|_| self.last.is_none()) {
            (self.last, self.unix_milliseconds) = Some(describe(newest)).unzip();
        }
        Ok(())
    }
}

/// Tells the configuration store that the restore of a `checkpoint` has just begun, and has given up all later ones.
pub(crate) fn record_restore(client: &mut Client, checkpoint: StateId) -> Result<()> {
    let (mut store, description) = (client.config_store(), client.description());
    let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let state = description.map.state_after(description.last_table_change, unix_milliseconds);
    let recording = Surveyed::History(&description.map).amend(&mut store, &mut false, |stored| {
        // Another restore may have overtaken this one.
        if stored.restored.is_none_or(|it| it.state.history != state.history || it.state.cut < state.cut) {
            stored.restored = Some(Present { state, restored_from: Some(checkpoint) });
        }
        Ok(())
    });
    recording.map(drop)
}

/// The checkpoint that the cluster of `map` has last taken or restored, unless anything shows that more has happened since.
fn last_saved(map: &Map, found: &[Folder], restores: &[Present]) -> Option<StateId> {
    let is_own = |state: StateId| state.is_of_cluster(map.cluster);
    let taken = found.iter().map(|it| (it.state, it.state));
    let restored = restores.iter().filter_map(|it| Some((it.state, it.restored_from?)));
    let own = taken.chain(restored).filter(|&(moment, _)| is_own(moment));
    let (moment, checkpoint) = own.max_by_key(|&(it, _)| (it.epoch, it.cut, it.unix_milliseconds))?;
    let mut folders = found.iter().filter(|it| it.state == checkpoint).peekable();
    let is_found = folders.peek().is_some();
    // What was saved after a checkpoint that has been restored was given up by that.
    let has_sequel = folders.any(|it| match it.sequel {
        Some(Saved::Checkpoint(next)) => next > moment,
        Some(Saved::NoTables) => moment == checkpoint,
        None => false,
    });
    let is_replaced = restores.iter().any(|it| !is_own(it.state) && it.state > moment);
    (is_found && !has_sequel && !is_replaced && map.is_history_of(moment)).then_some(checkpoint)
}

impl Outage {
    /// Whether so many are silent that a whole checkpoint may be on their disks alone.
    pub fn may_hide_a_checkpoint(&self) -> bool {
        self.silent.len() >= COPIES
    }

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
