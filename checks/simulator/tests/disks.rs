//! Clusters whose nodes keep a redo log, on disks that fail. All that is durable must outlast a power cut and any two disks.

mod sources;

use farline_simulator::{BLACKOUT_SEEDS, DISK_SEEDS, Detail, Script, Summary, run, sweep};
use std::time::Duration;

const FIXED_SEEDS: usize = 60;
const NEW_SEEDS: usize = 12;

/// The fixed seeds must make each of these happen several times, or their passing would say little.
const MUST_HAPPEN: [&str; 20] = [
    "disk: a change of names fails",
    "disk: a read fails",
    "disk: a sync fails",
    "disk: a write fails",
    "disk: a write finds it full",
    "fault: disk hangs",
    "fault: disk rots",
    "fault: disk comes back old",
    "fault: disk comes back damaged",
    "fault: disk comes back empty",
    "logged: the disk's redo log must begin again, since it has not kept up with the updates; updates go on meanwhile",
    "logged: the redo log is whole again",
    "logged: this node is active again",
    "audit: a change is acknowledged before it is whole on three machines",
    "judge: a recovery gets beyond what is durable",
    "judge: recoveries without two machines",
    "judge: some disks are too few",
    "judge: some disks prove enough",
    "judge: states replayed and compared",
    "end: every change is durable",
];

const BLACKOUTS: usize = 24;
const MUST_HAPPEN_IN_BLACKOUTS: [&str; 12] = [
    "comeback: at an order",
    "comeback: by itself",
    "comeback: has lost updates that were not durable",
    "comeback: has replicas to copy",
    "comeback: records loaded and compared",
    "end: durable after a power cut",
    "fault: a machine stays away after a power cut",
    "fault: power cut in a recovery",
    "fault: power cut that spares some",
    "fault: the register goes back in a power cut",
    "judge: deletions after a power cut",
    "judge: stated losses",
];

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

fn under_traffic(script: &str, seed: u64) -> Script {
    let mut script: Script = script.parse().unwrap();
    script.seed = seed;
    script
}

fn require_all_pass(seeds: impl Iterator<Item = u64> + Send) -> Summary {
    let summary = sweep(seeds, cores(), 5, |seed| run(&Script::draw(seed), Detail::Quiet));
    assert!(summary.violations.is_empty(), "{summary}\nReplay with: farline-simulate SEED --show faults");
    summary
}

#[test]
fn fixed_seeds_with_disks_lose_nothing_that_is_durable_and_meet_every_fault() {
    let summary = require_all_pass(DISK_SEEDS.take(FIXED_SEEDS));
    let rare = Vec::from_iter(MUST_HAPPEN.iter().filter(|&&what| summary.counts.get(what) < Some(&2)));
    assert!(rare.is_empty(), "{summary}\nThese hardly happened: {rare:#?}");
}

#[test]
fn new_seeds_with_disks_lose_nothing_that_is_durable() {
    require_all_pass(sources::new_seeds(DISK_SEEDS).take(NEW_SEEDS));
}

#[test]
fn after_power_cuts_it_comes_back_to_one_committed_state_with_all_that_was_durable() {
    let summary = require_all_pass(
        BLACKOUT_SEEDS.take(BLACKOUTS).chain(sources::new_seeds(BLACKOUT_SEEDS).take(NEW_SEEDS / 2)),
    );
    let rare =
        Vec::from_iter(MUST_HAPPEN_IN_BLACKOUTS.iter().filter(|&&what| summary.counts.get(what) < Some(&2)));
    assert!(rare.is_empty(), "{summary}\nThese hardly happened: {rare:#?}");
}

#[test]
fn the_power_cuts_that_once_failed_pass() {
    require_all_pass([400_306, 401_641, 401_803, 402_887].into_iter().map(|it| BLACKOUT_SEEDS.start + it));
}

#[test]
fn a_disk_that_keeps_the_tables_away_is_named() {
    require_all_pass([BLACKOUT_SEEDS.start + 84].into_iter());
}

#[test]
fn a_node_that_has_just_joined_lets_no_enrolled_member_go() {
    let script = |seed| under_traffic(include_str!("joiner-among-drains.ron"), seed);
    let summary = sweep(0..12, cores(), 1, |seed| run(&script(seed), Detail::Quiet));
    assert!(summary.violations.is_empty(), "{summary}");
}

fn salvaged(seed: u64) -> Script {
    under_traffic(include_str!("salvaged-disks.ron"), seed)
}

#[test]
fn a_salvage_loses_nothing_from_the_disks_that_was_durable() {
    let summary = sweep(0..12, cores(), 1, |seed| run(&salvaged(seed), Detail::Quiet));
    let trials = [
        "judge: recoveries just after a salvage",
        "judge: recoveries beside disks that a salvage has left out",
    ];
    assert!(
        summary.violations.is_empty() && trials.iter().all(|&it| summary.counts.contains_key(it)),
        "{summary}"
    );
}

#[test]
fn one_seed_with_disks_always_gives_the_same_run() {
    let [first, second] = [(); 2].map(|()| run(&Script::draw(DISK_SEEDS.start + 1), Detail::Quiet));
    assert_eq!(first, second);
}

#[test]
fn updates_wait_no_longer_when_every_disk_has_failed_than_with_no_disks() {
    let failing = include_str!("failing-disks.ron");
    let without =
        String::from_iter(failing.split_inclusive('\n').filter(|line| !line.to_lowercase().contains("disk")));
    let [failing, without] = [failing, &without].map(|text| {
        let summary = sweep(0..8, cores(), 1, |seed| run(&under_traffic(text, seed), Detail::Quiet));
        assert!(summary.violations.is_empty(), "{summary}");
        summary
    });
    // These are simulated times, and a wait is looked at every 50 ms.
    assert!(
        failing.longest_stall.0 <= without.longest_stall.0 + Duration::from_millis(50),
        "{failing}\n{without}"
    );
    let outcomes = |summary: &Summary| {
        Vec::from_iter(summary.counts.keys().filter(|it| it.starts_with("update:")).cloned())
    };
    assert_eq!(outcomes(&failing), outcomes(&without));
    assert_eq!(failing.counts["logged: a map has opened"], without.counts["logged: a map has opened"]);
    assert_eq!(failing.counts["logged: the redo log is whole again"], 8 * 5);
}

#[cfg(feature = "sabotage")]
mod without {
    use super::*;
    use farline_verbs::rules::Rule;

    /// A test ends at the first run that shows the loss.
    const RUNS_MAX: usize = 30;

    fn some_run_loses_what_is_durable(rule: Rule, loss: &str, script_of: impl Fn(u64) -> Script + Sync) {
        let summary = sweep(DISK_SEEDS.take(RUNS_MAX), 1, 1, |seed| {
            let mut report = rule.without(|| run(&script_of(seed), Detail::Quiet));
            report.violation.take_if(|violation| !violation.contains(loss));
            report
        });
        let (&seed, violation) = summary.violations.first_key_value().expect("no run needs the rule");
        println!("without {rule:?}, seed {seed}: {violation}");
        assert_eq!(
            run(&script_of(seed), Detail::Quiet).violation,
            None,
            "it fails with {rule:?} in force too"
        );
    }

    #[test]
    fn p5_covered_on_three_machines() {
        some_run_loses_what_is_durable(Rule::P5, "would not reach the receipt's cut", Script::draw);
    }

    #[test]
    fn p6_the_former_roll_counts_too() {
        some_run_loses_what_is_durable(Rule::P6, "would prove the earlier", |seed| {
            under_traffic(include_str!("outgrown-roll.ron"), seed)
        });
    }

    #[test]
    fn p7_durable_only_when_the_receipt_is_synced() {
        some_run_loses_what_is_durable(Rule::P7, "would have", Script::draw);
    }

    #[test]
    fn p10_it_goes_back_by_itself_only_when_every_member_has_ended() {
        let blackout = |seed| Script::draw(seed - DISK_SEEDS.start + BLACKOUT_SEEDS.start);
        some_run_loses_what_is_durable(Rule::P10, "though a member lives", blackout);
    }

    #[test]
    fn p18_a_disk_joins_no_cluster_that_lacks_its_records() {
        let blackout = |seed| Script::draw(seed - DISK_SEEDS.start + BLACKOUT_SEEDS.start);
        some_run_loses_what_is_durable(Rule::P18, "an empty cluster has been founded", blackout);
    }

    #[test]
    fn p8_nothing_is_deleted_that_a_receipt_needs() {
        some_run_loses_what_is_durable(Rule::P8, "would not reach the receipt's cut", Script::draw);
    }
}
