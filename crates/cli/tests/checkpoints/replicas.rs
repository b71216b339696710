//! Comparing replicas, and moving them off a node.

use std::process::Output;
use std::sync::atomic::Ordering::SeqCst;

use farline_admin::{Admin, Difference};
use farline_config::ClusterName;
use farline_protocol::model::ids::ShardId;
use farline_protocol::wire::layout::table_region;

use crate::common::wire::Wire;
use crate::common::{calm_map, fail, json, succeed, wait_until};
use crate::lab::Lab;

/// Overwrites the last word of a backup's first slot in a shard, by a WRITE through its agent.
fn corrupt(lab: &Lab, table: &str, shard: u16) -> Difference {
    let mut wire = Wire::to(&ClusterName::Directory(lab.sandbox.path("lab")));
    let (map, shard) = (calm_map(&lab.name()), ShardId(shard));
    let address = map.members[map.placement(shard).serving()[2].index()].address;
    let shape = wire.shape(address, table);
    let (region, offset) =
        (table_region(shape.table), shape.runs(shard, 0).next().unwrap().start + shape.slot_bytes() - 8);
    wire.request(address, map.member_key(), |request| {
        _ = request.write(region, offset, &[0xBAD]).flush(region)
    });
    Difference { table: table.into(), shard: shard.0, odd_nodes: vec![address] }
}

#[test]
fn verify_passes_under_load_and_then_names_a_corrupted_replica() {
    let lab = Lab::new(5);
    lab.under_load(|traffic| {
        for _ in 0..10 {
            let verify = || {
                let verification = lab.client().verify(|_| {}).unwrap();
                assert_eq!((verification.tables, &verification.differences[..]), (2, &[][..]));
                verification
            };
            lab.with_every_member(verify, |verification| verification.short_shards == 0);
            traffic.await_more();
        }
    });
    // While no update is under way, since one could write the slot back as it was.
    let corrupted = [corrupt(&lab, "wide", 17), corrupt(&lab, "wide", 40)];
    lab.under_load(|_| {
        let verify = || lab.client().verify(|_| {}).unwrap();
        assert_eq!(lab.with_every_member(verify, |it| it.short_shards == 0).differences, corrupted);
        let run = |command| {
            let has_all = |output: &Output| !String::from_utf8_lossy(&output.stdout).contains("took no part");
            lab.with_every_member(|| lab.farline(command).output().unwrap(), has_all)
        };
        let output = run("verify");
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stdout).contains("table \"wide\" differs in shard 17"));
        let output = run("checkpoint");
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains("the replicas are not the same"));
    });
}

#[test]
fn drain_returns_when_the_node_has_left_and_nothing_is_lost() {
    let lab = Lab::new(4);
    let sequencer = lab.client().status().unwrap().nodes.remove(0);
    let acknowledged = lab.under_load(|traffic| {
        assert!(succeed(&mut lab.farline(&format!("drain {}", sequencer.address))).contains("has left"));
        let map = lab.map();
        assert_eq!((map.members.len(), map.short_shards()), (3, 0));
        assert_eq!(json(&mut lab.farline("verify"))["short_shards"], 0);
        traffic.acknowledged.load(SeqCst)
    });
    assert!(lab.transfers() >= acknowledged);
    wait_until("its process has ended", || !lab.sandbox.processes().contains(&sequencer.pid));
    fail(&mut lab.farline(&format!("drain {}", sequencer.address)), "no member listens");
    fail(&mut lab.farline(&format!("drain {}", lab.map().members[0].address)), "updates need 3");
}

#[test]
fn of_three_drains_at_once_of_five_nodes_one_is_refused() {
    let lab = Lab::new(5);
    let (map, name) = (crate::common::calm_map(&lab.name()), lab.name());
    let clients =
        [0, 1, 2].map(|index| (farline::Client::connect(&name).unwrap(), map.members[index].address));
    let drains = clients.map(|(mut client, address)| std::thread::spawn(move || client.drain(address)));
    let results = drains.map(|drain| drain.join().unwrap());
    let refused = results.iter().filter(|it| matches!(it, Err(farline::Error::Invalid(_)))).count();
    assert!(refused == 1 && results.iter().filter(|it| it.is_ok()).count() == 2, "{results:?}");
    crate::common::wait_until("two have left", || lab.map().members.len() == 3);
    assert!(lab.map().members.iter().all(|member| !member.draining));
}
