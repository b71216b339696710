//! What a frame and a new link cost the machines at their ends, and where the [`meter`](super::meter) gets to see that.

use super::Network;
use super::link::{HEADER_WORDS, Homeward, LinkId, Outward, Purpose};
use super::meter::{Load, packed_bytes};
use crate::stage::{Machine, Stage};
use farline_protocol::Time;

/// A new link connects, and then shakes hands. Each trip of that is a ping here.
const HANDSHAKE_TRIPS: u32 = 2;

/// Has a machine send or receive a frame, and returns when it will have. It is a part of the last message if
/// that was at this very moment. On a site, only what passes between two machines comes out of their budgets.
pub fn charge(
    stage: &mut Stage,
    [machine, other]: [Machine; 2],
    last_message: &mut Time,
    body: &[u64],
) -> Time {
    let is_new = std::mem::replace(last_message, stage.now) != stage.now;
    let bytes = match stage.site {
        Some(_) if machine == other => return stage.now,
        Some(_) => packed_bytes(body),
        None => 8 * (HEADER_WORDS + body.len()),
    };
    stage.work(machine, stage.costs.of_traffic(is_new.into(), bytes))
}

impl Network {
    /// The two ends of a link, if its traffic is counted.
    fn metered_ends(&self, stage: &Stage, id: LinkId) -> Option<[Machine; 2]> {
        stage.site.as_ref().map(|_| self.links[id].ends(stage)).filter(|[near, far]| near != far)
    }

    /// Returns the frame, unless it has to wait. A standby or a scout has only pings, which stand for its handshake.
    pub(super) fn hold_for_handshake(
        &mut self,
        stage: &mut Stage,
        id: LinkId,
        frame: Outward,
    ) -> Option<Outward> {
        let is_ready = self.links[id].greetings == HANDSHAKE_TRIPS || matches!(frame, Outward::Ping);
        if is_ready || self.metered_ends(stage, id).is_none() {
            return Some(frame);
        }
        self.links[id].held.push(frame);
        if self.links[id].held.len() == 1 {
            self.dispatch(stage, id, Outward::Ping);
        }
        None
    }

    pub(super) fn go_on_with_handshake(&mut self, stage: &mut Stage, id: LinkId) {
        self.links[id].greetings += 1;
        if self.links[id].greetings < HANDSHAKE_TRIPS {
            return self.dispatch(stage, id, Outward::Ping);
        }
        std::mem::take(&mut self.links[id].held)
            .into_iter()
            .for_each(|frame| self.transmit(stage, id, frame));
    }

    /// To be called before a frame is charged to its caller.
    pub(super) fn meter_request(&mut self, stage: &Stage, id: LinkId, frame: &Outward) {
        let Some(ends) = self.metered_ends(stage, id) else { return };
        let link = &self.links[id];
        let sender = match link.purpose {
            Purpose::Uplink => "relayed",
            _ if stage[link.caller].is_worker() => "worker",
            _ => "node",
        };
        let kind = match frame {
            Outward::Request(request) => {
                let kind = self.meter.kind_of_verbs(sender, &request.body);
                self.queues[request.queue].metered.push_back((kind, stage.now));
                kind
            }
            Outward::Rpc(rpc, body) => {
                let kind = self.meter.kind_of_call(sender, body);
                self.metered_rpcs.insert(*rpc, (kind, stage.now));
                kind
            }
            Outward::Ping => self.meter.named("transport", "handshake or ping"),
        };
        let begins_message = link.caller_wrote != stage.now;
        self.meter.count(kind, ends, Load::of_frame(begins_message, packed_bytes(frame.body())));
    }

    /// To be called as a frame comes back.
    pub(super) fn meter_answer(&mut self, stage: &Stage, id: LinkId, frame: &Homeward, begins_message: bool) {
        let Some(ends) = self.metered_ends(stage, id) else { return };
        let request = match frame {
            Homeward::Response(queue, _) => self.queues[*queue].metered.pop_front(),
            Homeward::RpcResponse(rpc, _) => self.metered_rpcs.remove(rpc),
            _ => None,
        };
        let (kind, sent) =
            request.unwrap_or_else(|| (self.meter.named("transport", "handshake or ping"), stage.now));
        self.meter.count(kind, ends, Load::of_frame(begins_message, packed_bytes(frame.body())));
        self.meter.time(kind, stage.now - sent);
    }
}
