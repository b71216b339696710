//! Nine nodes, of which some lag when others crash.

use std::collections::BTreeMap;
use std::fs;

use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::{Map, Member};
use farline_protocol::model::ids::ShardId;
use rustix::process::Signal;

use crate::common::{cluster_with, fail, map, signal, stop};
use crate::rig::{assert_replicas_agree, kill, serving_pids, wait_until_trails, wait_until_whole};
use crate::salvage::{give_up, order_to_give_up, wait_until_missed};
use crate::tally::{Tally, patient_client};

const NODES: usize = 9;
const RECORDS: u64 = 1 << 15;

fn cluster() -> LocalCluster {
    cluster_with(Plan { nodes: NODES, ..Plan::default() })
}

/// A shard that no witness holds.
fn plain_shard(map: &Map) -> ShardId {
    let is_plain =
        |&shard: &ShardId| map.placement(shard).holders.iter().all(|it| !map.witnesses().contains(it));
    map.shard_ids().find(is_plain).expect("four members have some shard to themselves")
}

fn members_with(map: &Map, pids: &[u32]) -> Vec<Member> {
    map.members.iter().filter(|member| pids.contains(&member.pid)).cloned().collect()
}

#[test]
fn what_a_paused_member_has_missed_survives_the_crash_of_both_other_replicas() {
    let cluster = cluster();
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, RECORDS);
    let whole = wait_until_whole(cluster.name(), NODES);
    let holders = serving_pids(&whole, plain_shard(&whole));
    let failures = tally.under_load(&mut client, || {
        stop(holders[0]);
        wait_until_trails(cluster.name(), holders[0]);
        kill(&holders[1..]);
        signal(holders[0], Signal::CONT);
        wait_until_whole(cluster.name(), NODES - 2);
    });
    assert_eq!((failures, tally.check(&mut client).len()), (0, 0));
    assert_replicas_agree(&mut client);
}

#[test]
fn after_three_of_five_witnesses_crash_under_load_a_salvage_keeps_every_other_shard_exact() {
    let cluster = cluster();
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, RECORDS);
    let whole = wait_until_whole(cluster.name(), NODES);
    let pids = Vec::from_iter(whole.witnesses()[2..].iter().map(|it| whole.members[it.index()].pid));
    let gone = members_with(&whole, &pids);
    let mut stranded = Vec::new();
    tally.under_load(&mut client, || {
        kill(&pids);
        wait_until_missed(&cluster, 3);
        fail(&mut order_to_give_up(&cluster, &gone), "--confirm-ended");
        stranded.extend(
            farline_admin::shortfall(cluster.name()).unwrap().shards.iter().map(|it| ShardId(it.shard)),
        );
        give_up(&cluster, &gone, &["--confirm-ended"]);
    });
    let lost = tally.check(&mut client);
    assert!(lost.iter().all(|&id| stranded.contains(&tally.table.shape().place(id).shard())));
    assert!(stranded.iter().all(|&shard| serving_pids(&whole, shard).iter().all(|pid| pids.contains(pid))));
}

/// If the two are set aside before the updates are acknowledged, their spares have those whole instead.
#[test]
fn an_update_that_one_replica_had_when_all_three_crashed_is_in_the_file_of_changes() {
    let cluster = cluster();
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, RECORDS);
    let (whole, shape) = (wait_until_whole(cluster.name(), NODES), tally.table.shape());
    let (shard, pids) = (plain_shard(&whole), serving_pids(&whole, plain_shard(&whole)));
    let numbers = Vec::from_iter((0..RECORDS).filter(|&id| shape.place(id).shard() == shard).take(20));
    tally.submit(&mut client, RECORDS - 1);
    tally.settle(&mut client, 1);
    let before = tally.totals.clone();
    pids[1..].iter().for_each(|&pid| stop(pid));
    numbers.iter().for_each(|&number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, numbers.len()), 0);
    kill(&pids);

    let gone = members_with(&whole, &pids);
    wait_until_missed(&cluster, 3);
    let has_spares = map(cluster.name()).epoch > whole.epoch;
    let salvaged = give_up(&cluster, &gone, &[]);
    let (lost, mut changes) = (tally.check(&mut client), BTreeMap::<u64, u64>::new());
    if let Some(file) = salvaged["perhaps_old"][0]["changes"].as_str() {
        let text = fs::read_to_string(file).unwrap();
        assert_eq!(text.lines().next(), Some("id,cut,field,change,value"));
        for row in text.lines().skip(1) {
            let [id, _, "total", "add", value] = Vec::from_iter(row.split(','))[..] else { panic!("{row}") };
            let sum = changes.entry(id.parse().unwrap()).or_default();
            *sum = sum.wrapping_add(value.parse().unwrap());
        }
    }
    assert!(changes.keys().all(|id| lost.contains(id)), "it has changes to records that are served");
    assert!(has_spares || numbers.iter().all(|id| lost.contains(id)));
    for &id in numbers.iter().filter(|id| lost.contains(id)) {
        assert_eq!(before[id as usize].wrapping_add(changes[&id]), tally.totals[id as usize], "record {id}");
    }
}
