//! A copy that takes long replays the log as it goes, so the changes to its shard do not fill the log (C6).

use super::whole_records::crash_and_salvage;
use super::*;

/// With the lag of node 4, they take over 10 s to copy.
const RECORDS: u64 = 4000;
const PER_UPDATE: u64 = 500;
const LOG_BYTES: u64 = 200_000;

/// The updates so far, and what they add up to in each record.
struct Traffic {
    table: Shape,
    counts: Vec<u64>,
    updates: u64,
}

impl Traffic {
    /// Each update is spread over the table, so it has slots that have been copied and slots that have not.
    fn update(&mut self, rig: &mut Rig) {
        let stride = RECORDS / PER_UPDATE;
        let ids = (self.updates % stride..RECORDS).step_by(stride as usize);
        ids.clone().for_each(|id| self.counts[id as usize] += 1);
        self.updates += 1;
        rig.begin_adding(self.table, ids);
        rig.run_until(2000, |rig| rig.client.has_done());
        rig.await_commit();
    }

    /// Goes on until node 4 has no more than so much left to copy.
    fn until_left(&mut self, rig: &mut Rig, bytes: u64) {
        while rig.activity(4).rebuild_left_bytes > bytes {
            self.update(rig);
        }
    }
}

/// Node 4 has begun to copy the shard, since `leave` has taken node 3 from it.
fn copying(leave: fn(&mut Rig)) -> (Rig, Traffic) {
    let mut rig = Rig::with_settings(4, Settings { log_bytes: LOG_BYTES, ..small_steps() });
    let table = rig.create(RECORDS);
    leave(&mut rig);
    rig.run_until(2000, |rig| rig.activity(4).rebuild_left_bytes > 0);
    rig.host(4).lag_ms = 20;
    (rig, Traffic { table, counts: vec![0; RECORDS as usize], updates: 0 })
}

#[test]
fn updates_go_on_though_the_changes_during_one_copy_are_more_than_the_log_holds() {
    let ways: [fn(&mut Rig); 2] = [|rig| rig.crash(3), |rig| _ = rig.ask(Some(3), &Request::Drain)];
    for leave in ways {
        let (mut rig, mut traffic) = copying(leave);
        traffic.until_left(&mut rig, 0);
        rig.host(4).lag_ms = 0;
        rig.run_until(FAILOVER_MS, |rig| rig.serving().contains(&4) && !rig.serving().contains(&3));
        rig.run(100);
        assert_eq!(rig.activity(4).totals.bytes_copied, traffic.table.shard_bytes());
        assert!(rig.activity(4).totals.bytes_replayed > 2 * LOG_BYTES);
        [1, 2].into_iter().for_each(|node| rig.crash(node));
        assert_eq!(rig.read_at(traffic.table, 0..RECORDS, None), Ok(traffic.counts));
    }
}

#[test]
fn a_table_that_is_created_meanwhile_misses_nothing() {
    let (mut rig, mut traffic) = copying(|rig| rig.crash(3));
    traffic.until_left(&mut rig, traffic.table.shard_bytes() / 4 * 3);
    let new = rig.create(16);
    rig.add(new);
    traffic.until_left(&mut rig, 0);
    rig.host(4).lag_ms = 0;
    rig.run_until_calm();
    assert_eq!(rig.count_on(4, new), Some(1));
}

#[test]
fn a_salvage_in_the_middle_keeps_every_update() {
    let (mut rig, mut traffic) = copying(|rig| rig.crash(3));
    traffic.until_left(&mut rig, traffic.table.shard_bytes() / 2);
    rig.host(4).lag_ms = 0;
    rig.hold(|message| message.copied_offset().is_some());
    crash_and_salvage(&mut rig, &[1, 2], 4);
    assert_eq!(rig.read_at(traffic.table, 0..RECORDS, None), Ok(traffic.counts));
}

/// How long node 4 takes to copy 32 MiB, if it hears from these nodes only every 80 ms.
fn copying_ms(late: &'static [u16]) -> u64 {
    let mut rig = Rig::new(4);
    rig.create(1 << 18);
    rig.crash(3);
    rig.run_until(2000, |rig| rig.activity(4).rebuild_left_bytes > 0);
    rig.cut_off_from_store = Vec::from_iter(1..=4);
    rig.run_until(60_000, |rig| {
        let is_held = !rig.now_ms.is_multiple_of(80);
        rig.hold(move |message| is_held && message.to == 4 && late.contains(&message.from));
        rig.activity(4).rebuild_left_bytes == 0
    })
}

#[test]
fn a_copy_leaves_a_late_source_and_asks_for_more_at_a_time_if_both_are_late() {
    assert!(copying_ms(&[1]).max(copying_ms(&[2])) < 300);
    assert!(copying_ms(&[1, 2]) < 2500);
}

#[test]
fn a_copy_takes_no_trip_for_each_small_table_or_each_time_that_one_has_grown() {
    let mut rig = Rig::new(4);
    let grown = |_| {
        let table = rig.create(1).table;
        rig.command(farline_protocol::wire::message::Command::Grow(table, 100));
        let shape = rig.describe().tables.last().expect("it exists").shape;
        rig.add(shape);
        shape
    };
    let tables = Vec::from_iter((0..30).map(grown));
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 10);
    rig.crash(3);
    rig.run_until(1500, |rig| tables.iter().all(|&table| rig.count_on(4, table) == Some(1)));
}
