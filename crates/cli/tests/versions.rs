//! Builds that cannot understand each other say so, on a link, in the register and in a checkpoint.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Stdio;

use common::{Sandbox, fail, succeed, wait_until};
use farline::{Client, Schema, Type};
use farline_fabric::VERSION as FABRIC;
use farline_protocol::version::PROTOCOL;
use farline_register::ClusterName;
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
    let both = format!("the endpoint speaks 999, and the agent {FABRIC}");
    assert_eq!(logs(&sandbox).matches(&both).count(), 1, "lines that say {both:?}");
}

/// Makes the register look as if another build had written it, and returns what it then holds.
fn rewrite_register(name: &str, change: impl FnOnce(&mut Value)) -> Vec<u8> {
    let mut register = name.parse::<ClusterName>().unwrap().register();
    let (version, bytes) = register.read().unwrap().unwrap();
    let mut value: Value = serde_json::from_slice(&bytes).unwrap();
    change(&mut value);
    let bytes = serde_json::to_vec(&value).unwrap();
    register.swap(Some(version), &bytes).unwrap().unwrap();
    bytes
}

#[test]
fn a_register_of_another_version_is_refused_and_left_alone() {
    let (sandbox, name) = cluster();
    let written = rewrite_register(&name, |value| value["protocol"] = 999.into());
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
    assert_eq!(name.parse::<ClusterName>().unwrap().register().read().unwrap().unwrap().1, written);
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
        let folder = fs::read_dir(disk.unwrap().path()).unwrap().next().unwrap().unwrap().path();
        // Nothing can be assumed of what follows the first line.
        fs::write(folder.join("manifest"), [b"farline checkpoint 999\n", &[7; 100][..]].concat()).unwrap();
    }
    let mut client = Client::connect(&name).unwrap();
    let table = client.open_table("kept").unwrap();
    client.drop_table(&table).unwrap();
    fail(&mut sandbox.farline("restore --cluster lab"), "is in format 999, and this build reads format 1");
}
