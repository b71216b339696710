//! Tells the clients on this machine where the members of a large cluster are, so that they stay away from etcd.
//! In a cluster of any size, it also tells those that have no other way to find out.
//!
//! The node may be left over from a cluster that was given up. So it also looks whether the store still names its map.
//! That is one small read at a time, for all the clients that came before it.

use farline_config::{ClusterName, ConfigStore, Signpost, Visit};
use farline_protocol::map::Map;
use farline_protocol::timing::LOOKOUT_INTERVAL;
use farline_protocol::wire::directions::{Confirmation, Directions};
use farline_protocol::wire::message::encode;
use farline_protocol::wire::version::PROTOCOL;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// Each has a socket.
const WAITING_MAX: usize = 256;
/// The pause after each look at the store, in which the next clients gather.
const REST: Duration = Duration::from_millis(50);

type Latest = Arc<Mutex<Arc<Map>>>;

/// Its threads start with the first map that needs them, and last as long as the process.
pub struct Guide {
    cluster: ClusterName,
    latest: Option<Latest>,
    has_been_large: bool,
}

impl Guide {
    pub fn new(cluster: ClusterName) -> Guide {
        Guide { cluster, latest: None, has_been_large: false }
    }

    /// Is told of each map that the node adopts.
    pub fn follow(&mut self, map: &Map) {
        let is_first = self.latest.is_none();
        let latest =
            Arc::clone(self.latest.get_or_insert_with(|| Arc::new(Mutex::new(Arc::new(map.clone())))));
        if !is_first {
            *latest.lock().expect("a panic ends the process") = Arc::new(map.clone());
        } else if let Err(error) = self.start_last_resort(Arc::clone(&latest)) {
            tracing::warn!("new clients on this machine may not find the nodes while etcd is down: {error}");
        }
        if map.is_large()
            && !std::mem::replace(&mut self.has_been_large, true)
            && let Err(error) = self.start(latest)
        {
            tracing::warn!(
                "the clients on this machine must read the configuration store themselves: {error}"
            );
        }
    }

    /// The thread reads the secret, since the node's own must not wait for a home directory.
    fn start_last_resort(&self, latest: Latest) -> std::io::Result<()> {
        let cluster @ ClusterName::Etcd { .. } = self.cluster.clone() else { return Ok(()) };
        let guide = move || Signpost::of_last_resort(&cluster, PROTOCOL).map(|it| direct(&it, &latest, drop));
        thread::Builder::new().name("directions".into()).spawn(guide).map(drop)
    }

    fn start(&self, latest: Latest) -> std::io::Result<()> {
        let Some(signpost) = Signpost::of(&self.cluster, PROTOCOL) else { return Ok(()) };
        let ((told, waiting), mut config_store) = (sync_channel(WAITING_MAX), self.cluster.config_store());
        config_store.set_patient(true);
        thread::Builder::new().name("confirmations".into()).spawn(move || confirm(config_store, &waiting))?;
        thread::Builder::new()
            .name("directions".into())
            .spawn(move || {
                direct(&signpost, &latest, |it| told.send(it).expect("the other thread never ends"))
            })
            .map(drop)
    }
}

fn direct(signpost: &Signpost, latest: &Latest, on_told: impl Fn((Visit, Arc<Map>))) {
    let visitors = loop {
        match signpost.hold() {
            Ok(visitors) => break visitors,
            Err(_) => thread::sleep(LOOKOUT_INTERVAL),
        }
    };
    loop {
        // The process may be out of descriptors.
        let Ok(mut visit) = visitors.admit().inspect_err(|_| thread::sleep(REST)) else { continue };
        let map = Arc::clone(&latest.lock().expect("a panic ends the process"));
        if visit.say(&encode(&Directions { cluster: map.cluster, members: map.members.clone() })).is_ok() {
            on_told((visit, map));
        }
    }
}

fn confirm(mut config_store: ConfigStore, waiting: &Receiver<(Visit, Arc<Map>)>) {
    for first in waiting {
        let visits = Vec::from_iter([first].into_iter().chain(waiting.try_iter().take(WAITING_MAX)));
        let heading = config_store.read_heading().map_err(|error| error.to_string());
        for (mut visit, map) in visits {
            let confirmation: Confirmation = heading.clone().map(|heading| map.is_named_in(&heading));
            let _client_may_be_gone = visit.say(&encode(&confirmation));
        }
        thread::sleep(REST);
    }
}
