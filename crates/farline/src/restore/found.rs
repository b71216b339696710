//! Founds a cluster anew, when its map names nodes that are gone.
//!
//! After a power cut the register still holds the old map, and the restarted nodes wait for its members.
//! Clearing that map makes every node that looks at the register drop what it holds and found a new one.

use super::Restore;
use crate::errands::Progress;
use crate::{Client, Error, Options, Result, random};
use farline_config::{ClusterName, Register, Version};
use farline_protocol::map::{COPIES, Holder, Map, Registered};
use farline_protocol::wire::message::{Answer, Question};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

/// Twice what a failover may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(30);
const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RESCUE_FIRST: &str =
    "; run `farline rescue` first, since nodes that were left out may have every update";

fn failed(error: impl std::fmt::Display) -> Error {
    Error::Failed(format!("cannot use the register: {error}"))
}

pub fn read_register(register: &mut Register) -> Result<(Option<Version>, Registered)> {
    let Some((version, bytes)) = register.read().map_err(failed)? else { return Ok(Default::default()) };
    Ok((Some(version), Registered::from_stored(&bytes).map_err(failed)?))
}

/// Returns whether the register was still at `version`.
fn swap(register: &mut Register, version: Option<Version>, registered: &Registered) -> Result<bool> {
    Ok(register.swap(version, &registered.to_stored()).map_err(failed)?.is_some())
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
    let mut register = name.register();
    let (version, registered) = read_register(&mut register)?;
    if let Some(map) = &registered.opened {
        let mut client = Client::open(cluster, Options { timeout: RECOVERY_TIMEOUT, ..Options::default() })?;
        if !has_lost_a_shard(&mut client, map)? {
            match client.tables() {
                Ok(_) => return Client::connect(cluster),
                Err(Error::TimedOut(_)) if restore.force => {}
                Err(Error::TimedOut(reason)) => {
                    let advice = if map.takes_updates() { "" } else { RESCUE_FIRST };
                    return Err(Error::Invalid(format!(
                        "the cluster is not serving, but could still recover; only a forced restore \
                         gives it up ({reason}){advice}"
                    )));
                }
                Err(other) => return Err(other),
            }
        }
        let cleared = Registered { founders: Vec::new(), opened: None, ..registered };
        // A swap that gets no answer may have been made.
        *has_changed = true;
        if !swap(&mut register, version, &cleared)? {
            *has_changed = false;
            return Err(Error::Failed("the map has just changed, so nothing was done".into()));
        }
    }
    observe(Progress { stage: "founding", done_bytes: 0, total_bytes: 0 });
    await_founders(&mut register, restore.nodes, has_changed)?;
    Client::connect(cluster)
}

/// Whether every whole replica of some shard is known to have ended, and every node that was left out with
/// one. Silence proves nothing: the node may be paused, or cut off.
fn has_lost_a_shard(client: &mut Client, map: &Map) -> Result<bool> {
    let relics = || map.lineage.relics().map(|(_, holder)| holder);
    let members = map.members.iter().map(|member| (member.id, member.address));
    let nodes: BTreeMap<_, _> = members.chain(relics().map(|holder| (holder.node, holder.address))).collect();
    let answers =
        client.ask_each(nodes.values().map(|&address| (address, Question::Probe { applicant: None })));
    let has_ended = std::thread::scope(|scope| {
        let verdicts = nodes.iter().zip(answers).map(|((&node, &address), answer)| {
            scope.spawn(move || match answer {
                Ok(Answer::Alive(condition)) => Ok((node, condition.member.id != node)),
                Err(denied @ Error::Connect { .. }) => Err(denied),
                _ => Ok((node, nothing_listens_at(address))),
            })
        });
        let verdicts: Vec<_> = verdicts.collect();
        verdicts
            .into_iter()
            .map(|verdict| verdict.join().expect("it only connects"))
            .collect::<Result<BTreeMap<_, _>>>()
    })?;
    let in_relics: BTreeSet<_> =
        relics().filter(|holder| !has_ended[&holder.node]).flat_map(Holder::whole_shards).collect();
    let mut orphans = map.shards_without(|member| !has_ended[&map.members[member.index()].id]);
    Ok(orphans.any(|shard| !in_relics.contains(&shard)))
}

fn nothing_listens_at(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, KNOCK_TIMEOUT)
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// The nodes draw the first map when as many have come as they were told to wait for.
fn await_founders(register: &mut Register, enough: Option<usize>, has_changed: &mut bool) -> Result<()> {
    let started = Instant::now();
    loop {
        let (version, mut registered) = read_register(register)?;
        let count = registered.founders.len();
        if registered.opened.is_some() {
            return Ok(());
        } else if enough.is_some_and(|enough| count >= enough) {
            registered.open_first_map(random::draw());
            *has_changed = true;
            swap(register, version, &registered)?;
        } else if started.elapsed() > FOUNDING_TIMEOUT {
            return Err(Error::Failed(format!(
                "only {count} nodes have come to found the cluster anew: start more, or say how many will do"
            )));
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
