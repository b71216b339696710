//! R13: a fault holds an update up for over 2 s. Its writer may have stopped by then, so no read may miss it.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};

const PROMISED_MS: u64 = 2000;

/// Whether this has a witness store a cut with an update.
pub fn stores_an_update(message: &Message) -> bool {
    matches!(message.request(), Some(Request::Store(it)) if !it.cut.advances.is_empty())
}

/// Freezes one more of five members than may lag.
pub fn hold_the_cut_up(rig: &mut Rig) {
    [4, 5].into_iter().for_each(|node| rig.freeze(node));
}

/// Ends the client just as its update gets into a cut, and starts another. No map can change.
pub fn writer_dies(rig: &mut Rig, table: Shape, strike: impl FnOnce(&mut Rig)) {
    rig.add(table);
    rig.cut_off_from_store = (1..=5).collect();
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.wire.iter().any(stores_an_update));
    strike(rig);
    replace_the_client(rig);
}

pub fn replace_the_client(rig: &mut Rig) {
    rig.client = ClientEngine::new(1);
    rig.wire.retain(|message| message.to != rig::CLIENT);
    rig.client.introduce(vec![member(2).address]);
    rig.ask(Some(2), &Request::Describe(None));
}

fn begin_reading(rig: &mut Rig, table: Shape) {
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
}

/// The read begins after the 2 s, and the fault lasts for a while yet.
pub fn assert_waits_for_the_update(rig: &mut Rig, table: Shape, mend: impl FnOnce(&mut Rig)) {
    begin_reading(rig, table);
    rig.run(1500);
    mend(rig);
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Read(_, Ok(read))) = rig.client.next_done() else { panic!("the read has failed") };
    assert_eq!(read.words(0)[0], 2);
}

#[test]
fn a_read_waits_for_a_dead_writers_update_that_a_slow_failover_holds_up() {
    for has_read_before in [false, true] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        writer_dies(&mut rig, table, hold_the_cut_up);
        let died_ms = rig.now_ms;
        // A short stall holds no read up.
        while has_read_before && rig.now_ms < died_ms + 1500 {
            let began_ms = rig.now_ms;
            rig.assert_reads(table, 1);
            assert!(rig.now_ms < began_ms + 50);
        }
        rig.run(died_ms + PROMISED_MS - rig.now_ms);
        assert_waits_for_the_update(&mut rig, table, |rig| rig.cut_off_from_store.clear());
    }
}

/// Has the client, which has just been handed an update, stand still for each of these times.
fn stop_the_writer(rig: &mut Rig, stops_ms: &[u64]) {
    for &stop_ms in stops_ms {
        rig.client_turn_ms = rig.now_ms + stop_ms;
        rig.run(stop_ms);
    }
    rig.client_turn_ms = 1;
}

/// With the longest stop it is evicted first.
#[test]
fn the_2_s_count_from_the_first_stop_of_a_writer_that_goes_on_and_then_dies() {
    for stops_ms in [&[300][..], &[700], &[1050], &[200, 200], &[100, 500]] {
        for has_session in [false, true] {
            let mut rig = Rig::new(5);
            let table = rig.create(4);
            rig.add(table);
            rig.run(if has_session { 0 } else { 2000 });
            rig.cut_off_from_store = (1..=5).collect();
            rig.begin_adding(table, 0..4);
            let stopped_ms = rig.now_ms;
            stop_the_writer(&mut rig, stops_ms);
            rig.run_until(200, |rig| rig.wire.iter().any(stores_an_update));
            hold_the_cut_up(&mut rig);
            replace_the_client(&mut rig);
            rig.assert_reads(table, 1);
            rig.run(stopped_ms + PROMISED_MS - rig.now_ms);
            assert_waits_for_the_update(&mut rig, table, |rig| rig.cut_off_from_store.clear());
        }
    }
}

/// No sequencer knows of this update, so no read could wait for it.
#[test]
fn a_paused_writers_update_does_not_wait_out_a_slow_failover() {
    for (stop_ms, failover_ms, count) in
        [(300, 3000, 1), (300, 600, 2), (200, 3000, 1), (40, 3000, 1), (40, 600, 2)]
    {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        rig.cut_off_from_store = (1..=5).collect();
        rig.freeze(2);
        rig.begin_adding(table, 0..4);
        stop_the_writer(&mut rig, &[stop_ms]);
        rig.run(failover_ms);
        rig.cut_off_from_store.clear();
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Update(_, ending)) = rig.client.next_done() else { panic!("it was an update") };
        assert_eq!(ending.err(), (count == 1).then_some(Failure::Paused));
        rig.assert_reads(table, count);
    }
}

#[test]
fn a_brief_stop_is_never_withdrawn() {
    for (between_ms, count) in [(2000, 1), (1000, 1), (100, 2)] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        rig.cut_off_from_store = (1..=5).collect();
        rig.freeze(2);
        rig.begin_adding(table, 0..4);
        stop_the_writer(&mut rig, &[50]);
        rig.run(between_ms);
        stop_the_writer(&mut rig, &[500]);
        rig.cut_off_from_store.clear();
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Update(_, ending)) = rig.client.next_done() else { panic!("it was an update") };
        assert_eq!(ending.err(), (count == 1).then_some(Failure::Paused));
        rig.assert_reads(table, count);
    }
}

#[test]
fn a_lone_update_is_not_given_up_before_it_lapses() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.begin_adding(table, 0..4);
    stop_the_writer(&mut rig, &[1350]);
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Update(_, ending)) = rig.client.next_done() else { panic!("it was an update") };
    assert_eq!(ending.err(), None);
    rig.assert_reads(table, 2);
}

/// The writer dies with its line on the way, which is young enough by its reading alone.
#[test]
fn a_line_is_not_taken_so_long_after_its_writers_first_stop_that_reads_were_let_pass() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.begin_adding(table, 0..4);
    stop_the_writer(&mut rig, &[1050]);
    rig.run_until(100, |rig| rig.client.counters().evictions > 0);
    rig.hold(|message| message.from == rig::CLIENT && writers::is_ready_line(message));
    rig.run_until(100, |rig| rig.is_holding());
    rig.hold(|message| message.from == rig::CLIENT);
    rig.run(600);
    rig.wire
        .iter_mut()
        .filter(|message| writers::is_ready_line(message))
        .for_each(|line| line.from = u16::MAX);
    rig.run(100);
    assert_eq!(rig.count_on(1, table), Some(1));
}

/// The sequencer's agent serves reads all along, and its thread could do nothing to stop them.
#[test]
fn a_read_waits_for_it_though_the_threads_of_all_the_witnesses_stand_still() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    writer_dies(&mut rig, table, |rig| rig.hold(stores_an_update));
    rig.assert_reads(table, 1);
    (1..=3).for_each(|node| rig.host(node).is_stuck = true);
    rig.run(PROMISED_MS);
    assert_waits_for_the_update(&mut rig, table, |rig| {
        rig.release();
        (1..=3).for_each(|node| rig.host(node).is_stuck = false);
    });
}

#[test]
fn reads_go_on_while_a_cut_with_no_update_is_held_up() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.cut_off_from_store = (1..=5).collect();
    // For as long as the members answer probes, and then for as long as their lease lasts (C12).
    rig.hold(|it| [4, 5].contains(&it.to) && !matches!(it.request(), Some(Request::Probe(_))));
    for second in 0..14 {
        (second == 10).then(|| hold_the_cut_up(&mut rig));
        rig.run(1000);
        rig.assert_reads(table, 1);
    }
}

#[test]
fn reads_go_on_in_a_cluster_of_three_whose_sequencer_cannot_call_anybody() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    rig.cut_off_from_store = vec![1];
    rig.hold(|message| message.from == 1 && message.request().is_some());
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS, |rig| rig.witnesses()[0] != 1);
    let maps = rig.maps.len();
    rig.run(20_000);
    assert!(rig.witnesses()[0] != 1 && rig.maps.len() <= maps + 2);
}

/// It knows of no writer, and so assures the client that any state will do. That holds for its own epoch only.
#[test]
fn the_word_of_a_sequencer_that_has_been_replaced_lets_no_read_through() {
    let mut rig = Rig::new(6);
    let table = rig.create(4);
    rig.assert_reads(table, 0);
    let idle = std::mem::replace(&mut rig.client, ClientEngine::new(2));
    let is_cut = |message: &Message| {
        (message.from == 1 || message.to == 1) && ![message.from, message.to].contains(&rig::CLIENT)
    };
    rig.cut_off_from_store = vec![1];
    rig.hold(is_cut);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(1));
    replace_the_client(&mut rig);
    let witnesses = rig.witnesses();
    // One more than may lag, or the cut would close and leave the read nothing to wait for.
    let victims = (2..=6).filter(|node| !witnesses.contains(node));
    writer_dies(&mut rig, table, |rig| victims.for_each(|node| rig.freeze(node)));
    rig.cut_off_from_store.push(6);
    rig.run(PROMISED_MS);
    rig.wire.retain(|message| message.to != rig::CLIENT);
    rig.client = idle;
    assert_waits_for_the_update(&mut rig, table, |rig| rig.cut_off_from_store = vec![1]);
}
