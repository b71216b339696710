//! Calls: messages that an agent passes to its node unread, and whose answers it carries back.

use super::server::{Mail, ServerHandle};
use crate::Fault;
use crate::verbs::{BODY_WORDS_MAX, Header};
use std::sync::Arc;

/// A message for the node. Dropping it unanswered gives the caller [`Fault::Broken`].
#[derive(Debug)]
pub struct Call {
    message: Vec<u64>,
    server: Arc<ServerHandle>,
    link: usize,
    /// The answer's header, until it has been sent.
    header: Option<Header>,
}

impl Call {
    pub(super) fn new(message: &[u64], server: Arc<ServerHandle>, link: usize, header: Header) -> Call {
        Call { message: message.to_vec(), server, link, header: Some(header) }
    }

    /// What the caller sent.
    pub fn message(&self) -> &[u64] {
        &self.message
    }

    /// Answers, from any thread. If the caller's link has broken meanwhile, the answer is lost.
    pub fn answer(mut self, answer: &[u64]) {
        self.finish(match answer.len() {
            ..=BODY_WORDS_MAX => Ok(answer.to_vec()),
            words => Err(Fault::Broken(format!("the node's answer has {words} words, which is too many"))),
        });
    }

    fn finish(&mut self, outcome: Result<Vec<u64>, Fault>) {
        if let Some(header) = self.header.take() {
            self.server.mailbox.send(Mail::CallAnswer { link: self.link, header, outcome });
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if self.header.is_some() {
            self.finish(Err(Fault::Broken("the node dropped the call unanswered".into())));
        }
    }
}
