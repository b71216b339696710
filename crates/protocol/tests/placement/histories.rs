//! Members trail, return, are lost, crash, drain and join in any order, with copies finishing in between.
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` give longer and other runs.

use super::*;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

const CASES: u32 = 300;

/// Members are named by any number, which wraps around the list.
#[derive(Clone, Copy, Debug)]
enum Event {
    Trail(usize, Cause),
    Return(usize),
    Crash(usize),
    Drain(usize),
    Join { machine: u64 },
    Nothing,
}

/// With each event, so many quarters of the followers have finished.
fn events() -> impl Strategy<Value = Vec<(Event, u8)>> {
    let causes = prop::sample::select(&[Cause::Late, Cause::Late, Cause::Behind, Cause::Lost][..]);
    let event = prop_oneof![
        3 => (0..12usize, causes).prop_map(|(member, cause)| Event::Trail(member, cause)),
        3 => (0..12usize).prop_map(Event::Return),
        1 => (0..12usize).prop_map(Event::Crash),
        1 => (0..12usize).prop_map(Event::Drain),
        2 => (0..7u64).prop_map(|machine| Event::Join { machine }),
        2 => Just(Event::Nothing),
    ];
    prop::collection::vec((event, 0..=4u8), 0..25)
}

/// On how many machines, up to three, a shard has a replica with every record. A lost member may come back with its.
fn copies(map: &Map, shard: ShardId, counts: impl Fn(&Member) -> bool) -> usize {
    let placement = map.placement(shard);
    let followers = placement.followers.iter().filter(|it| it.is_complete).map(|it| it.member);
    let complete = placement.serving().iter().copied().chain(followers);
    map.machines_of(complete.filter(|member| counts(&map.members[member.index()]))).min(COPIES)
}

/// `spare_shards` is the room that each node has beyond what the fullest begins with.
fn live(machines: &[u64], spare_shards: Option<u64>, events: &[(Event, u8)]) {
    let mut map = first(machines.iter().zip(0..).map(|(&machine, number)| member(number, machine)));
    let memory_bytes = spare_shards.map_or(1 << 40, |spare| (heaviest(&map) as u64 + spare) * SHARD_BYTES);
    map.members.iter_mut().for_each(|member| member.memory_bytes = memory_bytes);
    for (&(event, quarters), number) in events.iter().zip(100..) {
        let mut roll = roll(&map);
        let count = roll.len();
        match event {
            Event::Trail(member, cause) => roll[member % count].1 = Some(cause),
            Event::Return(member) => roll[member % count].1 = None,
            Event::Crash(member) => drop(roll.remove(member % count)),
            Event::Drain(member) => roll[member % count].0.draining = true,
            Event::Join { machine } => roll.push((Member { memory_bytes, ..member(number, machine) }, None)),
            Event::Nothing => {}
        }
        let survives = |old: &Member| roll.iter().any(|(member, _)| member.id == old.id);
        let has_finished = |member: MemberIndex, shard: ShardId| {
            fastrand::Rng::with_seed(number << 32 | u64::from(member.0) << 16 | u64::from(shard.0)).u8(..4)
                < quarters
        };
        let Some(next) = follow(&map, roll.clone(), has_finished) else { continue };
        for shard in map.shard_ids() {
            assert!(
                copies(&next, shard, |_| true) >= copies(&map, shard, survives),
                "{event:?} cost a complete replica: {:?} became {:?}",
                map.placement(shard),
                next.placement(shard)
            );
        }
        map = next;
    }

    // The changes come to an end whoever trails. And once the late are back, with room, all is well.
    let map = settle(map);
    let mut roll = roll(&map);
    roll.iter_mut().for_each(|(_, cause)| _ = cause.take_if(|cause| *cause == Cause::Late));
    let map = settle(follow(&map, roll, |_, _| true).expect("nobody has gone"));
    let staying = map.active().filter(|member| !map.members[member.index()].draining);
    if spare_shards.is_none() && map.machines_of(staying.collect::<Vec<_>>()) >= COPIES {
        assert!(map.takes_updates() && map.short_shards() == 0);
        let left: Vec<_> =
            super::roll(&map).into_iter().filter(|(it, cause)| it.draining || cause.is_some()).collect();
        assert_eq!(left, [], "these should have been let go");
    }
}

fn config() -> Config {
    let default = Config::default();
    let rng_seed = if default.rng_seed == RngSeed::Random { RngSeed::Fixed(0) } else { default.rng_seed };
    let cases = std::env::var_os("PROPTEST_CASES").map_or(CASES, |_| default.cases);
    Config { cases, rng_seed, failure_persistence: None, ..default }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn maps_stay_sound_and_only_a_crash_costs_a_replica_and_the_changes_come_to_an_end(
        machines in prop::collection::vec(0..6u64, 3..9),
        spare_shards in prop::option::of(0..20u64),
        events in events(),
    ) {
        live(&machines, spare_shards, &events);
    }
}
