//! The configuration store fails too.

use std::env;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, CommitStep, Completion, Error, Options, Schema, Type, Update};
use farline_admin::Admin;
use farline_config::{ClusterName, SECRET_FILE_VARIABLE};
use rustix::process::Signal;

use crate::common::bench::number;
use crate::common::{
    Sandbox, calm_map, complete, fail, json, map, run_again, signal, stop, succeed, this_test, wait_until,
};
use crate::crowd::Crowd;
use crate::etcd_server::{EtcdServer, cluster_in, put_leader_first};
use crate::rig::{Numbers, RECORDS, finish_load, kill, pids, start_load, wait_until_whole};

/// Five nodes that use `etcd`.
struct Lab {
    name: String,
    sandbox: Sandbox,
    nodes: Vec<Child>,
}

impl Lab {
    fn start(etcd: &[EtcdServer]) -> Lab {
        let mut lab = Lab { name: cluster_in(etcd), sandbox: Sandbox::new(), nodes: Vec::new() };
        succeed(lab.farline().arg("secret"));
        for machine in ["a", "b", "c", "d", "e"] {
            let arguments = ["node", "--agent-threads", "1", "--disorder", "harsh", "--machine", machine];
            lab.nodes.push(lab.farline().args(arguments).stderr(Stdio::null()).spawn().unwrap());
        }
        lab
    }

    fn farline(&self) -> Command {
        let mut command = self.sandbox.command();
        command.env("FARLINE_CLUSTER", &self.name);
        command
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    }
}

#[test]
fn two_machines_take_the_sequencer_and_etcds_leader_and_a_second_member_with_them() {
    let mut etcd = EtcdServer::start_group(5);
    // The nodes then ask the leader first, and the other victim next.
    put_leader_first(&mut etcd);
    let lab = Lab::start(&etcd);
    let load = start_load(lab.farline(), 6);
    let nodes = pids(&map(&lab.name));
    etcd.drain(..2);
    kill(&nodes[..2]);
    finish_load(load);
    wait_until_whole(&lab.name, 3);
    assert_eq!(json(lab.farline().arg("status"))["short_shards"], 0);
}

#[test]
fn two_machines_fall_silent_with_the_sequencer_and_etcds_leader_and_a_second_member() {
    let mut etcd = EtcdServer::start_group(5);
    put_leader_first(&mut etcd);
    let lab = Lab::start(&etcd);
    let load = start_load(lab.farline(), 6);
    let nodes = pids(&map(&lab.name));
    etcd[..2].iter().for_each(EtcdServer::silence);
    nodes[..2].iter().copied().for_each(stop);
    finish_load(load);
    wait_until_whole(&lab.name, 3);
}

/// Makes this test's program the client, and gives it the cluster's name and the nodes' process ids. That needs
/// a process of its own, because a client finds the secret through its environment.
const CLIENT_VARIABLE: &str = "FARLINE_TEST_CLIENT_OF";
/// The configuration store gives up on a silent etcd after this long.
const CONFIG_STORE_TIMEOUT: Duration = Duration::from_millis(1500);

fn connect_and_lose_every_node(cluster: &str, nodes: &[u32]) {
    let (started, options) =
        (Instant::now(), Options { timeout: Duration::from_secs(5), ..Options::default() });
    let mut client = Client::connect_with(cluster, options).unwrap();
    let waited = started.elapsed();
    assert!(waited < CONFIG_STORE_TIMEOUT, "a new client waited {waited:?} for the configuration store");
    let numbers = Numbers::create(&mut client);
    assert_eq!(numbers.read(&mut client).unwrap(), 1);

    kill(nodes);
    client.submit_read(0, [numbers.table.record(0)]).unwrap();
    wait_until("the read has timed out", || {
        let started = Instant::now();
        client.poll(Duration::ZERO);
        assert!(started.elapsed() < CONFIG_STORE_TIMEOUT, "a poll waited for the configuration store");
        client.next_completion().is_some()
    });
}

#[test]
fn no_client_waits_for_a_silent_etcd() {
    if let Ok(orders) = env::var(CLIENT_VARIABLE) {
        let (cluster, nodes): (String, Vec<u32>) = serde_json::from_str(&orders).unwrap();
        return connect_and_lose_every_node(&cluster, &nodes);
    }
    let etcd = EtcdServer::start_group(1);
    let lab = Lab::start(&etcd);
    succeed(lab.farline().args(["table", "create", "first", "--records", "1", "a:u64"]));
    let orders = serde_json::to_string(&(&lab.name, pids(&map(&lab.name)))).unwrap();
    etcd[0].silence();
    let mut client = run_again(&this_test());
    client.env(CLIENT_VARIABLE, orders);
    client.env(SECRET_FILE_VARIABLE, lab.sandbox.path(".config/farline/lab.secret"));
    assert!(succeed(&mut client).contains("1 passed"));
}

/// Runs `story` in a client's process. It is given the process ids of etcd and of a member, to silence them.
fn as_a_client(story: impl FnOnce(Client, [u32; 2])) {
    if let Ok(orders) = env::var(CLIENT_VARIABLE) {
        let (cluster, victims): (String, _) = serde_json::from_str(&orders).unwrap();
        return story(Client::connect(&cluster).unwrap(), victims);
    }
    let etcd = EtcdServer::start_group(1);
    let lab = Lab::start(&etcd);
    succeed(lab.farline().args(["table", "create", "first", "--records", "1", "a:u64"]));
    let victims = [etcd[0].pid(), pids(&wait_until_whole(&lab.name, 5))[4]];
    let mut client = run_again(&this_test());
    client.env(CLIENT_VARIABLE, serde_json::to_string(&(&lab.name, victims)).unwrap());
    client.env(SECRET_FILE_VARIABLE, lab.sandbox.path(".config/farline/lab.secret"));
    assert!(succeed(&mut client).contains("1 passed"));
}

#[test]
fn a_status_keeps_to_a_short_timeout_though_etcd_and_a_member_are_silent() {
    as_a_client(|mut client, victims| {
        victims.into_iter().for_each(stop);
        client.set_timeout(Duration::from_millis(100));
        let (started, status) = (Instant::now(), client.status());
        assert!(started.elapsed() < CONFIG_STORE_TIMEOUT, "it took {:?}", started.elapsed());
        assert!(matches!(status, Ok(_) | Err(Error::TimedOut(_))), "{status:?}");
    });
}

#[test]
fn a_status_that_waits_for_a_silent_etcd_is_no_pause_for_updates_in_flight() {
    as_a_client(|mut client, victims| {
        let (numbers, mut update) = (Numbers::create(&mut client), Update::new());
        (0..RECORDS).for_each(|id| _ = update.add(id, numbers.field, 1));
        victims.into_iter().for_each(stop);
        client.submit_update(0, update).unwrap();
        client.status().unwrap();
        victims.into_iter().for_each(|pid| signal(pid, Signal::CONT));
        let completions = complete(&mut client, 1);
        assert!(matches!(completions[..], [Completion::Update { result: Ok(_), .. }]), "{completions:?}");
    });
}

/// A node that is no witness dies as a writer sends its ready line, the writer ends too, and these members of etcd stand
/// still for 3 s. A read may wait 5 s for the failover, but none that begins after the 2 s may miss an update that appears.
fn lose_a_machine_and_a_writer(cluster: &str, etcd: Vec<u32>) {
    let mut reader = Client::connect(cluster).unwrap();
    let table = reader.create_table("values", &Schema::new().plain("value", Type::U64), 1).unwrap();
    let (value, map) = (table.field::<u64>("value").unwrap(), calm_map(cluster));
    let primary = map.primary(table.shape().place(0).shard());
    let victim = map.active().find(|it| !map.witnesses().contains(it) && *it != primary).unwrap();
    let (victim, silenced, (tell, has_struck)) =
        (map.members[victim.index()].pid, etcd.clone(), mpsc::channel());
    let strike = move |step| {
        if step == CommitStep::Ready {
            kill(&[victim]);
            silenced.iter().for_each(|&pid| signal(pid, Signal::STOP));
            tell.send(()).unwrap();
        }
    };
    let options = Options { on_commit_step: Some(Box::new(strike)), ..Options::default() };
    let (mut writer, mut update) = (Client::connect_with(cluster, options).unwrap(), Update::new());
    update.set(0, value, 1);
    writer.submit_update(0, update).unwrap();
    while has_struck.try_recv().is_err() {
        writer.poll(Duration::ZERO);
        assert!(writer.next_completion().is_none(), "the update has ended before its ready line");
    }
    let died = Instant::now();
    thread::sleep(Duration::from_millis(10));
    drop(writer);
    let is_etcd_silenced = !etcd.is_empty();
    let waking = thread::spawn(move || {
        thread::sleep(Duration::from_secs(3));
        etcd.iter().for_each(|&pid| signal(pid, Signal::CONT));
    });
    let mut last_missed = Duration::ZERO;
    while died.elapsed() < Duration::from_secs(6) {
        let began = died.elapsed();
        let has_appeared = reader.read(&table, &[0]).unwrap().get(0, value) == 1;
        let ended = died.elapsed();
        assert!(ended - began <= Duration::from_secs(5), "a read waited from {began:?} until {ended:?}");
        if has_appeared {
            println!("it appeared, and was last missed after {last_missed:?}");
            assert!(
                last_missed <= Duration::from_secs(2),
                "it appeared after a read at {last_missed:?} had missed it"
            );
            assert!(
                is_etcd_silenced || ended <= Duration::from_secs(2),
                "it was first seen after {ended:?}, though etcd was well"
            );
            break;
        }
        last_missed = began;
        thread::sleep(Duration::from_millis(10));
    }
    waking.join().unwrap();
}

/// How long etcd takes to elect a leader is a matter of chance. With all its members stopped, the failover is always slow.
/// With none stopped, no read may wait beyond the 2 s either.
#[test]
fn no_read_misses_the_update_of_a_writer_that_died_with_a_machine_over_2_s_before() {
    if let Ok(orders) = env::var(CLIENT_VARIABLE) {
        let (cluster, etcd): (String, _) = serde_json::from_str(&orders).unwrap();
        return lose_a_machine_and_a_writer(&cluster, etcd);
    }
    for silenced in [0, 1, 3] {
        let mut etcd = EtcdServer::start_group(3);
        put_leader_first(&mut etcd);
        let lab = Lab::start(&etcd);
        let orders = (&lab.name, Vec::from_iter(etcd[..silenced].iter().map(EtcdServer::pid)));
        let mut client = run_again(&this_test());
        client.env(CLIENT_VARIABLE, serde_json::to_string(&orders).unwrap());
        client.env(SECRET_FILE_VARIABLE, lab.sandbox.path(".config/farline/lab.secret"));
        let report = succeed(&mut client);
        println!("{report}");
        assert!(report.contains("1 passed"));
    }
}

#[test]
fn a_healthy_cluster_serves_while_etcd_is_wholly_down() {
    let etcd = EtcdServer::start_group(1);
    let lab = Lab::start(&etcd);
    let load = start_load(lab.farline(), 7);
    drop(etcd);
    assert!(number(&finish_load(load), "reads_per_s") > 0.0);
}

#[test]
fn a_crowd_of_clients_does_not_keep_a_cluster_from_recovering_when_two_nodes_crash_while_etcd_is_away() {
    if let Ok(orders) = env::var(CLIENT_VARIABLE) {
        let (cluster, map): (String, _) = serde_json::from_str(&orders).unwrap();
        return Crowd::new(&cluster.parse::<ClusterName>().unwrap(), &map).press();
    }
    let etcd = EtcdServer::start_group(1);
    let lab = Lab::start(&etcd);
    succeed(lab.farline().args(["table", "create", "first", "--records", "1", "a:u64"]));
    let map = wait_until_whole(&lab.name, 5);
    etcd[0].silence();
    kill(&pids(&map)[1..3]);
    let mut crowd = run_again(&this_test());
    crowd.env(CLIENT_VARIABLE, serde_json::to_string(&(&lab.name, map)).unwrap());
    crowd.env(SECRET_FILE_VARIABLE, lab.sandbox.path(".config/farline/lab.secret"));
    assert!(succeed(&mut crowd).contains("1 passed"));
    etcd[0].wake();
    wait_until_whole(&lab.name, 3);
    succeed(lab.farline().args(["table", "create", "second", "--records", "1", "a:u64"]));
}

#[test]
fn a_checkpoint_finds_the_nodes_after_etcd_has_lost_its_data_though_nothing_can_be_kept_beside_the_secret() {
    let etcd = EtcdServer::start_group(1);
    let lab = Lab::start(&etcd);
    let farline = |arguments: &str| {
        let mut command = lab.farline();
        command.args(arguments.split(' ')).env("CACHE_DIRECTORY", lab.sandbox.path("cache"));
        command
    };
    // Permissions would not stop root.
    std::fs::create_dir(lab.sandbox.path(".config/farline/lab.secret.nodes")).unwrap();
    succeed(&mut farline("table create first --records 1 a:u64"));

    // The same cluster, in an etcd that has never heard of it.
    let empty = EtcdServer::start_group(1);
    let remembered = std::fs::read_to_string(lab.sandbox.path("cache/lab.nodes")).unwrap();
    std::fs::write(lab.sandbox.path("cache/lab.nodes"), remembered.replace(&lab.name, &cluster_in(&empty)))
        .unwrap();
    // It gets as far as the nodes' disks, of which these have none.
    fail(farline("checkpoint").env("FARLINE_CLUSTER", cluster_in(&empty)), "it has no data directory");

    // A node that starts now takes itself for a founder, which must not hide the others.
    let mut founder = farline("node --machine f");
    let mut founder =
        founder.env("FARLINE_CLUSTER", cluster_in(&empty)).stderr(Stdio::null()).spawn().unwrap();
    let mut store = cluster_in(&empty).parse::<ClusterName>().unwrap().config_store();
    crate::common::wait_until("it has enrolled", || store.read().is_ok_and(|held| held.is_some()));
    fail(farline("checkpoint").env("FARLINE_CLUSTER", cluster_in(&empty)), "it has no data directory");
    founder.kill().and_then(|()| founder.wait()).unwrap();
}
