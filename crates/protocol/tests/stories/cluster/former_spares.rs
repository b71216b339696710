//! A burst fills the logs of a late member's spares, and its shards are then copied to other nodes than those.

use super::whole_records::add_to;
use super::*;
use std::sync::Arc;

const LOG_BYTES: u64 = 40_000;
const NODES: u16 = 6;
const RECORDS: u64 = 1 << 13;
/// So many change once more. A copy that is held has no interlude, so its shard's edits would fill the log in the end.
const AGAIN: u64 = 1 << 10;

#[test]
fn updates_go_on_while_the_images_of_former_spares_wait_for_the_copies() {
    let settings = Settings { log_bytes: LOG_BYTES, ..Settings::default() };
    let mut rig = Rig::with_many_shards_and(NODES, settings);
    let table = rig.create(RECORDS);
    rig.hold(|message| message.copied_offset().is_some());
    rig.freeze(NODES);
    rig.run_until(1000, |rig| rig.cause(NODES) == Some(Cause::Late));
    rig.add(table);
    rig.run_until(2000, |rig| rig.cause(NODES) == Some(Cause::Behind));
    rig.run(500);
    let log_bytes = |rig: &mut Rig| (1..NODES).map(|node| rig.activity(node).log_bytes).max().unwrap();
    let after_burst = log_bytes(&mut rig);
    assert!(after_burst > 3 * LOG_BYTES);

    for first in (0..AGAIN).step_by(64) {
        add_to(&mut rig, table, first..first + 64);
        rig.run(60);
        assert!(log_bytes(&mut rig) < after_burst + LOG_BYTES / 4);
    }
    assert!(!rig.map().has_closed_shards());

    rig.crash(NODES);
    rig.release();
    rig.run_until(10_000, |rig| {
        let map = Arc::clone(rig.map());
        map.short_shards() == 0 && map.standings.iter().all(|it| !it.is_full) && log_bytes(rig) == 0
    });
    // That leaves some shards with only their new replica.
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    let counts = Vec::from_iter((0..RECORDS).map(|id| 1 + u64::from(id < AGAIN)));
    assert_eq!(rig.read_at(table, 0..RECORDS, None), Ok(counts));
}
