//! Among nine machines a cut closes without up to three members that lag. All that needs those waits until it has settled.

use super::lagging::holders;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::ids::Incarnation;
use farline_protocol::model::limits::COMBINER_ID;
use farline_protocol::model::metadata::{Cut, Pin};
use farline_protocol::model::slot;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout::{self, CONTROL, control};
use farline_protocol::wire::message::{Command, CutMessage};
use farline_verbs::sizes::TREE_MIN;

stories! {
    D1: a_new_table_waits_for_every_member,
    D1: no_cut_closes_while_every_replica_of_a_shard_lags,
    R5: no_cut_closes_while_more_than_a_third_lag,
    D4: a_primary_that_lags_is_no_ground_for_a_refusal,
    D5: a_writer_overwrites_nothing_that_a_member_has_yet_to_apply,
    D8: the_lock_of_an_evicted_writer_stands_until_its_primary_has_caught_up,
    E13: the_combiner_takes_no_word_of_its_own_on_a_primary_that_lags_for_the_lock,
    D8: a_writer_has_joined_and_a_state_is_pinned_only_on_every_member,
}

const TOKEN: Token = Token { serial: 0, tag: 0 };
const NODES: u16 = 9;
const RECORDS: u64 = 256;
/// Far longer than a commit takes that waits for nobody.
pub const PROMPT_MS: u64 = 20;

pub struct Story {
    pub rig: Rig,
    pub table: Shape,
    /// The members that are no witnesses. The first is the one to lag.
    pub others: Vec<u16>,
    /// A record of which that one is the primary.
    id: u64,
}

impl Story {
    /// Every record has had one update.
    pub fn new() -> Story {
        let mut rig = Rig::going_round(NODES, Settings::default());
        assert_eq!((rig.map().lagging_max(), rig.witnesses().len()), (3, 5));
        let table = rig.create(RECORDS);
        rig.add(table);
        rig.run(10);
        let others = Vec::from_iter((1..=NODES).filter(|node| !rig.witnesses().contains(node)));
        let suits = |replicas: Vec<u16>| replicas[0] == others[0] && replicas[1] != rig.witnesses()[0];
        let id = (0..RECORDS).find(|&id| suits(holders(&rig, table, id))).expect("it leads a shard");
        Story { rig, table, others, id }
    }

    /// The same, and no map can change.
    pub fn under_one_map() -> Story {
        let mut story = Story::new();
        story.rig.cut_off_from_store = (1..=NODES).collect();
        story
    }

    /// Their threads stand still, while their agents serve. All the others run.
    pub fn let_lag(&mut self, nodes: &[u16]) {
        self.rig.hosts.iter_mut().for_each(|(number, host)| host.is_stuck = nodes.contains(number));
    }

    fn let_the_primary_lag(&mut self) {
        self.let_lag(&[self.others[0]]);
    }

    /// The two replicas whose words a writer asks for first. They make the lock between them.
    fn lockers(&self) -> Vec<u16> {
        holders(&self.rig, self.table, self.id)[..2].to_vec()
    }

    fn let_the_lockers_lag(&mut self) {
        self.let_lag(&self.lockers());
    }

    pub fn is_done_within(&mut self, milliseconds: u64) -> bool {
        (0..milliseconds).any(|_| {
            self.rig.run(1);
            self.rig.client.has_done()
        })
    }

    #[track_caller]
    pub fn add_promptly(&mut self) {
        self.rig.begin_adding(self.table, 0..RECORDS);
        assert!(self.is_done_within(PROMPT_MS), "the update waits");
        self.rig.await_commit();
    }

    /// Keeps one update under way for so long, and returns how many have committed, and the longest that one has taken.
    fn keep_adding(&mut self, milliseconds: u64) -> (u64, u64) {
        let (end_ms, mut count, mut longest_ms) = (self.rig.now_ms + milliseconds, 0, 0);
        while self.rig.now_ms < end_ms {
            let began_ms = self.rig.now_ms;
            self.rig.add(self.table);
            (count, longest_ms) = (count + 1, longest_ms.max(self.rig.now_ms - began_ms));
        }
        (count, longest_ms)
    }

    pub fn applied(&self, node: u16) -> u64 {
        self.rig.hosts[&node]
            .memory
            .registry()
            .region(CONTROL)
            .expect("it is a member")
            .load(control::APPLIED)
    }

    /// A step on a plain word of the record.
    fn step(&self, action: Action, operand: u64) -> Step {
        Step { place: self.table.place(self.id), operand, span: Span::new(8, 8), action }
    }

    /// One word of the record, as its primary has it.
    fn word_on_primary(&self, word: usize) -> u64 {
        let registry = self.rig.hosts[&self.others[0]].memory.registry();
        let table = registry.region(layout::table_region(self.table.table)).expect("it has the table");
        table.load(self.table.place(self.id).offset() + 8 * slot::position(word) as u64)
    }

    fn submit(&mut self, client: fn(&mut Rig) -> &mut ClientEngine, steps: &[Step]) {
        let now = self.rig.now();
        client(&mut self.rig).update(TOKEN, now..Time::MAX, steps);
    }

    #[track_caller]
    fn await_commit_of(&mut self, client: fn(&mut Rig) -> &mut ClientEngine) {
        self.rig.run_until(FAILOVER_MS, |rig| client(rig).has_done());
        let done = client(&mut self.rig).next_done();
        assert!(matches!(done, Some(Done::Update(_, Ok(Outcome::Committed)))), "it ended as {done:?}");
    }
}

fn first(rig: &mut Rig) -> &mut ClientEngine {
    &mut rig.client
}

#[test]
fn members_that_stand_still_in_turn_hold_up_no_update_and_cause_no_new_map() {
    let (mut story, mut added) = (Story::new(), 1);
    let sequencer = story.rig.witnesses()[0];
    for node in (1..=NODES).filter(|&node| node != sequencer).flat_map(|node| [node; 2]) {
        story.let_lag(&[node]);
        let (count, longest_ms) = story.keep_adding(300);
        assert!(longest_ms <= PROMPT_MS, "an update has waited {longest_ms} ms for node {node}");
        added += count;
        story.rig.assert_reads(story.table, added);
        story.let_lag(&[]);
        story.rig.run(100);
    }
    assert_eq!(story.rig.maps.len(), 1);
}

#[test]
fn a_writers_places_last_until_a_member_that_lags_is_set_aside_after_a_second() {
    let mut story = Story::new();
    let laggard = story.others[0];
    // It answers every probe at once.
    story.rig.hold(move |it| it.to == laggard && matches!(it.request(), Some(Request::Apply(_))));
    // Left to itself, the writer would make a batch of every few.
    let (count, mut committed) = (950, 0);
    for sent in 0..count {
        story.rig.begin_adding(story.table, 0..RECORDS);
        story.rig.run(1);
        committed += std::iter::from_fn(|| story.rig.client.next_done()).count() as u64;
        assert!(sent <= committed + 2 * PROMPT_MS, "updates wait after {sent} ms");
    }
    assert_eq!(story.rig.maps.len(), 1);
    story.rig.run_until(400, |rig| rig.cause(laggard) == Some(Cause::Late));
    story.rig.release();
    (committed..count).for_each(|_| story.rig.await_commit());
    story.rig.run_until_calm();
    story.rig.assert_reads(story.table, 1 + count);
    assert_eq!(story.word_on_primary(0), 1 + count);
}

#[test]
fn a_member_may_stand_still_for_most_of_a_second_unless_updates_wait_for_it() {
    for (stopped, stays) in [(1, true), (2, false)] {
        let mut story = Story::new();
        let not_the_sequencers = |it: &Vec<u16>| !it.contains(&story.rig.witnesses()[0]);
        let replicas = (0..RECORDS).map(|id| holders(&story.rig, story.table, id)).find(not_the_sequencers);
        let stopped = &replicas.unwrap()[..stopped];
        stopped.iter().for_each(|&node| story.rig.freeze(node));
        story.rig.run(800);
        stopped.iter().for_each(|&node| story.rig.thaw(node));
        story.rig.run(500);
        assert_eq!(story.rig.ever_trailed().is_empty(), stays);
    }
}

/// No eviction frees a lock until it has settled, so the update waits for the member's whole second.
#[test]
fn a_member_that_stops_together_with_the_holder_of_a_lock_holds_an_update_up_for_little_over_a_second() {
    let mut story = Story::new();
    let add = story.step(Action::Plain(Change::AddInteger), 1);
    story.submit(Rig::neighbour, &[add]);
    story.await_commit_of(Rig::neighbour);
    story.rig.run(PROMPT_MS);
    story.rig.hold(|it| it.from == rig::NEIGHBOUR && !it.is_swap());
    story.submit(Rig::neighbour, &[add]);
    story.rig.run(PROMPT_MS);
    story.rig.freeze(story.others[1]);
    story.submit(first, &[add]);
    assert!(!story.is_done_within(950), "the lock was not held");
    assert!(story.is_done_within(300), "the update waits for long after the member's second");
    story.await_commit_of(first);
}

#[test]
fn a_load_gets_only_a_few_batches_ahead_of_a_member_that_lags() {
    let mut rig = Rig::going_round(NODES, Settings::default());
    let (table, others) =
        (rig.create(4096), Vec::from_iter((1..=NODES).filter(|it| !rig.witnesses().contains(it))));
    rig.add(table);
    let mut story = Story { rig, table, others, id: 0 };
    story.let_the_primary_lag();
    for batch in 0..=layout::LARGE_PLACES {
        story.rig.begin_adding(table, 0..1024);
        assert_eq!(story.is_done_within(2 * PROMPT_MS), batch < layout::LARGE_PLACES);
        story.rig.client.next_done();
    }
    story.let_lag(&[]);
    assert!(story.is_done_within(2 * PROMPT_MS));
}

#[test]
fn a_batch_waits_for_no_image_that_only_another_writer_needs() {
    let mut story = Story::new();
    story.submit(Rig::neighbour, &[story.step(Action::Counter(Change::AddInteger), 1)]);
    story.await_commit_of(Rig::neighbour);
    story.rig.freeze(story.others[0]);
    story.rig.run_until(FAILOVER_MS, |rig| rig.map().active().count() < NODES.into());
    let add = story.step(Action::Counter(Change::AddInteger), 1);
    for client in [first, Rig::neighbour] {
        story.submit(client, &[add]);
        story.await_commit_of(client);
    }
    let holders_of = |id| holders(&story.rig, story.table, id);
    let spare = holders_of(story.id)[2];
    let is_spared = |&id: &u64| story.rig.map().placement(story.table.place(id).shard()).serving().len() < 3;
    let other = (story.id + 1..RECORDS).filter(is_spared).find(|&id| holders_of(id)[2] == spare).unwrap();
    story.rig.hold(move |it| it.from == spare && it.request().is_none() && it.is_fetch());
    story.submit(Rig::neighbour, &[Step { place: story.table.place(other), ..add }]);
    for _ in 0..5 {
        story.submit(first, &[add]);
        assert!(story.is_done_within(PROMPT_MS));
        story.await_commit_of(first);
    }
    assert!(!story.rig.neighbour().has_done());
    story.rig.release();
    story.await_commit_of(Rig::neighbour);
}

#[test]
fn a_spare_is_not_awaited_for_a_batch_that_has_gone_without_it() {
    let mut story = Story::new();
    story.rig.freeze(story.others[0]);
    story.rig.run_until(FAILOVER_MS, |rig| rig.map().active().count() < NODES.into());
    story.rig.add(story.table);
    let map = story.rig.map();
    let is_spare = |it| map.shards.iter().any(|placement| placement.spares().contains(it));
    let spare =
        map.shards.iter().flat_map(|it| &it.holders).find(|it| is_spare(it) && **it != map.sequencer());
    let spare = spare.unwrap().0 + 1;
    let id = (0..RECORDS).find(|&id| !holders(&story.rig, story.table, id).contains(&spare)).unwrap();
    let is_question = |it: &Request| matches!(it, Request::FetchImages(_));
    story.rig.hold(move |it| it.to == spare && it.request().is_some_and(is_question));
    story.rig.begin_adding(story.table, [id]);
    story.rig.await_commit();
    story.rig.run(PROMPT_MS);
    story.rig.release();
    story.rig.run(500);
    story.rig.delivered.clear();
    story.rig.run(500);
    assert!(!story.rig.delivered.iter().any(|(_, it)| is_question(it)));
}

/// To set it aside would cost two changes of map, and gain nothing.
#[test]
fn a_member_that_answers_its_probes_may_stay_most_of_a_second_behind_the_cuts() {
    let mut story = Story::new();
    let laggard = story.others[0];
    story.rig.hold(move |it| it.to == laggard && matches!(it.request(), Some(Request::Apply(_))));
    for _ in 0..8 {
        let (_, longest_ms) = story.keep_adding(100);
        assert!(longest_ms <= PROMPT_MS);
        // It is given only the cuts that have waited that long.
        let due = story.applied(story.rig.witnesses()[0]);
        story.keep_adding(300);
        let is_later = move |it: &CutMessage| it.cut.number.0 > due;
        story.rig.hold(move |it| {
            it.to == laggard && matches!(it.request(), Some(Request::Apply(cut)) if is_later(cut))
        });
        story.rig.run(1);
    }
    assert_eq!(story.rig.maps.len(), 1);
}

/// Each trip of a failover would take as long as its responses do.
#[test]
fn a_member_that_is_steadily_slow_stays_only_while_a_failover_with_it_is_in_time() {
    for (lag_ms, stays) in [(190, true), (250, false), (900, false)] {
        let mut story = Story::new();
        let (slow, sequencer) = (story.others[0], story.rig.witnesses()[0]);
        story.rig.host(slow).lag_ms = lag_ms;
        story.rig.run(3000);
        assert_eq!(story.rig.is_active(slow), stays, "at {lag_ms} ms");
        story.rig.freeze(sequencer);
        story.rig.begin_adding(story.table, 0..RECORDS);
        assert!(story.is_done_within(FAILOVER_MS), "at {lag_ms} ms");
        story.rig.run(15_000);
        assert_eq!(story.rig.is_active(slow), stays, "at {lag_ms} ms");
    }
}

/// Each member in turn of the first branch, of which one is its head.
#[test]
fn cuts_that_go_by_a_tree_close_and_settle_whichever_member_lags() {
    let mut rig = Rig::going_round(TREE_MIN as u16, Settings::default());
    let (table, witnesses) = (rig.create(RECORDS), rig.witnesses());
    rig.add(table);
    let others = Vec::from_iter(rig.hosts.keys().copied().filter(|node| !witnesses.contains(node)));
    let (mut story, mut added) = (Story { rig, table, others: others.clone(), id: 0 }, 1);
    for &node in &others[..3] {
        story.let_lag(&[node]);
        let (count, _) = story.keep_adding(300);
        assert!(count > 10 && story.applied(node) < story.applied(witnesses[0]));
        added += count;
        story.let_lag(&[]);
        story.rig.run(200);
        assert_eq!(story.applied(node), story.applied(witnesses[0]));
    }
    assert!(story.rig.delivered.iter().any(|(_, it)| matches!(it, Request::Spread(..))));
    assert_eq!(story.rig.maps.len(), 1);
    story.rig.assert_reads(table, added);
}

#[test]
fn an_update_waits_for_the_lock_of_a_member_that_has_stopped_for_less_than_a_second() {
    let mut story = Story::new();
    story.rig.freeze(story.others[0]);
    story.submit(first, &[story.step(Action::Plain(Change::AddInteger), 1)]);
    assert!(story.is_done_within(900));
    story.await_commit_of(first);
}

/// It has just applied a cut as promptly as any other.
#[test]
fn the_arbiter_reads_a_value_elsewhere_if_a_replica_is_late() {
    let mut story = Story::under_one_map();
    for (node, word) in story.others.clone().into_iter().zip(2..) {
        story.rig.hold(move |it| it.to == node && it.is_fetch());
        let bound = |id| Step {
            place: story.table.place(id),
            operand: 0,
            span: Span::new(8 * word, 8),
            action: Action::Bound(Comparison::Equal, Collation::Unsigned),
        };
        let steps = Vec::from_iter((0..RECORDS).map(bound));
        story.submit(first, &steps);
        assert!(story.is_done_within(2 * PROMPT_MS), "it waits for node {node}");
        assert!(story.rig.is_holding());
        story.await_commit_of(first);
    }
}

#[test]
fn a_writer_that_has_been_idle_need_not_join_again() {
    let mut story = Story::new();
    story.rig.run(10_000);
    story.let_the_primary_lag();
    story.add_promptly();
}

#[test]
fn a_writer_that_stays_idle_lets_its_session_end() {
    let mut story = Story::new();
    let sequencer = story.rig.witnesses()[0];
    story.rig.run_until(70_000, |rig| rig.activity(sequencer).writers == Some(0));
}

fn a_new_table_waits_for_every_member() {
    let mut story = Story::under_one_map();
    // The sequencer first asks each member whether it has the addresses for it.
    let laggard = story.others[0];
    story.rig.hold(move |it| it.to == laggard && matches!(it.request(), Some(Request::Apply(_))));
    story.rig.begin_creating(1);
    assert!(!story.is_done_within(300));
    story.rig.release();
    assert!(matches!(story.rig.await_response(), Response::Described(it) if it.tables.len() == 2));
}

fn no_cut_closes_while_every_replica_of_a_shard_lags() {
    let mut story = Story::under_one_map();
    let witnesses = story.rig.witnesses();
    let leave_a_quorum = |replicas: &Vec<u16>| {
        !replicas.contains(&witnesses[0]) && replicas.iter().any(|it| !witnesses.contains(it))
    };
    let replicas = (0..RECORDS).map(|id| holders(&story.rig, story.table, id)).find(leave_a_quorum).unwrap();
    story.let_lag(&replicas);
    story.rig.begin_adding(story.table, 0..RECORDS);
    assert!(!story.is_done_within(300));
    story.let_lag(&replicas[1..]);
    assert!(story.is_done_within(PROMPT_MS));
}

fn no_cut_closes_while_more_than_a_third_lag() {
    let mut story = Story::under_one_map();
    // With one shard, all the replicas are witnesses.
    let mut map = farline_protocol::map::Map::clone(story.rig.map());
    map.shards.truncate(1);
    story.rig = Rig::begin(map, Settings::default());
    story.rig.cut_off_from_store = (1..=NODES).collect();
    story.table = story.rig.create(RECORDS);
    story.rig.add(story.table);
    let others = story.others.clone();
    story.let_lag(&others);
    story.rig.begin_adding(story.table, 0..RECORDS);
    assert!(!story.is_done_within(300));
    story.let_lag(&others[1..]);
    assert!(story.is_done_within(PROMPT_MS));
}

/// The primary and the second replica still have the lock of the first update, and the record as it was before that.
fn a_primary_that_lags_is_no_ground_for_a_refusal() {
    let mut story = Story::under_one_map();
    story.let_the_lockers_lag();
    let set = |story: &Story, value| story.step(Action::Plain(Change::Set), value);
    story.submit(first, &[set(&story, 5)]);
    story.await_commit_of(first);
    story.submit(
        first,
        &[story.step(Action::Test(Comparison::Equal, Collation::Unsigned), 5), set(&story, 6)],
    );
    story.rig.run(300);
    story.let_lag(&[]);
    story.await_commit_of(first);
}

fn a_writer_overwrites_nothing_that_a_member_has_yet_to_apply() {
    let (mut story, mut added) = (Story::under_one_map(), 1);
    story.let_the_primary_lag();
    story.rig.begin_adding(story.table, 0..RECORDS);
    while story.is_done_within(100) {
        story.rig.await_commit();
        story.rig.begin_adding(story.table, 0..RECORDS);
        added += 1;
        assert!(added < 300, "it never runs out of places");
    }
    story.let_lag(&[]);
    story.rig.await_commit();
    // It applies one cut in each turn.
    story.rig.run(added);
    assert_eq!(story.word_on_primary(0), added + 1);
}

/// Whoever took the lock over would decide on a record that lacks the evicted writer's update.
fn the_lock_of_an_evicted_writer_stands_until_its_primary_has_caught_up() {
    let mut story = Story::under_one_map();
    let add = story.step(Action::Plain(Change::AddInteger), 1);
    story.submit(Rig::neighbour, &[add]);
    story.await_commit_of(Rig::neighbour);
    story.rig.run(PROMPT_MS);
    story.let_the_lockers_lag();
    story.submit(first, &[add]);
    story.await_commit_of(first);
    let (cluster, previous) = (story.rig.map().cluster, Some(Incarnation(1)));
    let sequencer = story.rig.witnesses()[0];
    story.rig.send_stray(
        sequencer,
        Request::Command(Command::Join { cluster, previous, forget: None, wants_turn: true }),
    );
    story.rig.run(PROMPT_MS);
    // The third replica's word would come with a newer copy.
    let third = holders(&story.rig, story.table, story.id)[2];
    story.rig.hold(move |it| it.to == third && it.is_swap());
    story.submit(Rig::neighbour, &[add]);
    story.rig.run(300);
    story.rig.release();
    story.let_lag(&[]);
    story.await_commit_of(Rig::neighbour);
    story.rig.run(PROMPT_MS);
    assert_eq!(story.word_on_primary(1), 3);
}

/// The second and the third update each find the lock of the one before, and go to the combiner.
fn the_combiner_takes_no_word_of_its_own_on_a_primary_that_lags_for_the_lock() {
    let mut story = Story::under_one_map();
    let (add, lockers) = (story.step(Action::Plain(Change::AddInteger), 1), story.lockers());
    story.let_the_lockers_lag();
    story.submit(first, &[add]);
    story.await_commit_of(first);
    story.submit(first, &[add]);
    story.rig.run(PROMPT_MS);
    let is_combiners = |cut: &Cut| cut.advances.iter().any(|it| it.writer_id == COMBINER_ID);
    story.rig.hold(move |it| {
        lockers.contains(&it.to) && matches!(it.request(), Some(Request::Apply(it)) if is_combiners(&it.cut))
    });
    story.let_lag(&[]);
    story.await_commit_of(first);
    story.let_the_lockers_lag();
    story.rig.run(300);
    story.submit(first, &[add]);
    story.rig.run(300);
    story.rig.release();
    story.let_lag(&[]);
    story.await_commit_of(first);
    story.rig.run(100);
    assert_eq!(story.word_on_primary(1), 3);
}

/// A salvage could lose the cuts that the source has applied, and those that lag have not.
#[test]
fn a_new_replica_that_lags_copies_no_slot_from_its_future() {
    let mut story = Story::new();
    let victim = story.others[0];
    story.rig.hold(|it| it.copied_offset().is_some());
    story.rig.crash(victim);
    story.rig.run_until(FAILOVER_MS, |rig| rig.map().is_rebuilding());
    story.rig.add(story.table);
    let map = story.rig.map().clone();
    let followers = map.shards.iter().flat_map(|it| &it.followers).map(|it| it.member);
    let copier =
        followers.filter(|&it| map.is_active(it)).find(|&it| it != map.sequencer()).expect("several copy");
    let copier = map.members[copier.index()].address.port();
    let is_cut = move |it: &Message| it.to == copier && matches!(it.request(), Some(Request::Apply(_)));
    story.rig.cut_off_from_store = (1..=NODES).collect();
    story.rig.hold(move |it| it.copied_offset().is_some() || is_cut(it));
    (0..3).for_each(|_| story.rig.add(story.table));
    story.rig.hold(is_cut);
    story.rig.run(200);
    let registry = story.rig.hosts[&copier].memory.registry();
    let table = registry.region(layout::table_region(story.table.table)).expect("it has the table");
    let stamps =
        (0..RECORDS).map(|id| table.load(story.table.place(id).offset() + 8 * slot::STAMP_WORD as u64));
    assert!(stamps.max() <= Some(story.applied(copier)));
    drop(registry);
    story.rig.cut_off_from_store.clear();
    story.rig.release();
    story.rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0);
    story.rig.assert_reads(story.table, 5);
}

fn a_writer_has_joined_and_a_state_is_pinned_only_on_every_member() {
    let mut story = Story::under_one_map();
    let join =
        Command::Join { cluster: story.rig.map().cluster, previous: None, forget: None, wants_turn: false };
    for command in [join, Command::Pin(Pin::ALL)] {
        story.let_the_primary_lag();
        story.rig.begin_asking(None, &Request::Command(command));
        assert!(!story.is_done_within(100));
        // Updates do not wait with it.
        story.add_promptly();
        story.let_lag(&[]);
        assert!(matches!(story.rig.await_response(), Response::Joined { .. } | Response::Pinned(_)));
    }
}
