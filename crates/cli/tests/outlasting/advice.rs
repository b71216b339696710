//! `status` puts no command on a line of its own that would give up whole logs.

use std::fs;

use crate::common::{fail, wait_until};
use crate::room::{Room, advice};

/// Asks `status` again and again until it says these words, and fails the test if it advises anything meanwhile.
#[track_caller]
fn await_without_advice(room: &Room, words: &str) {
    wait_until(words, || {
        let status = room.status();
        assert!(advice(&status).is_none(), "{status}");
        status.contains(words)
    });
}

#[test]
fn status_advises_nothing_beside_disks_that_are_not_mounted() {
    let mut room = Room::serving(5);
    room.run("checkpoint");
    room.confirm(2);
    for folder in ["", "redo"] {
        room.cut_power();
        let places = Vec::from_iter(
            (0..5).map(|it| (room.disk(it).join(folder), room.sandbox.path(&format!("away-{it}")))),
        );
        places.iter().for_each(|(point, away)| fs::rename(point, away).unwrap());
        room.start(0..5);
        await_without_advice(&room, "the redo logs may be whole");
        fail(&mut room.farline("restore --empty --confirm-ended"), "redo logs");

        room.cut_power();
        for (point, away) in &places {
            fs::remove_dir_all(point).and_then(|()| fs::rename(away, point)).unwrap();
        }
        room.start(0..5);
        room.await_serving();
        room.assert_has(2);
    }
}

#[test]
fn the_last_resort_brings_the_checkpoint_back_once_all_the_logs_are_gone() {
    let mut room = Room::serving(3);
    room.confirm(2);
    room.run("checkpoint");
    room.confirm(3);
    room.cut_power();
    (0..3).for_each(|node| fs::remove_dir_all(room.disk(node).join("redo")).unwrap());
    room.start(0..3);
    let mut command = None;
    wait_until("status names a restore", || {
        let status = room.status();
        let named =
            status.split('`').find(|it| it.starts_with("farline restore") && it.contains("--checkpoint"));
        command = named.and_then(|it| Some(format!("restore --force{}", it.split_once("--force")?.1)));
        command.is_some()
    });
    room.run(&command.unwrap());
    room.assert_has(2);
}

#[test]
fn status_advises_nothing_while_the_nodes_have_yet_to_read_their_logs() {
    let mut room = Room::serving(5);
    room.cut_power();
    room.start(0..5);
    wait_until("it serves", || {
        let output = room.farline("status").output().unwrap();
        let status = String::from_utf8(output.stdout).unwrap();
        assert!(advice(&status).is_none() && !status.contains("--empty"), "{status}");
        output.status.success()
    });
    room.assert_has(1);
}
