//! What cannot be looked at may hold the newest checkpoint, and so does not pass for empty.
//!
//! Permissions would not stop root, but links that lead nowhere do.

use std::fs;
use std::os::unix::fs::symlink;

use crate::common::fail;
use crate::lab::Lab;

#[test]
fn down_removes_no_folder_while_the_disk_that_may_have_its_mark_is_away() {
    let lab = Lab::new(3);
    let checkpoint = lab.full_checkpoint();
    lab.cut_power();
    (1..3).for_each(|node| fs::remove_file(lab.file(node, &checkpoint, "confirmed")).unwrap());
    fs::rename(lab.disk(0), lab.sandbox.path("away")).unwrap();
    symlink("unmounted", lab.disk(0)).unwrap();
    fail(&mut lab.farline("down"), "cannot look at");
    assert_eq!(lab.folders(1), [checkpoint]);
    fs::remove_file(lab.disk(0)).unwrap();
}
