//! An update that a spare holds survives the crash of its other two holders, whole (C8).

use super::*;
use farline_protocol::model::ids::NodeId;

const RECORDS: u64 = 64;
const CHANGED: [u64; 4] = [3, 40, 41, 63];

fn is_copying(message: &Message) -> bool {
    message.copied_offset().is_some()
}

/// Every record is at 1, the nodes `gone` have crashed, and no new replica gets anything.
pub fn rebuilding(nodes: u16, records: u64, gone: &[u16]) -> (Rig, Shape) {
    let mut rig = Rig::new(nodes);
    let table = rig.create(records);
    rig.add(table);
    rig.hold(is_copying);
    gone.iter().for_each(|&node| rig.crash(node));
    rig.run_until(2000, |rig| gone.iter().all(|&node| !rig.is_active(node)));
    (rig, table)
}

pub fn add_to(rig: &mut Rig, table: Shape, ids: impl IntoIterator<Item = u64>) {
    rig.begin_adding(table, ids);
    rig.await_commit();
}

/// Crashes these nodes, and has `coordinator` give up all who are missing.
pub fn crash_and_salvage(rig: &mut Rig, nodes: &[u16], coordinator: u16) {
    nodes.iter().for_each(|&node| rig.crash(node));
    rig.release();
    rig.run(3000);
    let (node, epoch) = (rig.host(coordinator).id, rig.map().epoch);
    let order =
        |given_up: Option<Vec<NodeId>>| Request::Salvage { node, epoch, given_up, spared: Vec::new() };
    let Response::Missing { members, .. } = rig.ask(Some(coordinator), &order(None)) else {
        panic!("nothing is stranded")
    };
    rig.ask(Some(coordinator), &order(Some(members)));
    rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > epoch);
}

#[track_caller]
pub fn assert_only_these_are_left(rig: &mut Rig, table: Shape, ids: &[u64], count: u64) {
    assert_eq!(rig.read_at(table, ids.iter().copied(), None), Ok(vec![count; ids.len()]));
    let lost = Vec::from_iter((0..table.record_count).filter(|id| ids.binary_search(id).is_err()));
    assert_eq!(Vec::from_iter(rig.describe().losses().lost_ids(table)), lost);
    assert_eq!(rig.describe().losses().lost_count(table), lost.len() as u64);
    assert_eq!(rig.read_at(table, [lost[0]], None), Err(Failure::Lost(table.table, lost[0])));
}

#[test]
fn an_update_during_a_rebuild_survives_the_crash_of_its_serving_replicas() {
    for (gone, then) in [(&[3][..], &[1, 2][..]), (&[2, 3], &[1])] {
        let (mut rig, table) = rebuilding(6, RECORDS, gone);
        (0..2).for_each(|_| add_to(&mut rig, table, CHANGED));
        let spare = rig.witnesses()[2];
        crash_and_salvage(&mut rig, then, spare);
        assert_only_these_are_left(&mut rig, table, &CHANGED, 3);

        // They take updates, and are copied, like any others.
        add_to(&mut rig, table, CHANGED);
        rig.run_until_calm();
        let serving = rig.serving();
        serving[..2].iter().for_each(|&node| rig.crash(node));
        assert_only_these_are_left(&mut rig, table, &CHANGED, 4);
    }
}

#[test]
fn either_of_two_spares_has_the_update_by_itself() {
    for (survivor, other) in [(1, 2), (2, 1)] {
        let (mut rig, table) = rebuilding(6, RECORDS, &[2, 3]);
        add_to(&mut rig, table, CHANGED);
        let holders = rig.witnesses();
        crash_and_salvage(&mut rig, &[1, holders[other]], holders[survivor]);
        assert_only_these_are_left(&mut rig, table, &CHANGED, 2);
    }
}

#[test]
fn a_member_that_seems_to_trail_is_not_counted_on_for_the_rest_of_a_record() {
    let mut rig = Rig::new(6);
    let table = rig.create(RECORDS);
    rig.add(table);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    add_to(&mut rig, table, CHANGED);
    assert_eq!(rig.map().short_shards(), 0);
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_only_these_are_left(&mut rig, table, &CHANGED, 2);
}

#[test]
fn what_a_former_spare_has_is_kept_and_is_brought_up_to_date() {
    let (mut rig, table) = rebuilding(7, RECORDS, &[3]);
    add_to(&mut rig, table, [3, 40]);
    let former = rig.witnesses()[2];
    rig.freeze(former);
    rig.run_until(1000, |rig| !rig.is_active(former));
    add_to(&mut rig, table, [40, 41]);
    let spare = rig.witnesses()[2];
    rig.thaw(former);
    crash_and_salvage(&mut rig, &[1, 2], spare);
    assert_eq!(rig.read_at(table, [3, 40, 41], None), Ok(vec![2, 3, 2]));
    assert_eq!(rig.describe().losses().lost_count(table), RECORDS - 3);
}

#[test]
fn an_image_is_given_up_if_nobody_can_tell_whether_its_record_changed_later() {
    let (mut rig, table) = rebuilding(8, RECORDS, &[3]);
    let mut spares = Vec::new();
    for ids in [[3, 40], [40, 50]] {
        add_to(&mut rig, table, ids);
        let spare = rig.witnesses()[2];
        rig.freeze(spare);
        rig.run_until(1000, |rig| !rig.is_active(spare));
        spares.push(spare);
    }
    add_to(&mut rig, table, [63]);
    rig.thaw(spares[0]);
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2, spares[1]], spare);
    assert_only_these_are_left(&mut rig, table, &[63], 2);
}

/// Of the three machines that held the update when it was acknowledged, only two crash. Nobody can tell whether the record
/// has changed since, so it is not served. But the third still hands it over.
#[test]
fn an_update_that_outlives_two_of_its_first_holders_and_a_later_spare_is_among_the_remnants() {
    let (mut rig, table) = rebuilding(8, RECORDS, &[3]);
    add_to(&mut rig, table, [3]);
    let first = rig.witnesses()[2];
    rig.freeze(first);
    rig.run_until(1000, |rig| !rig.is_active(first));
    add_to(&mut rig, table, [63]);
    rig.thaw(first);
    let later = rig.witnesses()[2];
    let bystander = (4..=8).find(|node| ![first, later].contains(node)).unwrap();
    [1, 2, later].into_iter().for_each(|node| rig.crash(node));
    rig.run(3000);
    let request = Request::Remnants(farline_protocol::map::Position::start_of(table.place(3).shard()));
    let Response::Remnants(remnants) = rig.ask(Some(first), &request) else {
        panic!("it answers out of turn")
    };
    let found = Vec::from_iter(remnants.found.iter().map(|it| (it.id, &it.record[..8])));
    assert_eq!(found, [(3, &2u64.to_le_bytes()[..])]);
    crash_and_salvage(&mut rig, &[], bystander);
    assert_eq!(rig.read_at(table, [3], None), Err(Failure::Lost(table.table, 3)));
}

#[test]
fn a_spare_that_misses_the_last_cut_of_its_epoch_has_its_records_all_the_same() {
    let (mut rig, table) = rebuilding(7, RECORDS, &[3]);
    add_to(&mut rig, table, [3]);
    let former = rig.witnesses()[2];
    rig.begin_adding(table, [40]);
    let stores_a_change = move |message: &Message| matches!(message.request(), Some(Request::Store(it)) if message.to == former && !it.cut.advances.is_empty());
    rig.run_until(100, |rig| rig.wire.iter().any(stores_a_change));
    rig.freeze(former);
    rig.await_commit();
    assert!(!rig.is_active(former));
    let spare = rig.witnesses()[2];
    rig.thaw(former);
    crash_and_salvage(&mut rig, &[1, 2], spare);
    assert_only_these_are_left(&mut rig, table, &[3, 40], 2);
}

#[test]
fn more_images_than_fit_in_a_message_are_kept_and_a_table_that_has_them_all_loses_nothing() {
    let (mut rig, table) = rebuilding(6, 20_000, &[3]);
    rig.add(table);
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2], spare);
    rig.assert_reads(table, 2);
    assert!(rig.map().losses.is_empty() && rig.describe().rescued.all().next().is_none());
    rig.run_until_calm();
    rig.run_until(1000, |rig| rig.activity(spare).log_bytes == 0);
}

#[test]
fn a_spare_fetches_a_record_once_and_from_whichever_replica_responds() {
    for silent in [1, 2] {
        let (mut rig, table) = rebuilding(6, RECORDS, &[3]);
        add_to(&mut rig, table, [0]);
        rig.hold(move |message| is_copying(message) || (message.is_fetch() && message.to == silent));
        rig.begin_adding(table, CHANGED);
        rig.run_until(50, |rig| rig.client.has_done());
        rig.await_commit();
        rig.hold(|message| is_copying(message) || message.is_fetch());
        add_to(&mut rig, table, CHANGED);
    }
}

#[test]
fn a_spare_that_can_reach_no_serving_replica_holds_updates_up_for_less_than_a_failover() {
    let mut rig = Rig::with_many_shards(8);
    let table = rig.create(512);
    rig.hold(is_copying);
    let map = std::sync::Arc::clone(rig.map());
    let is_apart =
        |it: &&farline_protocol::map::Placement| it.holders.iter().all(|it| !map.witnesses().contains(it));
    let shard = map.shards.iter().position(|it| is_apart(&it)).expect("some shard is on no witness");
    let holder = |rig: &Rig, rank: usize| {
        rig.map().members[rig.map().shards[shard].holders[rank].index()].address.port()
    };
    let gone = holder(&rig, 2);
    rig.crash(gone);
    rig.run_until(2000, |rig| !rig.is_active(gone));
    let [first, second, spare] = [0, 1, 2].map(|rank| holder(&rig, rank));
    rig.hold(move |message| {
        let is_between = |one, other| [[one, other], [other, one]].contains(&[message.from, message.to]);
        is_copying(message) || is_between(spare, first) || is_between(spare, second)
    });
    rig.add(table);
    assert!(!rig.is_active(spare));
}

#[test]
fn the_configuration_store_does_not_have_to_name_the_rescued_records() {
    let stored_bytes = [64, 4].map(|one_in| {
        let (mut rig, table) = rebuilding(6, 40_000, &[3]);
        let mut random = fastrand::Rng::with_seed(1);
        let ids = Vec::from_iter((1..table.record_count).filter(|_| random.u8(..one_in) == 0));
        add_to(&mut rig, table, ids.clone());
        let spare = rig.witnesses()[2];
        crash_and_salvage(&mut rig, &[1, 2], spare);
        assert_only_these_are_left(&mut rig, table, &ids, 2);
        rig.configuration.to_stored().len()
    });
    assert!(stored_bytes[1] < stored_bytes[0] + 200, "{stored_bytes:?}");
}

#[test]
fn the_names_of_rescued_records_outlast_all_who_took_part_in_the_salvage() {
    let (mut rig, table) = rebuilding(6, RECORDS, &[3]);
    add_to(&mut rig, table, CHANGED);
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2], spare);
    for (old, new) in (4..=6).zip(7..) {
        rig.run_until_calm();
        rig.crash(old);
        rig.start(new);
        rig.run_until(FAILOVER_MS, |rig| rig.is_active(new) && !rig.is_active(old));
        rig.client.introduce(rig.configuration.addresses());
        rig.describe();
    }
    assert_only_these_are_left(&mut rig, table, &CHANGED, 2);
}

#[test]
fn a_second_salvage_loses_what_only_the_first_rescued_even_for_a_member_that_misses_its_map() {
    let (mut rig, table) = rebuilding(10, RECORDS, &[3]);
    add_to(&mut rig, table, CHANGED);
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2], spare);
    rig.run_until_calm();
    rig.run(500);

    rig.hold(is_copying);
    let gone = rig.serving();
    rig.crash(gone[2]);
    rig.run_until(2000, |rig| !rig.is_active(gone[2]));
    add_to(&mut rig, table, [40, 63]);
    let spare = rig.witnesses()[2];
    let absent = *rig.hosts.keys().find(|node| !rig.witnesses().contains(node)).expect("some are idle");
    gone[..2].iter().for_each(|&node| rig.crash(node));
    rig.run(3000);
    rig.cut_off_from_store.push(absent);
    rig.hold(move |message| message.to == absent && matches!(message.request(), Some(Request::Open(_))));
    let epoch = rig.map().epoch;
    rig.give_up_the_missing(spare);
    rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > epoch);
    rig.freeze(absent);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(absent));
    rig.release();
    rig.cut_off_from_store.clear();
    rig.thaw(absent);
    rig.run_until_calm();

    assert_eq!(rig.read_at(table, [40, 63], None), Ok(vec![3, 3]));
    let rescued = [40, 63].map(|id| (table.table, table.place(id).offset()));
    assert!(rig.hosts.values().all(|host| host.node.rescued().is_some_and(|it| it.all().eq(rescued))));
}

/// A witness probes anyway, so none of the shard's holders is one.
#[test]
fn a_spare_that_can_reach_no_serving_replica_is_found_though_the_map_keeps_changing() {
    let mut rig = Rig::with_many_shards(10);
    let table = rig.create(1024);
    rig.hold(is_copying);
    let witnesses = rig.witnesses();
    let gone = (1..).find(|node| !witnesses.contains(node)).expect("most are no witness");
    rig.crash(gone);
    rig.run_until(2000, |rig| !rig.is_active(gone));
    let map = std::sync::Arc::clone(rig.map());
    let with_a_spare = map.shards.iter().filter(|placement| !placement.spares().is_empty());
    let mut holders =
        with_a_spare.map(|it| [0, 1, 2].map(|rank| map.members[it.holders[rank].index()].address.port()));
    let [first, second, spare] = holders
        .find(|holders| holders.iter().all(|node| !witnesses.contains(node)))
        .expect("one is on no witness");
    rig.hold(move |message| {
        let is_between = |one, other| [[one, other], [other, one]].contains(&[message.from, message.to]);
        is_copying(message) || is_between(spare, first) || is_between(spare, second)
    });

    rig.begin_adding(table, 0..table.record_count);
    let (began_ms, mut newcomers) = (rig.now_ms, 11..);
    rig.run_until(FAILOVER_MS, |rig| {
        if (rig.now_ms - began_ms).is_multiple_of(600) {
            rig.start_as(newcomers.next().expect("there is no last"), |member| member.memory_bytes = 0);
        }
        rig.client.has_done()
    });
    rig.await_commit();
}
