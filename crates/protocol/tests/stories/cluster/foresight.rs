//! A spare answers for batches before they are in any cut, and must still have their images when they are (C8).

use super::whole_records::{add_to, crash_and_salvage, rebuilding};
use super::*;
use farline_protocol::model::slot;
use farline_protocol::wire::layout::INBOXES;
use farline_verbs::outbox::{self, Action, Verb};

const RECORDS: u64 = 64;

fn verbs(message: &Message) -> impl Iterator<Item = Verb<'_>> {
    let words = if let Body::Verbs(_, words) = &message.body { &words[..] } else { &[] };
    outbox::parse(words).flatten()
}

fn is_post_to(node: u16, message: &Message) -> bool {
    message.to == node && verbs(message).any(|verb| verb.region == INBOXES)
}

fn count_in_image(rig: &mut Rig, spare: u16, table: Shape, id: u64) -> Option<u64> {
    rig.host(spare).node.image(table.place(id)).map(|image| image[slot::position(0)])
}

/// Node 3 trails and follows the log, so images soon go. No map can change. Returns the spare.
fn one_follows() -> (Rig, Shape, u16) {
    let mut rig = Rig::new(6);
    let table = rig.create(RECORDS);
    rig.add(table);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.cut_off_from_store = Vec::from_iter(1..=6);
    rig.thaw(3);
    let spare = rig.witnesses()[2];
    add_to(&mut rig, table, [0]);
    rig.run_until(1000, |rig| count_in_image(rig, spare, table, 0).is_none());
    (rig, table, spare)
}

/// An update of record 3 lies in the spare's inbox and is not ready, and the log of that record's last change has gone.
fn one_waits_past_the_floor() -> (Rig, Shape, u16) {
    let (mut rig, table, spare) = one_follows();
    add_to(&mut rig, table, [3, 4]);
    rig.hold(|message| is_post_to(2, message));
    rig.begin_adding(table, [3]);
    rig.run(450);
    assert_eq!([3, 4].map(|id| count_in_image(&mut rig, spare, table, id)), [Some(2), None]);
    (rig, table, spare)
}

#[test]
fn an_image_stays_while_a_batch_that_changes_it_waits() {
    let (mut rig, table, spare) = one_waits_past_the_floor();
    rig.hold(Message::is_fetch);
    rig.await_commit();
    assert_eq!(count_in_image(&mut rig, spare, table, 3), Some(3));
}

#[test]
fn so_does_one_that_has_moved_into_the_table() {
    let mut rig = Rig::with_settings(4, Settings { log_bytes: 50_000, ..Settings::default() });
    let table = rig.create(RECORDS);
    rig.hold(|message| message.copied_offset().is_some());
    rig.crash(3);
    rig.add(table);
    rig.cut_off_from_store = vec![1, 2, 4];
    rig.hold(|message| message.copied_offset().is_some() || is_post_to(2, message));
    rig.begin_adding(table, [3]);
    rig.run(20);
    rig.hold(|message| is_post_to(2, message));
    rig.run(450);
    rig.hold(Message::is_fetch);
    rig.await_commit();
    assert_eq!(count_in_image(&mut rig, 4, table, 3), Some(2));
}

#[test]
fn a_salvage_rescues_such_an_image_though_the_spare_has_yet_to_apply_that_batch() {
    let (mut rig, table, spare) = one_waits_past_the_floor();
    let applies_a_change =
        |it: &Message| matches!(it.request(), Some(Request::Apply(it)) if !it.cut.advances.is_empty());
    rig.hold(move |message| message.to == spare && applies_a_change(message));
    rig.run_until(100, |rig| rig.wire.iter().any(|it| it.to == spare && applies_a_change(it)));
    rig.cut_off_from_store.clear();
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_eq!(rig.read_at(table, [3], None), Ok(vec![3]));
}

#[test]
fn a_slot_that_was_fetched_for_an_earlier_change_is_not_taken_for_a_later_one() {
    let (mut rig, table, spare) = one_follows();
    let brings_a_slot = move |it: &Message| {
        it.to == spare && matches!(&it.body, Body::Response(Ok(words)) if words.len() == 16)
    };
    rig.hold(move |message| message.from == 1 && brings_a_slot(message));
    add_to(&mut rig, table, [3]);
    rig.run_until(1000, |rig| count_in_image(rig, spare, table, 3).is_none());
    rig.hold(brings_a_slot);
    rig.begin_adding(table, [3]);
    rig.run(20);
    rig.release();
    rig.await_commit();
    assert_eq!(count_in_image(&mut rig, spare, table, 3), Some(3));
}

#[test]
fn a_spare_does_not_answer_for_a_batch_that_has_landed_only_in_part() {
    let (mut rig, table) = rebuilding(6, RECORDS, &[3]);
    let spare = rig.witnesses()[2];
    rig.hold(move |message| message.copied_offset().is_some() || is_post_to(spare, message));
    rig.begin_adding(table, 0..RECORDS);
    rig.run_until(1000, |rig| rig.wire.iter().any(|it| is_post_to(spare, it)));
    let inboxes = std::sync::Arc::clone(rig.hosts[&spare].memory.registry().region(INBOXES).unwrap());
    // The first line of each WRITE lands, as far as the first flush.
    for verb in verbs(rig.wire.iter().find(|it| is_post_to(spare, it)).unwrap()) {
        let Action::Write { items: [offset, words @ ..], .. } = verb.action else { break };
        inboxes.write(*offset, &words[..words.len().min(8 - *offset as usize % 64 / 8)]);
    }
    rig.send_stray(spare, question(&rig));
    rig.run(20);
    rig.hold(|message| message.copied_offset().is_some());
    rig.await_commit();
    assert!((0..RECORDS).all(|id| count_in_image(&mut rig, spare, table, id) == Some(2)));
}

/// One that only makes a spare look at its inboxes.
fn question(rig: &Rig) -> Request {
    let (cluster, epoch) = (rig.map().cluster, rig.map().epoch);
    Request::FetchImages(farline_protocol::wire::imaging::ImageQuestion { cluster, epoch, ready: Vec::new() })
}

#[test]
fn a_spare_that_has_yet_to_hear_of_a_table_does_not_answer_for_changes_to_it() {
    let (mut rig, old, spare) = one_follows();
    add_to(&mut rig, old, [0]);
    rig.hold(move |message| message.to == spare && matches!(message.request(), Some(Request::Apply(_))));
    rig.begin_creating(RECORDS);
    rig.run(10);
    let Response::Described(described) = rig.ask(Some(2), &Request::Describe(None)) else {
        panic!("it serves")
    };
    let new = described.tables[1].shape;
    rig.begin_adding(new, [3]);
    rig.run(30);
    rig.release();
    rig.await_response();
    rig.await_commit();
    assert_eq!(count_in_image(&mut rig, spare, new, 3), Some(1));
}

#[test]
fn a_batch_whose_images_fill_the_log_is_taken_all_the_same() {
    let mut rig = Rig::with_settings(4, Settings { log_bytes: 10_000, ..Settings::default() });
    let table = rig.create(RECORDS);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    rig.cut_off_from_store = Vec::from_iter(1..=4);
    rig.thaw(3);
    let is_answer = |it: &Message| match &it.body {
        Body::Response(Ok(words)) => {
            matches!(farline_protocol::wire::message::decode(words), Ok(Response::Imaged(_)))
        }
        _ => false,
    };
    rig.hold(move |message| [message.from, message.to] == [4, 1] && is_answer(message));
    rig.begin_adding(table, 0..RECORDS);
    rig.run_until(1000, |rig| rig.is_holding());
    rig.run(200);
    assert!(rig.activity(4).log_bytes > 10_000 && !rig.client.has_done());
    rig.release();
    rig.run_until(200, |rig| rig.client.has_done());
    rig.await_commit();
}

fn is_question_to(spare: u16, message: &Message) -> bool {
    message.to == spare && matches!(message.request(), Some(Request::FetchImages(_)))
}

#[test]
fn a_batch_whose_images_have_come_before_it_is_ready_needs_no_further_question() {
    let (mut rig, table, spare) = one_follows();
    add_to(&mut rig, table, [0]);
    rig.hold(|message| is_post_to(2, message));
    rig.begin_adding(table, [3]);
    rig.run(30);
    rig.hold(move |message| is_question_to(spare, message));
    rig.run_until(20, |rig| rig.client.has_done());
    rig.await_commit();
    assert_eq!(count_in_image(&mut rig, spare, table, 3), Some(2));
}

#[test]
fn a_batch_does_not_wait_for_a_spare_that_it_does_not_concern() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(RECORDS);
    rig.freeze(7);
    rig.run_until(1000, |rig| !rig.is_active(7));
    rig.cut_off_from_store = Vec::from_iter(1..=7);
    let spare = rig.map().shards.iter().flat_map(|it| it.spares()).map(|it| it.0 + 1).max().unwrap();
    let concerns_it =
        |id| rig.map().placement(table.place(id).shard()).holders.iter().any(|it| it.0 + 1 == spare);
    let [concerned, other] =
        [true, false].map(|wanted| (0..RECORDS).find(|&id| concerns_it(id) == wanted).unwrap());
    rig.hold(move |message| is_question_to(spare, message));
    add_to(&mut rig, table, [other]);
    rig.begin_adding(table, [concerned]);
    rig.run(100);
    assert!(!rig.client.has_done());
    rig.release();
    rig.await_commit();
}
