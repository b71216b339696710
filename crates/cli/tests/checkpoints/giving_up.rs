//! A restore gives no record up unforced, and none before it has found what is to take its place.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use farline::rpc::Rpc;
use farline::{Options, Schema, Type};
use farline_admin::Restore;
use farline_config::ClusterName;
use farline_protocol::map::Member;
use farline_protocol::model::ids::{MemberIndex, ShardId};
use farline_protocol::wire::message::{Request, Response};
use rustix::process::Signal;

use crate::common::{Sandbox, calm_map, fail, signal, succeed, wait_until};
use crate::lab::Lab;
use crate::restoring::restart;

/// Kills the nodes that have shard 0, and starts new ones with their disks, at other addresses.
pub fn lose_a_shard(lab: &Lab, options: &str) -> Vec<Child> {
    let map = calm_map(&lab.name());
    let holders = || map.placement(ShardId(0)).serving().iter().map(|member| &map.members[member.index()]);
    holders().for_each(|member| signal(member.pid, Signal::STOP));
    holders().for_each(|member| signal(member.pid, Signal::KILL));
    let replace = |machine: &str| {
        let node = machine.strip_prefix("local-").unwrap().parse().unwrap();
        fs::rename(lab.disk(node), lab.sandbox.path(&format!("disk-{node}"))).unwrap();
        restart(lab, node, options)
    };
    holders().map(|member| replace(&member.machine)).collect()
}

pub fn end(lab: &Lab, nodes: Vec<Child>) {
    lab.cut_power();
    nodes.into_iter().for_each(|mut node| _ = node.wait());
}

#[test]
fn the_survivors_of_a_lost_shard_keep_their_records_through_a_restore_that_finds_no_checkpoint() {
    let lab = Lab::unlogged(5);
    let (nodes, map) = (lose_a_shard(&lab, "--nodes 5"), lab.map());
    fail(&mut lab.farline("restore --checkpoint LAST"), "farline salvage");
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "no node has checkpoint");
    assert_eq!(lab.map().cluster, map.cluster);
    let mut client = farline::rpc::open(&lab.name(), Options::default()).unwrap();
    let reports = client.ask_each(map.members.iter().map(|member| (member.address, Request::Report)));
    let has_records = |it: &&_| matches!(it, Ok(Response::Reported(it)) if it.activity.table_bytes > 0);
    assert_eq!(reports.iter().filter(has_records).count(), 2);
    end(&lab, nodes);
}

#[test]
fn it_takes_force_to_give_survivors_up_for_a_checkpoint_that_nodes_outside_the_map_have() {
    let lab = Lab::unlogged(5);
    lab.full_checkpoint();
    let (before, nodes) = (lab.contents(), lose_a_shard(&lab, "--nodes 5"));
    fail(&mut lab.farline("restore --checkpoint LAST"), "may still hold records");
    succeed(&mut lab.farline("restore --checkpoint LAST --force"));
    assert!(lab.contents() == before);
    end(&lab, nodes);
}

#[test]
fn survivors_are_not_given_up_for_a_checkpoint_that_the_new_cluster_has_no_room_for() {
    let lab = Lab::new(5);
    lab.full_checkpoint();
    let (nodes, map) = (lose_a_shard(&lab, "--nodes 5 --memory 4MiB"), lab.map());
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "cannot restore table \"wide\"");
    assert_eq!(lab.map().cluster, map.cluster);
    end(&lab, nodes);
}

/// The room was found on all of them, and nodes that join later are given their share only roughly.
#[test]
fn every_node_that_a_restore_has_counted_on_founds_the_new_cluster() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let start = |number| {
        let node = format!("node --nodes 3 --machine added-{number} --data added-{number} --memory 64MiB");
        lab.farline(&node).stderr(Stdio::null()).spawn().unwrap()
    };
    let mut nodes = vec![start(0)];
    wait_until("it has joined", || calm_map(&lab.name()).members.len() == 4);
    let (before, map) = (lab.contents(), calm_map(&lab.name()));
    let founders = map.members.iter().filter(|member| member.machine.starts_with("local-"));
    founders.clone().for_each(|member| signal(member.pid, Signal::STOP));
    founders.for_each(|member| signal(member.pid, Signal::KILL));
    for node in 0..3 {
        fs::rename(lab.disk(node), lab.sandbox.path(&format!("disk-{node}"))).unwrap();
        nodes.push(restart(&lab, node, "--nodes 3"));
    }
    nodes.push(start(1));
    succeed(&mut lab.farline("restore --checkpoint LAST --force"));
    assert!(lab.contents() == before);
    assert_eq!(lab.map().shards.len(), 128, "five founders have twice the shards of three");
    end(&lab, nodes);
}

/// Each of these tables has one slot in every shard, so five founders' 128 shards would take twice the memory.
#[test]
fn a_restore_keeps_the_old_number_of_shards_if_more_would_not_fit() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    lab.up(3);
    let (mut client, schema) = (lab.client(), Schema::new().plain("bytes", Type::Bytes(4000)));
    (0..20).for_each(|number| _ = client.create_table(&format!("t{number}"), &schema, 1).unwrap());
    lab.full_checkpoint();
    lab.cut_power();
    for node in 0..3 {
        fs::rename(lab.disk(node), lab.sandbox.path(&format!("disk-{node}"))).unwrap();
    }
    let nodes = Vec::from_iter((0..5).map(|node| restart(&lab, node, "--nodes 5 --memory 6MiB")));
    // A node that has yet to start would not be counted on.
    succeed(&mut lab.farline("restore --checkpoint LAST --nodes 5"));
    assert_eq!(lab.map().shards.len(), 64);
    end(&lab, nodes);
}

#[test]
fn survivors_are_not_given_up_for_a_copy_that_only_a_draining_node_has() {
    let lab = Lab::unlogged(5);
    let (checkpoint, map) = (lab.full_checkpoint(), calm_map(&lab.name()));
    let disk = |member: MemberIndex| map.members[member.index()].machine["local-".len()..].parse().unwrap();
    let survivor = map.indexes().find(|it| !map.placement(ShardId(0)).serving().contains(it)).unwrap();
    let shard = map.shards_of(survivor).next().unwrap();
    for &other in map.placement(shard).serving().iter().filter(|&&it| it != survivor) {
        fs::remove_dir_all(lab.file(disk(other), &checkpoint, "")).unwrap();
    }
    let (before, mut nodes) = (lab.contents(), lose_a_shard(&lab, "--nodes 5"));
    let Member { address, pid, .. } = map.members[survivor.index()];
    let mut client = farline::rpc::open(&lab.name(), Options::default()).unwrap();
    client.ask_each([(address, Request::Drain)]).pop().unwrap().unwrap();
    // The command would have every node of a local cluster look on every disk.
    let forced = Restore { checkpoint: lab.last(), force: true, ..Restore::default() };
    let refusal = farline_admin::restore(&lab.name(), &forced, |_| {}).unwrap_err().to_string();
    assert!(refusal.contains(&format!("node {address} is draining")), "{refusal}");
    assert_eq!(lab.map().cluster, map.cluster);

    signal(pid, Signal::KILL);
    fs::rename(lab.disk(disk(survivor)), lab.sandbox.path(&format!("disk-{}", disk(survivor)))).unwrap();
    nodes.push(restart(&lab, disk(survivor), "--nodes 5"));
    succeed(&mut lab.farline("restore --checkpoint LAST --force"));
    assert!(lab.contents() == before);
    end(&lab, nodes);
}

/// In place of a firewall, the configuration store names addresses at which nothing listens.
#[test]
fn a_cluster_is_not_taken_for_ended_because_it_refuses_the_machine_of_the_command() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let mut store = lab.name().parse::<ClusterName>().unwrap().config_store();
    let (mut written, cluster) = (None, lab.map().cluster);
    wait_until("the addresses are changed", || {
        let (version, bytes) = store.read().unwrap().unwrap();
        let changed = String::from_utf8(bytes).unwrap().replace("127.0.0.1:", "127.0.0.9:");
        written = store.swap(Some(version), changed.as_bytes()).unwrap();
        written.is_some()
    });
    let mut restore = lab.farline("restore --checkpoint LAST").stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has acted on what it found", || {
        store.read().unwrap().map(|(version, _)| version) != written || restore.try_wait().unwrap().is_some()
    });
    thread::sleep(Duration::from_secs(2));
    restore.kill().and_then(|()| restore.wait()).unwrap();
    assert_eq!(lab.map().cluster, cluster, "the cluster has been given up");
}

/// As above, but three new nodes are refused too. They have no checkpoint, so even force gives nothing up.
#[test]
fn a_cluster_is_not_taken_for_ended_because_it_refuses_three_strangers() {
    let lab = Lab::new(3);
    let mut store = lab.name().parse::<ClusterName>().unwrap().config_store();
    wait_until("the addresses are changed", || {
        let (version, bytes) = store.read().unwrap().unwrap();
        let changed = String::from_utf8(bytes).unwrap().replace("127.0.0.1:", "127.0.0.9:");
        store.swap(Some(version), changed.as_bytes()).unwrap().is_some()
    });
    let cluster = lab.map().cluster;
    let start = |number| {
        let node = format!("node --nodes 5 --machine new-{number} --data new-{number} --memory 64MiB");
        lab.farline(&node).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = Vec::from_iter((0..3).map(start));
    thread::scope(|scope| {
        scope.spawn(|| fail(&mut lab.farline("restore --checkpoint LAST --force"), "no node has checkpoint"));
        fail(&mut lab.farline("restore --checkpoint LAST"), "may still hold records");
    });
    assert_eq!(lab.map().cluster, cluster);
    end(&lab, nodes);
}

/// A firewall for one process, which refuses two ports.
const FIREWALL: &str = "
    #define _GNU_SOURCE
    #include <errno.h>
    #include <netinet/in.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
        int port = ntohs(address.__sockaddr_in__->sin_port), refused[] = {PORTS};
        if (port == refused[0] || port == refused[1]) return errno = ECONNREFUSED, -1;
        return syscall(SYS_connect, socket, address.__sockaddr__, length);
    }";

#[test]
fn a_forced_restore_that_misses_the_sequencer_leaves_the_cluster_its_map() {
    let lab = Lab::new(5);
    lab.full_checkpoint();
    let (map, source, firewall) =
        (calm_map(&lab.name()), lab.sandbox.path("wall.c"), lab.sandbox.path("wall.so"));
    fs::write(&source, FIREWALL).unwrap();
    // With two, no single member can be blamed and set aside.
    let ports =
        [map.sequencer(), map.witnesses()[1]].map(|member| map.members[member.index()].address.port());
    let port = format!("-DPORTS={},{}", ports[0], ports[1]);
    succeed(Command::new("cc").args(["-shared", "-fPIC", &port, "-o"]).args([&firewall, &source]));
    let restore =
        lab.farline("restore --checkpoint LAST --force").env("LD_PRELOAD", firewall).output().unwrap();
    // It may also have got through to a new sequencer.
    assert_eq!(lab.map().cluster, map.cluster, "the cluster has been given up: {restore:?}");
}

#[test]
fn a_checkpoint_that_does_not_fit_costs_no_table() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    lab.cut_power();
    succeed(&mut lab.farline("up --nodes 3 --memory 8MiB"));
    let mut client = lab.client();
    client.create_table("kept", &Schema::new().plain("value", Type::U64), 9).unwrap();
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "cannot restore table \"wide\"");
    client.open_table("kept").unwrap();
}

#[test]
fn a_restore_that_has_to_wait_for_a_third_replica_says_that_it_has_changed_nothing() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let before = lab.contents();
    signal(lab.map().members[2].pid, Signal::KILL);
    wait_until("it has been left out", || !lab.map().has_placed_every_replica());
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "so nothing was restored");
    assert!(lab.contents() == before);
}
