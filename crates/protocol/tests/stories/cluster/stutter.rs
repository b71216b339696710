//! Three machines of five run for only 10 ms at a time, and stand still for most of a second between.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::update::Outcome;

/// Runs until the client's operation ends, which must take at most `limit_ms`. Each of the `nodes` has its own period.
#[track_caller]
fn stutter(rig: &mut Rig, nodes: &[u16], period_ms: u64, limit_ms: u64) -> Done {
    rig.run_until(limit_ms, |rig| {
        for (&node, rank) in nodes.iter().zip(0..) {
            rig.host(node).is_frozen = rig.now_ms % (period_ms + 70 * rank) >= 10;
        }
        rig.client.has_done()
    });
    rig.client.next_done().expect("it is done")
}

/// Every update needs one of the three, but no more than one.
#[test]
fn two_of_three_machines_that_barely_run_step_aside_for_good() {
    for (period_ms, witnesses) in [450, 650, 810].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let mut rig = Rig::with_many_shards(5);
        let table = rig.create(256);
        rig.add(table);
        let mut nodes = rig.witnesses();
        let others = Vec::from_iter((1..=5).filter(|it| !nodes.contains(it)));
        nodes[..3 - witnesses].copy_from_slice(&others[..3 - witnesses]);
        let places = Vec::from_iter((0..256).map(|id| table.place(id)));
        for count in 2..7 {
            // The first waits for the change of map too.
            rig.begin_adding(table, 0..256);
            let update = stutter(&mut rig, &nodes, period_ms, FAILOVER_MS);
            assert!(matches!(update, Done::Update(_, Ok(Outcome::Committed))), "it ended as {update:?}");
            rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &places, None);
            let read = stutter(&mut rig, &nodes, period_ms, FAILOVER_MS);
            assert!(matches!(read, Done::Read(_, Ok(read)) if read.words(0)[0] == count));
        }
        assert_eq!((rig.maps.len(), rig.map().active().count()), (2, 3));
        assert!(!nodes.contains(&rig.witnesses()[0]), "a starved node makes the cuts");
        nodes.into_iter().for_each(|node| rig.thaw(node));
        rig.run_until_calm();
    }
}

#[test]
fn nobody_steps_aside_for_its_own_pauses_if_all_pause_together() {
    let mut rig = Rig::new(5);
    for _ in 0..10 {
        (1..=5).for_each(|node| rig.freeze(node));
        rig.run(800);
        (1..=5).for_each(|node| rig.thaw(node));
        rig.run(100);
    }
    rig.run(2000);
    assert_eq!(rig.maps.len(), 1);
}
