//! No node has room for a lost member's shards, and their images fill a spare's log. Only their own updates wait.

use super::whole_records::add_to;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::Done;
use farline_protocol::model::ids::MemberIndex;
use std::sync::Arc;

const LOG_BYTES: u64 = 40_000;
const NODES: u16 = 5;
/// Each node has up to 77 of the 128 shards.
const SHARD_BYTES: u64 = 32 << 10;

struct Full {
    rig: Rig,
    table: Shape,
    /// What each record should read.
    counts: Vec<u64>,
    /// The member whose log is full, and a record that it would have to take an image of.
    spare: u16,
    without_room: u64,
    /// The records whose shards have three replicas.
    whole: Vec<u64>,
}

fn fill_a_log() -> Full {
    fill_a_log_after_a_burst(0)
}

/// Every node has just the memory for its shards. One has crashed, and records of one of its shards have been changed.
/// Before that, one update has changed every record in `burst` more of the shards that have the same spare.
fn fill_a_log_after_a_burst(burst: usize) -> Full {
    let settings = Settings { log_bytes: LOG_BYTES, ..Settings::default() };
    let mut rig = Rig::with_many_shards_in(NODES, settings, 77 * SHARD_BYTES);
    let table = rig.create(1 << 15);
    rig.add(table);
    assert_eq!(table.shard_bytes(), SHARD_BYTES);
    rig.crash(NODES);
    rig.run_until(2000, |rig| rig.cause(NODES) == Some(Cause::Lost));
    rig.run(3000);
    let map = Arc::clone(rig.map());
    assert!(!map.is_rebuilding());
    let shard = map.shard_ids().find(|&shard| !map.placement(shard).spares().is_empty()).unwrap();
    let spare = map.members[map.placement(shard).spares()[0].index()].address.port();
    let mut counts = vec![1; table.record_count as usize];
    let is_alike =
        |&other: &_| other != shard && map.placement(other).spares() == map.placement(shard).spares();
    let shards = Vec::from_iter(map.shard_ids().filter(is_alike).take(burst));
    let ids = Vec::from_iter((0..table.record_count).filter(|&id| shards.contains(&table.place(id).shard())));
    if !ids.is_empty() {
        ids.iter().for_each(|&id| counts[id as usize] += 1);
        add_to(&mut rig, table, ids);
    }
    let mut ids = (0..table.record_count).filter(|&id| table.place(id).shard() == shard);
    while rig.activity(spare).log_bytes < LOG_BYTES {
        let id = ids.next().unwrap();
        add_to(&mut rig, table, [id]);
        counts[id as usize] += 1;
        rig.run(100);
    }
    let is_whole = |&id: &u64| map.placement(table.place(id).shard()).spares().is_empty();
    let (without_room, whole) = (ids.next().unwrap(), (0..table.record_count).filter(is_whole).collect());
    Full { rig, table, counts, spare, without_room, whole }
}

impl Full {
    fn add_to(&mut self, ids: &[u64]) {
        add_to(&mut self.rig, self.table, ids.iter().copied());
        ids.iter().for_each(|&id| self.counts[id as usize] += 1);
    }

    #[track_caller]
    fn assert_reads(&mut self) {
        assert_eq!(self.rig.read_at(self.table, 0..self.table.record_count, None).as_ref(), Ok(&self.counts));
    }
}

#[test]
fn the_updates_of_whole_shards_go_on_beside_one_that_waits_for_room() {
    let mut full = fill_a_log();
    let (both, others) = ([full.whole[0], full.without_room], full.whole.clone());
    full.rig.begin_adding(full.table, both);
    for _ in 0..20 {
        full.add_to(&others[..100]);
        full.rig.run(300);
    }
    full.assert_reads();
    assert!(full.rig.activity(full.spare).log_bytes < LOG_BYTES + LOG_BYTES / 4);
    assert!((1..NODES).all(|node| full.rig.activity(node).stall.is_some()), "health must tell of it");

    full.rig.start(NODES + 1);
    full.rig.await_commit();
    both.iter().for_each(|&id| full.counts[id as usize] += 1);
    full.rig.run_until_calm();
    full.assert_reads();
    let map = Arc::clone(full.rig.map());
    assert!(map.short_shards() == 0 && map.standings.iter().all(|it| !it.is_full));
}

#[test]
fn so_they_do_after_one_update_has_filled_the_log_many_times_over() {
    let mut full = fill_a_log_after_a_burst(4);
    assert!(full.rig.activity(full.spare).log_bytes > 3 * LOG_BYTES);
    let others = full.whole.clone();
    for _ in 0..5 {
        full.rig.run(300);
        full.add_to(&others[..100]);
    }
    full.assert_reads();
}

#[test]
fn and_after_such_an_update_has_come_on_top_of_a_full_log_while_a_second_node_fails() {
    let mut full = fill_a_log();
    let (map, table) = (Arc::clone(full.rig.map()), full.table);
    let other = (1..NODES).find(|&node| node != full.spare).unwrap();
    let is_other = |member: &MemberIndex| map.members[member.index()].address.port() == other;
    let (short, whole): (Vec<u64>, Vec<u64>) = (full.whole.iter())
        .partition(|&&id| map.placement(table.place(id).shard()).holders.iter().any(is_other));
    full.rig.run(1000);
    full.rig.freeze(other);
    full.rig.run_until(FAILOVER_MS, |rig| !rig.is_active(other));
    full.add_to(&short);
    assert!(full.rig.activity(full.spare).log_bytes > 4 * LOG_BYTES);
    full.rig.crash(other);
    full.rig.run(10_000);
    full.add_to(&whole[..100]);
    full.assert_reads();
}

#[test]
fn so_do_those_of_short_shards_whose_spares_have_room_and_they_outlast_a_pause_and_a_second_crash() {
    let mut full = fill_a_log();
    let (map, table) = (Arc::clone(full.rig.map()), full.table);
    let number = |member: &MemberIndex| map.members[member.index()].address.port();
    let is_elsewhere =
        |&id: &u64| map.placement(table.place(id).shard()).spares().iter().any(|it| number(it) != full.spare);
    let ids = [(0..).find(is_elsewhere).unwrap(), full.whole[0]];
    full.add_to(&ids);
    let other = (1..NODES).find(|&node| node != full.spare).unwrap();
    for node in [full.spare, other] {
        full.rig.freeze(node);
        full.rig.run(1000);
        full.rig.thaw(node);
        full.rig.run_until(FAILOVER_MS, |rig| rig.is_active(node));
        full.add_to(&ids[1..]);
    }
    full.rig.crash(other);
    full.assert_reads();
    full.rig.run(3000);
    let maps = full.rig.maps.len();
    full.rig.run(10_000);
    assert_eq!(full.rig.maps.len(), maps, "the map has not come to rest");
}

#[test]
fn an_update_that_waits_for_room_times_out_as_one_that_has_not_happened() {
    let mut full = fill_a_log();
    let deadline = Time::from_millis(full.rig.now_ms + 2000);
    full.rig.begin_adding_until(full.table, [full.without_room], deadline);
    full.rig.run_until(3000, |rig| rig.client.has_done());
    let done = full.rig.client.next_done();
    let says_why = |why: &str| why.contains("no node has room");
    assert!(matches!(&done, Some(Done::Update(_, Err(Failure::TimedOut(why)))) if says_why(why)), "{done:?}");
    full.rig.start(NODES + 1);
    full.rig.run(3000);
    full.assert_reads();
}
