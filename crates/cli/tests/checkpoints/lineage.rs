//! Which checkpoints a new one replaces, after restores.

use std::fs;

use farline_admin::{Restore, restore};

use crate::common::{succeed, wait_until};
use crate::lab::{Lab, create_tables, interrupt};
use crate::trailing::checkpoint_without;

fn cut_power_and_restore(lab: &Lab) {
    lab.cut_power();
    lab.up(3);
    succeed(&mut lab.farline("restore --checkpoint LAST"));
}

/// The second short one removes the first, which alone was restored from the full one. Node 2 has no part in either.
#[test]
fn a_full_checkpoint_replaces_one_that_short_ones_have_kept_through_several_restores() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    for _ in 0..2 {
        cut_power_and_restore(&lab);
        checkpoint_without(&lab, 2, "saving");
    }
    assert!((0..3).all(|node| lab.folders(node).contains(&first)));
    cut_power_and_restore(&lab);
    let last = [lab.full_checkpoint()];
    wait_until("only the last is left", || (0..3).all(|node| lab.folders(node) == last));
}

fn force(lab: &Lab, checkpoint: &str) {
    succeed(&mut lab.farline(&format!("restore --force --checkpoint {checkpoint}")));
}

/// Node 0 has a part in every checkpoint.
#[track_caller]
fn assert_kept(lab: &Lab, kept: &[&String]) {
    wait_until("the ancestors have gone", || lab.folders(0).iter().all(|name| kept.contains(&name)));
    assert_eq!(lab.folders(0).len(), kept.len(), "only {:?} of {kept:?} are left", lab.folders(0));
}

#[test]
fn the_checkpoints_of_what_a_forced_restore_gave_up_stay_and_so_does_their_origin() {
    let lab = Lab::new(3);
    let origin = lab.full_checkpoint();
    lab.cut_power();
    lab.up(3);
    create_tables(&mut lab.client());
    let unrelated = lab.full_checkpoint();
    force(&lab, &origin);
    let short = checkpoint_without(&lab, 2, "saving").name;
    force(&lab, &unrelated);
    let next = lab.full_checkpoint();
    assert_kept(&lab, &[&origin, &short, &next]);

    // Nor do they pass for ancestors of a later cluster.
    cut_power_and_restore(&lab);
    let last = lab.full_checkpoint();
    assert_kept(&lab, &[&origin, &short, &last]);
}

#[test]
fn going_back_to_one_checkpoint_twice_keeps_what_was_saved_in_between() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    force(&lab, &first);
    let short = checkpoint_without(&lab, 2, "saving").name;
    force(&lab, &first);
    let last = lab.full_checkpoint();
    assert_kept(&lab, &[&short, &last]);
}

#[test]
fn tables_that_were_made_after_a_restore_was_given_up_replace_no_checkpoint() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    force(&lab, &first);
    let forced = Restore { checkpoint: lab.last(), force: true, ..Restore::default() };
    interrupt("loading", |observe| restore(&lab.name(), &forced, observe));
    let mut client = lab.client();
    client.tables().unwrap().iter().for_each(|table| client.drop_table(table).unwrap());
    create_tables(&mut client);
    let last = lab.full_checkpoint();
    assert_kept(&lab, &[&first, &last]);
}

#[test]
fn checkpoints_and_forced_restores_in_turn_leave_one_checkpoint_with_a_short_mark() {
    let lab = Lab::new(3);
    let mut last = lab.full_checkpoint();
    // It remembers the last 16 origins.
    for _ in 0..5 + 16 {
        force(&lab, &last);
        last = lab.full_checkpoint();
        assert_kept(&lab, &[&last]);
    }
    let mark = fs::read_to_string(lab.file(0, &last, "confirmed")).unwrap();
    assert!(mark.lines().count() <= 2 + 16, "{mark}");
}

#[test]
fn a_node_that_was_away_during_several_restores_has_its_old_checkpoint_replaced() {
    let lab = Lab::new(4);
    let first = lab.full_checkpoint();
    lab.cut_power();
    let away = lab.sandbox.path("away");
    fs::rename(lab.disk(3), &away).unwrap();
    for _ in 0..3 {
        cut_power_and_restore(&lab);
        lab.full_checkpoint();
    }
    lab.cut_power();
    fs::rename(away, lab.disk(3)).unwrap();
    assert_eq!(lab.folders(3), [first]);
    lab.up(4);
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    let last = [lab.full_checkpoint()];
    wait_until("only the last is left", || (0..4).all(|node| lab.folders(node) == last));
}
