//! One machine of three has crashed, an update waits for another, and an operator stops the cluster.

use super::*;
use farline_protocol::client::Done;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::stop::StopStep;
use farline_protocol::wire::message::Command;

/// The update is in the epoch's last cut, or in none.
fn one_waits(is_in_a_cut: bool) -> (Rig, Shape) {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    rig.hold(move |it| it.to == 3 && (it.from == rig::CLIENT) != is_in_a_cut);
    rig.begin_adding(table, 0..4);
    rig.run(20);
    rig.crash(3);
    rig.release();
    rig.run(3000);
    assert!(!rig.is_active(3) && !rig.client.has_done());
    (rig, table)
}

/// Returns how the update has ended by the time that the step is done, if it has.
fn order(rig: &mut Rig, step: StopStep) -> Option<Done> {
    rig.begin_asking(None, &Request::Command(Command::Stop(JobId(1), step)));
    let mut update = None;
    loop {
        rig.run_until(1000, |rig| rig.client.has_done());
        match rig.client.next_done() {
            done @ Some(Done::Update(..)) => update = done,
            _ => return update,
        }
    }
}

#[test]
fn an_update_that_is_in_no_cut_is_refused_and_never_happens() {
    let (mut rig, table) = one_waits(false);
    let update = order(&mut rig, StopStep::Begin);
    assert!(matches!(update, Some(Done::Update(_, Err(Failure::Stopping)))), "it ended as {update:?}");
    order(&mut rig, StopStep::CallOff);
    rig.begin_adding(table, 0..4);
    rig.run(1000);
    rig.start(4);
    rig.await_commit();
    rig.assert_reads(table, 2);
}

#[test]
fn an_update_that_two_machines_have_is_neither_refused_nor_acknowledged() {
    let (mut rig, table) = one_waits(true);
    assert!(order(&mut rig, StopStep::Begin).is_none());
    rig.assert_reads(table, 2);
    assert!(order(&mut rig, StopStep::CallOff).is_none());
    rig.start(4);
    rig.await_commit();
    rig.assert_reads(table, 2);
}
