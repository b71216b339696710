//! However five machines or more have come together, no two of them end up with a replica of every shard.

use super::*;

/// Lets these members follow the map, until nothing moves.
fn come_to_rest(shard_bytes: u64, map: &Map, members: impl Iterator<Item = Member>) -> Map {
    let mut map = follow_with(shard_bytes, map, members.map(|it| (it, None)).collect(), |_, _| true).unwrap();
    for _ in 0..100 {
        if !map.is_rebuilding() {
            return map;
        }
        map = follow_with(shard_bytes, &map, roll(&map), |_, _| true).unwrap();
    }
    panic!("the shards keep moving");
}

#[test]
fn no_drain_or_rebuild_or_join_leaves_two_machines_with_every_shard() {
    for (cluster, shard_bytes) in (0..60).flat_map(|it| [(it, 0), (it, 1 << 20), (it, SHARD_BYTES)]) {
        let mut random = fastrand::Rng::with_seed(cluster);
        let mut map = Map::first(cluster, Epoch(1), (0..3).map(|number| member(number, number)).collect());
        let mut newcomers = (3..).map(|number| member(number, number));
        for _ in 0..12 {
            let mut members = Vec::from_iter(map.members.iter().filter(|it| !it.draining).cloned());
            let any = random.usize(..members.len());
            match (members.len(), random.u8(..4)) {
                (4.., 0) => members[any].draining = true,
                (4.., 1 | 2) | (6.., _) => drop(members.remove(any)),
                _ => members.extend(newcomers.by_ref().take(random.usize(1..=3))),
            }
            map = come_to_rest(shard_bytes, &map, members.into_iter());
            let staying = Vec::from_iter(map.indexes().filter(|it| !map.members[it.index()].draining));
            for &one in staying.iter().filter(|_| staying.len() >= 5) {
                for &other in &staying {
                    let lacks = |shard| map.placement(shard).replicas().all(|it| it != one && it != other);
                    assert!(
                        map.shard_ids().any(lacks),
                        "cluster {cluster}, with shards of {shard_bytes} bytes"
                    );
                }
                assert!(heaviest(&map) <= (COPIES * map.shards.len()).div_ceil(staying.len()) + 1);
            }
        }
    }
}
