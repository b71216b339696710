//! A client, with the test in the place of the nodes.

use crate::{CLUSTER, SHAPE, map, member, table};
use farline_fabric::verbs::{self, Action, Header, Verb};
use farline_fabric::{Fault, Outbox, Peer, Tag};
use farline_protocol::Time;
use farline_protocol::client::{CommitStep, Done, Failure, Session, Snapshot, Token};
use farline_protocol::ids::{CutNumber, Epoch, Incarnation, Seat};
use farline_protocol::layout::{BOARD, FORWARDED_MAX, FORWARDED_STEPS_MAX, HISTORY, board};
use farline_protocol::map::Map;
use farline_protocol::message::{self, Answer, Description, Order, Question};
use farline_protocol::slot::{self, Lock, Ring};
use farline_protocol::table::Shape;
use farline_protocol::update::{self, Change, Comparison, Outcome, Span, Step};
use std::sync::Arc;

pub const TOKEN: Token = Token { serial: 1, tag: 0 };
pub const SEAT: Seat = Seat(1);
/// The first writer of the epoch, which is not the client.
pub const FIRST_OF_EPOCH: Incarnation = Incarnation(4);

pub struct Client {
    pub session: Session,
    outbox: Outbox,
    pub now: Time,
    /// What has been sent to members that have not run since.
    unserved: Vec<(Header, Vec<u64>)>,
    /// What the nodes say when they are asked for the map.
    map: Arc<Map>,
    /// The node that each request has gone to.
    requested: Vec<u16>,
    /// Whether the table has been dropped.
    dropped: bool,
    /// How many answers have carried a description.
    descriptions_sent: usize,
}

impl Client {
    pub fn connect(map: Arc<Map>) -> Client {
        Client::connect_with(Session::new(0), map)
    }

    fn connect_with(session: Session, map: Arc<Map>) -> Client {
        let outbox = Outbox::default();
        let mut client = Client {
            session,
            outbox,
            now: Time::ZERO,
            unserved: Vec::new(),
            map,
            requested: Vec::new(),
            dropped: false,
            descriptions_sent: 0,
        };
        client.session.introduce(vec![member(1).address]);
        client.session.ask(TOKEN, Time::MAX, None, &Question::Order(Order::Describe));
        client.run(10);
        assert!(matches!(client.session.next_done(), Some(Done::Asked(_, Ok(_)))));
        client
    }

    /// Every request succeeds. The combiner has every lock, and a writer's first batch closes.
    fn run(&mut self, milliseconds: u32) {
        self.run_with(milliseconds, answer_verb);
    }

    /// `agent` gives the words that answer each verb.
    pub fn run_with(&mut self, milliseconds: u32, mut agent: impl FnMut(Verb) -> Vec<u64>) {
        (0..milliseconds).for_each(|_| self.step(|_| true, |_, verb| agent(verb)));
    }

    /// One millisecond, in which only some members run.
    pub fn step(&mut self, is_running: impl Fn(u16) -> bool, mut agent: impl FnMut(u16, Verb) -> Vec<u64>) {
        self.now += Time::from_millis(1);
        self.session.drive(self.now, &mut self.outbox);
        self.unserved.extend(self.outbox.frames().map(|(header, body)| (header, body.to_vec())));
        self.outbox.clear();
        for (header, body) in std::mem::take(&mut self.unserved) {
            let member = self.outbox.address(Peer(header.peer)).port();
            let answer = if !is_running(member) {
                self.unserved.push((header, body));
                continue;
            } else if header.kind == Header::CALL {
                let answer = self.answer_call(message::decode(&body).expect("it is a question"));
                self.descriptions_sent +=
                    usize::from(matches!(answer, Answer::Described(_) | Answer::Joined { .. }));
                message::encode(&answer)
            } else {
                self.requested.push(member);
                verbs::parse(&body).flatten().flat_map(|verb| agent(member, verb)).collect()
            };
            self.session.answer(Tag(header.tag), Ok(&answer));
        }
    }

    /// Nothing is answered for so long, and then the links break.
    pub fn lose_links_after(&mut self, silence: Time) {
        self.fail_after(silence, &Fault::Broken("silent".into()));
    }

    fn fail_after(&mut self, silence: Time, fault: &Fault) {
        self.session.drive(self.now, &mut self.outbox);
        self.now += silence;
        for (header, _) in self.outbox.frames() {
            self.session.answer(Tag(header.tag), Err(fault.clone()));
        }
        self.outbox.clear();
    }

    /// Every request fails at once, while calls are answered. Gives how long each failure was followed by no request.
    fn pauses_between_failures_ms(&mut self, milliseconds: u32) -> Vec<u32> {
        let (mut failed_ms, mut pauses_ms) = (None, Vec::new());
        for now_ms in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.session.drive(self.now, &mut self.outbox);
            for (header, body) in self.outbox.frames() {
                if header.kind == Header::CALL {
                    let answer = self.answer_call(message::decode(body).expect("it is a question"));
                    self.session.answer(Tag(header.tag), Ok(&message::encode(&answer)));
                } else {
                    self.session.answer(Tag(header.tag), Err(Fault::Broken("reset".into())));
                    // The session learns of a failure when it is next driven.
                    pauses_ms.extend(failed_ms.replace(now_ms + 1).map(|failed_ms| now_ms - failed_ms));
                }
            }
            self.outbox.clear();
        }
        pauses_ms
    }

    fn answer_call(&self, question: Question) -> Answer {
        let mut table = table();
        Arc::make_mut(&mut table).shape.shard_bits = self.map.shard_bits();
        let (changes, tables) = if self.dropped { (2, Vec::new()) } else { (1, vec![table]) };
        let description =
            Description { version: (self.map.epoch, changes), map: Arc::clone(&self.map), tables };
        match question {
            Question::OrderHolding(order, held) => {
                let answer = self.answer_call(Question::Order(order));
                answer.abridged(held).unwrap_or(answer)
            }
            Question::Order(Order::Join { .. }) => Answer::Joined {
                description,
                seat: SEAT,
                incarnation: Incarnation(5),
                first_of_epoch: FIRST_OF_EPOCH,
                account: None,
            },
            _ => Answer::Described(description),
        }
    }

    fn count_tables(&mut self) -> usize {
        self.session.ask(TOKEN, Time::MAX, None, &Question::Order(Order::Describe));
        self.run(10);
        let Some(Done::Asked(_, Ok(answer))) = self.session.next_done() else { panic!("it is answered") };
        let Answer::Described(description) = *answer else { panic!("it is answered with {answer:?}") };
        description.tables.len()
    }

    /// Submits an update that needs the record's lock.
    fn update(&mut self, steps: usize) {
        let action = update::Action::Plain(Change::Set);
        let step = Step { place: SHAPE.place(0), operand: 1, span: Span::new(0, 8), action };
        self.session.update(TOKEN, Time::MAX, &vec![step; steps]);
    }

    fn read_at(&mut self, cluster: u64, epoch: u32) -> Option<Done> {
        self.begin_read_at(cluster, epoch);
        self.run(100);
        self.session.next_done()
    }

    /// Submits a read of the state of cut 100.
    fn begin_read_at(&mut self, cluster: u64, epoch: u32) {
        let snapshot = Snapshot { cluster, epoch: Epoch(epoch), cut: CutNumber(100), kept: None };
        self.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], Some(snapshot));
    }
}

/// A line of zeros with a stamp.
fn stamped(stamp: u64) -> Vec<u64> {
    vec![stamp, 0, 0, 0, 0, 0, 0, 0]
}

fn answer_verb(Verb { action, .. }: Verb) -> Vec<u64> {
    match action {
        Action::CompareAndSwap { offsets, .. } => {
            vec![Lock::combiner(Incarnation::combiner(Epoch(1))).0; offsets.len()]
        }
        Action::Read { offsets, .. } if offsets == [board::receipt(SEAT)] => vec![1, 0],
        _ => vec![0; action.answer_words()],
    }
}

#[test]
fn a_snapshot_of_a_later_epoch_is_not_read_from_a_node_that_was_dropped_before_it() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.map = map(2, &[2, 3, 4], 2);
    assert!(matches!(client.read_at(CLUSTER, 2), Some(Done::Read(_, Ok(_)))));
    assert_eq!(client.requested, [2]);
}

#[test]
fn a_client_that_connects_lists_tables_and_joins_is_sent_each_description_once() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    assert_eq!([client.count_tables(), client.count_tables()], [1, 1]);
    client.update(1);
    client.run(50);
    assert_eq!((client.session.counters().forwarded, client.descriptions_sent), (1, 1));

    client.dropped = true;
    assert_eq!([client.count_tables(), client.count_tables()], [0, 0]);
    assert_eq!(client.descriptions_sent, 2);
}

#[test]
fn a_writer_that_joins_with_an_old_description_sends_nothing_to_a_dropped_table() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.dropped = true;
    client.update(1);
    client.run(10);
    assert!(matches!(client.session.next_done(), Some(Done::Update(_, Err(Failure::NoSuchTable(_))))));
    assert_eq!(client.session.steps_begun().filter(|&step| step == CommitStep::Lock).count(), 0);
}

#[test]
fn a_client_that_connects_to_slow_nodes_asks_eight_at_most_and_each_once_until_their_links_break() {
    for (nodes, calls) in [(3, 3), (100, 8)] {
        let (mut session, mut outbox) = (Session::new(0), Outbox::default());
        session.introduce((1..=nodes).map(|number| member(number).address).collect());
        session.ask(TOKEN, Time::MAX, None, &Question::Order(Order::Describe));
        for start in [0, 3000] {
            for milliseconds in start..start + 3000 {
                session.drive(Time::from_millis(milliseconds), &mut outbox);
            }
            assert_eq!(outbox.frames().count(), calls, "of {nodes} nodes");
            for (header, _) in outbox.frames() {
                session.answer(Tag(header.tag), Err(Fault::Broken("silent".into())));
            }
            outbox.clear();
        }
    }
}

#[test]
fn a_snapshot_of_another_cluster_is_refused() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    assert!(matches!(client.read_at(CLUSTER + 1, 1), Some(Done::Read(_, Err(Failure::SnapshotTooOld)))));
}

#[test]
fn a_writer_that_waits_for_a_verdict_from_a_dropped_sequencer_finds_the_new_map() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(50);
    assert_eq!(client.session.counters().forwarded, 1);

    // The old sequencer has not heard, so its agent goes on showing the same receipt.
    client.map = map(2, &[2, 3, 4], 2);
    client.run(1000);
    assert_eq!(client.session.description().map(|description| description.map.epoch), Some(Epoch(2)));
}

#[test]
fn an_order_on_its_way_is_not_called_off_because_a_stranger_has_a_members_address() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let deadline = Time::from_secs(2);
    client.session.ask(TOKEN, deadline, None, &Question::Order(Order::Drop(SHAPE.table)));
    client.session.drive(client.now, &mut client.outbox);
    client.outbox.clear();

    // The sequencer is slow, so the client asks around for a newer map.
    client.session.drive(Time::from_secs(1), &mut client.outbox);
    let (header, _) = client.outbox.frames().next().expect("it asks");
    client.session.answer(Tag(header.tag), Err(Fault::Denied("the secret is wrong".into())));
    client.session.drive(deadline, &mut client.outbox);
    assert!(matches!(client.session.next_done(), Some(Done::Asked(_, Err(Failure::Unknown(_))))));
}

#[test]
fn what_a_writer_has_with_the_combiner_is_bounded_in_number_and_in_size() {
    for (steps, share) in [(1, FORWARDED_MAX), (FORWARDED_STEPS_MAX / 4, 4), (FORWARDED_STEPS_MAX + 1, 1)] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        (0..2 * share).for_each(|_| client.update(steps));
        client.run(50);
        assert_eq!(client.session.counters().forwarded, share as u64, "with {steps} steps each");
    }
}

#[test]
fn an_older_version_that_is_overwritten_just_before_it_is_fetched_is_not_returned() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.begin_read_at(CLUSTER, 1);
    client.run_with(10, |verb| match (verb.region, verb.action) {
        // The ring laps in the middle of the request, and this is now a version of another record.
        (HISTORY, _) => stamped(99),
        // Without a fence, the horizon may be fetched first, and so before the lap.
        (BOARD, Action::Read { offsets, .. }) if offsets == [board::horizon(Ring::Recent)] => {
            vec![if verb.fence { 101 } else { 0 }]
        }
        _ => stamped(101),
    });
    assert!(matches!(client.session.next_done(), Some(Done::Read(_, Err(Failure::SnapshotTooOld)))));
}

#[test]
fn a_read_that_loses_its_link_on_the_way_back_goes_on_from_there() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.begin_read_at(CLUSTER, 1);
    client.run_with(1, |_| stamped(101));
    client.session.drive(client.now, &mut client.outbox);
    let (header, _) = client.outbox.frames().next().expect("it asks for the older version");
    client.session.answer(Tag(header.tag), Err(Fault::Broken("reset".into())));
    client.outbox.clear();

    client.run_with(20, |verb| match verb.region {
        HISTORY => stamped(100),
        BOARD => vec![0],
        _ => panic!("it has started again from the slot"),
    });
    assert!(matches!(client.session.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn a_round_gets_through_though_one_of_its_links_is_reset_whenever_it_is_sent_whole() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    for _ in 0..100 {
        client.now += Time::from_millis(1);
        client.session.drive(client.now, &mut client.outbox);
        let requests = client.outbox.frames().filter(|(header, _)| header.kind != Header::CALL);
        for (position, (header, body)) in requests.enumerate() {
            let words: Vec<_> = verbs::parse(body).flatten().flat_map(answer_verb).collect();
            let answer = if position == 2 { Err(Fault::Broken("reset".into())) } else { Ok(&words[..]) };
            client.session.answer(Tag(header.tag), answer);
        }
        client.outbox.clear();
    }
    assert!(matches!(client.session.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn a_member_whose_link_keeps_breaking_is_not_asked_at_full_pace() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    let mut requests = 0;
    for _ in 0..2000 {
        client.now += Time::from_millis(1);
        client.session.drive(client.now, &mut client.outbox);
        requests += client.outbox.frames().filter(|(header, _)| header.kind != Header::CALL).count();
        client.lose_links_after(Time::ZERO);
    }
    // Each of the three members is asked again, but less than 100 times a second.
    assert!((3 * 20..3 * 200).contains(&requests), "{requests}");
}

#[test]
fn a_read_that_needs_an_older_version_does_not_wait_for_the_epoch_that_will_have_none() {
    for needs_older_version in [true, false] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        client.begin_read_at(CLUSTER, 1);
        client.run_with(needs_older_version.into(), |_| stamped(101));
        client.fail_after(Time::ZERO, &Fault::KeyRejected);
        client.step(|_| false, |_, _| unreachable!("no member runs"));
        let has_ended =
            matches!(client.session.next_done(), Some(Done::Read(_, Err(Failure::SnapshotTooOld))));
        assert_eq!(has_ended, needs_older_version);
    }
}

#[test]
fn a_read_that_keeps_failing_is_repeated_ever_more_slowly_until_the_trouble_ends_or_the_map_changes() {
    for has_new_map in [false, true] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        client.begin_read_at(CLUSTER, 1);
        let pauses_ms = client.pauses_between_failures_ms(4000);
        assert!(pauses_ms.is_sorted(), "{pauses_ms:?}");
        assert_eq!((pauses_ms[0], pauses_ms[pauses_ms.len() - 1]), (5, 100));

        if has_new_map {
            client.map = map(2, &[2, 3, 4], 2);
        } else {
            client.run(300);
            assert!(matches!(client.session.next_done(), Some(Done::Read(_, Ok(_)))));
            client.begin_read_at(CLUSTER, 1);
        }
        assert!(client.pauses_between_failures_ms(300).contains(&5), "with a new map: {has_new_map}");
    }
}

#[test]
fn the_wait_behind_a_stalled_link_counts_against_a_long_way_back_and_not_against_a_short_one() {
    for versions in [3, 100] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        client.begin_read_at(CLUSTER, 1);
        client.lose_links_after(Time::from_secs(3));
        let mut stamp = 100 + versions;
        while client.now < Time::from_millis(4900) {
            client.now += Time::from_millis(200);
            client.run_with(1, |verb| if verb.region == BOARD { vec![0] } else { stamped(stamp) });
            stamp -= 1;
        }
        match client.session.next_done() {
            Some(Done::Read(_, Ok(_))) if versions == 3 => {}
            Some(Done::Read(_, Err(Failure::SnapshotTooOld))) if versions == 100 => {}
            other => panic!("{versions} versions back, it ended as {other:?}"),
        }
    }
}

#[test]
fn a_read_does_not_wait_for_many_that_are_on_a_long_way_back_to_other_states() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    for cut in 1..=20 {
        let at = Snapshot { cluster: CLUSTER, epoch: Epoch(1), cut: CutNumber(cut), kept: None };
        client.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], Some(at));
    }
    client.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    // No older version is old enough for them, and the board says that the latest state is 100.
    client.run_with(2, |verb| match verb.action {
        Action::Read { words: 2, .. } if verb.region == BOARD => vec![100, 100],
        _ if verb.region == BOARD => vec![0],
        _ => stamped(100),
    });
    assert!(matches!(client.session.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn a_writer_that_loses_its_link_while_it_waits_for_the_sequencer_keeps_its_seat() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(50);
    client.now += Time::from_millis(100);
    client.lose_links_after(Time::ZERO);
    client.requested.clear();
    client.run(20);
    assert!(client.requested.len() >= 2, "it tells and looks again");
    assert_eq!(client.session.counters().evictions, 0);
}

/// How many milliseconds a commit takes, if its receipt can be had so long after its ready line, and
/// whether the writer looks at the sequencer meanwhile.
fn time_commit(client: &mut Client, at_sequencer: u32, at_neighbour: u32) -> (u32, bool) {
    client.update(1);
    let (mut ready, mut asks_sequencer) = (None, false);
    let is_over = |&now: &u32| {
        client.run_with(1, |verb| match verb.action {
            Action::Write { items: &[offset, _, batch, ..], .. } if offset == board::ready(SEAT) => {
                ready = ready.filter(|&(known, _)| known == batch).or(Some((batch, now)));
                Vec::new()
            }
            Action::Read { offsets, words } if offsets == [board::receipt(SEAT)] => {
                let (batch, since) = ready.expect("it looks only when it waits");
                // Only the sequencer is asked for the count of verdicts too.
                asks_sequencer |= words == 2;
                let delay = if words == 1 { at_neighbour } else { at_sequencer };
                [batch - u64::from(now < since + delay), 0][..words].to_vec()
            }
            action => vec![0; action.answer_words()],
        });
        client.session.next_done().is_some()
    };
    ((0..1000).find(is_over).expect("it commits"), asks_sequencer)
}

#[test]
fn a_writer_that_came_to_rely_on_its_neighbour_does_not_go_on_waiting_for_idle_cuts() {
    let mut client =
        Client::connect_with(Session::new(0).on_machine(member(2).machine), map(1, &[1, 2, 3], 3));
    // Under a heavy load cuts are slow, and the neighbour is first.
    let loaded: Vec<_> = (0..41).map(|_| time_commit(&mut client, 200, 70)).collect();
    assert!(loaded[33..].iter().filter(|(_, asks_sequencer)| *asks_sequencer).count() <= 1, "{loaded:?}");
    // Then the writer is alone, and its neighbour learns of each cut only from the idle one that follows.
    let alone: Vec<_> = (0..40).map(|_| time_commit(&mut client, 1, 100).0).collect();
    assert!(alone[8..].iter().all(|&milliseconds| milliseconds < 20), "{alone:?}");
}

#[test]
fn a_writer_that_repeats_a_cas_after_a_reset_knows_its_own_lock() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(1);
    client.lose_links_after(Time::ZERO);
    client.run_with(50, |verb| match verb.action {
        // The first CAS did land, and the combiner has since asked for the lock.
        Action::CompareAndSwap { new, .. } => vec![Lock(new).wanted().0],
        _ => answer_verb(verb),
    });
    assert!(matches!(client.session.next_done(), Some(Done::Update(_, Ok(Outcome::Committed)))));
    assert_eq!(client.session.counters().evictions, 0);
}

/// How many locks a writer tries for so many updates of so many steps, some time after another try, which met `found`.
fn locks_tried_after(trip_ms: u64, found: Lock, later_ms: u32, (updates, steps): (usize, usize)) -> usize {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(1);
    client.session.drive(client.now, &mut client.outbox);
    client.now += Time::from_millis(trip_ms);
    client.run_with(later_ms, |verb| match verb.action {
        Action::CompareAndSwap { .. } => vec![found.0],
        _ => answer_verb(verb),
    });
    (0..updates).for_each(|_| client.update(steps));
    let mut tried = 0;
    client.run_with(1, |verb| {
        tried += usize::from(matches!(verb.action, Action::CompareAndSwap { .. }));
        answer_verb(verb)
    });
    tried
}

#[test]
fn a_writer_that_has_missed_a_lock_on_a_slow_trip_leaves_its_small_batches_to_the_combiner_for_a_while() {
    let taken = Lock::combiner(Incarnation::combiner(Epoch(1)));
    assert_eq!(locks_tried_after(100, taken, 500, (1, 1)), 0);
    for (trip_ms, found, later_ms, load) in [
        (10, taken, 500, (1, 1)),
        (100, Lock::FREE, 500, (1, 1)),
        (100, taken, 3500, (1, 1)),
        (100, taken, 500, (100, 1)),
        (100, taken, 500, (1, 100)),
    ] {
        let tried = locks_tried_after(trip_ms, found, later_ms, load);
        assert_eq!(tried, 1, "{trip_ms} ms, {found:?}, {later_ms} ms later, {load:?}");
    }
}

/// Requires that 8 bytes at the end of a record's first line and 8 at the start of its second are not
/// both zero, while another holds the lock. The lines are fetched as zeros, with these stamps.
fn outcome_without_the_lock(stamps: [u64; 2]) -> Option<Outcome> {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let place = Shape { record_bytes: 96, ..SHAPE }.place(0);
    let step = |offset, action| Step { place, operand: 0, span: Span::new(offset, 8), action };
    let unequal = update::Action::Test(Comparison::Unequal, update::Collation::Bytes);
    let steps = [step(40, update::Action::TestPrefix), step(48, unequal)];
    client.session.update(TOKEN, Time::MAX, &steps);
    client.run_with(50, |verb| match verb.action {
        Action::Read { words, .. } if words == slot::words(12) => {
            stamps.into_iter().flat_map(stamped).collect()
        }
        _ => answer_verb(verb),
    });
    match client.session.next_done()? {
        Done::Update(_, Ok(outcome)) => Some(outcome),
        other => panic!("it ended as {other:?}"),
    }
}

#[test]
fn an_update_is_refused_on_one_version_of_a_record_but_not_on_halves_of_two() {
    assert_eq!(outcome_without_the_lock([5, 5]), Some(Outcome::Refused { condition: 0 }));
    // The field went from (0, 1) to (1, 0), so the condition held all along. The combiner must decide.
    assert_eq!(outcome_without_the_lock([5, 6]), None);
}

#[test]
fn after_a_long_trip_a_read_does_not_wait_for_another_reads_older_version() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let [hot, cold] = [0, 1].map(|id| Shape { record_count: 2, ..SHAPE }.place(id));
    client.session.read(Token { serial: 1, tag: 0 }, Time::MAX, &[cold, hot], None);
    client.session.read(Token { serial: 2, tag: 0 }, Time::MAX, &[cold], None);
    // The state is cut 5, and the hot record has changed since. Each version holds its own stamp.
    let version = |stamp| vec![stamp, 0, stamp, 0, 0, 0, 0, 0];
    let agent = |Verb { region, action, .. }: Verb| match action {
        Action::Read { offsets: [board::APPLIED], .. } if region == BOARD => vec![5, 5],
        Action::Read { .. } if region == BOARD => vec![0],
        Action::Read { .. } if region == HISTORY => version(4),
        Action::Read { offsets, .. } => {
            offsets.iter().flat_map(|&offset| version(if offset == hot.offset() { 6 } else { 2 })).collect()
        }
        _ => unreachable!("a reader only reads"),
    };
    let delivered = |client: &mut Client| match client.session.next_done()? {
        Done::Read(_, Ok(read)) => {
            Some((0..read.len()).map(|index| read.words(index)[0]).collect::<Vec<_>>())
        }
        other => panic!("it ended as {other:?}"),
    };
    client.run_with(1, agent);
    client.now += Time::from_millis(20);
    client.run_with(1, agent);
    assert_eq!([delivered(&mut client), delivered(&mut client)], [Some(vec![2]), None]);
    client.run_with(1, agent);
    assert_eq!(delivered(&mut client), Some(vec![2, 4]));
}

/// With this many updates that the combiner never decides, how many of `reads` are over after each millisecond.
fn reads_over(updates: usize, reads: usize, at: Option<Snapshot>) -> Vec<usize> {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    (0..updates).for_each(|_| client.update(1));
    client.run(50);
    (0..reads).for_each(|_| client.session.read(TOKEN, Time::MAX, &[SHAPE.place(0)], at));
    let mut over = 0;
    let millisecond = |_| {
        client.run(1);
        while let Some(done) = client.session.next_done() {
            assert!(matches!(done, Done::Read(_, Ok(_))), "it ended as {done:?}");
            over += 1;
        }
        over
    };
    (0..150).map(millisecond).collect()
}

#[test]
fn a_backlog_of_reads_is_held_behind_a_backlog_of_updates_but_never_stopped() {
    let over = reads_over(5000, 10_000, None);
    assert!(over[5] < 2000, "{over:?}");
    assert_eq!(over.last(), Some(&10_000));
}

#[test]
fn no_other_reads_are_held() {
    let snapshot = Snapshot { cluster: CLUSTER, epoch: Epoch(1), cut: CutNumber(100), kept: None };
    for (updates, reads, at) in
        [(0, 10_000, None), (5000, 1000, None), (1000, 2000, None), (5000, 10_000, Some(snapshot))]
    {
        assert_eq!(reads_over(updates, reads, at)[1], reads, "{updates} updates, at {at:?}");
    }
}

#[test]
fn each_read_ends_at_its_own_deadline_in_whatever_order_they_came() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    // No node describes this epoch, so the reads wait.
    let snapshot = Snapshot { cluster: CLUSTER, epoch: Epoch(2), cut: CutNumber(100), kept: None };
    for tag in [300, 100, 200] {
        let deadline = client.now + Time::from_millis(tag);
        client.session.read(Token { serial: tag, tag }, deadline, &[SHAPE.place(0)], Some(snapshot));
    }
    client.run(50);
    for tag in [100, 200, 300] {
        assert!(!client.session.has_done());
        client.run(100);
        let done = client.session.next_done();
        assert!(matches!(done, Some(Done::Read(token, Err(Failure::TimedOut(_)))) if token.tag == tag));
    }
}
