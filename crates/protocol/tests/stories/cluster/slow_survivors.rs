//! A member trails because it is slow, and is still slow when its two partners crash.

use super::*;

/// It is silent between any two of its responses. The witnesses used to overtake each other's proposals for ever.
#[test]
fn a_map_opens_though_it_needs_a_member_whose_responses_all_take_over_a_second() {
    for lag_ms in [1100, 1500, 2000, 2600] {
        let mut rig = Rig::with_many_shards(7);
        let table = rig.create(1024);
        let (map, witnesses) = (std::sync::Arc::clone(rig.map()), rig.witnesses());
        let numbers = map.shards.iter().map(|it| Vec::from_iter(it.holders.iter().map(|it| it.0 + 1)));
        let trio = numbers.into_iter().find(|it| it.iter().all(|node| !witnesses.contains(node)));
        let Some(&[slow, first, second]) = trio.as_deref() else { panic!("some shard has no witness") };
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

/// Node 3 trails under a light load, with `slow_down` applied after every update. Its partners crash 8 s later.
fn partners_crash_later(slow_down: impl Fn(&mut Rig)) {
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
}

#[test]
fn a_member_that_responds_too_slowly_to_take_over_is_replaced_before_it_has_to() {
    for lag_ms in [900, 1500] {
        partners_crash_later(|rig| rig.host(3).lag_ms = lag_ms);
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
