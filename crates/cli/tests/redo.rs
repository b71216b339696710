//! The redo log on real processes and real files: the disks bring back the cluster's tables, whatever befalls the nodes.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use common::bank::Bank;
use common::bench::Run;
use common::{
    FARLINE, Sandbox, calm_map, complete, connect, fail, json, map, signal, stop, succeed, wait_until,
};
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan, Site};
use farline_node::RedoDirectory;
use farline_protocol::redo::{LABEL, Label};
use rustix::process::Signal;
use serde_json::Value;

/// A cluster whose nodes each have a disk.
struct Logged {
    cluster: LocalCluster,
    sandbox: Sandbox,
    /// The last process on each disk.
    pids: Vec<u32>,
}

impl Logged {
    fn start(nodes: usize) -> Logged {
        let cluster =
            LocalCluster::without_nodes(Path::new(FARLINE), Plan { nodes, ..Plan::default() }).unwrap();
        let mut logged = Logged { cluster, sandbox: Sandbox::new(), pids: vec![0; nodes] };
        (0..nodes).for_each(|disk| logged.start_node(disk));
        logged.cluster.wait_until_serving().unwrap();
        logged
    }

    fn disk(&self, number: usize) -> PathBuf {
        self.sandbox.path(&format!("disk-{number}"))
    }

    /// Its node may add a file meanwhile.
    fn remove_disk(&self, disk: usize) {
        wait_until("the folder has gone", || fs::remove_dir_all(self.disk(disk)).is_ok());
    }

    fn files(&self, disk: usize) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.disk(disk)).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "redo")).collect()
    }

    fn start_node(&mut self, disk: usize) {
        self.pids[disk] =
            self.cluster.add_node_at(Site { redo: Some(self.disk(disk)), ..Site::default() }).unwrap();
    }

    fn farline(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", self.cluster.name());
        command
    }

    fn on_disks(&self, mut command: Command) -> Command {
        command.arg("--disks").args((0..self.pids.len()).map(|disk| self.disk(disk)));
        command
    }

    /// Waits until every shard is on three disks. Each comparison on the way must find no difference.
    fn await_three_copies(&self) -> Value {
        let mut found = Value::Null;
        wait_until("every shard is on three disks", || {
            calm_map(self.cluster.name());
            found = json(&mut self.on_disks(self.farline("verify")));
            found["short_shards"] == 0
        });
        found
    }

    /// What `status` knows of the disks' troubles.
    fn troubles(&self) -> String {
        format!("{:?}", connect(&self.cluster).status().unwrap().durability)
    }
}

/// No node lives to see another end.
fn cut_power(sandbox: &Sandbox) {
    let pids = sandbox.processes();
    [Signal::STOP, Signal::KILL].into_iter().for_each(|it| pids.iter().for_each(|&pid| signal(pid, it)));
    sandbox.await_end_of(&pids);
}

/// Copies a folder within the data directory of each of the three nodes of the cluster `c`.
fn copy_logs(sandbox: &Sandbox, from: &str, to: &str) {
    for node in 0..3 {
        let [from, to] = [from, to].map(|name| sandbox.path(&format!("c/data/node-{node}/{name}")));
        let _there_may_be_none = fs::remove_dir_all(&to);
        succeed(Command::new("cp").arg("-a").args([from, to]));
    }
}

fn records(verification: &Value) -> u64 {
    verification["disks"].as_array().unwrap().iter().map(|disk| disk["records"].as_u64().unwrap()).sum()
}

#[test]
fn the_disks_have_the_clusters_tables_under_moves_while_nodes_are_paused_killed_and_started_again() {
    let mut logged = Logged::start(5);
    let mut command = logged.sandbox.command();
    command.env("FARLINE_CLUSTER", logged.cluster.name());
    let mut run =
        Run::start(command, "moves --records 20000 --workers 2 --window 16 --warm-up 0.2 --seconds 600");
    run.await_measuring();
    let first = logged.await_three_copies();
    assert!(records(&first) >= 3 * 20_000, "{first}");

    let epoch = map(logged.cluster.name()).epoch;
    stop(logged.pids[0]);
    wait_until("it has stepped aside", || map(logged.cluster.name()).epoch > epoch);
    signal(logged.pids[0], Signal::CONT);
    logged.await_three_copies();

    for killed in [[1, 2], [0, 3]] {
        killed.into_iter().for_each(|disk| signal(logged.pids[disk], Signal::KILL));
        wait_until("they are gone", || map(logged.cluster.name()).members.len() == 3);
        logged.await_three_copies();
        killed.into_iter().for_each(|disk| logged.start_node(disk));
        wait_until("they have joined", || map(logged.cluster.name()).members.len() == 5);
        assert_eq!(records(&logged.await_three_copies()), records(&first));
    }

    assert!(run.child.try_wait().unwrap().is_none(), "the moves have gone on throughout");
    let last = logged.await_three_copies();
    logged.pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
    let alone = json(&mut logged.on_disks(logged.sandbox.farline("verify")));
    assert!(alone["cut"].as_u64() >= last["cut"].as_u64() && alone["missing_shards"] == 0, "{alone}");
}

#[test]
fn a_second_node_is_refused_a_disk_that_is_in_use_and_bad_paths_get_clear_errors() {
    let logged = Logged::start(3);
    fail(logged.farline("node --redo").arg(logged.disk(0)), "another node is using it");
    fail(&mut logged.farline("node --redo disk"), "give the full path");
    fs::write(logged.sandbox.path("file"), "").unwrap();
    fail(logged.farline("node --redo").arg(logged.sandbox.path("file")), "for the redo log");
    fail(&mut logged.farline("verify --disks absent"), "cannot open absent");
    fail(&mut logged.farline("verify --disks disk-0 ./disk-0"), "named twice");
    fail(&mut logged.sandbox.farline("verify --disks ."), "there is no redo log");
}

#[test]
fn a_disk_whose_files_are_deleted_stops_no_update_and_is_written_anew() {
    let logged = Logged::start(3);
    let bank = Bank::open(&mut connect(&logged.cluster), "bank", 1000);
    bank.under_load(&logged.cluster, 1, |await_transfers| {
        logged.await_three_copies();
        logged.files(0).iter().for_each(|path| fs::remove_file(path).unwrap());
        wait_until("it has new files", || !logged.files(0).is_empty());
        assert_eq!(records(&logged.await_three_copies()), 3000);

        logged.remove_disk(1);
        wait_until("status names it", || logged.troubles().contains("cannot be written"));
        await_transfers();
    });
}

#[test]
fn a_disk_that_is_too_small_is_named_and_the_log_leaves_room_on_it_for_etcd() {
    let sandbox = Sandbox::new();
    let run = |arguments: &str| succeed(&mut sandbox.farline(&format!("{arguments} --cluster c")));
    fs::create_dir_all(sandbox.path("disks/node-0")).unwrap();
    let script = r#"mount -t tmpfs -o size=2m,mode=700 small disks/node-0 && exec "$0" up --cluster c --nodes 3 --redo "$PWD/disks""#;
    let mut up = Command::new("unshare");
    up.args(["--map-root-user", "--mount", "sh", "-c", script, FARLINE]).current_dir(sandbox.path(""));
    succeed(up.envs(sandbox.command().get_envs().filter_map(|(name, value)| Some((name, value?)))));
    run("table create t --records 500000 a:u64");
    wait_until("it is named beforehand", || run("status").contains("too small"));
    fs::write(sandbox.path("a.csv"), "a\n".to_owned() + &"123456789\n".repeat(500_000)).unwrap();
    run("load t a.csv");
    wait_until("it stops short of the end", || run("status").contains("a reserve that is left to others"));
    run("update t 7.a=5");
    run("down");
}

#[test]
fn up_gives_each_node_a_disk_and_damage_to_one_is_found() {
    let sandbox = Sandbox::new();
    succeed(sandbox.farline("up --cluster c --nodes 3 --redo").arg(sandbox.path("disks")));
    let mut client = farline::Client::connect(sandbox.path("c").to_str().unwrap()).unwrap();
    Bank::open_padded(&mut client, "bank", 100, 8);
    // It takes two files on each disk.
    let table =
        client.create_table("large", &farline::Schema::new().plain("a", farline::Type::Bytes(4000)), 8000);
    client.load(&table.unwrap(), 0, &Vec::from_iter((0..32_000_000).map(|_| fastrand::u8(..)))).unwrap();
    let disks = "--disks disks/node-0 disks/node-1 disks/node-2";
    wait_until("it is on the disks", || {
        records(&json(&mut sandbox.farline(&format!("verify --cluster c {disks}")))) == 3 * 8100
    });
    cut_power(&sandbox);

    let path = sandbox.path("disks/node-1/0000000001.redo");
    let mut bytes = fs::read(&path).unwrap();
    bytes[1 << 20] ^= 1;
    fs::write(&path, bytes).unwrap();
    let output = sandbox.farline(&format!("verify {disks}")).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        !output.status.success() && text.contains("node-1: the file 0000000001.redo is damaged"),
        "{text}"
    );
    assert_eq!(text.matches("all is the same in 8100 records").count(), 2, "{text}");
}
#[test]
fn status_says_how_far_durable_is_behind_and_names_a_disk_that_holds_it_back() {
    let mut logged = Logged::start(5);
    let durability = |logged: &Logged| json(&mut logged.farline("status"))["durability"].clone();
    let await_durable = |logged: &Logged| {
        let closed = durability(logged)["closed"].as_u64();
        wait_until("that cut is durable", || {
            closed.is_some() && durability(logged)["durable"].as_u64() >= closed
        });
    };
    let id = |logged: &Logged, disk| {
        Label::read(&mut RedoDirectory::open(&logged.disk(disk)).unwrap()).unwrap().disk
    };
    let bank = Bank::open(&mut connect(&logged.cluster), "bank", 1000);
    bank.under_load(&logged.cluster, 1, |await_transfers| {
        await_durable(&logged);
        logged.remove_disk(1);
        wait_until("it is held up", || durability(&logged)["holdup"].is_string());
        let stuck = durability(&logged);
        await_transfers();
        assert_eq!(durability(&logged)["durable"], stuck["durable"]);
        assert!(
            stuck["behind_seconds"].as_f64() >= Some(5.0)
                && stuck["troubled_disks"].as_array().unwrap().len() == 1
        );
        let text = succeed(&mut logged.farline("status"));
        assert!(text.contains("fewer than three machines") && text.contains("cannot be written"), "{text}");
    });

    let before = [0, 2].map(|disk| id(&logged, disk));
    for disk in [1, 0, 2] {
        signal(logged.pids[disk], Signal::KILL);
        wait_until("it is gone", || map(logged.cluster.name()).members.len() == 4);
        if disk == 2 {
            fs::write(logged.disk(disk).join(LABEL), "damaged").unwrap();
        }
        logged.start_node(disk);
        wait_until("it has joined", || map(logged.cluster.name()).members.len() == 5);
        logged.await_three_copies();
        await_durable(&logged);
    }
    assert!(id(&logged, 0) == before[0] && id(&logged, 2) != before[1]);
    wait_until("no disk is troubled", || durability(&logged)["troubled_disks"] == Value::Array(Vec::new()));
}

#[test]
fn status_says_nothing_of_a_log_that_is_off() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster c --nodes 3 --redo off"));
    let (text, object) = (
        succeed(&mut sandbox.farline("status --cluster c")),
        json(&mut sandbox.farline("status --cluster c")),
    );
    succeed(&mut sandbox.farline("down --cluster c"));
    assert!(!text.contains("redo") && !object.to_string().contains("durab"), "{text}\n{object}");
}

#[test]
fn sync_returns_when_three_disks_have_a_change_and_says_which_disk_it_waits_for() {
    let logged = Logged::start(4);
    succeed(&mut logged.farline("table create t --records 1000 a:u64"));
    succeed(&mut logged.farline("sync"));
    let address =
        connect(&logged.cluster).status().unwrap().nodes.into_iter().find(|it| it.pid == logged.pids[1]);
    let address = address.unwrap().address;
    logged.remove_disk(1);
    succeed(&mut logged.farline("update t 7.a=5"));
    fail(&mut logged.farline("sync --timeout 1s"), &format!("the disk of {address}"));

    let closed = connect(&logged.cluster).status().unwrap().durability.unwrap().closed;
    succeed(&mut logged.farline(&format!("drain {address}")));
    logged.pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
    for disk in [0, 2, 3] {
        let alone = json(&mut logged.sandbox.farline(&format!("verify --disks disk-{disk}")));
        assert!(alone["cut"].as_u64() >= Some(closed) && records(&alone) == 1000, "{alone}");
    }
}

impl Logged {
    /// No node outlives another for long enough to change the map.
    fn kill_all(&self) {
        self.pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
        self.pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
    }

    /// Makes a record that `sync` has confirmed.
    fn confirm_a_total(&self) {
        for arguments in ["table create totals --records 1000 total:u64", "update totals 7.total=42", "sync"]
        {
            succeed(&mut self.farline(arguments));
        }
    }

    /// Waits until `status` offers a recovery, and returns the arguments of that command and all that it has said.
    fn await_offer(&self) -> (String, String) {
        let (mut text, command) = (String::new(), "\n  farline recover ");
        wait_until("status offers a recovery", || {
            let output = self.farline("status").output().unwrap();
            text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            text.contains(command)
        });
        (format!("recover {}", text.split(command).nth(1).unwrap().lines().next().unwrap()), text)
    }
}

#[test]
fn up_brings_back_all_that_sync_has_confirmed_after_every_node_was_killed_under_load() {
    let sandbox = Sandbox::new();
    let up = || succeed(sandbox.farline("up --cluster c --redo").arg(sandbox.path("disks")));
    let connect = || farline::Client::connect(sandbox.path("c").to_str().unwrap()).unwrap();
    up();
    let mut client = connect();
    Bank::open(&mut client, "bank", 1000);
    succeed(&mut sandbox.farline("table create totals --records 9 total:u64 --cluster c"));
    for round in 1..=2 {
        let bank = Bank::in_table(client.open_table("bank").unwrap());
        succeed(&mut sandbox.farline("update totals 7.total+=1 --cluster c"));
        client.sync().unwrap();
        (0..3000).for_each(|number| client.submit_update(0, bank.update(number)).unwrap());
        complete(&mut client, 1500);
        cut_power(&sandbox);

        up();
        client = connect();
        let bank = Bank::in_table(client.open_table("bank").unwrap());
        bank.assert_conserved(&bank.balances(&mut client, None, 0..1000).unwrap());
        assert_eq!(
            succeed(&mut sandbox.farline("get totals 7 --cluster c")).trim(),
            format!("7: total={round}")
        );
    }
    succeed(&mut sandbox.farline("down --cluster c"));
}

#[test]
fn without_two_disks_status_names_the_one_command_that_brings_it_back() {
    let mut logged = Logged::start(5);
    logged.confirm_a_total();
    logged.kill_all();
    [0, 2, 4].into_iter().for_each(|disk| logged.start_node(disk));
    let mut offer = String::new();
    wait_until("it misses only two", || {
        offer = logged.await_offer().0;
        !offer.contains("--empty")
    });
    assert!(succeed(&mut logged.farline(&offer)).contains("3 nodes are serving, with 1 tables"));
    assert_eq!(succeed(&mut logged.farline("get totals 7")).trim(), "7: total=42");
    succeed(&mut logged.farline("sync"));
}

#[test]
fn the_log_of_a_larger_cluster_that_was_given_up_hides_no_later_state() {
    let mut logged = Logged::start(5);
    logged.confirm_a_total();
    let shards = map(logged.cluster.name()).shards.len();
    logged.kill_all();
    (0..4).for_each(|disk| logged.start_node(disk));
    logged.await_offer();
    succeed(&mut logged.farline("recover --empty"));
    assert!(map(logged.cluster.name()).shards.len() < shards);
    logged.confirm_a_total();
    let before = map(logged.cluster.name()).cluster;
    logged.kill_all();
    [4, 0, 1, 2, 3].into_iter().for_each(|disk| logged.start_node(disk));
    wait_until("it is back", || map(logged.cluster.name()).cluster != before);
    assert_eq!(succeed(&mut logged.farline("get totals 7")).trim(), "7: total=42");
}

#[test]
fn a_restore_leaves_alone_the_logs_of_a_local_cluster_that_waits_for_an_operator() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |arguments: &str| succeed(&mut farline(arguments));
    let steps = ["up --nodes 4", "table create t --records 9 a:u64", "checkpoint", "update t 7.a=5", "sync"];
    steps.into_iter().for_each(|it| _ = run(it));
    cut_power(&sandbox);
    fs::remove_dir_all(sandbox.path("c/data/node-1/redo")).unwrap();
    let advice = String::from_utf8(farline("up --nodes 4").output().unwrap().stderr).unwrap();
    for restore in ["restore --checkpoint LAST --confirm-ended", "restore --empty"] {
        fail(&mut farline(restore), "redo logs may have later updates");
    }
    succeed(&mut sandbox.farline(advice.split_once("\n  farline ").expect(&advice).1.trim()));
    assert_eq!(run("get t 7").trim(), "7: a=5");
    run("restore --checkpoint LAST --force");
    assert_eq!(run("get t 7").trim(), "7: a=0");
    run("down --discard-checkpoints");
}

#[test]
fn a_checkpoint_keeps_the_logs_from_coming_back_by_themselves_only_if_it_has_later_updates() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |steps: &[&str]| steps.iter().fold(String::new(), |_, it| succeed(&mut farline(it)));
    run(&["up --nodes 3", "table create t --records 9 a:u64", "update t 7.a=1", "sync", "checkpoint"]);
    cut_power(&sandbox);
    run(&["up --nodes 3", "update t 7.a=2", "sync"]);
    sandbox.processes().into_iter().for_each(stop);
    copy_logs(&sandbox, "redo", "as-if-stuck");
    sandbox.processes().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    run(&["update t 7.a=3"]);
    let name = json(&mut farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    cut_power(&sandbox);
    copy_logs(&sandbox, "as-if-stuck", "redo");
    let advice = String::from_utf8(farline("up --nodes 3").output().unwrap().stderr).unwrap();
    assert!(advice.contains(&format!("even those that checkpoint {name} has saved")), "{advice}");
    fail(&mut farline("recover"), "has later updates than the redo logs");
    let mut restore = sandbox.farline(advice.split_once("\n  farline ").expect(&advice).1.trim());
    let mut restore = restore.spawn().unwrap();
    wait_until("the restore has ended", || {
        let read = String::from_utf8(farline("get t 7").output().unwrap().stdout).unwrap();
        assert!(read.is_empty() || read.trim() == "7: a=3", "{read}");
        restore.try_wait().unwrap().is_some()
    });
    assert!(restore.wait().unwrap().success());
    assert_eq!(run(&["get t 7"]).trim(), "7: a=3");
    cut_power(&sandbox);
    assert_eq!(run(&["up --nodes 3", "get t 7"]).trim(), "7: a=3");
    run(&["down --discard-checkpoints"]);
}

#[test]
fn so_it_does_if_only_the_tables_have_changed() {
    for change in [
        "table drop t",
        "table rename t other",
        "table create new --records 1 a:u8",
        "table grow t --records 99",
    ] {
        let sandbox = Sandbox::new();
        let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
        let run = |steps: &[&str]| steps.iter().for_each(|it| _ = succeed(&mut farline(it)));
        run(&[
            "up --nodes 3",
            "table create t --records 9 a:u64",
            "table create kept --records 1 a:u8",
            "sync",
        ]);
        sandbox.processes().into_iter().for_each(stop);
        copy_logs(&sandbox, "redo", "as-if-stuck");
        sandbox.processes().into_iter().for_each(|pid| signal(pid, Signal::CONT));
        run(&[change, "checkpoint"]);
        cut_power(&sandbox);
        copy_logs(&sandbox, "as-if-stuck", "redo");
        fail(&mut farline("up --nodes 3"), "has later updates than the redo logs");
        run(&["down --discard-checkpoints"]);
    }
}

#[test]
fn the_last_checkpoint_is_offered_where_the_logs_keep_nothing() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |steps: &[&str]| steps.iter().fold(String::new(), |_, it| succeed(&mut farline(it)));
    run(&[
        "up --nodes 3",
        "table create t --records 9 a:u64",
        "update t 7.a=1",
        "stop",
        "up --nodes 3",
        "restore",
    ]);
    cut_power(&sandbox);
    let files =
        (0..3).flat_map(|node| fs::read_dir(sandbox.path(&format!("c/data/node-{node}/redo"))).unwrap());
    let logs = files.map(|it| it.unwrap().path()).filter(|it| it.extension().is_some_and(|it| it == "redo"));
    logs.for_each(|it| fs::remove_file(it).unwrap());
    let advice = String::from_utf8(farline("up --nodes 3").output().unwrap().stderr).unwrap();
    succeed(&mut sandbox.farline(advice.split_once("\n  farline ").expect(&advice).1.trim()));
    assert_eq!(run(&["get t 7"]).trim(), "7: a=1");
    run(&["down --discard-checkpoints"]);
}

#[test]
fn a_cluster_that_has_come_back_replaces_its_earlier_checkpoints() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |steps: &[&str]| steps.iter().for_each(|it| _ = succeed(&mut farline(it)));
    run(&["up --nodes 3", "table create t --records 9 a:u64"]);
    for last in ["checkpoint", "sync", "checkpoint"] {
        run(&["update t 7.a+=1", "sync", last]);
        cut_power(&sandbox);
        run(&["up --nodes 3"]);
    }
    run(&["checkpoint --keep 1"]);
    assert_eq!(farline_node::confirmed_checkpoints(&sandbox.path("c/data/node-0")).unwrap().count(), 1);
    run(&["down --discard-checkpoints"]);
}

#[test]
fn logs_from_before_a_time_without_any_do_not_come_back_by_themselves() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let logged = ["up --nodes 3", "table create t --records 9 a:u64", "update t 7.a=1", "sync", "stop"];
    let unlogged = ["up --nodes 3 --redo off", "restore", "update t 7.a=2", "stop"];
    logged.into_iter().chain(unlogged).for_each(|it| _ = succeed(&mut farline(it)));
    fs::remove_dir_all(sandbox.path("c/register")).unwrap();
    fail(&mut farline("up --nodes 3 --redo on"), "has later updates than the redo logs");
    fail(&mut farline("recover"), "has later updates than the redo logs");
    for arguments in ["down", "up --nodes 3", "restore --checkpoint LAST"] {
        succeed(&mut farline(arguments));
    }
    assert_eq!(succeed(&mut farline("get t 7")).trim(), "7: a=2");
    succeed(&mut farline("down --discard-checkpoints"));
}

#[test]
fn nor_do_they_if_nothing_has_been_saved_since_or_they_are_in_a_folder_of_their_own() {
    for (redo, last, reason) in
        [("on", "status", "may have gone on without"), ("own", "stop", "has later updates")]
    {
        let sandbox = Sandbox::new();
        let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
        let up =
            format!("up --nodes 3 --redo {}", redo.replace("own", sandbox.path("logs").to_str().unwrap()));
        let logged = [&up, "table create t --records 9 a:u64", "update t 7.a=1", "sync", "stop"];
        let unlogged = ["up --nodes 3 --redo off", "restore", "update t 7.a=2", last];
        logged.into_iter().chain(unlogged).for_each(|it| _ = succeed(&mut farline(it)));
        cut_power(&sandbox);
        fs::remove_dir_all(sandbox.path("c/register")).unwrap();
        fail(&mut farline(&up), reason);
        fail(&mut farline("recover"), reason);
        assert!(succeed(&mut farline("recover --force")).contains("has saved"));
        assert_eq!(succeed(&mut farline("get t 7")).trim(), "7: a=1");
        succeed(&mut farline("down --discard-checkpoints"));
    }
}

#[test]
fn stuck_logs_hold_up_no_restore_but_do_a_stop_whose_tables_they_could_bring_back() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    for arguments in ["up --nodes 3", "table create t --records 9 a:u64", "sync"] {
        succeed(&mut farline(arguments));
    }
    let name = json(&mut farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    wait_until("the log has gone", || fs::remove_dir_all(sandbox.path("c/data/node-1/redo")).is_ok());
    succeed(&mut farline("update t 7.a=1"));
    wait_until("it is held up", || json(&mut farline("status"))["durability"]["holdup"].is_string());
    let restore = farline_admin::Restore { checkpoint: Some(name), force: true, ..Default::default() };
    let observe = |it: farline_admin::Progress| assert_ne!(it.stage, "syncing");
    let restored = farline_admin::restore(sandbox.path("c").to_str().unwrap(), &restore, observe).unwrap();
    assert!(restored.log_holdup.as_ref().is_some_and(|it| it.contains("cannot be written")), "{restored:?}");
    succeed(&mut farline("table drop t"));
    fail(&mut farline("stop"), "may still have tables that were dropped");
    succeed(&mut farline("down --discard-checkpoints"));
}

#[test]
fn a_stop_goes_on_without_a_disk_that_hangs_and_loses_nothing() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    fs::write(sandbox.path("shim.c"), include_str!("checkpoints/hanging_disk.c")).unwrap();
    let flag = format!("-DFLAG={:?}", sandbox.path("hangs"));
    succeed(
        Command::new("cc")
            .args([&flag, "-shared", "-fPIC", "-o", "shim.so", "shim.c"])
            .current_dir(sandbox.path("")),
    );
    // Where only syncs hang, the disk can still be listed.
    for (value, manner) in [(1, "syncs"), (2, "all")] {
        succeed(farline("up --nodes 4").env("LD_PRELOAD", sandbox.path("shim.so")));
        succeed(&mut farline(if value == 1 { "table create t --records 9 a:u64" } else { "restore" }));
        succeed(&mut farline("sync"));
        fs::write(sandbox.path("hangs"), manner).unwrap();
        succeed(&mut farline(&format!("update t 7.a+={value}")));
        assert_eq!(json(&mut farline("stop"))["checkpoint"]["copies"], 2);
        fs::remove_file(sandbox.path("hangs")).unwrap();
    }
    ["up --nodes 4", "restore"].into_iter().for_each(|it| _ = succeed(&mut farline(it)));
    assert_eq!(succeed(&mut farline("get t 7")).trim(), "7: a=3");
    succeed(&mut farline("down --discard-checkpoints"));
}

#[test]
fn a_restore_leaves_alone_the_logs_of_a_later_cluster_than_the_store_names() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |steps: &[&str]| steps.iter().fold(String::new(), |_, it| succeed(&mut farline(it)));
    let (hosts, mut nodes) = (farline_lab::Hosts::loopback(3).hosts, Vec::new());
    // Unlike `up`, this leaves the map in the store.
    let mut start = || {
        for (number, host) in hosts.iter().enumerate() {
            let place = format!("--machine m{number} --data data-{number} --listen {host}:7400");
            let mut node = farline(&format!("node --nodes 3 --agent-threads 1 --memory 64MiB {place}"));
            nodes.push(node.stderr(Stdio::null()).spawn().unwrap());
        }
    };
    let await_service =
        || wait_until("it serves", || farline("table list").output().unwrap().status.success());
    let (store, backup) = (sandbox.path("c/register"), sandbox.path("backup"));
    run(&["secret"]);
    start();
    await_service();
    run(&["table create t --records 9 a:u64", "update t 7.a=1", "sync"]);
    succeed(Command::new("cp").arg("-a").args([&store, &backup]));
    run(&["stop"]);
    wait_until("they have ended", || sandbox.processes().is_empty());
    start();
    run(&["restore", "update t 7.a=2", "sync"]);
    cut_power(&sandbox);
    fs::remove_dir_all(&store).and_then(|()| fs::rename(&backup, &store)).unwrap();
    start();
    wait_until("status says what to do", || {
        String::from_utf8(farline("status").output().unwrap().stdout).unwrap().contains("empty the store")
    });
    fail(&mut farline("restore --checkpoint LAST --confirm-ended"), "redo logs may have later updates");
    cut_power(&sandbox);
    fs::remove_dir_all(&store).unwrap();
    start();
    await_service();
    assert_eq!(run(&["get t 7"]).trim(), "7: a=2");
    cut_power(&sandbox);
    nodes.into_iter().for_each(|mut node| _ = node.wait());
}

#[test]
fn nodes_with_too_little_memory_for_their_logs_say_so_and_lose_nothing() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster c"));
    let run = |steps: &[&str]| steps.iter().fold(String::new(), |_, it| succeed(&mut farline(it)));
    run(&["up --nodes 3", "table create t --records 1000000 a:u64", "update t 7.a=5", "sync"]);
    cut_power(&sandbox);
    fail(&mut farline("up --nodes 3 --memory 8MiB"), "start them with more");
    cut_power(&sandbox);
    assert_eq!(run(&["up --nodes 3", "get t 7"]).trim(), "7: a=5");
    run(&["down"]);
}

#[test]
fn a_salvage_goes_on_without_three_disks_and_its_losses_outlast_a_power_cut() {
    let mut logged = Logged::start(5);
    logged.confirm_a_total();
    let before = map(logged.cluster.name());
    let sequencer = before.members[before.sequencer().index()].pid;
    let gone = Vec::from_iter((0..5).filter(|&disk| logged.pids[disk] != sequencer).take(3));
    gone.iter().for_each(|&disk| stop(logged.pids[disk]));
    gone.iter().for_each(|&disk| signal(logged.pids[disk], Signal::KILL));
    let is_gone = |pid| gone.iter().any(|&disk| logged.pids[disk] == pid);
    let addresses = before.members.iter().filter(|it| is_gone(it.pid)).map(|it| it.address.to_string());
    let salvage = format!("salvage --confirm-ended --give-up {}", Vec::from_iter(addresses).join(" "));
    let status = || String::from_utf8(logged.farline("status").output().unwrap().stdout).unwrap();
    wait_until("status offers a salvage", || status().contains("farline salvage"));
    succeed(&mut logged.farline(&salvage));
    gone.iter().for_each(|&disk| fs::remove_dir_all(logged.disk(disk)).unwrap());
    gone.iter().for_each(|&disk| logged.start_node(disk));
    wait_until("they have joined", || map(logged.cluster.name()).members.len() == 5);
    succeed(&mut logged.farline("sync"));

    let losses = map(logged.cluster.name()).losses;
    logged.kill_all();
    (0..5).for_each(|disk| logged.start_node(disk));
    wait_until("it is back", || map(logged.cluster.name()).cluster != before.cluster);
    assert!(!losses.is_empty() && map(logged.cluster.name()).losses == losses);
}

#[test]
fn while_members_live_status_says_what_a_recovery_and_a_salvage_would_each_lose() {
    let mut logged = Logged::start(5);
    logged.confirm_a_total();
    logged.pids[..3].iter().for_each(|&pid| stop(pid));
    logged.pids[..3].iter().for_each(|&pid| signal(pid, Signal::KILL));
    (0..3).for_each(|disk| logged.start_node(disk));
    let (_, text) = logged.await_offer();
    assert!(text.contains("may still hold later updates") && text.contains("farline salvage"), "{text}");
    succeed(&mut logged.farline("recover"));
    assert_eq!(succeed(&mut logged.farline("get totals 7")).trim(), "7: total=42");
}

#[test]
fn a_local_cluster_is_stopped_into_a_checkpoint_and_down_removes_its_logs() {
    let sandbox = Sandbox::new();
    let run = |arguments: &str| succeed(&mut sandbox.farline(&format!("{arguments} --cluster c")));
    for arguments in
        ["up --nodes 3", "table create t --records 9 a:u64", "update t 7.a=5", "sync", "stop", "down"]
    {
        run(arguments);
    }
    assert!(!sandbox.path("c/data/node-0/redo").exists());
    run("up --nodes 3");
    run("restore --checkpoint LAST");
    assert_eq!(run("get t 7").trim(), "7: a=5");
    run("down --discard-checkpoints");
    sandbox.assert_empty();
}
