//! A rejection is a read of the tables, and is as fresh as any other.

use super::*;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{Command, Rejection};
use rig::CLIENT;

/// Two tables of so many records do not fit.
const LARGE: u64 = 12 << 20;

fn create(name: &str, record_count: u64, nonce: u64) -> Command {
    let schema = Schema::new().plain("value", Type::U64);
    Command::Create(TableSpec { name: name.into(), schema, record_count, nonce })
}

/// Only the client still reaches the sequencer, which therefore cannot know what the others have done since.
fn cut_the_sequencer_off(rig: &mut Rig) {
    rig.cut_off_from_store = vec![1];
    rig.hold(|message| {
        let ends = [message.from, message.to];
        ends.contains(&1) != ends.contains(&CLIENT)
    });
}

#[test]
fn a_sequencer_that_has_been_replaced_rejects_nothing() {
    let commands: [fn(Shape) -> Command; 4] = [
        |_| create("taken", 1, 3),
        |_| create("large", LARGE, 3),
        |small| Command::Rename(small.table, "taken".into()),
        |small| Command::Grow(small.table, 1 << 27),
    ];
    for command in commands {
        let mut rig = Rig::new(3);
        rig.command(create("taken", LARGE, 1));
        let command = command(rig.create(1));
        assert!(matches!(rig.command(command.clone()), Response::Rejected(_)), "{command:?}");
        cut_the_sequencer_off(&mut rig);
        rig.run_until(FAILOVER_MS, |rig| !rig.is_active(1));
        rig.begin_asking(None, &Request::Command(command.clone()));
        rig.run(1000);
        let answer = rig.client.next_done();
        assert!(answer.is_none(), "{command:?} was answered with {answer:?}");
        rig.cut_off_from_store.clear();
        rig.release();
        assert!(matches!(rig.await_response(), Response::Rejected(_)), "{command:?}");
    }
}

#[test]
fn what_the_members_said_of_their_addresses_serves_no_later_order() {
    let is_question = |request: &Request| matches!(request, Request::AddressSpace(_));
    let questions = |rig: &Rig| rig.delivered.iter().filter(|(_, request)| is_question(request)).count();
    let mut rig = Rig::new(3);
    rig.hold(move |message| message.request().is_some_and(is_question));
    rig.send_stray(1, Request::Command(create("first", LARGE, 1)));
    rig.run_until(100, |rig| rig.is_holding());
    // The first order is now rejected for its name, so it never takes its answer.
    rig.command(create("first", 1, 2));
    rig.release();
    rig.run(1000);
    let before = questions(&rig);
    assert!(matches!(rig.command(create("second", LARGE, 3)), Response::Described(_)));
    assert!(before > 0 && questions(&rig) > before, "the members were not asked again");
    assert!(matches!(rig.command(create("third", LARGE, 4)), Response::Rejected(Rejection::TooLarge(_))));
}
