//! A real etcd is brought back from its snapshot or emptied, and so is a cluster's directory. A machine is copied.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use farline_protocol::map::{Configuration, Predecessor};
use farline_protocol::model::ids::Epoch;
use farline_transport::Disorder;
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Sandbox, cluster, connect, fail, json, map, signal, stop, succeed, wait_until};
use crate::etcd_server::{EtcdServer, free_endpoint};
use crate::rig::{Numbers, finish_load, kill, pids, start_load, wait_until_trails, wait_until_whole};

/// Nodes in an etcd of their own, with one record that holds 7.
struct Lab {
    etcd: EtcdServer,
    name: String,
    sandbox: Sandbox,
    nodes: Vec<Child>,
}

impl Lab {
    fn start(count: usize) -> Lab {
        let etcd = EtcdServer::start();
        let mut lab =
            Lab { name: etcd.cluster("lab").to_string(), etcd, sandbox: Sandbox::new(), nodes: Vec::new() };
        succeed(&mut lab.farline("secret"));
        lab.add_nodes(count);
        succeed(&mut lab.farline("table create t --records 1 x:u64"));
        succeed(&mut lab.farline("update t 0.x=7"));
        lab
    }

    /// They would found a cluster by themselves.
    fn add_nodes(&mut self, count: usize) {
        for _ in 0..count {
            let (machine, metrics) = (self.nodes.len(), free_endpoint());
            let arguments =
                format!("node --agent-threads 1 --nodes {count} --machine m{machine} --metrics {metrics}");
            self.nodes.push(self.farline(&arguments).stderr(Stdio::null()).spawn().unwrap());
        }
    }

    fn farline(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.command();
        command.args(arguments.split_whitespace()).env("FARLINE_CLUSTER", &self.name);
        command
    }

    fn restart(&mut self, node: usize, machine: &str, address: SocketAddr) {
        self.nodes[node].kill().and_then(|()| self.nodes[node].wait()).unwrap();
        let mut command =
            self.farline(&format!("node --agent-threads 1 --machine {machine} --listen {address}"));
        self.nodes[node] = command.stderr(Stdio::null()).spawn().unwrap();
    }

    /// Only such a node leaves notes. This waits for that of the last map.
    fn give_a_fixed_port(&mut self, node: usize) -> SocketAddr {
        let member =
            |lab: &Lab| map(&lab.name).members.iter().find(|it| it.pid == lab.nodes[node].id()).cloned();
        let former = member(self).unwrap();
        self.restart(node, &former.machine, former.address);
        wait_until("it has joined", || member(self).is_some());
        wait_until_whole(&self.name, self.nodes.len());
        wait_until("it has left word", || {
            read_note(&self.beside_secret("map", former.address))
                .is_some_and(|it| it.1.map.1 == map(&self.name).epoch)
        });
        former.address
    }

    fn beside_secret(&self, kind: &str, address: SocketAddr) -> PathBuf {
        self.sandbox.path(&format!(".config/farline/lab.secret.{kind}-at-{address}"))
    }

    /// Returns a snapshot of etcd, which two changes of map have outdated.
    fn outdated_snapshot(&self) -> Vec<u8> {
        let (snapshot, pid) = (self.etcd.snapshot(), self.nodes[0].id());
        stop(pid);
        wait_until_trails(&self.name, pid);
        signal(pid, Signal::CONT);
        wait_until_whole(&self.name, self.nodes.len());
        snapshot
    }

    /// Waits until `status` names this remedy, and so does each member that answers.
    fn await_trouble(&self, remedy: &str) {
        wait_until("all say what is wrong", || {
            let output = self.farline("status --json").output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let mut metrics =
                status["nodes"].as_array().into_iter().flatten().flat_map(|it| it["metrics"].as_str());
            status["store_trouble"].as_str().is_some_and(|it| it.contains(remedy))
                && metrics.all(|address| health(address).contains(remedy))
        });
    }

    fn assert_has_the_record(&self) {
        assert!(succeed(&mut self.farline("get t 0")).contains("x=7"));
        wait_until("nothing is wrong", || json(&mut self.farline("status"))["store_trouble"].is_null());
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    }
}

/// Its first lines, and the word in the last.
fn read_note(path: &Path) -> Option<(String, Predecessor)> {
    let text = fs::read_to_string(path).ok()?;
    let (first, last) = text.trim_end().rsplit_once('\n')?;
    Some((first.into(), serde_json::from_str(last).ok()?))
}

/// While a node writes a note, its stamp has outgrown the last.
fn stop_between_notes(pid: u32, note: &Path, stamp: &Path) {
    wait_until("it is writing no note", || {
        signal(pid, Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(1));
        stop(pid);
        let imprint = format!("\n{} ", fs::metadata(stamp).unwrap().len());
        read_note(note).unwrap().0.contains(&imprint)
    });
}

fn health(address: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn etcd_goes_back_under_load_just_as_the_sequencer_crashes() {
    let mut lab = Lab::start(5);
    let snapshot = lab.outdated_snapshot();
    let load = start_load(lab.farline(""), 8);
    let before = map(&lab.name);
    lab.etcd.restore(&snapshot);
    kill(&pids(&before)[..1]);
    finish_load(load);
    assert!(wait_until_whole(&lab.name, 4).epoch > before.epoch);
    lab.assert_has_the_record();
}

#[test]
fn new_nodes_join_the_cluster_that_an_emptied_etcd_has_forgotten() {
    let mut lab = Lab::start(3);
    let cluster = map(&lab.name).cluster;
    lab.etcd.empty();
    lab.add_nodes(3);
    wait_until("it has a map again", || {
        json(&mut lab.farline("repair"))["members"] != Value::Array(Vec::new())
    });
    lab.assert_has_the_record();
    assert_eq!(wait_until_whole(&lab.name, 6).cluster, cluster);
}

#[test]
fn one_command_keeps_the_records_where_a_missing_member_could_have_gone_on_alone() {
    let mut lab = Lab::start(3);
    let snapshot = lab.outdated_snapshot();
    lab.etcd.silence();
    kill(&[lab.nodes[2].id()]);
    lab.etcd.restore(&snapshot);
    lab.await_trouble("farline repair --confirm-ended");
    succeed(&mut lab.farline("repair --confirm-ended"));
    lab.assert_has_the_record();
}

/// The first node sees just what it would if the others had gone on, and etcd had forgotten that.
#[test]
fn a_lone_member_waits_for_the_others_after_etcd_has_been_restored_to_its_very_map() {
    let mut lab = Lab::start(3);
    let nodes = Vec::from_iter(lab.nodes.iter().map(Child::id));
    nodes.iter().copied().for_each(stop);
    let snapshot = lab.etcd.snapshot();
    lab.etcd.restore(&snapshot);
    signal(nodes[0], Signal::CONT);
    let (mut store, mut stored) = (lab.etcd.cluster("lab").config_store(), Configuration::default());
    wait_until("it has put its map in doubt, or has gone on", || {
        stored = store
            .read()
            .ok()
            .flatten()
            .map(|it| Configuration::from_stored(&it.1).unwrap())
            .unwrap_or_default();
        stored.is_in_doubt || stored.map().is_some_and(|map| !map.makes_cuts())
    });
    assert!(stored.map().unwrap().makes_cuts(), "it has gone on alone");
    nodes.iter().for_each(|&pid| signal(pid, Signal::CONT));
    lab.assert_has_the_record();
}

#[test]
fn a_restarted_member_ends_the_doubt_only_with_the_very_note_that_it_wrote_last() {
    let mishaps: [fn(&Path, &Path, Epoch); 4] = [
        |note, stamp, _| [note, stamp].into_iter().for_each(|path| fs::remove_file(path).unwrap()),
        |_, stamp, _| {
            let copy = stamp.with_extension("copy");
            succeed(Command::new("cp").arg("-a").args([stamp, &copy]));
            fs::rename(copy, stamp).unwrap();
        },
        |note, _, stored| {
            let (text, word) = read_note(note).unwrap();
            let later = Predecessor { map: (word.map.0, stored.next()), ..word };
            fs::write(note, format!("{text}\n{}\n", serde_json::json!(later))).unwrap();
        },
        |_, _, _| {},
    ];
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let mut lab = Lab::start(3);
        let address = lab.give_a_fixed_port(2);
        lab.etcd.silence();
        let [note, stamp] = ["map", "stamp"].map(|kind| lab.beside_secret(kind, address));
        stop_between_notes(lab.nodes[2].id(), &note, &stamp);
        lab.etcd.restart();
        let trouble = |lab: &Lab| json(&mut lab.farline("repair"))["store_trouble"].clone();
        wait_until("etcd is back, and has the map in doubt", || {
            String::from_utf8_lossy(&lab.farline("repair --json").output().unwrap().stdout)
                .contains("--confirm-ended")
        });
        // A member may have stepped aside just before, under a map that the note does not name yet.
        mishap(&note, &stamp, map(&lab.name).epoch);
        // That waits long for the stopped node, so once is enough.
        if number == 0 {
            lab.await_trouble("farline repair --confirm-ended");
        }
        lab.restart(2, "m2", address);
        if number + 1 < mishaps.len() {
            std::thread::sleep(std::time::Duration::from_secs(3));
            assert!(!trouble(&lab).is_null(), "after mishap {number}");
            succeed(&mut lab.farline("repair --confirm-ended"));
        }
        lab.assert_has_the_record();
    }
}

#[test]
fn a_node_that_is_terminated_leaves_word_of_its_end_and_one_that_is_killed_does_not() {
    for (ending, has_ended) in [(Signal::TERM, true), (Signal::KILL, false)] {
        let mut lab = Lab::start(3);
        let address = lab.give_a_fixed_port(2);
        signal(lab.nodes[2].id(), ending);
        assert_eq!(lab.nodes[2].wait().unwrap().signal(), Some(ending.as_raw()));
        assert_eq!(read_note(&lab.beside_secret("map", address)).unwrap().1.has_ended, has_ended);
    }
}

#[test]
fn one_command_keeps_the_records_where_a_second_cluster_has_taken_the_store() {
    let mut lab = Lab::start(3);
    let first = map(&lab.name);
    pids(&first).into_iter().for_each(stop);
    lab.etcd.empty();
    lab.add_nodes(3);
    succeed(&mut lab.farline("restore --empty"));
    wait_until("the second serves", || {
        lab.farline("table create other --records 1 x:u64").output().unwrap().status.success()
    });
    pids(&first).into_iter().for_each(|pid| signal(pid, Signal::CONT));
    lab.await_trouble("farline repair --keep");
    kill(&pids(&map(&lab.name)));
    succeed(&mut lab.farline(&format!("repair --keep {}", first.members[0].address)));
    lab.assert_has_the_record();
}

#[test]
fn nodes_that_a_second_cluster_has_displaced_report_that_their_scheduled_checkpoints_fail() {
    let etcd = EtcdServer::start();
    let mut lab =
        Lab { name: etcd.cluster("lab").to_string(), etcd, sandbox: Sandbox::new(), nodes: Vec::new() };
    succeed(&mut lab.farline("secret"));
    let logs = [0, 1, 2].map(|node| lab.sandbox.path(&format!("log-{node}")));
    for (node, log) in logs.iter().enumerate() {
        let saving = format!("--data disk-{node} --checkpoint-every 1s");
        let mut command =
            lab.farline(&format!("node --agent-threads 1 --nodes 3 --machine m{node} {saving}"));
        lab.nodes.push(command.stderr(File::create(log).unwrap()).spawn().unwrap());
    }
    succeed(&mut lab.farline("table create t --records 1 x:u64"));
    let first = pids(&map(&lab.name));
    first.iter().copied().for_each(stop);
    lab.etcd.empty();
    lab.add_nodes(3);
    succeed(&mut lab.farline("restore --empty"));
    wait_until("the second serves", || {
        lab.farline("table create other --records 1 x:u64").output().unwrap().status.success()
    });
    first.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    wait_until("the first says why it takes none", || {
        logs.iter().any(|log| fs::read_to_string(log).unwrap().contains("this node is not active"))
    });
}

#[test]
fn nodes_keep_their_records_when_etcd_goes_back_to_an_earlier_cluster_at_their_addresses() {
    let mut lab = Lab::start(3);
    let (earlier, snapshot) = (map(&lab.name), lab.outdated_snapshot());
    lab.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    lab.etcd.empty();
    for member in &earlier.members {
        let place = format!("--machine {} --listen {}", member.machine, member.address);
        let mut node = lab.farline(&format!("node --agent-threads 1 --nodes 3 {place}"));
        lab.nodes.push(node.stderr(Stdio::null()).spawn().unwrap());
    }
    succeed(&mut lab.farline("restore --empty"));
    succeed(&mut lab.farline("table create t --records 1 x:u64"));
    succeed(&mut lab.farline("update t 0.x=7"));
    lab.etcd.restore(&snapshot);
    lab.await_trouble("farline repair --keep");
    let said = String::from_utf8(lab.farline("status").output().unwrap().stdout).unwrap();
    assert!(said.contains("farline repair --keep") && !said.contains("restarted"), "{said}");
    succeed(&mut lab.farline(&format!("repair --keep {}", earlier.members[0].address)));
    lab.assert_has_the_record();
}

#[test]
fn a_client_that_remembers_no_node_asks_the_one_on_its_machine_while_etcd_is_down() {
    let lab = Lab::start(3);
    lab.etcd.silence();
    fs::remove_file(lab.sandbox.path(".config/farline/lab.secret.nodes")).unwrap();
    assert!(succeed(&mut lab.farline("get t 0")).contains("x=7"));
}

#[test]
fn no_node_gives_up_its_records_at_the_word_of_somebody_without_the_secret() {
    let mut lab = Lab::start(3);
    let (mut store, before) = (lab.etcd.cluster("lab").config_store(), map(&lab.name));
    let mut forge = |forgery: &dyn Fn(Configuration) -> Configuration| {
        wait_until("the forgery is in etcd", || {
            let (version, bytes) = store.read().unwrap().unwrap();
            let forged = forgery(Configuration::from_stored(&bytes).unwrap());
            store.swap(Some(version), &forged.to_stored()).unwrap().is_some()
        });
    };
    forge(&|found| found.cleared());
    // A new node must not pass it on under its own seal.
    lab.add_nodes(3);
    wait_until("the members have put their map back", || {
        let (_, bytes) = lab.etcd.cluster("lab").config_store().read().unwrap().unwrap();
        Configuration::from_stored(&bytes).unwrap().map().is_some_and(|it| it.cluster == before.cluster)
    });
    lab.assert_has_the_record();

    forge(&|found| found);
    fail(&mut lab.farline("repair"), "does not prove this machine's secret");
}

#[test]
fn the_stop_of_a_release_without_seals_still_opens() {
    let (etcd, sandbox) = (EtcdServer::start(), Sandbox::new());
    let mut store = etcd.cluster("lab").config_store();
    store.swap(None, include_bytes!("stopped-0.2.0.json")).unwrap();
    let mut lab = Lab { name: etcd.cluster("lab").to_string(), etcd, sandbox, nodes: Vec::new() };
    succeed(&mut lab.farline("secret"));
    lab.nodes.push(lab.farline("node --agent-threads 1").stderr(Stdio::null()).spawn().unwrap());
    let mut stored = || Configuration::from_stored(&store.read().unwrap().unwrap().1).unwrap();
    wait_until("the node has entered itself", || !stored().founders.is_empty());
    let stopped = stored().stopped.unwrap();
    assert_eq!(
        (stopped.checkpoint.as_deref(), stopped.nodes),
        (Some("1799485742171-e92877e13ae701c6-1-11"), 3)
    );
}

#[test]
fn a_directory_whose_store_was_removed_gets_it_back() {
    let cluster = cluster(Disorder::Mild);
    let (name, mut client) = (cluster.name().to_string(), connect(&cluster));
    let (numbers, before) = (Numbers::create(&mut client), map(&name));
    fs::rename(format!("{name}/register"), format!("{name}/removed")).unwrap();
    kill(&pids(&before)[..1]);
    numbers.add_one(&mut client).unwrap();
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
    fs::remove_dir_all(format!("{name}/removed")).unwrap();
}

/// A file stands for the VMClock device, in a mount namespace.
#[test]
fn a_node_ends_when_its_machine_is_copied_and_a_new_one_there_is_no_successor() {
    let lab = Lab::start(3);
    let (path, marks) = (lab.sandbox.path("vmclock"), lab.sandbox.path("marks"));
    let device = File::create(&path).unwrap();
    fs::create_dir(&marks).unwrap();
    for (offset, bytes) in [(0, &b"VCLK"[..]), (25, &[1]), (4095, &[0])] {
        device.write_all_at(bytes, offset).unwrap();
    }
    let networks = [1, 2].map(|generation| {
        let script = r#"mount -t tmpfs dev /dev && ln -s "$0" /dev/vmclock0 && ln -s "$1" /dev/shm && shift && exec "$@""#;
        let (mut command, node) = (Command::new("unshare"), lab.farline("node --agent-threads 1 --machine copied"));
        command.args(["-rm", "setpriv", "--pdeathsig", "KILL", "sh", "-c", script]).args([&path, &marks]);
        command.arg(node.get_program()).args(node.get_args());
        command.envs(node.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let mut node = command.stderr(File::create(lab.sandbox.path("log")).unwrap()).spawn().unwrap();
        let member = || map(&lab.name).members.into_iter().find(|member| member.pid == node.id());
        wait_until("it has joined", || member().is_some());
        let network = member().unwrap().network;
        device.write_all_at(&[generation], 104).unwrap();
        wait_until("it has ended", || node.try_wait().unwrap().is_some());
        assert!(fs::read_to_string(lab.sandbox.path("log")).unwrap().contains("loaded from a snapshot"));
        network
    });
    assert!(networks[0] != networks[1] && !networks.contains(&0));
    lab.assert_has_the_record();
}
