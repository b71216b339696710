//! A table takes no more memory than is counted for it, and is refused if some node has no addresses for it.

mod common;

use std::fs;

use common::{assert_serves, calm_map, cluster_with, connect};
use farline::{Schema, Type};
use farline_admin::local::Plan;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

fn status_bytes(pid: u32, name: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
    kibibytes.unwrap().trim().parse::<u64>().unwrap() << 10
}

fn limit_address_space(pid: u32, current: Option<u64>) {
    let maximum = getrlimit(Resource::As).maximum;
    prlimit(Pid::from_raw(pid as i32), Resource::As, Rlimit { current: current.or(maximum), maximum })
        .unwrap();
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
