//! What a large cluster asks of an etcd that stands still is bounded by its processes. It is counted, and not timed.

use std::net::SocketAddr;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;

use crate::common::{Sandbox, signal, stop, succeed, wait_until};
use crate::etcd_server::{EtcdServer, free_endpoint};
use crate::rig::wait_until_whole;

/// That is a crowd.
const NODES: usize = 33;
/// A local question, a read and two swaps.
const CONNECTIONS_MAX: usize = 4;
/// Only after this is a request given up.
const REQUEST_LIMIT: Duration = Duration::from_secs(15);

struct Nodes(Vec<Child>);

impl Drop for Nodes {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
    }
}

/// What the kernel holds for a member that stands still, and so accepts, reads and closes nothing.
#[derive(Debug, Default)]
struct Backlog {
    connections: usize,
    /// A connection carries the next only after an answer.
    calls: usize,
    given_up: usize,
}

fn backlog(etcd: &EtcdServer) -> Backlog {
    let [established, closed_by_caller] = ["01", "08"];
    let local = format!("0100007F:{:04X}", etcd.endpoint.parse::<SocketAddr>().unwrap().port());
    let mut backlog = Backlog::default();
    for row in fs::read_to_string("/proc/net/tcp").unwrap().lines() {
        let [_, address, _, state, queues, ..] = Vec::from_iter(row.split_whitespace())[..] else { continue };
        if address == local && [established, closed_by_caller].contains(&state) {
            let has_call = u32::from_str_radix(&queues[9..], 16).unwrap() > 1;
            backlog.connections += 1;
            backlog.calls += usize::from(has_call);
            backlog.given_up += usize::from(has_call && state == closed_by_caller);
        }
    }
    backlog
}

#[test]
fn a_crowd_that_waits_for_etcd_keeps_a_few_connections_for_each_node_and_gives_no_call_up() {
    let (etcd, sandbox) = (EtcdServer::start(), Sandbox::without_log());
    // The second member refuses, as one that has crashed does.
    let name = format!("etcd://{},{}/lab", etcd.endpoint, free_endpoint());
    succeed(&mut sandbox.farline(&format!("secret --cluster {name}")));
    let start = |machine| {
        let options = "--agent-threads 1 --memory 64MiB --history 4MiB --log 16MiB";
        let arguments = format!("node --cluster {name} --nodes {NODES} --machine m{machine} {options}");
        sandbox.farline(&arguments).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = Nodes((0..NODES).map(start).collect());
    wait_until("it serves", || {
        sandbox.farline(&format!("table list --cluster {name}")).output().unwrap().status.success()
    });
    let map = wait_until_whole(&name, NODES);

    // Without witnesses, every member has a reason to read the store.
    let witnesses = Vec::from_iter(map.witnesses().iter().map(|it| map.members[it.index()].pid));
    let began = Instant::now();
    etcd.silence();
    witnesses.iter().copied().for_each(stop);
    thread::sleep(Duration::from_secs(8));
    let mut found = backlog(&etcd);
    while found.calls < NODES / 2 {
        assert!(began.elapsed() < 4 * REQUEST_LIMIT, "too few nodes ask: {found:?}");
        thread::sleep(Duration::from_millis(200));
        found = backlog(&etcd);
    }
    // A machine that has held this test up must not fail it.
    let renewals = (began.elapsed().as_secs() + 1) as usize / REQUEST_LIMIT.as_secs() as usize;
    let most = CONNECTIONS_MAX * nodes.0.len();
    assert!(found.connections <= most * (1 + renewals), "{found:?}");
    assert!(found.calls <= 2 * NODES * (1 + renewals), "{found:?}");
    assert!(found.given_up <= most * renewals, "{found:?}");

    witnesses.iter().for_each(|&pid| signal(pid, Signal::CONT));
    etcd.wake();
    succeed(&mut sandbox.farline(&format!("table create t --cluster {name} --records 1 x:u64")));
}
