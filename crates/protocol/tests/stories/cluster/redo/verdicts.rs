//! What an operator is told where disks are away, have failed, or are from another time. No absence proves anything.

use super::coming_back::{ALL, roomy};
use super::*;
use farline_protocol::map::Configuration;
use farline_protocol::redo::Label;
use farline_protocol::wire::comeback::{Order, Step};

stories! {
    P10: it_does_not_go_back_by_itself_without_a_disk_though_every_member_has_ended,
    P14: a_disk_from_before_its_node_was_replaced_does_not_speak_for_the_replacement,
}

fn address(node: u16) -> std::net::SocketAddr {
    crate::member(node).address
}

fn three() -> Story {
    let mut story = Story::new(3, roomy());
    story.await_all_durable();
    story
}

fn it_does_not_go_back_by_itself_without_a_disk_though_every_member_has_ended() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    let unmounted = [1, 2].map(|node| (node, story.disks.remove(&node).unwrap()));
    ALL.into_iter().for_each(|node| story.rig.start(node));
    assert_eq!(story.await_operator().missing, [1, 2].map(address));
    story.cut_power_of(&[1, 2]);
    story.disks.extend(unmounted);
    [1, 2].into_iter().for_each(|node| story.rig.start(node));
    story.await_comeback();
}

#[test]
fn disks_that_are_not_mounted_do_not_show_that_the_cluster_has_kept_no_logs() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    let unmounted = std::mem::take(&mut story.disks);
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(!prospect.is_without_logs && prospect.is_last_resort, "{prospect:?}");
    assert!(prospect.reason.contains("mount their disks") && prospect.missing.len() == 5, "{prospect:?}");
    story.cut_power_of(&ALL);
    story.disks = unmounted;
    story.reboot(&ALL);
    story.await_comeback();
}

#[test]
fn nor_do_disks_that_cannot_be_written_and_each_is_named() {
    for (failed, is_last_resort) in [(&ALL[..], true), (&[2], false)] {
        let mut story = Story::with_five();
        story.cut_power_of(&ALL);
        failed.iter().for_each(|&node| story.disk(node).is_read_only = true);
        story.reboot(&ALL);
        let prospect = story.await_operator();
        assert!(!prospect.is_without_logs && prospect.is_last_resort == is_last_resort, "{prospect:?}");
        assert!(prospect.reason.contains(&format!("the disk at {} has failed", address(2))), "{prospect:?}");
        failed.iter().for_each(|&node| story.disk(node).is_read_only = false);
        story.await_comeback();
    }
}

fn a_disk_from_before_its_node_was_replaced_does_not_speak_for_the_replacement() {
    let mut story = three();
    story.cut_power_of(&[1]);
    story.reboot(&[4]);
    story.await_that(10_000, |story| story.rig.map().members.iter().all(|it| it.address != address(1)));
    let durable = story.update(1);
    story.await_all_durable();
    story.run(1000);
    story.cut_power_of(&[2, 3, 4]);
    story.disks.retain(|node, _| ![2, 3].contains(node));
    story.reboot(&[1, 2, 3]);
    let prospect = story.await_operator();
    assert!(prospect.recovery_loses.is_some_and(|it| it.contains("even some that `sync` has confirmed")));
    assert!(story.refusal_of(&[2, 3]).contains(&address(4).to_string()));
    story.run(3000);
    story.reboot(&[4]);
    story.await_operator();
    story.order(&[2, 3], Order::default());
    assert!(story.await_comeback() >= durable);
}

#[test]
fn the_log_of_a_disk_that_has_missed_a_recovery_still_comes_back_if_it_is_the_last() {
    let mut story = three();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&[1, 2, 3]);
    story.disk(3).is_read_only = true;
    story.reboot(&[1, 2, 3]);
    story.await_operator();
    story.order(&[], Order::default());
    let old = story.rig.map().cluster;
    story.await_that(15_000, |story| story.rig.map().cluster != old);
    story.run(2000);
    story.cut_power_of(&[1, 2, 3]);
    story.disks.retain(|&node, _| node == 3);
    story.disk(3).is_read_only = false;
    story.reboot(&[1, 2, 3]);
    let prospect = story.await_operator();
    assert!(!prospect.is_last_resort && prospect.options.len() == 1, "{prospect:?}");
    story.order(&[1, 2, 3], Order::default());
    assert!(story.await_comeback() >= durable);
}

/// The disks' receipts still name a cut of the cluster before, which the store has released.
#[test]
fn a_stop_before_anything_is_durable_anew_leaves_no_vacancy() {
    let mut story = Story::with_five();
    story.cut_power_and_await_map();
    story.cut_power_of(&ALL);
    story.rig.configuration = story.rig.configuration.without_nodes();
    story.disks.retain(|node, _| ![1, 2].contains(node));
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(
        !prospect.is_vacant && !prospect.is_last_resort && prospect.recovery_loses.is_some(),
        "{prospect:?}"
    );
}

/// The one shard is on nodes 1, 2 and 3.
#[test]
fn an_order_that_does_without_three_disks_is_a_last_resort() {
    let mut story = Story::new(5, roomy());
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.disks.retain(|&node, _| node <= 2);
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(prospect.is_last_resort && prospect.options.len() == 1, "{prospect:?}");
}

#[test]
fn a_cluster_whose_logs_have_gone_since_its_stop_can_begin_empty() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    story.rig.configuration = story.rig.configuration.without_nodes();
    story.disks.clear();
    story.reboot(&ALL);
    assert!(story.await_operator().is_last_resort);
    story.order(&[], Order { is_empty: true, ..Order::default() });
    story.await_that(8000, |story| story.rig.configuration.map().is_some());
}

#[test]
fn a_log_that_has_been_passed_over_is_a_last_resort_unless_most_disks_bear_it_out() {
    let mut story = three();
    story.cut_power_of(&[1, 2, 3]);
    Label::pass_over(story.disk(3)).unwrap();
    let others = [1, 2].map(|node| (node, story.disks.remove(&node).unwrap()));
    story.reboot(&[1, 2, 3]);
    let prospect = story.await_operator();
    assert!(prospect.is_last_resort && prospect.options.contains(&"--force".into()), "{prospect:?}");
    story.cut_power_of(&[1, 2]);
    story.disks.extend(others);
    story.reboot(&[1, 2]);
    story.await_comeback();
}

#[test]
fn a_recovery_that_loses_a_third_disk_still_leaves_what_the_survivors_had() {
    let mut story = Story::with_five();
    story.cut_power_of(&[1, 2, 3]);
    story.reboot(&[3]);
    assert!(story.await_operator().salvage_loses.is_some());
    story.hold_at(|step| matches!(step, Step::Receive(..)));
    story.order(&[1, 2], Order::default());
    story.await_that(8000, |story| story.rig.is_holding());
    story.cut_power_of(&[3]);
    story.reboot(&[6]);
    let prospect = story.await_operator();
    assert!(prospect.is_last_resort && prospect.options[1..] == ["--partial"], "{prospect:?}");
    assert!(prospect.recovery_loses.is_some_and(|it| it.starts_with("the records of ")));
    story.rig.release();
    story.order(&[1, 2, 3], Order { is_forced: true, ..Order::default() });
    assert!(story.await_operator().reason.contains("do not have every shard"));

    let lost = only_on_the_first_three(&story);
    assert!(!lost.is_empty());
    story.order(&[1, 2, 3], Order { is_partial: true, ..Order::default() });
    assert_comes_back_without(&mut story, &lost);
    let line = Vec::from_iter(story.label(4).receipt.unwrap().line().map(|(origin, _)| origin.cluster));
    assert!(line.windows(2).any(|pair| pair[0] == pair[1]), "P15: it shows a salvage");
    story.await_all_durable();
    story.cut_power_of(&[4, 5, 6]);
    story.reboot(&[4, 5, 6]);
    assert_comes_back_without(&mut story, &lost);
}

#[test]
fn a_part_of_the_durable_state_can_be_kept_though_an_old_state_is_whole() {
    let mut story = Story::with_five();
    let old = story.disks.clone();
    story.update(7);
    story.await_all_durable();
    let lost = only_on_the_first_three(&story);
    story.cut_power_of(&ALL);
    story.disks.extend([1, 2, 3].map(|node| (node, old[&node].after_power_cut())));
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(prospect.options == ["--force"] && prospect.reason.contains("--partial"), "{prospect:?}");
    story.order(&[], Order { is_partial: true, ..Order::default() });
    assert_comes_back_without(&mut story, &lost);
}

fn only_on_the_first_three(story: &Story) -> Vec<u64> {
    let map = story.rig.map();
    let is_so = |id: &u64| {
        let holders = &map.placement(story.table.place(*id).shard()).holders;
        holders.iter().all(|it| map.members[it.index()].address < crate::member(4).address)
    };
    Vec::from_iter((0..RECORDS).filter(is_so))
}

#[track_caller]
fn assert_comes_back_without(story: &mut Story, lost: &[u64]) {
    story.await_new_cluster();
    for id in 0..RECORDS {
        let (read, added) =
            (story.rig.read_at(story.table, id..id + 1, None), &story.additions[&(story.table.table, id)]);
        assert_eq!(read.ok(), (!lost.contains(&id)).then(|| vec![added.len() as u64]), "record {id}");
    }
    story.await_that(8000, |story| !story.is_mending());
    story.add(story.table, (0..RECORDS).filter(|id| !lost.contains(id)));
}

#[test]
fn no_shard_is_given_up_while_a_disk_that_may_have_it_is_only_away() {
    let mut story =
        Story::on(Rig::with_many_shards_and(7, Settings { redo: Some(roomy()), ..small_steps() }));
    story.rig.run_until_calm();
    story.await_all_durable();
    let map = story.rig.map().clone();
    let has_first_shard = |&node: &u16| {
        map.shards[0].replicas().any(|it| map.members[it.index()].address == crate::member(node).address)
    };
    let (away, others): (Vec<_>, Vec<_>) = (1..=7).partition(has_first_shard);
    story.cut_power_of(&Vec::from_iter(1..=7));
    story.reboot(&others);
    story.await_operator();
    story.order(&away[1..], Order { is_partial: true, ..Order::default() });
    story.await_operator();
    story.reboot(&away);
    story.await_comeback();
}

/// The abandoned line has been through more recoveries, and so has the higher numbers.
#[test]
fn a_disk_of_an_abandoned_line_hides_no_log() {
    let mut story = three();
    let go_on = |story: &mut Story, nodes: &[u16], without: &[u16]| {
        story.cut_power_of(&Vec::from_iter(story.rig.hosts.keys().copied()));
        story.reboot(nodes);
        if !without.is_empty() {
            story.await_operator();
            story.order(without, Order::default());
        }
        story.await_comeback();
        story.await_all_durable();
    };
    go_on(&mut story, &[1, 2, 4], &[3]);
    go_on(&mut story, &[1, 2, 4], &[]);
    story.cut_power_of(&[1, 2, 4]);
    story.rig.configuration = Configuration::default();
    go_on(&mut story, &[3, 5, 6], &[1, 2]);
    let abandoned = story.label(1).receipt;
    go_on(&mut story, &[1, 3, 5, 6], &[]);
    assert_eq!((story.rig.map().members.len(), story.label(1).receipt), (3, abandoned));
}
