//! Nodes started one by one, as on real machines, find each other through a real etcd, and are restored
//! after a power cut.

mod common;
#[path = "../../config/tests/etcd_server/mod.rs"]
mod etcd_server;

use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};
use std::{env, fs};

use common::{Sandbox, assert_serves, export, fail, json, run_again, succeed, this_test};
use etcd_server::{EtcdServer, free_endpoint};
use farline::{Client, Schema, Type};
use farline_config::SECRET_FILE_VARIABLE;

/// Makes this test's program the client. That needs a process of its own, because a client finds the secret
/// through its environment.
const CLIENT_VARIABLE: &str = "FARLINE_TEST_CLIENT_OF";
/// Has that client expect the table that it would otherwise make.
const RESTORED_VARIABLE: &str = "FARLINE_TEST_RESTORED";

fn act_as_client(cluster: &str) {
    assert_serves(cluster);
    let (mut client, bytes) = (Client::connect(cluster).unwrap(), Vec::from_iter(1..=200));
    if env::var(RESTORED_VARIABLE).is_err() {
        let table = client.create_table("kept", &Schema::new().plain("value", Type::U8), 200).unwrap();
        client.load(&table, 0, &bytes).unwrap();
    }
    let table = client.open_table("kept").unwrap();
    assert_eq!(export(&mut client, &table), bytes);
}

#[test]
fn three_nodes_find_each_other_through_etcd_serve_and_are_restored() {
    if let Ok(cluster) = env::var(CLIENT_VARIABLE) {
        return act_as_client(&cluster);
    }
    let (etcd, sandbox) = (EtcdServer::start(), Sandbox::new());
    let cluster = format!("etcd://{},{}/lab", free_endpoint(), etcd.endpoint);
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster {cluster}"));

    fail(&mut farline("node"), "farline secret");
    let secret = sandbox.path(".config/farline/lab.secret");
    assert_eq!(succeed(&mut farline("secret")).trim(), secret.to_str().unwrap());
    assert_eq!(fs::metadata(&secret).unwrap().permissions().mode() & 0o777, 0o600);
    fail(&mut farline("secret"), "already a secret");

    let start = |machine| {
        let mut node =
            farline(&format!("node --nodes 3 --agent-threads 1 --machine {machine} --data {machine}"));
        node.args(["--listen", "localhost:0"]).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = ["a", "b", "c"].map(start);
    let mut client = run_again(&this_test());
    client.env(CLIENT_VARIABLE, &cluster).env(SECRET_FILE_VARIABLE, &secret);
    assert!(succeed(&mut client).contains("1 passed"));

    let status = json(&mut farline("status"));
    assert_eq!(status["short_shards"], 0);
    let members = status["nodes"].as_array().unwrap();
    assert_eq!(members.len(), 3);
    assert!(nodes.iter().all(|node| members.iter().any(|member| member["pid"] == node.id())));

    let other_secret = sandbox.path("other.secret");
    succeed(farline("secret").env(SECRET_FILE_VARIABLE, &other_secret));
    fail(farline("status").env(SECRET_FILE_VARIABLE, &other_secret), "secret");

    succeed(&mut farline("checkpoint"));
    fail(&mut farline("node --data a"), "another node is using it");
    let kill = |mut node: Child| {
        node.kill().unwrap();
        node.wait().unwrap();
    };
    nodes.into_iter().for_each(kill);
    let nodes = ["a", "d", "e"].map(start);
    fail(&mut farline("restore --checkpoint LAST"), "redo logs may have later updates");
    succeed(&mut farline("restore --checkpoint LAST --force"));
    assert!(succeed(client.env(RESTORED_VARIABLE, "yes")).contains("1 passed"));
    nodes.into_iter().for_each(kill);
}
