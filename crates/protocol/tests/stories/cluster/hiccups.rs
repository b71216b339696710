//! Sixteen shared machines, of which some few are always slow for a moment.

use super::*;

const MACHINES: u16 = 16;

/// Runs under load, while three machines at a time, and never a witness, are up to 30 ms late. The `slow` have lags of their own.
fn weather(rig: &mut Rig, table: Shape, milliseconds: u64, slow: &[(u16, u64)]) {
    let (end_ms, mut random) = (rig.now_ms + milliseconds, fastrand::Rng::with_seed(rig.now_ms));
    while rig.now_ms < end_ms {
        let mut others = Vec::from_iter((1..=MACHINES).filter(|it| !rig.witnesses().contains(it)));
        random.shuffle(&mut others);
        rig.hosts.values_mut().for_each(|host| host.lag_ms = 0);
        others
            .into_iter()
            .zip([30, 14, 5])
            .chain(slow.iter().copied())
            .for_each(|(node, lag_ms)| rig.host(node).lag_ms = lag_ms);
        for _ in 0..5 {
            rig.begin_adding(table, 0..1);
            rig.run(10);
        }
        while rig.client.next_done().is_some() {}
    }
}

/// With a member that is no witness.
fn weathered_cluster() -> (Rig, Shape, u16) {
    let mut rig = Rig::new(MACHINES);
    let table = rig.create(4);
    weather(&mut rig, table, 4000, &[]);
    (rig, table, MACHINES)
}

#[test]
fn the_slowest_machine_stays_unless_it_is_far_slower_than_the_rest() {
    let (mut rig, table, slow) = weathered_cluster();
    weather(&mut rig, table, 6000, &[(slow, 45)]);
    assert_eq!(rig.ever_trailed(), [0u16; 0]);
    weather(&mut rig, table, 3000, &[(slow, 250)]);
    assert_eq!(rig.ever_trailed(), [slow]);
}

#[test]
fn a_bad_spell_that_costs_less_than_two_changes_of_map_is_sat_out() {
    let (mut rig, table, slow) = weathered_cluster();
    weather(&mut rig, table, 2000, &[(slow, 90)]);
    weather(&mut rig, table, 500, &[]);
    assert_eq!(rig.ever_trailed(), [0u16; 0]);
}

#[test]
fn a_machine_that_stops_is_not_waited_for_as_long() {
    let (mut rig, table, stopped) = weathered_cluster();
    rig.freeze(stopped);
    weather(&mut rig, table, 600, &[]);
    assert_eq!(rig.ever_trailed(), [stopped]);
}

#[test]
fn a_new_sequencer_makes_as_much_allowance_as_the_old_one() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let (table, former) = (rig.create(4), rig.witnesses());
    let slow = (1..).filter(|it| !former.contains(it)).take(2).chain(former.clone());
    let slow = Vec::from_iter(slow.map(|node| (node, 6)));
    while rig.maps.len() == 1 {
        weather(&mut rig, table, 50, &slow);
        assert!(rig.now_ms < 30_000, "the roles have not moved");
    }
    assert!(!former.contains(&rig.witnesses()[0]));
    rig.freeze(former[0]);
    weather(&mut rig, table, 300, &[]);
    rig.thaw(former[0]);
    weather(&mut rig, table, 200, &[]);
    assert_eq!(rig.ever_trailed(), [0u16; 0]);
}

#[test]
fn a_machine_that_stands_still_for_a_third_of_the_time_stays_if_the_cluster_is_large() {
    for (machines, stays) in [(5, false), (MACHINES, true)] {
        let mut rig = Rig::new(machines);
        let table = rig.create(4);
        while rig.now_ms < 6000 {
            rig.host(5).is_frozen = rig.now_ms % 113 < 40;
            rig.begin_adding(table, 0..1);
            rig.run(2);
        }
        assert_eq!(rig.ever_trailed().is_empty(), stays);
    }
}

#[test]
fn a_member_that_answers_probes_may_lag_a_little_but_not_far() {
    for (lag_ms, stays) in [(40, true), (200, false)] {
        let mut rig = Rig::new(MACHINES);
        let table = rig.create(4);
        while rig.now_ms < 3000 {
            let is_held = !rig.now_ms.is_multiple_of(lag_ms);
            rig.hold(move |it| is_held && it.to == 5 && matches!(it.request(), Some(Request::Apply(_))));
            rig.begin_adding(table, 0..1);
            rig.run(1);
        }
        assert_eq!(rig.ever_trailed().is_empty(), stays);
    }
}
