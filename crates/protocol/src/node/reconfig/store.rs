//! A node's dealings with the configuration store, of which one is under way at a time.
//!
//! The pause between two reads counts from the response. So however slow the store is, reads leave room for a swap.
//! What gives one node a reason to read usually gives all one. So in a large cluster most first wait for a random time.

use crate::Time;
use crate::map::{Configuration, Map};
use crate::node::context::{Effect, Shared};
use crate::timing::{
    POLL_INTERVAL, POLL_SPACING, PUTTING_BACK_TIME, REPEATED_POLL_SPACING, SILENCE_LIMIT, TURN,
};
use std::sync::Arc;
use std::time::Duration;

#[derive(Debug, Default)]
pub struct ConfigStore {
    /// What it last held, and since when it has shown that proposal.
    pub known: Configuration,
    pub proposal_seen_at: Time,
    known_at: Time,
    /// Its response, if that has come and has not been acted on.
    fresh: Option<Option<Configuration>>,
    /// When the request was made that is under way, or whose response has not been acted on.
    asked_at: Option<Time>,
    /// How long the last response took.
    pub response_time: Duration,
    /// Whether what is under way is a swap.
    pub is_swapping: bool,
    pub next_poll: Time,
    /// The [`crowd`] in which this node is, unless the others wait for it.
    pub crowd: usize,
    /// Whether `next_poll` has that random time in it.
    has_drawn_wait: bool,
    next_swap: Time,
    /// If the last request was a read: how often the sequencer had asked for one by then.
    read_for: Option<u64>,
    /// When the first of the requests was made that have failed since the last response.
    failing_since: Option<Time>,
    /// Since when none has failed.
    answering_since: Option<Time>,
    /// For how long it was last out of reach, if no map has opened since.
    pub outage: Option<Duration>,
}

impl ConfigStore {
    pub fn on_response(&mut self, configuration: Option<Configuration>) {
        self.fresh = Some(configuration);
        self.is_swapping = false;
    }

    /// If a response has come, takes it into `known` and returns whether the store could be reached.
    pub fn take_response(&mut self, now: Time) -> Option<bool> {
        let (response, asked_at) = (self.fresh.take()?, self.asked_at.take());
        let Some(configuration) = response else {
            self.next_swap = now + TURN;
            (self.failing_since, self.answering_since) = (self.failing_since.or(asked_at), None);
            return Some(false);
        };
        self.answering_since.get_or_insert(now);
        self.outage = self.failing_since.take().map(|since| now - since).max(self.outage);
        self.response_time = now - asked_at.unwrap_or(now);
        self.next_poll += self.response_time;
        if configuration.proposed != self.known.proposed {
            self.proposal_seen_at = now;
        }
        (self.known, self.known_at) = (configuration, now);
        Some(true)
    }

    /// Whether `known` is a value that it has held.
    pub fn has_answered(&self) -> bool {
        self.known_at > Time::ZERO
    }

    pub fn is_asked(&self) -> bool {
        self.asked_at.is_some()
    }

    /// Whether its last request has failed, or has gone unanswered for too long.
    pub fn is_out_of_reach(&self, now: Time) -> bool {
        self.failing_since.is_some()
            || self.asked_at.is_some_and(|it| now >= it + SILENCE_LIMIT + self.response_time)
    }

    /// Whether any cluster that reaches it has had the time to put its map back, and `known` would show that.
    pub fn has_settled(&self) -> bool {
        self.answering_since.is_some_and(|since| self.known_at >= since + PUTTING_BACK_TIME)
    }

    /// Reads it, unless that was done less than the last `interval` ago.
    pub fn poll(&mut self, shared: &mut Shared, interval: Duration) {
        // A wait that was drawn for an earlier reason spreads nothing out.
        self.has_drawn_wait &= shared.now < self.next_poll + SILENCE_LIMIT;
        if self.crowd > 0 && !self.is_asked() && shared.now >= self.next_poll && !self.has_drawn_wait {
            self.next_poll = shared.now + POLL_SPACING * shared.random.u32(..self.crowd as u32);
            self.has_drawn_wait = true;
        }
        self.poll_promptly(shared, interval.max(REPEATED_POLL_SPACING * self.crowd as u32));
    }

    /// The same, even in a crowd.
    pub fn poll_promptly(&mut self, shared: &mut Shared, interval: Duration) {
        if self.asked_at.is_none() && shared.now >= self.next_poll {
            self.read(shared, interval);
        }
    }

    /// C9: reads it as soon as may be, if the sequencer waits for that. After a failure it pauses as a swap does.
    pub fn read_if_needed(&mut self, shared: &mut Shared) {
        if shared.vouchers.are_awaited() && self.asked_at.is_none() && shared.is_due(self.next_swap) {
            self.read(shared, POLL_INTERVAL);
        }
    }

    fn read(&mut self, shared: &mut Shared, interval: Duration) {
        (self.asked_at, self.has_drawn_wait) = (Some(shared.now), false);
        self.read_for = Some(shared.vouchers.asked);
        self.next_poll = shared.now + interval;
        shared.effects.push_back(Effect::ReadConfiguration);
    }

    /// Tells the sequencer if the read that has just been answered found this node's `map` to be the last.
    /// One that may not be is no map.
    pub fn vouch_for(&mut self, shared: &mut Shared, map: Option<&Arc<Map>>) {
        let name = |map: &Arc<Map>| (map.cluster, map.epoch);
        match self.read_for.take() {
            Some(asked) if map.is_some() && self.known.map().map(name) == map.map(name) => {
                shared.vouchers.given = asked
            }
            // It may have lost the map, and then it is no use to ask again at once.
            Some(_) if shared.vouchers.are_awaited() => self.next_swap = shared.now + TURN,
            _ => {}
        }
    }

    /// The host swaps against the last response that it had. So `known` must be that one, and no older.
    pub fn can_swap(&self, now: Time) -> bool {
        self.asked_at.is_none() && now >= self.next_swap
    }

    /// Replaces `known`, if the store still holds that.
    pub fn swap(&mut self, shared: &mut Shared, configuration: Configuration) {
        assert!(
            self.asked_at.replace(shared.now).is_none(),
            "one request to the store is under way at a time"
        );
        self.is_swapping = true;
        self.read_for = None;
        // Its response is as good as a read's.
        self.next_poll = self.next_poll.max(shared.now + POLL_INTERVAL);
        shared.effects.push_back(Effect::SwapConfiguration(Box::new(configuration)));
    }
}
