//! Which threads may still be at work for a guard that has been replaced or lifted.
//!
//! The library cannot see how a program passes work to the threads that share a client. So whenever a guard ends, every
//! other thread that lives is in *doubt*, and its updates are refused. An old job of a pool makes the same calls as a new
//! one, so such a thread is trusted again only once it has said that its work belongs to the present guard.

use crate::process::Process;
use farline_verbs::rules::Rule;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;

const THREADS: &str = "/proc/self/task";
/// Where a thread's `stat` has the time of its start, among the words that follow its name.
const BIRTH_WORD: usize = 19;

/// For the bindings: a thread of this process.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Thread {
    /// It is 0 if the kernel has not said.
    id: u32,
    /// In ticks since the boot. The kernel uses ids again.
    birth: u64,
}

impl Thread {
    /// The one that calls.
    pub fn current() -> Thread {
        // A forked child inherits the value, but is another thread.
        thread_local!(static KNOWN: Cell<Option<(Process, Thread)>> = const { Cell::new(None) });
        let process = Process::this();
        let known = KNOWN.get().filter(|known| known.0 == process);
        let known =
            known.unwrap_or_else(|| (process, Thread::read("/proc/thread-self/stat").unwrap_or_default()));
        KNOWN.set(Some(known));
        known.1
    }

    fn read(stat: &str) -> Option<Thread> {
        let stat = std::fs::read(stat).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let birth = stat.rsplit_once(')')?.1.split_whitespace().nth(BIRTH_WORD)?;
        Some(Thread { id: stat.split_once(' ')?.0.parse().ok()?, birth: birth.parse().ok()? })
    }
}

/// The threads that lived at one moment.
#[derive(Debug)]
struct Census {
    /// `None` if the kernel has not said. Then the times of birth must do, which are coarse.
    ids: Option<BTreeSet<u32>>,
    tick: u64,
}

impl Census {
    fn take() -> Census {
        let ids = std::fs::read_dir(THREADS)
            .ok()
            .and_then(|all| all.map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect());
        let ticks = crate::clock::since_boot() * rustix::param::clock_ticks_per_second() as u32;
        Census { ids, tick: ticks.as_secs() }
    }

    fn has(&self, thread: Thread) -> bool {
        thread.birth <= self.tick
            && self.ids.as_ref().is_none_or(|ids| thread.id == 0 || ids.contains(&thread.id))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Threads {
    /// From when the last guard ended.
    doubted: Option<Census>,
    /// From when the group set its first guard. No work of the group has started these.
    elders: Option<Census>,
    /// Those of a group that has finished with this member, and has had the client to itself.
    freed: Option<Census>,
    pub are_all_trusted: bool,
    trusted: BTreeSet<Thread>,
    refused: BTreeSet<Thread>,
}

impl Threads {
    /// A group sets its first guard.
    pub fn enter(&mut self) {
        self.refused.clear();
        self.elders = Some(Census::take());
        self.trusted.insert(Thread::current());
    }

    /// The caller says that it has no work of an earlier guard.
    pub fn trust_caller(&mut self) {
        self.refused.remove(&Thread::current());
        self.trusted.insert(Thread::current());
    }

    /// A guard ends.
    pub fn doubt(&mut self) {
        self.refused.clear();
        self.trusted = [Thread::current()].into();
        (self.doubted, self.freed, self.are_all_trusted) = (Some(Census::take()), None, false);
    }

    /// The group has lifted its guard. The program goes on in the thread that calls.
    pub fn leave(&mut self, has_finished: bool) {
        if let Some(elders) = self.elders.take().filter(|_| has_finished && self.are_all_trusted) {
            self.freed = Some(elders);
        }
        self.are_all_trusted = false;
        self.trusted.insert(Thread::current());
    }

    pub fn admit(&mut self, thread: impl FnOnce() -> Thread) -> bool {
        let Some(doubted) = self.doubted.as_ref().filter(|_| !self.are_all_trusted && Rule::G4.holds())
        else {
            return true;
        };
        let thread = thread();
        let is_free = || self.freed.as_ref().is_some_and(|freed| freed.has(thread));
        let is_admitted = self.trusted.contains(&thread) || is_free() || !doubted.has(thread);
        if !is_admitted {
            self.refused.insert(thread);
        }
        is_admitted
    }

    /// Whether what was refused may have been work of the present generation.
    pub fn has_refused_one_that_lives(&mut self) -> bool {
        self.refused
            .retain(|thread| thread.id == 0 || Path::new(THREADS).join(thread.id.to_string()).exists());
        !self.refused.is_empty()
    }
}
