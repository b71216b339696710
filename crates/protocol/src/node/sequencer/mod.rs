//! The sequencer makes cuts out of the writers' ready lines, one at a time and with no timer.
//!
//! This file sends cuts and closes them. `draft` decides what goes in one. Every active member is sent a cut
//! twice: first to store and plan it, and then, once the witnesses have stored it (C2), to apply it and respond.
//! Before either, the spares get the records that it changes (C8).
//! A cut that is too large for the configuration store is shown to them all before that.
//! `head_start` saves a slow witness a trip, and `descriptions` answers what need not wait for a slow first cut.

mod address_space;
mod descriptions;
mod draft;
mod drops;
mod evictions;
mod head_start;
mod restore;
mod room;
mod settling;
mod tables;
mod tickets;

pub use restore::would_take_restore;

use super::applier::Applier;
use super::combiner::Combiner;
use crate::Time;
use crate::map::COPIES;
use crate::model::activity::Statistics;
use crate::model::ids::{CutNumber, Epoch, Incarnation, MemberIndex, WriterId};
use crate::model::limits::COMBINER_ID;
use crate::model::metadata::{Cut, Event, Metadata, Pin};
use crate::node::context::{Role, RpcId, Shared, purpose};
use crate::timing::{CUT_TIME_MAX, RETRY_INTERVAL, SILENCE_LIMIT};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::Session;
use crate::wire::layout::{self, OUTCOMES, OUTCOMES_BYTES, control};
use crate::wire::message::{self, ClientMetadata, Command, CutMessage, Fence, Request, Response};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags::{self, Label};
use address_space::AddressSpace;
use evictions::Evictions;
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Outbox, Region};
use room::Room;
use settling::Settling;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tickets::Tickets;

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

/// What the members are being asked to do with a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    FetchImages,
    Preview,
    Store,
    Apply,
}

#[derive(Debug)]
struct OpenCut {
    cut: Cut,
    serial: u32,
    made: Time,
    message: Vec<u64>,
    owed: Vec<(RpcId, Owed)>,
    phase: Phase,
    /// The members to which `message` has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    /// How many of them have yet to say that they have done it.
    undone: usize,
    /// The witnesses that have yet to say that they have stored it.
    storing: SmallVec<[MemberIndex; COPIES]>,
    head_start: Option<HeadStart>,
}

/// The request to apply a cut that has gone to the last witness ahead of the others.
#[derive(Clone, Copy, Debug)]
struct HeadStart {
    member: MemberIndex,
    /// The serial of all the requests to apply this cut.
    serial: u32,
    asked_at: Time,
    /// Whether it was done, and how long that took.
    response: Option<(bool, Duration)>,
}

/// One round of READs, which the witnesses admit only while they serve in this epoch.
#[derive(Debug, Default)]
struct Confirmation {
    serial: u32,
    unanswered: usize,
    /// The questions that had come before it began. If it fails, there are none.
    questions: BTreeSet<RpcId>,
    next_round: Time,
}

/// A command that waits for a cut. An order also has its fence, and the moment at which its ticket runs out.
type Waiting = (RpcId, Command, Option<(Fence, Time)>);

/// How far the waiting drops have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Dropping {
    #[default]
    Nothing,
    /// The writers that had joined again `before` this one may each have an update decided first, `until` then.
    Yielding { before: Incarnation, until: Time },
    /// The writers are evicted, and the combiner's last decisions are on their way to a cut. Nobody may join.
    Clearing,
}

/// What the sequencer has seen of one writer.
#[derive(Debug)]
struct Watched {
    incarnation: Incarnation,
    /// The incarnation before, until the writer shows that it has been told what became of that.
    previous: Option<Incarnation>,
    has_rejoined: bool,
    heartbeat: u64,
    /// When the heartbeat last changed, by `Sequencer::running`.
    heard: Duration,
    /// Its first lines have no reading, but it could write none before this moment.
    joined_at: Time,
    /// Its lines were written after this moment, by the real clock.
    alive_at: Time,
    /// How long before that it may have first stopped with the updates that it has under way.
    backdating: Duration,
    /// Whether its last line has batches for which there was no room, or that had to wait for the combiner's.
    is_put_off: bool,
    outcomes_issued: u64,
    statistics: Statistics,
}

impl Watched {
    /// The moment from which the 2 s of its updates count.
    fn counted_from(&self) -> Time {
        self.alive_at.saturating_sub(self.backdating)
    }

    /// A line may land after a later one, which spoke for its updates too. Of two with one reading, the stricter stands.
    fn hear(&mut self, now: Time, heartbeat: Heartbeat) {
        let told = (heartbeat.reading.min(now).max(self.joined_at), heartbeat.backdating);
        (self.alive_at, self.backdating) = told.max((self.alive_at, self.backdating));
    }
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
    commands: VecDeque<Waiting>,
    tickets: Tickets,
    address_space: AddressSpace,
    confirmation: Confirmation,
    epoch: Epoch,
    writers: BTreeMap<WriterId, Watched>,
    room: Room,
    settling: Settling,
    dropping: Dropping,
    has_dropped: bool,
    evictions: Evictions,
    /// R8: the writers whose locks stand. One leaves only when the cut that evicts it has closed.
    standing: BTreeSet<Incarnation>,
    /// A clock that runs only while cuts advance.
    running: Duration,
    last_closed_at: Time,
    /// Whether some member's log is full, so that no further batch is taken.
    is_throttled: bool,
    /// The last cut that has closed, if that is of this epoch.
    closed: Option<CutNumber>,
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
        applier.control.store(control::READABLE_UNTIL, 0);
        Ok(Sequencer {
            metadata: applier.metadata.clone(),
            control: Arc::clone(&applier.control),
            inboxes: Arc::clone(&applier.inboxes),
            outcomes,
            combiner: Combiner::new(role.map.epoch),
            open: None,
            commands: VecDeque::new(),
            tickets: Tickets::default(),
            address_space: AddressSpace::default(),
            confirmation: Confirmation::default(),
            epoch: role.map.epoch,
            writers: BTreeMap::new(),
            room: Room::new(role.map.active().count()),
            settling: Settling::default(),
            dropping: Dropping::Nothing,
            has_dropped: false,
            evictions: Evictions::default(),
            standing: BTreeSet::new(),
            running: Duration::ZERO,
            last_closed_at: shared.now,
            is_throttled: false,
            closed: None,
            first_of_epoch: applier.metadata.next_incarnation,
        })
    }

    /// `None` means that the answer comes later.
    pub fn command(
        &mut self,
        now: Time,
        rpc: RpcId,
        command: Command,
        fence: Option<Fence>,
    ) -> Option<Response> {
        let until = fence.and_then(|fence| self.tickets.punch(now, fence));
        if let (Some(fence), None) = (fence, until) {
            return Some(self.issue_ticket(now, fence));
        }
        if self.commands.len() >= COMMANDS_MAX {
            return Some(Response::Busy(format!("the sequencer has {COMMANDS_MAX} orders waiting already")));
        }
        self.commands.push_back((rpc, command, fence.zip(until)));
        None
    }

    fn issue_ticket(&mut self, now: Time, fence: Fence) -> Response {
        self.tickets.issue(now, fence.order, self.epoch, CutNumber(self.control.load(control::CLOSED)))
    }

    pub fn drop_abandoned(&mut self, shared: &mut Shared, is_abandoned: impl Fn(RpcId) -> bool) {
        self.commands.retain(|&(rpc, ..)| {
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

    /// The last cut that has closed, if that is of this epoch. Every serving replica has applied it.
    pub fn closed_in_epoch(&self) -> Option<CutNumber> {
        self.closed
    }

    /// Whether the configuration store is known to record that `cluster` is in use. Any table shows that it does.
    pub fn is_in_use(&self, shared: &Shared, cluster: u64) -> bool {
        shared.cluster_in_use == Some(cluster) || self.metadata.table_changes > 0
    }

    /// Why updates wait, if a cut has been open for longer than any should.
    pub fn stall(&self, now: Time) -> Option<String> {
        let open = self.open.as_ref().filter(|open| now > open.made + SILENCE_LIMIT)?;
        Some(if open.phase == Phase::Store && open.undone == 0 {
            "fewer than three machines are left, and the configuration store does not confirm their map"
                .into()
        } else {
            format!("cut {} has not been applied by every active member", open.cut.number)
        })
    }

    /// Says whether some member's log is full. Dropping any of it could lose updates, so they wait instead.
    pub fn throttle(&mut self, is_full: bool) {
        if is_full && !self.is_throttled {
            tracing::warn!("updates wait, since a member's log is full");
        }
        self.is_throttled = is_full;
    }

    /// Ends with the epoch.
    pub fn resign(mut self, shared: &mut Shared) {
        self.evictions.log();
        let waiting = self.open.into_iter().flat_map(|open| open.owed).map(|(rpc, _)| rpc);
        for rpc in waiting.chain(self.commands.into_iter().map(|(rpc, ..)| rpc)) {
            shared.respond(rpc, &Response::NotNow("the map is changing".into()));
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        if let purpose::POST | purpose::LOCK = label.purpose {
            return self.combiner.on_response(shared, label, words);
        }
        if label.purpose == purpose::ADDRESS_SPACE {
            return self.address_space.on_response(shared, label, words);
        }
        if label.purpose == purpose::CONFIRMATION {
            return self.confirmation.on_response(label, words);
        }
        let Some(open) = &mut self.open else { return };
        let is_done = || matches!(words.map(message::decode), Some(Ok(Response::Done)));
        open.note_head_start(shared, label, is_done);
        if (open.purpose(), open.serial) != (label.purpose, label.serial) {
            return;
        }
        if is_done() {
            open.undone -= 1;
            open.storing.retain(|member| member.index() != label.part);
            shared.cut_delays.gauges[label.part].respond(shared.clock.now);
        } else {
            open.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL));
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        self.publish(control::CLOCK, shared.now.as_millis() as u64);
        self.publish(control::WRITERS, self.room.sharers(self.writers.len()) as u64);
        if !applier.is_applying() {
            shared.cut_delays.gauges[role.me.index()].respond(shared.clock.now);
        }
        // R5: a cut closes only when every active member has applied it.
        let may_close = |open: &mut OpenCut| {
            let others_have = if Rule::R5.holds() { open.undone == 0 } else { open.unsent.is_empty() };
            open.phase == Phase::Apply && applier.metadata.cut == open.cut.number && others_have
        };
        if let Some(open) = self.open.take_if(may_close) {
            self.close(shared, role, open);
        }
        if self.open.is_none() {
            self.open = self.draft(shared, role);
        }
        let readable_until = self.settling.readable_until(shared.now).filter(|_| Rule::R13.holds());
        self.publish(control::READABLE_UNTIL, readable_until.map_or(0, |moment| moment.as_millis() as u64));
        if let Some(open) = &mut self.open {
            if open.phase == Phase::FetchImages && open.undone == 0 {
                open.preview(shared, role);
            }
            let is_new = open.phase == Phase::Preview && open.undone == 0;
            if is_new {
                open.store(shared, role, applier);
            }
            // C2: nobody applies a cut until it can no longer be lost.
            let is_stored = open.undone == 0 || !Rule::C2.holds();
            if open.phase == Phase::Store
                && is_stored
                && !(role.map.reads_ask_store() && shared.vouchers.are_awaited())
            {
                open.commit(shared, role, applier);
            }
            let purpose = open.purpose();
            for (member, _) in open.unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
                outbox.priority_rpc(
                    role.peer(member),
                    tags::tag(purpose, open.serial, member.index()),
                    &open.message,
                );
            }
            open.give_head_start(shared, role, outbox);
            if is_new && open.phase == Phase::Store {
                // The others can plan the cut meanwhile. Nothing depends on that, so their responses are ignored.
                let serial = shared.serials.take(purpose);
                for member in role.map.active().filter(|member| !role.map.witnesses().contains(member)) {
                    outbox.priority_rpc(
                        role.peer(member),
                        tags::tag(purpose, serial, member.index()),
                        &open.message,
                    );
                }
            }
        }
        self.describe_meanwhile(shared, role, outbox);
        self.address_space.drive(shared, role, outbox);
        self.evictions.log_if_due(shared.now);
        self.combiner.drive(shared, role, outbox, &self.metadata, &self.standing, self.running);
        if self.open.is_none() && self.combiner.has_ready_batch() {
            shared.wake = shared.now;
        }
    }

    /// Every reader fetches that line, so it is left alone if nothing is new.
    fn publish(&self, offset: u64, word: u64) {
        if self.control.load(offset) != word {
            self.control.store(offset, word);
        }
    }

    fn close(&mut self, shared: &mut Shared, role: &Role, OpenCut { cut, owed, made, .. }: OpenCut) {
        shared.totals.cuts.note(shared.now - made);
        shared.strain.note_cut_closed(shared.now);
        self.room.note_cut(shared.now - made);
        self.running += (shared.now - self.last_closed_at).min(CUT_TIME_MAX);
        self.last_closed_at = shared.now;
        shared.cut_delays.charge(shared.clock.now);
        if self.closed.is_none() {
            // The first cut also waits for the replicas that are catching up.
            shared.cut_delays.forgive();
        }
        self.closed = Some(cut.number).filter(|_| role.map.makes_cuts());
        // Before any acknowledgement, so that a read that follows an acknowledgement sees the update.
        self.control.store(control::CLOSED, cut.number.0);
        self.issue_acknowledgements(&cut);
        self.combiner.cut_closed(self.metadata.sessions[&COMBINER_ID].1.last_batch);
        if cut.events.iter().any(|event| matches!(event, Event::Join(..) | Event::Evict(_))) {
            self.standing = self.writers.values().map(|watched| watched.incarnation).collect();
        }
        for (rpc, owed) in owed {
            if let Owed::WriterId { session, .. } = &owed {
                self.writers
                    .entry(session.writer_id)
                    .and_modify(|watched| (watched.joined_at, watched.alive_at) = (shared.now, shared.now));
            }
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
                        clock_ms: shared.now.as_millis() as u64 + 1,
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
        shared.strain.note_cut_made(shared.now);
        let (serial, made, message, unsent) = (0, shared.now, Vec::new(), Vec::new());
        let (phase, undone, storing, head_start) = (Phase::FetchImages, 0, SmallVec::new(), None);
        let mut open =
            OpenCut { cut, serial, made, message, owed, phase, unsent, undone, storing, head_start };
        // C8: once a single witness has the cut, it may become the last of its epoch, and be acknowledged.
        if !role.spares.is_empty() && !open.cut.advances.is_empty() && Rule::C8.holds() {
            open.fetch_images(shared, role);
        }
        open
    }
}

impl OpenCut {
    fn purpose(&self) -> u8 {
        if self.phase == Phase::Apply { purpose::CUT } else { purpose::STORE }
    }

    /// Has the cut sent to those of `members` that are not this node.
    fn send(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        request: fn(CutMessage) -> Request,
        members: impl Iterator<Item = MemberIndex>,
    ) {
        let (cluster, epoch) = (role.map.cluster, role.map.epoch);
        let request = request(CutMessage { cluster, epoch, cut: self.cut.clone() });
        self.ask(shared, &request, members.filter(|&member| member != role.me));
    }

    fn ask(&mut self, shared: &mut Shared, request: &Request, members: impl Iterator<Item = MemberIndex>) {
        self.message = message::encode(request);
        self.serial = shared.serials.take(self.purpose());
        self.unsent.clear();
        self.unsent.extend(members.map(|member| (member, shared.now)));
        self.undone = self.unsent.len();
    }

    /// Has the spares get the records that the cut changes. This node asks itself like any other.
    fn fetch_images(&mut self, shared: &mut Shared, role: &Role) {
        let cut = Cut { number: self.cut.number, advances: self.cut.advances.clone(), events: Vec::new() };
        let (cluster, epoch) = (role.map.cluster, role.map.epoch);
        self.ask(
            shared,
            &Request::FetchImages(CutMessage { cluster, epoch, cut }),
            role.spares.iter().copied(),
        );
    }

    /// Has every active member keep the cut's events, if the configuration store could not.
    fn preview(&mut self, shared: &mut Shared, role: &Role) {
        self.phase = Phase::Preview;
        if role.map.makes_cuts() && !self.cut.fits_in_store() {
            self.send(shared, role, Request::Preview, role.map.active());
        }
    }

    /// Has the witnesses store the cut. One that only repeats the last may need the configuration store's word instead (C9).
    fn store(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) {
        self.phase = Phase::Store;
        if role.map.makes_cuts() {
            self.send(shared, role, Request::Store, role.map.witnesses().iter().copied());
            self.storing.extend(self.unsent.iter().map(|&(member, _)| member));
            assert!(applier.store(role, self.cut.clone()), "the sequencer's own cut follows from its last");
        } else if role.map.reads_ask_store() && Rule::C9.holds() {
            shared.vouchers.asked += 1;
            shared.wake = shared.now;
        }
    }

    /// Has every active member apply the cut.
    fn commit(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) {
        self.phase = Phase::Apply;
        self.send(shared, role, Request::Apply, role.map.active());
        role.map.active().for_each(|member| shared.cut_delays.gauges[member.index()].ask(shared.clock.now));
        self.count_head_start(shared);
        // This node has the most to do, so it should not also wait for its own agent.
        if role.map.makes_cuts() {
            applier.commit(self.cut.number);
        } else {
            applier.repeat_last_cut(shared, role, &self.cut);
        }
        shared.wake = shared.now;
    }
}
