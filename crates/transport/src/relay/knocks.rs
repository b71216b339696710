//! Finds the members that take no new links, though their old ones may work.
//!
//! No bridge leads to such a member, since a bridge opens a new link too, and the monitors' probes go by old ones. So a
//! relay that is asked for a bridge also *knocks*: it calls that member for itself, until a handshake succeeds. What it
//! finds is then its node's own word, whatever may be wrong with the one who asked.

use crate::handshake::Purpose;
use crate::link::{Link, SILENCE_LIMIT};
use crate::scouts::{BRIDGED_INTERVAL, Scouts};
use crate::waker::{Readiness, lock};
use rustix::event::PollFd;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A member is *shut* when it has been knocked at in vain for this long.
const SHUT_AFTER: Duration = Duration::from_secs(1);

/// The members that are shut, as the relay last found.
pub type Shut = Arc<Mutex<Vec<SocketAddr>>>;

pub struct Knocks {
    doors: Vec<Door>,
    shut: Shut,
}

/// A member that has yet to answer.
struct Door {
    address: SocketAddr,
    since: Instant,
    next_knock: Instant,
    /// Each with the time at which it is given up.
    knocks: Vec<(Link, Instant)>,
}

impl Knocks {
    pub fn new(shut: Shut) -> Knocks {
        Knocks { doors: Vec::new(), shut }
    }

    pub fn begin(&mut self, address: SocketAddr, now: Instant) {
        if self.doors.iter().all(|door| door.address != address) {
            self.doors.push(Door { address, since: now, next_knock: now, knocks: Vec::new() });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.doors.is_empty()
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.doors.iter().flat_map(|door| &door.knocks).map(|(link, _)| link.interest())
    }

    /// Acts on what a wait found for each of the [`interests`](Self::interests). It goes on with a member that trails,
    /// which would otherwise come back while it is still shut.
    pub fn turn(&mut self, mut next: impl FnMut() -> Readiness, looked: Instant, scouts: &Scouts) {
        if self.is_idle() {
            return;
        }
        self.doors.retain_mut(|door| {
            let is_wanted = !door.is_answered(&mut next, looked) && scouts.is_neighbour(door.address);
            if is_wanted {
                door.knock_if_due(looked, scouts);
            }
            is_wanted
        });
        let shut = self.doors.iter().filter(|door| looked >= door.since + SHUT_AFTER);
        *lock(&self.shut) = shut.map(|door| door.address).collect();
    }
}

impl Door {
    fn is_answered(&mut self, mut next: impl FnMut() -> Readiness, looked: Instant) -> bool {
        self.knocks.retain_mut(|(link, limit)| link.turn(next(), |_, _| Ok(())).is_ok() && looked < *limit);
        self.knocks.iter().any(|(link, _)| link.is_established())
    }

    /// One lost packet must not make a member shut, so knocks overlap. But a paused member finds those that its kernel
    /// has taken when it wakes, and needs no crowd of them.
    fn knock_if_due(&mut self, looked: Instant, scouts: &Scouts) {
        if looked >= self.next_knock && !self.knocks.iter().any(|(link, _)| link.is_connected()) {
            self.next_knock = looked + BRIDGED_INTERVAL;
            if let Ok(mut link) = Link::open(self.address, scouts.secret(), Purpose::Serve) {
                link.send();
                self.knocks.push((link, looked + SILENCE_LIMIT));
            }
        }
    }
}
