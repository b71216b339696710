//! Whether a store has run without a break.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use farline_config::{Break, ConfigStore, Continuity};

use crate::etcd_server::{EtcdServer, cluster_in, put_leader_first};

/// As a node makes it: after a response.
fn check(continuity: &Continuity, store: &mut ConfigStore) -> Break {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = store.read().ok().and_then(|_| continuity.check(store)) {
            return found;
        }
        assert!(Instant::now() < deadline, "the store does not answer");
        thread::sleep(Duration::from_millis(20));
    }
}

fn begin(store: &mut ConfigStore) -> Continuity {
    let continuity = Continuity::default();
    assert_eq!(check(&continuity, store), Break::Unknown);
    assert!(!continuity.follow(store));
    continuity
}

fn restart(members: &mut [EtcdServer]) {
    members.iter_mut().for_each(EtcdServer::restart);
    for member in members {
        check(&Continuity::default(), &mut member.cluster("probe").config_store());
    }
}

#[test]
fn a_restore_is_a_break_that_is_reported_once_and_a_pause_is_none() {
    let mut etcd = EtcdServer::start();
    let mut store = etcd.cluster("c").config_store();
    let (continuity, snapshot) = (begin(&mut store), etcd.snapshot());
    etcd.silence();
    assert_eq!(continuity.check(&mut store), None);
    etcd.wake();
    assert_eq!(check(&continuity, &mut store), Break::None);
    etcd.restore(&snapshot);
    check(&Continuity::default(), &mut store);
    assert!(continuity.follow(&mut store));
    assert_eq!(check(&continuity, &mut store), Break::Found);
    assert_eq!(check(&continuity, &mut store), Break::None);
}

#[test]
fn members_may_be_restarted_in_turn_and_the_leader_may_go_but_a_majority_must_run_on() {
    let mut members = EtcdServer::start_group(3);
    let mut store = cluster_in(&members).parse::<farline_config::ClusterName>().unwrap().config_store();
    let continuity = begin(&mut store);
    for member in members.chunks_mut(1) {
        restart(member);
        assert!(!continuity.follow(&mut store));
    }
    restart(&mut members[1..]);
    assert!(continuity.follow(&mut store));
    assert_eq!(check(&continuity, &mut store), Break::Found);
    put_leader_first(&mut members);
    members[0].silence();
    assert_eq!(check(&continuity, &mut store), Break::None);
}

#[test]
fn a_restart_beside_a_silent_member_is_a_break_only_until_that_answers() {
    let mut members = EtcdServer::start_group(3);
    let mut store = cluster_in(&members).parse::<farline_config::ClusterName>().unwrap().config_store();
    let continuity = begin(&mut store);
    members[0].silence();
    restart(&mut members[1..2]);
    assert_eq!(check(&continuity, &mut store), Break::Found);
    assert_eq!(check(&continuity, &mut store), Break::None);
    members[0].wake();
    assert!((0..20).any(|_| continuity.follow(&mut store)), "the break stands");
    assert_eq!(check(&continuity, &mut store), Break::Withdrawn);
}

#[test]
fn a_copy_in_another_etcd_is_a_break_though_the_first_runs_on() {
    let mut both = [(); 2].map(|()| EtcdServer::start());
    let mut store = cluster_in(&both).parse::<farline_config::ClusterName>().unwrap().config_store();
    both[1].silence();
    store.swap(None, b"first").unwrap().unwrap();
    let (continuity, snapshot) = (begin(&mut store), both[0].snapshot());
    both[0].silence();
    both[1].restore(&snapshot);
    check(&Continuity::default(), &mut both[1].cluster("lab").config_store());
    both[0].wake();
    both.reverse();
    let mut copy = cluster_in(&both).parse::<farline_config::ClusterName>().unwrap().config_store();
    assert_eq!(check(&continuity, &mut copy), Break::Found);
    assert!((0..5).all(|_| check(&continuity, &mut copy) != Break::Withdrawn));
}

#[test]
fn old_values_that_are_written_into_a_running_etcd_are_a_break_and_swaps_are_none() {
    let etcd = EtcdServer::start();
    let (mut store, mut other) = (etcd.cluster("c").config_store(), etcd.cluster("c").config_store());
    store.swap(None, b"first").unwrap();
    let continuity = begin(&mut store);
    let version = store.read().unwrap().map(|(version, _)| version);
    store.swap(version, b"second").unwrap().unwrap();
    assert_eq!(continuity.check(&mut store), Some(Break::None));
    let keys = ["", ".crc", ".count"].map(|suffix| format!("/farline/c/map{suffix}"));
    let backup = keys.each_ref().map(|key| etcd.control(&["get", "--print-value-only", key]));
    for (count, is_emptied) in [(2, false), (3, false), (3, true)] {
        let version = other.read().unwrap().map(|(version, _)| version);
        other.swap(version, b"later").unwrap().unwrap();
        assert_eq!(check(&continuity, &mut store), Break::None);
        is_emptied.then(|| etcd.empty());
        for (key, value) in keys.iter().zip(&backup).take(count) {
            etcd.control(&["put", key, str::from_utf8(value).unwrap().trim()]);
        }
        assert_eq!(check(&continuity, &mut store), Break::Found);
    }
}

#[test]
fn a_directory_has_a_break_only_if_its_files_are_put_back_from_a_copy() {
    let (folder, name) = crate::directory();
    let mut store = name.config_store();
    let version = store.swap(None, b"first").unwrap();
    let continuity = begin(&mut store);
    store.swap(version, b"second").unwrap().unwrap();
    assert_eq!(check(&continuity, &mut store), Break::None);
    let [register, copy] = ["register", "copy"].map(|it| folder.path().join(it));
    assert!(Command::new("cp").arg("-a").args([&register, &copy]).status().unwrap().success());
    fs::remove_dir_all(&register).and_then(|()| fs::rename(copy, register)).unwrap();
    assert_eq!(check(&continuity, &mut store), Break::Found);
}
