//! Without logs, `status` prints a restore on a line of its own only if that brings back the cluster's last saved state.

use std::process::{Child, Command};

use crate::awaiting::{cut_power_and_restart, serving};
use crate::common::{json, succeed};
use crate::lab::Lab;
use crate::stopping::start_nodes;

pub fn run(lab: &Lab, steps: &[&str]) -> String {
    steps.iter().fold(String::new(), |_, it| succeed(&mut lab.farline(it)))
}

pub fn checkpoint(lab: &Lab) -> String {
    json(&mut lab.farline("checkpoint"))["name"].as_str().unwrap().to_owned()
}

pub fn command_in(advice: &str) -> Option<&str> {
    advice.lines().find_map(|it| it.strip_prefix("  farline "))
}

#[track_caller]
fn assert_brings_back(lab: &Lab, nodes: &mut Vec<Child>, label: u64) {
    let advice = cut_power_and_restart(lab, nodes);
    succeed(&mut lab.sandbox.farline(command_in(&advice).expect(&advice)));
    assert_eq!(run(lab, &["get graph 7"]).trim(), format!("7: label={label}"));
}

#[test]
fn tables_that_were_dropped_before_a_stop_are_not_advised() {
    let (lab, mut nodes) = serving();
    run(&lab, &["checkpoint", "table drop graph", "stop"]);
    nodes.extend(start_nodes(&lab.sandbox, "lab", |_| true));
    let advice = run(&lab, &["status"]);
    assert!(!advice.contains("farline restore") && advice.contains("checkpoint list"), "{advice}");
}

#[test]
fn nor_is_a_checkpoint_that_a_restore_has_given_up() {
    let (lab, mut nodes) = serving();
    let good = checkpoint(&lab);
    run(&lab, &["update graph 7.label=666", "checkpoint", &format!("restore --force --checkpoint {good}")]);
    // The second time the cluster has taken neither.
    (0..2).for_each(|_| assert_brings_back(&lab, &mut nodes, 42));
    run(&lab, &["update graph 7.label=43", "checkpoint"]);
    assert_brings_back(&lab, &mut nodes, 43);
}

#[test]
fn not_even_if_no_disk_could_note_that_restore() {
    let (lab, mut nodes) = serving();
    let good = checkpoint(&lab);
    run(&lab, &["update graph 7.label=666"]);
    let bad = checkpoint(&lab);
    // With a folder in the way of its draft, a note fails as it would on a full disk.
    for (node, name) in (0..3).flat_map(|node| [(node, &good), (node, &bad)]) {
        std::fs::create_dir(lab.sandbox.path(&format!("data-{node}/checkpoint-{name}/sequel-draft")))
            .unwrap();
    }
    run(&lab, &[&format!("restore --force --checkpoint {good}")]);
    (0..2).for_each(|_| assert_brings_back(&lab, &mut nodes, 42));
    assert!(!lab.sandbox.path(&format!("data-0/checkpoint-{good}/restored")).exists());
}

#[test]
fn nor_is_a_later_one_of_another_cluster() {
    let ((lab, mut nodes), (other, _others)) = (serving(), serving());
    checkpoint(&lab);
    run(&other, &["update graph 7.label=666"]);
    let name = checkpoint(&other);
    for node in 0..3 {
        let from = other.sandbox.path(&format!("data-{node}/checkpoint-{name}"));
        succeed(Command::new("cp").arg("-a").arg(from).arg(lab.sandbox.path(&format!("data-{node}"))));
    }
    assert_brings_back(&lab, &mut nodes, 42);
}
