//! The simulator's seeds: fixed ones, those that ever failed, and a few new ones. With the `sabotage`
//! feature, also that every rule is needed.

use farline_simulator::{
    DROPPING_SEEDS, Detail, LARGE_SEEDS, LIMPING_SEEDS, RACING_SEEDS, Report, SLUGGISH_SEEDS, STALLING_SEEDS,
    Summary, run, sweep,
};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

const FIXED_SEEDS_PER_CORE: u64 = 200;
const NEW_SEEDS_PER_CORE: u64 = 10;

/// Things that the fixed seeds must make happen, or their passing would say little.
const MUST_HAPPEN: &str = include_str!("must-happen.txt");
/// A seed at the start of each line. One that ever failed stays for good.
const FAILED_ONCE: &str = include_str!("failed-once.txt");

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().max(2))
}

fn quietly(seed: u64) -> Report {
    run(seed, Detail::Quiet)
}

fn require_all_pass(seeds: impl Iterator<Item = u64> + Send) -> Summary {
    // Each sweep takes all the cores, and two at once could run out of addresses.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    let summary = sweep(seeds, cores(), 5, quietly);
    assert!(summary.violations.is_empty(), "{summary}\nReplay with: farline-simulate SEED --show operations");
    summary
}

fn require_all_happened<'a>(summary: &Summary, things: impl IntoIterator<Item = &'a str>) {
    let missed: Vec<_> = things.into_iter().filter(|&what| !summary.counts.contains_key(what)).collect();
    assert!(missed.is_empty(), "{summary}\nThese never happened: {missed:#?}");
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_the_rare_branches() {
    let summary = require_all_pass(0..FIXED_SEEDS_PER_CORE * cores() as u64);
    require_all_happened(&summary, MUST_HAPPEN.lines());
}

#[test]
fn seeds_that_failed_once_pass() {
    let lines = FAILED_ONCE.lines().filter(|line| !line.starts_with('#'));
    require_all_pass(lines.flat_map(|line| line.split(' ').next()).map(|seed| seed.parse().expect("a seed")));
}

#[test]
fn new_seeds_keep_every_promise() {
    require_all_pass((0..NEW_SEEDS_PER_CORE * cores() as u64).map(|_| fastrand::u64(..)));
}

/// The first seeds of a range, and half as many new ones.
fn require_range_passes(range: Range<u64>, per_core: usize) -> Summary {
    let count = per_core * cores().min(8);
    let new: Vec<_> = (0..count / 2).map(|_| fastrand::u64(range.clone())).collect();
    require_all_pass(range.take(count).chain(new))
}

#[test]
fn clusters_of_13_to_24_keep_every_promise() {
    let summary = require_range_passes(LARGE_SEEDS, 8);
    require_all_happened(&summary, ["fault: lost peers overlap with two crashes"]);
}

#[test]
fn clusters_with_sluggish_nodes_keep_every_promise() {
    require_range_passes(SLUGGISH_SEEDS, 20);
}

#[test]
fn clusters_with_several_slow_nodes_at_once_keep_every_promise() {
    require_range_passes(LIMPING_SEEDS, 20);
}

#[test]
fn links_that_stall_beside_slow_nodes_break_no_promise() {
    require_range_passes(STALLING_SEEDS, 20);
}

/// A kept seed stops meeting its faults when the protocol's timing changes, so this is what guards the cure.
/// If links are not replaced, one run in five has such a stall.
#[test]
fn a_link_that_stalls_is_seldom_waited_out() {
    let summary = require_all_pass(STALLING_SEEDS.take(300));
    let long_stalls = summary.counts.get("slack: runs with a stall over 3 s").copied().unwrap_or(0);
    assert!(long_stalls <= 15, "{summary}");
}

#[test]
fn faults_aimed_at_rare_races_break_no_promise() {
    let summary = require_range_passes(RACING_SEEDS, 20);
    let aimed = [
        "fault: links fray",
        "fault: a dead worker's post lands late",
        "fault: the sequencer dies in mid-cut",
        "fault: the sequencer is cut off",
    ];
    require_all_happened(&summary, aimed);
}

#[test]
fn two_crashes_lose_nothing_even_just_after_live_nodes_were_dropped() {
    let summary = require_range_passes(DROPPING_SEEDS, 20);
    let rare = [
        "fault: a crash follows a drop",
        "logged: inherited a shard from nodes that were left out",
        "logged: undoing a cut that the others never had",
    ];
    require_all_happened(&summary, rare);
}

#[test]
fn a_seed_replays_exactly() {
    let reports: Vec<_> = (0..20).map(quietly).collect();
    let again = std::thread::spawn(|| (0..20).rev().map(quietly).collect::<Vec<_>>()).join().unwrap();
    assert!(reports.iter().eq(again.iter().rev()));
    assert!(reports.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[cfg(feature = "sabotage")]
mod without {
    use super::{DROPPING_SEEDS, RACING_SEEDS, cores, quietly, sweep};
    use farline_verbs::rules::Rule;

    const SEEDS_MAX: usize = 20_000;

    /// A stall or a panic might only show that the code around the rule expects it. These show harm.
    const HARM: [&str; 3] = ["no serial order", "saw bit", "was acknowledged when"];

    fn some_seed_fails(rule: Rule) {
        let seeds = (0..).zip(RACING_SEEDS).flat_map(|(ordinary, racing)| [ordinary, racing]);
        some_of_these_fails(rule, seeds);
    }

    fn some_of_these_fails(rule: Rule, seeds: impl Iterator<Item = u64> + Send) {
        let summary = sweep(seeds.take(SEEDS_MAX), cores().min(8), 1, |seed| {
            let mut report = rule.without(|| quietly(seed));
            report.violation.take_if(|violation| !HARM.iter().any(|harm| violation.contains(harm)));
            report
        });
        let (&seed, violation) = summary.violations.first_key_value().expect("no seed needs the rule");
        println!("without {rule:?}, seed {seed}: {violation}");
        assert_eq!(quietly(seed).violation, None, "seed {seed} fails with {rule:?} in force too");
    }

    macro_rules! rules {
        ($($name:ident: $rule:ident,)*) => {$(
            #[test]
            fn $name() {
                some_seed_fails(Rule::$rule);
            }
        )*};
    }

    rules! {
        r1_keys_checked_at_touch: R1,
        r3_stamps_agree: R3,
        r4_ready_only_when_posted: R4,
        r5_closed_only_when_applied: R5,
        r6_one_state_per_read: R6,
        r7_witnesses_of_shard_0: R7,
        r8_locks_void_only_when_closed: R8,
        r9_a_whole_replica_of_every_shard: R9,
        r10_sealed_members_stop: R10,
        r11_settled_to_the_highest_cut: R11,
        r12_restarted_means_empty: R12,
        r13_images_to_rebuilding_replicas: R13,
    }

    #[test]
    fn r14_relics_rest_at_the_settled_cut() {
        some_of_these_fails(Rule::R14, DROPPING_SEEDS);
    }
}
