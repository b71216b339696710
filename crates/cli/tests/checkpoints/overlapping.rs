//! Restores and checkpoints that meet, each at the worst moment.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use farline::rpc::Rpc;
use farline::{Error, Schema, Type};
use farline_admin::{Admin, Checkpoint, Progress, Restore, restore};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{self, ScanCommand};
use farline_protocol::timing::STANDSTILL_MAX;
use farline_protocol::wire::message::{Command, Request, Response};

use crate::common::{
    Sandbox, SetOnDrop, calm_map, fail, has_stepped_aside_since, json, stop, succeed, wait_until,
};
use crate::lab::{Lab, create_tables, interrupt};

fn forced(lab: &Lab) -> Restore {
    Restore { checkpoint: lab.last(), force: true, ..Restore::default() }
}

/// An observer that runs `step` once, when a restore has checked its files.
fn once_checked(step: impl FnOnce()) -> impl FnMut(Progress) {
    let (mut step, mut has_begun) = (Some(step), false);
    move |Progress { stage, done_bytes, total_bytes }| {
        // The first report of a stage comes before its work.
        if stage == "checking" && done_bytes == total_bytes && std::mem::replace(&mut has_begun, true) {
            step.take().into_iter().for_each(|step| step());
        }
    }
}

/// Gives the order of a checkpoint that found all well a moment ago, and returns how that ends on the sequencer.
fn save_without_looking(lab: &Lab) -> Result<(), String> {
    let (mut client, job, mut outcome) = (lab.client(), JobId(7), None);
    client.command(Command::Scan(ScanCommand { job, save: true, unix_milliseconds: 1 })).unwrap();
    let map = client.description().map.clone();
    wait_until("the scan is over", || {
        let response =
            client.ask(Some(map.members[map.sequencer().index()].address), &Request::Job(job, None));
        if let Ok(Response::Job(job::Progress::Over(result))) = response {
            outcome = Some(result.map(drop));
        }
        outcome.is_some()
    });
    outcome.unwrap()
}

#[test]
fn the_cut_itself_refuses_to_save_half_a_restore() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    interrupt("loading", |observe| restore(&lab.name(), &forced(&lab), observe));

    assert!(save_without_looking(&lab).is_err_and(|reason| reason.contains("unfinished restore")));
    (0..3).for_each(|node| assert_eq!(lab.folders(node), [first.as_str()]));
}

#[test]
fn a_checkpoint_that_began_before_a_restore_leaves_it_its_files() {
    let lab = Lab::new(3);
    let (first, before) = (lab.full_checkpoint(), lab.contents());
    lab.change_tables();
    let mut order = Some(Restore { checkpoint: Some(first.clone()), ..forced(&lab) });
    let begin_restore = |progress: Progress| {
        if let Some(order) = order.take_if(|_| progress.stage == "tidying") {
            interrupt("loading", |observe| restore(&lab.name(), &order, observe));
        }
    };
    lab.client().checkpoint(begin_restore).unwrap();
    succeed(&mut lab.farline(&format!("restore --checkpoint {first}")));
    assert!(lab.contents() == before);
}

#[test]
fn a_restore_keeps_the_checkpoint_that_it_has_checked_though_another_would_replace_it() {
    let lab = Lab::new(3);
    let (first, before) = (lab.full_checkpoint(), lab.contents());
    lab.change_tables();
    let restored = restore(&lab.name(), &forced(&lab), once_checked(|| _ = lab.full_checkpoint()));
    assert_eq!(restored.unwrap().checkpoint, first);
    assert!(lab.contents() == before);
}

#[test]
fn a_forced_restore_replaces_all_tables_in_one_cut() {
    let lab = Lab::new(3);
    let (mut client, schema) = (lab.client(), Schema::new().plain("value", Type::U64));
    (0..30).for_each(|index| _ = client.create_table(&format!("small-{index}"), &schema, 9).unwrap());
    lab.full_checkpoint();
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let _end = SetOnDrop(&is_over);
            succeed(&mut lab.farline("restore --checkpoint LAST --force"))
        });
        while !is_over.load(SeqCst) {
            let tables = client.tables().unwrap();
            let unfinished = tables.iter().filter(|table| table.name().starts_with("unfinished")).count();
            assert!(tables.len() == 32 && [0, 32].contains(&unfinished), "{} tables", tables.len());
        }
    });
}

#[test]
fn a_restore_that_another_has_overtaken_drops_nothing() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    for order in [Restore { force: false, ..forced(&lab) }, forced(&lab)] {
        interrupt("loading", |observe| restore(&lab.name(), &forced(&lab), observe));
        let mut live = None;
        let overtake = || {
            succeed(&mut lab.farline("restore --checkpoint LAST"));
            lab.change_tables();
            live = Some(lab.contents());
        };
        let result = restore(&lab.name(), &order, once_checked(overtake));
        assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
        assert!(Some(lab.contents()) == live);
    }
}

#[test]
fn an_unfinished_restore_ends_with_its_tables_and_no_name_passes_for_one() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    interrupt("loading", |observe| restore(&lab.name(), &forced(&lab), observe));
    let mut client = lab.client();
    client.tables().unwrap().iter().for_each(|table| client.drop_table(table).unwrap());
    client.create_table("unfinished-restore-of-mine", &Schema::new().plain("value", Type::U64), 9).unwrap();
    fail(&mut lab.farline("restore --checkpoint LAST"), "only a forced restore");
    create_tables(&mut client);
    succeed(&mut lab.farline("checkpoint"));
}

#[test]
fn a_checkpoint_whose_folders_another_has_removed_is_marked_nowhere() {
    let lab = Lab::new(3);
    let (first, before, mut has_struck) = (lab.full_checkpoint(), lab.contents(), false);
    lab.change_tables();
    let overtaken = lab.client().checkpoint(|progress| {
        if progress.stage == "confirming" && !std::mem::replace(&mut has_struck, true) {
            interrupt("saving", |observe| lab.client().checkpoint(observe));
        }
    });
    // If a member trailed, the second could not tell that the first was unconfirmed, and has left it.
    let restored = json(&mut lab.farline("restore --checkpoint LAST --force"));
    assert_eq!(restored["checkpoint"], overtaken.as_ref().map_or(first.as_str(), |it| &it.name));
    assert!(overtaken.is_ok() || lab.contents() == before);
}

#[test]
fn a_node_that_begins_to_save_leaves_the_folder_that_another_checkpoint_is_about_to_mark() {
    let (lab, mut has_struck) = (Lab::new(3), false);
    let overtake = |progress: Progress| {
        if progress.stage == "confirming" && !std::mem::replace(&mut has_struck, true) {
            save_without_looking(&lab).unwrap();
        }
    };
    lab.client().checkpoint(overtake).unwrap();
}

#[test]
fn of_two_checkpoints_with_the_same_cut_only_the_later_removes_the_other() {
    let (lab, mut has_struck) = (Lab::new(3), false);
    stop(crate::trailing::member(&lab, 2).pid);
    wait_until("no cuts are made", || !lab.map().makes_cuts());
    let overtake = |progress: Progress| {
        if progress.stage == "tidying" && !std::mem::replace(&mut has_struck, true) {
            interrupt("tidying", |observe| lab.client().checkpoint(observe));
        }
    };
    let first = lab.client().checkpoint(overtake).unwrap().name;
    assert!(lab.folders(0).iter().any(|name| *name != first), "the later one is gone");
}

#[test]
fn no_table_takes_a_name_that_a_restore_is_about_to_give() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let (before, schema, mut created) = (lab.contents(), Schema::new().plain("value", Type::U64), None);
    let create = |progress: Progress| {
        if progress.stage == "loading" {
            created.get_or_insert_with(|| lab.client().create_table("wide", &schema, 9));
        }
    };
    restore(&lab.name(), &forced(&lab), create).unwrap();
    assert!(matches!(&created, Some(Err(Error::Invalid(why))) if why.contains("restore")), "{created:?}");
    assert!(lab.contents() == before);
    lab.client().create_table("later", &schema, 9).unwrap();
}

/// The restore has ended by the time of that stage, so nothing is unfinished any more.
fn checkpoint_around_a_forced_restore(lab: &Lab, stage: &str) -> (String, farline::Result<Checkpoint>) {
    let first = lab.full_checkpoint();
    lab.change_tables();
    let mut order = Some(Restore { checkpoint: Some(first.clone()), ..forced(lab) });
    let overtake = |progress: Progress| {
        if let Some(order) = order.take_if(|_| progress.stage == stage) {
            restore(&lab.name(), &order, |_| {}).unwrap();
        }
    };
    (first, lab.client().checkpoint(overtake))
}

#[test]
fn a_checkpoint_of_a_state_that_a_restore_has_discarded_is_not_confirmed() {
    let lab = Lab::new(3);
    let (first, second) = checkpoint_around_a_forced_restore(&lab, "confirming");
    assert!(second.as_ref().is_err_and(|error| error.to_string().contains("discarded")), "{second:?}");
    assert_eq!(restore(&lab.name(), &forced(&lab), |_| {}).unwrap().checkpoint, first);
}

#[test]
fn a_checkpoint_of_a_state_that_a_restore_has_discarded_removes_no_other() {
    let lab = Lab::new(3);
    let (first, _) = checkpoint_around_a_forced_restore(&lab, "tidying");
    (0..3).for_each(|node| assert!(lab.folders(node).contains(&first)));
}

#[test]
fn a_checkpoint_that_begins_while_another_is_saving_leaves_one_confirmed() {
    let lab = Lab::new(3);
    let mut client = lab.client();
    client.create_table("large", &Schema::new().plain("value", Type::U64), 4_000_000).unwrap();
    thread::scope(|scope| {
        let first = scope.spawn(|| lab.client().checkpoint(|_| {}));
        wait_until("it is saving", || (0..3).any(|node| !lab.folders(node).is_empty()));
        let (second, first) = (client.checkpoint(|_| {}), first.join().unwrap());
        assert!(first.is_ok() || second.is_ok(), "{first:?}, {second:?}");
    });
}

/// The first node cannot begin a checkpoint's folder until the file `RELEASE` is there.
const SLOW_DISK: &str = r#"
    #include <fcntl.h>
    #include <string.h>
    #include <sys/stat.h>
    #include <unistd.h>
    int mkdir(const char *path, mode_t mode) {
        while (strstr(path, "node-0/checkpoint-") && access(RELEASE, F_OK)) usleep(1000);
        return mkdirat(AT_FDCWD, path, mode);
    }"#;

/// Returns the file that releases the disk too.
fn lab_with_a_slow_disk() -> (Lab, std::path::PathBuf) {
    let lab = Lab { sandbox: Sandbox::new() };
    let [source, shim, release] = ["slow.c", "slow.so", "release"].map(|name| lab.sandbox.path(name));
    std::fs::write(&source, SLOW_DISK).unwrap();
    let mut compiler = std::process::Command::new("cc");
    succeed(
        compiler.args(["-shared", "-fPIC", &format!("-DRELEASE={release:?}"), "-o"]).args([&shim, &source]),
    );
    succeed(lab.farline("up --nodes 3").env("LD_PRELOAD", shim));
    create_tables(&mut lab.client());
    (lab, release)
}

/// The node was away when it was told to give that one up.
#[test]
fn a_node_that_is_still_saving_a_confirmed_checkpoint_holds_up_no_other() {
    let (lab, _never_released) = lab_with_a_slow_disk();
    let (before, mut client) = (calm_map(&lab.name()), lab.client());
    let scan = ScanCommand { job: JobId(1), save: true, unix_milliseconds: 1 };
    client.ask(None, &Request::Command(Command::Scan(scan))).unwrap();
    let saved = |node| lab.folders(node).into_iter().find(|name| lab.file(node, name, "manifest").exists());
    wait_until("another has saved", || (1..3).any(|node| saved(node).is_some()));
    let (node, name) = (1..3).find_map(|node| Some((node, saved(node)?))).unwrap();
    let confirm = Request::Job(
        JobId(2),
        Some(job::Job::Confirm { state: name.parse().unwrap(), copies: 1, is_scheduled: false }),
    );
    client.ask_each([(crate::trailing::member(&lab, node).address, confirm)]).pop().unwrap().unwrap();
    wait_until("it is confirmed", || lab.file(node, &name, "confirmed").exists());
    for address in (1..3).map(|node| crate::trailing::member(&lab, node).address) {
        wait_until("its scan is over", || {
            let asked = client.ask_each([(address, Request::Job(JobId(1), None))]).pop();
            matches!(asked, Some(Ok(Response::Job(job::Progress::Over(_)))))
        });
    }
    let next = lab.client().checkpoint(|_| {});
    assert!(next.is_ok() || has_stepped_aside_since(&lab.name(), &before), "{next:?}");
}

/// This takes a minute, which is how long a disk is given.
#[test]
fn a_hung_disk_holds_up_checkpoints_only_for_a_while_after_their_command_has_ended() {
    let (lab, _never_released) = lab_with_a_slow_disk();
    let (before, mut client) = (calm_map(&lab.name()), lab.client());
    let (hung, started) = (crate::trailing::member(&lab, 0).address, Instant::now());
    interrupt("saving", |observe| lab.client().checkpoint(observe));
    let early = client.checkpoint(|_| {});
    let is_named = early.as_ref().is_err_and(|error| error.to_string().contains(&hung.to_string()));
    let has_excuse = || has_stepped_aside_since(&lab.name(), &before) || started.elapsed() > STANDSTILL_MAX;
    assert!(is_named || has_excuse(), "{early:?}");
    thread::sleep(STANDSTILL_MAX);
    wait_until("a checkpoint goes on without that node", || {
        client.checkpoint(|_| {}).is_ok_and(|checkpoint| checkpoint.absent.contains(&hung))
    });
}

#[test]
fn a_checkpoint_does_not_go_on_without_a_node_that_is_still_saving_another() {
    let (lab, release) = lab_with_a_slow_disk();
    let before = calm_map(&lab.name());
    let has_saved = |node| lab.folders(node).iter().any(|name| lab.file(node, name, "manifest").exists());
    thread::scope(|scope| {
        let first = scope.spawn(|| lab.client().checkpoint(|_| {}));
        wait_until("the others have saved", || (1..3).all(has_saved) || first.is_finished());
        let second = lab.client().checkpoint(|_| {});
        std::fs::write(release, "").unwrap();
        let first = first.join().unwrap();
        let is_right = second.is_err() && first.as_ref().is_ok_and(|first| first.copies == 3);
        assert!(is_right || has_stepped_aside_since(&lab.name(), &before), "{first:?}, {second:?}");
    });
}

#[test]
fn a_restore_does_without_a_data_directory_that_has_gone() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    std::fs::remove_dir_all(lab.disk(1)).unwrap();
    assert_eq!(restore(&lab.name(), &forced(&lab), |_| {}).unwrap().checkpoint, first);
}
