//! Who is in a group, what the others are told when that changes, and the fence.

use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Completion, Error, Options, Update};
use farline_group::{Cause, Group, Loss, Plan, Policy};
use farline_transport::Disorder;
use rustix::process::Signal;

use super::{CLUSTER, JoinBound, common, counters, counts, join, plan, start_member, table_names, together};

/// Member 1. It keeps additions in flight, sends them again after any pause, and ends when it is told of a change.
#[test]
#[ignore = "the other tests start it"]
fn adder() {
    let Ok(cluster) = std::env::var(CLUSTER) else { return };
    let options = Options { resend_after_pause: true, ..Options::default() };
    let client = &mut Client::connect_with(&cluster, options).unwrap();
    let count = client.open_table("counts").unwrap().field::<u64>("count").unwrap();
    let _place = join(client, 1);
    let mut is_told = false;
    while !is_told || client.in_flight() > 0 {
        while !is_told && client.in_flight() < 200 {
            client.submit_update(0, Update::new().add(0, count, 1).clone()).unwrap();
        }
        client.poll(Duration::from_millis(5));
        while let Some(Completion::Update { result, .. }) = client.next_completion() {
            is_told |= result.is_err();
            assert!(matches!(result, Ok(_) | Err(Error::GroupChanged { is_partial: false })), "{result:?}");
        }
    }
    let loaded = client.open_table("counts").and_then(|table| client.load(&table, 0, &[0; 8]));
    let transacted = client.transact(|transaction| {
        transaction.add(0, count, 1);
        Ok(())
    });
    assert!([loaded, transacted].iter().all(|result| matches!(result, Err(Error::GroupChanged { .. }))));
}

fn start_adder(cluster: &str) -> std::process::Child {
    start_member("membership::adder", cluster)
}

#[test]
fn a_silent_member_is_fenced_and_the_survivor_gets_its_partitions() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, _) = counters(client, "counts", 1);
    Group::create(client, "group", "", &plan(4, 2)).unwrap();
    let mut adder = start_adder(cluster.name());
    let (mut group, view) = join(client, 0);
    assert_eq!((view.members, view.partitions), (vec![0, 1], vec![0, 2]));
    common::wait_until("it adds", || counts(client, &table) != [0]);
    // Neither a busy member nor one that never calls is taken for lost.
    thread::sleep(2 * group.plan().silence);
    group.check().unwrap();

    let stopped = Instant::now();
    common::stop(adder.id());
    assert!(matches!(group.barrier(client), Err(Error::GroupChanged { .. })));
    assert!(stopped.elapsed() >= group.plan().silence * 9 / 10);
    let view = group.join_bound(client).unwrap().unwrap();
    assert_eq!((view.members, view.lost, view.partitions), (vec![0], vec![1], vec![0, 1, 2, 3]));
    assert_eq!(group.last_loss(), Some(Loss { member: 1, cause: Cause::Silent }));
    let before = counts(client, &table);
    common::signal(adder.id(), Signal::CONT);
    assert!(adder.wait().unwrap().success());
    assert!(before[0] > 0 && counts(client, &table) == before);
}

#[test]
fn a_fenced_member_is_told_so_and_not_that_a_table_has_gone_and_can_start_another_group() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, other) = (&mut common::connect(&cluster), &mut common::connect(&cluster));
    let (table, count) = counters(client, "counts", 1);
    Group::create(client, "group", "", &plan(1, 1)).unwrap();
    let (mut group, _) = join(client, 0);
    Group::remove(other, "group").unwrap();
    other.drop_table(&table).unwrap();
    assert!(matches!(client.update(Update::new().add(0, count, 1).clone()), Err(Error::GroupChanged { .. })));
    assert!(matches!(client.read(&table, &[0]), Err(Error::GroupChanged { .. })));
    assert!(group.join_bound(client).unwrap_err().to_string().contains("has been removed"));
    Group::create(client, "group", "", &plan(1, 1)).unwrap();
    assert_eq!(join(client, 0).1.generation, 1);
}

#[test]
fn nobody_is_lost_while_the_store_stands_still() {
    let cluster = common::cluster(Disorder::Mild);
    let nodes = cluster.pids();
    together(&cluster, "group", &plan(2, 2), |group, client, view| {
        if view.rank == 0 {
            nodes.iter().copied().for_each(common::stop);
            thread::sleep(4 * group.plan().silence);
            nodes.iter().for_each(|&pid| common::signal(pid, Signal::CONT));
            thread::sleep(2 * group.plan().silence);
        }
        group.barrier(client).unwrap();
    });
}

#[test]
fn a_newcomer_gets_a_share_and_the_stage_and_its_leaving_is_known_at_once() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, mut other) = (&mut common::connect(&cluster), common::connect(&cluster));
    Group::create(client, "group", "", &Plan { silence: common::PATIENCE * 2, ..plan(4, 1) }).unwrap();
    let (mut group, _) = join(client, 5);
    group.commit(client, 3, b"state").unwrap();
    let newcomer = thread::spawn(move || join(&mut other, 2));
    common::wait_until("it has been told", || group.check().is_err());
    let view = group.join_bound(client).unwrap().unwrap();
    let (theirs, their_view) = newcomer.join().unwrap();
    assert_eq!((view.rank, view.partitions, view.lost), (1, vec![0, 1], vec![]));
    assert_eq!(
        (their_view.partitions, their_view.stage, their_view.state),
        (vec![2, 3], 3, b"state".to_vec())
    );
    drop(theirs);
    common::wait_until("it has been told", || group.check().is_err());
    assert_eq!(group.join_bound(client).unwrap().unwrap().lost, [2]);
}

#[test]
fn a_dead_members_number_is_taken_over_soon_and_a_living_ones_is_refused() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, _) = counters(client, "counts", 1);
    Group::create(client, "group", "", &Plan { silence: common::PATIENCE * 2, ..plan(2, 1) }).unwrap();
    let mut adder = start_adder(cluster.name());
    common::wait_until("it has joined", || counts(client, &table) != [0]);
    let mut copy = Group::open(client, "group", "", Some(1)).unwrap();
    assert!(copy.join_bound(client).unwrap_err().to_string().contains("running already"));
    assert_eq!(copy.living_members(client).unwrap(), Some(vec![1]));
    assert!(adder.try_wait().unwrap().is_none());
    adder.kill().unwrap();
    adder.wait().unwrap();
    let killed = Instant::now();
    let (group, view) = join(client, 1);
    assert_eq!((view.members, group.last_loss().unwrap().cause), (vec![1], Cause::Restarted));
    assert!(killed.elapsed() < common::PATIENCE);
}

#[test]
fn a_policy_keeps_newcomers_out_and_may_end_the_group_at_a_loss() {
    let cluster = common::cluster(Disorder::Mild);
    let name = cluster.name();
    for policy in [Policy::Shrink, Policy::End] {
        // To leave would fail the other while it is still in the call.
        let both_have_met = std::sync::Barrier::new(2);
        let after = together(&cluster, "group", &Plan { policy, ..plan(2, 2) }, |group, client, view| {
            if view.rank == 1 {
                let late = &mut Client::connect(name).unwrap();
                let refusal = Group::open(late, "group", "", None).unwrap().join(late).unwrap_err();
                assert!(refusal.to_string().contains("takes no further member"), "{refusal}");
                group.barrier(client).unwrap();
                both_have_met.wait();
                group.leave(client);
                return String::new();
            }
            group.barrier(client).unwrap();
            both_have_met.wait();
            assert!(group.barrier(client).is_err());
            group
                .join_bound(client)
                .map_or_else(|error| error.to_string(), |view| format!("{:?}", view.unwrap().partitions))
        });
        assert_eq!(
            after[0],
            if policy == Policy::End { "group \"group\" has ended: member 1 has left" } else { "[0, 1]" }
        );
        Group::remove(&mut common::connect(&cluster), "group").unwrap();
    }
}

#[test]
fn a_closed_group_does_no_work_until_it_is_removed() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, count) = counters(client, "counts", 1);
    let run = |client: &mut Client| {
        let mut group = Group::new(client, "group", "", &plan(1, 1)).unwrap();
        group
            .run(client, |group, client, _| group.apply(client, "key", Update::new().add(0, count, 1)))
            .unwrap()
    };
    assert!(run(client).is_some() && run(client).is_none());
    assert_eq!(table_names(client, "group"), ["group/board", "group/roster"]);
    assert_eq!(Group::names(client).unwrap(), ["group"]);
    assert!(client.update(Update::new().add(0, count, 10).clone()).is_ok());
    Group::remove(client, "group").unwrap();
    assert!(run(client).is_some());
    assert_eq!(counts(client, &table), [12]);
}

#[test]
fn other_inputs_are_refused_also_once_the_group_has_finished() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let assert_refuses_others = |client: &mut Client| {
        for other in [Group::new(client, "group", "b", &plan(1, 1)), Group::open(client, "group", "", None)] {
            assert!(
                matches!(&other, Err(Error::Invalid(said)) if said.contains("other inputs")),
                "{other:?}"
            );
        }
    };
    for _stage in 0..2 {
        let mut group = Group::new(client, "group", "a", &plan(1, 1)).unwrap();
        assert_refuses_others(client);
        let _cut_short_or_not = group.run(client, |group, client, view| match view.stage {
            0 => group.commit(client, 1, &[]).and(Err(Error::Failed("cut short".into()))),
            _ => Ok(()),
        });
        assert_refuses_others(client);
    }
    assert_eq!(Group::open(client, "group", "a", None).unwrap().join(client).unwrap(), None);
    Group::remove(client, "group").unwrap();
    Group::create(client, "group", "b", &plan(1, 1)).unwrap();
}

#[test]
fn a_group_whose_members_do_not_come_says_so() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let plan = Plan { start_timeout: Duration::from_secs(1), ..plan(2, 2) };
    for _ in 0..2 {
        let error = Group::new(client, "group", "", &plan).unwrap().join_bound(client).unwrap_err();
        assert!(error.to_string().contains("only 1 of the 2 members"), "{error}");
    }
}

#[test]
fn before_the_start_a_dead_members_number_is_taken_over_and_a_living_ones_is_refused() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    counters(client, "counts", 1);
    let plan = Plan { policy: Policy::End, silence: common::PATIENCE * 2, ..plan(2, 2) };
    Group::create(client, "group", "", &Plan { start_timeout: common::PATIENCE / 2, ..plan }).unwrap();
    let mut adder = start_adder(cluster.name());
    common::wait_until("it has its seat", || holder_of_seat(client, 1) != 0);
    let (dead, refusal) =
        (holder_of_seat(client, 1), Group::open(client, "group", "", Some(1)).unwrap().join_bound(client));
    adder.kill().unwrap();
    adder.wait().unwrap();
    assert!(refusal.unwrap_err().to_string().contains("running already"));

    let mut other = common::connect(&cluster);
    let successor = thread::spawn(move || join(&mut other, 1));
    common::wait_until("the seat has passed on", || ![0, dead].contains(&holder_of_seat(client, 1)));
    let (_place, view) = join(client, 0);
    assert_eq!([view.members, successor.join().unwrap().1.members], [[0, 1]; 2]);
}

#[test]
fn a_member_that_has_died_before_the_start_does_not_count_towards_it() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    counters(client, "counts", 1);
    Group::create(client, "group", "", &Plan { policy: Policy::End, ..plan(2, 2) }).unwrap();
    let mut adder = start_adder(cluster.name());
    common::wait_until("it has its seat", || holder_of_seat(client, 1) != 0);
    adder.kill().unwrap();
    adder.wait().unwrap();

    let mut other = common::connect(&cluster);
    let first = thread::spawn(move || join(&mut other, 0));
    common::wait_until("the seat is free", || holder_of_seat(client, 1) == 0);
    let (_place, view) = join(client, 2);
    assert_eq!([view.members, first.join().unwrap().1.members], [[0, 2]; 2]);
}

/// The token of whoever has this number, or 0.
fn holder_of_seat(client: &mut Client, number: u64) -> u32 {
    let roster = client.open_table("group/roster").unwrap();
    client.read(&roster, &[4 + number]).unwrap().get(0, roster.field::<u32>("token").unwrap())
}
