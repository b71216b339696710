//! Workers that entrust their operations to stewards (S1 to S4), under the faults of drawn seeds and those of the stewards themselves.

use farline_simulator::{
    DROPPING_SEEDS, Detail, LAGGING_SEEDS, LIMPING_SEEDS, RACING_SEEDS, Report, STALLING_SEEDS, Script, run,
    sweep,
};

fn seeds(of_each_kind: usize) -> impl Iterator<Item = u64> + Send {
    let ranges = [0..1000, RACING_SEEDS, STALLING_SEEDS, LIMPING_SEEDS, DROPPING_SEEDS, LAGGING_SEEDS];
    (0..of_each_kind as u64).flat_map(move |index| ranges.clone().map(|range| range.start + index))
}

/// In every third run, each update has a guard that is dropped now and then (R14). In every other, most counters are bounded.
fn with_stewards(seed: u64) -> Report {
    let script = Script::draw(seed).with_stewards();
    let mut text = if seed % 2 == 1 { script.bounded() } else { script }.to_string();
    if seed.is_multiple_of(3) {
        let (before, rest) = text.split_once("churn_one_in:").unwrap();
        text = format!(
            "{before}churn_one_in: 30, is_guarded: true{}",
            rest.split_once("is_guarded: false").unwrap().1
        );
    }
    run(&text.parse().unwrap(), Detail::Quiet)
}

#[test]
fn the_promises_hold_through_the_stewards() {
    let summary =
        sweep(seeds(10), std::thread::available_parallelism().map_or(2, usize::from), 5, with_stewards);
    assert!(summary.violations.is_empty(), "{summary}");
    for what in [
        "fault: steward started afresh",
        "fault: steward stood still",
        "fence: an addition was kept out",
        "steward: a pipe is full",
        "steward: a step is taken for several workers",
        "steward: a worker stops in mid-handover",
        "steward: gone with a worker's updates",
    ] {
        assert!(summary.counts.get(what).is_some_and(|&times| times >= 2), "{summary}\nToo seldom: {what}");
    }
}
