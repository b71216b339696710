//! A coordinator's calls to one node, and how far that has come in the change of map.

use crate::Time;
use crate::map::{Map, Opened};
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::model::rescued::{Edition, Rescued};
use crate::node::context::{Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, Request, Response, Sealed};
use crate::wire::tags;
use crate::wire::tail::{Errand, Reach, TailRequest, TailResponse};
use farline_verbs::Outbox;
use std::net::SocketAddr;
use std::sync::Arc;

/// Tells `nodes` of a map that the configuration store has recorded. Nobody waits for their responses.
pub fn announce(outbox: &mut Outbox, opened: &Arc<Opened>, nodes: impl IntoIterator<Item = SocketAddr>) {
    tell(outbox, &Request::Open(Arc::clone(opened)), nodes);
}

pub fn tell(outbox: &mut Outbox, request: &Request, nodes: impl IntoIterator<Item = SocketAddr>) {
    let mut message = None;
    for address in nodes {
        let message = message.get_or_insert_with(|| message::encode(request));
        let peer = outbox.peer(address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), message);
    }
}

/// One node's progress.
#[derive(Debug, Default)]
pub struct Participant {
    pub sealed: Option<Sealed>,
    pub is_settled: bool,
    /// The seal that is under way, and any other RPC.
    pub sealing: Option<u32>,
    pub serial: Option<u32>,
    /// E6: how far it has come in the tail, and the call that takes it further.
    pub reach: Reach,
    pub levelling: Option<u32>,
    /// E6: the copies that it has made, and the call that asks for others.
    pub copied: Vec<Errand>,
    copying: Option<u32>,
    to_copy: Vec<Errand>,
    /// The sources of those that it has last complained of.
    pub unanswered: Vec<MemberIndex>,
    next_try: Time,
    /// Whether it could not be sealed because it had yet to hear of the last map.
    needs_news: bool,
    /// How many pages it has of the names of rescued records, by its last word.
    pages_held: Option<(Edition, u64)>,
}

impl Participant {
    /// Whether it has been sealed, and had the metadata of the old epoch.
    pub fn has_metadata(&self) -> bool {
        self.sealed.as_ref().is_some_and(|it| it.status.has_metadata)
    }

    pub fn is_copying(&self, errands: &[Errand]) -> bool {
        self.copying.is_some() && self.to_copy == errands
    }

    pub fn has(&self, rescued: &Rescued) -> bool {
        self.pages_held == Some((rescued.edition(), rescued.edition().pages))
    }

    /// Whether it could take metadata that has these rescued records.
    pub fn can_settle(&self, rescued: &Rescued) -> bool {
        self.is_settled || rescued.edition().pages == 0 || self.has(rescued)
    }

    /// What brings it the next of their names, unless it has yet to respond.
    pub fn tell(&self, epoch: Epoch, rescued: &Rescued) -> Option<Request> {
        let edition = rescued.edition();
        let first = self.pages_held.filter(|(held, _)| *held == edition).map_or(edition.pages, |it| it.1);
        let request = || Request::TakeRescued { epoch, edition, first, pages: rescued.pages_from(first) };
        self.serial.is_none().then(request)
    }

    /// Sends a request, unless one of its kind is under way or has just failed. `base` is the last map.
    pub fn ask(
        &mut self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        base: &Arc<Opened>,
        address: SocketAddr,
        request: &Request,
    ) {
        let under_way = match request {
            Request::Seal { .. } => &mut self.sealing,
            Request::Tail(TailRequest::Copy { errands, .. }) => {
                // The answer to an earlier call would say nothing of these.
                if self.to_copy != *errands {
                    (self.copying, self.to_copy) = (None, errands.clone());
                }
                &mut self.copying
            }
            Request::Tail(_) => &mut self.levelling,
            _ => &mut self.serial,
        };
        if under_way.is_none() && shared.is_due(self.next_try) {
            announce(outbox, base, std::mem::take(&mut self.needs_news).then_some(address));
            let serial = *under_way.insert(shared.serials.take(purpose::PROPOSAL));
            let peer = outbox.peer(address);
            outbox.priority_rpc(peer, tags::tag(purpose::PROPOSAL, serial, 0), &message::encode(request));
            self.next_try = shared.now + RETRY_INTERVAL;
        }
    }

    /// Ends the call with this serial, and returns whether it was one of its own.
    pub fn end_call(&mut self, serial: u32) -> bool {
        [&mut self.sealing, &mut self.serial, &mut self.levelling, &mut self.copying]
            .into_iter()
            .any(|call| call.take_if(|it| *it == serial).is_some())
    }

    fn note_reach(&mut self, Reach { stored, applied }: Reach) {
        self.reach =
            Reach { stored: stored.max(self.reach.stored), applied: applied.max(self.reach.applied) };
    }

    /// Takes what `node` has said to the coordinator of `epoch`, which is to follow `base`.
    pub fn hear(&mut self, node: NodeId, base: &Map, epoch: Epoch, response: Response) {
        match response {
            Response::Sealed(sealed) if sealed.status.member.id == node => {
                let has_base = sealed.status.map == Some((base.cluster, base.epoch));
                self.needs_news = !has_base;
                self.sealed = (has_base && sealed.status.sealed == epoch).then_some(*sealed);
                if let Some(Sealed { last, applied, .. }) = self.sealed {
                    self.note_reach(Reach { stored: last.unwrap_or(applied), applied });
                }
            }
            Response::Tail(TailResponse::Reached(reach)) => self.note_reach(reach),
            Response::Tail(TailResponse::Copied) => self.copied.clone_from(&self.to_copy),
            Response::Tail(TailResponse::Unanswered(sources)) => self.unanswered = sources,
            Response::Done => self.is_settled = self.sealed.is_some(),
            Response::PagesHeld(edition, pages) => self.pages_held = Some((edition, pages)),
            _ => return,
        }
        if self.sealed.is_some() {
            self.next_try = Time::ZERO;
        }
    }
}
