//! Three machines of five are far away, the witnesses among them. Every update needs one of them.

use super::*;
use farline_protocol::wire::message;

const LAG_MS: u64 = 180;

/// The cluster has had time to arrange itself. Returns the number of the far member that has stayed active.
fn arranged() -> (Rig, Shape, u16) {
    let mut rig = Rig::with_many_shards(5);
    let (table, far) = (rig.create(4096), rig.witnesses());
    far.iter().for_each(|&node| rig.host(node).lag_ms = LAG_MS);
    rig.run(12_000);
    let active = Vec::from_iter(far.iter().copied().filter(|&node| rig.is_active(node)));
    assert_eq!(active.len(), 1, "two of them step aside");
    (rig, table, active[0])
}

#[test]
fn a_spare_that_is_near_makes_the_cuts_in_place_of_the_last_replica_that_is_far() {
    let (mut rig, table, far) = arranged();
    assert!(rig.serving() == [far] && rig.witnesses()[0] != far);
    let maps = rig.maps.len();
    (0..20).for_each(|_| rig.add(table));
    rig.assert_reads(table, 20);
    assert_eq!(rig.maps.len(), maps);
    (1..=5).for_each(|node| rig.host(node).lag_ms = 0);
    rig.run_until_calm();
    assert_eq!(rig.serving()[0], rig.witnesses()[0]);
}

/// One is for the spares to say that they have the records, and one for the far witness to store and apply the cut.
#[test]
fn a_cut_takes_two_trips_to_the_far_member_though_it_changes_records_that_no_spare_has() {
    let (mut rig, table, _) = arranged();
    let sequencer = rig.witnesses()[0];
    for first in (0..8).map(|it| 256 * it) {
        rig.begin_adding(table, first..first + 256);
        let is_sent = |it: &Message| matches!(it.request(), Some(Request::FetchImages(_)));
        rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(is_sent));
        // Other cuts close meanwhile. The one that takes the update counts it as it is made.
        let committed = rig.activity(sequencer).totals.updates_committed;
        let mut took_ms =
            rig.run_until(FAILOVER_MS, |rig| rig.activity(sequencer).totals.updates_committed > committed);
        let closed = rig.activity(sequencer).totals.cuts;
        took_ms += rig.run_until(FAILOVER_MS, |rig| rig.activity(sequencer).totals.cuts != closed);
        rig.await_commit();
        // The first shows the spares that they are slow to get records.
        assert!(first == 0 || took_ms < 5 * LAG_MS / 2, "a cut took {took_ms} ms");
    }
    assert_eq!(rig.read_at(table, 0..2048, None), Ok(vec![1; 2048]));
}

/// Batches follow each other closely, so a record is often fetched ahead while an earlier change to it is under way.
#[test]
fn what_a_spare_has_fetched_ahead_is_never_an_older_version() {
    let (mut rig, table, _) = arranged();
    let (mut random, mut counts, mut checked) = (fastrand::Rng::with_seed(90), [0; 512], 0);
    for _ in 0..40 {
        let mut under_way = 0;
        for _ in 0..8 {
            let first = random.u64(..480);
            rig.begin_adding(table, first..first + 32);
            counts[first as usize..][..32].iter_mut().for_each(|count| *count += 1);
            under_way += 1;
            rig.run(random.u64(..300));
        }
        (0..under_way).for_each(|_| rig.await_commit());
        for (id, host) in (0..512).flat_map(|id| rig.hosts.values().map(move |host| (id, host))) {
            if let Some(image) = host.node.image(table.place(id)) {
                assert_eq!(image[farline_protocol::model::slot::position(0)], counts[id as usize]);
                checked += 1;
            }
        }
    }
    assert!(checked > 1000);
}

/// To one of them the two others are exactly twice as far as those that are near.
#[test]
fn a_sequencer_that_is_far_away_sets_aside_the_others_that_are() {
    let mut rig = Rig::new(5);
    rig.create(4);
    (1..=3).for_each(|node| rig.host(node).lag_ms = LAG_MS / 2);
    rig.run(6000);
    assert!(rig.witnesses()[0] > 3 && rig.map().active().count() == 3);
}

/// They are most of the machines, so they would pass for usual.
#[test]
fn one_map_soon_leaves_the_cuts_to_a_near_machine_however_many_witnesses_are_far() {
    for (lag_ms, witnesses) in [60, 90, LAG_MS].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        for first in 0..3 {
            let mut rig = Rig::with_many_shards(5);
            let table = rig.create(256);
            let mut far = rig.witnesses();
            let others = Vec::from_iter((1..=5).filter(|it| !far.contains(it)));
            far.rotate_left(first);
            far[..3 - witnesses].copy_from_slice(&others[..3 - witnesses]);
            far.iter().for_each(|&node| rig.host(node).lag_ms = lag_ms);
            rig.run_until(2000, |rig| rig.maps.len() > 1);
            rig.add(table);
            rig.run(10_000);
            assert_eq!((rig.maps.len(), rig.map().active().count()), (2, 3), "{far:?} at {lag_ms} ms");
            assert!(!far.contains(&rig.witnesses()[0]), "one of {far:?} makes the cuts at {lag_ms} ms");
        }
    }
}

#[test]
fn a_sequencer_that_is_far_away_and_has_to_stay_leaves_the_cuts_to_another() {
    let mut rig = Rig::new(3);
    let (table, far) = (rig.create(4), rig.witnesses()[0]);
    rig.host(far).lag_ms = LAG_MS;
    rig.run_until(2000, |rig| rig.witnesses()[0] != far);
    rig.add(table);
    rig.run(10_000);
    assert_eq!(rig.maps.len(), 2);
}

#[test]
fn the_map_stays_if_all_machines_are_far_from_each_other() {
    for lag_ms in [10, 13, 30, LAG_MS / 2] {
        let mut rig = Rig::with_many_shards(5);
        let table = rig.create(256);
        (1..=5).for_each(|node| rig.host(node).lag_ms = lag_ms);
        rig.run(10_000);
        rig.add(table);
        assert_eq!(rig.maps.len(), 1);
    }
}

/// At 20 ms no machine counts as remote, and the sequencer finds all the others alike.
#[test]
fn a_sequencer_that_another_witness_finds_late_leaves_a_change_of_map_to_that() {
    let mut rig = Rig::new(3);
    rig.create(4);
    rig.host(1).lag_ms = 20;
    rig.run(3000);
    rig.freeze(3);
    rig.run_until(1500, |rig| !rig.is_active(3));
    assert_eq!(rig.configuration.coordinator, rig.maps[0].1.members[1].id);
}

#[test]
fn a_rebuild_does_not_follow_hard_upon_a_change_of_map_that_needed_a_far_member() {
    let mut rig = Rig::new(4);
    let (table, far) = (rig.create(4), rig.witnesses()[0]);
    rig.freeze(4);
    rig.run(3500);
    rig.host(far).lag_ms = 2 * LAG_MS;
    rig.run_until(FAILOVER_MS, |rig| rig.witnesses()[0] != far);
    let maps = rig.maps.len();
    rig.add(table);
    assert_eq!((rig.maps.len(), rig.cause(4)), (maps, Some(Cause::Late)));
    // It has no shard, so the map that gives it up also lets it go.
    rig.run_until(FAILOVER_MS, |rig| rig.map().members.len() == 3);
}

/// Its first probes of the others that are far take longer than one that trails is given to find a link down.
#[test]
fn a_far_member_that_begins_to_trail_takes_no_link_for_down() {
    let mut rig = Rig::with_many_shards(5);
    rig.create(256);
    rig.witnesses().into_iter().for_each(|node| rig.host(node).lag_ms = LAG_MS);
    rig.hold(|it| {
        let Body::Response(Ok(words)) = &it.body else { return false };
        matches!(message::decode(words), Ok(Response::Status(status)) if !status.missed.is_empty())
    });
    rig.run(4000);
    assert!(!rig.is_holding() && rig.map().active().count() == 3);
}
