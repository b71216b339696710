//! A node that marks its folder after the checkpoint has gone on without it, or never.

use std::fs;

use farline::rpc::Rpc;
use farline_admin::Admin;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{Job, JobResult, Progress};
use farline_protocol::wire::message::{Request, Response};

use crate::common::{succeed, wait_until};
use crate::lab::{Lab, interrupt};
use crate::trailing::{checkpoint_without, member};

/// Takes a checkpoint that node 2 marks too late. Whether a node that wakes still sees the request is a race, so
/// this delivers it again.
fn checkpoint_marked_late(lab: &Lab) -> String {
    let name = checkpoint_without(lab, 2, "confirming").name;
    let confirm = Job::Confirm { state: name.parse().unwrap(), copies: 3, is_scheduled: false };
    let request = Request::Job(JobId(fastrand::u64(..)), Some(confirm));
    let (mut client, address) = (lab.client(), member(lab, 2).address);
    wait_until("it has marked its folder", || {
        matches!(client.ask(Some(address), &request), Ok(Response::Job(Progress::Over(Ok(JobResult::Done)))))
    });
    name
}

fn folders(lab: &Lab, node: usize) -> Vec<String> {
    let mut names = lab.folders(node);
    names.sort();
    names
}

#[test]
fn folders_that_were_marked_late_do_not_pile_up() {
    let lab = Lab::new(3);
    let full = lab.client().checkpoint(|_| {}).unwrap().name;
    for _ in 0..3 {
        let short = checkpoint_marked_late(&lab);
        (0..3).for_each(|node| assert_eq!(folders(&lab, node), [full.as_str(), &short]));
    }
}

#[test]
fn a_folder_that_was_marked_late_stays_if_a_counted_copy_is_damaged() {
    let lab = Lab::new(3);
    let first = checkpoint_marked_late(&lab);
    let records = lab.file(0, &first, "records");
    let mut bytes = fs::read(&records).unwrap();
    bytes[0] ^= 1;
    fs::write(&records, bytes).unwrap();
    let second = checkpoint_marked_late(&lab);
    assert_eq!(folders(&lab, 2), [first, second]);
}

#[test]
fn a_folder_that_was_never_marked_stays_while_it_is_the_last_good_copy() {
    let lab = Lab::new(3);
    let (first, before) = (lab.full_checkpoint(), lab.contents());
    fs::remove_file(lab.file(2, &first, "confirmed")).unwrap();
    [0, 1].into_iter().for_each(|node| fs::write(lab.file(node, &first, "records"), []).unwrap());
    interrupt("confirming", |observe| lab.client().checkpoint(observe));
    lab.cut_power();
    lab.up(3);
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    assert!(lab.contents() == before);
}

#[test]
fn checkpoints_that_were_saved_and_never_confirmed_do_not_pile_up() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    for _ in 0..3 {
        interrupt("confirming", |observe| lab.client().checkpoint(observe));
        (0..3).for_each(|node| assert_eq!(lab.folders(node).len(), 2));
    }
}
