//! Keeps the requests for the view that come while a large cluster's map is changing.
//!
//! So a machine's clients get the new map as soon as their node has it, and all at once, which lets their joins share a bundle.

use super::context::{RpcId, Shared};
use super::replica::Replica;
use crate::Time;
use crate::timing::DESCRIPTION_HOLD;
use crate::wire::message::{MAP_IS_CHANGING, Response, Version};
use std::collections::VecDeque;

const WAITING_MAX: usize = 1024;

/// Each with what its client knows, and when it came.
#[derive(Debug, Default)]
pub struct WaitingClients(VecDeque<(RpcId, Option<Version>, Time)>);

impl WaitingClients {
    pub fn add(&mut self, now: Time, rpc: RpcId, known: Option<Version>) {
        self.0.push_back((rpc, known, now));
    }

    /// Answers them all, unless the node still `expects_map`. Then it only shows now and then that it is alive.
    pub fn drive(&mut self, shared: &mut Shared, replica: &Replica, expects_map: bool) {
        while let Some(&(rpc, known, came)) = self.0.front()
            && (!expects_map || self.0.len() > WAITING_MAX || shared.is_due(came + DESCRIPTION_HOLD))
        {
            self.0.pop_front();
            let response =
                if expects_map { Response::NotNow(MAP_IS_CHANGING.into()) } else { replica.describe(known) };
            shared.respond(rpc, &response);
        }
    }
}
