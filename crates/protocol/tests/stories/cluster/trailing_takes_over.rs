//! Every active member crashes, and only members that trail are left.

use super::*;
use farline_protocol::client::Done;
use farline_protocol::model::ids::TableId;
use farline_protocol::model::job::ScanCommand;
use farline_protocol::model::schema::{NAME_BYTES_MAX, Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{self, Command};

fn restart(rig: &mut Rig, nodes: [u16; 2]) {
    for node in nodes {
        rig.crash(node);
        rig.start(node);
    }
}

fn is_large(message: &Message) -> bool {
    message.request().is_some_and(|request| message::encode(request).len() > 32 << 10)
}

/// The cut that creates the table is too large for the configuration store. Node 3 pauses at each step of it in turn.
#[test]
fn two_crashes_lose_nothing_though_the_third_member_has_missed_a_large_cut() {
    for messages_taken in 0..3 {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        rig.add(table);
        rig.run(2000);
        let name = |field: u32| format!("f{field:0width$}", width = NAME_BYTES_MAX - 1);
        let schema = (0..4096).fold(Schema::new(), |schema, field| schema.plain(name(field), Type::U8));
        let spec = TableSpec { name: "wide".into(), schema, record_count: 1, nonce: 0 };
        rig.begin_asking(None, &Request::Command(Command::Create(spec)));
        let is_due = |rig: &mut Rig| rig.wire.iter().any(|it| it.to == 3 && is_large(it));
        for _ in 0..messages_taken {
            rig.run_until(100, is_due);
            rig.run(1);
        }
        rig.run_until(100, is_due);
        rig.freeze(3);
        rig.run_until(2000, |rig| !rig.is_active(3));
        rig.client.interrupt();
        rig.client.next_done();
        let Response::Described(before) = rig.command(Command::Describe) else { panic!("it serves") };
        restart(&mut rig, [1, 2]);
        rig.thaw(3);
        rig.assert_reads(table, 1);
        let Response::Described(after) = rig.command(Command::Describe) else { panic!("it serves") };
        assert_eq!(before.tables, after.tables);
    }
}

/// Node 3 has every update, but only the spare, which has no replica, knows the tables and the writers.
#[test]
fn a_map_of_two_keeps_the_spare_that_a_member_which_trails_would_need() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.host(3).lag_ms = 300;
    rig.run_until(3000, |rig| !rig.is_active(3));
    rig.add(table);
    rig.run(3000);
    [3, 4].into_iter().for_each(|node| rig.freeze(node));
    rig.run(8000);
    restart(&mut rig, [1, 2]);
    rig.host(3).lag_ms = 0;
    [3, 4].into_iter().for_each(|node| rig.thaw(node));
    rig.assert_reads(table, 1);
}

/// The same, but the spare has been asked to leave, and has no shard to hand over.
#[test]
fn a_map_of_two_keeps_that_spare_though_it_is_being_drained() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.host(3).lag_ms = 300;
    rig.run_until(3000, |rig| !rig.is_active(3));
    rig.add(table);
    rig.ask(Some(4), &Request::Drain);
    rig.run(8000);
    assert_eq!(rig.witnesses(), [1, 2, 4]);
    [3, 4].into_iter().for_each(|node| rig.freeze(node));
    rig.run_until(3000, |rig| !rig.is_active(4));
    restart(&mut rig, [1, 2]);
    rig.host(3).lag_ms = 0;
    [3, 4].into_iter().for_each(|node| rig.thaw(node));
    rig.assert_reads(table, 1);
    // Node 3 may have to serve a long probation first.
    rig.run_until(3 * FAILOVER_MS, |rig| rig.host(4).has_exited);
}

/// It would end before it had heard of that map, which counts on it for the third copy of the metadata.
#[test]
fn a_node_that_is_about_to_end_is_not_made_a_witness_for_an_application_that_came_late() {
    let mut rig = Rig::new(3);
    rig.create(4);
    rig.freeze(3);
    rig.run_until(3000, |rig| !rig.is_active(3));
    rig.hold(|message| matches!(message.request(), Some(Request::Enlist(_))));
    rig.start(4);
    rig.run_until(1000, |rig| rig.is_holding());
    rig.send_stray(4, Request::Drain);
    rig.run(10);
    rig.hold(|message| message.to == 4 && matches!(message.request(), Some(Request::Open(_))));
    rig.cut_off_from_store = vec![4];
    rig.run_until(1000, |rig| rig.host(4).has_exited);
    assert_eq!(rig.witnesses(), [1, 2]);
}

/// Node 3 has the last replica, and only node 4 can draw the map in which it takes over.
#[test]
fn a_member_is_heard_again_after_another_process_has_answered_at_its_address() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.freeze(3);
    rig.add(table);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.run(2000);
    rig.break_links(3);
    let away = rig.hosts.remove(&3).expect("it is running");
    rig.start(3);
    rig.run(500);
    rig.crash(3);
    rig.hosts.insert(3, away);
    rig.thaw(3);
    rig.assert_reads(table, 1);
}

/// Cuts have been made without node 3, and two machines are left to be active before it catches up.
#[test]
fn a_member_that_has_caught_up_under_a_map_of_two_goes_on_alone() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.freeze(3);
    rig.add(table);
    let later = rig.create(4);
    rig.add(later);
    rig.crash(4);
    rig.run_until(3000, |rig| !rig.is_active(4));
    rig.run(10);
    rig.cut_off_from_store = vec![1, 2, 3];
    rig.thaw(3);
    rig.run(500);
    assert!(!rig.is_active(3));
    restart(&mut rig, [1, 2]);
    rig.cut_off_from_store.clear();
    [table, later].into_iter().for_each(|it| rig.assert_reads(it, 1));
    rig.add(later);
    rig.assert_reads(later, 2);
}

/// The log of some of its shards has gone with their other holders. The sequencer knows whether there was anything in it.
#[test]
fn a_salvage_keeps_the_shards_of_a_member_that_trails_only_if_it_has_missed_no_update() {
    for is_updated in [false, true] {
        let mut rig = Rig::with_many_shards(5);
        let table = rig.create(256);
        rig.add(table);
        let sequencer = rig.map().members[rig.map().sequencer().index()].address.port();
        let trailing = (1..=5).find(|it| !rig.witnesses().contains(it)).expect("there are three");
        let is_on = |rig: &Rig, node, id| super::lagging::holders(rig, table, id).contains(&node);
        let held = Vec::from_iter((0..256).filter(|&id| is_on(&rig, trailing, id)));
        rig.freeze(trailing);
        rig.run_until(2000, |rig| !rig.is_active(trailing));
        let unwritten = rig.create(256);
        if is_updated {
            rig.add(table);
        }
        rig.run(200);
        let alone = Vec::from_iter(held.into_iter().filter(|&id| !is_on(&rig, sequencer, id)));
        (1..=5).filter(|it| ![sequencer, trailing].contains(it)).for_each(|node| rig.crash(node));
        rig.thaw(trailing);
        rig.run(4000);
        rig.give_up_the_missing(sequencer);
        rig.start(6);
        rig.run_until_calm();
        assert!(alone.len() > 20);
        for &id in &alone {
            let expected = if is_updated { Err(Failure::Lost(table.table, id)) } else { Ok(vec![1]) };
            assert_eq!(rig.read_at(table, [id], None), expected);
        }
        let description = rig.describe();
        let kept = Vec::from_iter((0..256).filter(|&id| !description.losses().is_lost(unwritten.place(id))));
        assert_eq!(rig.read_at(unwritten, kept.iter().copied(), None), Ok(vec![0; kept.len()]));
    }
}

/// Node 3 cannot tell whether it has missed an update, so it can vouch for no record.
#[test]
fn a_salvage_goes_on_from_members_that_trail_and_serves_nothing_that_may_be_stale() {
    for coordinator in [3, 5] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        [3, 5].into_iter().for_each(|node| rig.freeze(node));
        rig.add(table);
        let unseen = rig.create(4);
        rig.hold(|message| message.from == rig::CLIENT);
        rig.begin_adding(unseen, 0..4);
        rig.run(1);
        [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
        rig.release();
        [3, 5].into_iter().for_each(|node| rig.thaw(node));
        rig.run(4000);
        rig.give_up_the_missing(coordinator);
        rig.start(6);
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let update = rig.client.next_done();
        assert!(matches!(update, Some(Done::Update(_, Err(_)))), "it ended as {update:?}");
        for id in 0..4 {
            assert_eq!(rig.read_at(table, [id], None), Err(Failure::Lost(table.table, id)));
        }

        let new = rig.create(4);
        assert_ne!(new.table, unseen.table);
        rig.add(new);
        rig.run_until_calm();
        rig.assert_reads(new, 1);
    }
}

/// A checkpoint with a damaged table replaces none from before the damage.
#[test]
fn a_checkpoint_counts_as_damaged_after_a_salvage_that_may_have_lost_tables_of_which_nobody_knows() {
    let mut rig = Rig::new(4);
    rig.freeze(3);
    rig.run_until(2000, |rig| !rig.is_active(3));
    rig.create(4);
    [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.run(4000);
    rig.give_up_the_missing(3);
    rig.run(1000);
    let Command::Scan(scan) = super::scans::SCAN else { unreachable!("it scans") };
    rig.command(Command::Scan(ScanCommand { save: true, ..scan }));
    let [scan] = &rig.host(3).scans[..] else { panic!("one scan was ordered") };
    let damaged = Vec::from_iter(scan.damaged.iter().map(|(entry, _)| &entry.spec.name));
    assert_eq!(damaged, [farline_protocol::model::metadata::UNKNOWN_TABLES]);
}

/// An empty table is grown to 1,000 records while node 3 trails, and only that node survives.
fn salvaged_after_an_unseen_growth() -> (Rig, TableId) {
    let mut rig = Rig::new(4);
    let table = rig.create(0).table;
    rig.run(200);
    rig.freeze(3);
    rig.run_until(2000, |rig| !rig.is_active(3));
    rig.command(Command::Grow(table, 1000));
    [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.run(4000);
    rig.give_up_the_missing(3);
    [5, 6].into_iter().for_each(|node| rig.start(node));
    rig.run_until_calm();
    (rig, table)
}

#[test]
#[ignore = "an open bug: no survivor knows the table's last size"]
fn all_the_records_of_a_growth_that_the_survivors_have_missed_are_listed_as_lost() {
    let description = salvaged_after_an_unseen_growth().0.describe();
    assert_eq!(description.losses().lost_count(description.tables[0].shape), 1000);
}

#[test]
fn a_table_that_may_have_grown_unseen_does_not_pass_for_whole_after_a_salvage() {
    let (mut rig, table) = salvaged_after_an_unseen_growth();
    let shape = rig.describe().tables[0].shape;
    assert_eq!(shape.record_count, 1);
    assert_eq!(rig.read_at(shape, [0], None), Err(Failure::Lost(table, 0)));
    let growth = rig.command(Command::Grow(table, 1000));
    assert!(matches!(growth, Response::Rejected(_)), "{growth:?}");
}

/// Every operation waits for the shards that it has to serve alone, and for no others.
#[test]
fn a_member_that_has_to_take_over_replays_first_what_it_must_serve() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1024);
    let &[first, second, slow] = &rig.witnesses()[..] else { panic!("there are three") };
    rig.hold(move |message| matches!(message.request(), Some(Request::Log(_))) && message.from == slow);
    rig.freeze(slow);
    (0..3).for_each(|_| rig.add(table));
    rig.thaw(slow);
    [first, second].into_iter().for_each(|node| rig.crash(node));
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(slow));
    rig.run(50);

    let (map, id) = (std::sync::Arc::clone(rig.map()), rig.host(slow).id);
    let serves = |shard| map.placement(shard).serving().contains(&map.index_of(id).expect("it is a member"));
    let mut asked = Vec::new();
    for message in rig.wire.iter().filter(|message| message.from == slow) {
        if let Some(Request::Log(request)) = message.request()
            && request.epoch == map.epoch
        {
            asked.extend(request.cursors.iter().chain(&request.inquiries).map(|cursor| cursor.shard));
        }
    }
    assert!(!asked.is_empty() && asked.iter().copied().all(serves), "it asks for {asked:?}");
    rig.release();
    rig.assert_reads(table, 3);
    rig.run_until_calm();
}
