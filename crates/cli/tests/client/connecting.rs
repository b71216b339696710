//! Connecting to a cluster that does not serve.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use farline::{Client, Error, Options};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{cluster, signal, stop};

#[test]
fn the_waits_for_the_map_and_for_the_nodes_share_one_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(10);
    const MAP_LATE_BY: Duration = Duration::from_secs(8);
    let cluster = cluster(Disorder::Mild);
    cluster.pids().into_iter().for_each(stop);
    let [register, hidden] = ["register", "hidden"].map(|name| Path::new(cluster.name()).join(name));
    fs::rename(&register, &hidden).unwrap();
    let started = Instant::now();
    let (error, took) = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(MAP_LATE_BY);
            fs::rename(&hidden, &register).unwrap();
        });
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        (Client::connect_with(cluster.name(), options).err(), started.elapsed())
    });
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert!(matches!(error, Some(Error::Connect { .. })), "{error:?}");
    assert!((TIMEOUT..TIMEOUT + MAP_LATE_BY).contains(&took), "it took {took:?}");
}

#[test]
fn a_stop_during_the_wait_for_the_map_is_left_out_of_the_timeout_if_stops_are() {
    const TIMEOUT: Duration = Duration::from_secs(10);
    let cluster = cluster(Disorder::Mild);
    let [register, hidden] = ["register", "hidden"].map(|name| Path::new(cluster.name()).join(name));
    fs::rename(&register, &hidden).unwrap();
    // To the client, a callback that takes long is a stop.
    let stand_still = move || {
        if hidden.exists() {
            fs::rename(&hidden, &register).unwrap();
            thread::sleep(TIMEOUT);
        }
        false
    };
    let (timeout, is_interrupted) = (TIMEOUT, Some(Box::new(stand_still) as _));
    let options = Options { timeout, timeout_skips_stops: true, is_interrupted, ..Options::default() };
    Client::connect_with(cluster.name(), options).unwrap();
}
