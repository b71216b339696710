//! `farline top` on machines in network namespaces, one of which loses packets.

use std::process::{Command, Stdio};
use std::time::Instant;

use farline_lab::hosts::Hosts;

use crate::common::{FARLINE, Sandbox, json, succeed, this_test, wait_until};

const INSIDE_VARIABLE: &str = "FARLINE_TEST_HAS_NAMESPACES";
const MACHINES: usize = 4;

/// Runs this test again in namespaces whose processes all end with it.
fn run_inside() {
    let inside = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]);
        command
    };
    if !inside().args(["nft", "add table ip t"]).status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped, since it needs ip, nft and a network namespace");
    }
    let mut again = inside();
    again.arg(std::env::current_exe().unwrap()).args(["--exact", "--nocapture", &this_test()]);
    let report = succeed(again.env(INSIDE_VARIABLE, "1"));
    assert!(report.contains("1 passed"), "{report}");
    println!("{report}");
}

#[test]
#[expect(clippy::zombie_processes, reason = "they end with the namespace")]
fn top_names_a_machine_that_loses_one_packet_in_a_hundred_in_either_direction() {
    if std::env::var_os(INSIDE_VARIABLE).is_none() {
        return run_inside();
    }
    let (hosts, sandbox) = (Hosts::routed(MACHINES).unwrap(), Sandbox::new());
    let farline = |machine: usize, arguments: &str| {
        let mut command = hosts.command(machine, FARLINE);
        command.args(arguments.split(' ')).env("FARLINE_CLUSTER", sandbox.path("lab"));
        command.current_dir(sandbox.path("")).env("HOME", sandbox.path(""));
        command
    };
    std::fs::create_dir(sandbox.path("lab")).unwrap();
    succeed(&mut farline(0, "secret"));
    for (machine, host) in hosts.hosts.iter().enumerate() {
        let node = format!("node --nodes {MACHINES} --agent-threads 1 --memory 64MiB --listen {host}:7400");
        farline(machine, &node).stderr(Stdio::null()).spawn().unwrap();
    }
    wait_until("it serves", || farline(0, "status").output().unwrap().status.success());
    let load = "bench moves --records 10000 --workers 1 --rate 5000 --seconds 200";
    farline(0, load).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let top = || json(&mut farline(0, "top --interval 0.3"));
    wait_until("the load runs", || top()["clients"][0]["machine"] == "machine-0");

    for (machine, end) in [(2, "daddr"), (1, "saddr")] {
        let rules = format!(
            "add table ip t; add chain ip t c {{ type filter hook forward priority 0; }}; \
             add rule ip t c ip {end} {} numgen random mod 100 == 0 drop",
            hosts.hosts[machine]
        );
        succeed(Command::new("nft").arg(rules));
        let (began, name) = (Instant::now(), format!("machine-{machine}"));
        wait_until("top names it", || top()["lossy_machine"] == *name);
        println!("{name} was named after {:.1?}", began.elapsed());
        wait_until("its text does too", || {
            succeed(&mut farline(0, "top --interval 0.1")).contains(&format!("{name} loses packets"))
        });
        succeed(Command::new("nft").arg("delete table ip t"));
    }
}
