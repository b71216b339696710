//! One connection: what is on its way in each direction, and what its endpoint is owed.

use super::service::Service;
use crate::stage::{Input, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::node::RpcId;
use farline_transport::stall_detector::StallDetector;
use farline_verbs::{Fault, Key, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

#[derive(Clone, Copy, Debug)]
pub struct LinkId(usize);

/// Every link that the run has had.
#[derive(Debug, Default)]
pub struct Links(Vec<Link>);

impl Links {
    pub fn add(&mut self, link: Link) -> LinkId {
        self.0.push(link);
        LinkId(self.0.len() - 1)
    }

    pub fn ids(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.0.len()).map(LinkId)
    }

    pub fn opened_by(&mut self, caller: ProcessId) -> impl Iterator<Item = &mut Link> {
        self.0.iter_mut().filter(move |link| link.caller == caller)
    }
}

impl Index<LinkId> for Links {
    type Output = Link;

    fn index(&self, id: LinkId) -> &Link {
        &self.0[id.0]
    }
}

impl IndexMut<LinkId> for Links {
    fn index_mut(&mut self, id: LinkId) -> &mut Link {
        &mut self.0[id.0]
    }
}

#[derive(Debug)]
pub enum Outward {
    Request(Key, Vec<u64>),
    Rpc(RpcId, Vec<u64>),
    Ping,
}

#[derive(Debug)]
pub enum Homeward {
    /// To the oldest request.
    Response(Result<Vec<u64>, Fault>),
    RpcResponse(RpcId, Vec<u64>),
    Pong,
    Reset,
}

/// Frames in order, each with the time at which it can arrive.
pub type Frames<T> = VecDeque<(Time, T)>;

#[derive(Debug)]
pub struct Link {
    pub caller: ProcessId,
    pub address: SocketAddr,
    /// The node that was listening when the first frame arrived.
    pub callee: Option<ProcessId>,
    /// The links before it in its queue, on which something may still land.
    pub predecessors: Vec<LinkId>,
    pub outward: Frames<Outward>,
    pub homeward: Frames<Homeward>,
    pub service: Service,
    /// When the service is to be looked at again.
    pub service_due: Time,
    /// An agent that is held up on a link does not read on.
    pub unread_until: Time,
    /// Each request's tag, and whether it ends in a WRITE.
    pub owed: VecDeque<(Tag, bool)>,
    /// The calls that have yet to be answered.
    pub rpcs: Vec<(RpcId, Tag)>,
    /// Since when the next move has been the other side's.
    pub silent_since: Time,
    /// Whether a check of its silence is on the agenda.
    pub is_timed: bool,
    /// `None` whenever a frame has come.
    pub stall_detector: Option<StallDetector>,
    /// Whether the next step of its stall detector is on the agenda.
    pub is_watched: bool,
    pub standby: Option<LinkId>,
    /// How many pings it has sent, and how many of them have been answered.
    pub pings: u32,
    pub pongs: u32,
    /// Whether the endpoint has given it up.
    pub is_broken: bool,
    /// Whether the agent may be holding a WRITE that it has answered, and nobody knows of a break.
    pub unflushed: bool,
}

impl Link {
    pub fn new(caller: ProcessId, address: SocketAddr, predecessors: Vec<LinkId>) -> Link {
        Link {
            caller,
            address,
            callee: None,
            predecessors,
            outward: Frames::new(),
            homeward: Frames::new(),
            service: Service::default(),
            service_due: Time::ZERO,
            unread_until: Time::ZERO,
            owed: VecDeque::new(),
            rpcs: Vec::new(),
            silent_since: Time::ZERO,
            is_timed: false,
            stall_detector: None,
            is_watched: false,
            standby: None,
            pings: 0,
            pongs: 0,
            is_broken: false,
            unflushed: false,
        }
    }

    pub fn owes_response(&self) -> bool {
        !self.owed.is_empty() || !self.rpcs.is_empty()
    }

    /// Whether anything that was sent on it may yet touch memory.
    pub fn may_land(&self) -> bool {
        !self.outward.is_empty() || self.service.is_busy()
    }

    /// Hands the endpoint what has come back.
    pub fn deliver(&mut self, stage: &mut Stage, frame: Homeward) {
        let breaks_silence = match frame {
            Homeward::Pong => false,
            // A call may be answered long after it was taken, which says nothing of the requests behind it.
            Homeward::RpcResponse(..) => self.owed.is_empty(),
            Homeward::Response(_) | Homeward::Reset => true,
        };
        if breaks_silence {
            self.silent_since = stage.now;
        }
        self.stall_detector = None;
        match frame {
            _ if self.is_broken => {}
            Homeward::Response(outcome) => {
                let (tag, ends_in_write) = self.owed.pop_front().expect("only requests are answered");
                self.unflushed = if outcome.is_ok() { ends_in_write } else { self.unflushed };
                stage.give(self.caller, Input::Response(tag, outcome));
            }
            Homeward::RpcResponse(rpc, response) => {
                let index = self.rpcs.iter().position(|&(made, _)| made == rpc);
                let (_, tag) = self.rpcs.remove(index.expect("a node answers each call once"));
                stage.give(self.caller, Input::Response(tag, Ok(response)));
            }
            Homeward::Pong => self.pongs += 1,
            Homeward::Reset => self.fail(stage, "reset"),
        }
    }

    /// Gives the link up, and fails all that it owes.
    pub fn fail(&mut self, stage: &mut Stage, why: &str) {
        self.is_broken = true;
        // If a request fails here, the caller knows of the break.
        self.unflushed &= self.owed.is_empty();
        for tag in self.owed.drain(..).map(|(tag, _)| tag).chain(self.rpcs.drain(..).map(|(_, tag)| tag)) {
            stage.give(
                self.caller,
                Input::Response(tag, Err(Fault::Broken(format!("{}: {why}", self.address)))),
            );
        }
    }

    /// Loses all but a first part of the frames that are on their way out, and now and then everything.
    pub fn lose_suffix(&mut self, stage: &mut Stage) {
        self.outward.truncate(stage.dice.usize(..=self.outward.len()));
        if stage.dice.one_in(3) {
            self.revoke();
        }
    }

    /// Nothing that it carries will touch memory from now on.
    pub fn revoke(&mut self) {
        self.outward.clear();
        self.service = Service::default();
    }
}
