//! What a stage finds of its queues and parcels when it is done again.

use farline::{Client, Error, Field};
use farline_group::Group;
use farline_transport::Disorder;

use super::{addition, common, counters, counts, drop_guard, join_alone, table_names};

/// Takes up to `most` tasks, each of which adds to its own record.
fn sweep(group: &mut Group, client: &mut Client, field: Field<u64>, count: u64, most: u64) {
    for _ in 0..most {
        let Some(task) = group.claim(client, "q", count).unwrap() else { return };
        group.finish(client, "q", task, &addition(task, field)).unwrap();
    }
}

fn keep(group: &mut Group, client: &mut Client, byte: u8) {
    group.exchange(client, [(0, [byte])], Some("x"), |_, _| Ok(())).unwrap();
}

fn kept(group: &mut Group, client: &mut Client) -> u8 {
    group.kept(client, "x", 0).unwrap().read(client).unwrap().unwrap().next().unwrap().bytes[0]
}

#[test]
fn parcels_that_a_stage_forgets_unread_stay_until_its_commit() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let group = &mut join_alone(client);
    keep(group, client, 1);
    group.commit(client, 1, &[]).unwrap();
    group.forget(client, "x").unwrap();
    keep(group, client, 2);
    group.join(client).unwrap();
    assert_eq!(kept(group, client), 1);
    group.forget(client, "x").and_then(|()| group.commit(client, 2, &[])).unwrap();
    assert_eq!(table_names(client, "group/kept/"), [""; 0]);
}

#[test]
fn a_commit_at_the_top_ends_no_stage_when_it_is_made_again() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let ((table, field), group) = (counters(client, "counts", 2), &mut join_alone(client));
    keep(group, client, 1);
    for (time, last) in [(1, 1), (2, 2), (3, 2)] {
        let first = group.join(client).unwrap().unwrap().stage.max(1);
        kept(group, client);
        for stage in first..=last {
            match stage {
                1 => group.commit(client, stage, &[time]).unwrap(),
                _ => group.commit_with_next_call(stage, &[]).unwrap(),
            }
            sweep(group, client, field, 2, 3);
            group.forget(client, "q").unwrap();
        }
        assert_eq!(counts(client, &table), [last; 2]);
    }
    group.close(client).unwrap();
}

#[test]
fn a_queue_that_the_second_try_only_forgets_ends_with_its_stage() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let ((table, field), group) = (counters(client, "counts", 2), &mut join_alone(client));
    sweep(group, client, field, 2, 3);
    group.join(client).unwrap();
    group.forget(client, "q").and_then(|()| group.commit(client, 0, b"next")).unwrap();
    sweep(group, client, field, 2, 3);
    assert_eq!(counts(client, &table), [2; 2]);
}

#[test]
fn a_forgotten_queue_that_has_gained_tasks_does_each_once() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let ((table, field), group) = (counters(client, "counts", 6), &mut join_alone(client));
    for count in [2, 5, 5, 6] {
        group.join(client).unwrap();
        sweep(group, client, field, count, 9);
        group.forget(client, "q").unwrap();
    }
    group.close(client).unwrap();
    assert_eq!(counts(client, &table), [1; 6]);
}

/// The first pass shows a `forget` behind a commit. The second takes two stages, so no join may make up for one.
#[test]
fn a_queue_may_last_longer_than_the_one_before_it() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    for (most, tries_to_claim) in [(2, true), (3, true), (2, false)] {
        let ((table, field), group) = (counters(client, "counts", 2), &mut join_alone(client));
        sweep(group, client, field, 2, 3);
        group.commit(client, 1, &[]).and_then(|()| group.forget(client, "q")).unwrap();
        sweep(group, client, field, 2, most);
        group.commit(client, 2, &[]).unwrap();
        drop_guard(client);
        assert!(!tries_to_claim || matches!(group.claim(client, "q", 2), Err(Error::GroupChanged { .. })));
        group.join(client).unwrap();
        sweep(group, client, field, 2, 3);
        group.commit(client, 3, &[]).and_then(|()| group.forget(client, "q")).unwrap();
        group.close(client).unwrap();
        assert_eq!(counts(client, &table), [2; 2]);
        Group::remove(client, "group").and_then(|()| client.drop_table(&table)).unwrap();
    }
}

#[test]
fn parcels_stay_forgotten_when_those_that_replaced_them_are() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let group = &mut join_alone(client);
    keep(group, client, 1);
    group.commit(client, 1, &[]).and_then(|()| group.forget(client, "x")).unwrap();
    keep(group, client, 2);
    group.forget(client, "x").unwrap();
    assert!(matches!(group.kept(client, "x", 0), Err(Error::Invalid(_))));
}

#[test]
fn a_stage_that_lists_the_work_that_is_left_gets_a_fresh_queue() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let ((table, field), group) = (counters(client, "counts", 6), &mut join_alone(client));
    for most in [2, 1, 9] {
        group.join(client).unwrap();
        if most == 1 {
            group.forget(client, "q").unwrap();
        }
        let left = Vec::from_iter((0..).zip(counts(client, &table)).filter(|it| it.1 == 0).map(|it| it.0));
        for _ in 0..most {
            let Some(task) = group.claim(client, "q", left.len() as u64).unwrap() else { break };
            group.finish(client, "q", task, &addition(left[task as usize], field)).unwrap();
        }
        if most == 1 {
            group.forget(client, "q").unwrap();
        }
    }
    group.close(client).unwrap();
    assert_eq!(counts(client, &table), [1; 6]);
}

#[test]
fn a_change_at_the_second_claim_does_not_hide_that_a_round_may_have_been_skipped() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let ((_, field), group) = (counters(client, "counts", 2), &mut join_alone(client));
    for time in 0..3 {
        group.join(client).unwrap();
        sweep(group, client, field, 2, 3);
        group.forget(client, "q").unwrap();
        if time == 1 {
            drop_guard(client);
            assert!(matches!(group.claim(client, "q", 2), Err(Error::GroupChanged { .. })));
        }
    }
    assert!(group.claim(client, "q", 2).unwrap_err().to_string().contains("may have skipped a round"));
}
