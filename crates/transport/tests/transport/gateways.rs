//! Among very many nodes, requests pass a gateway, and nothing depends on that.

use crate::rig::{Client, Node, REGION, assert_fault, eventually, happens_within, secret};
use farline_transport::{AgentOptions, Disorder, SILENCE_LIMIT};
use farline_verbs::Fault;
use farline_verbs::sizes::GRID_MIN;
use rustix::net::{AddressFamily, SocketType};
use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;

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

/// Each request reads the number that the last has written, and writes its own.
#[test]
fn a_gateway_that_dies_in_mid_stream_loses_no_answer_and_reorders_nothing() {
    const EACH: u64 = 200;
    let post = |client: &mut Client, numbers: RangeInclusive<u64>| {
        for number in numbers {
            client.post(number).read(REGION, 1, [0]).fence().write(REGION, 0, &[number]).flush(REGION);
        }
    };
    // On a host that stands still for a moment, the relay rightly gives the gateway up before it dies.
    eventually("a gateway has died that had passed requests on", || {
        let gateway = node_on(3);
        let row = Row::behind(gateway.address());
        let mut client = row.client();
        post(&mut client, 1..=EACH);
        client.poll_until("the stream has begun", |it| !it.responses.is_empty());
        let has_passed = happens_within(SILENCE_LIMIT, || gateway.agent.counters().relayed_requests > 0);
        post(&mut client, EACH + 1..=2 * EACH);
        client.poll();
        drop(gateway);
        post(&mut client, 2 * EACH + 1..=3 * EACH);

        // A request that has failed may have happened.
        let mut last_answered = 0;
        for (number, (tag, outcome)) in (1..).zip(client.collect(3 * EACH as usize)) {
            assert_eq!(tag.0, number);
            match outcome {
                Ok(words) => {
                    assert!((last_answered..number).contains(&words[0]), "{number} has found {words:?}");
                    last_answered = number;
                }
                Err(fault) => assert!(matches!(fault, Fault::Broken(_)) && !fault.is_refusal(), "{fault}"),
            }
        }
        eventually("the target is reached", || {
            let found = client.ask(|request| request.read(REGION, 1, [0]));
            found.inspect(|words| assert!(words[0] >= last_answered, "{words:?}")).is_ok()
        });
        has_passed
    });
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
