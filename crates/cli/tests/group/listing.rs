//! `farline group list`.

use std::process::Command;

use farline_group::{Group, Plan};
use farline_transport::Disorder;
use serde_json::json;

use super::{common, plan, together};

#[test]
fn the_list_has_each_groups_stage_and_names_the_member_that_the_others_wait_for() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, name) = (&mut common::connect(&cluster), cluster.name());
    let list = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_farline"));
        command.args(["group", "list", "--cluster", name]);
        command
    };
    assert_eq!(common::succeed(&mut list()), "");
    Group::create(client, "early", "", &plan(2, 2)).unwrap();
    let patient = |members| Plan { silence: common::PATIENCE, ..plan(4, members) };
    together(&cluster, "done", &patient(1), |group, client, _| group.close(client).unwrap());
    together(&cluster, "slow", &patient(3), |group, client, view| {
        group.commit(client, 7, &[]).unwrap();
        if view.rank == 1 {
            common::wait_until("the others wait", || {
                let groups = common::json(&mut list());
                groups["groups"][2]["awaited"] == json!([{ "member": 1, "share": 1.0 }])
            });
            assert_eq!(
                common::succeed(&mut list()),
                "early: beginning, with 0 of its first 2 members\n\
                 done: closed at stage 0\n\
                 slow: running at stage 7, with 3 members; waited for member 1 (100% of the time)\n"
            );
        }
        group.barrier(client).unwrap();
    });
}
