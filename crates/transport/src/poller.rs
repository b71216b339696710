//! Waiting for many sockets, which the kernel keeps registered between waits.
//!
//! A socket is found ready for as long as it is, as with [`wait_for`](crate::waker::wait_for), so its owner may read
//! as little as it likes. That is why this is not mio, which reports only changes.

use crate::Waker;
use crate::connection::Connection;
use crate::waker::Readiness;
use foldhash::HashMap;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::net::{Shutdown, shutdown};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

const TIMER: Token = Token(0);
const WAKER: Token = Token(1);
const FIRST_EVENTS: usize = 80;

/// Stands for one socket. Tokens never repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(pub u64);

#[derive(Clone, Copy, Debug)]
pub struct Registration {
    token: Token,
    flags: EventFlags,
}

pub struct Poller {
    epoll: OwnedFd,
    /// The wait's own timeout would be rounded up to a millisecond, and set anew for each wait.
    timer: OwnedFd,
    timer_due: Option<Instant>,
    last_token: Token,
    found: HashMap<Token, Readiness>,
    /// Those that the kernel has refused to watch since the last wait.
    refused: Vec<Token>,
}

impl Poller {
    pub fn new(waker: &Waker) -> io::Result<Poller> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(&epoll, &timer, EventData::new_u64(TIMER.0), EventFlags::IN | EventFlags::ET)?;
        epoll::add(&epoll, waker.descriptor(), EventData::new_u64(WAKER.0), EventFlags::IN)?;
        let (found, refused) = Default::default();
        Ok(Poller { epoll, timer, timer_due: None, last_token: WAKER, found, refused })
    }

    /// Has waits end when the connection can be read, or written if it is blocked now. It costs a system call only if that is news.
    pub fn watch(&mut self, connection: &Connection) -> Token {
        self.watch_if_reading(connection, true)
    }

    /// A socket that has failed is found readable in any case. One that the kernel cannot watch is made to fail.
    pub fn watch_if_reading(&mut self, connection: &Connection, is_reading: bool) -> Token {
        let (socket, mut flags) = (&connection.socket, EventFlags::empty());
        flags.set(EventFlags::IN, is_reading);
        flags.set(EventFlags::OUT, connection.awaits_socket());
        let (token, outcome) = match socket.registration.get() {
            Some(known) if known.flags == flags => return known.token,
            Some(Registration { token, .. }) => {
                (token, epoll::modify(&self.epoll, socket, EventData::new_u64(token.0), flags))
            }
            None => {
                self.last_token.0 += 1;
                (
                    self.last_token,
                    epoll::add(&self.epoll, socket, EventData::new_u64(self.last_token.0), flags),
                )
            }
        };
        match outcome {
            Ok(()) => socket.registration.set(Some(Registration { token, flags })),
            Err(error) => {
                tracing::warn!("closing a link that cannot be watched: {error}");
                let _ = shutdown(socket, Shutdown::Both);
                // Nobody asks for these flags, so it is tried again until its owner has come to its end.
                socket.registration.set(Some(Registration { token, flags: EventFlags::ERR }));
                self.refused.push(token);
            }
        }
        token
    }

    /// Finds every socket that is ready. It may return early with none.
    pub fn wait(&mut self, timeout: Duration) {
        self.found.clear();
        self.found
            .extend(self.refused.drain(..).map(|it| (it, Readiness { readable: true, writable: false })));
        let mut may_sleep = self.found.is_empty() && !timeout.is_zero();
        if may_sleep {
            self.set_timer(timeout);
        }
        let mut events = Vec::with_capacity(FIRST_EVENTS);
        // A wait that was interrupted, or had no room for all that it found, would pass for silence on some sockets.
        loop {
            events.clear();
            let timeout = (!may_sleep).then(Timespec::default);
            match epoll::wait(&self.epoll, spare_capacity(&mut events), timeout.as_ref()) {
                Ok(count) if count < events.capacity() => break,
                Ok(count) => events.reserve(count),
                Err(error) => assert_eq!(error, rustix::io::Errno::INTR, "waiting for links failed"),
            }
            may_sleep = false;
        }
        for Event { flags, data, .. } in events {
            let (readable, writable) = (flags.intersects(!EventFlags::OUT), flags.contains(EventFlags::OUT));
            self.found.insert(Token(data.u64()), Readiness { readable, writable });
        }
    }

    /// A timer that is yet to run out, and will do so soon enough, is left as it is.
    fn set_timer(&mut self, timeout: Duration) {
        let now = Instant::now();
        if let (Some(due), Ok(it_value)) = (now.checked_add(timeout), Timespec::try_from(timeout))
            && self.timer_due.is_none_or(|set| set <= now || set > due + timeout / 16)
        {
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
            self.timer_due = Some(due);
        }
    }

    /// What the last wait found on a connection. That is nothing if it was not watched.
    pub fn found(&self, connection: &Connection) -> Readiness {
        let found = connection.socket.registration.get().and_then(|it| self.found.get(&it.token));
        found.copied().unwrap_or_default()
    }

    /// All on which it found anything.
    pub fn ready(&self) -> impl Iterator<Item = Token> {
        self.found.keys().copied()
    }

    pub fn was_woken(&self) -> bool {
        self.found.contains_key(&WAKER)
    }
}
