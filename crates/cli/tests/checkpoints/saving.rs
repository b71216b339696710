//! What a checkpoint holds, and that one that fails leaves the one before.

use std::fs;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Error, Schema, Type};
use farline_admin::{Admin, Progress};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::common::{fail, json, signal, succeed, wait_until};
use crate::lab::{Lab, create_tables, is_full};

#[test]
fn a_checkpoint_under_load_is_one_state_and_comes_back_on_other_nodes_with_two_disks_missing() {
    let lab = Lab::new(5);
    let (name, least, most) = lab.under_load(|traffic| {
        succeed(&mut lab.farline("checkpoint"));
        traffic.await_more();
        let take = || (traffic.acknowledged.load(SeqCst), json(&mut lab.farline("checkpoint --keep 1")));
        let (least, checkpoint) = lab.with_every_member(take, |(_, checkpoint)| is_full(checkpoint));
        let most = traffic.submitted.load(SeqCst);
        traffic.await_more();
        (checkpoint["name"].as_str().unwrap().to_owned(), least, most)
    });
    (0..5).for_each(|node| assert_eq!(lab.folders(node), [name.as_str()], "only the newest is kept"));
    lab.cut_power();
    [0, 3].into_iter().for_each(|node| fs::remove_dir_all(lab.disk(node)).unwrap());

    assert!(lab.up(3).contains("farline restore"));
    assert!(lab.client().tables().unwrap().is_empty(), "a restore is always explicit");
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], name);
    let transfers = lab.transfers();
    assert!((least..=most).contains(&transfers), "{transfers} transfers, not {least} to {most}");
    succeed(&mut lab.farline("verify"));

    let next = lab.full_checkpoint();
    assert_eq!(lab.folders(1), [next], "it takes the place of the one that was restored");
}

#[test]
fn a_power_cut_at_any_stage_leaves_a_good_checkpoint() {
    let lab = Lab::new(3);
    succeed(&mut lab.farline("checkpoint"));
    for stage in ["saving", "confirming", "tidying"] {
        let before = lab.contents();
        lab.change_tables();
        let (after, mut client) = (lab.contents(), lab.client());
        let result = client.checkpoint(|progress: Progress| {
            if progress.stage == stage {
                lab.cut_power();
            }
        });
        assert_eq!(result.is_ok(), stage == "tidying", "{stage}: {result:?}");
        lab.up(3);
        succeed(&mut lab.farline("restore --checkpoint LAST"));
        assert!(lab.contents() == if result.is_ok() { after } else { before }, "{stage}");
    }
}

#[test]
fn the_loss_of_every_replica_while_saving_fails_the_checkpoint_and_leaves_the_one_before() {
    let lab = Lab::new(4);
    let (first, before) = (lab.full_checkpoint(), lab.contents());
    lab.change_tables();
    let mut victims = lab.map().members;
    victims.retain(|member| member.machine != "local-0");
    let result =
        lab.client().checkpoint(|_| victims.drain(..).for_each(|node| signal(node.pid, Signal::KILL)));
    let error = result.unwrap_err().to_string();
    assert!(error.contains("scanned by no node") && error.contains("saving failed on node"), "{error}");
    wait_until("its files are gone", || lab.folders(0) == [first.as_str()]);
    lab.cut_power();
    lab.up(3);
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], first);
    assert!(lab.contents() == before);
    succeed(&mut lab.farline("checkpoint"));
}

#[test]
fn a_checkpoint_that_one_node_cannot_confirm_is_partial_since_a_restore_finds_it() {
    let lab = Lab::new(3);
    let first = lab.client().checkpoint(|_| {}).unwrap().name;
    lab.change_tables();
    let (after, mut second) = (lab.contents(), None);
    let result = lab.client().checkpoint(|progress| {
        if progress.stage == "confirming" && second.is_none() {
            let name = lab.folders(2).into_iter().find(|name| *name != first).unwrap();
            fs::remove_file(lab.file(2, second.insert(name), "manifest")).unwrap();
        }
    });
    let (error, second) = (result.unwrap_err(), second.unwrap());
    assert!(matches!(&error, Error::Partial(reason) if reason.contains(&second)), "{error:?}");
    assert!(error.may_have_happened());

    wait_until("another node has confirmed it", || lab.file(0, &second, "confirmed").exists());
    assert!((0..3).all(|node| lab.folders(node).contains(&first)), "the one before is kept");
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST --force"))["checkpoint"], second);
    assert!(lab.contents() == after);
    succeed(&mut lab.farline("checkpoint"));
}

#[test]
fn a_full_disk_fails_the_checkpoint_and_leaves_the_one_before() {
    let lab = Lab::new(3);
    let (first, before) = (lab.client().checkpoint(|_| {}).unwrap().name, lab.contents());
    // Writes fail part of the way through the file, as on a full disk, and this needs no mount.
    let limit = Rlimit { current: Some(3 << 20), maximum: Some(3 << 20) };
    prlimit(Pid::from_raw(lab.map().members[1].pid as i32), Resource::Fsize, limit).unwrap();
    lab.under_load(|traffic| {
        fail(&mut lab.farline("checkpoint"), "File too large");
        traffic.await_more();
    });
    assert_eq!(lab.map().members.len(), 3);
    wait_until("its files are gone", || (0..3).all(|node| lab.folders(node) == [first.as_str()]));
    succeed(&mut lab.farline("restore --checkpoint LAST --force"));
    assert!(lab.contents() == before);
}

#[test]
fn neither_down_nor_a_cluster_that_was_not_restored_removes_a_checkpoint_unasked() {
    let lab = Lab::new(3);
    lab.change_tables();
    let (first, before) = (lab.client().checkpoint(|_| {}).unwrap().name, lab.contents());
    assert!(succeed(&mut lab.farline("down")).contains("kept the checkpoints"));
    assert!(lab.sandbox.processes().is_empty());

    lab.up(4);
    fail(&mut lab.farline("checkpoint"), "has no tables");
    create_tables(&mut lab.client());
    succeed(&mut lab.farline("checkpoint"));
    fail(&mut lab.farline("restore --force --checkpoint yesterday"), "not the name of a checkpoint");
    fail(&mut lab.farline(&format!("restore --force --checkpoint {first}0")), "no node has checkpoint");
    succeed(&mut lab.farline(&format!("restore --force --checkpoint {first}")));
    assert!(lab.contents() == before);

    succeed(&mut lab.farline("down --discard-checkpoints"));
    lab.sandbox.assert_empty();
}

#[test]
fn a_disk_that_stops_answering_is_left_out_and_fails_the_checkpoint_only_if_all_do() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    // To open a pipe that nobody writes to takes for ever.
    let hang = |node| {
        let manifest = lab.file(node, &first, "manifest");
        fs::remove_file(&manifest).unwrap();
        succeed(Command::new("mkfifo").arg(manifest));
        let mut client = lab.client();
        client.set_timeout(Duration::from_secs(5));
        let (started, checkpoint) = (Instant::now(), thread::spawn(move || client.checkpoint(|_| {})));
        wait_until("it has ended", || checkpoint.is_finished());
        assert!(started.elapsed() >= Duration::from_secs(10));
        checkpoint.join().unwrap()
    };
    let short = hang(1).unwrap();
    assert!(
        short.copies < 3 && short.absent.contains(&crate::trailing::member(&lab, 1).address),
        "{short:?}"
    );
    assert!(lab.folders(0).contains(&first) && hang(0).unwrap().copies == 1);
    let error = hang(2).unwrap_err().to_string();
    let names_a_node = lab.map().members.iter().any(|it| error.contains(&it.address.to_string()));
    assert!(error.contains("no progress") && names_a_node, "{error}");
}

#[test]
fn many_small_tables_do_not_break_a_large_one_into_small_blocks() {
    let lab = Lab::new(3);
    let (mut client, schema) = (lab.client(), Schema::new().plain("value", Type::U8));
    (0..200).for_each(|index| _ = client.create_table(&format!("small-{index}"), &schema, 1).unwrap());
    let manifest_bytes = fs::metadata(lab.file(0, &lab.full_checkpoint(), "manifest")).unwrap().len();
    assert!(manifest_bytes < 20_000, "the manifest takes {manifest_bytes} bytes");
}

#[test]
fn a_node_with_no_addresses_for_a_scan_is_left_out_and_serves_on() {
    let lab = Lab::new(3);
    let victim = crate::common::calm_map(&lab.name()).members[1].pid;
    let status = fs::read_to_string(format!("/proc/{victim}/status")).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmSize:")?.strip_suffix("kB"));
    let current = Some((kibibytes.unwrap().trim().parse::<u64>().unwrap() << 10) + (60 << 20));
    prlimit(Pid::from_raw(victim as i32), Resource::As, Rlimit { current, maximum: None }).unwrap();
    assert!(!is_full(&json(&mut lab.farline("checkpoint"))));
    lab.under_load(|traffic| traffic.await_more());
}
