//! A client finds the cluster, and gives it commands.

use super::*;

#[test]
fn a_client_that_connects_lists_tables_and_joins_is_sent_each_description_once() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    assert_eq!([client.count_tables(), client.count_tables()], [1, 1]);
    client.update(1);
    client.run(50);
    assert_eq!((client.engine.counters().forwarded, client.descriptions_sent), (1, 1));

    client.dropped = true;
    assert_eq!([client.count_tables(), client.count_tables()], [0, 0]);
    assert_eq!(client.descriptions_sent, 2);
}

#[test]
fn a_client_that_connects_to_slow_nodes_asks_eight_at_most_and_each_once_until_their_links_break() {
    for (nodes, rpcs) in [(3, 3), (100, 8)] {
        let (mut engine, mut outbox) = (ClientEngine::new(0), Outbox::default());
        engine.introduce((1..=nodes).map(|number| member(number).address).collect());
        engine.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Describe));
        for start in [0, 3000] {
            for milliseconds in start..start + 3000 {
                engine.drive(Time::from_millis(milliseconds), &mut outbox);
            }
            assert_eq!(outbox.frames().count(), rpcs, "of {nodes} nodes");
            for (header, _) in outbox.frames() {
                engine.on_response(Tag(header.tag), Err(Fault::Broken("silent".into())));
            }
            outbox.clear();
        }
    }
}

#[test]
fn a_command_on_its_way_is_not_called_off_because_another_cluster_has_a_members_address() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let deadline = Time::from_secs(2);
    client.engine.ask(TOKEN, deadline, None, &Request::Command(Command::Drop(SHAPE.table)));
    client.engine.drive(client.now, &mut client.outbox);
    client.outbox.clear();

    // The sequencer is slow, so the client asks around for a newer map.
    client.engine.drive(Time::from_secs(1), &mut client.outbox);
    let (header, _) = client.outbox.frames().next().expect("it asks");
    client.engine.on_response(Tag(header.tag), Err(Fault::Denied("the secret is wrong".into())));
    client.engine.drive(deadline, &mut client.outbox);
    assert!(matches!(client.engine.next_done(), Some(Done::Asked(_, Err(Failure::Unknown(_))))));
}

#[test]
fn a_command_that_only_met_full_queues_is_known_not_to_have_happened() {
    let busy = message::encode(&Response::Busy("full".into()));
    for is_one_lost in [false, true] {
        let mut client = Client::connect(map(1, &[1, 2, 3], 3));
        let deadline = client.now + Time::from_secs(1);
        client.engine.ask(TOKEN, deadline, None, &Request::Command(Command::Drop(SHAPE.table)));
        let lost = is_one_lost.then(|| Err(Fault::Broken("silent".into())));
        for result in lost.into_iter().chain([Err(Fault::Busy("full".into())), Ok(&busy[..])]) {
            client.now += Time::from_millis(100);
            client.engine.drive(client.now, &mut client.outbox);
            assert!(!client.outbox.is_empty(), "it tries again");
            for (header, _) in client.outbox.frames() {
                client.engine.on_response(Tag(header.tag), result.clone());
            }
            client.outbox.clear();
        }
        client.engine.drive(deadline, &mut client.outbox);
        let Some(Done::Asked(_, Err(failure))) = client.engine.next_done() else { panic!("it is over") };
        let expected = if is_one_lost { Failure::Unknown } else { Failure::TimedOut };
        assert_eq!(failure, expected("full".into()));
    }
}

#[test]
fn a_client_whose_sequencer_answers_for_another_cluster_asks_where_the_nodes_are() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    Arc::make_mut(&mut client.map).cluster += 1;
    client.engine.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Describe));
    client.run(2000);
    assert!(client.engine.needs_introduction());
}
