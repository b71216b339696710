//! A new client tries the addresses that it was given, where not everything is a node of its cluster.

use crate::{CLUSTER, map, member};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Failure, Token};
use farline_protocol::map::Map;
use farline_protocol::wire::message::{self, ClientMetadata, Command, Request, Response};
use farline_verbs::{Fault, Outbox, Peer, Tag};
use std::sync::Arc;

const DEADLINE_MS: u64 = 5000;

fn denied() -> Result<u64, Fault> {
    Err(Fault::Denied("wrong secret".into()))
}

fn refused() -> Result<u64, Fault> {
    Err(Fault::Broken("refused".into()))
}

/// Connects to so many addresses. `answer` takes a port and the time, and gives the cluster that is described there.
fn connect(
    seed: u64,
    count: u16,
    answer: impl Fn(u16, u64) -> Result<u64, Fault>,
) -> (Result<(), Failure>, u64) {
    let (mut engine, mut outbox) = (ClientEngine::new(seed), Outbox::default());
    engine.introduce((1..=count).map(|number| member(number).address).collect());
    engine.expect_cluster(CLUSTER);
    engine.ask(
        Token { serial: 1, tag: 0 },
        Time::from_millis(DEADLINE_MS),
        None,
        &Request::Command(Command::Describe),
    );
    for now_ms in 0.. {
        engine.drive(Time::from_millis(now_ms), &mut outbox);
        if let Some(Done::Asked(_, result)) = engine.next_done() {
            assert!(engine.description().is_none_or(|description| description.map.cluster == CLUSTER));
            return (result.map(drop), now_ms);
        }
        for (header, request) in outbox.frames() {
            let words = answer(outbox.address(Peer(header.peer)).port(), now_ms).map(|cluster| {
                if matches!(message::decode(request), Ok(Request::ClockOf(_))) {
                    return message::encode(&Response::clock(Time::from_millis(now_ms)));
                }
                let map = Arc::new(Map { cluster, ..Map::clone(&map(1, &[1, 2, 3], 3)) });
                message::encode(&Response::Described(ClientMetadata {
                    rescued: Default::default(),
                    version: ((map.history, map.epoch), 0),
                    map,
                    tables: vec![],
                    last_table_change: Default::default(),
                }))
            });
            engine.on_response(Tag(header.tag), words.as_deref().map_err(Fault::clone));
        }
        outbox.clear();
    }
    unreachable!("the deadline comes first")
}

#[test]
fn addresses_that_deny_a_client_do_not_keep_it_from_one_that_serves() {
    for seed in 0..20 {
        assert_eq!(connect(seed, 3, |port, _| if port == 1 { Ok(CLUSTER) } else { denied() }).0, Ok(()));
    }
}

#[test]
fn one_address_that_denies_does_not_end_the_wait_for_the_others() {
    let answer = |port, now_ms| match (port, now_ms) {
        (3, _) => denied(),
        (_, ..3000) => refused(),
        _ => Ok(CLUSTER),
    };
    assert_eq!(connect(0, 3, answer).0, Ok(()));
}

#[test]
fn a_wrong_secret_is_told_quickly_though_the_cluster_is_large_and_some_of_it_is_down() {
    let (result, taken_ms) = connect(0, 64, |port, _| if port < 3 { refused() } else { denied() });
    assert_eq!(result, Err(Failure::Denied("wrong secret".into())));
    assert!(taken_ms < 1000, "{taken_ms} ms");
}

#[test]
fn a_client_takes_its_first_view_only_from_the_cluster_that_the_store_names() {
    for seed in 0..20 {
        assert_eq!(connect(seed, 3, |port, _| Ok(CLUSTER + u64::from(port != 1))).0, Ok(()));
    }
    let (result, _) = connect(0, 3, |_, _| Ok(CLUSTER + 1));
    assert!(matches!(result, Err(Failure::TimedOut(reason)) if reason.contains("another cluster")));
}
