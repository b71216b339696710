//! Makes a node's *knocks*: calls that only find out whether a new link to a member can be opened.

use crate::Secret;
use crate::link::Link;
use crate::paths::timing::SILENCE_LIMIT;
use crate::waker::wait_for;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// The knocks that are under way. Nobody waits on their sockets, so they move on whenever they are asked about.
#[derive(Debug)]
pub struct Knocker {
    secret: Secret,
    /// Each with the time at which it was sent.
    calls: Vec<(Link, Instant)>,
}

impl Knocker {
    /// It calls nobody yet.
    pub fn new(secret: Secret) -> Knocker {
        Knocker { secret, calls: Vec::new() }
    }

    /// One lost packet must not make a member seem shut, so knocks overlap. But a paused member finds those that its
    /// kernel has taken when it wakes, and needs no crowd of them.
    pub fn knock(&mut self, member: SocketAddr) {
        if !self.calls.iter().any(|(link, _)| link.address() == member && link.is_connected())
            && let Ok(mut link) = Link::knock(member, &self.secret)
        {
            link.send();
            self.calls.push((link, Instant::now()));
        }
    }

    /// The members that have shaken hands since this was last asked.
    pub fn take_answered(&mut self) -> Vec<SocketAddr> {
        if self.calls.is_empty() {
            return Vec::new();
        }
        let looked = Instant::now();
        let mut found = wait_for(self.calls.iter().map(|(link, _)| link.interest()), Duration::ZERO);
        self.calls.retain_mut(|(link, sent)| {
            let is_alive = link.turn(found.next().unwrap_or_default(), |_, _| Ok(())).is_ok();
            is_alive && looked < *sent + SILENCE_LIMIT
        });
        self.calls.extract_if(.., |(link, _)| link.is_established()).map(|(link, _)| link.address()).collect()
    }
}
