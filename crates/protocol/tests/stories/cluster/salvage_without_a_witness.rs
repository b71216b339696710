//! All three holders of shard 0 crash, so nobody can say for sure how the epoch ended.

use super::scans::SCAN;
use super::*;
use farline_protocol::client::Done;
use farline_protocol::model::update::Outcome;
use farline_protocol::wire::message::Command;

/// Node 3 trails and is level with the log. Returns the only active member that is no witness.
fn one_trails() -> (Rig, Shape, u16) {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.host(3).lag_ms = 300;
    rig.run_until(3000, |rig| !rig.is_active(3));
    rig.add(table);
    rig.host(3).lag_ms = 0;
    rig.run_until(400, |rig| rig.count_on(3, table) == Some(1));
    let other = if rig.witnesses().contains(&4) { 5 } else { 4 };
    (rig, table, other)
}

/// Keeps from `member` every cut that changes a record or a table, and all later ones.
fn hold_changes_from(rig: &mut Rig, member: u16) {
    rig.hold(move |message| match message.request() {
        Some(Request::Store(it) | Request::Apply(it)) => {
            message.to == member && !(it.cut.advances.is_empty() && it.cut.events.is_empty())
        }
        _ => false,
    });
}

fn lose_the_witnesses(rig: &mut Rig, coordinator: u16) {
    rig.witnesses().into_iter().for_each(|node| rig.crash(node));
    rig.release();
    rig.run(4000);
    rig.give_up_the_missing(coordinator);
    [8, 9].into_iter().for_each(|node| rig.start(node));
}

#[test]
fn a_member_that_trails_replays_no_update_that_a_salvage_could_lose() {
    let (mut rig, table, other) = one_trails();
    hold_changes_from(&mut rig, other);
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.count_on(2, table) == Some(2));
    rig.run(50);
    lose_the_witnesses(&mut rig, other);
    rig.await_commit();
    rig.assert_reads(table, 2);
}

#[test]
fn a_member_that_trails_drops_no_table_that_a_salvage_could_bring_back() {
    let (mut rig, table, other) = one_trails();
    hold_changes_from(&mut rig, other);
    rig.begin_asking(None, &Request::Command(Command::Drop(table.table)));
    rig.run_until(100, |rig| rig.count_on(2, table).is_none());
    rig.run(50);
    rig.client.interrupt();
    rig.client.next_done();
    lose_the_witnesses(&mut rig, other);
    rig.assert_reads(table, 1);
}

/// A shard's new replica copies from a witness, which has applied a cut that has yet to reach the new replica.
#[test]
fn a_new_replica_copies_no_update_that_a_salvage_could_lose() {
    let mut rig = Rig::with_many_shards(5);
    let table = rig.create(rig.map().shards.len() as u64);
    rig.add(table);
    rig.hold(|message| message.copied_offset().is_some());
    let victim = (1..=5).find(|number| !rig.witnesses().contains(number)).expect("there are three");
    rig.crash(victim);
    rig.run_until(2000, |rig| !rig.is_active(victim));
    rig.add(table);
    let other = (1..=5).find(|it| *it != victim && !rig.witnesses().contains(it)).expect("there are three");
    hold_changes_from(&mut rig, other);
    rig.begin_adding(table, 0..table.record_count);
    rig.run(150);
    lose_the_witnesses(&mut rig, other);

    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let has_committed = matches!(rig.client.next_done(), Some(Done::Update(_, Ok(Outcome::Committed))));
    for id in 0..table.record_count {
        let read = rig.read_at(table, [id], None);
        let is_right = read == Ok(vec![2 + u64::from(has_committed)]);
        assert!(is_right || read == Err(Failure::Lost(table.table, id)), "record {id} is {read:?}");
    }
}

/// Node 3 has begun a scan, as for a checkpoint, when it pauses. It later copies its shard from an empty stand-in.
#[test]
fn a_scan_that_outlasts_a_salvage_fails_and_takes_no_zeros_for_records() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.command(SCAN);
    let mut scan = rig.host(3).scans.pop().expect("it has begun a scan");
    rig.freeze(3);
    rig.add(table);
    let other = if rig.witnesses().contains(&4) { 5 } else { 4 };
    rig.witnesses().into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.run(4000);
    rig.give_up_the_missing(other);
    rig.run(2000);
    assert!(scan.step(|visited| assert_eq!(visited.record[0], 1)).is_err());
}
