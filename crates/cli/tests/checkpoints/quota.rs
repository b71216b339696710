//! Under a quota, only writing shows how much room there is.

use std::fs::{self, File};
use std::process::Command;

use farline::{Schema, Type};
use farline_admin::Admin;

use crate::common::{Sandbox, fail, succeed};
use crate::lab::Lab;

#[test]
fn under_a_quota_an_older_checkpoint_goes_only_if_that_makes_room() {
    let lab = Lab { sandbox: Sandbox::new() };
    let (quota, shim) = (lab.sandbox.path("quota"), lab.sandbox.path("quota.so"));
    fs::write(lab.sandbox.path("quota.c"), include_str!("quota.c")).unwrap();
    let compile = ["-shared", "-fPIC", &format!("-DQUOTA={quota:?}"), "-o", "quota.so", "quota.c"];
    succeed(Command::new("cc").args(compile).current_dir(lab.sandbox.path("")));
    succeed(lab.farline("up --nodes 3").env("LD_PRELOAD", shim));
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
        fail(&mut lab.farline("checkpoint"), "no older checkpoint can be spared");
        assert!((0..3).all(|node| kept.iter().all(|name| lab.folders(node).contains(name))));
    }
    fill(4);
    assert_eq!(take(2).removed_for_room, kept[..1]);
}
