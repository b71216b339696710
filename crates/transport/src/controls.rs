//! Finds out whether this machine can open links at all.
//!
//! The clients on a machine that can open none reach the members to which they had links already, and miss the others.
//! That looks as if those others were at fault. So before their node passes a complaint on, it calls the members of which
//! nobody has complained, in turn. These calls are *controls*, as those of a relay that [knocks](crate::relay::knocks) are.

use crate::Secret;
use crate::handshake::Purpose;
use crate::link::Link;
use crate::paths::timing::{BRIDGED_INTERVAL, SILENCE_LIMIT};
use crate::waker::wait_for;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// After so many controls in a row have gone unanswered, it can open no link. They are counted and not timed, so that a
/// pause of its own is no failure.
const UNANSWERED_MAX: usize = 4;
/// The pause after a control that has been answered.
const REST: Duration = Duration::from_secs(1);

/// A node's controls. Nobody waits on their sockets, so they move on whenever they are asked about.
#[derive(Debug)]
pub struct Controls {
    secret: Secret,
    /// Each with the time at which it was sent.
    calls: Vec<(Link, Instant)>,
    next_call: Option<Instant>,
    /// Whose turn it is among the members.
    turn: usize,
    unanswered: usize,
    finding: Option<bool>,
}

impl Controls {
    /// It calls nobody yet.
    pub fn new(secret: Secret) -> Controls {
        let turn = fastrand::u16(..).into();
        Controls { secret, calls: Vec::new(), next_call: None, turn, unanswered: 0, finding: None }
    }

    /// Whether a new link can be opened to any of `members`, once that is known. With none, it forgets what it has found.
    pub fn opens_links(&mut self, members: &[SocketAddr]) -> Option<bool> {
        if members.is_empty() {
            self.begin_again(None, None);
            return None;
        }
        let now = Instant::now();
        let mut found = wait_for(self.calls.iter().map(|(link, _)| link.interest()), Duration::ZERO);
        self.calls.retain_mut(|(link, sent)| {
            let is_alive = link.turn(found.next().unwrap_or_default(), |_, _| Ok(())).is_ok();
            is_alive && now < *sent + SILENCE_LIMIT
        });
        if self.calls.iter().any(|(link, _)| link.is_established()) {
            self.begin_again(Some(true), Some(now + REST));
        } else if self.next_call.is_none_or(|moment| now >= moment) {
            if self.unanswered >= UNANSWERED_MAX {
                self.finding = Some(false);
            }
            self.call(members[self.turn % members.len()], now);
        }
        self.finding
    }

    fn begin_again(&mut self, finding: Option<bool>, next_call: Option<Instant>) {
        self.calls.clear();
        (self.finding, self.next_call, self.unanswered) = (finding, next_call, 0);
    }

    fn call(&mut self, member: SocketAddr, now: Instant) {
        self.next_call = Some(now + BRIDGED_INTERVAL);
        self.turn += 1;
        self.unanswered += 1;
        if let Ok(mut link) = Link::open(member, &self.secret, Purpose::Serve) {
            link.send();
            self.calls.push((link, now));
        }
    }
}
