//! Links under TLS carry what plain ones do, and the network can neither read, forge nor redirect them.

use crate::handshake;
use crate::proxy::Proxy;
use crate::rig::{Client, Node, REGION, REGION_BYTES, assert_fault, checked, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder, Endpoint};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use zerocopy::IntoBytes;

const MARK: u64 = u64::from_le_bytes(*b"a secret");

fn node(listener: TcpListener, advertised: Option<SocketAddr>, uses_tls: bool) -> Node {
    let secret = secret().with_tls(uses_tls);
    Node::start_with(listener, AgentOptions { secret, advertised, threads: 2, disorder: Disorder::Mild })
}

fn client(target: SocketAddr, uses_tls: bool) -> Client {
    Client { endpoint: Endpoint::new(secret().with_tls(uses_tls)), ..Client::new(target) }
}

/// A client whose WRITE of [`MARK`] the network has swallowed, and the bytes that it saw.
fn overheard(uses_tls: bool) -> (Node, Client, Proxy, Vec<u8>) {
    let listener = listener();
    let proxy = Proxy::start(listener.local_addr().unwrap());
    let node = node(listener, Some(proxy.address), uses_tls);
    let mut client = client(proxy.address, uses_tls);
    client.flush().unwrap();
    proxy.start_capturing();
    client.post(0).write(REGION, 0, &[MARK]).read(REGION, 1, [0]);
    client.poll_until("the request is swallowed", |_| proxy.has_captured());
    let bytes = proxy.stop_capturing();
    (node, client, proxy, bytes)
}

#[test]
fn more_than_the_sockets_hold_passes_both_ways_directly_and_through_a_relay() {
    let [target, relay] = [(); 2].map(|()| node(listener(), None, true));
    let contents = |tag: u64| Vec::from_iter((0..REGION_BYTES / 8).map(|word| word << 8 | tag));
    for relay in [None, Some(relay.address())] {
        let mut client = client(target.address(), true);
        client.endpoint.set_relay(relay);
        for tag in 0..24 {
            let words = contents(tag);
            client.post(tag).write(REGION, 0, &words).read(REGION, words.len(), [0]);
            client.post(tag).flush(REGION);
        }
        for (tag, outcome) in client.collect(48).into_iter().step_by(2) {
            // A later WRITE may overtake a READ, so only each word's place is certain.
            let words = outcome.unwrap();
            assert_eq!(words.len() as u64, REGION_BYTES / 8);
            assert!((0..).zip(words).all(|(place, word)| word >> 8 == place && word & 0xFF >= tag.0));
        }
    }
    assert_eq!(relay.agent.counters().relayed_requests, 48);
}

#[test]
fn an_uplink_packs_long_writes_and_their_responses() {
    let [target, relay] = [(); 2].map(|()| node(listener(), None, true));
    let mut client = client(target.address(), true);
    client.endpoint.set_relay(Some(relay.address()));
    let words = Vec::from_iter(0..50_000);
    let found = client.ask(|request| request.write(REGION, 0, &words).read(REGION, words.len(), [0]));
    assert_eq!(found.as_ref(), Ok(&words));
    // The bytes of the response are counted after it has left.
    client.flush().unwrap();
    let (wire_bytes, one_way_bytes) = (target.agent.counters().wire_bytes, 8 * words.len() as u64);
    assert!(wire_bytes < one_way_bytes, "{wire_bytes}");
}

#[test]
fn the_network_reads_a_plain_link_and_not_one_under_tls() {
    for uses_tls in [false, true] {
        let (_node, mut client, proxy, bytes) = overheard(uses_tls);
        assert_eq!(bytes.windows(8).any(|window| window == MARK.as_bytes()), !uses_tls);
        proxy.send_to_agent(&bytes);
        assert_eq!(client.outcome(), Ok(vec![MARK]));
    }
}

#[test]
fn a_changed_or_repeated_request_is_not_carried_out() {
    let (node, mut forged, proxy, mut bytes) = overheard(true);
    bytes[40] ^= 1;
    proxy.send_to_agent(&bytes);
    assert!(matches!(forged.outcome(), Err(Fault::Broken(_))));
    assert_eq!(node.agent.counters().requests, 1);
    eventually("the damage is counted", || node.agent.counters().frames_damaged == 1);

    let (node, mut repeated, proxy, bytes) = overheard(true);
    proxy.send_to_agent(&bytes);
    repeated.outcome().unwrap();
    proxy.send_to_agent(&bytes);
    assert!(matches!(repeated.flush(), Err(Fault::Broken(_))));
    assert_eq!(node.agent.counters().requests, 2);
}

#[test]
fn one_agent_cannot_be_passed_off_as_another() {
    let node = node(listener(), None, true);
    // Even by one who can make the handshake's proofs.
    let elsewhere = Proxy::start(node.address());
    assert_fault(&client(elsewhere.address, true).flush(), "TLS: the other side has the wrong key");
    assert_eq!(node.agent.counters().requests, 0);
}

/// Passes on a true challenge with a forged answer behind it, both in the form that `wrap` gives them.
fn assert_forgery_is_refused(complaint: &str, wrap: fn(Vec<u8>) -> Vec<u8>) {
    let (node, middle) = (node(listener(), None, true), listener());
    let mut client = client(middle.local_addr().unwrap(), true);
    client.post(0).flush(REGION);
    client.poll();
    let ((mut near, _), mut far) = (middle.accept().unwrap(), TcpStream::connect(node.address()).unwrap());
    client.poll();
    let (mut hello, mut challenge) = ([0; 56], [0; 88]);
    near.read_exact(&mut hello).unwrap();
    far.write_all(&hello).unwrap();
    far.read_exact(&mut challenge).unwrap();
    handshake::readdress(&hello, &mut challenge, middle.local_addr().unwrap());
    // A frame that answers the flush with one word.
    let response = checked(
        Header { body_words: 1, kind: 3, peer: 0, tag: 0, key: 0 },
        &[MARK],
        handshake::first_places(&hello)[1],
    );
    near.write_all(&wrap([&challenge[..], &response].concat())).unwrap();
    assert_fault(&client.outcome(), complaint);
}

#[test]
fn frames_slipped_in_before_tls_starts_are_not_taken() {
    assert_forgery_is_refused("bytes came between the challenge and TLS", |frames| frames);
}

#[test]
fn frames_packed_in_with_the_challenge_are_not_taken() {
    // A packed frame of sixteen words: its header, their lengths of eight bytes each, and a word to spare.
    assert_forgery_is_refused("not a farline agent", |frames| {
        [[18u64 | 16 << 32, 16, 0].as_bytes(), &[0x88; 8], &frames, &[0; 8]].concat()
    });
}

#[test]
fn ends_that_disagree_about_tls_are_told_so() {
    for (agent_uses_tls, complaint) in [
        (true, "the agent uses TLS and the endpoint does not"),
        (false, "the endpoint uses TLS and the agent does not"),
    ] {
        let node = node(listener(), None, agent_uses_tls);
        let outcome = client(node.address(), !agent_uses_tls).flush();
        assert!(matches!(outcome, Err(Fault::Denied(_))));
        assert_fault(&outcome, complaint);
    }
}
