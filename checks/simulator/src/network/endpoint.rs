//! What an endpoint does with an outbox, and with what comes back.

use super::Network;
use super::link::{Homeward, LinkId, Outward, Purpose, Request};
use super::queue::{Queue, QueueId};
use crate::diary::Detail;
use crate::stage::{Input, ProcessId, Stage};
use farline_protocol::node::RpcId;
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{Fault, Key, Outbox, Peer, Tag};
use std::net::SocketAddr;

impl Network {
    /// Sends and clears an outbox.
    pub fn send(&mut self, stage: &mut Stage, caller: ProcessId, outbox: &mut Outbox) {
        self.destinations.extend(outbox.take_newly_numbered().map(|(peer, place)| ((caller, peer), place)));
        // Where a WRITE has been lost. All the requests to there were made in ignorance of that.
        let mut failing = Vec::new();
        for (header, body) in outbox.frames() {
            let (peer, tag) = (Peer(header.peer), Tag(header.tag));
            let (address, shuns_relay) = self.destinations[&(caller, peer)];
            stage.tell(Detail::Frames, format_args!("{caller:?} to {address}: {:x} {body:x?}", header.tag));
            if header.kind != Header::REQUEST {
                let (id, rpc) =
                    (self.direct_link(stage, caller, peer, address), RpcId(self.rpcs.len() as u64));
                self.watch(stage, id);
                self.rpcs.push(id);
                self.links[id].rpcs.push((rpc, tag));
                self.dispatch(stage, id, Outward::Rpc(rpc, body.to_vec()));
                self.reset_if_unsteady(stage, id);
                continue;
            }
            // A flush must never vouch for a WRITE that was lost with its link.
            let latest = self.latest_queues.get(&(caller, peer)).map(|&id| &mut self.queues[id]);
            let lost_write = latest.filter(|queue| queue.is_broken && queue.unflushed);
            if lost_write.is_some() || failing.contains(&peer) {
                lost_write.into_iter().for_each(|queue| queue.unflushed = false);
                failing.push(peer);
                stage.give(
                    caller,
                    Input::Response(tag, Err(Fault::Broken(format!("{address}: lost a WRITE")))),
                );
            } else {
                let relay = if shuns_relay && header.tag & Tag::APART == 0 {
                    None
                } else {
                    self.usable_relay(stage, caller)
                };
                self.post(stage, (caller, address), relay, header, body);
            }
        }
        outbox.clear();
    }

    fn direct_link(&mut self, stage: &Stage, caller: ProcessId, peer: Peer, address: SocketAddr) -> LinkId {
        let open = self.direct_links.get(&(caller, peer)).copied().filter(|&id| !self.links[id].is_broken);
        let id = open.unwrap_or_else(|| self.open(stage, Purpose::Direct, caller, address));
        self.direct_links.insert((caller, peer), id);
        id
    }

    fn post(
        &mut self,
        stage: &mut Stage,
        (caller, address): (ProcessId, SocketAddr),
        relay: Option<LinkId>,
        header: Header,
        body: &[u64],
    ) {
        let peer = Peer(header.peer);
        let wanted = relay.unwrap_or_else(|| self.direct_link(stage, caller, peer, address));
        let latest = self.latest_queues.get(&(caller, peer)).copied();
        let id = match latest.map(|id| (id, &mut self.queues[id])).filter(|(_, queue)| !queue.is_broken) {
            Some((id, queue)) if queue.link == wanted && queue.parked.is_empty() => id,
            // Nothing may overtake what is on the old route, so it flushes that and waits.
            Some((id, queue)) if !queue.is_drained() => {
                queue.parked.push((header, body.to_vec()));
                if queue.parked.len() == 1 {
                    stage.diary.count("relay: a queue is flushed to change its route");
                    self.send_request(stage, id, None, Key(header.key), &[]);
                }
                return;
            }
            _ => {
                let mut predecessors = Vec::new();
                if let Some(old) = latest {
                    self.queues[old].is_broken = true;
                    predecessors = [&self.queues[old].predecessors[..], &[old]].concat();
                }
                self.queues.push(Queue::new(caller, address, wanted, predecessors));
                let id = self.queues.len() - 1;
                self.links[wanted].queues.push(id);
                self.latest_queues.insert((caller, peer), id);
                id
            }
        };
        self.send_request(stage, id, Some(Tag(header.tag)), Key(header.key), body);
    }

    fn send_request(&mut self, stage: &mut Stage, queue: QueueId, tag: Option<Tag>, key: Key, body: &[u64]) {
        let link = self.queues[queue].link;
        self.watch(stage, link);
        let last = outbox::parse(body).flatten().last();
        let ends_in_write = last.is_some_and(|verb| matches!(verb.action, Action::Write { .. }));
        self.queues[queue].owed.push_back((tag, ends_in_write));
        self.links[link].owed += 1;
        let [is_pressing, is_apart] =
            [Tag::PRESSING, Tag::APART].map(|bit| tag.is_some_and(|tag| tag.0 & bit != 0));
        self.dispatch(
            stage,
            link,
            Outward::Request(Request { queue, key, body: body.to_vec(), is_pressing, is_apart }),
        );
        self.reset_if_unsteady(stage, link);
    }

    /// Hands whoever opened a link what has come back on it.
    pub(super) fn deliver(&mut self, stage: &mut Stage, id: LinkId, frame: Homeward) {
        let breaks_silence = match frame {
            Homeward::Pong => false,
            // A call may be answered long after it was taken, which says nothing of the requests behind it.
            Homeward::RpcResponse(..) => !self.owes_request(id),
            _ => true,
        };
        let link = &mut self.links[id];
        if breaks_silence {
            link.silent_since = stage.now;
        }
        (link.stall_detector, link.quiet_since) = (None, stage.now);
        if link.is_broken {
            return;
        }
        let purpose = link.purpose;
        if purpose == Purpose::ToRelay {
            self.hear_relay(stage, id, matches!(frame, Homeward::Response(..)));
        }
        let link = &mut self.links[id];
        match frame {
            Homeward::Response(queue, outcome) if purpose == Purpose::Uplink => {
                self.pass_back(stage, id, queue, outcome)
            }
            Homeward::QueueBroken(queue, is_mended) if purpose == Purpose::Uplink => {
                let node = link.caller;
                self.lose_queue(stage, node, queue, is_mended)
            }
            Homeward::Response(queue, _) | Homeward::QueueBroken(queue, _)
                if self.queues[queue].is_broken => {}
            Homeward::Response(queue, outcome) => {
                self.queues[queue].take_response(stage, &mut self.links, outcome);
                self.post_parked(stage, queue);
            }
            Homeward::QueueBroken(queue, _) => {
                self.queues[queue].fail(stage, &mut self.links, "the uplink failed")
            }
            Homeward::RpcResponse(rpc, response) => {
                let index = link.rpcs.iter().position(|&(made, _)| made == rpc);
                let (_, tag) = link.rpcs.remove(index.expect("a node answers each call once"));
                stage.give(link.caller, Input::Response(tag, Ok(response)));
            }
            Homeward::Alive => {}
            Homeward::Pong if !link.held.is_empty() => self.go_on_with_handshake(stage, id),
            Homeward::Pong => link.pongs += 1,
            Homeward::Reset => self.fail(stage, id, "reset"),
            Homeward::Refused => self.fail(stage, id, Fault::REFUSED),
        }
    }

    fn post_parked(&mut self, stage: &mut Stage, id: QueueId) {
        let queue = &mut self.queues[id];
        if !queue.is_drained() {
            return;
        }
        let (caller, address) = (queue.caller, queue.address);
        for (header, body) in std::mem::take(&mut queue.parked) {
            let relay = self.usable_relay(stage, caller);
            self.post(stage, (caller, address), relay, header, &body);
        }
    }

    /// Gives a link up, and fails all that it owes.
    pub(super) fn fail(&mut self, stage: &mut Stage, id: LinkId, why: &str) {
        let link = &mut self.links[id];
        link.is_broken = true;
        if link.purpose == Purpose::Uplink {
            return self.lose_uplink(stage, id);
        }
        for queue in link.queues.clone() {
            self.queues[queue].fail(stage, &mut self.links, why);
        }
        let link = &mut self.links[id];
        for (_, tag) in link.rpcs.drain(..) {
            stage.give(
                link.caller,
                Input::Response(tag, Err(Fault::Broken(format!("{}: {why}", link.address)))),
            );
        }
        self.lose_relay(stage, id);
    }
}
