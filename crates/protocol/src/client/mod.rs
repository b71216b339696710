//! A worker's side of the protocol.
//!
//! A [`ClientEngine`] takes operations and answers from the fabric, and puts out requests and finished
//! operations. The commit path is all inside `read` and `commit`; `rpcs` keeps the view fresh.

mod commit;
mod fetched;
mod read;
mod rpcs;

pub use commit::CommitStep;
pub use fetched::{Fetched, READ_WORDS_MAX};

use crate::Time;
use crate::map::Map;
use crate::model::ids::{MemberIndex, TableId};
use crate::model::table::Place;
use crate::model::update::{Outcome, Step};
use crate::timing::{EXPIRY_INTERVAL, PAUSE_MAX};
use crate::wire::message::{BOOTSTRAPPED_ANEW, ClientMetadata, Request, Response};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags;
use farline_verbs::{Fault, Outbox, Peer, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

/// Thousands of operations in flight do not fit the cache, so each pass over them asks for their memory
/// this many ahead.
const PREFETCH_AHEAD: usize = 4;

/// What the tags of a session's requests and calls say they are for.
mod purpose {
    pub const DESCRIBE: u8 = 1;
    pub const ASK: u8 = 2;
    pub const ROUND: u8 = 3;
    pub const PIN: u8 = 4;
    pub const JOIN: u8 = 5;
    pub const BATCH: u8 = 6;
    pub const ACKNOWLEDGEMENT: u8 = 7;
    /// Not in any tag, but counted in the same way.
    pub const TICKET: u8 = 8;
}

/// The caller's name for an operation, which comes back when it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    /// Unique within the session.
    pub serial: u64,
    /// Anything.
    pub tag: u64,
}

/// Why an operation has no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The deadline passed, and nothing has happened or will. It holds the last trouble seen.
    TimedOut(String),
    /// The deadline passed in the middle of a commit. It holds the last trouble seen.
    Unknown(String),
    /// The session was not driven for over [`PAUSE_MAX`] while it had this update, which has not happened and never will.
    Paused,
    /// The table has been dropped.
    NoSuchTable(TableId),
    /// An operator has given up the record with this id.
    Lost(TableId, u64),
    /// An older version that the snapshot needs has been overwritten, or it is another cluster's.
    SnapshotTooOld,
    /// A node will not talk to this client.
    Denied(String),
}

/// An operation that is over.
#[derive(Debug)]
pub enum Done {
    /// See [`ClientEngine::read`].
    Read(Token, Result<Fetched, Failure>),
    /// See [`ClientEngine::update`].
    Update(Token, Result<Outcome, Failure>),
    /// An update that ended as [`Failure::Unknown`] had this outcome, or with `None` did not happen.
    Late(Token, Option<Outcome>),
    /// See [`ClientEngine::ask`].
    Asked(Token, Result<Box<Response>, Failure>),
}

/// What a session has seen so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Slots whose stamps disagreed, and that were fetched again.
    pub torn_reads: u64,
    /// Trips that rounds of reads made after their first.
    pub extra_trips: u64,
    /// Updates that were handed to the combiner.
    pub forwarded: u64,
    /// Times that an update found a lock taken.
    pub lock_conflicts: u64,
    /// Times that this writer had to join again with batches under way.
    pub evictions: u64,
    /// Requests of this writer that an agent rejected because it had been evicted.
    pub late_writes_rejected: u64,
}

/// The cluster as this client knows it.
#[derive(Debug)]
struct View {
    description: ClientMetadata,
    /// The agent of each member.
    peers: Vec<Peer>,
    /// A direct queue to a member on this client's machine. Reads keep to `peers`, since a round whose
    /// first request came early would find an older state, and have to go back for it more often.
    local_node: Option<Peer>,
    takes_updates: bool,
    /// Whether any table has lost records.
    has_losses: bool,
}

impl View {
    fn map(&self) -> &Map {
        &self.description.map
    }

    fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }

    fn sequencer(&self) -> Peer {
        self.peer(self.map().sequencer())
    }

    /// Why an operation on these records can never succeed, if their table is gone or one of them is lost.
    fn unusable(&self, mut places: impl Iterator<Item = Place>) -> Option<Failure> {
        places.find_map(|place| {
            let Some(entry) = self.description.table(place.table) else {
                return Some(Failure::NoSuchTable(place.table));
            };
            let is_lost = self.has_losses && self.map().is_lost(place);
            is_lost.then(|| Failure::Lost(place.table, entry.shape.occupant(place.offset).1))
        })
    }
}

/// What the parts of a session all use.
#[derive(Debug)]
struct Shared {
    now: Time,
    wake: Time,
    /// While looking at deadlines: those up to this one have passed.
    passed: Time,
    random: fastrand::Rng,
    serials: tags::Serials,
    done: VecDeque<Done>,
    counters: Counters,
    /// Set by whoever has a reason to think that the view is out of date.
    is_view_stale: bool,
    /// The last thing that went wrong, to explain a timeout.
    trouble: String,
    /// Why the cluster cannot go on, if a node has said that it cannot. It explains more.
    obstacle: Option<String>,
}

impl Shared {
    /// Whether `moment` has come. If not, the session asks to be driven then.
    fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
        moment <= self.now
    }
}

/// One client's state.
#[derive(Debug)]
pub struct ClientEngine {
    shared: Shared,
    machine: Option<String>,
    view: Option<View>,
    rpcs: rpcs::Rpcs,
    reader: read::Reader,
    writer: commit::Writer,
    next_expiry: Time,
    resends_after_pause: bool,
}

impl ClientEngine {
    /// A session that knows nothing yet. `seed` makes its random choices.
    pub fn new(seed: u64) -> ClientEngine {
        ClientEngine {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                passed: Time::ZERO,
                random: fastrand::Rng::with_seed(seed),
                serials: tags::Serials::default(),
                done: VecDeque::new(),
                counters: Counters::default(),
                is_view_stale: false,
                trouble: String::new(),
                obstacle: None,
            },
            machine: None,
            view: None,
            rpcs: rpcs::Rpcs::default(),
            reader: read::Reader::default(),
            writer: commit::Writer::default(),
            next_expiry: Time::ZERO,
            resends_after_pause: false,
        }
    }

    /// Names the machine that it runs on, where a member costs next to nothing to ask.
    #[must_use]
    pub fn on_machine(self, machine: String) -> ClientEngine {
        ClientEngine { machine: Some(machine), ..self }
    }

    /// With `true`, no update ends as [`Failure::Paused`]. It is sent again instead, however late.
    #[must_use]
    pub fn resending_after_pause(self, resends_after_pause: bool) -> ClientEngine {
        ClientEngine { resends_after_pause, ..self }
    }

    /// For tests of a long life: goes on as though so many serials had been used meanwhile.
    #[doc(hidden)]
    pub fn skip_serials(&mut self, count: u32) {
        self.shared.serials.skip(count);
    }

    /// Tells the session where nodes may be found.
    pub fn introduce(&mut self, addresses: Vec<SocketAddr>) {
        self.rpcs.introduce(addresses);
    }

    /// Whether no node that it knows of has described the cluster for a while, though it asked.
    pub fn needs_introduction(&self) -> bool {
        self.rpcs.is_lost()
    }

    /// The cluster, as last described.
    pub fn description(&self) -> Option<&ClientMetadata> {
        self.view.as_ref().map(|view| &view.description)
    }

    /// Reads records from one committed state: `at`, or else the latest.
    /// Their places must be in range, and in known tables.
    pub fn read(&mut self, token: Token, deadline: Time, places: &[Place], at: Option<Snapshot>) {
        if at.zip(self.view.as_ref()).is_some_and(|(at, view)| at.cluster != view.map().cluster) {
            return self.shared.done.push_back(Done::Read(token, Err(Failure::SnapshotTooOld)));
        }
        match self.refusal(places.iter().copied()) {
            Some(failure) => self.shared.done.push_back(Done::Read(token, Err(failure))),
            None => self.reader.submit(token, deadline, places, at),
        }
    }

    /// Carries out an update as one step. Its places must be in range, and in known tables.
    /// `time` runs from when the caller handed it over to its deadline.
    pub fn update(&mut self, token: Token, time: Range<Time>, steps: &[Step]) {
        match self.refusal(steps.iter().map(|step| step.place)) {
            Some(failure) => self.shared.done.push_back(Done::Update(token, Err(failure))),
            None => self.writer.submit(token, time, steps),
        }
    }

    /// Records are lost only with a new epoch, which has every waiting operation looked at again.
    #[inline]
    fn refusal(&self, places: impl Iterator<Item = Place>) -> Option<Failure> {
        self.view.as_ref().filter(|view| view.has_losses)?.unusable(places)
    }

    /// Asks one node until it takes the call, or with no address the sequencer, until it answers.
    pub fn ask(&mut self, token: Token, deadline: Time, node: Option<SocketAddr>, request: &Request) {
        self.rpcs.submit(token, deadline, node, request);
    }

    /// The next operation that is over.
    #[inline]
    pub fn next_done(&mut self) -> Option<Done> {
        if let Some(Done::Read(_, Ok(later))) = self.shared.done.get(PREFETCH_AHEAD) {
            later.prefetch();
        }
        self.shared.done.pop_front()
    }

    /// Whether [`next_done`](Self::next_done) has something.
    pub fn has_done(&self) -> bool {
        !self.shared.done.is_empty()
    }

    /// What the session has seen so far.
    pub fn counters(&self) -> Counters {
        self.shared.counters
    }

    /// The steps of commits that have begun since the last call, and whose requests are in the outbox.
    pub fn steps_begun(&mut self) -> impl Iterator<Item = CommitStep> {
        self.writer.steps_begun()
    }

    /// Takes the fabric's answer to a request or call. [`drive`](Self::drive) must follow.
    pub fn on_response(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let label = tags::label(tag);
        if let Err(fault) = &result {
            self.shared.trouble = fault.to_string();
            // A node that does not answer when asked for the view is no reason to ask again.
            self.shared.is_view_stale |= label.purpose != purpose::DESCRIBE;
        }
        match label.purpose {
            purpose::DESCRIBE | purpose::ASK => self.rpcs.on_response(&mut self.shared, label, result),
            purpose::ROUND | purpose::PIN => self.reader.on_response(&mut self.shared, label, result),
            purpose::JOIN => {
                if let Some(description) = self.writer.response_join(&mut self.shared, label, result) {
                    self.rpcs.learn(description);
                }
            }
            _ => self.writer.on_response(&mut self.shared, label, result),
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest.
    /// The clock must have been read after the last [`response`](Self::response): see [`crate::timing`].
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        let was_away = now.saturating_sub(self.shared.now) > PAUSE_MAX;
        (self.shared.now, self.shared.wake) = (now, Time::MAX);
        if let Some(description) = self.rpcs.take_learnt() {
            self.adopt(description, outbox);
        }
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            self.shared.obstacle.iter().for_each(|obstacle| self.shared.trouble.clone_from(obstacle));
            self.expire(now);
        }
        let shared = &mut self.shared;
        if was_away && !self.resends_after_pause {
            self.writer.lapse(shared, now - PAUSE_MAX);
        }
        if let Some(view) = &self.view {
            self.reader.drive(shared, view, outbox, self.writer.updates());
            self.writer.drive(shared, view, outbox);
        }
        self.rpcs.drive(shared, self.view.as_ref(), outbox);
        if !(self.rpcs.is_idle() && self.reader.is_idle() && self.writer.is_idle()) {
            shared.is_due(self.next_expiry);
        }
        shared.wake
    }

    /// Ends every operation as though its deadline had passed.
    pub fn interrupt(&mut self) {
        let trouble = std::mem::replace(&mut self.shared.trouble, "interrupted".into());
        self.expire(Time::MAX);
        self.shared.trouble = trouble;
    }

    fn expire(&mut self, passed: Time) {
        self.shared.passed = passed;
        self.rpcs.expire(&mut self.shared);
        self.reader.expire(&mut self.shared);
        self.writer.expire(&mut self.shared);
    }

    fn adopt(&mut self, description: ClientMetadata, outbox: &mut Outbox) {
        let old = self.view.as_ref().map(|view| &view.description);
        if old.is_some_and(|old| old.map.cluster != description.map.cluster) {
            self.shared.obstacle = Some(BOOTSTRAPPED_ANEW.into());
            return;
        }
        if old.is_some_and(|old| old.version >= description.version) {
            return;
        }
        if old.is_some_and(|old| old.map.epoch < description.map.epoch) {
            self.rpcs.restart();
            self.reader.restart();
            self.writer.restart(description.map.epoch);
        }
        let dropped = old
            .is_some_and(|old| old.tables.iter().any(|entry| description.table(entry.shape.table).is_none()));
        self.rpcs.introduce(description.map.members.iter().map(|member| member.address).collect());
        let peers = description.map.members.iter().map(|member| outbox.peer(member.address)).collect();
        let ClientMetadata { map, tables, .. } = &description;
        let has_losses = tables.iter().any(|entry| !map.lost_tails(entry.shape).is_empty());
        let beside = map.members.iter().find(|member| Some(&member.machine) == self.machine.as_ref());
        let local_node = beside.map(|member| outbox.direct_peer(member.address));
        let takes_updates = map.takes_updates();
        let view = self.view.insert(View { description, peers, local_node, takes_updates, has_losses });
        if dropped || has_losses {
            self.reader.fail_unusable(&mut self.shared, view);
        }
    }
}
