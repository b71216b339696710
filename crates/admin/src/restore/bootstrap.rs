//! Bootstraps a cluster anew, when its map names nodes that are gone.
//!
//! After a power cut the configuration store still holds the old map, and the restarted nodes wait for its members.
//! Clearing that map makes every node that polls the configuration store drop what it holds and bootstrap a new one.

use super::Restore;
use crate::jobs::Progress;
use farline::rpc::{self, Rpc, draw_random};
use farline::{Client, Error, Options, Result, Route};
use farline_config::{ClusterName, ConfigStore, Version};
use farline_protocol::map::{Base, COPIES, Configuration, CopyReport, Inventory, Map, Stretch, Survey};
use farline_protocol::model::ids::CutNumber;
use farline_protocol::wire::message::{Probe, Request, Response};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

/// Twice what a failover may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(30);
const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);

fn failed(error: impl std::fmt::Display) -> Error {
    Error::Failed(format!("cannot use the configuration store: {error}"))
}

pub fn read_configuration(config_store: &mut ConfigStore) -> Result<(Option<Version>, Configuration)> {
    let Some((version, bytes)) = config_store.read().map_err(failed)? else { return Ok(Default::default()) };
    Ok((Some(version), Configuration::from_stored(&bytes).map_err(failed)?))
}

/// Returns whether the configuration store was still at `version`.
fn swap(
    config_store: &mut ConfigStore,
    version: Option<Version>,
    configuration: &Configuration,
) -> Result<bool> {
    Ok(config_store.swap(version, &configuration.to_stored()).map_err(failed)?.is_some())
}

/// A client of the cluster as it is, if that serves, or else of a new one. It sets `has_changed` before
/// it gives the old one up.
pub fn serving_cluster(
    cluster: &str,
    restore: &Restore,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Client> {
    if let Some(nodes) = restore.nodes.filter(|&nodes| nodes < COPIES) {
        return Err(Error::Invalid(format!("a cluster needs {COPIES} nodes to hold an update, not {nodes}")));
    }
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    let mut config_store = name.config_store();
    let (_, configuration) = read_configuration(&mut config_store)?;
    if let Some(map) = configuration.map() {
        // Through a relay, one node that does not answer would silence the probes of all.
        let options = Options { timeout: RECOVERY_TIMEOUT, route: Route::Direct, ..Options::default() };
        let mut client = rpc::open(cluster, options)?;
        if !has_lost_a_shard(&mut client, map)? {
            match client.tables() {
                Ok(_) => return Client::connect(cluster),
                Err(Error::TimedOut(_)) if restore.force => {}
                Err(Error::TimedOut(reason)) => {
                    return Err(Error::Invalid(format!(
                        "the cluster is not serving, but could still recover, by itself or through \
                         `farline salvage`; only a forced restore gives it up ({reason})"
                    )));
                }
                Err(other) => return Err(other),
            }
        }
        clear(&mut config_store, map, has_changed)?;
    }
    observe(Progress { stage: "bootstrapping", done_bytes: 0, total_bytes: 0 });
    await_founders(&mut config_store, restore.nodes, has_changed)?;
    Client::connect(cluster)
}

/// Removes `map` from the store, unless another has been opened. A proposal does not count, since one that is
/// blocked leads to no map.
fn clear(config_store: &mut ConfigStore, map: &Map, has_changed: &mut bool) -> Result<()> {
    loop {
        let (version, configuration) = read_configuration(config_store)?;
        if configuration.map().is_none_or(|stored| stored.epoch != map.epoch) {
            return Err(Error::Failed("the map has just changed, so nothing was done".into()));
        }
        // A swap that gets no response may have been made.
        *has_changed = true;
        if swap(
            config_store,
            version,
            &Configuration { founders: Vec::new(), opened: None, ..configuration },
        )? {
            return Ok(());
        }
        *has_changed = false;
    }
}

/// Whether the members that are known to have ended have taken a shard with them. Silence proves nothing: the node
/// may be paused, or cut off.
fn has_lost_a_shard(client: &mut Client, map: &Map) -> Result<bool> {
    let addresses = || map.members.iter().map(|member| member.address);
    // The knock comes first. A new node that began to listen between a failed probe and the knock would pass for
    // the old one, alive and silent.
    let vacant: Vec<bool> = std::thread::scope(|scope| {
        let knocks: Vec<_> =
            addresses().map(|address| scope.spawn(move || nothing_listens_at(address))).collect();
        knocks.into_iter().map(|knock| knock.join().expect("it only connects")).collect()
    });
    let probe = Probe { map: (map.cluster, map.epoch), is_witness: false, floors: None, obstacle: None };
    let responses = client.ask_each(addresses().map(|address| (address, Request::Probe(probe.clone()))));
    // One that has not said what it has is taken to have all that it might.
    let might_have = |member| {
        let copy = |shard| CopyReport {
            shard,
            base: Base::Complete,
            applied: CutNumber::END,
            since: CutNumber::END,
            is_caught_up: true,
        };
        let stretch = |shard| Stretch { shard, after: CutNumber(0), through: CutNumber::END };
        let (copies, log) =
            (map.shards_of(member).map(copy).collect(), map.shard_ids().map(stretch).collect());
        Inventory { copies, log, empty_cuts: Vec::new() }
    };
    let mut inventories = Vec::new();
    for ((member, response), was_vacant) in map.indexes().zip(responses).zip(vacant) {
        inventories.push(match response {
            Ok(Response::Status(status)) if status.member.id != map.members[member.index()].id => None,
            Ok(Response::Status(status)) if status.map == Some(probe.map) => Some(status.inventory),
            Err(denied @ Error::Connect { .. }) => return Err(denied),
            Err(_) if was_vacant => None,
            _ => Some(might_have(member)),
        });
    }
    Ok(Survey::new(map, inventories.iter().map(Option::as_ref).collect()).stranded().next().is_some())
}

fn nothing_listens_at(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, KNOCK_TIMEOUT)
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// The nodes draw the first map when as many have come as they were told to wait for.
fn await_founders(
    config_store: &mut ConfigStore,
    enough: Option<usize>,
    has_changed: &mut bool,
) -> Result<()> {
    let started = Instant::now();
    loop {
        let (version, mut configuration) = read_configuration(config_store)?;
        let count = configuration.founders.len();
        if configuration.opened.is_some() {
            return Ok(());
        } else if enough.is_some_and(|enough| count >= enough) {
            configuration.open_first_map(draw_random());
            *has_changed = true;
            swap(config_store, version, &configuration)?;
        } else if started.elapsed() > BOOTSTRAP_TIMEOUT {
            return Err(Error::Failed(format!(
                "only {count} nodes have come to bootstrap the cluster anew: start more, or say how many will do"
            )));
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
