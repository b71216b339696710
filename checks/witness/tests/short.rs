//! The short form: one run with faults, its recording doctored in every way, one with lasting faults, a few
//! seconds of scanning, a split with and without C3, two crashes while two nodes trail, the death of the last two,
//! and the drills.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;

const WITNESS: &str = env!("CARGO_BIN_EXE_farline-witness");

/// The command belongs to another package, which a test of the whole workspace has built.
fn farline() -> PathBuf {
    let path = Path::new(WITNESS).with_file_name("farline");
    assert!(path.exists(), "test the whole workspace, or first run `cargo build -p farline-cli`");
    path
}

fn witness(arguments: &str, path: &Path) -> Output {
    let output = Command::new(WITNESS).args(arguments.split_whitespace()).arg(path).output().unwrap();
    println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    output
}

fn number(figures: &Value, name: &str) -> u64 {
    figures[name].as_u64().unwrap_or(0)
}

fn namespaces_work() -> bool {
    let script = "PATH=$PATH:/usr/sbin:/sbin; ip link add name near type veth peer name far &&
        ip rule add to 10.0.0.1 blackhole && echo 1 > /proc/sys/net/ipv4/ip_forward";
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script]);
    command.output().is_ok_and(|output| output.status.success())
}

/// Gives the report of a run that must pass.
fn run_locally(mut command: Command, directory: &Path) -> Value {
    command.args(["--seed", &fastrand::u32(..).to_string()]);
    let output = command.arg("--farline").arg(farline()).arg("--directory").arg(directory).output().unwrap();
    let (report, log) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{command:?} failed, and its recording is kept:\n{log}{report}");
    serde_json::from_str(&report).unwrap()
}

fn run_with_lasting_faults(directory: &Path) {
    let mut command = Command::new(WITNESS);
    command.args(["local", "--books", "4", "--seconds-between-faults", "60", "--direct-machines", "2"]);
    command.args(["--scenes", "slow-one,stall-worker,stall-nodes"]);
    let can_stall = namespaces_work();
    if !can_stall {
        println!("there are no network namespaces here, so no connection is stalled");
        command.arg("--loopback");
    }
    let report = run_locally(command, directory);
    assert_eq!(number(&report["faults"], "one node slow"), 1, "{report}");
    let stalls = report["faults"].as_object().unwrap().keys().filter(|name| name.ends_with("stalled"));
    assert_eq!(stalls.count(), if can_stall { 2 } else { 0 }, "{report}");
}

fn run_with_faults(directory: &Path) {
    let mut command = Command::new(WITNESS);
    command.args(["local", "--books", "4", "--seconds-between-faults", "12"]);
    let silence = if namespaces_work() {
        command.args(["--scenes", "calm,kill-two,partition,old-disk,kill-etcd-leader"]);
        "machines cut off"
    } else {
        println!("there are no network namespaces here, so a pause stands in for the partition");
        command.args(["--scenes", "calm,kill-two,pause,old-disk,kill-etcd-leader", "--loopback"]);
        "nodes paused"
    };
    let report = run_locally(command, directory);
    let evidence = [
        "reads",
        "reads_at_snapshots",
        "updates_committed",
        "updates_refused",
        "transactions_committed",
        "acknowledgements_passed",
    ];
    for name in evidence {
        assert!(number(&report["counts"], name) >= 50, "too few {name}: {report}");
    }
    let faults = [
        "two nodes killed, back with empty disks",
        silence,
        "node restarted with an old disk",
        "etcd's leader and a node killed",
    ];
    for name in faults {
        assert_eq!(number(&report["faults"], name), 1, "{name}: {report}");
    }
    let mut names = report["faults"].as_object().unwrap().keys();
    assert!(names.any(|name| name.starts_with("worker ")), "no worker was paused or killed: {report}");
}

fn scan() {
    let output = witness("scan --seconds 3 --readers 2 --farline", &farline());
    assert!(output.status.success());
    let figures: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(number(&figures, "tears_caught") > 0, "no read met a write: {figures}");

    let output = witness("scan --plant --reads 100000 --readers 1 --farline", &farline());
    assert_eq!(output.status.code(), Some(1), "a torn record was not reported");
}

/// One test, so that the scan does not take the cores from the run whose waits are judged.
#[test]
fn a_short_run_keeps_every_promise_and_planted_faults_are_caught() {
    let scratch = tempfile::tempdir().unwrap().keep();
    let directory = scratch.join("run");
    run_with_faults(&directory);
    assert!(
        witness("plant", &directory).status.success(),
        "the recording is kept in {}",
        directory.display()
    );
    run_with_lasting_faults(&scratch.join("lasting"));
    std::fs::remove_dir_all(scratch).unwrap();
    scan();
}

#[test]
fn the_far_side_of_a_split_serves_nothing_old_but_does_without_c3() {
    if !namespaces_work() {
        return println!("there are no network namespaces here, so nothing can be split");
    }
    let scratch = tempfile::tempdir().unwrap().keep();
    let split = |scene| {
        let mut command = Command::new(WITNESS);
        command.args(["local", "--books", "4", "--seconds-between-faults", "60", "--scenes", scene]);
        command
    };
    let require_glances = |report: &Value| {
        for name in ["glances_answered", "glances_from_behind_a_cut"] {
            assert!(number(&report["counts"], name) >= 50, "too few {name}: {report}");
        }
    };
    require_glances(&run_locally(split("split-one"), &scratch.join("with")));

    if cfg!(feature = "sabotage") {
        let run_without = |rules: &str| {
            let mut command = split("isolate");
            command.env("FARLINE_WITHOUT", rules).args(["--seed", "1", "--farline"]).arg(farline());
            let output = command.arg("--directory").arg(scratch.join(rules)).output().unwrap();
            let report: Value =
                serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
            (number(&report["violations"]["stale"], "count"), report, output)
        };
        // If the failover takes over 2 s, R13 has stopped the far side's readers by then, and a ferry has it sealed.
        // Either would hide the lack of C3.
        let (stale, _, output) = run_without("C3,R13");
        assert_eq!(output.status.code(), Some(1), "is `farline-cli/sabotage` in this build? {output:?}");
        assert!(stale > 0, "nothing was stale: {output:?}");

        let (stale, report, output) = run_without("R13");
        require_glances(&report);
        assert_eq!(stale, 0, "C3 does not suffice: {output:?}");
        assert!(output.status.success(), "the run fails without R13 alone: {output:?}");
    }
    std::fs::remove_dir_all(scratch).unwrap();
}

#[test]
fn two_crashes_while_two_live_nodes_trail_lose_nothing() {
    let scratch = tempfile::tempdir().unwrap().keep();
    let mut command = Command::new(WITNESS);
    command.args(["local", "--books", "4", "--seconds-between-faults", "60", "--scenes", "trail-chain"]);
    command.args(["--annals-records", "500000", "--gap-milliseconds", "32"]);
    if !namespaces_work() {
        println!("there are no network namespaces here, so no node is cut off");
        command.arg("--loopback");
    }
    let report = run_locally(command, &scratch.join("run"));
    assert_eq!(number(&report["faults"], "TrailChain: a shard had no serving replica"), 1, "{report}");
    for (name, least) in [("updates_committed", 50), ("entries_committed", 1), ("records_reviewed", 500_000)]
    {
        assert!(number(&report["counts"], name) >= least, "too few {name}: {report}");
    }
    std::fs::remove_dir_all(scratch).unwrap();
}

#[test]
fn the_death_of_the_last_two_machines_loses_nothing() {
    let scratch = tempfile::tempdir().unwrap().keep();
    for (name, remedy) in [
        ("taken-over", &[][..]),
        ("restarted", &["--machines", "4"]),
        ("given-up", &["--give-up", "--machines", "4"]),
    ] {
        let mut command = Command::new(WITNESS);
        command.args(["local", "--books", "4", "--seconds-between-faults", "60", "--scenes", "calm"]);
        command.args(["--last-two", "gradual", "--annals-records", "100000", "--loopback"]).args(remedy);
        let report = run_locally(command, &scratch.join(name));
        assert_eq!(number(&report["faults"], "the last two restarted or given up"), 1, "{report}");
        assert!(number(&report["counts"], "records_reviewed") >= 100_000, "{report}");
    }
    std::fs::remove_dir_all(scratch).unwrap();
}

/// Plays a drill, with little history so that snapshots do grow too old. `further` is given the report and the recording.
fn drill(arguments: &str, further: impl FnOnce(&Value, &Path)) {
    let scratch = tempfile::tempdir().unwrap().keep();
    let mut command = Command::new(WITNESS);
    command.args(["local", "--books", "32", "--hasty", "--seconds-between-faults", "1000000", "--no-etcd"]);
    command.args(["--memory", "256MiB", "--history", "16MiB", "--agent-threads", "0"]);
    command.args(["--direct-machines", "2"]).env(farline::ROUTE_VARIABLE, "shared");
    command.args(arguments.split_whitespace());
    let report = run_locally(command, &scratch.join("run"));
    println!("{report:#}");
    assert!(number(&report["counts"], "transfers_committed") > 0, "{report}");
    further(&report, &scratch.join("run"));
    std::fs::remove_dir_all(scratch).unwrap();
}

/// A run in which one of these never came up has not checked what it means.
fn require_every_answer(report: &Value, _recording: &Path) {
    for name in
        ["updates_committed", "updates_refused", "updates_that_never_happened", "outcomes_asked_later"]
    {
        assert!(number(&report["counts"], name) > 0, "no {name}: {report}");
    }
}

#[test]
fn writers_stop_holding_locks() {
    drill("--scenes stop-writers --loopback", |report, recording| {
        assert_eq!(number(&report["counts"], "sleepers_watched"), 12, "{report}");
        assert!(witness("plant", recording).status.success(), "see {}", recording.display());
    });
}

#[test]
fn any_two_nodes_crash() {
    drill("--scenes every-pair --loopback --disorder mild", require_every_answer);
}

#[test]
fn nodes_fail_during_recovery() {
    drill("--scenes in-recovery --loopback", require_every_answer);
}

#[test]
fn nodes_are_killed_as_they_come_back() {
    drill("--scenes kill-returning --loopback", require_every_answer);
}

#[test]
fn the_sequencer_freezes_while_another_node_trails() {
    drill("--scenes freeze-sequencer --loopback", require_every_answer);
}

#[test]
fn nodes_are_cut_off_with_clients() {
    drill("--scenes cut-with-clients --gates", |report, recording| {
        require_every_answer(report, recording);
        assert!(number(&report["counts"], "glances_from_behind_a_cut") > 0, "{report}");
    });
}

#[test]
fn the_network_flips_bits() {
    drill("--scenes flip-bits --gates --disorder mild", |_, _| ());
}

#[test]
fn a_recording_of_no_work_does_not_pass() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, recording) = (scratch.path().join("cluster"), scratch.path().join("recording"));
    let operate = |task| Command::new(farline()).args([task, "--cluster"]).arg(&cluster).status().unwrap();
    assert!(operate("up").success());
    let audit = format!("audit --seed 1 --books 1 --record {} --cluster", recording.display());
    let steps = ["prepare --seed 1 --books 1 --cluster", &audit].map(|step| witness(step, &cluster).status);
    assert!(operate("down").success() && steps.iter().all(|status| status.success()));

    let output = witness("check", &recording);
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("nothing to judge"));
}

/// This run was made on a busy machine, and no worker happened to read the whole of its first book.
#[test]
fn faults_are_planted_in_whichever_book_has_what_they_need() {
    let scratch = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/too-poor-recording.tar.xz");
    assert!(Command::new("tar").args(["-xf", archive, "-C"]).arg(scratch.path()).status().unwrap().success());
    assert!(witness("plant", &scratch.path().join("too-poor")).status.success());
}
