//! Clusters on a kernel with 64 KiB pages, as many aarch64 servers have. `shim.c` imitates one.

#[path = "../common/mod.rs"]
mod common;

use std::fs;
use std::process::Command;

use common::{Sandbox, export, succeed, wait_until};
use farline::{Client, Schema, Table, Type};
use farline_admin::Admin;
use farline_admin::local::Plan;

/// A shard is then several pages long, and ends in the middle of one.
const RECORDS: u64 = 300_000;
const RECORD: [u8; 96] = [0xAB; 96];

fn farline(sandbox: &Sandbox, arguments: &str) -> Command {
    let mut command = sandbox.farline(&format!("{arguments} --cluster lab"));
    command.env("LD_PRELOAD", sandbox.path("shim.so"));
    command
}

fn loaded_cluster() -> (Sandbox, Client, Table) {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("shim.c"), include_str!("shim.c")).unwrap();
    succeed(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"])
            .current_dir(sandbox.path("")),
    );
    succeed(&mut farline(&sandbox, "up --nodes 4"));
    let mut client = Client::connect(sandbox.path("lab").to_str().unwrap()).unwrap();
    for node in client.status().unwrap().nodes {
        let mappings = fs::read_to_string(format!("/proc/{}/maps", node.pid)).unwrap();
        assert!(mappings.contains("shim.so"), "the nodes run under the shim");
    }
    let table = client.create_table("full", &Schema::new().plain("all", Type::Bytes(96)), RECORDS).unwrap();
    client.load(&table, 0, &RECORD.repeat(RECORDS as usize)).unwrap();
    (sandbox, client, table)
}

#[test]
fn giving_shards_back_leaves_their_neighbours_whole() {
    let (sandbox, mut client, table) = loaded_cluster();
    let mut newcomer = farline(&sandbox, "node --agent-threads 1 --machine new").spawn().unwrap();
    wait_until("the newcomer has its share", || {
        client.status().is_ok_and(|status| status.nodes.len() == 5 && !status.rebuilding)
    });
    // Each turn of a node gives back a step, and each of these takes a turn of every node.
    for _ in 0..100 {
        client.load(&table, 0, &RECORD).unwrap();
    }
    let wrong = export(&mut client, &table).chunks(RECORD.len()).filter(|record| *record != RECORD).count();
    let differences = client.verify(|_| {}).unwrap().differences.len();
    assert_eq!((wrong, differences), (0, 0), "records that are wrong, and shards whose replicas differ");
    newcomer.kill().and_then(|()| newcomer.wait()).unwrap();
}

/// They would be 512 MiB each, so a node would pay for the shards between its own as well.
#[test]
fn no_node_asks_for_huge_pages() {
    let (_sandbox, mut client, _) = loaded_cluster();
    for node in client.status().unwrap().nodes {
        let mappings = fs::read_to_string(format!("/proc/{}/smaps", node.pid)).unwrap();
        let huge = mappings.lines().filter(|line| line.starts_with("VmFlags:") && line.contains(" hg"));
        assert_eq!(huge.count(), 0, "mappings that ask for huge pages");
    }
}

/// Without the shim. A stand-in in a salvage writes single records there, and each would cost a huge page.
#[test]
fn a_node_asks_for_no_huge_pages_for_the_shards_that_it_has_given_back() {
    let mut cluster = common::cluster_with(Plan { nodes: 3, ..Plan::default() });
    let mut client = common::connect(&cluster);
    client.create_table("wide", &Schema::new().plain("all", Type::Bytes(96)), 1 << 21).unwrap();
    let founder = cluster.pids()[0];
    let huge_kib = || {
        let (mut size, mut sum) = (0, 0);
        for line in fs::read_to_string(format!("/proc/{founder}/smaps")).unwrap().lines() {
            if let Some(rest) = line.strip_prefix("Size:") {
                size = rest.trim_end_matches("kB").trim().parse::<u64>().unwrap();
            } else if line.starts_with("VmFlags:") && line.contains(" hg") {
                sum += size;
            }
        }
        sum
    };
    let mut most = huge_kib();
    cluster.add_node().unwrap();
    // It gives back about a quarter of its 256 MiB. A kernel may have no huge pages at all.
    wait_until("it asks for fewer", || {
        most = most.max(huge_kib());
        huge_kib() <= most.saturating_sub(32 << 10)
    });
}
