//! The head of a branch passes the sequencer's cuts on to its members, and answers for them all at once.
//!
//! It keeps nothing of a cut, and waits for no straggler. Each member checks the epoch for itself (R10).

use crate::Time;
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::node::context::{RpcId, Shared, purpose};
use crate::timing::STRAGGLING_MARGIN;
use crate::wire::message::{self, CutMessage, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::time::Duration;

/// When one member in so many has yet to answer, it waits half as long again, and a margin.
const STRAGGLERS_ONE_IN: usize = 4;
const WAIT_MAX: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Errand {
    rpc: RpcId,
    serial: u32,
    began: Time,
    due: Time,
    members: usize,
    unanswered: usize,
    applied: Vec<MemberIndex>,
}

#[derive(Debug, Default)]
pub struct Head(Vec<Errand>);

impl Head {
    /// Takes a [`Request::Spread`]. `None` means that the response comes later.
    pub fn spread(
        &mut self,
        shared: &mut Shared,
        map: Option<&Map>,
        outbox: &mut Outbox,
        (rpc, cut, members): (RpcId, CutMessage, &[MemberIndex]),
    ) -> Option<Response> {
        let has_all = |map: &Map| {
            members.len() <= map.members.len() && members.iter().all(|it| it.index() < map.members.len())
        };
        let Some(map) =
            map.filter(|map| (map.cluster, map.epoch) == (cut.cluster, cut.epoch) && has_all(map))
        else {
            return Some(Response::NotNow("the node has another map".into()));
        };
        let (serial, request) = (shared.serials.take(purpose::BRANCH), message::encode(&Request::Apply(cut)));
        // This node asks itself like any other.
        for member in members {
            let peer = outbox.peer(map.members[member.index()].address);
            outbox.priority_rpc(peer, tags::tag(purpose::BRANCH, serial, member.index()), &request);
        }
        let (began, members) = (shared.now, members.len());
        self.0.push(Errand {
            rpc,
            serial,
            began,
            due: began + WAIT_MAX,
            members,
            unanswered: members,
            applied: Vec::new(),
        });
        None
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        if let Some(errand) = self.0.iter_mut().find(|errand| errand.serial == label.serial) {
            let is_done = matches!(words.map(message::decode), Some(Ok(Response::Done)));
            errand.unanswered -= 1;
            errand.applied.extend(is_done.then_some(MemberIndex(label.part as u16)));
        }
    }

    pub fn drive(&mut self, shared: &mut Shared) {
        self.0.retain_mut(|Errand { rpc, began, due, members, unanswered, applied, .. }| {
            if *unanswered * STRAGGLERS_ONE_IN <= *members {
                *due = (shared.now + (shared.now - *began) / 2 + STRAGGLING_MARGIN).min(*due);
            }
            let is_over = *unanswered == 0 || shared.is_due(*due);
            if is_over {
                shared.respond(*rpc, &Response::Applied(std::mem::take(applied)));
            }
            !is_over
        });
    }
}
