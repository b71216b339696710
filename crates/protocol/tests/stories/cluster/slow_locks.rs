//! Contended locks, where each trip to their primary takes long.

use super::holds::{ADD, EQUALS, SET};
use super::unseen_by_updates::is_the_combiners_cas;
use super::writers::verbs;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::ids::Incarnation;
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::update::{Action, Span, Step};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::Command;
use farline_verbs::Region;

/// Node 1 is the sequencer, and the primary of every record.
fn begin() -> (Rig, Shape) {
    let mut rig = Rig::new(3);
    let table = rig.create(256);
    (rig, table)
}

fn submit(rig: &mut Rig, table: Shape, id: u64, actions: &[Action]) {
    let operand = |action| u64::from(action == ADD);
    let step =
        |&action| Step { place: table.place(id), operand: operand(action), span: Span::new(8, 8), action };
    let steps = Vec::from_iter(actions.iter().map(step));
    rig.client.update(Token { serial: 0, tag: 0 }, rig.client_now()..Time::MAX, &steps);
}

fn at_lock<T>(rig: &Rig, table: Shape, id: u64, act: impl Fn(&Region, u64) -> T) -> T {
    let registry = rig.hosts[&1].memory.registry();
    let region = registry.region(layout::table_region(table.table)).expect("it has the table");
    act(region, table.place(id).offset() + LOCK_OFFSET)
}

fn set_lock(rig: &Rig, table: Shape, id: u64, lock: Lock) {
    at_lock(rig, table, id, |region, offset| region.store(offset, lock.0));
}

fn combiners_lock(rig: &Rig) -> Lock {
    Lock::combiner(Incarnation::combiner(rig.map().epoch))
}

/// The client seems to hold the lock of record 1, and has left an update of that to the combiner.
fn contend(rig: &mut Rig, table: Shape) {
    let lock_of_0 = |rig: &Rig| Lock(at_lock(rig, table, 0, Region::load));
    submit(rig, table, 0, &[ADD]);
    rig.run_until(100, |rig| lock_of_0(rig) != Lock::FREE);
    set_lock(rig, table, 1, lock_of_0(rig));
    rig.await_commit();
    submit(rig, table, 1, &[ADD]);
    rig.run(100);
    assert_eq!(rig.client.counters().forwarded, 1);
}

#[test]
fn a_writer_is_evicted_for_keeping_a_lock_but_not_for_the_combiners_being_slow_to_look_again() {
    for is_kept in [true, false] {
        let (mut rig, table) = begin();
        contend(&mut rig, table);
        if !is_kept {
            rig.hold(is_the_combiners_cas);
            set_lock(&rig, table, 1, combiners_lock(&rig));
        }
        rig.run(1200);
        assert_eq!(rig.client.counters().late_writes_rejected > 0, is_kept);
        rig.release();
        rig.await_commit();
    }
}

fn neighbour_reads(rig: &mut Rig, table: Shape, id: u64) -> u64 {
    rig.neighbour().read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(id)], None);
    rig.run_until(100, |rig| rig.neighbour().has_done());
    let Some(Done::Read(_, Ok(read))) = rig.neighbour().next_done() else { panic!("the read has failed") };
    read.words(0)[1]
}

/// The first drop of an epoch evicts the writer at once, and a later one when it has waited long enough for the update.
#[test]
fn an_update_that_waits_in_the_combiner_when_a_drop_evicts_its_writer_happens_once() {
    let is_a_join = |it: &Message| {
        matches!(
            it.request(),
            Some(Request::Command(Command::Join { .. }) | Request::CommandHolding(Command::Join { .. }, _))
        )
    };
    for is_first in [true, false] {
        let (mut rig, table) = begin();
        let [earlier, spare] = [1, 1].map(|record_count| rig.create(record_count).table);
        if !is_first {
            rig.command(Command::Drop(earlier));
        }
        rig.hold(is_the_combiners_cas);
        contend(&mut rig, table);
        rig.hold(move |it| is_the_combiners_cas(it) || is_a_join(it));
        let table_bytes = rig.activity(1).table_bytes;
        rig.send_stray(1, Request::Command(Command::Drop(spare)));
        rig.run_until(if is_first { 50 } else { 1600 }, |rig| rig.activity(1).table_bytes < table_bytes);
        rig.hold(is_a_join);
        rig.run(100);
        assert_eq!(neighbour_reads(&mut rig, table, 1), 0, "the combiner has kept the update");
        rig.release();
        rig.await_commit();
        assert_eq!(neighbour_reads(&mut rig, table, 1), 1);
    }
}

#[test]
fn the_combiner_does_not_ask_its_slowest_member_again_for_one_lock_while_another_waits() {
    let (mut rig, table) = begin();
    rig.hold(is_the_combiners_cas);
    contend(&mut rig, table);
    set_lock(&rig, table, 2, combiners_lock(&rig));
    submit(&mut rig, table, 2, &[ADD]);
    rig.run(100);
    rig.release();
    rig.run(1);
    // A request for one lock is a CAS and a READ.
    rig.hold(|it| is_the_combiners_cas(it) && verbs(it).count() == 2);
    rig.run_until(50, |rig| rig.client.has_done());
}

#[test]
fn the_losers_of_races_go_to_the_combiner_after_a_second_however_few_tries_that_was() {
    let (mut rig, table) = begin();
    rig.add(table);
    rig.client_lag_ms = 550;
    // They are too many to be forwarded as one late backlog.
    let races = 20_000;
    (0..256).for_each(|id| set_lock(&rig, table, id, combiners_lock(&rig)));
    (0..races).for_each(|it| submit(&mut rig, table, it % 256, &[EQUALS, SET]));
    rig.run_until(1300, |rig| rig.client.counters().forwarded > 0);
    rig.client_lag_ms = 0;
    (0..races).for_each(|_| rig.await_commit());
}
