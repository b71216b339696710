//! Has the serving replicas scan one committed state, and compares what they find.
//!
//! Members may trail, die or join meanwhile. What counts is what the nodes say that they have scanned, and not the
//! map: it is enough that each shard was scanned by somebody, at one and the same state.

use crate::checkpoint::{Difference, Verification};
use crate::jobs::{self, Failure, Progress, Results};
use crate::salvage;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::map::{COPIES, Member, machines};
use farline_protocol::model::ids::{JobId, NodeId, ShardId, TableId};
use farline_protocol::model::job::{Digest, Job, JobResult, NO_ROOM, ScanCommand, StateId};
use farline_protocol::wire::message::{ClientMetadata, Command, Request, Response};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::SystemTime;

/// What one node has scanned.
struct Share {
    member: Member,
    digests: Vec<Digest>,
    saved_bytes: u64,
}

/// The nodes that have scanned one state.
pub(crate) struct Scanned {
    pub state: StateId,
    shares: BTreeMap<SocketAddr, Share>,
    pub description: ClientMetadata,
}

/// A scan that saves nothing.
pub(crate) fn compare(client: &mut Client, observe: &mut dyn FnMut(Progress)) -> Result<Scanned> {
    scan(client, false, None, observe)
}

/// Fails unless every shard has been scanned, or if replicas that were saved differ. The state ranks `after` that
/// checkpoint, whatever this machine's clock says.
pub(crate) fn scan(
    client: &mut Client,
    save: bool,
    after: Option<StateId>,
    observe: &mut dyn FnMut(Progress),
) -> Result<Scanned> {
    let since_1970 = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let earliest = after.map_or(0, |state| state.unix_milliseconds.saturating_add(1));
    let unix_milliseconds = earliest.max(since_1970.as_millis() as u64);
    let command = ScanCommand { job: JobId(draw_random()), save, unix_milliseconds };
    let before = client.description().map.clone();
    let description =
        match client.ask(None, &Request::Command(Command::Scan(command))).map_err(Error::harmless)? {
            Response::Described(description) => description,
            other => return Err(Error::unexpected(other)),
        };
    // The scan may have begun under an earlier map than the one that confirms it.
    let active = [&before, &description.map]
        .into_iter()
        .flat_map(|map| map.active().map(|it| &map.members[it.index()]));
    let members: BTreeMap<_, _> = active.map(|member| (member.address, member)).collect();
    let (stage, jobs) =
        (if save { "saving" } else { "comparing" }, members.keys().map(|&address| (address, None)));
    let whole = |results: &Results| {
        Scanned::fullest(&description, &members, results).filter(|it| it.copies(|_| true) > 0)
    };
    let is_enough = |results: &Results| whole(results).is_some();
    let outcome = jobs::follow_jobs(client, stage, command.job, jobs, Failure::IsFatal, &is_enough, observe)
        .and_then(|results| {
            let scanned =
                whole(&results).ok_or_else(|| results.shortage("some shards were scanned by no node"))?;
            match scanned.differences().first() {
                Some(first) if save => Err(Error::Failed(format!("the replicas are not the same: {first}"))),
                _ => Ok(scanned),
            }
        });
    // A node that misses this finishes in vain, and removes its files at the next checkpoint.
    let unused =
        members.keys().filter(|&address| !matches!(&outcome, Ok(it) if it.shares.contains_key(address)));
    if outcome.as_ref().is_err_and(|error| error.to_string().contains(NO_ROOM)) {
        // The next attempt needs their room, and would go on without a node that is still at this one.
        let orders = unused.map(|&address| (address, Job::Abandon(command.job)));
        jobs::try_jobs(client, "making room", orders, observe)?;
    } else {
        abandon(client, unused.map(|&address| (address, command.job)));
    }
    outcome
}

/// Tells each node to give up that scan, and does not wait for it to.
pub(crate) fn abandon(client: &mut Client, scans: impl Iterator<Item = (SocketAddr, JobId)>) {
    let order = |job: JobId| Request::Job(JobId(draw_random()), Some(Job::Abandon(job)));
    jobs::tell(client, scans.map(|(address, job)| (address, order(job))));
}

impl Scanned {
    /// A command that had to be repeated may have begun at two states. This takes the one with the most copies.
    fn fullest(
        description: &ClientMetadata,
        members: &BTreeMap<SocketAddr, &Member>,
        results: &Results,
    ) -> Option<Scanned> {
        let mut states = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (address, result) in &results.finished {
            if let JobResult::Scanned { state, digests, saved_bytes } = result {
                let share = Share {
                    member: members[address].clone(),
                    digests: digests.clone(),
                    saved_bytes: *saved_bytes,
                };
                states.entry(*state).or_default().insert(*address, share);
            }
        }
        let scanned = states.into_iter().map(|(state, shares)| Scanned {
            state,
            shares,
            description: description.clone(),
        });
        scanned.max_by_key(|scanned| scanned.copies(|_| true))
    }

    pub fn nodes(&self) -> impl Iterator<Item = SocketAddr> {
        self.shares.keys().copied()
    }

    /// Leaves out the nodes that do not count, and returns them.
    pub fn retain(&mut self, counts: impl Fn(SocketAddr) -> bool) -> Vec<NodeId> {
        self.shares.extract_if(.., |&address, _| !counts(address)).map(|(_, share)| share.member.id).collect()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.shares.values().map(|share| share.saved_bytes).sum()
    }

    /// For each shard, on how many machines a node that `counts` has scanned it.
    fn copies_by_shard(&self, counts: impl Fn(SocketAddr) -> bool) -> Vec<usize> {
        let mut scanners = vec![Vec::new(); self.description.map.shards.len()];
        for share in self.shares.values().filter(|share| counts(share.member.address)) {
            // A node scans all tables of a shard or none.
            let shards: BTreeSet<_> = share.digests.iter().map(|digest| digest.shard).collect();
            shards.into_iter().for_each(|shard| scanners[shard.index()].push(&share.member));
        }
        // Without tables there are no digests, and nothing is missing.
        let is_empty = self.description.tables.is_empty() && scanners.iter().all(Vec::is_empty);
        scanners.into_iter().map(|members| if is_empty { COPIES } else { machines(members) }).collect()
    }

    /// The copies of the shard that has the fewest, up to three.
    pub fn copies(&self, counts: impl Fn(SocketAddr) -> bool) -> usize {
        self.copies_by_shard(counts).into_iter().fold(COPIES, usize::min)
    }

    /// A node that is draining is about to take its disk away, and a restore does not count on its files.
    pub fn is_staying(&self, node: SocketAddr) -> bool {
        !self.shares[&node].member.draining
    }

    /// The copies by which a checkpoint is ranked against earlier ones. There may be none.
    pub fn lasting_copies(&self) -> usize {
        self.copies(|node| self.is_staying(node))
    }

    pub fn short_shards(&self, counts: impl Fn(SocketAddr) -> bool) -> usize {
        self.copies_by_shard(counts).into_iter().filter(|&copies| copies < COPIES).count()
    }

    /// The members that took no part.
    pub fn absent(&self) -> Vec<SocketAddr> {
        let members = self.description.map.members.iter().map(|member| member.address);
        members.filter(|address| !self.shares.contains_key(address)).collect()
    }

    fn differences(&self) -> Vec<Difference> {
        let mut sums = BTreeMap::<(TableId, ShardId), Vec<(SocketAddr, u64)>>::new();
        for (&address, share) in &self.shares {
            for digest in &share.digests {
                sums.entry((digest.table, digest.shard)).or_default().push((address, digest.sum));
            }
        }
        sums.retain(|_, replicas| replicas.iter().any(|&(_, sum)| sum != replicas[0].1));
        let difference = |((table, shard), replicas): ((TableId, ShardId), Vec<(SocketAddr, u64)>)| {
            let is_odd = |sum: u64| replicas.iter().filter(|&&(_, other)| other == sum).count() == 1;
            let entry = self.description.table(table);
            Difference {
                table: entry.map_or_else(|| format!("#{table}"), |entry| entry.spec.name.clone()),
                shard: shard.0,
                odd_nodes: replicas
                    .iter()
                    .filter(|&&(_, sum)| is_odd(sum))
                    .map(|&(address, _)| address)
                    .collect(),
            }
        };
        sums.into_iter().map(difference).collect()
    }

    /// Those of every replica.
    pub fn digests(&self) -> impl Iterator<Item = &Digest> {
        self.shares.values().flat_map(|share| &share.digests)
    }

    pub fn verification(&self) -> Verification {
        Verification {
            cut: self.state.cut.0,
            tables: self.digests().map(|digest| digest.table).collect::<BTreeSet<_>>().len(),
            shards: self.description.map.shards.len(),
            short_shards: self.short_shards(|_| true),
            absent: self.absent(),
            differences: self.differences(),
            lost_records: salvage::lost_records(&self.description),
        }
    }
}
