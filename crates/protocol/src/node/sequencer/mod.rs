//! The sequencer makes cuts out of the writers' ready lines, one at a time and with no timer.
//!
//! This file sends cuts and closes them. `draft` decides what goes in one. A cut travels as a call, which
//! a member answers when it has applied it: two messages, where a WRITE each way would take four.

mod draft;
mod evictions;
mod tables;

use super::applier::Applier;
use super::combiner::Combiner;
use crate::Time;
use crate::model::activity::Statistics;
use crate::model::ids::{CutNumber, Incarnation, MemberIndex, WriterId};
use crate::model::limits::COMBINER_ID;
use crate::model::metadata::{Cut, Event, Metadata, Pin};
use crate::node::context::{Role, RpcId, Shared, purpose};
use crate::timing::{CUT_TIME_MAX, RETRY_INTERVAL};
use crate::wire::inbox::Session;
use crate::wire::layout::{self, OUTCOMES, OUTCOMES_BYTES, control};
use crate::wire::message::{self, ClientMetadata, Command, Request, Response};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags::{self, Label};
use evictions::Evictions;
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Outbox, Region};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The most orders that wait for a cut. After a change of map every writer joins at once, and there is room for
/// as many others.
const COMMANDS_MAX: usize = 2 * crate::model::limits::WRITERS_MAX;

/// What to tell a caller when the cut closes.
#[derive(Debug)]
enum Owed {
    ClientMetadata,
    Snapshot(Pin),
    WriterId { session: Session, previous: Option<Incarnation> },
}

#[derive(Debug)]
struct OpenCut {
    cut: Cut,
    serial: u32,
    made: Time,
    message: Vec<u64>,
    owed: Vec<(RpcId, Owed)>,
    /// The members to which it has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    /// How many of the other members have yet to say that they have applied it.
    unapplied: usize,
}

/// What the sequencer has seen of one writer.
#[derive(Debug)]
struct Watched {
    incarnation: Incarnation,
    /// The incarnation before, until the writer shows that it has been told what became of that.
    previous: Option<Incarnation>,
    heartbeat: u64,
    /// When the heartbeat last changed, by `Sequencer::running`.
    heard: Duration,
    outcomes_issued: u64,
    statistics: Statistics,
}

#[derive(Debug)]
pub struct Sequencer {
    /// With the open cut in it.
    metadata: Metadata,
    control: Arc<Region>,
    inboxes: Arc<Region>,
    outcomes: Arc<Region>,
    combiner: Combiner,
    open: Option<OpenCut>,
    /// The last cut that counts as applied on this node.
    pub applied_here: CutNumber,
    commands: VecDeque<(RpcId, Command)>,
    writers: BTreeMap<WriterId, Watched>,
    evictions: Evictions,
    /// When a writer last came back for a new writer id, and so began its updates again.
    pub last_rejoin: Option<Time>,
    /// R8: the writers whose locks stand. One leaves only when the cut that evicts it has closed.
    standing: BTreeSet<Incarnation>,
    /// A clock that runs only while cuts advance.
    running: Duration,
    last_closed_at: Time,
    paused: bool,
    /// Whether the last cut dropped a table.
    has_just_dropped: bool,
    first_of_epoch: Incarnation,
}

impl Sequencer {
    pub fn new(
        shared: &Shared,
        role: &Role,
        applier: &Applier,
        memory: &Memory,
    ) -> std::io::Result<Sequencer> {
        let outcomes = Arc::new(Region::sparse(OUTCOMES_BYTES)?);
        memory.register(OUTCOMES, Arc::clone(&outcomes));
        applier.control.store(control::CLOSED, applier.metadata.cut.0);
        Ok(Sequencer {
            metadata: applier.metadata.clone(),
            control: Arc::clone(&applier.control),
            inboxes: Arc::clone(&applier.inboxes),
            outcomes,
            combiner: Combiner::new(role.map.epoch),
            open: None,
            applied_here: applier.metadata.cut,
            commands: VecDeque::new(),
            writers: BTreeMap::new(),
            evictions: Evictions::default(),
            last_rejoin: None,
            standing: BTreeSet::new(),
            running: Duration::ZERO,
            last_closed_at: shared.now,
            paused: false,
            has_just_dropped: false,
            first_of_epoch: applier.metadata.next_incarnation,
        })
    }

    /// `None` means that the answer comes later.
    pub fn command(&mut self, rpc: RpcId, command: Command) -> Option<Response> {
        if self.commands.len() >= COMMANDS_MAX {
            return Some(Response::Busy(format!("the sequencer has {COMMANDS_MAX} orders waiting already")));
        }
        self.commands.push_back((rpc, command));
        None
    }

    pub fn drop_abandoned(&mut self, shared: &mut Shared, is_abandoned: impl Fn(RpcId) -> bool) {
        self.commands.retain(|&(rpc, _)| {
            let is_dropped = is_abandoned(rpc);
            if is_dropped {
                shared.respond(rpc, &Response::NotNow("the caller has gone".into()));
            }
            !is_dropped
        });
    }

    pub fn writer_count(&self) -> u64 {
        self.writers.len() as u64
    }

    /// Stops or resumes the making of cuts, and returns whether none is open.
    pub fn set_paused(&mut self, paused: bool) -> bool {
        self.paused = paused;
        self.open.is_none()
    }

    /// Ends with the epoch, and returns the last cut that closed.
    pub fn resign(mut self, shared: &mut Shared) -> CutNumber {
        self.evictions.log();
        let waiting = self.open.into_iter().flat_map(|open| open.owed).map(|(rpc, _)| rpc);
        for rpc in waiting.chain(self.commands.into_iter().map(|(rpc, _)| rpc)) {
            shared.respond(rpc, &Response::NotNow("the map is changing".into()));
        }
        CutNumber(self.control.load(control::CLOSED))
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose != purpose::CUT {
            self.combiner.on_response(shared, label, words);
        } else if let Some(open) = self.open.as_mut().filter(|open| open.serial == label.serial) {
            match words.map(message::decode) {
                Some(Ok(Response::Done)) => open.unapplied -= 1,
                _ => open.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL)),
            }
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        // R5: a cut closes only when every node has applied it.
        let may_close = |open: &mut OpenCut| {
            self.applied_here == open.cut.number
                && if Rule::R5.holds() { open.unapplied == 0 } else { open.unsent.is_empty() }
        };
        if let Some(open) = self.open.take_if(may_close) {
            self.close(shared, role, open);
        }
        if self.open.is_none() && !self.paused {
            self.open = self.draft(shared, role);
            if let Some(open) = &self.open {
                // This node has the most to do, so it should not also wait for its own agent.
                applier.take_cut(role, open.cut.clone());
                shared.wake = shared.now;
            }
        }
        if let Some(OpenCut { serial, message, unsent, .. }) = &mut self.open {
            for (member, _) in unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
                outbox.priority_rpc(
                    role.peer(member),
                    tags::tag(purpose::CUT, *serial, member.index()),
                    message,
                );
            }
        }
        self.evictions.log_if_due(shared.now);
        self.combiner.drive(shared, role, outbox, &self.metadata, &self.standing, self.running);
        if self.open.is_none() && !self.paused && self.combiner.has_ready_batch() {
            shared.wake = shared.now;
        }
    }

    fn close(&mut self, shared: &mut Shared, role: &Role, OpenCut { cut, owed, made, .. }: OpenCut) {
        shared.totals.cuts.note(shared.now - made);
        self.running += (shared.now - self.last_closed_at).min(CUT_TIME_MAX);
        self.last_closed_at = shared.now;
        // Before any acknowledgement, so that a read that follows an acknowledgement sees the update.
        self.control.store(control::CLOSED, cut.number.0);
        self.issue_acknowledgements(&cut);
        self.combiner.cut_closed(self.metadata.sessions[&COMBINER_ID].1.last_batch);
        if cut.events.iter().any(|event| matches!(event, Event::Join(..) | Event::Evict(_))) {
            self.standing = self.writers.values().map(|watched| watched.incarnation).collect();
        }
        for (rpc, owed) in owed {
            let description = || ClientMetadata::new(&role.map, &self.metadata);
            let response = match owed {
                Owed::ClientMetadata => Response::Described(description()),
                Owed::Snapshot(pin) => Response::Pinned(Snapshot::new(&role.map, cut.number, Some(pin))),
                Owed::WriterId { session: Session { writer_id, incarnation }, previous } => {
                    let session_outcome =
                        previous.and_then(|previous| self.metadata.departed.session_outcome(previous));
                    Response::Joined {
                        description: description(),
                        writer_id,
                        incarnation,
                        first_of_epoch: self.first_of_epoch,
                        session_outcome,
                    }
                }
            };
            shared.respond(rpc, &response);
        }
    }

    fn issue_acknowledgements(&mut self, cut: &Cut) {
        let mut sessions: Vec<WriterId> = cut.advances.iter().map(|advance| advance.writer_id).collect();
        for event in &cut.events {
            match *event {
                Event::Join(writer_id, _) => sessions.push(writer_id),
                Event::Decided(writer_id, writer, ref outcomes) => {
                    let Some(watched) =
                        self.writers.get_mut(&writer_id).filter(|watched| watched.incarnation == writer)
                    else {
                        continue;
                    };
                    for request_outcome in outcomes {
                        self.outcomes.store(
                            layout::outcome_offset(writer_id, watched.outcomes_issued),
                            request_outcome.to_word(),
                        );
                        watched.outcomes_issued += 1;
                    }
                    sessions.push(writer_id);
                }
                _ => {}
            }
        }
        // The writer id's last holder can no longer read these: its key is revoked everywhere by now.
        for (writer_id, watched) in
            sessions.into_iter().filter_map(|writer_id| Some((writer_id, self.writers.get(&writer_id)?)))
        {
            self.control.write_words(
                control::acknowledgement(writer_id),
                &control::acknowledgement_words(
                    self.metadata.sessions[&writer_id].1.last_batch,
                    watched.outcomes_issued,
                ),
            );
        }
    }

    fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut, owed: Vec<(RpcId, Owed)>) -> OpenCut {
        self.metadata.cut = cut.number;
        let (epoch, cluster) = (role.map.epoch, role.map.cluster);
        let message = message::encode(&Request::Apply { cut: cut.clone(), epoch, cluster });
        let others = role.map.indexes().filter(|&member| member != role.me);
        let unsent: Vec<_> = others.map(|member| (member, shared.now)).collect();
        OpenCut {
            serial: shared.serials.take(purpose::CUT),
            made: shared.now,
            message,
            cut,
            owed,
            unapplied: unsent.len(),
            unsent,
        }
    }
}
