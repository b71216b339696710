//! A cluster whose records are due back does not pass for an empty one, until an operator says that it is.

use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;

use farline::{Client, Error, Schema, Type};
use farline_admin::{Resumer, Stage};
use farline_config::ClusterName;
use farline_protocol::map::{Configuration, Map, Opened};
use farline_protocol::model::ids::NodeId;

use crate::choosing::UNNAMED;
use crate::common::{Sandbox, fail, fail_midway, json, succeed, wait_until};
use crate::lab::Lab;
use crate::stopping::{await_service, spawn_nodes, start_nodes};

/// Nodes that were started by hand serve one record.
pub fn serving() -> (Lab, Vec<Child>) {
    let lab = Lab { sandbox: Sandbox::without_log() };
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
    assert!(matches!(farline_group::Group::open(&mut client, table, "", None), Err(Error::TimedOut(_))));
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
pub fn cut_power_and_restart(lab: &Lab, nodes: &mut Vec<Child>) -> String {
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
    succeed(&mut lab.farline("restore --checkpoint LAST"));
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

#[test]
fn a_stop_saves_a_users_table_that_is_named_like_a_restores() {
    let (lab, _nodes) = serving();
    succeed(&mut lab.farline("table rename graph unfinished-restore-0000000000000001-0"));
    assert!(json(&mut lab.farline("stop"))["checkpoint"]["name"].is_string());
}

pub fn amend_the_store(lab: &Lab, change: impl Fn(&mut Configuration)) {
    let mut store = lab.name().parse::<ClusterName>().unwrap().config_store();
    wait_until("it is written", || {
        let (version, bytes) = store.read_proven().unwrap();
        let mut stored = Configuration::from_stored(&bytes.unwrap()).unwrap();
        change(&mut stored);
        store.swap_sealed(version, &stored.to_stored()).unwrap().is_some()
    });
}

/// A cluster is stopped, runs the `commands`, and is stopped again. It then starts with the store as the first stop left it.
fn with_a_stop_forgotten(commands: &[&str]) -> (Lab, Vec<Child>) {
    let (lab, mut nodes) = serving();
    let early = json(&mut lab.farline("checkpoint"))["name"].take();
    succeed(&mut lab.farline("stop"));
    let (_, snapshot) = lab.name().parse::<ClusterName>().unwrap().config_store().read_proven().unwrap();
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    for command in commands.iter().chain(&["stop"]) {
        succeed(&mut lab.farline(&command.replace("EARLY", early.as_str().unwrap())));
    }
    amend_the_store(&lab, |stored| *stored = Configuration::from_stored(snapshot.as_ref().unwrap()).unwrap());
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    (lab, nodes)
}

/// It has no line of its own, since the disks do not prove that the checkpoint is this cluster's.
#[track_caller]
fn run_the_offered_restore(lab: &Lab, status: &str) {
    let command = status.split('`').find(|it| it.starts_with("farline restore")).expect(status);
    succeed(&mut lab.sandbox.farline(command.trim_start_matches("farline ")));
}

const UPDATE: &str = "update graph 7.label=43";

#[test]
fn an_earlier_stop_is_not_resumed_though_the_store_has_forgotten_the_last() {
    for commands in [
        ["restore --checkpoint EARLY", UPDATE],
        ["restore --empty", "table create other --records 9 label:u64"],
    ] {
        let (lab, _nodes) = with_a_stop_forgotten(&commands);
        wait_until("it leaves the choice to the operator", || {
            let stage = farline_admin::stage(&lab.name().parse().unwrap(), lab.map().members[0].address);
            assert!(!matches!(stage, Ok(Stage::Due { .. })), "after {commands:?}");
            matches!(stage, Ok(Stage::Serving { is_empty: true, .. }))
        });
    }
}

#[test]
fn nor_are_tables_that_were_dropped_before_a_stop_which_the_store_has_forgotten() {
    let (lab, _nodes) = with_a_stop_forgotten(&["restore --checkpoint LAST", "table drop graph"]);
    let name = json(&mut lab.farline("status"))["awaited"]["checkpoint"].take();
    let turn = Resumer::default().take_turn(&lab.name().parse().unwrap(), name.as_str().unwrap(), |_| {});
    assert!(turn.unwrap_err().to_string().contains("a cluster has run since"));
}

#[test]
fn a_plain_restore_is_refused_and_the_last_stop_is_offered_if_the_store_has_forgotten_it() {
    let removing = ["restore --checkpoint LAST", "checkpoint --keep 1", UPDATE];
    for commands in
        [&["restore --checkpoint LAST", UPDATE][..], &["restore --checkpoint EARLY", UPDATE], &removing]
    {
        let (lab, _nodes) = with_a_stop_forgotten(commands);
        fail(&mut lab.farline("restore"), UNNAMED);
        let status = succeed(&mut lab.farline("status"));
        run_the_offered_restore(&lab, &status);
        assert!(succeed(&mut lab.farline("get graph 7")).contains("label=43"));
    }
}

#[test]
fn nor_does_it_bring_back_tables_that_were_dropped_before_that_stop() {
    for restore in ["restore --checkpoint LAST", "restore --checkpoint EARLY"] {
        let (lab, _nodes) = with_a_stop_forgotten(&[restore, "table drop graph"]);
        fail(&mut lab.farline("restore"), UNNAMED);
    }
}

#[test]
fn nor_does_it_take_the_stop_that_the_store_knows_while_the_last_is_away() {
    for restore in ["restore --checkpoint LAST", "restore --checkpoint EARLY"] {
        let (lab, _nodes) = with_a_stop_forgotten(&[restore, UPDATE]);
        let last = json(&mut lab.farline("checkpoint list"))["checkpoints"][0]["name"].take();
        let last = last.as_str().unwrap();
        for node in 0..3 {
            let [home, away] = [format!("data-{node}/checkpoint-{last}"), format!("away-{node}")];
            std::fs::rename(lab.sandbox.path(&home), lab.sandbox.path(&away)).unwrap();
        }
        fail(&mut lab.farline("restore"), UNNAMED);
    }
}

#[test]
fn a_restore_is_offered_though_the_store_has_gone_back_to_a_stop_with_no_tables() {
    let (lab, mut nodes) = serving();
    succeed(&mut lab.farline("table drop graph"));
    succeed(&mut lab.farline("stop"));
    let (_, snapshot) = lab.name().parse::<ClusterName>().unwrap().config_store().read_proven().unwrap();
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    for command in ["table create graph --records 9 label:u64", UPDATE, "stop"] {
        succeed(&mut lab.farline(command));
    }
    amend_the_store(&lab, |stored| *stored = Configuration::from_stored(snapshot.as_ref().unwrap()).unwrap());
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    let status = succeed(&mut lab.farline("status"));
    run_the_offered_restore(&lab, &status);
    assert!(succeed(&mut lab.farline("get graph 7")).contains("label=43"));
}

/// The store says that other nodes claim the name. Their ports are so far from the members', and their processes run.
fn with_rivals(ports_apart: u16) -> (Lab, Vec<Child>) {
    let (lab, nodes) = serving();
    let mut rivals = lab.map();
    for (member, id) in rivals.members.iter_mut().zip(1..) {
        member.id = NodeId(id);
        member.address.set_port(member.address.port() + ports_apart);
    }
    let displaced = Arc::new(Opened::first(Arc::new(rivals)));
    amend_the_store(&lab, |stored| stored.displaced = vec![Arc::clone(&displaced)]);
    (lab, nodes)
}

#[test]
fn a_stop_ends_no_node_while_another_set_of_nodes_claims_the_name() {
    let (lab, _nodes) = with_rivals(1);
    fail_midway(&mut lab.farline("stop"), "farline repair --keep");
    succeed(&mut lab.farline(UPDATE));
}

#[test]
fn nor_does_it_if_only_the_losers_of_an_earlier_dispute_have_ended() {
    let (lab, _nodes) = with_rivals(0);
    let mut rivals = Map { cluster: 7, ..lab.map() };
    rivals.members.iter_mut().for_each(|member| member.address.set_port(member.address.port() + 1));
    let displaced = Arc::new(Opened::first(Arc::new(rivals)));
    amend_the_store(&lab, |stored| stored.displaced.push(Arc::clone(&displaced)));
    fail_midway(&mut lab.farline("stop"), "farline repair --keep");
    succeed(&mut lab.farline(UPDATE));
}

#[test]
fn but_it_does_once_members_have_taken_their_places() {
    let (lab, _nodes) = with_rivals(0);
    succeed(&mut lab.farline("stop"));
}

/// Six founders would make twice as many shards, and each table takes a slot in every one.
#[test]
fn the_nodes_of_a_cluster_that_has_grown_have_room_for_the_checkpoint_of_their_stop() {
    restore_a_grown_cluster(0);
}

#[test]
fn so_they_have_if_one_of_them_was_down_then() {
    restore_a_grown_cluster(1);
}

fn restore_a_grown_cluster(crashed: usize) {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("secret"));
    let start = |node: usize, founders: usize| {
        let options = format!("--nodes {founders} --machine m{node} --data data-{node} --memory 10MiB");
        let mut command = lab.farline(&format!("node --agent-threads 1 --history 1MiB {options}"));
        command.stderr(Stdio::null()).spawn().unwrap()
    };
    let mut nodes = await_service(&lab.sandbox, "lab", (0..3).map(|node| start(node, 3)).collect());
    nodes.extend((3..6).map(|node| start(node, 3)));
    wait_until("the shards are spread over all", || {
        let map = lab.map();
        map.active().count() == 6
            && !map.is_rebuilding()
            && map.indexes().all(|it| map.shards_of(it).count() < 36)
    });
    let (mut client, schema) = (lab.client(), Schema::new().plain("all", Type::Bytes(4096)));
    let tables =
        (0..).take_while(|index| client.create_table(&format!("t{index}"), &schema, 10).is_ok()).count();
    assert!(tables >= 50, "only {tables} tables could be made");
    (tables - 3..tables).for_each(|index| _ = succeed(&mut lab.farline(&format!("table drop t{index}"))));
    nodes[..crashed].iter_mut().for_each(|node| node.kill().unwrap());
    wait_until("the rest go on", || lab.map().active().count() == 6 - crashed);
    succeed(&mut lab.farline("stop"));
    let _nodes = await_service(&lab.sandbox, "lab", (0..6).map(|node| start(node, 6)).collect());
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    assert_eq!(lab.client().tables().unwrap().len(), tables - 3);
}

#[test]
fn status_advises_no_empty_start_if_a_checkpoint_has_reached_the_disks_since_the_nodes_started() {
    let (lab, mut nodes) = serving();
    let name = json(&mut lab.farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    let places = |node| [format!("data-{node}/checkpoint-{name}"), format!("away-{node}")];
    let folders = (0..3).map(|node| places(node).map(|it| lab.sandbox.path(&it)));
    let folders = Vec::from_iter(folders.filter(|[home, _]| home.exists()));
    folders.iter().for_each(|[home, away]| std::fs::rename(home, away).unwrap());
    let advice = cut_power_and_restart(&lab, &mut nodes);
    assert!(advice.contains("if no disk with one is away"), "{advice}");
    folders.iter().for_each(|[home, away]| std::fs::rename(away, home).unwrap());
    let advice = String::from_utf8(lab.farline("status").output().unwrap().stdout).unwrap();
    assert!(advice.contains("this brings back the checkpoint") && !advice.contains("--empty"), "{advice}");
}
