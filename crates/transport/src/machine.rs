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
    /// Any standby or path probe, to whichever agent.
    Trial,
}

/// Says when an agent may be called again.
#[derive(Clone, Debug, Default)]
pub struct CallPacer {
    by_agent: Option<BackOff>,
    /// In a large cluster, bounds the trials for all agents together.
    in_all: Option<BackOff>,
}

impl CallPacer {
    /// A node's own calls never wait. They do not grow with its clients, and it judges the others by them.
    pub fn for_endpoint(secret: &Secret) -> CallPacer {
        CallPacer { by_agent: (!secret.is_for_node).then(|| machine_back_off(secret)), in_all: None }
    }

    /// A relay calls for all its clients, so it does not wait for a turn among them.
    pub fn for_relay() -> CallPacer {
        CallPacer { by_agent: Some(private_back_off()), in_all: None }
    }

    /// A machine that is overloaded finds all its paths slow. Trials of hundreds would keep it so.
    pub fn bound_trials(&mut self) {
        self.in_all.get_or_insert_with(|| self.by_agent.clone().unwrap_or_else(private_back_off));
    }

    fn back_off(&self, call: Call) -> Option<&BackOff> {
        if let Call::Trial = call { self.in_all.as_ref() } else { self.by_agent.as_ref() }
    }

    /// The turn for a standby or a path probe.
    pub fn take_trial(&self, call: Call) -> bool {
        self.take_turn(call) && self.take_turn(Call::Trial)
    }

    pub fn take_turn(&self, call: Call) -> bool {
        let gap = if let Call::Bridged(_) = call { BRIDGED_GAP } else { DIRECT_GAP };
        self.back_off(call).is_none_or(|back_off| back_off.take_turn(call, gap, since_boot()))
    }

    pub fn succeed(&self, call: Call, took: Duration) {
        self.back_off(call).into_iter().for_each(|back_off| back_off.succeed(call, took, since_boot()));
    }
}

pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
