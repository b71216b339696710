//! A link that stalls is replaced, and a slow relay is left. A link that is only slow, or waits for a slow node, is kept.

use crate::proxy::Proxy;
use crate::rig::{Client, Node, REGION, assert_fault, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder, Endpoint};
use std::time::{Duration, Instant};

const STALLED: &str = "stalled, while a new link was answered";
/// Longer than a stalled link lasts, and shorter than a silent one does.
const LONG_WAIT: Duration = Duration::from_millis(1800);

/// A node that can be reached only through a proxy, and a client of it.
fn behind_a_proxy(uses_tls: bool) -> (Node, Proxy, Client) {
    let (listener, secret) = (listener(), secret().with_tls(uses_tls));
    let proxy = Proxy::start(listener.local_addr().unwrap());
    let client = Client { endpoint: Endpoint::new(secret.clone()), ..Client::new(proxy.address) };
    let options =
        AgentOptions { secret, advertised: Some(proxy.address), threads: 2, disorder: Disorder::Mild };
    (Node::start_with(listener, options), proxy, client)
}

#[test]
fn a_stalled_link_is_replaced_by_its_standby_and_nothing_of_it_lands_later() {
    for is_relayed in [false, true] {
        let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
        let proxy = Proxy::start(node.address());
        let mut client = if is_relayed { relay.client_of(proxy.address) } else { Client::new(proxy.address) };
        client.flush().unwrap();
        proxy.stall();
        assert_fault(&client.ask(|request| request.write(REGION, 0, &[1]).flush(REGION)), STALLED);
        assert_eq!(client.flush(), Ok(vec![0]));
        assert_eq!(node.agent.counters().links_accepted, 2);

        let requests = node.agent.counters().requests;
        proxy.send_to_agent(&proxy.stop_capturing());
        client.poll_until("the late WRITE has come", |_| node.agent.counters().requests > requests);
        assert_eq!(client.flush(), Ok(vec![0]));
    }
}

#[test]
fn so_is_a_link_to_a_relay() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let (proxy, mut client) = (Proxy::start(relay.address()), node.client());
    client.endpoint.set_relay(Some(proxy.address));
    client.flush().unwrap();
    proxy.stall();
    assert_fault(&client.flush(), STALLED);
    client.flush().unwrap();
    assert_eq!(node.agent.counters().links_accepted, 1, "only the uplink");
}

#[test]
fn a_stalled_link_whose_first_standby_fails_is_replaced_by_the_second() {
    let (_node, proxy, mut client) = behind_a_proxy(false);
    client.flush().unwrap();
    proxy.stall();
    proxy.refuse_next();
    assert_fault(&client.flush(), STALLED);
    client.flush().unwrap();
}

#[test]
fn a_call_on_a_stalled_link_fails_as_soon_even_under_tls() {
    for uses_tls in [false, true] {
        let (_node, proxy, mut client) = behind_a_proxy(uses_tls);
        client.flush().unwrap();
        proxy.stall();
        client.rpc(0, &[]);
        assert_fault(&client.outcome(), STALLED);
        client.flush().unwrap();
    }
}

#[test]
fn a_call_that_takes_long_keeps_its_link_but_not_for_ever() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    client.flush().unwrap();
    let started = Instant::now();
    client.rpc(0, &[]);
    client.poll_until("time has passed", |_| started.elapsed() > LONG_WAIT);
    node.agent.next_rpc().unwrap().respond(&[1]);
    assert_eq!(client.outcome(), Ok(vec![1]));

    client.rpc(0, &[]);
    assert_fault(&client.outcome(), "silent for 3s");
}

#[test]
fn a_long_frame_that_is_slow_to_arrive_keeps_its_link() {
    const PIECES: usize = 36;
    for (is_to_relay, uses_tls) in [(false, false), (true, false), (false, true)] {
        let (node, proxy, mut client) = if is_to_relay {
            // Only the link to the relay goes through the proxy.
            let node = Node::start(Disorder::Mild);
            let (proxy, client) = (Proxy::start(node.address()), node.client());
            (node, proxy, client)
        } else {
            behind_a_proxy(uses_tls)
        };
        client.endpoint.set_relay(is_to_relay.then_some(proxy.address));
        client.flush().unwrap();
        proxy.stall();
        client.post(0).write(REGION, 0, &[7; 4 * PIECES]).flush(REGION);
        client.poll_until("the frame has left", |_| proxy.has_captured());
        let frame = proxy.stop_capturing();
        // The pings stay behind the frame, as they would on a slow path.
        proxy.stall();
        let started = Instant::now();
        for (number, piece) in (1..).zip(frame.chunks(frame.len().div_ceil(PIECES))) {
            client.poll_until("time has passed", |_| started.elapsed() > LONG_WAIT * number / PIECES as u32);
            proxy.send_to_agent(piece);
        }
        assert_eq!(client.outcome(), Ok(vec![7]));
        let relayed = if is_to_relay { 2 } else { 0 };
        eventually("the relay has counted", || node.agent.counters().relayed_requests == relayed);
    }
}

#[test]
fn a_relay_on_trial_is_left_if_it_keeps_being_late_but_not_if_its_peer_does() {
    const STILL: Duration = Duration::from_millis(400);
    for (is_on_trial, is_relay) in [(true, true), (true, false), (false, true)] {
        let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
        let proxy = Proxy::start(if is_relay { relay.address() } else { node.address() });
        let mut client = Client::new(if is_relay { node.address() } else { proxy.address });
        let relay_address = Some(if is_relay { proxy.address } else { relay.address() });
        eventually("the relay has just been heard from", || {
            client.endpoint.set_relay(relay_address);
            client.flush().unwrap();
            !is_on_trial || client.endpoint.keep_relay_on_trial()
        });
        let late_trip = |_| {
            let started = Instant::now();
            proxy.start_capturing();
            client.post(0).flush(REGION);
            client.poll_until("time has passed", |_| started.elapsed() > STILL);
            proxy.release();
            client.outcome()
        };
        let failure = (0..6).map(late_trip).find(Result::is_err);
        let is_left = is_on_trial && is_relay;
        assert_eq!(failure.is_some(), is_left, "{failure:?}");
        failure.iter().for_each(|failure| assert_fault(failure, "keeps being late"));
        client.flush().unwrap();
        assert_eq!(node.agent.counters().links_accepted, 1 + u64::from(is_left));
    }
}

#[test]
fn a_wanted_relay_that_keeps_standing_still_for_long_is_gone_round_until_it_has_recovered() {
    const STILL: Duration = Duration::from_millis(900);
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let proxy = Proxy::start(relay.address());
    let mut client = node.client();
    client.endpoint.set_relay(Some(proxy.address));
    client.flush().unwrap();
    let late_trip = |_| {
        let started = Instant::now();
        let frozen = proxy.freeze();
        client.post(0).flush(REGION);
        client.poll_until("time has passed", |_| started.elapsed() > STILL);
        drop(frozen);
        client.outcome()
    };
    let mut outcomes = (0..6).map(late_trip);
    assert_eq!(outcomes.next(), Some(Ok(vec![0])), "one pause is not slowness");
    assert_fault(&outcomes.find(Result::is_err).expect("it is left"), "keeps being late");

    // This outlasts the time for which a relay that has failed is left alone. Any request through it would fail.
    let started = Instant::now();
    let frozen = proxy.freeze();
    while started.elapsed() < Duration::from_secs(4) {
        client.flush().unwrap();
        std::thread::sleep(Duration::from_millis(10));
    }
    let relayed = relay.agent.counters().relayed_requests;
    drop(frozen);
    eventually("the relay is used again", || {
        client.flush().unwrap();
        relay.agent.counters().relayed_requests > relayed
    });
}
