//! etcd's members follow the machines, and what is said of them is true.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::thread;

use rustix::process::Signal;
use serde_json::Value;

use crate::Machines;
use crate::common::{signal, stop, succeed, wait_until};

impl Machines {
    /// Each is switched off as soon as its drain has returned.
    pub fn drain_together(&self, machines: Range<usize>, operator: usize) {
        self.await_whole(operator, self.hosts.len());
        thread::scope(|scope| {
            for machine in machines {
                scope.spawn(move || {
                    succeed(&mut self.farline(operator, &format!("drain {}:7400", self.hosts[machine])));
                    self.power_off(machine);
                });
            }
        });
    }

    fn status_on(&self, machine: usize) -> Value {
        serde_json::from_slice(&self.farline(machine, "status --json").output().unwrap().stdout)
            .unwrap_or_default()
    }

    pub fn await_whole(&self, machine: usize, nodes: usize) {
        wait_until("the cluster is whole", || {
            let status = self.status_on(machine);
            let states = status["nodes"].as_array().into_iter().flatten().map(|it| it["state"].as_str());
            states.eq(vec![Some("active"); nodes])
                && status["short_shards"] == 0
                && status["rebuilding"] == false
        });
    }

    pub fn etcd_on(&self, machine: usize) -> Option<u32> {
        self.processes_with(&format!("{}\0", self.folder(&machine.to_string()).join("etcd").display())).pop()
    }

    /// The machines whose members have a vote, as this one last saw them.
    fn voters(&self, machine: usize) -> Vec<usize> {
        let members = fs::read_to_string(self.secret(machine).with_added_extension("etcd")).unwrap();
        (0..self.hosts.len()).filter(|&it| members.contains(&format!("\n{}:", self.hosts[it]))).collect()
    }

    fn scrape(&self, machine: usize, path: &str) -> String {
        let (mut stream, mut page) =
            (TcpStream::connect((&*self.hosts[machine], 7403)).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut page).unwrap();
        page
    }

    fn assert_outlives(&self, lost: &[usize], worker: usize) {
        lost.iter().for_each(|&machine| self.power_off(machine));
        succeed(&mut self.farline(worker, "update graph 8.label=1"));
        assert_eq!(succeed(&mut self.farline(worker, "get graph 7")), "7: label=42\n");
    }
}

#[test]
fn etcd_outlives_the_drain_of_all_its_machines_at_once() {
    let machines = Machines::new(10);
    machines.found(0..10, 42);
    machines.drain_together(0..5, 9);
    let etcd = &machines.status_on(9)["etcd"];
    assert_eq!((&etcd["spare_machines"], &etcd["trouble"]), (&2.into(), &Value::Null));
    machines.await_whole(9, 5);
    machines.assert_outlives(&[5, 6], 9);
}

#[test]
fn a_drained_machine_keeps_its_member_until_the_others_can_do_without_it() {
    let machines = Machines::new(5);
    machines.found(0..5, 42);
    machines.await_whole(4, 5);
    let paused = [0, 1].map(|machine| machines.etcd_on(machine).unwrap());
    paused.into_iter().for_each(stop);
    let has_trouble =
        |words: &str| machines.status_on(4)["etcd"]["trouble"].as_str().is_some_and(|it| it.contains(words));
    let mut drain = machines.farline(4, &format!("drain {}:7400", machines.hosts[2])).spawn().unwrap();
    wait_until("the machine is held back", || has_trouble("a drained machine must keep running"));
    assert_eq!((drain.try_wait().unwrap(), machines.voters(4).len()), (None, 5));
    paused.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert!(drain.wait().unwrap().success());
    wait_until("its supervisor has ended", || machines.processes_on(2).is_empty());
    assert!(!machines.folder("2").join("etcd").exists());
    machines.await_whole(4, 4);
    machines.assert_outlives(&[3], 4);
}

#[test]
fn hosts_that_fail_together_have_one_vote_between_them() {
    let machines = Machines::new(7);
    for machine in 0..7 {
        succeed(&mut machines.start_as(machine, machine.max(2), (machine > 0).then_some(0)));
    }
    wait_until("the votes are spread", || matches!(machines.voters(6)[..], [0..3, 3, 4, 5, 6]));
    wait_until("status says so", || machines.status_on(6)["etcd"]["spare_machines"] == 2);
}

#[test]
fn a_member_that_cannot_be_started_makes_way() {
    let machines = Machines::new(6);
    machines.found(0..6, 42);
    let log = machines.folder("2").join("etcd.log");
    fs::remove_file(&log).and_then(|()| fs::create_dir(&log)).unwrap();
    signal(machines.etcd_on(2).unwrap(), Signal::KILL);
    wait_until("the sixth machine has its seat", || machines.voters(5) == [0, 1, 3, 4, 5]);
    machines.await_whole(5, 6);
    machines.assert_outlives(&[0, 1], 5);
}

#[test]
fn status_health_and_metrics_say_how_etcd_stands() {
    let machines = Machines::new(3);
    machines.found(0..3, 42);
    let await_words = |status: &str, health: &str, serving: usize, spare: usize| {
        wait_until(status, || succeed(&mut machines.farline(0, "status")).contains(status));
        wait_until(health, || {
            let page = machines.scrape(0, "/health");
            page.contains(health) && page.contains(if serving == 0 { " 503 " } else { " 200 " })
        });
        let gauges = [format!("etcd_members_serving {serving}\n"), format!("etcd_spare_machines {spare}\n")];
        wait_until("the metrics agree", || {
            gauges.iter().all(|it| machines.scrape(0, "/metrics").contains(it))
        });
    };
    await_words("replicas\nredo log", "serving\n", 3, 1);
    // Its port stays open.
    stop(machines.etcd_on(2).unwrap());
    let silent = format!("loss of a machine: no member serves at {}:7401\n", machines.hosts[2]);
    await_words(&silent, &silent, 2, 0);
    stop(machines.etcd_on(1).unwrap());
    await_words("etcd has no quorum", "etcd has no quorum", 0, 0);
}

#[test]
fn a_first_machine_that_boots_from_an_early_copy_of_its_disk_joins_the_others() {
    let machines = Machines::new(3);
    let [disk, copy] = ["0", "copy"].map(|name| machines.sandbox.path(name));
    succeed(&mut machines.start_as(0, 0, None));
    machines.power_off(0);
    succeed(Command::new("cp").arg("-a").args([&disk, &copy]));
    machines.found(0..3, 42);
    let past = machines.secret(1).with_added_extension("past");
    wait_until("the second has seen the third", || {
        fs::read_to_string(&past).is_ok_and(|it| it.contains(r#""has_grown":true"#))
    });
    machines.power_off(0);
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(&copy, &disk)).unwrap();

    // Until another supervisor tells it, it leads an etcd of its own, which no other machine may believe.
    let supervisors = machines.processes_with("\0supervisor\0");
    supervisors.iter().copied().for_each(stop);
    succeed(&mut machines.start_as(0, 0, None));
    // Nor may the other members take it for the one that they know.
    let etcd_id = |machine: usize| {
        let past = fs::read_to_string(machines.secret(machine).with_added_extension("past")).unwrap();
        serde_json::from_str::<Value>(past.lines().last().unwrap()).unwrap()["cluster_id"].as_u64().unwrap()
    };
    wait_until("the copy has an id of its own", || etcd_id(0) != etcd_id(1));
    let said = succeed(&mut machines.farline(1, "repair"));
    assert!(!said.contains("has no map"), "{said}");
    supervisors.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    machines.await_whole(0, 3);
    wait_until("it has a vote again", || machines.status_on(0)["etcd"]["spare_machines"] == 1);
    assert_eq!(succeed(&mut machines.farline(0, "get graph 7")), "7: label=42\n");
}

#[test]
fn two_former_members_that_boot_from_early_copies_of_their_disks_join_the_others() {
    let machines = Machines::new(5);
    let folders = |machine: usize| ["", "copy-"].map(|it| machines.sandbox.path(&format!("{it}{machine}")));
    succeed(&mut machines.start_as(0, 0, None));
    succeed(&mut machines.start_as(1, 1, Some(0)));
    wait_until("both have a vote", || (0..2).all(|it| machines.voters(it) == [0, 1]));
    for machine in 0..2 {
        machines.power_off(machine);
        succeed(Command::new("cp").arg("-a").args(folders(machine)));
    }
    let start_both = || {
        thread::scope(|scope| {
            for mut command in (0..2).map(|it| machines.start_as(it, it, None)) {
                scope.spawn(move || succeed(&mut command));
            }
        })
    };
    start_both();
    (2..5).for_each(|it| _ = succeed(&mut machines.start_as(it, it, Some(0))));
    succeed(&mut machines.farline(2, "table create graph --records 9 label:u64"));
    wait_until("all have a vote", || machines.voters(2).len() == 5);
    machines.drain_together(0..2, 2);
    wait_until("the first two have lost theirs", || (2..5).all(|it| machines.voters(it) == [2, 3, 4]));
    for machine in 0..2 {
        machines.power_off(machine);
        let [disk, copy] = folders(machine);
        fs::remove_dir_all(&disk).and_then(|()| fs::rename(copy, disk)).unwrap();
    }

    start_both();
    succeed(&mut machines.farline(2, "update graph 7.label=42"));
    machines.await_whole(2, 5);
    wait_until("all have a vote again", || (0..5).all(|it| machines.voters(it).len() == 5));
    assert_eq!(succeed(&mut machines.farline(1, "get graph 7")), "7: label=42\n");
}

#[test]
fn a_supervisor_that_has_missed_the_replacement_of_all_members_finds_the_new_ones() {
    let machines = Machines::new(11);
    machines.found(0..11, 42);
    let on_the_last = machines.processes_on(10);
    let sleeper =
        machines.processes_with("\0supervisor\0").into_iter().find(|it| on_the_last.contains(it)).unwrap();
    stop(sleeper);
    machines.drain_together(0..5, 7);
    signal(sleeper, Signal::CONT);
    wait_until("it knows them", || machines.voters(10) == [5, 6, 7, 8, 9]);
}

#[test]
fn a_stop_during_a_handover_leaves_etcd_on_the_machines_that_stay() {
    let machines = Machines::new(8);
    machines.found(0..8, 42);
    machines.await_whole(7, 8);
    let drain = |machine: usize| {
        let mut command = machines.farline(7, &format!("drain {}:7400", machines.hosts[machine]));
        command.stdout(Stdio::piped()).spawn().unwrap()
    };
    for mut drain in Vec::from_iter((0..5).map(drain)) {
        let said = BufReader::new(drain.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert!(said.contains("has left"), "{said}");
        drain.kill().and_then(|()| drain.wait()).unwrap();
    }
    succeed(&mut machines.farline(7, "stop"));
    (0..8).for_each(|machine| machines.power_off(machine));
    machines.start_together(5..8);
    wait_until("the records are back", || {
        machines.farline(7, "get graph 7").output().unwrap().stdout == b"7: label=42\n"
    });
}

#[test]
fn nodes_follow_the_members_though_nothing_can_be_noted_in_their_homes() {
    let machines = Machines::new(5);
    succeed(&mut machines.start_as(0, 0, None));
    for machine in 1..5 {
        // No file can take the place of a folder, even for root.
        fs::create_dir_all(machines.secret(machine).with_added_extension("etcd")).unwrap();
        fs::write(machines.sandbox.path(&format!("{machine}/.cache")), "").unwrap();
        succeed(&mut machines.start_as(machine, machine, Some(0)));
    }
    succeed(&mut machines.farline(0, "table create graph --records 9 label:u64"));
    machines.await_whole(0, 5);
    wait_until("all have a vote", || machines.voters(0).len() == 5);
    machines.power_off(0);
    machines.await_whole(0, 4);
}

#[test]
fn a_drain_that_cannot_end_leaves_etcd_its_five_members() {
    let machines = Machines::new(5);
    for machine in 0..5 {
        succeed(machines.start_as(machine, machine, (machine > 0).then_some(0)).args(["--memory", "16MiB"]));
    }
    machines.await_whole(0, 5);
    succeed(&mut machines.farline(0, "table create graph --records 380000 label:u64"));
    succeed(&mut machines.farline(0, "update graph 7.label=42"));
    let drain = machines.farline(0, &format!("drain {}:7400", machines.hosts[4])).output().unwrap();
    assert_eq!(drain.status.code(), Some(4), "{drain:?}");
    let is_held_back = || machines.status_on(0)["etcd"]["trouble"].to_string().contains("must keep running");
    wait_until("the member is known to be leaving", is_held_back);
    // The supervisors look twice a second.
    thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(machines.voters(0).len(), 5);
    [2, 3].into_iter().for_each(|machine| machines.power_off(machine));
    assert_eq!(succeed(&mut machines.farline(0, "get graph 7")), "7: label=42\n");
}

#[test]
fn a_machine_without_a_node_finds_etcd_after_all_its_members_have_moved() {
    let machines = Machines::new(8);
    machines.found(0..5, 42);
    machines.await_whole(0, 5);
    let heads = [8, 9];
    for head in heads {
        fs::create_dir_all(machines.secret(head).parent().unwrap()).unwrap();
        fs::copy(machines.secret(0), machines.secret(head)).unwrap();
        succeed(&mut machines.farline(head, "status"));
    }
    (5..8).for_each(|machine| _ = succeed(&mut machines.start_as(machine, machine, Some(0))));
    machines.await_whole(7, 8);
    heads.into_iter().for_each(|head| _ = succeed(&mut machines.farline(head, "get graph 7")));
    machines.drain_together(0..5, 7);

    wait_until("etcd has been found", || machines.status_on(8)["etcd"]["has_quorum"] == true);
    assert_eq!(crate::common::json(&mut machines.farline(9, "stop"))["is_map_cleared"], true);
}
