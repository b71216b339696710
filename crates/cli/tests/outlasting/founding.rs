//! An etcd that has lost its data is no reason to begin empty, or to go back to an old log.

use rustix::process::Signal;

use crate::common::{self, Sandbox, signal, wait_until};
use crate::etcd_server::{EtcdServer, free_endpoint};
use crate::room::{Room, advice, said};

/// Returns what `status` says once the nodes wait for an operator. Fails the test if they serve instead.
#[track_caller]
fn await_refusal(room: &Room) -> String {
    let mut status = String::new();
    wait_until("the nodes wait for an operator", || {
        assert!(!room.serves(), "it serves: {}", room.status());
        status = room.status();
        status.contains("does not come back from its disks by itself")
    });
    status
}

#[test]
fn new_nodes_found_no_second_cluster_in_an_emptied_etcd_until_they_are_told_to() {
    let mut room = Room::serving(3);
    room.nodes.values().for_each(|node| common::stop(node.id()));
    room.etcd.empty();
    room.start(3..6);
    let status = await_refusal(&room);
    assert!(advice(&status).is_none() && status.contains("--empty` founds it"), "{status}");

    room.kill(0..3);
    room.run("restore --empty");
    room.create_table();
    room.assert_has(0);
}

#[test]
fn nor_do_they_in_an_etcd_that_has_gone_back_to_before_their_cluster() {
    for (early, follows_a_stop) in [(0, false), (2, false), (0, true)] {
        let mut room = Room::empty(3);
        if follows_a_stop {
            room.start(0..3);
            room.await_serving();
            room.run("stop");
            room.cut_power();
        }
        room.start(0..early);
        wait_until("they wait", || room.stored().founders.len() == early);
        let snapshot = room.etcd.snapshot();
        room.start(early..3);
        room.create_table();
        room.confirm(1);
        room.nodes.values().for_each(|node| common::stop(node.id()));
        room.etcd.restore(&snapshot);
        room.start(3..6);
        let status = await_refusal(&room);
        assert!(advice(&status).is_none() && room.stored().map().is_none(), "{status}");

        (0..3).for_each(|node| signal(room.nodes[&node].id(), Signal::CONT));
        room.await_serving();
        room.assert_has(1);
    }
}

#[test]
fn an_etcd_that_has_only_been_restarted_since_the_secret_was_made_takes_one_command() {
    let mut room = Room::empty(3);
    room.etcd.restart();
    room.start(0..3);
    assert!(await_refusal(&room).contains("--empty` founds it"));
    room.run("restore --empty");
    room.create_table();
}

#[test]
fn another_clusters_logs_are_not_advised_in_the_place_of_a_stops_checkpoint() {
    let sandbox = Sandbox::new();
    for cluster in ["own", "other"] {
        let stop = if cluster == "own" { "stop --checkpoint" } else { "sync" };
        for step in ["up --nodes 3", "table create t --records 9 a:u64", stop] {
            common::succeed(&mut sandbox.farline(&format!("{step} --cluster {cluster}")));
        }
    }
    let pids = sandbox.processes();
    pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
    sandbox.await_end_of(&pids);
    for node in 0..3 {
        let log = |cluster: &str| sandbox.path(&format!("{cluster}/data/node-{node}/redo"));
        std::fs::remove_dir_all(log("own")).and_then(|()| std::fs::rename(log("other"), log("own"))).unwrap();
    }
    let words = said(&mut sandbox.farline("up --cluster own"));
    assert!(advice(&words).is_none() && words.contains("--force` goes on"), "{words}");
}

#[test]
fn secret_says_how_to_found_the_cluster_if_it_cannot_reach_etcd() {
    let sandbox = Sandbox::new();
    let words = said(&mut sandbox.farline(&format!("secret --cluster etcd://{}/lab", free_endpoint())));
    assert!(words.contains("until you run `farline restore --empty`"), "{words}");
    assert!(sandbox.path(".config/farline/lab.secret").exists());
}

#[test]
fn secret_waits_for_an_etcd_that_is_just_starting() {
    let (sandbox, mut etcd) = (Sandbox::new(), EtcdServer::start());
    etcd.restart();
    let words = said(&mut sandbox.farline(&format!("secret --cluster etcd://{}/lab", etcd.endpoint)));
    assert!(words.contains("copy this file") && !words.contains("--empty"), "{words}");
}

#[test]
fn an_old_log_in_a_folder_of_its_own_does_not_come_back_over_a_later_cluster() {
    let mut room = Room::empty(3);
    let start_with_logs = |room: &mut Room| {
        for node in 0..3 {
            let folder = room.sandbox.path(&format!("log-{node}"));
            room.start_as(node, node, &["--redo", folder.to_str().unwrap()]);
        }
    };
    start_with_logs(&mut room);
    room.create_table();
    room.confirm(1);
    room.run("stop --checkpoint --keep 4");
    room.cut_power();

    (0..3).for_each(|node| room.start_as(node, node, &["--redo", "off"]));
    room.await_serving();
    room.run("restore --empty");
    room.create_table();
    room.run("update t 7.a=2");
    room.run("stop --checkpoint --keep 4");
    room.cut_power();

    room.etcd.empty();
    start_with_logs(&mut room);
    await_refusal(&room);
    room.run("restore --force --checkpoint LAST");
    assert_eq!(room.run("get t 7 8"), "7: a=2\n8: a=0\n");
}
