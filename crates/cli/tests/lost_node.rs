//! With no failover, losing a node stops what needs it, with an error that names it.

mod common;

use std::time::Duration;

use common::{cluster, complete, connect, signal};
use farline::{Completion, Outcome, Schema, Type, Update};
use farline_fabric::Disorder;
use rustix::process::Signal;

const RECORD_COUNT: u64 = 256;

#[test]
fn a_killed_node_gives_a_clear_error_and_never_a_wrong_answer() {
    // The sequencer is listed first.
    for victim in [0, 1] {
        let cluster = cluster(Disorder::Harsh);
        let mut client = connect(&cluster);
        let table = client.create_table("t", &Schema::new().plain("value", Type::U64), RECORD_COUNT).unwrap();
        let value = table.field::<u64>("value").unwrap();
        let raise_all = || {
            let mut update = Update::new();
            (0..RECORD_COUNT).for_each(|id| _ = update.add(id, value, id + 1));
            update
        };
        assert_eq!(client.update(raise_all()).unwrap(), Outcome::Committed);
        let all: Vec<u64> = (0..RECORD_COUNT).collect();
        client.read(&table, &all).unwrap();

        let node = client.status().unwrap().nodes.swap_remove(victim);
        signal(node.pid, Signal::KILL);
        client.set_timeout(Duration::from_secs(1));
        let names_the_node = |error: &farline::Error| {
            assert!(error.to_string().contains(&node.address.to_string()), "{error}");
        };
        common::wait_until("the node is gone", || client.read(&table, &all).is_err());

        all.iter().for_each(|&id| client.submit_read(id, [table.record(id)]).unwrap());
        for completion in complete(&mut client, all.len()) {
            let Completion::Read { tag, result } = completion else { panic!("{completion:?}") };
            match result {
                Ok(records) => assert_eq!(records.get(0, value), tag + 1),
                Err(error) => names_the_node(&error),
            }
        }
        names_the_node(&client.update(raise_all()).unwrap_err());
    }
}
