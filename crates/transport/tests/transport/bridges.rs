//! An agent that one machine cannot reach is reached over another, with every queue's order kept.

use crate::gate::{Gated, client, write_in_the_end};
use crate::rig::{Node, REGION, eventually, happens_within, listener, secret};
use farline_transport::{AgentOptions, Disorder, Endpoint, Knocker, Secret};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

#[test]
fn requests_and_rpcs_take_the_one_bridge_that_there_is_until_the_link_is_up_again() {
    for secret in [secret(), secret().with_tls(true)] {
        let nodes = [(); 4].map(|()| Gated::start(&secret));
        let mut client = client(&secret, &nodes);
        write_in_the_end(&mut client, 1);
        nodes[..3].iter().for_each(|node| node.shut(true));
        write_in_the_end(&mut client, 2);
        let long = Vec::from_iter(0..1 << 18);
        eventually("an RPC is answered", || {
            client.rpc(0, &long);
            client.poll_until("it ends", |client| {
                if let Some(rpc) = nodes[0].node.agent.next_rpc() {
                    let echo = rpc.message().to_vec();
                    rpc.respond(&echo);
                }
                !client.responses.is_empty()
            });
            client.outcome().is_ok_and(|echo| echo == long)
        });

        nodes[0].shut(false);
        eventually("it is served without a bridge", || {
            client.flush().is_ok() && nodes[0].bridged_links() == 0
        });
        assert_eq!(nodes[0].node.region.load(0), 2);
    }
}

#[test]
fn a_link_that_is_refused_takes_a_bridge_too() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    nodes[0].gate.refuses.store(true, SeqCst);
    write_in_the_end(&mut client(&secret(), &nodes), 1);
}

#[test]
fn a_relays_uplink_takes_a_bridge() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    let options =
        AgentOptions { secret: secret().for_node(), advertised: None, threads: 1, disorder: Disorder::Mild };
    let relay = Node::start_with(listener(), options);
    relay.agent.set_neighbours(nodes.iter().map(|node| (node.address, true)).collect(), Vec::new());
    let mut client = relay.client_of(nodes[0].address);
    client.endpoint = Endpoint::new(secret().for_node());
    client.endpoint.set_relay(Some(relay.address()));
    write_in_the_end(&mut client, 1);
    nodes[0].shut(true);
    write_in_the_end(&mut client, 2);
    nodes[0].shut(false);
    eventually("it does without the bridge", || client.flush().is_ok() && nodes[0].bridged_links() == 0);
}

#[test]
fn a_write_that_was_held_up_on_an_old_way_lands_after_none_on_the_new() {
    let nodes = [(); 3].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);

    // The first is held up on the direct link, and the second on its way to a bridge.
    [0, 2].iter().for_each(|&index| nodes[index].shut(true));
    client.ask(|it| it.write(REGION, 0, &[2]).flush(REGION)).unwrap_err();
    write_in_the_end(&mut client, 3);
    nodes[1].shut(true);
    nodes[2].shut(false);
    client.ask(|it| it.write(REGION, 0, &[4]).flush(REGION)).unwrap_err();
    write_in_the_end(&mut client, 5);

    drop(client);
    nodes.iter().for_each(|node| node.shut(false));
    eventually("the old links have ended", || nodes[..2].iter().all(|node| node.gate.ended.load(SeqCst) > 0));
    assert!(!happens_within(Duration::from_millis(500), || nodes[0].node.region.load(0) != 5));
}

#[test]
fn a_flush_over_a_bridge_vouches_for_no_write_that_the_old_link_has_lost() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    nodes[0].shut(true);
    client.post(1).write(REGION, 0, &[2]);
    client.post(2).flush(REGION);
    assert!(client.collect(2).iter().all(|(_, outcome)| outcome.is_err()));
    eventually("it is served", || client.flush().inspect(|words| assert_eq!(words, &[1])).is_ok());
}

#[test]
fn a_bridge_that_trails_is_left_for_an_active_one_though_it_answers() {
    let nodes = [(); 3].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    [0, 2].iter().for_each(|&index| nodes[index].shut(true));
    write_in_the_end(&mut client, 1);

    // It serves for as long as there is no other.
    client.endpoint.set_neighbours(nodes.iter().map(|node| node.address).zip([true, false, true]).collect());
    write_in_the_end(&mut client, 2);

    // Nobody answers this, which must not keep the link where it is.
    client.rpc(1, &[0]);
    nodes[2].shut(false);
    eventually("it is served without the bridge that trails", || {
        client.post(2).flush(REGION);
        client.poll_until("the flush ends", |client| client.responses.iter().any(|(tag, _)| tag.0 == 2));
        let is_served = client.responses.drain(..).all(|(_, outcome)| outcome.is_ok());
        is_served && nodes[1].links_of_the_cut_off_machine() == 0
    });
    assert_eq!(nodes[0].node.region.load(0), 2);
}

#[test]
fn no_path_probe_is_sent_to_a_member_that_trails() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    client.endpoint.set_neighbours(vec![(nodes[0].address, false), (nodes[1].address, true)]);
    nodes[0].shut(true);
    client.flush().unwrap_err();
    assert_eq!(nodes[1].node.agent.counters().links_accepted, 0);
}

fn refuse_all(node: &Gated) {
    [&node.gate.refuses, &node.gate.refuses_others].iter().for_each(|it| it.store(true, SeqCst));
}

#[test]
fn a_bridge_names_the_agent_that_is_sought_and_reaches_it_when_it_calls_back() {
    for secret in [secret(), secret().with_tls(true)] {
        let nodes = [(); 2].map(|()| Gated::start(&secret));
        let [shut, bridge] = &nodes;
        refuse_all(shut);
        bridge.node.agent.set_neighbours(vec![(shut.address, true)], Vec::new());
        let mut client = client(&secret, &nodes);
        eventually("it is sought", || {
            client.flush().unwrap_err();
            bridge.node.agent.take_sought().eq([shut.address])
        });

        shut.node.agent.call_back(vec![bridge.address]);
        // These are more than the calls that are made at a time.
        (1..=6).for_each(|word| write_in_the_end(&mut crate::gate::client(&secret, &nodes), word));
        assert_eq!(shut.node.region.load(0), 6);
    }
}

/// Two agents, of which the first takes no new links once the second has one to it.
fn shut_and_its_neighbour(secret: &Secret) -> [Gated; 2] {
    let [shut, bridge] = [(); 2].map(|()| Gated::start(secret));
    bridge.node.agent.set_neighbours(vec![(shut.address, true)], Vec::new());
    eventually("the uplink is open", || shut.node.agent.counters().links_accepted == 1);
    refuse_all(&shut);
    [shut, bridge]
}

#[test]
fn new_clients_reach_an_agent_that_makes_no_connection_over_an_uplink_that_is_open() {
    for secret in [secret(), secret().with_tls(true)] {
        let nodes = shut_and_its_neighbour(&secret);
        let mut clients = [1, 2].map(|word| (client(&secret, &nodes), word));
        let mut rpcs = Vec::new();
        for (client, word) in &mut clients {
            write_in_the_end(client, *word);
            assert_eq!(nodes[0].node.region.load(0), *word);
            client.rpc(0, &[*word]);
            client.poll_until("the RPC has come", |_| {
                rpcs.extend(nodes[0].node.agent.next_rpc());
                rpcs.len() as u64 == *word
            });
        }
        for rpc in rpcs.into_iter().rev() {
            let answer = 10 * rpc.message()[0];
            rpc.respond(&[answer]);
        }
        for (client, word) in &mut clients {
            client.poll_until("it is answered", |client| !client.responses.is_empty());
            assert_eq!(client.outcome(), Ok(vec![10 * *word]));
        }
    }
}

#[test]
fn a_link_that_shares_an_uplink_breaks_with_it() {
    let nodes = shut_and_its_neighbour(&secret());
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    let [shut, _bridge] = nodes;
    drop(shut);
    client.rpc(0, &[1]);
    client.post(1).flush(REGION);
    assert!(client.collect(2).iter().all(|(_, outcome)| outcome.is_err()));
}

#[test]
fn the_agent_on_the_same_machine_is_a_bridge_if_no_other_is() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    let [shut, local] = &nodes;
    refuse_all(shut);
    local.node.agent.set_neighbours(vec![(shut.address, true)], Vec::new());
    shut.node.agent.call_back(vec![local.address]);
    let (mut direct, mut relayed) = (client(&secret(), &nodes[..1]), shut.node.client_of(shut.address));
    direct.endpoint.set_local_agent(Some(local.address));
    write_in_the_end(&mut direct, 1);
    relayed.endpoint.set_relay(Some(local.address));
    write_in_the_end(&mut relayed, 2);
}

#[test]
fn a_knock_is_answered_only_by_an_agent_that_shakes_hands() {
    for secret in [secret(), secret().with_tls(true)] {
        let (deaf, [shut, open]) = (listener(), [(); 2].map(|()| Gated::start(&secret)));
        refuse_all(&shut);
        let (mut knocker, mut answered) = (Knocker::new(secret), Vec::new());
        eventually("three knocks are answered", || {
            [deaf.local_addr().unwrap(), shut.address, open.address]
                .into_iter()
                .for_each(|it| knocker.knock(it));
            answered.extend(knocker.take_answered());
            answered.len() >= 3
        });
        assert!(answered.iter().all(|&it| it == open.address), "{answered:?}");
    }
}
