//! A third crash during a rebuild, and the operator who gives up what only the crashed nodes had.

use super::*;
use farline_protocol::map::{Loss, Map, Position};
use farline_protocol::model::ids::{Epoch, NodeId, ShardId};

const RECORDS: u64 = 64;
/// What the first four READs of a copy bring.
const COPIED: u64 = 2 + 4 + 8 + 8;

/// Nodes 2 and 3 have crashed, and nodes 4 and 5 have copied some records from node 1. Then so many are updated.
fn rebuilding(updated: u64) -> (Rig, Shape) {
    let mut rig = Rig::with_settings(5, small_steps());
    let table = rig.create(RECORDS);
    rig.add(table);
    hold_copies_from(&mut rig, table, COPIED);
    rig.crash(2);
    rig.crash(3);
    rig.run_until(2000, |rig| [4, 5].iter().all(|&node| rig.count_on(node, table).is_none()));
    rig.begin_adding(table, 0..updated);
    rig.await_commit();
    (rig, table)
}

fn salvage(rig: &mut Rig, given_up: Option<Vec<NodeId>>) -> Response {
    let (node, epoch) = (rig.host(4).id, rig.map().epoch);
    rig.ask(Some(4), &Request::Salvage { node, epoch, given_up, spared: Vec::new() })
}

fn missing(rig: &mut Rig) -> Vec<NodeId> {
    match salvage(rig, None) {
        Response::Missing { members, stranded, .. } if stranded.len() == 1 => members,
        other => panic!("the response is {other:?}"),
    }
}

#[test]
fn salvage_keeps_what_was_copied_with_its_later_updates_and_the_tables_created_since() {
    let (mut rig, table) = rebuilding(COPIED / 2);
    rig.begin_adding(table, [RECORDS - 1]);
    rig.await_commit();
    let kept = || (0..COPIED).chain([RECORDS - 1]);
    let counts = Vec::from_iter(kept().map(|id| if (COPIED / 2..COPIED).contains(&id) { 1 } else { 2 }));
    let new = rig.create(RECORDS);
    rig.add(new);
    rig.crash(1);
    rig.release();
    rig.run(2000);
    let given_up = missing(&mut rig);
    salvage(&mut rig, Some(given_up));
    rig.assert_reads(new, 1);
    assert_eq!(rig.read_at(table, kept(), None), Ok(counts.clone()));
    assert_eq!(rig.read_at(table, [COPIED], None), Err(Failure::Lost(table.table, COPIED)));
    assert_eq!(Vec::from_iter(rig.describe().losses().lost_ids(table)), Vec::from_iter(COPIED..RECORDS - 1));

    // What was kept is copied like anything else.
    rig.start(6);
    rig.add(new);
    rig.run_until_calm();
    rig.crash(4);
    rig.crash(5);
    rig.assert_reads(new, 2);
    assert_eq!(rig.read_at(table, kept(), None), Ok(counts));
}

#[test]
fn an_order_to_salvage_is_void_if_it_comes_too_soon_or_names_others_or_the_member_returns() {
    let (mut rig, table) = rebuilding(RECORDS);
    let all = [1, 2, 3].map(|number| member(number).id).to_vec();
    assert!(matches!(salvage(&mut rig, Some(all.clone())), Response::Rejected(_)));

    rig.freeze(1);
    rig.run(2000);
    assert_eq!(missing(&mut rig), all);
    let proposed = rig.configuration.proposed;
    salvage(&mut rig, Some(all[1..].to_vec()));
    rig.run(500);
    assert_eq!(rig.configuration.proposed, proposed);

    rig.hold(|message| matches!(message.request(), Some(Request::Seal { .. })));
    salvage(&mut rig, Some(all));
    rig.run_until(100, |rig| rig.is_holding());
    rig.thaw(1);
    rig.run(100);
    rig.release();
    rig.run_until_calm();
    rig.assert_reads(table, 2);
}

#[test]
fn lost_records_are_counted_as_they_are_listed_though_the_last_row_is_not_full() {
    let mut map = Map::first(crate::CLUSTER, Epoch(1), (1..=3).map(member).collect());
    let shape = Shape { shard_bits: map.shard_bits(), record_count: 200, ..crate::SHAPE };
    let loss = |shard: ShardId| {
        let offset = shape.runs(shard, 0).next().unwrap().start + u64::from(shard.0 % 4) * shape.slot_bytes();
        Loss { from: Position { shard, table: shape.table, offset }, until: shape.table.next() }
    };
    map.losses = map.shard_ids().map(loss).collect();
    let none = Default::default();
    let losses = map.losses_but(&none);
    let lost: Vec<_> = (0..200).filter(|&id| losses.is_lost(shape.place(id))).collect();
    assert!((1..200).contains(&lost.len()));
    assert_eq!((losses.lost_count(shape), Vec::from_iter(losses.lost_ids(shape))), (lost.len() as u64, lost));
}

#[test]
fn lost_records_are_counted_as_they_are_listed_wherever_a_table_and_a_loss_end() {
    for (record_count, shard, rows_kept) in
        (0..13 * 4 * 4).map(|case| (1 + case % 13, case / 13 % 4, case / 52))
    {
        let (shape, shard) = (Shape { record_count, shard_bits: 2, ..crate::SHAPE }, ShardId(shard as u16));
        let offset = shape.runs(shard, 0).next().unwrap().start + rows_kept * shape.slot_bytes();
        let loss = Loss { from: Position { shard, table: shape.table, offset }, until: shape.table.next() };
        let map = Map { losses: vec![loss], ..Map::clone(&crate::map(1, &[1], 1)) };
        let none = Default::default();
        let losses = map.losses_but(&none);
        assert_eq!(losses.lost_count(shape), losses.lost_ids(shape).count() as u64, "{shape:?}, {loss:?}");
    }
}
