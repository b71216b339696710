//! When a client of a large cluster may leave it to the node on its machine to bring the next view.
//!
//! To go round the members takes a link to each, which then stays open, and thousands of clients would do so whenever
//! the cluster is slow. The node hears of each map anyway. So only a client that is stuck, or whose node fails it, goes round.

use crate::Time;
use crate::timing::{DESCRIPTION_HOLD, SILENCE_LIMIT, VIEW_STALE_AFTER};
use crate::wire::message::{BOOTSTRAPPED_ANEW, MAP_IS_CHANGING, Response};

/// Whom to ask for the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    OwnNode,
    /// The last request to that is still under way.
    Nobody,
    /// One other member, and always the same while it answers, in case the node has been left behind.
    SecondOpinion,
    /// Each member in turn.
    All,
}

#[derive(Debug, Default)]
pub struct OwnNode {
    /// The request that is under way, and when it was sent.
    request: Option<(u32, Time)>,
    word: Word,
    /// When a client that asks all turns to it again, and when one that relies on it last asked another.
    next_chance: Time,
    last_opinion: Time,
}

/// How it has answered last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Word {
    #[default]
    Serves,
    ExpectsMap,
    Fails,
}

impl OwnNode {
    /// For a client that has been asking `since` then.
    pub fn source(&mut self, now: Time, since: Time, is_stuck: bool) -> Source {
        let is_silent =
            self.request.is_some_and(|(_, sent)| now > sent + DESCRIPTION_HOLD + VIEW_STALE_AFTER);
        if is_silent || self.word == Word::Fails || (is_stuck && self.word == Word::Serves) {
            return if self.request.is_none() && now >= self.next_chance {
                Source::OwnNode
            } else {
                Source::All
            };
        }
        if now >= self.last_opinion.max(since) + SILENCE_LIMIT {
            self.last_opinion = now;
            return Source::SecondOpinion;
        }
        if self.request.is_some() { Source::Nobody } else { Source::OwnNode }
    }

    /// For a client that leaves it to another to go round. That one may be unable to, so this one still asks a member of its own.
    pub fn instead_of_all(&mut self, now: Time) -> Source {
        if now < self.last_opinion + VIEW_STALE_AFTER {
            return Source::Nobody;
        }
        self.last_opinion = now;
        Source::SecondOpinion
    }

    /// Whether it answers, if only slowly.
    pub fn is_alive(&self, now: Time) -> bool {
        self.word != Word::Fails && self.request.is_none_or(|(_, sent)| now < sent + SILENCE_LIMIT)
    }

    pub fn on_asking(&mut self, now: Time, serial: u32) {
        (self.request, self.next_chance) = (Some((serial, now)), now + VIEW_STALE_AFTER);
    }

    /// Takes the response to any request for the view. Returns whether it is this node's word that a map is on its way.
    pub fn on_response(&mut self, serial: u32, response: Option<&Response>) -> bool {
        if self.request.take_if(|(own, _)| *own == serial).is_none() {
            return false;
        }
        self.word = match response {
            Some(Response::Described(_) | Response::NoNews) => Word::Serves,
            Some(Response::NotNow(reason)) if reason == MAP_IS_CHANGING => Word::ExpectsMap,
            // It then keeps reading the configuration store itself.
            Some(Response::Blocked(reason)) if reason != BOOTSTRAPPED_ANEW => Word::ExpectsMap,
            _ => Word::Fails,
        };
        self.word == Word::ExpectsMap
    }
}
