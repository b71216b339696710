//! Clusters of 8 to 16 machines, under the faults that bear on going round a slow one.

mod sources;

use farline_simulator::{
    CRASHING_SEEDS, Detail, FORGETFUL_SEEDS, LAGGING_SEEDS, LARGE_SEEDS, OVERLOADED_SEEDS, RACING_SEEDS,
    SIZEABLE_SEEDS, Script, Summary, TAIL_SEEDS, run, sweep,
};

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

/// The cluster must really go round its laggards in those, and in the seeds that aim at that.
const GOING_ROUND: [&str; 7] = [
    "lag: a cut has closed without a member",
    "lag: cuts have closed without a member for 50 ms",
    "logged: a batch is backed",
    "logged: fetched posts from a partner",
    "logged: applying a tail of several cuts",
    "audit: a change is acknowledged before it is whole on three machines",
    "audit: a change relies on its partners",
];

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

fn require_all_pass(scripts: impl Iterator<Item = Script> + Send) -> Summary {
    let summary = sweep(scripts, cores(), 5, |script| run(&script, Detail::Quiet));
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
    require_several_times(&summary, &GOING_ROUND);
}

/// Replay these with `--wait-for-all`.
#[test]
fn the_same_seeds_keep_every_promise_in_clusters_that_wait_for_all() {
    let seeds = SIZEABLE_SEEDS.take(FIXED_SEEDS).chain(sources::new_seeds(SIZEABLE_SEEDS).take(NEW_SEEDS));
    let summary = require_all_pass(seeds.map(|seed| Script::draw(seed).waiting_for_all()));
    require_several_times(&summary, &MUST_HAPPEN);
    assert!(GOING_ROUND.iter().all(|&what| !summary.counts.contains_key(what)), "{summary}");
}

#[test]
fn members_that_lag_break_no_promise_though_others_crash_meanwhile() {
    let summary = require_all_pass(LAGGING_SEEDS.take(FIXED_LAGGING_SEEDS).map(Script::draw));
    require_several_times(&summary, &GOING_ROUND);
    let rare = [
        "lag: cuts have closed without a member for 450 ms",
        "operator: has no witness left",
        "end: records were lost",
    ];
    require_several_times(&summary, &rare);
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

#[test]
fn the_faults_of_the_other_ranges_break_no_promise_in_clusters_that_go_round() {
    let ranges = [LARGE_SEEDS, RACING_SEEDS, OVERLOADED_SEEDS, CRASHING_SEEDS, FORGETFUL_SEEDS];
    let summary =
        require_all_pass(ranges.into_iter().flat_map(|it| it.take(8)).map(Script::draw_going_round));
    require_several_times(&summary, &GOING_ROUND);
}

#[test]
fn bounded_counters_keep_every_promise_beside_members_that_lag() {
    let seeds = [SIZEABLE_SEEDS, LAGGING_SEEDS].into_iter().flat_map(|it| it.take(20));
    let summary = require_all_pass(seeds.map(|seed| Script::draw(seed).bounded()));
    require_several_times(&summary, &["move: refused for want of room", "logged: a batch is backed"]);
}

fn among_nine(seed: u64, faults: &[String]) -> Script {
    let mut script: Script =
        include_str!("going-round.ron").replace("FAULTS", &faults.concat()).parse().unwrap();
    script.seed = seed;
    script
}

fn crash(victim: &str) -> String {
    format!(r#"Strike(Crash(node: {victim}, extent: Node, lasts: "1s")),"#)
}

/// One of the nine. Which comes first depends on the seed.
fn node(seed: u64, index: u64) -> String {
    format!("Node({})", (seed + index * [1, 2, 4][seed as usize / 9 % 3]) % 9)
}

/// The first so many stand still.
fn stalls(seed: u64, count: u64) -> String {
    (0..count)
        .map(|index| format!(r#"Strike(Stall(node: {}, lasts: "600ms")),"#, node(seed, index)))
        .collect()
}

/// The first three do so while updates are under way. Few of those are acknowledged.
fn three_lag(seed: u64) -> String {
    stalls(seed, 3) + r#"Load, Wait("150ms"), Load, Await(ChangeIsUnsettled, "200ms"),"#
}

/// The first two do so while updates are acknowledged.
fn two_lag(seed: u64) -> String {
    stalls(seed, 2) + r#"Load, Await(ChangeIsUnsettled, "200ms"),"#
}

/// Those three are left, and in every other run a fourth.
fn laggards_are_left(seed: u64) -> Script {
    let crashes = (3 + seed % 2..9).map(|index| crash(&node(seed, index)));
    among_nine(seed, &[three_lag(seed), crashes.collect()])
}

#[test]
fn a_salvage_is_refused_unless_more_members_are_left_than_may_lag() {
    let summary = require_all_pass((0..54).map(laggards_are_left));
    let both = ["operator: has only members left that may have lagged", "end: records were lost"];
    require_several_times(&summary, &both);
}

#[test]
fn a_member_whose_partners_have_all_crashed_serves_nothing_old() {
    let crashes = |seed| {
        [crash("BackerOfUnsettled").repeat(3), crash("KeeperOfUnsettled").repeat(seed as usize % 3)].concat()
    };
    let scripts = |seed| [two_lag, three_lag].map(|lag| among_nine(seed, &[lag(seed), crashes(seed / 3)]));
    let summary = require_all_pass((0..54).flat_map(scripts));
    require_several_times(&summary, &["operator: has a member whose partners have all crashed"]);
}

#[test]
fn updates_between_the_crashes_of_three_holders_cost_only_their_shards() {
    let next = r#"Load, Wait("100ms"), Load, Await(ChangeIsUnsettled, "200ms"),"#.to_owned()
        + &crash("KeeperOfUnsettled");
    let summary =
        require_all_pass((0..54).map(|seed| among_nine(seed, &[crash(&node(seed, 0)), next.repeat(2)])));
    require_several_times(&summary, &["end: records were lost"]);
}

/// A member answers every probe, but its posts are late, and so are its questions to the partners. In two runs of three,
/// one or two that are ahead of it crash just before it would be set aside.
fn a_member_stays_behind(seed: u64) -> Script {
    let laggard = node(seed, 0);
    let late =
        format!(r#"Strike(SpoilPosts(node: {laggard}, mishap: Late("20s"), one_in: 1, lasts: "1s")),"#);
    let slow = |to| format!(r#"Strike(LagLink(from: {laggard}, to: {to}, part: Agent, lasts: "1200ms")),"#);
    let questions = (0..9).filter(|&to| to != seed % 9).map(slow).collect();
    let load = r#"Load, Wait("40ms"),"#.repeat(24);
    among_nine(seed, &[late, questions, load, crash("KeeperOfUnsettled").repeat(seed as usize / 9 % 3)])
}

#[test]
fn a_member_that_answers_but_stays_behind_for_a_second_breaks_no_promise() {
    let summary = require_all_pass((0..54).map(a_member_stays_behind));
    require_several_times(&summary, &["lag: cuts have closed without a member for 900 ms"]);
    require_several_times(
        &summary,
        &["logged: a cut waits for late posts, since this node or the writers' partners are slow"],
    );
}

/// The workers beside them go on reading, while the others go on without them.
fn two_witnesses_are_cut_off(seed: u64) -> Script {
    let cut = r#"Strike(CutOff(nodes: [Sequencer, Witness], from: All, stops: Everything, lasts: "4s")),"#;
    among_nine(seed, &[cut.into(), r#"Load, Wait("300ms"),"#.repeat(12)])
}

#[test]
fn the_sequencer_and_one_witness_serve_nothing_old() {
    require_all_pass((0..24).map(two_witnesses_are_cut_off));
}

/// The checks notice the loss of each rule, and by the signs that are named.
#[cfg(feature = "sabotage")]
mod without {
    use super::*;
    use farline_verbs::rules::Rule;

    /// A test ends at the first that shows the sign.
    const RUNS_MAX: u64 = 200;

    const TOO_FEW_COPIES: &str = "had it only in";
    const TWO_CRASHES_WOULD_LOSE_IT: &str = "would lose";
    const A_POST_IS_ON_TOO_FEW: &str = "lacked a post that too few had";
    const A_CUT_IS_ON_TOO_FEW: &str = "when only";
    const WRONG_ANSWER: &str = "no serial order";

    fn lagging(index: u64) -> Script {
        Script::draw(LAGGING_SEEDS.start + index)
    }

    fn some_run_shows(rule: Rule, sign: &str, script_of: fn(u64) -> Script) {
        let summary = sweep(0..RUNS_MAX, cores().min(4), 1, |index| {
            let mut report = rule.without(|| run(&script_of(index), Detail::Quiet));
            report.violation.take_if(|violation| !violation.contains(sign));
            report.seed = index;
            report
        });
        let (&index, violation) = summary.violations.first_key_value().expect("no run needs the rule");
        println!("without {rule:?}, run {index}: {violation}");
        assert_eq!(
            run(&script_of(index), Detail::Quiet).violation,
            None,
            "it fails with {rule:?} in force too"
        );
    }

    macro_rules! rules {
        ($($name:ident: $rule:ident shows $sign:tt in $runs:expr,)*) => {$(
            #[test]
            fn $name() {
                some_run_shows(Rule::$rule, $sign, $runs);
            }
        )*};
    }

    rules! {
        c2_a_cut_is_stored_before_it_is_applied: C2 shows A_CUT_IS_ON_TOO_FEW in lagging,
        c8_spares_have_whole_records: C8 shows TOO_FEW_COPIES in lagging,
        d2_no_read_of_a_replica_that_lags: D2 shows WRONG_ANSWER in lagging,
        d4_no_refusal_on_a_replica_that_lags: D4 shows WRONG_ANSWER in lagging,
        d5_a_place_is_free_only_on_settling: D5 shows TOO_FEW_COPIES in lagging,
        d8_floors_go_by_settling: D8 shows TOO_FEW_COPIES in lagging,
        e1_a_late_post_is_on_three_partners: E1 shows A_POST_IS_ON_TOO_FEW in lagging,
        e1_no_two_crashes_lose_a_backed_change: E1 shows TWO_CRASHES_WOULD_LOSE_IT in lagging,
        e4_copies_outlast_an_eviction: E4 shows TOO_FEW_COPIES in lagging,
        e6_the_last_cut_is_committed_first: E6 shows A_CUT_IS_ON_TOO_FEW in lagging,
        e6_new_holders_copy_the_tail: E6 shows TOO_FEW_COPIES in lagging,
        e7_the_copies_become_log: E7 shows TOO_FEW_COPIES in lagging,
        e8_three_witnesses_store_a_cut: E8 shows A_CUT_IS_ON_TOO_FEW in lagging,
        e9_three_witnesses_vouch_for_a_read: E9 shows WRONG_ANSWER in two_witnesses_are_cut_off,
        e10_a_lock_is_two_words: E10 shows "has won too few words" in lagging,
        e11_the_newer_copy_counts: E11 shows WRONG_ANSWER in lagging,
        e12_a_batch_names_its_words: E12 shows "names a word that it has not won" in lagging,
        e14_laggards_alone_are_not_salvaged: E14 shows "a salvage has gone on" in laggards_are_left,
    }
}
