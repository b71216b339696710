//! A node's side of the protocol.
//!
//! Its agent serves readers and writers without it. The node's own work is to apply cuts (`applier`),
//! to restore lost copies (`rebuild`, and at a pinch `inheritance` from `relics`), and to keep the map
//! true (`steward`, `membership`). One node also makes the cuts (`sequencer`) and runs
//! the updates on hot records (`combiner`).

mod applier;
mod busiest;
mod combiner;
mod inheritance;
mod membership;
mod rebuild;
mod relics;
mod sequencer;
mod steward;

pub use applier::{Deferred, Visited, Walk};
#[cfg(test)]
pub(crate) use {applier::Changed, rebuild::images_heading};

use crate::activity::{Activity, Totals};
use crate::errand::{Errand, WalkOrder};
use crate::ids::{CutNumber, ErrandId, MemberIndex, ShardId};
use crate::map::{Map, Member, Registered};
use crate::message::{self, Answer, Edition, Effort, Question, Rejection};
use crate::{Time, tags};
use busiest::Busiest;
use farline_verbs::{Fault, Memory, Outbox, Peer, Region, Tag};
use membership::Membership;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;
use steward::Steward;

/// The pause before a request or call that failed is made again.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// What the tags of a node's requests and calls say they are for.
mod purpose {
    pub const CUT: u8 = 1;
    pub const POST: u8 = 2;
    pub const LOCK: u8 = 3;
    pub const IMAGES: u8 = 4;
    pub const STREAM: u8 = 5;
    pub const PROBE: u8 = 6;
    pub const CLAIM: u8 = 7;
    pub const INHERIT: u8 = 8;
    pub const ANNOUNCE: u8 = 9;
}

/// The host's name for a call that waits for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// Take a walk on another thread, as an errand; or note why this node cannot.
    Walk(WalkOrder, Result<Box<Walk>, String>),
    /// Answer a [`Question::Errand`].
    Errand(CallId, ErrandId, Option<Errand>),
    /// The node has been drained, and its process may end.
    Exit,
}

/// Runs tasks that have nothing to do with each other, on whatever threads the host has.
pub trait Crew: std::fmt::Debug + Send + Sync {
    /// Returns when all have finished.
    fn run(&self, tasks: &mut dyn Iterator<Item = Box<dyn FnOnce() + Send + '_>>);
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
    /// How many records the node changes, or fetches for a rebuild, before it looks up.
    pub apply_step_records: usize,
    /// Into how many lanes the applier divides the records.
    pub applier_lanes: usize,
    /// Who runs the lanes of a large cut side by side. With none, they run one after another.
    pub crew: Option<Arc<dyn Crew>>,
}

impl Settings {
    /// The sizes that the ring of kept versions may have.
    pub const HISTORY_BYTES: RangeInclusive<u64> = 256 << 10..=128 << 30;

    /// With this much room for kept versions, and a quarter as much again for recent ones.
    #[must_use]
    pub fn with_history(self, bytes: u64) -> Settings {
        Settings { kept_history_bytes: bytes, recent_history_bytes: bytes / 4, ..self }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            founders: 5,
            recent_history_bytes: 128 << 20,
            kept_history_bytes: 512 << 20,
            apply_step_records: 1 << 13,
            applier_lanes: 1,
            crew: None,
        }
    }
}

/// What the parts of a node all use.
#[derive(Debug)]
struct Shared {
    me: Member,
    now: Time,
    wake: Time,
    random: fastrand::Rng,
    serials: tags::Serials,
    effects: VecDeque<Effect>,
    /// The description that the asker holds, for each order that waits for its answer and named one.
    held_editions: BTreeMap<CallId, Edition>,
    /// Whether the host is still busy with an [`Effect::Touch`].
    touching: bool,
    effort: Effort,
    totals: Totals,
    hottest: Busiest,
    most_contended: Busiest,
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
        let abridged = self.held_editions.remove(&call).and_then(|held| answer.abridged(held));
        self.effects.push_back(Effect::Answer(call, message::encode(abridged.as_ref().unwrap_or(answer))));
    }
}

/// What one map makes of this node: which member it is, and so which shards it holds and leads.
#[derive(Debug)]
struct Role {
    map: Arc<Map>,
    me: MemberIndex,
    peers: Vec<Peer>,
    /// What the map says, worked out once.
    takes_updates: bool,
    is_rebuilding: bool,
    shard_count: u64,
}

impl Role {
    fn new(map: Arc<Map>, me: MemberIndex, outbox: &mut Outbox) -> Role {
        let peers = map.members.iter().map(|member| outbox.peer(member.address)).collect();
        let (takes_updates, is_rebuilding) = (map.takes_updates(), map.is_rebuilding());
        Role { takes_updates, is_rebuilding, shard_count: map.shards_of(me).count() as u64, map, me, peers }
    }

    /// Whether this node is rebuilding `shard`.
    #[inline]
    fn is_being_sent(&self, shard: ShardId) -> bool {
        self.is_rebuilding && self.map.rebuilding_replicas(shard).contains(&self.me)
    }

    fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }
}

/// One node's state.
#[derive(Debug)]
pub struct Node {
    shared: Shared,
    membership: Membership,
    steward: Steward,
    questions: VecDeque<(CallId, Question)>,
}

impl Node {
    /// A new and empty node that will serve `memory`.
    pub fn new(me: Member, settings: Settings, memory: Memory) -> Node {
        Node {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                random: fastrand::Rng::with_seed(me.id.0),
                serials: tags::Serials::default(),
                effects: VecDeque::new(),
                held_editions: BTreeMap::new(),
                touching: false,
                effort: Effort::default(),
                totals: Totals::default(),
                hottest: Busiest::default(),
                most_contended: Busiest::default(),
                me,
            },
            steward: Steward::new(settings.founders),
            membership: Membership::new(memory, settings),
            questions: VecDeque::new(),
        }
    }

    /// The next thing for the host to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.shared.effects.pop_front()
    }

    /// Takes what the register holds, or `None` if it could not be reached.
    pub fn register_holds(&mut self, registered: Option<Registered>) {
        self.steward.register_holds(registered);
    }

    /// Says whether the host is still busy with an [`Effect::Touch`].
    pub fn set_touching(&mut self, touching: bool) {
        self.shared.touching = touching;
    }

    /// Says how hard the host has lately worked. Until then it counts as idle.
    pub fn set_effort(&mut self, effort: Effort) {
        self.shared.effort = effort;
    }

    /// The last cut that it has made or been sent.
    pub fn latest_cut(&self) -> Option<CutNumber> {
        self.membership.latest_cut()
    }

    /// What it has done and how it stands, as of the last time that it was driven.
    pub fn activity(&mut self) -> Activity {
        let Shared { now, totals, hottest, most_contended, .. } = &mut self.shared;
        let list = |busiest: &mut Busiest| {
            self.membership.ledger().map_or(Vec::new(), |ledger| busiest.list(*now, ledger))
        };
        Activity {
            uptime_seconds: now.as_secs_f64(),
            obstacle: self.steward.obstacle(),
            totals: totals.clone(),
            hottest: list(hottest),
            most_contended: list(most_contended),
            ..self.membership.standing()
        }
    }

    /// Takes a call from a client or another node. [`drive`](Self::drive) must follow.
    pub fn call(&mut self, call: CallId, words: &[u64]) {
        if rebuild::is_images(words) {
            return self.membership.take_images(&mut self.shared, call, words);
        }
        match message::decode(words) {
            Ok(question) => self.questions.push_back((call, question)),
            Err(reason) => self.shared.answer(call, &Answer::Rejected(Rejection::Invalid(reason))),
        }
    }

    /// Ends the waiting orders whose callers have gone. Each is still answered, so that the host lets go of it.
    pub fn drop_abandoned(&mut self, is_abandoned: impl Fn(CallId) -> bool) {
        if let Some(sequencer) = self.membership.sequencer() {
            sequencer.drop_abandoned(&mut self.shared, is_abandoned);
        }
    }

    /// Takes the fabric's answer to a request or call. [`drive`](Self::drive) must follow.
    pub fn answer(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let label = tags::label(tag);
        match label.purpose {
            purpose::ANNOUNCE => {}
            purpose::PROBE | purpose::CLAIM => {
                self.steward.answer(label, result.ok().and_then(|words| message::decode(words).ok()))
            }
            _ => self.membership.answer(&self.shared, label, result.ok()),
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest. It must
    /// also be driven whenever the doorbell rings. After an error the node must not go on.
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> io::Result<Time> {
        (self.shared.now, self.shared.wake) = (now, Time::MAX);
        while let Some((call, question)) = self.questions.pop_front() {
            if let Some(answer) = self.respond(call, question, outbox)? {
                self.shared.answer(call, &answer);
            }
        }
        self.steward.drive(&mut self.shared, &mut self.membership, outbox)?;
        self.membership.drive(&mut self.shared, outbox)?;
        Ok(self.shared.wake)
    }

    /// `None` means that the answer comes later.
    fn respond(
        &mut self,
        call: CallId,
        question: Question,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Answer>> {
        let (shared, membership) = (&mut self.shared, &mut self.membership);
        Ok(Some(match question {
            Question::OrderHolding(order, held) => {
                shared.held_editions.insert(call, held);
                return Ok(membership.order(call, order));
            }
            Question::Report => {
                shared.effects.push_back(Effect::Report(call));
                return Ok(None);
            }
            Question::Errand(id, errand) => {
                shared.effects.push_back(Effect::Errand(call, id, errand));
                return Ok(None);
            }
            Question::Order(order) => return Ok(membership.order(call, order)),
            Question::Apply { cut, epoch, cluster } => {
                return Ok(membership.take_cut(call, cut, epoch, cluster));
            }
            Question::Describe(known) => {
                self.steward.obstacle().map_or_else(|| membership.describe(known), Answer::Blocked)
            }
            Question::Drain => {
                shared.me.draining = true;
                Answer::Done
            }
            Question::Probe { applicant } => {
                Answer::Alive(self.steward.probed(shared, membership, applicant))
            }
            Question::Seal { node, epoch, base } => membership.seal(shared, outbox, node, epoch, base)?,
            Question::Settle { epoch, last, ledger } => membership.settle(shared, epoch, last, ledger)?,
            Question::Salvage { node, .. }
            | Question::Excerpt { node, .. }
            | Question::Rescue { node, .. }
                if node != shared.me.id =>
            {
                Answer::NotNow("the node has restarted".into())
            }
            Question::Salvage { epoch, given_up, .. } => {
                self.steward.salvage(shared, membership, epoch, given_up)
            }
            Question::Excerpt { epoch, .. } | Question::Rescue { epoch, .. }
                if membership.latest_map() < epoch =>
            {
                Answer::NoNews
            }
            Question::Excerpt { parting, passage, .. } => membership.excerpt(parting, passage),
            Question::Rescue { epoch, holding, step, .. } => membership.rescue(shared, epoch, holding, step),
            Question::Open(map) => {
                self.steward.opened(shared, membership, outbox, map)?;
                Answer::Done
            }
        }))
    }
}
