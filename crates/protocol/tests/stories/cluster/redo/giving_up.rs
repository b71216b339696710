//! When a disk gives its log up (P18, P19), whose logs count (P20), and when an empty cluster is founded (P22).

use super::coming_back::{ALL, roomy};
use super::*;
use farline_protocol::map::{Configuration, Opened};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::StateId;
use farline_protocol::model::stop::{Bequest, StopStep, Will};
use farline_protocol::wire::comeback::Order;
use farline_protocol::wire::message::Command;
use std::sync::Arc;

const OTHERS: [u16; 5] = [11, 12, 13, 14, 15];

stories! {
    P18: a_disk_that_is_read_only_after_its_node_has_joined_keeps_its_log,
    P18: a_cluster_that_has_come_of_a_checkpoint_takes_in_no_unknown_log,
    P18: files_with_no_label_go_by_their_headings,
    P18: a_recovery_leaves_out_the_nodes_with_another_clusters_logs,
    P19: logs_that_a_checkpoint_has_replaced_do_not_come_back_unasked,
    P20: after_a_stop_only_the_stopped_clusters_logs_come_back,
    P22: nodes_with_empty_disks_found_nothing_in_a_store_that_was_emptied,
}

impl Story {
    /// Cuts the power of five nodes whose disks have a table, and has five others found a cluster in this store.
    /// Returns the files of the first five.
    fn displaced(store: Configuration) -> (Story, Vec<BTreeMap<String, Vec<u8>>>) {
        let mut story = Story::with_five();
        story.cut_power_of(&ALL);
        story.rig.configuration = store;
        story.reboot(&OTHERS);
        story.await_that(5000, |story| {
            story.rig.configuration.map().is_some() && !story.rig.configuration.is_unused
        });
        story.run(1000);
        let logs = story.logs_of(&ALL);
        (story, logs)
    }

    fn logs_of(&mut self, nodes: &[u16]) -> Vec<BTreeMap<String, Vec<u8>>> {
        let log = |&node: &u16| {
            self.disks[&node].files.clone().into_iter().filter(|it| disk::is_log(&it.0)).collect()
        };
        nodes.iter().map(log).collect()
    }

    /// As `farline stop` does, once all is saved. With a checkpoint, that takes the place of the logs.
    fn stop(&mut self, has_checkpoint: bool) {
        let (attempt, origin, epoch) = (JobId(7), self.origin(), self.rig.map().epoch);
        let history = origin.cluster;
        let saved = Some(StateId { unix_milliseconds: 1, history, epoch, cut: CutNumber::END })
            .filter(|_| has_checkpoint);
        self.rig.client = farline_protocol::client::ClientEngine::new(self.rig.now_ms);
        self.rig.client.introduce(self.rig.configuration.addresses());
        for step in [StopStep::Begin, StopStep::Finish(CutNumber::END, saved)] {
            self.rig.command(Command::Stop(attempt, step));
        }
        self.run(500);
        self.cut_power_of(&Vec::from_iter(self.rig.hosts.keys().copied()));
        let (checkpoint, cluster) =
            (saved.map(|it| it.to_string()), Some(origin.cluster).filter(|_| !has_checkpoint));
        let bequest = Bequest { checkpoint, nodes: 5, shards: None, is_in_log: !has_checkpoint, cluster };
        let (is_for_restore, permitted_in) = (has_checkpoint, BTreeMap::new());
        let will = Will { attempt, origin, is_final: true, bequest, is_for_restore, permitted_in };
        self.rig.configuration = self.rig.configuration.left_by(will);
    }
}

fn a_disk_that_is_read_only_after_its_node_has_joined_keeps_its_log() {
    let (mut story, logs) = Story::displaced(Configuration::for_founding());
    let receipt = story.label(1).receipt;
    story.hung = ALL.into();
    story.reboot(&ALL);
    story.run(1000);
    assert_eq!(story.rig.map().members.len(), 5, "a disk that is a little slow is waited for");
    story.await_that(10_000, |story| story.rig.map().members.len() == 10);
    story.hung.clear();
    story.run(6000);
    assert!(story.logs_of(&ALL) == logs && story.label(1).receipt == receipt);
    assert!(story.trouble(1).is_some_and(|it| it.contains("records that this cluster lacks")));
}

fn a_cluster_that_has_come_of_a_checkpoint_takes_in_no_unknown_log() {
    let stopped = Some(Bequest {
        checkpoint: Some("name".into()),
        nodes: 5,
        shards: None,
        is_in_log: false,
        cluster: None,
    });
    let (mut story, logs) =
        Story::displaced(Configuration { stopped, is_for_restore: true, ..Configuration::for_founding() });
    story.reboot(&ALL);
    story.run(8000);
    assert!(story.rig.map().members.len() == 5 && story.logs_of(&ALL) == logs);
}

fn files_with_no_label_go_by_their_headings() {
    let (mut story, logs) = Story::displaced(Configuration::for_founding());
    story.disk(1).file(redo::LABEL).unwrap()[40] ^= 1;
    story.disk(2).files.remove(redo::LABEL);
    for _ in 0..2 {
        story.reboot(&[1, 2]);
        story.run(6000);
        assert!(story.rig.map().members.len() == 5 && story.logs_of(&ALL) == logs);
        story.cut_power_of(&[1, 2]);
    }
}

fn a_recovery_leaves_out_the_nodes_with_another_clusters_logs() {
    let (mut story, logs) = Story::displaced(Configuration::for_founding());
    let (old, label) = (story.rig.map().cluster, story.label(1));
    story.cut_power_of(&OTHERS);
    story.reboot(&[ALL, OTHERS].concat());
    story.await_that(15_000, |story| story.rig.map().cluster != old);
    story.run(8000);
    assert!(story.rig.map().members.len() == 5 && story.logs_of(&ALL) == logs);
    assert_eq!((story.label(1).seal, story.label(1).receipt), (label.seal, label.receipt));
}

fn logs_that_a_checkpoint_has_replaced_do_not_come_back_unasked() {
    let mut story = Story::with_five();
    story.stop(true);
    story.rig.configuration = Configuration::default();
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(prospect.later_checkpoint.is_some() && prospect.options == ["--force"], "{prospect:?}");

    // Nor do they keep their nodes out of a cluster that an operator founds.
    story.rig.configuration.permit_founding();
    story.await_that(8000, |story| story.rig.configuration.map().is_some_and(|it| !it.has_come_back()));
}

fn after_a_stop_only_the_stopped_clusters_logs_come_back() {
    let (mut story, logs) = Story::displaced(Configuration::for_founding());
    let stopped = story.rig.map().cluster;
    story.stop(false);
    story.reboot(&ALL);
    assert!(story.await_operator().recovery_loses.is_none_or(|it| it == "every table"));
    story.reboot(&OTHERS);
    story.await_that(15_000, |story| story.rig.configuration.map().is_some());
    story.run(5000);
    assert!(story.label(11).receipt.unwrap().descends_from(stopped) && story.logs_of(&ALL) == logs);
}

#[test]
fn a_machine_that_has_missed_a_cluster_is_no_obstacle_after_its_stop() {
    let mut story = Story::on(Rig::with_many_shards_and(
        5,
        Settings { redo: Some(roomy()), founders: 4, ..small_steps() },
    ));
    story.await_all_durable();
    story.hung = vec![5];
    story.stop(true);
    story.hung.clear();
    story.reboot(&ALL[..4]);
    story.await_that(5000, |story| {
        story.rig.configuration.map().is_some() && !story.rig.configuration.is_unused
    });
    story.run(2000);
    let stopped = story.rig.map().cluster;
    story.stop(false);
    story.reboot(&ALL);
    story.await_that(15_000, |story| story.rig.configuration.map().is_some());
    story.run(2000);
    assert!(ALL.iter().all(|&node| story.label(node).receipt.unwrap().descends_from(stopped)));
}

fn nodes_with_empty_disks_found_nothing_in_a_store_that_was_emptied() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    story.rig.configuration = Configuration::default();
    story.reboot(&OTHERS);
    let prospect = story.await_operator();
    assert!(prospect.is_vacant && prospect.recovery_loses.is_none(), "{prospect:?}");
    story.reboot(&ALL);
    story.await_comeback();
}

#[test]
fn once_an_operator_has_chosen_between_two_clusters_the_disks_of_the_other_join() {
    let (mut story, _) = Story::displaced(Configuration::for_founding());
    let [loser, kept] =
        [&story.rig.maps[0].1, story.rig.map()].map(|it| Arc::new(Opened::first(Arc::clone(it))));
    let disputed = Configuration { displaced: vec![loser], ..story.rig.configuration.clone() };
    story.rig.configuration = disputed.keeping(story.rig.configuration.opened.as_ref().unwrap(), 7);
    story.reboot(&ALL);
    story.await_that(8000, |story| {
        ALL.iter().all(|&it| story.label(it).receipt.unwrap().origin == kept.map.cluster)
    });
}

#[test]
fn no_log_is_given_up_for_a_restore_that_the_new_map_has_no_room_for() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    story.reboot(&[1, 2, 3, 4]);
    story.await_operator();
    let (logs, receipt) = (story.logs_of(&ALL), story.label(1).receipt);
    let restore = |bytes| Order { is_empty: true, shards_for_restore: Some((64, bytes)), ..Order::default() };
    // Each of the four has room for 47 of the 192 replicas, and then for 52.
    story.order(&[], restore((1 << 30) / 47));
    story.await_operator();
    assert!(story.logs_of(&ALL) == logs && story.label(1).receipt == receipt);
    story.order(&[], restore((1 << 30) / 52));
    story.await_comeback();
    let map = Arc::clone(story.rig.map());
    let replicas = |member| map.shards.iter().filter(|it| it.replicas().any(|it| it == member)).count();
    assert!(map.indexes().all(|member| replicas(member) <= 52));
}

#[test]
fn a_machine_that_has_been_away_for_many_lives_joins_again() {
    let mut story = Story::with_five();
    story.cut_power_of(&[5]);
    story.await_that(10_000, |story| story.rig.map().members.len() == 4);
    for _ in 0..34 {
        story.update(1);
        story.await_all_durable();
        story.run(1000);
        story.cut_power_of(&ALL[..4]);
        story.reboot(&ALL[..4]);
        story.await_comeback();
    }
    story.reboot(&[5]);
    story.await_that(8000, |story| story.rig.map().members.len() == 5);
    story.await_that(8000, |story| story.label(5).receipt == story.label(1).receipt);
    assert_eq!(story.trouble(5), None);
}

#[test]
fn a_permit_works_once() {
    let (story, _) = Story::displaced(Configuration::for_founding());
    assert!(!story.rig.configuration.may_found);
}

#[test]
fn a_disk_with_more_than_an_operator_has_settled_for_stays_out() {
    let mut story = Story::with_five();
    let old = story.disks.clone();
    story.update(5);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.disks.extend([1, 2, 3].map(|node| (node, old[&node].after_power_cut())));
    let logs = story.logs_of(&[4, 5]);
    story.reboot(&[1, 2, 3]);
    story.await_operator();
    story.order(&[4, 5], Order::default());
    story.await_comeback();
    story.reboot(&[4, 5]);
    story.run(8000);
    assert!(story.rig.map().members.len() == 3 && story.logs_of(&[4, 5]) == logs);
}
