//! Tells the library's own long work from a pause.
//!
//! A pause is a gap between two moments at which a client is known to have run. Work on millions of records takes seconds
//! between two turns of the engine, much of it in single copies and in the allocator, and the process may be stopped in
//! the middle of it. So while a thread does such work, a *lookout* notes every few milliseconds that it sees it running.
//! Whatever stops the process stops the lookout too, and leaves a gap. So does any failure to post one.

use crate::clock;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// Work on fewer records takes a few milliseconds.
pub(crate) const LONG_WORK_RECORDS: usize = 1 << 16;
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// Enough for five minutes of work between two turns.
const SIGHTINGS_MAX: usize = 1 << 16;

/// The parts of [`Watch::duty`]: whether there is a lookout, and above that how many pieces of work are under way.
const POSTED: usize = 1;
const ONE_WORK: usize = 2;

thread_local! {
    static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) };
}

/// What is known of one thread.
struct Watch {
    /// A forked child has no lookout, and begins afresh.
    process: u32,
    duty: Arc<AtomicUsize>,
    reporting: Sender<Duration>,
    reports: Receiver<Duration>,
    /// When it was seen at work, since the machine's boot, oldest first.
    sightings: VecDeque<Duration>,
}

impl Watch {
    fn new() -> Watch {
        let (reporting, reports) = mpsc::channel();
        Watch {
            process: std::process::id(),
            duty: Arc::default(),
            reporting,
            reports,
            sightings: VecDeque::new(),
        }
    }

    fn is_of_this_process(&self) -> bool {
        self.process == std::process::id()
    }

    fn take_reports(&mut self) {
        self.sightings.extend(self.reports.try_iter());
        self.sightings.drain(..self.sightings.len().saturating_sub(SIGHTINGS_MAX));
    }

    fn note_now(&mut self) {
        self.take_reports();
        let now = clock::since_boot();
        if self.sightings.back().is_none_or(|&last| now > last + LOOK_INTERVAL) {
            self.sightings.push_back(now);
        }
    }

    fn post_lookout(&self) -> std::io::Result<()> {
        let status = File::open("/proc/thread-self/stat")?;
        let (duty, reporting) = (Arc::clone(&self.duty), self.reporting.clone());
        let look_out = move || {
            loop {
                std::thread::sleep(LOOK_INTERVAL);
                if duty.compare_exchange(POSTED, 0, SeqCst, SeqCst).is_ok() {
                    return;
                }
                let now = clock::since_boot();
                if is_running(&status) && reporting.send(now).is_err() {
                    return;
                }
            }
        };
        std::thread::Builder::new().name("farline-lookout".into()).spawn(look_out).map(drop)
    }
}

/// Whether the thread is on a processor, or waits only for one. Its state follows its name, which may hold anything.
fn is_running(status: &File) -> bool {
    let mut start = [0; 64];
    let length = status.read_at(&mut start, 0).unwrap_or(0);
    start[..length].rsplit(|&byte| byte == b')').next().is_some_and(|rest| rest.starts_with(b" R"))
}

/// For the bindings: until this is dropped, the time for which this thread runs is no pause of its clients.
#[doc(hidden)]
#[derive(Debug)]
#[must_use]
pub struct OwnWork {
    duty: Arc<AtomicUsize>,
}

impl OwnWork {
    /// `None` if work on so many records is short anyway.
    #[inline]
    pub fn on(records: usize) -> Option<OwnWork> {
        (records >= LONG_WORK_RECORDS).then(OwnWork::begin).flatten()
    }

    /// `None` if the thread is ending.
    #[cold]
    pub(crate) fn begin() -> Option<OwnWork> {
        let begin = |watch: &RefCell<Option<Watch>>| {
            let mut watch = watch.borrow_mut();
            std::mem::forget(watch.take_if(|watch| !watch.is_of_this_process()));
            let watch = watch.get_or_insert_with(Watch::new);
            watch.note_now();
            watch.duty.fetch_add(ONE_WORK, SeqCst);
            if watch.duty.fetch_or(POSTED, SeqCst) & POSTED == 0 && watch.post_lookout().is_err() {
                watch.duty.fetch_and(!POSTED, SeqCst);
            }
            OwnWork { duty: Arc::clone(&watch.duty) }
        };
        WATCH.try_with(begin).ok()
    }
}

impl Drop for OwnWork {
    fn drop(&mut self) {
        self.duty.fetch_sub(ONE_WORK, SeqCst);
        with_watch(Watch::note_now);
    }
}

fn with_watch(work: impl FnOnce(&mut Watch)) {
    let _ =
        WATCH.try_with(|watch| watch.borrow_mut().as_mut().filter(|it| it.is_of_this_process()).map(work));
}

/// Gives `note` each moment after this one at which this thread was seen at the library's work. All are since boot.
#[cold]
pub(crate) fn sightings_after(moment: Duration, note: impl FnMut(Duration)) {
    with_watch(|watch| {
        watch.take_reports();
        let first = watch.sightings.partition_point(|&seen| seen <= moment);
        watch.sightings.range(first..).copied().for_each(note);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_sightings(work: impl FnOnce(Duration)) -> usize {
        let (began, mut count) = (clock::since_boot(), 0);
        work(began);
        sightings_after(began, |_| count += 1);
        count
    }

    #[test]
    fn a_thread_is_seen_only_while_it_runs_and_only_at_the_librarys_work() {
        let spin = |began| while clock::since_boot() < began + Duration::from_secs(1) {};
        assert_eq!(count_sightings(spin), 0);
        let _work = OwnWork::begin();
        assert!(count_sightings(spin) > 10);
        assert!(count_sightings(|_| std::thread::sleep(Duration::from_secs(2))) < 100);
    }
}
