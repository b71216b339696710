//! RPCs: messages that an agent passes to its node unread, and whose responses it carries back.

use super::server::{Mail, ServerHandle};
use crate::connection::Connection;
use farline_verbs::outbox::Header;
use farline_verbs::{BODY_WORDS_MAX, Fault};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

/// The most RPCs of each kind that the node has not yet taken.
const RPCS_MAX: usize = 4096;
/// A longer response would keep the node from its own work for longer than it takes to wake a thread.
const WRITTEN_HERE_WORDS_MAX: usize = 512;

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
    /// Lives as long as that link.
    caller: Weak<()>,
    connection: Weak<Mutex<Connection>>,
    /// The response's header, until it has been sent.
    header: Option<Header>,
}

impl Rpc {
    pub(super) fn new(
        message: &[u64],
        server: Arc<ServerHandle>,
        link: usize,
        (caller, connection): (Weak<()>, Weak<Mutex<Connection>>),
        header: Header,
    ) -> Rpc {
        Rpc { message: message.to_vec(), server, link, caller, connection, header: Some(header) }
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

    /// The same, but this thread writes a short response to the socket itself, if that is free. That spares the response a
    /// wait for the agent's thread, and costs this one a system call.
    pub fn respond_here(mut self, response: &[u64]) {
        let connection = self.connection.upgrade().filter(|_| response.len() <= WRITTEN_HERE_WORDS_MAX);
        let free = connection.as_ref().and_then(|it| it.try_lock().ok());
        match free.filter(|it| !it.blocked && it.outbound.unsent_bytes() == 0) {
            Some(mut connection) => {
                connection.outbound.push(self.header.take().expect("it is unanswered"), response);
                // The serving thread hears of it if the socket has failed, or has room for the rest.
                let _ = connection.send();
            }
            None => self.respond(response),
        }
    }

    fn finish(&mut self, outcome: Result<Vec<u64>, Fault>) {
        if let Some(header) = self.header.take() {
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
