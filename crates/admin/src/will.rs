//! What a stop asks of the configuration store. A stop is possible without that, so nothing here can fail.

use crate::surveyed::Surveyed;
use farline::Client;
use farline::rpc::Rpc;
use farline_protocol::map::Configuration;
use farline_protocol::model::stop::Will;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// How long a command waits for the store. That is enough for etcd to elect a leader.
const STORE_WAIT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Records what a stop is to leave, given what the store holds, if that answers in time and still has the client's cluster.
pub(crate) fn record(client: &mut Client, will: impl Fn(&Configuration) -> Will + Send + 'static) {
    let (mut store, map) = (client.config_store(), Arc::clone(&client.description().map));
    let recording = thread::Builder::new().name("recording".into()).spawn(move || {
        Surveyed::History(&map).amend(&mut store, &mut false, |stored| {
            if stored.final_will().is_none() {
                stored.will = Some(will(stored));
            }
            Ok(())
        })
    });
    let started = Instant::now();
    while recording.as_ref().is_ok_and(|it| !it.is_finished()) && started.elapsed() < STORE_WAIT {
        thread::sleep(POLL_INTERVAL);
    }
}

/// What the store holds, if it answers in time.
pub(crate) fn stored_if_at_hand(client: &mut Client) -> Option<Configuration> {
    let timeout = client.timeout();
    client.set_timeout(STORE_WAIT);
    let stored = crate::status::stored(client);
    client.set_timeout(timeout);
    stored.ok()
}
