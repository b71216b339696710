//! Large updates that reach the combiner give it only so much work at a time.

use super::turns::{ADD, ONE, OTHER, outcome_within, send, start, steps};
use super::*;
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::update::Outcome;
use farline_protocol::wire::forwarding::Errand;
use farline_protocol::wire::layout;

const SIZE: u64 = 40_000;
/// With no turn, this is an ordinary update that goes straight to the combiner.
const FORWARDED: Errand = Errand::UpdateInTurn;

fn locks_taken(rig: &Rig, table: Shape) -> u64 {
    let registry = rig.hosts[&1].memory.registry();
    let region = registry.region(layout::table_region(table.table)).expect("it has the table");
    (0..2 * SIZE)
        .filter(|&id| Lock(region.load(table.place(id).offset() + LOCK_OFFSET)) != Lock::FREE)
        .count() as u64
}

#[test]
fn they_take_their_locks_one_after_the_other_and_leave_none_behind() {
    let (mut rig, table) = start(2 * SIZE);
    send(&mut rig, ONE, FORWARDED, &steps(table, 0..SIZE, &[ADD]));
    send(&mut rig, OTHER, FORWARDED, &steps(table, SIZE..2 * SIZE, &[ADD]));
    let mut locks = Vec::new();
    rig.run_until(1000, |rig| {
        locks.push(locks_taken(rig, table));
        rig.client.has_done() && rig.neighbour().has_done()
    });
    assert_eq!([ONE, OTHER].map(|who| outcome_within(&mut rig, who, 1)), [Outcome::Committed; 2]);
    assert!(locks.iter().max().is_some_and(|most| (SIZE..2 * SIZE).contains(most)), "{locks:?}");
    assert_eq!(locks.last(), Some(&0));
}
