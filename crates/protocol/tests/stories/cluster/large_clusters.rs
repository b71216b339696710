//! What the sequencer is spared where there are many machines, or many writers.

use super::*;

const MACHINES: u16 = 17;

#[test]
fn the_sequencer_of_a_large_cluster_leads_one_shard_and_calls_a_member_once_for_each_cut() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let table = rig.create(4);
    rig.add(table);
    let map = rig.map();
    assert_eq!(map.shard_ids().filter(|&shard| map.primary(shard) == map.sequencer()).count(), 1);
    let count = |is_it: fn(&Request) -> bool| rig.delivered.iter().filter(|(_, it)| is_it(it)).count();
    let cuts = count(|it| matches!(it, Request::Apply(_))) / usize::from(MACHINES - 1);
    assert_eq!(count(|it| matches!(it, Request::Store(_))), 2 * cuts);
}
