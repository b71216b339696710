//! A live node is dropped, and the two that share its shards die before those are rebuilt. Nothing is lost.

use std::collections::BTreeSet;
use std::path::Path;

use farline::Client;
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::{Map, Member};
use farline_protocol::model::ids::ShardId;
use rustix::process::Signal;

use crate::common::{FARLINE, cluster_with, connect, fail, map, signal, stop, succeed, wait_until};
use crate::rig::{farline, kill, pids, share_processors, wait_until_whole};
use crate::tally::{LARGE, Tally, patient_client};
use crate::throttle::Throttle;

const UPDATES: u64 = 4096;

/// A cluster whose sequencer has been paused in the midst of updates, and dropped. It rebuilds slowly.
struct Dropped {
    cluster: LocalCluster,
    throttle: Throttle,
    client: Client,
    tally: Tally,
    sleeper: Member,
    rounds: u64,
}

impl Dropped {
    fn from(nodes: usize, memory_bytes: Option<u64>) -> Dropped {
        let (plan, throttle) = (Plan { nodes, memory_bytes, ..Plan::default() }, Throttle::default());
        let mut cluster = LocalCluster::without_nodes(Path::new(FARLINE), plan).unwrap();
        (0..nodes).for_each(|_| _ = cluster.add_node_at(throttle.site()).unwrap());
        cluster.wait_until_serving().unwrap();
        let mut client = patient_client(&cluster);
        let tally = Tally::create(&mut client, LARGE);
        let first = map(cluster.name());
        let (sleeper, pid) = (first.members[first.sequencer().index()].clone(), pids(&first)[0]);
        let mut scene = Dropped { cluster, throttle, client, tally, sleeper, rounds: 0 };
        scene.throttle.set(true);
        scene.submit();
        stop(pid);
        wait_until("it has been dropped", || !pids(&scene.map()).contains(&pid));
        scene
    }

    fn map(&self) -> Map {
        map(self.cluster.name())
    }

    fn submit(&mut self) {
        let numbers = self.rounds * UPDATES..(self.rounds + 1) * UPDATES;
        numbers.for_each(|number| self.tally.submit(&mut self.client, number));
        self.client.poll(std::time::Duration::from_millis(1));
        self.rounds += 1;
    }

    fn settle(&mut self) {
        assert_eq!(self.tally.settle(&mut self.client, UPDATES as usize), 0);
    }

    /// With updates under way, it kills the complete replicas of shard 0, and so the new sequencer.
    fn kill_the_other_two(&mut self) {
        self.submit();
        let map = self.map();
        let whole = map.complete_replicas(ShardId(0)).map(|member| map.members[member.index()].pid);
        let whole: Vec<_> = whole.collect();
        assert_eq!(whole.len(), 2, "the rebuild was not caught midway");
        kill(&whole);
        self.throttle.set(false);
    }

    #[track_caller]
    fn check_with(&mut self, members: usize) {
        self.settle();
        assert_eq!(self.tally.check(&mut self.client), BTreeSet::new());
        wait_until_whole(self.cluster.name(), members);
        assert_eq!(self.client.verify(|_| {}).unwrap().differences, []);
    }
}

#[test]
fn the_cluster_waits_for_a_dropped_node_and_then_goes_on_from_its_copies() {
    let (_turn, mut scene) = (share_processors(), Dropped::from(5, None));
    scene.settle();
    scene.kill_the_other_two();
    wait_until("the others miss them", || farline_admin::shortfall(scene.cluster.name()).is_ok());
    let preview = succeed(farline(&scene.cluster).arg("salvage"));
    assert!(preview.contains(&format!("left out earlier: {}", scene.sleeper.address)), "{preview}");
    fail(farline(&scene.cluster).arg("restore"), "could still recover");
    fail(farline(&scene.cluster).arg("rescue"), "nothing to rescue");

    signal(scene.sleeper.pid, Signal::CONT);
    scene.check_with(3);
}

#[test]
fn a_node_that_has_been_taken_back_inherits_from_itself() {
    // The table takes 128 MiB, so there is no room for a second copy.
    let (_turn, mut scene) = (share_processors(), Dropped::from(3, Some(140 << 20)));
    signal(scene.sleeper.pid, Signal::CONT);
    scene.settle();
    scene.kill_the_other_two();
    (0..2).for_each(|_| _ = scene.cluster.add_node().unwrap());
    scene.check_with(3);
}

/// Has one of three members dropped, by pausing it. Then it kills the others, and starts nodes in their place.
fn lose_the_last_two(cluster: &mut LocalCluster, sleeper: u32) {
    stop(sleeper);
    wait_until("it has been dropped", || map(cluster.name()).members.len() == 2);
    kill(&pids(&map(cluster.name())));
    (0..2).for_each(|_| _ = cluster.add_node().unwrap());
}

#[track_caller]
fn rescue_and_restore(cluster: &LocalCluster, tally: Tally) {
    succeed(farline(cluster).arg("rescue"));
    succeed(farline(cluster).args(["restore", "--force"]));
    let mut client = connect(cluster);
    let table = client.open_table("tally").unwrap();
    let (label, total) = (table.field("label").unwrap(), table.field("total").unwrap());
    assert_eq!(Tally { table, label, total, ..tally }.check(&mut client), BTreeSet::new());
}

fn updated_tally(cluster: &LocalCluster, records: u64) -> Tally {
    let mut client = connect(cluster);
    let mut tally = Tally::create(&mut client, records);
    client.checkpoint(|_| {}).unwrap();
    (0..UPDATES).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, UPDATES as usize), 0);
    tally
}

#[test]
fn when_the_last_two_members_die_a_rescue_saves_every_acknowledged_update() {
    let (_turn, mut cluster) = (share_processors(), cluster_with(Plan { nodes: 3, ..Plan::default() }));
    let tally = updated_tally(&cluster, 10_000);
    fail(farline(&cluster).arg("rescue"), "nothing to rescue");
    let sleeper = map(cluster.name()).members[0].clone();
    lose_the_last_two(&mut cluster, sleeper.pid);
    fail(farline(&cluster).arg("rescue"), "these others may");
    signal(sleeper.pid, Signal::CONT);
    // That would go back to the first checkpoint, and empty the one node that has more.
    fail(farline(&cluster).arg("restore"), "farline rescue");
    rescue_and_restore(&cluster, tally);
}

#[test]
fn a_rescue_merges_the_copies_of_a_dropped_node_and_of_its_unfinished_replacement() {
    let (_turn, mut scene) = (share_processors(), Dropped::from(4, None));
    scene.settle();
    scene.submit();
    scene.settle();
    let map = scene.map();
    let heir = map.members[map.placement(ShardId(0)).followers[0].member.index()].clone();
    lose_the_last_two(&mut scene.cluster, heir.pid);
    scene.throttle.set(false);
    signal(heir.pid, Signal::CONT);
    fail(farline(&scene.cluster).arg("rescue"), "these others may");
    signal(scene.sleeper.pid, Signal::CONT);
    rescue_and_restore(&scene.cluster, scene.tally);
}

#[test]
fn a_rescue_saves_a_shard_that_had_no_room_for_an_heir() {
    let plan = Plan { memory_bytes: Some(16 << 20), ..Plan::default() };
    let (_turn, mut cluster) = (share_processors(), cluster_with(plan));
    // 128 shards of 192 KiB: a node has 77, and room for 85.
    let tally = updated_tally(&cluster, 128 * 1536);
    let sleeper = map(cluster.name()).members[4].clone();
    stop(sleeper.pid);
    wait_until("the others have copied what they can", || {
        let map = map(cluster.name());
        map.members.len() == 4 && !map.is_rebuilding()
    });
    let map = map(cluster.name());
    let shard = map.shard_ids().find(|&shard| map.placement(shard).serving().len() == 2).unwrap();
    kill(
        &map.placement(shard)
            .serving()
            .iter()
            .map(|member| map.members[member.index()].pid)
            .collect::<Vec<_>>(),
    );
    (0..2).for_each(|_| _ = cluster.add_node().unwrap());
    signal(sleeper.pid, Signal::CONT);
    rescue_and_restore(&cluster, tally);
}

#[test]
fn a_rescue_in_the_midst_of_a_restore_does_not_hide_the_good_checkpoint() {
    let (_turn, mut cluster) = (share_processors(), cluster_with(Plan { nodes: 3, ..Plan::default() }));
    let (tally, mut client) = (updated_tally(&cluster, 1000), connect(&cluster));
    client.drop_table(&tally.table).unwrap();
    client.create_table("unfinished-restore-1-0", tally.table.schema(), 1000).unwrap();
    let sleeper = map(cluster.name()).members[0].clone();
    lose_the_last_two(&mut cluster, sleeper.pid);
    signal(sleeper.pid, Signal::CONT);
    fail(farline(&cluster).arg("rescue"), "unfinished restore");
}
