//! A WRITE that is held back stays out of memory for its time, whatever comes behind it, and holds up no other queue.

use crate::rig::{Client, KEY, Node, REGION, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder};
use farline_verbs::{Fault, Key};
use std::time::{Duration, Instant};

/// With one thread, so that whoever is served during a hold is served by the thread that holds.
fn node(disorder: Disorder) -> Node {
    Node::start_with(listener(), AgentOptions { secret: secret(), advertised: None, threads: 1, disorder })
}

/// Posts a WRITE of `number` and its flush, and returns when it is held or answered. Says whether it was held.
fn write_is_held(node: &Node, client: &mut Client, number: u64) -> bool {
    let before = node.agent.counters().writes_held;
    let is_held = || node.agent.counters().writes_held > before;
    client.post(0).write(REGION, 0, &[number]).flush(REGION);
    client.poll_until("the WRITE is held or answered", |client| is_held() || !client.responses.is_empty());
    is_held()
}

#[test]
fn no_flush_cuts_a_counted_hold_short() {
    /// Each posts a WRITE and something that has to wait for it, and says how many requests that took.
    const FLUSHES: [fn(&mut Client) -> usize; 4] = [
        |client| {
            client.post(0).write(REGION, 0, &[1]).flush(REGION);
            1
        },
        |client| {
            client.post(0).write(REGION, 0, &[1]).compare_and_swap(REGION, 1, 2, [0]);
            1
        },
        |client| {
            client.post(0).write(REGION, 0, &[1]);
            client.post(1).flush(REGION);
            2
        },
        |client| {
            client.post(0).write(REGION, 0, &[1]);
            drop(client.post(1));
            2
        },
    ];
    for (disorder, shortest_microseconds) in [(Disorder::Mild, 200), (Disorder::Harsh, 500)] {
        let (node, shortest) = (node(disorder), Duration::from_micros(shortest_microseconds));
        let mut client = node.client();
        for post in FLUSHES {
            let enough = node.agent.counters().writes_held + 10;
            eventually("ten WRITEs have been held", || {
                let (before, started) = (node.agent.counters().writes_held, Instant::now());
                let requests = post(&mut client);
                assert!(client.collect(requests).iter().all(|(_, outcome)| outcome.is_ok()));
                let (took, after) = (started.elapsed(), node.agent.counters().writes_held);
                assert!(
                    after == before || took >= shortest,
                    "a WRITE that counts as held was flushed in {took:?}, and {disorder} holds for {shortest:?} or more"
                );
                after >= enough
            });
        }
    }
}

#[test]
fn other_queues_see_the_old_contents_while_a_flush_waits_even_on_the_same_uplink() {
    for is_relayed in [false, true] {
        let (node, relay) = (node(Disorder::Harsh), node(Disorder::Mild));
        let [mut writer, mut reader] =
            [(); 2].map(|()| if is_relayed { relay.client_of(node.address()) } else { node.client() });
        let (mut number, mut seen_old) = (0, 0);
        eventually("another queue has seen the old contents ten times", || {
            number += 1;
            if write_is_held(&node, &mut writer, number) {
                seen_old += u32::from(reader.flush() == Ok(vec![number - 1]));
            }
            assert_eq!(writer.outcome(), Ok(vec![number]));
            seen_old == 10
        });
    }
}

#[test]
fn revoking_stops_a_held_write_and_fails_the_flush_that_waits_for_it() {
    let node = node(Disorder::Harsh);
    let mut client = node.client();
    let (mut number, mut caught) = (KEY.0, 0);
    eventually("ten WRITEs have lost their key while their flush waited", || {
        number += 1;
        client.key = Key(number);
        node.memory.grant(client.key);
        write_is_held(&node, &mut client, number);
        node.memory.revoke(client.key);
        let (at_revocation, outcome) = (node.region.load(0), client.outcome());
        assert_eq!(node.region.load(0), at_revocation);
        if at_revocation != number {
            assert_eq!(outcome, Err(Fault::KeyRejected));
            caught += 1;
        }
        caught == 10
    });
}

#[test]
fn queues_that_overtake_each_other_on_an_uplink_keep_their_own_order_and_answers() {
    const REQUESTS: u64 = 40;
    let (node, relay) = (node(Disorder::Harsh), node(Disorder::Mild));
    std::thread::scope(|scope| {
        for owner in 0..4 {
            let mut client = relay.client_of(node.address());
            scope.spawn(move || {
                // All use the same tags. Together the requests are more than may wait on one link.
                let words = |tag: u64| vec![owner << 32 | tag; 1 << 14];
                for tag in 0..REQUESTS {
                    client.post(tag).write(REGION, owner << 17, &words(tag)).read(REGION, 1, [owner << 17]);
                }
                for (tag, (answered, outcome)) in (0..).zip(client.collect(REQUESTS as usize)) {
                    assert_eq!((answered.0, outcome), (tag, Ok(vec![owner << 32 | tag])));
                }
            });
        }
    });
}
