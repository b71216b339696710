//! What a node serves over HTTP, and what it logs.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::thread;

use farline::{Client, Comparison, Outcome, Update};
use farline_admin::Admin;
use rustix::process::Signal;

use crate::common::{PATIENCE, assert_serves, connect, pausing_with_locks, signal, wait_until};
use crate::lab::Lab;

pub fn get(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn addresses(client: &mut Client) -> Vec<SocketAddr> {
    client.status().unwrap().nodes.iter().map(|node| node.metrics.unwrap()).collect()
}

/// The sum of one series over the nodes.
pub fn total(addresses: &[SocketAddr], series: &str) -> f64 {
    let value = |&address| {
        let text = get(address, "/metrics");
        let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {series} in {text}")).parse::<f64>().unwrap()
    };
    addresses.iter().map(value).sum()
}

pub fn logs(lab: &Lab) -> String {
    let files = fs::read_dir(Path::new(lab.cluster.name()).join("logs")).unwrap();
    files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

#[test]
fn the_metrics_count_every_update_once_whoever_decides_it() {
    let lab = Lab::new();
    lab.run("table create t --records 10 value:u64");
    let mut client = connect(&lab.cluster);
    let (nodes, value) =
        (addresses(&mut client), client.open_table("t").unwrap().field::<u64>("value").unwrap());
    let race = || {
        let mut client = connect(&lab.cluster);
        let is_committed = |_: &u32| {
            let mut update = Update::new();
            update.require(0, value, Comparison::Less, 500u64).add(0, value, 1);
            client.update(update).unwrap() == Outcome::Committed
        };
        (0..200).filter(is_committed).count()
    };
    let committed: usize =
        thread::scope(|scope| [(); 4].map(|()| scope.spawn(race)).map(|racer| racer.join().unwrap()))
            .iter()
            .sum();
    assert_eq!(committed, 500);
    let outcomes = || {
        ["committed", "refused"]
            .map(|outcome| total(&nodes, &format!("farline_updates_total{{outcome=\"{outcome}\"}}")))
    };
    wait_until("the updates are counted", || outcomes().iter().sum::<f64>() >= 800.0);
    assert_eq!(outcomes(), [500.0, 300.0]);
    for series in [
        "updates_combined_total",
        "lock_conflicts_total",
        "commit_seconds_sum",
        "cut_seconds_bucket{le=\"+Inf\"}",
    ] {
        assert!(total(&nodes, &format!("farline_{series}")) > 0.0, "{series}");
    }
    assert_eq!(total(&nodes, "farline_sequencer"), 1.0);
}

#[test]
fn health_and_the_log_follow_the_loss_of_a_node_and_its_replacement() {
    let mut lab = Lab::new();
    let nodes = connect(&lab.cluster).status().unwrap().nodes;
    let (survivor, lost) = (nodes[0].metrics.unwrap(), &nodes[1]);
    assert!(lab.run("status").contains(&format!("http://{survivor}/metrics")));
    wait_until("it is healthy", || get(survivor, "/health").starts_with("HTTP/1.1 200"));
    signal(lost.pid, Signal::KILL);
    wait_until("it says why it is not", || {
        let response = get(survivor, "/health");
        response.starts_with("HTTP/1.1 503") && response.contains("fewer than three machines")
    });
    assert!(total(&[survivor], "farline_under_replicated_shards") > 0.0);
    lab.cluster.add_node().unwrap();
    wait_until("it is healthy again", || get(survivor, "/health").starts_with("HTTP/1.1 200"));
    wait_until("the lost member has left", || logs(&lab).contains(&format!("gone=[{}]", lost.address)));
    for words in ["members are late or gone", &format!("({}, \"lost\")", lost.address), "a node is joining"] {
        wait_until(&format!("the logs say {words:?}"), || logs(&lab).contains(words));
    }
}

#[test]
fn stalled_and_foolish_connections_use_up_nothing_and_keep_nobody_out() {
    let lab = Lab::new();
    let node = connect(&lab.cluster).status().unwrap().nodes.remove(0);
    let (address, open_files) =
        (node.metrics.unwrap(), || fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count());
    let before = open_files();
    let stall = |index: usize| {
        let mut stream = TcpStream::connect(address).unwrap();
        let endless = [b"GET /".as_slice(), &[b'a'; 20_000]].concat();
        // The node may have hung up already.
        let _ = stream.write_all([&b""[..], b"GET /metr", b"\xFF\0\r\n\r\n", &endless][index % 4]);
        stream
    };
    let stalled: Vec<_> = (0..600).map(stall).collect();
    assert!(get(address, "/metrics").ends_with("# EOF\n"));
    assert!(get(address, "/other").starts_with("HTTP/1.1 404"));
    assert!(open_files() < before + 100);
    assert_serves(lab.cluster.name());
    // The last that sent nothing at all, which no newer one has pushed out.
    let mut last = &stalled[596];
    last.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(last.read(&mut [0]).unwrap(), 0, "a silent connection is closed in the end");
}

#[test]
fn idle_writers_share_a_line_of_the_log_and_one_that_holds_others_up_has_its_own() {
    const IDLERS: usize = 20;
    let lab = Lab::new();
    lab.run("table create t --records 10 value:u64");
    let mut client = connect(&lab.cluster);
    let (nodes, value) =
        (addresses(&mut client), client.open_table("t").unwrap().field::<u64>("value").unwrap());
    let set = |client: &mut Client| {
        assert_eq!(client.update(Update::new().set(0, value, 1).clone()).unwrap(), Outcome::Committed)
    };
    (0..IDLERS).for_each(|_| set(&mut connect(&lab.cluster)));
    wait_until("they are evicted", || {
        total(&nodes, "farline_evictions_total{reason=\"silent\"}") >= IDLERS as f64
    });
    wait_until("that is logged", || logs(&lab).contains("evict"));
    assert!((1..IDLERS / 4).contains(&logs(&lab).matches("evict").count()), "{}", logs(&lab));

    let (options, has_locked, wake) = pausing_with_locks();
    let mut sleeper = Client::connect_with(lab.cluster.name(), options).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| set(&mut sleeper));
        has_locked.recv().unwrap();
        set(&mut client);
        drop(wake);
    });
    wait_until("its eviction is logged", || logs(&lab).contains("reason=\"silent_with_lock\""));
}
