//! A client's account of where its operations wait.

use super::rig::{CLIENT, Rig};
use farline_protocol::model::stages::Stage;

/// The client's only update adds to counters, so it is posted at once. Node 3 then holds up one stage after another.
#[test]
fn each_wait_is_put_down_to_its_own_stage_and_reaches_the_sequencer() {
    let mut rig = Rig::new(3);
    let shape = rig.create(1);
    rig.add(shape);
    let before = rig.client.stage_times();
    rig.begin_adding(shape, [0]);
    rig.hold(|message| (message.from, message.to) == (CLIENT, 3));
    rig.run(40);
    rig.hold(|message| message.from != CLIENT && message.to == 3);
    rig.run(80);
    rig.release();
    rig.await_commit();
    let spent = rig.client.stage_times() - before;
    let mean_ms = |stage| 1e3 * spent.seconds(stage) / spent.updates();
    assert!((40.0..45.0).contains(&mean_ms(Stage::Post)), "{}", spent.update_means());
    assert!((75.0..100.0).contains(&mean_ms(Stage::Commit)), "{}", spent.update_means());
    assert!(mean_ms(Stage::UpdateQueue) + mean_ms(Stage::Lock) < 2.0, "{}", spent.update_means());

    rig.run(300);
    rig.add(shape);
    let heard = rig.activity(1).totals.stages;
    assert_eq!(heard.updates(), 3.0);
    assert!(heard.seconds(Stage::Commit) >= spent.seconds(Stage::Commit));
}
