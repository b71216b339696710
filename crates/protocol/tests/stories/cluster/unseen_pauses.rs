//! A hypervisor stops the client's machine, and its clock too.

use super::unseen_updates::{assert_waits_for_the_update, hold_the_cut_up, stores_an_update, writer_dies};
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::wire::message::Command;

fn hide_a_pause(rig: &mut Rig, pause_ms: u64) {
    rig.client_turn_ms = u64::MAX;
    rig.run(pause_ms);
    rig.client_turn_ms = 1;
    rig.client_behind_ms += pause_ms;
}

fn asks_the_time(message: &Message) -> bool {
    matches!(message.request(), Some(Request::ClockOf(_)))
}

fn await_failure(rig: &mut Rig) -> Option<Failure> {
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Update(_, ending)) = rig.client.next_done() else { panic!("it was an update") };
    ending.err()
}

#[test]
fn an_update_is_not_sent_again_after_a_pause_that_only_the_sequencers_clock_shows() {
    for (idle_ms, turns, pause_ms) in
        [(0, 0, 3000), (0, 1, 3000), (0, 1, 1200), (2000, 0, 3000), (2000, 1, 3000)]
    {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        rig.run(idle_ms);
        rig.begin_adding(table, 0..4);
        rig.run(turns);
        hide_a_pause(&mut rig, pause_ms);
        assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
        rig.assert_reads(table, 1);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_brief_hidden_pause_ends_an_update_only_if_a_fault_holds_that_up() {
    for (pause_ms, fault_ms, count) in [(50, 3000, 1), (200, 3000, 1), (200, 0, 2), (0, 3000, 2)] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        rig.hold(|message| message.from == rig::CLIENT);
        rig.begin_adding(table, 0..4);
        hide_a_pause(&mut rig, pause_ms);
        rig.run(fault_ms);
        rig.release();
        assert_eq!(await_failure(&mut rig), (count == 1).then_some(Failure::Paused));
        rig.add(table);
        rig.assert_reads(table, count + 1);
    }
}

/// Each pair of the witnesses, and so the sequencer with either of the others.
#[test]
fn a_hidden_pause_is_found_though_two_nodes_crash_in_it() {
    for (crashed, turns) in [[0, 1], [0, 2], [1, 2]].into_iter().flat_map(|pair| [(pair, 0), (pair, 1)]) {
        let mut rig = Rig::new(7);
        let table = rig.create(4);
        rig.add(table);
        rig.begin_adding(table, 0..4);
        rig.run(turns);
        let witnesses = rig.witnesses();
        crashed.into_iter().for_each(|rank| rig.crash(witnesses[rank]));
        hide_a_pause(&mut rig, 3000);
        assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
        rig.assert_reads(table, 1);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_hidden_pause_is_found_before_the_first_session() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.run(100);
    rig.begin_adding(table, 0..4);
    hide_a_pause(&mut rig, 3000);
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 0);
}

/// It lets the writer join before the one witness whose clock is known has told the time.
#[test]
fn a_hidden_pause_is_found_under_a_sequencer_whose_clock_was_never_read() {
    let mut rig = Rig::new(7);
    let earlier = rig.witnesses();
    let successor = earlier[1];
    rig.hold(move |message| message.to == successor && asks_the_time(message));
    let table = rig.create(4);
    rig.add(table);
    rig.begin_adding(table, 0..4);
    rig.crash(earlier[0]);
    hide_a_pause(&mut rig, 3000);
    assert_eq!(rig.witnesses()[0], successor);
    rig.hold(asks_the_time);
    rig.run(900);
    rig.release();
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 1);
}

/// The updates in flight may all have committed, and then no failure tells the rest of a load that it must stop.
#[test]
fn a_hidden_pause_is_reported_to_the_work_that_has_yet_to_be_submitted() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    assert_eq!(rig.client.hidden_pause_found_at(), None);
    hide_a_pause(&mut rig, 3000);
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS, |rig| rig.client.hidden_pause_found_at().is_some());
}

/// The first comparison of the clocks is then so rough that the pause fits in it.
#[test]
fn a_hidden_pause_is_found_after_a_slow_first_join() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.hold(|message| message.from == rig::CLIENT);
    rig.begin_adding(table, 0..4);
    rig.run(1400);
    rig.release();
    assert_eq!(await_failure(&mut rig), None);
    rig.run(2000);
    rig.begin_adding(table, 0..4);
    hide_a_pause(&mut rig, 1300);
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
}

/// Each of them is too short to get the writer evicted.
#[test]
fn hidden_pauses_are_found_within_one_session_too() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.hold(|message| message.from == rig::CLIENT && message.to == 2);
    rig.begin_adding(table, 0..4);
    for _ in 0..4 {
        rig.run(110);
        hide_a_pause(&mut rig, 500);
    }
    rig.release();
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 1);
}

/// Over the session, the clocks might have drifted apart by more than this pause lasts.
#[test]
fn a_hidden_pause_is_found_after_a_long_session() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    while rig.now_ms < 700_000 {
        rig.add(table);
        rig.run(500);
    }
    rig.add(table);
    rig.begin_adding(table, 0..4);
    hide_a_pause(&mut rig, 940);
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
}

#[test]
fn a_writer_that_resends_after_a_pause_does_so_after_a_hidden_one() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.client = std::mem::replace(&mut rig.client, ClientEngine::new(1)).resending_after_pause(true);
    rig.add(table);
    rig.begin_adding(table, 0..4);
    hide_a_pause(&mut rig, 3000);
    assert_eq!(await_failure(&mut rig), None);
}

/// R13: by its old comparison of the clocks, it would take every read to have begun 10 s before it did.
#[test]
fn a_reader_compares_the_clocks_again_after_a_hidden_pause() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.assert_reads(table, 1);
    hide_a_pause(&mut rig, 10_000);
    rig.begin_adding(table, 0..4);
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 1);
    rig.cut_off_from_store = (1..=5).collect();
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.wire.iter().any(stores_an_update));
    [4, 5].into_iter().for_each(|node| rig.freeze(node));
    rig.run(2500);
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
    rig.run(1000);
    assert!(!rig.client.has_done(), "the read has not waited for the update");
}

/// By its own clock, the sequencer's last word still holds.
#[test]
fn a_reader_whose_hidden_pause_ends_while_a_cut_is_held_up_waits_for_that_cut() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    writer_dies(&mut rig, table, hold_the_cut_up);
    rig.assert_reads(table, 1);
    hide_a_pause(&mut rig, 2000);
    assert_waits_for_the_update(&mut rig, table, |rig| rig.cut_off_from_store.clear());
}

#[test]
#[ignore = "it is a known issue: no clock that the reader can reach has run on"]
fn so_does_one_that_finds_the_sequencers_thread_standing_still() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    writer_dies(&mut rig, table, |rig| rig.hold(stores_an_update));
    rig.assert_reads(table, 1);
    rig.host(1).is_stuck = true;
    hide_a_pause(&mut rig, 2000);
    assert_waits_for_the_update(&mut rig, table, |rig| {
        rig.release();
        rig.host(1).is_stuck = false;
    });
}

/// By then the clocks might have drifted apart by more than this pause lasts.
#[test]
fn a_hidden_pause_is_found_after_a_long_idle_time() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    rig.run(100);
    // It is driven only when it asks to be, which is every minute or two.
    let mut wakings = 0;
    while rig.now_ms < 2_000_000 {
        let asked = rig.client.idle_until().expect("an idle client has nothing under way");
        rig.client_turn_ms = u64::MAX;
        rig.run((asked.as_millis() as u64).min(2_000_000).saturating_sub(rig.now_ms));
        rig.client_turn_ms = 1;
        rig.run(20);
        wakings += 1;
    }
    assert!((16..=70).contains(&wakings), "{wakings}");
    rig.begin_adding(table, 0..4);
    hide_a_pause(&mut rig, 2100);
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
}

/// The first questions are lost with their links, or take so long that a pause would fit in their answers.
#[test]
fn a_hidden_pause_is_found_just_after_connecting() {
    for are_lost in [true, false] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.run(10);
        rig.client = ClientEngine::new(1);
        rig.client.introduce(rig.configuration.addresses());
        rig.hold(asks_the_time);
        rig.begin_asking(None, &Request::Command(Command::Describe));
        let until_ms = rig.now_ms + 3000;
        rig.run_until(3000, |rig| rig.client.has_done() || rig.now_ms == until_ms);
        if !rig.client.has_done() {
            rig.reset(|message| are_lost && asks_the_time(message));
            rig.release();
        }
        rig.await_response();
        rig.hold(asks_the_time);
        rig.begin_adding(table, 0..4);
        hide_a_pause(&mut rig, 3000);
        rig.release();
        assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
        rig.assert_reads(table, 0);
    }
}

#[test]
fn a_hidden_pause_is_found_just_after_another_has_been_reported() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    for _ in 0..3 {
        rig.hold(asks_the_time);
        rig.begin_adding(table, 0..4);
        hide_a_pause(&mut rig, 3000);
        rig.release();
        assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    }
    rig.add(table);
    rig.assert_reads(table, 2);
}

/// Restarts these nodes one by one while the client is not driven, and returns how long that took.
fn restart_unnoticed(rig: &mut Rig, nodes: impl IntoIterator<Item = u16>) -> u64 {
    let began_ms = rig.now_ms;
    rig.client_turn_ms = u64::MAX;
    for node in nodes {
        rig.crash(node);
        rig.start(node);
        let id = rig.host(node).id;
        rig.run_until(10_000, |rig| rig.map().members.iter().any(|member| member.id == id));
        rig.run(1000);
        rig.run_until_calm();
    }
    rig.client_turn_ms = 1;
    rig.now_ms - began_ms
}

/// After the second round no node is left that has read any clock which the client knows.
#[test]
fn a_hidden_pause_is_found_though_every_node_is_restarted_in_it() {
    for (nodes, rounds) in [(3, 1), (5, 1), (3, 2)] {
        let mut rig = Rig::new(nodes);
        let table = rig.create(4);
        rig.add(table);
        rig.begin_adding(table, 0..4);
        rig.client_behind_ms += restart_unnoticed(&mut rig, (0..rounds).flat_map(|_| 1..=nodes));
        assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_hidden_pause_is_reported_though_a_member_that_might_rule_it_out_stays_silent() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.begin_adding(table, 0..4);
    rig.client_behind_ms += restart_unnoticed(&mut rig, 1..=5);
    rig.freeze(5);
    hide_a_pause(&mut rig, 2000);
    assert_eq!((rig.map().members.len(), rig.map().active().count()), (5, 4));
    rig.run_until(1200, |rig| rig.client.has_done());
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 1);
}

#[test]
fn a_writer_that_was_only_idle_while_every_node_was_restarted_loses_no_update() {
    for nodes in [3, 5] {
        let mut rig = Rig::new(nodes);
        let table = rig.create(4);
        rig.add(table);
        restart_unnoticed(&mut rig, 1..=nodes);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

/// It is driven only for as long as it asks to be.
#[test]
fn an_idle_client_follows_the_witnesses_through_any_number_of_restarts() {
    for (pause_ms, failure) in [(0, None), (3000, Some(Failure::Paused))] {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        rig.run(10);
        for _ in 0..3 {
            restart_unnoticed(&mut rig, 1..=3);
            let due = rig.client.idle_until().expect("an idle client has nothing under way");
            rig.client_turn_ms = u64::MAX;
            rig.run((due.as_millis() as u64).saturating_sub(rig.now_ms));
            rig.client_turn_ms = 1;
            rig.run(1);
            rig.run_until(1000, |rig| rig.client.idle_until().is_some());
        }
        rig.begin_adding(table, 0..4);
        hide_a_pause(&mut rig, pause_ms);
        assert_eq!(await_failure(&mut rig), failure);
    }
}

/// The clocks that it knows are read again before the pause, and the new sequencer's for the first time after it.
#[test]
fn a_hidden_pause_is_found_between_the_readings_of_an_old_clock_and_a_new_one() {
    let mut rig = Rig::new(7);
    let earlier = rig.witnesses();
    let successor = earlier[1];
    rig.hold(move |message| message.from == rig::CLIENT && message.to == successor && asks_the_time(message));
    let table = rig.create(4);
    rig.add(table);
    rig.crash(earlier[0]);
    rig.hold(move |message| message.from == rig::CLIENT && message.to == successor);
    rig.begin_adding(table, 0..4);
    rig.run(2500);
    assert_eq!(rig.witnesses()[0], successor);
    hide_a_pause(&mut rig, 3000);
    rig.release();
    assert_eq!(await_failure(&mut rig), Some(Failure::Paused));
    rig.assert_reads(table, 1);
}
