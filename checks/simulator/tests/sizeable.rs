//! Clusters of 8 to 16 machines, under the faults that bear on going round a slow one.

mod sources;

use farline_simulator::{Detail, LAGGING_SEEDS, SIZEABLE_SEEDS, Script, Summary, TAIL_SEEDS, run, sweep};

const FIXED_SEEDS: usize = 200;
const FIXED_LAGGING_SEEDS: usize = 120;
const FIXED_TAIL_SEEDS: usize = 60;
const NEW_SEEDS: usize = 40;

/// The fixed seeds must make each of these happen several times, or their passing would say little.
const MUST_HAPPEN: [&str; 20] = [
    "fabric: a post lands late",
    "fabric: a post is torn",
    "fabric: a post is dropped",
    "fabric: a post is confirmed, and is not there",
    "logged: not applying a cut, since a post is missing or damaged",
    "logged: this node's replicas fall behind, since a post is missing or damaged",
    "logged: leaving a batch out, since its post is missing or damaged",
    "node: drained and gone",
    "fault: crash when an epoch has been claimed",
    "fault: crash as the first seal arrives",
    "fault: crash when half the members are sealed",
    "fault: crash as a member is being settled",
    "fault: crash while a map is on its way to the register",
    "fault: crash when a map has just been recorded",
    "fault: crash when half the members have opened a map",
    "fault: crash as a map's first cut is made",
    "map: the active machines fall below eight",
    "map: the active machines come to eight",
    "map: all the machines fall below eight",
    "map: all the machines come to eight",
];

fn require_all_pass(scripts: impl Iterator<Item = Script> + Send) -> Summary {
    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    let summary = sweep(scripts, cores, 5, |script| run(&script, Detail::Quiet));
    assert!(summary.violations.is_empty(), "{summary}\nReplay with: farline-simulate SEED --show operations");
    summary
}

fn require_several_times(summary: &Summary, things: &[&str]) {
    let rare = Vec::from_iter(things.iter().filter(|&&what| summary.counts.get(what) < Some(&2)));
    assert!(rare.is_empty(), "{summary}\nThese hardly happened: {rare:#?}");
}

#[test]
fn fixed_seeds_of_8_to_16_machines_keep_every_promise_and_meet_every_fault() {
    let summary = require_all_pass(SIZEABLE_SEEDS.take(FIXED_SEEDS).map(Script::draw));
    require_several_times(&summary, &MUST_HAPPEN);
}

/// Replay these with `--wait-for-all`.
#[test]
fn the_same_seeds_keep_every_promise_in_clusters_that_wait_for_all() {
    let seeds = SIZEABLE_SEEDS.take(FIXED_SEEDS).chain(sources::new_seeds(SIZEABLE_SEEDS).take(NEW_SEEDS));
    let summary = require_all_pass(seeds.map(|seed| Script::draw(seed).waiting_for_all()));
    require_several_times(&summary, &MUST_HAPPEN);
}

#[test]
fn members_that_lag_break_no_promise_though_others_crash_meanwhile() {
    require_all_pass(LAGGING_SEEDS.take(FIXED_LAGGING_SEEDS).map(Script::draw));
}

#[test]
fn crashes_while_a_tail_is_applied_and_copied_break_no_promise() {
    let summary = require_all_pass(TAIL_SEEDS.take(FIXED_TAIL_SEEDS).map(Script::draw));
    let things = [
        "fault: crash as a member is sent the tail",
        "fault: crash as the tail is being copied",
        "logged: applying a tail of several cuts",
        "logged: copied the tail for the next map",
    ];
    require_several_times(&summary, &things);
}

#[test]
fn new_seeds_of_8_to_16_machines_keep_every_promise() {
    let ranges = [SIZEABLE_SEEDS, LAGGING_SEEDS].into_iter();
    require_all_pass(ranges.flat_map(|it| sources::new_seeds(it).take(NEW_SEEDS)).map(Script::draw));
}
