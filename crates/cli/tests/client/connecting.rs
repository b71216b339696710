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
