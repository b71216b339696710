//! The drawing of maps, with no nodes: a few known cases, and `histories` of random ones.

mod histories;
mod mixed;
mod pairs;
mod tight;

use farline_protocol::map::{
    Base, COPIES, Cause, CopyReport, Follower, Inventory, Map, Member, Placement, Position, Standing,
    Stretch, Succession, Survey, Trailing,
};
use farline_protocol::model::ids::{CutNumber, Epoch, MemberIndex, NodeId, ShardId};
use farline_protocol::wire::message;
use std::collections::BTreeSet;

const SHARD_BYTES: u64 = 250 << 20;

/// Members of the next map, and why each trails if it does.
type Roll = Vec<(Member, Option<Cause>)>;

fn member(number: u64, machine: u64) -> Member {
    let (address, machine) = (([127, 0, 0, 1], number as u16).into(), machine.to_string());
    Member {
        id: NodeId(number),
        address,
        machine,
        pid: 1,
        network: 0,
        memory_bytes: 1 << 40,
        draining: false,
        waits_for_all: false,
        keeps_log: false,
    }
}

fn first(members: impl Iterator<Item = Member>) -> Map {
    Map::first(7, Epoch(1), members.collect())
}

fn roll(map: &Map) -> Roll {
    map.indexes().map(|index| (map.members[index.index()].clone(), map.cause(index))).collect()
}

/// What a member has. The log is never lacking, and its followers have caught up where it `has_finished`.
fn inventory(map: &Map, member: MemberIndex, has_finished: impl Fn(ShardId) -> bool) -> Inventory {
    let report = |shard| {
        let follower = map.placement(shard).followers.iter().find(|follower| follower.member == member)?;
        let is_caught_up = has_finished(shard) && (follower.is_complete || map.is_active(member));
        let reached = Position::start_of(shard);
        let partial = Base::Partial { reached, new_tables: reached.table.next() };
        let base = if follower.is_complete || is_caught_up { Base::Complete } else { partial };
        Some(CopyReport {
            shard,
            base,
            applied: map.began,
            since: CutNumber::END,
            is_caught_up,
            old_base: None,
        })
    };
    let log = map.shard_ids().map(|shard| Stretch {
        shard,
        after: CutNumber(0),
        through: CutNumber::END,
        is_condensed: false,
    });
    Inventory {
        copies: map.shard_ids().filter_map(report).collect(),
        log: log.collect(),
        unchanged: Vec::new(),
    }
}

/// The next map, checked for all that must hold of any. `None` if the active members lack some shard.
fn follow(old: &Map, roll: Roll, has_finished: impl Fn(MemberIndex, ShardId) -> bool) -> Option<Map> {
    follow_with(SHARD_BYTES, old, roll, has_finished)
}

/// The same, for tables of another size.
fn follow_with(
    shard_bytes: u64,
    old: &Map,
    roll: Roll,
    has_finished: impl Fn(MemberIndex, ShardId) -> bool,
) -> Option<Map> {
    follow_after_saving((shard_bytes, 0), old, roll, has_finished)
}

/// The same, after a checkpoint of tables of the second size.
fn follow_after_saving(
    (shard_bytes, saved_shard_bytes): (u64, u64),
    old: &Map,
    roll: Roll,
    has_finished: impl Fn(MemberIndex, ShardId) -> bool,
) -> Option<Map> {
    let takes_part = |index: MemberIndex| {
        roll.iter().any(|(member, cause)| member.id == old.members[index.index()].id && cause.is_none())
    };
    let inventory =
        |index| takes_part(index).then(|| inventory(old, index, |shard| has_finished(index, shard)));
    let inventories: Vec<_> = old.indexes().map(inventory).collect();
    let last = old.began.next();
    let survey = Survey { last, ..Survey::new(old, inventories.iter().map(Option::as_ref).collect()) };
    if survey.stranded().next().is_some() {
        return None;
    }
    let standing = |(member, cause): (Member, Option<Cause>)| {
        let before = old.index_of(member.id).and_then(|index| old.standings[index.index()].trailing);
        let after = before.map_or(last, |trailing| trailing.after);
        let trailing = cause.map(|cause| Trailing { cause, after, epochs: [old.epoch; 2] });
        (member, Standing { trailing, ..Standing::default() })
    };
    let succession = Succession {
        witnesses: None,
        unsealed: Vec::new(),
        epoch: old.epoch.next(),
        survey,
        previous_epoch: old.epoch,
        members: roll.into_iter().map(standing).collect(),
        late: Vec::new(),
        steadiest: Vec::new(),
        shard_bytes,
        saved_shard_bytes,
        floor: old.began,
    };
    let map = succession.draw();
    assert_eq!(message::decode(&message::encode(&map)).as_ref(), Ok(&map), "it is not sound");
    let active_machines = map.machines_of(map.active());
    for placement in &map.shards {
        let machines = map.machines_of(placement.holders.iter().copied());
        assert_eq!([placement.holders.len(), machines], [active_machines.min(COPIES); 2], "{placement:?}");
    }
    for (index, member) in map.indexes().zip(&map.members) {
        assert!(
            map.shards_of(index).count() as u64 * shard_bytes <= member.memory_bytes,
            "{member:?} is too full"
        );
    }
    Some(map)
}

/// Lets every copy finish, for as long as that, or a member that is no longer needed, takes a new map.
fn settle(mut map: Map) -> Map {
    for _ in 0..100 {
        let is_unneeded = |member| {
            map.cause(member).is_some_and(|cause| cause != Cause::Late)
                && map.shards_of(member).next().is_none()
        };
        if !map.is_rebuilding() && !map.indexes().any(is_unneeded) {
            return map;
        }
        map = follow(&map, roll(&map), |_, _| true).expect("nobody has gone");
    }
    let moving =
        map.shards.iter().find(|placement| placement.followers.iter().any(|it| map.is_active(it.member)));
    panic!("the shards keep moving, such as {moving:?} among {:?}", roll(&map));
}

/// The map that follows at once when the first `count` members have crashed, and these have joined.
fn without(map: &Map, count: usize, joining: &[Member]) -> Map {
    let members = map.members[count..].iter().chain(joining).map(|member| (member.clone(), None));
    follow(map, members.collect(), |_, _| false).expect("every shard has a replica left")
}

fn heaviest(map: &Map) -> usize {
    map.indexes().map(|member| map.shards_of(member).count()).max().unwrap_or(0)
}

#[test]
fn two_lost_nodes_of_64_are_made_up_for_evenly() {
    let first = first((0..64).map(|number| member(number, number)));
    assert!(heaviest(&first) <= 49 && !first.is_rebuilding());
    let second = without(&first, 2, &[]);
    assert!(second.takes_updates() && second.short_shards() > 0 && heaviest(&second) <= 50);
    assert_eq!(settle(second).short_shards(), 0);
}

#[test]
fn a_member_that_is_still_empty_is_not_sent_all_that_a_lost_one_held() {
    let second = without(&first((0..63).map(|number| member(number, number))), 1, &[member(63, 63)]);
    let followers = || second.shards.iter().flat_map(|placement| &placement.followers);
    let sent = |member| followers().filter(|follower| follower.member == member).count();
    assert!(second.short_shards() > 40 && second.indexes().all(|member| sent(member) <= 2));
}

#[test]
fn a_new_node_gets_its_share_and_a_drained_one_goes() {
    let mut first = first((0..6).map(|number| member(number, number / 2)));
    first.members[0].draining = true;
    let second = without(&first, 0, &[member(6, 3)]);
    assert_eq!(second.short_shards(), 0);
    let last = settle(second);
    assert!(last.index_of(NodeId(0)).is_none() && last.short_shards() == 0);
    assert!(last.shards_of(last.index_of(NodeId(6)).expect("it joined")).count() >= last.shards.len() / 3);
}

#[test]
fn two_machines_take_no_updates_and_too_little_memory_leaves_them_to_spares() {
    assert!(!first((0..6).map(|number| member(number, number % 2))).takes_updates());
    let tight = |number| Member { memory_bytes: 80 * SHARD_BYTES, ..member(number, number) };
    let second = without(&first((0..5).map(tight)), 2, &[]);
    assert!(second.takes_updates() && !second.has_placed_every_replica() && heaviest(&second) <= 80);
}

/// The first newcomer can give a shard only one replica, so it must not fill up with those that lack no more.
#[test]
fn two_newcomers_that_join_one_by_one_make_up_for_two_lost_nodes_when_memory_is_tight() {
    let tight = |number| Member { memory_bytes: 80 * SHARD_BYTES, ..member(number, number) };
    let mut map = without(&first((0..5).map(tight)), 2, &[]);
    for newcomer in [5, 6] {
        map = without(&map, 0, &[tight(newcomer)]);
    }
    assert_eq!(settle(map).short_shards(), 0);
}

/// An export that began before the crashes can go on only from a replica that has not been copied since.
#[test]
fn two_newcomers_in_place_of_two_lost_nodes_take_no_shards_last_original() {
    for (cluster, nodes) in (0..10).flat_map(|cluster| [(cluster, 5), (cluster, 8)]) {
        let first = Map::first(cluster, Epoch(1), (0..nodes).map(|number| member(number, number)).collect());
        let rebuilt = settle(without(&first, 2, &[]));
        let last = settle(without(&rebuilt, 0, &[member(20, 20), member(21, 21)]));
        assert!(last.shards.iter().all(|placement| placement.since.contains(&CutNumber(0))));
        assert!(heaviest(&last) <= heaviest(&first) + 1);
    }
}

/// A replica may move to another node of its machine, and for a while both have it.
#[test]
fn two_replicas_on_one_machine_are_one_copy() {
    let mut first = first((0..3).map(|number| member(number, number)));
    first.members[0].draining = true;
    let mut moving = without(&first, 0, &[member(3, 0)]);
    // The heir finishes what it has begun to copy, but trails before it can serve. Then another machine is lost.
    let followers = moving.shards.iter_mut().flat_map(|placement| &mut placement.followers);
    followers.for_each(|follower| (follower.is_complete, follower.counts) = (true, true));
    let mut roll = roll(&moving);
    roll[3].1 = Some(Cause::Late);
    roll.remove(2);
    let map = follow(&moving, roll, |_, _| false).expect("every shard has a replica left");
    assert!(map.shard_ids().any(|shard| map.complete_replicas(shard).count() == COPIES));
    assert_eq!(map.short_shards(), map.shards.len());
}

/// Every swap would be refused, for ever, if the value outgrew what etcd takes.
#[test]
fn a_map_fits_in_etcd() {
    // Enough for the last cuts of four epochs with 2,047 writers.
    const ENDINGS_BYTES: usize = 96 << 10;
    for (nodes, lost) in [(64, 3), (64, 60), (256, 64), (1024, 3)] {
        let describe = |number| Member {
            id: NodeId(u64::MAX - number),
            machine: format!("machine-{number:04}.rack-00.cluster.example.org"),
            ..member(number, number)
        };
        let mut map = Map { began: CutNumber(1 << 36), ..first((0..nodes).map(describe)) };
        for placement in &mut map.shards {
            placement.since.fill(map.began);
            // A stand-in.
            if placement.holders.iter().all(|holder| holder.index() < lost) {
                placement.holders[0] = MemberIndex(lost as u16);
            }
        }
        let mut roll = roll(&map);
        roll.iter_mut().take(lost).for_each(|(_, cause)| *cause = Some(Cause::Lost));
        for _ in 0..2 {
            map = follow(&map, roll.clone(), |_, _| false).expect("every shard has a replica left");
        }
        let bytes = serde_json::to_vec(&map).expect("it is plain data").len();
        assert!(bytes + ENDINGS_BYTES < 1536 << 10, "{lost} of {nodes}: {bytes}");
    }
}

/// A cut waits for some replica of every shard, and a rebuild needs many sources.
#[test]
fn a_large_cluster_is_founded_on_few_trios_and_each_member_still_has_many_neighbours() {
    for (machines, nodes_each) in [(17, 1), (64, 1), (100, 1), (32, 2)] {
        let map = first((0..machines * nodes_each).map(|number| member(number, number % machines)));
        let trio = |shard| BTreeSet::from_iter(map.placement(shard).serving().iter().copied());
        let trios = BTreeSet::from_iter(map.shard_ids().map(trio));
        assert!(trios.len() <= 2 * map.members.len(), "{} among {machines} machines", trios.len());
        let held = Vec::from_iter(map.indexes().map(|member| map.shards_of(member).count()));
        assert!(held.iter().max().unwrap() - held.iter().min().unwrap() <= 1);
        for member in map.indexes() {
            let neighbours = BTreeSet::from_iter(trios.iter().filter(|it| it.contains(&member)).flatten());
            assert!(neighbours.len() > 6, "{} among {machines} machines", neighbours.len());
        }
    }
}

/// The log is not kept for a replica that is being replaced. So a holder that is not heard may have dropped what it lacks.
#[test]
fn a_replica_that_was_being_replaced_displaces_no_other_while_a_keeper_of_its_log_is_not_heard() {
    let [kept, successor, lost] = [0, 2, 3].map(MemberIndex);
    let mut old = Map::first_with_shards(7, Epoch(1), 1, (0..4).map(|it| member(it, it)).collect());
    let follower = |member, is_complete| Follower { member, is_complete, counts: false };
    old.shards[0] = Placement {
        holders: [kept, MemberIndex(1), successor].into(),
        since: [old.began; 2][..].into(),
        followers: vec![follower(lost, true), follower(successor, false)],
        ..Placement::default()
    };
    old.standings[lost.index()].trailing =
        Some(Trailing { cause: Cause::Lost, after: old.began, epochs: [old.epoch; 2] });
    let next = |successor_trails| {
        let roll = old.members.iter().cloned().zip([None, None, successor_trails, None]).collect();
        follow(&old, roll, |_, _| true).expect("two replicas serve").shards.remove(0)
    };
    assert!(next(None).serving().contains(&lost));
    let placement = next(Some(Cause::Late));
    assert!(!placement.serving().contains(&lost), "{placement:?}");
    assert!(placement.replicas().any(|it| it == successor), "{placement:?}");
}
