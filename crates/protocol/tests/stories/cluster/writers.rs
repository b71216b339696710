//! A writer's heartbeats, and updates of the largest size.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::Token;
use farline_protocol::model::ids::{BatchNumber, Incarnation, WriterId};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::slot::{self, LOCK_OFFSET, Lock};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{self, Change, Collation, Comparison, STEPS_MAX, Span, Step};
use farline_protocol::wire::layout::{self, CONTROL, INBOXES};
use farline_protocol::wire::message::Command;
use farline_verbs::outbox::{self, Action, Verb};
use rig::CLIENT;
use std::time::{Duration, Instant};

const TOKEN: Token = Token { serial: 0, tag: 0 };
const ADD: update::Action = update::Action::Plain(Change::AddInteger);

pub fn verbs(message: &Message) -> impl Iterator<Item = Verb<'_>> {
    let words = if let Body::Verbs(_, words) = &message.body { &words[..] } else { &[] };
    outbox::parse(words).flatten()
}

pub fn is_ready_line(message: &Message) -> bool {
    verbs(message).any(|verb| verb.region == CONTROL && matches!(verb.action, Action::Write { .. }))
}

/// A table whose records take 4,096 bytes.
fn create_wide(rig: &mut Rig, record_count: u64) -> Shape {
    let schema = Schema::new().plain("all", Type::Bytes(4096));
    match rig.command(Command::Create(TableSpec { name: "wide".into(), schema, record_count, nonce: 0 })) {
        Response::Described(description) => description.tables[0].shape,
        other => panic!("the response is {other:?}"),
    }
}

fn word_on(rig: &Rig, node: u16, shape: Shape, id: u64, word: usize) -> u64 {
    let registry = rig.hosts[&node].memory.registry();
    let region = registry.region(layout::table_region(shape.table)).expect("it has the table");
    region.load(shape.place(id).offset() + 8 * slot::position(word) as u64)
}

/// Has an update commit, and returns the most words that one sender had asked for at any moment.
fn most_words_asked(rig: &mut Rig, from: u16, steps: &[Step]) -> usize {
    rig.client.update(TOKEN, rig.now()..Time::MAX, steps);
    let mut most = 0;
    rig.run_until(FAILOVER_MS, |rig| {
        let asked = rig.wire.iter().filter(|message| message.from == from).flat_map(verbs);
        most = most.max(asked.map(|verb| verb.action.response_words()).sum());
        rig.client.has_done()
    });
    rig.await_commit();
    most
}

/// Lines go one by one, so that each arrives in time to count as a heartbeat.
#[test]
fn a_dead_writers_update_does_not_appear_late_behind_its_heartbeats() {
    let mut rig = Rig::new(3);
    let table = rig.create(1);
    rig.add(table);
    rig.hold(|message| message.from == CLIENT && is_ready_line(message));
    for _ in 0..5 {
        rig.begin_adding(table, [0]);
        rig.run(10);
    }
    let lines = Vec::from_iter(rig.wire.extract_if(.., |message| is_ready_line(message)));
    rig.hold(|message| message.from == CLIENT);
    let mut counts = Vec::new();
    for mut line in lines {
        line.from = u16::MAX;
        rig.wire.push(line);
        rig.run(700);
        counts.push(rig.count_on(1, table).expect("it has the table"));
    }
    assert!(counts[1] > counts[0], "a line that is only slow is taken: {counts:?}");
    assert_eq!(counts[2], counts[4], "2.1 s and 3.5 s after the writer's death: {counts:?}");
}

#[test]
fn an_update_fetches_only_the_lines_that_it_needs() {
    let mut rig = Rig::new(3);
    let table = create_wide(&mut rig, 500);
    let step = |id, word, action, operand| Step {
        place: table.place(id),
        operand,
        span: Span::new(8 * word, 8),
        action,
    };
    let last = Vec::from_iter((0..500).map(|id| step(id, 511, ADD, id)));
    assert!(most_words_asked(&mut rig, CLIENT, &last) <= 500 * 9);

    // Each record now needs other lines, with gaps between them.
    let equals = update::Action::Test(Comparison::Equal, Collation::Unsigned);
    let set = update::Action::Plain(Change::Set);
    let three =
        |id| [step(id, 511, equals, id), step(id, id as usize, set, 5), step(id, id as usize, ADD, 2)];
    assert!(most_words_asked(&mut rig, CLIENT, &Vec::from_iter((0..500).flat_map(three))) <= 500 * 17);
    for id in 0..500 {
        assert_eq!([511, id as usize].map(|word| word_on(&rig, 2, table, id, word)), [id, 7]);
    }
}

#[test]
fn the_combiner_fetches_the_records_of_a_large_update_a_few_at_a_time() {
    let mut rig = Rig::new(3);
    let table = create_wide(&mut rig, 2000);
    let lock = Lock::combiner(Incarnation::combiner(rig.map().epoch));
    let registry = rig.hosts[&1].memory.registry();
    registry.region(layout::table_region(table.table)).expect("it leads").store(LOCK_OFFSET, lock.0);
    drop(registry);
    let step = |id| Step { place: table.place(id), operand: 1, span: Span::new(0, 8), action: ADD };
    let most_words = most_words_asked(&mut rig, 1, &Vec::from_iter((0..2000).map(step)));
    assert_eq!((rig.client.counters().forwarded, word_on(&rig, 2, table, 1999, 0)), (1, 1));
    assert!(8 * most_words < 3 << 20, "{most_words} words");
}

/// The combiner runs the same code on the node's own thread. This takes milliseconds, and took a minute when each step
/// looked at all the earlier ones.
#[test]
fn an_update_that_keeps_changing_one_word_takes_time_in_proportion_to_its_steps() {
    let mut rig = Rig::new(3);
    let table = create_wide(&mut rig, 1);
    let step = |bytes, action| Step { place: table.place(0), operand: 1, span: Span::new(0, bytes), action };
    let steps = [step(8, update::Action::Plain(Change::Set)), step(4, ADD)].repeat(STEPS_MAX / 2);
    let started = Instant::now();
    most_words_asked(&mut rig, CLIENT, &steps);
    assert!(started.elapsed() < Duration::from_secs(10), "{:?}", started.elapsed());
    assert_eq!(word_on(&rig, 2, table, 0, 0), 2);
}

#[test]
fn the_inboxes_do_not_keep_the_pages_of_a_large_batch_when_there_are_many_writers() {
    let mut rig = Rig::new(3);
    let table = rig.create(25_000);
    let join = Command::Join { cluster: rig.map().cluster, previous: None, forget: None, wants_turn: false };
    rig.begin_adding(table, [0]);
    rig.await_commit();
    (0..200).for_each(|_| rig.send_stray(1, Request::Command(join.clone())));
    rig.run(20);
    let (operand, action) = (1 << 62, update::Action::Counter(Change::AddInteger));
    let step = |id, span| Step { place: table.place(id), operand, span, action };
    let steps = (0..table.record_count).flat_map(|id| [0, 8].map(|at| step(id, Span::new(at, 8))));
    rig.client.update(TOKEN, rig.client_now()..Time::MAX, &Vec::from_iter(steps));
    rig.await_commit();
    let registry = rig.hosts[&2].memory.registry();
    let (inboxes, start) =
        (registry.region(INBOXES).unwrap(), layout::large_batch_offset(WriterId(1), BatchNumber(2)));
    let is_used = |offset: u64| inboxes.read_line(start + offset) != [0; 8];
    assert_eq!([is_used(0), is_used(256 << 10)], [true, false]);
}

#[test]
fn an_update_that_takes_longer_than_the_gap_between_two_drops_commits() {
    let mut rig = Rig::new(3);
    let table = rig.create(1);
    let mut scratch = Vec::from_iter((0..100).map(|_| rig.create(1).table));
    rig.begin_adding(table, [0]);
    let is_post = |message: &Message| verbs(message).any(|verb| verb.region == INBOXES);
    rig.hold(is_post);
    while !rig.client.has_done() {
        let dropped = scratch.pop().expect("it commits before the drops end");
        rig.send_stray(1, Request::Command(Command::Drop(dropped)));
        rig.run(20);
        // Posts get through only now and then, and just after a drop.
        if scratch.len() % 10 == 0 {
            rig.send_stray(1, Request::Command(Command::Drop(scratch.pop().expect("it commits in time"))));
            rig.run(4);
            rig.release();
            rig.run(1);
            rig.hold(is_post);
        }
    }
    rig.await_commit();
    let Response::Described(description) = rig.command(Command::Describe) else { panic!("it describes") };
    assert_eq!(description.tables.len(), 1 + scratch.len(), "the drops that waited have happened");
}

/// Every map has the writers join again. A drop that yielded to them each time would wait for as long as maps kept coming.
#[test]
fn a_drop_does_not_wait_for_writers_that_only_a_new_map_has_made_join_again() {
    let mut rig = Rig::new(3);
    let [table, scratch] = [(); 2].map(|()| rig.create(1));
    rig.add(table);
    rig.hold(|message| message.from == CLIENT && verbs(message).any(|verb| verb.region == INBOXES));
    rig.begin_adding(table, [0]);
    rig.start(4);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(4) && !rig.map().is_rebuilding());
    rig.run(100);
    let began_ms = rig.now_ms;
    rig.command(Command::Drop(scratch.table));
    assert!(rig.now_ms - began_ms < 300, "it took {} ms", rig.now_ms - began_ms);
}
