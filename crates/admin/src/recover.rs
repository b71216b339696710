//! Asks how a cluster stands with coming back from its redo logs, and gives the order if it waits for one.

use crate::restore::{self, Restore, bootstrap};
use crate::{logs, resume, surveyed};
use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result};
use farline_config::ClusterName;
use farline_protocol::map::Configuration;
use farline_protocol::wire::comeback::Order;
pub use farline_protocol::wire::comeback::{Phase, Prospect};
use farline_protocol::wire::message::{Request, Response};
use serde::Serialize;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const ASKING_INTERVAL: Duration = Duration::from_millis(200);
/// Some nodes are expected to be silent, and any one answer will do.
const ANSWER_WAIT: Duration = Duration::from_millis(700);
/// The nodes take a few seconds to find that no map can open, and nodes that have just been started to find each other.
const PATIENCE: Duration = Duration::from_secs(12);
/// A refusal may be of the order before, or of a leader that has yet to hear from all the nodes.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(3);

const UNFINISHED: &str =
    "the recovery has begun, so the nodes may have given up their memory, but it cannot go on";

/// What an operator vouches for.
#[derive(Clone, Debug, Default)]
pub struct Recover {
    /// The addresses of nodes that have ended, and whose disks are given up.
    pub without: Vec<SocketAddr>,
    /// Whether to go on even if the disks lack updates that were durable.
    pub is_forced: bool,
    /// Whether to go on even if they lack some shards, whose records are then lost.
    pub is_partial: bool,
    /// Whether to keep no tables.
    pub is_empty: bool,
}

/// A cluster that has come back.
#[derive(Clone, Debug, Serialize)]
pub struct Recovered {
    /// How many members it has.
    pub nodes: usize,
    /// How many tables.
    pub tables: usize,
    /// What it has lost, if a node has said so.
    pub lost: Option<String>,
}

fn stored(cluster: &str) -> Result<Configuration> {
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    bootstrap::read_for_recovery(&mut name.config_store())
}

/// Only the node that leads has a refusal or an order, and the others repeat what it has told them.
fn ask(client: &mut Client, stored: &Configuration, order: Option<&Order>) -> Option<Prospect> {
    let founders = stored.founders.iter().map(|founder| founder.address);
    let nodes =
        BTreeSet::from_iter(stored.addresses().into_iter().chain(founders).chain(stored.returning.clone()));
    let requests = nodes.into_iter().map(|node| (node, Request::Recover(order.cloned())));
    let prospects = client.ask_each_within(ANSWER_WAIT, requests).into_iter().filter_map(|it| match it {
        Ok(Response::Prospect(prospect)) => prospect,
        _ => None,
    });
    prospects
        .max_by_key(|it| (it.phase == Phase::Recovering, it.phase == Phase::Reading, it.refusal.is_some()))
}

/// How the cluster stands, if its nodes have found that it cannot go on from their memory.
pub(crate) fn any_prospect(cluster: &str) -> Option<Prospect> {
    ask(&mut rpc::open_without_map(cluster).ok()?, &stored(cluster).ok()?, None)
}

/// The same, if they keep redo logs.
pub fn prospect(cluster: &str) -> Option<Prospect> {
    any_prospect(cluster).filter(|it| !it.is_without_logs)
}

/// Whether the stored map's cluster is known to have left nothing in any redo log. Nodes that do not answer show nothing.
pub fn is_without_logs(cluster: &str) -> bool {
    stored(cluster).is_ok_and(|it| it.map().is_some_and(|map| !map.keeps_logs()))
        || any_prospect(cluster).is_some_and(|it| it.phase == Phase::Waiting && it.is_without_logs)
}

/// As [`any_prospect`], once the nodes have found each other and read their disks.
pub(crate) fn settled_prospect(cluster: &str) -> Option<Prospect> {
    let started = Instant::now();
    loop {
        match any_prospect(cluster) {
            Some(it) if it.phase == Phase::Reading && started.elapsed() < PATIENCE => {
                std::thread::sleep(ASKING_INTERVAL)
            }
            other => return other,
        }
    }
}

/// P16: founds a cluster for the checkpoint that a stop has left beside older logs, if every disk is there. Of the nodes' supervisors,
/// only that of the first does so. It reads the checkpoint before it gives the logs up, and that is then [due](crate::Stage::Due).
/// Returns whether it has.
pub fn prefer_stops_checkpoint(cluster: &str, prospect: &Prospect, own: Option<SocketAddr>) -> Result<bool> {
    let left = stored(cluster)?.stopped.filter(|it| it.is_in_log).and_then(|it| it.checkpoint);
    let is_due = left.is_some()
        && left == prospect.later_checkpoint
        && prospect.missing.is_empty()
        && !prospect.is_last_resort
        && own.is_none_or(|own| prospect.nodes.iter().min() == Some(&own));
    if is_due {
        restore::replace_logs(cluster, Restore { checkpoint: left, ..Restore::default() })?;
    }
    Ok(is_due)
}

/// Waits while the cluster is coming back from its redo logs. Returns its tables, if it has come of those and has any.
pub fn await_comeback(cluster: &str) -> Option<Vec<String>> {
    let started = Instant::now();
    let stored = loop {
        let stored = stored(cluster).ok()?;
        // The nodes may only just have been started, and have yet to find each other.
        match prospect(cluster) {
            Some(it) if it.phase != Phase::Waiting => {}
            Some(it) if prefer_stops_checkpoint(cluster, &it, None).unwrap_or(false) => return None,
            found if (found.is_some() || stored.awaits_redo_logs()) && started.elapsed() < PATIENCE => {}
            _ => break stored,
        }
        std::thread::sleep(ASKING_INTERVAL);
    };
    stored.map().filter(|map| map.has_come_back() && map.keeps_logs())?;
    let mut client =
        Client::connect_with(cluster, Options { timeout: PATIENCE, ..Options::default() }).ok()?;
    let tables = Vec::from_iter(client.tables().ok()?.iter().map(|table| table.name().to_owned()));
    (!tables.is_empty() && !resume::is_due(&mut client).ok()?).then_some(tables)
}

/// Takes the whole cluster back to the last state that its disks have, and waits until it serves. The members that still
/// live give up what they have in memory. It is refused while the cluster can go on without that.
pub fn recover(cluster: &str, recover: Recover, progress: impl FnMut(&str)) -> Result<Recovered> {
    let Recover { without, is_forced, is_partial, is_empty } = recover;
    carry_out(
        cluster,
        &stored(cluster)?,
        Order { without, is_forced, is_partial, is_empty, ..Order::default() },
        progress,
    )
}

/// Repeats the `order` until another cluster serves than the store `first` had.
pub(crate) fn carry_out(
    cluster: &str,
    first: &Configuration,
    mut order: Order,
    mut progress: impl FnMut(&str),
) -> Result<Recovered> {
    let mut client = rpc::open_without_map(cluster)?;
    // A short recovery may be over before it has been asked what it loses.
    let flags = order.flags();
    let is_offered =
        |it: &Prospect| flags.iter().all(|&(is, flag)| it.options.iter().any(|it| it == flag) == is);
    let mut lost = ask(&mut client, first, None).filter(is_offered).and_then(|it| it.recovery_loses);
    let (mut heard_at, mut refused_at, mut has_begun) = (Instant::now(), None, false);
    loop {
        let stored = stored(cluster)?;
        if stored.map().is_some_and(|map| first.map().is_none_or(|old| old.cluster != map.cluster)) {
            let mut client = Client::connect(cluster)?;
            logs::await_mending(&mut client);
            let (nodes, tables) = (client.description().map.members.len(), client.description().tables.len());
            return Ok(Recovered { nodes, tables, lost });
        }
        if surveyed::forerunner(&stored) != surveyed::forerunner(first) {
            return Err(Error::Failed(surveyed::ANOTHER_CLUSTER.into()));
        }
        // The members may yet have set some of their number aside.
        order.outage = stored.outage();
        let failure = match ask(&mut client, &stored, Some(&order)) {
            Some(Prospect { refusal: Some(refusal), .. }) => Some(refusal)
                .filter(|_| refused_at.get_or_insert_with(Instant::now).elapsed() > REFUSAL_PATIENCE),
            Some(prospect) => {
                progress(&prospect.reason);
                let is_recovering = prospect.phase == Phase::Recovering;
                (heard_at, refused_at, has_begun) = (Instant::now(), None, has_begun || is_recovering);
                lost = prospect.recovery_loses.filter(|_| is_recovering).or(lost);
                None
            }
            None => (heard_at.elapsed() > PATIENCE)
                .then(|| "no node has found the cluster unable to go on".into()),
        };
        // The leader would still carry the order out for a while. One that fits no outage takes its place.
        let withdrawal = Order { outage: !order.outage, ..Order::default() };
        if let Some(reason) = failure
            && ask(&mut client, &stored, Some(&withdrawal)).is_none_or(|it| it.phase != Phase::Recovering)
        {
            return Err(if has_begun {
                Error::Partial(format!("{UNFINISHED}, since {reason}"))
            } else {
                Error::Failed(format!("nothing was done, since {reason}"))
            });
        }
        std::thread::sleep(ASKING_INTERVAL);
    }
}
