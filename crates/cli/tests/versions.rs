//! Builds that cannot understand each other say so, on a link, in the configuration store and in a checkpoint.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::thread;

use common::{Sandbox, fail, succeed, wait_until};
use farline::{Client, Schema, Type};
use farline_config::ClusterName;
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Agent, AgentOptions, Disorder, Secret, VERSION as FABRIC, Waker};
use farline_verbs::Memory;
use serde_json::Value;

fn cluster() -> (Sandbox, String) {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --nodes 3 --cluster lab"));
    let name = sandbox.path("lab").to_str().unwrap().to_owned();
    (sandbox, name)
}

fn logs(sandbox: &Sandbox) -> String {
    let logs = fs::read_dir(sandbox.path("lab/logs")).unwrap();
    logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap()).collect()
}

/// What a node says to the first words of a link.
fn greet(name: &str, fabric: u64, protocol: u32) -> String {
    let mut stream = TcpStream::connect(common::map(name).members[0].address).unwrap();
    let words = [fabric, 1 | u64::from(protocol) << 32, 0, 0, 0, 0].map(u64::to_le_bytes);
    stream.write_all(&[b"farline\n", words.as_flattened()].concat()).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).unwrap();
    String::from_utf8_lossy(&reply).into_owned()
}

#[test]
fn a_link_of_another_protocol_is_told_both_versions() {
    let (_sandbox, name) = cluster();
    let reply = greet(&name, FABRIC, 999);
    let both = format!("the endpoint speaks protocol 999, and the agent protocol {PROTOCOL}");
    assert!(reply.contains(&both), "the node answered {reply:?}");
}

#[test]
fn a_node_logs_once_which_versions_met() {
    let (sandbox, name) = cluster();
    for _ in 0..3 {
        greet(&name, 999, PROTOCOL);
    }
    // Lines reach the log a moment later, in order.
    greet(&name, 998, PROTOCOL);
    wait_until("the last greeting is logged", || logs(&sandbox).contains("the endpoint speaks 998"));
    let both = format!("the endpoint speaks 999, and the agent {FABRIC}");
    assert_eq!(logs(&sandbox).matches(&both).count(), 1, "lines that say {both:?}");
}

/// Makes the configuration store look as if another build had written it, and returns what it then holds.
fn rewrite_configuration(name: &str, change: impl FnOnce(&mut Value)) -> Vec<u8> {
    let mut config_store = name.parse::<ClusterName>().unwrap().config_store();
    let (version, bytes) = config_store.read().unwrap().unwrap();
    let mut value: Value = serde_json::from_slice(&bytes).unwrap();
    change(&mut value);
    let bytes = serde_json::to_vec(&value).unwrap();
    config_store.swap(Some(version), &bytes).unwrap().unwrap();
    bytes
}

#[test]
fn the_logs_of_an_earlier_build_come_back_after_a_power_cut_but_not_while_its_nodes_run() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster lab"));
    let hosts = farline_lab::Hosts::loopback(3).hosts;
    let start = |number: usize| {
        let place = format!("--machine m{number} --data data-{number} --listen {}:7400", hosts[number]);
        let mut node = farline(&format!("node --nodes 3 --agent-threads 1 --memory 64MiB {place}"));
        node.stderr(Stdio::null()).spawn().unwrap()
    };
    succeed(&mut farline("secret"));
    let old = [0, 1, 2].map(start);
    for arguments in ["table create t --records 9 a:u64", "update t 7.a=5", "sync"] {
        succeed(&mut farline(arguments));
    }
    old.iter().for_each(|node| common::stop(node.id()));
    let name = sandbox.path("lab").to_str().unwrap().to_owned();
    let before = rewrite_configuration(&name, |value| value["protocol"] = (PROTOCOL - 1).into());
    let mut new = Vec::new();
    for (number, mut node) in old.into_iter().enumerate() {
        let stored = name.parse::<ClusterName>().unwrap().config_store().read().unwrap().unwrap().1;
        assert!(stored == before, "the store was written to while a node of the earlier build lived");
        node.kill().and_then(|()| node.wait()).unwrap();
        new.push(start(number));
        let said = || String::from_utf8(farline("status").output().unwrap().stderr).unwrap();
        wait_until("it waits for the others", || {
            number == 2 || said().contains("the map is of an earlier build")
        });
    }
    wait_until("it is back", || farline("get t 7").output().unwrap().stdout == b"7: a=5\n");
    new.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()));
}

#[test]
fn a_configuration_store_of_another_version_is_refused_and_left_alone() {
    let (sandbox, name) = cluster();
    let written = rewrite_configuration(&name, |value| value["protocol"] = 999.into());
    let both = format!(
        "fabric {FABRIC} and protocol 999, and this build speaks fabric {FABRIC} and protocol {PROTOCOL}"
    );
    fail(&mut sandbox.farline("status --cluster lab"), &both);
    fail(&mut sandbox.farline("restore --cluster lab"), &both);

    let mut node = sandbox.farline("node --cluster lab").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the node gives up", || node.try_wait().unwrap().is_some());
    let output = node.wait_with_output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(&both),
        "{output:?}"
    );
    assert_eq!(name.parse::<ClusterName>().unwrap().config_store().read().unwrap().unwrap().1, written);
}

/// Starts a cluster whose map says that every member is at `address`.
fn cluster_that_points_to(address: std::net::SocketAddr) -> (Sandbox, String) {
    let (sandbox, name) = cluster();
    // Or they would put the map right.
    common::map(&name).members.iter().for_each(|member| common::stop(member.pid));
    rewrite_configuration(&name, |value| {
        let members = value["configuration"]["opened"]["map"]["members"].as_array_mut().unwrap();
        members.iter_mut().for_each(|member| member["address"] = address.to_string().into());
    });
    (sandbox, name)
}

#[test]
fn a_client_and_a_node_that_call_another_protocol_say_which_versions_met() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (sandbox, name) = cluster_that_points_to(listener.local_addr().unwrap());
    let secret =
        Secret::from_bytes(name.parse::<ClusterName>().unwrap().secret().unwrap()).with_protocol(999);
    let options = AgentOptions { secret, advertised: None, threads: 1, disorder: Disorder::Mild };
    let _agent = Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap();

    let both = format!("the endpoint speaks protocol {PROTOCOL}, and the agent protocol 999");
    let error = Client::connect(&name).err().unwrap();
    assert!(matches!(&error, farline::Error::Connect { reason, .. } if reason.contains(&both)), "{error}");

    let log = sandbox.path("log");
    let mut node =
        sandbox.farline("node --cluster lab").stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    wait_until("the node logs both versions", || fs::read_to_string(&log).unwrap().contains(&both));
    node.kill().and_then(|()| node.wait()).unwrap();
}

/// A refusal of a version, byte for byte as every build so far has sent it and has expected it.
fn refusal(text: &str) -> Vec<u8> {
    let words = text.len().div_ceil(8);
    let mut bytes = [9 << 32 | words as u64, 0, 3].map(u64::to_le_bytes).concat();
    bytes.extend(text.bytes());
    bytes.resize(8 * (3 + words), 0);
    bytes
}

/// No new version excuses a change here, since the two ends do not share one.
#[test]
fn the_refusal_of_a_version_is_the_same_in_every_version() {
    let (_sandbox, name) = cluster();
    let expected = refusal(&format!("wrong version: the endpoint speaks 4, and the agent {FABRIC}"));
    assert_eq!(greet(&name, 4, 0).as_bytes(), expected);

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_sandbox, name) = cluster_that_points_to(listener.local_addr().unwrap());
    let starts = Arc::new(Mutex::new(Vec::new()));
    let seen = Arc::clone(&starts);
    // An older agent, which says the same to every call.
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut hello = [0; 56];
            if stream.read_exact(&mut hello).is_ok() {
                seen.lock().unwrap().push(hello[..16].to_vec());
                let _ = stream.write_all(&refusal("wrong version: says an older agent"));
            }
        }
    });
    let error = Client::connect(&name).err().unwrap().to_string();
    assert!(error.contains("wrong version: says an older agent"), "{error}");
    let expected = [*b"farline\n", FABRIC.to_le_bytes()].concat();
    assert!(starts.lock().unwrap().iter().all(|start| *start == expected));
}

#[test]
fn a_checkpoint_of_another_format_is_not_called_damaged() {
    let (sandbox, name) = cluster();
    Client::connect(&name)
        .unwrap()
        .create_table("kept", &Schema::new().plain("value", Type::U64), 9)
        .unwrap();
    succeed(&mut sandbox.farline("checkpoint --cluster lab"));
    for disk in fs::read_dir(sandbox.path("lab/data")).unwrap() {
        let mut folders = fs::read_dir(disk.unwrap().path()).unwrap().map(|it| it.unwrap().path());
        let folder = folders.find(|it| !it.ends_with("redo")).unwrap();
        // Nothing can be assumed of what follows the first line.
        fs::write(folder.join("manifest"), [b"farline checkpoint 999\n", &[7; 100][..]].concat()).unwrap();
    }
    let mut client = Client::connect(&name).unwrap();
    let table = client.open_table("kept").unwrap();
    client.drop_table(&table).unwrap();
    fail(
        &mut sandbox.farline("restore --checkpoint LAST --cluster lab"),
        "is in format 999, and this build reads format 1",
    );
}
