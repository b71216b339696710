//! An order happens at most once, and not after its client has had the answer or has gone.

use super::scans::SCAN;
use super::*;
use farline_protocol::client::Done;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::ScanCommand;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{Command, Rejection};
use rig::CLIENT;

fn create(record_count: u64, nonce: u64) -> Command {
    let schema = Schema::new().plain("value", Type::U64);
    Command::Create(TableSpec { name: "scratch".into(), schema, record_count, nonce })
}

fn tables(rig: &mut Rig) -> Vec<Shape> {
    let Response::Described(description) = rig.command(Command::Describe) else { panic!("it describes") };
    description.tables.iter().map(|entry| entry.shape).collect()
}

fn drop_all(rig: &mut Rig) {
    tables(rig).into_iter().for_each(|shape| _ = rig.command(Command::Drop(shape.table)));
}

/// Gives a command, and returns its answer and all that the client sent for it.
fn overhear(rig: &mut Rig, command: Command) -> (Response, Vec<Request>) {
    let before = rig.delivered.len();
    let response = rig.command(command);
    let sent = rig.delivered[before..].iter().filter(|(from, _)| *from == CLIENT);
    (response, sent.map(|(_, request)| request.clone()).collect())
}

/// Has these reach the sequencer as they are, and nobody waits for the answers.
fn deliver(rig: &mut Rig, requests: Vec<Request>) {
    for request in requests {
        rig.send_stray(1, request);
        rig.run(20);
    }
}

#[test]
fn a_late_copy_of_an_order_brings_no_dropped_table_back() {
    let mut rig = Rig::new(3);
    let (_, sent) = overhear(&mut rig, create(1, 1));
    drop_all(&mut rig);
    deliver(&mut rig, sent);
    assert_eq!(tables(&mut rig), []);
}

#[test]
fn a_late_copy_of_an_order_that_was_rejected_does_nothing() {
    // The name is taken, or else the memory.
    for (first, second) in [(create(1, 1), create(1, 2)), (named_otherwise(12 << 20), create(12 << 20, 2))] {
        let mut rig = Rig::new(3);
        rig.command(first);
        let (response, sent) = overhear(&mut rig, second);
        assert!(matches!(response, Response::Rejected(Rejection::TableExists(_) | Rejection::TooLarge(_))));
        drop_all(&mut rig);
        deliver(&mut rig, sent);
        assert_eq!(tables(&mut rig), []);
    }
}

fn named_otherwise(record_count: u64) -> Command {
    let Command::Create(spec) = create(record_count, 0) else { unreachable!("it creates") };
    Command::Create(TableSpec { name: "other".into(), ..spec })
}

#[test]
fn a_late_copy_of_an_order_starts_no_scan() {
    let mut rig = Rig::new(3);
    let (_, sent) = overhear(&mut rig, SCAN);
    rig.host(1).scans.clear();
    rig.command(Command::Scan(ScanCommand { job: JobId(2), save: false, unix_milliseconds: 0 }));
    assert_eq!(std::mem::take(&mut rig.host(1).scans).len(), 1);
    deliver(&mut rig, sent);
    assert!(rig.host(1).scans.is_empty());
}

#[test]
fn an_order_that_arrives_2_s_after_its_client_has_given_up_does_nothing() {
    for passed_ms in 0..4 {
        let mut rig = Rig::new(3);
        tables(&mut rig);
        rig.begin_asking(None, &Request::Command(create(1, 1)));
        rig.run(passed_ms);
        rig.hold(|message| message.from == CLIENT);
        rig.run(20);
        rig.client.interrupt();
        assert!(matches!(rig.client.next_done(), Some(Done::Asked(..))));
        rig.run(1900);
        let is_there = |rig: &mut Rig| rig.activity(1).table_bytes > 0;
        let was_there = is_there(&mut rig);
        rig.release();
        rig.run(100);
        assert_eq!(is_there(&mut rig), was_there, "held from {passed_ms} ms on");
    }
}

#[test]
fn an_order_whose_answer_was_lost_is_not_carried_out_again_by_the_next_sequencer() {
    let mut rig = Rig::new(4);
    tables(&mut rig);
    rig.begin_asking(None, &Request::Command(create(1, 1)));
    rig.run_until(100, |rig| rig.activity(1).table_bytes > 0);
    rig.hold(|message| message.to == CLIENT);
    let table = farline_protocol::model::limits::FIRST_TABLE;
    deliver(&mut rig, vec![Request::Command(Command::Drop(table))]);
    assert_eq!(rig.activity(1).table_bytes, 0);
    rig.crash(1);
    rig.release();
    rig.await_response();
    assert_eq!(tables(&mut rig), []);
}

fn is_store_to_3(message: &Message) -> bool {
    message.to == 3 && matches!(message.request(), Some(Request::Store(_)))
}

/// Node 3 keeps an earlier cut from closing, and is not set aside since it answers all else.
#[test]
fn an_order_that_has_waited_for_a_cut_happens_only_if_its_client_still_runs() {
    for client_runs in [false, true] {
        let mut rig = Rig::new(3);
        tables(&mut rig);
        rig.hold(is_store_to_3);
        rig.send_stray(1, Request::Command(Command::Describe));
        rig.run(5);
        rig.begin_asking(None, &Request::Command(create(1, 1)));
        rig.run(10);
        let is_of_stopped_client = move |message: &Message| message.from == CLIENT && !client_runs;
        rig.hold(move |message| is_store_to_3(message) || is_of_stopped_client(message));
        rig.run(1990);
        rig.hold(is_of_stopped_client);
        rig.run(200);
        assert_eq!((rig.maps.len(), rig.activity(1).table_bytes > 0), (1, client_runs));
    }
}

/// The members are asked whether they have addresses for a table of this size, so its order needs two cuts.
#[test]
fn a_table_is_made_though_every_cut_outlasts_a_ticket() {
    let mut rig = Rig::new(3);
    tables(&mut rig);
    for cut in 0..4 {
        rig.hold(is_store_to_3);
        rig.send_stray(1, Request::Command(Command::Describe));
        rig.run(10);
        if cut == 0 {
            rig.begin_asking(None, &Request::Command(create(300_000, 1)));
        }
        rig.send_stray(1, Request::Command(Command::Describe));
        rig.run(2200);
        rig.release();
        rig.run(1);
    }
    assert_eq!((rig.maps.len(), rig.activity(1).table_bytes > 0), (1, true));
}
