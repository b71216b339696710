//! A member trails because it is slow, and is still slow when its two partners crash.

use super::*;
use farline_protocol::map::{Map, Placement};
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::wire::message::Command;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

/// The holders of some shard, of which none is a witness.
fn three_partners(rig: &Rig) -> [u16; 3] {
    let numbers = rig.map().shards.iter().map(|it| Vec::from_iter(it.holders.iter().map(|it| it.0 + 1)));
    let trio = numbers.into_iter().find(|it| it.iter().all(|node| !rig.witnesses().contains(node)));
    trio.and_then(|it| it.try_into().ok()).expect("some shard has no witness")
}

/// It is silent between any two of its responses. The witnesses used to overtake each other's proposals for ever.
#[test]
fn a_map_opens_though_it_needs_a_member_whose_responses_all_take_over_a_second() {
    for lag_ms in [1100, 1500, 2000, 2600] {
        let mut rig = Rig::with_many_shards(7);
        let table = rig.create(1024);
        let ([slow, first, second], witnesses) = (three_partners(&rig), rig.witnesses());
        rig.host(slow).lag_ms = lag_ms;
        rig.add(table);
        // The witnesses do not all probe it at the same moment, so one hears it while another does not.
        for rank in 0..3 {
            let waiting = witnesses[rank..].to_vec();
            rig.hold(move |message| message.from == slow && waiting.contains(&message.to));
            rig.run(if rank == 0 { lag_ms } else { lag_ms / 3 });
        }
        rig.release();
        [first, second].into_iter().for_each(|node| rig.crash(node));

        let proposed = rig.configuration.proposed;
        rig.run_until(1000 + 4 * lag_ms, |rig| rig.is_active(slow));
        assert!(rig.map().epoch.0 <= proposed.0 + 2, "with {lag_ms} ms it took until {}", rig.map().epoch);
        rig.begin_adding(table, 0..1024);
        rig.run_until(30 * lag_ms, |rig| rig.client.has_done());
        rig.await_commit();
        rig.run_until(100 * lag_ms, |rig| !rig.is_active(slow));
        rig.assert_reads(table, 2);
    }
}

/// A proposal would seal the others for nothing.
#[test]
fn no_map_is_proposed_that_needs_a_member_which_was_quick_until_it_stopped() {
    for lag_ms in [10, 25, 50] {
        let mut rig = Rig::with_many_shards(5);
        (1..=5).for_each(|node| rig.host(node).lag_ms = lag_ms);
        rig.run(3000);
        let proposed = rig.configuration.proposed;
        let witnesses = rig.witnesses();
        let other = (1..=5).find(|node| !witnesses.contains(node)).unwrap();
        [witnesses[1], witnesses[2], other].into_iter().for_each(|node| rig.freeze(node));
        rig.run(4000);
        assert_eq!(rig.configuration.proposed, proposed, "with {lag_ms} ms");
    }
}

/// Node 3 trails under a light load, with `slow_down` applied after every update. Its partners crash 8 s later.
fn partners_crash_later(slow_down: impl Fn(&mut Rig)) -> Rig {
    let mut rig = Rig::new(6);
    let table = rig.create(4);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.thaw(3);
    for _ in 0..80 {
        slow_down(&mut rig);
        rig.add(table);
        rig.run(100);
    }
    slow_down(&mut rig);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.add(table);
    rig.assert_reads(table, 81);
    rig
}

#[test]
fn a_member_that_responds_too_slowly_to_take_over_is_replaced_before_it_has_to() {
    for lag_ms in [350, 440, 900, 1500] {
        let rig = partners_crash_later(|rig| rig.host(3).lag_ms = lag_ms);
        let is_behind =
            |(_, map): &(u64, Arc<Map>)| map.indexes().any(|it| map.cause(it) == Some(Cause::Behind));
        assert!(rig.maps.iter().any(is_behind), "it was kept with {lag_ms} ms");
    }
}

/// Slow cuts are the sequencer's only sign of overload, and say nothing of why one member is late (bug 104).
#[test]
fn a_member_that_responds_too_slowly_to_take_over_is_replaced_though_every_cut_is_slow() {
    for lags_ms in [[900, 900], [600, 1200]] {
        partners_crash_later(|rig| {
            [1, 2, 4, 5, 6].into_iter().for_each(|node| rig.host(node).lag_ms = 30);
            rig.host(3).lag_ms = lags_ms[(rig.now_ms / 1500 % 2) as usize];
        });
    }
}

#[test]
fn a_member_that_does_not_get_through_its_backlog_is_replaced_before_it_has_to_take_over() {
    partners_crash_later(|rig| {
        rig.hold(|message| message.from == 3 && matches!(message.request(), Some(Request::Log(_))))
    });
}

#[test]
fn a_member_that_keeps_up_from_a_distance_keeps_its_shards_even_across_a_pause() {
    let mut rig = Rig::new(6);
    let table = rig.create(4);
    rig.host(3).lag_ms = 300;
    for tenth in 0..200 {
        rig.host(3).is_frozen = tenth % 70 >= 40;
        rig.add(table);
        rig.run(100);
    }
    assert_eq!((rig.cause(3), rig.maps.len()), (Some(Cause::Late), 2));
}

/// The partners of a member that is 400 ms away have just crashed. Returns its number.
fn crash_the_partners_at_once(rig: &mut Rig, table: Shape) -> u16 {
    let [slow, first, second] = three_partners(rig);
    rig.host(slow).lag_ms = 400;
    rig.add(table);
    rig.run(1000);
    [first, second].into_iter().for_each(|node| rig.crash(node));
    slow
}

#[test]
fn a_member_that_is_sealed_to_take_over_asks_only_for_the_log_that_it_will_have_to_serve() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1024);
    let slow = crash_the_partners_at_once(&mut rig, table);
    let map = Arc::clone(rig.map());
    // It must have been sealed, and have found out who has crashed.
    rig.hold(move |it| it.to == slow && matches!(it.request(), Some(Request::Settle { .. })));
    rig.run(2500);
    rig.delivered.clear();
    rig.run(1000);
    let asked = rig.delivered.iter().filter(|(from, _)| *from == slow).filter_map(|(_, request)| {
        let Request::Log(log) = request else { return None };
        Some(log.cursors.iter().chain(&log.inquiries).map(|cursor| map.placement(cursor.shard)))
    });
    let asked = Vec::from_iter(asked.flatten());
    let has_crashed = |member: &MemberIndex| !rig.hosts.contains_key(&(member.0 + 1));
    assert!(!asked.is_empty() && asked.iter().all(|it| it.serving().iter().all(has_crashed)));
}

/// Whatever else it were given would have to cross its link, and keep it active for longer.
#[test]
fn a_slow_member_that_takes_over_is_given_nothing_else_and_soon_steps_aside_again() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1024);
    let slow = crash_the_partners_at_once(&mut rig, table);
    let before = Arc::clone(rig.map());
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(slow));
    let (map, member) = (Arc::clone(rig.map()), MemberIndex(slow - 1));
    assert!(map.shards_of(member).eq(before.shards_of(member)), "it has been given new replicas");
    assert!(!map.shards.iter().any(|it: &Placement| it.spares().contains(&member)), "it is a spare");

    // Its other replicas never catch up.
    let is_for_another = move |it: &Message| match it.request() {
        Some(Request::Log(log)) if it.from == slow => log
            .cursors
            .iter()
            .chain(&log.inquiries)
            .any(|it| !map.placement(it.shard).serving().contains(&member)),
        _ => false,
    };
    rig.hold(is_for_another);
    rig.run_until(4 * FAILOVER_MS, |rig| !rig.is_active(slow));
    rig.assert_reads(table, 1);
}

#[test]
fn a_slow_sequencer_that_has_to_stay_active_leaves_the_cuts_to_another_in_the_next_map() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.freeze(4);
    rig.run_until(1000, |rig| !rig.is_active(4));
    // It runs long enough to tell that node 4 is lost, and knows by its own clock that it is late.
    rig.run(3000);
    rig.run_until(2 * FAILOVER_MS, |rig| {
        rig.host(1).is_frozen = rig.now_ms % 450 >= 10;
        rig.cause(4) != Some(Cause::Late)
    });
    assert!(rig.is_active(1) && rig.witnesses()[0] != 1);
    rig.thaw(1);
    rig.add(table);
    rig.assert_reads(table, 1);
}

/// The crashes come before it can be replaced, and the update changes every shard.
#[test]
fn an_update_commits_in_time_though_a_member_that_is_600_ms_away_has_to_take_over() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1024);
    let [slow, first, second] = three_partners(&rig);
    rig.host(slow).lag_ms = 600;
    rig.add(table);
    rig.run(1000);
    rig.add(table);
    [first, second].into_iter().for_each(|node| rig.crash(node));
    let crashed_ms = rig.now_ms;
    rig.begin_adding(table, 0..1024);
    // It is sealed and settled in one trip.
    rig.run_until(1000, |rig| rig.is_active(slow));
    rig.await_commit();
    assert!(rig.now_ms < crashed_ms + FAILOVER_MS);
    rig.assert_reads(table, 3);
}

#[test]
fn a_late_member_that_has_to_stay_active_leads_only_the_shards_that_no_other_serves() {
    let mut rig = Rig::with_many_shards(4);
    let table = rig.create(256);
    rig.freeze(4);
    rig.run_until(1000, |rig| !rig.is_active(4));
    let slow = rig.witnesses()[1];
    rig.host(slow).lag_ms = 400;
    rig.run_until(2 * FAILOVER_MS, |rig| rig.cause(4) != Some(Cause::Late));
    let led = rig.map().shards.iter().filter(|it| it.holders[0] == MemberIndex(slow - 1));
    assert!(rig.is_active(slow) && led.into_iter().all(|it| it.serving().len() == 1));
    rig.add(table);
    rig.assert_reads(table, 1);
}

/// Its link would need over 5 s for its whole backlog. It has paused, so no trial has found that out.
#[test]
fn an_update_commits_in_time_though_a_member_with_a_long_backlog_and_a_narrow_link_has_to_take_over() {
    const BYTES_PER_MS: i64 = 4000;
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(16_384);
    let [slow, first, second] = three_partners(&rig);
    rig.freeze(slow);
    (0..360).for_each(|_| rig.add(table));
    assert_eq!(rig.cause(slow), Some(Cause::Late));
    let allowance = Rc::new(Cell::new(0));
    let left = Rc::clone(&allowance);
    rig.hold(move |message| match &message.body {
        Body::Response(Ok(words)) if message.to == slow && words.len() > 1000 => {
            let is_held = left.get() < 8 * words.len() as i64;
            left.set(left.get() - if is_held { 0 } else { 8 * words.len() as i64 });
            is_held
        }
        _ => false,
    });
    let refill = || allowance.set((allowance.get() + BYTES_PER_MS).min(2 << 20));
    rig.thaw(slow);
    [first, second].into_iter().for_each(|node| rig.crash(node));
    rig.begin_adding(table, 0..16_384);
    rig.run_until(FAILOVER_MS, |rig| {
        refill();
        rig.client.has_done()
    });
    rig.await_commit();
    let replayed_bytes = rig.activity(slow).totals.bytes_replayed;
    assert!(replayed_bytes > 1 << 20, "it has replayed only {replayed_bytes} bytes");
    rig.release();
    rig.assert_reads(table, 361);
}

/// The slow member has just been made active, and does not get the log that it needs.
fn held_in_its_replay() -> (Rig, Shape, u16) {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1024);
    let [slow, first, second] = three_partners(&rig);
    rig.freeze(slow);
    rig.add(table);
    rig.hold(move |it| it.from == slow && matches!(it.request(), Some(Request::Log(_))));
    rig.thaw(slow);
    [first, second].into_iter().for_each(|node| rig.crash(node));
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(slow));
    (rig, table, slow)
}

#[test]
fn a_client_opens_a_table_and_reads_the_other_members_records_while_one_is_still_replaying() {
    let (mut rig, table, slow) = held_in_its_replay();
    assert_eq!(rig.describe().tables.len(), 1);
    let map = Arc::clone(rig.map());
    let elsewhere = (0..1024).filter(|&id| map.primary(table.place(id).shard()) != MemberIndex(slow - 1));
    assert_eq!(rig.read_at(table, elsewhere.take(100), None), Ok(vec![1; 100]));
}

/// The others may have gone on without it, and changed the tables.
#[test]
fn a_sequencer_whose_first_cut_waits_describes_nothing_without_both_other_witnesses() {
    for rank in [1, 2] {
        let (mut rig, _, slow) = held_in_its_replay();
        rig.describe();
        let witnesses = rig.witnesses();
        rig.hold(move |it| match it.body {
            Body::Verbs(..) => (it.from, it.to) == (witnesses[0], witnesses[rank]),
            _ => it.from == slow && matches!(it.request(), Some(Request::Log(_))),
        });
        rig.begin_asking(None, &Request::Command(Command::Describe));
        rig.run(500);
        assert!(!rig.client.has_done());
    }
}
