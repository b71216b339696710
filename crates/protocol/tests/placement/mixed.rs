//! Clusters with no tables yet, whose members differ in memory.

use super::*;

/// The budgets in GiB.
const MIXES: [&[u64]; 5] = [
    &[100, 100, 100, 100, 100, 20],
    &[20, 100, 100, 100, 100, 100],
    &[20, 20, 20, 20, 20, 100, 100, 100],
    &[100, 100, 100, 1],
    &[30, 40, 50, 60, 70, 80, 90],
];

fn members(budgets: &[u64]) -> Vec<Member> {
    let sized =
        |(number, budget): (u64, &u64)| Member { memory_bytes: budget << 30, ..member(number, number) };
    (0..).zip(budgets).map(sized).collect()
}

/// The size of a shard with which the first member is full.
fn largest_shard_bytes(map: &Map) -> u64 {
    let limit =
        |(index, member): (_, &Member)| member.memory_bytes.checked_div(map.shards_of(index).count() as u64);
    map.indexes().zip(&map.members).filter_map(limit).min().unwrap()
}

/// How full the cluster's memory is then.
fn usable_percent(map: &Map) -> u64 {
    100 * largest_shard_bytes(map) * (COPIES * map.shards.len()) as u64
        / map.members.iter().map(|it| it.memory_bytes).sum::<u64>()
}

#[test]
fn a_first_map_leaves_room_for_tables_that_nearly_fill_the_memory() {
    for (cluster, budgets) in (0..20).flat_map(|cluster| MIXES.map(|budgets| (cluster, budgets))) {
        let map = Map::first(cluster, Epoch(1), members(budgets));
        assert!(
            map.short_shards() == 0 && usable_percent(&map) >= 95,
            "{budgets:?}: {}%",
            usable_percent(&map)
        );
    }
}

#[test]
fn so_do_the_maps_that_take_in_the_nodes_which_came_too_late_for_it() {
    for (cluster, budgets) in (0..20).flat_map(|cluster| MIXES.map(|budgets| (cluster, budgets))) {
        let all = members(budgets);
        let mut map = Map::first(cluster, Epoch(1), all[..all.len() - 1].to_vec());
        let settles = (0..20).any(|_| {
            map =
                follow_with(0, &map, all.iter().map(|it| (it.clone(), None)).collect(), |_, _| true).unwrap();
            !map.is_rebuilding()
        });
        assert!(settles && usable_percent(&map) >= 85, "{budgets:?}: {}%", usable_percent(&map));
    }
}

#[test]
fn a_checkpoint_that_filled_the_memory_fits_again_after_members_have_been_replaced() {
    let mut refused = Vec::new();
    for (cluster, budgets) in (0..20).flat_map(|cluster| MIXES.map(|budgets| (cluster, budgets))) {
        let (mut all, mut random) = (members(budgets), fastrand::Rng::with_seed(cluster));
        let mut map = Map::first(cluster, Epoch(1), all.clone());
        let saved = largest_shard_bytes(&map);
        for round in 0..6 {
            let sizes = (round % 2 * (1 << 20), saved);
            let lost = all.remove(random.usize(..all.len()));
            for is_back in [false, true] {
                all.extend(is_back.then(|| Member { id: NodeId(100 + round), ..lost.clone() }));
                let settles = (0..100).any(|_| {
                    let roll = all.iter().map(|it| (it.clone(), None)).collect();
                    map = follow_after_saving(sizes, &map, roll, |_, _| true).unwrap();
                    !map.is_rebuilding()
                });
                assert!(settles, "{budgets:?}: the shards keep moving");
            }
            refused.extend((largest_shard_bytes(&map) < saved).then_some((budgets, cluster, round)));
        }
    }
    assert!(refused.is_empty(), "{} times: {:?}", refused.len(), refused);
}
