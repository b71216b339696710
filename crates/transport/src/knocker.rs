//! Makes a node's *knocks*: calls that only find out whether a new link to a member can be opened.

use crate::Secret;
use crate::link::Link;
use crate::machine::{Call, CallPacer};
use crate::paths::timing::SILENCE_LIMIT;
use crate::waker::wait_for;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// The knocks that are under way. Nobody waits on their sockets, so they move on whenever they are asked about.
#[derive(Debug)]
pub struct Knocker {
    secret: Secret,
    pacer: CallPacer,
    /// The members whose knocks wait for their turns.
    held: BTreeSet<SocketAddr>,
    /// Each with the time at which it was sent.
    calls: Vec<(Link, Instant)>,
}

impl Knocker {
    /// It calls nobody yet.
    pub fn new(secret: Secret) -> Knocker {
        Knocker { secret, pacer: CallPacer::default(), held: BTreeSet::new(), calls: Vec::new() }
    }

    pub(crate) fn paced_by(self, pacer: CallPacer) -> Knocker {
        Knocker { pacer, ..self }
    }

    /// One lost packet must not make a member seem shut, so knocks overlap. But a paused member finds those that its
    /// kernel has taken when it wakes, and needs no crowd of them.
    pub fn knock(&mut self, member: SocketAddr) {
        if !self.calls.iter().any(|(link, _)| link.address() == member && link.is_connected()) {
            self.held.insert(member);
            self.send_due();
        }
    }

    fn send_due(&mut self) {
        for member in self.held.extract_if(.., |&member| self.pacer.take_turn(Call::Direct(member))) {
            if let Ok(mut link) = Link::knock(member, &self.secret) {
                link.send();
                self.calls.push((link, Instant::now()));
            }
        }
    }

    /// The members that have shaken hands since this was last asked.
    pub fn take_answered(&mut self) -> Vec<SocketAddr> {
        self.send_due();
        if self.calls.is_empty() {
            return Vec::new();
        }
        let looked = Instant::now();
        let mut found = wait_for(self.calls.iter().map(|(link, _)| link.interest()), Duration::ZERO);
        self.calls.retain_mut(|(link, sent)| {
            let is_alive = link.turn(found.next().unwrap_or_default(), |_, _| Ok(())).is_ok();
            is_alive && looked < *sent + SILENCE_LIMIT
        });
        let answered = Vec::from_iter(self.calls.extract_if(.., |(link, _)| link.is_established()));
        for (link, sent) in &answered {
            self.pacer.succeed(Call::Direct(link.address()), sent.elapsed());
            self.held.remove(&link.address());
        }
        answered.iter().map(|(link, _)| link.address()).collect()
    }
}
