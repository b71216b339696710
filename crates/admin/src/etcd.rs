//! Where the nodes meet the members of the etcd that `farline start` runs beside them.

use crate::restore::read_configuration;
use farline::{Error, Result};
use farline_config::{ClusterName, EtcdRoster, Service, Signpost};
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

/// The nodes that are active and are not being drained, or else the founders, each with its machine.
pub fn staying_nodes(cluster: &ClusterName) -> Result<BTreeMap<SocketAddr, String>> {
    let (_, configuration) = read_configuration(&mut cluster.config_store())?;
    let active =
        configuration.map().into_iter().flat_map(|map| map.active().map(|it| &map.members[it.index()]));
    let staying = active.chain(&configuration.founders).filter(|it| !it.draining);
    Ok(staying.map(|it| (it.address, it.machine.clone())).collect())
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
    let (mut voters, mut changed) = (Vec::new(), Instant::now());
    while changed.elapsed() < IDLE_LIMIT {
        if let Ok(roll) = roster.call_roll() {
            let seat = roll.voters().find(|it| it.node() == node).map(|it| roll.seat(it));
            if seat.is_none_or(|it| it.service == Service::Gone) {
                return Ok(());
            }
            if !roll.voters().eq(&voters) {
                (voters, changed) = (roll.voters().cloned().collect(), Instant::now());
            }
            announce.take().into_iter().for_each(|announce| announce());
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    Err(Error::Partial(format!(
        "etcd may still need the machine of {node}, so leave that running until its supervisor has ended. etcd keeps members \
         on at least three machines that run `farline start`. {}",
        roster.health().trouble.unwrap_or_default()
    )))
}
