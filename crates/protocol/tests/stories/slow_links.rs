//! Whole nodes against each other, where every link is slow. The test plays the network and the register.

use crate::{CLUSTER, map, member};
use farline_protocol::Time;
use farline_protocol::map::{Map, Registered};
use farline_protocol::model::ledger::Ledger;
use farline_protocol::node::{CallId, Effect, Node, Settings};
use farline_protocol::wire::message::{self, Question};
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Memory, Outbox, Peer, Tag};
use std::sync::Arc;

const DEATH_MS: u64 = 5000;
const END_MS: u64 = DEATH_MS + 5000;

enum Packet {
    Call(CallId, Vec<u64>),
    Answer(Tag, Result<Vec<u64>, Fault>),
}

fn serving(number: u16, first: &Arc<Map>) -> (Node, Outbox) {
    let (mut node, mut outbox) =
        (Node::new(member(number), Settings::default(), Memory::default()), Outbox::default());
    for question in [
        Question::Seal { node: member(number).id, epoch: first.epoch, base: map(0, &[77], 1) },
        Question::Settle { epoch: first.epoch, last: Default::default(), ledger: Some(Ledger::new(CLUSTER)) },
        Question::Open(first.clone()),
    ] {
        node.call(CallId(0), &message::encode(&question));
        node.drive(Time::ZERO, &mut outbox).expect("the node goes on");
    }
    (node, outbox)
}

/// Whether the register takes `new`, as the next claim or as the present claim's map.
fn follows(new: &Registered, old: &Registered) -> bool {
    let opened = |registered: &Registered| registered.opened.as_ref().map(|map| map.epoch);
    (new.claimed == old.claimed.next() && opened(new) == opened(old))
        || ((new.claimed, new.claimant) == (old.claimed, old.claimant) && opened(new) > opened(old))
}

/// What the register holds in the end, if the last of `count` members dies.
fn after_a_death(count: u16, round_trip_ms: u64) -> Registered {
    let numbers: Vec<_> = (1..=count).collect();
    let first = map(1, &numbers, count as u8);
    let mut registered =
        Registered { claimed: first.epoch, opened: Some(Map::clone(&first)), ..Registered::default() };
    let mut nodes: Vec<_> = numbers.iter().map(|&number| serving(number, &first)).collect();
    // Call 0 is the test's own, and its answers go nowhere.
    let (mut wire, mut callers) = (Vec::<(u64, usize, Packet)>::new(), vec![None]);
    for now_ms in 0..END_MS {
        for (_, to, packet) in wire.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            match packet {
                Packet::Call(id, words) => nodes[to].0.call(id, &words),
                Packet::Answer(tag, words) => nodes[to].0.answer(tag, words.as_deref().map_err(Fault::clone)),
            }
        }
        let living = nodes.len() - usize::from(now_ms >= DEATH_MS);
        for (from, (node, outbox)) in nodes[..living].iter_mut().enumerate() {
            let due_ms = |to| now_ms + if to == from { 0 } else { round_trip_ms / 2 };
            node.drive(Time::from_millis(now_ms), outbox).expect("the node goes on");
            for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::CALL) {
                let (to, tag) = (usize::from(outbox.address(Peer(header.peer)).port() - 1), Tag(header.tag));
                wire.push(if to < living {
                    (due_ms(to), to, Packet::Call(CallId(callers.len() as _), body.to_vec()))
                } else {
                    (now_ms, from, Packet::Answer(tag, Err(Fault::Broken("refused".into()))))
                });
                callers.push(Some((from, tag)));
            }
            outbox.clear();
            while let Some(effect) = node.next_effect() {
                match effect {
                    Effect::Answer(id, words) => {
                        let Some((to, tag)) = callers[id.0 as usize] else { continue };
                        wire.push((due_ms(to), to, Packet::Answer(tag, Ok(words))));
                        continue;
                    }
                    Effect::SwapRegister(new) if follows(&new, &registered) => registered = *new,
                    Effect::SwapRegister(_) | Effect::ReadRegister => {}
                    _ => continue,
                }
                node.register_holds(Some(registered.clone()));
            }
        }
    }
    registered
}

#[test]
fn members_that_all_find_each_other_slow_do_not_overtake_each_other_for_ever() {
    for count in [3, 5] {
        for round_trip_ms in [450, 600, 800] {
            let Registered { claimed, opened, .. } = after_a_death(count, round_trip_ms);
            let members = opened.expect("a map").members.len();
            assert_eq!(members, usize::from(count - 1), "{round_trip_ms} ms, and claims up to {claimed:?}");
        }
    }
}
