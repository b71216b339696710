//! A firewall that answers with ICMP, as nft's plain `reject` does. The test needs a network namespace of its own.

use crate::rig::{Client, PATIENCE, listener};
use rustix::time::{ClockId, clock_gettime};
use std::process::Command;
use std::time::{Duration, Instant};

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Runs this test again where all of TCP is rejected.
fn run_behind_firewall() {
    let firewall = "ip link set lo up && nft 'add table ip t; \
        add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip protocol tcp reject'";
    let behind = |then: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", &format!("{firewall} && {then}"), "sh"]);
        command
    };
    if !behind("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped, since it needs ip, nft and a network namespace");
    }
    let mut again = behind("IS_BEHIND_FIREWALL=1 \"$@\"");
    again.arg(std::env::current_exe().unwrap()).args(["--exact", std::thread::current().name().unwrap()]);
    let report = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(report.contains("1 passed"), "{report}");
}

#[test]
fn a_link_that_is_rejected_waits_without_spinning() {
    if std::env::var_os("IS_BEHIND_FIREWALL").is_none() {
        return run_behind_firewall();
    }
    let listener = listener();
    let mut client = Client::new(listener.local_addr().unwrap());
    let (started, used) = (Instant::now(), processor_time());
    for tag in 0..2 {
        client.rpc(tag, &[]);
        let mut has_failed = false;
        client.endpoint.poll(&mut client.outbox, PATIENCE, |_, outcome| has_failed = outcome.is_err());
        assert!(has_failed);
    }
    let used = processor_time() - used;
    assert!(used < Duration::from_millis(200), "it used {used:?} of {:?}", started.elapsed());
}
