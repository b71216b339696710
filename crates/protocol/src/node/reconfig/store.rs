//! A node's dealings with the configuration store, of which one is under way at a time.

use crate::Time;
use crate::map::Configuration;
use crate::node::context::{Effect, Shared};
use crate::timing::TURN;
use std::time::Duration;

#[derive(Debug, Default)]
pub struct ConfigStore {
    /// What it last held, and since when it has shown that proposal.
    pub known: Configuration,
    pub proposal_seen_at: Time,
    /// Its response, if that has come and has not been acted on.
    fresh: Option<Option<Configuration>>,
    is_busy: bool,
    /// Whether what is under way is a swap.
    pub is_swapping: bool,
    pub next_poll: Time,
    next_swap: Time,
}

impl ConfigStore {
    pub fn on_response(&mut self, configuration: Option<Configuration>) {
        self.fresh = Some(configuration);
        self.is_busy = false;
        self.is_swapping = false;
    }

    /// If a response has come, takes it into `known` and returns whether the store could be reached.
    pub fn take_response(&mut self, now: Time) -> Option<bool> {
        let Some(configuration) = self.fresh.take()? else {
            self.next_swap = now + TURN;
            return Some(false);
        };
        if configuration.proposed != self.known.proposed {
            self.proposal_seen_at = now;
        }
        self.known = configuration;
        Some(true)
    }

    /// Reads it, unless that was done less than the last `interval` ago.
    pub fn poll(&mut self, shared: &mut Shared, interval: Duration) {
        if !self.is_busy && shared.now >= self.next_poll {
            self.is_busy = true;
            self.next_poll = shared.now + interval;
            shared.effects.push_back(Effect::ReadConfiguration);
        }
    }

    pub fn can_swap(&self, now: Time) -> bool {
        !self.is_busy && now >= self.next_swap
    }

    /// Replaces `known`, if the store still holds that.
    pub fn swap(&mut self, shared: &mut Shared, configuration: Configuration) {
        self.is_busy = true;
        self.is_swapping = true;
        shared.effects.push_back(Effect::SwapConfiguration(Box::new(configuration)));
    }
}
