//! Checkpoints that nobody asks for. Only one test leaves their times to the nodes.

use std::fs::File;
use std::net::TcpListener;
use std::process::Stdio;
use std::time::{Duration, Instant, UNIX_EPOCH};

use farline::rpc::Rpc;
use farline::{Schema, Type};
use farline_admin::RestoreTable;
use farline_protocol::timing::STANDSTILL_MAX;
use farline_protocol::wire::message::{Request, Response};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Sandbox, calm_map, fail, json, libfaketime, signal, succeed, wait_until};
use crate::keeping::{take, with_room_for};
use crate::lab::{Lab, create_tables};

/// The oldest comes first.
fn listed(lab: &Lab) -> Vec<String> {
    let catalogue = farline_admin::checkpoints(&lab.name(), &[]).unwrap();
    catalogue.checkpoints.into_iter().rev().map(|it| it.name).collect()
}

/// As the sequencer's process does.
fn take_scheduled(lab: &Lab) -> Result<(), String> {
    let map = lab.map();
    farline_admin::take_scheduled_checkpoint(&lab.name(), map.members[map.sequencer().index()].id)
}

fn scheduled(lab: &Lab) -> String {
    take_scheduled(lab).unwrap();
    listed(lab).pop().unwrap()
}

fn checkpoint_status(lab: &Lab) -> Value {
    json(&mut lab.farline("status"))["checkpoint"].take()
}

#[test]
fn each_kind_replaces_only_its_own_and_the_last_with_a_dropped_table_stays() {
    let lab = Lab::new(3);
    let asked_for = take(&lab, "");
    lab.client().create_table_for(1, "job-1/level", &Schema::new().plain("label", Type::U64), 1).unwrap();
    scheduled(&lab);
    succeed(&mut lab.farline("table drop job-1/level"));
    let with_wide = scheduled(&lab);
    succeed(&mut lab.farline("table drop wide"));
    succeed(&mut lab.farline("table create wide --records 1 label:u64"));
    let [_, second, third] = [(); 3].map(|()| scheduled(&lab));
    assert_eq!(listed(&lab), [&*asked_for, &with_wide, &second, &third]);
    let next = take(&lab, " --keep 1");
    assert_eq!(listed(&lab), [with_wide, second, third, next]);
    assert_eq!(succeed(&mut lab.farline("checkpoint list")).matches("on schedule").count(), 3);
}

#[test]
fn a_full_disk_fails_a_scheduled_one_and_costs_none_that_was_asked_for() {
    with_room_for(2.5, true, |lab| {
        let kept = [take(lab, ""), scheduled(lab)];
        let failure = take_scheduled(lab).unwrap_err();
        assert!(failure.contains("its disk has no room"), "{failure}");
        assert!(checkpoint_status(lab)["failure"].as_str().unwrap().contains("its disk has no room"));
        assert_eq!(listed(lab), kept);
        lab.change_tables();
        (0..3).for_each(|node| std::fs::remove_dir_all(lab.file(node, &kept[1], "")).unwrap());
        take(lab, "");
        assert_eq!(checkpoint_status(lab)["failure"], Value::Null);
    });
}

#[test]
fn the_last_with_a_users_table_stays_whatever_that_was_called() {
    let lab = Lab::new(3);
    let last = ["job-42/results", "job-42/run", "unfinished-table-1"].map(|name| {
        succeed(&mut lab.farline(&format!("table create {name} --records 1 label:u64")));
        let with_it = scheduled(&lab);
        succeed(&mut lab.farline(&format!("table drop {name}")));
        with_it
    });
    (0..3).for_each(|_| drop(scheduled(&lab)));
    assert!(listed(&lab).starts_with(&last), "{last:?} are not among {:?}", listed(&lab));
}

#[test]
fn one_with_fewer_copies_of_a_dropped_table_does_not_displace_one_with_more() {
    let lab = Lab::new(3);
    let is_everywhere = |name: &String| (0..3).all(|node| lab.folders(node).contains(name));
    let [full, thin] =
        lab.with_every_member(|| [(); 2].map(|()| scheduled(&lab)), |it| it.iter().all(is_everywhere));
    (0..2).for_each(|node| std::fs::remove_dir_all(lab.file(node, &thin, "")).unwrap());
    succeed(&mut lab.farline("table drop wide"));
    (0..3).for_each(|_| drop(scheduled(&lab)));
    assert!(is_everywhere(&full));
}

#[test]
fn an_empty_mark_on_one_disk_does_not_make_a_scheduled_one_pass_for_one_that_was_asked_for() {
    let lab = Lab::new(3);
    let (asked_for, damaged) = (take(&lab, ""), scheduled(&lab));
    File::create(lab.file(0, &damaged, "confirmed")).unwrap();
    let [_, second, third] = [(); 3].map(|()| scheduled(&lab));
    let next = take(&lab, "");
    assert_eq!(listed(&lab), [asked_for, second, third, next]);
}

#[test]
fn a_long_restore_holds_the_schedule_back_to_its_end() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("up --nodes 3 --checkpoint-every 1s"));
    succeed(&mut lab.farline("table create labels --records 1 label:u64"));
    wait_until("a checkpoint is taken", || !listed(&lab).is_empty());
    let wanted = RestoreTable {
        checkpoint: lab.last(),
        table: "labels".into(),
        force: true,
        ..RestoreTable::default()
    };
    // The hold of a command that has gone lapses after a minute, and three further checkpoints would replace the source.
    let mut delay = Some(STANDSTILL_MAX + Duration::from_secs(8));
    let restored = farline_admin::restore_table(&lab.name(), &wanted, |progress| {
        delay.take_if(|_| progress.stage == "creating").into_iter().for_each(std::thread::sleep);
    });
    restored.unwrap();
}

#[test]
fn the_status_tells_of_a_checkpoint_that_failed_before_any_save() {
    let lab = Lab::new(3);
    take(&lab, "");
    let link = lab.disk(1).join("checkpoint-1-000000000000000a-1-1");
    std::os::unix::fs::symlink("nowhere", &link).unwrap();
    fail(&mut lab.farline("checkpoint"), "leads nowhere");
    assert!(checkpoint_status(&lab)["failure"].as_str().is_some_and(|it| it.contains("leads nowhere")));
    std::fs::remove_file(link).unwrap();
    take(&lab, "");
    assert_eq!(checkpoint_status(&lab)["failure"], Value::Null);
}

#[test]
fn those_of_a_cluster_that_began_empty_do_not_displace_the_one_that_is_yet_to_be_restored() {
    let lab = Lab::new(3);
    let (old, before) = (scheduled(&lab), lab.contents());
    lab.cut_power();
    lab.up(3);
    assert_eq!(scheduled(&lab), old);
    assert!(succeed(&mut lab.farline("status")).contains(&format!("--checkpoint {old}` brings it back")));
    lab.client().create_table("other", &Schema::new().plain("label", Type::U64), 1).unwrap();
    let [_, second, third] = [(); 3].map(|()| scheduled(&lab));
    assert_eq!(listed(&lab), [&*old, &second, &third]);
    fail(&mut lab.farline("restore --force"), crate::choosing::UNNAMED);
    succeed(&mut lab.farline(&format!("restore --force --checkpoint {old}")));
    assert!(lab.contents() == before);
}

#[test]
fn after_a_power_cut_status_gives_the_command_that_restores_what_the_nodes_saved_by_themselves() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline("secret"));
    // No other test has this address, so its ports stay free.
    let [_, a, b, c] = (std::process::id() | 1 << 23).to_be_bytes();
    let listeners = [(); 3].map(|()| TcpListener::bind(format!("127.{a}.{b}.{c}:0")).unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let start = || {
        [0, 1, 2].map(|node| {
            let place = format!("--machine m{node} --data disk-{node} --listen {}", addresses[node]);
            let mut command =
                lab.farline(&format!("node --nodes 3 --agent-threads 1 --checkpoint-every 1s {place}"));
            command.stderr(File::create(lab.sandbox.path(&format!("log-{node}"))).unwrap()).spawn().unwrap()
        })
    };
    let old = start();
    crate::common::assert_serves(&lab.name());
    create_tables(&mut lab.client());
    let before = lab.contents();
    let filled = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    wait_until("a later checkpoint is taken", || {
        checkpoint_status(&lab)["unix_milliseconds"].as_u64() > Some(filled)
    });
    lab.cut_power();

    let (new, mut printed) = (start(), String::new());
    let options = farline::Options::default;
    let outage = || farline_admin::status(&lab.name(), options()).ok()?.outage;
    wait_until("the new nodes answer", || outage().is_some_and(|it| it.restarted.len() == 3));
    wait_until("status has heard them", || {
        let output = lab.farline("status").output().unwrap();
        assert!(!output.status.success());
        printed = String::from_utf8(output.stdout).unwrap();
        printed.contains("3 of the 3 nodes have been restarted")
    });
    assert!(
        !printed.contains("active") && new.iter().all(|it| printed.contains(&format!(" {} ", it.id()))),
        "{printed}"
    );
    succeed(
        &mut lab.sandbox.farline(printed.lines().find_map(|line| line.strip_prefix("  farline ")).unwrap()),
    );
    assert!(lab.contents() == before);
    for mut node in old.into_iter().chain(new) {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
}

#[test]
fn a_restarted_sequencer_counts_from_the_last_checkpoint_and_not_from_its_start() {
    const NODES: usize = 4;
    let lab = Lab::new(NODES);
    let an_hour_ago = [("FAKETIME", "-1h"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    let take = || json(lab.farline("checkpoint --keep 1").env("LD_PRELOAD", libfaketime()).envs(an_hour_ago));
    let old = lab.with_every_member(take, crate::lab::is_full)["name"].take();
    let (is_taken, mut restarted) = (|| listed(&lab).last().is_some_and(|last| *last != old), Vec::new());
    for node in 0..NODES {
        calm_map(&lab.name());
        if is_taken() {
            break;
        }
        let machine = format!("local-{node}");
        let is_it = |pid: &u32| {
            std::fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(&machine))
        };
        signal(lab.sandbox.processes().into_iter().find(is_it).unwrap(), Signal::KILL);
        wait_until("the node is given up", || lab.map().members.len() < NODES);
        let mut command = lab.farline(&format!(
            "node --nodes {NODES} --machine {machine} --memory 1GiB --agent-threads 1 --metrics 127.0.0.1:0 \
             --checkpoint-every 160s"
        ));
        restarted.push(command.arg("--data").arg(lab.disk(node)).stdout(Stdio::null()).spawn().unwrap());
        wait_until("it has joined", || lab.map().members.len() == NODES);
    }
    wait_until("a checkpoint is taken", is_taken);
    for mut node in restarted {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
}

#[test]
fn a_newcomer_counts_on_from_where_the_members_are_though_there_is_no_checkpoint_yet() {
    let (lab, founded) = (Lab::unlogged(3), Instant::now());
    // The difference must be more than a request takes.
    std::thread::sleep(Duration::from_secs(2));
    let node =
        lab.farline("node --agent-threads 1 --machine new --data new").stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined", || lab.map().members.len() == 4);
    let address = lab.map().members.iter().find(|it| it.machine == "new").unwrap().address;
    let mut client = lab.client();
    wait_until("it has waited for longer than it has run", || {
        let age = founded.elapsed();
        matches!(client.ask(Some(address), &Request::Report), Ok(Response::Reported(it)) if it.saving.waited >= age)
    });
    crate::giving_up::end(&lab, vec![node]);
}

#[test]
fn a_fast_clock_dates_no_checkpoint_in_the_future() {
    let lab = Lab::new(3);
    let fast = [("FAKETIME", "+8h"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    succeed(lab.farline("checkpoint").env("LD_PRELOAD", libfaketime()).envs(fast));
    take(&lab, "");
    let listed = json(&mut lab.farline("checkpoint list"))["checkpoints"][0].take();
    for report in
        [checkpoint_status(&lab), listed, json(&mut lab.farline("restore --checkpoint LAST --force"))]
    {
        let taken = UNIX_EPOCH + Duration::from_millis(report["unix_milliseconds"].as_u64().unwrap());
        assert!(taken.elapsed().is_ok_and(|age| age.as_secs() < 3600), "{report}");
    }
}
