//! Puts right a configuration store that went back or was emptied, where the members cannot safely do so themselves.
//!
//! They have written their map to the store by then, so the operator's word is one swap.

use crate::restore::{read_configuration, swap};
use farline::rpc::{self, Rpc, draw_random};
use farline::{Error, Options, Result};
use farline_config::{ClusterName, ConfigStore};
use farline_protocol::map::{Configuration, Opened};
use farline_protocol::model::ids::NodeId;
use farline_protocol::timing::{POLL_INTERVAL, PROMISED_FAILOVER};
use farline_protocol::wire::message::{Request, Response};
use serde::Serialize;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

const ANSWER_WAIT: Duration = Duration::from_secs(5);

/// What an operator knows, and the members cannot find out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Repair {
    /// If two sets of nodes claim the store: a node of the set whose records count. The others lose nothing until
    /// they are restarted, and then join.
    pub keep: Option<SocketAddr>,
    /// States that the members which do not answer have ended. Should that be untrue, and should they have gone on under a
    /// later map, the updates that they have taken since are lost.
    pub confirm_ended: bool,
}

/// How the configuration store stands.
#[derive(Clone, Debug, Serialize)]
pub struct StoreState {
    /// The members of its map.
    pub members: Vec<SocketAddr>,
    /// What the nodes have recorded there as wrong with it, if anything.
    pub store_trouble: Option<String>,
}

/// Does what `repair` says, if the store needs that, and returns how it stands then. The default changes nothing.
/// No node gives up a record for it. If other nodes of the cluster may have gone on, it begins a new history. Every client
/// must then connect anew, and the tables, fields and snapshots from before are refused.
pub fn repair(cluster: &str, repair: Repair) -> Result<StoreState> {
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    let repaired = repair_in(&mut name.config_store(), repair, |node| id_at(cluster, node))?;
    Ok(StoreState { members: repaired.addresses(), store_trouble: repaired.trouble() })
}

/// That of the process which answers at this address.
fn id_at(cluster: &str, node: SocketAddr) -> Option<NodeId> {
    let mut client = rpc::open(cluster, Options::default()).ok()?;
    match client.ask_each_within(ANSWER_WAIT, [(node, Request::Report)]).remove(0) {
        Ok(Response::Reported(report)) => Some(report.node),
        _ => None,
    }
}

fn repair_in(
    store: &mut ConfigStore,
    repair: Repair,
    id_at: impl Fn(SocketAddr) -> Option<NodeId>,
) -> Result<Configuration> {
    loop {
        let (version, found) = read_configuration(store)?;
        let mut repaired =
            repair.keep.map_or(Ok(found.clone()), |node| keeping(&found, node, || id_at(node)))?;
        if repair.confirm_ended && repaired.is_in_doubt {
            repaired = repaired.confirmed(draw_random());
        }
        let in_doubt = |error: Error| Error::Unknown { reason: error.to_string(), update: None };
        if repaired == found || swap(store, version, &repaired).map_err(in_doubt)? {
            if repaired.history != found.history {
                await_history(store);
            }
            return Ok(repaired);
        }
    }
}

/// So that a client which connects afterwards is not left behind at once. A cluster that needs a salvage opens no map.
fn await_history(store: &mut ConfigStore) {
    let deadline = Instant::now() + PROMISED_FAILOVER;
    while Instant::now() < deadline && read_configuration(store).is_ok_and(|(_, it)| it.awaits_history()) {
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn keeping(
    found: &Configuration,
    node: SocketAddr,
    ask_id: impl Fn() -> Option<NodeId>,
) -> Result<Configuration> {
    let has_node = |opened: &&Arc<Opened>| opened.map.members.iter().any(|member| member.address == node);
    let is_active =
        |opened: &Arc<Opened>| opened.map.active().any(|it| opened.map.members[it.index()].address == node);
    let mut named = Vec::from_iter(found.opened.iter().chain(&found.displaced).filter(has_node));
    // Two clusters may have had the same address, and only the process that is there can say which it is of.
    let id_in = |opened: &Opened| opened.map.members.iter().find(|it| it.address == node).map(|it| it.id);
    if named.iter().any(|it| id_in(it) != id_in(named[0])) {
        let id = ask_id();
        named.retain(|opened| id_in(opened) == id);
        if named.is_empty() {
            return Err(Error::Invalid(format!(
                "several maps have a node at {node}, and none of those answers: name another"
            )));
        }
    }
    // Rival maps of one cluster list the same members, but each has its own active.
    if named.len() > 1 && named.iter().any(|it| is_active(it)) {
        named.retain(|it| is_active(it));
    }
    match named[..] {
        [kept] => Ok(found.keeping(kept, draw_random())),
        [] => Err(Error::Invalid(format!("no map in the configuration store has a node at {node}"))),
        _ => Err(Error::Invalid(format!(
            "several maps have a node at {node}: name another, or see their logs"
        ))),
    }
}
