//! Who become the witnesses and the primaries, where some machines are a little later than others.

use super::*;

const MACHINES: u16 = 16;
/// Too little to be set aside for.
const LAG_MS: u64 = 4;

fn others(rig: &Rig) -> Vec<u16> {
    (1..=MACHINES).filter(|it| !rig.witnesses().contains(it)).collect()
}

fn shards_led_by(rig: &Rig, node: u16) -> usize {
    let map = rig.map();
    map.shard_ids().filter(|&it| map.members[map.primary(it).index()].address.port() == node).count()
}

/// Runs while the `unsteady` lag, and the sequencer by `own_load_ms` besides.
fn run(rig: &mut Rig, milliseconds: u64, unsteady: &[u16], own_load_ms: u64) {
    for _ in 0..milliseconds / 10 {
        let sequencer = rig.witnesses()[0];
        (1..=MACHINES)
            .for_each(|node| rig.host(node).lag_ms = if unsteady.contains(&node) { LAG_MS } else { 0 });
        rig.host(sequencer).lag_ms += own_load_ms;
        rig.run(10);
    }
}

#[test]
fn the_roles_go_to_steady_machines_in_one_change_of_map_and_stay_there() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let table = rig.create(4);
    rig.add(table);
    let unsteady = [rig.witnesses()[0], others(&rig)[0], others(&rig)[1]];
    run(&mut rig, 1700, &unsteady, 0);
    assert_eq!(rig.maps.len(), 1, "the time that is lost has yet to pay for a map");
    run(&mut rig, 2300, &unsteady, 0);
    assert!(unsteady.iter().all(|it| !rig.witnesses().contains(it)), "{:?}", rig.witnesses());
    let map = Clone::clone(rig.map());
    let is_unsteady = |it: &farline_protocol::model::ids::MemberIndex| {
        unsteady.contains(&map.members[it.index()].address.port())
    };
    let without_choice = map.shards.iter().filter(|it| it.holders.iter().all(is_unsteady)).count();
    assert_eq!(unsteady.map(|it| shards_led_by(&rig, it)).iter().sum::<usize>(), without_choice);
    rig.add(table);
    rig.assert_reads(table, 2);
    run(&mut rig, 15_000, &unsteady, 0);
    assert_eq!((rig.maps.len(), rig.ever_trailed()), (2, vec![]));
}

/// Only the other witnesses can tell it so.
#[test]
fn a_sequencer_that_becomes_unsteady_hands_the_cuts_on() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let mut unsteady = others(&rig)[..2].to_vec();
    run(&mut rig, 8000, &unsteady, 0);
    unsteady.push(rig.witnesses()[0]);
    run(&mut rig, 8000, &unsteady, 0);
    assert!(!rig.witnesses().contains(&unsteady[2]) && rig.maps.len() == 2);
}

#[test]
fn a_sequencer_that_is_late_from_its_own_load_stays() {
    // Where machines differ, it takes one try to tell.
    for (unsteady, maps) in [(0, 1), (2, 2)] {
        let mut rig = Rig::with_many_shards(MACHINES);
        let unsteady = others(&rig)[..unsteady].to_vec();
        run(&mut rig, 20_000, &unsteady, LAG_MS);
        assert_eq!(rig.maps.len(), maps);
    }
}

/// Locks go round a late primary, and a change of map would stop everybody.
#[test]
fn where_members_are_gone_round_only_the_sequencers_lateness_is_worth_a_map() {
    let mut rig = Rig::going_round(MACHINES, Settings::default());
    let mut unsteady = others(&rig)[..2].to_vec();
    unsteady.iter().for_each(|&node| rig.host(node).lag_ms = 5 * LAG_MS);
    rig.run(20_000);
    assert_eq!(rig.maps.len(), 1);
    unsteady.push(rig.witnesses()[0]);
    run(&mut rig, 8000, &unsteady, 0);
    assert!(rig.witnesses()[0] != unsteady[2] && rig.maps.len() == 2);
}

#[test]
fn a_short_spell_moves_no_role() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let unsteady = [rig.witnesses()[0], others(&rig)[0], others(&rig)[1]];
    run(&mut rig, 300, &unsteady, 0);
    run(&mut rig, 5000, &[], 0);
    assert_eq!(rig.maps.len(), 1);
}

#[test]
fn two_of_the_new_witnesses_fail_and_the_next_are_steady_and_so_are_the_spares() {
    [Rig::crash, Rig::freeze].into_iter().for_each(lose_two_witnesses);
}

fn lose_two_witnesses(fault: fn(&mut Rig, u16)) {
    let mut rig = Rig::with_many_shards(MACHINES);
    let table = rig.create(4);
    let unsteady = [rig.witnesses()[0], others(&rig)[0], others(&rig)[1]];
    run(&mut rig, 6000, &unsteady, 0);
    rig.add(table);
    let witnesses = rig.witnesses();
    witnesses[..2].iter().for_each(|&node| fault(&mut rig, node));
    rig.add(table);
    rig.assert_reads(table, 2);
    let map = rig.map();
    assert!(map.placement(map.witness_shard).spares().is_empty() && rig.witnesses()[0] == witnesses[2]);
    let mut spares = map.shards.iter().flat_map(|it| it.spares());
    assert!(spares.all(|it| !unsteady.contains(&map.members[it.index()].address.port())));
    assert!(unsteady.iter().all(|it| !rig.witnesses().contains(it)), "{:?}", rig.witnesses());
}

#[test]
fn the_roles_do_not_chase_a_lateness_that_keeps_moving() {
    let mut rig = Rig::with_many_shards(MACHINES);
    for turn in 0..5 {
        let unsteady = [rig.witnesses()[0], others(&rig)[2 * turn], others(&rig)[2 * turn + 1]];
        run(&mut rig, 10_000, &unsteady, 0);
    }
    assert_eq!(rig.maps.len(), 3);
}
