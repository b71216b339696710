//! Neither a repair nor drains leave a cluster without the checkpoints that it counts on.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use farline::rpc::Rpc;
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Opened;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::Job;
use farline_protocol::wire::message::Request;

use crate::advice::run;
use crate::awaiting::amend_the_store;
use crate::common::{FARLINE, calm_map, fail, json, succeed, wait_until};
use crate::lab::{Lab, is_full};
use crate::marks::kill_all;
use crate::trailing::member;

fn come_back_from_the_logs(lab: &Lab) {
    run(lab, &["sync"]);
    kill_all(lab);
    lab.up(3);
}

#[test]
fn a_checkpoint_from_before_a_repair_stays_though_the_cluster_had_come_of_it() {
    for is_restored in [false, true] {
        let lab = Lab::new(3);
        let earlier = lab.full_checkpoint();
        match is_restored {
            true => _ = run(&lab, &["restore --force --checkpoint LAST"]),
            false => come_back_from_the_logs(&lab),
        }
        lab.change_tables();
        let history = lab.map().history;
        let mut rival = lab.map();
        rival
            .members
            .iter_mut()
            .for_each(|it| (it.id.0, it.address) = (!it.id.0, ([127, 0, 0, 1], 1).into()));
        amend_the_store(&lab, |stored| stored.displaced = vec![Opened::first(rival.clone().into()).into()]);
        run(&lab, &[&format!("repair --keep {}", member(&lab, 0).address)]);
        assert!(lab.map().history > history);
        let later = lab.full_checkpoint();
        amend_the_store(&lab, |stored| stored.displaced.clear());
        come_back_from_the_logs(&lab);
        lab.full_checkpoint();
        assert!(lab.folders(0).contains(&earlier) && !lab.folders(0).contains(&later), "{is_restored}");
    }
}

/// Returns once its disk has gone, which a restore in a local cluster would find.
fn await_leaving(lab: &Lab, node: usize, address: SocketAddr) {
    wait_until("it has left", || lab.map().members.iter().all(|it| it.address != address));
    wait_until("its disk has gone", || fs::remove_dir_all(lab.disk(node)).is_ok());
}

fn kept_checkpoint(lab: &Lab) -> String {
    let report = lab.with_every_member(|| json(&mut lab.farline("checkpoint --keep 9")), is_full);
    report["name"].as_str().unwrap().to_owned()
}

fn copies(lab: &Lab, checkpoint: &str) -> usize {
    let listed = farline_admin::checkpoints(&lab.name(), &[]).unwrap().checkpoints;
    listed.iter().find(|it| it.name == checkpoint).map_or(0, |it| it.copies)
}

#[test]
fn every_checkpoint_can_be_restored_after_all_holders_of_a_shard_were_drained() {
    let lab = Lab::new(6);
    let take = || (kept_checkpoint(&lab), lab.contents());
    let earlier = take();
    run(&lab, &["update wide 7.balance+=5 8.balance+=-5"]);
    let later = take();
    let map = lab.map();
    let holds = |&node: &usize| map.shards[0].holders.contains(&map.index_of(member(&lab, node).id).unwrap());
    for node in Vec::from_iter((0..6).filter(holds)) {
        let address = member(&lab, node).address;
        lab.client().drain(address).unwrap();
        await_leaving(&lab, node, address);
    }
    for (name, contents) in [earlier, later] {
        assert_eq!(copies(&lab, &name), 3);
        run(&lab, &[&format!("restore --force --checkpoint {name}")]);
        assert!(lab.contents() == contents);
    }
}

fn add_nodes(lab: &Lab, count: usize) -> LocalCluster {
    let members = lab.map().members.len() + count;
    let mut nodes = LocalCluster::attach(FARLINE.as_ref(), lab.name().as_ref(), Plan::default()).unwrap();
    (0..count).for_each(|_| _ = nodes.add_node().unwrap());
    wait_until("they have joined", || calm_map(&lab.name()).members.len() == members);
    nodes
}

#[test]
fn drains_at_once_of_all_who_have_a_checkpoint_and_of_a_newcomer_leave_it_three_copies() {
    let lab = Lab::new(3);
    let (name, contents) = (lab.full_checkpoint(), lab.contents());
    let _nodes = add_nodes(&lab, 4);
    let addresses = [0, 1, 2, 3].map(|node| member(&lab, node).address);
    for mut drain in addresses.map(|it| lab.farline(&format!("drain {it}")).spawn().unwrap()) {
        assert!(drain.wait().unwrap().success());
    }
    addresses.into_iter().enumerate().for_each(|(node, address)| await_leaving(&lab, node, address));
    assert_eq!(copies(&lab, &name), 3);
    run(&lab, &[&format!("restore --force --checkpoint {name}")]);
    assert!(lab.contents() == contents);
}

#[test]
fn a_drain_is_refused_while_its_copies_have_nowhere_to_go_and_then_hands_over_only_sound_ones() {
    let lab = Lab::new(3);
    let (name, contents) = (lab.full_checkpoint(), lab.contents());
    let _nodes = add_nodes(&lab, 1);
    let (obstacle, address) = (lab.disk(3).join(format!("checkpoint-{name}")), member(&lab, 0).address);
    fs::write(&obstacle, "").unwrap();
    fail(
        &mut lab.farline(&format!("drain {address}")),
        "move its folder of that checkpoint to another machine",
    );
    assert!(lab.map().members.iter().all(|it| !it.draining));

    fs::remove_file(obstacle).unwrap();
    for node in [1, 2] {
        let mut records = fs::read(lab.file(node, &name, "records")).unwrap();
        records.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(lab.file(node, &name, "records"), records).unwrap();
    }
    run(&lab, &[&format!("drain {address}")]);
    await_leaving(&lab, 0, address);
    run(&lab, &[&format!("restore --force --checkpoint {name}")]);
    assert!(lab.contents() == contents);
}

#[test]
fn drains_wait_for_a_checkpoint_that_counts_on_their_nodes() {
    let lab = Lab::new(3);
    let (contents, _nodes) = (lab.contents(), add_nodes(&lab, 3));
    let (addresses, mut drains) = ([0, 1, 2].map(|node| member(&lab, node).address), None);
    let drain_before_the_marks = |progress: farline_admin::Progress| {
        if progress.stage == "confirming" && drains.is_none() {
            drains = Some(addresses.map(|it| lab.farline(&format!("drain {it}")).spawn().unwrap()));
            std::thread::sleep(Duration::from_secs(1));
        }
    };
    let name = lab.client().checkpoint(drain_before_the_marks).unwrap().name;
    assert!(drains.unwrap().iter_mut().all(|drain| drain.wait().unwrap().success()));
    addresses.into_iter().enumerate().for_each(|(node, address)| await_leaving(&lab, node, address));
    assert_eq!(copies(&lab, &name), 3);
    run(&lab, &[&format!("restore --force --checkpoint {name}")]);
    assert!(lab.contents() == contents);
}

#[test]
fn a_node_whose_own_drain_will_be_refused_takes_copies_too() {
    let lab = Lab::new(4);
    let (name, address) = (lab.full_checkpoint(), member(&lab, 0).address);
    let announcement = Request::Job(JobId(7), Some(Job::Leave(true)));
    lab.client().ask(Some(member(&lab, 1).address), &announcement).unwrap();
    run(&lab, &[&format!("drain {address}")]);
    await_leaving(&lab, 0, address);
    assert_eq!(copies(&lab, &name), 3);
}

#[test]
fn a_drain_does_without_a_disk_that_hangs_in_a_copy() {
    let lab = Lab::new(5);
    let names = [kept_checkpoint(&lab), kept_checkpoint(&lab)];
    // Nobody opens the other end.
    succeed(Command::new("mkfifo").arg(lab.file(4, &names[1], "manifest-draft")));
    let address = member(&lab, 0).address;
    let mut drain = lab.farline(&format!("drain {address}")).spawn().unwrap();
    wait_until("the drain is over", || drain.try_wait().unwrap().is_some());
    assert!(drain.wait().unwrap().success());
    await_leaving(&lab, 0, address);
    assert_eq!(names.map(|name| copies(&lab, &name)), [3, 3]);
}
