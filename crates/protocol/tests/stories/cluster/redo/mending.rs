//! The time just after a cluster has come back: changes wait until they are safe (P21), and the logs keep to their room (P8).

use super::coming_back::{ALL, roomy};
use super::*;
use farline_protocol::wire::message::Request;
use std::time::Duration;

stories! {
    P21: changes_wait_until_the_new_history_is_on_the_disks,
    P21: and_until_every_shard_is_in_three_memories,
}

impl Story {
    pub fn cut_power_and_await_map(&mut self) {
        let old = self.rig.map().cluster;
        self.cut_power_of(&ALL);
        self.reboot(&ALL);
        self.await_that(15_000, |story| story.rig.map().cluster != old);
    }
}

fn changes_wait_until_the_new_history_is_on_the_disks() {
    let mut story = Story::with_five();
    story.cut_power_and_await_map();
    story.hung = vec![4];
    story.run(3000);
    assert!(story.is_mending());
    story.hung.clear();
    story.await_that(2000, |story| !story.is_mending());
    assert!(story.durable() >= story.rig.map().history.first_cut());
}

fn and_until_every_shard_is_in_three_memories() {
    let mut story = Story::with_five();
    story.hung = vec![4, 5];
    story.update(10);
    story.run(300);
    story.hung.clear();
    story.rig.hold(|message| matches!(message.request(), Some(Request::Log(_))));
    story.cut_power_and_await_map();
    story.run(1500);
    assert!(story.rig.map().short_shards() > 0 && story.is_mending());
    story.rig.release();
    story.await_that(8000, |story| !story.is_mending());
    assert_eq!(story.rig.map().short_shards(), 0);
}

#[test]
fn a_copy_that_has_no_room_keeps_no_change_waiting() {
    let mut story = Story::new(3, roomy());
    story.await_all_durable();
    let (old, network) = (story.rig.map().cluster, story.rig.now_ms);
    story.cut_power_of(&[1, 2, 3]);
    story.reboot(&[1, 2]);
    story.rig.start_as(3, |member| (member.network, member.memory_bytes) = (network, 0));
    story.await_that(15_000, |story| story.rig.map().cluster != old);
    story.await_that(3000, |story| !story.is_mending());
    assert!(story.rig.map().short_shards() > 0);
}

/// The one shard is on nodes 1, 2 and 3.
#[test]
fn a_bad_disk_keeps_no_change_waiting_and_fills_no_other() {
    let sizes =
        Sizes { renewal_bytes_min: 2000, floor_lag: Duration::from_secs(1), file_bytes: 2000, ..roomy() };
    let mut story = Story::new(5, sizes);
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.disk(3).is_full = true;
    story.reboot(&ALL);
    story.await_comeback();
    let mut most_bytes = [0; 6];
    for most in &mut most_bytes {
        for _ in 0..40 {
            story.update(5);
            story.run(50);
            *most = story.disk(1).log_bytes().max(*most);
        }
    }
    assert!(most_bytes[5] < most_bytes[3] * 11 / 10, "{most_bytes:?}");

    // What was durable is still on the first disk alone.
    let (origin, _) = story.label(1).receipt.unwrap().line().next().unwrap();
    let reaches = redo::survey(&mut story.disk(1).after_power_cut()).unwrap().reaches(origin);
    assert!(reaches.iter().any(|it| it.shard == SHARD && it.has(durable)), "{reaches:?}");
    story.disk(3).is_full = false;
    story.await_all_durable();
}
