//! What the ferries of a machine may open: a number of calls that grows neither with its clients nor with the members.
//!
//! Its clients all reach the same agents. So only one makes offers, and the others stand by for its seat. The more agents
//! there are, the more seldom that one calls each.

use crate::Secret;
use crate::handshake::random_words;
use crate::machine::{machine_back_off, since_boot};
use farline_verbs::BackOff;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Each agent is tried again after at least this time, and each offer is renewed.
pub const RENEW_AFTER: Duration = Duration::from_secs(1);
/// What each agent adds to that time, once they are many. Its two calls then take four fifths of the budget.
const RENEWAL_PER_AGENT: Duration = Duration::from_millis(50);
/// The budget is one call in this time, and so many may be saved up.
const CALL_GAP: Duration = Duration::from_millis(20);
const BURST: u32 = 64;
/// Another client takes over from one that has been stopped or killed for so long.
const LEASE: Duration = Duration::from_millis(400);

/// How often a ferry calls each of so many agents.
pub fn renewal(agents: usize) -> Duration {
    RENEW_AFTER.max(RENEWAL_PER_AGENT * agents as u32)
}

/// For how long such a call counts. The ferry repeats it well within this time, unless it has been paused.
pub fn lifetime(agents: usize) -> Duration {
    2 * renewal(agents)
}

pub struct Budget {
    back_off: BackOff,
    holder: u16,
    /// Until when the calls so far have used it up.
    spent_until: Instant,
}

impl Budget {
    pub fn new(secret: &Secret) -> Budget {
        let holder = random_words::<1>()[0] as u16;
        Budget { back_off: machine_back_off(secret), holder, spent_until: Instant::now() }
    }

    /// Whether this ferry is the one that serves these agents for its machine. It must ask again within the lease.
    pub fn take_seat(&mut self, agents: &[SocketAddr]) -> bool {
        let mut agents = agents.to_vec();
        agents.sort_unstable();
        let has_seat = self.back_off.take_one_of(1, ("ferry", agents), self.holder, LEASE, since_boot());
        // Another is spending the budget, so this one saves nothing up.
        if !has_seat {
            self.spent_until = Instant::now() + CALL_GAP * BURST;
        }
        has_seat
    }

    /// Whether a call may be made now, which is then counted.
    pub fn take_call(&mut self) -> bool {
        let now = Instant::now();
        let may_call = self.spent_until < now + CALL_GAP * BURST;
        if may_call {
            self.spent_until = self.spent_until.max(now) + CALL_GAP;
        }
        may_call
    }
}
