//! A call that is refused has changed nothing, and one that cannot do as it is asked is refused.

use farline::{Error, Schema, Type};
use farline_admin::local::Plan;
use farline_group::Group;
use farline_transport::Disorder;

use crate::{addition, common, counters, join_alone, plan};

#[test]
fn a_deposit_that_does_not_fit_leaves_the_last_one() {
    let cluster = common::cluster_with(Plan { nodes: 3, memory_bytes: Some(32 << 20), ..Plan::default() });
    let client = &mut common::connect(&cluster);
    let mut group = join_alone(client);
    let last = group.deposit(client, vec![vec![7]], &[]).unwrap();
    assert!(matches!(group.deposit(client, vec![vec![0; 40 << 20]], &[]), Err(Error::TooLarge(_))));
    assert_eq!(group.withdraw(client, last, 0).unwrap(), [7]);
}

#[test]
fn an_exchange_cannot_begin_to_be_kept_midway() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let mut group = join_alone(client);
    group.exchange_step(client, &[(0, [1])], true, None).map(drop).unwrap();
    let second = group.exchange_step(client, &[(0, [2])], false, Some("x")).map(drop);
    assert!(matches!(second, Err(Error::Invalid(_))), "{second:?}");
}

#[test]
fn a_groups_table_is_as_it_was_asked_for() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (group, schema) = (join_alone(client), |kind| Schema::new().plain("a", kind));
    group.table(client, "t", &schema(Type::U64), 10).unwrap();
    assert!(matches!(group.table(client, "t", &schema(Type::F64), 10), Err(Error::Invalid(_))));
    assert_eq!(group.table(client, "t", &schema(Type::U64), 1000).unwrap().record_count(), 1000);
}

#[test]
fn work_that_keeps_an_earlier_view_is_not_run_for_ever() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (_, count) = counters(client, "counts", 1);
    let (mut group, mut callers) = (Group::new(client, "group", "", &plan(1, 1)).unwrap(), Vec::new());
    let end = group.run(client, |group, client, view| {
        callers.push(view.caller);
        assert!(callers.len() < 10, "it is run without end");
        if callers.len() == 1 {
            group.abandon();
            return group.check();
        }
        client.bind(callers[0]).update(addition(0, count)).map(drop)
    });
    assert!(matches!(end, Err(Error::GroupChanged { .. })), "{end:?}");
}
