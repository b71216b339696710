//! A cluster whose records are due back does not pass for an empty one, until an operator says that it is.

use std::process::Child;
use std::time::Duration;

use farline::{Client, Error};

use crate::common::{Sandbox, fail, json, succeed, wait_until};
use crate::lab::Lab;
use crate::stopping::{await_service, spawn_nodes, start_nodes};

/// Nodes that were started by hand serve one record.
fn serving() -> (Lab, Vec<Child>) {
    let lab = Lab { sandbox: Sandbox::new() };
    succeed(&mut lab.farline("secret"));
    // No other test takes these addresses while the power is off.
    let hosts = farline_lab::Hosts::loopback(3).hosts;
    let options = |node: usize| format!("--data data-{node} --listen {}:7400", hosts[node]);
    let nodes = await_service(&lab.sandbox, "lab", spawn_nodes(&lab.sandbox, "lab", options));
    succeed(&mut lab.farline("table create graph --records 9 label:u64"));
    succeed(&mut lab.farline("update graph 7.label=42"));
    (lab, nodes)
}

#[track_caller]
pub fn assert_due(mut client: Client, table: &str) {
    client.set_timeout(Duration::from_secs(1));
    let opened = client.open_table(table);
    assert!(matches!(opened, Err(Error::TimedOut(_))), "{opened:?}");
}

#[test]
fn a_stopped_clusters_tables_are_awaited_however_often_it_is_stopped_again() {
    let (lab, mut nodes) = serving();
    let name = json(&mut lab.farline("stop"))["checkpoint"]["name"].clone();
    for is_last in [false, true] {
        nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
        assert_due(lab.client(), "graph");
        assert_eq!(json(&mut lab.farline("status"))["awaited"]["checkpoint"], name);
        fail(&mut lab.farline("table create other --records 9 label:u64"), "during a restore");
        assert_due(lab.client(), "graph");
        succeed(&mut lab.farline(if is_last { "restore" } else { "stop" }));
    }
    assert!(succeed(&mut lab.farline("get graph 7")).contains("label=42"));
    assert!(json(&mut lab.farline("status"))["awaited"].is_null());
    fail(&mut lab.farline("get other 7"), "there is no table");
    fail(&mut lab.farline("restore --empty --force"), "has table \"graph\"");
}

#[test]
fn after_a_power_cut_the_list_finds_nodes_at_new_addresses() {
    let (lab, mut nodes) = serving();
    let name = json(&mut lab.farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    lab.cut_power();
    nodes.extend(spawn_nodes(&lab.sandbox, "lab", |node| format!("--data data-{node}")));
    wait_until("it is listed", || {
        String::from_utf8_lossy(&lab.farline("checkpoint list").output().unwrap().stdout).contains(&name)
    });
}

/// Returns what `status` then says.
fn cut_power_and_restart(lab: &Lab, nodes: &mut Vec<Child>) -> String {
    let members = lab.map().members;
    lab.cut_power();
    let options = |node: usize| format!("--data data-{node} --listen {}", members[node].address);
    nodes.extend(spawn_nodes(&lab.sandbox, "lab", options));
    let status = || String::from_utf8(lab.farline("status").output().unwrap().stdout).unwrap();
    wait_until("all are back", || status().contains("3 of the 3 nodes have been restarted"));
    status()
}

#[test]
fn a_restore_that_is_refused_after_a_power_cut_founds_no_cluster() {
    let (lab, mut nodes) = serving();
    let name = json(&mut lab.farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    cut_power_and_restart(&lab, &mut nodes);
    let map = lab.map();
    fail(&mut lab.farline(&format!("restore --checkpoint {name}1")), "no node has checkpoint");
    assert_eq!(lab.map(), map);
    succeed(&mut lab.farline("restore"));
    assert!(succeed(&mut lab.farline("get graph 7")).contains("label=42"));
}

#[test]
fn the_command_that_is_printed_after_a_power_cut_without_a_checkpoint_works() {
    let (lab, mut nodes) = serving();
    let status = cut_power_and_restart(&lab, &mut nodes);
    succeed(&mut lab.sandbox.farline(status.lines().find_map(|it| it.strip_prefix("  farline ")).unwrap()));
    fail(&mut lab.farline("get graph 7"), "there is no table");
    succeed(&mut lab.farline("table create graph --records 9 label:u64"));
}
