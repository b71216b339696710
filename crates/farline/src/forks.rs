//! Counts the program's forks. One of a large program holds all its threads up, but that is its own work, and no stop.
//!
//! A child inherits every lock that another thread held, and nobody ever frees it. So a client has no static lock.

use once_cell::race::OnceBool;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

static BEGUN: AtomicU64 = AtomicU64::new(0);
static ENDED: AtomicU64 = AtomicU64::new(0);
/// It wraps, and means nothing while a fork is under way.
static WORK_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

/// Two libraries do make something under such a lock. So they do it while this one is loaded, before any call.
#[expect(unsafe_code, reason = "only the loader runs before every call")]
#[used]
// SAFETY: the loader calls each function in this section once. This one needs nothing that `main` sets up.
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = {
    extern "C" fn prepare() {
        farline_config::prepare_for_forks();
        farline_transport::prepare_for_forks();
    }
    prepare
};

/// Those that have ended by some moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Forks {
    count: u64,
    work_nanoseconds: u64,
}

impl Forks {
    /// `None` while one is under way. The count begins with the first call.
    pub fn so_far() -> Option<Forks> {
        // A lock might be held in the parent at the moment of a fork.
        static IS_COUNTING: OnceBool = OnceBool::new();
        #[expect(unsafe_code, reason = "no library wraps this call")]
        // SAFETY: the handlers only read a clock and change atomics, which is allowed even in a signal's handler.
        IS_COUNTING
            .get_or_init(|| unsafe { nix::libc::pthread_atfork(Some(begin), Some(end), Some(end)) } == 0);
        let (count, work_nanoseconds) = (ENDED.load(SeqCst), WORK_NANOSECONDS.load(SeqCst));
        (BEGUN.load(SeqCst) == count).then_some(Forks { count, work_nanoseconds })
    }

    /// How many there have been since, and for how long their threads ran in them.
    pub fn since(self, earlier: Forks) -> (u64, Duration) {
        let work = self.work_nanoseconds.wrapping_sub(earlier.work_nanoseconds);
        (self.count - earlier.count, Duration::from_nanos(work))
    }
}

extern "C" fn begin() {
    BEGUN.fetch_add(1, SeqCst);
    WORK_NANOSECONDS.fetch_sub(nanoseconds_run(), SeqCst);
}

extern "C" fn end() {
    WORK_NANOSECONDS.fetch_add(nanoseconds_run(), SeqCst);
    ENDED.fetch_add(1, SeqCst);
}

fn nanoseconds_run() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).map_or(0, |it| it.as_nanos() as u64)
}
