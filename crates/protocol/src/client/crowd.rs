//! How the clients of one machine wait when they are many, so that they do not starve the nodes that they wait for.
//!
//! Each counts itself while it waits. The more they are, the longer each *rests* between two looks at its timers, and so
//! between two tries or polls of any kind. A response still wakes it at once.
//!
//! If all asked for the view, they would all get the same answer. So a few
//! hold *seats*, and ask as a lone client does. Only those go on to complain, to read the configuration store and to
//! offer ferries. The first to learn of a newer view announces that, and then each of the others fetches it.

use crate::Time;
use crate::timing::{
    CLIENT_RETRY_INTERVAL, DESCRIPTION_HOLD, EXPIRY_INTERVAL, RETRY_INTERVAL_MAX, VIEW_STALE_AFTER,
};
use crate::wire::message::ClientMetadata;
use farline_verbs::BackOff;
use std::hash::Hash;
use std::time::Duration;

/// Those who miss an announcement find the seats free.
const NEWS_LIFETIME: Duration = Duration::from_secs(1);
/// The client that goes round keeps that task over its longest pause, and a question to its own node.
const ROUND_LEASE: Duration = DESCRIPTION_HOLD.saturating_add(VIEW_STALE_AFTER);
/// What each client that waits adds to the rest of all. So they wake 10,000 times a second in all, up to the longest rest.
const REST_PER_CLIENT: Duration = Duration::from_micros(100);
/// They are counted anew in this time.
const COUNT_PERIOD: Duration = Duration::from_millis(250);

#[derive(Hash)]
enum Topic {
    Waiting,
    Seats,
    News,
    /// A few turns go to those without a seat, in case the seated cannot learn what they could.
    Turns,
    Round,
}

#[derive(Debug)]
pub struct Crowd {
    back_off: BackOff,
    machine: Option<String>,
    /// What its seat goes by.
    holder: u16,
    /// When it may next fetch what has been announced.
    next_fetch: Time,
    /// Since when it has had work, and finished none.
    waiting_since: Option<Time>,
    counted_until: Time,
    rest: Duration,
    rests_until: Time,
}

impl Crowd {
    pub fn new(back_off: BackOff, machine: Option<String>, holder: u16) -> Crowd {
        let (next_fetch, waiting_since, counted_until, rest, rests_until) = Default::default();
        Crowd { back_off, machine, holder, next_fetch, waiting_since, counted_until, rest, rests_until }
    }

    /// When a client is to be driven next that would like to be at `wake`.
    pub fn put_off(&mut self, wake: Time, is_waiting: bool, now: Time) -> Time {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
        self.rest = Duration::ZERO;
        if self.waiting_since.is_none_or(|since| now < since + EXPIRY_INTERVAL) {
            return wake;
        }
        let subject = (Topic::Waiting, &self.machine);
        if now >= self.counted_until {
            self.counted_until = self.back_off.count_in(&subject, COUNT_PERIOD, now);
        }
        let rest = REST_PER_CLIENT * self.back_off.count(&subject, COUNT_PERIOD, now).into();
        if rest <= EXPIRY_INTERVAL || wake <= now {
            return wake;
        }
        self.rest = rest.min(RETRY_INTERVAL_MAX);
        if now >= self.rests_until {
            // The jitter keeps apart those whom one fault has woken together.
            self.rests_until = now + self.rest - self.rest * u32::from(self.holder as u8) / 1024;
        }
        wake.max(self.rests_until)
    }

    /// Until when it has chosen to sleep, which is no stop.
    pub fn rests_until(&self) -> Time {
        self.rests_until
    }

    /// How long it rests at present.
    pub fn rest(&self) -> Duration {
        self.rest
    }

    /// Whether a client that holds `view` may ask for a newer one.
    pub fn may_ask(&mut self, view: Option<&ClientMetadata>, now: Time) -> bool {
        if self.back_off.take_seat(self.subject(Topic::Seats, view), self.holder, VIEW_STALE_AFTER, now) {
            return true;
        }
        if now >= self.next_fetch && self.has_news(view, now) {
            self.next_fetch = now + self.rest;
            return true;
        }
        self.back_off.take_turn(self.subject(Topic::Turns, view), CLIENT_RETRY_INTERVAL, now)
    }

    /// Whether it may go round the members of a large cluster, which takes a link to each. One client does that for its machine.
    pub fn may_go_round(&self, view: &ClientMetadata, now: Time) -> bool {
        let subject = self.subject(Topic::Round, Some(view));
        self.has_news(Some(view), now) || self.back_off.take_one_of(1, subject, self.holder, ROUND_LEASE, now)
    }

    /// Whether another client has just gone from `view` to a newer one.
    pub fn has_news(&self, view: Option<&ClientMetadata>, now: Time) -> bool {
        self.back_off.is_announced(self.subject(Topic::News, view), now)
    }

    /// This client has.
    pub fn leave(&mut self, view: Option<&ClientMetadata>, now: Time) {
        self.back_off.announce(self.subject(Topic::News, view), NEWS_LIFETIME, now);
        self.next_fetch = now;
    }

    fn subject(&self, topic: Topic, view: Option<&ClientMetadata>) -> impl Hash {
        (topic, &self.machine, view.map(|it| (it.map.cluster, it.version)))
    }
}
