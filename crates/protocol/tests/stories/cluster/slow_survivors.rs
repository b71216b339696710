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
