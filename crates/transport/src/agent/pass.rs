//! R1: the right to touch memory, checked at the moment of touching it.
//!
//! Two things end that right. The node may revoke the key. Or the queue may get a successor, because
//! its endpoint gave it up for broken; what it had sent may yet arrive, even on another link and
//! another thread if it went through a relay. Both are checked under locks that are kept for as long
//! as memory is being touched, so whoever ends the right also waits for its last use.

use crate::frame::QueueName;
use crate::waker::lock;
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Key, Memory, Registry};
use foldhash::HashMap;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, RwLockReadGuard};

/// Queues are remembered after their links close, since a paused relay may still hold their requests.
const LINEAGES_MAX: usize = 1 << 16;

/// The newest generation of one queue that has been served.
type Lineage = Arc<Mutex<u64>>;

/// The queues that an agent has heard of.
#[derive(Debug, Default)]
pub struct Lineages(Mutex<(HashMap<u64, Lineage>, VecDeque<u64>)>);

impl Lineages {
    pub fn origin(&self, name: QueueName) -> Origin {
        let (by_id, oldest_first) = &mut *lock(&self.0);
        let lineage = by_id.entry(name.id).or_insert_with(|| {
            oldest_first.push_back(name.id);
            Lineage::default()
        });
        let origin = Origin { lineage: lineage.clone(), generation: name.generation };
        for _ in LINEAGES_MAX..oldest_first.len() {
            match oldest_first.pop_front() {
                Some(in_use) if Arc::strong_count(&by_id[&in_use]) > 1 => oldest_first.push_back(in_use),
                Some(idle) => drop(by_id.remove(&idle)),
                None => break,
            }
        }
        origin
    }
}

/// The queue that a request came on.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    lineage: Lineage,
    generation: u64,
}

/// Memory may be touched while this exists. It must not be held across a sleep or a system call.
pub struct Pass<'a> {
    access: Access<'a>,
    pub registry: RwLockReadGuard<'a, Registry>,
    _newest_generation: MutexGuard<'a, u64>,
}

/// Who wants to touch which memory.
#[derive(Clone, Copy)]
pub struct Access<'a> {
    pub memory: &'a Memory,
    pub origin: &'a Origin,
    pub key: Key,
}

impl<'a> Access<'a> {
    /// The check when a request arrives.
    pub fn enter(self) -> Result<Pass<'a>, Fault> {
        self.check(true)
    }

    /// The check after any time has passed.
    pub fn enter_again(self) -> Result<Pass<'a>, Fault> {
        self.check(Rule::R1.holds())
    }

    fn check(self, key_matters: bool) -> Result<Pass<'a>, Fault> {
        let mut newest = lock(&self.origin.lineage);
        if *newest > self.origin.generation && Rule::R1.holds() {
            return Err(Fault::Broken("the queue has a successor".into()));
        }
        *newest = self.origin.generation;
        let registry = self.memory.registry();
        if key_matters && !registry.admits(self.key) {
            return Err(Fault::KeyRejected);
        }
        Ok(Pass { access: self, registry, _newest_generation: newest })
    }
}

impl<'a> Pass<'a> {
    pub fn key(&self) -> Key {
        self.access.key
    }

    /// Gives the pass up for the time of `interlude`, and then asks for it again.
    pub fn step_out(self, interlude: impl FnOnce()) -> Result<Pass<'a>, Fault> {
        let access = self.access;
        drop(self);
        interlude();
        access.enter_again()
    }
}
