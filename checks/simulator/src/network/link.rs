//! One connection, and what is on its way in each direction.

use super::paths::machine_of;
use super::queue::QueueId;
use crate::stage::{Machine, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::node::RpcId;
use farline_transport::stall_detector::StallDetector;
use farline_verbs::{Fault, Key, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

/// A frame's header.
pub const HEADER_WORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// From an endpoint to an agent, for one queue and for calls.
    Direct,
    /// From an endpoint to the relay of its machine, for all its queues.
    ToRelay,
    /// From a relay to an agent, for the queues of all its endpoints.
    Uplink,
}

#[derive(Debug)]
pub struct Request {
    pub queue: QueueId,
    pub key: Key,
    pub body: Vec<u64>,
    pub is_pressing: bool,
    pub is_apart: bool,
}

#[derive(Debug)]
pub enum Outward {
    Request(Request),
    Rpc(RpcId, Vec<u64>),
    Ping,
}

impl Outward {
    pub fn body(&self) -> &[u64] {
        match self {
            Outward::Request(Request { body, .. }) | Outward::Rpc(_, body) => body,
            Outward::Ping => &[],
        }
    }

    pub fn words(&self) -> usize {
        HEADER_WORDS + self.body().len()
    }
}

#[derive(Debug)]
pub enum Homeward {
    /// To the oldest request of that queue.
    Response(QueueId, Result<Vec<u64>, Fault>),
    RpcResponse(RpcId, Vec<u64>),
    /// From a relay, whose uplink has failed, and whether it has found another path.
    QueueBroken(QueueId, bool),
    /// From a relay that is still waiting for answers itself.
    Alive,
    Pong,
    Reset,
    /// Nothing listens at the address.
    Refused,
}

impl Homeward {
    pub fn body(&self) -> &[u64] {
        match self {
            Homeward::Response(_, Ok(body)) | Homeward::RpcResponse(_, body) => body,
            _ => &[],
        }
    }

    pub fn words(&self) -> usize {
        HEADER_WORDS + self.body().len()
    }
}

/// Frames in order, each with the time at which it can arrive.
pub type Frames<T> = VecDeque<(Time, T)>;

#[derive(Debug)]
pub struct Link {
    pub purpose: Purpose,
    pub caller: ProcessId,
    pub address: SocketAddr,
    /// Where its bridge listens, if it has one, and the node that was there when it was opened.
    pub bridge: Option<(SocketAddr, Option<ProcessId>)>,
    /// The node that was listening when the first frame arrived.
    pub callee: Option<ProcessId>,
    /// Those that it has carried.
    pub queues: Vec<QueueId>,
    /// How many answers those owe their endpoint. For how many a relay waits that has sent on it, and one that has taken from it.
    pub owed: usize,
    pub forwarded: usize,
    pub taken: usize,
    /// Whether it is an uplink to a relay, and not to an agent.
    pub is_to_gateway: bool,
    pub outward: Frames<Outward>,
    pub homeward: Frames<Homeward>,
    /// On a site: the frames that wait for its handshake, and how many trips of that are over.
    pub held: Vec<Outward>,
    pub greetings: u32,
    /// When each end last wrote. What is written at one moment is one message.
    pub caller_wrote: Time,
    pub callee_wrote: Time,
    /// An agent that is held up on a link does not read on.
    pub unread_until: Time,
    /// The calls that have yet to be answered.
    pub rpcs: Vec<(RpcId, Tag)>,
    /// Since when the next move has been the other side's, and since when not even a pong has come.
    pub silent_since: Time,
    pub quiet_since: Time,
    /// Whether a check of its silence is on the agenda.
    pub is_timed: bool,
    /// `None` whenever a frame has come.
    pub stall_detector: Option<StallDetector>,
    /// Whether the next step of its stall detector is on the agenda.
    pub is_watched: bool,
    pub standby: Option<LinkId>,
    pub scouts: Vec<LinkId>,
    /// From when the time counts to its next direct scout, and to its next one over a bridge.
    pub scouted: [Time; 2],
    /// How many pings it has sent, and how many of them have been answered.
    pub pings: u32,
    pub pongs: u32,
    /// Whether the endpoint has given it up.
    pub is_broken: bool,
}

impl Link {
    pub fn new(purpose: Purpose, caller: ProcessId, address: SocketAddr, now: Time) -> Link {
        Link {
            purpose,
            caller,
            address,
            bridge: None,
            callee: None,
            queues: Vec::new(),
            owed: 0,
            forwarded: 0,
            taken: 0,
            is_to_gateway: false,
            outward: Frames::new(),
            homeward: Frames::new(),
            held: Vec::new(),
            greetings: 0,
            caller_wrote: Time::MAX,
            callee_wrote: Time::MAX,
            unread_until: Time::ZERO,
            rpcs: Vec::new(),
            silent_since: now,
            quiet_since: now,
            is_timed: false,
            stall_detector: None,
            is_watched: false,
            standby: None,
            scouts: Vec::new(),
            scouted: [now; 2],
            pings: 0,
            pongs: 0,
            is_broken: false,
        }
    }

    /// The caller's machine, and the callee's.
    pub fn ends(&self, stage: &Stage) -> [Machine; 2] {
        [stage[self.caller].machine, machine_of(self.address)]
    }

    /// Whether the thread that looks after it runs.
    pub fn is_tended(&self, stage: &Stage) -> bool {
        let caller = &stage[self.caller];
        if self.purpose == Purpose::Uplink { caller.agent_runs() } else { caller.thread_runs() }
    }
}
