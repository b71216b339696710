//! Locks whose holders have gone. They are too many for the combiner, so the writers free them, but none that stands.

use super::holds::{ADD, RECORDS};
use super::lagging::{Story, holders, story_of};
use super::*;
use farline_protocol::client::ClientEngine;
use farline_protocol::model::ids::{Incarnation, WaveNumber};
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::wire::layout;

impl Story {
    /// Returns the last client, of which nothing is then on its way.
    fn change_client(&mut self, mut client: ClientEngine) -> ClientEngine {
        self.rig.wire.retain(|it| ![it.from, it.to].contains(&rig::CLIENT));
        self.rig.release();
        client.introduce(self.rig.configuration.addresses());
        let last = std::mem::replace(&mut self.rig.client, client);
        self.rig.describe();
        last
    }

    fn set_lock_word(&self, id: u64, lock: Lock) {
        let registry = self.rig.hosts[&holders(&self.rig, self.table, id)[0]].memory.registry();
        let region = registry.region(layout::table_region(self.table.table)).expect("it has the table");
        region.store(self.table.place(id).offset() + LOCK_OFFSET, lock.0);
    }

    fn combined(&mut self) -> u64 {
        self.rig.activity(self.rig.witnesses()[0]).totals.updates_combined
    }

    fn add_to_each(&mut self, ids: std::ops::Range<u64>) {
        ids.clone().for_each(|id| self.submit(&[(id, ADD, 1)]));
        ids.for_each(|_| self.rig.await_commit());
    }

    fn set_a_member_aside(&mut self) {
        let member = self.others[1];
        self.rig.cut_off_from_store.clear();
        self.rig.freeze(member);
        self.rig.run_until(FAILOVER_MS, |rig| !rig.is_active(member));
    }
}

fn all_locked() -> Story {
    lock_all(story_of(5, RECORDS))
}

/// The client has the locks of all records, and none of its posts arrives.
fn lock_all(mut story: Story) -> Story {
    let is_post = |it: &Message| matches!(&it.body, Body::Verbs(_, verbs) if farline_verbs::outbox::parse(verbs).flatten().any(|it| it.region == layout::INBOXES));
    story.rig.hold(is_post);
    (0..RECORDS).for_each(|id| story.submit(&[(id, ADD, 1)]));
    story.rig.run(20);
    assert!((0..RECORDS).all(|id| story.lock_word(id) != Lock::FREE));
    story
}

#[test]
fn the_locks_that_the_drop_of_a_table_leaves_behind_do_not_go_to_the_combiner() {
    let Story { mut rig, .. } = all_locked();
    let other = rig.create(1);
    rig.command(farline_protocol::wire::message::Command::Drop(other.table));
    rig.release();
    (0..RECORDS).for_each(|_| rig.await_commit());
    let sequencer = rig.witnesses()[0];
    assert_eq!(rig.activity(sequencer).totals.updates_combined, 0);
}

#[test]
fn a_writer_that_joins_later_frees_no_lock_that_stands() {
    let mut story = all_locked();
    let holder = story.lock_word(story.id).holder();
    story.rig.wire.retain(|it| ![it.from, it.to].contains(&rig::CLIENT));
    story.rig.release();
    story.rig.client = ClientEngine::new(1);
    story.rig.client.introduce(story.rig.configuration.addresses());
    story.rig.describe();
    story.begin(ADD, 1);
    assert_eq!(story.outcome_within(300), None);
    assert_eq!(story.lock_word(story.id).holder(), holder);
}

#[test]
fn after_a_change_of_map_no_update_misses_the_lock_that_it_had_itself() {
    let mut story = all_locked();
    story.set_a_member_aside();
    story.rig.release();
    (0..RECORDS).for_each(|_| story.rig.await_commit());
    assert_eq!(story.rig.client.counters().lock_conflicts, 0);
    assert_eq!(story.plain_word(), 1);
}

#[test]
fn a_writer_frees_the_lock_of_an_earlier_combiner_but_not_that_of_the_present_one() {
    for (is_earlier, combined) in [(true, 0), (false, 1)] {
        let mut story = story_of(5, RECORDS);
        let earlier = story.rig.map().epoch;
        story.set_a_member_aside();
        story.rig.add(story.table);
        let epoch = if is_earlier { earlier } else { story.rig.map().epoch };
        story.set_lock_word(story.id, Lock::combiner(Incarnation::combiner(epoch)));
        story.add_to_each(story.id..story.id + 1);
        assert_eq!(story.combined(), combined);
    }
}

/// A later writer has died with every lock in its hands.
fn outlived() -> Story {
    let mut story = story_of(5, RECORDS);
    let survivor = story.change_client(ClientEngine::new(1));
    let mut story = lock_all(story);
    story.change_client(survivor);
    story
}

#[test]
fn a_writer_that_outlives_another_learns_that_its_locks_are_stale() {
    let mut story = outlived();
    for _ in 0..12 {
        story.rig.add(story.table);
        story.rig.run(100);
    }
    story.add_to_each(0..100);
    let combined = story.combined();
    story.add_to_each(100..RECORDS);
    assert_eq!((story.combined(), story.rig.client.counters().evictions), (combined, 0));
}

#[test]
fn it_frees_none_before_the_other_has_been_evicted() {
    let mut story = outlived();
    (0..RECORDS).for_each(|id| story.submit(&[(id, ADD, 1)]));
    assert_eq!(story.outcome_within(600), None);
    (0..RECORDS).for_each(|_| story.rig.await_commit());
}

#[test]
fn the_combiner_marks_a_lock_that_changes_hands_faster_than_a_slow_member_answers() {
    let mut story = outlived();
    let (hot, slow) = (story.id, story.others[1]);
    let far = (0..RECORDS).find(|&id| holders(&story.rig, story.table, id)[0] == slow).unwrap();
    let rival = story.lock_word(hot).holder();
    story.rig.host(slow).lag_ms = 30;
    story.submit(&[(hot, ADD, 1), (far, ADD, 1)]);
    let is_marked = (0..50).any(|wave| {
        [hot, far].into_iter().for_each(|id| story.set_lock_word(id, Lock::held_by(rival, WaveNumber(wave))));
        story.rig.run(10);
        story.lock_word(hot).is_wanted()
    });
    assert!(is_marked);
}
