//! Asks a node to drain, and finds out whether it does.

use farline::rpc::Rpc;
use farline::{Client, Error, Result};
use farline_protocol::map::Member;
use farline_protocol::timing::{PROBE_INTERVAL, SILENCE_LIMIT};
use farline_protocol::wire::message::{Rejection, Request, Response};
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

pub(crate) fn drain(client: &mut Client, address: SocketAddr) -> Result<()> {
    // Whether a member can be spared must be judged by a map that is known to be current.
    client.tables()?;
    let map = Arc::clone(&client.description().map);
    let Some(node) = map.members.iter().find(|member| member.address == address) else {
        return Err(Error::Invalid(format!("no member listens at {address}")));
    };
    if let Some(reason) = map.refuses_drain(node.id) {
        return Err(Error::Invalid(reason));
    }
    client.ask(Some(address), &Request::Drain)?;
    // Others may have been asked at the same moment, and the next map decides between them.
    let (started, mut was_refused) = (Instant::now(), false);
    loop {
        client.tables().map_err(Error::into_partial)?;
        let map = &client.description().map;
        was_refused |= map.refuses_drain(node.id).is_some();
        let doubt = match stage(node, &map.members, was_refused) {
            Stage::Draining | Stage::Ended => return Ok(()),
            Stage::Replaced => {
                return Err(Error::Partial(format!("{address} has been started again, and is a member")));
            }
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

/// A node with no shards may be drained between two looks, and the map then lacks it just as it lacks one that was lost.
/// But only the drained one goes on to end. A firewall can feign that, which matters if the drain `was_refused` by some
/// map. Otherwise the node still has its wish, and ends when it hears that it has been left out.
fn stage(node: &Member, members: &[Member], was_refused: bool) -> Stage {
    match members.iter().find(|member| member.address == node.address) {
        Some(member) if member.id != node.id => Stage::Replaced,
        Some(member) if member.draining => Stage::Draining,
        Some(_) => Stage::Asked,
        None if !was_refused && has_ended(node.address) => Stage::Ended,
        None => Stage::LeftOut,
    }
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
        Member { id: NodeId(1), address, machine, pid: 2, network: 0, memory_bytes: 0, draining: false }
    }

    #[test]
    fn a_node_that_the_map_lacks_has_left_only_if_it_has_ended() {
        let paused = TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(stage(&node_at(paused.local_addr().unwrap()), &[], false), Stage::LeftOut);
        assert_eq!(stage(&node_at("127.0.0.1:1".parse().unwrap()), &[], false), Stage::Ended);
    }

    #[test]
    fn a_node_whose_drain_was_refused_has_not_left_though_its_address_refuses_connections() {
        assert_eq!(stage(&node_at("127.0.0.1:1".parse().unwrap()), &[], true), Stage::LeftOut);
    }

    #[test]
    fn a_node_that_has_been_started_again_has_not_left() {
        let node = node_at("127.0.0.1:1".parse().unwrap());
        assert_eq!(stage(&node, &[Member { id: NodeId(2), ..node.clone() }], false), Stage::Replaced);
    }
}
