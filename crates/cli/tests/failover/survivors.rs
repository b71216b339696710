//! A member is frozen, and the two that share its shards die before those are copied. Nothing is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use farline::Client;
use farline_admin::local::{LocalCluster, Plan};
use farline_admin::{Admin, Fate};
use farline_protocol::map::{Cause, Map, Member};
use farline_protocol::model::ids::ShardId;
use rustix::process::Signal;

use crate::common::{cluster_with, connect, fail, json, map, signal, stop, succeed, wait_until};
use crate::rig::{
    active_pids, assert_replicas_agree, cause, farline, kill, pids, restart, serving_pids, wait_until_whole,
};
use crate::salvage::{order_to_give_up, wait_until_missed};
use crate::tally::{LARGE, Tally, patient_client};
use crate::throttle::{Throttle, cluster_behind};

const UPDATES: u64 = 4096;

/// A cluster whose sequencer has been paused in the midst of updates, and counts as lost. It rebuilds slowly.
struct Lost {
    cluster: LocalCluster,
    throttle: Throttle,
    client: Client,
    tally: Tally,
    sleeper: Member,
    /// The two that held shard 0 with it.
    partners: Vec<u32>,
    rounds: u64,
}

impl Lost {
    fn from(nodes: usize, memory_bytes: Option<u64>) -> Lost {
        let (plan, throttle) = (Plan { nodes, memory_bytes, ..Plan::default() }, Throttle::default());
        let cluster = cluster_behind(&vec![throttle.clone(); nodes], plan);
        let mut client = patient_client(&cluster);
        let tally = Tally::create(&mut client, LARGE);
        let first = wait_until_whole(cluster.name(), nodes);
        let sleeper = first.members[first.sequencer().index()].clone();
        let partners = serving_pids(&first, ShardId(0)).split_off(1);
        let mut scene = Lost { cluster, throttle, client, tally, sleeper, partners, rounds: 0 };
        scene.throttle.set(true);
        scene.submit();
        stop(scene.sleeper.pid);
        wait_until("it counts as lost", || cause(&scene.map(), scene.sleeper.pid) == Some(Cause::Lost));
        scene
    }

    fn map(&self) -> Map {
        map(self.cluster.name())
    }

    fn submit(&mut self) {
        let numbers = self.rounds * UPDATES..(self.rounds + 1) * UPDATES;
        numbers.for_each(|number| self.tally.submit(&mut self.client, number));
        self.client.poll(Duration::from_millis(1));
        self.rounds += 1;
    }

    fn settle(&mut self) {
        assert_eq!(self.tally.settle(&mut self.client, UPDATES as usize), 0);
    }

    /// With updates under way, it kills the other replicas of shard 0.
    fn kill_the_other_two(&mut self) {
        self.submit();
        kill(&self.partners);
        self.throttle.set(false);
    }

    #[track_caller]
    fn check_with(&mut self, members: usize) {
        self.settle();
        assert_whole(&self.cluster, &self.tally, members);
    }
}

#[track_caller]
fn assert_whole(cluster: &LocalCluster, tally: &Tally, members: usize) {
    let mut client = connect(cluster);
    assert_eq!(tally.check(&mut client), BTreeSet::new());
    wait_until_whole(cluster.name(), members);
    assert_replicas_agree(&mut client);
}

#[test]
fn the_cluster_waits_for_a_lost_member_and_then_goes_on_from_its_copies() {
    let mut scene = Lost::from(5, None);
    scene.settle();
    scene.kill_the_other_two();
    wait_until_missed(&scene.cluster, 3);
    let preview = succeed(farline(&scene.cluster).arg("salvage"));
    assert!(preview.contains(&scene.sleeper.address.to_string()), "{preview}");
    fail(farline(&scene.cluster).arg("restore"), "could still recover");

    signal(scene.sleeper.pid, Signal::CONT);
    scene.check_with(3);
}

#[test]
fn a_member_that_has_just_come_back_is_enough_and_needs_no_room_for_a_second_copy() {
    // The table takes 128 MiB.
    let mut scene = Lost::from(3, Some(140 << 20));
    signal(scene.sleeper.pid, Signal::CONT);
    scene.settle();
    // Those updates prove that it is back only if some were left when it stopped.
    if !scene.map().makes_cuts() {
        scene.submit();
        scene.settle();
    }
    scene.kill_the_other_two();
    (0..2).for_each(|_| _ = scene.cluster.add_node().unwrap());
    scene.check_with(3);
}

/// Pauses one of three active members, and kills the two that go on without it. Returns those.
fn lose_the_last_two(cluster: &LocalCluster, sleeper: u32) -> Vec<Member> {
    stop(sleeper);
    wait_until("two machines are left", || !map(cluster.name()).makes_cuts());
    let map = map(cluster.name());
    kill(&active_pids(&map));
    map.active().map(|member| map.members[member.index()].clone()).collect()
}

fn wait_for_takeover(cluster: &LocalCluster) {
    wait_until("the others have taken over", || {
        let map = map(cluster.name());
        !map.unsealed.is_empty() && map.active().count() >= 3
    });
}

#[track_caller]
fn salvage_everything(cluster: &LocalCluster, gone: &[Member]) {
    wait_for_takeover(cluster);
    wait_until_missed(cluster, gone.len());
    let preview = succeed(farline(cluster).arg("salvage"));
    assert!(preview.contains("No record would be lost") && preview.contains("--confirm-ended"), "{preview}");
    fail(&mut order_to_give_up(cluster, gone), "make sure that they have ended");
    let report = json(order_to_give_up(cluster, gone).arg("--confirm-ended"));
    assert_eq!(report["lost_records"], serde_json::json!({"tally": 0}));
}

/// A tally that has moved on since its checkpoint.
fn updated_tally(client: &mut Client, records: u64) -> Tally {
    let mut tally = Tally::create(client, records);
    client.checkpoint(|_| {}).unwrap();
    (0..UPDATES).for_each(|number| tally.submit(client, number));
    assert_eq!(tally.settle(client, UPDATES as usize), 0);
    tally
}

/// Under load, a map of two machines loses both. The third wakes, and `mend` is given the dead.
fn outlive_a_map_of_two(mend: impl Fn(&mut LocalCluster, &[Member])) {
    for rank in [0, 2] {
        let mut cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
        let mut client = patient_client(&cluster);
        let mut tally = updated_tally(&mut client, 10_000);
        let failures = tally.under_load(&mut client, || {
            let sleeper = pids(&map(cluster.name()))[rank];
            let gone = lose_the_last_two(&cluster, sleeper);
            signal(sleeper, Signal::CONT);
            mend(&mut cluster, &gone);
            wait_until_whole(cluster.name(), 3);
        });
        assert_eq!(failures, 0);
        assert_whole(&cluster, &tally, 3);
    }
}

#[test]
fn when_the_last_two_members_die_and_are_restarted_the_cluster_goes_on_by_itself() {
    outlive_a_map_of_two(|cluster, gone| gone.iter().for_each(|member| _ = restart(cluster, member)));
}

#[test]
fn when_the_last_two_members_die_for_good_a_salvage_loses_nothing() {
    outlive_a_map_of_two(|cluster, gone| {
        (0..2).for_each(|_| _ = cluster.add_node().unwrap());
        wait_for_takeover(cluster);
        // That would go back to the checkpoint, and empty the one node that has more.
        fail(farline(cluster).arg("restore"), "only a forced restore");
        salvage_everything(cluster, gone);
    });
}

/// The two are only paused, so the command waits for their responses, and a node joins meanwhile.
#[test]
fn a_salvage_does_not_take_a_map_that_another_change_has_opened_for_its_own() {
    let mut cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    updated_tally(&mut patient_client(&cluster), 10_000);
    let (name, members) = (cluster.name().to_owned(), map(cluster.name()).members);
    let (sleeper, gone) = members.split_first().unwrap();
    stop(sleeper.pid);
    wait_until("two machines are left", || !map(&name).makes_cuts());
    gone.iter().for_each(|member| stop(member.pid));
    signal(sleeper.pid, Signal::CONT);
    wait_until("it has taken over", || !map(&name).unsealed.is_empty());
    wait_until_missed(&cluster, 2);

    let addresses = Vec::from_iter(gone.iter().map(|member| member.address));
    let salvaged = std::thread::scope(|scope| {
        let salvage =
            scope.spawn(|| farline_admin::salvage_into(&name, &addresses, Fate::Ended, name.as_ref()));
        cluster.add_node().unwrap();
        salvage.join().unwrap()
    });
    assert!(salvaged.is_ok() && map(&name).unsealed.is_empty(), "{salvaged:?}");
    kill(&Vec::from_iter(gone.iter().map(|member| member.pid)));
}

/// The next cluster would take updates while those two served the old records.
#[test]
fn a_stop_ends_no_node_while_those_that_were_passed_over_may_still_serve() {
    let cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    updated_tally(&mut patient_client(&cluster), 100);
    let (name, members) = (cluster.name().to_owned(), map(cluster.name()).members);
    let (sleeper, gone) = members.split_first().unwrap();
    stop(sleeper.pid);
    wait_until("two machines are left", || !map(&name).makes_cuts());
    gone.iter().for_each(|member| stop(member.pid));
    signal(sleeper.pid, Signal::CONT);
    wait_until("it has taken over", || !map(&name).unsealed.is_empty());
    crate::common::fail_midway(
        farline(&cluster).arg("stop"),
        "no node was ended, since nodes that were passed over",
    );
    kill(&Vec::from_iter(gone.iter().map(|member| member.pid)));
}

/// An operator starts new nodes and then asks, so the question meets the maps that take them in.
#[test]
fn a_change_of_map_is_no_reason_to_say_that_there_is_nothing_to_salvage() {
    let mut cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    updated_tally(&mut patient_client(&cluster), 10_000);
    let (name, sleeper) = (cluster.name().to_owned(), pids(&map(cluster.name()))[0]);
    lose_the_last_two(&cluster, sleeper);
    signal(sleeper, Signal::CONT);
    wait_until("it has taken over", || !map(&name).unsealed.is_empty());
    wait_until_missed(&cluster, 2);

    std::thread::scope(|scope| {
        let growth = scope.spawn(|| {
            (0..3).for_each(|_| _ = cluster.add_node().unwrap());
            wait_until("they have joined", || map(&name).active().count() == 4);
        });
        while !growth.is_finished() {
            assert_eq!(farline_admin::shortfall(&name).unwrap().missing.len(), 2);
        }
    });
}

#[test]
fn a_salvage_joins_the_copy_of_a_lost_member_to_the_log_of_its_unfinished_replacement() {
    let mut scene = Lost::from(4, None);
    scene.settle();
    scene.submit();
    scene.settle();
    let heir = active_pids(&scene.map()).into_iter().find(|pid| !scene.partners.contains(pid)).unwrap();
    assert!(scene.map().short_shards() > 0, "the rebuild was not caught midway");
    let gone = lose_the_last_two(&scene.cluster, heir);
    (0..2).for_each(|_| _ = scene.cluster.add_node().unwrap());
    scene.throttle.set(false);
    signal(heir, Signal::CONT);
    wait_until_missed(&scene.cluster, 3);
    fail(order_to_give_up(&scene.cluster, &gone).arg("--confirm-ended"), "the missing members are");
    signal(scene.sleeper.pid, Signal::CONT);
    salvage_everything(&scene.cluster, &gone);
    assert_whole(&scene.cluster, &scene.tally, 4);
}

#[test]
fn a_shard_that_had_no_room_for_another_copy_goes_on_from_its_lost_member() {
    let plan = Plan { memory_bytes: Some(16 << 20), ..Plan::default() };
    let mut cluster = cluster_with(plan);
    // 128 shards of 192 KiB: a node has 77, and room for 85.
    let tally = updated_tally(&mut connect(&cluster), 128 * 1536);
    let sleeper = map(cluster.name()).members[4].pid;
    stop(sleeper);
    let current = || map(cluster.name());
    let mut map = current();
    wait_until("the others have copied what they can, and none of them trails", || {
        map = current();
        cause(&map, sleeper) == Some(Cause::Lost) && !map.is_rebuilding() && map.active().count() == 4
    });
    let shard = map.shard_ids().find(|&shard| map.complete_replicas(shard).count() == 2).unwrap();
    kill(&serving_pids(&map, shard));
    (0..2).for_each(|_| _ = cluster.add_node().unwrap());
    signal(sleeper, Signal::CONT);
    assert_whole(&cluster, &tally, 5);
}
