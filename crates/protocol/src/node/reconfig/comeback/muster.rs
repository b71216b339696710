//! A leader's calls to every address at which a node of its cluster may be.

use crate::Time;
use crate::model::ids::{Epoch, NodeId};
use crate::model::limits::MEMBERS_MAX;
use crate::node::context::{Shared, purpose};
use crate::timing::{LOST_AFTER, POLL_INTERVAL, PROBE_INTERVAL, SILENCE_LIMIT};
use crate::wire::comeback::{Attendance, Prospect, Step, Summons};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::net::SocketAddr;

/// The old addresses of two rolls, and the new ones.
pub const ADDRESSES_MAX: usize = 4 * MEMBERS_MAX;

#[derive(Debug)]
struct Call {
    address: SocketAddr,
    /// Those that are under way for the present step, oldest first. One more is made in each second of silence.
    serials: Vec<u32>,
    due: Time,
    /// What it asks, in a round.
    step: Option<(NodeId, Epoch, Step)>,
    /// The last answer about that.
    answer: Option<Attendance>,
    /// When it last heard from the node, unless a call has failed since.
    heard_at: Option<Time>,
    /// When it was first made, until any has ended or has gone unanswered for long.
    new_since: Option<Time>,
}

#[derive(Debug, Default)]
pub struct Muster {
    calls: Vec<Call>,
}

impl Muster {
    /// Calls these too.
    pub fn add(&mut self, now: Time, addresses: impl IntoIterator<Item = SocketAddr>) {
        for address in addresses {
            if self.calls.len() < ADDRESSES_MAX && self.calls.iter().all(|call| call.address != address) {
                let (serials, due, new_since) = (Vec::new(), Time::ZERO, Some(now));
                self.calls.push(Call {
                    address,
                    serials,
                    due,
                    step: None,
                    answer: None,
                    heard_at: None,
                    new_since,
                });
            }
        }
    }

    /// From now on it asks this of one node, or only how it stands.
    pub fn ask(&mut self, address: SocketAddr, step: Option<(NodeId, Epoch, Step)>) {
        for call in self.calls.iter_mut().filter(|call| call.address == address) {
            (call.serials, call.due, call.step, call.answer) = (Vec::new(), Time::ZERO, step.clone(), None);
        }
    }

    /// Whether every node has had the time to answer.
    pub fn is_complete(&self) -> bool {
        self.calls.iter().all(|call| call.new_since.is_none())
    }

    /// The answers of the nodes that respond.
    pub fn present(&self) -> impl Iterator<Item = &Attendance> {
        self.calls.iter().filter_map(|call| call.answer.as_ref())
    }

    /// A node's answer about its step, if that has come. It is an error if the node has gone.
    pub fn answer_of(&self, address: SocketAddr) -> Result<Option<&Attendance>, String> {
        let call = self.calls.iter().find(|call| call.address == address && call.heard_at.is_some());
        call.map(|call| call.answer.as_ref()).ok_or_else(|| format!("the node at {address} has dropped out"))
    }

    pub fn on_response(&mut self, now: Time, label: Label, response: Option<Response>) {
        let Some(call) = self.calls.get_mut(label.part) else { return };
        let Some(place) = call.serials.iter().position(|&serial| serial == label.serial) else { return };
        call.serials.drain(..=place);
        call.new_since = None;
        call.answer = match response {
            Some(Response::Attendance(answer)) if answer.member.address == call.address => Some(*answer),
            _ => None,
        };
        call.heard_at = call.answer.as_ref().map(|_| now);
        let is_awaited = call.step.is_some() && call.answer.as_ref().is_some_and(|it| it.result.is_none());
        call.due = now + if is_awaited { PROBE_INTERVAL } else { POLL_INTERVAL };
        if let Some((_, _, step @ Step::Load(_))) = call.step.as_mut().filter(|_| call.answer.is_some()) {
            *step = Step::Await;
        }
    }

    /// Makes the calls that are due.
    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox, prospect: &Prospect) {
        let now = shared.clock.now;
        for (part, call) in self.calls.iter_mut().enumerate() {
            if call.heard_at.take_if(|moment| now >= *moment + LOST_AFTER).is_some() {
                call.answer = None;
            }
            call.new_since.take_if(|since| now >= *since + SILENCE_LIMIT);
            if now < call.due {
                continue;
            }
            let serial = shared.serials.take(purpose::COMEBACK);
            call.serials.drain(..call.serials.len().saturating_sub(LOST_AFTER.as_secs() as usize));
            call.serials.push(serial);
            call.due = now + SILENCE_LIMIT;
            let summons =
                Summons { leader: shared.me.id, prospect: prospect.clone(), step: call.step.clone() };
            let (peer, message) =
                (outbox.peer(call.address), message::encode(&Request::Summons(summons.into())));
            outbox.priority_rpc(peer, tags::tag(purpose::COMEBACK, serial, part), &message);
        }
    }
}
