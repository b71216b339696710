//! A node's side of the protocol.
//!
//! Its agent serves readers and writers without it. The node's own work is to apply cuts. One node, the
//! sequencer, also makes them, and runs the combiner.

mod applier;
mod combiner;
mod founding;
mod sequencer;

use crate::Time;
use crate::ids::MemberIndex;
use crate::map::{Map, Member, Registered};
use crate::message::{self, Answer, Description, Question};
use crate::tags;
use farline_fabric::{Fault, Memory, Outbox, Peer, Region, Tag};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// The host's name for a call that waits for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CallId(pub u64);

/// What a node needs its host to do, besides carrying its outbox.
#[derive(Debug)]
pub enum Effect {
    /// Answer a call.
    Answer(CallId, Vec<u64>),
    /// Answer a call with the host's own [`Report`](crate::message::Report).
    Report(CallId),
    /// Read the register, and tell [`Node::register_holds`] what it holds.
    ReadRegister,
    /// Replace what was last read from the register, unless it has changed. Then as `ReadRegister`.
    SwapRegister(Box<Registered>),
    /// Back this range with real memory, without holding the node up.
    Touch(Arc<Region>, Range<u64>),
    /// Give this memory back, without holding the node up.
    Release(Arc<Region>),
}

/// What a node is started with.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many nodes the first map waits for.
    pub founders: usize,
    /// The room for every older version, which sets how long an ordinary read may take.
    pub recent_history_bytes: u64,
    /// The room for the older versions of kept states, which sets how long a snapshot lasts.
    pub kept_history_bytes: u64,
    /// How many records the applier changes before the node looks up.
    pub apply_step_records: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            founders: 5,
            recent_history_bytes: 128 << 20,
            kept_history_bytes: 512 << 20,
            apply_step_records: 1 << 14,
        }
    }
}

/// What the parts of a node all use.
#[derive(Debug)]
struct Shared {
    now: Time,
    wake: Time,
    random: fastrand::Rng,
    effects: VecDeque<Effect>,
}

impl Shared {
    /// Whether `moment` has come. If not, the node asks to be driven then.
    fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
        moment <= self.now
    }

    fn answer(&mut self, call: CallId, answer: &Answer) {
        self.effects.push_back(Effect::Answer(call, message::encode(answer)));
    }
}

/// A node's place in one map.
#[derive(Debug)]
struct Post {
    map: Arc<Map>,
    me: MemberIndex,
    peers: Vec<Peer>,
}

impl Post {
    fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }
}

#[derive(Debug)]
struct Serving {
    post: Post,
    applier: applier::Applier,
    sequencer: Option<sequencer::Sequencer>,
}

/// One node's state.
#[derive(Debug)]
pub struct Node {
    shared: Shared,
    memory: Memory,
    settings: Settings,
    founding: founding::Founding,
    serving: Option<Serving>,
}

impl Node {
    /// A node that will serve `memory`.
    pub fn new(me: Member, settings: Settings, memory: Memory) -> Node {
        Node {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                random: fastrand::Rng::with_seed(me.id.0),
                effects: VecDeque::new(),
            },
            memory,
            founding: founding::Founding::new(me, settings.founders),
            settings,
            serving: None,
        }
    }

    /// The next thing for the host to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.shared.effects.pop_front()
    }

    /// Takes what the register holds, or `None` if it could not be reached.
    pub fn register_holds(&mut self, registered: Option<Registered>) {
        self.founding.register_holds(&mut self.shared, registered);
    }

    /// Takes a call from a client.
    pub fn call(&mut self, call: CallId, words: &[u64]) {
        let answer = match (message::decode(words), &mut self.serving) {
            (Err(reason), _) => Answer::Rejected(message::Rejection::Invalid(reason)),
            (Ok(Question::Report), _) => return self.shared.effects.push_back(Effect::Report(call)),
            (Ok(_), None) => Answer::NotNow("the node is not a member of the cluster".into()),
            (Ok(Question::Describe(known)), Some(serving)) => {
                let description = Description::new(&serving.post.map, &serving.applier.ledger);
                if Some(description.version) > known {
                    Answer::Described(description)
                } else {
                    Answer::NoNews
                }
            }
            (Ok(Question::Order(order)), Some(serving)) => match &mut serving.sequencer {
                Some(sequencer) => return sequencer.order(call, order),
                None => Answer::NotNow("the node is not the sequencer".into()),
            },
        };
        self.shared.answer(call, &answer);
    }

    /// Takes the fabric's answer to a request. [`drive`](Self::drive) must follow.
    pub fn answer(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let (label, Some(serving)) = (tags::label(tag), &mut self.serving) else { return };
        match (label.purpose, &mut serving.sequencer) {
            (applier::APPLIED, _) => serving.applier.answer(&self.shared, result),
            (_, Some(sequencer)) => sequencer.answer(&self.shared, label, result),
            (_, None) => {}
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest. It must
    /// also be driven whenever the doorbell rings.
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> std::io::Result<Time> {
        let shared = &mut self.shared;
        (shared.now, shared.wake) = (now, Time::MAX);
        if self.serving.is_none()
            && let Some((map, me)) = self.founding.drive(shared)?
        {
            tracing::info!(epoch = %map.epoch, members = map.members.len(), "serving");
            let peers = map.members.iter().map(|member| outbox.peer(member.address)).collect();
            let post = Post { map: Arc::new(map), me, peers };
            let applier = applier::Applier::new(&post, self.memory.clone(), &self.settings)?;
            let sequencer = (post.map.sequencer() == me)
                .then(|| sequencer::Sequencer::new(shared, &post, &applier, &self.memory))
                .transpose()?;
            self.serving = Some(Serving { post, applier, sequencer });
        }
        if let Some(Serving { post, applier, sequencer }) = &mut self.serving {
            applier.drive(shared, post, outbox)?;
            if let Some(sequencer) = sequencer {
                sequencer.drive(shared, post, outbox);
            }
        }
        Ok(shared.wake)
    }
}
