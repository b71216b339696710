//! A node that ends unasked in a test leaves its exit status or signal in that test's output.

mod common;

use std::{env, fs};

use common::{Sandbox, cluster_with, run_again, signal, succeed, this_test, wait_until};
use farline_admin::local::Plan;
use rustix::process::Signal;

const IN_CHILD: &str = "FARLINE_TEST_ENDS_NODES";

fn end(pid: u32, how: Signal) {
    signal(pid, how);
    wait_until("it has ended", || {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.contains("Z (zombie)") && status.contains("Threads:\t1\n")
    });
}

#[test]
fn whether_the_test_started_it_as_part_of_a_cluster_or_by_hand() {
    if env::var_os(IN_CHILD).is_some() {
        let (cluster, sandbox) = (cluster_with(Plan { nodes: 3, ..Plan::default() }), Sandbox::new());
        end(cluster.pids()[1], Signal::TERM);
        drop(cluster);
        succeed(&mut sandbox.farline("secret --cluster lab"));
        end(sandbox.farline("node --cluster lab").spawn().unwrap().id(), Signal::KILL);
        panic!("the test fails");
    }
    let output = run_again(&this_test()).env(IN_CHILD, "").output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    for words in ["had ended with signal: 15 (SIGTERM); its log ends:", "had ended with signal: 9 (SIGKILL)"]
    {
        assert!(printed.contains(words), "no {words:?} in {printed}");
    }
}
