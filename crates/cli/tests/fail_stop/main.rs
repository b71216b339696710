//! A panic on any thread of a real node ends its whole process. `shim.c` causes the panics from outside.

#[path = "../common/mod.rs"]
mod common;
#[path = "../../../config/tests/etcd_server/mod.rs"]
mod etcd_server;

use std::fs::{self, File};
use std::net::TcpStream;
use std::process::Command;

use common::{Sandbox, assert_serves, succeed, wait_until};
use etcd_server::free_endpoint;
use farline::{Client, Schema, Type, Update};

/// `thread` is the kernel's name for it, and `logged` is Rust's.
fn a_panic_ends_the_node(thread: &str, logged: &str) {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("shim.c"), include_str!("shim.c")).unwrap();
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    succeed(Command::new("cc").args(compile).current_dir(sandbox.path("")));
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let node = |options: &str| sandbox.farline(&format!("node --cluster lab --nodes 4 {options}"));
    let others = ["b", "c", "d"].map(|name| node(&format!("--machine {name}")).spawn().unwrap());
    let (agent, metrics) = (free_endpoint(), free_endpoint());
    // It bears this machine's name, so the test's client goes through its relay.
    let mut victim =
        node(&format!("--disorder harsh --agent-threads 1 --listen {agent} --metrics {metrics}"));
    victim.env("LD_PRELOAD", sandbox.path("shim.so")).stderr(File::create(sandbox.path("log")).unwrap());
    let mut victim = victim.spawn().unwrap();
    let cluster = sandbox.path("lab");
    let mut client = Client::connect(cluster.to_str().unwrap()).unwrap();
    let table = client.create_table("load", &Schema::new().counter("value", Type::U64), 100).unwrap();
    let value = table.field::<u64>("value").unwrap();

    File::create(sandbox.path(&format!("break-{thread}"))).unwrap();
    wait_until("the node has ended", || {
        // A thread reads the clock only when it has work.
        let mut update = Update::new();
        for id in 0..100 {
            update.add(id, value, 1);
        }
        let _ = client.update(update);
        let _ = [&agent, &metrics].map(TcpStream::connect);
        victim.try_wait().unwrap().is_some()
    });
    let log = fs::read_to_string(sandbox.path("log")).unwrap();
    assert!(log.contains(&format!("the node stops: thread {logged} panicked")), "{log}");
    assert_eq!(victim.wait().unwrap().code(), Some(101));
    assert_serves(cluster.to_str().unwrap());

    for mut node in others {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
}

#[test]
fn on_its_own_thread() {
    a_panic_ends_the_node("farline", "main");
}

#[test]
fn on_the_thread_that_accepts_links() {
    a_panic_ends_the_node("agent-accept", "agent-accept");
}

#[test]
fn on_a_thread_that_serves_reads() {
    a_panic_ends_the_node("agent-serve-0", "agent-serve-0");
}

#[test]
fn on_the_thread_of_the_relay() {
    a_panic_ends_the_node("agent-relay", "agent-relay");
}

#[test]
fn on_the_thread_of_the_metrics() {
    a_panic_ends_the_node("metrics", "metrics");
}
