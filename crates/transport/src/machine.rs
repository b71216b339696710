//! The [`BackOff`] that the clients of this machine share, and how calls are paced by it.

use crate::Secret;
use crate::socket::source_address;
use farline_verbs::{BackOff, Region};
use once_cell::race::OnceBox;
use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

/// The least time between two calls of one agent, once calls have been in vain. It is what one client leaves between two.
pub const DIRECT_GAP: Duration = Duration::from_millis(25);
/// The same for calls over a bridge, each of which costs another node a handshake and a call.
const BRIDGED_GAP: Duration = Duration::from_millis(50);
/// An agent is missed after so many calls in a row without an answer. Up to then, other faults do not delay the way round a new one.
const FREE_CALLS: u8 = 8;
const BUDGET: &str = "calls in vain";

/// It takes no lock, which a child that was forked meanwhile would find held for ever.
static TABLE: OnceBox<Arc<Region>> = OnceBox::new();

/// The back-off of this user's clients of one cluster, among those that have the same network. Its clock is the time
/// since the machine started.
pub fn machine_back_off(secret: &Secret) -> BackOff {
    let table = TABLE.get_or_init(|| {
        Box::new(shared_table().map(Arc::new).unwrap_or_else(|error| {
            tracing::warn!("this process backs off apart from the others, for want of /dev/shm: {error}");
            private_table()
        }))
    });
    let network = std::fs::metadata("/proc/thread-self/ns/net").map(|it| it.ino()).ok();
    BackOff::new(table.clone(), secret.scope(&format!("{network:?} {:?}", source_address())))
}

/// There is one file for each user. It holds nothing that matters after two seconds, and may be removed at any time.
fn shared_table() -> io::Result<Region> {
    let user = rustix::process::geteuid().as_raw();
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let path = format!("/dev/shm/farline-back-off-{user}");
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    // Whoever can shorten the file can end this process.
    if file.metadata().map(|it| it.uid() != user || it.mode() & 0o077 != 0)? {
        return Err(io::Error::other("its file there is open to another user"));
    }
    // So would making it longer than `ulimit -f` allows.
    if getrlimit(Resource::Fsize).current.is_some_and(|bytes| bytes < BackOff::TABLE_BYTES) {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    // And so could a page for which there is no room when it is first touched.
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, BackOff::TABLE_BYTES)?;
    Region::of_file(&file, BackOff::TABLE_BYTES)
}

fn private_table() -> Arc<Region> {
    Arc::new(Region::new(BackOff::TABLE_BYTES).expect("there is memory for so small a table"))
}

fn private_back_off() -> BackOff {
    BackOff::new(private_table(), fastrand::u64(..))
}

/// What a call is meant to reach, and how.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Call {
    Direct(SocketAddr),
    /// Over any bridge.
    Bridged(SocketAddr),
}

impl Call {
    fn gap(self) -> Duration {
        if let Call::Bridged(_) = self { BRIDGED_GAP } else { DIRECT_GAP }
    }
}

/// Says when an agent may be called again.
///
/// The calls to all the agents that are *missed* come out of one budget, so they grow neither with the callers nor with the
/// members. An answer from one of those ends that for it, and lets more calls go to the others.
#[derive(Clone, Debug, Default)]
pub struct CallPacer {
    back_off: Option<BackOff>,
    /// Whether only its trials wait.
    is_judging: bool,
    /// Whether every trial comes out of the budget.
    bounds_trials: bool,
}

impl CallPacer {
    /// A node's own links never wait. They do not grow with its clients, and it judges the others by them.
    pub fn for_endpoint(secret: &Secret) -> CallPacer {
        let back_off = if secret.is_for_node { private_back_off() } else { machine_back_off(secret) };
        CallPacer { back_off: Some(back_off), is_judging: secret.is_for_node, bounds_trials: false }
    }

    /// A relay calls for all its clients, so it does not wait for a turn among them. Its node's knocks share this.
    pub fn for_agent() -> CallPacer {
        CallPacer { back_off: Some(private_back_off()), ..CallPacer::default() }
    }

    /// A machine that is overloaded finds all its paths slow. Trials of hundreds would keep it so.
    pub fn bound_trials(&mut self) {
        self.bounds_trials = true;
    }

    /// The turn for a standby or a path probe.
    pub fn take_trial(&self, call: Call) -> bool {
        self.take(call, self.bounds_trials)
    }

    pub fn take_turn(&self, call: Call) -> bool {
        self.is_judging || self.take(call, false)
    }

    fn take(&self, call: Call, is_never_free: bool) -> bool {
        let Some(back_off) = &self.back_off else { return true };
        let now = since_boot();
        // Each agent has its own turn first, so that one with many callers gets no more of the budget than another.
        back_off.take_turn(call, call.gap(), now)
            && ((back_off.count_miss(call, now) <= FREE_CALLS && !is_never_free)
                || back_off.take_turn(BUDGET, call.gap(), now))
    }

    pub fn succeed(&self, call: Call, took: Duration) {
        let Some(back_off) = &self.back_off else { return };
        let now = since_boot();
        back_off.succeed(call, took, now);
        if back_off.end_misses(call, now) > FREE_CALLS {
            // The call may have waited for the fault to end, so its time shows no queue.
            back_off.succeed(BUDGET, Duration::ZERO, now);
        }
    }

    /// A standby or a path probe has passed its trial.
    pub fn pass_trial(&self, took: Duration) {
        let back_off = self.back_off.iter().filter(|_| self.bounds_trials);
        back_off.for_each(|back_off| back_off.succeed(BUDGET, took, since_boot()));
    }
}

pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
