//! A client shares memory with its own node and with no other, under the same secret and keys.

use crate::rig::{Client, KEY, Node, REGION, REGION_BYTES, assert_fault, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder, Endpoint};
use farline_verbs::{Fault, Key};

const REGION_WORDS: usize = REGION_BYTES as usize / 8;

fn beside(node: &Node) -> Client {
    let mut client = node.client();
    client.endpoint.set_local_agent(Some(node.address()));
    client
}

fn links(node: &Node) -> [u64; 2] {
    let counters = node.agent.counters();
    [counters.links_in_memory, counters.links_accepted - counters.links_in_memory]
}

#[test]
fn only_the_links_to_its_own_node_are_in_memory() {
    let [own, other] = [(); 2].map(|()| Node::start(Disorder::Mild));
    let mut client = beside(&own);
    client.flush().unwrap();
    client.target = other.address();
    client.flush().unwrap();
    client.endpoint.set_relay(Some(own.address()));
    client.flush().unwrap();
    assert_eq!([links(&own)[0], links(&other)[0]], [2, 0]);
}

#[test]
fn frames_far_longer_than_a_ring_pass_both_ways() {
    let node = Node::start(Disorder::Mild);
    for (mut client, first) in [(beside(&node), 1), (node.client_of(node.address()), 1 << 60)] {
        let words = Vec::from_iter((first..).take(REGION_WORDS));
        client.ask(|request| request.write(REGION, 0, &words).flush(REGION)).unwrap();
        // The agent has a backlog for more bells than a socket holds.
        (0..100).for_each(|tag| _ = client.post(tag).read(REGION, REGION_WORDS, [0]));
        assert!(client.collect(100).iter().all(|(_, outcome)| outcome.as_ref() == Ok(&words)));
    }
    assert_eq!(links(&node)[0], 3);
}

#[test]
fn keys_and_disorder_hold_and_both_ends_must_agree_on_tls() {
    let secret = secret().with_tls(true);
    let options =
        AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Harsh };
    let node = Node::start_with(listener(), options);
    let mut client = beside(&node);
    assert_fault(&client.flush(), "uses TLS");
    assert_eq!(links(&node), [0, 0]);
    client = Client { endpoint: Endpoint::new(secret), ..node.client() };
    client.endpoint.set_local_agent(Some(node.address()));
    eventually("a WRITE is held back", || {
        client.ask(|request| request.write(REGION, 0, &[1]).flush(REGION)).unwrap();
        node.agent.counters().writes_held > 0
    });
    client.key = Key(KEY.0 + 1);
    assert_eq!(client.flush(), Err(Fault::KeyRejected));
    assert_eq!(links(&node)[0], 1);
}

#[test]
fn a_client_that_stops_reading_holds_up_nobody() {
    let options = AgentOptions { secret: secret(), advertised: None, threads: 1, disorder: Disorder::Mild };
    let node = Node::start_with(listener(), options);
    let mut stopped = beside(&node);
    stopped.flush().unwrap();
    (0..50).for_each(|tag| _ = stopped.post(tag).read(REGION, REGION_WORDS, [0]));
    stopped.poll();
    beside(&node).flush().unwrap();
    drop(stopped);
    beside(&node).flush().unwrap();
    assert_eq!(links(&node)[0], 3);
}

#[test]
fn an_agent_behind_a_proxy_is_reached_only_through_that() {
    let deaf_proxy = listener();
    let advertised = deaf_proxy.local_addr().ok();
    let options = AgentOptions { secret: secret(), advertised, threads: 1, disorder: Disorder::Mild };
    let (_node, mut client) = (Node::start_with(listener(), options), Client::new(advertised.unwrap()));
    client.endpoint.set_local_agent(advertised);
    assert_fault(&client.flush(), "silent");
}
