//! One member of five lags. Cuts close without it, and no answer may show that.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::ids::{Incarnation, MemberIndex};
use farline_protocol::model::limits::{COMBINER_ID, LAGGING_CUTS_MAX};
use farline_protocol::model::metadata::{Event, Pin};
use farline_protocol::model::slot::{self, Ring};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step};
use farline_protocol::wire::layout::{CONTROL, LARGE_PLACES, PLACES, control};
use farline_protocol::wire::message::Command;

const TOKEN: Token = Token { serial: 0, tag: 0 };
const RECORDS: u64 = 256;

pub struct Story {
    pub rig: Rig,
    pub table: Shape,
    /// The members that are no witnesses. The first is the one to lag.
    pub others: Vec<u16>,
    /// A record of which that one is the primary.
    pub id: u64,
}

/// Every record has had one update, and no map can change.
pub fn story_of(nodes: u16, records: u64) -> Story {
    let mut rig = Rig::with_many_shards(nodes);
    let table = rig.create(records);
    rig.add(table);
    rig.run(10);
    rig.cut_off_from_store = (1..=nodes).collect();
    let others = Vec::from_iter((1..=nodes).filter(|node| !rig.witnesses().contains(node)));
    let id = (0..records).find(|&id| holders(&rig, table, id)[0] == others[0]).expect("it leads some shard");
    Story { rig, table, others, id }
}

/// The laggard's thread stands still, while its agent serves.
pub fn one_lags() -> Story {
    let mut story = story_of(5, RECORDS);
    story.rig.host(story.others[0]).is_stuck = true;
    story
}

pub fn holders(rig: &Rig, table: Shape, id: u64) -> Vec<u16> {
    let holders = &rig.map().placement(table.place(id).shard()).holders;
    holders.iter().map(|member| rig.map().members[member.index()].address.port()).collect()
}

fn is_done_within(rig: &mut Rig, milliseconds: u64) -> bool {
    (0..milliseconds).any(|_| {
        rig.run(1);
        rig.client.has_done()
    })
}

impl Story {
    /// Submits an update of a plain word of the record.
    pub fn begin(&mut self, action: Action, operand: u64) {
        let step = Step { place: self.table.place(self.id), operand, span: Span::new(8, 8), action };
        self.rig.client.update(TOKEN, self.rig.client_now()..Time::MAX, &[step]);
    }

    pub fn plain_word(&mut self) -> u64 {
        self.rig.client.read(TOKEN, Time::MAX, &[self.table.place(self.id)], None);
        self.rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Read(_, Ok(read))) = self.rig.client.next_done() else {
            panic!("the read has failed")
        };
        read.words(0)[1]
    }

    pub fn wake(&mut self) {
        self.rig.host(self.others[0]).is_stuck = false;
    }

    /// Leaves the laggard with the only replica of its record.
    fn crash_its_partners(&mut self) {
        holders(&self.rig, self.table, self.id)[1..].iter().for_each(|&node| self.rig.crash(node));
    }
}

#[test]
fn an_update_waits_only_when_more_members_are_stuck_than_may_lag() {
    for (nodes, stuck, commits) in [(5, 1, true), (5, 2, false), (4, 1, false), (9, 2, true), (9, 3, false)] {
        let Story { mut rig, table, others, .. } = story_of(nodes, RECORDS);
        others[..stuck].iter().for_each(|&node| rig.host(node).is_stuck = true);
        rig.begin_adding(table, 0..RECORDS);
        assert_eq!(is_done_within(&mut rig, 100), commits, "with {stuck} of {nodes} stuck");
        others.iter().for_each(|&node| rig.host(node).is_stuck = false);
        rig.await_commit();
    }
}

#[test]
fn only_so_many_cuts_close_without_a_member() {
    let mut story = one_lags();
    for _ in 0..LAGGING_CUTS_MAX {
        story.rig.describe();
    }
    story.rig.begin_asking(None, &Request::Command(Command::Describe));
    assert!(!is_done_within(&mut story.rig, 100));
    story.wake();
    story.rig.await_response();
}

#[test]
fn a_read_does_not_wait_for_a_replica_that_has_paused_and_asks_it_again_once_it_answers() {
    let Story { mut rig, table, others, .. } = story_of(5, RECORDS);
    rig.freeze(others[0]);
    for _ in 0..5 {
        let began_ms = rig.now_ms;
        rig.assert_reads(table, 1);
        assert!(rig.now_ms < began_ms + 12, "it took {} ms", rig.now_ms - began_ms);
    }
    let is_asked = |it: &&Message| (it.from, it.to) == (rig::CLIENT, others[0]) && it.request().is_none();
    assert_eq!(rig.wire.iter().filter(is_asked).count(), 1);
    rig.thaw(others[0]);
    rig.run_until(10_000, |rig| {
        rig.client.read(TOKEN, Time::MAX, &Vec::from_iter((0..RECORDS).map(|id| table.place(id))), None);
        rig.client.next_done();
        rig.wire.iter().any(|it| is_asked(&it))
    });
}

#[test]
fn a_read_goes_round_a_dead_member_before_the_map_has_changed() {
    let Story { mut rig, table, others, .. } = story_of(5, RECORDS);
    rig.crash(others[0]);
    let began_ms = rig.now_ms;
    rig.assert_reads(table, 1);
    assert!(rig.now_ms < began_ms + 20);
}

#[test]
fn a_spare_that_lags_holds_no_update_up_and_has_every_image_when_it_has_caught_up() {
    let Story { mut rig, table, others, .. } = story_of(6, RECORDS);
    rig.cut_off_from_store.clear();
    rig.freeze(others[2]);
    rig.add(table);
    rig.run_until(1000, |rig| !rig.is_active(others[2]));
    let is_apply = |it: &Message| matches!(it.request(), Some(Request::Apply(_)));
    let spare = others[0];
    rig.add(table);
    rig.hold(move |it| it.to == spare && is_apply(it));
    rig.add(table);
    let before = rig.delivered.len();
    rig.begin_adding(table, 0..RECORDS);
    assert!(is_done_within(&mut rig, 50));
    rig.await_commit();
    rig.release();
    rig.run(5);
    let map = std::sync::Arc::clone(rig.map());
    let is_spare = |it: &MemberIndex| map.members[it.index()].address.port() == spare;
    let places = (0..RECORDS).map(|id| table.place(id));
    let imaged = Vec::from_iter(places.filter(|it| map.placement(it.shard()).spares().iter().any(is_spare)));
    let count = |&place| rig.hosts[&spare].node.image(place).map(|image| image[slot::position(0)]);
    assert!(!imaged.is_empty() && imaged.iter().map(count).all(|count| count == Some(5)));
    let asked = rig.delivered[before..].iter().filter(|(_, it)| matches!(it, Request::FetchImages(_)));
    assert_eq!(asked.count(), 5, "each of the spares is asked once");
    rig.assert_reads(table, 5);
}

/// Has a writer that never writes ask to join, while the client has a session.
fn one_lags_and_another_writer_joins() -> Story {
    let mut story = one_lags();
    story.rig.add(story.table);
    let join = Command::Join { cluster: story.rig.map().cluster, previous: None, forget: None };
    let sequencer = story.rig.map().members[story.rig.map().sequencer().index()].address.port();
    story.rig.send_stray(sequencer, Request::Command(join));
    story.rig.run(20);
    story
}

#[test]
fn a_writer_that_joins_has_no_other_wait_for_a_member_that_lags() {
    let mut story = one_lags_and_another_writer_joins();
    let has_join = |(_, request): &(_, Request)| matches!(request, Request::Apply(it) if matches!(it.cut.events[..], [Event::Join(_, Incarnation(2))]));
    assert!(story.rig.delivered.iter().any(has_join));
    (0..3).for_each(|_| story.rig.add(story.table));
    story.wake();
    story.rig.run(100);
    let [laggard, other] = [0, 1].map(|it| story.rig.host(story.others[it]).node.latest_cut());
    assert_eq!(laggard, other);
    story.rig.assert_reads(story.table, 5);
}

fn a_writer_is_not_told_that_it_has_joined_before_every_member_has_its_key() {
    let mut story = one_lags();
    let join = Command::Join { cluster: story.rig.map().cluster, previous: None, forget: None };
    story.rig.begin_asking(None, &Request::Command(join));
    assert!(!is_done_within(&mut story.rig, 100));
    story.wake();
    assert!(matches!(story.rig.await_response(), Response::Joined { .. }));
}

fn a_pin_waits_for_every_member() {
    let mut story = one_lags();
    story.rig.add(story.table);
    story.rig.begin_asking(None, &Request::Command(Command::Pin(Pin::ALL)));
    if !is_done_within(&mut story.rig, 100) {
        story.wake();
    }
    let Response::Pinned(snapshot) = story.rig.await_response() else { panic!("nothing was pinned") };
    assert_eq!(story.rig.read_at(story.table, [story.id], Some(snapshot)), Ok(vec![2]));
}

fn a_read_sees_what_was_acknowledged_without_its_primary() {
    for is_of_a_snapshot in [false, true] {
        let Story { mut rig, table, others, id } = one_lags();
        rig.add(table);
        let elsewhere = (0..RECORDS).find(|&id| !holders(&rig, table, id).contains(&others[0]));
        rig.client.read(TOKEN, Time::MAX, &[table.place(elsewhere.expect("it lacks some shard"))], None);
        rig.run_until(100, |rig| rig.client.has_done());
        let Some(Done::Read(_, Ok(read))) = rig.client.next_done() else { panic!("the read has failed") };
        let at = is_of_a_snapshot.then(|| read.snapshot());
        assert_eq!(rig.read_at(table, [id], at), Ok(vec![2]));
    }
}

/// With four machines only the primaries kept the recent versions.
fn a_replica_that_comes_to_be_read_disowns_the_earlier_states() {
    let Story { mut rig, .. } = story_of(4, RECORDS);
    rig.cut_off_from_store.clear();
    rig.start(5);
    rig.run_until(3000, |rig| rig.is_active(5));
    let began = rig.map().began;
    rig.run(5);
    for node in 1..=4 {
        let registry = rig.hosts[&node].memory.registry();
        assert_eq!(registry.region(CONTROL).unwrap().load(control::horizon(Ring::Recent)), began.0);
    }
}

fn a_primary_that_lags_refuses_no_condition() {
    let mut story = one_lags();
    // Until a read has compared the clocks, nothing is refused without its lock in any case.
    assert_eq!(story.plain_word(), 0);
    story.begin(Action::Plain(Change::Set), 7);
    story.rig.await_commit();
    story.begin(Action::Test(Comparison::Equal, Collation::Unsigned), 7);
    story.rig.run(100);
    story.wake();
    story.rig.await_commit();
}

fn a_writer_overwrites_no_batch_that_a_member_has_yet_to_read() {
    for (records, places) in [(RECORDS, PLACES as u64), (40_000, LARGE_PLACES as u64)] {
        let mut story = story_of(5, records);
        let Story { rig, table, others, .. } = &mut story;
        rig.host(others[0]).is_stuck = true;
        for _ in 0..places {
            rig.add(*table);
        }
        rig.begin_adding(*table, 0..records);
        rig.run(50);
        story.wake();
        story.rig.await_commit();
        story.rig.run(50);
        story.crash_its_partners();
        story.rig.cut_off_from_store.clear();
        assert_eq!(story.rig.read_at(story.table, [story.id], None), Ok(vec![places + 2]));
    }
}

/// The laggard is never sent those cuts. It finds them in the configuration store, two maps later.
fn updates_that_a_member_never_heard_of_survive_the_crash_of_its_partners() {
    let mut story = story_of(5, RECORDS);
    let (laggard, Story { rig, table, .. }) = (story.others[0], &mut story);
    rig.hold(move |it| it.to == laggard && it.from != rig::CLIENT);
    (0..10).for_each(|_| rig.add(*table));
    rig.cut_off_from_store = vec![laggard];
    rig.run_until(2000, |rig| !rig.is_active(laggard));
    rig.run(100);
    story.crash_its_partners();
    story.rig.break_links(laggard);
    story.rig.release();
    story.rig.cut_off_from_store.clear();
    assert_eq!(story.rig.read_at(story.table, [story.id], None), Ok(vec![11]));
}

fn a_salvage_from_a_member_that_lagged_gives_up_only_the_records_that_it_has_yet_to_change() {
    let Story { mut rig, table, others, id } = story_of(5, RECORDS);
    let laggard = others[0];
    rig.hold(move |it| it.to == laggard && it.from != rig::CLIENT);
    let changed = Vec::from_iter((id % 3..RECORDS).step_by(3));
    rig.begin_adding(table, changed.iter().copied());
    rig.await_commit();
    let is_kept = |id: &u64| holders(&rig, table, *id).contains(&laggard) && !changed.contains(id);
    let (kept, lost): (Vec<_>, Vec<_>) = (0..RECORDS).partition(is_kept);
    (1..=5).filter(|&node| node != laggard).for_each(|node| rig.crash(node));
    rig.release();
    rig.cut_off_from_store.clear();
    rig.run(4000);
    rig.give_up_the_missing(laggard);
    [8, 9].into_iter().for_each(|node| rig.start(node));
    assert_eq!(rig.read_at(table, [id], None), Err(Failure::Lost(table.table, id)));
    rig.run_until_calm();
    assert_eq!(Vec::from_iter(rig.describe().losses().lost_ids(table)), lost);
    assert_eq!(rig.describe().losses().lost_count(table), lost.len() as u64);
    rig.begin_adding(table, kept.iter().copied());
    rig.await_commit();
    rig.start(10);
    rig.crash(laggard);
    rig.run(NOTICE_MS);
    rig.run_until_calm();
    assert!(kept.len() > 50);
    assert_eq!(rig.read_at(table, kept.iter().copied(), None), Ok(vec![2; kept.len()]));
    let new = rig.create(4);
    rig.add(new);
    rig.assert_reads(new, 1);
}

fn the_combiner_does_not_take_back_a_lock_that_a_laggard_has_yet_to_free() {
    let mut story = one_lags();
    let (add, laggard) = (Action::Plain(Change::AddInteger), story.others[0]);
    story.begin(add, 1);
    story.rig.await_commit();
    // That lock still stands, so this one goes to the combiner.
    story.begin(add, 1);
    story.rig.run(40);
    let has_begun = std::cell::Cell::new(false);
    story.rig.hold(move |it| {
        let Some(Request::Store(sent) | Request::Apply(sent)) = it.request() else { return false };
        has_begun.set(has_begun.get() || sent.cut.advances.iter().any(|it| it.writer_id == COMBINER_ID));
        it.to == laggard && has_begun.get()
    });
    story.wake();
    story.rig.await_commit();
    story.begin(add, 1);
    story.rig.run(60);
    story.rig.release();
    story.rig.await_commit();
    assert_eq!(story.plain_word(), 3);
}

fn no_log_goes_that_a_member_which_lags_could_need() {
    let Story { mut rig, table, others, .. } = one_lags();
    let applied = rig.host(others[0]).node.latest_cut();
    (0..10).for_each(|_| rig.add(table));
    rig.run(100);
    let floor = |(_, request): &(_, Request)| match request {
        Request::Probe(probe) => probe.floors.as_ref().map(|floors| floors.lowest()),
        _ => None,
    };
    assert_eq!(rig.delivered.iter().filter_map(floor).max(), applied);
}

stories! {
    D1: a_pin_waits_for_every_member,
    D2: a_read_sees_what_was_acknowledged_without_its_primary,
    C7: a_replica_that_comes_to_be_read_disowns_the_earlier_states,
    D4: a_primary_that_lags_refuses_no_condition,
    D5: a_writer_overwrites_no_batch_that_a_member_has_yet_to_read,
    D6: updates_that_a_member_never_heard_of_survive_the_crash_of_its_partners,
    D7: a_salvage_from_a_member_that_lagged_gives_up_only_the_records_that_it_has_yet_to_change,
    D8: the_combiner_does_not_take_back_a_lock_that_a_laggard_has_yet_to_free,
    D8: a_writer_is_not_told_that_it_has_joined_before_every_member_has_its_key,
    D8: no_log_goes_that_a_member_which_lags_could_need,
}
