//! What a restore refuses, what it makes up for, and how it bootstraps a cluster anew.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

use farline::{Client, Options};
use farline_admin::{Admin, Progress, Restore};
use farline_protocol::model::ids::ShardId;
use rustix::process::Signal;

use crate::common::{calm_map, fail, json, signal, stop, succeed, wait_until};
use crate::lab::Lab;

/// `share` says how far into the file.
fn flip_a_bit(path: &Path, share: f64) {
    let mut bytes = fs::read(path).unwrap();
    let index = (bytes.len() as f64 * share) as usize;
    bytes[index] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[test]
fn damage_is_made_up_for_by_other_copies_and_refused_when_there_is_none() {
    let lab = Lab::new(3);
    let (name, before) = (lab.client().checkpoint(|_| {}).unwrap().name, lab.contents());
    let file = |node, file_name| lab.file(node, &name, file_name);
    lab.cut_power();
    // No disk is whole, but every shard is whole somewhere. With no traffic the files are alike.
    flip_a_bit(&file(0, "manifest"), 0.5);
    let records = fs::read(file(1, "records")).unwrap();
    fs::write(file(1, "records"), &records[..records.len() / 2]).unwrap();
    flip_a_bit(&file(2, "records"), 0.1);
    lab.up(3);
    let damage = json(&mut lab.farline("restore --checkpoint LAST"))["damage"].to_string();
    assert!(
        damage.contains("manifest is damaged") && damage.contains("records is damaged in shard"),
        "{damage}"
    );
    assert!(lab.contents() == before);

    flip_a_bit(&file(2, "records"), 0.9);
    lab.change_tables();
    let live = lab.contents();
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "has no good copy of shards");
    assert!(lab.contents() == live, "a refusal costs no table");
}

#[test]
fn an_interrupted_restore_shows_no_table_and_can_be_run_again() {
    let lab = Lab::new(3);
    succeed(&mut lab.farline("checkpoint"));
    let before = lab.contents();
    lab.cut_power();
    lab.up(4);
    let interrupted = std::panic::catch_unwind(|| {
        let mut has_begun = false;
        farline_admin::restore(
            &lab.name(),
            &Restore { checkpoint: lab.last(), ..Restore::default() },
            |progress| {
                if progress.stage == "loading" && std::mem::replace(&mut has_begun, true) {
                    std::panic::resume_unwind(Box::new("interrupted"));
                }
            },
        )
    });
    assert!(interrupted.is_err());
    for name in ["narrow", "wide"] {
        assert!(lab.client().tables().unwrap().iter().all(|table| table.name() != name));
        crate::awaiting::assert_due(lab.client(), name);
    }
    fail(&mut lab.farline("checkpoint"), "unfinished restore");
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    assert!(lab.contents() == before);
}

#[test]
fn a_cluster_that_serves_or_could_recover_is_not_given_up_unforced() {
    let lab = Lab::new(3);
    fail(&mut lab.farline("restore --checkpoint LAST --force"), "no node has checkpoint");
    succeed(&mut lab.farline("checkpoint"));
    lab.change_tables();
    let live = lab.contents();
    fail(&mut lab.farline("restore --checkpoint LAST"), "is serving");

    let pids = lab.sandbox.processes();
    pids.iter().copied().for_each(stop);
    fail(&mut lab.farline("restore --checkpoint LAST"), "could still recover");
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert!(lab.contents() == live);
}

/// As on real machines, where nothing clears the configuration store.
pub fn restart(lab: &Lab, node: usize, arguments: &str) -> Child {
    let mut command = lab.farline(&format!("node --agent-threads 1 --machine again-{node} {arguments}"));
    command
        .arg("--data")
        .arg(lab.sandbox.path(&format!("disk-{node}")))
        .stderr(Stdio::null())
        .spawn()
        .unwrap()
}

#[test]
fn after_a_power_cut_the_nodes_wait_until_a_restore_bootstraps_the_cluster_anew() {
    let lab = Lab::unlogged(5);
    lab.full_checkpoint();
    let (before, old_map, mut old_client) = (lab.contents(), lab.map(), lab.client());
    lab.cut_power();
    // One machine keeps its disk, and two disks are copied from machines that are gone.
    for (node, place) in [(0, "disk-0"), (1, "copy-1"), (2, "copy-2")] {
        fs::rename(lab.disk(node), lab.sandbox.path(place)).unwrap();
    }
    fs::remove_dir_all(lab.sandbox.path("lab/data")).unwrap();
    let listen = |node: usize| format!("--nodes 5 --listen {}", old_map.members[node].address);
    let nodes = [0, 1, 2].map(|node| restart(&lab, node, &listen(node)));
    wait_until("the nodes say what is lost", || {
        let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
        Client::connect_with(&lab.name(), options)
            .unwrap_err()
            .to_string()
            .contains("no complete replica of shards")
    });

    fail(&mut lab.farline("restore --checkpoint LAST --nodes 3"), "has no good copy of shards");
    fail(
        &mut lab.farline("restore --checkpoint LAST --from copy-1 copy-9"),
        "no node's machine has a directory",
    );
    assert_eq!(lab.map().cluster, old_map.cluster);
    succeed(&mut lab.farline("restore --checkpoint LAST --nodes 3 --from copy-1 copy-2"));
    assert!(lab.map().epoch > old_map.epoch);
    assert!(lab.contents() == before);
    old_client.set_timeout(Duration::from_secs(1));
    let table = lab.client().open_table("wide").unwrap();
    assert!(old_client.read(&table, &[1]).is_err(), "a client of the old cluster must not carry on");

    lab.cut_power();
    nodes.into_iter().for_each(|mut node| _ = node.wait());
}

#[test]
fn a_restore_finds_the_checkpoint_on_nodes_that_the_first_map_did_not_wait_for() {
    restore_from_a_late_node(true);
}

#[test]
fn and_on_nodes_that_start_while_it_is_looking_after_a_power_cut() {
    restore_from_a_late_node(false);
}

fn restore_from_a_late_node(is_stopped: bool) {
    let lab = Lab::new(3);
    let (mut name, old_map) = (lab.full_checkpoint(), lab.map());
    if is_stopped {
        name = json(&mut lab.farline("stop"))["checkpoint"]["name"].as_str().unwrap().to_owned();
    }
    lab.cut_power();
    let holder = (0..3).find(|&node| lab.file(node, &name, "confirmed").exists()).unwrap();
    fs::rename(lab.disk(holder), lab.sandbox.path("disk-3")).unwrap();
    let listen = |node: usize| format!("--nodes 3 --listen {}", old_map.members[node].address);
    let founders = || Vec::from([0, 1, 2].map(|node| restart(&lab, node, &listen(node))));
    let mut nodes = if is_stopped { Vec::new() } else { founders() };
    let start_late = |progress: Progress| {
        if progress.stage == (if is_stopped { "bootstrapping" } else { "listing" }) && nodes.len() < 4 {
            nodes.extend(is_stopped.then(founders).into_iter().flatten());
            wait_until("the first map is drawn", || lab.has_map());
            let mut node = lab.farline("node --agent-threads 1 --machine late --nodes 3 --data disk-3");
            nodes.push(node.stderr(fs::File::create(lab.sandbox.path("log")).unwrap()).spawn().unwrap());
            wait_until("it knows whom to apply to", || {
                fs::read_to_string(lab.sandbox.path("log")).unwrap().contains("a map has opened")
            });
        }
    };
    let restored = farline_admin::restore(
        &lab.name(),
        &Restore { checkpoint: lab.last(), ..Restore::default() },
        start_late,
    );
    lab.cut_power();
    nodes.into_iter().for_each(|mut node| _ = node.wait());
    assert_eq!(restored.unwrap().checkpoint, name);
}

#[test]
fn a_forced_restore_takes_in_the_survivors_of_a_cluster_that_waits() {
    let lab = Lab::new(6);
    lab.full_checkpoint();
    let before = lab.contents();
    lab.change_tables();
    let map = calm_map(&lab.name());
    let holders = map.placement(ShardId(0)).serving().iter();
    let pids: Vec<_> = holders.map(|member| map.members[member.index()].pid).collect();
    pids.iter().copied().for_each(stop);
    succeed(&mut lab.farline("restore --checkpoint LAST --force --confirm-ended --nodes 3"));
    assert!(lab.contents() == before);

    // They hold the later state, and must come back empty.
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    wait_until("all have joined", || lab.map().members.len() == 6 && !lab.map().is_rebuilding());
    assert!(lab.contents() == before);
}

/// Every node of a local cluster looks on every disk, and each disk describes all the tables.
#[test]
fn the_largest_schemas_are_restored_from_many_disks() {
    let lab = Lab::new(9);
    let fields = (0..4096).map(|index| format!("f{index:063}"));
    let schema = fields.fold(farline::Schema::new(), |schema, name| schema.plain(&name, farline::Type::U8));
    let mut client = lab.client();
    (0..15).for_each(|index| _ = client.create_table(&format!("t{index}"), &schema, 10).unwrap());
    succeed(&mut lab.farline("checkpoint"));
    succeed(&mut lab.farline("restore --checkpoint LAST --force"));
    assert_eq!(lab.client().tables().unwrap().len(), 17);
}

/// Their tables together would not fit in one response.
#[test]
fn many_checkpoints_with_the_largest_schemas_keep_none_from_being_restored_or_taken() {
    let lab = Lab::new(3);
    let fields = (0..4096).map(|index| format!("f{index:063}"));
    let schema = fields.fold(farline::Schema::new(), |schema, name| schema.plain(&name, farline::Type::U8));
    let mut client = lab.client();
    (0..15).for_each(|index| _ = client.create_table(&format!("t{index}"), &schema, 10).unwrap());
    let aside = |name: &String| lab.sandbox.path(name);
    let take_and_put_aside = |_| {
        let name = lab.full_checkpoint();
        fs::rename(lab.file(0, &name, ""), aside(&name)).unwrap();
        name
    };
    let names = Vec::from_iter((0..9).map(take_and_put_aside));
    names.iter().for_each(|name| fs::rename(aside(name), lab.file(0, name, "")).unwrap());
    assert!(
        succeed(&mut lab.farline("restore --checkpoint LAST --force"))
            .contains(&format!("restored checkpoint {}", names[8]))
    );
    assert_eq!(lab.client().tables().unwrap().len(), 17);
    succeed(&mut lab.farline("checkpoint"));
}

/// The cluster that such a restore leaves has no tables. A job that made its own would compute from zeros.
#[test]
fn a_restore_that_stops_once_it_has_cleared_the_map_lets_no_table_be_created() {
    for gives_up in [false, true] {
        let lab = Lab::new(3);
        lab.full_checkpoint();
        let (before, old_map) = (lab.contents(), lab.map());
        lab.cut_power();
        (0..3)
            .for_each(|node| fs::rename(lab.disk(node), lab.sandbox.path(&format!("copy-{node}"))).unwrap());
        let listen = |node: usize| format!("--nodes 3 --listen {}", old_map.members[node].address);
        let nodes = [0, 1, 2].map(|node| restart(&lab, node, &listen(node)));
        fail(&mut lab.farline("restore --checkpoint LAST"), "no node has checkpoint");
        assert_eq!(lab.map().cluster, old_map.cluster);
        let from = Vec::from_iter((0..3).map(|node| lab.sandbox.path(&format!("copy-{node}"))));
        let restore = Restore { checkpoint: lab.last(), from, ..Restore::default() };
        crate::lab::interrupt("bootstrapping", |observe| {
            farline_admin::restore(&lab.name(), &restore, observe)
        });

        let create = || lab.farline("table create fresh --records 10 v:u64");
        fail(&mut create(), "during a restore");
        fail(&mut lab.farline("checkpoint"), "restore");
        if gives_up {
            let mut client = lab.client();
            client.tables().unwrap().iter().for_each(|table| client.drop_table(table).unwrap());
        } else {
            succeed(&mut lab.farline("restore --checkpoint LAST --from copy-0 copy-1 copy-2"));
            assert!(lab.contents() == before);
        }
        succeed(&mut create());
        lab.cut_power();
        nodes.into_iter().for_each(|mut node| _ = node.wait());
    }
}

#[test]
fn a_restore_outlasts_a_pause_of_the_nodes_that_load() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let (before, pids, mut has_paused) = (lab.contents(), lab.sandbox.processes(), false);
    let forced = Restore { checkpoint: lab.last(), force: true, ..Restore::default() };
    let restored = farline_admin::restore(&lab.name(), &forced, |progress| {
        if progress.stage == "loading" && progress.done_bytes > 0 && !std::mem::replace(&mut has_paused, true)
        {
            pids.iter().copied().for_each(stop);
            std::thread::sleep(Duration::from_secs(3));
            pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
        }
    });
    restored.unwrap();
    assert!(has_paused && lab.contents() == before);
}

#[test]
fn a_named_checkpoint_is_restored_without_a_data_directory_that_cannot_be_listed() {
    let lab = Lab::new(3);
    let (checkpoint, before) = (lab.full_checkpoint(), lab.contents());
    lab.change_tables();
    // Permissions would not stop root, but no message can carry this path.
    let elsewhere = lab.sandbox.path("moved").with_extension(OsStr::from_bytes(b"\xff"));
    fs::rename(lab.disk(1), &elsewhere).unwrap();
    std::os::unix::fs::symlink(elsewhere, lab.disk(1)).unwrap();
    let forced = Restore { checkpoint: Some(checkpoint), force: true, ..Restore::default() };
    let restored = farline_admin::restore(&lab.name(), &forced, |_| {}).unwrap();
    assert!(restored.damage.iter().any(|line| line.contains("listing failed")), "{restored:?}");
    assert!(lab.contents() == before);
}

#[test]
fn a_smaller_node_keeps_room_for_the_checkpoint_through_a_change_of_map() {
    let lab = Lab { sandbox: crate::common::Sandbox::without_log() };
    succeed(&mut lab.farline("up --nodes 5 --memory 100MiB --history 1MiB"));
    let add = |machine: &str, memory: &str, count| {
        let mut node = lab.farline(&format!("node --agent-threads 1 --machine {machine} --memory {memory}"));
        let node = node.args(["--history", "1MiB", "--data", machine]).stderr(Stdio::null()).spawn().unwrap();
        wait_until("it has joined", || lab.map().members.len() == count);
        calm_map(&lab.name());
        node
    };
    let small = add("small", "20MiB", 6);
    for command in [
        "table create graph --records 1000000 v:u64",
        "checkpoint",
        "table create result --records 1000 v:u64",
        "table drop graph",
    ] {
        succeed(&mut lab.farline(command));
    }
    let large = add("large", "100MiB", 7);
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST --force"))["tables"][0], "graph");
    crate::giving_up::end(&lab, vec![small, large]);
}
