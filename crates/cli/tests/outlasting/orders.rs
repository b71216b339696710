//! A restore or a recovery does what its command says that it has done, and nothing else.

use std::fs;
use std::process::Command;

use crate::common::{fail, json, succeed, wait_until};
use crate::room::{RECORDS, Room, advice, run_until};

#[test]
fn a_restore_from_named_folders_does_not_pass_for_done_in_a_cluster_that_has_come_back() {
    let mut room = Room::serving(3);
    room.run("checkpoint");
    room.cut_power();
    succeed(Command::new("cp").arg("-a").arg(room.disk(0)).arg(room.sandbox.path("backup")));
    room.start(0..3);
    room.await_serving();
    room.run("table create later --records 9 a:u64");
    room.run("table drop t");
    fail(room.farline("restore --from").arg(room.sandbox.path("backup")), "tables");
    room.run("get later 0");
}

#[test]
fn an_order_that_was_refused_is_not_carried_out_when_the_other_nodes_come() {
    let mut room = Room::serving(6);
    room.cut_power();
    room.start(0..3);
    wait_until("they wait for the others", || room.status().contains("with their disks"));
    fail(&mut room.farline("recover --empty"), "nothing was done");
    room.start(3..6);
    room.await_serving();
    room.assert_has(1);
}

#[test]
fn a_recovery_that_fails_after_it_has_begun_says_so_and_leaves_the_shards_of_the_other_disks() {
    let mut room = Room::serving(6);
    let holders = room.holders();
    let returning = holders[0];
    room.kill(holders);
    room.start([returning]);
    let mut status = String::new();
    wait_until("status offers a recovery", || {
        status = room.status();
        advice(&status).is_some()
    });
    room.spoil(returning, "hung");
    let (mut recover, lines) =
        run_until(&mut room.farline(advice(&status).unwrap()), "loading their records");
    room.kill([returning]);
    let words = lines.last().unwrap();
    assert!(words.contains("the nodes may have given up their memory"), "{words}");
    assert_eq!(recover.wait().unwrap().code(), Some(4));

    let mut offer = None;
    wait_until("status offers what is left", || {
        let status = room.status();
        offer = status.split('`').find(|it| it.ends_with("--partial")).map(str::to_owned);
        assert!(offer.is_none() || advice(&status).is_none(), "{status}");
        offer.is_some()
    });
    let printed = room.run(offer.unwrap().strip_prefix("farline ").unwrap());
    assert!(printed.contains("has lost the records of"), "{printed}");
    let assert_has_the_rest = |room: &Room| {
        let lost = json(&mut room.farline("status"))["lost_records"]["t"].as_u64().unwrap() as usize;
        room.run("export t rest.csv --surviving");
        let rows = fs::read_to_string(room.sandbox.path("rest.csv")).unwrap();
        assert!((1..RECORDS / 4).contains(&lost), "{lost}");
        assert_eq!(rows.lines().count(), 1 + RECORDS - lost);
        assert!(rows.lines().skip(1).all(|row| row.ends_with(",1")));
        fs::remove_file(room.sandbox.path("rest.csv")).unwrap();
    };
    assert_has_the_rest(&room);
    room.run("sync");
    let survivors = Vec::from_iter(room.nodes.keys().copied());
    room.cut_power();
    room.start(survivors);
    room.await_serving();
    assert_has_the_rest(&room);
}

#[test]
fn a_forced_restore_stays_forced_while_a_cluster_that_once_came_of_a_checkpoint_comes_back() {
    let mut room = Room::serving(3);
    room.run("stop --checkpoint");
    room.cut_power();
    room.start(0..3);
    room.await_serving();
    room.run("restore");
    room.run("checkpoint");
    room.confirm(2);
    room.cut_power();
    let mut restore = room.farline("restore --force --checkpoint LAST").spawn().unwrap();
    room.start(0..3);
    assert!(restore.wait().unwrap().success());
    room.assert_has(1);
}
