//! Among very many nodes, requests pass a gateway, and nothing depends on that.

use crate::gate::{Gated, write_in_the_end};
use crate::rig::{Client, Node, REGION, assert_fault, eventually, happens_within, secret};
use farline_transport::{AgentOptions, Disorder, SILENCE_LIMIT};
use farline_verbs::sizes::GRID_MIN;
use rustix::net::{AddressFamily, SocketType};
use std::net::{SocketAddr, TcpListener};

/// The rows go by the addresses, and so by this number.
fn listener_on(host: u8) -> TcpListener {
    TcpListener::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap()
}

fn node_on(host: u8) -> Node {
    let options = AgentOptions { secret: secret(), advertised: None, threads: 1, disorder: Disorder::Mild };
    Node::start_with(listener_on(host), options)
}

struct Row {
    relay: Node,
    target: Node,
    _trailing: TcpListener,
}

impl Row {
    /// A relay in the first row, and a target in the last, behind this `gateway`.
    fn behind(gateway: SocketAddr) -> Row {
        let (relay, trailing, target) = (node_on(1), listener_on(2), node_on(4));
        let mut neighbours = vec![(trailing.local_addr().unwrap(), false); GRID_MIN];
        neighbours.extend([(gateway, true), (target.address(), true)]);
        relay.agent.set_neighbours(neighbours, Vec::new());
        Row { relay, target, _trailing: trailing }
    }

    fn client(&self) -> Client {
        self.relay.client_of(self.target.address())
    }
}

#[test]
fn queues_share_a_gateway_and_keep_their_order() {
    const EACH: u64 = 20;
    // On a host that stands still for a moment, the relay rightly gives the gateway up.
    eventually("every request has passed the gateway", || {
        let gateway = node_on(3);
        let row = Row::behind(gateway.address());
        let mut clients = [row.client(), row.client()];
        for number in 1..=EACH {
            for (offset, client) in [0, 64].into_iter().zip(&mut clients) {
                client.post(number).read(REGION, 1, [offset]).fence().write(
                    REGION,
                    offset,
                    &[offset + number],
                );
                client.poll();
            }
        }
        let found = clients.map(|mut it| it.collect(EACH as usize).into_iter().map(|(_, words)| words));
        let Ok(found) = Result::<Vec<_>, _>::from_iter(found.into_iter().flatten()) else { return false };
        assert_eq!(found.concat(), Vec::from_iter((0..EACH).chain([0]).chain(65..64 + EACH)));
        happens_within(SILENCE_LIMIT, || gateway.agent.counters().relayed_requests == 2 * EACH)
    });
}

#[test]
fn a_silent_gateway_is_left() {
    let gateway = listener_on(3);
    let row = Row::behind(gateway.local_addr().unwrap());
    let mut client = row.client();
    assert_fault(&client.flush(), "link broken");
    eventually("the target is reached", || client.flush().is_ok());
}

#[test]
fn a_gateway_that_refuses_is_left_and_does_not_make_its_target_seem_dead() {
    // It keeps its port, and does not listen.
    let gateway = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&gateway, &SocketAddr::from(([127, 0, 0, 3], 0))).unwrap();
    let row = Row::behind(rustix::net::getsockname(&gateway).unwrap().try_into().unwrap());
    let mut client = row.client();
    assert!(!client.flush().unwrap_err().is_refusal());
    eventually("the target is reached", || client.flush().is_ok());
}

#[test]
fn a_gateway_that_has_found_a_bridge_is_kept() {
    // On a host that stands still for a moment, the relay rightly gives the gateway up.
    eventually("requests still pass the gateway", || {
        // A gate shuts out only the links that say that they are a node's.
        let options = || AgentOptions {
            secret: secret().for_node(),
            advertised: None,
            threads: 1,
            disorder: Disorder::Mild,
        };
        let ([relay, gateway], trailing) =
            ([3, 1].map(|host| Node::start_with(listener_on(host), options())), listener_on(2));
        let [target, bridge] = [(); 2].map(|()| Gated::start(&secret()));
        let mut neighbours = vec![(trailing.local_addr().unwrap(), false); GRID_MIN];
        neighbours.extend([(gateway.address(), true), (target.address, true)]);
        relay.agent.set_neighbours(neighbours, vec![target.address]);
        gateway.agent.set_neighbours(vec![(target.address, true), (bridge.address, true)], Vec::new());
        let mut client = crate::gate::client(&secret(), std::slice::from_ref(&target));
        client.endpoint.set_relay(Some(relay.address()));
        write_in_the_end(&mut client, 1);
        target.shut(true);
        write_in_the_end(&mut client, 2);
        let passed = || gateway.agent.counters().relayed_requests;
        let before = passed();
        (0..10).all(|_| client.flush().is_ok()) && happens_within(SILENCE_LIMIT, || passed() >= before + 10)
    });
}
