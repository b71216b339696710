//! Changes of map whose coordinator fails, or has a rival.

use super::*;

fn is_seal(message: &Message) -> bool {
    matches!(message.request(), Some(Request::Seal { .. }))
}

#[test]
fn two_coordinators_that_cannot_hear_each_other_do_not_overtake_each_other_for_ever() {
    for lag_ms in [0, 30, 150] {
        let mut rig = Rig::new(6);
        let table = rig.create(4);
        rig.add(table);
        rig.hosts.values_mut().for_each(|host| host.lag_ms = lag_ms);
        rig.run(2000);
        rig.hold(|message| matches!((message.from, message.to), (2, 3) | (3, 2)));
        rig.crash(1);
        rig.run_until(FAILOVER_MS / 2, |rig| !rig.is_active(1));
        rig.run(FAILOVER_MS);
        rig.add(table);
        rig.assert_reads(table, 2);
        rig.run(FAILOVER_MS);
        let proposed = rig.configuration.proposed;
        rig.run(10_000);
        assert_eq!(rig.configuration.proposed, proposed, "with {lag_ms} ms");
        rig.add(table);
    }
}

#[test]
fn a_map_that_was_drawn_before_another_proposal_is_not_recorded() {
    let mut rig = Rig::new(6);
    let table = rig.create(4);
    rig.add(table);
    rig.freeze(6);
    rig.run_until(1000, |rig| rig.host(1).drawn_map().is_some());
    let drawn = rig.host(1).drawn_map().expect("it has been drawn").epoch;
    rig.freeze(1);
    rig.add(table);
    rig.thaw(1);
    rig.thaw(6);
    rig.run_until_calm();
    assert!(rig.maps.iter().all(|(_, map)| map.epoch != drawn));
    assert_eq!([1, 2, 3].map(|node| rig.count_on(node, table)), [Some(2); 3]);
}

#[test]
fn a_coordinator_whose_last_swap_is_slow_is_overtaken_only_after_a_second() {
    for (swap_ms, is_overtaken) in [(700, false), (2000, true)] {
        let mut rig = Rig::new(6);
        let table = rig.create(4);
        rig.freeze(6);
        rig.run_until(1000, |rig| rig.host(1).drawn_map().is_some());
        let drawn = rig.host(1).drawn_map().expect("it has been drawn").epoch;
        rig.cut_off_from_store = vec![1];
        rig.run(swap_ms);
        assert_eq!(rig.map().epoch > drawn, is_overtaken);
        rig.cut_off_from_store.clear();
        rig.add(table);
        assert_eq!(rig.map().epoch > drawn, is_overtaken);
    }
}

#[test]
fn a_map_whose_coordinator_crashed_before_telling_anybody_is_found_in_the_store() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.crash(1);
    rig.add(table);
    rig.thaw(3);
    rig.run_until_calm();
    assert_eq!(rig.count_on(3, table), Some(2));
}

#[test]
fn a_proposal_goes_on_without_a_member_that_stops_in_the_middle_of_it() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.hold(is_seal);
    rig.freeze(5);
    rig.run_until(1000, |rig| rig.is_holding());
    let proposed = rig.configuration.proposed;
    rig.freeze(2);
    rig.release();
    rig.add(table);
    assert_eq!((rig.map().epoch, rig.ever_trailed()), (proposed, vec![2, 5]));
}

#[test]
fn a_change_that_was_left_half_done_is_finished_though_its_reason_has_gone() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    let (node, cluster, base) = (rig.host(5).id, rig.map().cluster, rig.map().epoch);
    (rig.configuration.proposed, rig.configuration.coordinator) = (base.next(), member(2).id);
    rig.ask(Some(5), &Request::Seal { node, cluster, base, epoch: base.next(), known: Default::default() });
    rig.add(table);
    rig.run_until_calm();
}

#[test]
fn members_that_all_find_each_other_slow_do_not_overtake_each_other_for_ever() {
    for count in [3, 5] {
        for round_trip_ms in [450, 600, 800] {
            let mut rig = Rig::new(count);
            rig.hosts.values_mut().for_each(|host| host.lag_ms = round_trip_ms / 2);
            rig.run(5000);
            rig.crash(count);
            rig.run(FAILOVER_MS);
            let (active, proposed) = (rig.map().active().count(), rig.configuration.proposed);
            assert!(
                active == usize::from(count - 1) && !rig.is_active(count),
                "{active} of {count} are active with {round_trip_ms} ms, and proposals up to {proposed}"
            );
        }
    }
}

#[test]
fn a_cluster_of_64_gets_over_two_silent_members_in_half_the_promised_time() {
    for silent in [[1, 2], [1, 64], [63, 64]] {
        let mut rig = Rig::with_many_shards(64);
        let table = rig.create(256);
        rig.add(table);
        let began_ms = rig.now_ms;
        silent.into_iter().for_each(|node| rig.freeze(node));
        rig.add(table);
        assert!(rig.now_ms - began_ms < FAILOVER_MS / 2, "{} ms without {silent:?}", rig.now_ms - began_ms);
        rig.assert_reads(table, 2);
        assert_eq!(rig.ever_trailed(), silent);
    }
}

#[test]
fn the_last_witness_of_64_members_proposes_in_time_when_those_before_it_cannot() {
    for (silent, without_store) in [(&[1][..], &[2][..]), (&[64], &[1, 2]), (&[2, 64], &[1])] {
        let mut rig = Rig::with_many_shards(64);
        let table = rig.create(256);
        rig.add(table);
        let (began_ms, witnesses) = (rig.now_ms, rig.witnesses());
        let number = |rank: &u16| witnesses.get(usize::from(*rank) - 1).copied().unwrap_or(*rank);
        rig.cut_off_from_store.extend(without_store.iter().map(number));
        silent.iter().map(number).for_each(|node| rig.freeze(node));
        rig.add(table);
        assert!(rig.now_ms - began_ms < FAILOVER_MS / 2, "{} ms without {silent:?}", rig.now_ms - began_ms);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_member_of_64_that_hears_from_nobody_keeps_reading_the_configuration_store() {
    let mut rig = Rig::with_many_shards(64);
    rig.hold(|message| (message.from == 64) != (message.to == 64));
    for silent in [62, 63] {
        rig.freeze(silent);
        rig.run_until(FAILOVER_MS, |rig| !rig.is_active(silent) && !rig.is_active(64));
        let epoch = rig.map().epoch;
        rig.run_until(FAILOVER_MS / 2, |rig| rig.host(64).node.epoch() >= Some(epoch));
    }
}
