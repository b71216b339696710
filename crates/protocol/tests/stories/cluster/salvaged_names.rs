//! The names of rescued records may be too many for any one message, so nodes and clients gather them.

use super::whole_records::{add_to, assert_only_these_are_left, crash_and_salvage, rebuilding};
use super::*;
use farline_protocol::client::{ClientEngine, Done};
use farline_protocol::wire::message::{self, Command};

fn is_fetching_names(message: &Message) -> bool {
    matches!(message.request(), Some(Request::Rescued(..)))
}

/// Every second record has been rescued, and is at 2.
fn salvaged(records: u64) -> (Rig, Shape, Vec<u64>) {
    let (mut rig, table) = rebuilding(6, records, &[3]);
    let ids = Vec::from_iter((1..records).step_by(2));
    add_to(&mut rig, table, ids.clone());
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2], spare);
    (rig, table, ids)
}

#[test]
fn no_description_or_metadata_grows_with_the_names() {
    let (mut rig, table, ids) = salvaged(280_000);
    assert_only_these_are_left(&mut rig, table, &ids, 2);
    rig.start(7);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(7));
    rig.run(100);
    assert_eq!(rig.host(7).node.rescued().map(|it| it.all().count()), Some(ids.len()));

    assert!(8 * message::encode(&rig.describe()).len() < 1000);
    let mut settles = rig.delivered.iter().filter(|(_, it)| matches!(it, Request::Settle { .. }));
    assert!(settles.all(|(_, request)| 8 * message::encode(request).len() < 1000));
}

#[test]
fn an_update_waits_for_the_names_and_then_knows_whether_its_record_is_lost() {
    for (id, is_rescued) in [(1, true), (2, false)] {
        let (mut rig, table, _) = salvaged(64);
        rig.hold(is_fetching_names);
        rig.begin_adding(table, [id]);
        rig.run(2000);
        assert!(rig.is_holding() && !rig.client.has_done());
        rig.release();
        rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        match rig.client.next_done() {
            Some(Done::Update(_, Ok(_))) if is_rescued => {}
            Some(Done::Update(_, Err(Failure::Lost(_, 2)))) if !is_rescued => {}
            other => panic!("it ended as {other:?}"),
        }
        assert_eq!(rig.read_at(table, [1, 3], None), Ok(vec![2 + u64::from(is_rescued), 2]));
    }
}

/// A salvage of other shards leaves the sequencer in its place, so the answer to a writer's joining can be its first news.
#[test]
fn a_writer_that_learns_of_a_salvage_by_joining_posts_nothing_before_it_has_the_names() {
    let mut rig = Rig::with_many_shards(10);
    let table = rig.create(1024);
    rig.hold(|message| message.copied_offset().is_some());
    let (map, witnesses) = (std::sync::Arc::clone(rig.map()), rig.witnesses());
    let holders_of = |id| {
        let holders = &map.placement(table.place(id).shard()).holders;
        Vec::from_iter(holders.iter().map(|it| map.members[it.index()].address.port()))
    };
    let kept =
        (0..).find(|&id| holders_of(id).iter().all(|it| !witnesses.contains(it))).expect("one is apart");
    let lost =
        (kept + 1..).find(|&id| table.place(id).shard() == table.place(kept).shard()).expect("it has more");
    let gone = holders_of(kept);
    rig.crash(gone[0]);
    rig.run_until(2000, |rig| !rig.is_active(gone[0]));
    add_to(&mut rig, table, [kept]);
    crash_and_salvage(&mut rig, &gone[1..], witnesses[0]);
    rig.run(500);

    rig.hold(|message| is_fetching_names(message) || matches!(message.request(), Some(Request::Describe(_))));
    rig.client.settle_unknown_updates();
    rig.begin_adding(table, [kept, lost]);
    rig.run(200);
    assert!(rig.wire.iter().any(is_fetching_names) && !rig.client.has_done());
    rig.hold(|message| matches!(message.request(), Some(Request::Describe(_))));
    rig.run_until(100, |rig| rig.client.has_done());
    assert!(matches!(rig.client.next_done(), Some(Done::Update(_, Err(Failure::Lost(_, id)))) if id == lost));
    assert_eq!(rig.read_at(table, [kept], None), Ok(vec![1]));
}

#[test]
fn a_client_gets_the_names_once_and_from_whichever_member_responds() {
    for responsive in 4..=6 {
        let (mut rig, table, ids) = salvaged(64);
        rig.hold(move |message| is_fetching_names(message) && message.to != responsive);
        assert_only_these_are_left(&mut rig, table, &ids, 2);
        rig.hold(is_fetching_names);
        rig.run_until_calm();
        rig.crash(responsive);
        assert_only_these_are_left(&mut rig, table, &ids, 2);
    }
}

#[test]
fn a_new_client_is_given_no_description_without_its_names() {
    let (mut rig, table, ids) = salvaged(64);
    rig.run_until_calm();
    rig.client = ClientEngine::new(1);
    rig.client.introduce(rig.configuration.addresses());
    let Response::Described(description) = rig.ask(Some(4), &Request::Describe(None)) else { panic!() };
    assert_eq!(description.losses().lost_count(table), 64 - ids.len() as u64);
}

#[test]
fn updates_go_on_while_a_newcomer_is_sent_the_names() {
    let (mut rig, table, ids) = salvaged(64);
    rig.run_until_calm();
    rig.hold(|message| message.to == 7 && matches!(message.request(), Some(Request::TakeRescued { .. })));
    rig.start(7);
    rig.run_until(FAILOVER_MS, |rig| rig.is_holding());
    add_to(&mut rig, table, ids.clone());
    assert!(!rig.is_active(7));
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(7));
}

#[test]
fn the_names_go_with_their_last_table() {
    let (mut rig, table, _) = salvaged(64);
    rig.command(Command::Drop(table.table));
    assert_eq!(rig.describe().rescued.edition().pages, 0);
}

#[test]
fn a_distant_client_gets_several_messages_of_names_in_one_trip() {
    let (mut rig, table) = rebuilding(6, 540_000, &[3]);
    for first in (0..table.record_count).step_by(60_000) {
        add_to(&mut rig, table, first + 1..first + 60_000);
    }
    let spare = rig.witnesses()[2];
    crash_and_salvage(&mut rig, &[1, 2], spare);
    assert!(rig.describe().rescued.edition().pages > 4 * 512);
    rig.client = ClientEngine::new(1);
    rig.client.introduce(rig.configuration.addresses());
    rig.client_lag_ms = 400;
    rig.begin_asking(Some(spare), &Request::Describe(None));
    rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(is_fetching_names));
    rig.run_until(900, |rig| rig.client.has_done());
    assert!(matches!(rig.await_response(), Response::Described(_)));
}
