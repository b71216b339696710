//! R1: nothing touches memory under a revoked key, or on a queue that has a successor.

use crate::proxy::Proxy;
use crate::rig::{Client, KEY, Node, REGION, assert_fault, eventually, happens_within, meanwhile};
use farline_transport::Disorder;
use farline_verbs::{Fault, Key};
use std::time::Duration;

/// Revokes keys while their WRITEs are held back, until 20 have been. Says whether one still landed.
fn held_write_outlives_its_key() -> bool {
    let node = Node::start(Disorder::Harsh);
    let mut client = node.client();
    let (mut number, mut caught_held, mut landed_late) = (KEY.0, 0, false);
    eventually("20 held WRITEs have lost their key", || {
        number += 1;
        client.key = Key(number);
        node.memory.grant(client.key);
        client.ask(|request| request.write(REGION, 0, &[number])).unwrap();
        node.memory.revoke(client.key);
        let at_revocation = node.region.load(0);
        client.key = KEY;
        landed_late |= client.flush().unwrap() != [at_revocation];
        caught_held += u64::from(at_revocation != number);
        caught_held == 20
    });
    landed_late
}

/// Revokes the key under a stream of long WRITEs. Says whether a line landed afterwards.
fn write_in_progress_outlives_its_key(limit: Duration) -> bool {
    let node = Node::start(Disorder::Harsh);
    let mut client = node.client();
    let write = |number| drop(client.ask(|request| request.write(REGION, 0, &[number; 64]).flush(REGION)));
    let snapshot = || [0, 1, 2, 3, 4, 5, 6, 7].map(|line| node.region.load(64 * line));
    let revoke = || {
        node.memory.grant(KEY);
        std::thread::sleep(Duration::from_millis(1));
        node.memory.revoke(KEY);
        let at_revocation = snapshot();
        std::thread::sleep(Duration::from_millis(3));
        snapshot() != at_revocation
    };
    meanwhile(write, || happens_within(limit, revoke))
}

/// Delays a WRITE in the network until its queue has broken and the successor has written the same
/// word. Says whether it landed even so.
fn late_write_overtakes_the_successor(relayed: bool) -> bool {
    let (node, relay) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let proxy = Proxy::start(if relayed { relay.address() } else { node.address() });
    let mut client = Client::new(if relayed { node.address() } else { proxy.address });
    client.endpoint.set_relay(relayed.then_some(proxy.address));
    client.flush().unwrap();

    proxy.start_capturing();
    client.post(0).write(REGION, 0, &[1]).flush(REGION);
    client.poll_until("the WRITE is in the network", |_| proxy.has_captured());
    let delayed = proxy.stop_capturing();
    proxy.cut();
    assert_fault(&client.outcome(), "link broken");
    assert_eq!(client.ask(|request| request.write(REGION, 0, &[2]).flush(REGION)), Ok(vec![2]));

    proxy.send_to_agent(&delayed);
    eventually("the late WRITE has arrived", || node.agent.counters().requests == 3);
    node.region.load(0) != 2
}

#[test]
fn revoking_stops_held_writes() {
    assert!(!held_write_outlives_its_key());
}

#[test]
fn revoking_stops_a_write_between_its_lines() {
    assert!(!write_in_progress_outlives_its_key(Duration::from_millis(500)));
}

#[test]
fn a_successor_stops_the_late_writes_of_a_broken_queue() {
    assert_eq!([false, true].map(late_write_overtakes_the_successor), [false; 2]);
}

#[test]
#[cfg(feature = "sabotage")]
fn all_those_writes_land_without_r1() {
    crate::rig::without(farline_verbs::rules::Rule::R1, || {
        assert!(held_write_outlives_its_key());
        assert!(write_in_progress_outlives_its_key(crate::rig::PATIENCE));
        assert_eq!([false, true].map(late_write_overtakes_the_successor), [true; 2]);
    });
}

#[test]
fn the_key_is_checked_before_anything_else() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    node.memory.revoke(KEY);
    assert_eq!(client.ask(|request| request.write(REGION, 0, &[1]).flush(REGION)), Err(Fault::KeyRejected));
    node.memory.unregister(REGION);
    assert_eq!(client.flush(), Err(Fault::KeyRejected));
    assert_eq!((node.region.load(0), node.agent.counters().keys_rejected), (0, 2));
}

#[test]
fn a_flush_never_vouches_for_a_write_on_a_broken_queue() {
    for relayed in [false, true] {
        let node = Node::start(Disorder::Harsh);
        let proxy = Proxy::start(node.address());
        let mut client = if relayed { node.client_of(proxy.address) } else { Client::new(proxy.address) };
        client.ask(|request| request.write(REGION, 0, &[1])).unwrap();
        proxy.cut();
        // The endpoint most likely hears of the break now, when it has nobody to tell.
        (0..50).for_each(|_| client.poll());
        assert_fault(&client.flush(), "link broken");
        client.flush().unwrap();
    }
}
