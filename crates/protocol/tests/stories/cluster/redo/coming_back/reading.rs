//! No timer begins a recovery's reading of a disk again.

use super::*;
use std::time::Duration;

#[test]
fn a_disk_is_read_to_its_end_though_each_step_takes_seconds() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    let old = story.rig.map().cluster;
    story.reboot(&ALL);
    story.await_that(15_000, |story| {
        // The next step after a slow one comes before the node can ask again.
        let late = story.rig.now() + Duration::from_secs(4);
        for (node, writer) in &mut story.writers {
            writer.step(late, story.disks.get_mut(node).unwrap());
        }
        story.rig.configuration.map().is_some_and(|it| it.cluster != old)
    });
}

#[test]
fn only_a_bad_sector_is_tried_again_until_it_can_be_read() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    let name = story.disk(2).log_files().pop().unwrap();
    let last = story.disk(2).files[&name].len() as u64 - 1;
    story.disk(2).bad_byte = Some((name, last));
    story.reboot(&[2, 3, 5]);
    story.await_operator();
    let read_in_five_seconds = |story: &mut Story| {
        story.disk(2).read_bytes = 0;
        story.run(5000);
        story.disk(2).read_bytes as f64 / story.disk(2).log_bytes() as f64
    };
    assert!(read_in_five_seconds(&mut story) < 1.0);
    story.disk(2).bad_byte = None;
    assert!((1.0..2.0).contains(&read_in_five_seconds(&mut story)));
}
