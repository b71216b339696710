//! Notices that a forced restore has given up this node's cluster, while that is still healthy.
//!
//! A healthy cluster has no other reason to read the configuration store. If the restore could not reach it, it would go
//! on serving the old records beside the new cluster. One witness that stops is enough to end that, so only witnesses
//! look. The lookout has a thread and a connection of its own, and so is never in the way of a change of map.

use crate::whereabouts::Whereabouts;
use farline_config::ConfigStore;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::ids::{Epoch, NodeId};
use farline_transport::Waker;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);

/// A map's cluster and epoch.
type MapName = (u64, Epoch);

#[derive(Default)]
struct Post {
    watched: Mutex<Option<MapName>>,
    has_alarm: AtomicBool,
}

pub struct Lookout {
    node: NodeId,
    post: Arc<Post>,
}

impl Lookout {
    pub fn start(node: NodeId, cluster: Whereabouts, waker: Waker) -> std::io::Result<Lookout> {
        let lookout = Lookout { node, post: Arc::default() };
        let post = Arc::downgrade(&lookout.post);
        std::thread::Builder::new().name("lookout".into()).spawn(move || {
            let mut config_store = cluster.name().config_store();
            while let Some(post) = post.upgrade() {
                if let Whereabouts::Directory(_) = cluster {
                    config_store = cluster.name().config_store();
                }
                let watched = *post.watched.lock().expect("a panic ends the process");
                if watched.is_some_and(|map| has_been_given_up(&mut config_store, map)) {
                    post.has_alarm.store(true, Relaxed);
                    waker.wake();
                }
                std::thread::sleep(INTERVAL);
            }
        })?;
        Ok(lookout)
    }

    /// Is told of the node's `map`, and returns whether the node should read the store.
    pub fn calls(&self, map: Option<&Map>) -> bool {
        let is_witness =
            |map: &&Map| map.witnesses().iter().any(|it| map.members[it.index()].id == self.node);
        *self.post.watched.lock().expect("a panic ends the process") =
            map.filter(is_witness).map(|map| (map.cluster, map.epoch));
        self.post.has_alarm.swap(false, Relaxed)
    }
}

/// A store that cannot be used, or has lost its data, is no reason to stop serving.
fn has_been_given_up(config_store: &mut ConfigStore, (cluster, epoch): MapName) -> bool {
    let Ok(Some((_, bytes))) = config_store.read() else { return false };
    Configuration::from_stored(&bytes)
        .is_ok_and(|it| it.proposed >= epoch && it.map().is_none_or(|map| map.cluster != cluster))
}
