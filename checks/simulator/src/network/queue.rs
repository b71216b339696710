//! One generation of a queue: what its endpoint is owed, the way that it takes, and the agent's work on it.

use super::link::{LinkId, Links};
use super::meter::Kind;
use super::service::Service;
use crate::stage::{Input, ProcessId, Stage};
use farline_protocol::Time;
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;

pub type QueueId = usize;

#[derive(Debug)]
pub struct Queue {
    pub caller: ProcessId,
    pub address: SocketAddr,
    /// The link on which it leaves its endpoint, and the one on which a relay has sent it on.
    pub link: LinkId,
    pub uplink: Option<LinkId>,
    /// If that leads to a gateway, the gateway's own.
    pub onward: Option<LinkId>,
    /// Each request's tag, and whether it ends in a WRITE. The endpoint's own flush has no tag.
    pub owed: VecDeque<(Option<Tag>, bool)>,
    /// Requests that wait for this generation to drain, since they are to take another route.
    pub parked: Vec<(Header, Vec<u64>)>,
    /// How many answers its relay waits for, and how many its gateway.
    pub forwarded: usize,
    pub passed_on: usize,
    /// Whether its relay has broken it.
    pub is_abandoned: bool,
    /// Whether the endpoint has given it up.
    pub is_broken: bool,
    /// Whether the agent may be holding a WRITE that it has answered, and nobody knows of a break.
    pub unflushed: bool,
    /// The generations before it that the agent has yet to revoke.
    pub predecessors: Vec<QueueId>,
    pub is_revoked: bool,
    pub service: Service,
    /// When the service is to be looked at again.
    pub service_due: Time,
    /// The kind of each request that the meter has yet to see answered, and when that left its machine.
    pub metered: VecDeque<(Kind, Time)>,
}

impl Queue {
    pub fn new(caller: ProcessId, address: SocketAddr, link: LinkId, predecessors: Vec<QueueId>) -> Queue {
        Queue {
            caller,
            address,
            link,
            uplink: None,
            owed: VecDeque::new(),
            parked: Vec::new(),
            onward: None,
            forwarded: 0,
            passed_on: 0,
            is_abandoned: false,
            is_broken: false,
            unflushed: false,
            predecessors,
            is_revoked: false,
            service: Service::default(),
            service_due: Time::ZERO,
            metered: VecDeque::new(),
        }
    }

    /// The link that takes it to the agent, once it has come that far.
    pub fn last_link(&self) -> LinkId {
        self.onward.or(self.uplink).unwrap_or(self.link)
    }

    /// Whether a successor could start now without losing or overtaking anything.
    pub fn is_drained(&self) -> bool {
        self.owed.is_empty() && !self.unflushed
    }

    pub fn take_response(&mut self, stage: &mut Stage, links: &mut Links, outcome: Result<Vec<u64>, Fault>) {
        let (tag, ends_in_write) = self.owed.pop_front().expect("only requests are answered");
        links[self.link].owed -= 1;
        if outcome.is_ok() || tag.is_none() {
            self.unflushed = ends_in_write;
        }
        if let Some(tag) = tag {
            stage.give(self.caller, Input::Response(tag, outcome));
        }
    }

    /// Changes what the relay with this `uplink` waits for, and returns the link by which that has the queue.
    pub fn change_awaited(
        &mut self,
        links: &mut Links,
        uplink: LinkId,
        change: impl FnOnce(usize) -> usize,
    ) -> LinkId {
        let (client, count) = match self.uplink {
            Some(first) if first != uplink => (first, &mut self.passed_on),
            _ => (self.link, &mut self.forwarded),
        };
        let before = std::mem::replace(count, change(*count));
        links[uplink].forwarded = links[uplink].forwarded + *count - before;
        links[client].taken = links[client].taken + *count - before;
        client
    }

    /// Gives it up, and fails all that it owes.
    pub fn fail(&mut self, stage: &mut Stage, links: &mut Links, why: &str) {
        links[self.link].owed -= self.owed.len();
        self.is_broken = true;
        let parked = self.parked.drain(..).map(|(header, _)| Tag(header.tag));
        for tag in self.owed.drain(..).filter_map(|(tag, _)| tag).chain(parked) {
            // The caller now knows of the break.
            self.unflushed = false;
            let fault = Fault::Broken(format!("{}: {why}", self.address));
            stage.give(self.caller, Input::Response(tag, Err(fault)));
        }
    }

    /// Loses all that has been sent on `link`. If that is its gateway's, its own relay cannot know, and goes on waiting.
    pub fn lose_on(&mut self, links: &mut Links, link: LinkId) {
        if self.onward == Some(link) { self.service = Service::default() } else { self.revoke(links) }
    }

    /// Nothing that it carries will touch memory from now on.
    pub fn revoke(&mut self, links: &mut Links) {
        for uplink in self.uplink.into_iter().chain(self.onward) {
            self.change_awaited(links, uplink, |_| 0);
        }
        (self.is_revoked, self.service) = (true, Service::default());
    }
}
