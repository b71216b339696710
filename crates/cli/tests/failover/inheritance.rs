//! A live node is dropped, and the two that share its shards die before those are rebuilt. Nothing is lost.

use std::collections::BTreeSet;
use std::path::Path;

use farline::Client;
use farline_node::local::{LocalCluster, Plan};
use farline_protocol::ids::ShardId;
use farline_protocol::map::Map;
use rustix::process::Signal;

use crate::common::{FARLINE, PATIENCE, cluster_with, connect, fail, map, signal, stop, succeed, wait_until};
use crate::rig::{farline, kill, pids, share_processors, wait_until_whole};
use crate::tally::{LARGE, Tally};
use crate::throttle::Throttle;

const UPDATES: u64 = 4096;

/// A cluster whose sequencer has been paused in the midst of updates, and dropped. It rebuilds slowly.
struct Dropped {
    cluster: LocalCluster,
    throttle: Throttle,
    client: Client,
    tally: Tally,
    sleeper: u32,
    rounds: u64,
}

impl Dropped {
    fn from(nodes: usize) -> Dropped {
        let (plan, throttle) = (Plan { nodes, ..Plan::default() }, Throttle::default());
        let mut cluster = LocalCluster::without_nodes(Path::new(FARLINE), plan).unwrap();
        (0..nodes).for_each(|_| _ = cluster.add_node_at(throttle.site()).unwrap());
        cluster.wait_until_serving().unwrap();
        let mut client = connect(&cluster);
        client.set_timeout(PATIENCE);
        let tally = Tally::create(&mut client, LARGE);
        let sleeper = pids(&map(cluster.name()))[0];
        let mut scene = Dropped { cluster, throttle, client, tally, sleeper, rounds: 0 };
        scene.throttle.set(true);
        scene.submit();
        stop(sleeper);
        wait_until("it has been dropped", || !pids(&scene.map()).contains(&sleeper));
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

    /// With updates under way, it kills the whole replicas of shard 0, and so the new sequencer.
    fn kill_the_other_two(&mut self) {
        self.submit();
        let map = self.map();
        let whole = map.whole_replicas(ShardId(0)).iter().map(|member| map.members[member.index()].pid);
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
        assert_eq!(self.map().lineage.partings, []);
    }
}

#[test]
fn the_cluster_waits_for_a_dropped_node_and_then_goes_on_from_its_copies() {
    let (_turn, mut scene) = (share_processors(), Dropped::from(5));
    scene.settle();
    let address = scene.map().lineage.partings[0].holders[0].address;
    scene.kill_the_other_two();
    wait_until("the others miss them", || Client::shortfall(scene.cluster.name()).is_ok());
    let preview = succeed(farline(&scene.cluster).arg("salvage"));
    assert!(preview.contains(&format!("left out earlier: {address}")), "{preview}");
    fail(farline(&scene.cluster).arg("restore"), "could still recover");
    fail(farline(&scene.cluster).arg("rescue"), "nothing to rescue");

    signal(scene.sleeper, Signal::CONT);
    scene.check_with(3);
}

#[test]
fn a_node_that_has_been_taken_back_inherits_from_itself() {
    let (_turn, mut scene) = (share_processors(), Dropped::from(3));
    signal(scene.sleeper, Signal::CONT);
    scene.settle();
    scene.kill_the_other_two();
    (0..2).for_each(|_| _ = scene.cluster.add_node().unwrap());
    scene.check_with(3);
}

#[test]
fn when_the_last_two_members_die_a_rescue_saves_every_acknowledged_update() {
    let (_turn, mut cluster) = (share_processors(), cluster_with(Plan { nodes: 3, ..Plan::default() }));
    let mut client = connect(&cluster);
    let mut tally = Tally::create(&mut client, 10_000);
    client.checkpoint(|_| {}).unwrap();
    (0..UPDATES).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, UPDATES as usize), 0);
    fail(farline(&cluster).arg("rescue"), "nothing to rescue");

    let pids = pids(&map(cluster.name()));
    stop(pids[0]);
    wait_until("it has been dropped", || map(cluster.name()).members.len() == 2);
    kill(&pids[1..]);
    fail(farline(&cluster).arg("rescue"), "these others may");
    signal(pids[0], Signal::CONT);
    (0..2).for_each(|_| _ = cluster.add_node().unwrap());
    // That would go back to the first checkpoint, and empty the one node that has more.
    fail(farline(&cluster).arg("restore"), "farline rescue");

    succeed(farline(&cluster).arg("rescue"));
    succeed(farline(&cluster).args(["restore", "--force"]));
    let mut client = connect(&cluster);
    let table = client.open_table("tally").unwrap();
    let (label, total) = (table.field("label").unwrap(), table.field("total").unwrap());
    assert_eq!(Tally { table, label, total, ..tally }.check(&mut client), BTreeSet::new());
}
