//! A writer, its locks, and its exchange with the sequencer.

use super::*;

#[test]
fn a_writer_that_joins_with_an_old_description_sends_nothing_to_a_dropped_table() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.dropped = true;
    client.update(1);
    client.run(10);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Err(Failure::NoSuchTable(_))))));
    assert_eq!(client.engine.steps_begun().filter(|&step| step == CommitStep::Lock).count(), 0);
}

#[test]
fn a_writer_that_waits_for_an_outcome_from_a_dropped_sequencer_finds_the_new_map() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(50);
    assert_eq!(client.engine.counters().forwarded, 1);

    // The old sequencer has not heard, so its agent goes on showing the same acknowledgement.
    client.map = map(2, &[2, 3, 4], 2);
    client.run(1000);
    assert_eq!(client.engine.description().map(|description| description.map.epoch), Some(Epoch(2)));
}

#[test]
fn what_a_writer_has_with_the_combiner_is_bounded_in_number_and_in_size() {
    for (steps, share) in [(1, FORWARDED_MAX), (FORWARDED_STEPS_MAX / 4, 4), (FORWARDED_STEPS_MAX + 1, 1)] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        (0..2 * share).for_each(|_| client.update(steps));
        client.run(50);
        assert_eq!(client.engine.counters().forwarded, share as u64, "with {steps} steps each");
    }
}

#[test]
fn a_writer_that_loses_its_link_while_it_waits_for_the_sequencer_keeps_its_session() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(50);
    client.now += Time::from_millis(100);
    client.lose_links_after(Time::ZERO);
    client.requested.clear();
    client.run(20);
    assert!(client.requested.len() >= 2, "it tells and looks again");
    assert_eq!(client.engine.counters().evictions, 0);
}

#[test]
fn a_writer_goes_on_committing_when_its_serials_have_come_round_to_that_of_its_acknowledgements() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    commit_one(&mut client);
    // Just short of a whole lap, so that the next batches pass every serial that has been used.
    client.engine.skip_serials(u32::MAX - 16);
    (0..32).for_each(|_| commit_one(&mut client));
    assert_eq!(client.engine.counters().evictions, 0);
}

/// Makes one commit, whose acknowledgement can be had a millisecond after its ready line.
fn commit_one(client: &mut Client) {
    client.update(1);
    let mut ready = (0, 0);
    let is_over = |now: u32| {
        client.run_with(1, |verb| match verb.action {
            Action::Write { items: &[offset, _, batch, ..], .. } if offset == control::ready(WRITER_ID) => {
                ready = if ready.0 == batch { ready } else { (batch, now) };
                Vec::new()
            }
            Action::Read { offsets, .. } if offsets[0] == control::acknowledgement(WRITER_ID) => {
                vec![ready.0.saturating_sub((now == ready.1).into()), 0, 0]
            }
            action => vec![0; action.response_words()],
        });
        client.engine.next_done().is_some()
    };
    assert!((0..1000).any(is_over), "it does not commit");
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
        _ => respond_to_verb(verb),
    });
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Ok(Outcome::Committed)))));
    assert_eq!(client.engine.counters().evictions, 0);
}

/// How many locks a writer tries for so many updates of so many steps, some time after another try, which met `found`.
fn locks_tried_after(trip_ms: u64, found: Lock, later_ms: u32, (updates, steps): (usize, usize)) -> usize {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(1);
    client.engine.drive(client.now, &mut client.outbox);
    client.now += Time::from_millis(trip_ms);
    client.run_with(later_ms, |verb| match verb.action {
        Action::CompareAndSwap { .. } => vec![found.0],
        _ => respond_to_verb(verb),
    });
    (0..updates).for_each(|_| client.update(steps));
    let mut tried = 0;
    client.run_with(1, |verb| {
        tried += usize::from(matches!(verb.action, Action::CompareAndSwap { .. }));
        respond_to_verb(verb)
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
    // R13: a read brings the assurance that no update is overdue.
    client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    client.run(10);
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Ok(_)))));
    let place = Shape { record_bytes: 96, ..SHAPE }.place(0);
    let step = |offset, action| Step { place, operand: 0, span: Span::new(offset, 8), action };
    let unequal = update::Action::Test(Comparison::Unequal, update::Collation::Bytes);
    let steps = [step(40, update::Action::TestPrefix), step(48, unequal)];
    client.engine.update(TOKEN, client.now..Time::MAX, &steps);
    client.run_with(50, |verb| match verb.action {
        Action::Read { words, .. } if words == slot::words(12) => {
            stamps.into_iter().flat_map(stamped).collect()
        }
        _ => respond_to_verb(verb),
    });
    match client.engine.next_done()? {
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

/// How an update ends whose writer runs for a millisecond at a time, between pauses of this length.
fn ending_with_pauses(pause_ms: u64) -> Result<Outcome, Failure> {
    ending_with(|_| pause_ms)
}

/// The same, where each turn has a pause of its own length before it.
fn ending_with(pause_ms: impl Fn(u32) -> u64) -> Result<Outcome, Failure> {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.session_outcome = Some(SessionOutcome::default());
    // A writer with nothing in hand is not paused.
    client.now += Time::from_secs(10);
    client.update(1);
    for turn in 0..50 {
        client.now += Time::from_millis(pause_ms(turn));
        client.run_with(1, |verb| match verb.action {
            Action::CompareAndSwap { .. } => vec![Lock::FREE.0],
            _ => respond_to_verb(verb),
        });
        if let Some(Done::Update(_, ending)) = client.engine.next_done() {
            return ending;
        }
    }
    panic!("it never ends")
}

#[test]
fn short_pauses_add_up_to_a_long_one() {
    assert_eq!(ending_with_pauses(240), Ok(Outcome::Committed));
    assert_eq!(ending_with_pauses(400), Err(Failure::Paused));
    assert_eq!(ending_with_pauses(1000), Err(Failure::Paused));
    assert_eq!(ending_with_pauses(1200), Err(Failure::Paused));
}

#[test]
fn brief_stops_count_beside_a_longer_one() {
    for long_turn in 0..3 {
        let ending =
            |long_ms, short_ms| ending_with(|turn| if turn == long_turn { long_ms } else { short_ms });
        assert_eq!(ending(700, 220), Err(Failure::Paused));
        assert_eq!(ending(700, 20), Ok(Outcome::Committed));
    }
}

#[test]
fn a_writer_that_still_has_its_session_after_a_long_pause_posts_nothing_from_before() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.update(1);
    client.run(2);
    assert_eq!(Vec::from_iter(client.engine.steps_begun()), [CommitStep::Lock]);
    client.now += Time::from_secs(3);
    client.run(50);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Err(Failure::Paused)))));
    assert_eq!(client.engine.steps_begun().count(), 0);
}

#[test]
fn a_writer_that_has_its_session_sends_nothing_to_a_table_that_it_knows_to_be_dropped() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.dropped = true;
    client.update(0);
    client.run(10);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Ok(Outcome::Committed)))));
    client.update(1);
    client.run(10);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Err(Failure::NoSuchTable(_))))));
}

#[test]
fn only_the_pauses_since_an_update_was_handed_over_count_against_it() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let began = client.now;
    client.now += Time::from_millis(40);
    client.run(1500);
    // As a transaction does, whose reads have been paused.
    client.engine.update(TOKEN, began..Time::MAX, &[]);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Err(Failure::Paused)))));
    client.update(0);
    client.now += Time::from_millis(1000);
    client.run(20);
    assert!(matches!(client.engine.next_done(), Some(Done::Update(_, Ok(Outcome::Committed)))));
}
