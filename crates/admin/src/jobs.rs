//! Starts long work on many nodes, and waits for those that can be waited for.

use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::map::{COPIES, Map};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{
    self, ALREADY_SCANNING, AT_A_LIMIT, DISK_HANGS, Job, JobResult, NO_DATA_DIRECTORY, OVERTAKEN_BY_UPDATES,
    UNKNOWN_JOB,
};
use farline_protocol::timing::{SILENCE_LIMIT, STANDSTILL_MAX};
use farline_protocol::wire::message::{Request, Response};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a node that is needed, or that the map calls active, may leave all requests unanswered.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a job may go without progress, if the others make up for it. Otherwise it is twice the client's timeout, up to [`STANDSTILL_MAX`].
const STANDSTILL_MIN: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// Long enough for a request to leave.
const TELLING_WAIT: Duration = Duration::from_millis(100);

/// How far a checkpoint, a verification or a restore has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// What the nodes are doing, in a word.
    pub stage: &'static str,
    /// How much of this stage is behind them.
    pub done_bytes: u64,
    /// How much there is, as far as is known yet.
    pub total_bytes: u64,
}

/// What came of one job on many nodes.
#[derive(Default)]
pub(crate) struct Results {
    pub finished: Vec<(SocketAddr, JobResult)>,
    /// The nodes that dropped out or never took part, each with a sentence that says so.
    pub absent: Vec<(SocketAddr, String)>,
    /// Those of them that answered, but whose job failed or stood still.
    pub failed: Vec<SocketAddr>,
}

impl Results {
    /// The error for results that do not suffice. `lack` says what is missing.
    pub fn shortage(&self, lack: &str) -> Error {
        let first = self.absent.first().map_or(String::new(), |(_, reason)| format!(": {reason}"));
        Error::Failed(format!("{lack}{first}"))
    }
}

/// What follows if a job fails on an active member.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Failure {
    /// All of it fails at once, since nothing else would draw attention to that machine's disk.
    IsFatal,
    IsAbsence,
}

/// A node that is still at work.
struct Followed {
    address: SocketAddr,
    /// Until the node is known to have started it.
    job: Option<Job>,
    heard: Instant,
    /// When its job last made progress.
    moved: Instant,
    /// Why the last request had no response, if it had none.
    silence: Option<String>,
    done_bytes: u64,
    total_bytes: u64,
}

/// Starts a job on each of these nodes, and follows it as [`follow_jobs`] does.
pub(crate) fn run_jobs(
    client: &mut Client,
    stage: &'static str,
    jobs: impl IntoIterator<Item = (SocketAddr, Job)>,
    is_enough: &dyn Fn(&Results) -> bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Results> {
    let jobs = jobs.into_iter().map(|(address, job)| (address, Some(job)));
    follow_jobs(client, stage, JobId(draw_random()), jobs, Failure::IsFatal, is_enough, observe)
}

/// The same, for work that other nodes can make up for. A node on which it fails is only absent.
pub(crate) fn try_jobs(
    client: &mut Client,
    stage: &'static str,
    jobs: impl IntoIterator<Item = (SocketAddr, Job)>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Results> {
    let jobs = jobs.into_iter().map(|(address, job)| (address, Some(job)));
    follow_jobs(client, stage, JobId(draw_random()), jobs, Failure::IsAbsence, &|_| true, observe)
}

/// Waits for a job on each of these nodes, where `None` is one that should have been started already.
///
/// It waits for every node that answers and makes progress. It stops waiting for the silent ones once the cluster has, if the others'
/// results are enough.
pub(crate) fn follow_jobs(
    client: &mut Client,
    stage: &'static str,
    id: JobId,
    jobs: impl Iterator<Item = (SocketAddr, Option<Job>)>,
    failure: Failure,
    is_enough: &dyn Fn(&Results) -> bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Results> {
    let follow = |(address, job)| Followed {
        address,
        job,
        heard: Instant::now(),
        moved: Instant::now(),
        silence: None,
        done_bytes: 0,
        total_bytes: 0,
    };
    let (mut busy, mut pause): (Vec<_>, _) = (jobs.map(follow).collect(), Duration::from_millis(2));
    let (mut results, mut finished_bytes) = (Results::default(), 0);
    let standstill = client.timeout().saturating_mul(2).clamp(STANDSTILL_MIN, STANDSTILL_MAX);
    let describe = |address, reason: &str| format!("{stage} failed on node {address}: {reason}");
    loop {
        let sum = |bytes: fn(&Followed) -> u64| finished_bytes + busy.iter().map(bytes).sum::<u64>();
        observe(Progress {
            stage,
            done_bytes: sum(|it| it.done_bytes),
            total_bytes: sum(|it| it.total_bytes),
        });
        if busy.is_empty() {
            return Ok(results);
        }
        std::thread::sleep(pause);
        pause = (2 * pause).min(PAUSE_MAX);
        let requests = busy.iter().map(|node| (node.address, Request::Job(id, node.job.clone())));
        let responses = client.ask_each_within(SILENCE_LIMIT, requests);
        if client.is_interrupted() {
            return Err(Error::Failed(format!("{stage} was interrupted")));
        }
        let mut failures = Vec::new();
        // Where all disks are slow, none is to blame.
        let can_be_spared = busy.len() < COPIES && !results.finished.is_empty() && is_enough(&results);
        let patience = if can_be_spared { STANDSTILL_MIN } else { standstill };
        for (mut node, response) in std::mem::take(&mut busy).into_iter().zip(responses) {
            match response {
                Ok(Response::Job(job::Progress::Running { done_bytes, total_bytes })) => {
                    let heard = Instant::now();
                    if (done_bytes, total_bytes) != (node.done_bytes, node.total_bytes)
                        || node.silence.is_some()
                    {
                        node.moved = heard;
                    }
                    if heard - node.moved > patience {
                        failures.push((node.address, DISK_HANGS.into()));
                    } else {
                        busy.push(Followed {
                            job: None,
                            heard,
                            silence: None,
                            done_bytes,
                            total_bytes,
                            ..node
                        });
                    }
                }
                Ok(Response::Job(job::Progress::Over(Ok(result)))) => {
                    results.finished.push((node.address, result));
                    finished_bytes += node.total_bytes;
                }
                Ok(Response::Job(job::Progress::Over(Err(reason)))) => failures.push((node.address, reason)),
                Ok(other) => return Err(Error::unexpected(other)),
                Err(Error::TimedOut(reason) | Error::Unknown { reason, .. }) => {
                    node.silence = Some(reason);
                    busy.push(node);
                }
                Err(other) => return Err(other),
            }
        }
        let are_all_silent = !busy.is_empty() && busy.iter().all(|node| node.silence.is_some());
        if are_all_silent || !failures.is_empty() {
            let answering = busy.iter().filter(|node| node.silence.is_none()).map(|node| node.address);
            refresh_map(client, answering.chain(results.finished.iter().map(|&(address, _)| address)));
        }
        // A restore also gives jobs to nodes that no map has in service.
        let map = client.description_or_addresses().ok().map(|description| Arc::clone(&description.map));
        let is_active = |address| map.as_ref().is_some_and(|map| is_active(map, address));
        for (address, reason) in failures {
            // A member that has just come back may have missed the start, or still be at a scan that went on without it.
            // One without a disk or a thread must not keep the others from saving, and nor must one whose disk has stalled.
            if failure == Failure::IsFatal
                && is_active(address)
                && ![UNKNOWN_JOB, ALREADY_SCANNING, NO_DATA_DIRECTORY, AT_A_LIMIT, DISK_HANGS]
                    .contains(&reason.as_str())
                && !reason.ends_with(OVERTAKEN_BY_UPDATES)
            {
                return Err(Error::Failed(describe(address, &reason)));
            }
            results.absent.push((address, describe(address, &reason)));
            results.failed.push(address);
        }
        let can_end =
            are_all_silent && !busy.iter().any(|node| is_active(node.address)) && is_enough(&results);
        let patience = PATIENCE.min(client.timeout());
        busy.retain(|node| match &node.silence {
            Some(reason) if can_end || node.heard.elapsed() >= patience => {
                results.absent.push((node.address, describe(node.address, reason)));
                false
            }
            _ => true,
        });
    }
}

/// Sends requests whose responses are of no use.
pub(crate) fn tell(client: &mut Client, requests: impl Iterator<Item = (SocketAddr, Request)>) {
    client.ask_each_within(TELLING_WAIT, requests);
}

/// A client takes note of any newer map that it is sent.
fn refresh_map(client: &mut Client, nodes: impl Iterator<Item = SocketAddr>) {
    let Ok(known) = client.description_or_addresses().map(|description| description.version) else { return };
    client.ask_each_within(PAUSE_MAX, nodes.map(|address| (address, Request::Describe(Some(known)))));
}

pub(crate) fn is_active(map: &Map, address: SocketAddr) -> bool {
    map.active().any(|member| map.members[member.index()].address == address)
}

/// For any finding but the one that the job ends with.
pub(crate) fn unexpected(result: JobResult) -> Error {
    Error::unexpected(Response::Job(job::Progress::Over(Ok(result))))
}
