//! Reads and snapshots, when links break, maps change and versions run out.

use super::*;

#[test]
fn a_snapshot_of_a_later_epoch_is_not_read_from_a_node_that_was_dropped_before_it() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.map = map(2, &[2, 3, 4], 2);
    assert!(matches!(client.read_at(CLUSTER, 2), Some(Done::Read(_, Ok(_)))));
    assert_eq!(client.requested, [2]);
}

#[test]
fn a_snapshot_of_another_cluster_is_refused() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    assert!(matches!(client.read_at(CLUSTER + 1, 1), Some(Done::Read(_, Err(Failure::SnapshotTooOld)))));
}

#[test]
fn an_older_version_that_is_overwritten_just_before_it_is_fetched_is_not_returned() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.begin_read_at(CLUSTER, 1);
    client.run_with(10, |verb| match (verb.region, verb.action) {
        // The ring laps in the middle of the request, and this is now a version of another record.
        (HISTORY, _) => stamped(99),
        // Without a fence, the horizon may be fetched first, and so before the lap.
        (CONTROL, Action::Read { offsets, .. }) if offsets == [control::horizon(Ring::Recent)] => {
            vec![if verb.fence { 101 } else { 0 }]
        }
        _ => stamped(101),
    });
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Err(Failure::SnapshotTooOld)))));
}

#[test]
fn a_read_that_loses_its_link_on_a_version_chain_goes_on_from_there() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.begin_read_at(CLUSTER, 1);
    client.run_with(1, |_| stamped(101));
    client.engine.drive(client.now, &mut client.outbox);
    let (header, _) = client.outbox.frames().next().expect("it asks for the older version");
    client.engine.on_response(Tag(header.tag), Err(Fault::Broken("reset".into())));
    client.outbox.clear();

    client.run_with(20, |verb| match verb.region {
        HISTORY => stamped(100),
        CONTROL => vec![0],
        _ => panic!("it has started again from the slot"),
    });
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn a_round_gets_through_though_one_of_its_links_is_reset_whenever_it_is_sent_whole() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    for _ in 0..100 {
        client.now += Time::from_millis(1);
        client.engine.drive(client.now, &mut client.outbox);
        let requests = client.outbox.frames().filter(|(header, _)| header.kind != Header::RPC);
        for (position, (header, body)) in requests.enumerate() {
            let words: Vec<_> = outbox::parse(body).flatten().flat_map(respond_to_verb).collect();
            let response = if position == 2 { Err(Fault::Broken("reset".into())) } else { Ok(&words[..]) };
            client.engine.on_response(Tag(header.tag), response);
        }
        client.outbox.clear();
    }
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn a_member_whose_link_keeps_breaking_is_not_asked_at_full_pace() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    let mut requests = 0;
    for _ in 0..2000 {
        client.now += Time::from_millis(1);
        client.engine.drive(client.now, &mut client.outbox);
        requests += client.outbox.frames().filter(|(header, _)| header.kind != Header::RPC).count();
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
            matches!(client.engine.next_done(), Some(Done::Read(_, Err(Failure::SnapshotTooOld))));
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
            assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Ok(_)))));
            client.begin_read_at(CLUSTER, 1);
        }
        assert!(client.pauses_between_failures_ms(300).contains(&5), "with a new map: {has_new_map}");
    }
}

#[test]
fn an_overdue_read_gives_a_version_chain_up_after_a_few_slow_trips() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    client.begin_read_at(CLUSTER, 1);
    let mut stamp = 200;
    while client.now < Time::from_millis(5000) {
        client.now += Time::from_millis(1000);
        client.run_with(1, |verb| if verb.region == CONTROL { vec![0] } else { stamped(stamp) });
        stamp -= 1;
    }
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Err(Failure::SnapshotTooOld)))));
}

#[test]
fn the_wait_behind_a_stalled_link_counts_against_a_long_version_chain_and_not_against_a_short_one() {
    for versions in [3, 100] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        client.begin_read_at(CLUSTER, 1);
        client.lose_links_after(Time::from_secs(3));
        let mut stamp = 100 + versions;
        while client.now < Time::from_millis(4900) {
            client.now += Time::from_millis(200);
            client.run_with(1, |verb| if verb.region == CONTROL { vec![0] } else { stamped(stamp) });
            stamp -= 1;
        }
        match client.engine.next_done() {
            Some(Done::Read(_, Ok(_))) if versions == 3 => {}
            Some(Done::Read(_, Err(Failure::SnapshotTooOld))) if versions == 100 => {}
            other => panic!("{versions} versions back, it ended as {other:?}"),
        }
    }
}

#[test]
fn a_read_does_not_wait_for_many_that_are_on_a_long_version_chain_to_other_states() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    for cut in 1..=20 {
        let at = Snapshot {
            history: Default::default(),
            cluster: CLUSTER,
            epoch: Epoch(1),
            cut: CutNumber(cut),
            pinned: None,
        };
        client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], Some(at));
    }
    client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], None);
    // No older version is old enough for them, and the control region says that the latest state is 100.
    client.run_with(2, |verb| match verb.action {
        Action::Read { words: 3, .. } if verb.region == CONTROL => vec![100, 100, 0],
        _ if verb.region == CONTROL => vec![0],
        _ => stamped(100),
    });
    assert!(matches!(client.engine.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn after_a_long_trip_a_read_does_not_wait_for_another_reads_older_version() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let [hot, cold] = [0, 1].map(|id| Shape { record_count: 2, ..SHAPE }.place(id));
    client.engine.read(Token { serial: 1, tag: 0 }, Time::MAX, &[cold, hot], None);
    client.engine.read(Token { serial: 2, tag: 0 }, Time::MAX, &[cold], None);
    // The state is cut 5, and the hot record has changed since. Each version holds its own stamp.
    let version = |stamp| vec![stamp, 0, stamp, 0, 0, 0, 0, 0];
    let agent = |Verb { region, action, .. }: Verb| match action {
        Action::Read { offsets: [control::APPLIED], .. } if region == CONTROL => vec![5, 5, 0],
        Action::Read { .. } if region == CONTROL => vec![0],
        Action::Read { .. } if region == HISTORY => version(4),
        Action::Read { offsets, .. } => {
            offsets.iter().flat_map(|&offset| version(if offset == hot.offset() { 6 } else { 2 })).collect()
        }
        _ => unreachable!("a reader only reads"),
    };
    let delivered = |client: &mut Client| match client.engine.next_done()? {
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
    (0..reads).for_each(|_| client.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], at));
    let mut over = 0;
    let millisecond = |_| {
        client.run(1);
        while let Some(done) = client.engine.next_done() {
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
    let snapshot = Snapshot {
        history: Default::default(),
        cluster: CLUSTER,
        epoch: Epoch(1),
        cut: CutNumber(100),
        pinned: None,
    };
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
    let snapshot = Snapshot {
        history: Default::default(),
        cluster: CLUSTER,
        epoch: Epoch(2),
        cut: CutNumber(100),
        pinned: None,
    };
    for tag in [300, 100, 200] {
        let deadline = client.now + Time::from_millis(tag);
        client.engine.read(Token { serial: tag, tag }, deadline, &[SHAPE.place(0)], Some(snapshot));
    }
    client.run(50);
    for tag in [100, 200, 300] {
        assert!(!client.engine.has_done());
        client.run(100);
        let done = client.engine.next_done();
        assert!(matches!(done, Some(Done::Read(token, Err(Failure::TimedOut(_)))) if token.tag == tag));
    }
}

#[test]
fn a_replica_on_the_clients_own_machine_is_read_before_the_primary() {
    let map = Arc::new(Map::first(CLUSTER, Epoch(1), (1..=8).map(member).collect()));
    let place = Shape { shard_bits: map.shard_bits(), ..SHAPE }.place(0);
    let local = &map.members[map.placement(place.shard()).serving()[2].index()];
    let mut client =
        Client::connect_with(ClientEngine::new(0).on_machine(local.machine.clone()), Arc::clone(&map));
    client.engine.read(
        TOKEN,
        Time::MAX,
        &[place],
        Some(Snapshot {
            history: Default::default(),
            cluster: CLUSTER,
            epoch: Epoch(1),
            cut: CutNumber(100),
            pinned: None,
        }),
    );
    client.run(1);
    assert_eq!(client.requested, [local.address.port()]);
}
