//! The runs that measure: at sizes that take seconds, and at those which show the known walls.

use farline_simulator::{CensusSetup, Detail, Figures, Findings, Moment, MovesSetup, Phase, TimelineSetup};
use std::time::Duration;

const SMALL: MovesSetup = MovesSetup {
    members: 16,
    workers: 2,
    window: 256,
    records: 8_000_000,
    scale: 8,
    seconds: 2,
    calm: false,
    budget: 100,
    starved: None,
    unreserved: false,
    call: None,
    bounded: false,
    go_round: false,
    stewards: false,
};

fn moves(calm: bool) -> Figures {
    MovesSetup { calm, ..SMALL }.measure(0, Detail::Quiet).unwrap()
}

#[cfg(feature = "sabotage")]
#[test]
fn a_run_that_measures_finds_reads_that_mix_two_states() {
    let result = farline_verbs::rules::Rule::R6.without(|| SMALL.measure(0, Detail::Quiet));
    let violation = result.expect_err("nothing was found");
    assert!(violation.contains("is not from the state that its read was of"), "{violation}");
}

/// One machine is so starved that its posts and its partners' answers are very late.
const STARVED: MovesSetup =
    MovesSetup { starved: Some(2), bounded: true, go_round: true, stewards: true, ..SMALL };

#[test]
fn a_starved_machines_posts_are_each_on_three_partners_and_it_need_fetch_none() {
    let figures = STARVED.measure(0, Detail::Quiet).unwrap();
    let has_logged = |what| figures.counts.contains_key(format!("logged: {what}").as_str());
    assert!(has_logged("a batch is backed") && !has_logged("fetched posts from a partner"), "{figures}");
}

#[cfg(feature = "sabotage")]
#[test]
fn a_run_that_measures_finds_a_post_that_too_few_have() {
    let result = farline_verbs::rules::Rule::R4.without(|| STARVED.measure(0, Detail::Quiet).map(drop));
    let violation = result.expect_err("nothing was found");
    assert!(violation.contains("lacked a post that too few had"), "{violation}");
}

#[test]
fn moves_are_answered_rightly_and_machines_that_are_late_show_in_their_waits() {
    let (calm, rough) = (moves(true), moves(false));
    assert_eq!(calm.changes_of_map, 0);
    assert!(
        rough.moves_per_second() > 0.0 && calm.moves_per_second() > rough.moves_per_second(),
        "{calm}\n{rough}"
    );
    assert!(
        rough.read_ms(0.99) > calm.read_ms(0.99) && rough.move_ms(0.5) > calm.move_ms(0.5),
        "{calm}\n{rough}"
    );
}

#[test]
fn bounded_moves_keep_half_the_rate_while_the_arbiter_learns_its_values() {
    let (bounded, plain) =
        (MovesSetup { bounded: true, ..SMALL }.measure(0, Detail::Quiet).unwrap(), moves(false));
    assert!(bounded.moves_per_second() > plain.moves_per_second() / 2.0, "{bounded}\n{plain}");
}

#[test]
fn blocking_calls_wait_for_their_slowest_rows() {
    let calls = MovesSetup { call: Some(SMALL.window), ..SMALL }.measure(0, Detail::Quiet).unwrap();
    assert!((0.1..1.0).contains(&(calls.moves_per_second() / moves(false).moves_per_second())), "{calls}");
}

#[test]
fn a_seed_gives_the_same_figures_each_time() {
    assert_eq!(moves(false).to_string(), moves(false).to_string());
}

/// The kinds of traffic whose busiest machine's share grows faster than the members, with what they carry that does.
/// journal/counting.md has a remedy for each. Take a kind out of this list when that is built.
const KNOWN_TO_GROW: [&str; 4] = [
    // The first map, to every founder.
    "node: Open",
    // A cut, which names every writer that has a batch in it, to every member.
    "node: Store",
    "node: Apply",
    "node: FetchImages",
];

/// The kinds that 16 members do not have at all.
const ONLY_WHEN_LARGE: [&str; 2] = ["node: Bundle", "node: OpenNext"];

/// A read asks each witness for its last cut. The fewer the members, the more often that request has records in it too. So
/// from the small cluster on, these two are judged as one.
const ASKING_WITNESSES: [&str; 2] = ["relayed: READ last cut", "relayed: READ last cut + records"];

fn with_witnesses_as_one(findings: &Findings) -> Findings {
    let mut findings = findings.clone();
    if let Some(alone) = findings.shares.remove(ASKING_WITNESSES[0]) {
        findings.shares.entry(ASKING_WITNESSES[1].into()).or_default().busiest += alone.busiest;
    }
    findings
}

fn census(members: usize, setup: &CensusSetup) -> Vec<Findings> {
    let mut phases = Vec::new();
    setup.count(members, 0, Detail::Quiet, |findings| phases.push(findings)).unwrap();
    phases
}

#[test]
fn no_further_kind_of_traffic_grows_faster_than_the_members() {
    use Phase::{Barrier, Crash, Loading, Moving, Rebuild, Silence};
    let phases = vec![Loading, Barrier, Moving, Crash, Rebuild, Silence];
    let setup = CensusSetup { workers: 8, budget: 100, patience: 5, phases, rough: false };
    // 20 are the fewest that stay a large cluster throughout, with a little to spare.
    let [small, least_large, large] = std::thread::scope(|scope| {
        let setup = &setup;
        [16, 20, 64].map(|members| scope.spawn(move || census(members, setup))).map(|it| it.join().unwrap())
    });
    for findings in [&small, &least_large, &large].into_iter().flatten() {
        assert!(findings.took.is_some() && findings.busiest.frames > 0, "{findings}");
    }
    let from_small = |(from, to)| with_witnesses_as_one(from).growth_to(&with_witnesses_as_one(to));
    let growths = small.iter().zip(&large).flat_map(from_small);
    let growths = growths.filter(|it| !ONLY_WHEN_LARGE.contains(&&*it.kind));
    let growths = growths.chain(least_large.iter().zip(&large).flat_map(|(from, to)| from.growth_to(to)));
    // That is half way from linear to quadratic.
    let new = growths.filter(|it| it.power >= 1.5 && !KNOWN_TO_GROW.contains(&&*it.kind));
    let new: Vec<_> = new.map(|it| it.to_string()).collect();
    assert!(new.is_empty(), "{new:#?}");
}

/// One phase on 256 shared machines of two cores.
fn on_256_small_machines(workers: u16, phase: Phase) -> Findings {
    let setup = CensusSetup { workers, budget: 50, patience: 6, phases: vec![phase], rough: true };
    census(256, &setup).pop().unwrap()
}

#[test]
#[ignore = "it takes a minute and several GB, so scripts/check-long runs it"]
fn a_map_of_256_changes_in_time_while_new_clients_connect() {
    let findings = on_256_small_machines(2, Phase::SilentStart);
    assert!(findings.maps.first().is_some_and(|&after| after < Duration::from_secs(5)), "{findings}");
}

#[test]
#[ignore = "it takes a minute and several GB, so scripts/check-long runs it"]
fn the_sequencer_of_256_keeps_up_with_four_writers_on_each() {
    let findings = on_256_small_machines(4, Phase::Moving);
    // From this trip on, a client says that its link to the sequencer is too slow for updates.
    let is_too_slow = |(kind, share): (&String, &farline_simulator::Share)| {
        kind.contains("WRITE ready line") && share.longest_trip >= Duration::from_millis(700)
    };
    assert!(!findings.shares.iter().any(is_too_slow), "{findings}");
    assert!(findings.longest_wait < Duration::from_secs(5), "{findings}");
}

#[test]
#[ignore = "a known issue, and it takes a quarter of an hour"]
fn no_move_waits_for_5_s_when_256_weak_machines_at_full_load_have_three_faults() {
    let moves = MovesSetup {
        members: 256,
        window: 8192,
        records: 128_000_000,
        scale: 32,
        seconds: 16,
        budget: 20,
        ..SMALL
    };
    let setup = TimelineSetup {
        moves,
        idle: 12,
        cut_off_after: Some(2),
        destroy_after: Some(4),
        destroy_gap: 2000,
        successor: None,
        step: 250,
    };
    let check = |moment: Moment| assert!(moment.longest_wait < Duration::from_secs(5), "{moment}");
    setup.follow(0, Detail::Quiet, check).unwrap();
}
