//! A load gives up while the cluster cannot say what has become of its last steps.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use farline::{Client, CommitStep, Error, Options, Outcome, Result, Schema, Table, Type};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{PATIENCE, cluster, connect, signal, stop};

const ONE: &[u8] = &1u64.to_le_bytes();

#[test]
fn a_load_of_one_step_that_may_yet_land_ends_as_unknown() {
    load_while_the_nodes_stop(100, false, |client, table| client.load(table, 0, &ONE.repeat(100)));
}

#[test]
fn the_outcome_of_a_long_load_is_that_of_the_whole() {
    load_while_the_nodes_stop(200_000, false, |client, table| {
        client.load_scattered(table, (0..table.record_count()).rev().map(|id| (id, ONE)))
    });
}

#[test]
fn an_interrupted_load_that_may_yet_land_ends_as_unknown() {
    load_while_the_nodes_stop(5000, true, |client, table| client.load(table, 0, &ONE.repeat(5000)));
}

/// The word that would commit the first step waits in the sequencer's socket until the load has returned.
fn load_while_the_nodes_stop(records: u64, interrupts: bool, load: fn(&mut Client, &Table) -> Result<()>) {
    let cluster = cluster(Disorder::Mild);
    let mut other = connect(&cluster);
    let table = other.create_table("t", &Schema::new().plain("x", Type::U64), records).unwrap();
    let (mut nodes, are_stopped) = (cluster.pids(), Arc::new(AtomicBool::new(false)));
    let (stopping, seeing) = (Arc::clone(&are_stopped), Arc::clone(&are_stopped));
    let stop_all = move |step| {
        if step == CommitStep::Ready && !nodes.is_empty() {
            nodes.drain(..).for_each(stop);
            stopping.store(true, SeqCst);
        }
    };
    let options = Options {
        on_commit_step: Some(Box::new(stop_all)),
        is_interrupted: Some(Box::new(move || interrupts && seeing.load(SeqCst))),
        ..Options::default()
    };
    let mut loader = Client::connect_with(cluster.name(), options).unwrap();
    loader.set_timeout(if interrupts { PATIENCE } else { Duration::from_secs(3) });
    let ending = load(&mut loader, &table);
    loader.set_timeout(Duration::from_millis(50));
    let early = match ending {
        Err(Error::Unknown { update: Some(id), .. }) => Some((id, loader.outcome(id))),
        _ => None,
    };
    are_stopped.store(false, SeqCst);
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    let Some((id, Err(Error::Unknown { .. }))) = early else { panic!("{ending:?}, and then {early:?}") };

    loader.set_timeout(PATIENCE);
    let outcome = loader.outcome(id);
    let mut loaded = 0;
    let count = |_, bytes: &[u8]| {
        loaded += bytes.chunks(8).filter(|&record| record == ONE).count() as u64;
        Ok(())
    };
    other.export(&table, count).unwrap();
    let is_true = match outcome {
        Ok(None) => loaded == 0,
        Ok(Some(Outcome::Committed)) => loaded == records,
        Err(Error::Partial(_)) => (1..records).contains(&loaded),
        _ => false,
    };
    assert!(is_true, "the outcome is {outcome:?}, and {loaded} of {records} records were loaded");
}
