//! Bad input gets an error that says what and where, changes nothing and harms nobody else.

use crate::proxy::Proxy;
use crate::rig::{
    Client, KEY, Node, PATIENCE, REGION, REGION_BYTES, VERSION, assert_fault, checked, eventually, listener,
};
use farline_transport::{Disorder, Endpoint, Secret};
use farline_verbs::outbox::{self, Header};
use farline_verbs::{BODY_WORDS_MAX, Fault, RegionId, Tag};
use proptest::prelude::*;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use zerocopy::IntoBytes;

/// The kind of frame that answers a request, which the fabric keeps to itself.
const RESPONSE: u16 = 3;

fn frame(kind: u16, body: &[u64]) -> (Header, Vec<u64>) {
    (Header { body_words: body.len() as u32, kind, peer: 0, tag: 0, key: KEY.0 }, body.to_vec())
}

/// Sends `bytes` without a handshake, and returns what the agent says before it closes.
fn reply_to(node: &Node, bytes: &[u8]) -> String {
    let mut stream = TcpStream::connect(node.address()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(bytes).unwrap();
    let mut reply = Vec::new();
    // An agent that closes with bytes unread resets the connection, after its last words.
    let _ = stream.read_to_end(&mut reply);
    String::from_utf8_lossy(&reply).into_owned()
}

/// A client with a request outstanding that the agent never got, and the proxy that swallowed it.
fn intercepted(node: &Node) -> (Client, Proxy) {
    let proxy = Proxy::start(node.address());
    let mut client = Client::new(proxy.address);
    client.flush().unwrap();
    proxy.start_capturing();
    client.post(0).flush(REGION);
    client.poll_until("the request is swallowed", |_| proxy.has_captured());
    (client, proxy)
}

#[test]
fn a_bad_verb_stops_its_whole_request_and_no_other() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    let whole_region = REGION_BYTES as usize / 8;
    client.post(0).write(REGION, 0, &[1]).read(RegionId(9), 1, [0]);
    client.post(1).write(REGION, 0, &[1]).read(REGION, 1, [0, 12]);
    client.post(2).write(REGION, 0, &[1]).read(REGION, 2, [REGION_BYTES - 8]);
    client.post(3).write(REGION, 0, &[1]).write(REGION, u64::MAX - 7, &[1, 1]);
    client.post(4).write(REGION, 0, &[1]).compare_and_swap(REGION, 0, 1, [0, REGION_BYTES]);
    client.post(5).write(REGION, 0, &[1]).read(REGION, whole_region, [0; 33]);
    client.post(6).write(REGION, 0, &vec![1; BODY_WORDS_MAX]);
    client.post(7).read(REGION, 1, [0, REGION_BYTES - 8]);
    let responses = client.collect(8);
    let complaints = [
        "verb 2 on region 9: there is no such region",
        "verb 2 on region 7: offset 12 is not a multiple of 8",
        "verb 2 on region 7: 16 bytes at offset 1048568 reach outside its 1048576 bytes",
        "verb 2 on region 7: 16 bytes at offset 18446744073709551608 reach outside",
        "verb 2 on region 7: 8 bytes at offset 1048576 reach outside",
        "verb 2 on region 7: the response reaches 4325376 words",
        "the request has 4194307 words",
    ];
    for ((_, outcome), complaint) in responses.iter().zip(complaints) {
        assert_fault(outcome, &format!("invalid request: {complaint}"));
    }
    assert_eq!(responses[7], (Tag(7), Ok(vec![0, 0])));
}

#[test]
fn an_oversized_rpc_is_refused() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    client.rpc(0, &vec![0; BODY_WORDS_MAX + 1]);
    assert_fault(&client.outcome(), "invalid request: the RPC has 4194305 words");
}

#[test]
fn a_wrong_secret_is_denied() {
    let node = Node::start(Disorder::Mild);
    let mut client = Client { endpoint: Endpoint::new(Secret::generate()), ..node.client() };
    let outcome = client.ask(|request| request.write(REGION, 0, &[1]));
    assert!(matches!(outcome, Err(Fault::Denied(_))));
    assert_fault(&outcome, &format!("{}: wrong secret", node.address()));
    assert_eq!(format!("{:?}", Secret::generate()), "Secret(..)");
}

#[test]
fn unauthenticated_connections_are_told_why_and_touch_nothing() {
    let node = Node::start(Disorder::Mild);
    let hello = |version: u64| [b"farline\n", [version, 1, 0, 0, 0, 0].as_bytes()].concat();
    let (header, body) = frame(Header::REQUEST, &[2 | u64::from(REGION.0) << 32, 1 | 1 << 32, 0, 99]);
    let write = checked(header, &body, 0);
    assert!(reply_to(&node, b"GET / HTTP/1.1\r\n\r\n").contains("not those of farline's handshake"));
    assert!(reply_to(&node, &hello(77)).contains("wrong version: the endpoint speaks 77"));
    assert!(reply_to(&node, &[hello(VERSION), vec![0; 32], write].concat()).contains("wrong secret"));
    assert_eq!((node.agent.counters().links_denied, node.agent.counters().requests), (3, 0));
    assert_eq!(node.client().flush(), Ok(vec![0]));
}

#[test]
fn idle_unauthenticated_connections_lock_nobody_out() {
    let node = Node::start(Disorder::Mild);
    let silent = TcpStream::connect(node.address()).unwrap();
    let slow = TcpStream::connect(node.address()).unwrap();
    (&slow).write_all(b"farl").unwrap();
    node.client().flush().unwrap();
    [silent, slow].iter().for_each(|stream| stream.shutdown(Shutdown::Both).unwrap());
    eventually("the strangers are forgotten", || node.agent.counters().links_denied == 2);
}

#[test]
fn another_kind_of_server_is_named_as_such() {
    let listener = listener();
    let mut client = Client::new(listener.local_addr().unwrap());
    client.post(0).flush(REGION);
    client.poll();
    let (mut stream, _) = listener.accept().unwrap();
    stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").unwrap();
    assert_fault(&client.outcome(), "not a farline agent");
}

#[test]
fn garbage_frames_are_refused_with_the_reason() {
    let node = Node::start(Disorder::Mild);
    let garbage = [
        (frame(Header::REQUEST, &[200, 0]), "invalid request: verb 1 is not READ, WRITE, CAS or GATHER"),
        (frame(Header::REQUEST, &[1, 5 << 32, 0]), "invalid request: verb 1 runs past the end of the frame"),
        (frame(999, &[]), "a frame of kind 999 with tag 0 is not expected"),
        ((Header::parse(&[u64::MAX; 3]).unwrap(), vec![]), "frame 3 of the link has 4294967295 words"),
    ];
    for ((header, body), complaint) in garbage {
        let (mut client, proxy) = intercepted(&node);
        proxy.forge_for_agent(header, &body);
        assert_fault(&client.outcome(), complaint);
    }
    assert_eq!(node.agent.counters().invalid, 4);
    node.client().flush().unwrap();
}

#[test]
fn an_answer_of_the_wrong_length_breaks_the_link() {
    let node = Node::start(Disorder::Mild);
    let (mut client, proxy) = intercepted(&node);
    proxy.forge_for_endpoint(Header { body_words: 2, kind: RESPONSE, peer: 0, tag: 0, key: 0 }, &[5, 5]);
    assert_fault(&client.outcome(), "a response has 2 words instead of 1");
}

/// Words that are often almost a verb.
fn plausible_words() -> impl Strategy<Value = Vec<u64>> {
    let heading = (1..5u64, 0..4u64).prop_map(|(code, flags)| code | flags << 8 | u64::from(REGION.0) << 32);
    let number = || prop_oneof![8 => 0..4u64, 1 => Just(u64::from(u32::MAX))];
    let sizes = (number(), number()).prop_map(|(words, count)| words | count << 32);
    let operand =
        prop_oneof![8 => (0..20u64).prop_map(|word| 8 * word), 1 => Just(REGION_BYTES), 1 => any::<u64>()];
    let verb = (heading, sizes, prop::collection::vec(operand, 0..5))
        .prop_map(|(heading, sizes, operands)| [vec![heading, sizes], operands].concat());
    prop::collection::vec(verb, 0..4).prop_map(|verbs| verbs.concat())
}

proptest! {
    #[test]
    fn parsing_ends_at_the_first_error(body in prop_oneof![plausible_words(), any::<Vec<u64>>()]) {
        let verbs: Vec<_> = outbox::parse(&body).collect();
        prop_assert!(verbs.len() <= body.len().div_ceil(2));
        prop_assert!(verbs.iter().rev().skip(1).all(Result::is_ok));
    }
}

#[test]
fn the_agent_responses_any_body() {
    let node = Node::start(Disorder::Harsh);
    let (_client, proxy) = intercepted(&node);
    proptest!(|(body in plausible_words())| {
        let before = node.agent.counters().requests;
        proxy.forge_for_agent(frame(Header::REQUEST, &body).0, &body);
        eventually("the request is answered", || node.agent.counters().requests > before);
    });
}
