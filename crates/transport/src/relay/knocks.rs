//! Finds the members that take no new links, though their old ones may work.
//!
//! No bridge leads to such a member, since a bridge opens a new link too, and the monitors' probes go by old ones. So a
//! relay that is asked for a bridge also *knocks*: it calls that member for itself, until a handshake succeeds. What it
//! finds is then its node's own word, whatever may be wrong with the one who asked.
//!
//! A knock also fails if this machine can open no connection. So while one goes unanswered, the relay knocks at the other
//! members in turn, as *controls*. It blames a member only for the time in which some control has been answered.

use crate::handshake::Purpose;
use crate::link::Link;
use crate::path_finder::PathFinder;
use crate::paths::timing::{BRIDGED_INTERVAL, SILENCE_LIMIT};
use crate::poller::Poller;
use crate::waker::lock;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A member is *unanswering* when it has been knocked at in vain for this long.
const UNANSWERING_AFTER: Duration = Duration::from_secs(1);
/// It is *shut* when controls have been answered for this much of that time. A fault of this machine's own may have ended
/// just before the first of them, so this leaves room for two more knocks.
const SHUT_AFTER: Duration = Duration::from_millis(700);

/// What the relay last found.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The members to which it can open no link, whosever fault that is.
    pub unanswering: Vec<SocketAddr>,
    /// Those of them that are to blame, since it can open links to others.
    pub shut: Vec<SocketAddr>,
}

pub struct Knocks {
    doors: Vec<Door>,
    controls: Vec<Knock>,
    /// Whom the last control went to, and when.
    last_control: Option<(SocketAddr, Instant)>,
    findings: Arc<Mutex<Findings>>,
}

/// A member that has yet to answer.
struct Door {
    address: SocketAddr,
    since: Instant,
    next_knock: Instant,
    knocks: Vec<Knock>,
    /// The first and the last moment of the present run of answered controls.
    controlled: Option<(Instant, Instant)>,
}

struct Knock {
    link: Link,
    sent: Instant,
}

impl Knocks {
    pub fn new(findings: Arc<Mutex<Findings>>) -> Knocks {
        Knocks { doors: Vec::new(), controls: Vec::new(), last_control: None, findings }
    }

    pub fn begin(&mut self, address: SocketAddr, now: Instant) {
        if self.doors.iter().all(|door| door.address != address) {
            self.doors.push(Door {
                address,
                since: now,
                next_knock: now,
                knocks: Vec::new(),
                controlled: None,
            });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.doors.is_empty()
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let knocks = self.doors.iter().flat_map(|door| &door.knocks);
        self.controls.iter().chain(knocks).map(|knock| &knock.link)
    }

    /// Acts on what a wait found for each of the [`links`](Self::links). It goes on with a member that trails,
    /// which would otherwise come back while it is still shut.
    pub fn turn(&mut self, poller: &Poller, looked: Instant, finder: &PathFinder) {
        if self.is_idle() {
            return;
        }
        let control = take_answered(&mut self.controls, poller, looked);
        self.doors.retain_mut(|door| {
            let is_answered = take_answered(&mut door.knocks, poller, looked).is_some();
            let is_wanted = !is_answered && finder.table.is_neighbour(door.address);
            if is_wanted {
                door.note_control(control, looked);
                door.knock_if_due(looked, finder);
            }
            is_wanted
        });
        self.control_if_due(looked, finder);
        let unanswering = || self.doors.iter().filter(|door| looked >= door.since + UNANSWERING_AFTER);
        *lock(&self.findings) = Findings {
            unanswering: unanswering().map(|door| door.address).collect(),
            shut: unanswering().filter(|door| door.is_to_blame(looked)).map(|door| door.address).collect(),
        };
    }

    /// It goes round the members, since any of them may be shut or dead too.
    fn control_if_due(&mut self, looked: Instant, finder: &PathFinder) {
        let Some(oldest) = self.doors.first() else { return self.controls.clear() };
        let last_sent = self.last_control.map_or(oldest.since, |(_, sent)| sent.max(oldest.since));
        if looked < last_sent + BRIDGED_INTERVAL {
            return;
        }
        let is_free = |address: &SocketAddr| {
            self.doors.iter().all(|door| door.address != *address)
                && self.controls.iter().all(|knock| knock.link.address() != *address)
        };
        let free = Vec::from_iter(finder.table.neighbours.iter().map(|it| it.0).filter(is_free));
        let after_last = free.iter().filter(|&&it| self.last_control.is_some_and(|(last, _)| it > last));
        if let Some(&address) = after_last.min().or(free.iter().min()) {
            self.last_control = Some((address, looked));
            self.controls.extend(Knock::send(address, looked, finder));
        }
    }
}

impl Door {
    /// Takes the time at which a control was sent, if one has just been answered.
    fn note_control(&mut self, sent: Option<Instant>, looked: Instant) {
        self.controlled.take_if(|&mut (_, last)| looked >= last + SILENCE_LIMIT);
        if sent.is_some_and(|sent| sent >= self.since) {
            self.controlled.get_or_insert((looked, looked)).1 = looked;
        }
    }

    fn is_to_blame(&self, looked: Instant) -> bool {
        self.controlled.is_some_and(|(first, _)| looked >= first + SHUT_AFTER)
    }

    /// One lost packet must not make a member shut, so knocks overlap. But a paused member finds those that its kernel
    /// has taken when it wakes, and needs no crowd of them.
    fn knock_if_due(&mut self, looked: Instant, finder: &PathFinder) {
        if looked >= self.next_knock && !self.knocks.iter().any(|knock| knock.link.is_connected()) {
            self.next_knock = looked + BRIDGED_INTERVAL;
            self.knocks.extend(Knock::send(self.address, looked, finder));
        }
    }
}

impl Knock {
    fn send(address: SocketAddr, now: Instant, finder: &PathFinder) -> Option<Knock> {
        let mut link = Link::open(address, &finder.secret, Purpose::Serve).ok()?;
        link.send();
        Some(Knock { link, sent: now })
    }
}

/// Drops the knocks that are over, and says when the latest was sent that has been answered.
fn take_answered(knocks: &mut Vec<Knock>, poller: &Poller, looked: Instant) -> Option<Instant> {
    knocks.retain_mut(|it| {
        it.link.turn(poller.found(it.link.connection()), |_, _| Ok(())).is_ok()
            && looked < it.sent + SILENCE_LIMIT
    });
    knocks.extract_if(.., |knock| knock.link.is_established()).map(|knock| knock.sent).max()
}
