//! The register fails too.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use crate::common::bench::number;
use crate::common::{Sandbox, json, succeed, wait_until};
use crate::etcd_server::EtcdServer;
use crate::rig::{finish_load, kill, map, pids, share_processors, start_load, wait_until_whole};

/// Five nodes that use `etcd`.
struct Lab {
    name: String,
    sandbox: Sandbox,
    nodes: Vec<Child>,
}

impl Lab {
    fn start(etcd: &[EtcdServer]) -> Lab {
        let endpoints: Vec<_> = etcd.iter().map(|server| server.endpoint.as_str()).collect();
        let name = format!("etcd://{}/lab", endpoints.join(","));
        let mut lab = Lab { name, sandbox: Sandbox::new(), nodes: Vec::new() };
        succeed(lab.farline().arg("secret"));
        for machine in ["a", "b", "c", "d", "e"] {
            let arguments = ["node", "--agent-threads", "1", "--disorder", "harsh", "--machine", machine];
            lab.nodes.push(lab.farline().args(arguments).stderr(Stdio::null()).spawn().unwrap());
        }
        lab
    }

    fn farline(&self) -> Command {
        let mut command = self.sandbox.command();
        command.env("FARLINE_CLUSTER", &self.name);
        command
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    }
}

fn is_leader(server: &EtcdServer) -> bool {
    let (mut stream, mut metrics) = (TcpStream::connect(&server.endpoint).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    metrics.lines().any(|line| line == "etcd_server_is_leader 1")
}

#[test]
fn two_machines_take_the_sequencer_and_etcds_leader_and_a_second_member_with_them() {
    let (_turn, mut etcd) = (share_processors(), EtcdServer::start_group(5));
    // The nodes then ask the leader first, and the other victim next.
    wait_until("etcd has a leader", || {
        etcd.sort_by_cached_key(|server| !is_leader(server));
        is_leader(&etcd[0])
    });
    let lab = Lab::start(&etcd);
    let load = start_load(lab.farline(), 6);
    let nodes = pids(&map(&lab.name));
    etcd.drain(..2);
    kill(&nodes[..2]);
    finish_load(load);
    wait_until_whole(&lab.name, 3);
    assert_eq!(json(lab.farline().arg("status"))["short_shards"], 0);
}

#[test]
fn a_healthy_cluster_serves_while_etcd_is_wholly_down() {
    let (_turn, etcd) = (share_processors(), EtcdServer::start_group(1));
    let lab = Lab::start(&etcd);
    let load = start_load(lab.farline(), 7);
    drop(etcd);
    assert!(number(&finish_load(load), "reads_per_s") > 0.0);
}
