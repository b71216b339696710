//! Waiting for sockets, and waking a thread that does so.

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};
use smallvec::SmallVec;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Ends the wait of one thread, from any other. A wake that comes before the wait is not lost.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Signal>);

#[derive(Debug)]
struct Signal {
    event: OwnedFd,
    pending: AtomicBool,
}

impl Waker {
    /// A waker that has not been woken.
    pub fn new() -> io::Result<Waker> {
        let event = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Waker(Arc::new(Signal { event, pending: AtomicBool::new(false) })))
    }

    /// Wakes the thread, which then sees all that was done before this call.
    pub fn wake(&self) {
        if !self.0.pending.swap(true, AcqRel) {
            // This fails only when the count is full, which wakes the thread too.
            let _ = rustix::io::write(&self.0.event, &1u64.to_ne_bytes());
        }
    }

    /// Sleeps until it is woken, or for `timeout`.
    pub fn wait(&self, timeout: Duration) {
        wait_for(std::iter::once(self.interest()), timeout);
        self.reset();
    }

    /// Takes the pending wake. The caller looks for work afterwards, so a wake that is skipped
    /// between the two steps here has still been heard.
    pub(crate) fn reset(&self) {
        if rustix::io::read(&self.0.event, &mut [0; 8]).is_ok() {
            self.0.pending.swap(false, AcqRel);
        }
    }

    pub(crate) fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.event.as_fd()
    }

    pub(crate) fn interest(&self) -> PollFd<'_> {
        PollFd::new(&self.0.event, PollFlags::IN)
    }
}

/// What a wait found on one descriptor.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Readiness {
    /// A read will not block: there are bytes, or the end, or an error.
    pub readable: bool,
    pub writable: bool,
}

/// Enough for a link to each of 64 machines, and then some, without allocating.
const INLINE_DESCRIPTORS: usize = 96;

/// Waits until a descriptor is ready, and yields the state of each. Unlike `epoll_wait`, this keeps
/// timeouts shorter than a millisecond.
pub(crate) fn wait_for<'a, I: Iterator<Item = PollFd<'a>>>(
    interests: I,
    timeout: Duration,
) -> smallvec::IntoIter<[Readiness; INLINE_DESCRIPTORS]> {
    let mut descriptors: SmallVec<[PollFd; INLINE_DESCRIPTORS]> = interests.collect();
    let timeout = Timespec::try_from(timeout).ok();
    // Otherwise an interrupted wait would pass for silence on every socket.
    if rustix::event::poll(&mut descriptors, timeout.as_ref()).is_err() {
        let _ = rustix::event::poll(&mut descriptors, Some(&Timespec::default()));
    }
    let states = descriptors.iter().map(|descriptor| Readiness {
        readable: descriptor.revents().intersects(!PollFlags::OUT),
        writable: descriptor.revents().contains(PollFlags::OUT),
    });
    states.collect::<SmallVec<_>>().into_iter()
}

/// Hands things to a thread that waits on sockets. Each sender bounds what it sends.
#[derive(Debug)]
pub(crate) struct Mailbox<T> {
    /// `None` once the thread has been told to stop.
    items: Mutex<Option<Vec<T>>>,
    pub waker: Waker,
}

impl<T> Mailbox<T> {
    pub fn new() -> io::Result<Mailbox<T>> {
        Ok(Mailbox { items: Mutex::new(Some(Vec::new())), waker: Waker::new()? })
    }

    pub fn send(&self, item: T) {
        if let Some(items) = &mut *lock(&self.items) {
            items.push(item);
        }
        self.waker.wake();
    }

    pub fn close(&self) {
        *lock(&self.items) = None;
        self.waker.wake();
    }

    /// All that was sent, or `None` if the thread should stop.
    pub fn take(&self) -> Option<Vec<T>> {
        self.waker.reset();
        lock(&self.items).as_mut().map(std::mem::take)
    }
}

/// Nothing that this crate keeps under a mutex can be left half changed by a panic.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
