//! The relay shares links, keeps every queue's order, and confines each failure.

use crate::proxy::Proxy;
use crate::rig::{Client, Node, REGION, REGION_BYTES, assert_fault, eventually, listener};
use farline_transport::Disorder;
use farline_verbs::Tag;

/// Posts a request that reads the word at `offset`, and then leaves a WRITE of `number` unflushed.
fn post_exchange(client: &mut Client, offset: u64, number: u64) {
    client.post(number).read(REGION, 1, [offset]).fence().write(REGION, offset, &[number]);
}

/// Checks that `count` exchanges each found the number before their own.
fn assert_exchanges_in_order(client: &mut Client, count: u64) {
    let expected: Vec<_> = (1..=count).map(|number| (Tag(number), Ok(vec![number - 1]))).collect();
    assert_eq!(client.collect(count as usize), expected);
}

#[test]
fn endpoints_share_one_link_to_a_peer_and_keep_their_order() {
    const ENDPOINTS: u64 = 4;
    const EACH: u64 = 1000;
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Harsh));
    std::thread::scope(|scope| {
        for endpoint in 0..ENDPOINTS {
            let mut client = relay.client_of(node.address());
            scope.spawn(move || {
                for number in 1..=EACH {
                    post_exchange(&mut client, 64 * endpoint, number);
                    if number % 10 == 0 {
                        client.poll();
                    }
                }
                assert_exchanges_in_order(&mut client, EACH);
            });
        }
    });
    eventually("the relay has counted", || relay.agent.counters().relayed_requests == ENDPOINTS * EACH);
    assert_eq!(node.agent.counters().links_accepted, 1);
    assert!(relay.agent.counters().uplink_writes <= ENDPOINTS * EACH / 5);
    assert_eq!(relay.agent.counters().wire_bytes, 0);
}

#[test]
fn changing_routes_under_load_keeps_the_order() {
    const COUNT: u64 = 600;
    let (node, relays) = (Node::start(Disorder::Harsh), [(); 2].map(|()| Node::start(Disorder::Mild)));
    let [first, second] = relays.each_ref().map(|relay| Some(relay.address()));
    let mut routes = [first, None, second, first, second, None].into_iter().cycle();
    let mut client = node.client();
    for number in 1..=COUNT {
        if number % 20 == 0 {
            client.endpoint.set_relay(routes.next().unwrap());
        }
        post_exchange(&mut client, 0, number);
        client.poll_until("few are outstanding", |client| client.responses.len() as u64 + 5 > number);
    }
    assert_exchanges_in_order(&mut client, COUNT);
    assert!(relays.iter().all(|relay| relay.agent.counters().relayed_requests > 0));
}

#[test]
fn rpcs_go_direct() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let mut client = relay.client_of(node.address());
    client.rpc(0, &[]);
    client.poll_until("the call arrives", |_| node.agent.next_rpc().map(|rpc| rpc.respond(&[1])).is_some());
    assert_eq!(client.outcome(), Ok(vec![1]));
    assert_eq!(relay.agent.counters().relayed_requests, 0);
}

#[test]
fn a_direct_peer_is_a_second_queue_that_the_relay_never_sees() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let mut client = relay.client_of(node.address());
    let direct = client.outbox.direct_peer(node.address());
    client.outbox.request(direct, client.key, Tag(1)).write(REGION, 0, &[7]).flush(REGION);
    client.outcome().unwrap();
    assert_eq!(client.flush(), Ok(vec![7]));
    eventually("the relay has counted", || relay.agent.counters().relayed_requests == 1);
    assert_eq!(node.agent.counters().links_accepted, 2);
}

#[test]
fn a_silent_peer_fails_only_its_own_requests() {
    let (relay, deaf) = (Node::start(Disorder::Mild), listener());
    let mut client = relay.client_of(deaf.local_addr().unwrap());
    client.post(1).flush(REGION);
    client.target = relay.address();
    client.flush().unwrap();
    assert_fault(&client.outcome(), &format!("link broken: {}: silent", deaf.local_addr().unwrap()));
    client.flush().unwrap();
    eventually("all went through the relay", || relay.agent.counters().relayed_requests == 3);
}

/// A test that is held up for seconds sees the frozen peer's link break, so it may take another try.
#[test]
fn a_frozen_peer_with_full_sockets_holds_up_no_other_and_then_gets_all_in_order() {
    const ROUNDS: u64 = 40;
    let nodes = [(); 8].map(|()| Node::start(Disorder::Mild));
    let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u64(..)).take(50_000));
    for relay in [None, Some(nodes[0].address())] {
        eventually("the others are answered while it is frozen", || {
            let frozen_node = Node::start(Disorder::Mild);
            let proxy = Proxy::start(frozen_node.address());
            let mut client = Client::new(proxy.address);
            client.endpoint.set_relay(relay);
            client.flush().unwrap();
            let frozen = proxy.freeze();
            for number in 1..=ROUNDS {
                client.target = proxy.address;
                client.post(number).read(REGION, 1, [0]).fence().write(REGION, 8, &noise).write(
                    REGION,
                    0,
                    &[number],
                );
                for node in &nodes {
                    client.target = node.address();
                    client.post(0).flush(REGION);
                }
                client.poll_until("answers arrive", |client| client.responses.len() >= nodes.len());
                if client.responses.drain(..).any(|(tag, outcome)| tag != Tag(0) || outcome.is_err()) {
                    return false;
                }
            }
            drop(frozen);
            let outcomes = client.collect(ROUNDS as usize);
            let mut answered =
                outcomes.iter().filter_map(|(tag, outcome)| Some((tag.0, outcome.as_ref().ok()?)));
            assert!(answered.all(|(number, found)| *found == [number - 1]));
            outcomes.iter().all(|(_, outcome)| outcome.is_ok())
        });
    }
}

#[test]
fn a_broken_uplink_fails_all_who_share_it_and_is_opened_again() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let proxy = Proxy::start(node.address());
    let mut clients = [(); 2].map(|()| relay.client_of(proxy.address));
    clients.iter_mut().for_each(|client| drop(client.flush().unwrap()));
    proxy.start_capturing();
    for client in &mut clients {
        client.post(1).flush(REGION);
        client.poll();
    }
    eventually("the requests are forwarded", || relay.agent.counters().relayed_requests == 4);
    proxy.cut();
    assert_fault(&clients[0].outcome(), "link broken");
    proxy.stop_capturing();

    // This follows a lost request on its queue, so it must not land, though a new uplink could take it.
    clients[1].post(2).write(REGION, 0, &[1]).flush(REGION);
    clients[1].collect(2).iter().for_each(|(_, outcome)| assert_fault(outcome, "link broken"));
    clients.iter_mut().for_each(|client| assert_eq!(client.flush(), Ok(vec![0])));
    assert_eq!(node.agent.counters().links_accepted, 2);
}

#[test]
fn an_endpoint_goes_direct_while_its_relay_is_down() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let proxy = Proxy::start(relay.address());
    let mut client = node.client();
    client.endpoint.set_relay(Some(proxy.address));
    client.flush().unwrap();
    proxy.cut();
    assert_fault(&client.flush(), "the relay failed");
    client.flush().unwrap();
    assert_eq!(node.agent.counters().links_accepted, 2);
    eventually("the relay is used again", || {
        std::thread::sleep(std::time::Duration::from_millis(10));
        client.flush().unwrap();
        relay.agent.counters().relayed_requests > 1
    });
}

#[test]
fn a_paused_endpoint_holds_up_nobody_and_is_dropped_in_the_end() {
    const REQUESTS: usize = 200;
    let node = Node::start(Disorder::Mild);
    let [mut paused, mut other] = [(); 2].map(|()| node.client_of(node.address()));
    paused.flush().unwrap();
    for _ in 0..REQUESTS {
        paused.post(0).read(REGION, REGION_BYTES as usize / 8, [0]);
    }
    paused.poll();
    eventually("the requests are forwarded", || node.agent.counters().relayed_requests > REQUESTS as u64);
    // This is behind all those on the uplink.
    other.flush().unwrap();
    assert_fault(&paused.collect(REQUESTS)[REQUESTS - 1].1, "the relay failed");
}

#[test]
fn a_paused_relay_is_given_up_sooner_once_it_is_no_longer_wanted() {
    for (is_wanted, complaint) in [(false, "silent for 1s"), (true, "silent for 3s")] {
        let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
        let proxy = Proxy::start(relay.address());
        let mut client = node.client();
        client.endpoint.set_relay(Some(proxy.address));
        client.flush().unwrap();
        proxy.start_capturing();
        client.post(1).flush(REGION);
        client.poll();
        client.endpoint.set_relay(is_wanted.then_some(proxy.address));
        let outcome = client.outcome();
        assert_fault(&outcome, "the relay failed");
        assert_fault(&outcome, complaint);
        client.flush().unwrap();
    }
}

#[test]
fn a_relay_on_trial_is_used_until_it_fails_and_then_only_if_it_is_named_again() {
    for fail in [Proxy::cut, Proxy::start_capturing] {
        let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
        let proxy = Proxy::start(relay.address());
        let mut client = node.client();
        assert!(!client.endpoint.keep_relay_on_trial(), "there is none to keep");
        eventually("the relay has just been heard from", || {
            client.endpoint.set_relay(Some(proxy.address));
            client.flush().unwrap();
            client.endpoint.keep_relay_on_trial()
        });
        client.flush().unwrap();
        assert_eq!(node.agent.counters().links_accepted, 1, "only the uplink");

        fail(&proxy);
        let outcome = client.flush();
        assert_fault(&outcome, "the relay failed");
        assert!(!format!("{outcome:?}").contains("silent for 3s"));
        client.flush().unwrap();
        assert_eq!(node.agent.counters().links_accepted, 2);
        assert!(!client.endpoint.keep_relay_on_trial());

        let relayed = relay.agent.counters().relayed_requests;
        client.endpoint.set_relay(Some(relay.address()));
        client.flush().unwrap();
        eventually("the relay is used again", || relay.agent.counters().relayed_requests > relayed);
    }
}

#[test]
fn a_relay_on_trial_is_left_if_it_lives_but_brings_no_answers() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let uplink = Proxy::start(node.address());
    let mut client = relay.client_of(uplink.address);
    eventually("the relay has just been heard from", || {
        client.endpoint.set_relay(Some(relay.address()));
        client.flush().unwrap();
        client.endpoint.keep_relay_on_trial()
    });
    uplink.start_capturing();
    assert_fault(&client.flush(), "silent");
    assert!(!client.endpoint.keep_relay_on_trial());
}

#[test]
fn a_peer_that_a_borrowed_relay_cannot_reach_is_reached_directly_and_the_other_way_round() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let proxy = Proxy::start(node.address());
    let mut client = Client::new(proxy.address);
    client.endpoint.borrow_relay(relay.address());
    let relayed = || relay.agent.counters().relayed_requests;
    proxy.refuse_next();
    client.flush().unwrap_err();
    eventually("the relay has counted", || relayed() == 1);
    (0..3).for_each(|_| _ = client.flush().unwrap());
    assert_eq!(relayed(), 1);

    proxy.cut();
    eventually("the relay is tried again", || client.flush().is_ok() && relayed() > 1);
}

#[test]
fn a_borrowed_relay_is_not_waited_for_once_its_node_has_been_set_aside() {
    let [former, next, node] = [(); 3].map(|()| Node::start(Disorder::Mild));
    let (proxy, mut client) = (Proxy::start(former.address()), node.client());
    client.endpoint.borrow_relay(proxy.address);
    client.flush().unwrap();
    proxy.start_capturing();
    client.post(0).flush(REGION);
    client.poll_until("the request has left", |_| proxy.has_captured());
    client.endpoint.set_neighbours(vec![(proxy.address, false), (next.address(), true)]);
    client.endpoint.borrow_relay(next.address());
    client.poll();
    assert_eq!(client.responses.len(), 1, "it still waits");
    assert_fault(&client.outcome(), "set aside");
    client.flush().unwrap();
}

/// A test that is held up for seconds sees the uplink break first, or the endpoint's rest end, so it may take another try.
#[test]
fn a_borrowed_relay_that_brings_nothing_from_a_peer_is_left_before_its_uplink_breaks_and_so_is_the_next() {
    let (relay, node) = (Node::start(Disorder::Mild), Node::start(Disorder::Mild));
    let [beyond, next_relay] = [(); 2].map(|()| listener());
    eventually("neither relay is waited for", || {
        let mut client = Client::new(beyond.local_addr().unwrap());
        client.endpoint.borrow_relay(relay.address());
        let is_left = client.flush().unwrap_err().to_string().contains("brings nothing");
        client.endpoint.borrow_relay(next_relay.local_addr().unwrap());
        client.target = node.address();
        is_left && client.flush().is_ok()
    });
}
