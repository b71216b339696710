//! One member of sixteen answers late. Only the updates that need it wait for it, and no answer may show that.

use super::lagging::{Story, holders, story_of};
use super::*;
use farline_protocol::Time;
use farline_protocol::client::Done;
use farline_protocol::model::update::{Action, Collation, Comparison, Outcome};

const RECORDS: u64 = 1024;
const LAG_MS: u64 = 60;
/// Ample for an update that does not wait for that member.
const PROMPT_MS: u64 = 25;

struct Slow {
    story: Story,
    member: u16,
    /// A record that it holds, and one that it does not. Neither is locked there, or at a witness.
    held: u64,
    other: u64,
}

/// The client has found that member slow, and has nothing under way.
fn one_is_slow() -> Slow {
    let mut story = story_of(16, RECORDS);
    let Story { rig, table, others, .. } = &mut story;
    let member = others[0];
    rig.host(member).lag_ms = LAG_MS;
    (0..20).for_each(|_| rig.add(*table));
    rig.run(2 * LAG_MS);
    let [held, other] = [true, false].map(|is_held| {
        let suits =
            |holders: Vec<u16>| others[1..].contains(&holders[0]) && holders.contains(&member) == is_held;
        (0..RECORDS).find(|&id| suits(holders(rig, *table, id))).expect("there are many shards")
    });
    Slow { story, member, held, other }
}

impl Slow {
    fn begin_adding(&mut self, id: u64) {
        self.story.rig.begin_adding(self.story.table, [id]);
    }

    /// What ends in so many milliseconds.
    fn run(&mut self, milliseconds: u64) -> Vec<Done> {
        self.story.rig.run(milliseconds);
        std::iter::from_fn(|| self.story.rig.client.next_done()).collect()
    }

    fn commits_in(&mut self, milliseconds: u64) -> usize {
        let ended = self.run(milliseconds);
        assert!(ended.iter().all(|it| matches!(it, Done::Update(_, Ok(Outcome::Committed)))), "{ended:?}");
        ended.len()
    }

    fn hold_its_posts(&mut self) {
        let member = self.member;
        self.story.rig.hold(move |it| (it.from, it.to) == (rig::CLIENT, member));
    }

    fn counts(&mut self) -> Vec<u64> {
        self.story.rig.read_at(self.story.table, [self.held, self.other], None).expect("they can be read")
    }
}

#[test]
fn an_update_waits_only_for_its_own_holders() {
    let mut slow = one_is_slow();
    slow.hold_its_posts();
    slow.begin_adding(slow.held);
    for _ in 0..5 {
        slow.begin_adding(slow.other);
        assert_eq!(slow.commits_in(PROMPT_MS), 1);
    }
    slow.story.rig.release();
    assert_eq!(slow.commits_in(LAG_MS + PROMPT_MS), 1);
}

#[test]
fn batches_that_are_further_apart_than_one_cut_goes_do_not_wait_for_a_heartbeat() {
    let mut slow = one_is_slow();
    slow.hold_its_posts();
    for _ in 0..3 {
        slow.begin_adding(slow.held);
        slow.begin_adding(slow.other);
        assert_eq!(slow.commits_in(LAG_MS), 1);
    }
    slow.story.rig.host(slow.member).lag_ms = 0;
    slow.story.rig.release();
    assert_eq!(slow.commits_in(PROMPT_MS), 3);
}

#[test]
fn a_member_that_has_recovered_is_soon_treated_like_the_rest() {
    let mut slow = one_is_slow();
    slow.story.rig.host(slow.member).lag_ms = 0;
    let deferred = [(); 2].map(|()| {
        for _ in 0..8 {
            slow.begin_adding(slow.held);
            assert_eq!(slow.commits_in(LAG_MS), 1);
        }
        slow.story.rig.client.counters().deferred_batches
    });
    assert!(deferred[0] > 0 && deferred[0] == deferred[1], "{deferred:?}");
}

fn no_batch_takes_a_number_that_a_cut_has_passed() {
    let mut slow = one_is_slow();
    let before = slow.counts();
    for id in [slow.held, slow.other] {
        slow.begin_adding(id);
        slow.story.rig.await_commit();
    }
    assert_eq!(slow.counts(), [before[0] + 1, before[1] + 1]);
}

fn nothing_overtakes_an_update_that_has_ended_as_unknown() {
    let mut slow = one_is_slow();
    slow.hold_its_posts();
    let Story { rig, table, .. } = &mut slow.story;
    rig.begin_adding_until(*table, [slow.held], rig.client_now() + Time::from_millis(PROMPT_MS));
    assert!(matches!(slow.run(100)[..], [Done::Update(_, Err(Failure::Unknown(_)))]));
    slow.begin_adding(slow.other);
    assert_eq!(slow.commits_in(LAG_MS), 0);
    slow.story.rig.release();
    assert!(matches!(slow.run(LAG_MS + PROMPT_MS)[..], [Done::Late(_, Some(_)), Done::Update(_, Ok(_))]));
}

/// The witnesses have answered before the second update was handed over, so they may all have been sealed by then.
fn a_deferred_batch_vouches_for_no_refusal_that_was_decided_after_it() {
    let mut slow = one_is_slow();
    let witnesses = slow.story.rig.witnesses();
    let never_true = Action::Test(Comparison::Equal, Collation::Unsigned);
    let answering = witnesses.clone();
    slow.story.rig.hold(move |it| it.to == rig::CLIENT && answering.contains(&it.from));
    slow.story.id = slow.held;
    slow.story.begin(never_true, 7);
    assert!(slow.run(PROMPT_MS).is_empty());
    let cut_off = witnesses.clone();
    slow.story.rig.hold(move |it| it.from.min(it.to) == rig::CLIENT && cut_off.contains(&it.from.max(it.to)));
    slow.story.id = slow.other;
    slow.story.begin(never_true, 7);
    assert!(slow.run(PROMPT_MS).is_empty());
    slow.story.rig.hold(move |it| it.from == rig::CLIENT && witnesses.contains(&it.to));
    assert_eq!(slow.run(PROMPT_MS).len(), 1);
    slow.story.rig.release();
    assert_eq!(slow.run(PROMPT_MS).len(), 1);
}

stories! {
    D9: no_batch_takes_a_number_that_a_cut_has_passed,
    D9: nothing_overtakes_an_update_that_has_ended_as_unknown,
    L5: a_deferred_batch_vouches_for_no_refusal_that_was_decided_after_it,
}
