//! What a command asks of a cluster's nodes before it restores into them.

use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result, Route};
use farline_protocol::map::Member;
use farline_protocol::model::ids::Epoch;
use farline_protocol::timing::{PROBE_INTERVAL, PROMISED_FAILOVER, SILENCE_LIMIT};
use farline_protocol::wire::message::{Probe, Request, Response};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const RECOVERY_TIMEOUT: Duration = PROMISED_FAILOVER.saturating_mul(2);

/// Through a relay, one node that does not answer would silence the probes of all.
pub fn open(cluster: &str) -> Result<Client> {
    rpc::open(cluster, Options { timeout: RECOVERY_TIMEOUT, route: Route::Direct, ..Options::default() })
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

/// Those of `nodes` that answer, as they describe themselves. A map that cannot change does not show who is draining.
pub fn answering(client: &mut Client, nodes: impl IntoIterator<Item = SocketAddr>) -> Vec<Member> {
    let responses = client.ask_each(nodes.into_iter().map(|it| (it, probe((0, Epoch(0))))));
    let member = |response| if let Ok(Response::Status(it)) = response { Some(it.member) } else { None };
    responses.into_iter().filter_map(member).collect()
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

/// Why the cluster has not served within `wait`, if it has not.
pub fn why_not_serving(client: &mut Client, wait: Duration) -> Result<Option<String>> {
    client.set_timeout(wait);
    let tables = client.tables();
    client.set_timeout(RECOVERY_TIMEOUT);
    match tables {
        Ok(_) => Ok(None),
        Err(Error::TimedOut(reason)) => Ok(Some(reason)),
        Err(other) => Err(other),
    }
}
