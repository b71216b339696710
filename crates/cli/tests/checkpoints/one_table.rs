//! One table comes back from a checkpoint, and the others stay as they are.

use crate::common::{export, fail, succeed};
use crate::keeping::take;
use crate::lab::Lab;

#[test]
fn a_table_comes_back_from_the_checkpoint_that_is_named_and_no_other_goes_back() {
    let lab = Lab::new(3);
    let run = |arguments: &str| succeed(&mut lab.farline(arguments));
    lab.change_tables();
    let (with_wide, [old_narrow, old_wide]) = (take(&lab, ""), lab.contents());
    lab.change_tables();
    let [narrow, _] = lab.contents();
    run("table drop wide");
    let without = take(&lab, "");
    fail(&mut lab.farline(&format!("restore --table wide --checkpoint {without}")), "has no table");
    run(&format!("restore --table wide --checkpoint {with_wide}"));
    fail(&mut lab.farline("restore --checkpoint LAST --table narrow"), "--force");
    assert!(lab.contents() == [narrow.clone(), old_wide.clone()]);

    run(&format!("restore --table narrow --force --checkpoint {with_wide}"));
    assert!(lab.contents() == [old_narrow.clone(), old_wide.clone()]);
    (0..3).for_each(|node| std::fs::write(lab.file(node, &with_wide, "records"), "").unwrap());
    fail(&mut lab.farline(&format!("restore --checkpoint {with_wide} --table wide --force")), "no good copy");
    assert!(lab.contents() == [old_narrow, old_wide]);

    run("restore --checkpoint LAST --table narrow --as copy");
    let mut client = lab.client();
    let copy = client.open_table("copy").unwrap();
    assert!(export(&mut client, &copy) == narrow);
}

#[test]
fn a_restore_that_another_has_overtaken_leaves_that_ones_table() {
    let (lab, mut has_struck) = (Lab::new(3), false);
    take(&lab, "");
    let wanted = farline_admin::RestoreTable {
        checkpoint: lab.last(),
        table: "narrow".into(),
        force: true,
        ..Default::default()
    };
    let late = farline_admin::restore_table(&lab.name(), &wanted, |progress| {
        if progress.stage == "creating" && !std::mem::replace(&mut has_struck, true) {
            succeed(&mut lab.farline("restore --checkpoint LAST --table narrow --force"));
            succeed(&mut lab.farline("update narrow 0.balance=42"));
        }
    });
    assert!(matches!(late, Err(farline::Error::TableExists(_))), "{late:?}");
    assert!(succeed(&mut lab.farline("get narrow 0")).contains("balance=42"));
    assert_eq!(lab.client().tables().unwrap().len(), 2);
}

#[test]
fn a_table_comes_back_from_the_cluster_that_had_these_disks_before() {
    let lab = Lab::new(3);
    let contents = lab.contents();
    let name = crate::common::json(&mut lab.farline("stop"))["checkpoint"]["name"].take();
    let wide = format!("restore --checkpoint {} --table wide", name.as_str().unwrap());
    for command in ["up --nodes 3", "restore --table narrow", "checkpoint", &wide] {
        succeed(&mut lab.farline(command));
    }
    assert!(lab.contents() == contents);
}
