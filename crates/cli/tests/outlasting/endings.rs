//! A drain, a stop, a salvage or a `sync` succeeds only if the disks have what it vouches for.

use std::fs;

use rustix::process::Signal;

use crate::common::{self, Sandbox, calm_map, fail, json, signal, succeed, wait_until};
use crate::room::{Room, advice, run_until, said};

#[test]
fn a_drain_just_after_a_start_waits_for_the_other_disks() {
    let mut room = Room::serving(4);
    room.cut_power();
    (0..2).for_each(|node| room.spoil(node, "full"));
    room.start(0..4);
    room.await_serving();
    let mut drain = room.farline(&format!("drain {}", room.addresses[3]));
    let (mut drain, _lines) = run_until(&mut drain, "waiting for the disks");
    (0..2).for_each(|node| room.mend(node, "full"));
    assert!(drain.wait().unwrap().success());

    room.cut_power();
    (1..4).for_each(|node| fs::remove_dir_all(room.disk(node)).unwrap());
    room.start(0..3);
    room.follow_advice();
    room.assert_has(1);
}

#[test]
fn a_stop_whose_checkpoint_is_short_of_a_copy_keeps_the_logs() {
    let mut room = Room::serving(5);
    let holders = room.holders();
    common::stop(room.nodes[&holders[0]].id());
    room.run("stop --checkpoint");
    room.cut_power();
    holders[1..].iter().for_each(|&node| fs::remove_dir_all(room.disk(node)).unwrap());
    room.start(0..5);
    room.follow_advice();
    room.assert_has(1);
}

#[test]
fn so_does_such_a_stop_of_a_local_cluster() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    for step in ["up --nodes 5", "table create t --records 1000 a:u64", "update t 7.a=1", "sync"] {
        succeed(&mut farline(step));
    }
    let map = calm_map(sandbox.path("c").to_str().unwrap());
    let replicas = map.complete_replicas(map.shard_ids().next().unwrap());
    let nodes = json(&mut farline("status"))["nodes"].as_array().unwrap().clone();
    let holders = Vec::from_iter(replicas.map(|member| {
        let address = map.members[member.index()].address.to_string();
        nodes.iter().find(|it| it["address"] == address).unwrap()["pid"].as_u64().unwrap() as u32
    }));
    let disk = |pid: &u32| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
        line.split(['\0', '=']).skip_while(|&word| word != "--data").nth(1).unwrap().to_owned()
    };
    let (pids, lost) = (sandbox.processes(), Vec::from_iter(holders[1..].iter().map(disk)));
    common::stop(holders[0]);
    succeed(&mut farline("stop"));
    signal(holders[0], Signal::KILL);
    sandbox.await_end_of(&pids);

    lost.iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    let refusal = said(&mut farline("up --nodes 5"));
    succeed(&mut sandbox.farline(advice(&refusal).expect(&refusal)));
    let rows = succeed(&mut farline("get t 0..1000"));
    assert!(rows.lines().count() == 1000 && rows.contains("\n7: a=1\n"), "{rows}");
}

#[test]
fn a_stop_just_after_a_start_does_not_leave_dropped_tables_in_the_logs() {
    let mut room = Room::serving(3);
    room.cut_power();
    (0..3).for_each(|node| room.spoil(node, "full"));
    room.start(0..3);
    room.await_serving();
    room.run("table drop t");
    fail(&mut room.farline("stop"), "may still have tables that were dropped");

    (0..3).for_each(|node| room.mend(node, "full"));
    room.run("sync");
    room.run("stop");
    room.cut_power();
    room.etcd.empty();
    room.start(0..3);
    wait_until("it serves, or asks for an operator", || {
        room.serves() || room.status().contains("does not come back from its disks by itself")
    });
    assert!(!room.farline("get t 0").output().unwrap().status.success(), "the table has come back");
}

#[test]
fn sync_counts_a_disk_once_though_its_machine_has_a_new_name() {
    let mut room = Room::serving(3);
    let map = calm_map(&room.name());
    let sequencer = map.members[map.sequencer().index()].address.to_string();
    let others = Vec::from_iter((0..3).filter(|&node| room.addresses[node] != sequencer));
    let (full, renamed) = (others[0], others[1]);
    room.spoil(full, "full");
    room.run("update t 7.a=2");
    fail(&mut room.farline("sync --timeout 2s"), &room.addresses[full]);
    room.kill([renamed]);
    // It has room for no shard, so the map keeps the disk's last node beside it.
    room.start_as(renamed, 3, &["--memory", "64KiB"]);
    wait_until("it has joined", || common::map(&room.name()).members.len() == 4);
    fail(&mut room.farline("sync --timeout 8s"), "fewer than three machines");

    room.kill([renamed]);
    room.start_as(renamed, 3, &[]);
    room.mend(full, "full");
    room.run("sync");
}

#[test]
fn a_salvage_outlasts_a_power_cut() {
    let mut room = Room::serving(6);
    let holders = room.holders();
    room.kill(holders.clone());
    let names = Vec::from_iter(holders.iter().map(|&node| room.addresses[node].as_str())).join(" ");
    let (mut report, mut remarks) = (Vec::new(), Vec::new());
    (0..6).for_each(|node| room.spoil(node, "slow"));
    wait_until("the survivors have found that they must be salvaged", || {
        let output =
            room.farline(&format!("salvage --json --confirm-ended --give-up {names}")).output().unwrap();
        (report, remarks) = (output.stdout, output.stderr);
        output.status.success()
    });
    // It does not wait for disks that are so far behind that `status` names them.
    if String::from_utf8(remarks).unwrap().contains("until `farline sync` has succeeded") {
        room.run("sync");
    }
    room.cut_power();
    (0..6).for_each(|node| room.mend(node, "slow"));

    let lost = serde_json::from_slice::<serde_json::Value>(&report).unwrap()["lost_records"].clone();
    assert!(lost["t"].as_u64() > Some(0), "{lost}");
    room.start((0..6).filter(|node| !holders.contains(node)));
    room.await_serving();
    assert_eq!(json(&mut room.farline("status"))["lost_records"], lost);
}
