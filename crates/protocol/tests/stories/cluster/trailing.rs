//! What goes on while a member trails, and what it has when it comes back or is needed.

use super::*;
use farline_protocol::wire::message::Command;

#[test]
fn if_both_its_partners_crash_a_member_that_trails_serves_with_the_spares_log() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.freeze(3);
    (0..5).for_each(|_| rig.add(table));
    rig.crash(1);
    rig.crash(2);
    rig.run(2500);
    assert!(rig.activity(4).obstacle.is_some() && rig.count_on(3, table) == Some(1));

    rig.thaw(3);
    rig.assert_reads(table, 6);
    rig.add(table);
    rig.run_until_calm();
    assert_eq!([3, 4, 5].map(|node| rig.count_on(node, table)), [Some(7); 3]);
}

#[test]
fn a_map_of_two_machines_that_both_crash_is_followed_by_updates_once_they_have_restarted() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    rig.freeze(3);
    rig.run_until(2000, |rig| !rig.is_active(3));
    rig.assert_reads(table, 1);
    rig.crash(1);
    rig.crash(2);
    rig.thaw(3);

    // A node that does not respond may only be cut off, and still be serving reads.
    [4, 5].into_iter().for_each(|node| rig.start(node));
    rig.run(NOTICE_MS + 6000);
    assert!(rig.maps[1..].iter().all(|(_, map)| !map.makes_cuts()) && rig.activity(3).stall.is_some());
    [4, 5].into_iter().for_each(|node| rig.crash(node));
    [1, 2].into_iter().for_each(|node| rig.start(node));
    rig.assert_reads(table, 1);
    rig.add(table);
    rig.run_until_calm();
    assert_eq!([1, 2, 3].map(|node| rig.count_on(node, table)), [Some(2); 3]);
    assert!(rig.map().losses.is_empty());
}

#[test]
fn a_member_that_trails_follows_the_tables_that_are_created_and_dropped() {
    let mut rig = Rig::new(4);
    let [kept, dropped] = [4, 4].map(|records| rig.create(records));
    rig.freeze(3);
    rig.add(dropped);
    let [brief, new] = [4, 4].map(|records| rig.create(records));
    [kept, dropped, brief, new].into_iter().for_each(|table| rig.add(table));
    [dropped, brief].into_iter().for_each(|table| _ = rig.command(Command::Drop(table.table)));
    rig.add(new);

    rig.thaw(3);
    let counts = |rig: &Rig| [kept, dropped, brief, new].map(|table| rig.count_on(3, table));
    rig.run_until(100, |rig| counts(rig) == [Some(1), None, None, Some(2)]);
    assert_eq!(rig.cause(3), Some(Cause::Late));

    // It has the metadata too, once it is back.
    rig.run_until_calm();
    rig.crash(1);
    rig.crash(2);
    rig.assert_reads(new, 2);
    let Response::Described(description) = rig.command(Command::Describe) else { panic!("it describes") };
    assert_eq!(Vec::from_iter(description.tables.iter().map(|entry| entry.shape)), [kept, new]);
}

#[test]
fn a_drained_node_ends_only_when_three_others_have_its_shards() {
    for (drained, is_another_late) in [(1, false), (3, false), (1, true)] {
        let mut rig = Rig::with_many_shards(5);
        let table = rig.create(256);
        rig.host(2).is_frozen = is_another_late;
        rig.add(table);
        assert_eq!(rig.ask(Some(drained), &Request::Drain), Response::Done);
        (0..50).for_each(|_| rig.add(table));
        rig.thaw(2);
        rig.run_until(5000, |rig| rig.host(drained).has_exited);
        assert!(rig.map().members.len() == 4 && rig.maps.iter().all(|(_, map)| map.short_shards() == 0));
        [drained, 4, 5].into_iter().for_each(|node| rig.crash(node));
        rig.assert_reads(table, 51);
    }
}

#[test]
fn a_drained_node_stays_while_no_other_machine_can_take_its_shards() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    hold_copies_from(&mut rig, table, 0);
    rig.ask(Some(2), &Request::Drain);
    rig.run_until(1000, |rig| rig.is_holding());
    rig.crash(4);
    rig.release();
    rig.run_until(1000, |rig| rig.map().members.len() == 3);
    let maps = rig.maps.len();
    rig.run(3000);
    rig.add(table);
    assert!(rig.serving().contains(&2) && !rig.host(2).has_exited && rig.maps.len() == maps);
    rig.start(5);
    rig.run_until(3000, |rig| rig.host(2).has_exited);
    assert_eq!(rig.count_on(5, table), Some(1));
}

#[test]
fn a_drained_node_ends_even_if_it_is_late() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    hold_copies_from(&mut rig, table, 0);
    rig.ask(Some(3), &Request::Drain);
    rig.run_until(1000, |rig| rig.is_holding());
    rig.host(3).lag_ms = 300;
    rig.run_until(2000, |rig| !rig.is_active(3));
    rig.add(table);
    rig.release();
    rig.run_until(3000, |rig| rig.host(3).has_exited);
    assert_eq!((rig.map().members.len(), rig.count_on(4, table)), (3, Some(1)));
}

#[test]
fn a_drained_or_late_member_that_is_needed_for_its_log_does_not_cause_map_after_map() {
    for is_drained in [true, false] {
        let mut rig = Rig::new(7);
        let table = rig.create(4);
        rig.freeze(3);
        (0..3).for_each(|_| rig.add(table));
        let spare = rig.map().members[rig.map().shards[0].holders[2].index()].address.port();
        if is_drained {
            rig.ask(Some(spare), &Request::Drain);
            rig.run_until(1000, |rig| rig.cause(spare) == Some(Cause::Drained));
        } else {
            rig.host(spare).lag_ms = 300;
            rig.run_until(2000, |rig| !rig.is_active(spare));
        }
        rig.hold(|message| matches!(message.request(), Some(Request::Log(_))));
        rig.crash(1);
        rig.crash(2);
        rig.thaw(3);
        rig.run_until(FAILOVER_MS, |rig| rig.serving() == [3]);

        // One more map may say that the two are lost.
        let maps = rig.maps.len();
        rig.run(4000);
        assert!(rig.is_active(spare) && rig.maps.len() <= maps + 1);
        rig.release();
        rig.assert_reads(table, 3);
    }
}
