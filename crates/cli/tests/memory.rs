//! A table takes no more memory than is counted for it, and is refused if some node has no addresses for it. No limit
//! that all nodes share ends them together.

mod common;

use std::fs;
use std::process::Command;

use common::{Sandbox, assert_serves, calm_map, cluster_with, connect, fail, succeed, wait_until};
use farline::{Outcome, Schema, Type, Update};
use farline_admin::local::Plan;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

fn status_bytes(pid: u32, name: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
    kibibytes.unwrap().trim().parse::<u64>().unwrap() << 10
}

fn limit(pid: u32, resource: Resource, current: Option<u64>) {
    let maximum = getrlimit(resource).maximum;
    prlimit(Pid::from_raw(pid as i32), resource, Rlimit { current: current.or(maximum), maximum }).unwrap();
}

fn limit_address_space(pid: u32, current: Option<u64>) {
    limit(pid, Resource::As, current);
}

#[test]
fn a_table_is_refused_if_members_other_than_the_sequencer_have_no_addresses_for_it() {
    let cluster = cluster_with(Plan { nodes: 5, memory_bytes: Some(1 << 30), ..Plan::default() });
    assert_serves(cluster.name());
    let (map, mut client) = (calm_map(cluster.name()), connect(&cluster));
    let others = map.indexes().filter(|&member| member != map.sequencer());
    let pids = Vec::from_iter(others.map(|member| map.members[member.index()].pid));
    pids.iter().for_each(|&pid| limit_address_space(pid, Some(status_bytes(pid, "VmSize:") + (768 << 20))));

    let schema = Schema::new().plain("value", Type::U64);
    let error = client.create_table("large", &schema, 16 << 20).err().unwrap();
    assert!(error.to_string().contains("short of address space") && !error.may_have_happened(), "{error}");
    assert_serves(cluster.name());
    assert_eq!(calm_map(cluster.name()).members, map.members);

    pids.iter().for_each(|&pid| limit_address_space(pid, None));
    client.create_table("middling", &schema, 1 << 19).unwrap();
}

#[test]
fn even_the_smallest_table_is_refused_if_the_nodes_have_no_addresses_for_their_logs() {
    let cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    for pid in cluster.pids() {
        limit_address_space(pid, Some(status_bytes(pid, "VmSize:") + (256 << 20)));
    }
    let error =
        connect(&cluster).create_table("t", &Schema::new().plain("value", Type::U64), 1).err().unwrap();
    assert!(error.to_string().contains("short of address space") && !error.may_have_happened(), "{error}");
}

#[test]
fn nodes_that_are_refused_memory_keep_their_records_until_they_get_it() {
    const RECORDS: u64 = 50_000;
    let cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    let (members, mut client) = (calm_map(cluster.name()).members, connect(&cluster));
    let table = client.create_table("t", &Schema::new().plain("value", Type::U64), RECORDS).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let mut first = Update::new();
    first.set(0, value, 7);
    assert_eq!(client.update(first).unwrap(), Outcome::Committed);

    cluster.pids().into_iter().for_each(|pid| limit(pid, Resource::Data, Some(1)));
    let mut large = Update::new();
    (1..RECORDS).for_each(|id| _ = large.set(id, value, id));
    std::thread::scope(|scope| {
        // Whether this one succeeds depends on how long the nodes wait.
        scope.spawn(|| _ = client.update(large));
        wait_until("some node has been refused memory", || {
            let mut logs = fs::read_dir(format!("{}/logs", cluster.name())).unwrap();
            logs.any(|log| fs::read_to_string(log.unwrap().path()).unwrap().contains("waits for memory"))
        });
        cluster.pids().into_iter().for_each(|pid| limit(pid, Resource::Data, None));
    });
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, value), 7);
    assert_serves(cluster.name());
    assert_eq!(calm_map(cluster.name()).members, members);
}

#[test]
fn only_a_temporary_cluster_starts_under_a_hard_limit_on_processor_time() {
    let sandbox = Sandbox::new();
    let limited = |arguments: &str| {
        let (farline, mut limited) = (sandbox.farline(arguments), Command::new("prlimit"));
        limited.arg("--cpu=3600").arg(farline.get_program()).args(farline.get_args());
        limited.current_dir(sandbox.path("")).env("TMPDIR", sandbox.path("").components().as_path());
        limited
    };
    fail(&mut limited("up --nodes 3 --cluster lab"), "ulimit -t");
    succeed(&mut limited("bench moves --records 1000 --workers 1 --seconds 1"));
}

#[test]
fn a_node_spends_no_memory_on_the_shards_between_its_own() {
    const TABLES: u64 = 8;
    const TABLE_BYTES: u64 = 16 << 20;
    let cluster = cluster_with(Plan { nodes: 8, memory_bytes: Some(1 << 30), ..Plan::default() });
    let (pid, mut client) = (cluster.pids()[0], connect(&cluster));
    let before = status_bytes(pid, "RssAnon:");
    for table in 0..TABLES {
        // This returns once the nodes have touched its memory.
        client
            .create_table(&format!("t{table}"), &Schema::new().plain("value", Type::U64), TABLE_BYTES / 64)
            .unwrap();
    }
    let (grown, share) = (status_bytes(pid, "RssAnon:").saturating_sub(before), TABLES * TABLE_BYTES * 3 / 8);
    assert!(grown < share * 3 / 2, "it has grown by {} MiB, for a share of {}", grown >> 20, share >> 20);
}
