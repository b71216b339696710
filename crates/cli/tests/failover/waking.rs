//! Nodes come back, from a pause or as new processes, and nobody is told anything stale.

use std::sync::mpsc::channel;
use std::time::Duration;

use farline::{Client, CommitStep, Error, Options, Outcome};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{PATIENCE, cluster, connect, map, signal, stop, wait_until};
use crate::rig::{
    Numbers, active_pids, farline, finish_load, is_whole, kill, pids, restart, start_load, wait_until_whole,
};

#[test]
fn a_paused_sequencer_is_set_aside_and_wakes_to_serve_nothing_old() {
    let cluster = cluster(Disorder::Harsh);
    let (mut writer, mut sleeper) = (connect(&cluster), connect(&cluster));
    let numbers = Numbers::create(&mut writer);
    assert_eq!(numbers.read(&mut sleeper).unwrap(), 1);
    let load = start_load(farline(&cluster), 5);

    let sequencer = pids(&map(cluster.name()))[0];
    stop(sequencer);
    numbers.add_one(&mut writer).unwrap();
    assert!(!active_pids(&map(cluster.name())).contains(&sequencer));
    signal(sequencer, Signal::CONT);
    // Both this client and the node still have the old map.
    assert_eq!(numbers.read(&mut sleeper).unwrap(), 2);

    finish_load(load);
    wait_until_whole(cluster.name(), 5);
    kill(&pids(&map(cluster.name())).into_iter().filter(|&pid| pid != sequencer).collect::<Vec<_>>()[..2]);
    assert_eq!(numbers.read(&mut sleeper).unwrap(), 2);
}

#[test]
fn a_node_restarted_at_its_address_rejoins_and_answers_nothing_until_it_has_caught_up() {
    let mut cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let mut expected = 1;
    for rank in [0, 3] {
        let before = map(cluster.name());
        let victim = before.members.iter().find(|member| member.pid == pids(&before)[rank]).unwrap();
        kill(&[victim.pid]);
        let successor = restart(&mut cluster, victim);
        wait_until("its successor is whole", || {
            assert_eq!(numbers.read(&mut client).unwrap(), expected);
            numbers.add_one(&mut client).unwrap();
            expected += 1;
            let map = map(cluster.name());
            is_whole(&map, 5) && pids(&map).contains(&successor)
        });
        assert_eq!(numbers.read(&mut client).unwrap(), expected);
    }
}

#[test]
fn an_update_that_ends_as_unknown_can_be_asked_about_later() {
    let cluster = cluster(Disorder::Harsh);
    let (nodes, (arm, armed)) = (cluster.pids(), channel());
    let stop_all = move |step| {
        if step == CommitStep::Ready && armed.try_recv().is_ok() {
            nodes.iter().for_each(|&pid| stop(pid));
        }
    };
    let options = Options { on_commit_step: Some(Box::new(stop_all)), ..Options::default() };
    let mut client = Client::connect_with(cluster.name(), options).unwrap();
    let numbers = Numbers::create(&mut client);
    let mut expected = 1;

    // The word that would commit it waits in the sequencer's socket, and is then delivered or lost.
    for loses_sequencer in [false, true] {
        let sequencer = pids(&map(cluster.name()))[0];
        arm.send(()).unwrap();
        client.set_timeout(Duration::from_secs(2));
        let error = numbers.add_one(&mut client).unwrap_err();
        let Error::Unknown { update: Some(update), .. } = error else { panic!("{error:?}") };
        client.set_timeout(Duration::from_millis(50));
        assert!(client.outcome(update).unwrap_err().may_have_happened());

        if loses_sequencer {
            kill(&[sequencer]);
        }
        cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
        client.set_timeout(PATIENCE);
        let outcome = client.outcome(update).unwrap();
        assert!(
            outcome.is_none() || (outcome == Some(Outcome::Committed) && !loses_sequencer),
            "{outcome:?}"
        );
        numbers.add_one(&mut client).unwrap();
        expected += 1 + u64::from(outcome.is_some());
        assert_eq!(numbers.read(&mut client).unwrap(), expected);
    }
}

/// A program that has connected again may put its question to the wrong client, which must not answer for another update.
#[test]
fn the_unknown_updates_of_two_clients_have_different_ids() {
    let cluster = cluster(Disorder::Harsh);
    let numbers = Numbers::create(&mut connect(&cluster));
    let [first, second] = [(); 2].map(|()| {
        let (nodes, (arm, armed)) = (cluster.pids(), channel());
        let stop_all = move |step| {
            if step == CommitStep::Ready && armed.try_recv().is_ok() {
                nodes.iter().for_each(|&pid| stop(pid));
            }
        };
        let options = Options { on_commit_step: Some(Box::new(stop_all)), ..Options::default() };
        let mut client = Client::connect_with(cluster.name(), options).unwrap();
        numbers.add_one(&mut client).unwrap();
        arm.send(()).unwrap();
        client.set_timeout(Duration::from_secs(2));
        let error = numbers.add_one(&mut client).unwrap_err();
        cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
        let Error::Unknown { update: Some(update), .. } = error else { panic!("{error:?}") };
        update
    });
    assert_ne!(first, second);
}
