//! Whole clusters under TLS, and nodes under a flood of unauthenticated connections.

mod common;
#[path = "../../config/tests/etcd_server/mod.rs"]
mod etcd_server;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use common::{Sandbox, assert_serves, fail, json, signal, succeed, wait_until};
use etcd_server::EtcdServer;
use farline::Client;
use farline_admin::Admin;
use farline_config::TLS_VARIABLE;
use rustix::process::Signal;

#[test]
fn a_cluster_under_tls_works_survives_a_death_and_turns_others_away() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str, tls: &str| {
        let mut command = sandbox.farline(&format!("{arguments} --cluster lab"));
        command.env(TLS_VARIABLE, tls);
        command
    };
    succeed(&mut farline("up --nodes 4", "on"));
    fail(&mut farline("status", "off"), "the agent uses TLS and the endpoint does not");
    fail(&mut farline("status", "yes"), "FARLINE_TLS must be on or off");

    let status = || json(&mut farline("status", "on"));
    signal(status()["nodes"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    wait_until("the other three hold everything", || {
        let status = status();
        status["nodes"].as_array().unwrap().len() == 3 && status["short_shards"] == 0
    });
    for route in ["direct", "shared"] {
        succeed(
            farline("bench moves --records 20000 --workers 2 --seconds 1", "on")
                .env(farline::ROUTE_VARIABLE, route),
        );
    }
    succeed(&mut farline("down", "on"));
}

/// Passes connections on to `node`, and adds all that goes either way to `seen`.
fn eavesdrop(node: SocketAddr, seen: &Arc<Mutex<Vec<u8>>>) -> SocketAddr {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").unwrap(), seen.clone());
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(onward) = TcpStream::connect(node) else { continue };
            for ends in [[&caller, &onward], [&onward, &caller]] {
                let ([mut from, mut to], seen) = (ends.map(|end| end.try_clone().unwrap()), seen.clone());
                thread::spawn(move || {
                    let mut bytes = [0; 1 << 16];
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        seen.lock().unwrap().extend(&bytes[..count]);
                        let _ = to.write_all(&bytes[..count]);
                    }
                    let _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

/// Whether the proxies before three nodes of a cluster in etcd see a record that is written and read.
fn is_overheard(tls: Option<&str>) -> bool {
    const VALUE: &str = "7a1c5e93d2b8f046";
    let (sandbox, etcd, seen) = (Sandbox::new(), EtcdServer::start(), Arc::default());
    let farline = |arguments: &str| {
        let mut command = sandbox.farline(&format!("{arguments} --cluster etcd://{}/lab", etcd.endpoint));
        command.env_remove(TLS_VARIABLE).envs(tls.map(|value| (TLS_VARIABLE, value)));
        command
    };
    succeed(&mut farline("secret"));
    let nodes = ["a", "b", "c"].map(|machine| {
        let listen = etcd_server::free_endpoint().parse().unwrap();
        let place = format!("--machine {machine} --listen {listen} --advertise {}", eavesdrop(listen, &seen));
        farline(&format!("node --nodes 3 --agent-threads 1 {place}")).stderr(Stdio::null()).spawn().unwrap()
    });
    succeed(&mut farline("table create t --records 10 x:bytes8"));
    succeed(&mut farline(&format!("update t 0.x={VALUE}")));
    assert!(succeed(&mut farline("get t 0")).contains(VALUE));
    for mut node in nodes {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
    let value = u64::from_str_radix(VALUE, 16).unwrap().to_be_bytes();
    seen.lock().unwrap().windows(8).any(|bytes| bytes == value)
}

#[test]
fn the_network_between_machines_sees_no_record_unless_tls_is_switched_off() {
    assert!(is_overheard(Some("off")));
    assert!(!is_overheard(None));
}

#[test]
fn etcd_is_reached_by_tls_with_certificates_both_ways() {
    let sandbox = Sandbox::new();
    let certify = |name: &str, extra: &str| {
        let arguments = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} \
             -keyout {name}.key -out {name}.pem {extra}"
        );
        succeed(Command::new("openssl").args(arguments.split_whitespace()).current_dir(sandbox.path("")));
    };
    ["authority", "stranger"].into_iter().for_each(|name| certify(name, ""));
    let issued = "-CA authority.pem -CAkey authority.key -addext basicConstraints=CA:FALSE";
    certify("etcd", &format!("{issued} -addext subjectAltName=IP:127.0.0.1"));
    certify("lab", issued);
    let [authority, certificate, key] =
        ["authority.pem", "etcd.pem", "etcd.key"].map(|name| sandbox.path(name));
    let etcd = EtcdServer::start_with_tls(1, Some([&authority, &certificate, &key])).remove(0);

    let cluster = format!("etcd://{}/lab", etcd.tls_endpoint);
    let farline = |arguments: &str, files: &[&str]| {
        let mut command = sandbox.farline(&format!("{arguments} --cluster {cluster}"));
        command.envs(["FARLINE_ETCD_CA", "FARLINE_ETCD_CERT", "FARLINE_ETCD_KEY"].iter().zip(files));
        command
    };
    let right = ["authority.pem", "lab.pem", "lab.key"];
    succeed(&mut farline("secret", &right));
    fail(&mut farline("status", &["missing.pem"]), "FARLINE_ETCD_CA names missing.pem");
    fail(&mut farline("status", &["lab.key"]), "holds no PEM certificate");
    fail(&mut farline("node", &right[..2]), "need each other");
    fail(&mut farline("node", &["authority.pem", "lab.pem", "etcd.key"]), "it is not the key of");

    // A node keeps trying, and logs why it gets nowhere.
    for (files, complaint) in [
        (&[][..], "plain HTTP, since FARLINE_ETCD_CA is not set"),
        (&["stranger.pem", "lab.pem", "lab.key"], "invalid peer certificate"),
        (&["authority.pem", "stranger.pem", "stranger.key"], "asked by HTTPS"),
    ] {
        let log = sandbox.path("log");
        let mut node = farline("node", files).stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        wait_until(complaint, || fs::read_to_string(&log).unwrap().contains(complaint));
        node.kill().and_then(|()| node.wait()).unwrap();
    }

    let nodes = ["a", "b", "c"].map(|machine| {
        let arguments = format!("node --nodes 3 --agent-threads 1 --machine {machine}");
        farline(&arguments, &right).stderr(Stdio::null()).spawn().unwrap()
    });
    assert_eq!(json(&mut farline("status", &right))["nodes"].as_array().unwrap().len(), 3);
    for mut node in nodes {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
}

#[test]
fn more_unauthenticated_connections_than_a_node_has_descriptors_take_a_quarter_of_them() {
    const DESCRIPTORS: usize = 200;
    let sandbox = Sandbox::new();
    let up = sandbox.farline("up --nodes 3 --cluster lab");
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={DESCRIPTORS}")).arg(up.get_program()).args(up.get_args());
    succeed(limited.current_dir(sandbox.path("")).env("TMPDIR", sandbox.path("").components().as_path()));
    let cluster = sandbox.path("lab").to_str().unwrap().to_owned();
    let before = Client::connect(&cluster).unwrap().status().unwrap();
    let node = &before.nodes[0];
    let descriptors = || fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count();
    let own_descriptors = descriptors();

    let strangers = Vec::from_iter((0..3 * DESCRIPTORS).map(|index| {
        let mut stream = TcpStream::connect(node.address).unwrap();
        // It may have been pushed out already.
        let _ = stream.write_all(&b"farline\n"[..index % 9]);
        stream
    }));
    // This client is behind them all in the listener's queue.
    assert_serves(&cluster);
    assert!(descriptors() < own_descriptors + DESCRIPTORS / 4 + 20, "{} descriptors", descriptors());
    assert_eq!(Client::connect(&cluster).unwrap().status().unwrap().epoch, before.epoch);
    drop(strangers);
    succeed(&mut sandbox.farline("down --cluster lab"));
}
