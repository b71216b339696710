//! Which checkpoint is the newest does not depend on a clock.

use crate::common::{json, libfaketime, succeed};
use crate::lab::{Lab, create_tables};
use crate::trailing::checkpoint_without;

/// Takes a checkpoint from a machine whose clock is an hour fast, and starts the cluster again without it.
fn restart_after_a_checkpoint_by_a_fast_clock() -> Lab {
    let lab = Lab::new(3);
    let mut checkpoint = lab.farline("checkpoint");
    succeed(
        checkpoint
            .env("LD_PRELOAD", libfaketime())
            .env("FAKETIME", "+1h")
            .env("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    );
    lab.cut_power();
    lab.up(3);
    lab
}

fn assert_restores(lab: &Lab, name: &str) {
    lab.cut_power();
    lab.up(3);
    assert_eq!(json(&mut lab.farline("status"))["checkpoint"]["last"], name);
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], name);
}

#[test]
fn a_checkpoint_is_newer_than_the_one_that_its_cluster_was_restored_from() {
    let lab = restart_after_a_checkpoint_by_a_fast_clock();
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    assert_restores(&lab, &checkpoint_without(&lab, 2, "saving").name);
}

#[test]
fn a_checkpoint_is_newer_than_those_that_an_earlier_cluster_has_left_on_its_disks() {
    let lab = restart_after_a_checkpoint_by_a_fast_clock();
    create_tables(&mut lab.client());
    assert_restores(&lab, &lab.full_checkpoint());
}
