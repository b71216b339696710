//! `farline stop` loses no acknowledged update, and one that does not get as far as a checkpoint ends no node.

use std::fs;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use farline::rpc::Rpc;
use farline::{Client, Completion, Error, Outcome, Schema, Type, Update};
use farline_admin::KEEP;
use farline_admin::local::{LocalCluster, Plan, Site};
use farline_config::SECRET_FILE_VARIABLE;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::StateId;
use farline_protocol::model::stop::StopStep;
use farline_protocol::timing::STOP_LEASE;
use farline_protocol::wire::message::Command;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::common::{
    FARLINE, Sandbox, calm_map, fail, json, run_again, signal, stop, succeed, this_test, wait_until,
};
use crate::etcd_server::EtcdServer;
use crate::lab::{Lab, create_tables, interrupt};

const WRITERS: u64 = 4;

/// Keeps adding to its own record and to one that all fight over, until the cluster refuses and all is settled.
fn write_until_refused(cluster: &str, writer: u64, acknowledged: &AtomicU64) {
    let mut client = Client::connect(cluster).unwrap();
    let count = client.open_table("counts").unwrap().field::<u64>("count").unwrap();
    let mut is_refused = false;
    while !is_refused || client.in_flight() > 0 {
        while !is_refused && client.in_flight() < 200 {
            let mut update = Update::new();
            update.add(writer, count, 1).add(WRITERS, count, 1);
            client.submit_update(0, update).unwrap();
        }
        client.poll(Duration::from_millis(10));
        while let Some(completion) = client.next_completion() {
            match completion {
                Completion::Update { result: Ok(Outcome::Committed), .. } => {
                    _ = acknowledged.fetch_add(1, SeqCst)
                }
                Completion::Update { result: Err(Error::Stopping), .. } => is_refused = true,
                Completion::Update { result: Err(Error::Paused), .. } => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

/// Runs `stop` under load, and returns what the table must hold: all that was acknowledged, and nothing that was refused.
fn counts_after(cluster: &str, stop: impl FnOnce()) -> Vec<u64> {
    let schema = Schema::new().plain("count", Type::U64);
    Client::connect(cluster).unwrap().create_table("counts", &schema, WRITERS + 1).unwrap();
    let acknowledged = [const { AtomicU64::new(0) }; WRITERS as usize];
    thread::scope(|scope| {
        for (writer, count) in (0..).zip(&acknowledged) {
            scope.spawn(move || write_until_refused(cluster, writer, count));
        }
        wait_until("all are writing", || acknowledged.iter().all(|count| count.load(SeqCst) > 1000));
        stop();
    });
    let counts = acknowledged.map(AtomicU64::into_inner);
    counts.into_iter().chain([counts.iter().sum()]).collect()
}

fn counts(cluster: &str) -> Vec<u64> {
    let mut client = Client::connect(cluster).unwrap();
    let table = client.open_table("counts").unwrap();
    let records = client.read(&table, &Vec::from_iter(0..=WRITERS)).unwrap();
    (0..=WRITERS as usize).map(|index| records.get(index, table.field::<u64>("count").unwrap())).collect()
}

#[track_caller]
fn assert_comes_back(lab: &Lab, expected: &[u64]) {
    assert_comes_back_on(lab, 3, expected);
}

/// After a checkpoint that is short of copies, the logs stay too, and the next start needs every disk.
fn assert_comes_back_on(lab: &Lab, nodes: usize, expected: &[u64]) {
    assert_eq!(lab.sandbox.processes(), [0; 0]);
    lab.up(nodes);
    succeed(&mut lab.farline("restore"));
    assert_eq!(counts(&lab.name()), expected);
    succeed(&mut lab.farline("update counts 0.count=0"));
}

/// Runs `meanwhile` once the stop has reached `stage`.
fn stop_with(lab: &Lab, stage: &str, meanwhile: impl FnOnce()) -> farline::Result<farline_admin::Stopped> {
    let mut meanwhile = Some(meanwhile);
    farline_admin::stop(&lab.name(), KEEP, |progress| {
        meanwhile.take_if(|_| progress.stage == stage).into_iter().for_each(|it| it());
    })
}

fn update(lab: &Lab) -> std::process::Command {
    lab.farline("update narrow 0.balance+=0")
}

#[test]
fn every_acknowledged_update_comes_back_and_no_refused_one() {
    let lab = Lab::new(5);
    let expected = counts_after(&lab.name(), || assert_eq!(json(&mut lab.farline("stop"))["ended"], 5));
    assert_comes_back(&lab, &expected);
}

#[test]
fn a_client_that_outlives_a_stop_is_told_so_and_whether_it_has_lost_anything() {
    let lab = Lab::new(3);
    let [mut idle, mut writer, mut reader] = [(); 3].map(|()| lab.client());
    let table = idle.create_table("t", &Schema::new().plain("a", Type::U64), 4).unwrap();
    let (field, earlier) = (table.field::<u64>("a").unwrap(), json(&mut lab.farline("checkpoint")));
    let mut update = Update::new();
    update.set(0, field, 7);
    assert_eq!(writer.update(update.clone()).unwrap(), Outcome::Committed);
    reader.read(&table, &[0]).unwrap();
    idle.read(&table, &[1]).unwrap();
    let mut last = lab.client();
    last.read(&table, &[0]).unwrap();
    succeed(&mut lab.farline("stop"));

    let mut nodes = start_again_by_hand(&lab);
    nodes.wait_until_serving().unwrap();
    succeed(&mut lab.farline("restore"));
    let result = last.update(update);
    assert!(matches!(result, Err(Error::WentBack { lost: false })), "{result:?}");
    assert!(matches!(last.tables(), Err(Error::WentBack { lost: false })));

    succeed(&mut lab.farline(&format!("restore --force --checkpoint {}", earlier["name"].as_str().unwrap())));
    for (client, has_lost) in [(&mut idle, false), (&mut writer, true), (&mut reader, true)] {
        let result = client.read(&table, &[0]);
        assert!(matches!(result, Err(Error::WentBack { lost }) if lost == has_lost), "{result:?}");
    }
}

#[test]
fn the_refusal_outlasts_the_loss_of_the_sequencer_and_a_checkpoint_that_takes_long() {
    let lab = Lab::new(5);
    let expected = counts_after(&lab.name(), || {
        let meanwhile = || {
            let map = calm_map(&lab.name());
            signal(map.members[map.sequencer().index()].pid, Signal::KILL);
            wait_until("another has taken over", || lab.map().epoch > map.epoch);
            thread::sleep(STOP_LEASE + Duration::from_secs(2));
            for change in ["update counts 0.count+=1", "table drop counts", "table create t --records 1 a:u8"]
            {
                fail(&mut lab.farline(change), "did not happen, because the cluster is being stopped");
            }
            succeed(&mut lab.farline("get counts 0"));
        };
        stop_with(&lab, "confirming", meanwhile).unwrap();
    });
    assert_comes_back_on(&lab, 5, &expected);
}

#[test]
fn a_member_that_trails_ends_too() {
    let lab = Lab::new(5);
    let pid = lab.map().members[4].pid;
    let expected = counts_after(&lab.name(), || {
        stop(pid);
        wait_until("it trails", || lab.map().active().count() < 5);
        let stopped = stop_with(&lab, "ending", || signal(pid, Signal::CONT)).unwrap();
        assert_eq!((stopped.ended, stopped.unreached), (5, vec![]));
    });
    assert_comes_back_on(&lab, 5, &expected);
}

#[test]
fn a_cluster_that_is_down_to_two_machines_is_saved_and_stopped() {
    let lab = Lab::new(3);
    lab.change_tables();
    let before = lab.contents();
    signal(lab.map().members[0].pid, Signal::KILL);
    wait_until("it makes no cuts", || !lab.map().takes_updates());
    assert_eq!(json(&mut lab.farline("stop"))["ended"], 2);
    assert_eq!(lab.sandbox.processes(), [0; 0]);
    lab.up(3);
    succeed(&mut lab.farline("restore"));
    assert!(lab.contents() == before);
}

#[test]
fn a_stop_whose_checkpoint_fails_ends_no_node_and_lets_updates_in_at_once() {
    let lab = Lab::new(3);
    let limit = Rlimit { current: Some(3 << 20), maximum: Some(3 << 20) };
    prlimit(Pid::from_raw(lab.map().members[1].pid as i32), Resource::Fsize, limit).unwrap();
    fail(&mut lab.farline("stop"), "File too large");
    succeed(&mut update(&lab));
    assert_eq!(lab.sandbox.processes().len(), 3);
}

/// Starts the command, and has it stand still while updates are refused. A node that is paused keeps it from finishing.
fn stop_that_stands_still(lab: &Lab) -> Child {
    let (map, mut client) = (calm_map(&lab.name()), lab.client());
    let balance = client.open_table("narrow").unwrap().field::<i64>("balance").unwrap();
    let bystander = map.indexes().find(|member| !map.witnesses().contains(member)).unwrap();
    let pid = map.members[bystander.index()].pid;
    stop(pid);
    let command = lab.farline("stop").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("updates are refused", || {
        let mut update = Update::new();
        update.add(0, balance, 0);
        matches!(client.update(update), Err(Error::Stopping))
    });
    stop(command.id());
    signal(pid, Signal::CONT);
    command
}

#[test]
fn a_stop_whose_command_is_killed_ends_no_node_and_can_be_run_again() {
    let lab = Lab::new(5);
    let mut command = stop_that_stands_still(&lab);
    command.kill().and_then(|()| command.wait()).unwrap();
    let killed = Instant::now();
    wait_until("updates are taken again", || update(&lab).output().unwrap().status.success());
    assert!(killed.elapsed() < 2 * STOP_LEASE);
    assert_eq!(lab.sandbox.processes().len(), 5);

    let mut command = stop_that_stands_still(&lab);
    command.kill().and_then(|()| command.wait()).unwrap();
    succeed(&mut lab.farline("stop"));
    assert_eq!(lab.sandbox.processes(), [0; 0]);
}

#[test]
fn a_stop_that_was_paused_until_updates_were_let_in_again_ends_no_node() {
    let lab = Lab::new(5);
    let command = stop_that_stands_still(&lab);
    wait_until("updates are taken again", || update(&lab).output().unwrap().status.success());
    signal(command.id(), Signal::CONT);
    let output = command.wait_with_output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    succeed(&mut update(&lab));
    assert_eq!(lab.sandbox.processes().len(), 5);
}

#[test]
fn once_the_end_is_decided_the_nodes_need_no_command() {
    let lab = Lab::new(5);
    let (mut client, attempt) = (lab.client(), JobId(1));
    client.command(Command::Stop(attempt, StopStep::Begin)).unwrap();
    let saved: StateId = lab.full_checkpoint().parse().unwrap();
    client.command(Command::Stop(attempt, StopStep::Finish(saved.cut, None))).unwrap();
    wait_until("all have ended", || lab.sandbox.processes().is_empty());
}

/// Bug 384.
#[test]
fn a_stop_whose_command_dies_as_the_nodes_end_leaves_what_any_other_does() {
    let lab = Lab::new(3);
    let expected = counts_after(&lab.name(), || {
        interrupt("leaving", |observe| farline_admin::stop(&lab.name(), KEEP, observe));
    });
    wait_until("all have ended", || lab.sandbox.processes().is_empty());
    assert!(lab.has_map());
    let mut nodes = start_again_by_hand(&lab);
    nodes.wait_until_serving().unwrap();
    assert!(farline_admin::awaited(&mut lab.client()).unwrap().is_some_and(|it| it.checkpoint.is_some()));
    succeed(&mut lab.farline("restore"));
    assert_eq!(counts(&lab.name()), expected);
}

/// Three nodes on the same disks. `up` would make a new secret, and a new store.
fn start_again_by_hand(lab: &Lab) -> LocalCluster {
    let plan = Plan { nodes: 3, ..Plan::default() };
    let mut nodes = LocalCluster::attach(FARLINE.as_ref(), lab.name().as_ref(), plan).unwrap();
    (0..3).for_each(|node| fs::rename(lab.disk(node), lab.disk(node + 3)).unwrap());
    (0..3).for_each(|_| _ = nodes.add_node_at(Site { redo: Some("off".into()), ..Site::default() }).unwrap());
    nodes
}

/// Nodes as on separate machines, which get other addresses each time.
pub fn spawn_nodes(sandbox: &Sandbox, cluster: &str, options: impl Fn(usize) -> String) -> Vec<Child> {
    let start = |node| {
        let options =
            format!("--nodes 3 --machine m{node} --memory 1GiB --agent-threads 1 {}", options(node));
        sandbox
            .farline(format!("node --cluster {cluster} {options}").trim())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    (0..3).map(start).collect()
}

pub fn start_nodes(sandbox: &Sandbox, cluster: &str, has_data: impl Fn(usize) -> bool) -> Vec<Child> {
    let data = |node| if has_data(node) { format!("--data data-{node}") } else { String::new() };
    await_service(sandbox, cluster, spawn_nodes(sandbox, cluster, data))
}

pub fn await_service(sandbox: &Sandbox, cluster: &str, nodes: Vec<Child>) -> Vec<Child> {
    let status = || sandbox.farline(&format!("status --cluster {cluster}")).output().unwrap().status;
    wait_until("it serves", || status().success());
    nodes
}

#[test]
fn with_etcd_the_nodes_end_with_success_and_a_plain_restore_brings_all_back() {
    let (etcd, sandbox) = (EtcdServer::start(), Sandbox::without_log());
    let cluster = etcd.cluster("lab").to_string();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster {cluster}"));
    succeed(&mut farline("secret"));
    let nodes = start_nodes(&sandbox, &cluster, |_| true);
    succeed(&mut farline("table create graph --records 10 label:u64"));
    succeed(&mut farline("update graph 7.label=42"));
    assert_eq!(json(&mut farline("stop"))["is_map_cleared"], true);
    nodes.into_iter().for_each(|mut node| assert!(node.wait().unwrap().success()));

    let _nodes = start_nodes(&sandbox, &cluster, |_| true);
    assert!(succeed(&mut farline("checkpoint list")).ends_with("3 copies: graph\n"));
    succeed(&mut farline("restore"));
    assert_eq!(succeed(&mut farline("get graph 7")), "7: label=42\n");
}

#[test]
fn a_stop_that_wakes_beside_the_next_cluster_leaves_that_alone() {
    let lab = Lab::new(3);
    let start_again = || {
        wait_until("all have ended", || lab.sandbox.processes().is_empty());
        wait_until("the directory is free", || {
            lab.farline("up --nodes 3").output().unwrap().status.success()
        });
        succeed(&mut lab.farline("restore --checkpoint LAST"));
        succeed(&mut lab.farline("update narrow 0.balance=42"));
    };
    assert!(!stop_with(&lab, "leaving", start_again).is_ok_and(|stopped| stopped.is_map_cleared));
    assert!(lab.has_map() && succeed(&mut lab.farline("get narrow 0")).contains("balance=42"));
}

#[test]
fn a_stop_of_two_machines_does_not_take_their_silence_for_their_end() {
    // This process needs the secret, and is told of it by a variable.
    let (sandbox, Some(secret)) = (Sandbox::without_log(), std::env::var_os(SECRET_FILE_VARIABLE)) else {
        let outer = tempfile::tempdir().unwrap();
        let mut again = run_again(&this_test());
        return assert!(
            succeed(again.env(SECRET_FILE_VARIABLE, outer.path().join("secret"))).contains("1 passed")
        );
    };
    let etcd = EtcdServer::start();
    let cluster = etcd.cluster("lab").to_string();
    succeed(&mut sandbox.farline(&format!("secret --cluster {cluster}")));
    std::fs::copy(sandbox.path(".config/farline/lab.secret"), secret).unwrap();
    let nodes = start_nodes(&sandbox, &cluster, |_| true);
    succeed(&mut sandbox.farline(&format!("table create graph --records 10 label:u64 --cluster {cluster}")));
    signal(nodes[0].id(), Signal::KILL);
    wait_until("it makes no cuts", || !crate::common::map(&cluster).takes_updates());
    let mut etcd = Some(etcd);
    let stopped = farline_admin::stop(&cluster, KEEP, |progress| {
        if etcd.take_if(|_| progress.stage == "leaving").is_some() {
            nodes[1..].iter().for_each(|node| stop(node.id()));
        }
    });
    assert!(matches!(&stopped, Err(Error::Partial(why)) if why.contains("may still run")), "{stopped:?}");
}

#[test]
fn it_is_refused_if_no_node_has_a_data_directory() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("secret"));
    let _nodes = start_nodes(&lab.sandbox, "lab", |_| false);
    create_tables(&mut lab.client());
    fail(&mut lab.farline("stop"), "has no data directory");
    succeed(&mut update(&lab));
    assert_eq!(lab.sandbox.processes().len(), 3);
}

#[test]
fn nodes_without_a_disk_keep_neither_the_schedule_nor_a_stop_from_saving() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("secret"));
    let founders = spawn_nodes(&lab.sandbox, "lab", |node| {
        format!("--checkpoint-every 1s {}", if node == 1 { "--data data-1" } else { "" })
    });
    let mut nodes = await_service(&lab.sandbox, "lab", founders);
    create_tables(&mut lab.client());
    wait_until("one is taken", || json(&mut lab.farline("status"))["checkpoint"]["last"].is_string());
    succeed(&mut update(&lab));
    let contents = lab.contents();
    calm_map(&lab.name());
    assert_eq!(json(&mut lab.farline("stop"))["checkpoint"]["copies"], 1);
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    succeed(&mut lab.farline("restore"));
    assert!(lab.contents() == contents);
}

#[test]
fn a_cluster_without_tables_just_ends() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    lab.up(3);
    assert!(succeed(&mut lab.farline("stop")).contains("no tables to save"));
    assert_eq!(lab.sandbox.processes(), [0; 0]);
}

#[test]
fn a_node_that_cannot_start_a_thread_keeps_no_other_from_saving() {
    let lab = crate::quota::lab_with(include_str!("threadless.c"));
    create_tables(&mut lab.client());
    let (contents, victim) = (lab.contents(), calm_map(&lab.name()).members[1].clone());
    std::fs::write(lab.sandbox.path(&victim.pid.to_string()), "").unwrap();
    let stopped = json(&mut lab.farline("stop"));
    assert!(stopped["checkpoint"]["absent"].as_array().unwrap().contains(&victim.address.to_string().into()));
    lab.up(3);
    succeed(&mut lab.farline("restore"));
    assert!(lab.contents() == contents);
}

#[test]
fn a_stop_ends_no_node_if_some_shard_is_on_no_disk() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("secret"));
    let start = |node| {
        let data = if node == 0 { " --data data-0" } else { "" };
        let options = format!("node --nodes 5 --machine m{node} --memory 1GiB --agent-threads 1{data}");
        lab.farline(&options).stderr(Stdio::null()).spawn().unwrap()
    };
    let mut nodes = await_service(&lab.sandbox, "lab", (0..5).map(start).collect());
    create_tables(&mut lab.client());
    let contents = lab.contents();
    fail(&mut lab.farline("stop"), "some shards were scanned by no node");
    assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()));
    assert!(lab.contents() == contents);
    succeed(&mut update(&lab));
}
