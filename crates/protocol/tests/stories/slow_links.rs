//! Whole nodes against each other, where every link is slow. The test plays the network and the configuration store.

use crate::{CLUSTER, map, member};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::metadata::Metadata;
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::message::{self, Request};
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Memory, Outbox, Peer, Tag};
use std::sync::Arc;

const DEATH_MS: u64 = 5000;
const END_MS: u64 = DEATH_MS + 5000;

enum Packet {
    Rpc(RpcId, Vec<u64>),
    Response(Tag, Result<Vec<u64>, Fault>),
}

fn serving(number: u16, first: &Arc<Map>) -> (Node, Outbox) {
    let (mut node, mut outbox) =
        (Node::new(member(number), Settings::default(), Memory::default()), Outbox::default());
    for request in [
        Request::Seal { node: member(number).id, epoch: first.epoch, base: map(0, &[77], 1) },
        Request::Settle {
            epoch: first.epoch,
            last: Default::default(),
            metadata: Some(Metadata::new(CLUSTER)),
        },
        Request::Open(first.clone()),
    ] {
        node.rpc(RpcId(0), &message::encode(&request));
        node.drive(Time::ZERO, &mut outbox).expect("the node goes on");
    }
    (node, outbox)
}

/// Whether the configuration store takes `new`, as the next proposal or as the present proposal's map.
fn follows(new: &Configuration, old: &Configuration) -> bool {
    let opened = |configuration: &Configuration| configuration.opened.as_ref().map(|map| map.epoch);
    (new.proposed == old.proposed.next() && opened(new) == opened(old))
        || ((new.proposed, new.coordinator) == (old.proposed, old.coordinator) && opened(new) > opened(old))
}

/// What the configuration store holds in the end, if the last of `count` members dies.
fn after_a_death(count: u16, round_trip_ms: u64) -> Configuration {
    let numbers: Vec<_> = (1..=count).collect();
    let first = map(1, &numbers, count as u8);
    let mut configuration =
        Configuration { proposed: first.epoch, opened: Some(Map::clone(&first)), ..Configuration::default() };
    let mut nodes: Vec<_> = numbers.iter().map(|&number| serving(number, &first)).collect();
    // Call 0 is the test's own, and its responses go nowhere.
    let (mut wire, mut callers) = (Vec::<(u64, usize, Packet)>::new(), vec![None]);
    for now_ms in 0..END_MS {
        for (_, to, packet) in wire.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            match packet {
                Packet::Rpc(id, words) => nodes[to].0.rpc(id, &words),
                Packet::Response(tag, words) => {
                    nodes[to].0.on_response(tag, words.as_deref().map_err(Fault::clone))
                }
            }
        }
        let living = nodes.len() - usize::from(now_ms >= DEATH_MS);
        for (from, (node, outbox)) in nodes[..living].iter_mut().enumerate() {
            let due_ms = |to| now_ms + if to == from { 0 } else { round_trip_ms / 2 };
            node.drive(Time::from_millis(now_ms), outbox).expect("the node goes on");
            for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::RPC) {
                let (to, tag) = (usize::from(outbox.address(Peer(header.peer)).port() - 1), Tag(header.tag));
                wire.push(if to < living {
                    (due_ms(to), to, Packet::Rpc(RpcId(callers.len() as _), body.to_vec()))
                } else {
                    (now_ms, from, Packet::Response(tag, Err(Fault::Broken("refused".into()))))
                });
                callers.push(Some((from, tag)));
            }
            outbox.clear();
            while let Some(effect) = node.next_effect() {
                match effect {
                    Effect::Response(id, words) => {
                        let Some((to, tag)) = callers[id.0 as usize] else { continue };
                        wire.push((due_ms(to), to, Packet::Response(tag, Ok(words))));
                        continue;
                    }
                    Effect::SwapConfiguration(new) if follows(&new, &configuration) => configuration = *new,
                    Effect::SwapConfiguration(_) | Effect::ReadConfiguration => {}
                    _ => continue,
                }
                node.config_store_holds(Some(configuration.clone()));
            }
        }
    }
    configuration
}

#[test]
fn members_that_all_find_each_other_slow_do_not_overtake_each_other_for_ever() {
    for count in [3, 5] {
        for round_trip_ms in [450, 600, 800] {
            let Configuration { proposed, opened, .. } = after_a_death(count, round_trip_ms);
            let members = opened.expect("a map").members.len();
            assert_eq!(
                members,
                usize::from(count - 1),
                "{round_trip_ms} ms, and proposals up to {proposed:?}"
            );
        }
    }
}
