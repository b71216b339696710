//! One call with tens of thousands of updates of bounded counters, where a commit takes as long as in a large, loaded cluster.

use super::writers::verbs;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::model::ids::WriterId;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step};
use farline_protocol::wire::layout::{CONTROL, INBOXES, control};
use farline_protocol::wire::message::Command;
use farline_verbs::outbox;

const UPDATES: u64 = 19_500;
const ADD: Change = Change::AddInteger;

fn rooms() -> (Rig, Shape) {
    let mut rig = Rig::with_many_shards(5);
    let schema = Schema::new().bounded("size", Type::U64);
    let spec = TableSpec { name: "rooms".into(), schema, record_count: UPDATES, nonce: 0 };
    rig.command(Command::Create(spec));
    let table = rig.describe().tables[0].shape;
    (rig, table)
}

fn hand_over(rig: &mut Rig, table: Shape, actions: &[Action]) {
    for id in 0..UPDATES {
        let step = |&action| Step { place: table.place(id), operand: 1, span: Span::new(0, 8), action };
        let steps = Vec::from_iter(actions.iter().map(step));
        rig.client.update(Token { serial: id, tag: 0 }, rig.client_now()..Time::MAX, &steps);
    }
}

/// How long the last of them waits, if the sequencer stops just as they are handed over.
fn wait_ms(actions: &[Action]) -> u64 {
    let (mut rig, table) = rooms();
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 12);
    rig.client_lag_ms = 12;
    rig.run(1000);
    rig.freeze(rig.witnesses()[0]);
    let began_ms = rig.now_ms;
    hand_over(&mut rig, table, actions);
    (0..UPDATES).for_each(|_| rig.await_commit());
    rig.now_ms - began_ms
}

#[test]
fn a_large_call_with_conditions_ends_within_a_failover() {
    let waited_ms = wait_ms(&[Action::Bound(Comparison::Less, Collation::Unsigned), Action::Bounded(ADD)]);
    assert!(waited_ms < FAILOVER_MS, "{waited_ms} ms");
}

#[test]
fn a_large_call_that_fetches_many_counters_ends_within_a_failover() {
    let waited_ms = wait_ms(&[Action::Fetch(ADD)]);
    assert!(waited_ms < FAILOVER_MS, "{waited_ms} ms");
}

/// Renews the clock's reading in the ready line of each writer.
fn beat_all_hearts(rig: &mut Rig) {
    let registry = rig.hosts[&rig.witnesses()[0]].memory.registry();
    let region = registry.region(CONTROL).expect("every node has it");
    (1..64).for_each(|id| region.store(control::ready(WriterId(id)) + 24, rig.now_ms << 24));
}

/// All but the last of these writers stay, and never take a ruling.
#[test]
fn writers_that_use_up_the_shared_room_for_rulings_slow_another_down_but_do_not_stop_it() {
    let (mut rig, table) = rooms();
    let fetches_ruling = |verb: outbox::Verb| {
        verb.region == INBOXES && matches!(verb.action, outbox::Action::Read { words: 2.., .. })
    };
    rig.hold(move |message| message.from == rig::CLIENT && verbs(message).any(fetches_ruling));
    let connect = |seed| {
        rig.client.introduce(rig.configuration.addresses());
        rig.describe();
        rig.run(10);
        std::mem::replace(&mut rig.client, ClientEngine::new(seed))
    };
    let clients = Vec::from_iter((1..=38).map(connect));
    let rulings_of = |client| {
        rig.wire.retain(|message| ![message.from, message.to].contains(&rig::CLIENT));
        rig.client = client;
        beat_all_hearts(&mut rig);
        hand_over(&mut rig, table, &[Action::Fetch(ADD)]);
        rig.run_until(100, |rig| rig.is_holding());
        rig.run(4);
        rig.wire.iter().filter(|message| verbs(message).any(fetches_ruling)).count()
    };
    let rulings = Vec::from_iter(clients.into_iter().map(rulings_of));
    assert_eq!((rulings[1], rulings[37]), (16, 1), "{rulings:?} at {}", rig.now_ms);
    rig.release();
    let began_ms = rig.now_ms;
    (0..UPDATES / 2).for_each(|_| rig.await_commit());
    assert!(rig.now_ms < began_ms + 500, "it has waited for the others to be evicted");
}
