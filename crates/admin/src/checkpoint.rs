//! Checkpoints and verification. Both begin with a [scan](crate::scan) of one committed state.

use crate::damaged;
use crate::jobs::{self, Progress, Results};
use crate::scan::{Scanned, scan};
use crate::schedule;
use crate::uncounted;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::map::Cause;
use farline_protocol::model::ids::{JobId, NodeId};
use farline_protocol::model::job::{ALREADY_SCANNING, Job, NO_TABLES, RESTORING, Retention};
use farline_protocol::timing::{LOST_AFTER, PROBE_INTERVAL, SILENCE_LIMIT};
use farline_protocol::wire::message::Request;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Instant;

/// How many checkpoints are kept unless another number is given. With one, a checkpoint that is taken after a mistake
/// would replace the only way back.
pub const KEEP: NonZeroUsize = NonZeroUsize::new(2).unwrap();

/// A checkpoint replaces only others of its kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    AskedFor,
    Scheduled,
}

/// A checkpoint that is confirmed.
#[derive(Clone, Debug, Serialize)]
pub struct Checkpoint {
    /// What [`Restore::checkpoint`](crate::Restore::checkpoint) calls it.
    pub name: String,
    /// What it takes on all disks together.
    pub bytes: u64,
    /// On how many machines every shard is synced. It is three, unless members trailed, failed or were draining.
    pub copies: usize,
    /// How many shards are on fewer than three.
    pub short_shards: usize,
    /// The members that have no part of it.
    pub absent: Vec<SocketAddr>,
}

/// What a comparison of the serving replicas found.
#[derive(Clone, Debug, Serialize)]
pub struct Verification {
    /// The last cut of the state at which they were compared.
    pub cut: u64,
    /// How many tables there were.
    pub tables: usize,
    /// How many shards each has.
    pub shards: usize,
    /// How many of those had fewer than three replicas to compare.
    pub short_shards: usize,
    /// The members whose replicas were not compared, since they trailed or failed.
    pub absent: Vec<SocketAddr>,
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

pub(crate) fn checkpoint(
    client: &mut Client,
    kind: Kind,
    keep: NonZeroUsize,
    observe: impl FnMut(Progress),
) -> Result<Checkpoint> {
    take(client, kind, keep, observe).inspect_err(|error| {
        let (reason, map) = (error.to_string(), &client.description().map);
        // The nodes' status tells of it, unless there was nothing to save, or another checkpoint is saving it.
        if ![NO_TABLES, RESTORING, ALREADY_SCANNING].iter().any(|it| reason.contains(it)) {
            let sequencer = map.members[map.sequencer().index()].address;
            let note = Request::Job(JobId(draw_random()), Some(Job::NoteFailure(reason)));
            jobs::tell(client, std::iter::once((sequencer, note)));
        }
    })
}

fn take(
    client: &mut Client,
    kind: Kind,
    keep: NonZeroUsize,
    mut observe: impl FnMut(Progress),
) -> Result<Checkpoint> {
    await_late_members(client)?;
    // This only saves work. Whether the state is fit to be saved is tested in the cut that fixes it.
    if client.tables()?.is_empty() {
        return Err(Error::Invalid(NO_TABLES.into()));
    }
    let listing = uncounted::list(client)?;
    listing.end_other_saves(client)?;
    uncounted::discard(client, &listing, &mut observe)?;
    let mut saved = scan(client, true, listing.latest(), &mut observe)?;
    let state = saved.state;
    let uncounted = confirm(client, kind, &mut saved, &mut observe).map_err(|error| {
        Error::Partial(format!("{error}; a restore may find checkpoint {state} or the one before"))
    })?;
    // These have nothing to mark, but keep the schedule too.
    let diskless = listing.disks.iter().filter(|(_, has_data)| !**has_data);
    let news = Job::Confirm { state, copies: saved.lasting_copies(), is_scheduled: kind == Kind::Scheduled };
    jobs::tell(
        client,
        diskless.map(|(&node, _)| (node, Request::Job(JobId(draw_random()), Some(news.clone())))),
    );
    // The checkpoint stands whatever comes of this, and the next one removes what is left.
    let copies = saved.lasting_copies();
    let (confirmed, mut spared): (Vec<_>, Vec<_>) =
        listing.confirmed().iter().partition(|&&it| listing.kind(it) == kind);
    if kind == Kind::Scheduled {
        spared.extend(schedule::last_with_a_table(client, &listing).unwrap_or_else(|_| confirmed.clone()));
    }
    spared.extend(damaged::from_before(client, &listing));
    // One that has lost a shard is no way back, and takes no other's place.
    let ancestors = listing.ancestors().into_iter().filter(|it| confirmed.contains(it));
    let mut whole = 1;
    let earlier = ancestors.take_while(|&it| {
        let is_kept = whole < keep.get();
        whole += usize::from(listing.copies(it) > 0);
        is_kept
    });
    let retention = Retention { keep: 1 + earlier.count(), confirmed, spared, lineage: listing.lineage() };
    let supersede = Job::Supersede { state, copies, uncounted, retention };
    let tidying = saved.nodes().map(|address| (address, supersede.clone()));
    let _ = jobs::run_jobs(client, "tidying", tidying, &|_| true, &mut observe);
    Ok(Checkpoint {
        name: state.to_string(),
        bytes: saved.saved_bytes(),
        copies,
        short_shards: saved.short_shards(|node| saved.is_staying(node)),
        absent: saved.absent(),
    })
}

/// Most members that step aside are back within a second, whereas a checkpoint that begins without one is short
/// of a copy for good. This gives up on those that are silent, and on those that take long.
fn await_late_members(client: &mut Client) -> Result<()> {
    let deadline = Instant::now() + LOST_AFTER;
    while Instant::now() < deadline {
        // For a fresh map.
        client.tables()?;
        let map = client.description().map.clone();
        let late = map.indexes().filter(|&member| map.cause(member) == Some(Cause::Late));
        let requests = late.map(|member| (map.members[member.index()].address, Request::Report));
        if !client.ask_each_within(SILENCE_LIMIT, requests).iter().any(Result::is_ok) {
            break;
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
    Ok(())
}

/// Has the nodes mark their folders. Returns those that did not answer. Their folders may go at the next checkpoint,
/// so they count as no copy.
fn confirm(
    client: &mut Client,
    kind: Kind,
    saved: &mut Scanned,
    observe: &mut dyn FnMut(Progress),
) -> Result<Vec<NodeId>> {
    let mark = Job::Confirm {
        state: saved.state,
        copies: saved.lasting_copies(),
        is_scheduled: kind == Kind::Scheduled,
    };
    let has_marked = |results: &Results, node| results.finished.iter().any(|&(address, _)| address == node);
    let is_enough = |results: &Results| saved.copies(|node| has_marked(results, node)) > 0;
    let marks = saved.nodes().map(|address| (address, mark.clone()));
    let results = jobs::run_jobs(client, "confirming", marks, &is_enough, observe)?;
    if !is_enough(&results) {
        return Err(results.shortage("some shards were confirmed by no node"));
    }
    Ok(saved.retain(|node| has_marked(&results, node)))
}
