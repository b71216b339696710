//! Links and RPCs: every tag gets one response, whatever happens to either end.

use crate::proxy::Proxy;
use crate::rig::{Client, Node, PATIENCE, REGION, REGION_BYTES, assert_fault, eventually, listener};
use farline_transport::{Disorder, Endpoint};
use farline_verbs::{Outbox, RegionId, Tag};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

#[test]
fn calls_are_answered_in_any_order_and_hold_up_nothing() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    (1..=3).for_each(|tag| client.rpc(tag, &[10 * tag]));
    client.flush().unwrap();
    let [first, second, third] = std::array::from_fn(|_| node.agent.next_rpc().unwrap());
    assert_eq!([first.message(), second.message(), third.message()], [[10], [20], [30]]);
    assert!(node.agent.next_rpc().is_none());

    std::thread::spawn(|| third.respond(&[3, 3]));
    assert_eq!(client.collect(1), [(Tag(3), Ok(vec![3, 3]))]);
    drop(second);
    assert_fault(&client.outcome(), "dropped the RPC");
    drop(node);
    assert_fault(&client.outcome(), "link broken");
    first.respond(&[]);
}

#[test]
fn a_node_that_takes_no_calls_is_not_buried() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    (0..=4096).for_each(|tag| client.rpc(tag, &[]));
    assert_fault(&client.outcome(), "4096 RPCs waiting");
}

#[test]
fn rpcs_and_doorbells_wake_the_node() {
    const BELL: RegionId = RegionId(1);
    let node = Node::start(Disorder::Harsh);
    node.memory.register_with_doorbell(BELL, node.region.clone());
    let mut own = Endpoint::new(crate::rig::secret());
    own.set_waker(node.waker.clone());
    let mut sleep_until = |done: &dyn Fn() -> bool| {
        loop {
            let started = Instant::now();
            own.poll(&mut Outbox::default(), PATIENCE, |_, _| {});
            assert!(started.elapsed() < PATIENCE, "the node was not woken");
            if done() {
                return;
            }
        }
    };
    let mut client = node.client();
    for number in 1..=20 {
        client.ask(|request| request.write(BELL, 0, &[number])).unwrap();
        sleep_until(&|| node.region.load(0) == number);
    }
    client.ask(|request| request.compare_and_swap(BELL, 20, 21, [0])).unwrap();
    sleep_until(&|| node.region.load(0) == 21);
    client.rpc(0, &[]);
    client.poll();
    sleep_until(&|| node.agent.next_rpc().is_some());
}

#[test]
fn a_broken_link_fails_every_tag_and_is_opened_again() {
    let node = Node::start(Disorder::Mild);
    let proxy = Proxy::start(node.address());
    let mut client = Client::new(proxy.address);
    client.flush().unwrap();
    proxy.start_capturing();
    (0..3).for_each(|tag| drop(client.post(tag)));
    client.rpc(3, &[]);
    client.poll_until("the frames have left", |_| proxy.has_captured());
    proxy.stop_capturing();
    proxy.cut();
    for (number, (tag, outcome)) in (0..).zip(client.collect(4)) {
        assert_eq!(tag, Tag(number));
        assert_fault(&outcome, &format!("link broken: {}", proxy.address));
    }
    client.flush().unwrap();
}

#[test]
fn an_address_where_nothing_listens_is_broken() {
    // Below the range that the kernel hands out, and reserved for a service that nobody runs.
    assert_fault(&Client::new("127.0.0.1:1".parse().unwrap()).flush(), "refused");
}

#[test]
fn silence_breaks_a_link() {
    let deaf = listener();
    let started = Instant::now();
    assert_fault(&Client::new(deaf.local_addr().unwrap()).flush(), "silent for 3s");
    assert!(started.elapsed() >= Duration::from_secs(3));
}

#[test]
fn late_answers_to_calls_do_not_keep_a_link_whose_requests_are_stuck() {
    const RPCS: u64 = 20;
    let node = Node::start(Disorder::Mild);
    let proxy = Proxy::start(node.address());
    let mut client = Client::new(proxy.address);
    (1..=RPCS).for_each(|tag| client.rpc(tag, &[]));
    client.flush().unwrap();
    proxy.start_capturing();
    drop(client.post(0));
    while client.responses.iter().all(|&(tag, _)| tag != Tag(0)) {
        node.agent.next_rpc().expect("the link breaks before the calls run out").respond(&[]);
        std::thread::sleep(Duration::from_millis(300));
        client.poll();
    }
    assert_fault(&client.responses.pop().unwrap().1, "silent for 3s");
}

#[test]
fn an_endpoint_that_was_away_does_not_blame_the_link() {
    let node = Node::start(Disorder::Mild);
    let mut clients = [node.client(), node.client()];
    // One goes away with answers to come, and the other in the middle of its handshake.
    clients[0].flush().unwrap();
    for client in &mut clients {
        client.post(0).read(REGION, REGION_BYTES as usize / 8, [0; 16]);
        client.endpoint.poll(&mut client.outbox, Duration::ZERO, |tag, outcome| {
            client.responses.push((tag, outcome.map(<[u64]>::to_vec)));
        });
    }
    std::thread::sleep(Duration::from_millis(3300));
    clients.iter_mut().for_each(|client| drop(client.outcome().unwrap()));
}

#[test]
fn an_endpoint_that_does_not_read_holds_up_only_itself() {
    const REQUESTS: u64 = 100;
    let node = Node::start(Disorder::Mild);
    let mut greedy = node.client();
    greedy.flush().unwrap();
    for tag in 0..REQUESTS {
        greedy.post(tag).read(REGION, REGION_BYTES as usize / 8, [0]);
    }
    greedy.poll();
    eventually("the agent has begun", || node.agent.counters().requests > 1);
    // With two threads, one of these shares the greedy endpoint's.
    let mut others = [node.client(), node.client()];
    for _ in 0..REQUESTS {
        others.iter_mut().for_each(|other| drop(other.flush().unwrap()));
    }
    assert!(node.agent.counters().requests < 3 * REQUESTS);
    assert!(greedy.collect(REQUESTS as usize).iter().all(|(_, outcome)| outcome.is_ok()));
}

#[test]
fn both_ends_count_the_same_bytes() {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    client.ask(|request| request.read(REGION, 1000, [0])).unwrap();
    // The queue's name with its address, the request, and the response. The handshake is not served.
    let address_bytes = node.address().to_string().len().next_multiple_of(8) as u64;
    let served_bytes = (32 + address_bytes) + (32 + 24) + (32 + 8000);
    eventually("the agent has counted", || node.agent.counters().wire_bytes == served_bytes);
    assert_eq!(client.endpoint.wire_bytes(), served_bytes + (24 + 64) + 32);
}

#[test]
fn a_call_with_priority_passes_a_full_queue_and_the_calls_of_a_closed_link_leave_it() {
    let node = Node::start(Disorder::Mild);
    let (mut crowd, mut member) = (node.client(), node.client());
    (0..=4096).for_each(|tag| crowd.rpc(tag, &[0]));
    assert!(matches!(crowd.outcome(), Err(farline_verbs::Fault::Busy(_))));
    let peer = member.outbox.peer(node.address());
    member.outbox.priority_rpc(peer, Tag(0), &[1]);
    member.rpc(1, &[2]);
    assert_fault(&member.outcome(), "nothing was done");
    let [first, second] = std::array::from_fn(|_| node.agent.next_rpc().unwrap());
    assert_eq!([first.message(), second.message()], [[1], [0]]);
    assert!(!second.is_abandoned());

    drop(crowd);
    eventually("the agent notices", || node.agent.take_hang_up());
    assert!(second.is_abandoned() && !first.is_abandoned());
    assert!(node.agent.next_rpc().is_none());
}

#[test]
fn an_endpoint_outlives_more_addresses_than_there_are_numbers_for_peers() {
    let [kept, forgotten, newcomer, relay] = std::array::from_fn(|_| Node::start(Disorder::Mild));
    for (mark, node) in (1..).zip([&kept, &forgotten, &newcomer]) {
        node.region.store(0, mark);
    }
    let read_mark = |client: &mut Client| client.ask(|request| request.read(REGION, 1, [0])).unwrap()[0];
    for mut client in [forgotten.client(), relay.client_of(forgotten.address())] {
        let kept_peer = client.outbox.peer(kept.address());
        assert_eq!(read_mark(&mut client), 2);
        client.rpc(7, &[0]);
        client.poll();
        for number in 2..1 << 16 {
            client.outbox.peer((Ipv4Addr::from_bits(number), 1).into());
        }
        // Posting alone keeps a number, since the protocol holds on to those of a map's members.
        client.outbox.request(kept_peer, client.key, Tag(0)).flush(REGION);
        client.outcome().unwrap();

        client.target = newcomer.address();
        client.post(8).read(REGION, 1, [0]);
        let responses = client.collect(2);
        assert_eq!(responses[0].0, Tag(7));
        assert_fault(&responses[0].1, "another address");
        assert_eq!(responses[1], (Tag(8), Ok(vec![3])));
        assert_eq!(client.outbox.address(kept_peer), kept.address());
        client.target = forgotten.address();
        assert_eq!(read_mark(&mut client), 2);
    }
}
