//! The fence of a group of workers (R14), under the faults of drawn seeds: failovers, pauses, broken links and the rest.

use farline_simulator::{
    CRASHING_SEEDS, DROPPING_SEEDS, Detail, RACING_SEEDS, Report, Script, TRAILING_SEEDS, run, sweep,
};

const RUNS_OF_EACH_KIND: usize = 60;

fn seeds() -> impl Iterator<Item = u64> + Send {
    [0..1000, RACING_SEEDS, DROPPING_SEEDS, TRAILING_SEEDS, CRASHING_SEEDS]
        .into_iter()
        .flat_map(|range| range.take(RUNS_OF_EACH_KIND))
}

/// The seed's run, in which every update has a guard, and one job in 30 drops that or makes the next.
fn guarded(seed: u64) -> Report {
    let text = Script::draw(seed).to_string();
    let (before, rest) = text.split_once("churn_one_in:").unwrap();
    let (_, after) = rest.split_once("is_guarded: false").unwrap();
    run(&format!("{before}churn_one_in: 30, is_guarded: true{after}").parse().unwrap(), Detail::Quiet)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

#[test]
fn no_update_happens_after_its_guard_has_been_dropped() {
    let summary = sweep(seeds(), cores(), 5, guarded);
    assert!(summary.violations.is_empty(), "{summary}");
    println!("{summary}");
    for what in ["fence: an addition was kept out", "fault: struck the sequencer"] {
        assert!(summary.counts.get(what).is_some_and(|&times| times >= 10), "{summary}\nToo seldom: {what}");
    }
}

#[test]
fn nor_does_that_of_a_writer_which_wakes_into_a_failover() {
    let summary = sweep(0..60, cores(), 5, |seed| {
        let text = include_str!("pause-and-failover.ron")
            .replace("PAUSE", ["200ms", "600ms", "1s"][seed as usize % 3]);
        let text = text.replace("is_local: true", "is_local: false");
        let mut script: Script =
            text.replace("churn_one_in: 0", "churn_one_in: 15, is_guarded: true").parse().unwrap();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
    assert!(summary.violations.is_empty(), "{summary}");
    println!("{summary}");
    assert!(
        summary
            .counts
            .get("fence: an update failed after its writer's pause")
            .is_some_and(|&times| times >= 10),
        "{summary}"
    );
}

#[cfg(feature = "sabotage")]
#[test]
fn without_r14_some_do() {
    let summary = sweep(seeds(), cores().min(4), 1, |seed| {
        let mut report = farline_verbs::rules::Rule::R14.without(|| guarded(seed));
        report.violation.take_if(|violation| !violation.contains("after its guard"));
        report
    });
    let (seed, violation) = summary.violations.first_key_value().expect("no run needs the rule");
    println!("without R14, seed {seed}: {violation}");
}
