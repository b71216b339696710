//! RPCs: messages that an agent passes to its node unread, and whose responses it carries back.

use super::server::{Mail, ServerHandle};
use farline_verbs::outbox::Header;
use farline_verbs::{BODY_WORDS_MAX, Fault};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

/// The most RPCs of each kind that the node has not yet taken.
const RPCS_MAX: usize = 4096;

/// The RPCs that the node has not yet taken. Those with priority share no room with the others.
#[derive(Debug, Default)]
pub struct Rpcs {
    priority: VecDeque<Rpc>,
    ordinary: VecDeque<Rpc>,
    /// Whether a link has closed with RPCs unanswered, since the node last asked.
    pub has_hang_up: bool,
}

impl Rpcs {
    /// Queues the RPC that `make` returns, if there is room for it.
    pub fn push(&mut self, has_priority: bool, make: impl FnOnce() -> Rpc) -> Result<(), Fault> {
        let queue = if has_priority { &mut self.priority } else { &mut self.ordinary };
        if queue.len() >= RPCS_MAX {
            return Err(Fault::Busy(format!("the node has {RPCS_MAX} RPCs waiting already")));
        }
        queue.push_back(make());
        Ok(())
    }

    pub fn pop(&mut self) -> Option<Rpc> {
        self.priority.pop_front().or_else(|| self.ordinary.pop_front())
    }

    /// RPCs with priority stay, because a node's last act may be to announce the map that leaves it out.
    pub fn hang_up(&mut self) {
        self.ordinary.retain(|rpc| !rpc.is_abandoned());
        self.has_hang_up = true;
    }
}

/// A message for the node. Dropping it unanswered gives the caller [`Fault::Broken`].
#[derive(Debug)]
pub struct Rpc {
    message: Vec<u64>,
    server: Arc<ServerHandle>,
    link: usize,
    t: std::time::Instant,
    /// Lives as long as that link.
    caller: Weak<()>,
    /// The response's header, until it has been sent.
    header: Option<Header>,
}

impl Rpc {
    pub(super) fn new(
        message: &[u64],
        server: Arc<ServerHandle>,
        link: usize,
        caller: Weak<()>,
        header: Header,
    ) -> Rpc {
        Rpc { t: std::time::Instant::now(), message: message.to_vec(), server, link, caller, header: Some(header) }
    }

    /// What the caller sent.
    pub fn message(&self) -> &[u64] {
        &self.message
    }

    /// Whether the caller's link has closed, so that no response can reach it.
    pub fn is_abandoned(&self) -> bool {
        self.caller.strong_count() == 0
    }

    /// Answers, from any thread. If the caller's link has broken meanwhile, the response is lost.
    pub fn respond(mut self, response: &[u64]) {
        self.finish(match response.len() {
            ..=BODY_WORDS_MAX => Ok(response.to_vec()),
            words => Err(Fault::Broken(format!("the node's response has {words} words, which is too many"))),
        });
    }

    fn finish(&mut self, outcome: Result<Vec<u64>, Fault>) {
        if let Some(header) = self.header.take() {
            farline_verbs::trial::note("rpc", usize::from(self.message.len() > 40), self.t.elapsed());
            self.server.mailbox.send(Mail::RpcResponse { link: self.link, header, outcome });
        }
    }
}

impl Drop for Rpc {
    fn drop(&mut self) {
        if self.header.is_some() {
            self.finish(Err(Fault::Broken("the node dropped the RPC unanswered".into())));
        }
    }
}
