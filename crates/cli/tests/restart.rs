//! A node waits for what a killed one has yet to let go of, but not for what is really in use.

mod common;

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::Child;

use common::{Sandbox, assert_serves, fail, succeed, wait_until};
use farline_config::ClusterName;
use farline_protocol::map::Configuration;

fn listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

/// The test stands in for the killed node, and lets go of each thing only once the new one has met it.
#[test]
fn a_node_waits_for_its_data_directory_and_its_addresses() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let start = |machine: &str, options: &str| {
        let mut node = sandbox.farline(&format!("node --cluster lab --nodes 3 --machine {machine}{options}"));
        node.stderr(File::create(sandbox.path(machine)).unwrap()).spawn().unwrap()
    };
    let others = [start("b", ""), start("c", "")];

    fs::create_dir(sandbox.path("disk")).unwrap();
    let disk = File::open(sandbox.path("disk")).unwrap();
    disk.lock().unwrap();
    let listeners = [listener(), listener()];
    let [agent, metrics] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let mut node = start("a", &format!(" --data disk --listen {agent} --metrics {metrics}"));
    let mut await_waiting = |what: String| {
        wait_until("the node says what it waits for", || {
            let log = fs::read_to_string(sandbox.path("a")).unwrap();
            assert!(node.try_wait().unwrap().is_none(), "it has ended:\n{log}");
            log.contains(&format!("{what} is in use; waiting"))
        });
    };
    await_waiting("disk".into());
    drop(disk);
    for listener in listeners {
        await_waiting(listener.local_addr().unwrap().to_string());
    }
    assert_serves(sandbox.path("lab").to_str().unwrap());

    for mut node in others.into_iter().chain([node]) {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
}

#[test]
fn a_node_whose_address_stays_in_use_says_so_and_ends() {
    let (sandbox, holder) = (Sandbox::new(), listener());
    let address = holder.local_addr().unwrap();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let mut node = sandbox.farline(&format!("node --cluster lab --listen {address}"));
    fail(&mut node, &format!("cannot listen on {address}: Address already in use"));
}

#[test]
fn a_second_try_at_the_first_start_serves_though_the_store_lists_the_processes_of_the_first() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let start = |machine: usize| {
        let mut node =
            sandbox.farline(&format!("node --cluster lab --nodes 5 --agent-threads 1 --machine m{machine}"));
        node.stderr(File::create(sandbox.path(&format!("log-{machine}"))).unwrap()).spawn().unwrap()
    };
    let end = |mut node: Child| _ = node.kill().and_then(|()| node.wait()).unwrap();
    let mut store = ClusterName::Directory(sandbox.path("lab")).config_store();
    let mut stored = || store.read().unwrap().map(|(_, bytes)| Configuration::from_stored(&bytes).unwrap());
    let first_try = [1, 2, 3, 4].map(start);
    wait_until("four have enrolled", || stored().is_some_and(|it| it.founders.len() == 4));
    first_try.into_iter().for_each(end);

    let mended = start(0);
    wait_until("it has drawn a map of the dead", || stored().is_some_and(|it| it.proposed.0 > 0));
    let second_try = [1, 2, 3, 4].map(start);
    assert_serves(sandbox.path("lab").to_str().unwrap());
    second_try.into_iter().chain([mended]).for_each(end);
}
