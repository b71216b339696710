//! A scan shows one state, also on a replica that has to catch up, or to copy its shard again.

use super::*;
use farline_protocol::map::Floors;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::ScanCommand;
use farline_protocol::wire::message::{Command, Probe};

pub const SCAN: Command = Command::Scan(ScanCommand { job: JobId(1), save: false, unix_milliseconds: 0 });

/// The table, the id and the count of each record that a node's scan visits, in order.
pub fn visits(rig: &mut Rig, node: u16) -> Vec<(usize, u64, u64)> {
    let (mut scan, mut visits) = (rig.host(node).scans.pop().expect("it has begun a scan"), Vec::new());
    while scan.step(|it| visits.push((it.table, it.id, it.record[0]))).expect("the scan goes on") {}
    visits.sort_unstable();
    visits
}

#[test]
fn a_scan_visits_each_record_once_though_its_shard_is_copied_again() {
    let mut rig = Rig::new(4);
    let [changed, unchanged] = [2, 2].map(|records| rig.create(records));
    [changed, unchanged].into_iter().for_each(|table| rig.add(table));
    rig.command(SCAN);
    rig.freeze(3);
    (0..3).for_each(|_| rig.add(changed));

    // The log that node 3 needs is thrown away.
    let closed = rig.host(1).node.latest_cut().expect("it is a member");
    let (map, floors) = (
        (rig.map().cluster, rig.map().epoch),
        Some(Floors { closed, shards: Vec::new(), condensable: Vec::new() }),
    );
    let probe = Request::Probe(Probe {
        map,
        is_witness: true,
        rank: None,
        has_just_woken: false,
        needs_other_judges: false,
        spread_us: 0,
        floors,
        tidings: None,
        obstacle: None,
        stall: None,
        store_trouble: None,
        asks_to_vouch: false,
    });
    [1, 2, 4].into_iter().for_each(|node| _ = rig.ask(Some(node), &probe));
    rig.thaw(3);
    rig.run_until_calm();
    assert!(rig.activity(3).totals.bytes_copied > 0 && rig.count_on(3, changed) == Some(4));
    assert_eq!(visits(&mut rig, 3), [(0, 0, 1), (0, 1, 1), (1, 0, 1), (1, 1, 1)]);
}

/// Such a replica's node takes no cut from the sequencer. But if the epoch ends, it applies the last cut all the same.
#[test]
fn a_scan_does_not_begin_on_a_serving_replica_that_is_still_catching_up() {
    let mut rig = Rig::new(4);
    let table = rig.create(2);
    rig.freeze(3);
    rig.add(table);
    rig.thaw(3);
    rig.run_until(100, |rig| rig.count_on(3, table) == Some(1));

    // Node 3 has said that it has caught up, and misses one more update before it is made to serve.
    rig.hold(|message| matches!(message.request(), Some(Request::Log(_))));
    rig.add(table);

    // Another witness draws that map. The sequencer hears of it and of the scan together, before it drafts a cut.
    rig.cut_off_from_store.push(1);
    rig.run_until(2000, |rig| rig.serving().contains(&3));
    rig.freeze(1);
    rig.begin_asking(None, &Request::Command(SCAN));
    rig.run(5);
    rig.thaw(1);
    rig.cut_off_from_store.clear();

    // A newcomer ends the epoch before its first cut has closed.
    rig.start(5);
    rig.run_until(2000, |rig| rig.is_active(5));
    rig.await_response();
    assert_eq!(rig.count_on(3, table), Some(1));
    assert_eq!(visits(&mut rig, 3), [], "node 3 lacks an update of the state");
    [1, 2].into_iter().for_each(|node| assert_eq!(visits(&mut rig, node), [(0, 0, 2), (0, 1, 2)]));
}
