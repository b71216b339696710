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
use std::sync::{Arc, Mutex, MutexGuard, RwLockReadGuard};

/// When there are so many more lineages than were last found in use, the idle ones are put away.
const IDLE_LINEAGES_MAX: usize = 1 << 16;

/// The newest generation of one queue that has been served.
type Lineage = Arc<Mutex<u64>>;

/// The queues that an agent has heard of.
#[derive(Debug, Default)]
pub struct Lineages(Mutex<Known>);

#[derive(Debug, Default)]
struct Known {
    recent: HashMap<u64, Lineage>,
    last_in_use: usize,
    /// The newest generation of each other queue that has had a successor. A paused relay may hold an older one's requests
    /// for any time, so these two words are kept for good. A queue that never broke leaves nothing.
    succeeded: HashMap<u64, u64>,
}

impl Lineages {
    pub fn origin(&self, name: QueueName) -> Origin {
        let Known { recent, last_in_use, succeeded } = &mut *lock(&self.0);
        if recent.len() >= *last_in_use + IDLE_LINEAGES_MAX {
            let idle = recent.extract_if(|_, lineage| Arc::strong_count(lineage) == 1);
            let newest = idle.map(|(id, lineage)| (id, *lock(&lineage)));
            succeeded.extend(newest.filter(|&(_, generation)| generation > QueueName::FIRST_GENERATION));
            *last_in_use = recent.len();
        }
        let recall = || Arc::new(Mutex::new(succeeded.remove(&name.id).unwrap_or_default()));
        Origin { lineage: recent.entry(name.id).or_insert_with(recall).clone(), generation: name.generation }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_frame_is_refused_however_many_queues_have_come_since_its_successor() {
        let (memory, lineages, key) = (Memory::default(), Lineages::default(), Key(1));
        memory.grant(key);
        let is_served = |id, generation| {
            let origin = lineages.origin(QueueName { id, generation });
            Access { memory: &memory, origin: &origin, key }.enter().is_ok()
        };
        assert!(is_served(0, 2));
        assert!((1..200_000).all(|id| is_served(id, 1)));
        assert_eq!([is_served(0, 1), is_served(0, 2), is_served(1, 1)], [false, true, true]);
    }

    #[test]
    fn queues_that_never_broke_are_forgotten() {
        let lineages = Lineages::default();
        for id in 0..200_000 {
            *lock(&lineages.origin(QueueName { id, generation: 1 }).lineage) = 1;
        }
        let known = lock(&lineages.0);
        assert!(known.recent.len() + known.succeeded.len() <= IDLE_LINEAGES_MAX);
    }
}
