//! A worker's side of the protocol.
//!
//! A [`Session`] takes operations and answers from the fabric, and puts out requests and finished
//! operations. The commit path is all inside `read` and `commit`; `control` keeps the view fresh.

mod commit;
mod control;
mod fetched;
mod read;
mod tuning;

pub use commit::CommitStep;
pub use fetched::{Fetched, READ_WORDS_MAX};

use crate::Time;
use crate::ids::{MemberIndex, TableId};
use crate::map::Map;
use crate::message::{Answer, Description, Question};
use crate::slot::Lock;
use crate::table::Place;
use crate::tags;
use crate::update::{Outcome, Steps};
use farline_fabric::{Fault, Outbox, Peer, Tag};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;
use tuning::TUNING;

/// How often deadlines are looked at.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(20);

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
    /// The table has been dropped.
    NoSuchTable(TableId),
    /// A node will not talk to this client.
    Denied(String),
}

/// An operation that is over.
#[derive(Debug)]
pub enum Done {
    /// See [`Session::read`].
    Read(Token, Result<Fetched, Failure>),
    /// See [`Session::update`].
    Update(Token, Result<Outcome, Failure>),
    /// See [`Session::ask`].
    Asked(Token, Result<Box<Answer>, Failure>),
}

/// What a session has seen so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Slots whose stamps disagreed, and that were fetched again.
    pub torn_reads: u64,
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
    description: Description,
    /// The agent of each member.
    peers: Vec<Peer>,
}

impl View {
    fn map(&self) -> &Map {
        &self.description.map
    }

    fn peer(&self, member: MemberIndex) -> Peer {
        self.peers[member.index()]
    }

    /// Whether a lock word keeps nobody out: it is free, or its holder was evicted and repaired.
    fn is_open(&self, lock: Lock) -> bool {
        let Description { writers, next_incarnation, .. } = &self.description;
        lock == Lock::FREE || (lock.holder() < *next_incarnation && !writers.contains(&lock.holder()))
    }

    fn missing_table(&self, mut places: impl Iterator<Item = Place>) -> Option<TableId> {
        places.find(|place| self.description.table(place.table).is_none()).map(|place| place.table)
    }
}

/// What the parts of a session all use.
#[derive(Debug)]
struct Shared {
    now: Time,
    wake: Time,
    random: fastrand::Rng,
    serials: tags::Serials,
    done: VecDeque<Done>,
    counters: Counters,
    /// Set by whoever has a reason to think that the view is out of date.
    doubt: bool,
    /// The last thing that went wrong, to explain a timeout.
    trouble: String,
    /// When the latest loser tries again.
    retry_at: Time,
}

impl Shared {
    /// Whether `moment` has come. If not, the session asks to be driven then.
    fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
        moment <= self.now
    }

    /// When to try again after losing `losses` times in a row.
    fn back_off(&mut self, losses: u32) -> Time {
        if !TUNING.together || self.retry_at <= self.now {
            let scale_us = TUNING.back_off_us << losses.min(TUNING.doublings);
            self.retry_at = self.now + Duration::from_micros(self.random.u64(0..scale_us));
        }
        self.retry_at
    }
}

/// One client's state.
#[derive(Debug)]
pub struct Session {
    shared: Shared,
    view: Option<View>,
    control: control::Control,
    reader: read::Reader,
    writer: commit::Writer,
    next_expiry: Time,
}

impl Session {
    /// A session that knows nothing yet. `seed` makes its random choices.
    pub fn new(seed: u64) -> Session {
        Session {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                random: fastrand::Rng::with_seed(seed),
                serials: tags::Serials::default(),
                done: VecDeque::new(),
                counters: Counters::default(),
                doubt: false,
                trouble: String::new(),
                retry_at: Time::ZERO,
            },
            view: None,
            control: control::Control::default(),
            reader: read::Reader::default(),
            writer: commit::Writer::default(),
            next_expiry: Time::ZERO,
        }
    }

    /// Tells the session where nodes may be found.
    pub fn introduce(&mut self, addresses: Vec<SocketAddr>) {
        self.control.introduce(addresses);
    }

    /// The cluster, as last described.
    pub fn description(&self) -> Option<&Description> {
        self.view.as_ref().map(|view| &view.description)
    }

    /// Reads records from one committed state. Their places must be in range, and in known tables.
    pub fn read(&mut self, token: Token, deadline: Time, places: &[Place]) {
        self.reader.submit(token, deadline, places);
    }

    /// Carries out an update as one step. Its places must be in range, and in known tables.
    pub fn update(&mut self, token: Token, deadline: Time, steps: Steps) {
        self.writer.submit(token, deadline, steps);
    }

    /// Asks one node once, or with no address the sequencer, until it answers.
    pub fn ask(&mut self, token: Token, deadline: Time, node: Option<SocketAddr>, question: &Question) {
        self.control.submit(token, deadline, node, question);
    }

    /// The next operation that is over.
    pub fn next_done(&mut self) -> Option<Done> {
        self.shared.done.pop_front()
    }

    /// Whether [`next_done`](Self::next_done) has something.
    pub fn has_done(&self) -> bool {
        !self.shared.done.is_empty()
    }

    /// Whether no update is under way, and so no lock is held.
    pub fn is_done_writing(&self) -> bool {
        self.writer.is_idle()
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
    pub fn answer(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let label = tags::label(tag);
        if let Err(fault) = &result {
            // A rejected key is routine for a writer that has been idle, and would hide the real cause.
            if *fault != Fault::KeyRejected {
                self.shared.trouble = fault.to_string();
            }
            // A node that does not answer when asked for the view is no reason to ask again.
            self.shared.doubt |= label.purpose != control::DESCRIBE;
        }
        match label.purpose {
            control::DESCRIBE | control::ASK => self.control.answer(&mut self.shared, label, result),
            read::FETCH | read::VALIDATE => {
                if let Some(view) = &self.view {
                    self.reader.answer(&mut self.shared, view, label, result);
                }
            }
            commit::JOIN => {
                if let Some(description) = self.writer.answer_join(&mut self.shared, label, result) {
                    self.control.learn(description);
                }
            }
            _ => self.writer.answer(&mut self.shared, label, result),
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest.
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        (self.shared.now, self.shared.wake) = (now, Time::MAX);
        if let Some(description) = self.control.take_learnt() {
            self.adopt(description, outbox);
        }
        let shared = &mut self.shared;
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            self.control.expire(shared);
            self.reader.expire(shared);
            self.writer.expire(shared);
        }
        if let Some(view) = &self.view {
            self.reader.drive(shared, view, outbox, &mut self.writer);
            self.writer.drive(shared, view, outbox);
        }
        self.control.drive(shared, self.view.as_ref(), outbox);
        if !(self.control.is_idle() && self.reader.is_idle() && self.writer.is_idle()) {
            shared.is_due(self.next_expiry);
        }
        shared.wake
    }

    fn adopt(&mut self, description: Description, outbox: &mut Outbox) {
        let old = self.description();
        if old.is_some_and(|old| old.cut > description.cut) {
            return;
        }
        let dropped = old
            .is_some_and(|old| old.tables.iter().any(|entry| description.table(entry.shape.table).is_none()));
        let peers = description.map.members.iter().map(|member| outbox.peer(member.address)).collect();
        let view = self.view.insert(View { description, peers });
        if dropped {
            self.reader.fail_dropped(&mut self.shared, view);
        }
    }
}
