//! Clusters with no more memory than docs/operations.md asks for.

use super::*;

/// Each node has room for its share of the replicas after two have gone, in whole shards.
fn sized_as_documented(cluster: u64, nodes: u64) -> Map {
    let mut map = Map::first(cluster, Epoch(1), (0..nodes).map(|number| member(number, number)).collect());
    let memory_bytes = ((COPIES * map.shards.len()) as u64).div_ceil(nodes - 2) * SHARD_BYTES;
    map.members.iter_mut().for_each(|member| member.memory_bytes = memory_bytes);
    map
}

#[test]
fn a_cluster_that_is_sized_as_documented_makes_up_for_any_two_crashes() {
    let small = (5..=12).flat_map(|nodes| (0..12).map(move |cluster| (cluster, nodes)));
    for (cluster, nodes) in small.chain([(0, 18), (0, 34), (0, 50), (0, 64)]) {
        let first = sized_as_documented(cluster, nodes);
        let after_one = without(&first, 1, &[]);
        let cases = [
            ("together", without(&first, 2, &[])),
            ("during the rebuild", without(&after_one, 1, &[])),
            ("after the rebuild", without(&settle(after_one), 1, &[])),
        ];
        for (when, map) in cases {
            assert_eq!(settle(map).short_shards(), 0, "cluster {cluster} of {nodes} nodes, {when}");
        }
    }
}

#[test]
fn a_cluster_that_is_sized_as_documented_lets_any_two_members_drain() {
    for (cluster, nodes) in (5..=12).flat_map(|nodes| (0..12).map(move |cluster| (cluster, nodes))) {
        for turns in [&[1, 1][..], &[2]] {
            let mut map = sized_as_documented(cluster, nodes);
            for &count in turns {
                map.members[..count].iter_mut().for_each(|member| member.draining = true);
                map = settle(without(&map, 0, &[]));
            }
            assert_eq!(map.members.len() as u64, nodes - 2, "cluster {cluster} of {nodes} nodes, {turns:?}");
        }
    }
}

/// Tables are admitted against the heaviest member, so the documented size must fit however the cluster came to be.
#[test]
fn a_cluster_that_grows_one_by_one_leaves_its_founders_no_more_than_their_share() {
    for (cluster, founders) in (0..4).flat_map(|cluster| [(cluster, 3), (cluster, 5)]) {
        let mut map = Map::first(cluster, Epoch(1), (0..founders).map(|it| member(it, it)).collect());
        for newcomer in founders..40 {
            map = settle(without(&map, 0, &[member(newcomer, newcomer)]));
            let documented = (COPIES * map.shards.len()).div_ceil(map.members.len() - 2);
            assert!(heaviest(&map) <= documented, "{} on one of {}", heaviest(&map), map.members.len());
        }
    }
}
