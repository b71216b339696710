//! Many nodes start together, and the configuration store answers only so many requests a second.

use crate::member;
use farline_protocol::Time;
use farline_protocol::map::Configuration;
use farline_protocol::node::{Effect, Node, Settings};
use farline_protocol::wire::message::{self, Request};
use farline_verbs::outbox::Header;
use farline_verbs::{Memory, Outbox, Peer};
use std::collections::{BTreeSet, VecDeque};

const FOUNDERS: usize = 128;
const REQUEST_MS: usize = 5;

#[test]
fn a_large_cluster_is_bootstrapped_with_a_few_requests_of_each_node_and_all_are_told() {
    let settings = Settings { founders: FOUNDERS, ..Settings::default() };
    let start = |number| (Node::new(member(number), settings.clone(), Memory::default()), Outbox::default());
    let mut nodes: Vec<_> = (1..=FOUNDERS as u16).map(start).collect();
    // A swap succeeds only if its node has seen the configuration store's latest version.
    let (mut held, mut version, mut seen) = (Configuration::default(), 0, [0; FOUNDERS]);
    let (mut requests, mut served, mut told) = (VecDeque::new(), 0, BTreeSet::new());
    for now_ms in (0..30_000).step_by(REQUEST_MS) {
        for (index, (node, outbox)) in nodes.iter_mut().enumerate() {
            node.drive(Time::from_millis(now_ms), outbox).expect("the node goes on");
            for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::RPC) {
                if let Ok(Request::Open(_)) = message::decode(body) {
                    told.insert(outbox.address(Peer(header.peer)));
                }
            }
            outbox.clear();
            while let Some(effect) = node.next_effect() {
                match effect {
                    Effect::ReadConfiguration => requests.push_back((index, None)),
                    Effect::SwapConfiguration(value) => requests.push_back((index, Some(*value))),
                    _ => {}
                }
            }
        }
        if !told.is_empty() {
            break;
        }
        let Some((index, swap)) = requests.pop_front() else { continue };
        if let Some(value) = swap.filter(|_| seen[index] == version) {
            held = value;
            version += 1;
        }
        seen[index] = version;
        served += 1;
        nodes[index].0.config_store_holds(Some(held.clone()));
    }
    assert_eq!(told.len(), FOUNDERS, "after {served} requests, {} had enrolled", held.founders.len());
    assert!(served < 20 * FOUNDERS, "{served} requests");
}
