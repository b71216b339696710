//! One member of sixteen answers late. Only the updates that need it wait for it, and no answer may show that.

use super::lagging::{Story, holders, story_of};
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::bounded::Receipt;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout::{CONTROL, INBOXES};
use farline_protocol::wire::message::Command;
use farline_verbs::{RegionId, outbox};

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
    rig.host(others[0]).lag_ms = LAG_MS;
    (0..20).for_each(|_| rig.add(*table));
    rig.run(2 * LAG_MS);
    Slow::of(story)
}

impl Slow {
    fn of(story: Story) -> Slow {
        let Story { rig, table, others, .. } = &story;
        let member = others[0];
        let [held, other] = [true, false].map(|is_held| {
            let suits =
                |holders: Vec<u16>| others[1..].contains(&holders[0]) && holders.contains(&member) == is_held;
            (0..RECORDS).find(|&id| suits(holders(rig, *table, id))).expect("there are many shards")
        });
        Slow { story, member, held, other }
    }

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

    /// Goes on with a table of bounded counters.
    fn with_tickets(mut self) -> Slow {
        let schema = Schema::new().bounded("tickets", Type::I64);
        let spec = TableSpec { name: "tickets".into(), schema, record_count: RECORDS, nonce: 0 };
        let Response::Described(description) = self.story.rig.command(Command::Create(spec)) else {
            panic!("the table was not made")
        };
        self.story.table = description.tables.last().expect("it exists").shape;
        Slow::of(self.story)
    }

    fn take_a_ticket(&mut self, id: u64) -> Receipt {
        let (Story { rig, table, .. }, receipts) = (&mut self.story, [Receipt::first_of(1)]);
        let action = Action::Fetch(Change::AddInteger);
        let step = Step { place: table.place(id), operand: 1, span: Span::new(0, 8), action };
        rig.client.update_fetching(
            Token { serial: 0, tag: 0 },
            rig.client_now()..Time::MAX,
            &[step],
            None,
            &receipts,
        );
        receipts[0].clone()
    }

    /// Holds the client's requests that only read this region.
    fn hold_reads_of(&mut self, region: RegionId) {
        let is_read = move |verb: outbox::Verb| {
            verb.region == region && matches!(verb.action, outbox::Action::Read { .. })
        };
        self.story.rig.hold(move |it| {
            it.from == rig::CLIENT
                && matches!(&it.body, Body::Verbs(_, verbs) if outbox::parse(verbs).flatten().all(is_read))
        });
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

fn no_batch_takes_the_place_of_a_ruling_that_has_yet_to_be_fetched() {
    let mut slow = one_is_slow().with_tickets();
    slow.hold_reads_of(INBOXES);
    let ids = [slow.other, slow.held, slow.held].into_iter().chain([slow.other; 12]);
    let receipts = Vec::from_iter(ids.map(|id| {
        let receipt = slow.take_a_ticket(id);
        assert_eq!(slow.commits_in(3 * LAG_MS), 0);
        receipt
    }));
    slow.story.rig.release();
    assert_eq!(slow.commits_in(PROMPT_MS), receipts.len());
    assert_eq!(
        Vec::from_iter(receipts.iter().flat_map(Receipt::get)),
        Vec::from_iter([0, 0, 1].into_iter().chain(1..13))
    );
}

fn the_ruling_on_a_batch_that_overtook_outlasts_its_session() {
    let mut slow = one_is_slow().with_tickets();
    slow.hold_reads_of(CONTROL);
    let receipts = [slow.held, slow.other, slow.other].map(|id| {
        slow.story.rig.run(LAG_MS / 4);
        slow.take_a_ticket(id)
    });
    assert_eq!(slow.commits_in(4 * LAG_MS), 0);
    assert_eq!(slow.story.rig.client.counters().overtaking_batches, 2);
    slow.story.rig.client.settle_unknown_updates();
    assert_eq!(slow.commits_in(4 * LAG_MS), 3);
    assert_eq!(receipts.map(|it| it.get()), [Some(0), Some(0), Some(1)]);
}

stories! {
    D5: no_batch_takes_the_place_of_a_ruling_that_has_yet_to_be_fetched,
    B6: the_ruling_on_a_batch_that_overtook_outlasts_its_session,
    D9: no_batch_takes_a_number_that_a_cut_has_passed,
    D9: nothing_overtakes_an_update_that_has_ended_as_unknown,
    L5: a_deferred_batch_vouches_for_no_refusal_that_was_decided_after_it,
}
