//! `farline chaos` itself: short runs are clean and leave nothing behind, and a removed rule is caught.

use std::fs;

use farline_admin::local::Plan;
use farline_protocol::map::Cause;
use farline_transport::Disorder;

use crate::common::bench::number;
use crate::common::{Sandbox, assert_serves, cluster, cluster_with, connect, fail, json, map};
use crate::rig::{farline, wait_until_whole};

/// The kinds of fault that the short run's seed shuffles. With one more, it would meet other faults.
const DEALT: &str = "kill,power-off,pause,slow,cut,one-way-cut,partial-cut,split,reset,restart,kill-two,\
                     during-failover,during-rebuild,add-and-drain,kill-worker,pause-worker";

#[test]
fn a_short_run_breaks_no_promise_and_draws_its_timeline() {
    let sandbox = Sandbox::new();
    let mut chaos = sandbox.farline("chaos --seconds 25 --seed 1 --rate 2000 --timeline run.svg");
    let report = json(chaos.args(["--faults", DEALT]));
    assert_eq!(report["violations"], 0);
    assert!(number(&report, "faults") >= 2.0 && number(&report, "operations_checked") > 0.0, "{report}");
    // A node that is killed never comes back, but one that is cut off does.
    let was_felt = number(&report, "longest_stall_ms") > 200.0 && number(&report, "returns") > 0.0;
    assert!(was_felt, "no cut was felt: {report}");

    let picture = fs::read_to_string(sandbox.path("run.svg")).unwrap();
    assert_eq!(report["faults"], picture.matches("<circle").count());
    fs::remove_file(sandbox.path("run.svg")).unwrap();
    sandbox.assert_empty();
}

#[test]
fn links_that_stall_break_no_promise() {
    let sandbox = Sandbox::new();
    let report = json(&mut sandbox.farline("chaos --seconds 12 --seed 1 --rate 2000 --faults stall"));
    assert_eq!(report["violations"], 0);
    assert!(number(&report, "longest_stall_ms") > 500.0, "no stall was felt: {report}");
}

#[test]
fn faults_that_aim_at_trailing_members_break_no_promise_and_show_in_the_timeline() {
    let sandbox = Sandbox::new();
    let mut chaos = sandbox.farline("chaos --seconds 25 --seed 1 --rate 2000 --timeline run.svg");
    let report = json(chaos.args(["--faults", "while-trailing,kill-two-at-waking,during-return,relapse"]));
    assert_eq!(report["violations"], 0);
    assert!(
        number(&report["trailing_by_cause"], "late") > 0.0 && number(&report, "returns") > 0.0,
        "{report}"
    );
    assert!(fs::read_to_string(sandbox.path("run.svg")).unwrap().contains("trailing: late"));
}

#[test]
fn nine_machines_that_go_round_their_slow_ones_break_no_promise() {
    let sandbox = Sandbox::new();
    let mut chaos = sandbox.farline("chaos --nodes 9 --seconds 20 --seed 1 --rate 2000");
    let report = json(chaos.args(["--faults", "hiccups,kill-two-ahead"]));
    assert_eq!(report["violations"], 0);
    let has_struck = |kind| number(&report["faults_by_kind"], kind) > 0.0;
    assert!(has_struck("hiccups") && has_struck("stall") && has_struck("two kills at once"), "{report}");
    assert!(number(&report["operations_by_ending"], "committed") > 0.0, "{report}");
}

#[test]
fn a_cluster_that_is_named_is_left_whole_and_serving() {
    let cluster = cluster(Disorder::Mild);
    let report = json(farline(&cluster).args("chaos --seconds 3 --rate 2000 --faults kill-two".split(' ')));
    assert_eq!(report["violations"], 0);
    let after = map(cluster.name());
    // A healthy member may have stepped aside since, but then it keeps its shards, and comes back.
    assert!(after.indexes().all(|member| matches!(after.cause(member), None | Some(Cause::Late))));
    assert_eq!((after.members.len(), after.short_shards()), (5, 0));
    let mut followers = after.shards.iter().flat_map(|shard| &shard.followers);
    assert!(followers.all(|follower| follower.is_complete), "a replica is still being copied");
    assert_eq!(wait_until_whole(cluster.name(), 5).members, after.members);
    assert!(connect(&cluster).tables().unwrap().is_empty());
    assert!(after.members.iter().any(|member| !cluster.pids().contains(&member.pid)));
    assert_serves(cluster.name());
}

#[test]
fn what_cannot_be_done_on_a_named_cluster_is_refused() {
    fail(&mut Sandbox::new().farline("chaos --cluster etcd://localhost:1/lab"), "only on this machine");
    fail(&mut Sandbox::new().farline("chaos --cluster somewhere --nodes 8"), "a cluster that chaos starts");
    fail(farline(&cluster_with(Plan { nodes: 3, ..Plan::default() })).arg("chaos"), "needs 5 or more");
    fail(farline(&cluster(Disorder::Mild)).args(["chaos", "--faults", "cut"]), "only if no cluster is named");
}

/// A new replica then misses the updates that are acknowledged while it is copied.
#[cfg(feature = "sabotage")]
#[test]
fn a_run_without_c6_finds_what_was_lost() {
    let sandbox = Sandbox::new();
    let mut chaos = sandbox.farline("chaos --seconds 60 --seed 1 --faults restart,add-and-drain");
    fail(chaos.env("FARLINE_WITHOUT", "C6"), "VIOLATION");
}
