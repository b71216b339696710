//! Notices that the configuration store has lost this node's map, or that a forced restore has given its cluster up.
//!
//! A healthy cluster has no other reason to read the store. It would meet its next failure with no map to change, or go
//! on serving the old records beside the new cluster. One witness is enough to end either, so only witnesses
//! look. The lookout has a thread and a connection of its own, and so is never in the way of a change of map.
//!
//! It also notices a break of the store (C11), so that the node can ask the other members while they are still there.

use crate::whereabouts::Whereabouts;
use farline_config::{ConfigStore, Continuity};
use farline_protocol::map::{Configuration, Opened};
use farline_protocol::node::Node;
use farline_protocol::timing::LOOKOUT_INTERVAL;
use farline_transport::Waker;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

#[derive(Default)]
struct Post {
    watched: Mutex<Option<Arc<Opened>>>,
    has_alarm: AtomicBool,
    /// Zero stands for no checks.
    looks_per_check: AtomicU64,
    has_found_break: AtomicBool,
}

pub struct Lookout {
    post: Arc<Post>,
}

impl Lookout {
    pub fn start(
        cluster: Whereabouts,
        continuity: Arc<Continuity>,
        waker: Waker,
    ) -> std::io::Result<Lookout> {
        let lookout = Lookout { post: Arc::default() };
        lookout.repeat(cluster.clone(), waker.clone(), |post, config_store, _| {
            let watched = post.watched.lock().expect("a panic ends the process").clone();
            watched.is_some_and(|own| calls_for(config_store, &own)).then_some(&post.has_alarm)
        })?;
        // A check waits for silent members of etcd, which a look must not.
        lookout.repeat(cluster, waker, move |post, config_store, round| {
            let is_due = round.is_multiple_of(post.looks_per_check.load(Relaxed));
            (is_due && continuity.follow(config_store)).then_some(&post.has_found_break)
        })?;
        Ok(lookout)
    }

    /// Has a thread `look` in each round, and raise the flag that this returns.
    fn repeat<Look>(&self, cluster: Whereabouts, waker: Waker, look: Look) -> std::io::Result<()>
    where
        Look: for<'a> Fn(&'a Post, &mut ConfigStore, u64) -> Option<&'a AtomicBool> + Send + 'static,
    {
        let post = Arc::downgrade(&self.post);
        let work = move || {
            let mut config_store = cluster.name().config_store();
            for round in 1.. {
                let Some(post) = post.upgrade() else { break };
                if let Whereabouts::Directory(_) = cluster {
                    config_store = cluster.name().config_store();
                }
                if let Some(flag) = look(&post, &mut config_store, round) {
                    flag.store(true, Relaxed);
                    waker.wake();
                }
                std::thread::sleep(LOOKOUT_INTERVAL);
            }
        };
        std::thread::Builder::new().name("lookout".into()).spawn(work).map(drop)
    }

    /// Learns what to watch for the `node`, and tells it what has been found.
    pub fn confer(&self, node: &mut Node) {
        *self.post.watched.lock().expect("a panic ends the process") = node.watched().cloned();
        self.post.looks_per_check.store(node.looks_per_store_check().unwrap_or(0), Relaxed);
        if self.post.has_found_break.swap(false, Relaxed) {
            node.check_config_store();
        }
        if self.post.has_alarm.swap(false, Relaxed) {
            node.read_config_store();
        }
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
