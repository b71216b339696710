//! What a frame and a new link cost the machines at their ends, and where the [`meter`](super::meter) gets to see that.

use super::Network;
use super::link::{HEADER_WORDS, Homeward, LinkId, Outward, Purpose};
use super::meter::{Load, packed_bytes, packed_words_bytes};
use crate::stage::{Machine, Stage};
use farline_protocol::Time;
use farline_protocol::wire::layout::CONTROL;
use farline_protocol::wire::message::{self, Response};
use farline_verbs::outbox::{self, Action};

/// A new link connects, and then shakes hands. Each trip of that is a ping here.
const HANDSHAKE_TRIPS: u32 = 2;

const FIRST_HOP: &str = "to a gateway";

/// The words of a post that any batch has: its offset and its heading. And those of an answer that say how far its node is.
const POST_HEADING_WORDS: usize = 5;
const PROGRESS_WORDS: usize = 3;

/// On a site each simulated record stands for several. Headers, verbs, cuts and ready lines stand only for themselves.
pub trait Weighed {
    fn contents(&self) -> &[u64];

    /// How much of it, once packed, grows with the number of records.
    fn record_bytes(&self) -> usize;

    /// The size of the frame that it stands for.
    fn real_bytes(&self, stage: &Stage) -> usize {
        let scale = stage.site.as_ref().map_or(1, |site| site.scale as usize);
        packed_bytes(self.contents()) + (scale - 1) * self.record_bytes()
    }
}

impl Weighed for Outward {
    fn contents(&self) -> &[u64] {
        self.body()
    }

    fn record_bytes(&self) -> usize {
        let Outward::Request(request) = self else { return 0 };
        let verbs = outbox::parse(&request.body).flatten().filter(|verb| verb.region != CONTROL);
        let of_action = |action| match action {
            Action::Read { offsets, .. } | Action::CompareAndSwap { offsets, .. } => {
                packed_words_bytes(offsets)
            }
            Action::Write { items, .. } => {
                packed_words_bytes(items.get(POST_HEADING_WORDS..).unwrap_or_default())
            }
            Action::Gather(gather) => size_of::<u32>() * gather.count(),
        };
        verbs.map(|verb| of_action(verb.action)).sum()
    }
}

impl Weighed for Homeward {
    fn contents(&self) -> &[u64] {
        self.body()
    }

    fn record_bytes(&self) -> usize {
        if let Homeward::RpcResponse(..) = self
            && !matches!(message::decode(self.body()), Ok(Response::Log(_)))
        {
            return 0;
        }
        packed_words_bytes(self.body().get(PROGRESS_WORDS..).unwrap_or_default())
    }
}

/// Has a machine send or receive a frame, and returns when it will have. It is a part of the last message if
/// that was at this very moment. On a site, only what passes between two machines comes out of their budgets.
pub fn charge(
    stage: &mut Stage,
    [machine, other]: [Machine; 2],
    last_message: &mut Time,
    frame: &impl Weighed,
) -> Time {
    let is_new = std::mem::replace(last_message, stage.now) != stage.now;
    let bytes = match stage.site {
        Some(_) if machine == other => return stage.now,
        Some(_) => frame.real_bytes(stage),
        None => 8 * (HEADER_WORDS + frame.contents().len()),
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
            Outward::Request(_) if link.is_to_gateway => self.meter.named(sender, FIRST_HOP),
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
        self.meter.count(kind, ends, Load::of_frame(begins_message, frame.real_bytes(stage)));
    }

    /// To be called as a frame comes back.
    pub(super) fn meter_answer(&mut self, stage: &Stage, id: LinkId, frame: &Homeward, begins_message: bool) {
        let Some(ends) = self.metered_ends(stage, id) else { return };
        let request = match frame {
            Homeward::Response(..) if self.links[id].is_to_gateway => {
                Some((self.meter.named("relayed", FIRST_HOP), stage.now))
            }
            Homeward::Response(queue, _) => self.queues[*queue].metered.pop_front(),
            Homeward::RpcResponse(rpc, _) => self.metered_rpcs.remove(rpc),
            _ => None,
        };
        let (kind, sent) =
            request.unwrap_or_else(|| (self.meter.named("transport", "handshake or ping"), stage.now));
        self.meter.count(kind, ends, Load::of_frame(begins_message, frame.real_bytes(stage)));
        self.meter.time(kind, stage.now - sent);
    }
}
