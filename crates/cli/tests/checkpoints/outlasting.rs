//! Neither a repair nor drains leave a cluster without the checkpoints that it counts on.

use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Opened;

use crate::advice::run;
use crate::awaiting::amend_the_store;
use crate::common::{FARLINE, json, wait_until};
use crate::lab::Lab;
use crate::marks::kill_all;
use crate::trailing::member;

fn come_back_from_the_logs(lab: &Lab) {
    run(lab, &["sync"]);
    kill_all(lab);
    lab.up(3);
}

#[test]
fn a_checkpoint_from_before_a_repair_stays_though_the_cluster_had_come_of_it() {
    for is_restored in [false, true] {
        let lab = Lab::new(3);
        let earlier = lab.full_checkpoint();
        match is_restored {
            true => _ = run(&lab, &["restore --force --checkpoint LAST"]),
            false => come_back_from_the_logs(&lab),
        }
        lab.change_tables();
        let history = lab.map().history;
        let mut rival = lab.map();
        rival
            .members
            .iter_mut()
            .for_each(|it| (it.id.0, it.address) = (!it.id.0, ([127, 0, 0, 1], 1).into()));
        amend_the_store(&lab, |stored| stored.displaced = vec![Opened::first(rival.clone().into()).into()]);
        run(&lab, &[&format!("repair --keep {}", member(&lab, 0).address)]);
        assert!(lab.map().history > history);
        let later = lab.full_checkpoint();
        amend_the_store(&lab, |stored| stored.displaced.clear());
        come_back_from_the_logs(&lab);
        lab.full_checkpoint();
        assert!(lab.folders(0).contains(&earlier) && !lab.folders(0).contains(&later), "{is_restored}");
    }
}

#[test]
fn the_last_checkpoint_can_be_restored_after_all_holders_of_a_shard_were_drained() {
    let lab = Lab::new(6);
    let (asked_for, contents) = (lab.full_checkpoint(), lab.contents());
    let map = lab.map();
    let holds = |&node: &usize| map.shards[0].holders.contains(&map.index_of(member(&lab, node).id).unwrap());
    let (leaving, staying): (Vec<_>, Vec<_>) = (0..6).partition(holds);
    for node in leaving {
        run(&lab, &[&format!("drain {}", member(&lab, node).address)]);
        // A restore in a local cluster would find it.
        wait_until("its disk has gone", || std::fs::remove_dir_all(lab.disk(node)).is_ok());
    }
    let last = json(&mut lab.farline("status"))["checkpoint"]["last"].as_str().unwrap().to_owned();
    run(&lab, &[&format!("restore --force --checkpoint {last}")]);
    assert!(lab.contents() == contents);
    assert!(staying.into_iter().all(|node| lab.folders(node).contains(&asked_for)));
}

#[test]
fn drains_at_once_of_all_who_have_the_last_checkpoint_leave_a_new_one() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    let mut nodes = LocalCluster::attach(FARLINE.as_ref(), lab.name().as_ref(), Plan::default()).unwrap();
    (0..3).for_each(|_| _ = nodes.add_node().unwrap());
    wait_until("they have joined", || lab.map().members.len() == 6);
    let drains = [0, 1, 2].map(|node| format!("drain {}", member(&lab, node).address));
    for mut drain in drains.map(|it| lab.farline(&it).spawn().unwrap()) {
        assert!(drain.wait().unwrap().success());
    }
    assert!((3..6).all(|node| lab.folders(node).iter().any(|it| *it > first)));
}
