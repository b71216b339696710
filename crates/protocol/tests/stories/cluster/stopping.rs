//! An operator stops the cluster: while an update waits for a third machine, or with a command that falls silent.

use super::*;
use farline_protocol::client::Done;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::stop::StopStep;
use farline_protocol::timing::STOP_LEASE;
use farline_protocol::wire::message::Command;
use std::time::Duration;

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

/// Returns for how long the stop has stood, up to three leases. Meanwhile one member after another steps aside and comes back.
fn stop_among_new_maps(is_renewed: bool) -> Duration {
    let mut rig = Rig::new(7);
    let table = rig.create(4);
    let bystanders = Vec::from_iter((1..=7).filter(|it| !rig.witnesses().contains(it)));
    order(&mut rig, StopStep::Begin);
    let began = rig.now();
    for bystander in bystanders.into_iter().cycle().flat_map(|it| [Some(it), None, None, None]) {
        bystander.into_iter().for_each(|it| rig.freeze(it));
        rig.run(1000);
        assert!(bystander.is_none_or(|it| !rig.is_active(it)));
        bystander.into_iter().for_each(|it| rig.thaw(it));
        if is_renewed {
            order(&mut rig, StopStep::Renew);
        }
        rig.begin_adding(table, 0..4);
        rig.run_until(1000, |rig| rig.client.has_done());
        let is_refused = matches!(rig.client.next_done(), Some(Done::Update(_, Err(Failure::Stopping))));
        if !is_refused || rig.now() > began + 3 * STOP_LEASE {
            break;
        }
    }
    rig.now() - began
}

#[test]
fn new_maps_neither_prolong_the_stop_of_a_silent_command_nor_end_that_of_a_living_one() {
    let [silent, living] = [false, true].map(stop_among_new_maps);
    assert!((STOP_LEASE..STOP_LEASE + Duration::from_secs(3)).contains(&silent), "it stood for {silent:?}");
    assert!(living > 3 * STOP_LEASE, "it stood for {living:?}");
}
