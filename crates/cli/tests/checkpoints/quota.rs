//! Disks whose figures do not tell all: under a quota, only writing shows how much room there is.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use farline::{Schema, Type};
use farline_admin::Admin;
use farline_protocol::timing::STANDSTILL_MAX;

use crate::common::{Sandbox, fail, succeed};
use crate::lab::{Lab, create_tables, interrupt};

/// Three nodes, with this library preloaded.
pub fn lab_with(source: &str) -> Lab {
    let lab = Lab { sandbox: Sandbox::new() };
    let [folder, quota, shim] = ["", "quota", "shim.so"].map(|name| lab.sandbox.path(name));
    fs::write(lab.sandbox.path("shim.c"), source).unwrap();
    let (paths, compile) =
        ([format!("-DQUOTA={quota:?}"), format!("-DFOLDER={folder:?}")], "-shared -fPIC -o shim.so shim.c");
    succeed(Command::new("cc").args(paths).args(compile.split(' ')).current_dir(folder));
    succeed(lab.farline("up --nodes 3").env("LD_PRELOAD", shim));
    lab
}

#[test]
fn a_disk_that_goes_on_refusing_does_not_cost_one_checkpoint_after_another() {
    let lab = lab_with(include_str!("refusing_disk.c"));
    let table =
        lab.client().create_table("pages", &Schema::new().plain("filling", Type::Bytes(1024)), 6 << 10);
    lab.client().load(&table.unwrap(), 0, &vec![1; 6 << 20]).unwrap();
    let take = |keep: usize| lab.client().checkpoint_keeping(keep.try_into().unwrap(), |_| {}).unwrap();
    lab.with_every_member(|| [1, 9, 9, 9].map(take), |all| all.iter().all(|it| it.copies == 3));
    for manner in ["late", "thin"] {
        File::create(lab.sandbox.path(manner)).unwrap();
        let error = lab.client().checkpoint_keeping(9.try_into().unwrap(), |_| {}).unwrap_err();
        assert!(error.to_string().contains("its disk has no room"), "{error}");
        (0..3).for_each(|node| assert!(lab.folders(node).len() >= 4, "{manner}: {:?}", lab.folders(node)));
        fs::remove_file(lab.sandbox.path(manner)).unwrap();
    }
}

#[test]
fn a_stop_waits_for_as_long_as_another_save_makes_progress() {
    let lab = lab_with(include_str!("refusing_disk.c"));
    create_tables(&mut lab.client());
    File::create(lab.sandbox.path("slow")).unwrap();
    interrupt("saving", |observe| lab.client().checkpoint(observe));
    let mut stop = lab.farline("stop").spawn().unwrap();
    std::thread::sleep(2 * STANDSTILL_MAX + Duration::from_secs(5));
    assert_eq!(stop.try_wait().unwrap(), None);
    fs::remove_file(lab.sandbox.path("slow")).unwrap();
    assert!(stop.wait().unwrap().success());
}

#[test]
fn under_a_quota_no_older_checkpoint_goes_for_one_that_does_not_fit() {
    let lab = lab_with(include_str!("quota.c"));
    let quota = lab.sandbox.path("quota");
    let allow = |mib: u64| File::create(&quota).unwrap().set_len(mib << 20).unwrap();
    let schema = Schema::new().plain("filling", Type::Bytes(1024));
    let table = lab.client().create_table("pages", &schema, 12 << 10).unwrap();
    // Records of zeros are not saved.
    let fill = |mib: usize| {
        lab.client().load(&table, 0, &[vec![1; mib << 20], vec![0; (12 - mib) << 20]].concat()).unwrap();
    };
    let take = |keep: usize| lab.client().checkpoint_keeping(keep.try_into().unwrap(), |_| {}).unwrap();
    fill(2);
    let kept = lab.with_every_member(|| [1, 2].map(take), |both| both.iter().all(|it| it.copies == 3));
    let kept = kept.map(|it| it.name);

    // The quota has been overdrawn, and then the table has outgrown it.
    for (allowed, filled) in [(1, 2), (8, 12)] {
        allow(allowed);
        fill(filled);
        fail(&mut lab.farline("checkpoint"), "its disk has no room");
        assert!((0..3).all(|node| kept.iter().all(|name| lab.folders(node).contains(name))));
    }
}
