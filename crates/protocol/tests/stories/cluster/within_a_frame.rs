//! What must fit in a frame, however much the clients send at once.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::slot;
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, STEPS_MAX, Span, Step};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{self, Command};
use farline_verbs::BODY_WORDS_MAX;

/// No link would carry it.
fn is_too_long(message: &Message) -> bool {
    match &message.body {
        Body::Response(Ok(words)) => words.len() > BODY_WORDS_MAX,
        Body::Rpc(request) => message::encode(request).len() > BODY_WORDS_MAX,
        _ => false,
    }
}

/// Keeps a cut open, so that all that comes meanwhile goes in the next.
fn keep_a_cut_open(rig: &mut Rig) {
    rig.hold(|message| matches!(message.request(), Some(Request::Apply(_))));
    rig.send_stray(1, Request::Command(Command::Describe));
    rig.run_until(100, |rig| rig.is_holding());
}

/// Puts another client in the place of the rig's, which hears nothing more.
fn change_client(rig: &mut Rig, client: ClientEngine) -> ClientEngine {
    rig.wire.retain(|message| ![message.from, message.to].contains(&rig::CLIENT));
    std::mem::replace(&mut rig.client, client)
}

#[test]
fn a_follower_gets_past_a_cut_whose_edits_of_one_record_outgrow_a_frame() {
    const WRITERS: u64 = 25;
    const COUNTERS: usize = 512;
    const OPERAND: u64 = 1 << 60 | 1;
    let mut rig = Rig::new(4);
    let schema =
        (0..COUNTERS).fold(Schema::new(), |schema, word| schema.counter(format!("c{word}"), Type::I64));
    let spec = TableSpec { name: "wide".into(), schema, record_count: 2, nonce: 0 };
    let Response::Described(description) = rig.command(Command::Create(spec)) else { panic!("no table") };
    let table = description.tables[0].shape;
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));

    let join = |seed| {
        rig.client.introduce(vec![member(1).address]);
        rig.command(Command::Describe);
        rig.begin_adding(table, [1]);
        rig.await_commit();
        change_client(&mut rig, ClientEngine::new(seed))
    };
    let writers = Vec::from_iter((1..=WRITERS).map(join));
    let (place, action) = (table.place(0), Action::Counter(Change::AddInteger));
    let step = |index| Step { place, operand: OPERAND, span: Span::new(8 * (index % COUNTERS), 8), action };
    let steps = Vec::from_iter((0..STEPS_MAX).map(step));
    keep_a_cut_open(&mut rig);
    for writer in writers {
        change_client(&mut rig, writer);
        rig.client.update(Token { serial: 0, tag: 0 }, rig.now()..Time::MAX, &steps);
        rig.run(5);
    }
    rig.hold(is_too_long);
    rig.run(20);
    assert!(rig.activity(1).log_bytes > 8 * BODY_WORDS_MAX as u64);

    rig.thaw(3);
    rig.run_until_calm();
    assert_eq!(rig.activity(3).totals.bytes_copied, 0);
    let registry = rig.hosts[&3].memory.registry();
    let region = registry.region(layout::table_region(table.table)).unwrap();
    for word in 0..COUNTERS {
        let found = region.load(place.offset() + 8 * slot::position(word) as u64);
        assert_eq!(found, OPERAND.wrapping_mul(WRITERS * (STEPS_MAX / COUNTERS) as u64));
    }
}

#[test]
fn orders_that_name_many_tables_make_no_cut_that_outgrows_a_frame() {
    const ORDERS: usize = 256;
    let mut rig = Rig::new(3);
    let tables = Vec::from_iter((0..600).map(|_| rig.create(1)));
    let names = Vec::from_iter(tables.iter().map(|it| (it.table, format!("{:_<255}", it.table.0))));
    let state = "1-0000000000000007-1-1".parse().expect("it names a state");
    keep_a_cut_open(&mut rig);
    for _ in 0..ORDERS {
        rig.begin_asking(None, &Request::Command(Command::Restored(state, names.clone())));
    }
    rig.run(20);
    rig.hold(is_too_long);
    rig.run(20);
    assert!(!rig.is_holding(), "a cut fits in no frame");
    (0..ORDERS).for_each(|_| assert!(matches!(rig.await_response(), Response::Described(_))));

    // Nor can one order be of any length.
    let twice = ["one", "other"].map(|name| (tables[0].table, name.into())).into();
    assert!(matches!(rig.command(Command::Restored(state, twice)), Response::Rejected(_)));
}
