//! Restores from behind a firewall that rejects the command and three new nodes, which can read a checkpoint.
//!
//! In place of the firewall, the configuration store names addresses at which nothing listens.

use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use farline::Client;
use farline_config::{ClusterName, ConfigStore};
use farline_protocol::map::{Configuration, Member};
use rustix::process::Signal;

use crate::common::{Sandbox, calm_map, fail, map, signal, stop, succeed, wait_until};
use crate::etcd_server::EtcdServer;

/// A healthy cluster with a checkpoint and a later update, and the strangers.
struct Scene {
    name: String,
    sandbox: Sandbox,
    members: Vec<u32>,
    nodes: Vec<Child>,
}

impl Scene {
    fn in_directory() -> Scene {
        let sandbox = Sandbox::without_log();
        std::fs::create_dir(sandbox.path("lab")).unwrap();
        Scene::start(sandbox.path("lab").to_str().unwrap().to_owned(), sandbox)
    }

    fn in_etcd(etcd: &EtcdServer) -> Scene {
        Scene::start(etcd.cluster("lab").to_string(), Sandbox::without_log())
    }

    fn start(name: String, sandbox: Sandbox) -> Scene {
        let mut scene = Scene { name, sandbox, members: Vec::new(), nodes: Vec::new() };
        succeed(&mut scene.farline("secret"));
        scene.start_nodes("old");
        succeed(&mut scene.farline("table create t --records 1 x:u64"));
        scene.members = calm_map(&scene.name).members.iter().map(|member| member.pid).collect();
        succeed(&mut scene.farline("checkpoint"));
        succeed(&mut scene.farline("update t 0.x=42"));
        scene
    }

    fn farline(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", &self.name);
        command
    }

    fn start_nodes(&mut self, group: &str) {
        for number in 0..3 {
            let place = format!("--machine {group}-{number} --data {group}-{number}");
            let mut node = self.farline(&format!("node --nodes 3 --agent-threads 1 --memory 64MiB {place}"));
            self.nodes.push(node.stderr(Stdio::null()).spawn().unwrap());
        }
    }

    /// Each has the address and the machine's name of a member.
    fn start_twins(&mut self) {
        self.start_at_members_addresses("twin-");
    }

    /// The data directory of each is that of the member, with `prefix` before its name.
    fn start_at_members_addresses(&mut self, prefix: &str) {
        for Member { machine, address, .. } in &map(&self.name).members {
            let place = format!("--machine {machine} --data {prefix}{machine} --listen {address}");
            let mut node = self.farline(&format!("node --nodes 3 --agent-threads 1 --memory 64MiB {place}"));
            self.nodes.push(node.stderr(Stdio::null()).spawn().unwrap());
        }
    }

    /// Ends the members, and has the store say that they ran on another machine, or before this one was restarted.
    fn end_members_elsewhere(&mut self) {
        self.members.iter().copied().for_each(stop);
        self.end_nodes();
        let mut store = self.store();
        let (version, bytes) = store.read_proven().unwrap();
        let mut stored: serde_json::Value = serde_json::from_slice(&bytes.unwrap()).unwrap();
        let members = stored["configuration"]["opened"]["map"]["members"].as_array_mut().unwrap();
        members.iter_mut().for_each(|member| member["network"] = 7.into());
        store.swap_sealed(version, stored.to_string().as_bytes()).unwrap().unwrap();
    }

    /// The nodes believe what is written through this.
    fn store(&self) -> ConfigStore {
        let mut store = self.name.parse::<ClusterName>().unwrap().config_store();
        if let Ok(secret) = std::fs::read_to_string(self.sandbox.path(".config/farline/lab.secret")) {
            store.seal_with(&hex::FromHex::from_hex(secret.trim()).unwrap());
        }
        store
    }

    fn end_nodes(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    }

    fn raise_firewall(&mut self) {
        self.change_addresses();
        self.start_nodes("new");
    }

    fn change_addresses(&self) {
        let mut store = self.store();
        wait_until("the addresses are changed", || {
            let (version, bytes) = store.read_proven().unwrap();
            let changed = String::from_utf8(bytes.unwrap()).unwrap().replace("127.0.0.1:", "127.0.0.9:");
            store.swap_sealed(version, changed.as_bytes()).unwrap().is_some()
        });
    }

    fn restore(&self) -> Command {
        self.farline("restore --checkpoint LAST --from old-0 old-1 old-2")
    }

    /// A paused member can give no sign of life, and so stands for one that is cut off from the store as well.
    fn assert_that_only_their_end_lets_a_restore_go_ahead(&mut self) {
        self.members.iter().copied().for_each(stop);
        self.raise_firewall();
        let before = map(&self.name);
        fail(&mut self.restore(), "may still hold records");
        assert_eq!(map(&self.name), before);

        self.members.iter().for_each(|&pid| signal(pid, Signal::KILL));
        self.nodes[..3].iter_mut().for_each(|node| _ = node.wait());
        succeed(&mut self.restore());
        assert_eq!(succeed(&mut self.farline("get t 0")).trim(), "0: x=0");
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.end_nodes();
    }
}

#[test]
fn refusals_do_not_pass_for_the_end_of_a_cluster_in_a_directory() {
    Scene::in_directory().assert_that_only_their_end_lets_a_restore_go_ahead();
}

#[test]
fn refusals_do_not_pass_for_the_end_of_a_cluster_in_etcd() {
    Scene::in_etcd(&EtcdServer::start()).assert_that_only_their_end_lets_a_restore_go_ahead();
}

/// Behind a forwarded port, or a tunnel, the members have addresses of the command's machine, which knows nothing of
/// them. In place of such members, these have ended, and the store says that they ran elsewhere.
#[test]
fn nor_does_a_members_absence_from_a_machine_that_only_forwards_to_it() {
    let etcd = EtcdServer::start();
    let mut scene = Scene::in_etcd(&etcd);
    scene.end_members_elsewhere();
    scene.start_nodes("new");
    fail(&mut scene.restore(), "may still hold records");

    // Every machine has the loopback addresses, so a process at one of those is no successor either.
    for (number, member) in map(&scene.name).members.iter().enumerate() {
        let place = format!("--machine twin-{number} --data twin-{number} --listen {}", member.address);
        let mut node = scene.farline(&format!("node --nodes 3 --agent-threads 1 --memory 64MiB {place}"));
        scene.nodes.push(node.stderr(Stdio::null()).spawn().unwrap());
    }
    fail(&mut scene.restore(), "may still hold records");
    fail(scene.restore().arg("--force"), "--confirm-ended");
}

/// In place of a second machine with the same local addresses, the store names the twins' addresses.
#[test]
fn twins_do_not_pass_for_the_successors_of_members_that_are_seen_to_run() {
    let mut scene = Scene::in_directory();
    scene.members.iter().copied().for_each(stop);
    scene.change_addresses();
    scene.start_twins();
    let before = map(&scene.name);
    fail(&mut scene.restore(), "may still hold records");
    fail(scene.restore().arg("--force"), "--confirm-ended");
    assert_eq!(map(&scene.name), before);
}

/// A clone of a disk is alike in every byte, so the members' own directories stand for clones. That is also all that is
/// left after a power cut.
#[test]
fn nodes_on_clones_of_the_members_disks_do_not_show_their_end() {
    let etcd = EtcdServer::start();
    let mut scene = Scene::in_etcd(&etcd);
    scene.end_members_elsewhere();
    scene.start_at_members_addresses("");
    let before = map(&scene.name);
    fail(&mut scene.farline("restore --checkpoint LAST"), "--confirm-ended");
    fail(&mut scene.farline("restore --checkpoint LAST --force"), "--confirm-ended");
    assert_eq!(map(&scene.name), before);

    // The power fails a second time before anybody has restored.
    scene.end_nodes();
    scene.start_at_members_addresses("");
    succeed(&mut scene.farline("restore --checkpoint LAST --confirm-ended"));
    assert_eq!(succeed(&mut scene.farline("get t 0")).trim(), "0: x=0");
}

#[test]
fn twins_with_copies_of_the_members_data_directories_do_not() {
    let etcd = EtcdServer::start();
    let mut scene = Scene::in_etcd(&etcd);
    for name in ["old-0", "old-1", "old-2"] {
        let paths = [scene.sandbox.path(name), scene.sandbox.path(&format!("twin-{name}"))];
        succeed(Command::new("cp").args(["--archive", "--preserve=xattr"]).args(paths));
    }
    scene.end_members_elsewhere();
    scene.start_twins();
    let before = map(&scene.name);
    fail(&mut scene.farline("restore --checkpoint LAST"), "--confirm-ended");
    // Nor do the copies become the originals by being used.
    scene.end_nodes();
    scene.start_twins();
    fail(&mut scene.farline("restore --checkpoint LAST --force"), "--confirm-ended");
    assert_eq!(map(&scene.name), before);
}

/// Twins on a second machine look just like nodes that were started with new disks after a reboot.
#[test]
fn nodes_at_the_members_addresses_on_another_machine_or_boot_take_the_operators_word() {
    let etcd = EtcdServer::start();
    let mut scene = Scene::in_etcd(&etcd);
    scene.end_members_elsewhere();
    scene.start_twins();
    let before = map(&scene.name);
    fail(&mut scene.restore(), "--confirm-ended");
    fail(scene.restore().arg("--force"), "--confirm-ended");
    assert_eq!(map(&scene.name), before);

    succeed(scene.restore().arg("--confirm-ended"));
    assert_eq!(succeed(&mut scene.farline("get t 0")).trim(), "0: x=0");
    // That statement gives up no table of a cluster that serves.
    succeed(&mut scene.farline("update t 0.x=43"));
    fail(scene.restore().arg("--confirm-ended"), "\"t\"");
    assert_eq!(succeed(&mut scene.farline("get t 0")).trim(), "0: x=43");
}

#[test]
fn a_cluster_that_a_forced_restore_cannot_reach_is_spared_or_else_stops_serving() {
    let mut scene = Scene::in_directory();
    let mut client = Client::connect(&scene.name).unwrap();
    let table = client.open_table("t").unwrap();
    assert_eq!(client.read(&table, &[0]).unwrap().bytes(0)[0], 42);
    scene.raise_firewall();
    fail(scene.restore().arg("--force"), "--confirm-ended");
    assert!(client.read(&table, &[0]).is_ok());

    succeed(scene.restore().args(["--force", "--confirm-ended"]));
    client.set_timeout(Duration::from_secs(2));
    wait_until("the old cluster has stopped", || client.read(&table, &[0]).is_err());
    assert_eq!(succeed(&mut scene.farline("get t 0")).trim(), "0: x=0");
}

/// Starts a node that founds a cluster by itself, by way of `launcher`, and returns how it describes itself.
fn found_cluster(launcher: &[&str], place: &str) -> (Scene, Member) {
    let sandbox = Sandbox::without_log();
    std::fs::create_dir(sandbox.path("lab")).unwrap();
    let name = sandbox.path("lab").to_str().unwrap().to_owned();
    let mut scene = Scene { name, sandbox, members: Vec::new(), nodes: Vec::new() };
    succeed(&mut scene.farline("secret"));
    let node = scene.farline(&format!("node --nodes 1 --agent-threads 1 --memory 64MiB {place}"));
    let mut launch = Command::new("env");
    launch.args(launcher).arg(node.get_program()).args(node.get_args()).current_dir(scene.sandbox.path(""));
    for (name, value) in node.get_envs() {
        match value {
            Some(value) => launch.env(name, value),
            None => launch.env_remove(name),
        };
    }
    scene.nodes.push(launch.stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let mut store = scene.name.parse::<ClusterName>().unwrap().config_store();
    let mut member = None;
    wait_until("the node has opened a map", || {
        let stored = store.read().unwrap().map(|(_, bytes)| Configuration::from_stored(&bytes).unwrap());
        member = stored.and_then(|it| Some(it.map()?.members[0].clone()));
        member.is_some()
    });
    (scene, member.unwrap())
}

/// The second node listens on another port, as if the first one's address were forwarded to it.
#[test]
fn a_node_that_advertises_the_address_of_one_that_runs_beside_it_is_not_its_successor() {
    let (mut scene, first) = found_cluster(&[], "--listen 127.0.0.1:0");
    let forwarded = format!("--listen 127.0.0.1:0 --advertise {}", first.address);
    assert!(!found_cluster(&[], &forwarded).1.succeeds(&first));
    scene.end_nodes();
    assert!(found_cluster(&[], &forwarded).1.succeeds(&first));
}

/// Such a machine has the same boot id, network namespace and name, but none of the files that were made since.
#[test]
fn nor_is_one_on_another_machine_that_was_started_from_the_same_snapshot() {
    let script = "mount -t tmpfs none /dev/shm && exec \"$@\"";
    let elsewhere = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"];
    let can_mount = Command::new("env").args(elsewhere).arg("true").status().is_ok_and(|it| it.success());
    let is_hidden = |path: std::path::PathBuf| path.canonicalize().unwrap().starts_with("/dev/shm");
    if !can_mount || is_hidden(std::env::temp_dir()) || is_hidden(env!("CARGO_BIN_EXE_farline").into()) {
        return eprintln!("skipped, since it needs to hide /dev/shm in a mount namespace");
    }
    // No other test claims this address, even in another run.
    let address = Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id());
    let place = &format!("--listen 127.0.0.1:0 --advertise {address}:7400");
    let first = found_cluster(&[], place).1;
    assert!(!found_cluster(&elsewhere, place).1.succeeds(&first));
    assert!(found_cluster(&[], place).1.succeeds(&first));
}
