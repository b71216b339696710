//! Nodes that are short of descriptors or threads turn work away, and go on.

mod common;

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use common::{Sandbox, assert_serves, map, signal, succeed, wait_until};
use farline_admin::local::ClusterDirectory;
use farline_config::ClusterName;
use farline_protocol::wire::message::{self, Request};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Endpoint, Secret};
use farline_verbs::{Outbox, Tag};
use rustix::process::Signal;

const DESCRIPTORS: usize = 128;

fn start_with_few_descriptors(sandbox: &Sandbox, options: &str) -> String {
    let up = sandbox.farline(&format!("up --nodes 4 --cluster lab{options}"));
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={DESCRIPTORS}")).arg(up.get_program()).args(up.get_args());
    succeed(limited.current_dir(sandbox.path("")).env("TMPDIR", sandbox.path("").components().as_path()));
    sandbox.path("lab").to_str().unwrap().to_owned()
}

/// Connects idle clients until many have been turned away, and returns them with the reasons.
fn crowd(cluster: &str) -> (Vec<Endpoint>, Vec<String>) {
    let (before, secret) = (map(cluster), cluster.parse::<ClusterName>().unwrap().secret().unwrap());

    let (mut idlers, mut reasons) = (Vec::new(), Vec::new());
    while idlers.len() < DESCRIPTORS && reasons.len() < 40 {
        let mut idler = Endpoint::new(Secret::from_bytes(secret).with_protocol(PROTOCOL));
        let (mut outbox, mut unanswered) = (Outbox::default(), before.members.len());
        for member in &before.members {
            let peer = outbox.peer(member.address);
            outbox.rpc(peer, Tag(0), &message::encode(&Request::Describe(None)));
        }
        while unanswered > 0 {
            idler.poll(&mut outbox, Duration::from_secs(1), |_, result| {
                unanswered -= 1;
                reasons.extend(result.err().map(|fault| fault.to_string()));
            });
        }
        idlers.push(idler);
    }
    (idlers, reasons)
}

#[test]
fn a_crowd_of_clients_keeps_no_scheduled_checkpoint_from_being_taken() {
    let sandbox = Sandbox::new();
    let cluster = start_with_few_descriptors(&sandbox, " --checkpoint-every 1s");
    succeed(&mut sandbox.farline("table create kept --records 10 label:u64 --cluster lab"));
    let taken = || ClusterDirectory::new(&sandbox.path("lab")).checkpoints().unwrap_or_default();
    // A checkpoint that is under way leaves its descriptors free as it ends, so the crowd keeps growing.
    let (mut crowds, mut seen) = (Vec::new(), BTreeSet::new());
    for _ in 0..3 {
        crowds.push(crowd(&cluster));
        seen.extend(taken());
        wait_until("another checkpoint has been taken", || !taken().is_subset(&seen));
    }
    assert!(crowds[2].1.iter().any(|reason| reason.contains("no descriptors left")), "{:?}", crowds[2].1);
}

#[test]
fn idle_clients_leave_the_descriptors_that_a_failover_needs() {
    let sandbox = Sandbox::new();
    let cluster = start_with_few_descriptors(&sandbox, "");
    let (before, (idlers, reasons)) = (map(&cluster), crowd(&cluster));
    let victim = &before.members[3];
    signal(victim.pid, Signal::KILL);
    wait_until("the node has left the map", || map(&cluster).index_of(victim.id).is_none());
    assert!(reasons.iter().any(|reason| reason.contains("no descriptors left")), "{reasons:?}");

    drop(idlers);
    assert_serves(&cluster);
}

/// Preloaded, this lets a job's thread start only one other while the working directory has a file named `scarce`.
const FEW_THREADS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    static __thread int started;
    char name[16] = "";
    prctl(PR_GET_NAME, name);
    if (strcmp(name, "checkpoint") == 0 && access("scarce", F_OK) == 0 && started++ > 0) return EAGAIN;
    int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return create(thread, attributes, body, argument);
}
"#;

#[test]
fn a_restore_goes_on_with_the_loaders_that_it_can_start() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("shim.c"), FEW_THREADS).unwrap();
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    succeed(Command::new("cc").args(compile).current_dir(sandbox.path("")));
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster lab"));
    succeed(farline("up --nodes 3").env("LD_PRELOAD", sandbox.path("shim.so")));
    succeed(&mut farline("table create kept --records 1000 label:u64"));
    let changes: String = (0..1000).map(|id| format!(" {id}.label=42")).collect();
    succeed(&mut farline(&format!("update kept{changes}")));
    succeed(&mut farline("checkpoint"));

    std::fs::write(sandbox.path("scarce"), "").unwrap();
    succeed(&mut farline("restore --checkpoint LAST --force"));
    assert!(succeed(&mut farline("get kept 7")).contains("label=42"));
}
