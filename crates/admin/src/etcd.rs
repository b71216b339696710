//! Where the nodes meet the members of the etcd that `farline start` runs beside them.

use crate::restore::read_configuration;
use farline::{Error, Result};
use farline_config::{ClusterName, ConfigStore, EtcdMember, EtcdRoster, Roll, Service, Signpost};
use farline_protocol::map::{Map, Member};
use farline_protocol::timing::SILENCE_LIMIT;
use farline_protocol::wire::directions::Directions;
use farline_protocol::wire::message::decode;
use farline_protocol::wire::version::PROTOCOL;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// How long etcd's voters may stay as they are. A handover first waits a minute for any member that does not serve.
const IDLE_LIMIT: Duration = Duration::from_secs(100);
/// The same before a stop, once the machines that stay have a quorum.
const SHORT_IDLE_LIMIT: Duration = Duration::from_secs(5);

/// The nodes that are active, or else the founders.
pub fn active_nodes(cluster: &ClusterName) -> Result<BTreeMap<SocketAddr, Member>> {
    let (_, configuration) = read_configuration(&mut cluster.config_store())?;
    let active =
        configuration.map().into_iter().flat_map(|map| map.active().map(|it| &map.members[it.index()]));
    Ok(active.chain(&configuration.founders).map(|it| (it.address, it.clone())).collect())
}

/// Whether the map has this node as draining, if it has it at all.
pub fn is_draining(config_store: &mut ConfigStore, node: SocketAddr) -> Option<bool> {
    let (_, configuration) = read_configuration(config_store).ok()?;
    Some(configuration.map()?.members.iter().find(|it| it.address == node)?.draining)
}

/// The members of the last map, as the node on this machine has it. This needs no etcd.
pub fn nodes_known_here(cluster: &ClusterName) -> Option<Vec<SocketAddr>> {
    let words = Signpost::of_last_resort(cluster, PROTOCOL)?.visit().ok()?.hear(SILENCE_LIMIT).ok()?;
    Some(decode::<Directions>(&words).ok()?.members.iter().map(|it| it.address).collect())
}

/// Waits until the machine of a `node` that has been drained may be switched off, since etcd has no member there that
/// serves. It calls `announce` first if there is one.
pub fn await_handover(cluster: &ClusterName, node: SocketAddr, announce: impl FnOnce()) -> Result<()> {
    if !cluster.is_guarded() {
        return Ok(());
    }
    let (mut roster, mut announce) = (EtcdRoster::of(cluster), Some(announce));
    let is_over = |roll: &Roll, _| {
        let is_needed = roll.voters().any(|it| it.node() == node && roll.seat(it).service != Service::Gone);
        announce.take_if(|_| is_needed).into_iter().for_each(|announce| announce());
        !is_needed
    };
    if watch(&mut roster, is_over) {
        return Ok(());
    }
    Err(Error::Partial(format!(
        "etcd may still need the machine of {node}, so leave that running until its supervisor has ended. etcd keeps members \
         on at least three machines that run `farline start`. {}",
        roster.health().trouble.unwrap_or_default()
    )))
}

/// Before a stop, waits for the handovers of all machines that are not to be started again. The error is for when the stop
/// is over, and names those that must be started all the same.
pub(crate) fn await_handovers(cluster: &ClusterName, map: &Map) -> Result<()> {
    let mut roster = EtcdRoster::of(cluster);
    if !cluster.is_guarded() {
        return Ok(());
    }
    if (0..2).all(|_| roster.call_roll().is_err()) {
        if !roster.search_beside(map.members.iter().map(|it| it.address)) {
            return Ok(());
        }
        roster = EtcdRoster::of(cluster);
    }
    let stays =
        |member: &EtcdMember| map.members.iter().any(|it| it.address == member.node() && !it.draining);
    let mut leaving = Vec::new();
    let is_over = |roll: &Roll, idle| {
        let serving = roll.voters().filter(|it| roll.seat(it).service == Service::Serving);
        let (staying, others): (Vec<_>, Vec<_>) = serving.partition(|it| stays(it));
        leaving = others.into_iter().map(EtcdMember::node).collect();
        leaving.is_empty() || (2 * staying.len() > roll.voters().count() && idle > SHORT_IDLE_LIMIT)
    };
    if watch(&mut roster, is_over) {
        return Ok(());
    }
    Err(Error::Partial(format!(
        "the cluster has been stopped, but etcd may still need the machines of {leaving:?}, so start those again too"
    )))
}

/// Returns whether `is_over` came true. That is told for how long the voters have stayed as they are.
fn watch(roster: &mut EtcdRoster, mut is_over: impl FnMut(&Roll, Duration) -> bool) -> bool {
    let (mut voters, mut changed) = (Vec::new(), Instant::now());
    while changed.elapsed() < IDLE_LIMIT {
        if let Ok(roll) = roster.call_roll() {
            if !roll.voters().eq(&voters) {
                (voters, changed) = (roll.voters().cloned().collect(), Instant::now());
            }
            if is_over(&roll, changed.elapsed()) {
                return true;
            }
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    false
}
