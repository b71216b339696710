//! Every active member crashes, and only members that trail are left.

use super::*;
use farline_protocol::map::Position;
use farline_protocol::model::schema::{NAME_BYTES_MAX, Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{self, Command, Rejection};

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

/// Orders a salvage for as long as a failover may take, and no map follows.
#[track_caller]
pub fn assert_no_salvage(rig: &mut Rig, coordinator: u16) {
    let maps = rig.maps.len();
    for _ in 0..FAILOVER_MS / 500 {
        let refusal = Rejection::TooLarge(message::LAST_CUT_IS_UNKNOWN.into());
        assert_eq!(rig.order_a_salvage(coordinator), Response::Rejected(refusal));
        rig.run(500);
    }
    assert_eq!(rig.maps.len(), maps, "a map has opened");
}

/// Node 3 cannot tell whether it has missed an update, so it can vouch for no record. It keeps them all for the files.
#[test]
fn a_salvage_from_members_that_trail_is_refused_and_nothing_is_served_that_may_be_stale() {
    for coordinator in [3, 5] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        [3, 5].into_iter().for_each(|node| rig.freeze(node));
        rig.add(table);
        [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
        [3, 5].into_iter().for_each(|node| rig.thaw(node));
        rig.run(4000);
        rig.start(6);
        assert_no_salvage(&mut rig, coordinator);
        let from = Position::start_of(table.place(0).shard());
        let remnants = rig.ask(Some(3), &Request::Remnants(from));
        assert!(matches!(remnants, Response::Remnants(it) if it.found.iter().any(|it| it.id == 0)));
        super::unseen_restores::assert_no_read_ends(&mut rig, table);
    }
}

/// What a salvage listed as lost would fall short of it, and the next checkpoint would pass for whole.
#[test]
fn so_it_is_where_they_have_missed_only_a_new_table_or_a_growth() {
    for is_growth in [false, true] {
        let mut rig = Rig::new(4);
        let table = rig.create(0).table;
        rig.run(200);
        rig.freeze(3);
        rig.run_until(2000, |rig| !rig.is_active(3));
        if is_growth {
            rig.command(Command::Grow(table, 1000));
        } else {
            rig.create(4);
        }
        [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
        rig.thaw(3);
        rig.run(4000);
        assert_no_salvage(&mut rig, 3);
    }
}

/// The refusal gives nothing up, so one active member that comes back still brings every update.
#[test]
fn a_refused_salvage_loses_nothing_if_the_missing_members_come_back() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    rig.freeze(3);
    rig.add(table);
    [1, 2, 4].into_iter().for_each(|node| rig.freeze(node));
    rig.thaw(3);
    rig.run(4000);
    assert_no_salvage(&mut rig, 3);
    [1, 2, 4].into_iter().for_each(|node| rig.thaw(node));
    rig.assert_reads(table, 1);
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
