//! Carries the node's log lines to standard error, on a thread of its own.
//!
//! All nodes log the same events, often to the same disk. So a log that fails, fills or blocks must cost nothing
//! but lines: three copies are no help against what stops every node. The lines that are lost are counted.

use nix::sys::signal::{SigSet, Signal};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Several thousand lines, which is more than any failover logs.
const WAITING_BYTES_MAX: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_LIMIT: Duration = Duration::from_secs(2);

// A process has one standard error, and so one of each of these.
static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0 });
static CHANGED: Condvar = Condvar::new();
static LINES_LOST: AtomicU64 = AtomicU64::new(0);

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With those of the line that is being written.
    bytes: usize,
}

/// Takes each write as one line of the log. It never fails, and never waits for the log.
#[derive(Clone, Copy, Debug)]
pub struct LogQueue(());

impl LogQueue {
    /// Starts the thread. A process does this once.
    pub fn start() -> io::Result<LogQueue> {
        std::thread::Builder::new().name("log".into()).spawn(write_lines)?;
        Ok(LogQueue(()))
    }

    /// Queues a line, which must end in a newline, or counts it as lost.
    pub fn push(self, line: &[u8]) {
        let mut queue = queue();
        if queue.bytes + line.len() > WAITING_BYTES_MAX {
            LINES_LOST.fetch_add(1, Relaxed);
            return;
        }
        queue.bytes += line.len();
        queue.lines.push_back(line.to_vec());
        CHANGED.notify_all();
    }

    /// Gives the lines that wait a moment to be written, before the process ends.
    pub fn finish(self) {
        drop(CHANGED.wait_timeout_while(queue(), FLUSH_LIMIT, |queue| queue.bytes > 0));
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// How many lines found the queue full, or could not be written.
pub fn lines_lost() -> u64 {
    LINES_LOST.load(Relaxed)
}

/// Takes the lines that wait, unless that would mean waiting for the queue.
pub fn take_lines() -> VecDeque<Vec<u8>> {
    QUEUE.try_lock().map(|mut queue| std::mem::take(&mut queue.lines)).unwrap_or_default()
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_lines() {
    // A terminal with `stty tostop` would otherwise stop every node in its background at the next line.
    let _cannot_fail = SigSet::from(Signal::SIGTTOU).thread_block();
    let mut owned_up_to = 0;
    loop {
        let waited = CHANGED.wait_while(queue(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        let lost = lines_lost();
        // The note starts a line of its own, since the last before it may have been cut short.
        let note = || format!("\nfarline: {} log lines have been lost\n", lost - owned_up_to);
        if lost > owned_up_to && write_whole(note().as_bytes()).is_ok() {
            owned_up_to = lost;
        }
        if write_whole(&line).is_err() {
            LINES_LOST.fetch_add(1, Relaxed);
        }
        queue().bytes -= line.len();
        CHANGED.notify_all();
    }
}

/// Goes past the lock of standard error, so as not to hold that while it blocks.
fn write_whole(mut bytes: &[u8]) -> Result<(), Errno> {
    let log = io::stderr();
    while !bytes.is_empty() {
        match rustix::io::write(&log, bytes) {
            Ok(0) => return Err(Errno::IO),
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => drop(poll(&mut [PollFd::new(&log, PollFlags::OUT)], None)),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
