//! Clusters with no more memory than docs/operations/sizing.md asks for.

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

/// Each machine has so many nodes, each with the least room that the rule for such clusters allows.
fn uneven_as_documented(cluster: u64, counts: &[usize]) -> Map {
    let machines = counts.iter().zip(0..).flat_map(|(&count, machine)| std::iter::repeat_n(machine, count));
    let members = machines.zip(0..).map(|(machine, number)| member(number, machine));
    let (mut map, mut left) = (Map::first(cluster, Epoch(1), members.collect()), counts.to_vec());
    left.sort_unstable();
    left.truncate(counts.len() - 2);
    let shards = map.shards.len();
    let room = |each: usize| left.iter().map(|count| shards.min(count * each)).sum::<usize>();
    let each = (1..).find(|&each| room(each) >= COPIES * shards).expect("three machines are left");
    assert!(heaviest(&map) <= each, "the table would be refused on {counts:?}");
    map.members.iter_mut().for_each(|member| member.memory_bytes = each as u64 * SHARD_BYTES);
    map
}

#[test]
fn machines_with_different_numbers_of_nodes_can_lose_or_drain_any_two() {
    let layouts: [&[usize]; 7] = [
        &[2, 2, 2, 2, 1],
        &[1, 2, 3, 1, 1, 3],
        &[2, 2, 1, 2, 3],
        &[4, 4, 4, 1, 1, 1],
        &[3, 3, 3, 2, 1, 1, 1],
        &[5, 1, 1, 1, 1],
        &[2, 2, 2, 2, 2, 1],
    ];
    for (counts, cluster) in layouts.into_iter().zip(0..) {
        let first = uneven_as_documented(cluster, counts);
        for pair in (0..counts.len()).flat_map(|one| (0..one).map(move |other| [one, other])) {
            let goes = |member: &Member| pair.iter().any(|machine| member.machine == machine.to_string());
            let survivors = Vec::from_iter(roll(&first).into_iter().filter(|(member, _)| !goes(member)));
            let crashed = follow(&first, survivors.clone(), |_, _| false).expect("a replica is left");
            assert_eq!(settle(crashed).short_shards(), 0, "{counts:?} without {pair:?}");
            let mut drained = first.clone();
            drained.members.iter_mut().for_each(|member| member.draining = goes(member));
            let drained = settle(without(&drained, 0, &[]));
            assert_eq!(drained.members.len(), survivors.len(), "{counts:?} draining {pair:?}");
        }
    }
}
