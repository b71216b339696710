//! Records in the configuration store what was saved last, so that a restore can tell when the disks with it are away.

use crate::restore::read_configuration;
use crate::surveyed::Surveyed;
use farline::Client;
use farline::rpc::Rpc;
use farline_config::ClusterName;
use farline_protocol::map::Configuration;
use farline_protocol::model::job::{Present, Saved, StateId};
use farline_protocol::model::stop::Will;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// How long a command waits for the store. That is enough for etcd to elect a leader.
const STORE_WAIT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Records a checkpoint that has been confirmed. One is possible without the store, so this cannot fail.
pub(crate) fn record_checkpoint(client: &mut Client, state: StateId) {
    record(client, move |stored| {
        // A command that wakes late must not put its checkpoint in the place of a later one.
        if !matches!(stored.saved, Some(Saved::Checkpoint(known)) if state.precedes(known, None)) {
            stored.saved = Some(Saved::Checkpoint(state));
        }
    });
}

/// Records the checkpoint that has been restored. An operator has chosen to do without any later one.
pub(crate) fn record_restore(client: &mut Client, state: StateId) {
    record(client, move |stored| stored.saved = Some(Saved::Checkpoint(state)));
}

/// Records that a cluster is being stopped with no tables.
pub(crate) fn record_no_tables(client: &mut Client, present: Present) {
    record(client, move |stored| stored.saved = once_emptied(stored.saved, present));
}

/// What follows `saved` when a cluster has no tables left. One that began empty has not dropped those of its forerunner.
pub(crate) fn once_emptied(saved: Option<Saved>, present: Present) -> Option<Saved> {
    let is_anothers =
        matches!(saved, Some(Saved::Checkpoint(it)) if !it.is_of_cluster(present.state.history));
    if is_anothers && present.restored_from.is_none() { saved } else { Some(Saved::NoTables) }
}

/// Records what a stop is to leave, given what the store holds. A stop is possible without the store, so this cannot fail.
pub(crate) fn record_will(client: &mut Client, will: impl Fn(&Configuration) -> Will + Send + 'static) {
    record(client, move |stored| {
        if stored.final_will().is_none() {
            stored.will = Some(will(stored));
        }
    });
}

/// Makes a `note` in the store, if that answers in time and still holds the client's cluster.
fn record(client: &mut Client, note: impl Fn(&mut Configuration) + Send + 'static) {
    let (mut store, map) = (client.config_store(), Arc::clone(&client.description().map));
    let recording = thread::Builder::new().name("recording".into()).spawn(move || {
        Surveyed::History(&map).amend(&mut store, &mut false, |stored| {
            note(stored);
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

/// How the newest checkpoint on the disks can be brought back into a cluster that has begun empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restorable {
    /// A restore of the newest will do, for all that the configuration store says.
    Plainly,
    /// The store says that the last stop found no tables. But it has never heard of the checkpoint's cluster, so it may
    /// have gone back to a time before that.
    IfNamed,
    /// Its tables were dropped before the last stop.
    Dropped,
}

/// Asks the configuration store about the checkpoint of this name.
pub fn restorable(cluster: &ClusterName, checkpoint: &str) -> Restorable {
    let stored = read_configuration(&mut cluster.config_store()).map(|(_, it)| it).unwrap_or_default();
    // The epochs rise from each cluster to the next, even through an upgrade, after which the store knows no earlier one.
    let is_forgotten = |state: StateId| {
        stored.given_up.iter().any(|it| it.through < state.epoch)
            && !stored.given_up.iter().any(|it| state.is_of_cluster(it.cluster))
    };
    if stored.saved != Some(Saved::NoTables) {
        Restorable::Plainly
    } else if checkpoint.parse().is_ok_and(is_forgotten) {
        Restorable::IfNamed
    } else {
        Restorable::Dropped
    }
}

/// Whether the configuration store says that the last stop found no tables, so that a plain restore is refused.
pub fn has_nothing_to_restore(cluster: &ClusterName) -> bool {
    read_configuration(&mut cluster.config_store()).is_ok_and(|(_, it)| it.saved == Some(Saved::NoTables))
}
