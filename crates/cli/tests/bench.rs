//! `farline bench` against real clusters: each workload runs clean, each check catches its planted
//! fault, and a run survives what may happen to its processes.

mod common;

use std::fs::{self, File};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use common::bench::{Run, number};
use common::{FARLINE, cluster_with, connect, signal, stop, wait_until};
use farline_admin::local::{LocalCluster, Plan};
use farline_bench::updates_in_doubt;
use rustix::process::Signal;
use serde_json::Value;

/// Small and gentle, so that even a busy machine makes many moves.
const SMALL: &str = "--records 20000 --workers 2 --window 16 --warm-up 0.2";
const SMALL_CALLS: &str = "--records 20000 --workers 2 --call 64 --warm-up 0.2";

fn farline() -> Command {
    let mut command = Command::new(FARLINE);
    command.env_remove("FARLINE_CLUSTER");
    command
}

/// Starts a run on a temporary cluster.
fn bench(arguments: &str) -> Run {
    Run::start(farline(), arguments)
}

/// A cluster that outlives a run.
struct Cluster(LocalCluster);

impl Cluster {
    fn up() -> Self {
        Self(cluster_with(Plan { nodes: 3, ..Plan::default() }))
    }

    fn bench(&self, arguments: &str) -> Run {
        let mut command = farline();
        command.env("FARLINE_CLUSTER", self.0.name());
        Run::start(command, arguments)
    }

    fn table_count(&self) -> usize {
        connect(&self.0).tables().unwrap().len()
    }
}

fn run_clean(workload: &str) -> Value {
    run_clean_with(workload, SMALL)
}

fn run_clean_with(workload: &str, options: &str) -> Value {
    let report = bench(&format!("{workload} {options} --seconds 2")).finish_clean();
    let positive = "moves_per_s reads_per_s move_p50_ms move_p99_ms move_max_ms read_p99_ms read_max_ms \
        longest_stall_ms cpu_cores wire_bytes_per_move closed_sets_checked acknowledgements_checked";
    for field in positive.split_whitespace() {
        assert!(number(&report, field) > 0.0, "{field}");
    }
    assert!(number(&report, "records_audited") >= number(&report, "records"));
    let timeline = report["timeline"].as_array().unwrap();
    let moves: f64 = timeline.iter().map(|moves| moves.as_f64().unwrap()).sum();
    assert_eq!((timeline.len(), moves), (2, 2.0 * number(&report, "moves_per_s")));
    let tenths = report["trace"]["moves_by_tenth"].as_array().unwrap();
    assert_eq!((tenths.len(), tenths.iter().map(|moves| moves.as_f64().unwrap()).sum()), (20, moves));
    report
}

#[test]
fn moves_are_skewed_and_uniform_moves_are_not() {
    assert!(number(&run_clean("moves"), "top_vertices_share") > 0.1);
    assert!(number(&run_clean("uniform"), "top_vertices_share") < 0.1);
}

#[test]
fn hot_total_sends_a_quarter_of_its_moves_to_one_community() {
    assert!((0.15..0.35).contains(&number(&run_clean("hot-total"), "hottest_share")));
}

#[test]
fn contended_transfers_are_often_refused() {
    let report = run_clean("contended");
    assert_eq!(report["records"], 1000);
    assert!(number(&report, "refused_per_s") > 0.0);
}

#[test]
fn big_reads_reports_its_waits_by_size() {
    let report = run_clean("big-reads");
    let sizes: Vec<f64> =
        report["big_reads"].as_array().unwrap().iter().map(|set| number(set, "records")).collect();
    assert_eq!(sizes, [10.0, 100.0, 1000.0, 10_000.0]);
}

#[test]
fn bounded_keeps_the_popular_communities_nearly_full_and_checks_its_refusals() {
    let report = run_clean("bounded");
    let [for_label, for_limit, all] = ["refused_for_label_per_s", "refused_for_limit_per_s", "refused_per_s"]
        .map(|field| number(&report, field));
    assert_eq!(for_label + for_limit, all);
    assert!(number(&report, "refusals_checked_exactly") > 0.0);
    // A size lies below its limit by less than its square root, as a rule, and that comes to 3% here.
    assert!(number(&report, "popular_fill") > 0.9);
}

#[test]
fn tickets_are_all_checked_and_one_that_is_repeated_is_caught() {
    let tickets = |more| bench(&format!("tickets {SMALL} --seconds 1{more}"));
    assert!(number(&tickets("").finish_clean(), "tickets_checked") > 0.0);
    assert_eq!(tickets(" --plant repeated-ticket").finish_caught(), ["wrong_ticket"]);
}

#[test]
fn lone_is_one_worker_with_one_operation() {
    let report = bench("lone --records 20000 --seconds 1 --warm-up 0").finish_clean();
    assert!(number(&report, "moves_per_s") > 0.0);
    assert_eq!((&report["workers"], &report["window"]), (&1.into(), &1.into()));
    let (succeeded, _, errors) = bench("lone --workers 2").finish();
    assert!(!succeeded && errors.contains("--workers"));
}

#[test]
fn an_overloaded_open_loop_counts_waits_from_when_operations_were_due() {
    let report = bench(&format!("uniform {SMALL} --seconds 1 --rate 1000000000")).finish_clean();
    assert!(number(&report, "never_started") > 1e9);
    assert!(number(&report, "read_p99_ms") > 1000.0);
}

fn planted(workload: &str, fault: &str) -> Vec<String> {
    bench(&format!("{workload} {SMALL} --seconds 2 --plant {fault}")).finish_caught()
}

#[test]
fn a_torn_record_is_caught() {
    assert_eq!(planted("moves", "torn-record"), ["torn_record"]);
}

#[test]
fn a_mixed_set_is_caught() {
    assert_eq!(planted("moves", "mixed-set"), ["mixed_set"]);
}

#[test]
fn a_stale_read_is_caught() {
    assert_eq!(planted("moves", "stale-read"), ["stale_read"]);
}

#[test]
fn a_lost_update_is_caught() {
    assert_eq!(planted("moves", "lost-update"), ["wrong_fingerprint", "wrong_receipt"]);
    assert_eq!(planted("contended", "lost-update"), ["wrong_fingerprint", "wrong_receipt"]);
}

#[test]
fn a_doubled_update_is_caught() {
    assert_eq!(planted("moves", "doubled-update"), ["wrong_fingerprint", "wrong_receipt", "wrong_totals"]);
}

/// With one worker no move heeds its limit, so each of the 100 popular communities is as likely to end above it as below.
#[test]
fn an_exceeded_limit_is_caught_by_reads_and_by_the_audit() {
    let run = bench(
        "bounded --records 100000 --workers 1 --window 64 --warm-up 0 --seconds 2 --plant ignored-limit",
    );
    assert_eq!(run.finish_caught(), ["left_over_limit", "read_over_limit"]);
}

#[test]
fn a_refusal_of_the_last_place_is_caught() {
    assert_eq!(planted("bounded", "early-refusal"), ["needless_refusal"]);
}

#[test]
fn every_workload_runs_in_blocking_calls() {
    for workload in ["moves", "hot-total", "contended", "big-reads"] {
        assert_eq!(run_clean_with(workload, SMALL_CALLS)["call"], 64);
    }
    assert!(number(&run_clean_with("bounded", SMALL_CALLS), "refusals_checked") > 0.0);
}

#[test]
fn a_call_is_full_and_is_answered_as_one() {
    let report = bench("tickets --records 1000 --workers 1 --call 997 --seconds 2").finish_clean();
    let tenths = report["trace"]["moves_by_tenth"].as_array().unwrap();
    assert!(number(&report, "moves_per_s") > 0.0 && number(&report, "tickets_checked") > 0.0);
    assert!(tenths.iter().all(|moves| moves.as_u64().unwrap() % 997 == 0), "{tenths:?}");
}

#[test]
fn blocking_calls_keep_every_check() {
    for (workload, fault, finding) in [
        ("moves", "torn-record", "torn_record"),
        ("moves", "mixed-set", "mixed_set"),
        ("moves", "stale-read", "stale_read"),
        ("moves", "lost-update", "wrong_fingerprint"),
        ("moves", "doubled-update", "wrong_totals"),
        ("bounded", "ignored-limit", "read_over_limit"),
        ("bounded", "early-refusal", "needless_refusal"),
        ("tickets", "repeated-ticket", "wrong_ticket"),
    ] {
        let findings =
            bench(&format!("{workload} {SMALL_CALLS} --seconds 2 --plant {fault}")).finish_caught();
        assert!(findings.contains(&finding.to_owned()), "{fault}: {findings:?}");
    }
}

#[test]
fn a_call_of_no_moves_or_beside_a_window_is_refused() {
    for arguments in ["moves --call 0", "moves --call 65537", "moves --call 8 --window 8", "lone --call 8"] {
        let (succeeded, _, errors) = bench(arguments).finish();
        assert!(!succeeded && errors.contains("--call"), "{arguments}: {errors}");
    }
}

#[test]
fn a_worker_that_is_killed_in_a_blocking_call_is_audited() {
    let mut run = bench(&format!("uniform {SMALL_CALLS} --seconds 3"));
    run.await_measuring();
    let killed = run.workers()[0];
    let in_doubt = catch_with_updates_in_flight(killed);
    signal(killed, Signal::KILL);
    assert!(number(&run.finish_clean(), "updates_in_doubt") >= in_doubt.into());
}

/// Leaves a worker stopped at a moment when it has updates in flight, and returns how many. At other
/// moments its whole window is reads.
fn catch_with_updates_in_flight(worker: u32) -> u32 {
    let mut files = fs::read_dir(format!("/proc/{worker}/fd")).unwrap().map(|entry| entry.unwrap().path());
    let metadata = files.find(|path| {
        fs::read_link(path).is_ok_and(|name| name.to_string_lossy().contains("farline-intent-log"))
    });
    let (metadata, mut in_doubt) = (File::open(metadata.unwrap()).unwrap(), 0);
    wait_until("the worker has updates in flight", || {
        stop(worker);
        in_doubt = updates_in_doubt(&metadata).unwrap();
        if in_doubt == 0 {
            signal(worker, Signal::CONT);
        }
        in_doubt > 0
    });
    in_doubt
}

#[test]
fn a_run_survives_a_killed_worker_and_a_stopped_one() {
    let mut run = bench(&format!("uniform {SMALL} --seconds 5"));
    run.await_measuring();
    let [killed, stopped] = run.workers()[..] else { panic!("there are two workers") };
    sleep(Duration::from_millis(300));
    let in_doubt = catch_with_updates_in_flight(killed);
    signal(killed, Signal::KILL);
    signal(stopped, Signal::STOP);
    sleep(Duration::from_secs(3));
    signal(stopped, Signal::CONT);
    let report = run.finish_clean();
    assert_eq!(report["workers_lost"], 1);
    assert!(number(&report, "updates_in_doubt") >= in_doubt.into());
    // The stop is in the waits, but is no stall of the store's.
    let longest_wait_ms = number(&report, "move_max_ms").max(number(&report, "read_max_ms"));
    assert!(longest_wait_ms > 2900.0 && number(&report, "longest_stall_ms") < longest_wait_ms);
}

#[test]
fn an_update_lost_by_a_worker_that_is_then_killed_is_still_caught() {
    let mut run = bench(&format!("uniform {SMALL} --seconds 3 --plant lost-update"));
    run.await_measuring();
    sleep(Duration::from_secs(2));
    signal(run.workers()[0], Signal::KILL);
    assert!(run.finish_caught().contains(&"wrong_fingerprint".to_owned()));
}

#[test]
fn two_parts_are_merged_and_another_run_can_share_their_cluster() {
    let cluster = Cluster::up();
    let start = |more: &str| cluster.bench(&format!("uniform {SMALL} --seconds 2 --seed 7 {more}"));
    let [second, first, other] = ["--part 1 --parts 2", "--part 0 --parts 2", ""].map(start);
    let whole = first.finish_clean();
    assert!(second.finish().0);
    assert_eq!(whole["workers"], 4);
    assert_eq!(whole["records_audited"], 20_000 + 4 * 8);
    other.finish_clean();
    assert_eq!(cluster.table_count(), 0);
}

#[test]
fn a_run_that_loses_a_part_says_so_and_still_reads_the_whole_table() {
    let cluster = Cluster::up();
    let start =
        |part| cluster.bench(&format!("uniform {SMALL} --seconds 3 --seed 7 --part {part} --parts 2"));
    let [survivor, mut lost] = [0, 1].map(start);
    lost.await_measuring();
    drop(lost);
    let report = survivor.finish_clean();
    assert_eq!(report["parts_lost"], 1);
    assert_eq!(report["records_audited"], 20_000 + 4 * 8);
}

/// Kills a part while it measures, and requires that it is refused when started again. Returns the other part.
fn restart_part(cluster: &Cluster, lost: usize, seconds: u32) -> Run {
    let start = |part| {
        cluster.bench(&format!(
            "uniform {SMALL} --rate 1000 --seconds {seconds} --seed 7 --part {part} --parts 2"
        ))
    };
    let [other, mut killed] = [1 - lost, lost].map(start);
    killed.await_measuring();
    drop(killed);
    let mut again = start(lost);
    wait_until("the restarted part has ended", || again.child.try_wait().unwrap().is_some());
    let (succeeded, _, errors) = again.finish();
    assert!(!succeeded && errors.contains("cannot join a run that has begun"));
    other
}

#[test]
fn a_restarted_part_is_refused_and_the_run_goes_on_without_it() {
    let cluster = Cluster::up();
    assert_eq!(restart_part(&cluster, 1, 3).finish_clean()["parts_lost"], 1);
}

#[test]
fn a_restarted_first_part_ends_every_part() {
    let cluster = Cluster::up();
    let mut other = restart_part(&cluster, 0, 600);
    wait_until("the other part has ended", || other.child.try_wait().unwrap().is_some());
    assert!(!other.finish().0);
    assert_eq!(cluster.table_count(), 0);
}

#[test]
fn no_table_outlives_an_interrupted_run_or_the_run_after_a_killed_one() {
    let cluster = Cluster::up();
    for (ending, tables_left) in [(Signal::KILL, 2), (Signal::INT, 0)] {
        let mut run = cluster.bench(&format!("uniform {SMALL} --seconds 600"));
        run.await_measuring();
        signal(run.child.id(), ending);
        // Its standard error ends only when its workers have ended too.
        assert!(!run.finish().0);
        assert_eq!(cluster.table_count(), tables_left);
    }
}

/// So few records that reads often meet a write.
const TEARING: &str = "moves --records 10000";

#[test]
fn the_default_agent_tears_reads_and_none_gets_through() {
    assert!(number(&bench(TEARING).finish_clean(), "torn_reads_caught") > 0.0);
}

#[cfg(feature = "sabotage")]
#[test]
fn without_the_stamp_check_torn_reads_get_through() {
    let mut command = farline();
    command.env("FARLINE_WITHOUT", "R3");
    assert!(Run::start(command, TEARING).finish_caught().contains(&"torn_record".to_owned()));
}
