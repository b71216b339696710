//! P1: which earlier processes a disk proves to have ended.

use super::disk::Disk;
use farline_protocol::Time;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::receipt::DiskId;
use farline_protocol::redo::{Label, Labeller};

#[test]
fn a_lock_on_a_file_server_proves_the_end_of_no_holder_before_it_or_after() {
    let mut disk = Disk::default();
    let mut taken_by = |node, is_on_a_server| {
        disk.is_on_a_server = is_on_a_server;
        Labeller::new(DiskId(node)).step(Time::ZERO, &mut disk);
        Label::read(&mut disk).unwrap().stock(None).holders
    };
    taken_by(1, false);
    assert_eq!(taken_by(2, false), [NodeId(1), NodeId(2)]);
    assert_eq!(taken_by(3, true), []);
    // The server itself has the folder on a disk of its own.
    assert_eq!(taken_by(4, false), [NodeId(4)]);
}
