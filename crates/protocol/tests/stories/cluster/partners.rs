//! A batch goes round a member that is late in confirming its post, and that member fetches it from a partner (E1 to E4).

use super::turns::{ADD, ONE, outcome_within, send, steps};
use super::writers::verbs;
use super::*;
use farline_protocol::client::ClientEngine;
use farline_protocol::map::Teams;
use farline_protocol::model::ids::{BatchNumber, Incarnation, MemberIndex, WriterId};
use farline_protocol::model::limits::COMBINER_ID;
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::slot;
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{self, Change, Collation, Comparison, Outcome};
use farline_protocol::wire::forwarding::Errand;
use farline_protocol::wire::layout::{self, FURTHER_PLACES, INBOXES, PLACE_BYTES, PLACES, Row};
use farline_protocol::wire::message::Command;
use farline_verbs::outbox::Action;
use rig::CLIENT;

const NODES: u16 = 12;
/// So many that every member has some.
const RECORDS: u64 = 512;
const WRITER: WriterId = WriterId(1);
/// A commit that waits for nobody is over by then, even if it has to make copies.
const PROMPT_MS: u64 = 25;

stories! {
    E1: a_backed_post_outlives_any_two_of_the_partners_that_had_it,
    E1: a_batch_waits_for_a_spare,
    E2: a_writer_whose_own_node_lacks_its_post_does_not_take_an_earlier_ruling,
    E3: a_partner_does_not_give_a_copy_that_is_torn,
    E4: an_evicted_writers_copies_stay_until_the_late_member_has_them,
    D5: a_writer_does_not_write_over_copies_that_a_late_member_needs,
}

fn number(rig: &Rig, member: MemberIndex) -> u16 {
    rig.map().members[member.index()].address.port()
}

fn partners(rig: &Rig, writer_id: WriterId) -> [u16; 5] {
    Teams::of(rig.map()).partners(writer_id).expect("members may lag").map(|member| number(rig, member))
}

/// An active member that is no witness, no spare and no partner of that writer.
fn bystander(rig: &Rig, writer_id: WriterId) -> u16 {
    let busy = [rig.witnesses(), partners(rig, writer_id).into(), spares(rig)].concat();
    (1..=NODES).find(|it| !busy.contains(it) && rig.is_active(*it)).expect("there are enough nodes")
}

fn spares(rig: &Rig) -> Vec<u16> {
    rig.map().shards.iter().flat_map(|it| it.spares()).map(|&member| number(rig, member)).collect()
}

/// The writer has its session, and every record is 1.
fn start() -> (Rig, Shape, u16) {
    let mut rig = Rig::going_round(NODES, Settings::default());
    let table = rig.create(RECORDS);
    rig.add(table);
    rig.run(10);
    let late = bystander(&rig, WRITER);
    (rig, table, late)
}

/// Where each of its WRITEs to an inbox ends.
fn ends(message: &Message) -> impl Iterator<Item = u64> {
    verbs(message).filter_map(|verb| match verb.action {
        Action::Write { words, items } if verb.region == INBOXES => Some(items[0] + 8 * words as u64),
        _ => None,
    })
}

fn is_copy(message: &Message) -> bool {
    let places = Row::Usual.batch_offset(COMBINER_ID, BatchNumber(0));
    ends(message).any(|end| end > places && (end - places).is_multiple_of(PLACE_BYTES))
}

fn is_post_to(message: &Message, node: u16) -> bool {
    message.to == node && ends(message).next().is_some() && !is_copy(message)
}

fn is_question(message: &Message) -> bool {
    matches!(message.request(), Some(Request::Copies(_)))
}

fn questions_so_far(rig: &Rig) -> usize {
    rig.delivered.iter().filter(|(_, request)| matches!(request, Request::Copies(_))).count()
}

/// What the counters are, of all the records that a node serves, unless they differ.
fn count_on(rig: &Rig, node: u16, table: Shape) -> Option<u64> {
    let registry = rig.hosts[&node].memory.registry();
    let region = registry.region(layout::table_region(table.table))?;
    let serves = |shard| rig.map().placement(shard).serving().iter().any(|&it| number(rig, it) == node);
    let places = (0..table.record_count).map(|id| table.place(id)).filter(|place| serves(place.shard()));
    let mut counts =
        places.flat_map(|it| [0, 11].map(|word| region.load(it.offset() + 8 * slot::position(word) as u64)));
    counts.next().filter(|&first| counts.all(|count| count == first))
}

#[track_caller]
fn add_promptly(rig: &mut Rig, table: Shape) {
    let began_ms = rig.now_ms;
    rig.add(table);
    assert!(rig.now_ms < began_ms + PROMPT_MS, "it has taken {} ms", rig.now_ms - began_ms);
}

/// Loses the posts that are on their way to a node, and holds nothing any more.
fn lose_posts(rig: &mut Rig, node: u16) {
    rig.reset(|message| is_post_to(message, node));
    rig.release();
}

#[test]
fn among_calm_members_nothing_is_copied_or_fetched() {
    let (mut rig, table, _) = start();
    rig.hold(|message| is_copy(message) || is_question(message));
    (0..20).for_each(|_| add_promptly(&mut rig, table));
    assert!(!rig.is_holding());
}

#[test]
fn a_load_waits_for_its_late_post_and_makes_no_copy() {
    let (mut rig, _, late) = start();
    let table = rig.create(4 * RECORDS);
    rig.hold(move |message| is_copy(message) || is_post_to(message, late));
    rig.begin_adding(table, 0..table.record_count);
    rig.run(2 * PROMPT_MS);
    assert!(rig.is_holding() && !rig.wire.iter().any(is_copy) && !rig.client.has_done());
    rig.release();
    rig.await_commit();
}

#[test]
fn a_cluster_that_waits_for_all_has_no_partners() {
    assert_eq!(Teams::of(Rig::with_many_shards(NODES).map()).partners(WRITER), None);
}

#[test]
fn a_post_that_is_only_late_is_applied_once() {
    let (mut rig, table, late) = start();
    rig.hold(move |message| {
        is_post_to(message, late) || (message.to == late && matches!(message.body, Body::Response(_)))
    });
    add_promptly(&mut rig, table);
    rig.run(5);
    assert_eq!(count_on(&rig, late, table), Some(1));
    // The post and the partner's answer come together.
    rig.release();
    rig.run(20);
    assert_eq!((count_on(&rig, late, table), rig.maps.len()), (Some(2), 1));
}

#[test]
fn a_member_that_stands_still_is_sent_its_posts_and_catches_up_without_a_question() {
    let (mut rig, table, late) = start();
    rig.freeze(late);
    (0..25).for_each(|_| add_promptly(&mut rig, table));
    rig.thaw(late);
    rig.run_until(100, |rig| count_on(rig, late, table) == Some(26));
    assert_eq!(questions_so_far(&rig), 0);
    rig.run(400);
    rig.hold(is_copy);
    (0..3).for_each(|_| add_promptly(&mut rig, table));
    assert!(!rig.is_holding() && rig.maps.len() == 1, "it is still taken for late");
}

#[test]
fn a_member_that_stands_still_and_gets_no_post_catches_up_with_few_questions() {
    let (mut rig, table, late) = start();
    rig.freeze(late);
    rig.hold(move |it| is_post_to(it, late));
    (0..25).for_each(|_| add_promptly(&mut rig, table));
    rig.thaw(late);
    rig.run_until(100, |rig| count_on(rig, late, table) == Some(26));
    let questions = questions_so_far(&rig);
    assert!((1..=3).contains(&questions), "{questions}");
}

#[test]
fn a_member_that_has_been_late_costs_the_next_batch_no_further_trip() {
    let (mut rig, table, late) = start();
    let time = |rig: &mut Rig| {
        rig.run(10);
        let began_ms = rig.now_ms;
        rig.add(table);
        rig.now_ms - began_ms
    };
    let calm_ms = time(&mut rig);
    rig.freeze(late);
    assert!(time(&mut rig) > calm_ms);
    assert_eq!(time(&mut rig), calm_ms);
    // Nor does it when it has caught up for a moment.
    rig.thaw(late);
    rig.run(PROMPT_MS);
    rig.freeze(late);
    assert_eq!(time(&mut rig), calm_ms);
}

#[test]
fn posts_that_pile_up_are_withheld_unless_the_batch_cannot_be_backed() {
    let (mut rig, table, late) = start();
    rig.hold(move |it| is_post_to(it, late));
    (0..100).for_each(|_| add_promptly(&mut rig, table));
    assert_eq!(rig.wire.iter().filter(|message| is_post_to(message, late)).count(), 96);
    rig.hold(move |it| is_post_to(it, late) || is_copy(it));
    rig.begin_adding(table, 0..RECORDS);
    rig.run(50);
    assert!(!rig.client.has_done());
    rig.hold(is_copy);
    rig.await_commit();
    rig.run_until(100, |rig| count_on(rig, late, table) == Some(102));
    assert_eq!(rig.maps.len(), 1);
}

#[test]
fn two_partners_may_be_late_as_well() {
    let (mut rig, table, late) = start();
    let others = partners(&rig, WRITER).into_iter().filter(|it| !rig.witnesses().contains(it));
    let frozen = Vec::from_iter(others.take(2).chain([late]));
    let is_left_out = |placement: &farline_protocol::map::Placement| {
        placement.serving().iter().all(|&it| frozen.contains(&number(&rig, it)))
    };
    assert!(frozen.len() == 3 && !rig.map().shards.iter().any(is_left_out));
    frozen.iter().for_each(|&node| rig.freeze(node));
    (0..12).for_each(|_| add_promptly(&mut rig, table));
    rig.thaw(late);
    rig.run_until(100, |rig| count_on(rig, late, table) == Some(13));
    frozen.iter().for_each(|&node| rig.thaw(node));
    rig.run_until(100, |rig| frozen.iter().all(|&node| count_on(rig, node, table) == Some(13)));
    assert_eq!(rig.maps.len(), 1);
}

#[test]
fn a_member_that_is_slow_itself_soon_asks_only_one_partner_at_a_time() {
    let (mut rig, table, late) = start();
    rig.host(late).lag_ms = 60;
    rig.hold(move |message| is_post_to(message, late));
    let mut questions = Vec::new();
    for count in 2..6 {
        let before = questions_so_far(&rig);
        add_promptly(&mut rig, table);
        rig.run_until(100, |rig| count_on(rig, late, table) == Some(count));
        rig.run(100);
        questions.push(questions_so_far(&rig) - before);
    }
    assert_eq!(questions, [3, 1, 1, 1]);
}

#[test]
fn a_link_that_keeps_breaking_costs_the_writer_no_session() {
    let (mut rig, table, late) = start();
    rig.hold(move |message| is_post_to(message, late));
    for _ in 0..10 {
        rig.begin_adding(table, 0..RECORDS);
        rig.run_until(PROMPT_MS, |rig| {
            rig.reset(|message| is_post_to(message, late));
            rig.client.has_done()
        });
        rig.await_commit();
    }
    rig.run_until(100, |rig| count_on(rig, late, table) == Some(11));
    assert_eq!(rig.activity(rig.witnesses()[0]).totals.evictions.iter().sum::<u64>(), 0);
}

#[test]
fn the_combiners_batches_go_round_too() {
    let mut rig = Rig::going_round(NODES, Settings::default());
    let table = create_with_a_bounded_counter(&mut rig);
    let late = bystander(&rig, COMBINER_ID);
    let is_backup = |id: &u64| {
        rig.map().placement(table.place(*id).shard()).holders[1..].iter().any(|&it| number(&rig, it) == late)
    };
    let id = (0..RECORDS).find(is_backup).expect("it has replicas");
    let change = steps(table, [id], &[ADD]);
    send(&mut rig, ONE, Errand::AwaitTurn, &change);
    _ = outcome_within(&mut rig, ONE, 100);
    rig.hold(move |message| is_post_to(message, late));
    send(&mut rig, ONE, Errand::UpdateInTurn, &change);
    assert_eq!(outcome_within(&mut rig, ONE, 2 * PROMPT_MS), Outcome::Committed);
    assert!(rig.wire.iter().any(|message| is_post_to(message, late) && message.from != CLIENT));
    let offset = table.place(id).offset() + 8 * slot::position(0) as u64;
    let region = std::sync::Arc::clone(
        rig.hosts[&late].memory.registry().region(layout::table_region(table.table)).unwrap(),
    );
    rig.run_until(PROMPT_MS, |_| region.load(offset) == 1);
}

/// The copies reach one partner after another, until the batch commits. The first two then crash, and the map changes.
fn a_backed_post_outlives_any_two_of_the_partners_that_had_it() {
    let (mut rig, table, late) = start();
    let team = partners(&rig, WRITER);
    rig.begin_adding(table, 0..RECORDS);
    for reached in 1..=team.len() {
        rig.hold(move |message| {
            is_post_to(message, late)
                || is_question(message)
                || (is_copy(message) && team[reached..].contains(&message.to))
        });
        rig.run(PROMPT_MS);
        if rig.client.has_done() {
            break;
        }
    }
    rig.await_commit();
    rig.reset(|message| is_post_to(message, late) || is_copy(message));
    team[..2].iter().for_each(|&node| rig.crash(node));
    // It gets no answer before it has been sealed.
    rig.run_until(FAILOVER_MS, |rig| !rig.hosts[&late].memory.registry().admits(rig.maps[0].1.reader_key()));
    assert_eq!(count_on(&rig, late, table), Some(1));
    rig.release();
    rig.run_until(PROMPT_MS, |rig| count_on(rig, late, table) == Some(2));
    rig.assert_reads(table, 2);
    assert!(!rig.ever_trailed().contains(&late));
}

/// It would say that the batch has nothing for it, and so keep no image of the records (C8).
fn a_batch_waits_for_a_spare() {
    let (mut rig, table, late) = start();
    rig.freeze(late);
    rig.run_until(FAILOVER_MS, |rig| rig.cause(late).is_some());
    rig.add(table);
    let spare = spares(&rig).into_iter().find(|it| *it != rig.witnesses()[0]).expect("there are several");
    rig.hold(move |message| is_post_to(message, spare));
    rig.begin_adding(table, 0..RECORDS);
    rig.run(4 * PROMPT_MS);
    assert!(!rig.client.has_done());
    rig.release();
    rig.await_commit();
}

fn create_with_a_bounded_counter(rig: &mut Rig) -> Shape {
    let schema = Schema::new().plain("plain", Type::U64).bounded("bounded", Type::U64);
    rig.command(Command::Create(TableSpec {
        name: "records".into(),
        schema,
        record_count: RECORDS,
        nonce: 0,
    }));
    rig.describe().tables[0].shape
}

fn a_writer_whose_own_node_lacks_its_post_does_not_take_an_earlier_ruling() {
    let mut rig = Rig::going_round(NODES, Settings::default());
    let local = bystander(&rig, WRITER);
    rig.client = ClientEngine::new(1).on_machine(local.to_string());
    rig.client.introduce(rig.configuration.addresses());
    let table = create_with_a_bounded_counter(&mut rig);
    let count_if_zero = [
        update::Action::Bound(Comparison::Equal, Collation::Unsigned),
        update::Action::Bounded(Change::AddInteger),
    ];
    let run = |rig: &mut Rig, id, actions: &[_]| {
        send(rig, ONE, Errand::Update, &steps(table, [id], actions));
        outcome_within(rig, ONE, 100)
    };
    assert_eq!(run(&mut rig, 0, &count_if_zero), Outcome::Committed);
    assert_eq!(run(&mut rig, 0, &count_if_zero), Outcome::Refused { condition: 0 });
    (1..PLACES).for_each(|_| assert_eq!(run(&mut rig, 1, &[ADD]), Outcome::Committed));
    // This batch has the same place as the one that was refused.
    rig.hold(move |message| is_post_to(message, local));
    assert_eq!(run(&mut rig, 2, &count_if_zero), Outcome::Committed);
}

/// The batch has committed, the late member's post is lost, and its questions wait.
fn backed() -> (Rig, Shape, u16) {
    let (mut rig, table, late) = start();
    rig.hold(move |message| is_post_to(message, late) || is_question(message));
    add_promptly(&mut rig, table);
    rig.reset(|message| is_post_to(message, late));
    (rig, table, late)
}

fn a_partner_does_not_give_a_copy_that_is_torn() {
    let (mut rig, table, late) = backed();
    rig.run_until(PROMPT_MS, |rig| rig.wire.iter().any(is_question));
    let asked = rig.wire.iter().find(|message| is_question(message)).expect("it has asked").to;
    let inboxes = std::sync::Arc::clone(rig.hosts[&asked].memory.registry().region(INBOXES).unwrap());
    inboxes.write(Row::Usual.batch_offset(WRITER, BatchNumber(2)) + PLACE_BYTES - 192, &[0; 8]);
    rig.release();
    rig.run(PROMPT_MS);
    assert_eq!((count_on(&rig, late, table), rig.maps.len()), (Some(2), 1));
}

/// Another process joins in its place.
fn succeed_the_writer(rig: &mut Rig) {
    let (sequencer, cluster) = (rig.witnesses()[0], rig.map().cluster);
    let join = Command::Join { cluster, previous: Some(Incarnation(1)), forget: None, wants_turn: true };
    rig.send_stray(sequencer, Request::Command(join));
    rig.run(PROMPT_MS);
    assert_eq!(rig.activity(sequencer).totals.evictions.iter().sum::<u64>(), 1);
}

fn an_evicted_writers_copies_stay_until_the_late_member_has_them() {
    let (mut rig, table, late) = backed();
    succeed_the_writer(&mut rig);
    rig.release();
    rig.run(PROMPT_MS);
    assert_eq!((count_on(&rig, late, table), rig.maps.len()), (Some(2), 1));
}

#[test]
fn an_evicted_writers_copies_are_given_back_once_that_has_settled() {
    let (mut rig, table, late) = backed();
    rig.release();
    let partner = partners(&rig, WRITER)[0];
    let inboxes = std::sync::Arc::clone(rig.hosts[&partner].memory.registry().region(INBOXES).unwrap());
    let label = Row::Usual.batch_offset(WRITER, BatchNumber(2)) + PLACE_BYTES - 8;
    assert_ne!(inboxes.load(label), 0);
    // The pages stay while the next writer has the id, which it leaves only by its silence.
    succeed_the_writer(&mut rig);
    rig.pin(Pin::ALL);
    assert_ne!(inboxes.load(label), 0);
    rig.run(2000);
    rig.pin(Pin::ALL);
    assert_eq!((inboxes.load(label), count_on(&rig, late, table)), (0, Some(2)));
}

fn a_writer_does_not_write_over_copies_that_a_late_member_needs() {
    let (mut rig, table, late) = backed();
    let batches = PLACES + FURTHER_PLACES + 1;
    for _ in 0..batches {
        rig.begin_adding(table, 0..RECORDS);
        rig.run(5);
    }
    lose_posts(&mut rig, late);
    (0..batches).for_each(|_| rig.await_commit());
    // On this rig it applies one cut in a millisecond.
    rig.run(batches as u64);
    assert_eq!((count_on(&rig, late, table), rig.maps.len()), (Some(batches as u64 + 2), 1));
}
