//! Many nodes start together, and the configuration store answers only so many requests a second.

use crate::member;
use farline_protocol::Time;
use farline_protocol::map::Configuration;
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::message::{self, Request};
use farline_verbs::outbox::Header;
use farline_verbs::{Memory, Outbox, Peer};
use std::collections::{BTreeSet, VecDeque};

const FOUNDERS: usize = 128;
const REQUEST_MS: usize = 5;

/// Returns how many requests the store has served, how often it has been written, and how long it all took.
fn bootstrap(reach_each_other: bool) -> (usize, usize, u64) {
    let settings = Settings { founders: FOUNDERS, ..Settings::default() };
    let start = |number| (Node::new(member(number), settings.clone(), Memory::default()), Outbox::default());
    let mut nodes: Vec<_> = (1..=FOUNDERS as u16).map(start).collect();
    // A swap succeeds only if its node has seen the configuration store's latest version.
    let (mut held, mut version, mut seen) = (Configuration::for_founding(), 0, [0; FOUNDERS]);
    let (mut requests, mut served, mut told) = (VecDeque::new(), 0, BTreeSet::new());
    let mut took_ms = 0;
    for now_ms in (0..30_000).step_by(REQUEST_MS) {
        let mut enrolments = Vec::new();
        took_ms = now_ms;
        for (index, (node, outbox)) in nodes.iter_mut().enumerate() {
            node.drive(Time::from_millis(now_ms), outbox).expect("the node goes on");
            for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::RPC) {
                let address = outbox.address(Peer(header.peer));
                match message::decode(body) {
                    Ok(Request::Open(_)) => _ = told.insert(address),
                    Ok(Request::Enrol { .. }) if reach_each_other => {
                        enrolments.push((address.port(), body.to_vec()))
                    }
                    _ => {}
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
        for (number, words) in enrolments {
            nodes[usize::from(number) - 1].0.rpc(RpcId(0), &words);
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
    (served, version, took_ms)
}

#[test]
fn a_large_cluster_is_bootstrapped_with_a_few_requests_of_each_node_and_all_are_told() {
    let (served, ..) = bootstrap(false);
    assert!(served < 20 * FOUNDERS, "{served} requests");
}

#[test]
fn founders_that_reach_each_other_write_the_store_only_a_few_times() {
    let figures @ (served, writes, took_ms) = bootstrap(true);
    assert!(served < 3 * FOUNDERS && writes <= 3 && took_ms < 3000, "{figures:?}");
}
