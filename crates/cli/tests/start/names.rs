//! A name leads to the cluster that it names, or to a refusal.

use std::fs::{self, File};
use std::ops::Range;
use std::process::{Command, Stdio};

use crate::Machines;
use crate::common::{fail, libfaketime, stop, succeed, wait_until};
use crate::etcd_server::{EtcdServer, free_endpoint};

const DOUBT: &str = "another cluster than";

fn printed_name(output: &str) -> String {
    output.split_once("FARLINE_CLUSTER=").unwrap().1.lines().next().unwrap().into()
}

impl Machines {
    /// Starts a cluster whose record 7 has this label, and returns the name that its first machine has printed.
    pub fn found(&self, machines: Range<usize>, label: u64) -> String {
        let first = machines.start;
        let name = printed_name(&succeed(&mut self.start_as(first, first, None)));
        machines.skip(1).for_each(|it| _ = succeed(&mut self.start_as(it, it, Some(first))));
        for command in ["table create graph --records 9 label:u64", &format!("update graph 7.label={label}")]
        {
            succeed(self.farline(first, command).args(["--cluster", &name]));
        }
        name
    }

    fn get(&self, machine: usize, name: &str) -> Command {
        self.farline(machine, &format!("get graph 7 --cluster {name}"))
    }

    /// Leaves etcd as a release does that keeps no record of its members there.
    fn erase_ledger(&self, machine: usize) {
        let (body, path) = (r#"{"key": "L2ZhcmxpbmUvbGFiL3NlYXRz"}"#, self.sandbox.path("request"));
        fs::write(
            &path,
            format!("POST /v3/kv/deleterange HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()),
        )
        .unwrap();
        let mut client = Command::new("openssl");
        client.args(["s_client", "-quiet", "-connect", &format!("{}:7401", self.hosts[machine])]);
        client
            .args(["-cert", "etcd-cert.pem", "-key", "etcd-key.pem"])
            .current_dir(self.folder(&machine.to_string()));
        let answer = client.stdin(File::open(path).unwrap()).output().unwrap().stdout;
        assert!(String::from_utf8_lossy(&answer).contains("deleted"));
    }
}

#[test]
fn a_command_that_names_another_cluster_is_not_carried_out_on_this_one() {
    let machines = Machines::new(6);
    let (ours, theirs) = (machines.found(0..3, 111), machines.found(3..6, 222));
    let names = [machines.name_of(3..6), machines.name_of(3..4), theirs];
    for name in &names {
        fail(&mut machines.get(1, name), DOUBT);
        for command in ["table drop graph", "stop", "restore --force", "repair"] {
            fail(machines.farline(1, command).args(["--cluster", name]), DOUBT);
        }
        fail(machines.farline(1, "start --join").arg(name), DOUBT);
        assert_eq!(
            succeed(machines.get(1, name).env("FARLINE_SECRET_FILE", machines.secret(3))),
            "7: label=222\n"
        );
    }
    // As it was printed before a machine went from one cluster to the other.
    fail(&mut machines.get(1, &machines.name_of(2..5)), DOUBT);
    (3..6).for_each(|machine| machines.power_off(machine));
    names.iter().for_each(|name| fail(&mut machines.get(1, name), DOUBT));
    assert_eq!(succeed(&mut machines.get(1, &ours)), "7: label=111\n");
}

#[test]
fn names_outlast_all_the_machines_in_them() {
    let machines = Machines::new(6);
    let printed = machines.found(0..3, 42);
    let names = [printed.clone(), machines.name_of(0..1), machines.name_of(0..3), machines.name_of(1..2)];
    (3..6).for_each(|it| _ = succeed(&mut machines.start_as(it, it, Some(1))));
    machines.drain_together(0..3, 5);
    let assert_found = |name: &String| assert_eq!(succeed(&mut machines.get(5, name)), "7: label=42\n");
    names.iter().for_each(assert_found);

    machines.erase_ledger(5);
    let past = machines.secret(5).with_added_extension("past");
    wait_until("the past is forgotten", || {
        fs::read_to_string(&past).unwrap().contains(r#""is_whole":false"#)
    });
    names.iter().for_each(assert_found);

    // The first machine founds another cluster, whose name differs in the mark alone.
    fs::remove_dir_all(machines.sandbox.path("0")).unwrap();
    let other = printed_name(&succeed(&mut machines.start_as(0, 0, None)));
    [&other, &names[1]].into_iter().for_each(|name| fail(&mut machines.get(5, name), DOUBT));
    assert_found(&printed);
}

#[test]
fn a_machine_joins_the_cluster_that_is_named_or_says_why_not() {
    let machines = Machines::new(2);
    let other = printed_name(&succeed(&mut machines.start_as(1, 1, None)));
    succeed(&mut machines.start_as(0, 0, None));
    machines.power_off(0);
    fail(&mut machines.start_as(0, 0, Some(1)), "the secret on standard input is of another cluster");
    fail(machines.farline(0, "start --join").arg(&other), DOUBT);
    fail(machines.start_as(0, 0, Some(1)).stdin(Stdio::null()), DOUBT);
    let folder = machines.folder("0");
    fail(
        machines.farline(0, "start --name new --data").arg(folder.parent().unwrap()),
        "is of another cluster",
    );

    fs::remove_file(machines.secret(0)).and_then(|()| fs::remove_dir_all(folder)).unwrap();
    let joined = printed_name(&succeed(&mut machines.start_as(0, 0, Some(1))));
    assert_eq!(joined.split_once('@').unwrap().1, other.split_once('@').unwrap().1);
}

#[test]
fn a_machine_whose_clock_says_1970_can_use_etcd() {
    let machines = Machines::new(1);
    succeed(&mut machines.start(0));
    let clock = [("FAKETIME", "@1970-01-02 00:00:00"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    succeed(machines.farline(0, "repair").envs(clock).env("LD_PRELOAD", libfaketime()));
}

#[test]
fn a_members_address_is_refused_once_another_cluster_answers_there() {
    let machines = Machines::new(3);
    let ours = machines.found(0..3, 42);
    machines.power_off(0);
    fs::remove_dir_all(machines.sandbox.path("0")).unwrap();
    succeed(&mut machines.start_as(0, 0, None));
    fail(&mut machines.get(1, &machines.name_of(0..1)), DOUBT);
    for name in [ours, machines.name_of(0..3)] {
        assert_eq!(succeed(&mut machines.get(1, &name)), "7: label=42\n");
    }
}

#[test]
fn any_name_finds_the_node_beside_it_while_etcd_is_down() {
    let machines = Machines::new(3);
    let printed = machines.found(0..3, 42);
    machines.await_whole(2, 3);
    (0..2).for_each(|machine| stop(machines.etcd_on(machine).unwrap()));
    for name in [printed, machines.name_of(0..3)] {
        let _ = fs::remove_file(machines.secret(2).with_added_extension("nodes"));
        assert_eq!(succeed(&mut machines.get(2, &name)), "7: label=42\n");
    }
}

#[test]
fn a_running_machine_does_not_claim_to_have_joined_a_cluster_in_another_etcd() {
    let (machines, etcd) = (Machines::new(1), EtcdServer::start());
    succeed(machines.start_as(0, 0, None).args(["--etcd", &etcd.endpoint]));
    succeed(&mut machines.farline(0, &format!("start --join {}", etcd.cluster("lab"))));
    fail(
        &mut machines.farline(0, &format!("start --join etcd://{}/lab", free_endpoint())),
        "is of another cluster",
    );
}

#[test]
fn a_machine_without_a_member_is_not_started_again_with_another_clusters_secret() {
    let machines = Machines::new(9);
    machines.found(0..6, 111);
    machines.found(6..9, 222);
    machines.power_off(5);
    let mut start = machines.farline(8, "start --data");
    fail(start.arg(machines.folder("5").parent().unwrap()), "is of a cluster with another secret");
    succeed(&mut machines.farline(5, "start"));
}
