//! Hands a node's checkpoints over, asks it to drain, and finds out whether it does.

use crate::checkpoint::{self, Checkpoint, KEEP, Kind};
use crate::copies::{self, Occasion};
use crate::jobs::{self, Progress};
use crate::restore::members::probe;
use crate::{schedule, uncounted};
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::map::{COPIES, Cause, Map, Member};
use farline_protocol::model::ids::{Epoch, JobId, MemberIndex};
use farline_protocol::model::job::{ALREADY_SCANNING, Job, NO_TABLES};
use farline_protocol::timing::{PROBE_INTERVAL, SILENCE_LIMIT};
use farline_protocol::wire::message::{Rejection, Request, Response, Status};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Instant;

/// What has become of a node that was asked to drain.
#[derive(Debug, PartialEq)]
enum Stage {
    /// It is a member, and the map does not show its wish.
    Asked,
    Draining,
    /// It is no member, but its process may be running. If it was only lost, it may join again.
    LeftOut,
    Ended,
    /// Another process is a member at its address.
    Replaced,
}

/// Whether a node is known to have kept its wish to drain, up to some map. It drops that under any map which refuses it.
struct Wish {
    stands: bool,
    epoch: Epoch,
}

impl Wish {
    /// A map that was not seen may have refused it too.
    fn note(&mut self, epoch: Epoch, is_refused: bool) {
        self.stands &= !is_refused && epoch <= self.epoch.next();
        self.epoch = epoch;
    }
}

pub(crate) fn drain(client: &mut Client, address: SocketAddr) -> Result<()> {
    dispensable(client, address)?;
    // A checkpoint that began before the map shows the drain would count on the node.
    let drained = schedule::holding(client, &mut |_| {}, |client, _| {
        hand_checkpoints_over(client, address).and_then(|()| ask_to_drain(client, address))
    });
    if drained.is_err() {
        jobs::tell(
            client,
            std::iter::once((address, Request::Job(JobId(draw_random()), Some(Job::Leave(false))))),
        );
    }
    drained
}

/// The member at this address, if it can be spared, and the map that says so.
fn dispensable(client: &mut Client, address: SocketAddr) -> Result<(Member, Arc<Map>)> {
    // Whether a member can be spared must be judged by a map that is known to be current.
    client.tables()?;
    let map = Arc::clone(&client.description().map);
    let Some(node) = map.members.iter().find(|member| member.address == address) else {
        return Err(Error::Invalid(format!("no member listens at {address}")));
    };
    if let Some(reason) = map.refuses_drain(node.id) {
        return Err(Error::Invalid(reason));
    }
    Ok((node.clone(), map))
}

fn hand_checkpoints_over(client: &mut Client, address: SocketAddr) -> Result<()> {
    let (_, map) = dispensable(client, address)?;
    let address_of = |it: MemberIndex| map.members[it.index()].address;
    let is_asked = |&it: &MemberIndex| address_of(it) == address || map.cause(it) != Some(Cause::Lost);
    let nodes = Vec::from_iter(map.indexes().filter(is_asked).map(address_of));
    copies::make_up(client, &nodes, Occasion::Drain(address), &mut |_| {})?.map_or(Ok(()), |shortage| {
        Err(Error::Failed(format!(
            "{address} was not drained, since without it {shortage}; mend that, or first move its folder \
             of that checkpoint to another machine, where `farline restore --from` can read it"
        )))
    })
}

fn ask_to_drain(client: &mut Client, address: SocketAddr) -> Result<()> {
    let (node, map) = &dispensable(client, address)?;
    client.ask(Some(address), &Request::Drain)?;
    // Others may have been asked at the same moment, and the next map decides between them.
    let (started, mut wish) = (Instant::now(), Wish { stands: true, epoch: map.epoch });
    loop {
        client.tables().map_err(Error::into_partial)?;
        let map = Arc::clone(&client.description().map);
        wish.note(map.epoch, map.refuses_drain(node.id).is_some());
        let doubt = match stage(node, &map.members, wish.stands) {
            Stage::Draining | Stage::Ended => return Ok(()),
            Stage::Replaced => {
                return Err(Error::Partial(format!("{address} has been started again, and is a member")));
            }
            Stage::LeftOut if says_that_it_leaves(client, node, &map) => return Ok(()),
            // It is not asked again, since a node outside the map agrees even if the cluster cannot spare it.
            Stage::LeftOut => "has been left out of the map and may not have ended, so it may join again",
            Stage::Asked => {
                let again = client.ask_each_within(SILENCE_LIMIT, [(address, Request::Drain)]).remove(0);
                if let Ok(Response::Rejected(Rejection::Invalid(reason))) = again {
                    return Err(Error::Invalid(reason));
                }
                "no map shows that yet"
            }
        };
        if started.elapsed() >= client.timeout() {
            return Err(Error::Partial(format!("{address} has been asked to drain, but {doubt}")));
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
}

/// Takes a checkpoint if the members lack a copy of the last one, as they may if that was taken during a drain. It counts as
/// scheduled, so it replaces none that somebody has asked for.
pub fn renew_checkpoint(
    client: &mut Client,
    mut observe: impl FnMut(Progress),
) -> Result<Option<Checkpoint>> {
    let is_due = |client: &mut Client| {
        client.tables()?;
        let listing = uncounted::list(client)?;
        Ok::<_, Error>(listing.confirmed().first().is_some_and(|&last| listing.copies(last) < COPIES))
    };
    while is_due(client)? {
        let taken = schedule::holding(client, &mut observe, |client, observe| {
            checkpoint::checkpoint(client, Kind::Scheduled, KEEP, observe)
        });
        match taken {
            Err(error) if error.to_string().contains(NO_TABLES) => break,
            // That of another drain may do for both.
            Err(error) if error.to_string().contains(ALREADY_SCANNING) => std::thread::sleep(SILENCE_LIMIT),
            taken => return taken.map(Some),
        }
    }
    Ok(None)
}

/// A node with no shards may be drained between two looks, and the map then lacks it just as it lacks one that was lost.
/// But only the drained one goes on to end. A firewall can feign that, which does not matter if its `wish_stands`, since
/// it then ends when it hears that it has been left out.
fn stage(node: &Member, members: &[Member], wish_stands: bool) -> Stage {
    match members.iter().find(|member| member.address == node.address) {
        Some(member) if member.id != node.id => Stage::Replaced,
        Some(member) if member.draining => Stage::Draining,
        Some(_) => Stage::Asked,
        None if wish_stands && has_ended(node.address) => Stage::Ended,
        None => Stage::LeftOut,
    }
}

/// Whether a node that `map` lacks has its wish under that map or a later one. It says so for a moment before it ends.
fn says_that_it_leaves(client: &mut Client, node: &Member, map: &Map) -> bool {
    let response = client.ask_each_within(SILENCE_LIMIT, [(node.address, probe((0, Epoch(0))))]).remove(0);
    let Ok(Response::Status(Status { member, map: Some((cluster, epoch)), .. })) = response else {
        return false;
    };
    member.id == node.id && member.draining && cluster == map.cluster && epoch >= map.epoch
}

/// The kernel takes connections for a process that is paused, and a machine that is cut off says nothing.
fn has_ended(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, SILENCE_LIMIT)
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::ids::NodeId;
    use std::net::TcpListener;

    fn node_at(address: SocketAddr) -> Member {
        let machine = "a".into();
        Member {
            id: NodeId(1),
            address,
            machine,
            pid: 2,
            network: 0,
            memory_bytes: 0,
            draining: false,
            waits_for_all: false,
            keeps_log: false,
        }
    }

    #[test]
    fn a_node_that_the_map_lacks_has_left_only_if_it_has_ended() {
        let paused = TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(stage(&node_at(paused.local_addr().unwrap()), &[], true), Stage::LeftOut);
        assert_eq!(stage(&node_at("127.0.0.1:1".parse().unwrap()), &[], true), Stage::Ended);
    }

    #[test]
    fn a_node_whose_drain_was_refused_has_not_left_though_its_address_refuses_connections() {
        assert_eq!(stage(&node_at("127.0.0.1:1".parse().unwrap()), &[], false), Stage::LeftOut);
    }

    #[test]
    fn a_wish_is_known_to_stand_only_if_every_map_was_seen_and_none_refused_it() {
        let stands_after = |maps: &[(u32, bool)]| {
            let mut wish = Wish { stands: true, epoch: Epoch(1) };
            maps.iter().for_each(|&(epoch, is_refused)| wish.note(Epoch(epoch), is_refused));
            wish.stands
        };
        assert!(stands_after(&[(1, false), (2, false), (2, false), (3, false)]));
        assert!(!stands_after(&[(2, true), (3, false)]));
        assert!(!stands_after(&[(5, false), (6, false)]));
    }

    #[test]
    fn a_node_that_has_been_started_again_has_not_left() {
        let node = node_at("127.0.0.1:1".parse().unwrap());
        assert_eq!(stage(&node, &[Member { id: NodeId(2), ..node.clone() }], true), Stage::Replaced);
    }
}
