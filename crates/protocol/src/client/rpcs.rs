//! A client's calls: keeping its view of the cluster fresh, and putting questions to nodes.

use super::context::{Shared, View, purpose};
use super::operation::{Done, Failure, Token};
use crate::Time;
use crate::timing::{CLIENT_RETRY_INTERVAL, VIEW_STALE_AFTER};
use crate::wire::message::{self, ClientMetadata, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};
use std::net::SocketAddr;

/// After asking for the view so often in vain, a client needs to be told again where the nodes are.
const VAIN_DESCRIBES_MAX: u32 = 60;
/// Every node that is asked by a client with no view sends it the whole map, so it waits for so many at most.
const FIRST_DESCRIBES_MAX: usize = 8;

#[derive(Debug)]
struct Asking {
    token: Token,
    deadline: Time,
    /// `None` is the sequencer.
    node: Option<SocketAddr>,
    request: Request,
    /// The description that its last call said it holds, and which the answer may therefore leave out.
    held: Option<ClientMetadata>,
    /// The call that is under way.
    serial: Option<u32>,
    next_try: Time,
    /// Its calls, less those that a full queue turned away. With none, nothing can have happened.
    rpcs_in_doubt: u64,
}

impl Asking {
    fn is_sent(&self) -> bool {
        self.rpcs_in_doubt > 0
    }
}

#[derive(Debug, Default)]
pub struct Rpcs {
    addresses: Vec<SocketAddr>,
    next_describe: Time,
    /// How often it has asked for the view since a member last answered.
    vain_describes: u32,
    /// The calls for a first view that are under way, each to a different node.
    first_describes: Vec<(u32, SocketAddr)>,
    learnt: Option<ClientMetadata>,
    asking: Vec<Asking>,
}

/// The answer in a call's result. If there is none, the trouble is noted, and the view is in doubt.
pub fn parse(shared: &mut Shared, result: Result<&[u64], Fault>) -> Option<Response> {
    heed(shared, decode(result))
}

/// It is all one to a client which of a node's queues was full.
fn decode(result: Result<&[u64], Fault>) -> Result<Response, String> {
    match result {
        Ok(words) => message::decode(words),
        Err(Fault::Busy(reason)) => Ok(Response::Busy(reason)),
        Err(fault) => Err(fault.to_string()),
    }
}

fn heed(shared: &mut Shared, response: Result<Response, String>) -> Option<Response> {
    match response {
        Ok(Response::NotNow(reason) | Response::Busy(reason)) | Err(reason) => {
            (shared.trouble, shared.is_view_stale) = (reason, true);
            None
        }
        Ok(Response::Blocked(reason)) => {
            shared.obstacle = Some(reason);
            None
        }
        Ok(response) => Some(response),
    }
}

impl Rpcs {
    pub fn introduce(&mut self, addresses: Vec<SocketAddr>) {
        self.vain_describes = 0;
        if !addresses.is_empty() {
            self.addresses = addresses;
        }
    }

    pub fn is_lost(&self) -> bool {
        self.vain_describes >= VAIN_DESCRIBES_MAX
    }

    pub fn submit(&mut self, token: Token, deadline: Time, node: Option<SocketAddr>, request: &Request) {
        self.asking.push(Asking {
            token,
            deadline,
            node,
            request: request.clone(),
            held: None,
            serial: None,
            next_try: Time::ZERO,
            rpcs_in_doubt: 0,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.asking.is_empty()
    }

    pub fn learn(&mut self, description: ClientMetadata) {
        if self.learnt.as_ref().is_none_or(|known| known.version < description.version) {
            self.learnt = Some(description);
        }
    }

    pub fn take_learnt(&mut self) -> Option<ClientMetadata> {
        self.learnt.take()
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        if let Err(Fault::Denied(reason)) = &result {
            let denied = |asking: Asking| Done::Asked(asking.token, Err(Failure::Denied(reason.clone())));
            // One that has been sent may yet be carried out, whoever it was that would not talk.
            shared.done.extend(self.asking.extract_if(.., |asking| !asking.is_sent()).map(denied));
        }
        let was_view_stale = shared.is_view_stale;
        let index = if label.purpose == purpose::ASK {
            self.asking.iter().position(|asking| asking.serial == Some(label.serial))
        } else {
            self.first_describes.retain(|&(serial, _)| serial != label.serial);
            None
        };
        let held = index.and_then(|index| self.asking[index].held.take());
        let response = decode(result);
        let is_turned_away = matches!(response, Ok(Response::Busy(_)));
        let response = heed(shared, response).map(|response| match held {
            Some(held) => response.in_full(held),
            None => response,
        });
        // A node that does not answer when asked for the view is no reason to ask again.
        shared.is_view_stale &= was_view_stale || label.purpose != purpose::DESCRIBE;
        if matches!(response, Some(Response::Described(_) | Response::NoNews)) {
            (self.vain_describes, shared.obstacle) = (0, None);
        }
        if let Some(Response::Described(description)) = &response {
            self.learn(description.clone());
        }
        let Some(index) = index else { return };
        assert!(self.asking[index].is_sent(), "a response came to an RPC that was never sent");
        self.asking[index].rpcs_in_doubt -= u64::from(is_turned_away);
        if is_turned_away || (response.is_none() && self.asking[index].node.is_none()) {
            self.asking[index].serial = None;
        } else {
            let token = self.asking.remove(index).token;
            shared.done.push_back(Done::Asked(
                token,
                response.map(Box::new).ok_or_else(|| Failure::Unknown(shared.trouble.clone())),
            ));
        }
    }

    /// Puts the orders to the new map's sequencer.
    pub fn restart(&mut self) {
        self.asking.iter_mut().filter(|asking| asking.node.is_none()).for_each(|asking| asking.serial = None);
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let stalled =
            |asking: &Asking| asking.node.is_none() && shared.now > asking.next_try + VIEW_STALE_AFTER;
        shared.is_view_stale |= self.asking.iter().any(|asking| asking.is_sent() && stalled(asking));
        for asking in self.asking.extract_if(.., |asking| asking.deadline <= shared.passed) {
            let failure = if asking.is_sent() { Failure::Unknown } else { Failure::TimedOut };
            shared.done.push_back(Done::Asked(asking.token, Err(failure(shared.trouble.clone()))));
        }
    }

    fn has_room_for_first_describe(&self, address: SocketAddr) -> bool {
        self.first_describes.len() < FIRST_DESCRIBES_MAX
            && self.first_describes.iter().all(|&(_, asked)| asked != address)
    }

    pub fn drive(&mut self, shared: &mut Shared, view: Option<&View>, outbox: &mut Outbox) {
        for asking in self.asking.iter_mut().filter(|asking| asking.serial.is_none()) {
            let sequencer = view.map(View::sequencer);
            let Some(peer) = asking.node.map(|address| outbox.peer(address)).or(sequencer) else {
                shared.is_view_stale = true;
                continue;
            };
            if shared.is_due(asking.next_try) {
                let serial = shared.serials.take(purpose::ASK);
                let message = match (&asking.request, view) {
                    (Request::Command(command), Some(view)) => {
                        let held = asking.held.insert(view.description.clone());
                        message::encode(&Request::CommandHolding(command.clone(), held.metadata_version()))
                    }
                    (request, _) => message::encode(request),
                };
                let rpc = if asking.request.is_for_recovery() { Outbox::priority_rpc } else { Outbox::rpc };
                rpc(outbox, peer, tags::tag(purpose::ASK, serial, 0), &message);
                (asking.serial, asking.next_try) = (Some(serial), shared.now + CLIENT_RETRY_INTERVAL);
                asking.rpcs_in_doubt += 1;
            }
        }
        if shared.is_view_stale && shared.is_due(self.next_describe) {
            self.ask_for_view(shared, view, outbox);
        }
    }

    /// Asks one node at random whether there is a newer description.
    fn ask_for_view(&mut self, shared: &mut Shared, view: Option<&View>, outbox: &mut Outbox) {
        shared.is_view_stale = false;
        self.vain_describes += 1;
        self.next_describe = shared.now + CLIENT_RETRY_INTERVAL;
        if let Some(&address) = shared.random.choice(&self.addresses)
            && (view.is_some() || self.has_room_for_first_describe(address))
        {
            let (peer, serial) = (outbox.peer(address), shared.serials.take(purpose::DESCRIBE));
            self.first_describes.extend(view.is_none().then_some((serial, address)));
            outbox.rpc(
                peer,
                tags::tag(purpose::DESCRIBE, serial, 0),
                &message::encode(&Request::Describe(view.map(|view| view.description.version))),
            );
        }
    }
}
