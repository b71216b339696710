//! One member of five lags. Reads go round it, but no cut closes without it, so it can vouch for all that it holds.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::slot::Ring;
use farline_protocol::model::update::{Action, Span, Step};
use farline_protocol::wire::layout::{CONTROL, control};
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
}

fn an_update_waits_for_any_member_that_is_stuck() {
    for nodes in [4, 5, 9] {
        let Story { mut rig, table, others, .. } = story_of(nodes, RECORDS);
        rig.host(others[0]).is_stuck = true;
        rig.begin_adding(table, 0..RECORDS);
        assert!(!is_done_within(&mut rig, 100), "it was acknowledged among {nodes}");
        rig.assert_reads(table, 1);
        rig.host(others[0]).is_stuck = false;
        rig.await_commit();
    }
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
fn a_writer_is_not_told_that_it_has_joined_before_every_member_has_its_key() {
    let mut story = one_lags();
    let join =
        Command::Join { cluster: story.rig.map().cluster, previous: None, forget: None, wants_turn: false };
    story.rig.begin_asking(None, &Request::Command(join));
    assert!(!is_done_within(&mut story.rig, 100));
    story.wake();
    assert!(matches!(story.rig.await_response(), Response::Joined { .. }));
}

#[test]
fn a_pin_waits_for_every_member() {
    let mut story = one_lags();
    story.rig.begin_asking(None, &Request::Command(Command::Pin(Pin::ALL)));
    if !is_done_within(&mut story.rig, 100) {
        story.wake();
    }
    let Response::Pinned(snapshot) = story.rig.await_response() else { panic!("nothing was pinned") };
    assert_eq!(story.rig.read_at(story.table, [story.id], Some(snapshot)), Ok(vec![1]));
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

/// The survivor has an update in its inboxes, and has not heard of its cut. The others may have applied that.
fn a_salvage_keeps_every_record_of_a_survivor_that_lagged() {
    for nodes in [5, 9] {
        let Story { mut rig, table, others, .. } = story_of(nodes, RECORDS);
        let laggard = others[0];
        let (kept, lost): (Vec<_>, Vec<_>) =
            (0..RECORDS).partition(|&id| holders(&rig, table, id).contains(&laggard));
        rig.hold(move |it| it.to == laggard && it.from != rig::CLIENT);
        rig.begin_adding(table, kept.iter().copied());
        rig.run(100);
        (1..=nodes).filter(|&node| node != laggard).for_each(|node| rig.crash(node));
        rig.release();
        rig.cut_off_from_store.clear();
        rig.run(4000);
        rig.give_up_the_missing(laggard);
        [10, 11].into_iter().for_each(|node| rig.start(node));
        rig.await_commit();
        rig.run_until_calm();
        assert_eq!(Vec::from_iter(rig.describe().losses().lost_ids(table)), lost);
        assert_eq!(rig.describe().losses().lost_count(table), lost.len() as u64);
        rig.start(12);
        rig.crash(laggard);
        rig.run_until_calm();
        assert!(kept.len() > 50);
        assert_eq!(rig.read_at(table, kept.iter().copied(), None), Ok(vec![2; kept.len()]));
        let new = rig.create(4);
        rig.add(new);
        rig.assert_reads(new, 1);
    }
}

stories! {
    R5: an_update_waits_for_any_member_that_is_stuck,
    R5: a_salvage_keeps_every_record_of_a_survivor_that_lagged,
    C7: a_replica_that_comes_to_be_read_disowns_the_earlier_states,
}
