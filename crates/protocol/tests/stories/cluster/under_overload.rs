//! Overload must not feed on itself: waiting adds little load, the map stays still, and a crash is still noticed.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::message::Command;

/// How many of the RPCs that are delivered during `work` are `counted`.
fn count_rpcs(rig: &mut Rig, counted: impl Fn(u16, &Request) -> bool, work: impl FnOnce(&mut Rig)) -> usize {
    let before = rig.delivered.len();
    work(rig);
    rig.delivered[before..].iter().filter(|(from, request)| counted(*from, request)).count()
}

#[test]
fn monitors_whose_every_turn_is_late_notice_a_crash_in_time() {
    for is_refusing in [true, false] {
        let mut rig = Rig::new(5);
        let (began_ms, proposed) = (rig.now_ms, rig.configuration.proposed);
        if is_refusing {
            rig.crash(1)
        } else {
            rig.freeze(1)
        }
        while rig.configuration.proposed == proposed {
            assert!(rig.now_ms - began_ms < 3500, "nobody has noticed");
            (2..=5).for_each(|node| rig.freeze(node));
            rig.run(300);
            (2..=5).for_each(|node| rig.thaw(node));
            rig.run(1);
        }
    }
}

#[test]
fn one_long_pause_of_all_the_monitors_counts_against_nobody() {
    let mut rig = Rig::new(5);
    rig.host(5).lag_ms = 2;
    for pause_ms in 3000..3060 {
        (1..=5).for_each(|node| rig.freeze(node));
        rig.run(pause_ms);
        (1..=5).for_each(|node| rig.thaw(node));
        rig.run(101);
    }
    assert!(rig.ever_trailed().is_empty());
}

/// A cluster whose cuts are slow, in which node 6 has just been set aside, and has woken again.
fn settling() -> (Rig, Shape) {
    let mut rig = Rig::new(6);
    let table = rig.create(4);
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 40);
    rig.run(2000);
    rig.freeze(6);
    rig.run_until(2000, |rig| !rig.is_active(6));
    rig.thaw(6);
    rig.add(table);
    (rig, table)
}

#[test]
fn while_cuts_are_slow_a_member_comes_back_only_when_the_writers_have_had_time_to_redo_their_work() {
    let (mut rig, _) = settling();
    let (opened_ms, _) = *rig.maps.last().unwrap();
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(6));
    assert!((2500..FAILOVER_MS).contains(&(rig.now_ms - opened_ms)), "{} ms", rig.now_ms - opened_ms);
}

#[test]
fn a_member_that_stops_meanwhile_is_set_aside_at_once() {
    let (mut rig, table) = settling();
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.add(table);
}

/// Node 3 trails and responds, but gets none of its log, which is over half full.
fn behind_with_its_log() -> (Rig, Shape) {
    const BUDGET: u64 = 20_000;
    let mut rig = Rig::with_settings(4, Settings { log_bytes: BUDGET, ..Settings::default() });
    let table = rig.create(4);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.hold(|message| matches!(message.request(), Some(Request::Log(_))) && message.from == 3);
    rig.thaw(3);
    rig.run(100);
    while rig.activity(1).log_bytes < BUDGET * 6 / 10 {
        rig.add(table);
        assert_eq!(rig.cause(3), Some(Cause::Late));
    }
    (rig, table)
}

#[test]
fn a_member_that_responds_is_not_replaced_for_its_log_while_the_cluster_is_overloaded() {
    let (mut rig, table) = behind_with_its_log();
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 20);
    for _ in 0..10 {
        rig.add(table);
        rig.run(1000);
    }
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 0);
    rig.run(3000);
    assert_eq!(rig.cause(3), Some(Cause::Late));
    rig.release();
    rig.run_until_calm();
    assert_eq!((rig.map().members.len(), rig.activity(4).totals.bytes_copied), (4, 0));
}

#[test]
fn one_that_stays_behind_though_cuts_are_quick_is_replaced() {
    let (mut rig, _) = behind_with_its_log();
    rig.run_until(FAILOVER_MS + 200, |rig| rig.cause(3) == Some(Cause::Behind));
}

#[test]
fn a_client_that_has_waited_long_asks_less_often() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.cut_off_from_store.extend(1..=5);
    rig.crash(1);
    rig.begin_adding(table, 0..4);
    rig.run(2000);
    let is_describe = |_, request: &Request| matches!(request, Request::Describe(_));
    let asked = count_rpcs(&mut rig, is_describe, |rig| rig.run(1000));
    assert!((1..=10).contains(&asked), "{asked} times in a second");
    rig.cut_off_from_store.clear();
    rig.await_commit();
}

#[test]
fn a_member_that_trails_seldom_probes_those_that_it_reaches() {
    let (mut rig, _) = behind_with_its_log();
    let is_probe = |from, request: &Request| from == 3 && matches!(request, Request::Probe(_));
    let probes = count_rpcs(&mut rig, is_probe, |rig| rig.run(2000));
    assert!((4..=24).contains(&probes), "{probes} probes in two seconds");
}

#[test]
fn a_backlog_of_pins_shares_its_calls_and_each_has_what_was_acknowledged_before_it() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    let is_pin = |_, request: &Request| matches!(request, Request::CommandHolding(Command::Pin(_), _));
    for count in 1..=2 {
        rig.add(table);
        let calls = count_rpcs(&mut rig, is_pin, |rig| {
            for serial in 0..100 {
                let pin = Request::Command(Command::Pin(Pin::ALL));
                rig.client.ask(Token { serial, tag: 0 }, Time::MAX, None, &pin);
            }
            rig.run(100);
        });
        let ended = Vec::from_iter(std::iter::from_fn(|| rig.client.next_done()));
        assert_eq!((calls, ended.len()), (1, 100));
        for done in ended {
            let Done::Asked(_, Ok(response)) = done else { panic!("{done:?}") };
            let Response::Pinned(snapshot) = *response else { panic!("{response:?}") };
            assert_eq!(rig.read_at(table, [0], Some(snapshot)), Ok(vec![count]));
        }
    }
}

#[test]
fn a_writer_keeps_its_session_when_all_the_requests_of_a_batch_break_together() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(1000);
    rig.add(table);
    rig.begin_adding(table, 0..1000);
    rig.run_until(100, |rig| rig.wire.iter().filter(|message| message.from == rig::CLIENT).count() >= 7);
    rig.break_links(rig::CLIENT);
    rig.await_commit();
    assert_eq!(rig.client.counters().evictions, 0);
    rig.assert_reads(table, 2);
}
