//! The simulator's runs: fixed seeds, the scripts that ever failed, and a few new seeds. With the `sabotage`
//! feature, also that every rule is needed. The number of cores changes only how long they take.

mod sources;

use farline_simulator::{
    CRASHING_SEEDS, DROPPING_SEEDS, Detail, FORGETFUL_SEEDS, GROWING_SEEDS_FROM, HICCUPING_SEEDS,
    LARGE_SEEDS, LIMPING_SEEDS, OVERLOADED_SEEDS, RACING_SEEDS, Report, SLUGGISH_SEEDS, STALLING_SEEDS,
    Script, Summary, TRAILING_SEEDS, run, sweep,
};
use std::ops::Range;

const FIXED_SEEDS: Range<u64> = 0..1000;
const NEW_SEEDS: usize = 50;

/// Things that the fixed seeds must make happen, or their passing would say little.
const MUST_HAPPEN: &str = include_str!("must-happen.txt");
/// A script that ever failed stays here for good. `farline-simulate SEED --print` writes one.
const FAILED_ONCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failed-once");

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().max(2))
}

fn quietly(seed: u64) -> Report {
    run(&Script::draw(seed), Detail::Quiet)
}

fn strictly(report: Report) -> Report {
    report.held_to_the_limit_everywhere()
}

/// Outside the envelope a few runs still wait for over 5 s, which is a known bug. So there a newly drawn seed is not timed.
fn require_all_pass(seeds: impl Iterator<Item = u64> + Send) -> Summary {
    // Each range begins at a multiple of this.
    let is_fixed = |seed: u64| seed < CRASHING_SEEDS.end && FIXED_SEEDS.contains(&(seed % 100_000_000));
    require_runs_pass(seeds, |seed| if is_fixed(seed) { strictly(quietly(seed)) } else { quietly(seed) })
}

fn require_runs_pass<T>(runs: impl Iterator<Item = T> + Send, run: impl Fn(T) -> Report + Sync) -> Summary {
    let summary = sweep(runs, cores(), 5, run);
    assert!(
        summary.violations.is_empty(),
        "{summary}\nReplay with: farline-simulate SEED (or --script FILE) --show operations"
    );
    summary
}

fn require_all_happened<'a>(summary: &Summary, things: impl IntoIterator<Item = &'a str>) {
    let missed: Vec<_> = things.into_iter().filter(|&what| !summary.counts.contains_key(what)).collect();
    assert!(missed.is_empty(), "{summary}\nThese never happened: {missed:#?}");
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_the_rare_branches() {
    let summary = require_all_pass(FIXED_SEEDS);
    require_all_happened(&summary, MUST_HAPPEN.lines());
    // Bad weather alone can make a node late, but seldom.
    assert!(summary.counts.get("slack: a healthy node trails").is_none_or(|&times| times <= 5), "{summary}");
}

#[test]
fn scripts_that_failed_once_strike_all_their_faults_and_pass() {
    let scripts = std::fs::read_dir(FAILED_ONCE).unwrap().map(|file| {
        let path = file.unwrap().path();
        let text = std::fs::read_to_string(&path).unwrap();
        text.parse().unwrap_or_else(|error| panic!("{}: {error}", path.display()))
    });
    let summary = require_runs_pass(scripts.collect::<Vec<Script>>().iter(), |script| {
        let mut report = strictly(run(script, Detail::Quiet));
        let has_missed = !report.missed.is_empty();
        report.violation = report.violation.or(has_missed.then(|| format!("it missed {:?}", report.missed)));
        report
    });
    assert!(summary.runs >= 109, "{summary}");
}

#[test]
fn a_fault_that_finds_no_victim_is_reported() {
    let crash = r#"Strike(Crash(node: Node(1), extent: Node, lasts: "1s")),"#;
    let text = Script::draw(0).to_string();
    let (plan, _) = text.split_once("steps:").unwrap();
    let report = run(&format!("{plan} steps: [{crash} {crash}])").parse().unwrap(), Detail::Quiet);
    assert_eq!(report.counts["fault: node crashed"], 1);
    assert!(matches!(&report.missed[..], [second] if second.starts_with("step 1:")), "{:?}", report.missed);
}

#[test]
fn a_script_is_the_same_after_it_has_been_saved() {
    for seed in
        [FIXED_SEEDS, LARGE_SEEDS, RACING_SEEDS, DROPPING_SEEDS].into_iter().flat_map(|range| range.take(100))
    {
        let script = Script::draw(seed);
        assert_eq!(script.to_string().parse(), Ok(script));
    }
}

#[test]
fn new_seeds_keep_every_promise() {
    require_all_pass(sources::new_seeds(0..u64::MAX).take(NEW_SEEDS));
}

/// The first seeds of a range, and half as many new ones.
fn require_range_passes(range: Range<u64>, count: usize) -> Summary {
    let new = sources::new_seeds(range.clone()).take(count / 2);
    require_all_pass(range.take(count).chain(new))
}

#[test]
fn clusters_of_13_to_24_keep_every_promise() {
    let summary = require_range_passes(LARGE_SEEDS, 32);
    require_all_happened(&summary, ["fault: lost peers overlap with two crashes"]);
}

#[test]
fn tables_that_grow_and_are_renamed_among_faults_keep_every_promise() {
    let ranges = [FIXED_SEEDS, TRAILING_SEEDS, CRASHING_SEEDS, HICCUPING_SEEDS];
    let summary =
        require_all_pass(ranges.into_iter().flat_map(|it| (it.start + GROWING_SEEDS_FROM..).take(40)));
    require_all_happened(&summary, ["order: table grown while a shard was short", "order: table renamed"]);
}

#[test]
fn clusters_with_sluggish_nodes_keep_every_promise() {
    require_range_passes(SLUGGISH_SEEDS, 160);
}

#[test]
fn clusters_with_several_slow_nodes_at_once_keep_every_promise() {
    require_range_passes(LIMPING_SEEDS, 160);
}

#[test]
fn nodes_that_keep_stalling_break_no_promise_though_others_crash_meanwhile() {
    let summary = require_range_passes(HICCUPING_SEEDS, 160);
    assert!(summary.counts["fault: a node crashes while others stall"] >= 100, "{summary}");
}

#[test]
fn links_that_stall_beside_slow_nodes_break_no_promise() {
    require_range_passes(STALLING_SEEDS, 160);
}

/// If links are not replaced, one run in five has such a stall.
#[test]
fn a_link_that_stalls_is_seldom_waited_out() {
    let summary = require_all_pass(STALLING_SEEDS.take(300));
    let long_stalls = summary.counts.get("slack: runs with a stall over 3 s").copied().unwrap_or(0);
    assert!(long_stalls <= 15, "{summary}");
}

/// One end has to trail. If the other then took its place, and so on, each turn would stop all the workers.
#[test]
fn the_ends_of_a_link_that_is_down_do_not_take_turns() {
    let script: Script = include_str!("link-down.ron").parse().unwrap();
    require_runs_pass(0..48, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        let mut report = strictly(run(&script, Detail::Quiet));
        let times = report.counts.get(r#"logged: this node trails "late""#).copied().unwrap_or(0);
        report.violation =
            report.violation.or((times != 1).then(|| format!("{times} members stepped aside")));
        report
    });
}

/// Each run must have `nodes` set aside, if they `must_go`, and nobody else.
fn require_only_these_to_trail(nodes: &str, calls: &str, must_go: bool) {
    let kill =
        |worker| format!(r#"Strike(StopWorker(worker: {worker}, stop: Kill, at: Once, lasts: "10ms")),"#);
    let text = include_str!("firewall.ron").replace("NODES", nodes).replace("CALLS", calls);
    let script: Script = text.replace("KILLS", &String::from_iter((0..6).map(kill))).parse().unwrap();
    let summary = require_runs_pass(0..24, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        let mut report = strictly(run(&script, Detail::Quiet));
        let is_right = !report.counts.contains_key("slack: a node trails for the links of another")
            && (!must_go || report.counts.contains_key(r#"logged: this node trails "late""#));
        report.violation = report.violation.or((!is_right).then(|| format!("{nodes} were to trail")));
        report
    });
    require_all_happened(&summary, ["fabric: knock answered"]);
}

#[test]
fn a_machine_that_takes_no_new_links_is_set_aside() {
    require_only_these_to_trail("Node(1)", "CallsIn", true);
}

#[test]
#[ignore = "a known issue"]
fn two_machines_that_take_no_new_links_displace_nobody() {
    require_only_these_to_trail("Node(1), Node(3)", "CallsIn", true);
}

#[test]
fn two_machines_that_can_call_only_each_other_displace_nobody() {
    require_only_these_to_trail("Node(1), Node(3)", "CallsOut", false);
}

/// No map can part the two ends, since that would leave two machines. So it is for the bridges to serve the workers.
#[test]
fn a_link_that_is_down_among_three_machines_of_which_two_are_slow_stops_nobody() {
    let script: Script = include_str!("three-slow-and-a-link-down.ron").parse().unwrap();
    require_runs_pass(1..25, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
}

/// The one that is well must see by the newcomers that the two others are slow.
#[test]
fn two_of_three_members_that_turn_slow_give_way_to_nodes_that_wait_to_join() {
    let script: Script = include_str!("two-of-three-turn-slow.ron").parse().unwrap();
    require_runs_pass((0..48).chain([script.seed]), |seed| {
        let mut script = script.clone();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
}

/// Each change of map takes several trips to the slow one, so none must follow hard upon another.
#[test]
fn a_slow_member_among_the_last_three_keeps_nobody_waiting_while_a_fourth_is_given_up() {
    let script: Script = include_str!("failed-once/63043.ron").parse().unwrap();
    require_runs_pass((100..400).chain([1915, 1990]), |seed| {
        let mut script = script.clone();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
}

#[test]
fn a_seed_that_once_waited_outside_the_envelope_is_served_in_time() {
    require_runs_pass([5_000_700_031].into_iter(), |seed| strictly(quietly(seed)));
}

#[test]
fn a_slow_configuration_store_breaks_no_promise() {
    require_runs_pass(0..48, |seed| {
        let lag = ["250ms", "500ms", "1300ms", "4s"][seed as usize % 4];
        let mut script: Script = include_str!("slow-register.ron").replace("LAG", lag).parse().unwrap();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
}

/// A cluster of three or of five is down to two machines, which crash or are cut off as the others wake.
fn map_of_two(seed: u64) -> Script {
    let pause =
        |node, lasts| format!(r#"Strike(Sicken(node: Node({node}), illness: Paused, lasts: "{lasts}")),"#);
    let crash = |node| format!(r#"Strike(Crash(node: Node({node}), extent: Node, lasts: "15s")),"#);
    let cut_off = |from| {
        format!(
            r#"Strike(CutOff(nodes: [Node(0), Node(1)], from: {from}, stops: Everything, lasts: "12s")),"#
        )
    };
    let (nodes, pauses) = match seed % 2 {
        0 => ("[0, 1, 2]", pause(2, "3s")),
        _ => ("[0, 1, 2, 3, 4]", pause(4, "11s") + r#"Wait("8s"),"# + &pause(2, "3s") + &pause(3, "3s")),
    };
    let fate = [cut_off("All"), crash(0) + &crash(1), cut_off("AllButRegister")];
    let text = include_str!("map-of-two.ron").replace("NODES", nodes).replace("PAUSES", &pauses);
    let mut script: Script = text.replace("FATE", &fate[seed as usize % 3]).parse().unwrap();
    script.seed = seed;
    script
}

#[test]
fn the_others_take_over_from_a_map_of_two() {
    let summary = require_runs_pass(0..48, |seed| strictly(run(&map_of_two(seed), Detail::Quiet)));
    let rare = [
        r#"logged: taking over from witnesses that made no cuts, and cannot be sealed "their reads stop""#,
        r#"logged: taking over from witnesses that made no cuts, and cannot be sealed "they may still serve""#,
        "logged: objecting to a takeover, since this witness still serves",
    ];
    require_all_happened(&summary, rare);
}

#[test]
fn two_crashes_lose_nothing_though_the_third_witness_was_being_drained() {
    let script: Script = include_str!("drained-witness.ron").parse().unwrap();
    require_runs_pass(0..48, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn a_slow_failover_lets_no_update_appear_late() {
    let script: Script = include_str!("slow-failover.ron").parse().unwrap();
    require_runs_pass(0..48, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn a_slow_failover_lets_no_condition_miss_an_update_that_appears_later() {
    let script: Script = include_str!("slow-failover-conditions.ron").parse().unwrap();
    require_runs_pass(0..48, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn the_2_s_count_from_a_writers_first_stop_during_other_faults() {
    require_runs_pass(0..48, |seed| {
        let pause = ["260ms", "500ms", "800ms", "1050ms"][seed as usize % 4];
        let mut script: Script =
            include_str!("pause-and-failover.ron").replace("PAUSE", pause).parse().unwrap();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn the_2_s_count_from_the_briefest_stop_that_a_writer_can_see() {
    require_runs_pass(0..24, |seed| {
        let pause = ["35ms", "60ms", "150ms", "240ms"][seed as usize % 4];
        let mut script: Script =
            include_str!("brief-stop-in-a-failover.ron").replace("PAUSE", pause).parse().unwrap();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn a_hidden_pause_is_found_across_a_change_of_sequencer() {
    require_runs_pass(0..200, |seed| {
        let mut script: Script = include_str!("hidden-pause-and-failover.ron").parse().unwrap();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

/// Drawn seeds reach this about twice in a thousand, so any change of the traffic could make the fixed ones miss it.
#[test]
fn a_coordinator_that_a_rival_has_sealed_gives_its_proposal_up() {
    let summary = require_runs_pass(0..48, |seed| {
        let mut script: Script = include_str!("overtaken-coordinator.ron").parse().unwrap();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
    require_all_happened(&summary, ["logged: giving the proposal up"]);
}

#[test]
fn faults_aimed_at_rare_races_break_no_promise() {
    let summary = require_range_passes(RACING_SEEDS, 160);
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
    let summary = require_range_passes(DROPPING_SEEDS, 160);
    let rare = [
        "fault: a crash follows a drop",
        "logged: a replica that trailed takes over, since no other is left",
        "logged: dropping a stored cut that did not become the last of its epoch",
        "logged: applying the last cut of an epoch that ended without this node",
    ];
    require_all_happened(&summary, rare);
}

#[test]
fn two_crashes_lose_nothing_at_any_step_of_stepping_aside_and_coming_back() {
    let summary = require_range_passes(TRAILING_SEEDS, 160);
    require_all_happened(
        &summary,
        ["logged: this node is active again", "logged: updates wait, since a member's log is full"],
    );
}

#[test]
fn crashes_beyond_two_cost_no_update_that_one_of_its_holders_has_outlived() {
    let summary = require_range_passes(CRASHING_SEEDS, 80);
    require_all_happened(&summary, ["end: records were lost", "end: records were rescued from a spare"]);
}

#[test]
fn a_configuration_store_that_goes_back_breaks_no_promise() {
    let summary = require_all_pass(FORGETFUL_SEEDS.take(160));
    require_all_happened(&summary, ["register: put right by the members", "operator: repairs the store"]);
}

/// It no longer reaches all its steps, so it is not among the scripts that failed once.
#[test]
fn a_map_that_once_stayed_in_doubt_is_opened() {
    let script: Script = include_str!("map-in-doubt.ron").parse().unwrap();
    require_runs_pass([script].iter(), |script| strictly(run(script, Detail::Quiet)));
}

#[test]
fn a_permit_that_comes_back_with_the_store_founds_no_second_cluster() {
    let script: Script = include_str!("second-cluster.ron").parse().unwrap();
    require_runs_pass([5, 9, 39, 40].into_iter(), |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn the_operator_is_not_misled_by_a_store_that_has_gone_back() {
    require_all_pass([9_083_320_068].into_iter());
}

#[test]
fn a_replica_that_is_copied_over_after_a_salvage_still_counts_for_what_it_held() {
    require_all_pass([8_152_792_016].into_iter());
}

#[test]
fn members_that_may_have_lagged_still_have_every_update_when_all_the_others_have_crashed() {
    let summary = require_all_pass([7_301_196, 9_007_302_313, 10_007_302_097].into_iter());
    require_all_happened(&summary, ["operator: has no witness left"]);
}

/// Now and then a seed still waits for over 5 s, which is a known bug. So this test's 80 new seeds are drawn
/// in `checks/known`.
#[test]
fn overload_breaks_no_promise_and_service_returns_after_it() {
    let summary = require_all_pass(OVERLOADED_SEEDS.take(160));
    require_all_happened(&summary, ["fault: overload", "capacity: work waits for over 100 ms"]);
}

/// In each, reads that waited for a cut, and the combiner's polls, kept a machine too busy to finish that cut.
#[test]
fn what_waits_for_a_slow_cut_does_not_keep_it_from_ending() {
    require_all_pass([621, 974, 1217, 2587].map(|index| OVERLOADED_SEEDS.start + index).into_iter());
}

#[test]
fn overload_has_no_member_replaced_however_small_the_log_is() {
    let script: Script = include_str!("overload-and-small-log.ron").parse().unwrap();
    require_runs_pass(0..24, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        strictly(run(&script, Detail::Quiet))
    });
}

#[test]
fn overload_on_one_machine_has_none_of_its_members_replaced() {
    let script: Script = include_str!("overload-replaces-a-member.ron").parse().unwrap();
    require_runs_pass(0..40, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn locks_that_reads_reserve_break_no_promise() {
    let ranges = [FIXED_SEEDS, RACING_SEEDS, DROPPING_SEEDS, TRAILING_SEEDS, HICCUPING_SEEDS];
    let seeds = ranges.into_iter().flat_map(|range| range.take(40));
    let summary = require_runs_pass(seeds, |seed| run(&Script::draw(seed).reserving(), Detail::Quiet));
    require_all_happened(&summary, ["read: reserves a lock"]);
}

#[test]
fn bounded_counters_pass_no_limit_refuse_only_when_full_and_give_each_value_once() {
    let ranges = [FIXED_SEEDS, RACING_SEEDS, DROPPING_SEEDS, TRAILING_SEEDS, CRASHING_SEEDS, HICCUPING_SEEDS];
    let seeds = ranges.into_iter().flat_map(|range| range.take(30));
    let summary = require_runs_pass(seeds, |seed| run(&Script::draw(seed).bounded(), Detail::Quiet));
    require_all_happened(&summary, ["move: committed", "move: refused for want of room"]);
}

#[test]
fn an_arbiter_that_takes_stock_keeps_every_promise() {
    let ranges = [FIXED_SEEDS, RACING_SEEDS, CRASHING_SEEDS, HICCUPING_SEEDS];
    let seeds = ranges.into_iter().flat_map(|range| range.take(20));
    let summary = require_runs_pass(seeds, |seed| run(&Script::draw(seed).keeping_values(), Detail::Quiet));
    require_all_happened(&summary, ["move: committed", "move: refused for want of room"]);
}

#[test]
fn relays_in_a_grid_keep_every_promise() {
    let seeds = [FIXED_SEEDS, RACING_SEEDS, DROPPING_SEEDS].into_iter().flat_map(|range| range.take(20));
    let summary = require_runs_pass(seeds, |seed| run(&Script::draw(seed).in_a_grid(), Detail::Quiet));
    require_all_happened(
        &summary,
        [
            "relay: a gateway has lost an agent",
            "relay: the way to an agent changes",
            "relay: a silent gateway is left",
        ],
    );
}

#[test]
fn grown_tables_are_rebuilt_in_time_on_a_poor_network() {
    let script: Script = include_str!("slow-rebuild.ron").parse().unwrap();
    require_runs_pass(0..40, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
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
    use super::{DROPPING_SEEDS, HICCUPING_SEEDS, RACING_SEEDS, TRAILING_SEEDS, cores};
    use farline_simulator::{Detail, Script, run, sweep};
    use farline_verbs::rules::Rule;
    use std::ops::Range;

    /// Of the runs that suit a rule, one in fifteen or more does harm without it. A test ends at the first.
    const RUNS_MAX: u64 = 100;

    /// A stall or a panic might only show that the code around the rule expects it. These show harm.
    const HARM: [&str; 4] = ["no serial order", "saw bit", "was acknowledged when", "the replicas of"];

    /// C10 is there to keep a second map from opening, C11 to keep two from serving, and B6 to let a writer learn its
    /// outcomes. Without any other rule, that is not enough.
    fn is_harm(rule: Rule, violation: &str) -> bool {
        HARM.iter().any(|harm| violation.contains(harm))
            || (rule == Rule::C10 && violation.contains("a second map"))
            || (rule == Rule::C11 && violation.contains("both serve"))
            || (rule == Rule::B6 && violation.contains("Err(Unknown("))
    }

    fn seeds(range: Range<u64>) -> impl Fn(u64) -> Script + Sync {
        move |index| Script::draw(range.start + index)
    }

    fn bounded(range: Range<u64>) -> impl Fn(u64) -> Script + Sync {
        move |index| Script::draw(range.start + index).bounded()
    }

    /// The same faults under ever other traffic.
    fn script(text: &str) -> impl Fn(u64) -> Script + Sync {
        move |seed| {
            let mut script: Script = text.parse().unwrap();
            script.seed = seed;
            script
        }
    }

    fn some_run_does_harm(rule: Rule, script_of: impl Fn(u64) -> Script + Sync) {
        let summary = sweep(0..RUNS_MAX, cores().min(4), 1, |index| {
            let mut report = rule.without(|| run(&script_of(index), Detail::Quiet));
            report.violation.take_if(|violation| !is_harm(rule, violation));
            report.seed = index;
            report
        });
        let (&index, violation) = summary.violations.first_key_value().expect("no run needs the rule");
        let script = script_of(index);
        println!("without {rule:?}, seed {}: {violation}", script.seed);
        assert_eq!(run(&script, Detail::Quiet).violation, None, "it fails with {rule:?} in force too");
    }

    macro_rules! rules {
        ($($name:ident: $rule:ident in $runs:expr,)*) => {$(
            #[test]
            fn $name() {
                some_run_does_harm(Rule::$rule, $runs);
            }
        )*};
    }

    rules! {
        r1_keys_checked_at_touch: R1 in seeds(RACING_SEEDS),
        r3_stamps_agree: R3 in seeds(RACING_SEEDS),
        r4_ready_only_when_posted: R4 in seeds(RACING_SEEDS),
        r5_closed_only_when_applied: R5 in seeds(RACING_SEEDS),
        r6_one_state_per_read: R6 in seeds(RACING_SEEDS),
        r8_locks_void_only_when_closed: R8 in script(include_str!("fraying.ron")),
        r10_sealed_members_stop: R10 in seeds(DROPPING_SEEDS),
        r12_restarted_means_empty: R12 in seeds(DROPPING_SEEDS),
        r13_reads_wait_for_overdue_updates: R13 in script(include_str!("slow-failover.ron")),
        c1_posted_to_spares_too: C1 in seeds(TRAILING_SEEDS),
        c2_applied_only_when_stored: C2 in seeds(DROPPING_SEEDS),
        c3_witnesses_vouch_for_each_read: C3 in seeds(RACING_SEEDS),
        c4_serving_only_when_caught_up: C4 in seeds(TRAILING_SEEDS),
        c5_log_kept_until_three_have_applied_it: C5 in seeds(TRAILING_SEEDS),
        c6_replay_from_where_the_copy_began: C6 in seeds(TRAILING_SEEDS),
        c7_no_state_that_was_passed_over: C7 in seeds(TRAILING_SEEDS),
        c8_spares_have_whole_records: C8 in seeds(TRAILING_SEEDS),
        c9_no_cuts_beside_unsealed_witnesses: C9 in |index| super::map_of_two(6 * index),
        c9_reads_ask_the_store: C9 in |index| super::map_of_two(6 * index + 3),
        c10_a_map_that_is_put_back_is_in_doubt: C10 in script(include_str!("store-emptied-beside-a-minority.ron")),
        c11_a_store_that_has_had_a_break_is_not_believed: C11 in script(include_str!("store-restored-beside-a-minority.ron")),
        b1_only_what_happens_is_counted: B1 in bounded(RACING_SEEDS),
        b2_refused_entries_change_nothing: B2 in bounded(RACING_SEEDS),
        b3_no_decision_on_a_copy_in_doubt: B3 in script(include_str!("trading.ron")),
        b4_values_kept_until_settled: B4 in bounded(HICCUPING_SEEDS),
        b5_petitions_wait_for_the_combiner: B5 in script(include_str!("trading.ron")),
        b6_rulings_outlast_a_session: B6 in bounded(RACING_SEEDS),
        b8_values_outlast_only_an_epoch_that_lost_none: B8 in bounded(HICCUPING_SEEDS),
    }
}

/// In half of the runs one node trails by then, so that survivors have spares' images and logs too.
#[test]
fn a_salvage_keeps_all_that_members_which_may_have_lagged_can_vouch_for() {
    // In the last three a survivor has yet to apply a cut that it knows of, whose records it must not doubt.
    let summary = require_runs_pass((0..96).chain([225, 238, 314]), |seed: usize| {
        let (nodes, left) = [(5, 1), (10, 2), (6, 1), (10, 2)][seed % 4];
        let (first, mut faults) = (seed / 4, String::new());
        if seed % 4 >= 2 {
            let node = (first + seed / 12) % nodes;
            faults += &format!(r#"Strike(Sicken(node: Node({node}), illness: Paused, lasts: "3s")),"#);
            faults += r#"Wait("1500ms"), Load,"#;
        }
        faults += &format!(r#"Wait("{}ms"),"#, 5 + seed % 23);
        for node in (left..nodes).map(|it| (first + it) % nodes) {
            faults += &format!(r#"Strike(Crash(node: Node({node}), extent: Node, lasts: "1s")),"#);
        }
        let text = include_str!("only-laggards-left.ron").replace("FAULTS", &faults);
        let mut script: Script =
            text.replace("NODES", &format!("{:?}", Vec::from_iter(0..nodes))).parse().unwrap();
        script.seed = seed as u64;
        run(&script, Detail::Quiet)
    });
    require_all_happened(&summary, ["operator: has no witness left"]);
}

#[test]
fn members_that_have_replaced_all_the_witnesses_can_still_rule_a_pause_out() {
    require_all_pass([8_000_000_054, 5_007_160_097, 7_007_160_179].into_iter());
}

/// One node of three is cut off while the others are rebooted in turn, and then takes over from their successors.
#[test]
fn a_member_that_trails_can_rule_a_pause_out() {
    require_all_pass([5_871_194_117].into_iter());
    let script: Script = include_str!("only-a-trailing-clock.ron").parse().unwrap();
    require_runs_pass(0..48, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}

#[test]
fn a_witness_that_comes_back_can_rule_a_pause_out() {
    let script: Script = include_str!("paused-after-a-partition.ron").parse().unwrap();
    require_runs_pass([22, 88, 90, 101, 113].into_iter(), |offset| {
        let mut script = script.clone();
        script.seed = 5_029_002_000 + offset;
        run(&script, Detail::Quiet)
    });
}

/// These runs go on for over 5 s after a salvage has left the outcomes of some updates unknown.
#[test]
fn an_update_whose_outcome_a_salvage_has_lost_keeps_nothing_else_waiting() {
    let script: Script = include_str!("unknown-for-good.ron").parse().unwrap();
    require_runs_pass(0..24, |seed| {
        let mut script = script.clone();
        script.seed = seed;
        run(&script, Detail::Quiet)
    });
}
