//! Nodes started one by one, as on real machines, find each other through a real etcd.

mod common;
#[path = "../../register/tests/etcd_server/mod.rs"]
mod etcd_server;

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::{env, fs};

use common::{Sandbox, assert_serves, fail, json, succeed};
use etcd_server::{EtcdServer, free_endpoint};
use farline_register::SECRET_FILE_VARIABLE;

/// Makes this test's program the client. That needs a process of its own, because a client finds the secret
/// through its environment.
const CLIENT_VARIABLE: &str = "FARLINE_TEST_CLIENT_OF";

#[test]
fn three_nodes_find_each_other_through_etcd_and_serve() {
    if let Ok(cluster) = env::var(CLIENT_VARIABLE) {
        return assert_serves(&cluster);
    }
    let (etcd, sandbox) = (EtcdServer::start(), Sandbox::new());
    let cluster = format!("etcd://{},{}/lab", free_endpoint(), etcd.endpoint);
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster {cluster}"));

    fail(&mut farline("node"), "farline secret");
    let secret = sandbox.path(".config/farline/lab.secret");
    assert_eq!(succeed(&mut farline("secret")).trim(), secret.to_str().unwrap());
    assert_eq!(fs::metadata(&secret).unwrap().permissions().mode() & 0o777, 0o600);
    fail(&mut farline("secret"), "already a secret");

    let nodes = ["a", "b", "c"].map(|machine| {
        let mut node = farline(&format!("node --nodes 3 --agent-threads 1 --machine {machine}"));
        node.args(["--listen", "localhost:0"]).stderr(Stdio::null()).spawn().unwrap()
    });
    let mut client = Command::new(env::current_exe().unwrap());
    client.arg("--nocapture").env(CLIENT_VARIABLE, &cluster).env(SECRET_FILE_VARIABLE, &secret);
    assert!(succeed(&mut client).contains("1 passed"));

    let status = json(&mut farline("status"));
    assert_eq!(status["short_shards"], 0);
    let members = status["nodes"].as_array().unwrap();
    assert_eq!(members.len(), 3);
    assert!(nodes.iter().all(|node| members.iter().any(|member| member["pid"] == node.id())));

    let other_secret = sandbox.path("other.secret");
    succeed(farline("secret").env(SECRET_FILE_VARIABLE, &other_secret));
    fail(farline("status").env(SECRET_FILE_VARIABLE, &other_secret), "secret");

    for mut node in nodes {
        node.kill().unwrap();
        node.wait().unwrap();
    }
}
