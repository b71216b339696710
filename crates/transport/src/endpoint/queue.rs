//! An endpoint's record of its queue to one agent: what is owed, and what is not yet flushed.

use super::Deliver;
use crate::frame::{self, QueueName};
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{BODY_WORDS_MAX, Fault, Outbox, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

/// The way that a queue's requests take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct,
    Relayed,
}

/// A response that is owed.
#[derive(Clone, Copy, Debug)]
pub enum Owed {
    Response {
        tag: Tag,
        words: usize,
        /// Whether the last verb is a WRITE, if there is any verb.
        ends_in_write: Option<bool>,
    },
    /// The request is too long to send. An empty one keeps its place in the order of responses.
    Oversized { tag: Tag, words: usize },
    /// The endpoint's own flush, before the queue changes its route.
    Flush,
}

impl Owed {
    /// What is owed for a request, and the body to send for it.
    pub fn for_request(tag: Tag, body: &[u64]) -> (Owed, &[u64]) {
        if body.len() > BODY_WORDS_MAX {
            return (Owed::Oversized { tag, words: body.len() }, &[]);
        }
        let (mut words, mut ends_in_write) = (0usize, None);
        for verb in outbox::parse(body).flatten() {
            words = words.saturating_add(verb.action.response_words());
            ends_in_write = Some(matches!(verb.action, Action::Write { .. }));
        }
        (Owed::Response { tag, words, ends_in_write }, body)
    }

    fn tag(self) -> Option<Tag> {
        match self {
            Owed::Response { tag, .. } | Owed::Oversized { tag, .. } => Some(tag),
            Owed::Flush => None,
        }
    }
}

#[derive(Debug)]
pub struct Queue {
    pub address: SocketAddr,
    pub name: QueueName,
    /// `None` until the first request of this generation.
    pub route: Option<Route>,
    pub owed: VecDeque<Owed>,
    /// Requests that wait for the old route to drain.
    pub parked: Outbox,
    /// A break that nobody has been told of. The next requests fail with it.
    pub untold: Option<Fault>,
    /// When a borrowed relay was first found to owe the next response.
    pub unanswered_since: Option<Instant>,
    /// Whether the agent may still be holding a WRITE that it has answered.
    unflushed: bool,
}

impl Queue {
    pub fn new(address: SocketAddr, id: u64) -> Queue {
        Queue {
            address,
            name: QueueName { id, generation: QueueName::FIRST_GENERATION - 1 },
            route: None,
            owed: VecDeque::new(),
            parked: Outbox::default(),
            untold: None,
            unanswered_since: None,
            unflushed: false,
        }
    }

    /// Whether a successor could start now without losing or overtaking anything.
    pub fn is_drained(&self) -> bool {
        self.owed.is_empty() && !self.unflushed
    }

    /// Delivers the next response. One that does not fit its request condemns the link.
    pub fn take_response(
        &mut self,
        header: Header,
        body: &[u64],
        deliver: &mut impl Deliver,
    ) -> Result<(), Fault> {
        match (self.owed.front().copied(), frame::decode_outcome(header, body)) {
            (None, _) => return Err(frame::unexpected(header)),
            (Some(Owed::Flush), _) => self.unflushed = false,
            (Some(Owed::Oversized { tag, words }), _) => deliver(tag, Err(oversized("request", words))),
            (Some(Owed::Response { tag, .. }), _) if tag.0 != header.tag => {
                return Err(frame::unexpected(header));
            }
            (Some(Owed::Response { words, .. }), Ok(response)) if response.len() != words => {
                return Err(Fault::Broken(format!(
                    "a response has {} words instead of {words}",
                    response.len()
                )));
            }
            (Some(Owed::Response { tag, ends_in_write, .. }), outcome) => {
                if let (Ok(_), Some(ends_in_write)) = (&outcome, ends_in_write) {
                    self.unflushed = ends_in_write;
                }
                deliver(tag, outcome);
            }
        }
        self.owed.pop_front();
        self.unanswered_since = None;
        Ok(())
    }

    /// Ends this generation, and fails all that it owes.
    pub fn fail(&mut self, fault: &Fault, deliver: &mut impl Deliver) {
        let parked = self.parked.frames().map(|(header, _)| Tag(header.tag));
        let mut told = false;
        for tag in self.owed.drain(..).filter_map(Owed::tag).chain(parked) {
            deliver(tag, Err(fault.clone()));
            told = true;
        }
        // Otherwise a flush on the successor would vouch for WRITEs that were dropped.
        if self.unflushed && !told {
            self.untold = Some(fault.clone());
        }
        self.parked.clear();
        self.route = None;
        self.unanswered_since = None;
        self.unflushed = false;
    }
}

pub fn oversized(what: &str, words: usize) -> Fault {
    Fault::Invalid(format!("the {what} has {words} words, and the most is {BODY_WORDS_MAX}"))
}
