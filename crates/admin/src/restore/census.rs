//! Finds out whether a cluster serves, and if it does not, which of its members may still hold records.
//!
//! A member has ended if another process has taken its place, or if its own machine says so (`endings`). Silence
//! proves nothing, since it may be paused or cut off. Nor does a refusal, which may be a firewall's, however many meet it.
//! That only shows that it is of no use to wait.

use super::Restore;
use super::bootstrap::{self, BOOTSTRAP_TIMEOUT};
use super::endings;
use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result, Route};
use farline_config::ClusterName;
use farline_protocol::map::{COPIES, Map, Member};
use farline_protocol::model::ids::{Epoch, MemberIndex};
use farline_protocol::timing::{POLL_INTERVAL, PROBE_INTERVAL, PROMISED_FAILOVER, SILENCE_LIMIT};
use farline_protocol::wire::message::{Probe, Report, Request, Response, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

const RECOVERY_TIMEOUT: Duration = PROMISED_FAILOVER.saturating_mul(2);
const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the cluster has to answer, between two counts.
const SERVICE_TIMEOUT: Duration = Duration::from_millis(500);
/// When no further node has answered for so long, all are taken to have come.
pub const QUIET: Duration = Duration::from_secs(3);

pub enum Finding {
    Serving,
    Stalled {
        /// The members that are not known to have ended. Without any, no record is left in any memory.
        holders: Vec<SocketAddr>,
        /// Those of them that could serve on beside a new cluster, since no witness of their map can be stopped.
        unstoppable: Vec<SocketAddr>,
        /// The members at whose addresses another process answers. If there are any, the nodes are coming back.
        succeeded: Vec<SocketAddr>,
        /// The nodes that a new cluster could be made of.
        answering: Vec<Member>,
        reason: String,
    },
}

/// What was found at the members' addresses, and at those of other nodes.
struct Count {
    statuses: BTreeMap<SocketAddr, Status>,
    refused: BTreeSet<SocketAddr>,
    /// See [`Restore::confirm_ended`].
    confirm_ended: bool,
}

/// Through a relay, one node that does not answer would silence the probes of all.
pub fn open(cluster: &str) -> Result<Client> {
    rpc::open(cluster, Options { timeout: RECOVERY_TIMEOUT, route: Route::Direct, ..Options::default() })
}

/// `outsiders` are the nodes beside `map` that are known so far.
pub fn take(
    client: &mut Client,
    cluster: &ClusterName,
    map: &Map,
    restore: &Restore,
    mut outsiders: Vec<SocketAddr>,
) -> Result<Finding> {
    // A forced restore needs the nodes outside `map` even if some member is alive.
    let needs_all = restore.force;
    let (started, mut config_store) = (Instant::now(), client.config_store());
    let (mut answering, mut changed) = (Vec::new(), started);
    // A cluster that serves is not kept waiting for the members that trail.
    let mut stall = why_not_serving(client, POLL_INTERVAL)?;
    while let Some(reason) = stall {
        let count = Count::take(client, map, &outsiders, restore.confirm_ended)?;
        let holders = map.members.iter().filter(|member| !count.has_ended(cluster, member));
        let holders: Vec<_> = holders.map(|member| member.address).collect();
        if !count.statuses.keys().eq(&answering) {
            (answering, changed) = (count.statuses.keys().copied().collect(), Instant::now());
        }
        let has_survivor = map.members.iter().any(|member| count.answers_as(member) == Some(true));
        let is_settled =
            has_survivor && count.has_lost_a_shard(map) && (!needs_all || changed.elapsed() > QUIET);
        let has_been_replaced = map.members.iter().all(|member| count.is_missed_by_all(member))
            && (holders.is_empty() || changed.elapsed() > QUIET);
        // After a power cut, the nodes may still be starting.
        let patience = if map.members.iter().all(|member| count.seems_gone(member)) {
            BOOTSTRAP_TIMEOUT
        } else {
            RECOVERY_TIMEOUT
        };
        if has_been_replaced || is_settled || (started.elapsed() > patience && changed.elapsed() > QUIET) {
            if let Some(member) = member_that_serves(client, map).filter(|_| needs_all) {
                return Err(Error::Failed(format!(
                    "node {member} says that the cluster is serving, but this machine cannot reach enough of it, \
                     so nothing was given up ({reason})"
                )));
            }
            let succeeded = map.members.iter().filter(|member| count.answers_as(member) == Some(false));
            let succeeded = succeeded.map(|member| member.address).collect();
            let unstoppable = count.unstoppable(cluster, map);
            let answering = count.statuses.into_values().map(|status| status.member).collect();
            return Ok(Finding::Stalled { holders, unstoppable, succeeded, answering, reason });
        }
        stall = why_not_serving(client, SERVICE_TIMEOUT)?;
        if stall.is_some() && (needs_all || !has_survivor) {
            outsiders = bootstrap::call_the_roll(&mut config_store, map)?;
        }
    }
    Ok(Finding::Serving)
}

/// The nodes that wait beside `map`, if none of its members answers. After a power cut they may have other addresses.
pub fn outsiders(client: &mut Client, map: &Map) -> Result<Vec<SocketAddr>> {
    let count = Count::take(client, map, &[], false)?;
    let has_survivor = map.members.iter().any(|member| count.answers_as(member) == Some(true));
    let (mut found, mut changed) = (Vec::new(), Instant::now());
    while !has_survivor && changed.elapsed() < QUIET {
        let answered = bootstrap::call_the_roll(&mut client.config_store(), map)?;
        if answered.len() > found.len() {
            (found, changed) = (answered, Instant::now());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(found)
}

/// Waits for the nodes that are about to join a cluster that serves, since it may need their disks and their memory.
/// The first map has only as many as were waited for. Returns the nodes that have applied and are still not members.
pub fn await_newcomers(client: &mut Client, is_new: bool) -> Result<Vec<SocketAddr>> {
    let started = Instant::now();
    loop {
        client.tables()?;
        let map = client.description().map.clone();
        let sequencer = map.members[map.sequencer().index()].address;
        let applicants = match client.ask_each([(sequencer, probe((map.cluster, map.epoch)))]).pop() {
            Some(Ok(Response::Status(status))) if status.map == Some((map.cluster, map.epoch)) => {
                Some(status.applicants)
            }
            _ => None,
        };
        let is_settled = !is_new || (started.elapsed() > SILENCE_LIMIT && !map.is_rebuilding());
        if (is_settled && applicants.as_ref().is_some_and(Vec::is_empty))
            || started.elapsed() > RECOVERY_TIMEOUT
        {
            return Ok(applicants.unwrap_or_default());
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
}

/// Waits until the sequencer would begin a restore. An order that it kept putting off would end in doubt.
pub fn await_replicas(client: &mut Client) -> Result<()> {
    let started = Instant::now();
    while !client.description().map.has_placed_every_replica() {
        if started.elapsed() > client.timeout() && !client.description().map.unsealed.is_empty() {
            return Err(Error::Failed(
                "nodes that were passed over may still serve reads, so nothing was restored; \
                 start them again, or use `farline salvage` with --give-up and --confirm-ended"
                    .into(),
            ));
        }
        if started.elapsed() > client.timeout() {
            return Err(Error::Failed(
                "some shards have no third machine with room for them, so nothing was restored; \
                 add a node, or drop a table"
                    .into(),
            ));
        }
        std::thread::sleep(PROBE_INTERVAL);
        client.tables()?;
    }
    Ok(())
}

/// Those of `nodes` that say they are draining. A map that cannot change does not show that.
pub fn draining(client: &mut Client, nodes: &BTreeSet<SocketAddr>) -> Vec<SocketAddr> {
    let responses = client.ask_each(nodes.iter().map(|&it| (it, probe((0, Epoch(0))))));
    let is_draining = |response: &_| matches!(response, Ok(Response::Status(it)) if it.member.draining);
    nodes.iter().zip(responses).filter(|(_, response)| is_draining(response)).map(|(&node, _)| node).collect()
}

pub fn probe(map: (u64, Epoch)) -> Request {
    Request::Probe(Probe {
        map,
        is_witness: false,
        rank: None,
        has_just_woken: false,
        needs_other_judges: false,
        spread_us: 0,
        floors: None,
        tidings: None,
        obstacle: None,
        stall: None,
        store_trouble: None,
        asks_to_vouch: false,
    })
}

/// An active member that knows of nothing which holds the cluster up. Such a one would never notice that the map has
/// been cleared.
fn member_that_serves(client: &mut Client, map: &Map) -> Option<SocketAddr> {
    let active: Vec<_> = map.active().map(|member| &map.members[member.index()]).collect();
    let responses =
        client.ask_each_within(SILENCE_LIMIT, active.iter().map(|it| (it.address, Request::Report)));
    active.into_iter().zip(responses).find_map(|(member, response)| {
        let Ok(Response::Reported(Report { node, activity, .. })) = response else { return None };
        let is_well = activity.trailing.is_none() && activity.obstacle.is_none() && activity.stall.is_none();
        (node == member.id && is_well).then_some(member.address)
    })
}

fn why_not_serving(client: &mut Client, wait: Duration) -> Result<Option<String>> {
    client.set_timeout(wait);
    let tables = client.tables();
    client.set_timeout(RECOVERY_TIMEOUT);
    match tables {
        Ok(_) => Ok(None),
        Err(Error::TimedOut(reason)) => Ok(Some(reason)),
        Err(other) => Err(other),
    }
}

impl Count {
    fn take(client: &mut Client, map: &Map, outsiders: &[SocketAddr], confirm_ended: bool) -> Result<Count> {
        let members = || map.members.iter().map(|member| member.address);
        let refused = std::thread::scope(|scope| {
            let knock = |address| scope.spawn(move || is_refused(address).then_some(address));
            let knocks: Vec<_> = members().map(knock).collect();
            knocks.into_iter().filter_map(|knock| knock.join().expect("it only connects")).collect()
        });
        let addresses: Vec<_> = members().chain(outsiders.iter().copied()).collect();
        let responses = client.ask_each(addresses.iter().map(|&it| (it, probe((map.cluster, map.epoch)))));
        let mut statuses = BTreeMap::new();
        for (address, response) in addresses.into_iter().zip(responses) {
            match response {
                Ok(Response::Status(status)) => _ = statuses.insert(address, status),
                Err(denied @ Error::Connect { .. }) => return Err(denied),
                _ => {}
            }
        }
        Ok(Count { statuses, refused, confirm_ended })
    }

    /// Whether it is the member that answers at its address, if anybody does.
    fn answers_as(&self, member: &Member) -> Option<bool> {
        self.statuses.get(&member.address).map(|status| status.member.id == member.id)
    }

    fn seems_gone(&self, member: &Member) -> bool {
        self.answers_as(member).map_or(self.refused.contains(&member.address), |is_itself| !is_itself)
    }

    /// Whether it has a successor, or else refuses enough nodes for a new cluster as it does this machine.
    fn is_missed_by_all(&self, member: &Member) -> bool {
        let all_are_refused = self.statuses.len() >= COPIES
            && self.statuses.values().all(|it| it.refusing.contains(&member.id));
        self.seems_gone(member) && (self.answers_as(member).is_some() || all_are_refused)
    }

    /// Whether it answers itself, or its successor does.
    fn is_in_place(&self, member: &Member) -> bool {
        self.statuses.get(&member.address).is_some_and(|it| {
            it.member.id == member.id || endings::has_taken_the_place(&it.member, member, self.confirm_ended)
        })
    }

    fn has_ended(&self, cluster: &ClusterName, member: &Member) -> bool {
        self.is_missed_by_all(member) && (self.is_in_place(member) || endings::is_proven(cluster, member))
    }

    /// The witnesses of `map`, or of one that it has taken over from, if enough for a read neither answer nor are known to have ended.
    fn unstoppable(&self, cluster: &ClusterName, map: &Map) -> Vec<SocketAddr> {
        let earlier = map.unsealed.iter().map(|ids| ids.iter().filter_map(|&id| map.index_of(id)).collect());
        let is_unseen = |it: MemberIndex| {
            !self.is_in_place(&map.members[it.index()])
                && !endings::is_proven(cluster, &map.members[it.index()])
        };
        let earlier = earlier.filter(|group: &Vec<_>| group.iter().copied().all(is_unseen)).flatten();
        let own = if map.are_a_quorum(is_unseen) { map.witnesses() } else { &[] };
        let own = own.iter().copied().filter(|&it| is_unseen(it));
        earlier.chain(own).map(|it| map.members[it.index()].address).collect()
    }

    /// Whether it is of no use to wait for the cluster to recover by itself.
    fn has_lost_a_shard(&self, map: &Map) -> bool {
        let is_gone = |member: MemberIndex| self.seems_gone(&map.members[member.index()]);
        map.shards.iter().any(|placement| placement.replicas().all(is_gone))
    }
}

fn is_refused(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, KNOCK_TIMEOUT)
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}
