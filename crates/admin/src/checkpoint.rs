//! Checkpoints and verification. Both have every node scan over the same committed state.

use crate::jobs::{self, Progress};
use crate::restore::is_unfinished;
use crate::salvage;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result, Table};
use farline_protocol::model::ids::{JobId, ShardId, TableId};
use farline_protocol::model::job::{Job, JobResult, ScanCommand, StateId};
use farline_protocol::wire::message::{ClientMetadata, Command, Request, Response};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::SystemTime;

/// A checkpoint that is confirmed.
#[derive(Clone, Debug, Serialize)]
pub struct Checkpoint {
    /// What [`Restore::checkpoint`](crate::Restore::checkpoint) calls it.
    pub name: String,
    /// What it takes on all disks together.
    pub bytes: u64,
}

/// What a comparison of all complete replicas found.
#[derive(Clone, Debug, Serialize)]
pub struct Verification {
    /// The last cut of the state at which they were compared.
    pub cut: u64,
    /// How many tables there were.
    pub tables: usize,
    /// How many shards each has.
    pub shards: usize,
    /// How many of those had fewer than three complete replicas to compare.
    pub short_shards: usize,
    /// Empty if all is well.
    pub differences: Vec<Difference>,
    /// For each table that has lost records in a [salvage](crate::salvage()), how many. They are not compared.
    pub lost_records: BTreeMap<String, u64>,
}

/// A shard of a table whose replicas are not all the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    /// The table's name.
    pub table: String,
    /// The shard.
    pub shard: u16,
    /// The nodes whose replica agrees with no other.
    pub odd_nodes: Vec<SocketAddr>,
}

impl fmt::Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table {:?} differs in shard {}, on {:?}", self.table, self.shard, self.odd_nodes)
    }
}

struct Scanned {
    state: StateId,
    nodes: Vec<SocketAddr>,
    saved_bytes: u64,
    verification: Verification,
}

pub(crate) fn checkpoint(client: &mut Client, mut observe: impl FnMut(Progress)) -> Result<Checkpoint> {
    refuse_unfit_tables(client.tables()?.iter().map(Table::name))?;
    let Scanned { state, nodes, saved_bytes, .. } = scan(client, true, &mut observe)?;
    confirm(client, state, &nodes, &mut observe)?;
    // The checkpoint stands whatever comes of this, and the next one removes what is left.
    let tidying = nodes.iter().map(|&address| (address, Job::Supersede(state)));
    let _ = jobs::run_jobs(client, "tidying", tidying, &mut observe);
    Ok(Checkpoint { name: state.to_string(), bytes: saved_bytes })
}

pub(crate) fn verify(client: &mut Client, mut observe: impl FnMut(Progress)) -> Result<Verification> {
    Ok(scan(client, false, &mut observe)?.verification)
}

fn scan(client: &mut Client, save: bool, observe: &mut dyn FnMut(Progress)) -> Result<Scanned> {
    let command = scan_command(save);
    let description =
        match client.ask(None, &Request::Command(Command::Scan(command))).map_err(Error::harmless)? {
            Response::Described(description) => description,
            other => return Err(Error::unexpected(other)),
        };
    let nodes: Vec<_> = description.map.members.iter().map(|member| member.address).collect();
    let stage = if save { "saving" } else { "comparing" };
    jobs::follow_jobs(client, stage, command.job, nodes.iter().map(|&address| (address, None)), observe)
        .and_then(|results| compare(&description, results))
        .and_then(|scanned| match scanned.verification.differences.first() {
            Some(first) if save => Err(Error::Failed(format!("the replicas are not the same: {first}"))),
            _ => Ok(scanned),
        })
        .inspect_err(|_| abandon_scan(client, command, &nodes))
}

/// A node that misses this finishes in vain, and removes its files at the next checkpoint.
pub(crate) fn abandon_scan(client: &mut Client, ScanCommand { job, .. }: ScanCommand, nodes: &[SocketAddr]) {
    let abandon = Request::Job(job.next(), Some(Job::Abandon(job)));
    client.ask_each(nodes.iter().map(|&address| (address, abandon.clone())));
}

/// Marks a checkpoint that all of `nodes` have synced.
pub(crate) fn confirm(
    client: &mut Client,
    state: StateId,
    nodes: &[SocketAddr],
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let marks = nodes.iter().map(|&address| (address, Job::Confirm(state)));
    jobs::run_jobs(client, "confirming", marks, observe).map(drop).map_err(|error| {
        Error::Partial(format!("{error}; a restore may find checkpoint {state} or the one before"))
    })
}

/// A checkpoint of these would pass for the newest at the next restore.
pub(crate) fn refuse_unfit_tables<'a>(mut names: impl ExactSizeIterator<Item = &'a str>) -> Result<()> {
    if names.len() == 0 {
        Err(Error::Invalid("the cluster has no tables to save".into()))
    } else if names.any(is_unfinished) {
        Err(Error::Invalid("the cluster has an unfinished restore; run that again first".into()))
    } else {
        Ok(())
    }
}

pub(crate) fn scan_command(save: bool) -> ScanCommand {
    let since_1970 = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    ScanCommand { job: JobId(draw_random()), save, unix_milliseconds: since_1970.as_millis() as u64 }
}

fn compare(description: &ClientMetadata, results: Vec<JobResult>) -> Result<Scanned> {
    let map = &description.map;
    let nodes: Vec<_> = map.active().map(|member| map.members[member.index()].address).collect();
    let (mut states, mut total_bytes) = (Vec::new(), 0);
    let mut sums = BTreeMap::<(TableId, ShardId), Vec<(SocketAddr, u64)>>::new();
    for (&address, result) in nodes.iter().zip(results) {
        let JobResult::Scanned { state, digests, saved_bytes } = result else {
            return Err(jobs::unexpected(result));
        };
        states.push(state);
        total_bytes += saved_bytes;
        for digest in digests {
            sums.entry((digest.table, digest.shard)).or_default().push((address, digest.sum));
        }
    }
    // A command that had to be repeated may have started a scan on some nodes the first time.
    states.dedup();
    let state = match states[..] {
        [state] if state.epoch == map.epoch => state,
        _ => return Err(Error::Failed("the map changed as the nodes were starting".into())),
    };
    let differs = |replicas: &[(SocketAddr, u64)]| replicas.iter().any(|(_, sum)| *sum != replicas[0].1);
    let differences =
        sums.iter().filter(|(_, replicas)| differs(replicas)).map(|(&(table, shard), replicas)| {
            let is_odd = |sum: u64| replicas.iter().filter(|(_, other)| *other == sum).count() == 1;
            Difference {
                table: description
                    .table(table)
                    .map_or_else(|| format!("#{table}"), |entry| entry.spec.name.clone()),
                shard: shard.0,
                odd_nodes: replicas
                    .iter()
                    .filter(|(_, sum)| is_odd(*sum))
                    .map(|(address, _)| *address)
                    .collect(),
            }
        });
    let verification = Verification {
        cut: state.cut.0,
        tables: sums.len() / map.shards.len(),
        shards: map.shards.len(),
        short_shards: map.short_shards(),
        differences: differences.collect(),
        lost_records: salvage::lost_records(description),
    };
    Ok(Scanned { state, nodes, saved_bytes: total_bytes, verification })
}
