//! The clients of one machine wait together.

use super::{Client, respond_to_verb};
use crate::{map, member};
use farline_protocol::Time;
use farline_protocol::client::ClientEngine;
use farline_protocol::model::ids::Epoch;
use farline_protocol::wire::message::{self, Request};
use farline_verbs::outbox::Header;
use farline_verbs::{BackOff, Peer, Region, Tag};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Clients with an update each. The nodes tell them the map, and answer nothing else.
struct Crowd {
    /// Each with the time at which it wants to be driven.
    clients: Vec<(Client, Time)>,
    now: Time,
}

#[derive(Debug, Default, PartialEq)]
struct Counts {
    wakes: usize,
    describes: usize,
    /// Each client, with each node that it has asked.
    links: BTreeSet<(usize, u16)>,
}

impl Crowd {
    fn new(size: u64, backs_off: bool) -> Crowd {
        Crowd::among(3, size, backs_off)
    }

    /// In a large cluster they are beside a node, which is silent.
    fn among(members: u16, size: u64, backs_off: bool) -> Crowd {
        let back_off = BackOff::new(Arc::new(Region::new(BackOff::TABLE_BYTES).unwrap()), 0);
        let client = |seed| {
            let engine = ClientEngine::new(seed).on_machine(member(9).machine);
            let engine = if backs_off { engine.backing_off_with(back_off.clone()) } else { engine };
            let mut client = Client::connect_with(engine, map(1, &Vec::from_iter(1..=members), 3));
            client.run_with(10, respond_to_verb);
            client.update(1);
            (client, Time::ZERO)
        };
        let mut crowd = Crowd { clients: (0..size).map(client).collect(), now: Time::from_millis(20) };
        crowd.run(1000);
        crowd
    }

    fn run(&mut self, milliseconds: u32) -> Counts {
        let mut counts = Counts::default();
        for _ in 0..milliseconds {
            self.now += Time::from_millis(1);
            let due = self.clients.iter_mut().enumerate().filter(|(_, (_, wake))| *wake <= self.now);
            for (number, (client, wake)) in due {
                *wake = client.engine.drive(self.now, &mut client.outbox);
                counts.wakes += 1;
                for (header, body) in client.outbox.frames().filter(|(header, _)| header.kind == Header::RPC)
                {
                    if let Ok(request @ Request::Describe(_)) = message::decode(body)
                        && client.outbox.address(Peer(header.peer)) != member(9).address
                    {
                        let response = message::encode(&client.respond_to_rpc(request));
                        client.engine.on_response(Tag(header.tag), Ok(&response));
                        counts.describes += 1;
                        counts.links.insert((number, header.peer));
                        *wake = self.now;
                    }
                }
                client.outbox.clear();
            }
        }
        counts
    }
}

#[test]
fn a_few_clients_wait_as_each_would_alone() {
    assert_eq!(Crowd::new(16, true).run(1000), Crowd::new(16, false).run(1000));
}

#[test]
fn a_crowd_asks_and_wakes_no_more_often_for_being_larger() {
    for size in [250, 1000] {
        let counts = Crowd::new(size, true).run(1000);
        assert!((100..700).contains(&counts.describes) && counts.wakes < 13_000, "{size}: {counts:?}");
    }
}

#[test]
fn all_of_a_crowd_have_a_new_map_soon_after_the_first() {
    let mut crowd = Crowd::new(1000, true);
    crowd.clients.iter_mut().for_each(|(client, _)| client.map = map(2, &[1, 2, 3], 3));
    crowd.run(250);
    assert!(
        crowd.clients.iter().all(|(client, _)| client.engine.description().unwrap().map.epoch == Epoch(2))
    );
}

#[test]
fn one_client_goes_round_a_large_cluster_for_its_machine() {
    let mut crowd = Crowd::among(40, 10, true);
    // That one may be unable to open links, so each of the others asks one member too.
    assert_eq!(crowd.run(5000).links.len(), 39 + 9);
}
