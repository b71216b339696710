//! How much a writer has under way, and how its heartbeats get past that.

use super::*;
use farline_protocol::wire::layout::INBOXES;

/// Submits so many updates, each of which adds to a counter of its own.
fn submit(client: &mut Client, count: u64) {
    let (shape, action) =
        (Shape { record_count: count, ..SHAPE }, update::Action::Counter(Change::AddInteger));
    for id in 0..count {
        let step = Step { place: shape.place(id), operand: 1, span: Span::new(0, 8), action };
        client.engine.update(TOKEN, client.now..client.now + Time::from_secs(30), &[step]);
    }
}

/// How many bytes it posts to one node in so long, if no cut closes and there are so many writers.
fn bytes_posted(client: &mut Client, milliseconds: u32, writers: u64) -> usize {
    let mut bytes = 0;
    client.run_with(milliseconds, |verb| match verb.action {
        Action::Write { words, .. } if verb.region == INBOXES => {
            bytes += 8 * words;
            Vec::new()
        }
        Action::Read { words: 2, offsets } if offsets != [control::acknowledgement(WRITER_ID)] => {
            vec![0, writers]
        }
        action => vec![0; action.response_words()],
    });
    bytes / 3
}

#[test]
fn work_that_was_lost_is_not_sent_again_at_the_same_size() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.session_outcome = Some(SessionOutcome::default());
    submit(&mut client, 300_000);
    let sizes = [(); 4].map(|()| {
        let bytes = bytes_posted(&mut client, 100, 1);
        client.now += Time::from_millis(100);
        client.fail_after(Time::ZERO, &Fault::KeyRejected);
        bytes
    });
    assert!(sizes.windows(2).all(|pair| 0 < pair[1] && 3 * pair[1] < 2 * pair[0]), "{sizes:?}");
}

#[test]
fn a_writer_among_many_has_only_its_share_under_way() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    submit(&mut client, 1);
    bytes_posted(&mut client, 10, 2000);
    submit(&mut client, 300_000);
    let bytes = bytes_posted(&mut client, 100, 2000);
    assert!(bytes > 0 && 2000 * bytes < 128 << 20, "{bytes}");
}

/// Runs a writer with one update, whose queues are all answered after `trip_ms`, but for the one with its posts to the
/// sequencer, which stands still. Returns when its ready lines took another, and how the update ended.
fn behind_data(trip_ms: u64) -> (Vec<u64>, Done) {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    submit(&mut client, 1);
    client.run(1);
    let (blocked, mut heartbeats_ms) = (client.outbox.peer(member(1).address), Vec::new());
    let mut responses = std::collections::VecDeque::new();
    for now_ms in 0.. {
        client.now += Time::from_millis(1);
        client.engine.drive(client.now, &mut client.outbox);
        for (header, body) in client.outbox.frames() {
            if header.kind == Header::REQUEST && Peer(header.peer) != blocked {
                let verbs = Vec::from_iter(outbox::parse(body).flatten());
                heartbeats_ms.extend((verbs[0].region == CONTROL).then_some(now_ms));
                let words = verbs.iter().map(|verb| verb.action.response_words()).sum();
                responses.push_back((now_ms + trip_ms, Tag(header.tag), vec![0; words]));
            }
        }
        client.outbox.clear();
        while let Some((_, tag, words)) = responses.pop_front_if(|(due_ms, ..)| *due_ms <= now_ms) {
            client.engine.on_response(tag, Ok(&words));
        }
        if let Some(done) = client.engine.next_done() {
            return (heartbeats_ms, done);
        }
    }
    unreachable!("the update has a deadline")
}

#[test]
fn heartbeats_get_past_data_that_fills_the_way_to_the_sequencer() {
    let (heartbeats_ms, _) = behind_data(1);
    assert!(heartbeats_ms.first().is_some_and(|&first| first < 400), "{heartbeats_ms:?}");
    assert!(heartbeats_ms.len() > 290 && heartbeats_ms.windows(2).all(|pair| pair[1] - pair[0] <= 100));
}

#[test]
fn a_writer_whose_heartbeats_take_too_long_says_so() {
    let (_, done) = behind_data(1500);
    assert!(format!("{done:?}").contains("the link to the sequencer is too slow"), "{done:?}");
}

/// How many updates commit in 10 s, if the usual way to the sequencer takes `queue_ms` longer than any other, and a
/// cut takes `cut_ms`.
fn committed(queue_ms: u64, cut_ms: u64) -> usize {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    submit(&mut client, 400_000);
    client.run(1);
    let (usual, mut responses, mut ready) = (client.outbox.peer(member(1).address), Vec::new(), vec![(0, 0)]);
    for now_ms in (0..10_000).step_by(10) {
        client.now += Time::from_millis(10);
        client.engine.drive(client.now, &mut client.outbox);
        for (header, body) in client.outbox.frames().filter(|(header, _)| header.kind == Header::REQUEST) {
            let respond = |verb: Verb| match verb.action {
                Action::Write { items: &[_, _, batch, ..], .. } if verb.region == CONTROL => {
                    ready.push((now_ms + cut_ms, batch));
                    Vec::new()
                }
                Action::Read { offsets, .. } if offsets == [control::acknowledgement(WRITER_ID)] => {
                    let closed =
                        ready.iter().rfind(|(closes_ms, _)| *closes_ms <= now_ms).map_or(0, |it| it.1);
                    vec![closed, 0, 0]
                }
                action => vec![0; action.response_words()],
            };
            let words = Vec::from_iter(outbox::parse(body).flatten().flat_map(respond));
            let delay_ms = if Peer(header.peer) == usual { queue_ms } else { 0 };
            responses.push((now_ms + delay_ms, Tag(header.tag), words));
        }
        client.outbox.clear();
        for (_, tag, words) in responses.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            client.engine.on_response(tag, Ok(&words));
        }
    }
    std::iter::from_fn(|| client.engine.next_done()).count()
}

#[test]
fn a_window_shrinks_for_a_long_queue_but_not_for_slow_cuts() {
    assert_eq!(committed(0, 1000), 400_000);
    let behind_a_queue = committed(500, 0);
    assert!((1..100_000).contains(&behind_a_queue), "{behind_a_queue}");
}

/// More come than a cut every 30 ms takes, so the queue grows until its oldest updates are about to lapse.
#[test]
fn a_writer_that_stutters_behind_a_long_queue_gives_up_its_oldest_updates_and_keeps_its_session() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.session_outcome = Some(SessionOutcome::default());
    let (mut ready, mut closed, mut committed, mut paused) = (0, 0, 0, 0);
    for turn in 0..600 {
        client.now += Time::from_millis(if turn % 20 == 19 { 35 } else { 0 });
        submit(&mut client, 1000);
        closed = ready.min(closed + u64::from(turn % 3 == 0));
        client.run_with(10, |verb| match verb.action {
            Action::Write { items, .. }
                if verb.region == CONTROL && items[0] == control::ready(WRITER_ID) =>
            {
                ready = items[2];
                Vec::new()
            }
            Action::Read { offsets, .. } if offsets == [control::acknowledgement(WRITER_ID)] => {
                vec![closed, 0, 0, closed]
            }
            Action::Read { words: 2, .. } => vec![0, 2000],
            action => vec![0; action.response_words()],
        });
        while let Some(Done::Update(_, ending)) = client.engine.next_done() {
            committed += usize::from(turn >= 400 && ending == Ok(Outcome::Committed));
            paused += usize::from(ending == Err(Failure::Paused));
        }
    }
    assert!(committed > 5000 && paused > 5000, "{committed} committed, and {paused} paused");
    assert_eq!(client.engine.counters().evictions, 0);
}
