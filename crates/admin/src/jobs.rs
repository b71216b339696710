//! Starts long work on many nodes, and waits for all of it.

use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{self, Job, JobResult};
use farline_protocol::wire::message::{Request, Response};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long a node may leave all requests unanswered.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_millis(200);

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

/// One node's share of the work.
struct Followed {
    address: SocketAddr,
    /// Until the node is known to have started it.
    job: Option<Job>,
    heard: Instant,
    done_bytes: u64,
    total_bytes: u64,
    result: Option<JobResult>,
}

/// Starts a job on each of these nodes, and returns what they find, in the same order.
pub(crate) fn run_jobs(
    client: &mut Client,
    stage: &'static str,
    jobs: impl IntoIterator<Item = (SocketAddr, Job)>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Vec<JobResult>> {
    let jobs = jobs.into_iter().map(|(address, job)| (address, Some(job)));
    follow_jobs(client, stage, JobId(draw_random()), jobs, observe)
}

/// As [`run_jobs`], where `None` is one that has been started already. It ends
/// at the first failure.
pub(crate) fn follow_jobs(
    client: &mut Client,
    stage: &'static str,
    id: JobId,
    jobs: impl Iterator<Item = (SocketAddr, Option<Job>)>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Vec<JobResult>> {
    let follow = |(address, job)| Followed {
        address,
        job,
        heard: Instant::now(),
        done_bytes: 0,
        total_bytes: 0,
        result: None,
    };
    let (mut nodes, mut pause): (Vec<_>, _) = (jobs.map(follow).collect(), Duration::from_millis(2));
    loop {
        let done_bytes = nodes.iter().map(|node| node.done_bytes).sum();
        observe(Progress { stage, done_bytes, total_bytes: nodes.iter().map(|node| node.total_bytes).sum() });
        let busy: Vec<_> = nodes.iter_mut().filter(|node| node.result.is_none()).collect();
        if busy.is_empty() {
            return Ok(nodes.into_iter().filter_map(|node| node.result).collect());
        }
        std::thread::sleep(pause);
        pause = (2 * pause).min(PAUSE_MAX);
        let responses =
            client.ask_each(busy.iter().map(|node| (node.address, Request::Job(id, node.job.clone()))));
        if client.is_interrupted() {
            return Err(Error::Failed(format!("{stage} was interrupted")));
        }
        let patience = SILENCE_LIMIT.min(client.timeout());
        for (node, response) in busy.into_iter().zip(responses) {
            let failed = |reason| Error::Failed(format!("{stage} failed on node {}: {reason}", node.address));
            match response {
                Ok(Response::Job(job::Progress::Running { done_bytes, total_bytes })) => {
                    node.done_bytes = done_bytes;
                    node.total_bytes = total_bytes;
                    node.job = None;
                    node.heard = Instant::now();
                }
                Ok(Response::Job(job::Progress::Over(result))) => {
                    node.result = Some(result.map_err(failed)?);
                    node.done_bytes = node.total_bytes;
                }
                Ok(other) => return Err(Error::unexpected(other)),
                Err(Error::TimedOut(_) | Error::Unknown { .. }) if node.heard.elapsed() < patience => {}
                Err(Error::TimedOut(reason) | Error::Unknown { reason, .. }) => {
                    return Err(failed(reason));
                }
                Err(other) => return Err(other),
            }
        }
    }
}

/// For any finding but the one that the job ends with.
pub(crate) fn unexpected(result: JobResult) -> Error {
    Error::unexpected(Response::Job(job::Progress::Over(Ok(result))))
}
