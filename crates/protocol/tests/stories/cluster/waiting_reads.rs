//! Reads that cannot be served yet must not keep the nodes busy, since those have to end what the reads wait for.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::limits::FIRST_TABLE;
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::snapshot::Snapshot;
use farline_verbs::outbox::{self, Action};

fn begin_reading(rig: &mut Rig, table: Shape, ids: impl IntoIterator<Item = u64>, at: Option<Snapshot>) {
    let places = Vec::from_iter(ids.into_iter().map(|id| table.place(id)));
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &places, at);
}

/// Runs for so long, and returns how many slots the client has asked these nodes for.
fn slots_asked(rig: &mut Rig, milliseconds: u64, nodes: &[u16]) -> usize {
    let slots = |message: &Message| {
        let Body::Verbs(_, words) = &message.body else { return 0 };
        let verbs = outbox::parse(words).flatten().filter(|verb| verb.region.0 >= FIRST_TABLE.0);
        // A single word is a link, and no slot.
        verbs
            .map(|verb| match verb.action {
                Action::Read { words: 2.., offsets } => offsets.len(),
                Action::Gather(gather) => gather.count(),
                _ => 0,
            })
            .sum()
    };
    let mut count = 0;
    for _ in 0..milliseconds {
        rig.run(1);
        let sent =
            rig.wire.iter().filter(|message| message.from == rig::CLIENT && nodes.contains(&message.to));
        count += sent.map(slots).sum::<usize>();
    }
    count
}

fn await_reads(rig: &mut Rig, count: usize) {
    for _ in 0..count {
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        assert!(matches!(rig.client.next_done(), Some(Done::Read(_, Ok(_)))));
    }
}

#[test]
fn reads_that_wait_for_an_overdue_cut_fetch_nothing_meanwhile() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.cut_off_from_store = (1..=5).collect();
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.wire.iter().any(unseen_updates::stores_an_update));
    unseen_updates::hold_the_cut_up(&mut rig);
    unseen_updates::replace_the_client(&mut rig);
    rig.run(2000);
    begin_reading(&mut rig, table, 0..4, None);
    assert_eq!(slots_asked(&mut rig, 1000, &[1]), 4);
    begin_reading(&mut rig, table, 0..4, None);
    assert_eq!(slots_asked(&mut rig, 1000, &[1]), 0);
    rig.cut_off_from_store.clear();
    await_reads(&mut rig, 2);
}

#[test]
fn a_read_that_needs_a_dead_member_leaves_the_others_alone_and_holds_no_other_read_up() {
    // With four machines, only primaries are read.
    let mut rig = Rig::with_many_shards(4);
    let table = rig.create(1000);
    rig.cut_off_from_store = (1..=4).collect();
    let victim = (1..=4).find(|node| !rig.witnesses().contains(node)).expect("there are three witnesses");
    let others = Vec::from_iter((1..=4).filter(|&node| node != victim));
    rig.crash(victim);
    begin_reading(&mut rig, table, 0..1000, None);
    assert!(slots_asked(&mut rig, 2000, &others) < 1000);
    let map = rig.map();
    let is_elsewhere =
        |id| map.members[map.primary(table.place(id).shard()).index()].address.port() != victim;
    let id = (0..1000).find(|&id| is_elsewhere(id));
    assert_eq!(rig.read_at(table, id, None), Ok(vec![0]));
    rig.cut_off_from_store.clear();
    await_reads(&mut rig, 1);
}

#[test]
fn reads_at_a_pinned_snapshot_fetch_a_hot_record_once() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        let snapshot = rig.pin(pin);
        rig.add(table);
        (0..10).for_each(|_| begin_reading(&mut rig, table, [2], Some(snapshot)));
        assert_eq!(slots_asked(&mut rig, 50, &[1, 2, 3]), 1);
        for _ in 0..10 {
            assert!(matches!(rig.client.next_done(), Some(Done::Read(_, Ok(read))) if read.words(0)[0] == 0));
        }
    });
}

#[test]
fn the_first_read_under_a_new_map_fetches_its_records_once() {
    for clock_lag_ms in [0, 30] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.freeze(5);
        rig.run_until(1000, |rig| !rig.is_active(5));
        rig.add(table);
        unseen_updates::replace_the_client(&mut rig);
        rig.hold(|message| matches!(message.request(), Some(Request::Clock(..))));
        begin_reading(&mut rig, table, 0..4, None);
        let early = slots_asked(&mut rig, clock_lag_ms, &[1, 2, 3]);
        assert!(!rig.client.has_done());
        rig.release();
        assert_eq!(early + slots_asked(&mut rig, 100, &[1, 2, 3]), 4);
        await_reads(&mut rig, 1);
    }
}

#[test]
fn rounds_that_wait_in_vain_for_the_clock_make_room_for_a_read_of_a_snapshot() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    let snapshot = rig.pin(Pin::ALL);
    rig.add(table);
    unseen_updates::replace_the_client(&mut rig);
    rig.hold(|message| matches!(message.request(), Some(Request::Clock(..))));
    // The updates keep a writer in the cluster, so that every round needs the clock.
    for _ in 0..20 {
        begin_reading(&mut rig, table, 0..4, None);
        rig.add(table);
        rig.run(160);
    }
    assert_eq!(rig.read_at(table, [0], Some(snapshot)), Ok(vec![0]));
    rig.release();
    await_reads(&mut rig, 20);
}
