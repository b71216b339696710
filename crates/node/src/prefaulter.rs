//! Touches fresh memory on threads of its own. The first touch costs seconds for each GiB, which
//! neither a commit nor a failover can afford.

use farline_verbs::Region;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, Weak};

const THREADS_MAX: usize = 4;
/// Short enough that the threads share even one shard.
const STEP_BYTES: u64 = 4 << 20;

enum Chore {
    Prefault(Weak<Region>, Range<u64>),
    Release(Arc<Region>),
}

/// The queue holds at most the node's own memory, in steps.
pub struct Prefaulter {
    queue: Sender<Chore>,
    untouched_bytes: Arc<AtomicU64>,
}

impl Prefaulter {
    pub fn start() -> std::io::Result<Prefaulter> {
        let (queue, ranges) = channel();
        let (ranges, untouched_bytes) = (Arc::new(Mutex::new(ranges)), Arc::new(AtomicU64::new(0)));
        for _ in 0..crate::machine::cores().min(THREADS_MAX) {
            let (ranges, untouched_bytes) = (Arc::clone(&ranges), Arc::clone(&untouched_bytes));
            let next = move || ranges.lock().ok()?.recv().ok();
            std::thread::Builder::new().name("prefaulter".into()).spawn(move || {
                while let Some(chore) = next() {
                    match chore {
                        Chore::Prefault(region, range) => {
                            // A table may be dropped before its turn comes.
                            region.upgrade().inspect(|region| region.touch(range.clone()));
                            untouched_bytes.fetch_sub(range.end - range.start, Relaxed);
                        }
                        Chore::Release(region) => drop(region),
                    }
                }
            })?;
        }
        Ok(Prefaulter { queue, untouched_bytes })
    }

    pub fn touch(&self, region: &Arc<Region>, range: Range<u64>) {
        self.untouched_bytes.fetch_add(range.end - range.start, Relaxed);
        for start in range.clone().step_by(STEP_BYTES as usize) {
            let step = start..range.end.min(start + STEP_BYTES);
            self.send(Chore::Prefault(Arc::downgrade(region), step));
        }
    }

    pub fn release(&self, region: Arc<Region>) {
        self.send(Chore::Release(region));
    }

    fn send(&self, chore: Chore) {
        self.queue.send(chore).expect("the prefaulters run as long as the node");
    }

    pub fn untouched_bytes(&self) -> u64 {
        self.untouched_bytes.load(Relaxed)
    }
}
