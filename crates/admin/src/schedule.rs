//! Scheduled checkpoints: taking one, keeping them out of a command's way, and which are the last with some table.
//!
//! The sequencer's process decides when one is due, and then acts as any client would.

use crate::checkpoint::{self, KEEP, Kind};
use crate::jobs::{self, Progress};
use crate::uncounted::{self, Listing};
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::{JobId, NodeId};
use farline_protocol::model::job::{self, Job, JobResult, NO_TABLES, RESTORING, StateId};
use farline_protocol::model::table::TableSpec;
use farline_protocol::timing::{PROBE_INTERVAL, SILENCE_LIMIT, STANDSTILL_MAX};
use farline_protocol::wire::message::{Request, Response};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::time::Duration;

/// How many checkpoints are kept for their dropped tables, at most. Every checkpoint lists all the others.
const KEPT_FOR_TABLES_MAX: usize = 32;
/// A node keeps a hold for [`STANDSTILL_MAX`] at least.
const RENEWAL_INTERVAL: Duration = STANDSTILL_MAX.checked_div(4).unwrap();

const DISPLACED: &str =
    "the cluster's name leads to a map in which this node is not active; see `farline repair`";

/// Takes a checkpoint that replaces only others which were taken so. It is no error if there is nothing to save,
/// or no node has a disk. It fails if the name now leads to other nodes than those of which `own` is one.
pub fn take_scheduled_checkpoint(cluster: &str, own: NodeId) -> Result<(), String> {
    let take = |mut client: Client| {
        let map = &client.description().map;
        if !map.index_of(own).is_some_and(|member| map.is_active(member)) {
            return Err(Error::Failed(DISPLACED.into()));
        }
        match uncounted::list(&mut client)?.diskless_node() {
            Some(_) => Ok(()),
            None => checkpoint::checkpoint(&mut client, Kind::Scheduled, KEEP, |_| {}).map(drop),
        }
    };
    match Client::connect(cluster).and_then(take).map_err(|error| error.to_string()) {
        Err(reason) if !reason.contains(NO_TABLES) && !reason.contains(RESTORING) => Err(reason),
        _ => Ok(()),
    }
}

/// Waits for any scheduled checkpoint that is under way, and lets none begin during `work`. That only saves both from
/// failing: a node that is not reached may begin one, and then it is as with any two at once.
pub(crate) fn holding<T>(
    client: &mut Client,
    observe: &mut dyn FnMut(Progress),
    work: impl FnOnce(&mut Client, &mut dyn FnMut(Progress)) -> Result<T>,
) -> Result<T> {
    let (id, cluster) = (JobId(draw_random()), client.cluster().to_string());
    let nodes = active_nodes(client)?;
    let requests = |job: Job| nodes.iter().map(move |&node| (node, Request::Job(id, Some(job.clone()))));
    let (renewing, is_over) = mpsc::channel::<()>();
    std::thread::Builder::new().name("hold".into()).spawn(move || {
        while is_over.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let Ok(mut client) = Client::connect(&cluster) else { continue };
            if let (Ok(nodes), Err(TryRecvError::Empty)) = (active_nodes(&mut client), is_over.try_recv()) {
                client.ask_each(
                    nodes.into_iter().map(|node| (node, Request::Job(id, Some(Job::HoldSchedule)))),
                );
            }
        }
    })?;
    let is_running = |response: &_| matches!(response, Ok(Response::Job(job::Progress::Running { .. })));
    let result = loop {
        let responses = client.ask_each_within(SILENCE_LIMIT, requests(Job::HoldSchedule));
        if client.is_interrupted() {
            break Err(Error::Failed("it was interrupted before it had begun".into()));
        } else if !responses.iter().any(is_running) {
            break work(client, observe);
        }
        observe(Progress { stage: "waiting", done_bytes: 0, total_bytes: 0 });
        std::thread::sleep(PROBE_INTERVAL);
    };
    drop(renewing);
    jobs::tell(client, requests(Job::ReleaseSchedule));
    result
}

fn active_nodes(client: &mut Client) -> Result<Vec<SocketAddr>> {
    // For a fresh map.
    client.tables()?;
    let map = &client.description().map;
    Ok(map.active().map(|member| map.members[member.index()].address).collect())
}

/// The scheduled checkpoints that have a table which neither the cluster has, nor any later one of them on as many
/// machines. Those that were asked for do not count, since they go without regard to their tables.
/// In doubt a checkpoint is among these.
pub(crate) fn last_with_a_table(client: &mut Client, listing: &Listing) -> Result<Vec<StateId>> {
    let mut scheduled = listing.ancestors();
    scheduled.retain(|&state| listing.kind(state) == Kind::Scheduled);
    let live = client.description().tables.iter().map(|entry| (entry.spec.nonce, Some(COPIES)));
    let (mut most_copies, mut last) = (BTreeMap::from_iter(live), Vec::new());
    for state in scheduled {
        let copies = Some(listing.copies(state));
        let is_news = |table: &&TableSpec| {
            let most = most_copies.entry(table.nonce).or_default();
            // farline makes its own tables in order to drop them, and a run does so at every level.
            std::mem::replace(most, copies.max(*most)) < copies && farline::owner_of(table).is_none()
        };
        if tables_of(client, listing, state)?.is_none_or(|tables| tables.iter().filter(is_news).count() > 0) {
            last.push(state);
        }
    }
    last.truncate(KEPT_FOR_TABLES_MAX);
    Ok(last)
}

pub(crate) fn tables_of(
    client: &mut Client,
    listing: &Listing,
    state: StateId,
) -> Result<Option<Vec<TableSpec>>> {
    let holder = listing.of(state).find(|(_, folder)| folder.contents.is_ok());
    let list =
        holder.map(|(member, _)| (member.address, Job::List { others: Vec::new(), described: Some(state) }));
    let Some((_, JobResult::Listed { folders, .. })) =
        jobs::try_jobs(client, "listing", list, &mut |_| {})?.finished.pop()
    else {
        return Ok(None);
    };
    Ok(folders.into_iter().flat_map(|it| it.contents).map(|it| it.tables).find(|tables| !tables.is_empty()))
}
