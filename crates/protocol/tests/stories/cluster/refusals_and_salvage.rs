//! An update that is refused changes no record, so a member that trails has missed nothing by it.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::message::Command;

const PLAIN: [Action; 2] = [Action::Test(Comparison::Equal, Collation::Unsigned), Action::Plain(Change::Set)];
const BOUNDED: [Action; 2] =
    [Action::Bound(Comparison::Equal, Collation::Unsigned), Action::Bounded(Change::AddInteger)];

/// An update of a record of its own, which commits if the field is as `expected`. It is zero.
type Update = ([Action; 2], u64);

/// Whether a salvage keeps the records of a member that trailed during these updates, which go in one batch.
fn are_kept_after(updates: &[Update]) -> bool {
    let mut rig = Rig::with_many_shards(5);
    let schema = Schema::new().plain("plain", Type::U64).bounded("bounded", Type::U64);
    rig.command(Command::Create(TableSpec { name: "tested".into(), schema, record_count: 9, nonce: 0 }));
    let tested = rig.describe().tables[0].shape;
    let table = rig.create(256);
    rig.add(table);
    let sequencer = rig.map().members[rig.map().sequencer().index()].address.port();
    let trailing = (1..=5).find(|it| !rig.witnesses().contains(it)).expect("there are three");
    let is_alone = |holders: Vec<u16>| holders.contains(&trailing) && !holders.contains(&sequencer);
    let alone = Vec::from_iter((0..256).filter(|&id| is_alone(super::lagging::holders(&rig, table, id))));
    assert!(alone.len() > 20);
    rig.freeze(trailing);
    rig.run_until(2000, |rig| !rig.is_active(trailing));

    for (id, &([test, change], expected)) in (0..).zip(updates) {
        let (place, span) = (tested.place(id), Span::new(if test.is_bounded() { 8 } else { 0 }, 8));
        let steps =
            [(test, expected), (change, 1)].map(|(action, operand)| Step { place, operand, span, action });
        rig.client.update(Token { serial: id, tag: 0 }, rig.client_now()..Time::MAX, &steps);
    }
    for _ in updates {
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Update(token, Ok(outcome))) = rig.client.next_done() else { panic!("it has failed") };
        assert_eq!(outcome == Outcome::Committed, updates[token.serial as usize].1 == 0);
    }
    rig.run(200);

    (1..=5).filter(|it| ![sequencer, trailing].contains(it)).for_each(|node| rig.crash(node));
    rig.thaw(trailing);
    rig.run(4000);
    rig.give_up_the_missing(sequencer);
    rig.start(6);
    rig.run_until_calm();
    match rig.read_at(table, alone.iter().copied(), None) {
        Err(Failure::Lost(..)) => false,
        read => {
            assert_eq!(read, Ok(vec![1; alone.len()]));
            true
        }
    }
}

#[test]
fn an_update_that_its_writer_refuses_costs_a_salvage_nothing() {
    assert!(are_kept_after(&[(PLAIN, 7)]));
}

#[test]
fn nor_does_one_that_the_arbiter_refuses() {
    assert!(are_kept_after(&[(BOUNDED, 7)]));
}

#[test]
fn a_refusal_hides_no_update_that_commits_beside_it() {
    for refused in [PLAIN, BOUNDED] {
        for committed in [PLAIN, BOUNDED] {
            assert!(!are_kept_after(&[(refused, 7), (committed, 0)]));
            assert!(!are_kept_after(&[(committed, 0), (refused, 7)]));
        }
    }
}
