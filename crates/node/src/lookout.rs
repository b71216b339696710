//! Notices that the configuration store has lost this node's map, or that a forced restore has given its cluster up.
//!
//! A healthy cluster has no other reason to read the store. It would meet its next failure with no map to change, or go
//! on serving the old records beside the new cluster. One witness is enough to end either, so only witnesses
//! look. The lookout has a thread and a connection of its own, and so is never in the way of a change of map.

use crate::whereabouts::Whereabouts;
use farline_config::ConfigStore;
use farline_protocol::map::{Configuration, Opened};
use farline_protocol::timing::LOOKOUT_INTERVAL;
use farline_transport::Waker;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

#[derive(Default)]
struct Post {
    watched: Mutex<Option<Arc<Opened>>>,
    has_alarm: AtomicBool,
}

pub struct Lookout {
    post: Arc<Post>,
}

impl Lookout {
    pub fn start(cluster: Whereabouts, waker: Waker) -> std::io::Result<Lookout> {
        let lookout = Lookout { post: Arc::default() };
        let post = Arc::downgrade(&lookout.post);
        std::thread::Builder::new().name("lookout".into()).spawn(move || {
            let mut config_store = cluster.name().config_store();
            while let Some(post) = post.upgrade() {
                if let Whereabouts::Directory(_) = cluster {
                    config_store = cluster.name().config_store();
                }
                let watched = post.watched.lock().expect("a panic ends the process").clone();
                if watched.is_some_and(|own| calls_for(&mut config_store, &own)) {
                    post.has_alarm.store(true, Relaxed);
                    waker.wake();
                }
                std::thread::sleep(LOOKOUT_INTERVAL);
            }
        })?;
        Ok(lookout)
    }

    /// Is told of the map that the node has `watched`, and returns whether the node should read the store.
    pub fn calls(&self, watched: Option<&Arc<Opened>>) -> bool {
        *self.post.watched.lock().expect("a panic ends the process") = watched.cloned();
        self.post.has_alarm.swap(false, Relaxed)
    }
}

/// A store that cannot be used is no reason to do anything.
fn calls_for(config_store: &mut ConfigStore, own: &Opened) -> bool {
    match config_store.read() {
        Ok(Some((_, bytes))) => Configuration::from_stored(&bytes).is_ok_and(|it| it.calls_for(own)),
        Ok(None) => true,
        Err(_) => false,
    }
}
